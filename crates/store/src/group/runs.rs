//! Which start of a process has the say in a seat. There is no I/O here: `meeting` has that.
//!
//! A copy of a disk can start under its original's address while that still runs, and no roster tells the two apart. So a
//! replica listens to one [`Run`] for each other seat. A run claims its seat at the others as it surveys them, and they then
//! ignore the one before. If it hears meanwhile of a forerunner that it did not know, it begins again, so of two that
//! start together, the later has heard all that the earlier did.
//!
//! Replicas pass on the runs that they know. One that was away thus learns of a run that started without it, and stops
//! vouching for that run's forerunners.

use std::collections::BTreeMap;
use std::time::SystemTime;

use super::parting::Parting;
use crate::layout::Slot;
use crate::peer::message::{Claim, Introduction, Run, RunId};
use crate::roster::Generation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// It looks for a replica that vouches for its disk, which a claim would end.
    Looking,
    Claiming,
    Settled,
    Parted,
}

/// What a replica knows of another seat's holder.
#[derive(Default)]
struct Neighbour {
    run: Run,
    /// Whether that run has itself been heard, and so may have had a say here.
    is_first_hand: bool,
    /// Whether any holder of the seat has listened to this replica's run.
    has_listened: bool,
    parting: Option<Parting>,
    /// The ticket that it has for this replica's seat.
    ticket: Option<u64>,
}

pub struct Runs {
    me: Slot,
    own: Run,
    /// The latest other run in this replica's seat that it heard of before it settled.
    forerunner: Run,
    pub stage: Stage,
    neighbours: BTreeMap<Slot, Neighbour>,
}

impl Runs {
    /// `last` is the number of the last run on this disk.
    pub fn new(me: Slot, id: RunId, last: u64) -> Self {
        let own = Run { id, number: last.saturating_add(1), ..Run::default() };
        Self { me, own, forerunner: Run::default(), stage: Stage::Looking, neighbours: BTreeMap::new() }
    }

    pub fn forerunner(&self) -> Run {
        self.forerunner
    }

    pub fn number(&self) -> u64 {
        self.own.number
    }

    /// No replica within reach may have heard of the forerunner. The disk then puts this run after it, or else the clock.
    pub fn begin_to_claim(&mut self, generation: Generation) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let number = now.max(self.forerunner.number.saturating_add(1)).max(self.own.number);
        (self.own, self.stage) = (Run { generation, number, ..self.own }, Stage::Claiming);
    }

    /// Ends the claim, unless a later run than `forerunner` has been heard of.
    pub fn settle(&mut self, forerunner: Run) -> bool {
        if self.forerunner == forerunner {
            self.stage = Stage::Settled;
        }
        self.stage == Stage::Settled
    }

    pub fn listens_to(&self, slot: Slot, id: RunId) -> bool {
        let known = self.neighbours.get(&slot).map(|it| it.run).filter(|run| *run != Run::default());
        known.is_none_or(|known| known.id == id)
    }

    /// Whether the sender of `theirs` listens to this run.
    pub fn is_named_in(&self, theirs: &Introduction) -> bool {
        theirs.known.iter().any(|(slot, run)| (*slot, run.id) == (self.me, self.own.id))
    }

    pub fn introduction(&mut self, to: Slot, members: u128) -> Introduction {
        let has_listened = self.neighbour(to).has_listened;
        let claim = match self.stage {
            Stage::Looking => Claim::NotYet,
            Stage::Claiming => Claim::Succeeds(self.forerunner),
            _ if has_listened => Claim::AsBefore,
            _ => Claim::Succeeds(self.own),
        };
        let known = self.neighbours.iter().map(|(slot, it)| (*slot, it.run));
        let known = known.filter(|(_, run)| *run != Run::default()).collect();
        Introduction { run: self.own, claim, known, ticket: self.parting(to, members).ticket() }
    }

    /// Returns the seats in which one run has thereby succeeded another.
    pub fn hear(&mut self, from: Slot, theirs: &Introduction) -> Vec<Slot> {
        let mut succeeded = Vec::new();
        for &(slot, run) in &theirs.known {
            if slot == self.me {
                self.hear_of_own_seat(run);
            } else if run > self.neighbour(slot).run && self.listen_to(slot, run, false) {
                succeeded.push(slot);
            }
        }
        let Neighbour { run: known, is_first_hand, .. } = *self.neighbour(from);
        let is_granted = match theirs.claim {
            Claim::NotYet => false,
            _ if known.id == theirs.run.id || known.generation < theirs.run.generation => true,
            Claim::Succeeds(forerunner) => known <= forerunner,
            // It has not heard what the other did, even if that is the earlier.
            Claim::AsBefore => !is_first_hand && known < theirs.run,
        };
        if is_granted {
            if self.listen_to(from, theirs.run.max(known), theirs.claim != Claim::AsBefore) {
                succeeded.push(from);
            }
            self.neighbour(from).is_first_hand = true;
        }
        let has_listened = is_granted && self.is_named_in(theirs);
        if has_listened || self.stage == Stage::Looking {
            self.neighbour(from).ticket = Some(theirs.ticket);
        }
        self.neighbour(from).has_listened |= has_listened;
        succeeded
    }

    fn hear_of_own_seat(&mut self, run: Run) {
        if self.stage < Stage::Settled && run.id != self.own.id && run > self.forerunner {
            self.forerunner = run;
            self.neighbours.values_mut().for_each(|it| it.has_listened = false);
            if self.stage == Stage::Claiming {
                self.begin_to_claim(self.own.generation);
            }
        }
    }

    /// Returns whether `run` succeeds another. The first that this replica hears of does so only if it `is_new`.
    fn listen_to(&mut self, slot: Slot, run: Run, is_new: bool) -> bool {
        let before = std::mem::replace(&mut self.neighbour(slot).run, run);
        if before.id == run.id {
            return false;
        }
        let neighbour = self.neighbour(slot);
        (neighbour.is_first_hand, neighbour.ticket) = (false, None);
        neighbour.parting.iter_mut().for_each(|it| it.pass_to(run.id));
        is_new || before != Run::default()
    }

    fn neighbour(&mut self, slot: Slot) -> &mut Neighbour {
        self.neighbours.entry(slot).or_default()
    }

    /// What this replica keeps for the seat of `slot`, among these `members`.
    pub fn parting(&mut self, slot: Slot, members: u128) -> &mut Parting {
        self.note_members(members);
        self.neighbour(slot).parting.get_or_insert_with(|| Parting::among(members))
    }

    /// Nothing that was kept among other members holds again, even if the seats pass back to those.
    pub fn note_members(&mut self, members: u128) {
        self.neighbours.values_mut().for_each(|it| _ = it.parting.take_if(|it| it.members != members));
    }

    /// The last ticket that this replica had from the one in `slot`.
    pub fn ticket_of(&self, slot: Slot) -> Option<(Slot, u64)> {
        Some((slot, self.neighbours.get(&slot)?.ticket?))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn claiming(slot: u16, id: u64) -> Runs {
        let mut runs = Runs::new(Slot(slot), RunId(id), 0);
        runs.begin_to_claim(Generation(1));
        runs
    }

    /// Returns whether `other` listens to `one`.
    fn meet(one: &mut Runs, other: &mut Runs) -> bool {
        other.hear(one.me, &one.introduction(other.me, 0));
        let reply = other.introduction(one.me, 0);
        one.hear(other.me, &reply);
        one.is_named_in(&reply)
    }

    fn settled(id: u64, others: &mut [Runs]) -> Runs {
        let mut runs = claiming(0, id);
        while !others.iter_mut().all(|other| meet(&mut runs, other)) {}
        assert!(runs.settle(runs.forerunner()));
        runs
    }

    fn peers(id: u64) -> [Runs; 2] {
        [claiming(1, id), claiming(2, id + 1)]
    }

    #[test]
    fn a_replica_that_was_away_hears_from_the_third_that_a_run_has_been_succeeded() {
        let mut peers = peers(10);
        let mut first = settled(1, &mut peers);
        let tickets = |away: &mut Runs| [0, 1].map(|slot| away.parting(Slot(slot), 0).ticket());
        let before = tickets(&mut peers[1]);
        settled(2, &mut peers[..1]);
        let [third, away] = &mut peers;
        meet(away, third);
        assert!(tickets(away)[0] != before[0] && tickets(away)[1] == before[1]);
        assert!(!meet(&mut first, away) && !away.listens_to(Slot(0), RunId(1)));
    }

    #[test]
    fn replicas_that_have_restarted_and_listened_to_an_original_do_not_go_back_to_its_copy() {
        let mut before = peers(10);
        let [mut original, mut copy] = [1, 2].map(|id| settled(id, &mut before));
        for peer in &mut peers(20) {
            assert!(meet(&mut original, peer));
            meet(peer, &mut copy);
            assert!(!meet(&mut copy, peer));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

        #[test]
        fn of_the_runs_that_have_settled_only_the_last_is_listened_to(steps in prop::collection::vec((0..3usize, 0..3usize), 0..60)) {
            let mut peers = peers(10);
            let mut rivals = [1, 2, 3].map(|id| (claiming(0, id), [None; 2]));
            let mut order = Vec::new();
            for (rival, peer) in steps {
                let (runs, granted) = &mut rivals[rival];
                if let Some(other) = peers.get_mut(peer) {
                    let forerunner = runs.forerunner();
                    granted[peer] = meet(runs, other).then_some(forerunner);
                } else {
                    let [one, other] = &mut peers;
                    meet(one, other);
                }
                if runs.stage == Stage::Claiming && granted[0] == granted[1] && granted[0].is_some_and(|it| runs.settle(it)) {
                    order.push(runs.own);
                }
                order.sort();
                for run in order.iter().rev().skip(1) {
                    prop_assert!(peers.iter().all(|peer| !peer.listens_to(Slot(0), run.id)));
                }
            }
        }
    }
}
