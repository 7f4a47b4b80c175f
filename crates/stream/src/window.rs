//! How much a receiver may have on its way to one stream's writer.
//!
//! Receiving a batch costs a writer nearly as much as saving it. If every receiver sent all it has, a writer that fell
//! behind would spend itself on batches that it then refuses. So writes wait at their receivers, where they can still
//! fail cleanly, and where databases take turns.
//!
//! The time that a batch takes does not tell a long way from a queue, so it plays no part. Each verdict says whether batches
//! are queueing. The window doubles in each round trip in which it is used and none does, and loses a quarter
//! in each in which they do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use windlass_base::{DatabaseId, HashMap};

const FIRST_BYTES: usize = 1 << 20;
const MAX_BYTES: usize = 64 << 20;
const SMALL_BYTES: usize = 16 << 10;
/// In the line, a byte of backlog counts for so many.
const BACKLOG_WEIGHT: u64 = 16;
/// For a while after a queue, the window grows this many times slower. The next is only seen a round trip after it has begun.
const CAREFUL: (Duration, usize) = (Duration::from_secs(3), 4);
/// While a database's batches are refused for its own backlog, each receiver tries one this often.
const TRIAL_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Window(Arc<Mutex<State>>);

/// A batch need not wait for those of a later kind, not even for their verdicts.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Small,
    Large,
    Backlog,
}

struct State {
    /// A batch may go while fewer bytes than this are on their way, whatever its own size.
    limit: usize,
    careful_until: Instant,
    /// The bytes that are on their way, and the batches in the line, of each kind.
    sent: [usize; 3],
    waiting: [usize; 3],
    /// By their places, and then their order of arrival.
    line: BTreeMap<(u64, u64), (Kind, usize, oneshot::Sender<Turn>)>,
    arrivals: u64,
    /// The place of the batch that went last. One that comes is put its own bytes behind that, or behind the last like it.
    front: u64,
    last_places: HashMap<(DatabaseId, Kind), u64>,
    /// When each database that is held back may try again.
    held_back: HashMap<DatabaseId, Instant>,
}

/// The right to send one batch.
pub struct Turn {
    /// `None` once it has been given back.
    window: Option<Window>,
    kind: Kind,
    bytes: usize,
    /// What was on its way when this went, with it.
    beside: usize,
}

/// What a verdict says of the way to the writer.
#[derive(Clone, Copy)]
pub enum Sign {
    Clear,
    /// Batches queue for a slot or for memory.
    Congested,
    /// The batch's own database must wait, and no other.
    HeldBack,
}

impl Default for Window {
    fn default() -> Self {
        let (sent, waiting, line, arrivals, front, last_places, held_back) = Default::default();
        let (limit, careful_until) = (FIRST_BYTES, Instant::now());
        let state =
            State { limit, careful_until, sent, waiting, line, arrivals, front, last_places, held_back };
        Self(Arc::new(Mutex::new(state)))
    }
}

impl State {
    fn sent_up_to(&self, kind: Kind) -> usize {
        self.sent[..=kind as usize].iter().sum()
    }

    fn all_sent(&self) -> usize {
        self.sent_up_to(Kind::Backlog)
    }

    fn send(&mut self, window: &Window, kind: Kind, bytes: usize) -> Turn {
        self.sent[kind as usize] += bytes;
        Turn { window: Some(window.clone()), kind, bytes, beside: self.all_sent() }
    }
}

impl Window {
    pub async fn turn(&self, database: DatabaseId, bytes: usize, is_backlog: bool) -> Turn {
        while let Some(again) = self.held_until(database) {
            sleep_until(again).await;
        }
        let (kind, weight) = match bytes {
            _ if is_backlog => (Kind::Backlog, BACKLOG_WEIGHT),
            ..=SMALL_BYTES => (Kind::Small, 1),
            _ => (Kind::Large, 1),
        };
        let granted = {
            let state = &mut *self.0.lock();
            let is_first = state.waiting[..=kind as usize].iter().all(|&count| count == 0);
            if is_first && state.sent_up_to(kind) < state.limit {
                return state.send(self, kind, bytes);
            }
            let (grant, granted) = oneshot::channel();
            let place = state.last_places.entry((database, kind)).or_default();
            *place = state.front.max(*place) + weight * bytes as u64;
            state.arrivals += 1;
            state.waiting[kind as usize] += 1;
            state.line.insert((*place, state.arrivals), (kind, bytes, grant));
            granted
        };
        granted.await.expect("a window outlives those who wait at it")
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
    pub fn end(self, database: DatabaseId, sign: Sign) {
        let mut state = self.window.as_ref().expect("it is held until it is dropped").0.lock();
        let (limit, used) = (state.limit, self.beside.max(state.all_sent()));
        // Room that is not used would let a burst through that nobody has agreed to.
        let widest = (2 * used).clamp(FIRST_BYTES, MAX_BYTES);
        match sign {
            Sign::Clear if limit >= widest => {}
            Sign::Clear => {
                let slowness = if Instant::now() < state.careful_until { CAREFUL.1 } else { 1 };
                state.limit = widest.min(limit + self.bytes.div_ceil(slowness));
            }
            Sign::Congested => {
                state.limit = limit.min(used).saturating_sub(self.bytes / 4).max(1);
                state.careful_until = Instant::now() + CAREFUL.0;
            }
            Sign::HeldBack => {
                state.held_back.insert(database, Instant::now() + TRIAL_EVERY);
                return;
            }
        }
        state.held_back.remove(&database);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(window) = self.window.take() else { return };
        let mut state = window.0.lock();
        state.sent[self.kind as usize] -= self.bytes;
        while state.all_sent() < state.limit
            && let Some(((place, _), (kind, bytes, grant))) = state.line.pop_first()
        {
            state.front = place;
            state.waiting[kind as usize] -= 1;
            if state.line.is_empty() {
                state.last_places.clear();
            }
            if let Err(mut unwanted) = grant.send(state.send(&window, kind, bytes)) {
                unwanted.window = None;
                state.sent[kind as usize] -= bytes;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const ONE: DatabaseId = DatabaseId(1);
    const TWO: DatabaseId = DatabaseId(2);
    const LARGE: usize = 1 << 16;

    async fn congested() -> Window {
        let window = Window::default();
        window.turn(ONE, 1, false).await.end(ONE, Sign::Congested);
        window
    }

    #[tokio::test(start_paused = true)]
    async fn a_congested_writer_gets_one_batch_at_a_time_and_the_small_ones_first() {
        let window = congested().await;
        let turn = |bytes| window.turn(ONE, bytes, false);
        let first = turn(100).await;
        let (mut large, mut small) = (pin!(turn(1 << 20)), pin!(turn(100)));
        assert!(turn(1).now_or_never().is_none());
        assert!(large.as_mut().now_or_never().is_none() && small.as_mut().now_or_never().is_none());
        drop(first);
        assert!(large.as_mut().now_or_never().is_none());
        small.await.end(ONE, Sign::Clear);
        large.await.end(ONE, Sign::Clear);
        let _all = [turn(1000).await, turn(1000).await];
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_trip_doubles_the_window_or_takes_a_quarter_and_after_a_queue_it_grows_slowly() {
        let (window, mut counts) = (Window::default(), Vec::new());
        let more = || std::iter::from_fn(|| window.turn(ONE, LARGE, false).now_or_never());
        let mut turns = Vec::from_iter(more());
        for sign in [Sign::Clear, Sign::Clear, Sign::Congested, Sign::Clear, Sign::Clear] {
            counts.push(turns.len());
            for turn in std::mem::take(&mut turns) {
                turn.end(ONE, sign);
                turns.extend(more());
            }
        }
        assert_eq!(counts, [16, 32, 64, 48, 60]);
    }

    #[tokio::test(start_paused = true)]
    async fn databases_take_turns_and_backlog_has_a_small_share() {
        let (window, order) = (congested().await, Mutex::new(String::new()));
        let first = window.turn(ONE, LARGE, false).await;
        let send = async |(name, database, is_backlog)| {
            let _turn = window.turn(database, LARGE, is_backlog).await;
            order.lock().push(name);
        };
        let batches = [&[('x', ONE, true); 2][..], &[('a', ONE, false); 17], &[('b', TWO, false); 2]];
        let mut all = pin!(join_all(batches.concat().into_iter().map(send)));
        assert!(all.as_mut().now_or_never().is_none());
        drop(first);
        all.await;
        assert_eq!(*order.lock(), "ababaaaaaaaaaaaaaxaax");
    }

    #[tokio::test(start_paused = true)]
    async fn live_rows_wait_for_no_verdict_on_backlog() {
        let window = congested().await;
        let _backlog = window.turn(ONE, LARGE, true).await;
        let mut more = pin!(window.turn(ONE, LARGE, true));
        assert!(more.as_mut().now_or_never().is_none());
        assert!(window.turn(ONE, LARGE, false).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_database_that_is_held_back_sends_only_trials_and_holds_up_no_other() {
        let (window, began) = (Window::default(), Instant::now());
        let turn = |database| window.turn(database, 1, false);
        turn(ONE).await.end(ONE, Sign::HeldBack);
        turn(TWO).now_or_never().unwrap().end(TWO, Sign::Clear);
        let (_first, second) = (turn(ONE).await, turn(ONE).await);
        assert_eq!(began.elapsed(), 2 * TRIAL_EVERY);
        second.end(ONE, Sign::Clear);
        assert!(turn(ONE).now_or_never().is_some());
    }
}
