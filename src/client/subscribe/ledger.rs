//! The messages of QoS 1 that have come, by which one that comes again is known, and one that never came is missed.
//!
//! On a new connection the broker sends again, in their order and under their numbers, all whose acknowledgements it lacks.
//! Only the start of that is passed over: once one message is saved again, so are all after it, which may correct it.

use std::collections::VecDeque;

/// The messages that the broker may send ahead of their acknowledgements, all of which can be lost. So this many acknowledged
/// ones are remembered. The rest of the 65,535 numbers keeps a new message from passing for one.
pub const WINDOW: u16 = 65_000;
/// A broker that has counted on so many times is taken to skip a number only for a message that it drops.
const TELLING_STEPS: u64 = 2;

#[derive(Default)]
pub struct Ledger {
    /// Each one's number, and a hash of its topic and payload.
    entries: VecDeque<(u16, u64)>,
    /// So many of the first have been acknowledged, though the broker may not have heard it.
    acknowledged: usize,
    /// So many have come on this connection, or are done with. `None` until the first has.
    come: Option<usize>,
    steps: u64,
    /// The broker takes the lowest number that is free, so that of an acknowledged message tells nothing.
    reuses_numbers: bool,
}

#[derive(Debug, PartialEq)]
pub enum Arrival {
    New,
    /// The broker has dropped some before it.
    AfterLoss,
    Again,
}

impl Ledger {
    /// A connection has begun, on which the broker has kept the session.
    pub fn resume(&mut self) {
        self.come = None;
    }

    pub fn enter(&mut self, number: u16, hash: u64, is_duplicate: bool) -> Arrival {
        let is_at = |at: &usize| is_duplicate && self.entries.get(*at) == Some(&(number, hash));
        let last = self.come.unwrap_or(self.entries.len()).checked_sub(1).map(|at| self.entries[at].0);
        match self.come {
            None => {
                let first = if self.reuses_numbers { self.acknowledged } else { 0 };
                let found = (first..=self.acknowledged).rfind(is_at);
                self.entries.drain(..found.unwrap_or(self.entries.len()));
                (self.acknowledged, self.come) = (0, Some(1));
                if found.is_some() {
                    return Arrival::Again;
                }
            }
            Some(come) => {
                self.come = Some(come + 1);
                if is_at(&come) {
                    return Arrival::Again;
                }
                self.entries.truncate(come);
            }
        }
        self.entries.push_back((number, hash));
        match last {
            Some(last) if number == last % u16::MAX + 1 => self.steps += 1,
            Some(_) if number == 1 => self.reuses_numbers = true,
            Some(_) if !self.reuses_numbers && self.steps >= TELLING_STEPS => return Arrival::AfterLoss,
            _ => {}
        }
        Arrival::New
    }

    /// Notes that the next of this connection's messages is being acknowledged.
    pub fn acknowledge(&mut self) {
        if self.acknowledged < WINDOW.into() {
            self.acknowledged += 1;
        } else {
            self.entries.pop_front();
            self.come = self.come.map(|it| it - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Arrival::*;
    use super::*;

    fn after(numbers: &[u16], acknowledged: usize) -> Ledger {
        let mut ledger = Ledger::default();
        numbers.iter().for_each(|&number| assert_eq!(ledger.enter(number, 0, false), New));
        (0..acknowledged).for_each(|_| ledger.acknowledge());
        ledger.resume();
        ledger
    }

    #[test]
    fn only_the_start_of_what_comes_again_is_passed_over() {
        let ledger = &mut after(&[1, 2, 3, 4], 2);
        assert_eq!([2, 3].map(|number| ledger.enter(number, 0, true)), [Again, Again]);
        ledger.resume();
        assert_eq!([2, 3, 4, 5].map(|number| ledger.enter(number, 0, true)), [Again, Again, Again, New]);
        let ledger = &mut after(&[2, 3, 4], 0);
        assert!([1, 2, 3, 4].iter().all(|&number| ledger.enter(number, 0, true) == New));
        assert_ne!(after(&[1], 0).enter(1, 9, true), Again);
        assert_ne!(after(&[1], 0).enter(1, 0, false), Again);
    }

    #[test]
    fn a_number_that_is_used_anew_is_no_repeat_and_no_loss() {
        assert_eq!(after(&[1, 2, 3, 1, 2], 5).enter(1, 0, true), New);
        let all = Vec::from_iter((1..=u16::MAX).cycle().take(100_000));
        assert_eq!(after(&all, all.len()).enter(all[all.len() - 1] + 1, 0, true), New);
        assert_eq!(after(&[1, 2, 3], 3).enter(260, 0, false), AfterLoss);
    }
}
