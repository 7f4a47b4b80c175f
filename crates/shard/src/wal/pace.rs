//! When to put the next WAL object.
//!
//! A put costs CPU in four processes on the bundled store and money on S3, whatever its size, so
//! writes should share one. Waiting only pays if somebody else is coming, though. The rules:
//!
//! - Puts begin at least the *linger* apart. So an idle node puts at once.
//! - If nobody wrote while the last put ran, its writers may be all there are, each waiting for its
//!   answer before it sends again. Once as many have come back, the linger is skipped.
//! - Whatever the above allow, puts stay within the budget, apart from a short burst.
//!   A write that was already held up elsewhere, by a catalog commit or a move, counts that time towards
//!   its wait, and may so bring a put forward by up to three quarters of an interval.
//! - Enough bytes are worth a put at any time.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Config, PutBudget};

/// No cloud store's standard class answers a put this fast, and any nearby store does now and then.
const NEARBY_PUT: Duration = Duration::from_millis(15);
/// How many slow puts in a row, from the start, mark a store as one that charges for them.
const PUTS_TO_JUDGE: u32 = 16;
/// How many puts a node that has been quiet may make ahead of its budget.
const BURST_PUTS: u32 = 32;
/// What is worth a put of its own. On S3 such puts cost half a cent for each gigabyte.
const FULL_BYTES: usize = 1 << 20;

/// The policy, as a state machine with no I/O.
#[derive(Debug)]
pub(crate) struct Pace {
    linger: Duration,
    budget: PutBudget,
    /// How many puts have been slow, or `None` once one was fast.
    slow_puts: Option<u32>,
    linger_until: Instant,
    /// When the puts so far will have been paid for.
    paid_until: Instant,
    /// How many requests the last put answered, if no other had arrived by then.
    regulars: Option<usize>,
}

impl Pace {
    pub fn new(config: &Config, now: Instant) -> Self {
        Self {
            linger: config.wal_linger,
            budget: config.wal_budget,
            slow_puts: Some(0),
            linger_until: now,
            paid_until: now,
            regulars: None,
        }
    }

    /// When to put a queue of this many requests and bytes, the oldest of which was sent at `began`.
    pub fn due(&self, now: Instant, requests: usize, bytes: usize, began: Instant) -> Instant {
        let price = self.price();
        if bytes >= FULL_BYTES {
            return now;
        }
        let all_back = self.regulars.is_some_and(|regulars| requests >= regulars);
        // A debt dies with the budget, should the store turn out to be nearby after all.
        let debt = self.paid_until.saturating_duration_since(now).min(price * (BURST_PUTS + 1));
        let after = |wait: Duration, interval: Duration| {
            (began + interval).clamp(now + wait.saturating_sub(interval * 3 / 4), now + wait)
        };
        let affordable = after(debt.saturating_sub(price * BURST_PUTS), price);
        let lingered = after(self.linger_until.saturating_duration_since(now), self.linger);
        if all_back { affordable } else { affordable.max(lingered) }
    }

    pub fn began(&mut self, now: Instant) {
        let price = self.price();
        self.linger_until = now + self.linger;
        // Full objects may overdraw the budget, and small ones after them must not wait for that.
        self.paid_until = (self.paid_until.max(now) + price).min(now + price * (BURST_PUTS + 1));
        self.regulars = None;
    }

    /// An object of `requests` is about to be acknowledged; `alone` if no other write is waiting.
    pub fn settled(&mut self, put_took: Duration, requests: usize, alone: bool) {
        self.slow_puts = self.slow_puts.filter(|_| put_took >= NEARBY_PUT).map(|n| n.saturating_add(1));
        self.regulars = alone.then_some(requests);
    }

    /// How much time the budget asks for each put.
    fn price(&self) -> Duration {
        let per_second = match self.budget {
            PutBudget::PerSecond(per_second) => per_second,
            PutBudget::Automatic if self.slow_puts >= Some(PUTS_TO_JUDGE) => PutBudget::METERED,
            PutBudget::Automatic | PutBudget::Unlimited => return Duration::ZERO,
        };
        // A client gives up after a few seconds, so a lower budget would only fail every write.
        Duration::from_secs_f64(1.0 / per_second.max(0.5))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_busy_node_lingers_but_not_for_writers_that_are_all_waiting() {
        let start = Instant::now();
        let mut pace = Pace::new(&Config::default(), start);
        assert_eq!(pace.due(start, 1, 100, start), start);
        pace.began(start);
        pace.settled(2 * MS, 3, false);
        let now = start + 3 * MS;
        assert_eq!(pace.due(now, 3, 100, now), start + 40 * MS);
        assert_eq!(pace.due(now, 3, 100, now - 13 * MS), start + 30 * MS);
        assert_eq!(pace.due(now, 3, FULL_BYTES, now), now);
        pace.settled(2 * MS, 3, true);
        assert_eq!(pace.due(now, 2, 100, now), start + 40 * MS);
        assert_eq!(pace.due(now, 3, 100, now), now);
    }

    #[test]
    fn time_lost_elsewhere_shortens_the_wait_by_three_quarters_at_most() {
        let now = Instant::now() + 1000 * MS;
        let mut pace = Pace::new(&Config { wal_budget: PutBudget::PerSecond(2.0), ..Config::default() }, now);
        (0..100).for_each(|_| pace.began(now));
        assert_eq!(pace.due(now, 1, 100, now), now + 500 * MS);
        assert_eq!(pace.due(now, 1, 100, now - 150 * MS), now + 350 * MS);
        assert_eq!(pace.due(now, 1, 100, now - 900 * MS), now + 125 * MS);
    }

    #[test]
    fn a_first_fast_put_cancels_the_debt() {
        let now = Instant::now();
        let mut pace = Pace::new(&Config::default(), now);
        for _ in 0..100 {
            pace.began(now);
            pace.settled(50 * MS, 1, true);
        }
        assert!(pace.due(now, 1, 100, now) > now + 500 * MS);
        pace.settled(MS, 1, true);
        assert_eq!(pace.due(now, 1, 100, now), now);
    }

    #[test]
    fn only_a_store_that_is_never_fast_gets_the_metered_budget() {
        let puts_in_1000_seconds = |first_put: Duration| {
            let start = Instant::now();
            let (mut pace, mut now, mut puts) = (Pace::new(&Config::default(), start), start, 0);
            while now < start + Duration::from_secs(1000) {
                now = pace.due(now, 1, 100, now);
                pace.began(now);
                now += 50 * MS;
                pace.settled(if puts == 0 { first_put } else { 50 * MS }, 1, true);
                puts += 1;
            }
            puts
        };
        assert!((1700..1760).contains(&puts_in_1000_seconds(50 * MS)));
        assert_eq!(puts_in_1000_seconds(3 * MS), 20_000);
    }
}
