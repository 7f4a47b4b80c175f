//! Who runs which part.
//!
//! A thread or a helper takes the parts that are meant for it, and then any other. A helper's result comes whole or not at
//! all. So a part that has failed there, or is late, is run here as if it had never been lent.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// A thread with nothing else to do takes a part back that has been away this many times as long as the longest took here.
const PATIENCE_FACTOR: u32 = 2;
const LEAST_PATIENCE: Duration = Duration::from_millis(100);

/// The number of a helper, or `None` for this node.
pub(super) type Home = Option<usize>;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Free,
    Lent(Instant),
    Taken,
}

pub(super) struct Board {
    homes: Vec<Home>,
    /// With the longest that a part has taken here.
    states: Mutex<(Vec<State>, Duration)>,
    changed: Notify,
}

impl Board {
    pub fn new(homes: Vec<Home>) -> Self {
        Self {
            states: Mutex::new((vec![State::Free; homes.len()], Duration::ZERO)),
            homes,
            changed: Notify::new(),
        }
    }

    /// Others' parts are taken from the end, which their own nodes come to last.
    fn free_for(&self, states: &[State], home: Home) -> Option<usize> {
        let mut free = (0..states.len()).filter(|&part| states[part] == State::Free);
        free.clone().find(|&part| self.homes[part] == home).or_else(|| free.next_back())
    }

    /// The parts for one thread, which asks for the next when it has run the last. They end once none can come back.
    pub fn own_parts(self: Arc<Self>) -> impl Stream<Item = usize> {
        stream::unfold((self, None::<Instant>), async |(board, began)| {
            let part = board.take(began.map_or(Duration::ZERO, |it| it.elapsed())).await?;
            Some((part, (board, Some(Instant::now()))))
        })
    }

    async fn take(&self, last_took: Duration) -> Option<usize> {
        loop {
            let changed = self.changed.notified();
            let due = {
                let (states, longest) = &mut *self.states.lock();
                *longest = last_took.max(*longest);
                let lent = |(part, state): (usize, &State)| match state {
                    State::Lent(since) => {
                        Some((*since + LEAST_PATIENCE.max(*longest * PATIENCE_FACTOR), part))
                    }
                    _ => None,
                };
                let (due, part) = match self.free_for(states, None) {
                    Some(part) => (None, part),
                    None => states.iter().enumerate().filter_map(lent).min().map(|it| (Some(it.0), it.1))?,
                };
                let Some(due) = due.filter(|&due| Instant::now() < due) else {
                    states[part] = State::Taken;
                    self.changed.notify_waiters();
                    return Some(part);
                };
                due
            };
            _ = timeout_at(due, changed).await;
        }
    }

    pub fn lend(&self, helper: usize) -> Option<usize> {
        let (states, _) = &mut *self.states.lock();
        self.free_for(states, Some(helper)).inspect(|&part| states[part] = State::Lent(Instant::now()))
    }

    /// Returns once a thread has taken a lent part back.
    pub async fn taken_back(&self, part: usize) {
        loop {
            let changed = self.changed.notified();
            if self.states.lock().0[part] == State::Taken {
                return;
            }
            changed.await;
        }
    }

    /// Ends a loan, and returns whether the helper's result is to be used.
    pub fn settle(&self, part: usize, has_result: bool) -> bool {
        let (states, _) = &mut *self.states.lock();
        let is_lent = matches!(states[part], State::Lent(_));
        if is_lent {
            states[part] = if has_result { State::Taken } else { State::Free };
            self.changed.notify_waiters();
        }
        is_lent && has_result
    }
}
