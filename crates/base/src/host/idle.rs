//! When a backlog of scans runs only on cores that nothing else wants.
//!
//! A thread that wakes beside one of low priority may still wait milliseconds for the end of its slice. One of the
//! kernel's idle class is put off at once. But the kernel spreads those badly over the cores, and any busy process
//! starves them, so they are used only during a flood, and not after they have been seen to starve.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::threads::{lower_priority_by, thread_cpu_time};

const GIVES_WAY_FOR: Duration = Duration::from_secs(2);
/// Jobs have starved if together they took this long, and so many times as long as they had a core. Beside one busy
/// thread of ordinary priority the ratio is 340.
const STARVED_AFTER: Duration = Duration::from_secs(2);
const STARVED_RATIO: u32 = 100;
const STARVED_FOR: Duration = Duration::from_secs(10);

/// The times are in nanoseconds since `origin`.
pub(super) struct Idle {
    origin: Instant,
    wanted_until: AtomicU64,
    starved_until: AtomicU64,
    /// How long the latest jobs took, and how long they had a core.
    latest: Mutex<(Duration, Duration)>,
}

impl Idle {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            wanted_until: 0.into(),
            starved_until: 0.into(),
            latest: Mutex::default(),
        }
    }

    pub fn want(&self) {
        self.wanted_until.store(self.after(GIVES_WAY_FOR), Relaxed);
    }

    pub fn is_wanted(&self) -> bool {
        self.after(Duration::ZERO) < self.wanted_until.load(Relaxed)
    }

    pub fn is_used(&self) -> bool {
        self.is_wanted() && self.after(Duration::ZERO) >= self.starved_until.load(Relaxed)
    }

    /// Runs `work` on this thread, which is of the idle class.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, used) = (Instant::now(), thread_cpu_time());
        let output = work();
        self.note(began.elapsed(), thread_cpu_time() - used);
        output
    }

    fn note(&self, took: Duration, ran: Duration) {
        let mut latest = self.latest.lock();
        *latest = (latest.0 + took, latest.1 + ran);
        if latest.0 >= STARVED_AFTER {
            let (took, ran) = std::mem::take(&mut *latest);
            if took >= ran * STARVED_RATIO {
                self.starved_until.store(self.after(STARVED_FOR), Relaxed);
            }
        }
    }

    fn after(&self, time: Duration) -> u64 {
        (self.origin.elapsed() + time).as_nanos() as u64
    }
}

/// Puts this thread in the idle class, for good. Where that is refused, it has the lowest ordinary priority.
pub(super) fn become_idle() {
    lower_priority_by(super::LOWEST_PRIORITY);
    // SAFETY: the kernel only reads the parameter.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

#[test]
fn idle_threads_are_used_while_wanted_until_their_work_starves() {
    let idle = Idle::new();
    assert!(!idle.is_used());
    idle.note(STARVED_AFTER, STARVED_AFTER / 10);
    idle.want();
    assert!(idle.is_used());
    (0..2).for_each(|_| idle.note(STARVED_AFTER / 2, STARVED_AFTER / 1000));
    idle.want();
    assert!(idle.is_wanted() && !idle.is_used());
}
