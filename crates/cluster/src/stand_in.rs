//! Moving the shards of an owner that has stopped answering, below the level of the [liveness service](crate::liveness).
//!
//! Writes do not wait for an owner, but queries do. An eviction is slow on purpose, since it throws all of a node's work
//! away. A move is not: the shards keep their home, and go back to it once it answers. So a node whose scan is overdue pings
//! the owner, and then appeals to the oldest other member, which tries too and moves the shards if it gets no answer.
//!
//! The new owners must apply a minute of rows again, which a cluster that is merely overloaded cannot afford. So neither
//! node trusts a ping while it is short of CPU itself, an owner that has been slow is given longer, and moves are rare.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{Env, HashMap, Incarnation};
use windlass_catalog::{Catalog, Change, Member};
use windlass_log::Log;

use crate::loads::Loads;
use crate::placement::Planner;
use crate::probe::Answer;
use crate::{Membership, survey};

/// A ping shows nothing if this node's threads ran or waited for a core for this share of its time.
const PRESSED: f64 = 0.5;
/// An owner gets this many times as long as its slowest recent answer took.
const SLOWNESS_ALLOWED: u32 = 4;

/// How long a member that has lost its shards for its silence stays without them.
const REST: Duration = Duration::from_secs(8);

/// The steward's memory of who has just joined, and who has just lost shards. An overloaded member answers now and then, and
/// its shards would go back and forth.
#[derive(Default)]
pub(crate) struct Rest {
    first_seen: HashMap<Incarnation, Instant>,
    without_since: HashMap<Incarnation, Instant>,
}

impl Rest {
    /// Takes the moves to resting members out of `homecoming`, and returns whether there were any.
    pub fn hold_back(&mut self, catalog: &Catalog, homecoming: &mut Vec<Change>) -> bool {
        let (now, before) = (Instant::now(), homecoming.len());
        let seen = |it: &Arc<Member>| (it.incarnation, *self.first_seen.get(&it.incarnation).unwrap_or(&now));
        self.first_seen = catalog.members().map(seen).collect();
        let earlier = std::mem::take(&mut self.without_since);
        homecoming.retain(|change| {
            let &Change::Assign { owner, .. } = change else { return true };
            let since = *self.without_since.entry(owner).or_insert(*earlier.get(&owner).unwrap_or(&now));
            // One that lacked them when it was first seen is back from a restart.
            since == self.first_seen[&owner] || now >= since + REST
        });
        homecoming.len() < before
    }
}

pub(crate) struct StandIn {
    env: Env,
    node: Arc<Membership>,
    log: Log,
    me: Incarnation,
    loads: Arc<Mutex<Loads>>,
    /// The slowest recent answer of each owner that was pinged: when it came, and how long it took.
    slowest: Mutex<HashMap<Incarnation, (Instant, Duration)>>,
    /// When this node last moved anybody's shards. Held while it hears an appeal.
    moved: tokio::sync::Mutex<Option<Instant>>,
}

impl StandIn {
    pub fn new(env: Env, node: Arc<Membership>, log: Log, loads: Arc<Mutex<Loads>>) -> Arc<Self> {
        let (me, slowest, moved) = (log.incarnation(), Mutex::default(), Default::default());
        Arc::new(Self { env, node, log, me, loads, slowest, moved })
    }

    /// Looks into each owner whose reply to a scan is overdue.
    pub async fn watch(&self) {
        loop {
            let overdue = self.node.network.overdue().await;
            let catalog = self.log.current();
            let owners = catalog.members().filter(|it| overdue.contains(it.peer_address.as_str()));
            let owners = owners.filter(|it| it.incarnation != self.me);
            futures::future::join_all(
                owners.map(|owner| self.look_into(&catalog, owner)).collect::<Vec<_>>(),
            )
            .await;
            sleep(self.node.timing.scan_overdue()).await;
        }
    }

    async fn look_into(&self, catalog: &Catalog, owner: &Arc<Member>) {
        // The steward knows the shards' loads.
        let mut arbiters =
            catalog.members().filter(|it| ![self.me, owner.incarnation].contains(&it.incarnation));
        if let Some(arbiter) = arbiters.next()
            && self.is_silent(owner).await
        {
            survey::appeal(&*self.node.network, arbiter, owner.incarnation).await;
        }
    }

    /// Tries an owner that another member finds silent, and moves its shards if it is silent here too.
    pub async fn hear_appeal(&self, owner: Incarnation) {
        let timing = self.node.timing;
        let Ok(mut moved) = self.moved.try_lock() else { return };
        let Some(member) = self.log.current().member(owner).cloned() else { return };
        if moved.is_some_and(|at| at.elapsed() < timing.between_stand_ins()) || !self.is_silent(&member).await
        {
            return;
        }
        let catalog = self.log.current();
        // Only a stream keeps taking a shard's writes, and fences no owner.
        if catalog.shards_of(owner).any(|shard| catalog.route(shard).is_none()) {
            return;
        }
        let moves = Planner::new(&catalog, &self.loads.lock()).stand_ins(owner);
        if !moves.is_empty() {
            tracing::warn!(node = member.name, count = moves.len(), "moving shards off a silent node");
            self.env
                .metrics()
                .counter("stand_ins", "Times that this node moved the shards of a silent one")
                .inc();
            *moved = Some(Instant::now());
            self.log.suspect([owner]);
            let _ = timeout(timing.suspect_after(), self.log.commit(moves)).await;
            self.log.suspect([]);
        }
    }

    async fn is_silent(&self, owner: &Arc<Member>) -> bool {
        let (timing, began, demand) = (self.node.timing, Instant::now(), self.env.cpu_demand());
        let slowest = {
            let mut slowest = self.slowest.lock();
            slowest.retain(|_, (at, _)| at.elapsed() < timing.slowness_memory());
            slowest.get(&owner.incarnation).map(|&(_, took)| took).unwrap_or_default()
        };
        let patience = self.env.stretch(timing.stand_in_patience()).max(slowest * SLOWNESS_ALLOWED);
        let answers = self.node.prober.roll_call(std::slice::from_ref(owner), &[], patience).await;
        let took = began.elapsed();
        if answers != [Answer::Silent] {
            if took > slowest {
                self.slowest.lock().insert(owner.incarnation, (Instant::now(), took));
            }
            return false;
        }
        // A closed port is the detector's to act on, which it does at once.
        took >= patience && self.env.cpu_demand().saturating_sub(demand) < took.mul_f64(PRESSED)
    }
}
