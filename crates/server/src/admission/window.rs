//! How many bytes of writes a node works on at once.
//!
//! By Little's law, bytes in progress are the rate at which they are saved times how long each takes. So a window
//! of what was lately saved in one target time holds a write to that time, whichever of the cluster's resources
//! is short. While writes take less, the window is wider than they need and grows with them.

use std::time::Duration;

use tokio::time::Instant;

/// Enough to keep a core busy, and to find out that more would fit.
const NARROWEST: f64 = (4 << 20) as f64;
/// The target is this many times the quickest write, which stands for the store's own latency.
const TARGET_OVER_QUICKEST: f64 = 4.0;
const TARGET_SECONDS: std::ops::RangeInclusive<f64> = 0.1..=0.6;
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
    widest: f64,
    saved: Fading,
    /// One over the seconds that the quickest write took.
    speed: Fading,
    bytes: Fading,
}

impl Window {
    pub fn new(widest: usize, now: Instant) -> Self {
        let [saved, speed, bytes] =
            [RATE_SPAN, QUICKEST_FADES_IN, NARROWS_IN].map(|span| Fading::new(span, now));
        Self { widest: widest as f64, saved, speed, bytes }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.value.max(NARROWEST).min(self.widest) as usize
    }

    pub fn note_saved(&mut self, bytes: usize, took: Duration, now: Instant) {
        self.saved.add(bytes, now);
        self.speed.raise(1.0 / took.as_secs_f64().max(1e-3), now);
        let target =
            (TARGET_OVER_QUICKEST / self.speed.value).clamp(*TARGET_SECONDS.start(), *TARGET_SECONDS.end());
        self.bytes.raise((self.saved.rate(now) * target).min(self.widest), now);
    }
}
