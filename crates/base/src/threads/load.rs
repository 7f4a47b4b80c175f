//! How many threads the tasks that are not aside need.
//!
//! It goes by CPU time. By the wall clock, a loop that waits for a core on a crowded machine would look busy, and
//! more threads would only add to the crowd.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Tasks spread over twice the threads when they keep theirs this busy, and gather on half when they would keep
/// those less busy than that.
const SPREAD_ABOVE: f64 = 0.8;
const GATHER_BELOW: f64 = 0.65;
const SPREAD_AFTER: Duration = Duration::from_millis(60);
const GATHER_AFTER: Duration = Duration::from_millis(200);
/// Reading a thread's CPU time is a system call, so each thread does so at most this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    /// When this thread last reported, and its CPU time then.
    static REPORTED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

pub(super) struct Load {
    origin: Instant,
    /// When the present period began, and the CPU time reported since. Both are in nanoseconds.
    period: AtomicU64,
    busy: AtomicU64,
    /// All the CPU time that has been reported, in nanoseconds.
    total: AtomicU64,
    /// The tasks need two to the power of this many threads.
    step: AtomicU32,
    last_step: u32,
}

impl Load {
    pub fn new(last_step: u32) -> Self {
        let (period, busy, total) = Default::default();
        Self { origin: Instant::now(), period, busy, total, step: 0.into(), last_step }
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total.load(Relaxed))
    }

    pub fn step(&self) -> u32 {
        self.step.load(Relaxed)
    }

    /// Call this after each poll. If it reads the thread's CPU time, it returns what has been used since the last reading.
    pub fn report(&self, now: Instant) -> Duration {
        let last = REPORTED.get();
        if last.is_some_and(|(at, _)| now - at < REPORT_INTERVAL) {
            return Duration::ZERO;
        }
        let total = thread_cpu_time();
        REPORTED.set(Some((now, total)));
        let used = last.map_or(Duration::ZERO, |(_, before)| total - before);
        self.add(used, now);
        used
    }

    fn add(&self, used: Duration, now: Instant) {
        self.total.fetch_add(used.as_nanos() as u64, Relaxed);
        let busy = self.busy.fetch_add(used.as_nanos() as u64, Relaxed) + used.as_nanos() as u64;
        let (period, now) = (self.period.load(Relaxed), (now - self.origin).as_nanos() as u64);
        let (elapsed, step) = (now.saturating_sub(period), self.step());
        if elapsed < SPREAD_AFTER.as_nanos() as u64 {
            return;
        }
        let share = busy as f64 / (elapsed << step) as f64;
        let next = match step {
            _ if share >= SPREAD_ABOVE => self.last_step.min(step + 1),
            1.. if 2.0 * share < GATHER_BELOW && elapsed < GATHER_AFTER.as_nanos() as u64 => return,
            1.. if 2.0 * share < GATHER_BELOW => step - 1,
            _ => step,
        };
        if self.period.compare_exchange(period, now, Relaxed, Relaxed).is_ok() {
            self.busy.store(0, Relaxed);
            self.step.store(next, Relaxed);
        }
    }

    /// Sets it for good.
    #[cfg(test)]
    pub fn hold(&self, step: u32) {
        self.period.store(u64::MAX, Relaxed);
        self.step.store(step, Relaxed);
    }
}

pub(crate) fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[test]
fn the_threads_double_after_a_busy_period_and_halve_after_a_longer_quiet_one() {
    let load = Load::new(2);
    let rising = [(30, 60, 0), (50, 120, 1), (70, 180, 1), (110, 240, 2), (240, 300, 2)];
    for (used, at, step) in
        rising.into_iter().chain([(50, 400, 2), (150, 500, 1), (140, 700, 1), (100, 900, 0)])
    {
        load.add(Duration::from_millis(used), load.origin + Duration::from_millis(at));
        assert_eq!(load.step(), step, "at {at} ms");
    }
}
