//! The state that one incarnation's shards share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::{Notify, Semaphore, watch};
use windlass_base::{Budget, ClusterId, DatabaseId, Env, HashSet, Incarnation};
use windlass_blob::Bucket;
use windlass_clock::Clock;
use windlass_cuts::Past;
use windlass_files::cache::{self, Cache};
use windlass_files::manifests::Manifests;
use windlass_files::{Files, merging};
use windlass_gather::Reader;
use windlass_log::Log;
use windlass_past::Keeper;
use windlass_peer::Network;
use windlass_segment::Engine;
use windlass_stream::Streams;

use crate::follower::Followers;
use crate::metrics::ShardMetrics;
use crate::migrate::Fetches;
use crate::pins::Tickets;
use crate::scan::Scans;
use crate::tenures::Tenures;
use crate::upkeep::Upkeep;
use crate::{Config, compact};

const CLAIMS_AT_ONCE: usize = 128;
/// A drain flushes hundreds of small shards, each waiting for two puts.
const FLUSHES_AT_ONCE: usize = 64;
/// The share of the memory for unflushed rows that followers may take, on a node that may own shards too.
const FOLLOWERS_SHARE: usize = 4;
const GAUGES_EVERY: Duration = Duration::from_secs(2);

/// Locks are taken in the order `tenures`, then a tenure's `contents`.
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
    pub clock: Arc<Clock>,
    pub cache: Arc<Cache>,
    pub backlog: crate::tiers::Backlog,
    pub metrics: ShardMetrics,
    pub unflushed: Budget,
    pub replay_fetches: Fetches,
    pub scans: Scans,
    pub tickets: Tickets,
    pub followers: Followers,
    pub keeper: Arc<Keeper>,
    /// At a standby site, in place of tenures and followers.
    pub replicas: crate::mirror::Replicas,
    /// The bytes of replaced segments and untrimmed slots that wait for other readers.
    pub pinned: Budget,
    /// Some shard's load has risen steeply.
    pub surged: Notify,
    /// Sent when a shard is found damaged.
    pub set_aside: watch::Sender<()>,
    pub turns: Turns,
    pub upkeep: Upkeep,
    pub tenures: RwLock<Tenures>,
}

/// Bounds on the claims, flushes and turns of replays that run at once.
pub(crate) struct Turns {
    pub claims: Semaphore,
    pub flushes: Semaphore,
    pub replays: Semaphore,
}

impl Owner {
    pub fn new(env: &Env, bucket: Bucket, network: Arc<dyn Network>, log: Log, config: Config) -> Self {
        let cluster = log.current().cluster();
        let mut streams = config.streams.clone();
        streams.trim_interval = streams.trim_interval.min(config.flush_interval / 2);
        let pinned = Budget::new(config.pinned_bytes);
        streams.pinned = pinned.clone();
        let flushed = crate::stream::flushed_by_manifests(&bucket, &log);
        let catalog = log.current();
        let only_follows =
            log.is_mirror() || catalog.member(log.incarnation()).is_some_and(|me| catalog.is_query_node(me));
        let cache = cache::Config {
            memory_bytes: config.memory_cache_bytes,
            folder: config.cache_dir.clone(),
            disk_bytes: config.disk_cache_bytes,
        };
        let Config { undo_window, past_bytes, flush_interval, working_bytes, .. } = config;
        let keeper = Arc::new(Keeper {
            env: env.clone(),
            bucket: bucket.clone(),
            log: log.clone(),
            cluster,
            me: log.incarnation(),
            streams: Streams::start(env, bucket.clone(), network.clone(), log.clone(), streams, flushed),
            reader: Reader::new(env, network, log.clone()),
            clock: Clock::start(env, bucket.clone(), log.clone()),
            engine: Engine::new(env.clone(), cluster, config.index_cache_bytes)
                .with_scans_of(Scans::bytes_each(&config))
                .with_slices_of(config.slice_cost)
                .with_merges_of(crate::compact::held_bytes(&config) as usize)
                .with_rows_of(config.row_bytes)
                .within(config.process_bytes),
            cache: Arc::new(Cache::new(env, bucket.clone(), cluster, &cache)),
            config: windlass_past::Config { undo_window, past_bytes, flush_interval, working_bytes },
            turns: Arc::new(merging::Turns::new(working_bytes)),
            scanned: Default::default(),
        });
        Self {
            env: env.clone(),
            cluster,
            me: log.incarnation(),
            streams: keeper.streams.clone(),
            reader: keeper.reader.clone(),
            clock: keeper.clock.clone(),
            engine: keeper.engine.clone(),
            cache: keeper.cache.clone(),
            backlog: crate::tiers::Backlog::new(env.metrics()),
            metrics: ShardMetrics::new(env.metrics()),
            unflushed: Budget::new(config.unflushed_bytes),
            replay_fetches: Fetches::new(config.unflushed_bytes),
            scans: Scans::new(&config),
            tickets: Tickets::default(),
            replicas: Default::default(),
            followers: Followers::new(
                config.unflushed_bytes / if only_follows { 1 } else { FOLLOWERS_SHARE },
            ),
            pinned,
            surged: Notify::new(),
            set_aside: watch::Sender::new(()),
            turns: Turns {
                claims: Semaphore::new(CLAIMS_AT_ONCE),
                flushes: Semaphore::new(FLUSHES_AT_ONCE),
                replays: Semaphore::new((env.cores() / 2.0).ceil() as usize),
            },
            upkeep: Upkeep::new(keeper.turns.clone()),
            tenures: RwLock::default(),
            keeper,
            bucket,
            log,
            config,
        }
    }

    pub fn files(&self) -> Files<'_> {
        Files { env: &self.env, bucket: &self.bucket, cluster: self.cluster }
    }

    pub fn past(&self) -> Past<'_> {
        self.files().past()
    }

    pub fn manifests(&self, database: DatabaseId) -> Manifests<'_> {
        Manifests { bucket: &self.bucket, cluster: self.cluster, database }
    }

    pub async fn keep_gauges(self: Arc<Self>) {
        loop {
            self.env.doze(GAUGES_EVERY.min(self.config.flush_interval)).await;
            self.refresh_gauges();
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
            bytes +=
                segments.iter().map(|segment| segment.part.bytes_in(&tenure.shard.region())).sum::<u64>();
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
        self.metrics.followed_shards.set(self.followers.views().len() as i64);
        self.metrics.followed_bytes.set(self.followers.memory.used() as i64);
        self.metrics.pinned_bytes.set(self.pinned.used() as i64);
        self.metrics.segments.set(count as i64);
        self.metrics.outdated_segments.set(old as i64);
        self.metrics.segment_bytes.set(bytes as i64);
        self.metrics.compaction_backlog.set(backlog as i64);
        self.metrics.unflushed_bytes.set(self.unflushed.used() as i64);
        self.metrics.cache_bytes.set(self.cache.bytes() as i64);
    }
}
