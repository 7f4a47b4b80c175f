//! How far a scan has come, for one that watches it from outside.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::slice::Slice;
use super::source::Source;
use crate::format::MAX_CHUNK_ROWS;

/// Of the round in hand, if that has slices. Clones share it.
#[derive(Clone, Default)]
pub struct Progress(Arc<Counts>);

#[derive(Default)]
struct Counts {
    slices: AtomicUsize,
    done: AtomicUsize,
    chunks_per_series: AtomicUsize,
}

impl Progress {
    pub(super) fn begin(&self, slices: &[Slice], sources: &[Source], columns: usize) {
        let values: usize = slices.iter().map(|slice| slice.cost).sum();
        let series = sources.iter().map(Source::len).max().unwrap_or(0);
        self.0.slices.store(slices.len(), Relaxed);
        self.0.done.store(0, Relaxed);
        self.0.chunks_per_series.store(values / (series * columns * MAX_CHUNK_ROWS).max(1), Relaxed);
    }

    pub(super) fn note_slice(&self) {
        self.0.done.fetch_add(1, Relaxed);
    }

    /// The slices that have run, and those that have not.
    pub fn slices(&self) -> (usize, usize) {
        let done = self.0.done.load(Relaxed);
        (done, self.0.slices.load(Relaxed).saturating_sub(done))
    }

    /// Into about how many ranges of time it can be cut before several have to decode the same chunks.
    pub fn ranges(&self) -> usize {
        self.0.chunks_per_series.load(Relaxed)
    }
}
