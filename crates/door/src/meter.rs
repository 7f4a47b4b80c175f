//! How long a request has run, so that a long one leaves the event loop to the others.

use std::future::poll_fn;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use windlass_base::Aside;

/// Longer than any poll of a small request, unless its thread is preempted.
const LONG_POLL: Duration = Duration::from_micros(300);
/// A request steps aside after this many long polls.
const ASIDE_AFTER: u64 = 4;

#[derive(Default)]
pub struct Meter {
    nanos: AtomicU64,
    long_polls: AtomicU64,
    aside: OnceLock<Aside>,
}

impl Meter {
    pub async fn run<T>(&self, mut work: impl Future<Output = T> + Unpin) -> T {
        poll_fn(|context| self.count(|| work.poll_unpin(context))).await
    }

    pub fn count<T>(&self, poll: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let polled = poll();
        let took = began.elapsed();
        self.nanos.fetch_add(took.as_nanos() as u64, Relaxed);
        if took >= LONG_POLL && self.long_polls.fetch_add(1, Relaxed) + 1 >= ASIDE_AFTER {
            self.aside.get_or_init(Aside::from_next_poll);
        }
        polled
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }
}
