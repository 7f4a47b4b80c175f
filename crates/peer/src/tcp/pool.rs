//! Which connections to keep open.
//!
//! Any node may be sent any database, so left alone it would come to hold connections to the whole cluster.
//! Only a connection that no caller holds is ever let go, so closing one cannot fail a call.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_base::{EventLoop, HashMap};

use super::outbound::Connection;
use super::{Endpoint, Lane};
use crate::Address;

/// A connection that has begun no call for this long is closed, at most half as long again later.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Past this many, a new connection closes those that have been idle longest.
pub const MAX_KEPT_CONNECTIONS: usize = 384;
/// Past this many, the event loops share the new ones.
const MAX_OWN_CONNECTIONS: usize = MAX_KEPT_CONNECTIONS / 4;

#[derive(Default)]
pub(super) struct Pool(Mutex<HashMap<Key, Kept>>);

/// A connection that is one event loop's own carries its calls without waking another thread.
type Key = (Address, Lane, Option<EventLoop>);

struct Kept {
    connection: Arc<Connection>,
    used_at: Instant,
}

impl Kept {
    fn idle_since(&self) -> Option<Instant> {
        (Arc::strong_count(&self.connection) == 1).then_some(self.used_at)
    }
}

impl Pool {
    /// The open connection, or a new one if there is none or it has failed.
    pub fn get(&self, endpoint: &Arc<Endpoint>, address: &Address, lane: Lane) -> Arc<Connection> {
        let (mut pool, now) = (self.0.lock(), Instant::now());
        let mut key = (address.clone(), lane, EventLoop::running().filter(|_| lane.is_busy()));
        if pool.len() >= MAX_OWN_CONNECTIONS && !pool.contains_key(&key) {
            key.2 = None;
        }
        if let Some(kept) = pool.get_mut(&key).filter(|kept| !kept.connection.has_failed()) {
            kept.used_at = now;
            return kept.connection.clone();
        }
        let connection = Connection::open(endpoint, address.clone(), lane, key.2);
        pool.insert(key, Kept { connection: connection.clone(), used_at: now });
        if pool.len() > MAX_KEPT_CONNECTIONS {
            let idle = pool.iter().filter_map(|(key, kept)| Some((kept.idle_since()?, key.clone())));
            let mut idle: Vec<_> = idle.collect();
            idle.sort_unstable_by_key(|(since, _)| *since);
            idle.truncate(pool.len() - MAX_KEPT_CONNECTIONS);
            idle.iter().for_each(|(_, key)| drop(pool.remove(key)));
        }
        connection
    }

    pub async fn close_idle(&self) {
        loop {
            sleep(IDLE_TIMEOUT / 2).await;
            self.0.lock().retain(|_, kept| kept.idle_since().is_none_or(|at| at.elapsed() < IDLE_TIMEOUT));
        }
    }
}
