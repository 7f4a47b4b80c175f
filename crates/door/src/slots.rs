//! Room for open connections, and which of them to close when there is none.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use windlass_base::{Budget, HashMap, Reservation};

/// The most that a connection buffers outside the memory for requests.
pub const CONNECTION_BUFFER_BYTES: usize = 64 << 10;
/// Code, stacks and the allocator's slack share a quarter of a node's memory with connections, and need this much of it.
const OTHER_MEMORY_BYTES: usize = 128 << 20;
/// The store, other nodes and the cache get a quarter of the file descriptors, or this many if that is at most half.
const OTHER_DESCRIPTORS: usize = 4096;
/// Once less than one part in so many of the room is left, only busy connections are kept alive.
const SCARCE_ONE_IN: usize = 8;
/// The last part in so many is for connections that are not kept alive, so that a fleet never locks a probe out.
const PASSING_ONE_IN: usize = 16;
/// A connection is busy if its last request came this soon after the answer before it. Closing one frees nothing, since its
/// client opens another at once.
const BUSY_WITHIN: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const SCARCE_SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// How often a full node, or one that is stopping, looks for connections to close.
const URGENT_INTERVAL: Duration = Duration::from_millis(50);
/// A full node closes up to one in so many of its connections at a time, since finding them reads all.
const CLOSED_AT_ONCE: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    /// Take no more requests.
    Finish,
    Close,
}

/// How a connection is keeping the node waiting. Those that it does least harm to close come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// It has never sent a whole request head.
    Silent,
    /// It was busy, or has had one request. If no other comes soon, it is a spare in its client's pool.
    Spare,
    BetweenRequests,
    /// The same, but its client keeps settings and statements here, and does not expect to lose them.
    InSession,
    /// It has yet to send a body, or to take an answer.
    Slow,
}

impl Wait {
    /// For an idle connection whose last request came after `pause`.
    pub fn after(pause: Duration) -> Self {
        if pause < BUSY_WITHIN { Self::Spare } else { Self::BetweenRequests }
    }
}

/// A connection of any protocol.
pub trait Occupant: Send + Sync {
    /// What the node is waiting for from this client, and since when.
    fn wait(&self) -> Option<(Wait, Instant)>;

    fn order(&self, order: Order);
}

/// How long a connection may keep a node waiting that has room.
fn patience(wait: Wait) -> Duration {
    match wait {
        Wait::Silent => Duration::from_secs(60),
        // Longer than clients and load balancers keep an idle connection, so that it is they who close it. A
        // server that closes first races with the next request, and that request fails.
        Wait::Spare | Wait::BetweenRequests | Wait::Slow => Duration::from_secs(15 * 60),
        Wait::InSession => Duration::from_secs(24 * 3600),
    }
}

/// The same, when little room is left. A device that sends seldom is left alone: the one that has waited longest is just about
/// to send, and that request would fail. Its next answer closes it.
fn patience_when_scarce(wait: Wait) -> Duration {
    match wait {
        Wait::Silent => SWEEP_INTERVAL,
        // No whole number of seconds, which would be some fleet's interval.
        Wait::Spare => BUSY_WITHIN + SCARCE_SWEEP_INTERVAL,
        _ => patience(wait),
    }
}

/// The same, when others wait to be let in.
fn patience_when_full(wait: Wait) -> Duration {
    Duration::from_secs(if wait >= Wait::InSession { 10 } else { 1 })
}

#[derive(Clone)]
pub struct Slots(Arc<Shared>);

struct Shared {
    limit: usize,
    memory: Budget,
    /// Told when connections have become scarce, or have outgrown that memory.
    crowded: Notify,
    /// By their addresses in memory.
    open: Mutex<HashMap<usize, Arc<dyn Occupant>>>,
    count: AtomicUsize,
    passing: AtomicUsize,
    freed: Notify,
}

/// A connection's place, until this is dropped.
pub struct Slot {
    slots: Slots,
    key: usize,
    _memory: Reservation,
}

/// Counts a connection that has not been kept alive yet, until this is dropped.
pub struct Passing(Slots);

impl Drop for Passing {
    fn drop(&mut self) {
        self.0.0.passing.fetch_sub(1, Relaxed);
    }
}

impl Slots {
    /// For a node whose requests have an eighth of its memory.
    pub fn new(request_memory_bytes: usize) -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let limit = descriptors - OTHER_DESCRIPTORS.min(descriptors / 2).max(descriptors / 4);
        let bytes = (2 * request_memory_bytes).saturating_sub(OTHER_MEMORY_BYTES).max(request_memory_bytes);
        Self::with_limits(limit, bytes)
    }

    pub(crate) fn with_limits(limit: usize, bytes: usize) -> Self {
        let (open, count, passing, freed, crowded) = Default::default();
        Self(Arc::new(Shared { limit, memory: Budget::new(bytes), crowded, open, count, passing, freed }))
    }

    /// What the connections hold.
    pub fn bytes(&self) -> usize {
        self.0.memory.used()
    }

    pub fn open(&self) -> usize {
        self.0.count.load(Relaxed)
    }

    /// Whether less than one part in so many of the room is left.
    fn lack(&self, one_in: usize) -> bool {
        let lacks = |used, limit| used > limit - limit / one_in;
        lacks(self.open(), self.0.limit) || lacks(self.bytes(), self.0.memory.limit())
    }

    /// Whether only the room for passing connections is left.
    pub(crate) fn are_spent(&self) -> bool {
        self.lack(PASSING_ONE_IN)
    }

    /// For a new connection of HTTP.
    pub fn passing(&self) -> Passing {
        self.0.passing.fetch_add(1, Relaxed);
        Passing(self.clone())
    }

    /// Whether to keep a connection alive after answering a request that came after `pause`.
    ///
    /// Clients that queue for a place fill the last part of the room at once, however many are closed. So a busy connection
    /// stays if enough others are passing. Otherwise each request would cost a new connection for as long as that queue stood.
    pub fn keep(&self, pause: Duration, own: &mut Option<Passing>) -> bool {
        let others = || self.0.passing.load(Relaxed) - usize::from(own.is_some());
        let is_kept = match Wait::after(pause) {
            Wait::Spare => !self.are_spent() || others() * PASSING_ONE_IN >= self.open(),
            _ => !self.lack(SCARCE_ONE_IN),
        };
        own.take_if(|_| is_kept);
        is_kept
    }

    /// Whether those that were let in have grown so far that no connection may grow its buffers.
    pub fn are_outgrown(&self) -> bool {
        self.bytes() > self.0.memory.limit() + self.0.memory.limit() / SCARCE_ONE_IN
    }

    /// Counts memory that a connection has taken.
    pub fn charge(&self, bytes: usize) -> Reservation {
        let memory = self.0.memory.reserve_anyway(bytes);
        if self.lack(SCARCE_ONE_IN) {
            self.0.crowded.notify_one();
        }
        memory
    }

    /// The connection is charged `bytes` from the start.
    pub fn take(&self, connection: Arc<dyn Occupant>, bytes: usize) -> Slot {
        let key = Arc::as_ptr(&connection).addr();
        self.0.open.lock().insert(key, connection);
        self.0.count.fetch_add(1, Relaxed);
        Slot { slots: self.clone(), key, _memory: self.charge(bytes) }
    }

    /// Waits for a free slot. New connections wait in the kernel meanwhile.
    pub async fn make_room(&self) {
        let mut searched: Option<Instant> = None;
        while self.open() >= self.0.limit || self.bytes() >= self.0.memory.limit() {
            if searched.is_none_or(|at| at.elapsed() >= URGENT_INTERVAL) {
                searched = Some(Instant::now());
                self.close_some();
            }
            let _ = timeout(URGENT_INTERVAL, self.0.freed.notified()).await;
        }
    }

    /// Closes the connections that have kept the node waiting for too long.
    pub async fn sweep(&self) -> Infallible {
        loop {
            if !self.lack(SCARCE_ONE_IN) {
                let _ = timeout(SWEEP_INTERVAL, self.0.crowded.notified()).await;
            }
            if self.are_outgrown() {
                self.make_room().await;
            }
            self.close_all(if self.lack(SCARCE_ONE_IN) { patience_when_scarce } else { patience });
            sleep(if self.are_outgrown() { URGENT_INTERVAL } else { SCARCE_SWEEP_INTERVAL }).await;
        }
    }

    /// Lets the requests in progress end, and returns when every connection has closed.
    pub async fn finish(&self) {
        self.0.open.lock().values().for_each(|connection| connection.order(Order::Finish));
        let mut searched = Instant::now();
        while self.open() > 0 {
            let _ = timeout(URGENT_INTERVAL, self.0.freed.notified()).await;
            // Half a request head, or a client of HTTP/2 that does not answer, would hold the node up.
            if searched.elapsed() >= patience_when_full(Wait::Silent) {
                searched = Instant::now();
                self.close_all(
                    |wait| if wait == Wait::Slow { Duration::MAX } else { patience_when_full(wait) },
                );
            }
        }
    }

    /// Closes some of the kind that it does least harm to close, the longest waiting first.
    fn close_some(&self) {
        let mut overdue = self.overdue(patience_when_full);
        overdue.sort_unstable_by_key(|(wait, _)| *wait);
        let kind = overdue.chunk_by(|((a, _), _), ((b, _), _)| a == b).next().unwrap_or_default();
        let some = kind.iter().take(self.open().div_ceil(CLOSED_AT_ONCE));
        some.for_each(|(_, connection)| connection.order(Order::Close));
    }

    fn close_all(&self, patience: impl Fn(Wait) -> Duration) {
        self.overdue(patience).iter().for_each(|(_, connection)| connection.order(Order::Close));
    }

    fn overdue(&self, patience: impl Fn(Wait) -> Duration) -> Vec<((Wait, Instant), Arc<dyn Occupant>)> {
        let (now, open) = (Instant::now(), self.0.open.lock());
        let overdue = |connection: &Arc<dyn Occupant>| {
            let wait = connection.wait().filter(|&(wait, since)| now - since >= patience(wait))?;
            Some((wait, connection.clone()))
        };
        open.values().filter_map(overdue).collect()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let slots = &self.slots.0;
        slots.open.lock().remove(&self.key);
        slots.count.fetch_sub(1, Relaxed);
        slots.freed.notify_one();
    }
}
