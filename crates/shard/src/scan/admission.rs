//! Bounds the memory of large scans, by making them take turns. Small scans never wait here.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use windlass_base::HashMap;
use windlass_gather::message::{QueryId, Reply};

/// About what a large scan holds: frames being made, one waiting, and one kept for a resend.
const SCAN_BYTES: usize = 20 << 20;
const MIN_SEATS: usize = 4;
/// How long a scan waits in line before its asker is told to try again.
const PATIENCE: Duration = Duration::from_secs(4);

/// A number of seats, given out in order of arrival. All the scans of one query share a seat, or a table
/// with more shards here than there are seats could never be read.
pub(super) struct Seats {
    free: Arc<Semaphore>,
    by_query: Mutex<HashMap<QueryId, Weak<Seat>>>,
}

pub(super) type Seat = OnceCell<OwnedSemaphorePermit>;

impl Seats {
    pub fn new(bytes: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(MIN_SEATS.max(bytes / SCAN_BYTES))), by_query: Mutex::default() }
    }

    pub async fn take(&self, query: QueryId) -> Result<Arc<Seat>, Reply> {
        let seat = self.seat_of(query);
        let taken = timeout(PATIENCE, seat.get_or_try_init(|| self.free.clone().acquire_owned())).await;
        if matches!(taken, Ok(Ok(_))) { Ok(seat) } else { Err(Reply::Busy) }
    }

    fn seat_of(&self, query: QueryId) -> Arc<Seat> {
        let mut by_query = self.by_query.lock();
        by_query.retain(|_, seat| seat.strong_count() > 0);
        by_query.get(&query).and_then(Weak::upgrade).unwrap_or_else(|| {
            let seat = Arc::default();
            by_query.insert(query, Arc::downgrade(&seat));
            seat
        })
    }
}
