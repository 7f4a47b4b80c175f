//! Carrying out moves: off members that fail or drain, and back to those that return.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{Incarnation, ShardId};
use windlass_catalog::{Catalog, Change, Member};
use windlass_peer::{Network, Service};

use super::{Beside, Steward, topology_change};
use crate::loads::SETTLING_TIME;
use crate::placement::{Arrivals, Planner, Urgency, Wave, shards_due_home};
use crate::probe::large_ping;
use crate::survey;
use crate::waves::waves;

/// The pause before a move that could not be committed is planned again.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// While shards are due home, it is seen this often whether a wave may begin.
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

    /// Moves the shards of draining members, which serve them meanwhile.
    pub(super) async fn evacuate(&self) {
        let mut catalogs = self.log.subscribe_topology();
        loop {
            let catalog = self.log.current();
            let moves = Planner::new(&catalog, &self.loads.lock()).evacuation();
            if self.move_in_waves(&catalog, moves, Urgency::Relief, "moving shards off a draining node").await
            {
                topology_change(&mut catalogs, &catalog).await;
            } else {
                sleep(self.env.jitter(RETRY_PAUSE)).await;
            }
        }
    }

    /// Takes shards back to the members that have returned. No home waits for another's wave.
    pub(super) async fn take_home(&self, beside: &Beside, surges: &Notify) {
        let (mut catalogs, mut arrivals) = (self.log.subscribe_topology(), Arrivals::default());
        let (mut under_way, mut settling) = (FuturesUnordered::new(), FuturesUnordered::new());
        loop {
            let (catalog, policy) = (self.log.current(), self.policy());
            let is_any_due = shards_due_home(&catalog) > 0;
            if is_any_due {
                let (loads, mut busy) = (self.loads.lock(), beside.shards.lock());
                for wave in
                    Planner::new(&catalog, &loads).homecoming(policy, &arrivals, &busy, Instant::now())
                {
                    arrivals.begin(&wave);
                    busy.extend(wave.moves.iter().flat_map(taken));
                    under_way.push(self.bring(catalog.clone(), wave, beside));
                }
            }
            tokio::select! {
                biased;
                Some(wave) = under_way.next() => {
                    arrivals.end(&wave, Instant::now());
                    settling.extend((!wave.is_last).then(|| sleep(SETTLING_TIME)));
                }
                // The next wave waits for a survey.
                Some(()) = settling.next() => surges.notify_one(),
                () = topology_change(&mut catalogs, &catalog) => {}
                () = sleep(LOOK_EVERY), if is_any_due => {}
            }
        }
    }

    async fn bring(&self, catalog: Arc<Catalog>, wave: Wave, beside: &Beside) -> Wave {
        let is_done =
            self.move_in_waves(&catalog, wave.moves.clone(), Urgency::Relief, "taking shards home").await;
        let shards = Vec::from_iter(wave.moves.iter().flat_map(taken));
        beside.shards.lock().retain(|shard| !shards.contains(shard));
        if !is_done {
            sleep(self.env.jitter(LOOK_EVERY)).await;
        }
        wave
    }

    /// Returns whether all the moves were made.
    pub(super) async fn move_in_waves(
        &self,
        catalog: &Catalog,
        moves: Vec<Change>,
        urgency: Urgency,
        purpose: &str,
    ) -> bool {
        if !self.new_owners_answer(catalog, &moves).await {
            return false;
        }
        let mut waves = waves(catalog, moves).into_iter();
        while let Some(wave) = waves.next() {
            let is_made = match urgency {
                Urgency::Tidying => {
                    self.flush(catalog, &wave).await && self.commit_valid(wave, purpose).await
                }
                Urgency::Relief => {
                    let (is_made, were_flushed) = self.move_by_owner(catalog, wave, purpose).await;
                    // Waiting as long again for each further wave would outlast a drain.
                    let rest = if were_flushed { Vec::new() } else { waves.by_ref().flatten().collect() };
                    self.move_by_owner(catalog, rest, purpose).await.0 && is_made
                }
            };
            if !is_made {
                return false;
            }
        }
        true
    }

    /// Moves each owner's shards as soon as it has flushed them or run out of time, since rows that come meanwhile must be
    /// replayed. Returns whether all were moved, and whether all were flushed.
    async fn move_by_owner(&self, catalog: &Catalog, moves: Vec<Change>, purpose: &str) -> (bool, bool) {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for change in moves {
            let owner = taken(&change).first().and_then(|&shard| catalog.shard(shard)?.owner);
            by_owner.entry(owner).or_default().push(change);
        }
        let go = async |moves: Vec<Change>| {
            let is_flushed = self.flush(catalog, &moves).await;
            (self.commit_valid(moves, purpose).await, is_flushed)
        };
        let outcomes = join_all(Vec::from_iter(by_owner.into_values().map(go))).await;
        (outcomes.iter().all(|it| it.0), outcomes.iter().all(|it| it.1))
    }

    /// A plan may be seconds old, in which shards have been split or rescued, and new owners have begun to drain. The other moves
    /// have had their flush, and are made. Returns whether all were.
    async fn commit_valid(&self, mut moves: Vec<Change>, purpose: &str) -> bool {
        let (now, planned) = (self.log.current(), moves.len());
        moves.retain(|change| match *change {
            Change::Assign { shard, expected, owner, .. } => {
                now.shard(shard).is_some_and(|it| it.epoch == expected)
                    && now.member(owner).is_some_and(|it| now.is_on_duty(it))
            }
            _ => true,
        });
        let is_whole = moves.len() == planned;
        self.commit(moves, purpose).await && is_whole
    }

    /// A member may have lost its shards for its silence, and then looks like the best place for them.
    async fn new_owners_answer(&self, catalog: &Catalog, moves: &[Change]) -> bool {
        let gets_some = |member: &&Arc<Member>| {
            moves
                .iter()
                .any(|change| matches!(*change, Change::Assign { owner, .. } if owner == member.incarnation))
        };
        let answers = catalog.members().filter(gets_some).map(|owner| self.answers(owner));
        !join_all(answers.collect::<Vec<_>>()).await.contains(&false)
    }

    /// Pings a member by the way that calls to it take.
    async fn answers(&self, member: &Arc<Member>) -> bool {
        let to = member.peer_address.as_str().into();
        let probe = self.node.network.call(&to, Service::Probe, large_ping());
        matches!(timeout(self.node.timing.second_opinion(), probe).await, Ok(Ok(_)))
    }

    /// Has the shards that `changes` take from their owners flushed. Returns whether every owner answered.
    pub(super) async fn flush(&self, catalog: &Catalog, changes: &[Change]) -> bool {
        let mut leaving: BTreeMap<Incarnation, Vec<ShardId>> = BTreeMap::new();
        for change in changes {
            for shard in taken(change).into_iter().filter_map(|id| catalog.shard(id)) {
                shard.owner.inspect(|&owner| leaving.entry(owner).or_default().push(shard.id));
            }
        }
        let owners = leaving.iter().filter_map(|(owner, shards)| Some((catalog.member(*owner)?, shards)));
        let flushes = owners.map(|(owner, shards)| {
            let patience = match catalog.is_on_duty(owner) {
                _ if !self.is_heavy(catalog, shards) => survey::PATIENCE,
                true => survey::LONG_PATIENCE,
                false => survey::DRAIN_PATIENCE,
            };
            survey::flush(&*self.node.network, owner, shards, patience)
        });
        let flushes = Vec::from_iter(flushes);
        !join_all(flushes).await.contains(&false)
    }

    /// Whether some shards' flush may well take seconds.
    fn is_heavy(&self, catalog: &Catalog, shards: &[ShardId]) -> bool {
        let loads = self.loads.lock();
        let mut loads = shards.iter().filter_map(|&id| loads.of(catalog.shard(id)?));
        loads.clone().map(|it| it.points_per_second).sum::<u64>() >= HEAVY_POINTS
            || loads.any(|it| it.series_per_second > 0)
    }
}
