//! How much a member can log, if it has once been given more. No I/O.
//!
//! A full link or disk shows in no core's time, but in slots that take far longer than the other loggers'. That sign is gone as
//! soon as the member has been relieved, and the load would be given back. So the points that choked it are remembered.

use crate::loads::Report;

/// Slots are slow if they take this many times as long as the usual logger's, and this many milliseconds more.
const SLOW: (u64, u64) = (2, 100);
/// A logger is slow too if so many thousandths of its verdicts report a queue, and under half as many of the usual one's.
const QUEUED: u64 = 200;
/// It must be so in this many rounds in a row.
const LASTING_ROUNDS: u32 = 2;
/// A member that is choked gets through a little more than it can carry with no queue.
const MARGIN: f64 = 0.8;
/// In each round without slow slots it is trusted with so much more. That doubles it in about six minutes.
const RECOVERY: f64 = 1.01;
/// One that logs this many times as much, and promptly, was slow for another reason.
const DISPROVED: f64 = 1.5;
/// A member that is slow with less than this share of the mean load is far from the store, and no relief would help it.
const LEAST_SHARE: f64 = 0.3;

fn points(report: &Report) -> f64 {
    report.shards.iter().map(|(_, load)| load.points_per_second as f64).sum()
}

/// The loggers that have answered one survey.
#[derive(Clone, Copy)]
pub(crate) struct Usual {
    /// The lower medians.
    slot_millis: u64,
    queued: u64,
    /// The mean, in a second.
    points: f64,
}

impl Usual {
    pub fn of<'a>(reports: impl Iterator<Item = &'a Report>) -> Self {
        let loggers = Vec::from_iter(reports.filter(|it| it.slot_millis.is_some()));
        let median = |of: fn(&Report) -> u64| {
            let mut all = Vec::from_iter(loggers.iter().copied().map(of));
            all.sort_unstable();
            all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        Self {
            slot_millis: median(|it| it.slot_millis.unwrap_or(0)),
            queued: median(|it| it.queued),
            points: loggers.iter().copied().map(points).sum::<f64>() / loggers.len().max(1) as f64,
        }
    }
}

#[derive(Default)]
pub(crate) struct Choke {
    /// Each in a second.
    points: f64,
    most_points: Option<f64>,
    slow_rounds: u32,
    /// In its last report. What it gets through is then less than its load, so it must not be taken for a light member.
    pub is_slow: bool,
}

impl Choke {
    /// A flush or a replay may be what makes its slots slow.
    pub fn excuse(&mut self) {
        self.slow_rounds = 0;
    }

    pub fn note(&mut self, report: &Report, usual: Usual, is_round: bool) {
        self.points = points(report);
        let is_slow = report.slot_millis.is_some_and(|it| it > SLOW.0 * usual.slot_millis + SLOW.1)
            || report.queued >= QUEUED && usual.queued < QUEUED / 2;
        self.is_slow = is_slow;
        self.most_points.take_if(|most| !is_slow && self.points > DISPROVED * *most);
        if !is_round {
            return;
        }
        self.slow_rounds = if is_slow { self.slow_rounds.saturating_add(1) } else { 0 };
        self.most_points = match self.most_points {
            _ if self.slow_rounds >= LASTING_ROUNDS => {
                Some((MARGIN * self.points).max(LEAST_SHARE * usual.points).max(1.0))
            }
            most => most.map(|most| most * RECOVERY),
        };
    }

    /// Its load, over what it is known to be able to log.
    pub fn share(&self) -> f64 {
        self.most_points.map_or(0.0, |most| self.points / most)
    }
}
