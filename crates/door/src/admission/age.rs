//! Telling live rows from backlog.
//!
//! Senders that come back after an outage send old rows as fast as they are taken, often beside their live ones and over the
//! same connection. So each body is judged by the time of one of its lines, against the freshest that its database has lately
//! been sent.
//!
//! A sender whose clock lags looks the same, and never catches up. So some of a database's old rows count as live too.

use std::time::Duration;

use tokio::time::Instant;

/// Rows are backlog if they are this much older than their database's freshest, whose senders' clocks may be this slow.
const BEHIND: Duration = Duration::from_secs(90);
const SLOWEST_CLOCK: Duration = Duration::from_secs(15 * 60);
const REMEMBERED: Duration = Duration::from_secs(30);
/// For so many fresh bytes one old byte counts as live, and up to the second number are saved up.
const FRESH_PER_OLD: isize = 8;
const MOST_EARNED: isize = 1 << 20;

/// In the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Live,
    Backlog,
}

#[derive(Default)]
pub(super) struct Ages {
    /// The age of one database's freshest rows, and when some came that were about as fresh.
    freshest: Option<(Duration, Instant)>,
    /// The old bytes that may still count as live.
    earned: isize,
}

impl Ages {
    pub fn judge(&mut self, age: Duration, bytes: usize, now: Instant) -> Class {
        let least = self.age(now).unwrap_or(SLOWEST_CLOCK).min(age);
        if age <= least + BEHIND {
            self.freshest = Some((least, now));
            self.earned = MOST_EARNED.min(self.earned + bytes as isize / FRESH_PER_OLD);
        } else if self.earned >= MOST_EARNED.min(bytes as isize) {
            self.earned -= bytes as isize;
        } else {
            return Class::Backlog;
        }
        Class::Live
    }

    /// Whether the database has lately been sent rows that were no backlog.
    pub fn is_live(&self, now: Instant) -> bool {
        self.age(now).is_some()
    }

    fn age(&self, now: Instant) -> Option<Duration> {
        self.freshest.filter(|&(_, at)| now - at < REMEMBERED).map(|(age, _)| age)
    }
}
