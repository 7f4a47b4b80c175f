//! Keeping a shard's batches out of its owner's WAL while a planned move is committed.
//!
//! A put that a move overtakes leaves its batches in doubt. So an owner that is told of a move refuses the shard's
//! batches, which their receivers then send to the next owner, and answers once its last put has settled. No promise
//! rests on this: if the move comes after the pause is over, the fence and the inquest do their work.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::owner::Owner;
use crate::tenure::Tenure;

/// As long as the steward waits for the other owners of a wave, and half a write's patience.
const PAUSE: Duration = Duration::from_secs(2);
/// A steward that cannot commit asks again and again. Its further pauses are this short, and between two of them every
/// waiting receiver tries once.
const SHORT_PAUSE: Duration = Duration::from_millis(700);
const GAP: Duration = Duration::from_millis(300);
const POLL: Duration = Duration::from_millis(2);

/// Until when a tenure refuses batches, or last did.
#[derive(Default)]
pub(crate) struct Farewell(Mutex<Option<Instant>>);

impl Farewell {
    pub fn is_on(&self) -> bool {
        self.0.lock().is_some_and(|until| Instant::now() < until)
    }

    /// `None` if a pause may begin at once, or the present one has long enough to go.
    fn next_chance(&self, now: Instant) -> Option<Instant> {
        self.0.lock().filter(|&until| until < now + SHORT_PAUSE && now < until + GAP).map(|until| until + GAP)
    }

    fn begin(&self, now: Instant) {
        let mut until = self.0.lock();
        let is_first = until.is_none_or(|until| until + PAUSE <= now);
        *until = (*until).max(Some(now + if is_first { PAUSE } else { SHORT_PAUSE }));
    }
}

/// Returns once no batch of these tenures is between its put and its verdict.
pub(crate) async fn take_leave(owner: &Owner, tenures: &[Arc<Tenure>]) {
    if let Some(chance) = tenures.iter().filter_map(|it| it.farewell.next_chance(Instant::now())).max() {
        sleep_until(chance).await;
    }
    tenures.iter().for_each(|tenure| tenure.farewell.begin(Instant::now()));
    // Batches are looked at and get their slot under this lock, so none gets a later one than this.
    let end = owner.wal.holds.lock().next();
    while owner.wal.holds.lock().settled() < end {
        sleep(POLL).await;
    }
}
