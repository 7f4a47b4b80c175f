//! Noticing a task that keeps an event loop from all others.
//!
//! It times polls and has no timer, so it costs an idle node nothing and can name the task.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::metrics::{Histogram, Metrics};

/// A poll that takes this long is a stall.
const STALL: Duration = Duration::from_millis(10);
/// One that takes this long is logged, unless the last was logged within the interval.
const LOGGED: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Watchdog {
    stalls: Histogram,
    origin: Instant,
    /// When it may next log, in milliseconds from the origin.
    quiet_until: AtomicU64,
}

impl Watchdog {
    pub fn new(metrics: &Metrics) -> Self {
        let help = "Times that one task held an event loop for 10 ms or more";
        Self { stalls: metrics.seconds("stall_seconds", help), origin: Instant::now(), quiet_until: 0.into() }
    }

    /// Call this after each poll. Where `cpu` is well under the time taken, the task waited for a core, a lock or the kernel.
    #[inline]
    pub fn observe(&self, task: &'static str, began: Instant, ended: Instant, cpu: Duration) {
        let took = ended - began;
        if took < STALL {
            return;
        }
        self.stalls.observe(took.as_secs_f64());
        let (now, cpu) = ((ended - self.origin).as_millis() as u64, cpu.min(took));
        let wait = |until| (now >= until).then_some(now + LOG_INTERVAL.as_millis() as u64);
        if took >= LOGGED && self.quiet_until.fetch_update(Relaxed, Relaxed, wait).is_ok() {
            tracing::info!(task, ?took, ?cpu, "a task held up its thread");
        } else {
            tracing::debug!(task, ?took, ?cpu, "a task held up its thread");
        }
    }
}
