//! Bounds the memory of large scans, by making them take turns. Small scans never wait here.
//!
//! A query reads nothing until all its owners have sent a first page. If a first page could wait for a
//! seat that only reading frees, two queries on two owners would deadlock. So a scan waits for a *paging*
//! seat only after an empty first page, once it is being read, and a *merging* seat is given back as soon
//! as the first frame is made. A database without a paging seat may borrow a spare one, and as a last resort
//! one whose reader has stalled is taken back for it.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::{DatabaseId, Env, HashMap, Turn, Turns};
use windlass_gather::message::{QueryId, Reply};
use windlass_segment::SCAN_BYTES;

use super::Scans;

const MIN_SEATS: usize = 4;
/// How long a scan waits in line before it is refused.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a scan waits in line before it takes a stalled one's seat, and how long that one's reader must have been away.
/// A reader shows only when it has finished a page, which can be 10 MB as text.
const STALLED_AFTER: Duration = Duration::from_secs(20);
const SEATS_PER_SPARE: usize = 4;

/// A number of seats, given out fairly among databases. All the scans of one query share a seat, or a table
/// with more shards here than there are seats could never be read.
pub(super) struct ScanPermits {
    turns: Turns,
    /// For databases that hold none of the others.
    spare: Turns,
    by_query: Mutex<HashMap<QueryId, Weak<Seat>>>,
}

pub(super) type Seat = OnceCell<Turn>;

impl ScanPermits {
    pub fn new(bytes: usize) -> Self {
        let seats = bytes.max(MIN_SEATS) / Self::bytes_each(bytes);
        Self { turns: Turns::new(seats), spare: Turns::new(0), by_query: Mutex::default() }
    }

    pub fn with_spares(bytes: usize) -> Self {
        Self {
            spare: Turns::new((bytes / Self::bytes_each(bytes)).div_ceil(SEATS_PER_SPARE)),
            ..Self::new(bytes)
        }
    }

    /// A node with too little memory for the fewest seats makes its scans smaller.
    pub fn bytes_each(bytes: usize) -> usize {
        (bytes / MIN_SEATS).clamp(1, SCAN_BYTES)
    }

    pub async fn take(&self, env: &Env, database: DatabaseId, query: QueryId) -> Result<Arc<Seat>, Reply> {
        let seat = self.seat_of(query);
        let taken = timeout(PATIENCE, seat.get_or_init(|| self.turn(database.into()))).await;
        if taken.as_ref().is_ok_and(|turn| turn.is_of_backlog) {
            env.give_way();
        }
        if taken.is_ok() { Ok(seat) } else { Err(Reply::Busy) }
    }

    async fn turn(&self, tenant: u64) -> Turn {
        tokio::select! {
            biased;
            turn = self.turns.take(tenant) => turn,
            turn = self.spare.take(tenant), if self.turns.has_none(tenant) && self.spare.has_none(tenant) => turn,
        }
    }

    pub fn try_take(&self, database: DatabaseId, query: QueryId) -> Option<Arc<Seat>> {
        let seat = self.seat_of(query);
        let taken = seat.initialized() || seat.set(self.turns.try_take(database.into())?).is_ok();
        taken.then_some(seat)
    }

    fn seated(&self) -> Vec<QueryId> {
        let seats: Vec<_> =
            self.by_query.lock().iter().filter_map(|(query, seat)| Some((*query, seat.upgrade()?))).collect();
        seats.into_iter().filter(|(_, seat)| seat.initialized()).map(|(query, _)| query).collect()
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

impl Scans {
    pub(super) async fn paging_seat(
        &self,
        env: &Env,
        database: DatabaseId,
        query: QueryId,
    ) -> Result<Arc<Seat>, Reply> {
        let mut taking = std::pin::pin!(self.paging.take(env, database, query));
        loop {
            tokio::select! {
                biased;
                seat = &mut taking => return seat,
                () = sleep(STALLED_AFTER) => self.free_a_seat_for(database),
            }
        }
    }

    /// Breaks off the query that has stalled longest in the database with the most seats, if that has more than its share.
    fn free_a_seat_for(&self, waiting: DatabaseId) {
        let seated = self.paging.seated();
        let cursors = self.cursors.lock();
        let mut holders: HashMap<_, Instant> = HashMap::default();
        for cursor in cursors.values() {
            if seated.contains(&cursor.query) {
                let asked_at = *cursor.asked_at.lock();
                holders
                    .entry((cursor.database, cursor.query))
                    .and_modify(|last| *last = asked_at.max(*last))
                    .or_insert(asked_at);
            }
        }
        let held = |database| holders.keys().filter(|holder| holder.0 == database).count();
        let own = held(Some(waiting));
        let yields = |database| held(database) > own + usize::from(own > 0);
        let stalled =
            holders.iter().filter(|((database, _), at)| at.elapsed() >= STALLED_AFTER && yields(*database));
        let Some((&(_, query), _)) =
            stalled.max_by_key(|&(&(database, query), at)| (held(database), Reverse(*at), query.0))
        else {
            return;
        };
        let ended: Vec<_> = cursors.iter().filter(|(_, it)| it.query == query).map(|(id, _)| *id).collect();
        drop(cursors);
        tracing::warn!("breaking off a stalled scan, because another database needs its place");
        ended.into_iter().for_each(|id| self.close(id));
    }
}
