//! The part of a block that a snapshot holds.

use std::ops::Range;

use windlass_base::{ColumnId, DecodeError};
use windlass_scan::TimeRange;

use super::Snapshot;
use super::block::Block;
use crate::Erasures;
use crate::cells::Cells;
use crate::erase::Holes;
use crate::format::TEXT_BYTES_PER_ROW;
use crate::rewrite::{Columns, Placer};

/// At least one row, with strictly rising times. It is to a memtable what a chunk is to a segment.
#[derive(Clone, Copy)]
pub struct BlockView<'a> {
    snapshot: &'a Snapshot,
    block: &'a Block,
    pub rows: usize,
    pub time: TimeRange,
}

impl<'a> BlockView<'a> {
    #[inline]
    pub(super) fn new(snapshot: &'a Snapshot, block: &'a Block) -> Option<Self> {
        let rows = block.rows_within(snapshot.batches);
        (rows > 0).then(|| Self { snapshot, block, rows, time: block.time_of(rows) })
    }

    /// Puts in write order the blocks of one series, which are listed memtable by memtable.
    #[inline]
    pub fn sort(blocks: &mut [Self]) {
        if !blocks.is_sorted_by_key(|view| view.block.epoch) {
            blocks.sort_by_key(|view| view.block.epoch);
        }
    }

    #[inline]
    pub fn times(&self) -> impl DoubleEndedIterator<Item = i64> + ExactSizeIterator + use<'a> {
        self.block.times(self.rows)
    }

    /// The size of its strings, or more.
    pub fn text_bytes(&self) -> usize {
        self.block.spilled_bytes()
    }

    /// Its rows, or more if they are very wide or hold long strings.
    #[inline]
    pub fn weight(&self) -> u32 {
        self.rows.max(self.block.bytes() / TEXT_BYTES_PER_ROW) as u32
    }

    /// Appends a column's values in the `wanted` rows, which are not none.
    #[inline]
    pub fn decode(&self, column: ColumnId, wanted: Range<u32>, cells: &mut Cells) {
        if let Some(position) = self.block.position_of(column) {
            self.block.decode(position, wanted, cells);
        }
    }

    /// Calls `visit` with each part of `time` that holds only rows which are not deleted and have a field
    /// which is not dropped.
    #[inline]
    pub fn for_each_remnant(
        &self,
        (erasures, holes): (&Erasures, &Holes),
        time: TimeRange,
        mut visit: impl FnMut(TimeRange),
    ) {
        let time = time.intersect(self.time);
        if time.is_empty() {
            return;
        }
        if holes.is_empty() && erasures.dropped_columns.is_empty() {
            return visit(time);
        }
        let (stamps, has_field) = (self.stamps(), self.rows_with_fields(erasures));
        let left = |(row, at)| (at, has_field[row] && time.contains(at) && !holes.removes(stamps[row], at));
        let rows: Vec<(i64, bool)> = self.times().enumerate().map(left).collect();
        for left in rows.chunk_by(|a, b| a.1 == b.1).filter(|rows| rows[0].1) {
            visit(TimeRange { min: left[0].0, max: left[left.len() - 1].0 });
        }
    }

    fn stamps(&self) -> Vec<windlass_base::Sequence> {
        self.snapshot.stamps((0..self.rows).map(|row| self.block.batch(row)))
    }

    fn rows_with_fields(&self, erasures: &Erasures) -> Vec<bool> {
        let mut has_field = vec![false; self.rows];
        for (position, _, kind) in self.block.columns().filter(|column| !erasures.is_dropped(column.1)) {
            let mut cells = Cells::new(kind);
            self.block.decode(position, 0..self.rows as u32, &mut cells);
            cells.rows.iter().for_each(|&row| has_field[row as usize] = true);
            if !has_field.contains(&false) {
                break;
            }
        }
        has_field
    }
}

impl Columns for BlockView<'_> {
    fn append_times(&self, times: &mut Vec<i64>) -> Result<(), DecodeError> {
        self.block.append_times(self.rows, times);
        Ok(())
    }

    #[inline]
    fn place_all(&self, placer: &mut Placer<'_>) -> Result<(), DecodeError> {
        self.block.columns().try_for_each(|(position, column, kind)| {
            placer.place(column, kind, |wanted, cells| {
                self.block.decode(position, wanted, cells);
                Ok(())
            })
        })
    }
}
