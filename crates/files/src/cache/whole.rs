//! Fetching all of a segment once the gets of its blocks have cost as much as that will.
//!
//! Lookups among millions of series seldom need a block twice, so blocks alone would take minutes to warm a cache. By this rule a
//! segment costs at most twice what the better of the two ways would have. See `journal/cold-lookups.md`.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use windlass_base::HashMap;

use super::StoredSegment;
use super::disk::Name;
use super::fetch::SMALL_BYTES;

/// Gets are counted for this long. A segment that is seldom missed would only push out the blocks of others.
const COUNTED_FOR: Duration = Duration::from_secs(60);
const MAX_COUNTED: usize = 1 << 14;
/// A larger segment than this share of the cache is left to its blocks.
const SHARE_OF_CACHE: u64 = 16;
/// Nothing waits for a turn. The segments that are missed most often are the likeliest to find one free.
const AT_ONCE: usize = 4;
/// The count of a segment that is being fetched.
const UNDER_WAY: usize = usize::MAX;

/// The recent gets of each segment. They are kept by name, since each scan has its own handles on the segments in a volume.
pub(super) struct Misses {
    since: Mutex<(Instant, HashMap<Name, usize>)>,
    turns: Arc<Semaphore>,
}

impl Misses {
    pub fn new() -> Self {
        Self {
            since: Mutex::new((Instant::now(), HashMap::default())),
            turns: Arc::new(Semaphore::new(AT_ONCE)),
        }
    }
}

impl StoredSegment {
    /// Counts the gets that a read is about to make, and may begin to fetch the whole segment beside it.
    pub(super) fn note_misses(&self, gets: usize) {
        let (cache, size) = (&self.cache, self.size());
        let fits = cache.disk.as_ref().is_some_and(|disk| size as u64 <= disk.limit() / SHARE_OF_CACHE);
        if gets == 0 || size <= SMALL_BYTES || !fits {
            return;
        }
        let (began, counts) = &mut *cache.misses.since.lock();
        if began.elapsed() > COUNTED_FOR || counts.len() >= MAX_COUNTED {
            (*began, *counts) = (Instant::now(), HashMap::default());
        }
        let count = counts.entry(self.name).or_default();
        *count = count.saturating_add(gets);
        if (size / SMALL_BYTES..UNDER_WAY).contains(count)
            // Holding it keeps it from being deleted, after which the fetch would put erased rows back on the disk.
            && let Some(segment) = self.me.get().and_then(Weak::upgrade)
            && let Ok(turn) = cache.misses.turns.clone().try_acquire_owned()
        {
            *count = UNDER_WAY;
            cache.env.spawn(async move {
                // A failure leaves it to the reads.
                _ = segment.fetch(0..size, 0).await;
                segment.cache.misses.since.lock().1.remove(&segment.name);
                drop(turn);
            });
        }
    }
}
