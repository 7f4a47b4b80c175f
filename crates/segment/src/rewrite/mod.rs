//! Encoding a series anew from its pieces: the work that flushes and compactions share.

mod by_column;

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, DecodeError, TableId};
use windlass_batch::Places;
use windlass_scan::TimeRange;

use self::by_column::Selection;
use crate::Erasures;
use crate::cells::{Cells, Sheet};
use crate::format::{Layout, SegmentWriter};
use crate::timeline::{Piece, Timeline, for_each_stretch};

/// An output ends with the series that takes it past this size. The store moves an object this
/// large without delaying the WAL's small ones much.
pub const SEGMENT_BYTES: usize = 16 << 20;
/// A flush or a compaction gives up its compute thread after this many rows: a few milliseconds' work.
pub const STEP_WEIGHT: usize = 32 << 10;

/// Rows with strictly rising times that are read by column: a segment's chunk or a memtable's block.
pub trait Columns {
    fn append_times(&self, times: &mut Vec<i64>) -> Result<(), DecodeError>;

    /// Calls [`Placer::place`] for each column.
    fn place_all(&self, placer: &mut Placer<'_>) -> Result<(), DecodeError>;
}

/// Puts the values of one piece in their rows of the sheet.
pub struct Placer<'a> {
    erasures: &'a Erasures,
    timeline: &'a Timeline,
    sheet: &'a mut Sheet,
    selection: &'a mut Selection,
    piece: usize,
}

impl Placer<'_> {
    /// `decode` appends the column's values in some rows of the piece.
    #[inline(always)]
    pub fn place(
        &mut self,
        column: ColumnId,
        kind: ColumnKind,
        decode: impl FnOnce(Range<u32>, &mut Cells) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        if !self.erasures.is_dropped(column) && self.selection.takes(column) {
            let cells = self.sheet.column(column, kind);
            let (from, held) = (cells.rows.len(), cells.texts.data.len());
            decode(self.timeline.inside(self.piece), cells)?;
            let text_bytes = cells.texts.data.len() - held;
            self.timeline.place(self.piece, cells, from);
            if text_bytes > 0 {
                self.selection.spend(text_bytes, self.sheet);
            }
        }
        Ok(())
    }
}

/// The two segments being written, and scratch space.
#[derive(Default)]
pub struct Rewriter {
    /// For the rows before `cut`, and for the rest.
    pub writers: [SegmentWriter; 2],
    pub cut: i64,
    /// Of the table being written.
    pub erasures: Erasures,
    /// The weight of the pieces that have been looked at.
    pub weight: usize,
    pub layout: Layout,
    timeline: Timeline,
    sheet: Sheet,
    /// About the most text that the sheet takes at once.
    sheet_bytes: usize,
}

impl Rewriter {
    pub fn new(layout: Layout, cut: Option<i64>) -> Self {
        Self {
            writers: [layout; 2].map(SegmentWriter::new),
            layout,
            cut: cut.unwrap_or(i64::MIN),
            sheet_bytes: layout.sizes.segment_bytes,
            ..Self::default()
        }
    }

    /// Call this before the first series of a table.
    pub fn begin_table(&mut self, kept: &Places, erasures: Erasures) {
        self.writers.iter_mut().for_each(|writer| writer.order = self.layout.order(kept));
        self.erasures = erasures;
    }

    /// Writes `pieces`, which are sorted by time, and leaves none.
    pub fn rewrite<P: Copy + Ord, C: Columns>(
        &mut self,
        (table, key): (TableId, &[u8]),
        pieces: &mut Vec<Piece<P>>,
        at: impl Fn(P) -> C,
    ) -> Result<(), DecodeError> {
        for_each_stretch(pieces, |stretch, pieces| {
            self.fill_timeline(stretch, pieces, &at)?;
            let mut selection = Selection::new(self.sheet_bytes);
            self.fill_sheet(pieces, &at, &mut selection)?;
            if selection.has_left_some {
                return self.rewrite_by_column((table, key), pieces, &at);
            }
            if !self.erasures.dropped_columns.is_empty() {
                self.remove_empty_rows();
            }
            let (times, rows) = (&self.timeline.times, self.rows_by_writer());
            for (writer, rows) in self.writers.iter_mut().zip(rows) {
                if !rows.is_empty() {
                    writer.write(table, key, times, &self.sheet, rows);
                }
            }
            Ok(())
        })
    }

    fn rows_by_writer(&self) -> [Range<usize>; 2] {
        let late = self.timeline.times.partition_point(|&time| time < self.cut);
        [0..late, late..self.timeline.times.len()]
    }

    fn fill_timeline<P: Copy, C: Columns>(
        &mut self,
        stretch: TimeRange,
        pieces: &[Piece<P>],
        at: &impl Fn(P) -> C,
    ) -> Result<(), DecodeError> {
        self.timeline.clear();
        for piece in pieces {
            self.timeline.add(stretch.intersect(piece.time), |times| at(piece.place).append_times(times))?;
        }
        self.timeline.merge();
        Ok(())
    }

    fn fill_sheet<P: Copy, C: Columns>(
        &mut self,
        pieces: &[Piece<P>],
        at: &impl Fn(P) -> C,
        selection: &mut Selection,
    ) -> Result<(), DecodeError> {
        let Self { erasures, timeline, sheet, .. } = self;
        sheet.clear();
        for (piece, Piece { place, .. }) in pieces.iter().enumerate() {
            if !timeline.inside(piece).is_empty() {
                at(*place).place_all(&mut Placer { erasures, timeline, sheet, selection, piece })?;
            }
        }
        if timeline.is_interleaved() {
            sheet.cells_mut().for_each(Cells::settle);
        }
        Ok(())
    }

    fn remove_empty_rows(&mut self) {
        let mut has_value = vec![false; self.timeline.times.len()];
        for cells in self.sheet.cells_mut() {
            if cells.rows.len() == has_value.len() {
                return;
            }
            cells.rows.iter().for_each(|&row| has_value[row as usize] = true);
        }
        let mut new_rows = Vec::new();
        self.timeline.retain(&has_value, &mut new_rows);
        self.sheet.cells_mut().for_each(|cells| cells.renumber(0, |row| new_rows[row as usize]));
    }
}
