//! The state that one incarnation's shards share, and its following of the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore};
use windlass_base::{Budget, ClusterId, DatabaseId, Env, Epoch, HashSet, Incarnation, Sequence, ShardId};
use windlass_batch::Verdict;
use windlass_blob::Bucket;
use windlass_catalog::Catalog;
use windlass_gather::Reader;
use windlass_log::{Log, LogError};
use windlass_peer::Network;
use windlass_segment::Engine;
use windlass_stream::Streams;

use crate::cache::Cache;
use crate::claim::Manifests;
use crate::clock::Clock;
use crate::metrics::ShardMetrics;
use crate::scan::Scans;
use crate::tenure::Tenure;
use crate::wal::replay::Fetches;
use crate::wal::{Holds, Queue};
use crate::{Config, compact, takeover};
use windlass_stream::ledger::{Judge, Ledger};

const CLAIMS_AT_ONCE: usize = 128;
/// A drain flushes hundreds of small shards, each waiting for two puts.
const FLUSHES_AT_ONCE: usize = 64;

/// Locks are taken in the order `tenures`, `ledger`, `holds`, a tenure's `contents`.
pub(crate) struct Owner {
    pub env: Env,
    pub bucket: Bucket,
    pub log: Log,
    pub reader: Reader,
    pub streams: Streams,
    pub config: Config,
    pub cluster: ClusterId,
    pub me: Incarnation,
    /// Knows of no erasures, so it is used only through [`Engine::erasing`].
    pub engine: Engine,
    pub clock: Clock,
    pub cache: Arc<Cache>,
    pub metrics: ShardMetrics,
    pub unflushed: Budget,
    pub replay_fetches: Fetches,
    pub ledger: Mutex<Ledger>,
    pub queue: Queue,
    pub holds: Mutex<Holds>,
    pub scans: Scans,
    /// Some shard's load has risen steeply.
    pub surged: Notify,
    pub claims: Semaphore,
    pub flushes: Semaphore,
    pub compactions: compact::Turns,
    tenures: RwLock<Tenures>,
}

#[derive(Default)]
struct Tenures {
    /// The catalog's topology that these reflect.
    as_of: Sequence,
    by_shard: BTreeMap<ShardId, Arc<Tenure>>,
}

impl Owner {
    pub fn new(env: &Env, bucket: Bucket, network: Arc<dyn Network>, log: Log, config: Config) -> Self {
        let cluster = log.current().cluster();
        let mut streams = config.streams.clone();
        streams.trim_interval = streams.trim_interval.min(config.flush_interval / 2);
        Self {
            env: env.clone(),
            cluster,
            me: log.incarnation(),
            streams: Streams::start(env, bucket.clone(), network.clone(), log.clone(), streams),
            reader: Reader::new(env, network, log.clone()),
            clock: Clock::new(env, bucket.clone(), log.clone()),
            engine: Engine::new(env.clone(), cluster, config.index_cache_bytes)
                .with_scans_of(Scans::bytes_each(&config)),
            cache: Arc::new(Cache::new(env, bucket.clone(), cluster, &config)),
            metrics: ShardMetrics::new(env.metrics()),
            unflushed: Budget::new(config.unflushed_bytes),
            replay_fetches: Fetches::new(config.unflushed_bytes),
            ledger: Mutex::default(),
            queue: Queue::default(),
            holds: Mutex::new(Holds::new()),
            scans: Scans::new(&config),
            surged: Notify::new(),
            claims: Semaphore::new(CLAIMS_AT_ONCE),
            flushes: Semaphore::new(FLUSHES_AT_ONCE),
            compactions: compact::Turns::new(config.working_bytes),
            tenures: RwLock::default(),
            bucket,
            log,
            config,
        }
    }

    pub async fn follow_log(self: Arc<Self>) {
        let mut topology = self.log.subscribe_topology();
        loop {
            self.reconcile();
            if topology.changed().await.is_err() {
                return;
            }
        }
    }

    /// Begins and ends tenures to match the newest catalog that this node has.
    pub fn reconcile(self: &Arc<Self>) {
        let catalog = self.log.current();
        if self.tenures.read().as_of >= catalog.topology_sequence() {
            return;
        }
        let mut tenures = self.tenures.write();
        if tenures.as_of >= catalog.topology_sequence() {
            return;
        }
        tenures.as_of = catalog.topology_sequence();
        let ended = tenures.by_shard.extract_if(.., |_, tenure| !self.holds_in(&catalog, tenure.id()));
        ended.for_each(|(_, tenure)| tenure.end());
        let assigned = catalog.shards_of(self.me).filter(|shard| !tenures.by_shard.contains_key(&shard.id));
        let new: Vec<_> = assigned.map(|shard| Arc::new(Tenure::new(&self.env, shard.clone()))).collect();
        tenures.by_shard.extend(new.iter().map(|tenure| (tenure.shard.id, tenure.clone())));
        self.ledger.lock().forget(|receiver| catalog.has_departed(receiver));
        if !new.is_empty() {
            self.env.spawn(takeover::run(self.clone(), new));
        }
    }

    /// Whether `catalog` gives this node that shard at exactly that epoch.
    pub fn holds_in(&self, catalog: &Catalog, (shard, epoch): (ShardId, Epoch)) -> bool {
        catalog.shard(shard).is_some_and(|shard| shard.is_held_by(self.me, epoch))
    }

    /// The tenure that a peer names, or `None` if it is over or was never this node's. A peer may have
    /// heard of an assignment first.
    pub async fn tenure(self: &Arc<Self>, id: (ShardId, Epoch)) -> Result<Option<Arc<Tenure>>, LogError> {
        if let Some(tenure) = self.find(id) {
            return Ok(Some(tenure));
        }
        self.log.catch_up(Sequence(id.1.0)).await?;
        self.reconcile();
        Ok(self.find(id))
    }

    pub fn tenures(&self) -> Vec<Arc<Tenure>> {
        self.tenures.read().by_shard.values().cloned().collect()
    }

    pub fn manifests(&self, database: DatabaseId) -> Manifests<'_> {
        Manifests { bucket: &self.bucket, cluster: self.cluster, database }
    }

    pub fn pronounce(&self, judge: Judge, verdict: Verdict) {
        match verdict {
            Verdict::Saved => {}
            Verdict::Refused(_) => drop(self.metrics.refused.inc()),
            Verdict::Unknown(_) => drop(self.metrics.unknown.inc()),
        }
        let _ = judge.send(verdict);
    }

    /// Has those of these tenures flushed that still last.
    pub fn urge(&self, ids: &[(ShardId, Epoch)]) {
        for &id in ids {
            self.find(id).inspect(|tenure| tenure.urged.notify_one());
        }
    }

    pub fn tenure_of(&self, shard: ShardId) -> Option<Arc<Tenure>> {
        self.tenures.read().by_shard.get(&shard).cloned()
    }

    fn find(&self, id: (ShardId, Epoch)) -> Option<Arc<Tenure>> {
        self.tenure_of(id.0).filter(|tenure| tenure.id() == id)
    }

    /// Flushes the largest memtable if those that are not being flushed take half of what is allowed.
    pub fn relieve_memory(&self) {
        let high_water = self.unflushed.limit() / 2;
        if self.unflushed.used() < high_water {
            return;
        }
        let tenures = self.tenures.read();
        let sizes: Vec<_> = tenures.by_shard.values().map(|tenure| (tenure.live_bytes(), tenure)).collect();
        if sizes.iter().map(|&(bytes, _)| bytes).sum::<usize>() >= high_water
            && let Some((_, largest)) = sizes.iter().max_by_key(|&&(bytes, _)| bytes)
        {
            largest.urged.notify_one();
        }
    }

    pub fn refresh_gauges(&self) {
        let tenures = self.tenures();
        let (mut count, mut old, mut bytes, mut backlog) = (0, 0, 0, 0);
        let mut damaged = HashSet::default();
        for tenure in &tenures {
            let segments = tenure.segments();
            count += segments.iter().map(|segment| segment.part.segments()).sum::<u64>();
            old += segments.iter().filter(|segment| compact::is_outdated(segment)).count();
            bytes += segments.iter().map(|segment| segment.part.bytes_in(tenure.shard.range)).sum::<u64>();
            backlog += compact::backlog(&segments);
            damaged.extend(
                segments
                    .iter()
                    .filter_map(|segment| segment.damage())
                    .chain(tenure.damage())
                    .map(|it| it.key),
            );
        }
        self.metrics.damaged_objects.set(damaged.len() as i64);
        self.metrics.shards.set(tenures.len() as i64);
        self.metrics.segments.set(count as i64);
        self.metrics.outdated_segments.set(old as i64);
        self.metrics.segment_bytes.set(bytes as i64);
        self.metrics.compaction_backlog.set(backlog as i64);
        self.metrics.unflushed_bytes.set(self.unflushed.used() as i64);
        self.metrics.cache_bytes.set(self.cache.bytes() as i64);
    }
}
