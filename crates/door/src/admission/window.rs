//! How many bytes of writes a node works on at once.
//!
//! It widens for as long as it is used and nothing is short (`windlass_stream::Way`), however long writes take. A lack of
//! cores here, or a queue at a home, narrows it again, down to what was lately saved in one target time. By Little's law
//! that holds a write to about that time, whichever resource is short.

use std::time::Duration;

use tokio::time::Instant;
use windlass_stream::Way;

use crate::body::LARGE_BYTES;

/// The narrowest window keeps a core busy, and lets this many bytes a second through a slow store.
const NARROWEST: f64 = (2 << 20) as f64;
const LEAST_RATE: f64 = 200e6;
/// The target is this many times the quickest write, which stands for the store's own latency.
const TARGET_OVER_QUICKEST: f64 = 4.0;
const LONGEST_TARGET_SECONDS: f64 = 0.6;
const SHORTEST_TARGET_SECONDS: f64 = 0.1;
/// Queues further on keep every resource busy, but a small tenant's writes wait in them too. So for a while after one
/// has written, the target is shorter, and a loader's large bodies go two at a time for each so many cores.
const SHORTEST_SHARED_TARGET_SECONDS: f64 = 0.03;
const CORES_PER_NARROWEST: usize = 8;
const SHARED_FOR: Duration = Duration::from_secs(2);
/// The quickest write is forgotten so slowly that a lasting queue is not taken for a slow store.
const QUICKEST_FADES_IN: Duration = Duration::from_secs(600);
const RATE_SPAN: Duration = Duration::from_millis(250);
/// The window narrows more slowly than it widens, so that it is still open after a failover.
const NARROWS_IN: Duration = Duration::from_secs(3);
/// For a while after a queue, credit grows this many times slower. The next is only seen a round trip after it has begun.
const CAREFUL: (Duration, usize) = (Duration::from_secs(3), 4);
/// A loader fills any window. So beside a small tenant its large bodies earn credit only once none has been quick for this
/// long, which shows that it is the way that is long.
const SLOW_RUN: Duration = Duration::from_millis(400);
/// Only writes that take this long can need credit. No way is longer, so one that takes more has met a queue or a stall.
const LONG_WAY_SECONDS: std::ops::Range<f64> = SHORTEST_SHARED_TARGET_SECONDS..LONGEST_TARGET_SECONDS;

/// A value that falls by a factor of e in each `span`.
#[derive(Clone, Copy)]
pub(super) struct Fading {
    value: f64,
    at: Instant,
    span: Duration,
}

impl Fading {
    pub fn new(span: Duration, now: Instant) -> Self {
        Self { value: 0.0, at: now, span }
    }

    fn get(&self, now: Instant) -> f64 {
        self.value * (-(now - self.at).div_duration_f64(self.span)).exp()
    }

    pub fn add(&mut self, amount: usize, now: Instant) {
        (self.value, self.at) = (self.get(now) + amount as f64, now);
    }

    fn raise(&mut self, value: f64, now: Instant) {
        (self.value, self.at) = (self.get(now).max(value), now);
    }

    /// How much has lately been added in a second.
    pub fn rate(&self, now: Instant) -> f64 {
        self.get(now) / self.span.as_secs_f64()
    }
}

pub(super) struct Window {
    widest: usize,
    narrowest_shared: f64,
    bytes: usize,
    /// What the ways of recent writes have granted.
    credit: Fading,
    careful_until: Instant,
    saved: Fading,
    /// The highest recent rate of that.
    peak_rate: Fading,
    /// One over the seconds that the quickest write took.
    speed: Fading,
    /// The same two without large bodies.
    ordinary: Fading,
    peak_ordinary_rate: Fading,
    shared_until: Instant,
    /// When the first and the last of an unbroken run of slow large bodies were saved.
    slow_run: Option<(Instant, Instant)>,
}

impl Window {
    pub fn new(widest: usize, cores: usize, now: Instant) -> Self {
        let [saved, peak_rate, speed] =
            [RATE_SPAN, NARROWS_IN, QUICKEST_FADES_IN].map(|span| Fading::new(span, now));
        Self {
            widest,
            narrowest_shared: NARROWEST * cores.div_ceil(CORES_PER_NARROWEST) as f64,
            bytes: widest.min(NARROWEST as usize),
            credit: peak_rate,
            careful_until: now,
            saved,
            peak_rate,
            speed,
            ordinary: saved,
            peak_ordinary_rate: peak_rate,
            shared_until: now,
            slow_run: None,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn widest(&self) -> usize {
        self.widest
    }

    /// What a write takes of it. However large that is, it leaves room for another.
    pub fn charge(&self, cost: usize, now: Instant) -> usize {
        let least = if cost >= LARGE_BYTES && self.is_shared(now) { NARROWEST as usize / 2 } else { 0 };
        cost.max(least).min(self.bytes / 2)
    }

    /// Bytes saved a second, lately.
    pub fn rate(&self, now: Instant) -> f64 {
        self.saved.rate(now)
    }

    /// Whether the way of a write says anything, if `used` bytes were in progress beside it.
    pub fn goes_by(&self, took: Duration, used: usize) -> bool {
        took.as_secs_f64() >= LONG_WAY_SECONDS.start && 2 * used > self.bytes
    }

    /// Whether it is still finding out how much there is room for.
    pub fn is_widening(&self, now: Instant) -> bool {
        let is_recent = (now - self.credit.at).as_secs_f64() < LONG_WAY_SECONDS.end;
        self.credit.value > 0.0 && is_recent && now >= self.careful_until && self.bytes < self.widest
    }

    /// Call [`Self::note_saved`] next.
    pub fn note_way(&mut self, way: Way, bytes: usize, used: usize, took: Duration, now: Instant) {
        let is_far = self.slow_run.is_some_and(|(first, last)| last - first >= SLOW_RUN);
        let bytes = match way {
            Way::Congested => {
                self.careful_until = now + CAREFUL.0;
                bytes
            }
            Way::Clear if !LONG_WAY_SECONDS.contains(&took.as_secs_f64()) => return,
            Way::Clear if bytes >= LARGE_BYTES && self.is_shared(now) && !is_far => return,
            Way::Clear if now < self.careful_until => bytes / CAREFUL.1,
            Way::Clear => bytes,
        };
        (self.credit.value, self.credit.at) = (way.adjust(self.bytes, bytes, used) as f64, now);
    }

    fn quickest(&self) -> f64 {
        (1.0 / self.speed.value).min(LONGEST_TARGET_SECONDS / TARGET_OVER_QUICKEST)
    }

    pub fn note_small_tenant(&mut self, now: Instant) {
        self.shared_until = now + SHARED_FOR;
    }

    pub fn is_shared(&self, now: Instant) -> bool {
        now < self.shared_until
    }

    pub fn note_saved(&mut self, bytes: usize, took: Duration, now: Instant) {
        if bytes >= LARGE_BYTES {
            let first =
                self.slow_run.filter(|&(_, last)| now - last < SHARED_FOR).map_or(now, |(first, _)| first);
            self.slow_run = (took.as_secs_f64() >= LONG_WAY_SECONDS.start).then_some((first, now));
        }
        self.saved.add(bytes, now);
        self.peak_rate.raise(self.saved.rate(now), now);
        self.ordinary.add(if bytes < LARGE_BYTES { bytes } else { 0 }, now);
        self.peak_ordinary_rate.raise(self.ordinary.rate(now), now);
        self.speed.raise(1.0 / took.as_secs_f64().max(1e-3), now);
        let quickest = self.quickest();
        let (rate, shortest, narrowest) = match self.is_shared(now) {
            true => (self.peak_ordinary_rate.value, SHORTEST_SHARED_TARGET_SECONDS, self.narrowest_shared),
            false => (self.peak_rate.value, SHORTEST_TARGET_SECONDS, NARROWEST),
        };
        let target = (TARGET_OVER_QUICKEST * quickest).max(shortest);
        let least = (rate * target).max(LEAST_RATE * quickest).max(narrowest);
        self.bytes = self.widest.min(least.max(self.credit.get(now)) as usize);
    }
}
