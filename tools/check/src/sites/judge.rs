//! Holds a history of two sites against P8. It is a pure function of that history.
//!
//! Each *chain* sends a step only once the one before was acknowledged. Step `2n - 1` writes row `n`, and step `2n` overwrites
//! it. So every state that a cluster really had shows the first so many steps of each chain, and nothing else.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Microseconds since 1970. All processes of a run share one clock.
pub type Time = i64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// `at` is when the step was first sent.
    Sent {
        chain: u32,
        step: u64,
        at: Time,
    },
    Acknowledged {
        chain: u32,
        step: u64,
        site: usize,
        sent: Time,
        at: Time,
    },
    Read {
        chain: u32,
        site: usize,
        began: Time,
        ended: Time,
        seen: Seen,
    },
    /// By `at`, the product had said that a site holds all that was acknowledged before `before`.
    Claimed {
        site: usize,
        at: Time,
        before: Time,
        by: String,
    },
    /// A site was a standby, or superseded, for all this time.
    Closed {
        site: usize,
        from: Time,
        until: Time,
    },
}

/// What one query showed of one chain.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub rows: u64,
    pub last_row: u64,
    pub first_not_overwritten: Option<u64>,
}

impl Seen {
    /// `None` unless it is the first so many.
    fn steps(self) -> Option<u64> {
        let is_whole =
            self.rows == self.last_row && self.first_not_overwritten.is_none_or(|row| row == self.last_row);
        is_whole.then(|| 2 * self.rows - u64::from(self.first_not_overwritten.is_some()))
    }
}

/// Rising counts of steps, each with the time from which it holds.
#[derive(Default)]
struct Stairs(Vec<(Time, u64)>);

impl Stairs {
    fn sorted(mut self) -> Self {
        self.0.sort_unstable();
        let mut highest = 0;
        self.0.retain(|&(_, steps)| {
            let is_higher = steps > highest;
            highest = highest.max(steps);
            is_higher
        });
        self
    }

    fn before(&self, time: Time) -> u64 {
        self.0[..self.0.partition_point(|it| it.0 < time)].last().map_or(0, |it| it.1)
    }
}

fn stairs<K: Ord>(
    events: &[Event],
    pick: impl Fn(&Event) -> Option<(K, Time, u64)>,
) -> impl Fn(K, Time) -> u64 {
    let mut all = BTreeMap::<K, Stairs>::new();
    events
        .iter()
        .filter_map(pick)
        .for_each(|(key, at, steps)| all.entry(key).or_default().0.push((at, steps)));
    let all: BTreeMap<_, _> = all.into_iter().map(|(key, stairs)| (key, stairs.sorted())).collect();
    move |key, time| all.get(&key).map_or(0, |stairs| stairs.before(time))
}

pub fn violations(events: &[Event]) -> Vec<String> {
    use Event::*;
    let sent =
        stairs(events, |it| if let Sent { chain, step, at } = *it { Some((chain, at, step)) } else { None });
    let acknowledged = stairs(events, |it| {
        if let Acknowledged { chain, step, at, .. } = *it { Some((chain, at, step)) } else { None }
    });
    let shown = stairs(events, |it| match *it {
        Acknowledged { chain, site, step, at, .. } => Some(((chain, site), at, step)),
        Read { chain, site, ended, seen, .. } => Some(((chain, site), ended, seen.steps()?)),
        _ => None,
    });
    let claimed = stairs(events, |it| {
        if let Claimed { site, at, before, .. } = *it { Some((site, at, before as u64)) } else { None }
    });
    let closures: Vec<_> = events.iter().filter(|it| matches!(it, Closed { .. })).collect();
    let is_closed = |own, first, last| {
        closures.iter().any(
            |it| matches!(**it, Closed { site, from, until } if site == own && from < first && last < until),
        )
    };
    let judge = |event: &Event| match *event {
        Read { chain, site, began, ended, seen } => {
            let (claim, Some(steps)) = (claimed(site, began) as Time, seen.steps()) else {
                // A primary reads each shard at its own moment, but shows all that it had before.
                let whole =
                    seen.first_not_overwritten.map_or(2 * seen.rows, |row| (2 * row - 1).min(2 * seen.rows));
                return (is_closed(site, began, ended)
                    || whole
                        < shown((chain, site), began)
                            .max(acknowledged(chain, claimed(site, began) as Time)))
                .then(|| {
                    "it shows a write without one that was acknowledged before that was sent".to_owned()
                });
            };
            let (earlier, promised) = (shown((chain, site), began), acknowledged(chain, claim));
            (steps > sent(chain, ended))
                .then(|| "it shows a write that had not been sent".to_owned())
                .or((steps < earlier).then(|| format!("this site had shown or acknowledged {earlier} steps")))
                .or((steps < promised)
                    .then(|| format!("this site was said to have all before {claim}: {promised} steps")))
        }
        Acknowledged { site, sent, at, .. } => {
            is_closed(site, sent, at).then(|| "this site was not the primary".to_owned())
        }
        _ => None,
    };
    events.iter().filter_map(|event| Some(format!("{event:?}: {}", judge(event)?))).collect()
}

#[test]
fn each_way_to_break_the_promise_is_found() {
    let step = |step| {
        let at = 10 * step as Time;
        [
            Event::Sent { chain: 1, step, at },
            Event::Acknowledged { chain: 1, step, site: 0, sent: at, at: at + 5 },
        ]
    };
    let read = |began, rows, last_row, first_not_overwritten| Event::Read {
        chain: 1,
        site: 1,
        began,
        ended: began + 1,
        seen: Seen { rows, last_row, first_not_overwritten },
    };
    let claim = |before| Event::Claimed { site: 1, at: 90, before, by: String::new() };
    let count = |more: &[Event]| {
        violations(&Vec::from_iter((1..=4).flat_map(step).chain(more.iter().cloned()))).len()
    };
    assert_eq!(count(&[read(50, 0, 0, None), claim(36), read(100, 2, 2, Some(2)), read(110, 2, 2, None)]), 0);
    let standby = Event::Closed { site: 1, from: 0, until: 200 };
    for broken in [
        vec![standby.clone(), read(100, 1, 2, None)],
        vec![standby, read(100, 2, 2, Some(1))],
        vec![claim(46), read(100, 1, 2, None)],
        vec![read(100, 3, 3, Some(3))],
        vec![read(100, 2, 2, None), read(110, 2, 2, Some(2))],
        vec![claim(46), read(100, 2, 2, Some(2))],
        vec![Event::Closed { site: 0, from: 39, until: 50 }],
    ] {
        assert_eq!(count(&broken), 1, "{broken:?}");
    }
}
