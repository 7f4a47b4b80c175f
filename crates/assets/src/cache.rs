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
pub struct Cache(Arc<Mutex<quick_cache::unsync::Cache<Place, Cached, ByBytes>>>);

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
        Self(Arc::new(Mutex::new(cache)))
    }

    pub(crate) fn get(&self, place: Place) -> Option<Cached> {
        self.0.lock().get(&place).cloned()
    }

    pub(crate) fn insert(&self, place: Place, cached: Cached) {
        self.0.lock().insert(place, cached);
    }
}
