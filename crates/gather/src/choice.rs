//! Which node gets a scan. A wrong choice costs only time. This does no I/O.
//!
//! | The asker is | A scan goes to | If the shard is *hot* for the asker | If the scan proves heavy |
//! |---|---|---|---|
//! | A query node | The shard's first query node | The asker itself | It stays, unless it can be cut into parts |
//! | Any other | The owner | The asker itself, once it has caught up | A query node. With none, a hot shard's owner hands it to a follower |
//!
//! Every node ranks the members alike for a shard, and only the first few follow it. That bounds the copies of its rows
//! that its writer sends, and spreads the shards' segments over the nodes' caches.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{HashMap, Incarnation, Sequence, ShardId};
use windlass_catalog::{Catalog, Member, Shard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::message::{Answerer, Terms};

/// A shard is answered by at most this many query nodes, and as many others.
const MAX_ANSWERERS: usize = 8;
/// Only waits for a node that says it is burdened are counted. A shard is hot once,
/// in a window, this many scans have together waited for half of its length. It stays so for
/// [`COOLING`] after the last window in which they waited for a tenth.
const WINDOW: Duration = Duration::from_secs(2);
const HOT_SCANS: u32 = 8;
const COOLING: Duration = Duration::from_secs(30);
/// A follower that has failed is passed over for so many times as long as that took, and a little more.
const SHUN_FACTOR: u32 = 4;
const SHUN_AT_LEAST: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Chooser(Mutex<Known>);

#[derive(Default)]
struct Known {
    topology: Sequence,
    shards: HashMap<ShardId, Demand>,
    loads: HashMap<Incarnation, Load>,
}

/// Each clone stands for one heavy scan that a member is running for this node.
#[derive(Clone, Default)]
pub(crate) struct Load(Arc<()>);

/// What this node asks of one shard.
struct Demand {
    answerers: Option<Answerers>,
    window_began: Instant,
    scans: u32,
    waited: Duration,
    hot_until: Instant,
    shunned: Vec<(Incarnation, Instant)>,
}

/// The members that may answer for a shard, by rank. Its owner is the first of the workers.
struct Answerers {
    query_nodes: Vec<Arc<Member>>,
    workers: Vec<Arc<Member>>,
}

impl Chooser {
    /// Whom to offer a scan first, unless that is the owner, and on which terms.
    pub fn first(
        &self,
        catalog: &Catalog,
        shard: &Shard,
        me: Incarnation,
        now: Instant,
    ) -> (Option<Arc<Member>>, Terms) {
        let mut known = self.0.lock();
        let (demand, loads) = known.of(catalog, shard.id, now);
        let is_hot = demand.count_scan(now);
        let answerers = demand.answerers.get_or_insert_with(|| Answerers::of(catalog, shard));
        let only_queries = catalog.member(me).is_some_and(|me| catalog.is_query_node(me));
        let peers = if only_queries { &answerers.query_nodes } else { &answerers.workers };
        let own_place = peers.iter().position(|it| it.incarnation == me).unwrap_or(me.0 as usize);
        let in_turn = peers.iter().cycle().skip(if is_hot { own_place % peers.len().max(1) } else { 0 });
        // Only a query node looks further, since it is there to spare the owner.
        let mut in_turn = in_turn.take(if only_queries { peers.len() } else { is_hot.into() });
        let follower = in_turn.find(|it| demand.shunned.iter().all(|shunned| shunned.0 != it.incarnation));
        let follower = follower.filter(|it| Some(it.incarnation) != shard.owner).cloned();
        let spares_owner = is_hot && follower.is_none() && answerers.workers.len() > 1;
        let idle = answerers.for_heavy().iter().filter(|it| scans_at(loads, it) == 0);
        let terms = Terms {
            answerer: if only_queries { Answerer::Follower } else { Answerer::ReadyFollower },
            may_be_heavy: only_queries || answerers.query_nodes.is_empty() && !spares_owner,
            parts: idle.count().max(1) as u16,
        };
        (follower, terms)
    }

    /// Whom to give a heavy scan, unless only the owner is left.
    pub fn for_heavy(
        &self,
        catalog: &Catalog,
        shard: &Shard,
        me: Incarnation,
    ) -> Option<(Arc<Member>, Load)> {
        let mut known = self.0.lock();
        let (demand, loads) = known.of(catalog, shard.id, Instant::now());
        let members =
            demand.answerers.get_or_insert_with(|| Answerers::of(catalog, shard)).for_heavy().iter();
        let members = members.filter(|it| demand.shunned.iter().all(|shunned| shunned.0 != it.incarnation));
        let is_far = |it: &Member| catalog.member(me).is_some_and(|me| catalog.are_zones_apart(me, it));
        let member = members
            .min_by_key(|it| (scans_at(loads, it), Some(it.incarnation) == shard.owner, is_far(it)))?;
        Some((member.clone(), loads.entry(member.incarnation).or_default().clone()))
    }

    /// The members that may run the parts of a query of these shards.
    pub fn for_parts(&self, catalog: &Catalog, shards: &[Arc<Shard>]) -> Vec<Arc<Member>> {
        let (mut known, mut members) = (self.0.lock(), Vec::<Arc<Member>>::new());
        for (index, shard) in shards.iter().enumerate() {
            let demand = known.of(catalog, shard.id, Instant::now()).0;
            let ranked = demand.answerers.get_or_insert_with(|| Answerers::of(catalog, shard)).for_heavy();
            for member in ranked.iter().take(if index == 0 { MAX_ANSWERERS } else { 1 }) {
                members.extend(
                    members.iter().all(|it| it.incarnation != member.incarnation).then(|| member.clone()),
                );
            }
        }
        members
    }

    /// Whether a member may answer for a shard, and has not lately failed to.
    pub fn may_follow(&self, catalog: &Catalog, shard: &Shard, member: Incarnation) -> bool {
        let mut known = self.0.lock();
        let demand = known.of(catalog, shard.id, Instant::now()).0;
        let ranked = demand.answerers.get_or_insert_with(|| Answerers::of(catalog, shard)).for_heavy();
        ranked.iter().any(|it| it.incarnation == member) && demand.shunned.iter().all(|it| it.0 != member)
    }

    pub fn note_wait(&self, shard: ShardId, wait: Duration) {
        self.0.lock().shards.entry(shard).and_modify(|demand| demand.waited += wait);
    }

    pub fn note_failure(&self, shard: ShardId, follower: Incarnation, took: Duration) {
        let until = Instant::now() + SHUN_AT_LEAST + took * SHUN_FACTOR;
        self.0.lock().shards.entry(shard).and_modify(|demand| demand.shunned.push((follower, until)));
    }
}

fn scans_at(loads: &HashMap<Incarnation, Load>, member: &Member) -> usize {
    loads.get(&member.incarnation).map_or(0, |load| Arc::strong_count(&load.0) - 1)
}

impl Known {
    /// Forgets what `catalog` has outdated.
    fn of(
        &mut self,
        catalog: &Catalog,
        shard: ShardId,
        now: Instant,
    ) -> (&mut Demand, &mut HashMap<Incarnation, Load>) {
        if catalog.topology_sequence() > self.topology {
            self.topology = catalog.topology_sequence();
            self.loads.retain(|&member, _| !catalog.has_departed(member));
            self.shards.retain(|&shard, _| catalog.shard(shard).is_some());
            self.shards.values_mut().for_each(|demand| demand.answerers = None);
        }
        let demand = self.shards.entry(shard).or_insert_with(|| Demand::new(now));
        demand.shunned.retain(|&(_, until)| now < until);
        (demand, &mut self.loads)
    }
}

impl Demand {
    fn new(now: Instant) -> Self {
        Self {
            answerers: None,
            window_began: now,
            scans: 0,
            waited: Duration::ZERO,
            hot_until: now,
            shunned: Vec::new(),
        }
    }

    /// Returns whether the shard is hot. A window lasts until it has had its scans.
    fn count_scan(&mut self, now: Instant) -> bool {
        let length = now - self.window_began;
        if length >= WINDOW && self.scans >= HOT_SCANS {
            if self.waited >= length / if now < self.hot_until { 10 } else { 2 } {
                self.hot_until = now + COOLING;
            }
            (self.window_began, self.scans, self.waited) = (now, 0, Duration::ZERO);
        }
        self.scans += 1;
        now < self.hot_until
    }
}

impl Answerers {
    fn of(catalog: &Catalog, shard: &Shard) -> Self {
        let mut members: Vec<_> = catalog.members().filter(|it| catalog.is_on_duty(it)).cloned().collect();
        // By name, so that a node that restarts gets the shards that its cache has.
        members.sort_by_cached_key(|it| {
            (Some(it.incarnation) != shard.owner, xxh3_64_with_seed(it.name.as_bytes(), shard.id.into()))
        });
        let (mut query_nodes, mut workers): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|it| catalog.is_query_node(it));
        query_nodes.truncate(MAX_ANSWERERS);
        workers.truncate(MAX_ANSWERERS);
        Self { query_nodes, workers }
    }

    fn for_heavy(&self) -> &[Arc<Member>] {
        if self.query_nodes.is_empty() { &self.workers } else { &self.query_nodes }
    }
}
