//! What all who merge segments share.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};
use windlass_segment::{SegmentError, SegmentFormat};

use crate::Error;
use crate::cache::StoredSegment;

/// With two, small shards do not wait behind one long merge.
const MERGES_AT_ONCE: usize = 2;
/// The most that a merge holds of the series that it re-sorts, and about how much larger they are than when stored.
const RESORTED_BYTES: u64 = 128 << 20;
const RESORTED_GROWTH: u64 = 8;

/// Bounds how many merges a node runs at once, and the memory that they take.
pub struct Turns {
    merges: Semaphore,
    mebibytes: Semaphore,
    /// The most that one merge is charged, so that it can always run, and a small one beside it.
    largest_charge: u32,
}

impl Turns {
    pub fn new(working_bytes: usize) -> Self {
        let mebibytes = (working_bytes >> 20).clamp(8, 1 << 20);
        let largest_charge = (mebibytes - mebibytes / 8) as u32;
        Self { merges: Semaphore::new(MERGES_AT_ONCE), mebibytes: Semaphore::new(mebibytes), largest_charge }
    }

    pub async fn wait(&self) -> impl Sized {
        self.merges.acquire().await
    }

    /// A merge holds one segment of each input set, and about as much again of output as the largest. It re-sorts the
    /// inputs that are not in the order of `format`.
    pub async fn reserve(&self, inputs: &[Arc<StoredSegment>], format: SegmentFormat) -> impl Sized {
        let is_placed = |format| format == SegmentFormat::THIRD;
        let resorted =
            inputs.iter().map(|it| &it.part.summary).filter(|it| is_placed(it.format) != is_placed(format));
        let resorted = RESORTED_BYTES.min(resorted.map(|it| it.bytes * RESORTED_GROWTH).sum());
        let sets = inputs.chunk_by(|a, b| a.part.summary.id.set == b.part.summary.id.set);
        let held = sets.filter_map(|set| set.iter().map(|segment| segment.part.summary.bytes).max());
        self.reserve_bytes(held.clone().sum::<u64>() + held.max().unwrap_or(0) + resorted).await
    }

    /// Whoever needs a turn as well takes that first.
    pub async fn reserve_bytes(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        self.mebibytes.acquire_many((bytes >> 20).min(self.largest_charge.into()) as u32).await.ok()
    }
}

/// The raw segments, and then those of each rollup, with their positions. The order of one layer's is no matter to another.
pub fn layers(
    segments: &[Arc<StoredSegment>],
) -> impl Iterator<Item = (Vec<usize>, Vec<Arc<StoredSegment>>)> {
    let rollups: BTreeSet<_> = segments.iter().map(|segment| segment.part.summary.rollup).collect();
    rollups.into_iter().map(|rollup| {
        segments
            .iter()
            .enumerate()
            .filter(|it| it.1.part.summary.rollup == rollup)
            .map(|(at, it)| (at, it.clone()))
            .unzip()
    })
}

/// The damage among `inputs` that made reading them fail, or else the `error` itself.
pub async fn explain(inputs: &[Arc<StoredSegment>], error: SegmentError) -> Error {
    StoredSegment::examine_suspects(inputs).await.map_or(error.into(), Error::Damage)
}
