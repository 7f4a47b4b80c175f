//! How many bytes of writes a node's own cores work on at once.
//!
//! It is what was lately saved in one target time, which by Little's law holds a write to about that time. But a write also
//! takes time where it needs none of this node's cores: on the way, at its home, in the store. So whenever those cores are
//! found to keep up (`lag`), the window forgets the writes in progress, and has room for as many again.

use std::time::Duration;

use tokio::time::Instant;

use crate::body::LARGE_BYTES;

/// The narrowest window keeps a core busy, and lets this many bytes a second through a slow store.
const NARROWEST: f64 = (2 << 20) as f64;
const LEAST_RATE: f64 = 200e6;
/// The target is this many times the quickest write, which stands for the store's own latency.
const TARGET_OVER_QUICKEST: f64 = 4.0;
const LONGEST_TARGET_SECONDS: f64 = 0.6;
const SHORTEST_TARGET_SECONDS: f64 = 0.1;
/// No way is longer than the longest target, or than this many times the quickest write. The rest is a queue or a stall.
const LONGEST_OVER_QUICKEST: f64 = 2.0;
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

/// How often the window has forgotten its writes.
pub(super) type Era = u64;

/// What a write takes.
#[derive(Clone, Copy)]
pub(super) struct Charge {
    /// The bytes that it stands for.
    pub cost: usize,
    /// Those that it takes of the window.
    pub bytes: usize,
    /// Whether it does so to its end, however idle the cores are.
    pub is_kept: bool,
}

pub(super) struct Window {
    widest: usize,
    narrowest_shared: f64,
    bytes: usize,
    saved: Fading,
    /// The highest recent rate of that.
    peak_rate: Fading,
    /// One over the seconds that the quickest write took.
    speed: Fading,
    /// The same two without large bodies.
    ordinary: Fading,
    peak_ordinary_rate: Fading,
    shared_until: Instant,
}

impl Window {
    pub fn new(widest: usize, cores: usize, now: Instant) -> Self {
        let [saved, peak_rate, speed] =
            [RATE_SPAN, NARROWS_IN, QUICKEST_FADES_IN].map(|span| Fading::new(span, now));
        Self {
            widest,
            narrowest_shared: NARROWEST * cores.div_ceil(CORES_PER_NARROWEST) as f64,
            bytes: widest.min(NARROWEST as usize),
            saved,
            peak_rate,
            speed,
            ordinary: saved,
            peak_ordinary_rate: peak_rate,
            shared_until: now,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn widest(&self) -> usize {
        self.widest
    }

    /// However large a write is, it leaves room for another. A loader that `is_far` from its homes needs more than two.
    pub fn charge(&self, cost: usize, is_far: bool, now: Instant) -> Charge {
        let is_beside_small = cost >= LARGE_BYTES && self.is_shared(now);
        let least = if is_beside_small { NARROWEST as usize / 2 } else { 0 };
        Charge { cost, bytes: cost.max(least).min(self.bytes / 2), is_kept: is_beside_small && !is_far }
    }

    /// Bytes saved a second, lately.
    pub fn rate(&self, now: Instant) -> f64 {
        self.saved.rate(now)
    }

    /// The longest that a write should take.
    pub fn longest_write(&self) -> Duration {
        Duration::from_secs_f64(
            (LONGEST_OVER_QUICKEST / self.speed.value.max(1.0)).max(LONGEST_TARGET_SECONDS),
        )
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

    /// `took` is `None` if the write's speed says nothing.
    pub fn note_saved(&mut self, bytes: usize, took: Option<Duration>, now: Instant) {
        self.saved.add(bytes, now);
        self.peak_rate.raise(self.saved.rate(now), now);
        self.ordinary.add(if bytes < LARGE_BYTES { bytes } else { 0 }, now);
        self.peak_ordinary_rate.raise(self.ordinary.rate(now), now);
        self.speed.raise(took.map_or(0.0, |took| 1.0 / took.as_secs_f64().max(1e-3)), now);
        let quickest = self.quickest();
        let (rate, shortest, narrowest) = match self.is_shared(now) {
            true => (self.peak_ordinary_rate.value, SHORTEST_SHARED_TARGET_SECONDS, self.narrowest_shared),
            false => (self.peak_rate.value, SHORTEST_TARGET_SECONDS, NARROWEST),
        };
        let target = (TARGET_OVER_QUICKEST * quickest).max(shortest);
        let least = (rate * target).max(LEAST_RATE * quickest).max(narrowest);
        self.bytes = self.widest.min(least as usize);
    }
}
