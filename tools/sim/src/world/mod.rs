//! Everything outside the product: the scheduler, the clocks, the network and the store.
//!
//! All of it runs on one thread under tokio's paused clock, and every choice comes from one seeded
//! generator, so a seed fixes the whole run.

mod clocks;
mod gateway;
mod network;
mod process;
mod store;
mod trap;

use std::fmt::Display;
use std::hash::{BuildHasher, Hash};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;
use windlass_base::Hasher;

pub use clocks::{Clocks, START_NANOS};
pub use network::Wires;
pub use process::Process;
pub use store::{Outage, Store, Tier};
pub use trap::{Moment, Step, Trap};

/// Numbers a node. It keeps its number across restarts.
pub type NodeId = usize;

/// The steady faults, as chances for each request or each poll of a task.
#[derive(Clone, Debug)]
pub struct Weather {
    /// One way, in milliseconds.
    pub store_latency: RangeInclusive<u64>,
    pub network_latency: RangeInclusive<u64>,
    /// A store request fails, loses its reply or lands late.
    pub store_mishap: f64,
    /// A store request gets a gateway's reply, or a malformed one.
    pub odd_reply: f64,
    /// A peer request is lost, loses its reply, is delayed or is duplicated.
    pub network_mishap: f64,
    /// A task that is ready to run is held back, as by a busy processor.
    pub stall: f64,
    /// What each compute job takes at least, as on a node that is short of cores.
    pub compute: Duration,
    /// Whether, like MinIO, the store lets a swap of a missing key succeed.
    pub lax_swaps: bool,
}

impl Default for Weather {
    fn default() -> Self {
        Self {
            store_latency: 1..=3,
            network_latency: 0..=1,
            store_mishap: 0.0,
            odd_reply: 0.0,
            network_mishap: 0.0,
            stall: 0.0,
            compute: Duration::ZERO,
            lax_swaps: false,
        }
    }
}

pub struct World {
    pub clocks: Clocks,
    pub store: Store,
    pub wires: Wires,
    traps: trap::Traps,
    started: Instant,
    rng: Mutex<Xoshiro256PlusPlus>,
    weather: Mutex<Weather>,
    digest: Mutex<u64>,
    violations: Mutex<Vec<String>>,
    /// The last instant at which a task ran, and how many have run at it.
    polls: Mutex<(Instant, u64)>,
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        let clocks = Clocks::default();
        Arc::new(Self {
            store: Store::new(clocks.of_store()),
            clocks,
            wires: Wires::default(),
            traps: trap::Traps::default(),
            started: Instant::now(),
            rng: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            weather: Mutex::default(),
            digest: Mutex::new(0),
            violations: Mutex::default(),
            polls: Mutex::new((Instant::now(), 0)),
        })
    }

    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// What a right clock reads.
    pub fn true_time(&self) -> i64 {
        START_NANOS + self.elapsed().as_nanos() as i64
    }

    pub fn weather(&self) -> MutexGuard<'_, Weather> {
        self.weather.lock()
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.rng.lock().random_bool(probability)
    }

    pub fn range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.rng.lock().random_range(range)
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.range(0..choices.len())].clone()
    }

    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.range(range))
    }

    /// Up to `longest` milliseconds, with each order of magnitude equally likely.
    pub fn any_scale(&self, longest: u64) -> Duration {
        let bits = self.range(0..=longest.ilog2());
        self.millis(1 << bits..=longest.min(2 << bits))
    }

    /// Folds an event and its time into the run's digest.
    pub fn record(&self, event: impl Hash) {
        let mut digest = self.digest.lock();
        *digest = Hasher::default().hash_one((*digest, self.elapsed(), event));
    }

    /// Covers every request and reply so far, with its bytes and time. Equal digests mean equal runs.
    pub fn digest(&self) -> u64 {
        *self.digest.lock()
    }

    /// Reports a broken promise.
    pub fn violate(&self, what: impl Display) {
        tracing::error!(target: "sim", "VIOLATION: {what}");
        self.violations.lock().push(format!("at {:.3?}: {what}", self.elapsed()));
    }

    pub fn violations(&self) -> Vec<String> {
        self.violations.lock().clone()
    }

    /// Counts a poll. Returns false if tasks keep each other so busy that time cannot pass.
    fn count_poll(&self) -> bool {
        const MAX_POLLS_AT_AN_INSTANT: u64 = 200_000;
        let (now, mut polls) = (Instant::now(), self.polls.lock());
        *polls = (now, if polls.0 == now { polls.1 + 1 } else { 0 });
        polls.1 < MAX_POLLS_AT_AN_INSTANT
    }
}

/// Unlike `sleep`, takes no time for zero.
async fn delay(duration: Duration) {
    if !duration.is_zero() {
        tokio::time::sleep(duration).await;
    }
}
