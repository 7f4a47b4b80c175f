//! Tasks, the wall clock and randomness, passed in so that a simulation can own them.
//!
//! Timers come from `tokio::time`, which a simulation pauses.

use std::any::type_name_of_val;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::metrics::Metrics;
use crate::{SeededHost, SystemHost};

/// Routine checks all wake at multiples of this. A wake-up with cold caches costs more than most of them do.
const BEAT: Duration = Duration::from_millis(256);

/// A piece of blocking work.
pub type Job = Box<dyn FnOnce() + Send>;

/// A moment in one run of a machine, by a clock that nobody can set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uptime {
    /// Random for each start of the machine.
    pub boot: u64,
    pub elapsed: Duration,
}

/// The machine under a node: the real one, or a simulated one.
pub trait Host: Send + Sync + 'static {
    /// Nanoseconds since 1970. May jump either way; no promise may rest on it.
    fn wall_nanos(&self) -> i64;
    fn uptime(&self) -> Option<Uptime> {
        None
    }
    /// From when the first event loop's timers count, if it is a real one. Tokio keeps them in slots of 64 ms, and wakes at
    /// the start of a slot to sort its timers. So one that is due just then takes one wake-up, and any other two.
    fn timers_began(&self) -> Option<Instant> {
        None
    }
    fn random(&self) -> u64;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// The same, with what to call the task if it holds up others.
    fn spawn_named(&self, _name: &'static str, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// Runs CPU-heavy work where it cannot delay acknowledgements.
    fn compute(&self, job: Job);
    /// The same, on a few threads that have the priority of requests.
    fn compute_ahead(&self, job: Job) {
        self.compute(job);
    }
    /// The same, on threads that give way to all others.
    fn compute_behind(&self, job: Job) {
        self.compute(job);
    }
    /// See [`Env::give_way`].
    fn give_way(&self) {}
    fn is_giving_way(&self) -> bool {
        false
    }
    /// See [`Env::note_clients`].
    fn note_clients(&self, _clients: usize) {}
    /// How many jobs [`Self::compute`] runs at once.
    fn parallelism(&self) -> usize {
        1
    }
    /// How many cores this process may use. Under a quota that can be a fraction of one.
    fn cores(&self) -> f64 {
        8.0
    }
    /// The time so far that this process's threads have spent on a core or waiting for one, for each core.
    fn cpu_demand(&self) -> Duration {
        Duration::ZERO
    }
    /// The same for the first event loop, divided by the number of loops: it is a bottleneck only while it is alone.
    fn loop_demand(&self) -> Duration {
        Duration::ZERO
    }
    /// The part of that which the thread has spent on a core.
    fn loop_time(&self) -> Duration {
        Duration::ZERO
    }
    /// The CPU time so far of the tasks on the event loops, for each core that they can use.
    fn task_time(&self) -> Duration {
        Duration::ZERO
    }
    /// The time so far in which a virtual machine's host has kept its cores from running, for each core. No thread is charged for it.
    fn stolen_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// A [`Host`] and a scope for tasks. Cancelling the scope drops its tasks and those of its children.
#[derive(Clone)]
pub struct Env(Arc<Shared>);

struct Shared {
    host: Arc<dyn Host>,
    scope: CancellationToken,
    metrics: Arc<Metrics>,
    first_beat: Instant,
    /// How far the wall clock is known to be ahead, in nanoseconds.
    clock_error: Arc<AtomicI64>,
}

/// The result of a spawned task, or an error if its scope was cancelled. Dropping this detaches the task.
pub type Task<T> = oneshot::Receiver<T>;

pin_project_lite::pin_project! {
    /// An `async fn` would have room for `work` twice, as its argument and where it awaits that, and copy it across.
    struct Unless<C, F> {
        #[pin]
        cancelled: C,
        #[pin]
        work: F,
    }
}

impl<C: Future, F: Future> Future for Unless<C, F> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        if this.cancelled.poll(context).is_ready() {
            Poll::Ready(None)
        } else {
            this.work.poll(context).map(Some)
        }
    }
}

impl Env {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self::with_metrics(host, Metrics::default())
    }

    fn with_metrics(host: Arc<dyn Host>, metrics: Metrics) -> Self {
        Self(Arc::new(Shared {
            first_beat: host.timers_began().unwrap_or_else(Instant::now),
            host,
            scope: CancellationToken::new(),
            metrics: Arc::new(metrics),
            clock_error: Arc::default(),
        }))
    }

    /// The real machine. Call this inside the runtime that is to run the tasks.
    pub fn system() -> Self {
        Self::with_threads(1)
    }

    /// [`Self::system`], whose tasks spread over up to this many event loops when the runtime's own cannot keep up.
    pub fn with_threads(threads: usize) -> Self {
        let metrics = Metrics::default();
        Self::with_metrics(Arc::new(SystemHost::new(threads, &metrics)), metrics)
    }

    /// A repeatable environment for tests.
    pub fn seeded(seed: u64) -> Self {
        Self::new(Arc::new(SeededHost::new(seed)))
    }

    /// A scope that ends with this one, and can also be cancelled alone.
    #[must_use]
    pub fn child(&self) -> Self {
        let Shared { ref host, ref scope, ref metrics, first_beat, ref clock_error } = *self.0;
        Self(Arc::new(Shared {
            host: host.clone(),
            scope: scope.child_token(),
            metrics: metrics.clone(),
            first_beat,
            clock_error: clock_error.clone(),
        }))
    }

    pub fn cancel(&self) {
        self.0.scope.cancel();
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.scope.is_cancelled()
    }

    pub async fn cancelled(&self) {
        self.0.scope.cancelled().await;
    }

    /// Runs `work` here and now, or gives `None` once the scope is cancelled.
    pub fn run<F: Future>(&self, work: F) -> impl Future<Output = Option<F::Output>> {
        Unless { cancelled: self.0.scope.cancelled(), work }
    }

    /// Runs `work` in the background until it ends or the scope is cancelled. A panic in it stops the node.
    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (sender, task) = oneshot::channel();
        let (env, name) = (self.clone(), type_name_of_val(&work));
        let work = Unless { cancelled: self.0.scope.clone().cancelled_owned(), work }.map(move |result| {
            let _keeps_the_host = env;
            _ = result.map(|result| sender.send(result));
        });
        self.0.host.spawn_named(name, Box::pin(work));
        task
    }

    /// Runs `work` in the background to its end, whatever becomes of the scope.
    pub fn detach(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.host.spawn_named(type_name_of_val(&work), Box::pin(work));
    }

    /// Runs `work` in the background while the result is held, polled or not. A panic goes on in the holder's task.
    ///
    /// Work that queues for something shared needs this if its caller may pause, or it would sit on its turn.
    pub fn drive<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (work, result) = work.remote_handle();
        self.detach(work);
        result
    }

    /// Runs CPU-heavy work on the low-priority pool. Work whose caller has gone before it starts is skipped.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute_with(|host, job| host.compute(job), work).await
    }

    /// As [`Self::compute`], for work that must end soon however busy the node is. It does not queue behind scans and merges.
    pub async fn compute_ahead<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute_with(|host, job| host.compute_ahead(job), work).await
    }

    /// As [`Self::compute`], for work that could fill every core. A thread that wakes does not wait for it.
    pub async fn compute_behind<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.compute_with(|host, job| host.compute_behind(job), work).await
    }

    async fn compute_with<T: Send + 'static>(
        &self,
        pool: fn(&dyn Host, Job),
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
            }
        };
        pool(&*self.0.host, Box::new(job));
        // A panic goes on in the caller's task, which stops the node unless it can set the work's input aside.
        result
            .await
            .expect("a host runs every job that is still awaited")
            .unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Says that there is a flood. For a moment, [`Self::compute_behind`] then takes only cores that nothing else wants.
    pub fn give_way(&self) {
        self.0.host.give_way();
    }

    pub fn is_giving_way(&self) -> bool {
        self.0.host.is_giving_way()
    }

    /// Says how many connections clients have open to this process. A crowd is served to a beat.
    pub fn note_clients(&self, clients: usize) {
        self.0.host.note_clients(clients);
    }

    /// How many [`Self::compute`] jobs run at once.
    pub fn parallelism(&self) -> usize {
        self.0.host.parallelism()
    }

    /// See [`Host::cores`].
    pub fn cores(&self) -> f64 {
        self.0.host.cores()
    }

    /// How long to allow a peer like this process for work that takes a whole core `time`.
    pub fn stretch(&self, time: Duration) -> Duration {
        time.div_f64(self.cores().clamp(0.1, 1.0))
    }

    /// See [`Host::cpu_demand`].
    pub fn cpu_demand(&self) -> Duration {
        self.0.host.cpu_demand()
    }

    /// See [`Host::loop_demand`].
    pub fn loop_demand(&self) -> Duration {
        self.0.host.loop_demand()
    }

    /// See [`Host::loop_time`].
    pub fn loop_time(&self) -> Duration {
        self.0.host.loop_time()
    }

    /// See [`Host::task_time`].
    pub fn task_time(&self) -> Duration {
        self.0.host.task_time()
    }

    /// See [`Host::stolen_time`].
    pub fn stolen_time(&self) -> Duration {
        self.0.host.stolen_time()
    }

    /// Nanoseconds since 1970. May jump either way; no promise may rest on it.
    pub fn wall_nanos(&self) -> i64 {
        self.0.host.wall_nanos()
    }

    /// What users mean by "now", in queries and for lines without a time: the wall clock, less its known error.
    pub fn present_nanos(&self) -> i64 {
        self.wall_nanos().saturating_sub(self.0.clock_error.load(Relaxed))
    }

    /// Says how far the wall clock is ahead, for all scopes of this process.
    pub fn correct_clock(&self, nanos_ahead: i64) {
        self.0.clock_error.store(nanos_ahead, Relaxed);
    }

    /// If the machine tells it.
    pub fn uptime(&self) -> Option<Uptime> {
        self.0.host.uptime()
    }

    pub fn random(&self) -> u64 {
        self.0.host.random()
    }

    /// A random duration between a half and one and a half times `mean`.
    pub fn jitter(&self, mean: Duration) -> Duration {
        mean.mul_f64(0.5 + (self.random() >> 11) as f64 / (1u64 << 53) as f64)
    }

    /// Sleeps for about `period`, and wakes together with the process's other routine checks.
    pub async fn doze(&self, period: Duration) {
        let due = Instant::now() + period;
        let beats = (due - self.0.first_beat).div_duration_f64(BEAT).round();
        sleep_until(if period * 4 < BEAT * 3 { due } else { self.0.first_beat + BEAT.mul_f64(beats) }).await;
    }

    /// Sleeps for `time`, or for up to a third less if that spares a wake-up.
    pub async fn nap(&self, time: Duration) {
        sleep_until(self.end_of_nap(time)).await;
    }

    fn end_of_nap(&self, time: Duration) -> Instant {
        let (due, step) = (Instant::now() + time, BEAT / 2);
        let began = self.0.host.timers_began().filter(|_| time >= step * 3);
        due - Duration::from_nanos(began.map_or(0, |it| ((due - it).as_nanos() % step.as_nanos()) as u64))
    }

    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nap_ends_early_and_on_a_beat_of_the_timers() {
        crate::event_loop().unwrap().block_on(async {
            let env = Env::system();
            assert_eq!(env.0.host.timers_began(), Some(env.0.first_beat));
            tokio::time::pause();
            for (millis, is_on_beat) in [(400, true), (100, false), (384, true), (1000, true)] {
                let (began, time) = (Instant::now(), Duration::from_millis(millis));
                let due = env.end_of_nap(time);
                assert!((began + time * 2 / 3..=began + time).contains(&due));
                let past_beat = (due - env.0.first_beat).as_nanos() % (BEAT / 2).as_nanos();
                assert!(if is_on_beat { past_beat == 0 } else { due == began + time });
                sleep_until(due).await;
            }
        });
    }

    #[tokio::test]
    async fn cancelling_a_scope_ends_its_tasks_and_no_others() {
        let parent = Env::system();
        let child = parent.child();
        let stuck = child.child().spawn(std::future::pending::<()>());
        child.cancel();
        assert!(stuck.await.is_err());
        assert_eq!(parent.spawn(async { 1 }).await, Ok(1));
        assert_eq!(parent.compute(|| 2).await, 2);
    }
}
