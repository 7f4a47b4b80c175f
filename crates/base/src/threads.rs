//! Which thread runs a task.
//!
//! Waking a thread costs more than most requests do, and so does running where another core has the data in its cache. So a
//! node runs its tasks on one **event loop**, where each hands to the next without the kernel. Two things take a task elsewhere:
//!
//! - While the loops are nearly always busy, there are more of them, and never more than they keep busy. Each has its own
//!   sockets and timers, and none takes work from another. The `seat` of a task says which is its own.
//! - A task that holds an [`Aside`] runs on a pool of low priority, where long work delays nobody else.
//!
//! A task moves between two polls, by being spawned anew. `journal/request-threads.md` has the measurements.

#![expect(clippy::disallowed_methods, reason = "only the real machine has threads")]

mod beat;
mod load;
mod seat;
mod watchdog;

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use rustix::process::{getpid, getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

pub use self::beat::event_loop;
use self::beat::{BEGAN, BUSY, CROWD, KEEPS_BEAT};
use self::load::Load;
pub(crate) use self::load::thread_cpu_time;
pub use self::seat::EventLoop;
use self::seat::{LOOP, SEAT, Seat};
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

/// Drops what takes a millisecond or more to free. On an event loop, that is left to another thread.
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
    Loop(usize),
    Aside,
}

pub(crate) struct Threads {
    first_loop: Handle,
    /// See [`crate::Host::timers_began`].
    pub timers_began: Option<Instant>,
    /// Each starts when it is first needed, and ends when its sender is dropped.
    further_loops: Vec<OnceLock<(Handle, oneshot::Sender<()>)>>,
    aside: OnceLock<Runtime>,
    load: Load,
    watchdog: Watchdog,
    has_crowd: AtomicBool,
}

impl Threads {
    /// The runtime that this is called in becomes the first of at most `count` event loops.
    pub fn new(count: usize, metrics: &Metrics) -> Arc<Self> {
        Arc::new(Self {
            first_loop: Handle::current(),
            timers_began: BEGAN.get(),
            further_loops: (1..count).map(|_| OnceLock::new()).collect(),
            aside: OnceLock::new(),
            load: Load::new(count, metrics),
            watchdog: Watchdog::new(metrics),
            has_crowd: false.into(),
        })
    }

    pub fn spawn(self: &Arc<Self>, name: &'static str, work: BoxFuture<'static, ()>) {
        let (threads, seat) = (self.clone(), Seat::new(self.load.should_shed()));
        Task { threads, name, seat, place: Place::Aside, aside: Weak::new(), work: Some(work) }.start();
    }

    /// The CPU time so far of the tasks that are not aside, and the most threads that they can have.
    pub fn time_and_count(&self) -> (Duration, usize) {
        (self.load.total(), self.further_loops.len() + 1)
    }

    /// How many event loops are in use.
    pub fn loops(&self) -> usize {
        self.load.loops()
    }

    pub fn note_clients(&self, clients: usize) {
        self.has_crowd.store(clients >= CROWD, Relaxed);
    }

    /// Out of descriptors or threads, the tasks stay on the loops before that one.
    fn start_or_do_without(&self, number: usize, start: fn() -> io::Result<(Handle, oneshot::Sender<()>)>) {
        let place = &self.further_loops[number - 1];
        // Many tasks may have set out for it.
        if place.get().is_some() {
            return;
        }
        match start() {
            Ok(started) => _ = place.set(started),
            Err(error) => {
                tracing::warn!(%error, "cannot start another event loop yet");
                self.load.fall_back_to(number);
            }
        }
    }

    fn aside(&self) -> &Handle {
        let start = || {
            let mut pool = Builder::new_multi_thread();
            pool.worker_threads(self.time_and_count().1).thread_name("aside").on_thread_start(lower_priority);
            pool.build().expect("the system has room for a few threads")
        };
        self.aside.get_or_init(start).handle()
    }
}

/// The new thread makes its own runtime, since a task may not drop one.
fn start_loop() -> io::Result<(Handle, oneshot::Sender<()>)> {
    let ((tell, told), (alive, dropped)) = (std::sync::mpsc::channel(), oneshot::channel());
    std::thread::Builder::new().name("loop".into()).spawn(move || match event_loop() {
        Ok(runtime) => _ = (tell.send(Ok(runtime.handle().clone())), runtime.block_on(dropped)),
        Err(error) => _ = tell.send(Err(error)),
    })?;
    Ok((told.recv().map_err(io::Error::other)??, alive))
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A plain drop would block, which a task may not do.
        self.aside.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// One stay of a task in one place.
struct Task {
    threads: Arc<Threads>,
    name: &'static str,
    seat: Seat,
    place: Place,
    aside: Weak<()>,
    work: Option<BoxFuture<'static, ()>>,
}

impl Task {
    fn due_place(&self) -> Place {
        if self.aside.strong_count() > 0 {
            Place::Aside
        } else {
            Place::Loop(self.seat.among(self.threads.loops()))
        }
    }

    fn start(mut self) {
        self.place = self.due_place();
        let threads = self.threads.clone();
        match self.place {
            Place::Aside => threads.aside().spawn(self),
            Place::Loop(0) => threads.first_loop.spawn(self),
            Place::Loop(number) => match threads.further_loops[number - 1].get() {
                Some((handle, _)) => handle.spawn(self),
                // A thread inherits the priority of the one that starts it, and that cannot be raised again.
                None => threads.first_loop.spawn(async move {
                    self.threads.start_or_do_without(number, start_loop);
                    self.start();
                }),
            },
        };
    }

    fn poll_work(&mut self, context: &mut Context<'_>) -> Poll<()> {
        ASIDE.set(Some(std::mem::take(&mut self.aside)));
        SEAT.set(Some(self.seat));
        let work = self.work.as_mut().expect("a task is not polled after its end");
        let polled = halting_on_panic(|| work.as_mut().poll(context));
        (self.aside, self.seat) = (ASIDE.take().unwrap_or_default(), SEAT.take().unwrap_or(self.seat));
        polled
    }

    fn poll_on_loop(&mut self, number: usize, context: &mut Context<'_>) -> Poll<()> {
        LOOP.set(Some(number));
        LITTER.set(Some(Vec::new()));
        let (began, polled, ended) = (Instant::now(), self.poll_work(context), Instant::now());
        let Threads { load, watchdog, .. } = &*self.threads;
        let used = load.report(ended);
        watchdog.observe(self.name, began, ended, used.unwrap_or_default());
        if used.is_some() {
            KEEPS_BEAT.set(self.threads.has_crowd.load(Relaxed) && load.share() >= BUSY);
        }
        // A task is the one that reports as often as it has the loop, so the heavy ones are the first to leave.
        self.seat = self.seat.after_poll(ended, used.is_some() && load.should_shed());
        if let Some(litter) = LITTER.take().filter(|litter| !litter.is_empty()) {
            self.threads.aside().spawn(async move { drop(litter) });
        }
        polled
    }
}

impl Future for Task {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let task = self.get_mut();
        if task.due_place() == task.place {
            let polled = match task.place {
                Place::Loop(number) => task.poll_on_loop(number, context),
                Place::Aside => {
                    let first_loop = task.threads.first_loop.clone();
                    let _with_its_timers = first_loop.enter();
                    task.poll_work(context)
                }
            };
            if polled.is_ready() || task.due_place() == task.place {
                return polled;
            }
        }
        let (threads, aside) = (task.threads.clone(), std::mem::take(&mut task.aside));
        Self { threads, aside, work: task.work.take(), ..*task }.start();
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

    /// Runs a task that tells, whenever it is asked, which loop it is on and which a child of its own is.
    fn witness(threads: &Arc<Threads>, first: fn()) -> impl AsyncFn() -> [usize; 2] + use<> {
        let (parent, (ask, mut asked)) = (threads.clone(), mpsc::unbounded_channel::<oneshot::Sender<_>>());
        let work = async move {
            first();
            while let Some(answer) = asked.recv().await {
                let own = LOOP.get().unwrap();
                parent.spawn(
                    "child",
                    Box::pin(async move { answer.send([own, LOOP.get().unwrap()]).unwrap() }),
                );
            }
        };
        threads.spawn("test", Box::pin(work));
        async move || {
            let (answer, loops) = oneshot::channel();
            ask.send(answer).unwrap();
            loops.await.unwrap()
        }
    }

    #[tokio::test]
    async fn waiting_tasks_spread_over_the_loops_with_their_children_and_come_back() {
        let threads = Threads::new(3, &Metrics::default());
        let witnesses = Vec::from_iter((0..200).map(|_| witness(&threads, || ())));
        for loops in [1, 2, 3, 1] {
            threads.load.hold(loops);
            let mut seen = std::collections::BTreeSet::new();
            for witness in &witnesses {
                seen.insert(witness().await);
            }
            assert!(seen.into_iter().eq((0..loops).map(|number| [number; 2])));
        }
    }

    #[tokio::test]
    async fn tasks_do_without_a_loop_that_cannot_start() {
        let threads = Threads::new(3, &Metrics::default());
        threads.load.hold(3);
        let witnesses = Vec::from_iter((0..50).map(|_| witness(&threads, || ())));
        threads.start_or_do_without(1, || Err(io::Error::other("no room")));
        for witness in &witnesses {
            assert_eq!(witness().await, [0, 0]);
        }
    }

    #[tokio::test]
    async fn a_task_that_is_kept_to_a_loop_stays_there() {
        let threads = Threads::new(8, &Metrics::default());
        threads.load.hold(1);
        let witnesses = [(); 9].map(|()| witness(&threads, || EventLoop::current().keep_this_task()));
        for loops in [1, 8] {
            threads.load.hold(loops);
            for witness in &witnesses {
                assert_eq!(witness().await[0], 0);
            }
        }
    }

    #[tokio::test]
    async fn a_socket_that_has_been_handed_over_needs_no_other_loop() {
        use std::io::{Read, Write};
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let (threads, port) =
            (Threads::new(2, &Metrics::default()), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let mut socket = tokio::net::TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        let (mut client, mut served_by, (moved, has_moved)) =
            (port.accept().unwrap().0, EventLoop::current(), oneshot::channel());
        client.write_all(b"a").unwrap();
        let echo = async move {
            SEAT.set(Some(Seat::Kept(1)));
            tokio::task::yield_now().await;
            served_by.hand_over(&mut socket);
            moved.send(()).unwrap();
            while let Ok(byte) = socket.read_u8().await {
                socket.write_u8(byte).await.unwrap();
            }
        };
        threads.spawn("test", Box::pin(echo));
        has_moved.await.unwrap();
        // From here on the first loop is blocked.
        let mut echoed = [0; 2];
        client.write_all(b"b").unwrap();
        client.read_exact(&mut echoed).unwrap();
        assert_eq!(&echoed, b"ab");
    }
}
