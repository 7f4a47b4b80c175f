//! Memtables, segments and scans over them. Only the signatures are here so far.
#![allow(unused)]

mod source;
mod summary;

use std::ops::RangeInclusive;
use std::sync::Arc;

pub use source::{RangeReader, Segment, SegmentError};
pub use summary::{Built, SegmentId, Summary};
use windlass_base::{ClusterId, Env, Epoch, Sequence, TableId};
use windlass_batch::Rows;
use windlass_scan::{Frame, Scan};

/// A batch's place in its shard's order of writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteOrder {
    pub epoch: Epoch,
    pub slot: u64,
    pub position: u32,
}

/// Clones share their content. Batches may be appended in any order, to any of a shard's memtables.
#[derive(Clone, Default)]
pub struct Memtable {}

impl Memtable {
    /// Rows outside the shard's range may be included: scans and flushes leave them out.
    pub fn append(&self, order: WriteOrder, stamp: Sequence, rows: Rows) {}
    pub fn bytes(&self) -> usize {
        0
    }
    pub fn is_empty(&self) -> bool {
        true
    }
    /// Constant time.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot {}
    }
}

/// The batches that a memtable held at one moment.
#[derive(Clone)]
pub struct Snapshot {}

impl Snapshot {
    /// The highest stamp among them.
    pub fn stamp(&self) -> Sequence {
        Sequence(0)
    }
}

/// For each table, the series hashes to keep; `None` drops the table.
pub type Keep = Arc<dyn Fn(TableId) -> Option<RangeInclusive<u64>> + Send + Sync>;

/// One for each node, cheap to clone. Holds the cache of decoded indexes; uses `env.compute` itself.
#[derive(Clone)]
pub struct Engine {}

impl Engine {
    pub fn new(env: Env, cluster: ClusterId, index_cache_bytes: usize) -> Self {
        Self {}
    }
    /// `None` if nothing is kept.
    pub async fn flush(&self, memtables: Vec<Snapshot>, keep: Keep) -> Option<Built> {
        None
    }
    /// `segments` are oldest first, and all older than the memtables.
    pub fn scan(
        &self,
        scan: Scan,
        hashes: RangeInclusive<u64>,
        segments: Vec<Segment>,
        memtables: Vec<Snapshot>,
    ) -> Execution {
        Execution {}
    }
    /// `segments` are oldest first.
    pub fn compact(&self, segments: Vec<Segment>, keep: Keep) -> Compaction {
        Compaction {}
    }
}

/// Send and 'static.
pub struct Execution {}

impl Execution {
    /// A non-empty frame of a few megabytes at most.
    pub async fn next(&mut self) -> Result<Option<Frame>, SegmentError> {
        Ok(None)
    }
    /// Whether `next` is known to have nothing more, which saves a round trip.
    pub fn is_finished(&self) -> bool {
        true
    }
}

/// Send and 'static.
pub struct Compaction {}

impl Compaction {
    /// Outputs share no points, so they can be listed in any order.
    pub async fn next(&mut self) -> Result<Option<Built>, SegmentError> {
        Ok(None)
    }
}

/// Segments to merge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Rising positions in the list; not always adjacent.
    pub inputs: Vec<usize>,
    /// The input whose place the outputs take.
    pub anchor: usize,
}

/// How hard to compact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// While writes arrive: each point is rewritten a few times in all.
    Routine,
    /// For an idle shard, or on request: repeat until there is no plan.
    Full,
}

/// `segments` are oldest first.
pub fn plan_compaction(segments: &[&Summary], effort: Effort) -> Option<Plan> {
    None
}
