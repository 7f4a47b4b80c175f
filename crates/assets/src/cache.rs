//! Indexes and pages that have been read. They never change, so nothing here is ever out of date.

use std::sync::Arc;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use quick_cache::Weighter;

use crate::Place;
use crate::format::Listed;

#[derive(Clone)]
pub(crate) enum Cached {
    Index(Arc<[Listed]>),
    Page(RecordBatch),
}

/// Clones share it.
#[derive(Clone)]
pub struct Cache {
    kept: Arc<Mutex<quick_cache::unsync::Cache<Place, Cached, ByBytes>>>,
    process_bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Place, Cached> for ByBytes {
    fn weight(&self, _: &Place, cached: &Cached) -> u64 {
        let bytes: usize = match cached {
            Cached::Index(pages) => pages.iter().map(|page| size_of::<Listed>() + page.first_key.len()).sum(),
            Cached::Page(rows) => rows.get_array_memory_size() + rows.schema_ref().fields().size(),
        };
        (size_of::<(Place, Cached)>() + bytes) as u64
    }
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let cache = quick_cache::unsync::Cache::with_weighter(bytes as u64, ByBytes);
        Self { kept: Arc::new(Mutex::new(cache)), process_bytes: usize::MAX }
    }

    /// The same, in a process that may use this much in all.
    #[must_use]
    pub fn within(self, process_bytes: usize) -> Self {
        Self { process_bytes, ..self }
    }

    /// A query can hold a page long after it has left the cache, and then nothing counts it. So none is taken once
    /// the process has only a quarter of its memory left.
    pub(crate) fn takes_pages(&self) -> bool {
        (windlass_base::resident_bytes() as usize) < self.process_bytes / 4 * 3
    }

    pub(crate) fn get(&self, place: Place) -> Option<Cached> {
        self.kept.lock().get(&place).cloned()
    }

    pub(crate) fn insert(&self, place: Place, cached: Cached) {
        self.kept.lock().insert(place, cached);
    }
}
