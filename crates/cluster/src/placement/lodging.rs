//! Finding owners for the shards of members that have failed, drain, or are homes no more.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::Incarnation;
use windlass_catalog::{Change, Shard};

use super::Planner;
use crate::homes::LEAST_HOMES;

/// So many members share the load of one home that has failed.
const STAND_INS: usize = 3;

impl Planner<'_> {
    /// Owners for the shards that have none, or one that is sidelined.
    pub fn rescue(mut self) -> Vec<Change> {
        let catalog = self.catalog;
        let is_stranded = |shard: &Shard| shard.owner.is_none_or(|owner| catalog.is_sidelined(owner));
        let homeless =
            Vec::from_iter(catalog.shards().filter(|it| is_stranded(it) && self.home(it).is_none()));
        self.enlist(&homeless);
        self.lodge(is_stranded, true)
    }

    /// New owners for the shards of members that drain, or are homes no more. A stand-in keeps its shards until [their turn](Self::homecoming).
    pub fn evacuation(self) -> Vec<Change> {
        let (catalog, before) = (self.catalog, self.clone());
        let is_leaving = |shard: &Shard| {
            shard.owner.is_some_and(|owner| !catalog.is_sidelined(owner)) && before.due_home(shard).is_none()
        };
        self.lodge(is_leaving, false)
    }

    /// The members that keep shards for a home that is away, whether or not they have taken its place.
    pub(super) fn stand_ins(&self) -> BTreeSet<Incarnation> {
        let (catalog, mut away) = (self.catalog, self.catalog.home_plan().unwrap_or_default().names);
        away.retain(|name| catalog.member_named(name).is_none_or(|it| !catalog.takes_work(it)));
        let owners =
            catalog.shards().filter(|it| away.contains(&it.home)).filter_map(|it| catalog.member(it.owner?));
        owners.filter(|it| catalog.takes_work(it)).map(|it| it.incarnation).collect()
    }

    /// Adds spare members, since a cold one cannot take a busy home's shards beside the requests that have queued up.
    ///
    /// A judge plans a rescue too, and knows no loads. But there are more homes than the least only if each has, or may get, a
    /// good part of what it can carry.
    fn enlist(&mut self, shards: &[&Arc<Shard>]) {
        let (catalog, plan) = (self.catalog, self.catalog.home_plan().unwrap_or_default());
        let lost = plan.names.iter().filter(|&name| shards.iter().any(|it| it.home == *name)).count();
        let further =
            if plan.names.len() > LEAST_HOMES { shards.len().min(lost * STAND_INS) - lost } else { 0 };
        let able = catalog.members().filter(|it| catalog.takes_work(it)).map(|it| it.incarnation);
        let mut spares =
            Vec::from_iter(able.filter(|&it| !self.members.contains_key(&it) && self.is_at_ease(it)));
        // The oldest have other roles, and a roll has passed the newest.
        spares.sort_by_key(|&it| (catalog.coordinator() == Some(it), Reverse(it)));
        self.members.extend(spares.into_iter().take(further).map(|it| (it, 0)));
    }

    /// Gives those `wanted` of the shards without an active owner to their home, an heir, or else the lightest member.
    ///
    /// Members that are full, slow or starved get none while most are not. If the shards are `unflushed`, an heir is still best.
    /// Those that have failed to catch up come last, and are tried again in turn.
    fn lodge(mut self, wanted: impl Fn(&Shard) -> bool, are_unflushed: bool) -> Vec<Change> {
        let mut stranded: Vec<_> =
            self.catalog.shards().filter(|shard| !self.has_active_owner(shard) && wanted(shard)).collect();
        stranded.sort_by_key(|shard| Reverse(self.loads.weight(shard)));
        let (plan, followed) = (self.catalog.home_plan(), self.catalog.followed());
        let unfit =
            self.loads.minority(self.members.keys().copied(), |it| it.is_troubled() || it.is_starved());
        let place = |shard: &Arc<Shard>| {
            let rank = |&(member, weight): &(&Incarnation, &u64)| {
                let is_heir = followed.contains(&(*member, shard.id));
                let is_unfit = unfit.contains(member) && !(is_heir && are_unflushed);
                (self.loads.lagged_at(*member), is_unfit, !is_heir, *weight)
            };
            let owner = match self.home(shard).filter(|it| self.loads.lagged_at(it.incarnation).is_none()) {
                Some(home) => home.incarnation,
                None => *self.members.iter().min_by_key(rank)?.0,
            };
            let may_return = plan.as_ref().is_none_or(|plan| plan.names.contains(&shard.home));
            Some(if may_return { self.assign(shard, owner, None) } else { self.rehome(shard, owner) })
        };
        stranded.into_iter().filter_map(place).collect()
    }
}
