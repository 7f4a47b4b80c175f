//! What one run of a plan may assume about memory.

use std::sync::Arc;

use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

/// Together, the parts that have no turn hold no more than a query's memory over this, for each side of a join.
const UNTURNED_SHARE: usize = 8;

#[derive(Default)]
pub(crate) struct Room {
    /// Whether all the rows that the plan reads can be held at once.
    pub fits: bool,
    /// How many other runs of it share the query's memory.
    pub others: usize,
    turn: Option<Turn>,
}

/// How many groups an aggregate makes is not known beforehand, and mostly they are far fewer than its rows. So parts
/// that join against one all start at once, and those that turn out to be large go on in turns.
struct Turn {
    free_bytes: usize,
    turns: Arc<Semaphore>,
    taken: OnceCell<OwnedSemaphorePermit>,
}

impl Room {
    /// For one of `threads` parts that share `memory`. A turn that it takes is given back when this is dropped.
    pub fn of_part(fits: bool, turns: Option<Arc<Semaphore>>, memory: usize, threads: usize) -> Self {
        let free_bytes = memory / UNTURNED_SHARE / threads;
        Self {
            fits,
            others: threads - 1,
            turn: turns.map(|turns| Turn { free_bytes, turns, taken: OnceCell::new() }),
        }
    }

    /// Waits until the plan may hold this much in one place.
    pub async fn make_for(&self, bytes: usize) {
        if let Some(Turn { turns, taken, .. }) = self.turn.as_ref().filter(|turn| bytes > turn.free_bytes) {
            taken
                .get_or_init(async || turns.clone().acquire_owned().await.expect("it is never closed"))
                .await;
        }
    }
}
