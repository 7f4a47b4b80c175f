//! The part of a block that a snapshot holds.

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, DecodeError, Epoch};
use windlass_batch::Value;
use windlass_scan::{Column, Datum, TimeRange};

use super::Snapshot;
use super::block::Block;
use super::plain::Plain;
use crate::Erasures;
use crate::cells::{Cells, datum_of};
use crate::erase::Holes;
use crate::format::TEXT_BYTES_PER_ROW;
use crate::rewrite::{Columns, Placer};

/// The two forms that a memtable keeps rows in.
#[derive(Clone, Copy)]
pub(super) enum Body<'a> {
    Stepped(&'a Block),
    Plain(Plain<'a>, Epoch),
}

/// At least one row, with strictly rising times. It is to a memtable what a chunk is to a segment.
#[derive(Clone, Copy)]
pub struct BlockView<'a> {
    snapshot: &'a Snapshot,
    body: Body<'a>,
    pub rows: usize,
    pub time: TimeRange,
}

impl<'a> BlockView<'a> {
    #[inline]
    pub(super) fn new(snapshot: &'a Snapshot, body: Body<'a>) -> Option<Self> {
        let (rows, time) = match body {
            Body::Stepped(block) => {
                let rows = block.rows_within(snapshot.batches);
                (rows, (rows > 0).then(|| block.time_of(rows))?)
            }
            Body::Plain(plain, _) => {
                let rows = plain.rows_within(snapshot.batches);
                (rows, TimeRange { max: plain.time_at(rows.checked_sub(1)?), min: plain.time_at(0) })
            }
        };
        Some(Self { snapshot, body, rows, time })
    }

    /// Puts in write order the blocks of one series, which are listed memtable by memtable.
    #[inline]
    pub fn sort(blocks: &mut [Self]) {
        let epoch = |view: &Self| match view.body {
            Body::Stepped(&Block { epoch, .. }) | Body::Plain(_, epoch) => epoch,
        };
        if !blocks.is_sorted_by_key(epoch) {
            blocks.sort_by_key(epoch);
        }
    }

    #[inline]
    pub fn times(&self) -> impl DoubleEndedIterator<Item = i64> + ExactSizeIterator + use<'a> {
        let body = self.body;
        (0..self.rows).map(move |row| match body {
            Body::Stepped(block) => block.time_at(row),
            Body::Plain(plain, _) => plain.time_at(row),
        })
    }

    /// Its values, if it is one plain row without a string.
    #[inline]
    pub fn lone_row(&self) -> Option<impl Iterator<Item = (ColumnId, Value<'a>)> + use<'a>> {
        match self.body {
            Body::Plain(plain, _) if self.rows == 1 => plain.first_numbers(),
            _ => None,
        }
    }

    /// The size of its strings, or more.
    pub fn text_bytes(&self) -> usize {
        match self.body {
            Body::Stepped(block) => block.spilled_bytes(),
            Body::Plain(plain, _) => self.rows * plain.tail_bytes(),
        }
    }

    /// Its rows, or more if they are very wide or hold long strings.
    #[inline]
    pub fn weight(&self) -> u32 {
        match self.body {
            Body::Stepped(block) => self.rows.max(block.bytes() / TEXT_BYTES_PER_ROW) as u32,
            Body::Plain(..) => self.rows as u32,
        }
    }

    /// Appends a column's values in the `wanted` rows, which are not none.
    #[inline]
    pub fn decode(&self, column: ColumnId, wanted: Range<u32>, cells: &mut Cells) {
        let position = match self.body {
            Body::Stepped(block) => block.position_of(column),
            Body::Plain(plain, _) => plain.position_of(column),
        };
        if let Some(position) = position {
            self.decode_at(position, wanted, cells);
        }
    }

    /// A column's value in one row, if that takes no walk back from a later row.
    #[inline]
    pub fn number_at_hand(&self, column: Column, row: usize) -> Option<Datum<'a>> {
        let cell = match self.body {
            Body::Stepped(block) if !block.ends_with(row) => return None,
            Body::Stepped(block) => block.position_of(column.id).and_then(|at| block.last_cell(at)),
            Body::Plain(plain, _) => plain.position_of(column.id).map(|at| plain.cell_and_tail(row, at)),
        };
        Some(cell.map_or(Datum::Null, |(cell, tail)| datum_of(cell, tail, column.kind)))
    }

    #[inline(always)]
    fn decode_at(&self, position: usize, wanted: Range<u32>, cells: &mut Cells) {
        match self.body {
            Body::Stepped(block) => block.decode(position, wanted, cells),
            Body::Plain(plain, _) => plain.decode(position, wanted, cells),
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
        self.snapshot.stamps((0..self.rows).map(|row| match self.body {
            Body::Stepped(block) => block.batch(row),
            Body::Plain(plain, _) => plain.batch(row),
        }))
    }

    /// The position, ID and kind of each column that may have a value.
    #[inline(always)]
    fn columns(&self) -> impl Iterator<Item = (usize, ColumnId, ColumnKind)> {
        let (stepped, plain) = match self.body {
            Body::Stepped(block) => (Some(block.columns()), None),
            Body::Plain(plain, _) => (None, Some(plain.columns(self.rows))),
        };
        stepped.into_iter().flatten().chain(plain.into_iter().flatten())
    }

    fn rows_with_fields(&self, erasures: &Erasures) -> Vec<bool> {
        let mut has_field = vec![false; self.rows];
        for (position, _, kind) in self.columns().filter(|column| !erasures.is_dropped(column.1)) {
            let mut cells = Cells::new(kind);
            self.decode_at(position, 0..self.rows as u32, &mut cells);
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
        match self.body {
            Body::Stepped(block) => block.append_times(self.rows, times),
            Body::Plain(plain, _) => times.extend((0..self.rows).map(|row| plain.time_at(row))),
        }
        Ok(())
    }

    #[inline]
    fn place_all(&self, placer: &mut Placer<'_>) -> Result<(), DecodeError> {
        match self.body {
            Body::Stepped(block) => {
                block.prefetch_all();
                place(placer, block.columns(), |position, wanted, cells| {
                    block.decode(position, wanted, cells)
                })
            }
            Body::Plain(plain, _) => place(placer, plain.columns(self.rows), |position, wanted, cells| {
                plain.decode(position, wanted, cells)
            }),
        }
    }
}

#[inline(always)]
fn place(
    placer: &mut Placer<'_>,
    columns: impl Iterator<Item = (usize, ColumnId, ColumnKind)>,
    decode: impl Fn(usize, Range<u32>, &mut Cells),
) -> Result<(), DecodeError> {
    for (position, column, kind) in columns {
        placer.place(column, kind, |wanted, cells| {
            decode(position, wanted, cells);
            Ok(())
        })?;
    }
    Ok(())
}
