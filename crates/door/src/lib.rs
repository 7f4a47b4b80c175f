//! The front door of a node. Whatever protocol a request comes by, it passes through here:
//!
//! | To | Call |
//! |---|---|
//! | make room for a connection | [`slots::Slots`] |
//! | have a sender connect anew | [`spread::Spread`] |
//! | learn who is asking | [`Door::identify`] |
//! | give a request its line in the access log | [`AccessLog::visit`] |
//! | query | [`Reading::respond`], or the [`Engine`] with a [`Reading`] as its source |
//! | change something with SQL | [`Reading::execute`] |
//! | follow a database's changes | [`Reading::follow`] |
//! | write | [`Door::write`] |
//! | load a stream of columns | [`Door::load`] |
//! | change the catalog | [`Door::before_change`], and then [`commit`] within [`on_behalf_of`] |
//!
//! An adapter decodes requests and words the answers. It decides nothing about rights, turns or limits.

mod access;
mod access_log;
mod admission;
mod audit;
pub mod body;
mod error;
mod follow;
pub mod handshakes;
mod help;
mod load;
mod meter;
mod order;
mod proxies;
mod reading;
mod referral;
mod revocation;
mod signon;
pub mod slots;
pub mod spread;
mod statements;
mod times;
mod tokens;
mod traffic;
mod usage;
mod write;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use windlass_base::{Budget, Env};
use windlass_catalog::Catalog;
use windlass_log::LogError;
use windlass_node::{Node, Session};
use windlass_peer::Network;
use windlass_signon::Issuer;
use windlass_sql::Engine;
use windlass_statements::Statements;

pub use crate::access::{Caller, Confirm, Rights, mint, token_time};
pub use crate::access_log::{AccessLog, Activity, Entry, Outcome, Visit, note};
use crate::admission::Admission;
pub use crate::audit::{commit_deed, new_deed, note_deed, on_behalf_of};
pub use crate::error::{Error, Result, StatusCode};
pub use crate::follow::Follow;
pub use crate::load::{Client, Load, Loaded, Loads, LoadsView};
pub use crate::meter::Meter;
pub use crate::order::{MAX_PATIENCE, commit, commit_unsigned, uncommitted, with_patience};
pub use crate::proxies::{IpNet, Proxies};
pub use crate::reading::Reading;
use crate::referral::Referrals;
pub use crate::revocation::end_revoked_queries;
use crate::slots::Slots;
use crate::spread::Spread;
pub use crate::times::{Period, refuse_ambiguous, timestamp};
pub use crate::tokens::Tokens;
pub use crate::traffic::{Kind, Traffic};
pub use crate::write::{Content, Policy, Refused, Sender, Write, in_time, write_target};

/// The largest body, before or after decompression, if memory allows.
const MAX_BODY_BYTES: usize = 32 << 20;
/// A body is held twice while it is inflated, and must leave room for others.
const LARGEST_BODIES_AT_ONCE: usize = 4;
/// How long a request waits for a node that is between two incarnations. With the receiver's own
/// patience, it stays inside Telegraf's five seconds.
const REJOIN_PATIENCE: Duration = Duration::from_millis(400);

/// How long a request waits for the catalog log.
pub const CATALOG_PATIENCE: Duration = Duration::from_secs(4);

/// The settings by which a node knows its clients, and records them.
pub struct Reception {
    pub tokens: Tokens,
    pub issuer: Option<Arc<Issuer>>,
    pub proxies: Proxies,
    pub log: AccessLog,
}

/// A node as its clients see it.
pub struct Door {
    pub env: Env,
    pub node: Node,
    pub engine: Engine,
    pub statements: Statements,
    pub loads: Loads,
    pub bodies: body::Limits,
    pub slots: Slots,
    pub spread: Spread,
    pub traffic: Traffic,
    pub proxies: Proxies,
    pub log: AccessLog,
    conditions: windlass_sql::Conditions,
    tokens: Tokens,
    issuer: Option<Arc<Issuer>>,
    admission: Admission,
    referrals: Referrals,
    draining: AtomicBool,
}

impl Door {
    /// `request_memory_bytes` is for the requests in progress. Connections have memory of their own, in proportion.
    pub fn open(
        env: &Env,
        node: Node,
        network: Arc<dyn Network>,
        engine: Engine,
        Reception { tokens, issuer, proxies, log }: Reception,
        request_memory_bytes: usize,
    ) -> Arc<Self> {
        // The largest body must fit an idle node, or its sender would be told to retry for ever.
        let max_bytes = MAX_BODY_BYTES.min(request_memory_bytes / LARGEST_BODIES_AT_ONCE);
        let slots = Slots::new(request_memory_bytes);
        let door = Arc::new(Self {
            env: env.clone(),
            node,
            conditions: windlass_sql::Conditions::new(&engine),
            loads: Loads::default(),
            statements: Statements::new(engine.clone()),
            engine,
            bodies: body::Limits { max_bytes, budget: Budget::new(request_memory_bytes) },
            slots: slots.clone(),
            spread: Spread::default(),
            traffic: Traffic::new(env),
            proxies,
            log,
            tokens,
            issuer,
            admission: Admission::new(env, request_memory_bytes, slots),
            referrals: Referrals::new(env, network.clone()),
            draining: false.into(),
        });
        let weak = Arc::downgrade(&door);
        door.engine.hold_to(Box::new(move || Some(weak.upgrade()?.node.session()?.limits.clone())));
        referral::serve(&door);
        help::serve(&door, &*network);
        env.spawn(usage::forget_with_catalog(env.clone(), door.node.clone(), door.engine.clone()));
        door
    }

    /// Sets the gauges of connections, memory and the queue of writes.
    pub fn publish_metrics(&self) {
        let metrics = self.env.metrics();
        let set = |name, help, value: usize| metrics.gauge(name, help).set(value as i64);
        set("http_connections", "Open connections from clients", self.slots.open());
        set("connection_bytes", "Memory that they hold", self.slots.bytes());
        set("request_bytes", "Memory reserved for requests in progress", self.bodies.budget.used());
        set("request_limit_bytes", "The most that requests may reserve", self.bodies.budget.limit());
        self.admission.publish(metrics, &self.bodies.budget);
    }

    pub fn begin_to_drain(&self) {
        self.draining.store(true, Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Relaxed)
    }

    /// The session, and the catalog as of now.
    pub async fn fresh(&self) -> Result<(Arc<Session>, Arc<Catalog>)> {
        let session = self.session().await?;
        let catalog = patiently(session.log.fresh()).await?;
        Ok((session, catalog))
    }

    /// What every change passes before it looks anything up. One that finds nothing to do commits nothing, so it may go only
    /// by the catalog of a site that takes writes, in which each earlier order has its outcome.
    pub async fn before_change(&self) -> Result<(Arc<Session>, Arc<Catalog>)> {
        let session = self.open_session().await?;
        let catalog = patiently(session.log.after_orders()).await?;
        check_open(&session).map(|()| (session, catalog))
    }

    /// The session, if this site takes writes.
    pub async fn open_session(&self) -> Result<Arc<Session>> {
        let session = self.session().await?;
        check_open(&session).map(|()| session)
    }

    pub async fn session(&self) -> Result<Arc<Session>> {
        if let Some(session) = self.node.session() {
            return Ok(session);
        }
        match tokio::time::timeout(REJOIN_PATIENCE, self.node.joined()).await {
            Ok(joined) => joined.map_err(Error::unavailable),
            Err(_) => Err(Error::unavailable("this node is not a member of the cluster at the moment")),
        }
    }
}

fn check_open(session: &Session) -> Result<()> {
    session.why_closed().map_or(Ok(()), |why| Err(Error::unavailable(why)))
}

/// Waits for a read of the catalog log.
pub async fn patiently<T>(read: impl Future<Output = Result<T, LogError>>) -> Result<T> {
    match tokio::time::timeout(CATALOG_PATIENCE, read).await {
        Ok(result) => result.map_err(Error::unavailable),
        Err(_) => Err(Error::unavailable("the catalog cannot be read: the store is not answering")),
    }
}
