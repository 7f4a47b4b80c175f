//! How much a receiver may have on its way to one stream's writer.
//!
//! Receiving a batch costs a writer nearly as much as saving it. If every receiver sent all it has, a writer that fell
//! behind would spend itself on batches that it then refuses. So writes wait at their receivers, where they can still
//! fail cleanly. Each verdict says whether batches are queueing, and the window follows that (`credit`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use windlass_base::{DatabaseId, HashMap};

use crate::credit::Way;

const FIRST_BYTES: usize = 1 << 20;
const MAX_BYTES: usize = 32 << 20;
/// A batch lets smaller ones pass for a second for each this many of its bytes, so a backfill delays no small write.
const YIELDS_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// While a database's batches are refused for its own backlog, each receiver tries one this often.
const TRIAL_EVERY: Duration = Duration::from_millis(20);
/// No write takes longer, so none asks about an earlier sign.
const SIGNS_KEPT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct Window(Arc<Mutex<State>>);

struct State {
    /// A batch may go while fewer bytes than this are on their way, whatever its own size.
    limit: usize,
    sent: usize,
    waiting: BTreeMap<(Instant, u64), (usize, oneshot::Sender<Turn>)>,
    arrivals: u64,
    /// When each database that is held back may try again.
    held_back: HashMap<DatabaseId, Instant>,
    /// When a batch of each last found the way not clear.
    held_up: HashMap<DatabaseId, Instant>,
}

/// The right to send one batch.
pub struct Turn {
    /// `None` once it has been given back.
    window: Option<Window>,
    bytes: usize,
    /// What was on its way when this went, with it.
    beside: usize,
}

/// What a verdict says of the way to the writer.
pub(crate) enum Sign {
    Clear,
    Congested,
    /// The batch's own database must wait, and no other.
    HeldBack,
}

impl Default for Window {
    fn default() -> Self {
        let (waiting, held_back, held_up) = Default::default();
        let state = State { limit: FIRST_BYTES, sent: 0, waiting, arrivals: 0, held_back, held_up };
        Self(Arc::new(Mutex::new(state)))
    }
}

impl Window {
    pub async fn turn(&self, database: DatabaseId, bytes: usize) -> Turn {
        while let Some(again) = self.held_until(database) {
            sleep_until(again).await;
        }
        let granted = {
            let mut state = self.0.lock();
            if state.waiting.is_empty() && state.sent < state.limit {
                state.sent += bytes;
                return Turn { window: Some(self.clone()), bytes, beside: state.sent };
            }
            let (grant, granted) = oneshot::channel();
            state.arrivals += 1;
            let due = Instant::now() + Duration::from_secs_f64(bytes as f64 / YIELDS_BYTES_PER_SECOND);
            let place = (due, state.arrivals);
            state.waiting.insert(place, (bytes, grant));
            granted
        };
        granted.await.expect("a window outlives those who wait at it")
    }

    pub fn has_held_up(&self, database: DatabaseId, since: Instant) -> bool {
        self.0.lock().held_up.get(&database).is_some_and(|&at| at >= since)
    }

    /// `None` if the database may send now. If it is held back, this is then its one trial.
    fn held_until(&self, database: DatabaseId) -> Option<Instant> {
        let mut state = self.0.lock();
        let (again, now) = (state.held_back.get_mut(&database)?, Instant::now());
        if *again > now {
            return Some(*again);
        }
        *again = now + TRIAL_EVERY;
        None
    }
}

impl Turn {
    pub(crate) fn end(self, database: DatabaseId, sign: Sign) {
        let mut state = self.window.as_ref().expect("it is held until it is dropped").0.lock();
        if !matches!(sign, Sign::Clear) {
            if state.held_up.len() == state.held_up.capacity() {
                state.held_up.retain(|_, at| at.elapsed() < SIGNS_KEPT);
            }
            state.held_up.insert(database, Instant::now());
        }
        let way = match sign {
            Sign::Clear => Way::Clear,
            Sign::Congested => Way::Congested,
            Sign::HeldBack => {
                state.held_back.insert(database, Instant::now() + TRIAL_EVERY);
                return;
            }
        };
        let used = match way {
            Way::Clear => self.beside.max(state.sent).max(FIRST_BYTES / 2),
            Way::Congested => self.beside.max(state.sent),
        };
        state.limit = way.adjust(state.limit, self.bytes, used).min(MAX_BYTES);
        state.held_back.remove(&database);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(window) = self.window.take() else { return };
        let mut state = window.0.lock();
        state.sent -= self.bytes;
        while state.sent < state.limit
            && let Some((_, (bytes, grant))) = state.waiting.pop_first()
        {
            match grant.send(Self { window: Some(window.clone()), bytes, beside: state.sent + bytes }) {
                Ok(()) => state.sent += bytes,
                Err(mut unwanted) => unwanted.window = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    const ONE: DatabaseId = DatabaseId(1);

    #[tokio::test(start_paused = true)]
    async fn a_congested_writer_gets_one_batch_at_a_time_and_the_small_ones_first() {
        let window = Window::default();
        window.turn(ONE, 1).await.end(ONE, Sign::Congested);
        let first = window.turn(ONE, 100).await;
        let (mut large, mut small) = (pin!(window.turn(ONE, 1 << 20)), pin!(window.turn(ONE, 100)));
        assert!(window.turn(ONE, 1).now_or_never().is_none());
        assert!(large.as_mut().now_or_never().is_none() && small.as_mut().now_or_never().is_none());
        drop(first);
        assert!(large.as_mut().now_or_never().is_none());
        small.await.end(ONE, Sign::Clear);
        large.await.end(ONE, Sign::Clear);
        let _all = [window.turn(ONE, 1000).await, window.turn(ONE, 1000).await];
    }

    #[tokio::test(start_paused = true)]
    async fn a_database_that_is_held_back_sends_only_trials_and_holds_up_no_other() {
        let (window, began) = (Window::default(), Instant::now());
        window.turn(ONE, 1).await.end(ONE, Sign::HeldBack);
        window.turn(DatabaseId(2), 1).now_or_never().unwrap().end(DatabaseId(2), Sign::Clear);
        assert!(window.has_held_up(ONE, began) && !window.has_held_up(DatabaseId(2), began));
        let (_first, second) = (window.turn(ONE, 1).await, window.turn(ONE, 1).await);
        assert_eq!(began.elapsed(), 2 * TRIAL_EVERY);
        second.end(ONE, Sign::Clear);
        assert!(window.turn(ONE, 1).now_or_never().is_some());
    }
}
