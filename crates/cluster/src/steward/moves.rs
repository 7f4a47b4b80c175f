//! Carrying out moves.
//!
//! A rescue is made at once. Every other move goes through the [queue](crate::placement::Queue), and is made only when its
//! next owner has little to replay. The old one serves until then, so a timeout cancels a move and never forces it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{Incarnation, ShardId};
use windlass_catalog::records::WORKER_MEANS;
use windlass_catalog::{Catalog, Change, Member, Shard};
use windlass_peer::{Network, Service};

use super::{Beside, Steward, topology_change};
use crate::loads::SETTLING_TIME;
use crate::placement::{Arrivals, Batch, Cause, Planner, Urgency, Wave, shards_due_home};
use crate::probe::large_ping;
use crate::strain::Strain;
use crate::survey::{self, LONG_PATIENCE, MOVE_PATIENCE};

/// The pause before a rescue that could not be committed is planned again.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Moves that are due but cannot be made are planned again this often.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Shards are heavy with so many points a second together, or with many new series.
const HEAVY_POINTS: u64 = 1_000_000;

/// The shards that a change takes from their owners.
pub(super) fn taken(change: &Change) -> Vec<ShardId> {
    match change {
        Change::Assign { shard, .. } | Change::Split { shard, .. } => vec![*shard],
        Change::Reshard { parents, .. } | Change::Repartition { parents, .. } => {
            parents.iter().map(|parent| parent.0).collect()
        }
        _ => Vec::new(),
    }
}

impl Steward {
    /// Gives stranded shards an owner. Writes are waiting, so this waits for nothing else.
    pub(super) async fn rescue(&self) {
        let mut catalogs = self.log.subscribe_topology();
        loop {
            let catalog = self.log.current();
            let moves = Planner::new(&catalog, &self.loads.lock()).rescue();
            if self.commit(moves, "giving shards a new owner").await {
                topology_change(&mut catalogs, &catalog).await;
            } else {
                sleep(self.env.jitter(RETRY_PAUSE)).await;
            }
        }
    }

    /// Queues the moves off members that drain and back to those that have returned, and makes all that are queued.
    pub(super) async fn keep_moving(&self, beside: &Beside, surges: &Notify) {
        let (mut catalogs, mut arrivals) = (self.log.subscribe_topology(), Arrivals::default());
        let (mut under_way, mut settling) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut waves = Vec::<Wave>::new();
        // A cordon hands the role on, with no loads by which to share out the last steward's shards.
        beside.surveyed.notified().await;
        loop {
            let (catalog, now) = (self.log.current(), Instant::now());
            let is_any_due = shards_due_home(&catalog) > 0;
            {
                let (policy, loads, mut queue) = (self.policy(), self.loads.lock(), beside.queue.lock());
                let is_queued = |wave: &Wave| {
                    queue.batches().any(|it| (it.cause, it.to) == (Cause::Homecoming, wave.home))
                };
                for wave in waves.extract_if(.., |it| !is_queued(it)) {
                    arrivals.end(&wave, now);
                    settling.extend((!wave.is_last).then(|| sleep(SETTLING_TIME)));
                }
                let planner = Planner::new(&catalog, &loads);
                arrivals.keep_to(&planner);
                if is_any_due {
                    let mut busy = beside.being_cut.lock().clone();
                    queue.add(&catalog, planner.clone().resettling(&busy), Cause::Evacuation);
                    busy.extend(queue.shards());
                    for mut wave in planner.homecoming(policy, &arrivals, &busy) {
                        arrivals.begin(&wave);
                        queue.add(&catalog, std::mem::take(&mut wave.moves), Cause::Homecoming);
                        waves.push(wave);
                    }
                }
                queue.drop_outdated(&catalog);
                queue.add(&catalog, planner.evacuation(), Cause::Evacuation);
                under_way.extend(queue.begin().into_iter().map(|batch| self.carry_out(batch)));
            }
            tokio::select! {
                biased;
                Some((batch, is_made)) = under_way.next() => beside.queue.lock().end(&batch, is_made),
                // The next wave waits for a survey.
                Some(()) = settling.next() => surges.notify_one(),
                () = beside.surveyed.notified() => {}
                () = topology_change(&mut catalogs, &catalog) => {}
                () = sleep(LOOK_EVERY), if is_any_due => {}
            }
        }
    }

    /// Also returns whether its moves were made, as far as they were still valid.
    async fn carry_out(&self, batch: Batch) -> (Batch, bool) {
        let purpose = match batch.cause {
            Cause::Evacuation => "moving shards off a draining node",
            Cause::Homecoming => "taking shards home",
            Cause::Balance(_) => "moving shards to even out load",
        };
        let mut catalogs = self.log.subscribe_topology();
        let is_ready = tokio::select! {
            biased;
            true = async { catalogs.wait_for(|it| batch.is_outdated(it)).await.is_ok() } => false,
            is_ready = self.prepare(&batch) => is_ready,
        };
        let moves = Vec::from_iter(batch.valid_moves(&self.log.current()).cloned());
        if moves.is_empty() {
            sleep(self.env.jitter(RETRY_PAUSE)).await;
            return (batch, false);
        } else if !is_ready {
            tracing::info!(count = moves.len(), from = %batch.from, to = %batch.to, "{purpose}: put off");
        }
        let is_made = is_ready && self.commit(moves, purpose).await;
        if !is_made {
            sleep(self.env.jitter(LOOK_EVERY)).await;
        }
        (batch, is_made)
    }

    /// Whether the new owner would now have little to replay.
    ///
    /// The flush comes first also where it can follow. It then has seconds of rows to fetch and hold, and not a minute, and is
    /// spared their flush. But if the old owner is too slow for that, following is enough.
    async fn prepare(&self, batch: &Batch) -> bool {
        let (catalog, network, shards) = (self.log.current(), &*self.node.network, batch.shards());
        let Some((from, to)) = catalog.member(batch.from).zip(catalog.member(batch.to)) else { return false };
        if !self.answers(to).await {
            return false;
        }
        let (can_follow, is_tidying) =
            (catalog.level() >= WORKER_MEANS.level(), batch.cause == Cause::Balance(Urgency::Tidying));
        let patience = match batch.cause {
            _ if !can_follow && !is_tidying => MOVE_PATIENCE,
            _ if self.loads.lock().finds(batch.from, |it| it.crawls) => Duration::ZERO,
            Cause::Balance(_) => self.usual_patience(&catalog, &shards),
            Cause::Evacuation | Cause::Homecoming => LONG_PATIENCE,
        };
        let unflushed = match survey::flush(network, from, &shards, patience).await {
            Some(written) if written.is_empty() || !can_follow => return true,
            Some(written) => written,
            None if can_follow && !is_tidying => shards.clone(),
            None => return false,
        };
        let asked = Instant::now();
        match survey::follow(network, to, &unflushed).await {
            Some(true) => true,
            Some(false) => survey::flush(network, from, &shards, MOVE_PATIENCE).await.is_some(),
            None if asked.elapsed() < MOVE_PATIENCE => false,
            None => {
                tracing::warn!(node = to.name, "a node cannot catch up with shards, and is passed over");
                self.loads.lock().note_lag(batch.to, Instant::now());
                false
            }
        }
    }

    /// A member may have lost its shards for its silence, and then looks like the best place for them. So it is pinged, by the
    /// way that calls to it take.
    async fn answers(&self, member: &Member) -> bool {
        let to = member.peer_address.as_str().into();
        let probe = self.node.network.call(&to, Service::Probe, large_ping());
        matches!(timeout(self.node.timing.second_opinion(), probe).await, Ok(Ok(_)))
    }

    /// Has the shards that `changes` cut or merge flushed. Returns whether every owner answered.
    pub(super) async fn flush(&self, catalog: &Catalog, changes: &[Change], urgency: Urgency) -> bool {
        let mut leaving = BTreeMap::<Incarnation, Vec<ShardId>>::new();
        for shard in changes.iter().flat_map(taken).filter_map(|id| catalog.shard(id)) {
            shard.owner.inspect(|&owner| leaving.entry(owner).or_default().push(shard.id));
        }
        let owners = leaving.iter().filter_map(|(owner, shards)| Some((catalog.member(*owner)?, shards)));
        let flushes = owners.map(|(owner, shards)| {
            let patience = match urgency {
                Urgency::Relief => MOVE_PATIENCE,
                Urgency::Tidying => self.usual_patience(catalog, shards),
            };
            survey::flush(&*self.node.network, owner, shards, patience)
        });
        !join_all(Vec::from_iter(flushes)).await.contains(&None)
    }

    /// Returns once the flush of some shards is late and their owner is full, unless some shard is away from its home.
    ///
    /// That owner is falling behind a step in the load, so waiting only leaves more to replay. During a roll it has a stand-in's
    /// load, which passes.
    pub(super) async fn until_swamped(&self, shards: &[ShardId]) {
        let is_swamped = || {
            let catalog = self.log.current();
            let is_at_home = |it: &Arc<Shard>| {
                let owner = it.owner.and_then(|owner| catalog.member(owner));
                owner.is_some_and(|owner| owner.name == it.home && catalog.is_on_duty(owner))
            };
            let mut owners = shards.iter().filter_map(|&id| catalog.shard(id)?.owner);
            catalog.shards().all(is_at_home) && owners.any(|it| self.loads.lock().finds(it, Strain::is_full))
        };
        sleep(self.usual_patience(&self.log.current(), shards)).await;
        while !is_swamped() {
            sleep(LOOK_EVERY).await;
        }
    }

    /// How long the flush of some shards may take on a sound owner.
    fn usual_patience(&self, catalog: &Catalog, shards: &[ShardId]) -> Duration {
        let loads = self.loads.lock();
        let mut loads = shards.iter().filter_map(|&id| loads.of(catalog.shard(id)?));
        let is_heavy = loads.clone().map(|it| it.points_per_second).sum::<u64>() >= HEAVY_POINTS
            || loads.any(|it| it.series_per_second > 0);
        if is_heavy { LONG_PATIENCE } else { survey::PATIENCE }
    }
}
