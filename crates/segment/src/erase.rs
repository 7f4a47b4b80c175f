//! What the catalog has removed since data was written: expired times, dropped fields, deleted rows.
//!
//! Nothing is marked in place. Scans hide what is erased, and flushes and compactions leave it out.
//!
//! A delete removes the rows written before it and spares later ones. Catalog sequences tell them
//! apart: a batch carries the *stamp* it was resolved under, and no batch stamped before a delete is
//! acknowledged after it. A segment has one stamp, no lower than any of its batches'. Whoever wrote
//! it applied every delete up to that stamp, and every later delete applies to all of its rows.

use std::sync::Arc;

use windlass_base::{ColumnId, Sequence, TableId};
use windlass_batch::SeriesKey;
use windlass_scan::TimeRange;

use crate::format::{Chunk, Root, TableIndex};
use crate::{Keep, RollupRules, Summary};

/// The erasures of one catalog.
#[derive(Clone)]
pub struct Erase {
    /// The catalog's sequence. It must be at least the stamp of all data that is read.
    pub sequence: Sequence,
    pub of_table: Arc<dyn Fn(TableId) -> Erasures + Send + Sync>,
}

/// What has been removed from one table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Erasures {
    /// Rows before this time have expired, whenever they were written.
    pub keep_from: i64,
    /// Each with the sequence of its drop. A row that has no other field no longer exists.
    pub dropped_columns: Vec<(ColumnId, Sequence)>,
    pub deletes: Vec<Delete>,
    /// Those that cover the table.
    pub rollups: Vec<RollupRules>,
    /// With these, a compaction keeps only the rows that one of them names, whatever their stamps.
    pub only: Option<Vec<Delete>>,
}

/// Removes the rows in `time` of the series that have all of `tags`, if stamped below `sequence`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delete {
    pub sequence: Sequence,
    pub time: TimeRange,
    pub tags: Vec<(ColumnId, String)>,
}

/// What rewriting a segment would gain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waste {
    /// A delete or the drop of a field may apply to it. That also slows its scans.
    pub masked: bool,
    /// An estimate of the bytes that have expired or belong to tables that are not kept.
    pub expired_bytes: u64,
    /// Nothing of it is needed, so it can be unlisted without a rewrite.
    pub all: bool,
}

impl Default for Erasures {
    fn default() -> Self {
        Self {
            keep_from: i64::MIN,
            dropped_columns: Vec::new(),
            deletes: Vec::new(),
            rollups: Vec::new(),
            only: None,
        }
    }
}

impl Erasures {
    /// The erasures of `table`, without those that cannot touch data in `time` stamped `stamp` or later.
    pub(crate) fn of(erase: Option<&Erase>, table: TableId, time: TimeRange, stamp: Sequence) -> Self {
        let mut erasures = erase.map_or_else(Self::default, |erase| (erase.of_table)(table));
        erasures.deletes.retain(|delete| delete.sequence > stamp && delete.time.overlaps(time));
        erasures.deletes.sort_by_key(|delete| delete.time.min);
        erasures.dropped_columns.sort_unstable();
        erasures
    }

    /// The times that have not expired.
    pub(crate) fn unexpired(&self) -> TimeRange {
        TimeRange { min: self.keep_from, max: i64::MAX }
    }

    pub(crate) fn is_dropped(&self, column: ColumnId) -> bool {
        self.dropped_columns.binary_search_by_key(&column, |dropped| dropped.0).is_ok()
    }

    /// Whether a delete names a series of the table, and overlaps one of its chunks.
    pub(crate) fn may_delete_from(&self, index: &TableIndex) -> bool {
        (0..index.series_count()).any(|series| {
            let (holes, chunks) = (self.holes(index.key(series)), &index.chunks[index.chunks_of(series)]);
            holes.0.iter().any(|(_, hole)| chunks.iter().any(|chunk| chunk.time.overlaps(*hole)))
        })
    }

    /// The deletes that name a series.
    #[inline]
    pub(crate) fn holes(&self, key: &[u8]) -> Holes {
        let names = |delete: &&Delete| {
            delete.tags.iter().all(|(tag, value)| {
                SeriesKey::tag(key, *tag).is_some_and(|its| its == value || value == SeriesKey::ANY_VALUE)
            })
        };
        let mut holes = Holes(self.deletes.iter().filter(names).map(|it| (it.sequence, it.time)).collect());
        if let Some(only) = &self.only {
            let mut windows =
                Vec::from_iter(only.iter().filter(names).map(|it| it.time).filter(|it| !it.is_empty()));
            coalesce(&mut windows);
            holes.keep_only(&windows);
        }
        holes
    }
}

/// Sorts times, and joins those that overlap or adjoin.
pub(crate) fn coalesce(ranges: &mut Vec<TimeRange>) {
    ranges.sort_unstable_by_key(|range| range.min);
    ranges.dedup_by(|next, held| {
        let joins = next.min <= held.max.saturating_add(1);
        held.max = if joins { held.max.max(next.max) } else { held.max };
        joins
    });
}

/// The deletes of one series, by rising start.
pub(crate) struct Holes(Vec<(Sequence, TimeRange)>);

impl Holes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Leaves nothing but `windows`, which rise.
    pub fn keep_only(&mut self, windows: &[TimeRange]) {
        let starts = [Some(i64::MIN)].into_iter().chain(windows.iter().map(|it| it.max.checked_add(1)));
        let ends = windows.iter().map(|it| it.min.checked_sub(1)).chain([Some(i64::MAX)]);
        let gaps = starts.zip(ends).filter_map(|(min, max)| Some(TimeRange { min: min?, max: max? }));
        self.0.extend(gaps.map(|gap| (Sequence(u64::MAX), gap)));
        self.0.sort_by_key(|hole| hole.1.min);
    }

    /// Whether a row that was stamped `stamp` is deleted.
    pub fn removes(&self, stamp: Sequence, time: i64) -> bool {
        self.0.iter().any(|&(sequence, hole)| stamp < sequence && hole.contains(time))
    }

    /// Calls `visit` with each part of `time` that is left of a segment stamped `stamp`.
    #[inline]
    pub fn for_each_remnant(&self, stamp: Sequence, mut time: TimeRange, mut visit: impl FnMut(TimeRange)) {
        for &(sequence, hole) in &self.0 {
            if sequence <= stamp || !hole.overlaps(time) {
                continue;
            }
            if time.min < hole.min {
                visit(TimeRange { min: time.min, max: hole.min - 1 });
            }
            if time.max <= hole.max {
                return;
            }
            time.min = hole.max + 1;
        }
        if !time.is_empty() {
            visit(time);
        }
    }
}

impl Waste {
    /// Also returns the tables that have expired in part or have deletes, of which only their indexes can tell.
    pub(crate) fn of(
        summary: &Summary,
        root: &Root,
        keep: &Keep,
        erase: Option<&Erase>,
    ) -> (Self, Vec<Expiring>, Vec<(TableId, Erasures)>) {
        let (mut waste, mut expiring, mut deleted) =
            (Self { all: true, ..Self::default() }, Vec::new(), Vec::new());
        for entry in &root.tables {
            let (time, bytes) = (entry.time, entry.index.end - entry.pages.start);
            let erasures = Erasures::of(erase, entry.table, time, summary.stamp);
            let left = time.intersect(erasures.unexpired());
            let deletes_all = |delete: &Delete| delete.tags.is_empty() && delete.time.covers(left);
            let is_kept =
                keep(entry.table).is_some_and(|kept| !entry.pieces_of(&kept).is_empty()) && !left.is_empty();
            // Also for another shard's table: its erased rows stay in the bucket for as long as any shard lists this.
            if !left.is_empty() {
                waste.masked |= erasures.dropped_columns.iter().any(|dropped| dropped.1 > summary.stamp);
                if erasures.deletes.iter().any(|delete| delete.time.overlaps(left)) {
                    deleted.push((entry.table, erasures.clone()));
                }
            }
            if !is_kept {
                waste.expired_bytes += bytes;
                continue;
            }
            waste.all &= erasures.deletes.iter().any(deletes_all);
            // A few late rows expire long before the bulk does, and are not worth reading an index for.
            let dense = Some(time.intersect(summary.bulk)).filter(|dense| !dense.is_empty()).unwrap_or(time);
            waste.expired_bytes += u64::from(erasures.keep_from > time.min);
            if erasures.keep_from > dense.min {
                expiring.push(Expiring { table: entry.table, keep_from: erasures.keep_from, bytes });
            }
        }
        (waste, expiring, deleted)
    }
}

/// A table of a segment, some of whose rows have expired.
pub(crate) struct Expiring {
    pub table: TableId,
    pub keep_from: i64,
    pub bytes: u64,
}

impl Expiring {
    /// Rows are taken to lie evenly over each of the table's `chunks`.
    pub fn expired_bytes(&self, chunks: &[Chunk]) -> u64 {
        let expired = |&Chunk { time, weight, .. }: &Chunk| {
            let gone = self.keep_from.max(time.min).abs_diff(time.min) as f64;
            f64::from(weight) * (gone / (time.max.abs_diff(time.min) as f64 + 1.0)).min(1.0)
        };
        let all: f64 = chunks.iter().map(|chunk| f64::from(chunk.weight)).sum();
        (self.bytes as f64 * chunks.iter().map(expired).sum::<f64>() / all) as u64
    }
}
