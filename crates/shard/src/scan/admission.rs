//! Bounds the memory of large scans, by making them take turns. Small scans never wait here.
//!
//! A query reads nothing until all its owners have sent a first page. If a first page could wait for a
//! seat that only reading frees, two queries on two owners would deadlock. So a scan waits for a *paging*
//! seat only after an empty first page, once it is being read, and a *merging* seat is given back as soon
//! as the first frame is made.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use windlass_base::{DatabaseId, Env, HashMap, Turn, Turns};
use windlass_gather::message::{QueryId, Reply};
use windlass_segment::SCAN_BYTES;

const MIN_SEATS: usize = 4;
/// How long a scan waits in line before it is refused.
const PATIENCE: Duration = Duration::from_secs(30);

/// A number of seats, given out fairly among databases. All the scans of one query share a seat, or a table
/// with more shards here than there are seats could never be read.
pub(super) struct ScanPermits {
    turns: Turns,
    by_query: Mutex<HashMap<QueryId, Weak<Seat>>>,
}

pub(super) type Seat = OnceCell<Turn>;

impl ScanPermits {
    pub fn new(bytes: usize) -> Self {
        Self { turns: Turns::new(bytes.max(MIN_SEATS) / Self::bytes_each(bytes)), by_query: Mutex::default() }
    }

    /// A node with too little memory for the fewest seats makes its scans smaller.
    pub fn bytes_each(bytes: usize) -> usize {
        (bytes / MIN_SEATS).clamp(1, SCAN_BYTES)
    }

    pub async fn take(&self, env: &Env, database: DatabaseId, query: QueryId) -> Result<Arc<Seat>, Reply> {
        let seat = self.seat_of(query);
        let taken = timeout(PATIENCE, seat.get_or_init(|| self.turns.take(database.into()))).await;
        if taken.as_ref().is_ok_and(|turn| turn.is_of_backlog) {
            env.give_way();
        }
        if taken.is_ok() { Ok(seat) } else { Err(Reply::Busy) }
    }

    pub fn try_take(&self, database: DatabaseId, query: QueryId) -> Option<Arc<Seat>> {
        let seat = self.seat_of(query);
        let taken = seat.initialized() || seat.set(self.turns.try_take(database.into())?).is_ok();
        taken.then_some(seat)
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
