//! How much text a home takes, and what the other nodes do once it takes no more.
//!
//! Bodies that are parsed at once share the home's cores, so with too many none would finish in time. They wait instead,
//! for a bounded time, and the rest are refused as they came, unread. Nobody else parses those: that would cost more than
//! the home saves, and the rows would still be its to log and hold.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use windlass_base::{Budget, DatabaseId, HashMap, Reservation};

/// A core parses, logs and applies this much text in about a quarter of a second. So much is worked on at once.
const RUNNING_BYTES_PER_CORE: f64 = (16 << 20) as f64;
const MAX_CORES: f64 = 4.0;
/// That amount is counted in so many shares, since the cores can change.
const SHARES: usize = 1 << 16;
/// At most so many times as much is running or waiting, and it waits for at most so long.
const MAX_QUEUED: usize = 6;
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
/// A database that has no more shares here than this does not wait, whatever the others send.
const SMALL_SHARES: usize = SHARES / 8;

/// The home's side.
pub(crate) struct Credit {
    running: Semaphore,
    /// The shares that are running or waiting, in all and for each database.
    taken: Budget,
    databases: Mutex<HashMap<DatabaseId, Budget>>,
}

/// Leave to parse one body.
pub(crate) struct Grant<'a> {
    _taken: [Reservation; 2],
    _running: Option<SemaphorePermit<'a>>,
}

/// The other side: until when no body of each database is passed on.
#[derive(Default)]
pub(crate) struct Suspensions(Mutex<HashMap<DatabaseId, Instant>>);

impl Default for Credit {
    fn default() -> Self {
        // The second half is only for small databases.
        let taken = Budget::new(2 * MAX_QUEUED * SHARES);
        Self { running: Semaphore::new(SHARES), taken, databases: Mutex::default() }
    }
}

impl Credit {
    pub async fn grant(&self, database: DatabaseId, text_bytes: usize, cores: f64) -> Option<Grant<'_>> {
        let share = text_bytes as f64 / (RUNNING_BYTES_PER_CORE * cores.min(MAX_CORES));
        let shares = ((share * SHARES as f64) as usize).clamp(1, SHARES / 2);
        let (own, is_small) = {
            let mut databases = self.databases.lock();
            databases.retain(|_, taken| taken.used() > 0);
            let taken = databases.entry(database).or_insert_with(|| Budget::new(usize::MAX));
            (taken.reserve_anyway(shares), taken.used() <= SMALL_SHARES)
        };
        let _taken = [own, self.taken.try_reserve(shares)?];
        let _running = match self.running.try_acquire_many(shares as u32) {
            Ok(permit) => Some(permit),
            Err(_) if is_small => None,
            Err(_) if self.taken.used() > MAX_QUEUED * SHARES => return None,
            Err(_) => Some(timeout(LONGEST_WAIT, self.running.acquire_many(shares as u32)).await.ok()?.ok()?),
        };
        Some(Grant { _taken, _running })
    }
}

impl Suspensions {
    pub fn suspend(&self, database: DatabaseId, period: Duration) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.retain(|_, until| now < *until);
        all.insert(database, now + period);
    }

    pub fn has(&self, database: DatabaseId) -> bool {
        self.0.lock().get(&database).is_some_and(|&until| Instant::now() < until)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const QUARTER: usize = RUNNING_BYTES_PER_CORE as usize / 4;

    #[tokio::test(start_paused = true)]
    async fn a_flood_waits_and_is_then_refused_at_once_while_a_small_database_passes() {
        let credit = Credit::default();
        let flood = || credit.grant(DatabaseId(1), QUARTER, 1.0);
        let mut running: Vec<_> = std::iter::from_fn(|| flood().now_or_never()?).collect();
        assert_eq!(running.len(), 4);
        let mut waiting = join_all((running.len()..4 * MAX_QUEUED).map(|_| flood()));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(flood().now_or_never().unwrap().is_none());
        assert!(credit.grant(DatabaseId(1), 100, 1.0).now_or_never().unwrap().is_none());
        assert!(credit.grant(DatabaseId(2), 100, 1.0).now_or_never().unwrap().is_some());

        running.pop();
        assert_eq!(waiting.await.into_iter().flatten().count(), 1, "the others have waited too long");
        drop(running);
        assert_eq!((credit.taken.used(), credit.running.available_permits()), (0, SHARES));
    }
}
