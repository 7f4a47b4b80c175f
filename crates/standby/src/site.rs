//! One process's part in its site, whichever role that has.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, select_ok};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{ClusterId, Env};
use windlass_blob::{Bucket, RESTORED_KEY};
use windlass_catalog::records::CLOSURE;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, SiteNode};
use windlass_log::{Log, LogConfig};
use windlass_peer::{Network, Service};
use windlass_stream::Streams;

use crate::head::{self, Head, Source, Standing};
use crate::message::{Reply, Request};
use crate::primary::{self, Primary};
use crate::{Error, Mirror, Result, refused, unavailable};

/// How many requests for objects a node works on at once, at either end. Each holds about 32 MiB at most.
const TRANSFERS_AT_ONCE: usize = 4;
const LAG_POLL: Duration = Duration::from_millis(50);

/// What any node says of itself to anybody, so that a standby can begin to talk to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    pub cluster: ClusterId,
    pub peer_address: String,
}

type Lookup = dyn Fn(String) -> BoxFuture<'static, Result<Contact, String>> + Send + Sync;

/// Asks the node at a URL for its [`Contact`]. The answer need not be trusted, since the link has its own proof.
#[derive(Clone)]
pub struct Discover(pub Arc<Lookup>);

#[derive(Clone, Debug, Default)]
pub struct SiteConfig {
    /// The URLs of a primary, whose standby an empty bucket becomes.
    pub standby_of: Vec<String>,
    pub discover: Option<Discover>,
    /// How long a deletion that a promotion makes ahead of its cut can be taken back.
    pub undo_window: Duration,
}

/// Clones share it.
#[derive(Clone)]
pub struct Site(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub env: Env,
    pub bucket: Bucket,
    pub network: Arc<dyn Network>,
    pub me: SiteNode,
    pub config: SiteConfig,
    pub transfers: Semaphore,
    part: Mutex<Part>,
}

/// What the process does at present. Its tasks hold it, so it ends with them.
#[derive(Clone, Default)]
struct Part {
    primary: Weak<Primary>,
    mirror: Weak<Mirror>,
}

impl fmt::Debug for Discover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Discover")
    }
}

impl Site {
    pub fn new(
        env: &Env,
        bucket: Bucket,
        network: Arc<dyn Network>,
        me: SiteNode,
        config: SiteConfig,
    ) -> Self {
        let (transfers, part) = (Semaphore::new(TRANSFERS_AT_ONCE), Mutex::default());
        let site = Arc::new(Shared { env: env.clone(), bucket, network, me, config, transfers, part });
        for service in [Service::Site, Service::SiteObjects] {
            let weak = Arc::downgrade(&site);
            site.network.serve(env, service, Arc::new(move |request| handle(weak.clone(), request)));
        }
        Self(site)
    }

    /// Starts this node's part in `scope` if its site is a standby, or is to be one. Otherwise the node may open the log.
    pub async fn stand_by(&self, scope: &Env, log: &LogConfig) -> Result<Option<Arc<Mirror>>> {
        let Shared { bucket, config, me, .. } = &*self.0;
        let head = match Head::read(bucket).await? {
            Some((head, _)) => {
                head.keep_spare(bucket).await;
                head
            }
            None if config.standby_of.is_empty() => return Ok(None),
            // A restored cluster is a primary. A standby that has lost its head still has its manifests.
            None if bucket.get(RESTORED_KEY).await?.is_some()
                && !bucket.has_any(crate::DIRECTORY).await? =>
            {
                return Ok(None);
            }
            None => self.0.found(log.cluster).await?,
        };
        if head.standby.is_none() {
            return Ok(None);
        }
        check_cluster(log.cluster, head.cluster)?;
        self.0.network.identify(head.cluster, me.level);
        let mirror = Mirror::start(scope, self.0.clone(), head, log.clone()).await?;
        *self.0.part.lock() = Part { mirror: Arc::downgrade(&mirror), ..Part::default() };
        Ok(Some(mirror))
    }

    /// False if that cannot be found out.
    pub async fn is_standby(&self) -> bool {
        let hasty = self.0.bucket.with_patience(primary::REPORT_PATIENCE);
        Head::is_standby(&hasty).await == Ok(true)
    }

    /// Whether a node may join a log that it has just opened. Its site may have handed over since [`Self::stand_by`]. If it
    /// does so later, the log halts.
    pub async fn may_join(&self, log: &Log) -> Result<bool> {
        if log.current().committed_level() < CLOSURE.level() {
            return Ok(true);
        }
        match Head::read(&self.0.bucket).await? {
            Some((head, _)) => Ok(head.standby.is_none() && !primary::step_down(&self.0, &head, log).await?),
            None => self.check_no_standby(&log.current()).await.map(|()| true),
        }
    }

    /// For a bucket with neither a head nor a spare, of which release 0.8.0 keeps none.
    async fn check_no_standby(&self, catalog: &Catalog) -> Result<()> {
        let address = &self.0.me.info.peer_address;
        let is_listed = catalog.standbys().flat_map(|it| it.nodes).any(|it| it.info.peer_address == *address);
        match is_listed && self.0.bucket.has_any(crate::DIRECTORY).await? {
            true => Err(refused(format!(
                "this standby's store has lost {}: start it on an empty bucket",
                head::KEY
            ))),
            false => Ok(()),
        }
    }

    /// Whether this site has, within `patience`, all that the primary had acknowledged before the call.
    pub async fn catches_up(&self, patience: Duration) -> bool {
        let began = Instant::now();
        while let Some(mirror) = self.0.mirror() {
            match mirror.lag().map(|it| it.0) {
                Some(lag) if lag <= began.elapsed() => return true,
                Some(lag) if lag < patience => sleep(LAG_POLL).await,
                _ => break,
            }
        }
        false
    }

    /// Serves standbys until `scope` ends. When this returns, the node knows of any promotion that it can hear of.
    pub async fn lead(&self, scope: &Env, log: Log, streams: Streams) -> Result<()> {
        let primary = Primary::start(scope, self.0.clone(), log, streams).await?;
        *self.0.part.lock() = Part { primary: Arc::downgrade(&primary), ..Part::default() };
        Ok(())
    }

    /// Waits until a superseded site, of which this node is a member, has been told to become a standby.
    pub async fn rejoined(&self) {
        match self.0.primary() {
            Some(primary) => primary.rejoined().await,
            None => std::future::pending().await,
        }
    }

    /// `None` until this node knows its cluster.
    pub fn contact(&self) -> Option<Contact> {
        let of_primary = self.0.primary().map(|it| it.log.current().cluster());
        let cluster = of_primary.or_else(|| Some(self.0.mirror()?.cluster))?;
        Some(Contact { cluster, peer_address: self.0.me.info.peer_address.clone() })
    }

    /// Has a standby's other nodes do without this one, which is stopping in the planned way.
    pub async fn retire(&self) {
        if let Some(mirror) = self.0.mirror() {
            mirror.retire().await;
        }
    }
}

impl Shared {
    pub fn primary(&self) -> Option<Arc<Primary>> {
        self.part.lock().primary.upgrade().filter(|it| !it.env.is_cancelled())
    }

    pub fn mirror(&self) -> Option<Arc<Mirror>> {
        self.part.lock().mirror.upgrade().filter(|it| !it.env.is_cancelled())
    }

    pub async fn call(&self, to: &str, request: &Request, patience: Duration) -> Result<Reply> {
        // Each has a connection of its own, so that no small reply waits behind a large one.
        let is_large =
            matches!(request, Request::Objects(_) | Request::Entries { .. } | Request::EntriesAfter(_));
        let service = if is_large { Service::SiteObjects } else { Service::Site };
        let reply = timeout(patience, self.network.call(&to.into(), service, request.encode().into())).await;
        match Reply::decode(
            &reply.map_err(|_| unavailable(format!("{to} does not answer")))?.map_err(unavailable)?,
        )? {
            Reply::Unavailable(why) => Err(Error::Unavailable(why)),
            Reply::Refused(why) => Err(Error::Refused(why)),
            reply => Ok(reply),
        }
    }

    /// The contact of whichever of these nodes answers first.
    pub async fn discover(&self, urls: &[String]) -> Result<Contact> {
        let discover = self.config.discover.as_ref().filter(|_| !urls.is_empty());
        let discover = discover.ok_or_else(|| unavailable("no URL of the primary is known"))?;
        Ok(select_ok(urls.iter().cloned().map(&*discover.0))
            .await
            .map_err(|why| unavailable(head::without_passwords(&why)))?
            .0)
    }

    /// Makes an empty bucket a standby's.
    async fn found(&self, expected: Option<ClusterId>) -> Result<Head> {
        // In this order, since another node may be founding it, and puts the head first.
        if self.bucket.has_any(windlass_log::stored::DIRECTORY).await? {
            let why = "the bucket holds a cluster that is no standby: give --standby-of an empty one, or leave it out";
            return Ok(Head::read(&self.bucket).await?.ok_or_else(|| refused(why))?.0);
        }
        let Contact { cluster, peer_address } = self.discover(&self.config.standby_of).await?;
        check_cluster(expected, cluster)?;
        self.network.identify(cluster, self.me.level);
        // The bucket is not given away on the word of a stranger.
        self.call(&peer_address, &Request::Report, primary::REPORT_PATIENCE).await?;
        let source = Source::found(&self.config.standby_of, peer_address);
        Head::found(&self.env, &self.bucket, cluster, Some(Standing { source, ..Standing::default() })).await
    }

    async fn answer(&self, request: Request) -> Result<Reply> {
        let asker = match &request {
            Request::Cut(wish) => Some((wish.standby.site, wish.has.0)),
            &(Request::HandOver { to, after, .. } | Request::HandOverFor { to, after, .. }) => {
                Some((to, after))
            }
            _ => None,
        };
        let answer = match (self.primary(), self.mirror()) {
            (Some(primary), _) => primary.env.run(primary.answer(request)).await,
            (_, Some(mirror)) => mirror.env.run(mirror.answer(request)).await,
            _ => None,
        };
        let answer = answer.unwrap_or_else(|| Err(unavailable(format!("{} is starting", self.me.info.name))));
        // The hand-over evicts whoever commits it, and its reply may be lost. So it is told from the bucket.
        match asker.filter(|_| !matches!(answer, Ok(Reply::Offer(_)))) {
            Some((to, after)) => primary::handed_over(&self.bucket, to, after).await?.map_or(answer, Ok),
            None => answer,
        }
    }
}

async fn handle(site: Weak<Shared>, request: Bytes) -> Bytes {
    let answer = async {
        site.upgrade().ok_or_else(|| unavailable("it has stopped"))?.answer(Request::decode(&request)?).await
    };
    let reply = answer.await.unwrap_or_else(|error| match error {
        Error::Refused(why) => Reply::Refused(why),
        other => Reply::Unavailable(other.to_string()),
    });
    reply.encode().into()
}

fn check_cluster(expected: Option<ClusterId>, found: ClusterId) -> Result<()> {
    let other = expected.filter(|&expected| expected != found);
    other.map_or(Ok(()), |own| {
        Err(refused(format!("the primary is cluster {found}, but this node belongs to {own}")))
    })
}
