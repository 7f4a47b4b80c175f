//! Telling live rows from backlog.
//!
//! Senders that come back after an outage send old rows as fast as they are taken, often beside their live ones and over the
//! same connection. So each body is judged by the time of one of its lines, against the freshest that its database has lately
//! been sent.

use std::time::Duration;

use tokio::time::Instant;

/// Rows are backlog if they are this much older than their database's freshest, whose senders' clocks may be this slow.
const BEHIND: Duration = Duration::from_secs(90);
const SLOWEST_CLOCK: Duration = Duration::from_secs(15 * 60);
const REMEMBERED: Duration = Duration::from_secs(30);

/// In the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Live,
    Backlog,
}

/// The age of one database's freshest rows, and when some came that were about as fresh.
#[derive(Default)]
pub(super) struct Freshest(Option<(Duration, Instant)>);

impl Freshest {
    pub fn judge(&mut self, age: Duration, now: Instant) -> Class {
        let least = self.age(now).unwrap_or(SLOWEST_CLOCK).min(age);
        if age > least + BEHIND {
            return Class::Backlog;
        }
        self.0 = Some((least, now));
        Class::Live
    }

    /// Whether the database has lately been sent rows that were no backlog.
    pub fn is_live(&self, now: Instant) -> bool {
        self.age(now).is_some()
    }

    fn age(&self, now: Instant) -> Option<Duration> {
        self.0.filter(|&(_, at)| now - at < REMEMBERED).map(|(age, _)| age)
    }
}
