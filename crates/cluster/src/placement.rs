//! Which node should own which shard. No I/O: a catalog and loads go in, and moves come out.
//!
//! Every shard has a home, the name of the node whose cache is warm for it. Failovers and drains move a
//! shard but leave its home, so it goes back when that node returns. Only balancing changes a home.

mod reshape;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use windlass_base::Incarnation;
use windlass_catalog::{Catalog, Change, Member, Shard};

use crate::loads::Loads;

/// The most shards moved for balance at once. A move costs a flush and a cold cache.
const MAX_BALANCE_MOVES: usize = 64;
/// The most shards that are taken in exchange for one.
const MAX_EXCHANGED: usize = 3;

/// Each member's shards that no planned move names yet.
type Movable<'a> = BTreeMap<Incarnation, Vec<&'a Arc<Shard>>>;

struct Exchange<'a> {
    given: &'a Arc<Shard>,
    to: Incarnation,
    taken: Vec<&'a Arc<Shard>>,
}

/// The homes, or without those all active members, and what each carries, updated as moves are planned.
pub(crate) struct Planner<'a> {
    catalog: &'a Catalog,
    loads: &'a Loads,
    members: BTreeMap<Incarnation, Carrier>,
}

#[derive(Clone, Copy)]
struct Carrier {
    weight: u64,
    strength: f64,
}

impl Carrier {
    /// How hard it would be pressed with `more` weight. Members are even when this is.
    fn strain(self, more: u64) -> u64 {
        ((self.weight + more) as f64 / self.strength) as u64
    }
}

impl<'a> Planner<'a> {
    pub fn new(catalog: &'a Catalog, loads: &'a Loads) -> Self {
        let homes = catalog.homes().map(|homes| homes.members);
        let active = catalog.members().filter(|member| catalog.takes_work(member));
        let active = active.filter(|it| homes.as_ref().is_none_or(|homes| homes.contains(&it.incarnation)));
        let members =
            active.map(|it| (it.incarnation, Carrier { weight: 0, strength: loads.strength(it) })).collect();
        let mut planner = Self { catalog, loads, members };
        for shard in catalog.shards() {
            shard.owner.inspect(|&owner| planner.load(owner, loads.weight(shard)));
        }
        planner
    }

    /// Owners for the shards that have none, or one that is sidelined.
    pub fn rescue(self) -> Vec<Change> {
        let catalog = self.catalog;
        self.lodge(|shard| shard.owner.is_none_or(|owner| catalog.is_sidelined(owner)))
    }

    /// New owners for the shards of members that drain, or are homes no more.
    pub fn evacuation(self) -> Vec<Change> {
        let catalog = self.catalog;
        self.lodge(|shard| shard.owner.is_some_and(|owner| !catalog.is_sidelined(owner)))
    }

    /// Gives those `wanted` of the shards without an active owner to their home, an heir, or else the lightest member.
    fn lodge(mut self, wanted: impl Fn(&Shard) -> bool) -> Vec<Change> {
        let mut stranded: Vec<_> =
            self.catalog.shards().filter(|shard| !self.has_active_owner(shard) && wanted(shard)).collect();
        stranded.sort_by_key(|shard| Reverse(self.loads.weight(shard)));
        let (plan, followed) = (self.catalog.home_plan(), self.catalog.followed());
        let place = |shard: &Arc<Shard>| {
            let owner = self
                .home(shard)
                .map(|home| home.incarnation)
                .or_else(|| {
                    let heirs = self.members.iter().filter(|it| followed.contains(&(*it.0, shard.id)));
                    heirs.min_by_key(|it| it.1.strain(0)).map(|it| *it.0)
                })
                .or_else(|| self.best_for(self.loads.weight(shard)))?;
            let may_return = plan.as_ref().is_none_or(|plan| plan.names.contains(&shard.home));
            Some(if may_return { self.assign(shard, owner, None) } else { self.rehome(shard, owner) })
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

    /// Moves from the heaviest members to the lightest, while they differ by enough to be worth it.
    ///
    /// The heaviest member limits the whole cluster, so less is tolerated once members carry several times what
    /// makes a shard `hot`.
    pub fn balance(mut self, hot: u64) -> Vec<Change> {
        let (loads, mean) = (self.loads, self.mean_strain());
        let tolerated = hot.saturating_mul(5).clamp(mean * 3 / 20, mean * 2 / 5);
        let mut movable = Movable::new();
        let has_homes = self.catalog.home_plan().is_some();
        let may_move =
            |shard: &&Arc<Shard>| self.has_active_owner(shard) && !(has_homes && self.may_await_merge(shard));
        for shard in self.catalog.shards().filter(may_move) {
            movable.entry(shard.owner.expect("it has an owner")).or_default().push(shard);
        }
        let mut moves = Vec::new();
        while moves.len() < MAX_BALANCE_MOVES
            && let Some(light) = self.best_for(0)
            && let Some((&heavy, shards)) =
                movable.iter_mut().max_by_key(|(it, _)| self.members[it].strain(0))
        {
            let (from, to) = (self.members[&heavy], self.members[&light]);
            let gap = from.strain(0) - to.strain(0);
            // A member that is far above the rest holds them all back, however even they are.
            if gap <= tolerated && from.strain(0) <= mean + tolerated / 2 {
                break;
            }
            // A shard of this weight closes the gap. One of nearly twice that would only swap the two roles.
            let ideal = (gap as f64 / (from.strength.recip() + to.strength.recip())) as u64;
            let useful = shards.iter().enumerate().filter(|(_, shard)| loads.weight(shard) <= ideal * 4 / 3);
            match useful.min_by_key(|(_, shard)| loads.weight(shard).abs_diff(ideal)) {
                Some((index, _)) => moves.push(self.rehome(shards.swap_remove(index), light)),
                None => match self.exchange(heavy, &movable, tolerated / 2) {
                    Some(Exchange { given, to, taken }) => {
                        for shards in movable.values_mut() {
                            shards.retain(|shard| *shard != given && !taken.contains(shard));
                        }
                        moves.push(self.rehome(given, to));
                        moves.extend(taken.into_iter().map(|shard| self.rehome(shard, heavy)));
                    }
                    None => drop(movable.remove(&heavy)),
                },
            }
        }
        moves
    }

    /// Whether a shard that is no longer new has lately joined another of its database here, as those do that are to merge.
    fn may_await_merge(&self, shard: &Shard) -> bool {
        let all = self.catalog.database(shard.database).map_or(&[][..], |it| it.shards());
        let here = || all.iter().filter(|it| it.owner == shard.owner && self.loads.recent_peak(it).is_some());
        here().any(|it| it.id == shard.id)
            && here().any(|it| self.catalog.route(it) != self.catalog.route(shard))
    }

    /// For a member whose shards are all too large to give away: its smallest, against smaller ones of another member.
    /// The harder pressed of the two must end up lighter by `gain` than `heavy` is now.
    fn exchange(&self, heavy: Incarnation, movable: &Movable<'a>, gain: u64) -> Option<Exchange<'a>> {
        let (weight, from) = (|shard: &Shard| self.loads.weight(shard), self.members[&heavy]);
        let given = *movable[&heavy].iter().min_by_key(|shard| weight(shard))?;
        let with = |(&to, shards): (&Incarnation, &Vec<&'a Arc<Shard>>)| {
            let worst = |net: u64| {
                Carrier { weight: from.weight - net, ..from }.strain(0).max(self.members[&to].strain(net))
            };
            let (mut shards, mut net) = (shards.clone(), weight(given));
            shards.sort_by_key(|shard| Reverse(weight(shard)));
            let mut helps = |shard: &&Arc<Shard>| {
                let less = net.checked_sub(weight(shard)).filter(|&less| worst(less) < worst(net));
                less.map(|less| net = less).is_some()
            };
            let taken = shards.into_iter().filter(&mut helps).take(MAX_EXCHANGED).collect();
            (worst(net), Exchange { given, to, taken })
        };
        let best = movable.iter().filter(|it| *it.0 != heavy).map(with).min_by_key(|it| it.0)?;
        (best.0 + gain <= from.strain(0)).then_some(best.1)
    }

    fn rehome(&mut self, shard: &Shard, owner: Incarnation) -> Change {
        self.assign(shard, owner, self.catalog.member(owner).map(|member| member.name.clone()))
    }

    fn assign(&mut self, shard: &Shard, owner: Incarnation, home: Option<String>) -> Change {
        self.unload(shard);
        self.load(owner, self.loads.weight(shard));
        Change::Assign { shard: shard.id, expected: shard.epoch, owner, home }
    }

    fn load(&mut self, member: Incarnation, weight: u64) {
        self.members.entry(member).and_modify(|member| member.weight += weight);
    }

    fn unload(&mut self, shard: &Shard) {
        if let Some(owner) = shard.owner.and_then(|owner| self.members.get_mut(&owner)) {
            owner.weight -= self.loads.weight(shard);
        }
    }

    /// What each member's would be, were they even.
    fn mean_strain(&self) -> u64 {
        let weight = self.members.values().map(|member| member.weight).sum();
        Carrier { weight, strength: self.members.values().map(|member| member.strength).sum() }.strain(0)
    }

    /// The member that would be pressed least with `weight` more.
    fn best_for(&self, weight: u64) -> Option<Incarnation> {
        self.members.iter().min_by_key(|(_, member)| member.strain(weight)).map(|(&member, _)| member)
    }

    fn has_active_owner(&self, shard: &Shard) -> bool {
        shard.owner.is_some_and(|owner| self.members.contains_key(&owner))
    }

    fn home(&self, shard: &Shard) -> Option<&'a Arc<Member>> {
        self.catalog.member_named(&shard.home).filter(|home| self.members.contains_key(&home.incarnation))
    }
}
