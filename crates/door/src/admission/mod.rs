//! Letting writes in no faster than the cluster saves them, and fairly among databases.
//!
//! A write passes three steps. At the door it is refused, unread, if its database has a standing queue. It waits
//! in the `lobby` until its turn is near, and its body is then read, as it was sent. Then it waits (`queue`) for room
//! in the `window`, and only then is it inflated and parsed. So a write that is refused has cost one copy, and one
//! that is let in is saved long before its client gives up.
//! Old rows first wait for as long as live ones are slow (`backlog`).
//! `journal/admission.md` has the measurements.

mod backlog;
mod lobby;
mod queue;
mod room;
#[cfg(test)]
mod tests;
mod window;

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};
use windlass_base::metrics::{Counter, Histogram, Metrics};
use windlass_base::{Budget, Env};

use self::backlog::{Backlog, Pass};
use self::queue::{Entry, Key, Queue, Waiter};
use self::room::Room;
use self::window::Window;
use crate::body::Share;
use crate::error::{Error, Result};

/// It outlasts a failover, and leaves a second of the four that a write may take.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A body that takes longer than this to arrive no longer keeps others in the lobby.
const PROMPT_READ: Duration = Duration::from_millis(10);
/// A request costs about as much CPU as this much text.
const REQUEST_COST_BYTES: usize = 4 << 10;

pub(crate) struct Admission {
    env: Env,
    keys: RandomState,
    queue: Mutex<Queue>,
    backlog: Backlog,
    room: Mutex<Room>,
    /// For bodies as they were sent. The rest of the memory for requests is kept for inflating those that run.
    sent_bodies: Budget,
    shed: Counter,
    waits: Histogram,
}

impl Admission {
    pub fn new(env: &Env, request_memory_bytes: usize) -> Self {
        let (metrics, now) = (env.metrics(), Instant::now());
        Self {
            env: env.clone(),
            keys: RandomState::new(),
            queue: Mutex::new(Queue::new(
                Window::new(request_memory_bytes / 4, env.parallelism(), now),
                2 * request_memory_bytes,
                now,
            )),
            backlog: Backlog::new(request_memory_bytes / 4),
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
            let tenant = queue.arrive(key, now);
            tenant.requests += 1;
            let (is_overloaded, own) = (tenant.is_overloaded(now), tenant.memory.clone());
            match bytes {
                _ if is_overloaded => (own, (0, Entry::Refuse)),
                Some(bytes) => (own, queue.enter_lobby(key, bytes, now)),
                None => (own, (0, Entry::Read)),
            }
        };
        let share = Share { all: self.sent_bodies.clone(), own };
        let in_lobby = bytes.filter(|_| !matches!(entry, Entry::Refuse)).map(|bytes| (number, bytes));
        let mut ticket =
            Ticket { admission: self, key, share, in_lobby, waited: Duration::ZERO, turn: None, pass: None };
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
        set("write_running_bytes", "How much it is working on", queue.running_bytes);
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
    /// Only backlog has one.
    pass: Option<Pass>,
}

struct Turn {
    cost: usize,
    charge: usize,
    /// Its number in the queue, if it had to wait.
    number: Option<u64>,
    began: Instant,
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

    /// Has a body of `bytes` let live rows go first, if its own `age` makes it backlog.
    pub async fn give_way(&mut self, bytes: usize, age: Duration) -> Result<()> {
        let (backlog, began) = (&self.admission.backlog, Instant::now());
        if !backlog.has(self.key, age) {
            return Ok(());
        }
        let mut pass = pin!(backlog.pass(self.key, bytes + REQUEST_COST_BYTES));
        self.pass = match pass.as_mut().now_or_never() {
            Some(pass) => pass,
            None => {
                // Live bodies may wait behind this one. If none do, the others are better left in their sockets.
                if backlog.is_live(self.key) {
                    self.admission.leave_lobby(self.key, self.in_lobby.take());
                }
                let pass = timeout(LONGEST_WAIT.saturating_sub(self.waited), pass).await;
                self.waited += began.elapsed();
                pass.ok().flatten()
            }
        };
        if self.pass.is_some() { Ok(()) } else { Err(self.shed()) }
    }

    /// The third step: waits until a body that inflates to `bytes` may be worked on.
    pub async fn wait(&mut self, bytes: usize) -> Result<()> {
        let (cost, began) = (bytes + REQUEST_COST_BYTES, Instant::now());
        let woken = {
            let mut queue = self.admission.queue.lock();
            let charge = queue.window.charge(cost, began);
            let turn = self.turn.insert(Turn { cost, charge, number: None, began });
            let woken = (!queue.try_start(self.key, charge)).then(|| {
                let (wake, woken) = oneshot::channel();
                turn.number = Some(queue.push(self.key, Waiter { cost, charge, wake }, began));
                woken
            });
            if let Some((number, bytes)) = self.in_lobby.take() {
                queue.leave_lobby(self.key, number, bytes);
            }
            woken
        };
        let Some(woken) = woken else { return Ok(()) };
        let is_late = timeout_at(began + LONGEST_WAIT.saturating_sub(self.waited), woken).await.is_err();
        self.waited += began.elapsed();
        self.admission.waits.observe(self.waited.as_secs_f64());
        self.turn.iter_mut().for_each(|turn| turn.began = Instant::now());
        if is_late { Err(self.shed()) } else { Ok(()) }
    }

    /// Only writes that were dealt with widen the window.
    pub fn saved(self) {
        self.note_done(|began| began.elapsed());
    }

    /// For a write with bad lines. It may never have reached the store, so its speed says nothing.
    pub fn partly_saved(self) {
        self.note_done(|_| Duration::MAX);
    }

    fn note_done(&self, took: impl FnOnce(Instant) -> Duration) {
        if let Some(Turn { cost, began, .. }) = self.turn {
            let slow_after = {
                let mut queue = self.admission.queue.lock();
                queue.note_saved(self.key, cost, took(began), Instant::now());
                queue.window.slow_after()
            };
            if self.pass.is_none() {
                self.admission.backlog.note_live(self.waited + began.elapsed() > slow_after);
            }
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
        if let Some(Turn { charge, number, .. }) = self.turn
            && number.and_then(|number| queue.withdraw(self.key, number)).is_none()
        {
            queue.end(self.key, charge);
        }
        queue.tenant(self.key).requests -= 1;
    }
}
