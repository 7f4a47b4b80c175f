//! Times for rows that have none, so that no two get the same.

/// A clock that is further behind its last reading has been set back, in nanoseconds.
const MOMENT: i64 = 1_000_000_000;
/// Senders that share their series each take one nanosecond in so many.
const SLOTS: i64 = 997;

#[derive(Clone)]
pub struct Stamp {
    /// The last that was given.
    pub time: i64,
    clock: i64,
    /// Each time is a multiple of the first plus the second.
    step: i64,
    slot: i64,
}

impl Default for Stamp {
    fn default() -> Self {
        Self { time: i64::MIN, clock: i64::MIN, step: 1, slot: 0 }
    }
}

impl Stamp {
    /// For one of several senders. Names that differ only in a number at their end, or in their last letter, share no time.
    pub fn apart(name: &str) -> Self {
        let stem = name.trim_end_matches(|it: char| it.is_ascii_digit());
        let sum =
            |text: &str, zero| text.bytes().fold(0, |sum, byte| (sum * 10 + i64::from(byte - zero)) % SLOTS);
        Self { step: SLOTS, slot: (sum(stem, 0) + sum(&name[stem.len()..], b'0')) % SLOTS, ..Self::default() }
    }

    /// Goes by the clock if that has passed the last time, or has been set back. Says whether it has.
    pub fn follow(&mut self, now: i64) -> bool {
        let own = now - (now - self.slot).rem_euclid(self.step);
        let is_new = own > self.time || now < self.clock.saturating_sub(MOMENT);
        if is_new {
            (self.time, self.clock) = (own, now);
        }
        is_new
    }

    pub fn advance(&mut self) {
        self.time += self.step;
    }

    pub fn next(&mut self, now: i64) -> i64 {
        if !self.follow(now) {
            self.advance();
        }
        self.time
    }
}

#[test]
fn no_time_is_given_twice_until_the_clock_is_set_back() {
    let names = ["a", "b", "windlass-9", "windlass-10", "windlass-100"];
    let (mut stamps, mut given) = (names.map(Stamp::apart), std::collections::HashSet::new());
    for now in (0..3000).map(|it| 9 * MOMENT + it / 3 * 700) {
        assert!(stamps.iter_mut().all(|it| given.insert(it.next(now))));
    }
    let [stamp, ..] = &mut stamps;
    let last = stamp.time;
    assert!((0..2_000_000).all(|_| stamp.next(9 * MOMENT) > last));
    assert!((MOMENT - SLOTS..=MOMENT).contains(&stamp.next(MOMENT)));
}
