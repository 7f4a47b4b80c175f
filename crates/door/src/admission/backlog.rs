//! Live rows before backlog.
//!
//! Senders that come back after an outage send old rows as fast as they are taken, often beside their live ones and over the
//! same connection. So each body is judged by the time of one of its lines, against the freshest that its database has lately
//! been sent. Backlog runs only as far as live writes stay quick, whichever resource is short, and the rest of it waits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use windlass_base::HashMap;

use super::queue::Key;

/// Rows are backlog if they are this much older than their database's freshest, whose senders' clocks may be this slow.
const BEHIND: Duration = Duration::from_secs(90);
const SLOWEST_CLOCK: Duration = Duration::from_secs(15 * 60);
const FRESHEST_REMEMBERED: Duration = Duration::from_secs(30);
/// In each such period the limit is halved, if more than one live write in so many was slow, or else grows by a tenth.
const PERIOD: Duration = Duration::from_millis(100);
const SLOW_ONE_IN: u32 = 10;
const GROWTH: f64 = 1.1;
const LEAST_BYTES: f64 = (128 << 10) as f64;

#[derive(Clone)]
pub(super) struct Backlog(Arc<Mutex<State>>);

struct State {
    /// For each database, the age of its freshest rows, and when some came that were about as fresh.
    freshest: HashMap<Key, (Duration, Instant)>,
    /// More may start while fewer bytes than this run. Each database may run one write in any case.
    limit: f64,
    running: HashMap<Key, usize>,
    waiting: VecDeque<(Key, usize, oneshot::Sender<Pass>)>,
    most_waiting_bytes: usize,
    period_began: Instant,
    /// The live writes of this period, and the slow ones among them.
    live: u32,
    slow: u32,
}

/// Leave for one write of backlog to run.
pub(super) struct Pass {
    backlog: Backlog,
    key: Key,
    bytes: usize,
}

impl Backlog {
    pub fn new(most_waiting_bytes: usize) -> Self {
        let (freshest, running, waiting, live, slow) = Default::default();
        let (limit, period_began) = (f64::INFINITY, Instant::now());
        let state = State { freshest, limit, running, waiting, most_waiting_bytes, period_began, live, slow };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Whether rows of this age are backlog.
    pub fn has(&self, key: Key, age: Duration) -> bool {
        let (freshest, now) = (&mut self.0.lock().freshest, Instant::now());
        let is_recent = |&(_, at): &(Duration, Instant)| now - at < FRESHEST_REMEMBERED;
        let known = freshest.get(&key).copied().filter(is_recent).map(|(age, _)| age);
        let least = known.unwrap_or(SLOWEST_CLOCK).min(age);
        if age > least + BEHIND {
            return true;
        }
        if freshest.len() == freshest.capacity() {
            freshest.retain(|_, it| is_recent(it));
        }
        freshest.insert(key, (least, now));
        false
    }

    /// Whether a database has lately been sent rows that were no backlog.
    pub fn is_live(&self, key: Key) -> bool {
        self.0.lock().freshest.get(&key).is_some_and(|(_, at)| at.elapsed() < FRESHEST_REMEMBERED)
    }

    /// `None` if too much is waiting already.
    pub async fn pass(&self, key: Key, bytes: usize) -> Option<Pass> {
        let (wake, woken) = oneshot::channel();
        self.change(|state| {
            let waiting: usize = state.waiting.iter().map(|&(_, bytes, _)| bytes).sum();
            if waiting < state.most_waiting_bytes || !state.running.contains_key(&key) {
                state.waiting.push_back((key, bytes, wake));
            }
        });
        woken.await.ok()
    }

    pub fn note_live(&self, was_slow: bool) {
        let mut state = self.0.lock();
        (state.live, state.slow) = (state.live + 1, state.slow + u32::from(was_slow));
        if state.period_began.elapsed() >= PERIOD {
            drop(state);
            self.change(|_| ());
        }
    }

    /// Starts the writes that may run after `change`.
    fn change(&self, change: impl FnOnce(&mut State)) {
        let (mut state, mut due) = (self.0.lock(), Vec::new());
        state.adjust(Instant::now());
        change(&mut state);
        let mut running = state.running_bytes();
        for (key, bytes, wake) in
            std::mem::take(&mut state.waiting).into_iter().filter(|it| !it.2.is_closed())
        {
            if running < state.limit || !state.running.contains_key(&key) {
                *state.running.entry(key).or_default() += bytes;
                running += bytes as f64;
                due.push((wake, Pass { backlog: self.clone(), key, bytes }));
            } else {
                state.waiting.push_back((key, bytes, wake));
            }
        }
        // A pass that is not taken is dropped, which takes the lock.
        drop(state);
        due.into_iter().for_each(|(wake, pass)| drop(wake.send(pass)));
    }
}

impl State {
    fn running_bytes(&self) -> f64 {
        self.running.values().sum::<usize>() as f64
    }

    fn adjust(&mut self, now: Instant) {
        let periods = (now - self.period_began).div_duration_f64(PERIOD);
        if periods >= 1.0 {
            self.limit = match self.slow * SLOW_ONE_IN > self.live && !self.running.is_empty() {
                true => (self.limit.min(self.running_bytes()) / 2.0).max(LEAST_BYTES),
                false => self.limit * GROWTH.powf(periods),
            };
            (self.period_began, self.live, self.slow) = (now, 0, 0);
        }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.backlog.change(|state| {
            state.running.entry(self.key).and_modify(|bytes| *bytes -= self.bytes);
            state.running.retain(|_, bytes| *bytes > 0);
        });
    }
}
