//! Keeping a shard's batches out of its owner's WAL while a planned move is committed.
//!
//! A put that a move overtakes leaves its batches in doubt. So an owner that is told of a move refuses the shard's
//! batches, which their receivers then send to the next owner, and answers once its last put has settled. No promise
//! rests on this: if the move comes after the pause is over, the fence and the inquest do their work.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::owner::Owner;
use crate::tenure::Tenure;

/// As long as the steward waits for the other owners of a wave, and half a write's patience.
const PAUSE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(2);

/// When a tenure last began to refuse batches.
#[derive(Default)]
pub(crate) struct Farewell(Mutex<Option<Instant>>);

impl Farewell {
    pub fn is_on(&self) -> bool {
        self.0.lock().is_some_and(|began| began.elapsed() < PAUSE)
    }

    /// A steward that cannot commit asks again and again, so each pause is followed by as long without one.
    fn begin(&self) {
        let mut began = self.0.lock();
        if began.is_none_or(|began| began.elapsed() >= 2 * PAUSE) {
            *began = Some(Instant::now());
        }
    }
}

/// Returns once no batch of these tenures is between its put and its verdict.
pub(crate) async fn take_leave(owner: &Owner, tenures: &[Arc<Tenure>]) {
    // Batches get their slot under this lock, so none gets a later one than this.
    let end = {
        let holds = owner.wal.holds.lock();
        tenures.iter().for_each(|tenure| tenure.farewell.begin());
        holds.next()
    };
    while owner.wal.holds.lock().settled() < end {
        sleep(POLL).await;
    }
}
