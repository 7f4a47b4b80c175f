//! Letting writes in no faster than the cluster saves them, and fairly among databases.
//!
//! A write passes three steps. At the door it is refused, unread, if its database has a standing queue. It waits
//! in the `lobby` until its turn is near, and its body is then read, as it was sent. Then it waits (`queue`) for room
//! in the `window`, and only then is it inflated and parsed. So a write that is refused has cost one copy, and one
//! that is let in is saved long before its client gives up.
//! The window stands for this node's cores (`lag`). A database whose homes are slow is held to what they save (`lane`), and
//! each home gives its own credit (`windlass_stream::Turn`). Old rows (`age`) get what live ones leave.
//! `journal/admission.md` and `journal/a-window-for-each-home.md` have the measurements.

mod age;
mod lag;
mod lane;
mod lobby;
mod queue;
mod room;
#[cfg(test)]
mod tests;
mod window;

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};
use windlass_base::metrics::{Counter, Histogram, Metrics};
use windlass_base::{Budget, Env};

use self::age::Class;
use self::lag::Lag;
use self::lane::Waiter;
use self::queue::{Entry, Key, LaneKey, Queue};
use self::room::Room;
use self::window::{Charge, Era, Window};
use crate::body::{LARGE_BYTES, Share};
use crate::error::{Error, Result};
use crate::slots::Slots;

/// It outlasts a failover, and leaves a second of the four that a write may take.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A database whose writes are slow needs so much more of them.
const SLOW_WRITE: Duration = Duration::from_millis(600);
/// A body that takes longer than this to arrive no longer keeps others in the lobby.
const PROMPT_READ: Duration = Duration::from_millis(10);
/// A request costs about as much CPU as this much text.
const REQUEST_COST_BYTES: usize = 4 << 10;

pub(crate) struct Admission {
    env: Env,
    keys: RandomState,
    queue: Arc<Mutex<Queue>>,
    lag: Lag,
    connections: Slots,
    room: Mutex<Room>,
    /// For bodies as they were sent. The rest of the memory for requests is kept for inflating those that run.
    sent_bodies: Budget,
    shed: Counter,
    waits: Histogram,
}

impl Admission {
    pub fn new(env: &Env, request_memory_bytes: usize, connections: Slots) -> Self {
        let (metrics, now) = (env.metrics(), Instant::now());
        let window = Window::new(request_memory_bytes / 4, env.parallelism(), now);
        let queue = Arc::new(Mutex::new(Queue::new(window, 2 * request_memory_bytes, now)));
        Self {
            env: env.clone(),
            keys: RandomState::new(),
            queue: queue.clone(),
            lag: Lag::new(env, move |have_kept_up| {
                let mut queue = queue.lock();
                if have_kept_up {
                    queue.forget_running(Instant::now());
                }
                queue.needs_forgetting()
            }),
            connections,
            room: Mutex::new(Room::new(env)),
            sent_bodies: Budget::new(request_memory_bytes / 8 * 5),
            shed: metrics.counter("writes_shed", "Writes refused because the cluster could not keep up"),
            waits: metrics
                .seconds("write_queue_seconds", "Time in the queue, of the writes that had to wait"),
        }
    }

    /// The first step. Returns once a body of `bytes` may be read. With `None`, it is read without waiting.
    pub async fn enter(&self, database: &str, bytes: Option<usize>) -> Result<Ticket<'_>> {
        let (key, now) = (self.keys.hash_one(database), Instant::now());
        let bytes = bytes.map(|bytes| bytes + REQUEST_COST_BYTES);
        let (own, (number, entry)) = {
            let mut queue = self.queue.lock();
            // On one or two cores a small tenant would gain little, and the flood lose a sixth of its speed.
            if queue.window.is_shared(now) && queue.is_backed_up() && self.env.parallelism() > 2 {
                self.env.give_way();
            }
            let window_bytes = queue.window.bytes();
            let tenant = queue.arrive(key, now);
            tenant.requests += 1;
            let is_overloaded = tenant.is_overloaded(window_bytes, self.connections.are_spent(), now);
            let own = tenant.memory.clone();
            match bytes {
                _ if is_overloaded => (own, (0, Entry::Refuse)),
                Some(bytes) => (own, queue.enter_lobby(key, bytes, now)),
                None => (own, (0, Entry::Read)),
            }
        };
        let share = Share { all: self.sent_bodies.clone(), own };
        let in_lobby = bytes.filter(|_| !matches!(entry, Entry::Refuse)).map(|bytes| (number, bytes));
        let mut ticket = Ticket { admission: self, key, share, in_lobby, waited: Duration::ZERO, turn: None };
        let is_let_in = match entry {
            Entry::Read => true,
            Entry::Wait(woken) => {
                let is_let_in = timeout(LONGEST_WAIT, woken).await.is_ok();
                ticket.waited = now.elapsed();
                is_let_in
            }
            Entry::Refuse => false,
        };
        if is_let_in { Ok(ticket) } else { Err(ticket.shed()) }
    }

    fn leave_lobby(&self, key: Key, place: Option<(u64, usize)>) {
        if let Some((number, bytes)) = place {
            self.queue.lock().leave_lobby(key, number, bytes);
        }
    }

    pub fn publish(&self, metrics: &Metrics, memory: &Budget) {
        let room = self.room.lock().percent(
            &self.env,
            self.shed.get(),
            memory.used() as f64 / memory.limit() as f64,
        );
        let queue = self.queue.lock();
        let set = |name, help, value: usize| metrics.gauge(name, help).set(value as i64);
        set(
            "room_percent",
            "What is left of this node's cores or memory for requests; 0 while it sheds writes",
            room,
        );
        set("write_window_bytes", "How much of writes the node works on at once", queue.window.bytes());
        set("write_running_bytes", "How much it is working on", queue.running_bytes());
        set("write_unread_bytes", "Bodies that wait in their sockets", queue.unread_bytes());
        set("writes_queued", "Writes that wait for their turn", queue.waiting());
    }
}

/// One write's place at this node, until it is dropped.
pub(crate) struct Ticket<'a> {
    admission: &'a Admission,
    key: Key,
    share: Share,
    /// Its number and bytes, while the lobby counts it.
    in_lobby: Option<(u64, usize)>,
    /// In the lobby and in the queue.
    pub waited: Duration,
    turn: Option<Turn>,
}

struct Turn {
    lane: LaneKey,
    charge: Charge,
    stage: Stage,
    began: Instant,
}

enum Stage {
    /// It has this number in the queue, and may have been started since.
    Waiting(u64, oneshot::Receiver<Era>),
    Running(Era),
}

impl Ticket<'_> {
    /// The second step: runs `read`, which reads the body.
    pub async fn read<T>(&mut self, read: impl AsyncFnOnce(&Share) -> T) -> T {
        let mut read = pin!(read(&self.share));
        if let Some(body) = read.as_mut().now_or_never() {
            return body;
        }
        if let Ok(body) = timeout(PROMPT_READ, read.as_mut()).await {
            return body;
        }
        self.admission.leave_lobby(self.key, self.in_lobby.take());
        read.await
    }

    /// The third step: waits until a body may be worked on that inflates to `bytes`, with rows of this `age`.
    pub async fn wait(&mut self, bytes: usize, age: Duration) -> Result<()> {
        let (cost, began) = (bytes + REQUEST_COST_BYTES, Instant::now());
        let patience = {
            let mut queue = self.admission.queue.lock();
            let lane = (self.key, queue.tenant(self.key).judge(age, cost, began));
            let charge = queue.charge(lane, cost, began);
            let stage = queue.try_start(lane, charge, began).map(Stage::Running).or_else(|| {
                let (wake, woken) = oneshot::channel();
                Some(Stage::Waiting(queue.push(lane, Waiter { charge, wake }, began)?, woken))
            });
            self.turn = stage.map(|stage| Turn { lane, charge, stage, began });
            if let Some((number, bytes)) = self.in_lobby.take() {
                queue.leave_lobby(self.key, number, bytes);
            }
            if queue.lane(lane).is_slow { LONGEST_WAIT - SLOW_WRITE } else { LONGEST_WAIT }
        };
        let Some(turn) = &mut self.turn else { return Err(self.shed()) };
        let Stage::Waiting(_, woken) = &mut turn.stage else { return Ok(()) };
        self.admission.lag.watch(&self.admission.env, cost >= LARGE_BYTES);
        let started = timeout_at(began + patience.saturating_sub(self.waited), woken).await;
        self.waited += began.elapsed();
        self.admission.waits.observe(self.waited.as_secs_f64());
        let Ok(Ok(era)) = started else { return Err(self.shed()) };
        (turn.stage, turn.began) = (Stage::Running(era), Instant::now());
        Ok(())
    }

    pub fn is_backlog(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.lane.1 == Class::Backlog)
    }

    /// Only writes that were dealt with make room for more. One that is not saved `whole` has bad lines. It may never have
    /// reached the store, so its speed says nothing.
    pub fn saved(self, whole: bool) {
        if let Some(Turn { lane, charge, began, .. }) = self.turn {
            let now = Instant::now();
            self.admission.queue.lock().note_saved(lane, charge.cost, whole.then(|| now - began), now);
        }
    }

    /// The refusal of a write for which there is no room.
    pub fn shed(&self) -> Error {
        self.admission.shed.inc();
        let retry_within = self.admission.queue.lock().tenant(self.key).refuse(Instant::now());
        let message =
            "this database is being sent more than the cluster can save; nothing was saved, so send it again";
        Error { retry_within, ..Error::unavailable(message) }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queue = self.admission.queue.lock();
        if let Some((number, bytes)) = self.in_lobby {
            queue.leave_lobby(self.key, number, bytes);
        }
        if let Some(Turn { lane, charge, stage, .. }) = self.turn.take() {
            let era = match stage {
                Stage::Running(era) => Some(era),
                Stage::Waiting(number, mut woken) => {
                    queue.withdraw(lane, number);
                    woken.try_recv().ok()
                }
            };
            era.inspect(|&era| queue.end(lane, charge, era, Instant::now()));
        }
        queue.tenant(self.key).requests -= 1;
    }
}
