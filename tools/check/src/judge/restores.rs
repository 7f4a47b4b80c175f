//! P8: what a restore to a past time must show, and when it or an undelete may fail.

use std::ops::Range;

use super::Breaches;
use crate::event::{Chain, Promise, Rewind, Time, View};
use crate::history::clock;

const SECOND: Time = 1_000_000;
/// How far the effects of a fault or a raise may reach into the cuts beside it.
const MARGIN: Time = 2 * SECOND;
/// What a binary says of an entry or an anchor above its level.
pub(super) const TOO_NEW: &str = "but this binary supports level";
pub(super) const UNKNOWN_STATE: &str = "the state at that time is not known";

/// Stretches of time, of which the last may not have ended.
#[derive(Default)]
pub(super) struct Periods(Vec<Range<Time>>);

impl Periods {
    pub fn set(&mut self, now: Time, lasts: bool) {
        match self.0.last_mut().filter(|it| it.end == Time::MAX) {
            None if lasts => self.0.push(now.saturating_sub(MARGIN)..Time::MAX),
            Some(open) if !lasts => open.end = now + MARGIN,
            _ => {}
        }
    }

    pub fn contain(&self, time: Time) -> bool {
        self.0.iter().any(|it| it.contains(&time))
    }

    fn outlast(&self, time: Time) -> bool {
        self.0.last().is_some_and(|it| time < it.end)
    }
}

#[derive(Default)]
pub(super) struct Past {
    pub faults: Periods,
    pub wrong_clocks: Periods,
    /// A restore's time is by the cluster's clocks.
    pub all_clocks_wrong: Periods,
    pub stopped_store: Periods,
    /// A full store may give up all that came before.
    pub full_disks: Periods,
    /// While the level was above that at which the cluster began.
    raised: Periods,
    first_level: Option<u64>,
    newest_view: u64,
}

impl Past {
    pub fn viewed(&mut self, now: Time, view: &View) {
        if view.sequence >= self.newest_view {
            self.newest_view = view.sequence;
            self.raised
                .set(now, view.committed_level > *self.first_level.get_or_insert(view.committed_level));
        }
    }

    /// Whether a restore to `at` must be within a second of that by the checker's clock, even if there was a fault.
    pub fn is_dated_truly(&self, at: Time) -> bool {
        !self.wrong_clocks.contain(at)
    }

    /// That is `at`, unless the store was stopped then. No cut has the last second's writes before that.
    pub fn last_chance_to_cut(&self, at: Time) -> Time {
        let mut outages = self.stopped_store.0.iter().map(|it| it.start + MARGIN..it.end - MARGIN);
        outages.find(|it| it.contains(&at)).map_or(at, |it| it.start)
    }

    /// Judges a request that went to a ready node of a calm cluster and needed the past of time `at`.
    pub fn failed(&self, rewind: Rewind, at: Time, status: Option<u16>, text: &str, breaches: &mut Breaches) {
        let is_refusal = status.is_some_and(|it| it < 500);
        let may_be_gone = self.full_disks.outlast(at) || self.wrong_clocks.outlast(at);
        let may_be_unknown = rewind == Rewind::Restore
            && status == Some(409)
            && text.contains(UNKNOWN_STATE)
            && self.faults.contain(at);
        // The earlier release cannot replay the catalog of a time at which the level was above its own.
        let is_above_binary = text.contains(TOO_NEW) && self.raised.contain(at);
        if !(is_refusal && (may_be_gone || may_be_unknown || is_above_binary)) {
            let what =
                format!("{rewind:?} to {} failed with {status:?} while all was calm: {text}", clock(at));
            breaches.push((Promise::P8, what));
        }
    }
}

/// With `is_timed`, the state must also be within a second of some time from `due` to `at`.
pub(super) fn check([due, at]: [Time; 2], chains: &[Chain], is_timed: bool, breaches: &mut Breaches) {
    let last_sent = chains.iter().filter_map(|it| it.last_sent).max();
    let missed = chains.iter().filter_map(|it| it.acknowledged).min();
    let fault = match () {
        () if chains.iter().any(|it| it.rows != it.first_missing) => {
            "has a line twice, or without the one before it"
        }
        () if missed.zip(last_sent).is_some_and(|(missed, sent)| missed < sent) => {
            "has a line, and lacks one that was acknowledged before that was sent"
        }
        () if is_timed && missed.is_some_and(|missed| missed + SECOND < due) => "is over a second too early",
        () if is_timed && last_sent.is_some_and(|sent| sent > at + SECOND) => "is over a second too late",
        () => return,
    };
    breaches.push((Promise::P8, format!("the restore to {at} {fault}: {chains:?}")));
}

#[test]
fn a_restore_is_a_prefix_of_each_chain_and_of_all_together_and_in_time() {
    let chain = |rows, sent, acknowledged| Chain {
        rows,
        first_missing: 5,
        last_sent: Some(sent),
        acknowledged: Some(acknowledged),
    };
    let breaches = |at, chains: &[Chain], is_timed| {
        let mut breaches = Breaches::new();
        check([at; 2], chains, is_timed, &mut breaches);
        breaches.len()
    };
    let sound = [chain(5, 2 * SECOND, 2 * SECOND + 20), chain(5, 2 * SECOND + 10, 2 * SECOND + 30)];
    assert_eq!([0, 2, 4].map(|at| breaches(at * SECOND, &sound, true)), [1, 0, 1]);
    assert_eq!(breaches(4 * SECOND, &sound, false), 0);
    assert_eq!(breaches(0, &[chain(6, 10, 20)], false), 1);
    assert_eq!(breaches(0, &[chain(5, 10, 20), chain(5, 21, 30)], false), 1);
}

#[test]
fn only_a_restore_to_within_an_outage_of_the_store_may_be_of_its_beginning() {
    let mut past = Past::default();
    past.stopped_store.set(10 * SECOND, true);
    past.stopped_store.set(20 * SECOND, false);
    assert_eq!([9, 15, 20].map(|at| past.last_chance_to_cut(at * SECOND) / SECOND), [9, 10, 20]);
}
