//! How much of the machine this process asks for.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;

use crate::HashMap;
use crate::figures::Figures;

/// How many of the first fields of a thread's `schedstat` make up such a time.
const RUNNING: usize = 1;
const RUNNING_OR_READY: usize = 2;

static FIRST_THREAD: LazyLock<Figures> = LazyLock::new(|| schedstat(std::process::id()));

/// Adds up the time that threads have spent on a core or in the queue for one. Linux counts both for each thread.
#[derive(Default)]
pub(super) struct Demand {
    nanos_by_thread: HashMap<u32, u64>,
    total: Duration,
}

impl Demand {
    /// The sum so far, for each core. What a thread did between the last call and its end is left out.
    pub fn per_core(&mut self, cores: u32) -> Duration {
        let read = |thread: fs::DirEntry| {
            let thread = thread.file_name().to_str()?.parse().ok()?;
            Some((thread, nanos(&schedstat(thread), RUNNING_OR_READY)?))
        };
        let now = fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(read).collect();
        let before = std::mem::replace(&mut self.nanos_by_thread, now);
        let added =
            |(thread, nanos): (&u32, &u64)| nanos.saturating_sub(before.get(thread).copied().unwrap_or(0));
        self.total += Duration::from_nanos(self.nanos_by_thread.iter().map(added).sum()) / cores;
        self.total
    }
}

/// A count of time, of which each rise is divided by a number that may change.
#[derive(Default)]
pub(super) struct Divided(Mutex<(Duration, Duration)>);

impl Divided {
    pub fn read(&self, count: impl FnOnce() -> Duration, divisor: f64) -> Duration {
        let ((last, total), now) = (&mut *self.0.lock(), count());
        *total += now.saturating_sub(*last).div_f64(divisor);
        *last = now.max(*last);
        *total
    }
}

/// That of the first thread, which runs the first event loop.
pub(super) fn of_loop() -> Duration {
    Duration::from_nanos(nanos(&FIRST_THREAD, RUNNING_OR_READY).unwrap_or(0))
}

/// The part of that which it has spent on a core.
pub(super) fn time_of_loop() -> Duration {
    Duration::from_nanos(nanos(&FIRST_THREAD, RUNNING).unwrap_or(0))
}

/// What the host has taken from the mean core.
pub(super) fn stolen_time() -> Duration {
    static STAT: LazyLock<Figures> = LazyLock::new(|| Figures::at("/proc/stat"));
    STAT.read(stolen).unwrap_or_default()
}

fn stolen(stat: &str) -> Option<Duration> {
    const FIELD: usize = 8;
    const TICK_MILLIS: u64 = 10;
    let mut lines = stat.lines().take_while(|line| line.starts_with("cpu"));
    let ticks: u64 = lines.next()?.split_whitespace().nth(FIELD)?.parse().ok()?;
    Duration::from_millis(ticks.saturating_mul(TICK_MILLIS)).checked_div(lines.count() as u32)
}

fn schedstat(thread: u32) -> Figures {
    Figures::at(format!("/proc/self/task/{thread}/schedstat"))
}

fn nanos(schedstat: &Figures, fields: usize) -> Option<u64> {
    schedstat
        .read(|counts| counts.split_whitespace().take(fields).map(|count| count.parse::<u64>().ok()).sum())
}

#[test]
fn stolen_time_is_that_of_the_mean_core() {
    let stat =
        "cpu  1 2 3 4 5 6 7 300 9 10\ncpu0 0 0 0 0 0 0 0 100 0 0\ncpu1 0 0 0 0 0 0 0 200 0 0\nintr 5\n";
    assert_eq!(
        [stolen(stat), stolen("cpu 1 2 3 4\ncpu0 1 2 3 4\n")],
        [Some(Duration::from_millis(1500)), None]
    );
}
