//! The members that are homes: they own the shards, and each logs the writes of its own.
//!
//! All of this is policy. Nodes that disagree about it move shards or streams in vain, and do no other harm.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{HashSet, Incarnation, ShardId};

use crate::records::{HEIRS, HOME};
use crate::wire::Wire;
use crate::{Catalog, Change, PinKind, Shard, StreamPlan, wire_struct};

/// The plan's tag among [`StreamPlan::extras`].
const TAG: u32 = 1;

/// The steward's choice of homes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HomePlan {
    /// By name, so that a home keeps its place through a restart.
    pub names: Vec<String>,
    /// So many of them write streams, and log for the rest.
    pub loggers: u32,
}

wire_struct!(HomePlan { names, loggers });

/// The members that act as homes at one moment.
#[derive(Clone, Debug)]
pub struct Homes {
    pub members: Vec<Incarnation>,
    pub loggers: Vec<Incarnation>,
    /// The places of the other homes. One that is away leaves a gap, so that the rest keep their loggers.
    guests: Vec<Option<Incarnation>>,
}

impl HomePlan {
    /// The change that records it. One stream stands, since a stream is known to be closed only while a newer one is open.
    pub fn change(&self) -> Change {
        Change::PlanStreams(StreamPlan { extras: vec![(TAG, self.encode().into())], ..StreamPlan::default() })
    }
}

impl Homes {
    /// The member whose stream should carry an owner's shards. `None` if that is no home, and is about to lose them.
    pub fn logger_for(&self, owner: Incarnation) -> Option<Incarnation> {
        let rank = || self.guests.iter().position(|&it| it == Some(owner));
        let in_turn = || Some(self.loggers[rank()?.checked_rem(self.loggers.len())?]);
        self.loggers.contains(&owner).then_some(owner).or_else(in_turn)
    }
}

impl Catalog {
    /// `None` until the level allows homes and the steward has chosen some.
    pub fn home_plan(&self) -> Option<HomePlan> {
        let plan = (self.level() >= HOME.level()).then(|| self.stream_plan())?;
        HomePlan::decode(&plan.extras.iter().find(|(tag, _)| *tag == TAG)?.1).ok()
    }

    /// The planned homes, with a spare member in the place of each that is away, as far as there are spares.
    pub fn homes(&self) -> Option<Homes> {
        let plan = self.home_plan()?;
        let present =
            |name: &String| Some(self.member_named(name).filter(|it| self.takes_work(it))?.incarnation);
        let places: Vec<_> = plan.names.iter().map(present).collect();
        let mut spares = if places.contains(&None) { self.spares(&places) } else { Vec::new() }.into_iter();
        let mut guests: Vec<_> = places.into_iter().map(|it| it.or_else(|| spares.next())).collect();
        let members: Vec<_> = guests.iter().flatten().copied().collect();
        let loggers = self.loggers(&members, plan.loggers as usize);
        guests.retain(|place| place.is_none_or(|it| !loggers.contains(&it)));
        Some(Homes { members, loggers, guests })
    }

    /// Whoever logs goes on with it, since each change holds up all of a stream's writes.
    fn loggers(&self, homes: &[Incarnation], count: usize) -> Vec<Incarnation> {
        let mut fit: Vec<_> = homes.iter().copied().filter(|&it| !self.is_unfit_writer(it)).collect();
        if fit.len() > count {
            let writers: HashSet<_> = self.carrying_streams().map(|stream| stream.writer()).collect();
            // The newest takes the place of one that leaves, since a roll has passed it.
            let is_one_leaving = writers.iter().any(|it| !fit.contains(it));
            let mut chosen = fit.clone();
            chosen.sort_by_key(|&it| {
                (!writers.contains(&it), self.coordinator == Some(it), is_one_leaving.then_some(Reverse(it)))
            });
            fit.retain(|it| chosen[..count].contains(it));
        }
        fit
    }

    /// Each follower with its shard, at a level that prefers those as heirs.
    pub fn followed(&self) -> BTreeSet<(Incarnation, ShardId)> {
        let pins = self.pins().filter(|it| it.kind == PinKind::Follower && self.level() >= HEIRS.level());
        pins.filter_map(|it| it.id.holder.zip(it.id.shard)).collect()
    }

    /// One that has begun to stand in goes on with it. Next comes the heir of a stranded shard, and then the newest,
    /// since a roll has passed it.
    fn spares(&self, places: &[Option<Incarnation>]) -> Vec<Incarnation> {
        let owners: HashSet<_> = self.shards().filter_map(|shard| shard.owner).collect();
        let writers: HashSet<_> = self.carrying_streams().map(|stream| stream.writer()).collect();
        let is_stranded = |shard: &Arc<Shard>| shard.owner.is_none() || !places.contains(&shard.owner);
        let heirs = self.followed().into_iter().filter(|it| self.shard(it.1).is_some_and(is_stranded));
        let heirs: HashSet<_> = heirs.map(|it| it.0).collect();
        let able = self.members().filter(|it| self.takes_work(it)).map(|it| it.incarnation);
        let mut spares: Vec<_> = able.filter(|&it| !places.contains(&Some(it))).collect();
        spares.sort_by_key(|it| {
            (
                !owners.contains(it),
                !heirs.contains(it),
                !writers.contains(it),
                self.coordinator == Some(*it),
                Reverse(*it),
            )
        });
        spares
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_plan_is_pinned() {
        let change = HomePlan { names: vec!["a".into(), "b".into()], loggers: 1 }.change();
        let Change::PlanStreams(plan) = change else { panic!("it is no plan") };
        assert_eq!(plan.encode(), b"\x01\0\x01\x01\x06\x02\x01a\x01b\x01");
    }
}
