//! Which node should own which shard. No I/O: a catalog and loads go in, and moves come out.
//!
//! Every shard has a home, the name of the node whose cache is warm for it. Failovers and drains move a
//! shard but leave its home, so it goes back when that node returns. Only balancing changes a home.

mod homecoming;
mod lodging;
mod policy;
mod queue;
mod reshape;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use windlass_base::Incarnation;
use windlass_catalog::{Catalog, Change, Member, Shard};

pub use self::homecoming::shards_due_home;
pub(crate) use self::homecoming::{Arrivals, Wave};
pub(crate) use self::policy::Policy;
pub(crate) use self::queue::{Batch, Cause, Queue};
use crate::loads::Loads;
use crate::strain::Strain;
use crate::tags::Schemas;

/// The most shards moved for balance at once. A move costs a flush and a cold cache.
const MAX_BALANCE_MOVES: usize = 64;
/// Whatever else speaks against it, a member or a shard is relieved at this many times its limit.
const MAX_EXCESS: u64 = 4;
/// The most shards that are taken in exchange for one.
const MAX_EXCHANGED: usize = 3;

/// Each member's shards that no planned move names yet.
type Movable<'a> = BTreeMap<Incarnation, Vec<&'a Arc<Shard>>>;

struct Exchange<'a> {
    given: &'a Arc<Shard>,
    to: Incarnation,
    taken: Vec<&'a Arc<Shard>>,
}

/// What the steward should do next about the load.
#[derive(Debug)]
pub(crate) enum Step {
    /// Splits shards, and gives databases their first tags.
    Cut(Vec<Change>, Urgency),
    Merge(Vec<Change>),
    Move(Vec<Change>, Urgency),
    /// Something is due, but must wait for a moment.
    LookAgain,
    Rest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// An owner needs it. A move waits until its next owner is ready, and a split for its flush.
    Relief,
    /// It is given up unless the flush is prompt.
    Tidying,
}

/// What the steward's circumstances allow beside splits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    /// It has only just got its role, and so has no earlier reports to set against the new meters of the last steward's shards.
    Learning,
    /// A home that is away is expected back.
    Expecting,
    Free,
}

/// The homes, or without those all active members.
pub(crate) fn homes(catalog: &Catalog) -> Vec<Incarnation> {
    let active = || catalog.members().filter(|it| catalog.takes_work(it)).map(|it| it.incarnation).collect();
    catalog.homes().map_or_else(active, |homes| homes.members)
}

/// The homes and the weight that each carries or is about to get back, updated as moves are planned.
#[derive(Clone)]
pub(crate) struct Planner<'a> {
    catalog: &'a Catalog,
    loads: &'a Loads,
    members: BTreeMap<Incarnation, u64>,
    starved: BTreeSet<Incarnation>,
}

impl<'a> Planner<'a> {
    pub fn new(catalog: &'a Catalog, loads: &'a Loads) -> Self {
        let members = BTreeMap::from_iter(homes(catalog).into_iter().map(|it| (it, 0)));
        let starved = loads.minority(members.keys().copied(), Strain::is_starved);
        let mut planner = Self { catalog, loads, members, starved };
        planner.members.extend(planner.stand_ins().into_iter().map(|it| (it, 0)));
        for shard in catalog.shards() {
            for member in shard.owner.into_iter().chain(planner.due_home(shard)) {
                planner.load(member, loads.weight(shard));
            }
        }
        planner
    }

    /// `schemas` has the tables of [`Self::untagged`].
    ///
    /// Cuts do not wait for absent nodes: the shard may be the reason why they were evicted, and would fell its next owner too.
    pub fn next(self, policy: Policy, schemas: &Schemas, scope: Scope) -> Step {
        let catalog = self.catalog;
        let is_home = |name| catalog.member_named(name).is_some_and(|home| catalog.is_on_duty(home));
        let may_tidy = match scope {
            Scope::Learning => false,
            Scope::Expecting => catalog.shards().all(|shard| is_home(&shard.home)),
            Scope::Free => true,
        } && catalog.shards().all(|shard| self.due_home(shard).is_none());
        let moves =
            if scope == Scope::Learning { Vec::new() } else { self.clone().balance(policy, may_tidy) };
        let needs_relief = self.members.keys().any(|&it| self.needs_relief(it, policy));
        let is_any_full = self.members.keys().any(|&it| self.loads.finds(it, Strain::is_full));
        match self.clone().cuts(policy, schemas) {
            Some(step @ (Step::Cut(_, Urgency::Relief) | Step::LookAgain)) => step,
            _ if needs_relief && !moves.is_empty() => {
                Step::Move(moves, if is_any_full { Urgency::Relief } else { Urgency::Tidying })
            }
            Some(step) => step,
            None => match if may_tidy { self.merges(policy) } else { Vec::new() } {
                merges if !merges.is_empty() => Step::Merge(merges),
                _ if !moves.is_empty() => Step::Move(moves, Urgency::Tidying),
                _ => Step::Rest,
            },
        }
    }

    fn needs_relief(&self, member: Incarnation, policy: Policy) -> bool {
        self.loads.finds(member, Strain::is_full)
            || self.members[&member] > policy.floor().saturating_mul(self.allowance(member, policy))
    }

    /// How many times the limit a member may carry. Wide rows cost far less than their points say.
    fn allowance(&self, member: Incarnation, policy: Policy) -> u64 {
        let has_headroom =
            policy.config.split_above.is_none() && self.loads.finds(member, Strain::has_headroom);
        if has_headroom { MAX_EXCESS } else { 1 }
    }

    /// Whether it has the time for a flush or a replay that nothing urges.
    fn is_at_ease(&self, member: Incarnation) -> bool {
        !self.loads.finds(member, |it| it.is_troubled() || it.lagged_at.is_some())
            && !self.starved.contains(&member)
    }

    /// Moves from the heaviest members to the lightest, while they differ by enough to be worth it.
    ///
    /// The heaviest member limits the whole cluster, so less is tolerated once members carry several times what
    /// splits a shard. A member that is slow or silent neither gives nor takes, and a full one only gives. While the load
    /// changes, only those give that need relief, unless some member has no shard at all. While shards are away from
    /// their homes, so that it may not tidy, only a member gives that is full and has had time to warm up.
    fn balance(mut self, policy: Policy, may_tidy: bool) -> Vec<Change> {
        let (loads, hot) = (self.loads, policy.floor());
        let may_even_out = loads.is_steady(policy.busy()) || self.members.values().any(|&weight| weight == 0);
        let mean = self.members.values().sum::<u64>() / self.members.len().max(1) as u64;
        let tolerated = hot.saturating_mul(5).clamp(mean * 3 / 20, mean * 2 / 5);
        let mut movable = Movable::new();
        let has_homes = self.catalog.home_plan().is_some();
        let may_move = |shard: &&Arc<Shard>| {
            self.has_active_owner(shard)
                && self.due_home(shard).is_none()
                && !(has_homes && self.may_await_merge(shard))
        };
        for shard in self.catalog.shards().filter(may_move) {
            movable.entry(shard.owner.expect("it has an owner")).or_default().push(shard);
        }
        movable.retain(|&it, _| match loads.finds(it, Strain::is_full) {
            true => may_tidy || !loads.is_settling(it),
            false => may_tidy && self.is_at_ease(it),
        });
        let mut moves = Vec::new();
        while moves.len() < MAX_BALANCE_MOVES
            && let Some(light) = self.lightest().filter(|&it| self.is_at_ease(it))
            && let Some((&heavy, shards)) = movable.iter_mut().max_by_key(|(it, _)| self.members[it])
        {
            let from = self.members[&heavy];
            let gap = from.saturating_sub(self.members[&light]);
            // A member that is far above the rest holds them all back, however even they are.
            if gap <= tolerated && from <= mean + tolerated / 2 {
                break;
            }
            if !may_even_out && !self.needs_relief(heavy, policy) {
                movable.remove(&heavy);
                continue;
            }
            // A shard of this weight closes the gap. One of nearly twice that would only swap the two roles.
            let ideal = gap / 2;
            let useful = shards.iter().enumerate().filter(|(_, shard)| loads.weight(shard) <= ideal * 4 / 3);
            match useful.min_by_key(|(_, shard)| loads.weight(shard).abs_diff(ideal)) {
                Some((index, _)) => {
                    let shard = shards.swap_remove(index);
                    let is_lent = !may_tidy && self.home(shard).is_none();
                    moves.push(if is_lent {
                        self.assign(shard, light, None)
                    } else {
                        self.rehome(shard, light)
                    });
                }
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
            let worst = |net: u64| (from - net).max(self.members[&to] + net);
            let (mut shards, mut net) = (shards.clone(), weight(given));
            shards.sort_by_key(|shard| Reverse(weight(shard)));
            let mut helps = |shard: &&Arc<Shard>| {
                let less = net.checked_sub(weight(shard)).filter(|&less| worst(less) < worst(net));
                less.map(|less| net = less).is_some()
            };
            let taken = shards.into_iter().filter(&mut helps).take(MAX_EXCHANGED).collect();
            (worst(net), Exchange { given, to, taken })
        };
        let others = movable.iter().filter(|it| *it.0 != heavy && self.is_at_ease(*it.0));
        let best = others.map(with).min_by_key(|it| it.0)?;
        (best.0 + gain <= from).then_some(best.1)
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
        self.members.entry(member).and_modify(|carried| *carried += weight);
    }

    fn unload(&mut self, shard: &Shard) {
        if let Some(owner) = shard.owner.and_then(|owner| self.members.get_mut(&owner)) {
            *owner -= self.loads.weight(shard);
        }
    }

    /// Of the members that are at ease, if any is.
    fn lightest(&self) -> Option<Incarnation> {
        self.members.iter().min_by_key(|it| (!self.is_at_ease(*it.0), it.1)).map(|it| *it.0)
    }

    fn has_active_owner(&self, shard: &Shard) -> bool {
        shard.owner.is_some_and(|owner| self.members.contains_key(&owner))
    }

    /// Its home, if that is back while the shard is with another member that could keep it.
    fn due_home(&self, shard: &Shard) -> Option<Incarnation> {
        let owner = self.catalog.member(shard.owner?).filter(|it| it.name != shard.home)?;
        self.home(shard).filter(|_| self.catalog.takes_work(owner)).map(|home| home.incarnation)
    }

    fn home(&self, shard: &Shard) -> Option<&'a Arc<Member>> {
        self.catalog.member_named(&shard.home).filter(|home| self.members.contains_key(&home.incarnation))
    }
}
