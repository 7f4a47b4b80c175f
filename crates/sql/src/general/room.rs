//! What one run of a plan may assume about memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{Notify, OnceCell, OwnedSemaphorePermit, Semaphore};

/// Together, the parts that have no turn hold no more than a query's memory over this, for each side of a join.
const UNTURNED_SHARE: usize = 8;

#[derive(Default)]
pub(crate) struct Room {
    /// Whether all the rows that the plan reads can be held at once.
    pub fits: bool,
    /// How many other runs of it share the query's memory.
    pub others: usize,
    /// Whether the plan is an aggregate, of which only the first stage is wanted.
    pub gives_states: bool,
    /// The values that its scans may read, if it `fits`, which rests on an estimate.
    pub most_values: Option<u64>,
    values: AtomicU64,
    /// Is told once they have read more.
    pub overfull: Notify,
    /// Is told when a scan has more groups to merge than it should hold.
    pub outgrown: Notify,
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
            ..Self::default()
        }
    }

    /// Returns whether they were more than it expects.
    pub fn note_values(&self, values: u64) -> bool {
        let so_far = self.values.fetch_add(values, Relaxed) + values;
        self.most_values.is_some_and(|most| so_far > most)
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
