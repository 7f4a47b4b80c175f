//! Letting writes in no faster than the cluster saves them, and fairly among databases.
//!
//! A write passes three steps. At the door it is refused, unread, if its database has a standing queue. It waits
//! in the `lobby` until its turn is near, and its body is then read, as it was sent. Then it waits (`queue`) for room
//! in the `window`, and only then is it inflated and parsed. So a write that is refused has cost one copy, and one
//! that is let in is saved long before its client gives up.
//! The window is as wide as the credit that this node's cores (`lag`) and the homes give it. Old rows (`age`) get what
//! live ones leave of it.
//! `journal/admission.md` has the measurements.

mod age;
mod lag;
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
use windlass_stream::Way;

use self::lag::Lag;
use self::queue::{Entry, Key, LaneKey, Queue, Waiter};
use self::room::Room;
use self::window::Window;
use crate::body::{LARGE_BYTES, Share};
use crate::error::{Error, Result};

/// It outlasts a failover, and leaves a second of the four that a write may take.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A body that takes longer than this to arrive no longer keeps others in the lobby.
const PROMPT_READ: Duration = Duration::from_millis(10);
/// A request costs about as much CPU as this much text.
const REQUEST_COST_BYTES: usize = 4 << 10;
/// Cores are short if tasks wake later than this. A write waits for a core some twenty times, here and in other processes.
const MOST_LAG: Duration = Duration::from_millis(4);

pub(crate) struct Admission {
    env: Env,
    keys: RandomState,
    queue: Mutex<Queue>,
    lag: Lag,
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
            lag: Lag::default(),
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
            let is_widening = queue.window.is_widening(now);
            let tenant = queue.arrive(key, now);
            tenant.requests += 1;
            let (is_overloaded, own) = (!is_widening && tenant.is_overloaded(now), tenant.memory.clone());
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
    cost: usize,
    charge: usize,
    /// Its number in the queue, if it had to wait.
    number: Option<u64>,
    /// The bytes in progress when it came, with its own.
    beside: usize,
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

    /// The third step: waits until a body may be worked on that inflates to `bytes`, with rows of this `age`.
    pub async fn wait(&mut self, bytes: usize, age: Duration) -> Result<()> {
        let (cost, began) = (bytes + REQUEST_COST_BYTES, Instant::now());
        let woken = {
            let mut queue = self.admission.queue.lock();
            let lane = (self.key, queue.tenant(self.key).judge(age, began));
            let charge = queue.window.charge(cost, began);
            let beside = queue.running_bytes() + charge;
            let mut turn = Turn { lane, cost, charge, number: None, beside, began };
            let woken = (!queue.try_start(lane, charge)).then(|| {
                let (wake, woken) = oneshot::channel();
                turn.number = queue.push(lane, Waiter { cost, charge, wake }, began);
                woken
            });
            self.turn = (woken.is_none() || turn.number.is_some()).then_some(turn);
            if let Some((number, bytes)) = self.in_lobby.take() {
                queue.leave_lobby(self.key, number, bytes);
            }
            woken
        };
        let Some(woken) = woken else { return Ok(()) };
        if self.turn.is_none() {
            return Err(self.shed());
        }
        // The window may have to widen as soon as a write ends, so the lag should be known by then.
        self.admission.lag.get(&self.admission.env, cost >= LARGE_BYTES);
        let is_late = timeout_at(began + LONGEST_WAIT.saturating_sub(self.waited), woken).await.is_err();
        self.waited += began.elapsed();
        self.admission.waits.observe(self.waited.as_secs_f64());
        self.turn.iter_mut().for_each(|turn| turn.began = Instant::now());
        if is_late { Err(self.shed()) } else { Ok(()) }
    }

    /// Only writes that were dealt with widen the window. `was_held_up` tells whether a home has reported a queue to this
    /// database since a moment.
    pub fn saved(self, was_held_up: impl FnOnce(Instant) -> bool) {
        let Some(Turn { lane, cost, charge, beside, began, .. }) = self.turn else { return };
        let Admission { env, queue, lag, .. } = self.admission;
        let (mut queue, now) = (queue.lock(), Instant::now());
        let (took, used) = (now - began, beside.max(queue.running_bytes()));
        if queue.window.goes_by(took, used)
            && let Some(lag) = lag.get(env, cost >= LARGE_BYTES)
        {
            let way = if lag > MOST_LAG || was_held_up(began) { Way::Congested } else { Way::Clear };
            queue.window.note_way(way, charge, used, took, now);
        }
        queue.note_saved(lane, cost, took, now);
    }

    /// For a write with bad lines. It may never have reached the store, so its speed says nothing.
    pub fn partly_saved(self) {
        if let Some(Turn { lane, cost, .. }) = self.turn {
            self.admission.queue.lock().note_saved(lane, cost, Duration::MAX, Instant::now());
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
        if let Some(Turn { lane, charge, number, .. }) = self.turn
            && number.and_then(|number| queue.withdraw(lane, number)).is_none()
        {
            queue.end(lane, charge);
        }
        queue.tenant(self.key).requests -= 1;
    }
}
