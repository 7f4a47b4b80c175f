//! Whether one thread is enough for the tasks that are not aside.
//!
//! It goes by CPU time. By the wall clock, a loop that waits for a core on a crowded machine would look busy, and
//! more threads would only add to the crowd.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The load is high while the tasks take this share of a core. They cost more when they are spread, so they do not
/// gather again until they would take well under it.
const HIGH: f64 = 0.7;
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
    is_high: AtomicBool,
}

impl Load {
    pub fn new() -> Self {
        Self { origin: Instant::now(), period: 0.into(), busy: 0.into(), is_high: false.into() }
    }

    pub fn is_high(&self) -> bool {
        self.is_high.load(Relaxed)
    }

    /// Call this after each poll.
    pub fn report(&self) {
        let (now, last) = (Instant::now(), REPORTED.get());
        if last.is_none_or(|(at, _)| now - at >= REPORT_INTERVAL) {
            let used = thread_cpu_time();
            REPORTED.set(Some((now, used)));
            self.add(last.map_or(Duration::ZERO, |(_, before)| used - before), now);
        }
    }

    fn add(&self, used: Duration, now: Instant) {
        self.busy.fetch_add(used.as_nanos() as u64, Relaxed);
        let length = if self.is_high() { GATHER_AFTER } else { SPREAD_AFTER };
        let (period, now) = (self.period.load(Relaxed), (now - self.origin).as_nanos() as u64);
        let elapsed = now.saturating_sub(period);
        if elapsed >= length.as_nanos() as u64
            && self.period.compare_exchange(period, now, Relaxed, Relaxed).is_ok()
        {
            self.is_high.store(self.busy.swap(0, Relaxed) as f64 >= HIGH * elapsed as f64, Relaxed);
        }
    }

    /// Sets it for good.
    #[cfg(test)]
    pub fn hold(&self, is_high: bool) {
        self.period.store(u64::MAX, Relaxed);
        self.is_high.store(is_high, Relaxed);
    }
}

fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[test]
fn the_load_is_high_from_a_busy_period_until_a_quiet_one() {
    let load = Load::new();
    for (used, at, is_high) in
        [(30, 60, false), (50, 120, true), (150, 320, true), (0, 400, true), (100, 520, false)]
    {
        load.add(Duration::from_millis(used), load.origin + Duration::from_millis(at));
        assert_eq!(load.is_high(), is_high, "at {at} ms");
    }
}
