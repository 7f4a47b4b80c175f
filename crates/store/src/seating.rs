//! Which processes hold each group, where that is not as the layout has it.
//!
//! A group has three *seats*. To keep its replicas in different zones, or to do without a process that is retired or dead, one seat passes to
//! another process. The newcomer starts empty, and has no say until it has made a survey of the others. The former
//! holder has no say any more, but is heard in every survey, and asked for what is missing, until the newcomer has
//! everything. `group::survey` has the rules.
//!
//! Each change is an entry of the root group, and reaches the processes with the roster. One is under way at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use imbl::OrdMap;

use crate::codec::{Codec, Encoder, Malformed, codec};
use crate::layout::{GroupId, Layout, Slot};

/// There is a group for each process.
const USUAL_SEATS: usize = 3;

/// The lowest bits of a version count the changes in its era. As many above them count those from before.
const COUNT_BITS: u32 = 15;
const COUNT: u64 = (1 << COUNT_BITS) - 1;
/// Set if the latter are known. 0.8.0 and earlier leave them out.
const COUNTS_ALL: u64 = 1 << (u32::BITS - 2);

/// The zone of each process that is fit to take a seat, if it was given one.
pub type Zones = BTreeMap<Slot, Option<String>>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seating {
    /// Counts the changes. Its upper half is the root group's latest era.
    pub version: u64,
    pub moved: OrdMap<GroupId, Vec<Slot>>,
    pub change: Option<Change>,
    /// The processes that are to give up their seats, or have.
    pub leaving: Vec<Slot>,
    /// How many changes there had been as each era before the latest began, in order. The first era is left out.
    pub earlier_starts: Vec<u64>,
}

/// No group has an ID from here on.
const NO_GROUP: u16 = 1 << COUNT_BITS;

/// The layout of level 3 has no place for `earlier_starts`. They go among the moved groups under IDs that no group has, with
/// a seat for each era, since every release passes those on and looks at none.
impl Codec for Seating {
    fn put(&self, out: &mut Encoder) {
        let mut moved = self.moved.clone();
        for &start in &self.earlier_starts {
            moved.entry(GroupId(NO_GROUP | start as u16)).or_default().push(Slot(0));
        }
        (self.version, moved).put(out);
        self.change.put(out);
        self.leaving.put(out);
    }

    fn get(input: &mut Bytes) -> Result<Self, Malformed> {
        let ((version, all), (change, leaving)): ((_, OrdMap<GroupId, Vec<Slot>>), _) = Codec::get(input)?;
        let starts =
            all.range(GroupId(NO_GROUP)..).map(|(id, eras)| (u64::from(id.0 - NO_GROUP), eras.len()));
        let earlier_starts = starts.flat_map(|(start, eras)| std::iter::repeat_n(start, eras)).collect();
        let moved = all.into_iter().filter(|(id, _)| id.0 < NO_GROUP).collect();
        Ok(Self { version, moved, change, leaving, earlier_starts })
    }
}

/// A seat whose new holder is still copying. Until it is done, the former one keeps its files and serves them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    pub group: GroupId,
    pub from: Slot,
    pub to: Slot,
}
codec!(struct Change { group, from, to });

impl Seating {
    pub fn era(&self) -> u64 {
        self.version >> u32::BITS
    }

    /// Tells every process that the root group has lost entries, so that it forgets its routes.
    pub fn first_version_of(era: u64) -> u64 {
        era << u32::BITS
    }

    /// Says that the map has been made again since.
    pub fn first_sound_version_of(era: u64) -> u64 {
        Self::first_version_of(era) | 1 << (u32::BITS - 1)
    }

    /// The same seats under `first`, which is one of those two, with their count of changes.
    pub fn announced_at(&self, first: u64) -> Self {
        if first >> u32::BITS == self.era() {
            return Self { version: first | self.version & (2 * COUNTS_ALL - 1), ..self.clone() };
        }
        let counts = self.changes().filter(|it| *it <= COUNT).map_or(0, |it| COUNTS_ALL | it << COUNT_BITS);
        Self { version: first | counts, earlier_starts: self.starts(), ..self.clone() }
    }

    /// How many changes there had been as each era after the first began, as far as that is known.
    fn starts(&self) -> Vec<u64> {
        let latest = self.inherited_changes().filter(|_| self.era() > 0);
        self.earlier_starts.iter().copied().chain(latest).collect()
    }

    /// Whether one of its eras that `early` does not know began without a change that `early` has.
    fn has_gone_back_from(&self, early: &Self) -> bool {
        let (ours, theirs) = (self.starts(), early.starts());
        let eras_at = |starts: &[u64], start| starts.iter().filter(|it| **it == start).count();
        ours.iter().any(|&it| Some(it) < early.changes() && eras_at(&ours, it) > eras_at(&theirs, it))
    }

    /// How many changes there had been when its era began, if that is known.
    fn inherited_changes(&self) -> Option<u64> {
        (self.era() == 0 || self.version & COUNTS_ALL != 0).then_some(self.version >> COUNT_BITS & COUNT)
    }

    /// How many changes there have been since the store began, if that is known.
    fn changes(&self) -> Option<u64> {
        Some(self.inherited_changes()? + (self.version & COUNT))
    }

    /// Whether the later of two seatings cannot have come from the earlier, because a loss was accepted without it. In one
    /// history, no process stops leaving and no group stops having moved.
    pub fn forks_from(&self, other: &Self) -> bool {
        let (early, late) = if self.version < other.version { (self, other) } else { (other, self) };
        let has_fewer_changes = late.changes().is_some()
            && (late.changes() <= early.changes() || late.inherited_changes() < early.changes());
        let has_forgotten = has_fewer_changes
            || late.has_gone_back_from(early)
            || !early.leaving.iter().all(|slot| late.leaving.contains(slot))
            || !early.moved.keys().all(|group| late.moved.contains_key(group));
        let would_unseat = !early.moved.is_empty() && early.moved != late.moved;
        early.era() != late.era() && has_forgotten && would_unseat
    }

    /// A group's replicas, its usual leader first. Empty if the group is not in this layout.
    pub fn replicas(&self, layout: &Layout, group: GroupId) -> Vec<Slot> {
        self.moved.get(&group).cloned().unwrap_or_else(|| layout.replicas(group))
    }

    pub fn groups_on(&self, layout: &Layout, slot: Slot) -> Vec<GroupId> {
        layout.groups().filter(|group| self.replicas(layout, *group).contains(&slot)).collect()
    }

    /// The process whose copy of `group` is about to be given up.
    pub fn former_holder(&self, group: GroupId) -> Option<Slot> {
        self.change.filter(|change| change.group == group).map(|change| change.from)
    }

    /// Whether a process has been told to leave, and nothing depends on it any more.
    pub fn is_retired(&self, layout: &Layout, slot: Slot) -> bool {
        let is_needed =
            || self.change.is_some_and(|it| it.from == slot) || !self.groups_on(layout, slot).is_empty();
        self.leaving.contains(&slot) && !is_needed()
    }

    /// The next version, in which `edit` has been made.
    pub fn then(&self, edit: impl FnOnce(&mut Self)) -> Self {
        let mut next = Self { version: self.version + 1, ..self.clone() };
        edit(&mut next);
        next
    }

    /// The seating of a new store, whose groups are still empty and can all change at once.
    pub fn for_new_store(layout: &Layout, zones: &Zones) -> Self {
        let mut seating = Self::default();
        while let Some(change) = seating
            .needed(layout, zones, &[], &|_, _| zones.clone())
            .or_else(|| seating.evening(layout, zones))
        {
            seating.pass(layout, change);
            seating.version = 1;
        }
        seating
    }

    /// The next version, if a seat has to pass. `zones` has every process whose zone is known, and `fit` those
    /// that can take over a given seat now.
    pub fn next(
        &self,
        layout: &Layout,
        zones: &Zones,
        dead: &[Slot],
        fit: impl Fn(GroupId, Slot) -> Zones,
    ) -> Option<Self> {
        let change = match self.change {
            // The newcomer is itself to go. Only its own seat may pass meanwhile, if need be back to the witness.
            Some(Change { group, from, to }) if self.leaving.contains(&to) || dead.contains(&to) => {
                let (fit, back) = (fit(group, to), Change { group, from: to, to: from });
                let onward = self.successor(
                    layout,
                    zones,
                    &fit,
                    (group, to),
                    self.may_crowd(layout, zones, group, to),
                );
                onward.or(fit.contains_key(&from).then_some(back))
            }
            Some(_) => None,
            None => self.needed(layout, zones, dead, &fit).or_else(|| self.refilling(layout, zones, &fit)),
        }?;
        let witness = self.change.map(|it| it.from).filter(|it| *it != change.to).unwrap_or(change.from);
        Some(self.then(|next| {
            next.pass(layout, change);
            next.change = Some(Change { from: witness, ..change });
        }))
    }

    /// The replicas of `group` that are in the same zone as an earlier one.
    pub fn crowded(&self, layout: &Layout, zones: &Zones, group: GroupId) -> Vec<Slot> {
        let replicas = self.replicas(layout, group);
        let is_crowded = |at: &usize| shares_zone(zones, replicas[*at], &replicas[..*at]);
        (0..replicas.len()).filter(is_crowded).map(|at| replicas[at]).collect()
    }

    fn pass(&mut self, layout: &Layout, Change { group, from, to }: Change) {
        let replicas = self.replicas(layout, group).into_iter().map(|it| if it == from { to } else { it });
        self.moved.insert(group, replicas.collect());
    }

    fn needed(
        &self,
        layout: &Layout,
        zones: &Zones,
        dead: &[Slot],
        fit: &dyn Fn(GroupId, Slot) -> Zones,
    ) -> Option<Change> {
        layout.groups().find_map(|group| {
            let going = self
                .replicas(layout, group)
                .into_iter()
                .filter(|slot| self.leaving.contains(slot) || dead.contains(slot))
                .map(|from| (from, self.may_crowd(layout, zones, group, from)));
            let mut seats =
                going.chain(self.crowded(layout, zones, group).into_iter().map(|from| (from, false)));
            seats.find_map(|(from, may_crowd)| {
                self.successor(layout, zones, &fit(group, from), (group, from), may_crowd)
            })
        })
    }

    /// A change that gives a seat to a process which has too few, as one has that was dead. Its own group comes first.
    fn refilling(
        &self,
        layout: &Layout,
        zones: &Zones,
        fit: &dyn Fn(GroupId, Slot) -> Zones,
    ) -> Option<Change> {
        let is_short = |slot: &Slot| !self.leaving.contains(slot) && self.seats(layout, *slot) < USUAL_SEATS;
        layout.slots().filter(is_short).find_map(|to| {
            let groups = [GroupId::led_by(to)].into_iter().chain(layout.slots().map(GroupId::led_by));
            let seats = groups
                .flat_map(|group| self.replicas(layout, group).into_iter().map(move |from| (group, from)));
            seats
                .filter(|(_, from)| self.seats(layout, *from) > self.seats(layout, to) + 1)
                .filter_map(|(group, from)| {
                    let may_crowd = self.may_crowd(layout, zones, group, from);
                    self.successor(layout, zones, &fit(group, from), (group, from), may_crowd)
                })
                .find(|change| change.to == to)
        })
    }

    /// A change that takes a seat from a process which has two more than another.
    fn evening(&self, layout: &Layout, zones: &Zones) -> Option<Change> {
        let seats = |group| self.replicas(layout, group).into_iter().skip(1).map(move |slot| (group, slot));
        let mut changes = layout
            .groups()
            .flat_map(seats)
            .filter_map(|(group, from)| self.successor(layout, zones, zones, (group, from), false));
        changes.find(|it| self.seats(layout, it.from) > self.seats(layout, it.to) + 1)
    }

    /// Gives a seat to the process with the fewest. Unless it `may_crowd`, that is in a zone without another replica.
    fn successor(
        &self,
        layout: &Layout,
        zones: &Zones,
        fit: &Zones,
        (group, from): (GroupId, Slot),
        may_crowd: bool,
    ) -> Option<Change> {
        let others = self.beside(layout, group, from);
        let is_free = |slot: &&Slot| **slot != from && !others.contains(slot) && !self.leaving.contains(slot);
        let candidates =
            fit.keys().filter(is_free).filter(|slot| may_crowd || !shares_zone(zones, **slot, &others));
        candidates.min_by_key(|slot| self.seats(layout, **slot)).map(|to| Change { group, from, to: *to })
    }

    /// Whether any process may follow `from`. The store must have none in a zone of its own, and the group may lose a zone only
    /// by a retirement. A process that has not been heard may be alone in its zone.
    fn may_crowd(&self, layout: &Layout, zones: &Zones, group: GroupId, from: Slot) -> bool {
        let loses_nothing = shares_zone(zones, from, &self.beside(layout, group, from));
        (loses_nothing || self.leaving.contains(&from))
            && self.successor(layout, zones, zones, (group, from), false).is_none()
    }

    fn beside(&self, layout: &Layout, group: GroupId, slot: Slot) -> Vec<Slot> {
        self.replicas(layout, group).into_iter().filter(|it| *it != slot).collect()
    }

    /// The root group holds little, and is not counted.
    fn seats(&self, layout: &Layout, slot: Slot) -> usize {
        self.groups_on(layout, slot).into_iter().filter(|group| *group != GroupId::ROOT).count()
    }
}

fn shares_zone(zones: &Zones, slot: Slot, others: &[Slot]) -> bool {
    let zone = |slot: &Slot| zones.get(slot).and_then(Option::as_ref);
    zone(&slot).is_some() && others.iter().any(|other| zone(other) == zone(&slot))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store(zones: &str) -> (Layout, Zones) {
        let peers: Vec<String> = (0..zones.len()).map(|at| format!("s{at}:1")).collect();
        let zones = zones.chars().zip(0..).map(|(zone, at)| (Slot(at), (zone != '-').then(|| zone.into())));
        (Layout::parse(&peers.join(",")).unwrap().0, zones.collect())
    }

    fn settle(seating: Seating, layout: &Layout, zones: &Zones) -> Seating {
        settle_without(&[], seating, layout, zones)
    }

    fn settle_without(dead: &[Slot], mut seating: Seating, layout: &Layout, zones: &Zones) -> Seating {
        let living = |_, _| zones.clone().into_iter().filter(|(slot, _)| !dead.contains(slot)).collect();
        while let Some(next) = seating.next(layout, zones, dead, living) {
            assert_eq!(next.next(layout, zones, dead, living), None, "one change at a time");
            seating = next.then(|it| it.change = None);
        }
        seating
    }

    #[test]
    fn in_any_order_of_three_zones_no_group_has_two_replicas_in_one() {
        for code in 0..3usize.pow(6) {
            let order: String = (0..6).map(|at| ['a', 'b', 'c'][code / 3usize.pow(at) % 3]).collect();
            let (layout, zones) = store(&order);
            let running = settle(Seating::default(), &layout, &zones);
            for seating in [Seating::for_new_store(&layout, &zones), running] {
                let is_apart =
                    layout.groups().all(|group| seating.crowded(&layout, &zones, group).is_empty());
                assert_eq!(is_apart, "abc".chars().all(|zone| order.contains(zone)), "{order}");
            }
        }
    }

    #[test]
    fn a_new_store_shares_its_seats_evenly_and_moves_none_without_need() {
        for order in ["aabbcc", "aaabbbccc"] {
            let (layout, zones) = store(order);
            let seating = Seating::for_new_store(&layout, &zones);
            assert!(layout.slots().all(|slot| seating.seats(&layout, slot) == 3), "{order}");
        }
        for order in ["-----", "abcabc", "aaaa"] {
            let (layout, zones) = store(order);
            assert_eq!(Seating::for_new_store(&layout, &zones), Seating::default());
        }
    }

    #[test]
    fn a_process_that_leaves_is_followed_in_its_own_zone_and_waits_for_that() {
        let (layout, zones) = store("abcabc");
        let seating = Seating::default().then(|it| it.leaving = vec![Slot(0)]);
        let without_its_twin =
            |_, _| zones.clone().into_iter().filter(|(slot, _)| *slot != Slot(3)).collect();
        assert_eq!(seating.next(&layout, &zones, &[], without_its_twin), None);
        let seating = settle(seating, &layout, &zones);
        assert!(seating.is_retired(&layout, Slot(0)));
        assert_eq!(seating.groups_on(&layout, Slot(3)).len(), layout.groups().count());
    }

    #[test]
    fn a_later_era_is_a_fork_only_if_it_began_without_a_change_of_seats() {
        let (layout, zones) = store("------");
        let mut history = vec![Seating::default()];
        for dead in [&[Slot(1)][..], &[], &[Slot(1)], &[]] {
            history.push(settle_without(dead, history[history.len() - 1].clone(), &layout, &zones));
        }
        for (at, base) in history.iter().enumerate() {
            let late = base
                .announced_at(Seating::first_version_of(7))
                .announced_at(Seating::first_sound_version_of(7));
            let later = settle_without(&[Slot(4)], late.clone(), &layout, &zones);
            for (other, early) in history.iter().enumerate() {
                let is_fork = other > at && early.moved != base.moved;
                assert_eq!([late.forks_from(early), early.forks_from(&late)], [is_fork; 2], "{at} {other}");
                assert!(other > at || !later.forks_from(early));
                let latest = (0..40).fold(later.clone(), |it, _| it.then(|_| {}));
                assert_eq!(
                    latest.forks_from(early),
                    other > at && early.moved != latest.moved,
                    "{at} {other}"
                );
            }
        }
    }

    #[test]
    fn a_seating_forks_from_just_those_that_it_did_not_come_from_however_many_eras_follow() {
        let (layout, zones) = store("------");
        let change = |it: &Seating, dead| settle_without(&[Slot(dead)], it.clone(), &layout, &zones);
        let lose = |it: &Seating, era| {
            let mut sent = crate::codec::encode(&it.announced_at(Seating::first_version_of(era))).into();
            Seating::get(&mut sent).unwrap()
        };
        let mut base = change(&Seating::default(), 1);
        for era in [10, 20, 30] {
            let away = change(&base, 2);
            let overtake = |from: &Seating| {
                [2, 3, 4, 5, 4].into_iter().fold(lose(from, era), |it, dead| change(&it, dead))
            };
            let (mut fork, mut heir) = (overtake(&base), overtake(&away));
            for later in 1..4 {
                (fork, heir) = (lose(&fork, era + later), lose(&heir, era + later));
                assert!(fork.forks_from(&away) && away.forks_from(&fork), "{era} {later}");
                assert!(!fork.forks_from(&base) && !heir.forks_from(&away), "{era} {later}");
            }
            base = lose(&base, era);
        }
    }

    #[test]
    fn one_of_two_zones_that_is_down_stays_in_every_group() {
        let ((layout, zones), dead) = (store("ababab"), [1, 3, 5].map(Slot));
        let seating = settle_without(&dead, Seating::default(), &layout, &zones);
        assert!(
            layout.groups().all(|group| seating.replicas(&layout, group).iter().any(|it| dead.contains(it)))
        );
    }

    #[test]
    fn a_dead_newcomers_seat_goes_back_to_the_witness_even_if_that_is_leaving() {
        let (layout, zones) = store("abcabc");
        let leaving = Seating::default().then(|it| it.leaving = vec![Slot(0)]);
        let begun = leaving.next(&layout, &zones, &[], |_, _| zones.clone()).unwrap();
        let living = |_, _| zones.clone().into_iter().filter(|(slot, _)| *slot != Slot(3)).collect();
        let back = begun.next(&layout, &zones, &[Slot(3)], living).unwrap();
        assert_eq!(back.change, Some(Change { group: GroupId::ROOT, from: Slot(3), to: Slot(0) }));
        assert_eq!(back.next(&layout, &zones, &[Slot(3)], living), None);
    }

    #[test]
    fn a_dead_process_gives_up_the_seats_that_another_can_take_and_gets_them_back() {
        for (order, dead, is_freed) in [
            ("abcabc", &[0][..], true),
            ("----", &[2], true),
            ("aaaaa", &[2], true),
            ("ababab", &[2], true),
            ("abcabc", &[0, 3], false),
            ("---", &[1], false),
        ] {
            let ((layout, zones), dead) = (store(order), Vec::from_iter(dead.iter().copied().map(Slot)));
            let before = settle(Seating::default(), &layout, &zones);
            let seating = settle_without(&dead, before.clone(), &layout, &zones);
            assert_eq!(
                (seating.groups_on(&layout, dead[0]).is_empty(), seating != before),
                (is_freed, is_freed),
                "{order}"
            );
            let crowded = |it: &Seating| {
                Vec::from_iter(layout.groups().map(|group| it.crowded(&layout, &zones, group).len()))
            };
            assert_eq!(crowded(&seating), crowded(&before), "{order}");
            let seating = settle(seating, &layout, &zones);
            assert!(layout.slots().all(|slot| seating.seats(&layout, slot) == 3), "{order}");
            assert_eq!(seating.replicas(&layout, GroupId::led_by(dead[0]))[0], dead[0], "{order}");
        }
    }
}
