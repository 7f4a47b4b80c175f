//! How full a member is, from its reports. No I/O.
//!
//! It is full when its event loops get no sleep, whether they run or wait for a core, or when they have used up its quota.
//! Time that a virtual machine's host takes comes and goes. Once it has lasted, it counts as the load's own.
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
/// A member is starved while its host takes this share of its cores' time, and crawls at less than this share of the usual pace.
const STARVED: f64 = 0.25;
/// What has held for this many rounds is no stall.
const LASTING_ROUNDS: usize = 3;

/// What a member has done with its time in the last seconds, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Running {
    /// Of all the cores that its requests can use. Flushes, merges and large scans are left out.
    pub tasks: u64,
    pub event_loop: u64,
    /// What the machine's host has taken of all its cores.
    pub stolen: u64,
    /// In which the event loop has not slept. Both this and `cores` are 0 from a member that is not asked for them.
    pub awake: u64,
    pub cores: u64,
}

fn share(thousandths: u64) -> f64 {
    (thousandths as f64 / 1e3).min(1.0)
}

impl Running {
    fn strain(self) -> f64 {
        share(self.tasks).max(LOOP_WEIGHT * share(self.event_loop.max(self.awake)))
    }

    /// The shares of the time that the host has left.
    fn unstolen(self) -> Self {
        let grown = |time: u64| time.min(1000) * 1000 / 1000_u64.saturating_sub(self.stolen).max(1);
        let [tasks, event_loop, awake] = [self.tasks, self.event_loop, self.awake].map(grown);
        Self { tasks, event_loop, awake, stolen: 0, ..self }
    }

    pub fn is_full(self) -> bool {
        self.strain() >= FULL
    }

    /// How much of one core its event loop gets when it wants one.
    pub fn pace(self) -> Option<f64> {
        let granted = (self.event_loop + 1) as f64 / (self.awake + 1) as f64 * (1.0 - share(self.stolen));
        (self.cores > 0).then(|| granted.min(share(self.cores)))
    }
}

/// What one round has found.
#[derive(Clone, Copy)]
struct Round {
    /// Of the time that the host has left.
    running: Running,
    /// The share of the time since the last round in which the event loop has not slept. A member that is silent had none.
    awake: f64,
    stolen: f64,
    is_troubled: bool,
}

/// One member's last reports.
#[derive(Default)]
pub(crate) struct Strain {
    running: Option<Running>,
    /// The newest first.
    rounds: VecDeque<Round>,
    pub choke: Choke,
    /// Its machine gives it so little that no share of the load is small enough: every request waits for its slowest piece.
    pub crawls: bool,
    /// `None` once it has missed a round.
    pub heard_at: Option<Instant>,
    /// It has not answered since it missed a round or was sidelined.
    is_silent: bool,
    /// When it last failed to catch up with shards that it was to get, if that was lately.
    pub lagged_at: Option<Instant>,
}

impl Strain {
    /// `None` is no answer in time.
    pub fn note(&mut self, report: Option<&Report>, usual: Usual, at: Instant, is_round: bool) {
        report.inspect(|report| self.choke.note(report, usual, is_round));
        if is_round || report.is_some() {
            self.running = report.and_then(|it| it.running);
            (self.heard_at, self.is_silent) = (report.map(|_| at), report.is_none());
        }
        let running = self.running.unwrap_or_default();
        if is_round {
            self.rounds.truncate(LASTING_ROUNDS - 1);
            self.rounds.push_front(Round {
                running: running.unstolen(),
                awake: report.map_or(1.0, |it| share(it.loop_pressure.unwrap_or(0))),
                stolen: share(running.stolen),
                is_troubled: false,
            });
            self.rounds[0].is_troubled = self.is_troubled();
        }
        self.lagged_at.take_if(|then| at >= *then + REMEMBERED);
    }

    /// It is not surveyed meanwhile, and may come back in any state.
    pub fn note_sidelined(&mut self) {
        self.rounds.clear();
        (self.running, self.heard_at, self.is_silent) = (None, None, true);
    }

    pub fn cores(&self) -> Option<f64> {
        self.running.filter(|it| it.cores > 0).map(|it| it.cores as f64 / 1e3)
    }

    pub fn pace(&self) -> Option<f64> {
        self.running?.pace()
    }

    /// A loop that mostly sleeps shows little of what it could get, so only a quota counts against it.
    pub fn compare_pace(&mut self, usual: f64) {
        let pace = if self.running.is_some_and(Running::is_full) { self.pace() } else { self.cores() };
        self.crawls = pace.map_or(self.crawls, |it| it < STARVED * usual);
    }

    /// The least in each of so many rounds.
    fn kept(&self, rounds: usize, of: impl Fn(&Round) -> f64) -> f64 {
        (0..rounds).map(|back| self.rounds.get(back).map_or(0.0, &of)).fold(1.0, f64::min)
    }

    /// Earlier releases tell of their sleep only in rounds, and a member that is silent not at all.
    fn sleeplessness(&self) -> f64 {
        LOOP_WEIGHT * self.kept(LASTING_ROUNDS, |it| it.awake)
    }

    /// From 0 to 1.
    pub fn level(&self) -> f64 {
        let now = self.running.unwrap_or_default();
        now.strain()
            .max(self.sleeplessness())
            .max(self.kept(LASTING_ROUNDS, |it| it.running.strain()).min(now.unstolen().strain()))
            .max((FULL * self.choke.share()).min(1.0))
    }

    pub fn is_full(&self) -> bool {
        self.level() >= FULL
    }

    /// Whether more work would only wait there.
    pub fn is_troubled(&self) -> bool {
        self.is_full() || self.choke.is_slow || self.crawls || self.is_silent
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
        match self.sleeplessness() {
            FULL.. => 1.0,
            _ => self.kept(2, |it| share(it.running.tasks.max(it.running.event_loop))),
        }
    }
}
