//! The duties of the [steward](Catalog::steward): placing shards, raising the level and writing the heartbeat.
//!
//! The role needs no election, since it follows from the catalog. Two nodes that both believe they hold it
//! do no harm: every move names the epoch it replaces, and the log refuses the second.

mod moves;
mod partitions;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use windlass_base::{Env, HashSet, Incarnation, ShardId};
use windlass_catalog::{Catalog, Change, Member};
use windlass_log::Log;

use self::moves::taken;
use crate::homes::Demand;
use crate::loads::{Loads, SETTLING_ROUNDS, Survey};
use crate::placement::{Cause, Planner, Policy, Queue, Scope, Step, Urgency};
use crate::strain::Strain;
use crate::tags::Schemas;
use crate::upgrade::raise_after_soak;
use crate::{Membership, survey};

/// For this many balance intervals after the members change, a node that is away is expected back, and its
/// shards are not given new homes.
const ABSENCE_INTERVALS: u32 = 12;
/// Surges are looked into at most this often.
const BETWEEN_SURGES: Duration = Duration::from_millis(250);

/// The most members asked for their loads at once. A larger cluster takes turns.
const MAX_SURVEYED: usize = 256;

pub(crate) struct Steward {
    env: Env,
    node: Arc<Membership>,
    log: Log,
    me: Incarnation,
    loads: Arc<Mutex<Loads>>,
    demand: Mutex<Demand>,
}

/// The work that goes on beside the surveys, since it waits for flushes.
struct Beside {
    queue: Mutex<Queue>,
    /// A survey has ended, or has led to moves.
    surveyed: Notify,
    being_cut: Mutex<HashSet<ShardId>>,
    cuts: mpsc::UnboundedSender<(Change, Urgency)>,
}

impl Steward {
    pub fn new(env: Env, node: Arc<Membership>, log: Log, loads: Arc<Mutex<Loads>>) -> Self {
        Self { env, node, me: log.incarnation(), log, loads, demand: Mutex::default() }
    }

    /// Acts whenever this node has the role.
    pub async fn run(self, surges: Arc<Notify>) {
        let mut catalogs = self.log.subscribe_topology();
        let mut succeeds_another = !self.log.current().is_steward(self.me);
        while catalogs.wait_for(|it| it.is_steward(self.me)).await.is_ok() {
            tokio::select! {
                biased;
                true = async { catalogs.wait_for(|it| !it.is_steward(self.me)).await.is_ok() } => {}
                () = self.act(succeeds_another, &surges) => return,
            }
            succeeds_another = true;
        }
    }

    async fn act(&self, succeeds_another: bool, surges: &Notify) {
        let (cuts, planned) = mpsc::unbounded();
        let (queue, surveyed, being_cut) = Default::default();
        let beside = Beside { queue, surveyed, being_cut, cuts };
        futures::join!(
            self.make_cuts(planned, &beside),
            self.beat(),
            self.poll(),
            self.rescue(),
            self.keep_moving(&beside, surges),
            self.choose_orders(),
            self.keep_heirs(),
            self.spare_zones(),
            self.tidy(succeeds_another, surges, &beside),
            raise_after_soak(&self.log, self.node.config.soak)
        );
    }

    async fn beat(&self) {
        for count in 0.. {
            futures::join!(
                self.node.heartbeat.beat(self.me, count),
                sleep(self.node.timing.heartbeat_interval())
            );
        }
    }

    /// A node that resigns because it is cut off cannot tell anyone so.
    async fn poll(&self) {
        loop {
            let _ = self.log.fresh().await;
            sleep(self.node.timing.probe_interval()).await;
        }
    }

    /// Splits hot shards, merges cool ones and evens out load.
    async fn tidy(&self, succeeds_another: bool, surges: &Notify, beside: &Beside) {
        let interval = self.node.config.balance_interval;
        // The last steward's shards have just moved, and this one has no earlier report to set against their
        // new meters. Their node would look idle, and be given the hottest shards of the others.
        let learning = if succeeds_another { SETTLING_ROUNDS + 1 } else { 0 };
        let loads_known = Instant::now() + interval * learning;
        let mut catalogs = self.log.subscribe_topology();
        let (mut members, mut members_since) = (Vec::new(), Instant::now());
        // Between rounds, a look is taken when there is cause.
        let (mut round_due, mut look_due, mut turn) = (Instant::now(), None, 0);
        let mut looked_at = Instant::now();
        loop {
            let catalog = self.log.current();
            let present = catalog.members().filter(|it| !catalog.is_set_aside(it));
            let now: Vec<_> = present.map(|member| member.incarnation).collect();
            if now != members {
                // A newcomer may be due some shards, and one that was sidelined gets none until it has answered.
                if now.iter().any(|it| !members.contains(it)) {
                    look_due = Some(Instant::now());
                }
                (members, members_since) = (now, Instant::now());
            }
            let absences_are_lasting = members_since.elapsed() > interval * ABSENCE_INTERVALS;
            let is_round = round_due <= Instant::now();
            if is_round || look_due.is_some_and(|due| due <= Instant::now()) {
                looked_at = Instant::now();
                if is_round {
                    round_due = looked_at + interval;
                }
                self.survey(&mut turn, is_round).await;
                beside.surveyed.notify_one();
                let scope = match absences_are_lasting {
                    _ if Instant::now() < loads_known => Scope::Learning,
                    true => Scope::Free,
                    false => Scope::Expecting,
                };
                // A member that is choked does not know it, and has sent no samples to cut by. It is asked for them now.
                let is_choked = |it: &Incarnation| self.loads.lock().finds(*it, Strain::is_choked);
                let at_once = (is_round && members.iter().any(is_choked)).then_some(BETWEEN_SURGES);
                look_due =
                    self.take_step(scope, beside).await.or(at_once).map(|pause| Instant::now() + pause);
            }
            if self.choose_homes(absences_are_lasting).await {
                look_due = Some(looked_at + BETWEEN_SURGES.min(interval));
            }
            tokio::select! {
                biased;
                () = surges.notified() => look_due = Some(looked_at + BETWEEN_SURGES.min(interval)),
                () = sleep_until(look_due.map_or(round_due, |due| due.min(round_due))) => {}
                () = topology_change(&mut catalogs, &catalog) => {}
            }
        }
    }

    /// Returns whether the plan had to change.
    async fn choose_homes(&self, absences_are_lasting: bool) -> bool {
        let catalog = self.log.current();
        if !self.node.config.chooses_homes {
            return false;
        }
        self.demand.lock().falls.take_from(&catalog, &self.loads.lock(), Instant::now());
        let plan = self.demand.lock().plan(&catalog, self.policy(), absences_are_lasting);
        let differs = !plan.names.is_empty() && catalog.home_plan().as_ref() != Some(&plan);
        if differs {
            self.commit(vec![plan.change()], "choosing the homes").await;
        }
        differs
    }

    /// Asks members for their loads, from number `turn` on.
    async fn survey(&self, turn: &mut usize, is_round: bool) {
        let catalog = self.log.current();
        let mut members: Vec<_> =
            catalog.members().filter(|it| !catalog.is_sidelined(it.incarnation)).collect();
        let first = *turn % members.len().max(1);
        members.rotate_left(first);
        members.truncate(MAX_SURVEYED);
        *turn = first + members.len();
        let policy = self.policy();
        let floors =
            Vec::from_iter(members.iter().map(|it| policy.sample_floor(&catalog, &self.loads.lock(), it)));
        let ask = async |(member, floor): (&Arc<Member>, u64)| {
            (
                member.incarnation,
                survey::report(&*self.node.network, catalog.level(), member, floor, is_round).await,
            )
        };
        let answers = join_all(members.into_iter().zip(floors).map(ask).collect::<Vec<_>>()).await;
        let mut loads = self.loads.lock();
        loads.absorb(&catalog, Survey { at: Instant::now(), is_round, answers }, policy.limit());
        self.demand.lock().take_from(&catalog, &loads, is_round);
        tracing::debug!(is_round, "surveyed: {}", loads.describe(&catalog));
    }

    fn policy(&self) -> Policy {
        let own = self.node.policy(&self.env);
        Policy { cores: self.loads.lock().usual_cores().unwrap_or(own.cores), ..own }
    }

    /// Does what the planner says. Returns how soon to look again, if before the next round.
    async fn take_step(&self, scope: Scope, beside: &Beside) -> Option<Duration> {
        let (policy, mut schemas) = (self.policy(), Schemas::new());
        let untagged = Planner::new(&self.log.current(), &self.loads.lock()).untagged(policy);
        for (database, table) in untagged {
            // Without its schema, a table is cut by hash.
            let schema = timeout(BETWEEN_SURGES, self.log.table_by_id(database, table)).await;
            schemas.extend(schema.ok().and_then(Result::ok).flatten().map(|it| (table, it)));
        }
        let (catalog, interval) = (self.log.current(), policy.config.balance_interval);
        let step = Planner::new(&catalog, &self.loads.lock()).next(policy, &schemas, scope);
        let balance = |moves, urgency| {
            beside.queue.lock().add(&catalog, moves, Cause::Balance(urgency));
            beside.surveyed.notify_one();
        };
        // Loads that are about to change are no ground for a plan. But a member that needs relief waits for no other's move.
        let is_in_flux = |urgency| {
            let matters = |cause| urgency == Urgency::Tidying || cause == Cause::Balance(Urgency::Relief);
            !beside.being_cut.lock().is_empty() || beside.queue.lock().batches().any(|it| matters(it.cause))
        };
        let pause = match step {
            Step::Cut(changes, urgency) => {
                let (moving, mut being_cut) = (beside.queue.lock().shards(), beside.being_cut.lock());
                for change in changes {
                    let shards = taken(&change);
                    if !shards.iter().any(|it| moving.contains(it) || being_cut.contains(it)) {
                        being_cut.extend(shards);
                        beside.cuts.unbounded_send((change, urgency)).expect("the receiver lasts as long");
                    }
                }
                // The pieces may be too hot as well, and a tag may be waiting.
                (urgency == Urgency::Relief).then_some(interval / 6)
            }
            Step::Merge(_) if is_in_flux(Urgency::Tidying) => None,
            Step::Move(_, urgency) if is_in_flux(urgency) => None,
            Step::Merge(changes) => {
                let (moves, merges): (_, Vec<_>) =
                    changes.into_iter().partition(|it| matches!(it, Change::Assign { .. }));
                if self.flush(&catalog, &merges, Urgency::Tidying).await
                    && self.commit(merges, "merging shards that have cooled").await
                {
                    balance(moves, Urgency::Tidying);
                }
                None
            }
            Step::Move(moves, urgency) => {
                balance(moves, urgency);
                None
            }
            Step::LookAgain => Some(BETWEEN_SURGES.min(interval)),
            Step::Rest => None,
        };
        self.loads.lock().inherit(&self.log.current(), Instant::now());
        pause
    }

    async fn make_cuts(&self, mut planned: mpsc::UnboundedReceiver<(Change, Urgency)>, beside: &Beside) {
        let mut under_way = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = under_way.next() => {}
                Some((cut, urgency)) = planned.next() => under_way.push(self.cut(cut, urgency, beside)),
            }
        }
    }

    /// Without a flush, each piece would read every slot since the last one from the store.
    async fn cut(&self, cut: Change, urgency: Urgency, beside: &Beside) {
        let (shards, cut) = (taken(&cut), vec![cut]);
        let catalog = self.log.current();
        let may_cut = tokio::select! {
            biased;
            is_flushed = self.flush(&catalog, &cut, urgency) => is_flushed,
            () = self.until_swamped(&shards), if urgency == Urgency::Relief => true,
        };
        if may_cut {
            self.commit(cut, "splitting a hot shard, or giving a new database its tag").await;
            self.loads.lock().inherit(&self.log.current(), Instant::now());
        }
        beside.being_cut.lock().retain(|shard| !shards.contains(shard));
    }

    /// Whether there is nothing left to do about `changes`.
    async fn commit(&self, changes: Vec<Change>, purpose: &str) -> bool {
        let count = changes.len();
        if count == 0 {
            return true;
        }
        let outcome = timeout(self.node.timing.dead_cluster_wait(), self.log.commit(changes)).await;
        match &outcome {
            Ok(Ok(_)) => tracing::info!(count, "{purpose}"),
            Ok(Err(error)) => tracing::info!(count, %error, "{purpose}: not committed"),
            Err(_) => tracing::info!(count, "{purpose}: timed out"),
        }
        matches!(outcome, Ok(Ok(_)))
    }
}

/// Waits for a change to members or shards after `seen`.
async fn topology_change(catalogs: &mut watch::Receiver<Arc<Catalog>>, seen: &Catalog) {
    if catalogs.wait_for(|catalog| catalog.topology_sequence() > seen.topology_sequence()).await.is_err() {
        std::future::pending().await
    }
}
