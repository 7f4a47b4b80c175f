//! When a backlog of scans runs only on cores that nothing else wants.
//!
//! A thread that wakes beside one of low priority may still wait milliseconds for the end of its slice. One of the
//! kernel's idle class is put off at once. But the kernel spreads those badly over the cores, and any busy process
//! starves them, so they are used only during a flood, and not after they have been seen to starve.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::threads::{lower_priority_by, thread_cpu_time};

const GIVES_WAY_FOR: Duration = Duration::from_secs(2);
/// Work has starved if it took this long, and so many times as long as it had a core.
const STARVED_AFTER: Duration = Duration::from_millis(150);
const STARVED_RATIO: u32 = 20;
const STARVED_FOR: Duration = Duration::from_secs(10);

/// The times are in nanoseconds since `origin`.
pub(super) struct Idle {
    origin: Instant,
    wanted_until: AtomicU64,
    starved_until: AtomicU64,
}

impl Idle {
    pub fn new() -> Self {
        Self { origin: Instant::now(), wanted_until: 0.into(), starved_until: 0.into() }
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
        let took = began.elapsed();
        if took >= STARVED_AFTER && took >= (thread_cpu_time() - used) * STARVED_RATIO {
            self.starved_until.store(self.after(STARVED_FOR), Relaxed);
        }
        output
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
    idle.want();
    assert!(idle.is_used());
    idle.watch(|| std::thread::sleep(STARVED_AFTER));
    idle.want();
    assert!(idle.is_wanted() && !idle.is_used());
}
