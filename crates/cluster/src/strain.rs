//! How full a member is, from its reports. No I/O.
//!
//! Time on a core is load, and is believed within seconds. Waiting for a core is not: it comes with every stall, and moving
//! shards then only deepens that. It counts only once it has lasted, and only as far as it leaves the event loop no rest.
//! Time that a virtual machine's host takes comes and goes too. Once it has lasted, it counts as the load's own.
//! A member can also be full with idle cores, if its link is (`choke`).

use std::collections::VecDeque;

use tokio::time::Instant;

use crate::choke::{Choke, Usual};
use crate::falls::REMEMBERED;
use crate::loads::Report;

/// A member is full when its requests take this share of its cores. Flushes and merges need the rest.
pub(crate) const FULL: f64 = 0.7;
/// An event loop keeps all tasks until it is four fifths busy, however many cores are idle. So its share counts for less.
const LOOP_WEIGHT: f64 = 0.8;
/// A member is pressed while its threads, or its event loop, run or wait for this share of their time.
const PRESSED: f64 = 0.6;
/// A member is starved while its host takes this share of its cores' time.
const STARVED: f64 = 0.25;
/// What has held for this many rounds is no stall.
const LASTING_ROUNDS: usize = 3;

/// The time that a member has spent on its cores in the last seconds, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Running {
    /// Of all the cores that its requests can use. Flushes, merges and large scans are left out.
    pub tasks: u64,
    pub event_loop: u64,
    /// What the machine's host has taken of all its cores.
    pub stolen: u64,
}

fn share(thousandths: u64) -> f64 {
    (thousandths as f64 / 1e3).min(1.0)
}

impl Running {
    fn strain(self) -> f64 {
        share(self.tasks).max(LOOP_WEIGHT * share(self.event_loop))
    }

    /// The shares of the time that the host has left.
    fn unstolen(self) -> Self {
        let grown = |time: u64| time.min(1000) * 1000 / 1000_u64.saturating_sub(self.stolen).max(1);
        Self { tasks: grown(self.tasks), event_loop: grown(self.event_loop), stolen: 0 }
    }

    pub fn is_full(self) -> bool {
        self.strain() >= FULL
    }
}

/// What one round has found.
#[derive(Clone, Copy)]
struct Round {
    /// Of the time that the host has left.
    running: Running,
    /// The share that the event loop has used of the time in which it could get a core.
    crowded: f64,
    is_pressed: bool,
    is_troubled: bool,
    stolen: f64,
}

impl Round {
    fn of(report: Option<&Report>) -> Self {
        let Some(report) = report else {
            return Self {
                running: Running::default(),
                crowded: 1.0,
                is_pressed: true,
                is_troubled: true,
                stolen: 0.0,
            };
        };
        let asked = share(report.loop_pressure.unwrap_or(0));
        // Release 0.8.1 does not tell running from waiting.
        let crowded = report.running.map_or(asked, |it| {
            let waited = (asked - share(it.event_loop)).max(0.0);
            share(it.unstolen().event_loop) / (1.0 - waited).max(f64::EPSILON)
        });
        Self {
            running: report.running.unwrap_or_default().unstolen(),
            crowded,
            is_pressed: asked.max(share(report.pressure.unwrap_or(0))) > PRESSED,
            is_troubled: false,
            stolen: report.running.map_or(0.0, |it| share(it.stolen)),
        }
    }
}

/// One member's last reports.
#[derive(Default)]
pub(crate) struct Strain {
    running: Option<Running>,
    /// The newest first.
    rounds: VecDeque<Round>,
    pub choke: Choke,
    /// `None` once it has missed a round.
    pub heard_at: Option<Instant>,
    /// When it last failed to catch up with shards that it was to get, if that was lately.
    pub lagged_at: Option<Instant>,
}

impl Strain {
    /// `None` is no answer in time.
    pub fn note(&mut self, report: Option<&Report>, usual: Usual, at: Instant, is_round: bool) {
        report.inspect(|report| self.choke.note(report, usual, is_round));
        if is_round || report.is_some() {
            self.running = report.and_then(|it| it.running);
            self.heard_at = report.map(|_| at);
        }
        if is_round {
            self.rounds.truncate(LASTING_ROUNDS - 1);
            self.rounds.push_front(Round::of(report));
            self.rounds[0].is_troubled |= self.is_troubled();
        }
        self.lagged_at.take_if(|then| at >= *then + REMEMBERED);
    }

    /// The least in each of so many rounds.
    fn kept(&self, rounds: usize, of: impl Fn(&Round) -> f64) -> f64 {
        (0..rounds).map(|back| self.rounds.get(back).map_or(0.0, &of)).fold(1.0, f64::min)
    }

    /// From 0 to 1.
    pub fn level(&self) -> f64 {
        let now = self.running.unwrap_or_default();
        now.strain()
            .max(LOOP_WEIGHT * self.kept(LASTING_ROUNDS, |it| it.crowded))
            .max(self.kept(LASTING_ROUNDS, |it| it.running.strain()).min(now.unstolen().strain()))
            .max((FULL * self.choke.share()).min(1.0))
    }

    pub fn is_full(&self) -> bool {
        self.level() >= FULL
    }

    /// Whether more work would only wait there.
    pub fn is_troubled(&self) -> bool {
        self.is_full() || self.choke.is_slow
    }

    pub fn has_long_been_troubled(&self) -> bool {
        self.kept(LASTING_ROUNDS, |it| u8::from(it.is_troubled).into()) > 0.0
    }

    pub fn is_starved(&self) -> bool {
        self.running.is_some_and(|it| share(it.stolen) >= STARVED)
    }

    pub fn has_long_starved(&self) -> bool {
        self.kept(LASTING_ROUNDS, |it| it.stolen) >= STARVED
    }

    pub fn is_choked(&self) -> bool {
        self.choke.share() >= 1.0
    }

    /// Whether it is known to be able to take twice its load.
    pub fn has_headroom(&self) -> bool {
        self.running.is_some() && self.level() < FULL / 2.0
    }

    /// How much of a home it has filled for a while. New homes start cold, so a few seconds are no reason for them.
    pub fn filled(&self) -> f64 {
        self.kept(2, |it| share(it.running.tasks.max(it.running.event_loop)))
            .max(self.kept(LASTING_ROUNDS, |it| it.crowded))
    }

    pub fn is_pressed(&self) -> bool {
        self.rounds.front().is_some_and(|it| it.is_pressed)
    }

    /// Whether it has lately begun to wait for its cores or to answer late, which may pass by itself.
    pub fn is_stalled(&self) -> bool {
        self.is_pressed() && self.kept(LASTING_ROUNDS, |it| u8::from(it.is_pressed).into()) == 0.0
    }
}
