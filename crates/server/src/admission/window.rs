//! How many bytes of writes a node works on at once.
//!
//! By Little's law, bytes in progress are the rate at which they are saved times how long each takes. So a window
//! of what was lately saved in one target time holds a write to that time, whichever of the cluster's resources
//! is short. While writes take less, the window is wider than they need and grows with them.

use std::time::Duration;

use tokio::time::Instant;

/// The narrowest window keeps a core busy, and lets this many bytes a second through a slow store.
const NARROWEST: f64 = (2 << 20) as f64;
const LEAST_RATE: f64 = 200e6;
/// The target is this many times the quickest write, which stands for the store's own latency.
const TARGET_OVER_QUICKEST: f64 = 4.0;
const LONGEST_TARGET_SECONDS: f64 = 0.6;
const SHORTEST_TARGET_SECONDS: f64 = 0.1;
/// Queues further on keep every resource busy, but a small tenant's writes wait in them too. So for a while after one
/// has written, the target is only this many times what a write of that size takes behind few others. The window then
/// grows for as long as that gains speed, and no further.
const SHARED_TARGET_OVER_USUAL: f64 = 1.2;
const NARROWEST_SHARED: usize = 1 << 20;
/// The weight of the latest write in that usual time.
const USUAL_WEIGHT: f64 = 0.05;
const SHARED_FOR: Duration = Duration::from_secs(2);
/// The quickest write is forgotten so slowly that a lasting queue is not taken for a slow store.
const QUICKEST_FADES_IN: Duration = Duration::from_secs(600);
const RATE_SPAN: Duration = Duration::from_millis(250);
/// The window narrows more slowly than it widens, so that it is still open after a failover.
const NARROWS_IN: Duration = Duration::from_secs(3);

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
    bytes: usize,
    saved: Fading,
    /// The highest recent rate of that.
    peak_rate: Fading,
    /// One over the seconds that the quickest write took.
    speed: Fading,
    /// The seconds that writes take behind few others, by the logarithm of their size.
    usual: [Option<f64>; usize::BITS as usize],
    /// The bytes lately saved, each times that. Its rate is what would be in progress if no write waited for another.
    work: Fading,
    shared_until: Instant,
}

impl Window {
    pub fn new(widest: usize, now: Instant) -> Self {
        let [saved, peak_rate, speed] =
            [RATE_SPAN, NARROWS_IN, QUICKEST_FADES_IN].map(|span| Fading::new(span, now));
        Self {
            widest,
            bytes: widest.min(NARROWEST as usize),
            saved,
            peak_rate,
            speed,
            usual: [None; _],
            work: saved,
            shared_until: now,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Bytes saved a second, lately.
    pub fn rate(&self, now: Instant) -> f64 {
        self.saved.rate(now)
    }

    pub fn note_small_tenant(&mut self, now: Instant) {
        self.shared_until = now + SHARED_FOR;
    }

    pub fn is_shared(&self, now: Instant) -> bool {
        now < self.shared_until
    }

    /// `ahead` is the bytes that were in progress when the write began.
    pub fn note_saved(&mut self, bytes: usize, ahead: usize, took: Duration, now: Instant) {
        self.saved.add(bytes, now);
        self.peak_rate.raise(self.saved.rate(now), now);
        self.speed.raise(1.0 / took.as_secs_f64().max(1e-3), now);
        let quickest = (1.0 / self.speed.value).min(LONGEST_TARGET_SECONDS / TARGET_OVER_QUICKEST);
        let usual = &mut self.usual[bytes.ilog2() as usize];
        if ahead < NARROWEST_SHARED && took.as_secs_f64() < LONGEST_TARGET_SECONDS {
            let usual = usual.get_or_insert(took.as_secs_f64());
            *usual += USUAL_WEIGHT * (took.as_secs_f64() - *usual);
        }
        self.work.add((bytes as f64 * usual.unwrap_or(quickest)) as usize, now);
        let bytes = if self.is_shared(now) {
            (SHARED_TARGET_OVER_USUAL * self.work.rate(now)).max(NARROWEST_SHARED as f64)
        } else {
            let target = (TARGET_OVER_QUICKEST * quickest).max(SHORTEST_TARGET_SECONDS);
            (self.peak_rate.value * target).max(NARROWEST)
        };
        self.bytes = self.widest.min(bytes.max(LEAST_RATE * quickest) as usize);
    }
}
