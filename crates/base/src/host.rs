//! The real machine, and a repeatable one for tests.

#![expect(clippy::disallowed_methods, reason = "this is where the real machine comes in")]

mod demand;
mod idle;
#[cfg(target_os = "linux")]
mod uptime;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::{Builder, Runtime};
use tokio::time::Instant;

use self::demand::Divided;
use self::idle::{Idle, become_idle};
use crate::metrics::Metrics;
use crate::threads::{LOW_PRIORITY, Threads, lower_priority_by};

use crate::{Host, Job, cgroup};

/// Beside busy threads this much lower, one that wakes waits a tenth as long as beside those of low priority.
const LOWEST_PRIORITY: i32 = 19;
/// A container's quota can change while it runs.
const RECOUNT_CORES_AFTER: Duration = Duration::from_secs(2);

/// The real clock, randomness and threads.
pub struct SystemHost {
    tasks: Arc<Threads>,
    /// For [`Host::compute`], for [`Host::compute_behind`], for that while it gives way, and for [`Host::compute_ahead`].
    pools: Vec<Runtime>,
    idle: Arc<Idle>,
    parallelism: usize,
    demand: Mutex<demand::Demand>,
    task_time: Divided,
    loop_demand: Divided,
    loop_time: Divided,
    /// With when they were counted.
    cores: Mutex<Option<(Instant, f64)>>,
}

impl SystemHost {
    pub(crate) fn new(threads: usize, metrics: &Metrics) -> Self {
        // Two at least, so that one long compaction on a one-core machine does not hold up every scan.
        let parallelism = std::thread::available_parallelism().map_or(1, usize::from).max(2);
        let pool = |name: &str, threads, on_start: fn()| {
            Builder::new_current_thread()
                .max_blocking_threads(threads)
                .thread_name(name)
                .on_thread_start(on_start)
                .build()
                .expect("a runtime without drivers needs no resources")
        };
        let pools = vec![
            pool("compute", parallelism, || lower_priority_by(LOW_PRIORITY)),
            pool("behind", parallelism, || lower_priority_by(LOWEST_PRIORITY)),
            pool("behind-idle", parallelism, become_idle),
            pool("ahead", parallelism / 2, || {}),
        ];
        Self {
            tasks: Threads::new(threads, metrics),
            pools,
            idle: Arc::new(Idle::new()),
            parallelism,
            demand: Mutex::default(),
            task_time: Divided::default(),
            loop_demand: Divided::default(),
            loop_time: Divided::default(),
            cores: Mutex::default(),
        }
    }

    fn run_on(&self, pool: usize, job: Job) {
        self.pools[pool].spawn_blocking(|| halting_on_panic(job));
    }
}

/// A halted node is recoverable; one that carries on without one of its tasks may not be.
pub(crate) fn halting_on_panic<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        tracing::error!("stopping, because an internal invariant is broken");
        std::process::abort()
    })
}

impl Host for SystemHost {
    fn wall_nanos(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
    }

    #[cfg(target_os = "linux")]
    fn uptime(&self) -> Option<crate::Uptime> {
        uptime::read()
    }

    fn timers_began(&self) -> Option<Instant> {
        self.tasks.timers_began.map(Instant::from_std)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawn_named("unnamed", task);
    }

    fn spawn_named(&self, name: &'static str, task: BoxFuture<'static, ()>) {
        self.tasks.spawn(name, task);
    }

    fn compute(&self, job: Job) {
        self.run_on(0, job);
    }

    /// A lone core would be taken from the requests.
    fn compute_ahead(&self, job: Job) {
        self.run_on(if self.cores() < 2.0 { 0 } else { 3 }, job);
    }

    fn compute_behind(&self, job: Job) {
        if !self.idle.is_used() {
            return self.run_on(1, job);
        }
        let idle = self.idle.clone();
        self.run_on(2, Box::new(move || idle.watch(job)));
    }

    fn give_way(&self) {
        self.idle.want();
    }

    fn is_giving_way(&self) -> bool {
        self.idle.is_wanted()
    }

    fn note_clients(&self, clients: usize) {
        self.tasks.note_clients(clients);
    }

    fn parallelism(&self) -> usize {
        self.parallelism
    }

    fn cores(&self) -> f64 {
        let count = || {
            let whole = std::thread::available_parallelism().map_or(1, usize::from) as f64;
            (Instant::now(), cgroup::Groups::own().cores().map_or(whole, |quota| quota.min(whole)))
        };
        let mut cores = self.cores.lock();
        cores.take_if(|(counted, _)| counted.elapsed() > RECOUNT_CORES_AFTER);
        cores.get_or_insert_with(count).1
    }

    fn cpu_demand(&self) -> Duration {
        self.demand.lock().per_core(self.cores().max(1.0) as u32)
    }

    fn loop_demand(&self) -> Duration {
        self.loop_demand.read(demand::of_loop, self.tasks.loops() as f64)
    }

    fn loop_time(&self) -> Duration {
        self.loop_time.read(demand::time_of_loop, self.tasks.loops() as f64)
    }

    fn task_time(&self) -> Duration {
        let threads = self.tasks.time_and_count().1 as f64;
        self.task_time.read(|| self.tasks.time_and_count().0, self.cores().min(threads))
    }

    fn stolen_time(&self) -> Duration {
        demand::stolen_time()
    }
}

impl Drop for SystemHost {
    fn drop(&mut self) {
        // A plain drop would block, which a task may not do.
        self.pools.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Seeded randomness, a wall clock that follows `tokio::time`, and compute jobs that run at once.
pub struct SeededHost {
    rng: Mutex<StdRng>,
    started: Instant,
    clock_error: AtomicI64,
    loop_demand: Mutex<Duration>,
}

impl SeededHost {
    /// 2025-03-01T00:00:00Z.
    pub const START_NANOS: i64 = 1_740_787_200_000_000_000;

    pub fn new(seed: u64) -> Self {
        Self {
            rng: Mutex::new(StdRng::seed_from_u64(seed)),
            started: Instant::now(),
            clock_error: 0.into(),
            loop_demand: Mutex::default(),
        }
    }

    /// Makes the wall clock read this many nanoseconds more than it would have.
    pub fn set_clock_error(&self, nanos: i64) {
        self.clock_error.store(nanos, Relaxed);
    }

    /// Makes it as if the event loop had been busy for this much longer.
    pub fn add_loop_demand(&self, time: Duration) {
        *self.loop_demand.lock() += time;
    }
}

impl Host for SeededHost {
    fn wall_nanos(&self) -> i64 {
        Self::START_NANOS + self.started.elapsed().as_nanos() as i64 + self.clock_error.load(Relaxed)
    }

    fn random(&self) -> u64 {
        self.rng.lock().random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute(&self, job: Job) {
        job();
    }

    fn loop_demand(&self) -> Duration {
        *self.loop_demand.lock()
    }

    fn loop_time(&self) -> Duration {
        self.loop_demand()
    }
}

#[tokio::test]
async fn work_that_goes_ahead_has_the_priority_of_requests_unless_there_is_one_core() {
    let (env, priority) = (crate::Env::system(), || rustix::process::getpriority_process(None).unwrap());
    let expected = if env.cores() < 2.0 { env.compute(priority).await } else { priority() };
    assert_eq!(env.compute_ahead(priority).await, expected);
}
