//! Which node should own which shard. No I/O: a catalog and loads go in, and moves come out.
//!
//! Every shard has a home, the name of the node whose cache is warm for it. Failovers and drains move a
//! shard but leave its home, so it goes back when that node returns. Only balancing changes a home.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::{HashMap, Incarnation, ShardId};
use windlass_catalog::{Catalog, Change, Member, MemberState, Position, Shard};

/// What an idle shard weighs, in points a second, so that quiet shards are spread by their number.
const IDLE_WEIGHT: u64 = 1_000;
/// The most shards moved for balance at once. A move costs a flush and a cold cache.
const MAX_BALANCE_MOVES: usize = 64;
/// Splits stop when a database has this many shards for each member. Shards never merge again.
const MAX_SHARDS_PER_MEMBER: usize = 4;

/// What a shard's owner last said about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Load {
    pub points_per_second: u64,
    /// The position that halves the load, if there is one.
    pub split_at: Option<Position>,
}

pub(crate) type Loads = HashMap<ShardId, Load>;

/// Gives the halves of each split shard half of its load, so that they can be split again before their own
/// meters have settled, and forgets the shards that are gone.
pub(crate) fn inherit(loads: &mut Loads, catalog: &Catalog) {
    for shard in catalog.shards() {
        if let Some(parent) = shard.ancestors.last().and_then(|parent| loads.get(parent)) {
            let half = Load { points_per_second: parent.points_per_second / 2, split_at: None };
            loads.entry(shard.id).or_insert(half);
        }
    }
    loads.retain(|shard, _| catalog.shard(*shard).is_some());
}

/// The active members and what each carries, updated as moves are planned.
pub(crate) struct Planner<'a> {
    catalog: &'a Catalog,
    loads: &'a Loads,
    carried: BTreeMap<Incarnation, u64>,
}

impl<'a> Planner<'a> {
    pub fn new(catalog: &'a Catalog, loads: &'a Loads) -> Self {
        let active = catalog.members().filter(|member| member.state == MemberState::Active);
        let carried = active.map(|member| (member.incarnation, 0)).collect();
        let mut planner = Self { catalog, loads, carried };
        for shard in catalog.shards() {
            let weight = planner.weight(shard);
            if let Some(carried) = shard.owner.and_then(|owner| planner.carried.get_mut(&owner)) {
                *carried += weight;
            }
        }
        planner
    }

    /// Owners for the shards that have none.
    pub fn rescue(self) -> Vec<Change> {
        self.lodge(|shard| shard.owner.is_none())
    }

    /// New owners for the shards of draining members.
    pub fn evacuation(self) -> Vec<Change> {
        self.lodge(|shard| shard.owner.is_some())
    }

    /// Gives those `wanted` of the shards without an active owner to their home, or else the lightest member.
    fn lodge(mut self, wanted: impl Fn(&Shard) -> bool) -> Vec<Change> {
        let mut stranded: Vec<_> =
            self.catalog.shards().filter(|shard| !self.has_active_owner(shard) && wanted(shard)).collect();
        stranded.sort_by_key(|shard| Reverse(self.weight(shard)));
        let place = |shard: &Arc<Shard>| {
            let owner = self.home(shard).map(|home| home.incarnation).or_else(|| self.lightest())?;
            Some(self.assign(shard, owner, None))
        };
        stranded.into_iter().filter_map(place).collect()
    }

    /// Moves that take shards back to nodes that have returned.
    pub fn homecoming(mut self) -> Vec<Change> {
        let catalog = self.catalog;
        let go_home = |shard: &Arc<Shard>| {
            let home = self.home(shard)?.incarnation;
            (self.has_active_owner(shard) && shard.owner != Some(home))
                .then(|| self.assign(shard, home, None))
        };
        catalog.shards().filter_map(go_home).collect()
    }

    /// Splits for the shards that are too heavy to balance: above `floor`, and most of one node's share.
    pub fn splits(mut self, floor: u64) -> Vec<Change> {
        let catalog = self.catalog;
        let total: u64 = self.loads.values().map(|load| load.points_per_second).sum();
        let limit = floor.max(total / self.carried.len().max(1) as u64 * 2 / 3);
        let mut shards_of_database: HashMap<_, usize> = HashMap::default();
        catalog.shards().for_each(|shard| *shards_of_database.entry(shard.database).or_default() += 1);
        let split = |shard: &Arc<Shard>| {
            let load = self.loads.get(&shard.id).filter(|load| load.points_per_second > limit)?;
            let at = load
                .split_at
                .filter(|at| shard.range.start < *at && shard.range.contains(at.table, at.hash))?;
            let owner = shard.owner.filter(|_| self.carried.len() > 1 && self.has_active_owner(shard))?;
            let count = shards_of_database.entry(shard.database).or_default();
            if *count >= MAX_SHARDS_PER_MEMBER * self.carried.len() {
                return None;
            }
            *count += 1;
            let half = self.weight(shard) / 2;
            self.carried.entry(owner).and_modify(|carried| *carried -= half);
            let other = self.lightest()?;
            self.carried.entry(other).and_modify(|carried| *carried += half);
            Some(Change::Split { shard: shard.id, expected: shard.epoch, at, owners: [owner, other] })
        };
        catalog.shards().filter_map(split).collect()
    }

    /// Moves from the heaviest members to the lightest, while they differ by enough to be worth it.
    ///
    /// The heaviest member limits the whole cluster, so less is tolerated once members carry several times what
    /// makes a shard `hot`.
    pub fn balance(mut self, hot: u64) -> Vec<Change> {
        let mean = self.mean();
        let tolerated = hot.saturating_mul(5).clamp(mean * 3 / 20, mean * 2 / 5);
        let mut movable: BTreeMap<Incarnation, Vec<&Arc<Shard>>> = BTreeMap::new();
        for shard in self.catalog.shards().filter(|shard| self.has_active_owner(shard)) {
            movable.entry(shard.owner.expect("it has an owner")).or_default().push(shard);
        }
        let mut moves = Vec::new();
        while moves.len() < MAX_BALANCE_MOVES
            && let Some(light) = self.lightest()
            && let Some((&heavy, shards)) = movable.iter_mut().max_by_key(|(member, _)| self.carried[member])
        {
            let gap = self.carried[&heavy] - self.carried[&light];
            if gap <= tolerated {
                break;
            }
            // A shard of half the gap closes it. One near the whole gap would only swap the two roles.
            let useful = shards.iter().enumerate().filter(|(_, shard)| self.weight(shard) <= gap * 2 / 3);
            match useful.min_by_key(|(_, shard)| self.weight(shard).abs_diff(gap / 2)) {
                Some((index, _)) => {
                    let home = self.catalog.member(light).map(|member| member.name.clone());
                    moves.push(self.assign(shards.swap_remove(index), light, home));
                }
                None => drop(movable.remove(&heavy)),
            }
        }
        moves
    }

    fn assign(&mut self, shard: &Shard, owner: Incarnation, home: Option<String>) -> Change {
        let weight = self.weight(shard);
        if let Some(carried) = shard.owner.and_then(|old| self.carried.get_mut(&old)) {
            *carried -= weight;
        }
        self.carried.entry(owner).and_modify(|carried| *carried += weight);
        Change::Assign { shard: shard.id, expected: shard.epoch, owner, home }
    }

    fn weight(&self, shard: &Shard) -> u64 {
        IDLE_WEIGHT + self.loads.get(&shard.id).map_or(0, |load| load.points_per_second)
    }

    fn mean(&self) -> u64 {
        self.carried.values().sum::<u64>() / self.carried.len().max(1) as u64
    }

    fn lightest(&self) -> Option<Incarnation> {
        self.carried.iter().min_by_key(|(_, carried)| **carried).map(|(member, _)| *member)
    }

    fn has_active_owner(&self, shard: &Shard) -> bool {
        shard.owner.is_some_and(|owner| self.carried.contains_key(&owner))
    }

    fn home(&self, shard: &Shard) -> Option<&'a Arc<Member>> {
        self.catalog.member_named(&shard.home).filter(|home| home.state == MemberState::Active)
    }
}
