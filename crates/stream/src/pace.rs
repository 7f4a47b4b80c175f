//! When to put the next object of a log.
//!
//! A put costs CPU in four processes on the bundled store and money on S3, whatever its size, so
//! writes should share one. Waiting only pays if somebody else is coming, though. The rules:
//!
//! - Puts begin at least the *linger* apart. So an idle log puts at once.
//! - Where requests come less than the linger apart, the first of a put waits that long, since it can expect company. None
//!   waits longer than it might have anyway.
//! - If nobody wrote while the last put ran, its writers may be all there are, each waiting for its
//!   answer before it sends again. Once as many have come back, the linger is skipped.
//! - Whatever the above allow, puts stay within the budget, apart from a short burst.
//!   A write that was already held up elsewhere, by a catalog commit or a move, counts that time towards
//!   its wait, and may so bring a put forward by up to three quarters of an interval.
//! - A bulk load, whose requests each take many times the linger anyway, lingers eight times as long, within a bound.
//! - Enough bytes are worth a put at any time.

use std::time::Duration;

use tokio::time::Instant;

use crate::PutBudget;

/// How many puts a log that has been quiet may make ahead of its budget.
const BURST_PUTS: u32 = 32;
/// What is worth a put of its own on a store that does not charge for it.
const FULL_BYTES: usize = 1 << 20;
/// What a bulk load waits beyond the linger, at most. It then makes a quarter of the puts, and takes a fifth less CPU.
const MAX_BULK_WAIT: Duration = Duration::from_millis(35);
/// A silence of so many lingers ends a busy time.
const LONGEST_GAP: u32 = 4;

/// The settings of a [`Pace`].
#[derive(Clone, Copy, Debug)]
pub struct Pacing {
    pub linger: Duration,
    pub budget: PutBudget,
    /// On a store that charges by the request: the automatic budget, and the bytes that are worth a put of their own.
    pub billed_puts: f64,
    pub billed_full_bytes: usize,
}

/// The policy, as a state machine with no I/O.
#[derive(Debug)]
pub struct Pace {
    /// Its owner keeps this up to date, and likewise whether the store charges by the request.
    pub pacing: Pacing,
    pub is_billed: bool,
    /// And whether every recent and waiting request is large.
    pub is_bulk: bool,
    last_began: Instant,
    linger_until: Instant,
    /// A moving average of the time from the start of a put to the next request.
    usual_gap: Duration,
    /// When the puts so far will have been paid for.
    paid_until: Instant,
    /// How many requests the last put answered, if no other had arrived by then.
    regulars: Option<usize>,
}

impl Pace {
    pub fn new(pacing: Pacing, now: Instant) -> Self {
        Self {
            pacing,
            is_billed: false,
            is_bulk: false,
            last_began: now,
            linger_until: now,
            usual_gap: pacing.linger * LONGEST_GAP,
            paid_until: now,
            regulars: None,
        }
    }

    /// When to put a queue of this many requests and bytes, the oldest of which was sent at `began`.
    pub fn due(&self, now: Instant, requests: usize, bytes: usize, began: Instant) -> Instant {
        let price = self.price();
        if bytes >= if self.is_billed { self.pacing.billed_full_bytes } else { FULL_BYTES } {
            return now;
        }
        let all_back = self.regulars.is_some_and(|regulars| requests >= regulars);
        // A debt dies with the budget, should the store turn out to be nearby after all.
        let debt = self.paid_until.saturating_duration_since(now).min(price * (BURST_PUTS + 1));
        let after = |wait: Duration, interval: Duration| {
            (began + interval).clamp(now + wait.saturating_sub(interval * 3 / 4), now + wait)
        };
        let affordable = after(debt.saturating_sub(price * BURST_PUTS), price);
        let lingered = match self.is_bulk {
            true => self.linger_until + MAX_BULK_WAIT.min(self.pacing.linger * 7),
            false => after(self.linger_until.saturating_duration_since(now), self.pacing.linger),
        };
        let linger = self.pacing.linger;
        let is_busy = self.usual_gap < linger && began < self.last_began + linger * LONGEST_GAP;
        let gathered = if is_busy { lingered.max(began + linger) } else { lingered };
        if all_back { affordable } else { affordable.max(gathered) }
    }

    /// The oldest request of the put came at `arrived`.
    pub fn began(&mut self, now: Instant, arrived: Instant) {
        let price = self.price();
        let gap = arrived.saturating_duration_since(self.last_began).min(self.pacing.linger * LONGEST_GAP);
        self.usual_gap = (self.usual_gap * 15 + gap) / 16;
        (self.last_began, self.linger_until) = (now, now + self.pacing.linger);
        // Full objects may overdraw the budget, and small ones after them must not wait for that.
        self.paid_until = (self.paid_until.max(now) + price).min(now + price * (BURST_PUTS + 1));
        self.regulars = None;
    }

    /// An object of `requests` is about to be acknowledged; `alone` if no other write is waiting.
    pub fn settled(&mut self, requests: usize, alone: bool) {
        self.regulars = alone.then_some(requests);
    }

    /// How much time the budget asks for each put.
    fn price(&self) -> Duration {
        let per_second = match self.pacing.budget {
            PutBudget::PerSecond(per_second) => per_second,
            PutBudget::Automatic if self.is_billed => self.pacing.billed_puts,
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

    fn pace(budget: PutBudget, is_billed: bool, now: Instant) -> Pace {
        let pacing = Pacing { linger: 40 * MS, budget, billed_puts: 1.7, billed_full_bytes: 4 * FULL_BYTES };
        Pace { is_billed, ..Pace::new(pacing, now) }
    }

    #[test]
    fn a_busy_log_lingers_but_not_for_writers_that_are_all_waiting() {
        let start = Instant::now();
        let mut pace = pace(PutBudget::Automatic, false, start);
        assert_eq!(pace.due(start, 1, 100, start), start);
        pace.began(start, start);
        pace.settled(3, false);
        let now = start + 3 * MS;
        assert_eq!(pace.due(now, 3, 100, now), start + 40 * MS);
        assert_eq!(pace.due(now, 3, 100, now - 13 * MS), start + 30 * MS);
        assert_eq!(pace.due(now, 3, FULL_BYTES, now), now);
        pace.is_bulk = true;
        assert_eq!(pace.due(now, 3, 100, now - 13 * MS), start + 75 * MS);
        assert_eq!(pace.due(now, 3, FULL_BYTES, now), now);
        pace.settled(3, true);
        assert_eq!(pace.due(now, 3, 100, now), now);
        pace.is_bulk = false;
        assert_eq!(pace.due(now, 2, 100, now), start + 40 * MS);
        assert_eq!(pace.due(now, 3, 100, now), now);
    }

    #[test]
    fn time_lost_elsewhere_shortens_the_wait_by_three_quarters_at_most() {
        let now = Instant::now() + 1000 * MS;
        let mut pace = pace(PutBudget::PerSecond(2.0), false, now);
        (0..100).for_each(|_| pace.began(now, now));
        assert_eq!(pace.due(now, 1, 100, now), now + 500 * MS);
        assert_eq!(pace.due(now, 1, 100, now - 150 * MS), now + 350 * MS);
        assert_eq!(pace.due(now, 1, 100, now - 900 * MS), now + 125 * MS);
    }

    /// The number of puts, and the mean and longest wait, for 10,000 requests that come at random. A put takes two fifths of
    /// the linger.
    fn under_random_traffic(per_linger: f64) -> (u32, Duration, Duration) {
        let (env, mut at) = (windlass_base::Env::seeded(1), Instant::now());
        let mut pace = pace(PutBudget::Automatic, false, at);
        let arrivals = Vec::from_iter((0..10_000).map(|_| {
            at += (40 * MS).mul_f64(-(env.random() as f64 / u64::MAX as f64).ln() / per_linger);
            at
        }));
        let (mut rest, mut puts, mut waits, mut settles) = (&arrivals[..], 0, Vec::new(), None);
        while let Some(&first) = rest.first() {
            if let Some((count, at)) = settles {
                pace.settled(count, at < first);
            }
            let due = |count: usize| pace.due(rest[count - 1], count, 100, first).max(rest[count - 1]);
            let count = (1..rest.len()).find(|&count| due(count) < rest[count]).unwrap_or(rest.len());
            let now = due(count);
            pace.began(now, first);
            waits.extend(rest[..count].iter().map(|&at| now - at));
            (rest, puts, settles) = (&rest[count..], puts + 1, Some((count, now + 16 * MS)));
        }
        (puts, waits.iter().sum::<Duration>() / 10_000, *waits.iter().max().unwrap())
    }

    #[test]
    fn a_request_waits_for_company_only_where_it_can_expect_some_and_for_the_linger_at_most() {
        let (quiet, busy) = (under_random_traffic(0.1), under_random_traffic(2.0));
        // One in ten comes within the linger of a put, and waits for half of it.
        assert!(quiet.1 < 2 * MS && quiet.2 <= 40 * MS, "{quiet:?}");
        // Puts that were only the linger apart would be 4,680 at least.
        assert!(busy.0 < 4100 && busy.2 <= 40 * MS, "{busy:?}");
    }

    #[test]
    fn a_lone_client_and_the_first_after_a_silence_do_not_wait_for_company() {
        let mut now = Instant::now();
        let mut pace = pace(PutBudget::Automatic, false, now);
        for _ in 0..100 {
            assert_eq!(pace.due(now, 1, 100, now), now);
            pace.began(now, now);
            pace.settled(1, true);
            now += 3 * MS;
        }
        pace.settled(1, false);
        assert_eq!(pace.due(now, 1, 100, now), now + 40 * MS);
        now += 160 * MS;
        assert_eq!(pace.due(now, 1, 100, now), now);
    }

    #[test]
    fn a_debt_ends_with_the_bill() {
        let now = Instant::now();
        let mut pace = pace(PutBudget::Automatic, true, now);
        for _ in 0..100 {
            pace.began(now, now);
            pace.settled(1, true);
        }
        assert!(pace.due(now, 1, 100, now) > now + 500 * MS);
        pace.is_billed = false;
        assert_eq!(pace.due(now, 1, 100, now), now);
    }

    #[test]
    fn only_a_store_that_charges_gets_the_automatic_budget() {
        let puts_in_1000_seconds = |is_billed| {
            let start = Instant::now();
            let (mut pace, mut now, mut puts) = (pace(PutBudget::Automatic, is_billed, start), start, 0);
            while now < start + Duration::from_secs(1000) {
                now = pace.due(now, 1, 100, now);
                pace.began(now, now);
                now += 50 * MS;
                pace.settled(1, true);
                puts += 1;
            }
            puts
        };
        assert!((1700..1760).contains(&puts_in_1000_seconds(true)));
        assert_eq!(puts_in_1000_seconds(false), 20_000);
    }
}
