//! One run of one node's program: its tasks, its wall clock and its death.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Sleep, sleep};
use windlass_base::{Env, Host, Job};

use super::{NodeId, World};

const LONGEST_STALL_MILLIS: u64 = 40;

/// A handle to a process. Clones share it.
#[derive(Clone)]
pub struct Process {
    pub env: Env,
    host: SimHost,
}

#[derive(Clone)]
struct SimHost(Arc<Shared>);

struct Shared {
    world: Arc<World>,
    node: NodeId,
    span: tracing::Span,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    dead: bool,
    /// Pauses may overlap.
    pauses: usize,
    ever_paused: bool,
    parked: Vec<Waker>,
}

impl Process {
    pub fn new(world: &Arc<World>, node: NodeId) -> Self {
        let span = tracing::error_span!(parent: None, "node", n = node);
        let host = SimHost(Arc::new(Shared { world: world.clone(), node, span, state: Mutex::default() }));
        Self { env: Env::new(Arc::new(host.clone())), host }
    }

    /// As SIGKILL: no task runs again. Requests already sent still arrive.
    pub fn kill(&self) {
        self.host.change(|state| state.dead = true);
        self.env.cancel();
    }

    /// As SIGSTOP: every task stops at the await it has reached, while time goes on.
    pub fn pause(&self) {
        self.host.change(|state| (state.pauses, state.ever_paused) = (state.pauses + 1, true));
    }

    pub fn resume(&self) {
        self.host.change(|state| state.pauses = state.pauses.saturating_sub(1));
    }

    pub fn is_dead(&self) -> bool {
        self.host.0.state.lock().dead
    }

    pub fn was_ever_paused(&self) -> bool {
        self.host.0.state.lock().ever_paused
    }
}

impl SimHost {
    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        change(&mut state);
        let mut parked = std::mem::take(&mut state.parked);
        drop(state);
        // Timers that fell due during a pause fire in no particular order.
        while !parked.is_empty() {
            parked.swap_remove(self.0.world.range(0..parked.len())).wake();
        }
    }

    /// In production the process would abort.
    fn fail(&self, what: &str) {
        self.0.world.violate(format_args!("node {} {what}", self.0.node));
        self.change(|state| state.dead = true);
    }
}

impl Host for SimHost {
    fn wall_nanos(&self) -> i64 {
        self.0.world.true_time() + self.0.world.clocks.error(self.0.node)
    }

    fn random(&self) -> u64 {
        self.0.world.range(0..=u64::MAX)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(Scheduled { host: self.clone(), task, stall: None });
    }

    fn compute(&self, job: Job) {
        let world = &self.0.world;
        let stormy = world.weather().stall > 0.0;
        let takes = if stormy && world.chance(0.1) { world.any_scale(500) } else { world.millis(0..=1) };
        let takes = takes + world.weather().compute;
        self.spawn(Box::pin(async move {
            super::delay(takes).await;
            job();
        }));
    }

    fn parallelism(&self) -> usize {
        2
    }
}

/// A task that runs only when its process may, and when the seed says so.
struct Scheduled {
    host: SimHost,
    task: BoxFuture<'static, ()>,
    stall: Option<Pin<Box<Sleep>>>,
}

impl Future for Scheduled {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { host, task, stall } = &mut *self;
        let world = &host.0.world;
        {
            let mut state = host.0.state.lock();
            if state.dead {
                return Poll::Ready(());
            }
            if state.pauses > 0 {
                state.parked.push(context.waker().clone());
                return Poll::Pending;
            }
        }
        if !world.count_poll() {
            host.fail("spins without waiting for anything");
            return Poll::Ready(());
        }
        let stall_chance = world.weather().stall;
        if stall.is_none() && world.chance(stall_chance) {
            *stall = Some(Box::pin(sleep(world.any_scale(LONGEST_STALL_MILLIS))));
        }
        if let Some(timer) = stall {
            std::task::ready!(timer.as_mut().poll(context));
            *stall = None;
        } else if world.chance(0.2) {
            // To the back of the queue, so that tasks woken together run in any order.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let _span = host.0.span.enter();
        catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(context))).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            host.fail(&format!("panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or_default()));
            Poll::Ready(())
        })
    }
}
