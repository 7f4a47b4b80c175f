//! P8, for a restore to a past time.

use super::Breaches;
use crate::event::{Chain, Promise, Time};

const SECOND: Time = 1_000_000;

/// `is_calm` says that nothing had been going wrong around `at`, so that the state must be within a second of that.
pub(super) fn check(at: Time, chains: &[Chain], is_calm: bool, breaches: &mut Breaches) {
    let last_sent = chains.iter().filter_map(|it| it.last_sent).max();
    let missed = chains.iter().filter_map(|it| it.acknowledged).min();
    let fault = match () {
        () if chains.iter().any(|it| it.rows != it.first_missing) => {
            "has a line twice, or without the one before it"
        }
        () if missed.zip(last_sent).is_some_and(|(missed, sent)| missed < sent) => {
            "has a line, and lacks one that was acknowledged before that was sent"
        }
        () if is_calm && missed.is_some_and(|missed| missed + SECOND < at) => "is over a second too early",
        () if is_calm && last_sent.is_some_and(|sent| sent > at + SECOND) => "is over a second too late",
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
    let breaches = |at, chains: &[Chain], is_calm| {
        let mut breaches = Breaches::new();
        check(at, chains, is_calm, &mut breaches);
        breaches.len()
    };
    let sound = [chain(5, 2 * SECOND, 2 * SECOND + 20), chain(5, 2 * SECOND + 10, 2 * SECOND + 30)];
    assert_eq!([0, 2, 4].map(|at| breaches(at * SECOND, &sound, true)), [1, 0, 1]);
    assert_eq!(breaches(4 * SECOND, &sound, false), 0);
    assert_eq!(breaches(0, &[chain(6, 10, 20)], false), 1);
    assert_eq!(breaches(0, &[chain(5, 10, 20), chain(5, 21, 30)], false), 1);
}
