//! Room for the large lists of tables that are in use at one time.
//!
//! The cache of schemas cannot drop a list while it is being loaded, looked through or judged against. So whoever does
//! that with a large one first takes room for it. The coordinator has room of its own, since askers keep theirs until it answers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use windlass_base::{DatabaseId, HashMap};

/// Room is counted in this many units. A list that is smaller than one takes none.
const UNITS: usize = 256;
/// There is room for so many lists, however large.
const AT_ONCE: usize = 3;
/// A database's requests share its room for this long. Later ones queue anew, so that busy databases let others in.
const SHARED_FOR: Duration = Duration::from_secs(1);

type Granted = OnceCell<(Option<OwnedSemaphorePermit>, Instant)>;

/// Room for one database's list, until this and all that share it are dropped.
pub(crate) struct Lease {
    _shared: Arc<Granted>,
}

pub(crate) struct Lists {
    unit_bytes: usize,
    for_askers: Arc<Semaphore>,
    for_batches: Arc<Semaphore>,
    leases: Mutex<HashMap<DatabaseId, Weak<Granted>>>,
}

impl Lists {
    /// Askers get `bytes`, and the coordinator as many again.
    pub fn new(bytes: usize) -> Self {
        let [for_askers, for_batches] = [(); 2].map(|()| Arc::new(Semaphore::new(UNITS)));
        Self { unit_bytes: (bytes / UNITS).max(64 << 10), for_askers, for_batches, leases: Mutex::default() }
    }

    fn units(&self, bytes: usize) -> u32 {
        (bytes / self.unit_bytes).min(UNITS / AT_ONCE) as u32
    }

    pub fn is_large(&self, bytes: usize) -> bool {
        self.units(bytes) > 0
    }

    /// Whoever holds one must not wait for another.
    pub async fn lease(&self, database: DatabaseId, bytes: usize) -> Option<Lease> {
        let units = Some(self.units(bytes)).filter(|it| *it > 0)?;
        let shared = {
            let mut leases = self.leases.lock();
            let is_open = |it: &Arc<Granted>| it.get().is_none_or(|(_, since)| since.elapsed() < SHARED_FOR);
            leases.get(&database).and_then(Weak::upgrade).filter(is_open).unwrap_or_else(|| {
                let new = Arc::default();
                leases.retain(|_, it| it.strong_count() > 0);
                leases.insert(database, Arc::downgrade(&new));
                new
            })
        };
        let grant = async || (self.for_askers.clone().acquire_many_owned(units).await.ok(), Instant::now());
        shared.get_or_init(grant).await;
        Some(Lease { _shared: shared })
    }

    /// For all the lists of these sizes that one batch has to load.
    pub async fn for_batch(&self, sizes: impl Iterator<Item = usize>) -> Option<OwnedSemaphorePermit> {
        let units = sizes.map(|bytes| self.units(bytes)).sum::<u32>().min(UNITS as u32);
        self.for_batches.clone().acquire_many_owned(Some(units).filter(|it| *it > 0)?).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_lists_take_turns_and_a_busy_database_lets_others_in() {
        let lists = Lists::new(32 << 20);
        let lease = |database, bytes| Box::pin(lists.lease(DatabaseId(database), bytes));
        let mut held = Vec::from_iter([1, 2, 3, 1].map(|it| lease(it, 1 << 30).now_or_never().unwrap()));
        assert!(lease(4, 1000).now_or_never().is_some());
        let (mut fourth, mut again) = (lease(4, 1 << 30), lease(1, 1 << 30));
        assert!((&mut fourth).now_or_never().is_none());
        tokio::time::sleep(SHARED_FOR).await;
        assert!((&mut again).now_or_never().is_none());
        held.remove(1);
        let _fourth = fourth.now_or_never().unwrap();
        assert!((&mut again).now_or_never().is_none());
        held.clear();
        assert!(again.now_or_never().is_some());
    }
}
