//! Letting writes in no faster than the cluster saves them, and fairly among databases.
//!
//! A write passes three steps. At the door it is refused, unread, if its database has a standing queue. Its body
//! is then read, as it was sent, within its database's share of memory. Then it waits its turn (`queue`) for room
//! in the `window`, and only then is it inflated and parsed. So a write that is refused has cost one copy, and one
//! that is let in is saved long before its client gives up. `journal/admission.md` has the measurements.

mod queue;
#[cfg(test)]
mod tests;
mod window;

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use windlass_base::Budget;
use windlass_base::metrics::{Counter, Histogram, Metrics};

use self::queue::{Key, Queue, Waiter};
use self::window::Window;
use crate::body::Share;
use crate::error::{ApiError, ApiResult};

/// It outlasts a failover, and leaves a second of the four that a write may take.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// A request costs about as much CPU as this much text.
const REQUEST_COST_BYTES: usize = 4 << 10;

pub(crate) struct Admission {
    keys: RandomState,
    queue: Mutex<Queue>,
    /// For bodies as they were sent. The rest of the memory for requests is kept for inflating those that run.
    sent_bodies: Budget,
    shed: Counter,
    waits: Histogram,
}

impl Admission {
    pub fn new(metrics: &Metrics, request_memory_bytes: usize) -> Self {
        let now = Instant::now();
        Self {
            keys: RandomState::new(),
            queue: Mutex::new(Queue::new(Window::new(request_memory_bytes / 4, now), now)),
            sent_bodies: Budget::new(request_memory_bytes / 8 * 5),
            shed: metrics.counter("writes_shed", "Writes refused because the cluster could not keep up"),
            waits: metrics
                .seconds("write_queue_seconds", "Time in the queue, of the writes that had to wait"),
        }
    }

    /// The first step, for a write whose body has not been read.
    pub fn enter(&self, database: &str) -> ApiResult<Ticket<'_>> {
        let (key, now) = (self.keys.hash_one(database), Instant::now());
        let mut queue = self.queue.lock();
        let tenant = queue.arrive(key, now);
        tenant.requests += 1;
        let (is_overloaded, own) = (tenant.is_overloaded(now), tenant.memory.clone());
        drop(queue);
        let share = Share { all: self.sent_bodies.clone(), own };
        let ticket = Ticket { admission: self, key, share, turn: None };
        if is_overloaded { Err(ticket.shed()) } else { Ok(ticket) }
    }

    pub fn publish(&self, metrics: &Metrics) {
        let queue = self.queue.lock();
        let set = |name, help, value: usize| metrics.gauge(name, help).set(value as i64);
        set("write_window_bytes", "How much of writes the node works on at once", queue.window.bytes());
        set("write_running_bytes", "How much it is working on", queue.running_bytes);
        set("writes_queued", "Writes that wait for their turn", queue.waiting());
    }
}

/// One write's place at this node, until it is dropped.
pub(crate) struct Ticket<'a> {
    admission: &'a Admission,
    key: Key,
    pub share: Share,
    turn: Option<Turn>,
}

struct Turn {
    cost: usize,
    charge: usize,
    /// Its number in the queue, if it had to wait.
    number: Option<u64>,
    began: Instant,
}

impl Ticket<'_> {
    /// Waits until a body that inflates to `bytes` may be worked on.
    pub async fn wait(&mut self, bytes: usize) -> ApiResult<()> {
        let (cost, began) = (bytes + REQUEST_COST_BYTES, Instant::now());
        let woken = {
            let mut queue = self.admission.queue.lock();
            // However large it is, it leaves room for another.
            let charge = cost.min(queue.window.bytes() / 2);
            let turn = self.turn.insert(Turn { cost, charge, number: None, began });
            if queue.try_start(self.key, charge) {
                return Ok(());
            }
            let (wake, woken) = oneshot::channel();
            turn.number = Some(queue.push(self.key, Waiter { cost, charge, wake }, began));
            woken
        };
        let is_late = timeout(LONGEST_WAIT, woken).await.is_err();
        self.admission.waits.observe(began.elapsed().as_secs_f64());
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
            self.admission.queue.lock().note_saved(self.key, cost, took(began), Instant::now());
        }
    }

    /// The refusal of a write for which there is no room.
    pub fn shed(&self) -> ApiError {
        self.admission.shed.inc();
        let retry_within = self.admission.queue.lock().tenant(self.key).refuse(Instant::now());
        let message =
            "this database is being sent more than the cluster can save; nothing was saved, so send it again";
        ApiError { retry_within, ..ApiError::unavailable(message) }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queue = self.admission.queue.lock();
        if let Some(Turn { charge, number, .. }) = self.turn
            && number.and_then(|number| queue.withdraw(self.key, number)).is_none()
        {
            queue.end(self.key, charge);
        }
        queue.tenant(self.key).requests -= 1;
    }
}
