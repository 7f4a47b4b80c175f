//! The handle that the rest of a node holds.

mod load;
pub(crate) mod profile;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_base::{Env, ShardId};
use windlass_blob::Bucket;
use windlass_files::Error;
use windlass_gather::SegmentInfo;
use windlass_log::Log;
use windlass_peer::{Network, Service};

pub use self::load::ShardLoad;
use crate::owner::Owner;
use crate::stream::{self, Goal};
use crate::tenure::Tenure;
use crate::upkeep::Job;
use crate::view::Phase;
use crate::{Config, damage, flush, scan, upkeep};
use windlass_stream::Streams;

/// Flushing this many bytes of rows a second takes about a third of a core.
const GENTLE_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// A flush's two puts, and the claim that follows, cost about as much as this many bytes of rows.
const FLUSH_OVERHEAD_BYTES: usize = 512 << 10;

/// The shards of one incarnation. Clones share them.
#[derive(Clone)]
pub struct Shards(pub(crate) Arc<Owner>);

/// Why [`Shards::compact_all`] stopped short.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("shard {shard} could not be compacted: {reason}")]
pub struct CompactionFailed {
    pub shard: ShardId,
    pub reason: String,
}

/// Why [`Shards::settled_time`] has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the time cannot be confirmed: {0}")]
pub struct TimeUnknown(String);

impl Shards {
    /// Owns whatever the log assigns to its incarnation, and serves scans, until `env` is
    /// cancelled. The log must have joined.
    pub fn start(env: &Env, bucket: Bucket, network: Arc<dyn Network>, log: Log, config: Config) -> Self {
        let owner = Arc::new(Owner::new(env, bucket, network.clone(), log, config));
        env.spawn(owner.clone().keep_gauges());
        env.spawn(crate::cache::tend::run(owner.clone()));
        env.spawn(scan::expire(owner.clone()));
        if owner.log.is_mirror() {
            env.spawn(crate::mirror::tend(owner.clone()));
        } else {
            env.spawn(owner.clone().follow_log());
            env.spawn(stream::attend_streams(owner.clone()));
            env.spawn(upkeep::run(owner.clone()));
            env.spawn(damage::watch(owner.clone()));
            env.spawn(crate::tiers::run(owner.clone()));
            let for_past = owner.clone();
            let outlast = move |copy| {
                let owner = for_past.clone();
                async move { crate::pins::outlast_database(&owner, copy).await }.boxed()
            };
            windlass_past::start(&owner.keeper, Box::new(outlast));

            env.spawn(crate::pins::end_spent(owner.clone()));
        }
        // The network outlives an incarnation, and must not keep its memtables alive.
        let for_scans = Arc::downgrade(&owner);
        let scans = move |message| {
            let owner = for_scans.upgrade();
            async move {
                if let Some(owner) = owner { scan::handle(&owner, message).await } else { Default::default() }
            }
        };
        network.serve(env, Service::Scan, Arc::new(scans));
        Self(owner)
    }

    pub fn pusher(&self) -> Arc<windlass_gather::Pusher> {
        let streams = self.streams().clone();
        Arc::new(move |catalog, shard, sequence| streams.push(catalog, shard, sequence))
    }

    pub fn handover(&self) -> windlass_gather::Handover {
        self.0.scans.handover.clone()
    }

    /// For restores and undeletes.
    pub fn past(&self) -> &windlass_past::Keeper {
        &self.0.keeper
    }

    pub fn streams(&self) -> &Streams {
        &self.0.streams
    }

    /// Whether every shard that is assigned to this node answers queries, or lacks an object.
    pub fn all_serving(&self) -> bool {
        self.tenures().iter().all(|tenure| tenure.phase() == Phase::Serving || tenure.damage().is_some())
    }

    /// How many of this node's shards have yet to catch up since it took them over, of those that can.
    pub fn count_behind(&self) -> usize {
        self.tenures().iter().filter(|it| !it.is_level.load(Relaxed) && it.damage().is_none()).count()
    }

    /// Waits until each shard that is assigned now answers queries, lacks an object, or has moved on.
    pub async fn serving(&self) {
        for tenure in self.tenures() {
            let _ = tenure.settled().await;
        }
    }

    /// Follows these shards for some seconds more, as their heir.
    pub fn stand_by(&self, shards: &[ShardId]) {
        crate::follower::heir::stand_by(&self.0, shards);
    }

    /// Follows shards that this node is about to get, until it is as near to their streams' ends as an heir. Returns false if
    /// it cannot follow one, as for want of memory. This has no time limit.
    pub async fn follow_until_level(&self, shards: &[ShardId]) -> bool {
        crate::follower::heir::follow_until_level(&self.0, shards).await
    }

    /// Those of these shards that have rows here which are in no segment.
    pub fn unflushed_among(&self, shards: &[ShardId]) -> Vec<ShardId> {
        let has_rows = |tenure: Arc<Tenure>| tenure.contents.lock().buffers().next().is_some();
        shards.iter().copied().filter(|&id| self.0.tenure_of(id).is_some_and(has_rows)).collect()
    }

    /// The clock by which their rows expire.
    pub fn clock(&self) -> Arc<windlass_clock::Clock> {
        self.0.clock.clone()
    }

    /// The present, in nanoseconds since 1970, for a decision that cannot be undone. No wrong clock makes it
    /// late; for some hours after the whole cluster was stopped it may be early.
    pub async fn settled_time(&self) -> Result<i64, TimeUnknown> {
        self.0.clock.settled().await.map_err(|error| TimeUnknown(error.to_string()))
    }

    /// The present, in nanoseconds since 1970, such that one wrong clock makes it neither early nor late.
    pub async fn present_time(&self) -> Result<i64, TimeUnknown> {
        let present = self.0.clock.present().await.map_err(|error| TimeUnknown(error.to_string()))?;
        present.ok_or_else(|| TimeUnknown("this node's clock and the store's disagree, or have jumped; if they are right, POST to /api/clock/confirm".into()))
    }

    /// Flushes whichever of these shards this node owns, so that their next owner has next to nothing to
    /// replay. The flushes begin one after another, over `spread` at most, so as to leave the cores and the
    /// store to requests. Waits out a store outage. Dropping the call does not stop those that have begun.
    pub async fn flush(&self, shards: &[ShardId], spread: Duration) {
        let mut tenures = self.tenures();
        tenures.retain(|tenure| shards.contains(&tenure.shard.id));
        tenures.iter().for_each(|tenure| tenure.leaving.store(true, Relaxed));
        let _haste = Vec::from_iter(tenures.iter().map(|tenure| tenure.haste.ask()));
        self.flush_tenures(tenures.clone(), spread, |tenure| !tenure.is_flooded()).await;
        // A few rows wait in their stream for seconds, and their shard would pass for one that needs no following.
        tenures.retain(|tenure| tenure.live_bytes() == 0);
        self.fetch(&tenures).await;
    }

    /// [`Self::flush`] for every shard, all at once. It also sets each looking for objects that the store has lost.
    pub async fn flush_all(&self) {
        for tenure in self.tenures() {
            tenure.env.clone().spawn(damage::look_for_losses(self.0.clone(), tenure));
        }
        self.flush_tenures(self.tenures(), Duration::ZERO, |_| true).await;
    }

    /// Begins to write again, from the cache, the segments that the store has lost or damaged.
    pub fn scrub(&self) {
        self.0.env.spawn(crate::cache::scrub::scrub(self.0.clone()));
    }

    /// Flushes every shard, merges its segments as far as they go, and frees erased rows.
    pub async fn compact_all(&self) -> Result<(), CompactionFailed> {
        self.flush_all().await;
        let compactions = self.tenures().into_iter().map(|tenure| {
            let (owner, shard) = (self.0.clone(), tenure.shard.id);
            tenure.env.clone().spawn(async move {
                let done = async {
                    tenure.settled().await.map_err(|damage| Arc::new(damage.into()))?;
                    for job in [Job::Compact, Job::Bind, Job::Erase] {
                        owner.upkeep.order(&tenure, job).await?;
                    }
                    Ok::<_, Arc<Error>>(())
                };
                done.await.map_err(|error| CompactionFailed { shard, reason: error.to_string() })
            })
        });
        join_all(compactions).await.into_iter().flatten().collect()
    }

    /// How many scans have a cursor here.
    pub fn open_scans(&self) -> usize {
        self.0.scans.open_count()
    }

    /// Waits until no scan is running here, and from then on begins none that takes several replies. A scan goes on after
    /// its shard has moved, but not after the node has left, so a drain waits for this in between, for as long as it cares to.
    pub async fn finish_scans(&self) {
        const POLL: Duration = Duration::from_millis(10);
        while !self.0.scans.shut_if_idle() {
            sleep(POLL).await;
        }
    }

    /// The segments of this node's shards, each shard's oldest first.
    pub fn segment_infos(&self) -> Vec<SegmentInfo> {
        self.tenures().iter().flat_map(|tenure| tenure.segment_infos()).collect()
    }

    fn tenures(&self) -> Vec<Arc<Tenure>> {
        self.0.reconcile();
        self.0.tenures()
    }

    async fn fetch(&self, tenures: &[Arc<Tenure>]) {
        let fetch = async |tenure: &Arc<Tenure>| {
            if windlass_base::obeys("Flush nothing until replay is done") && tenure.settled().await.is_ok() {
                let _ = stream::catch_up(&self.0, tenure, Goal::Query).await;
            }
        };
        join_all(tenures.iter().map(|tenure| tenure.env.run(fetch(tenure))).collect::<Vec<_>>()).await;
    }

    /// A hot shard takes many writes while it flushes, and queries would wait for their replay. So it is
    /// flushed again, and each round is shorter than the last.
    async fn flush_tenures(
        &self,
        mut tenures: Vec<Arc<Tenure>>,
        spread: Duration,
        is_worth_it: fn(&Tenure) -> bool,
    ) {
        const MAX_ROUNDS: usize = 3;
        const QUICK_REPLAY_BYTES: usize = 4 << 20;
        tenures.retain(|tenure| is_worth_it(tenure));
        self.fetch(&tenures).await;
        for round in 0..MAX_ROUNDS {
            self.flush_in_turn(&tenures, if round == 0 { spread } else { Duration::ZERO }).await;
            tenures.retain(|tenure| {
                !tenure.has_ended() && tenure.live_row_bytes() > QUICK_REPLAY_BYTES && is_worth_it(tenure)
            });
        }
        self.0.refresh_gauges();
    }

    /// The largest go first, since they take longest. None waits for another's puts, which S3 makes slow.
    async fn flush_in_turn(&self, tenures: &[Arc<Tenure>], spread: Duration) {
        let mut costs: Vec<_> =
            tenures.iter().map(|it| (it.live_row_bytes() + FLUSH_OVERHEAD_BYTES, it)).collect();
        costs.sort_by_key(|&(bytes, _)| Reverse(bytes));
        let total = costs.iter().map(|&(bytes, _)| bytes as f64).sum::<f64>();
        let seconds_a_byte = (spread.as_secs_f64() / total).min(1.0 / GENTLE_BYTES_PER_SECOND);
        let (mut due, mut flushes) = (Instant::now(), Vec::new());
        for (bytes, tenure) in costs {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            flushes.push(flush::spawn(&self.0, tenure));
            due += Duration::from_secs_f64(bytes as f64 * seconds_a_byte);
        }
        join_all(flushes).await;
    }
}
