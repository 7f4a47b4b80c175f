//! How many event loops the tasks need, and which of them has more than its share.
//!
//! It goes by CPU time. By the wall clock, a loop that waits for a core on a crowded machine would look busy, and
//! more threads would only add to the crowd.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::metrics::{Gauge, Metrics};

/// Tasks get one more loop when they keep theirs this busy, and twice as many when those have no rest at all.
const SPREAD_ABOVE: f64 = 0.8;
const DOUBLE_ABOVE: f64 = 0.95;
/// A loop that is this busy is full. With one such, the mean need only be the second for another to be added.
const FULL_ABOVE: f64 = 0.9;
const UNEVENLY_SPREAD_ABOVE: f64 = 0.7;
/// They gather on fewer when they would have kept those less busy than this for so long.
const GATHER_BELOW: f64 = 0.65;
const GATHER_AFTER: Duration = Duration::from_millis(500);
/// How long after a loop has failed to start it is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Shares are of about this much time.
const PERIOD: Duration = Duration::from_millis(60);
/// Reading a thread's CPU time is a system call, so each thread does so at most this often.
const REPORT_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    /// When this thread last reported, and its CPU time then.
    static REPORTED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    /// How busy it has lately been.
    static SHARE: Cell<f64> = const { Cell::new(0.0) };
}

pub(super) struct Load {
    loops: AtomicUsize,
    most: usize,
    /// There are several loops, and not all are full.
    has_room: AtomicBool,
    /// All the CPU time that has been reported, in nanoseconds.
    total: AtomicU64,
    period: Mutex<Period>,
    gauge: Gauge,
}

struct Period {
    began: Instant,
    busy: Duration,
    is_any_full: bool,
    /// Since when fewer loops would have done, and the most that were needed since.
    calm: Option<(Instant, usize)>,
}

impl Load {
    pub fn new(most: usize, metrics: &Metrics) -> Self {
        let gauge = metrics.gauge("event_loops", "Threads that requests are spread over");
        gauge.set(1);
        let period = Period { began: Instant::now(), busy: Duration::ZERO, is_any_full: false, calm: None };
        Self {
            loops: 1.into(),
            most,
            has_room: false.into(),
            total: 0.into(),
            period: Mutex::new(period),
            gauge,
        }
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total.load(Relaxed))
    }

    pub fn loops(&self) -> usize {
        self.loops.load(Relaxed)
    }

    /// How busy this thread's loop has lately been.
    pub fn share(&self) -> f64 {
        SHARE.get()
    }

    /// Whether this thread's loop is full while another is not.
    pub fn should_shed(&self) -> bool {
        SHARE.get() >= FULL_ABOVE && self.has_room.load(Relaxed)
    }

    /// Call this after each poll. If it reads the thread's CPU time, it returns what has been used since the last reading.
    pub fn report(&self, now: Instant) -> Option<Duration> {
        if REPORTED.get().is_some_and(|(at, _)| now - at < REPORT_INTERVAL) {
            return None;
        }
        let total = thread_cpu_time();
        let (at, before) = REPORTED.replace(Some((now, total)))?;
        let (used, weight) = (total - before, (now - at).div_duration_f64(PERIOD).min(1.0));
        SHARE.set(SHARE.get() * (1.0 - weight) + used.div_duration_f64(now - at) * weight);
        self.add(used, SHARE.get() >= FULL_ABOVE, now);
        Some(used)
    }

    fn add(&self, used: Duration, is_full: bool, now: Instant) {
        self.total.fetch_add(used.as_nanos() as u64, Relaxed);
        let period = &mut *self.period.lock();
        (period.busy, period.is_any_full) = (period.busy + used, period.is_any_full | is_full);
        let (elapsed, loops) = (now.saturating_duration_since(period.began), self.loops());
        if elapsed < PERIOD {
            return;
        }
        let cores = period.busy.div_duration_f64(elapsed);
        let (share, needed) = (cores / loops as f64, (cores / GATHER_BELOW) as usize + 1);
        let (since, needed) = period.calm.map_or((period.began, needed), |it| (it.0, it.1.max(needed)));
        let next = match share {
            DOUBLE_ABOVE.. => 2 * loops,
            SPREAD_ABOVE.. => loops + 1,
            UNEVENLY_SPREAD_ABOVE.. if period.is_any_full => loops + 1,
            _ if now - since >= GATHER_AFTER => needed.min(loops),
            _ => loops,
        };
        let (next, calm) = (next.min(self.most), (needed < next).then_some((since, needed)));
        *period = Period { began: now, busy: Duration::ZERO, is_any_full: false, calm };
        self.has_room.store(next > 1 && cores < SPREAD_ABOVE * next as f64, Relaxed);
        self.loops.store(next, Relaxed);
        self.gauge.set(next as i64);
    }

    /// Keeps to at most so many loops for a while.
    pub fn fall_back_to(&self, loops: usize) {
        let period = &mut *self.period.lock();
        period.began = period.began.max(Instant::now() + RETRY_AFTER);
        self.gauge.set(self.loops.fetch_min(loops, Relaxed).min(loops) as i64);
    }

    /// Sets it for good.
    #[cfg(test)]
    pub fn hold(&self, loops: usize) {
        self.period.lock().began = Instant::now() + Duration::from_secs(86_400);
        self.loops.store(loops, Relaxed);
    }
}

pub(crate) fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[test]
fn loops_are_added_after_a_busy_period_and_given_up_after_a_longer_quiet_one() {
    let load = Load::new(7, &Metrics::default());
    let mut now = load.period.lock().began;
    // For each tenth of a second: the cores used, whether a loop was full, and the loops and their room after it.
    let rising =
        [(0.7, false, 1, false), (0.85, false, 2, true), (1.5, false, 2, true), (1.5, true, 3, true)];
    let full = [(2.9, true, 6, true), (6.0, true, 7, false)];
    let quiet = [1.0, 1.0, 1.0, 5.0, 1.0, 1.5, 1.0, 1.0].map(|cores| (cores, false, 7, true));
    for (cores, is_full, loops, has_room) in [&rising[..], &full, &quiet, &[(0.1, false, 3, true)]].concat() {
        now += Duration::from_millis(100);
        load.add(Duration::from_millis(100).mul_f64(cores), is_full, now);
        assert_eq!((load.loops(), load.has_room.load(Relaxed)), (loops, has_room), "at {cores} cores");
    }
    load.add(Duration::ZERO, false, now + Duration::from_secs(9));
    assert_eq!(load.loops(), 1);
}
