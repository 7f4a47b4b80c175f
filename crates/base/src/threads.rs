//! Which thread runs a task.
//!
//! Waking a thread costs more than most requests do, so a node runs every task on its **event loop**, where one
//! task hands to the next without the kernel. Two things take a task elsewhere:
//!
//! - While the loop is nearly always busy, all tasks run on **workers**: two, four, or as many as they keep busy,
//!   so that those are seldom woken. The tasks come back when one thread would do again.
//! - A task that holds an [`Aside`] runs on a pool of low priority, where long work delays nobody else.
//!
//! A task moves between two polls, by being spawned anew. Its sockets and timers always belong to the loop.
//! `journal/request-threads.md` has the measurements.

#![expect(clippy::disallowed_methods, reason = "only the real machine has threads")]

mod load;
mod watchdog;

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

use self::load::Load;
pub(crate) use self::load::thread_cpu_time;
use self::watchdog::Watchdog;
use crate::host::halting_on_panic;
use crate::metrics::Metrics;

/// How much less the kernel favours long work than the threads that acknowledge writes.
pub(crate) const LOW_PRIORITY: i32 = 5;

thread_local! {
    /// Set while a task is polled. It is alive while that task holds an [`Aside`].
    static ASIDE: Cell<Option<Weak<()>>> = const { Cell::new(None) };
    /// Set while a task is polled that is not aside: what it has given to [`drop_aside`].
    static LITTER: RefCell<Option<Vec<Box<dyn Send>>>> = const { RefCell::new(None) };
}

/// Drops what takes a millisecond or more to free. On the event loop or a worker, that is left to another thread.
pub fn drop_aside(value: impl Send + 'static) {
    let mut value = Some(value);
    let _ = LITTER.try_with(|litter| {
        if let Some(litter) = litter.borrow_mut().as_mut() {
            litter.push(Box::new(value.take()));
        }
    });
}

/// Keeps the task that took it off the event loop. It does nothing in a simulation.
#[must_use]
pub struct Aside(#[expect(dead_code, reason = "it is held, not read")] Arc<()>);

impl Aside {
    /// Takes effect when the task next waits.
    pub fn from_next_poll() -> Self {
        Self::take().0
    }

    /// Also says whether the task has yet to move.
    fn take() -> (Self, bool) {
        let task = ASIDE.take();
        let held = task.as_ref().and_then(Weak::upgrade);
        let must_move = task.is_some() && held.is_none();
        let held = held.unwrap_or_default();
        ASIDE.set(task.map(|_| Arc::downgrade(&held)));
        (Self(held), must_move)
    }
}

/// Moves this task off the event loop, for work that takes a millisecond or more.
pub async fn step_aside() -> Aside {
    let (aside, must_move) = Aside::take();
    if must_move {
        tokio::task::yield_now().await;
    }
    aside
}

/// Call this at the start of a thread whose work can wait.
fn lower_priority() {
    lower_priority_by(LOW_PRIORITY);
}

pub(crate) fn lower_priority_by(niceness: i32) {
    // Counted from the main thread's, since a thread may be started by one that is already low.
    let base = getpriority_process(Some(getpid())).unwrap_or(0);
    let _ = setpriority_process(None, base + niceness);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    Loop,
    /// On the pool of this step.
    Workers(u32),
    Aside,
}

pub(crate) struct Threads {
    event_loop: Handle,
    /// The size of the largest pool. The threads of each start when it is first needed.
    count: usize,
    /// Of two threads, four, and so on.
    workers: Vec<OnceLock<Runtime>>,
    aside: OnceLock<Runtime>,
    load: Load,
    watchdog: Watchdog,
}

impl Threads {
    /// The runtime that this is called in becomes the event loop.
    pub fn new(count: usize, metrics: &Metrics) -> Arc<Self> {
        let last_step = count.next_power_of_two().ilog2();
        let (workers, aside) = ((0..last_step).map(|_| OnceLock::new()).collect(), OnceLock::new());
        let (load, watchdog) = (Load::new(last_step), Watchdog::new(metrics));
        Arc::new(Self { event_loop: Handle::current(), count, workers, aside, load, watchdog })
    }

    pub fn spawn(self: &Arc<Self>, name: &'static str, work: BoxFuture<'static, ()>) {
        self.start(name, work, Weak::new());
    }

    fn start(self: &Arc<Self>, name: &'static str, work: BoxFuture<'static, ()>, aside: Weak<()>) {
        let place = self.place(&aside);
        let runtime = match place {
            Place::Loop => &self.event_loop,
            Place::Workers(step) => match self.workers[step as usize - 1].get() {
                Some(workers) => workers.handle(),
                // A thread inherits the priority of the one that starts it, and that cannot be raised again.
                None => {
                    let threads = self.clone();
                    return drop(self.event_loop.spawn(async move {
                        let size = threads.count.min(1 << step);
                        threads.workers[step as usize - 1].get_or_init(|| pool("worker", size, || ()));
                        threads.start(name, work, aside);
                    }));
                }
            },
            Place::Aside => self.aside(),
        };
        runtime.spawn(Task { threads: self.clone(), name, place, aside, work: Some(work) });
    }

    /// The CPU time so far of the tasks that are not aside, and the most threads that they can have.
    pub fn time_and_count(&self) -> (Duration, usize) {
        (self.load.total(), self.count)
    }

    fn aside(&self) -> &Handle {
        self.aside.get_or_init(|| pool("aside", self.count, lower_priority)).handle()
    }

    /// Runs one poll on the event loop or a worker.
    fn watch<T>(&self, name: &'static str, poll: impl FnOnce() -> T) -> T {
        LITTER.set(Some(Vec::new()));
        let (began, polled, ended) = (Instant::now(), poll(), Instant::now());
        self.watchdog.observe(name, began, ended, self.load.report(ended));
        if let Some(litter) = LITTER.take().filter(|litter| !litter.is_empty()) {
            self.aside().spawn(async move { drop(litter) });
        }
        polled
    }

    fn place(&self, aside: &Weak<()>) -> Place {
        match self.load.step() {
            _ if aside.strong_count() > 0 => Place::Aside,
            0 => Place::Loop,
            step => Place::Workers(step),
        }
    }
}

fn pool(name: &str, size: usize, on_start: fn()) -> Runtime {
    let mut pool = Builder::new_multi_thread();
    pool.worker_threads(size).thread_name(name).on_thread_start(on_start);
    pool.build().expect("the system has room for a few threads")
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A plain drop would block, which a task may not do.
        self.workers
            .iter_mut()
            .chain([&mut self.aside])
            .filter_map(OnceLock::take)
            .for_each(Runtime::shutdown_background);
    }
}

/// One stay of a task in one place.
struct Task {
    threads: Arc<Threads>,
    name: &'static str,
    place: Place,
    aside: Weak<()>,
    work: Option<BoxFuture<'static, ()>>,
}

impl Future for Task {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { threads, name, place, aside, work } = self.get_mut();
        if threads.place(aside) == *place {
            let _on_the_loop = (*place != Place::Loop).then(|| threads.event_loop.enter());
            ASIDE.set(Some(std::mem::take(aside)));
            let task = work.as_mut().expect("a task is not polled after its end");
            let mut poll = || halting_on_panic(|| task.as_mut().poll(context));
            let polled = if *place == Place::Aside { poll() } else { threads.watch(name, poll) };
            *aside = ASIDE.take().unwrap_or_default();
            if polled.is_ready() || threads.place(aside) == *place {
                return polled;
            }
        }
        let work = work.take().expect("a task moves once");
        threads.start(name, work, std::mem::take(aside));
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn thread_name() -> String {
        std::thread::current().name().unwrap_or_default().into()
    }

    #[tokio::test]
    async fn a_task_is_aside_for_as_long_as_it_holds_the_guard() {
        let (done, names) = oneshot::channel();
        Threads::new(1, &Metrics::default()).spawn(
            "test",
            Box::pin(async move {
                let (before, aside) = (thread_name(), step_aside().await);
                drop(step_aside().await);
                // The pool has no timers of its own.
                tokio::time::sleep(Duration::from_millis(1)).await;
                let during = thread_name();
                drop(aside);
                tokio::task::yield_now().await;
                done.send([before, during, thread_name()]).unwrap();
            }),
        );
        assert_eq!(names.await.unwrap(), [thread_name(), "aside".into(), thread_name()]);
    }

    #[tokio::test]
    async fn what_a_task_drops_aside_is_freed_on_another_thread() {
        struct Tells(mpsc::UnboundedSender<String>);
        impl Drop for Tells {
            fn drop(&mut self) {
                self.0.send(thread_name()).unwrap();
            }
        }
        let (threads, (tell, mut told)) = (Threads::new(1, &Metrics::default()), mpsc::unbounded_channel());
        drop_aside(Tells(tell.clone()));
        assert_eq!(told.try_recv(), Ok(thread_name()));
        threads.spawn("test", Box::pin(async move { drop_aside(Tells(tell)) }));
        assert_eq!(told.recv().await.unwrap(), "aside");
    }

    #[tokio::test]
    async fn a_long_poll_counts_as_a_stall_unless_it_is_aside() {
        let (metrics, (done, ended)) = (Metrics::default(), oneshot::channel());
        let (threads, block) = (Threads::new(1, &metrics), || std::thread::sleep(Duration::from_millis(20)));
        let work = async move {
            block();
            let _aside = step_aside().await;
            block();
            tokio::task::yield_now().await;
            done.send(()).unwrap();
        };
        threads.spawn("test", Box::pin(work));
        ended.await.unwrap();
        assert!(metrics.render().contains("windlass_stall_seconds_count 1\n"));
    }

    #[tokio::test]
    async fn a_waiting_task_follows_the_load_to_the_workers_and_back() {
        let threads = Threads::new(3, &Metrics::default());
        let (ask, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<String>>();
        threads.spawn(
            "test",
            Box::pin(async move {
                while let Some(answer) = asked.recv().await {
                    answer.send(thread_name()).unwrap();
                }
            }),
        );
        for (step, expected) in
            [(0, thread_name()), (1, "worker".into()), (2, "worker".into()), (0, thread_name())]
        {
            threads.load.hold(step);
            let (answer, name) = oneshot::channel();
            ask.send(answer).unwrap();
            assert_eq!(name.await.unwrap(), expected);
        }
    }
}
