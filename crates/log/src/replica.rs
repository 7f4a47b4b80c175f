//! What the tasks of one log share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use tokio::time::timeout;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_catalog::Entry;
use windlass_catalog::checkpoint::Root;
use windlass_peer::Network;

use crate::blocks::Blocks;
use crate::chain::Chain;
use crate::inbox::Inbox;
use crate::landmark::LastOrder;
use crate::lists::Lists;
use crate::outbox::Outbox;
use crate::repair::Repairs;
use crate::schemas::BLOCK_SHARE;
use crate::tail::Tail;
use crate::underway::Work;
use crate::{LogConfig, LogError};

/// How long a call keeps trying before it reports that the log is unavailable.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);

pub(crate) struct Replica {
    pub env: Env,
    pub bucket: Bucket,
    pub network: Arc<dyn Network>,
    pub config: LogConfig,
    pub chain: Chain,
    pub tail: Tail,
    pub blocks: Blocks,
    pub lists: Lists,
    /// The databases that the smallest worker can hold, as far as this node knows.
    pub smallest_worker: AtomicUsize,
    pub repairs: Repairs,
    pub outbox: Outbox,
    pub inbox: Inbox,
    pub work: Work,
    pub last_order: LastOrder,
    /// The keys of the entries before this one may be freed.
    pub promised: AtomicU64,
}

impl Replica {
    /// Starts from a checkpoint, and the entry that it was made at if that has been read.
    pub fn new(
        env: &Env,
        bucket: Bucket,
        network: Arc<dyn Network>,
        config: LogConfig,
        root: Arc<Root>,
        last: Option<Entry>,
    ) -> Self {
        Self {
            env: env.clone(),
            last_order: LastOrder::new(&bucket, root.catalog.cluster()),
            bucket,
            network,
            chain: Chain::new(env, &config, root, last),
            tail: Tail::new(env),
            blocks: Blocks::new(env, config.cache_bytes / BLOCK_SHARE),
            lists: Lists::new(config.cache_bytes),
            smallest_worker: AtomicUsize::new(usize::MAX),
            repairs: Repairs::new(env),
            outbox: Outbox::new(env),
            inbox: Inbox::new(env),
            work: Work::default(),
            promised: AtomicU64::new(0),
            config,
        }
    }

    /// Runs `work` until it ends, the log halts or patience runs out.
    pub async fn patiently<T>(&self, work: impl Future<Output = Result<T, LogError>>) -> Result<T, LogError> {
        tokio::select! {
            biased;
            result = timeout(PATIENCE, work) => result.unwrap_or_else(|_| Err(self.tail.last_failure())),
            halt = self.chain.halted() => Err(halt.into()),
        }
    }

    /// Runs a task until the log halts.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let replica = self.clone();
        self.env.spawn(async move {
            tokio::select! {
                biased;
                () = task => {}
                _ = replica.chain.halted() => {}
            }
        });
    }
}
