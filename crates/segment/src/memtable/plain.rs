//! Rows of one series as they came, each of the same size.
//!
//! ```text
//! row   time i64 | batch u32 | cells | room for a tail
//! ```
//!
//! Up to a few columns that is no larger than a block's steps, and adding a row reads nothing.

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind};
use windlass_batch::{Cell, Row, Value, run_columns};

use crate::cells::Cells;
use crate::cpu::short;

const TIME_BYTES: usize = 8;
const HEAD_BYTES: usize = 12;
const CELL_BYTES: usize = 4;
/// A larger row always goes to a block.
const MAX_ROW_BYTES: usize = 128;
/// A row of more columns takes less memory in a block, once its series has a few.
const NARROW_COLUMNS: u8 = 4;

/// What each row has room for.
#[derive(Clone, Copy, Default)]
pub(super) struct Shape {
    first: u32,
    columns: u8,
    /// Of a row. The default has none, and no row fits it.
    bytes: u8,
}

impl Shape {
    /// The least that `row` fits, unless that is too large.
    #[inline(always)]
    pub fn of(row: Row<'_>) -> Option<Self> {
        let ([run], []) = row.run_bytes().as_chunks() else { return None };
        let (columns, bytes) = (run_columns(run), HEAD_BYTES + row.cell_bytes().len() + row.tail().len());
        (bytes <= MAX_ROW_BYTES).then_some(Self {
            first: columns.start,
            columns: columns.len() as u8,
            bytes: bytes as u8,
        })
    }

    #[inline(always)]
    pub fn row_bytes(self) -> usize {
        self.bytes.into()
    }

    #[inline(always)]
    pub fn is_narrow(self) -> bool {
        self.columns <= NARROW_COLUMNS
    }

    #[inline(always)]
    fn ids(self) -> Range<u32> {
        self.first..self.first + u32::from(self.columns)
    }

    #[inline(always)]
    fn tail_start(self) -> usize {
        HEAD_BYTES + usize::from(self.columns) * CELL_BYTES
    }

    #[inline(always)]
    pub fn fits(self, row: Row<'_>) -> bool {
        matches!(row.run_bytes().as_chunks().0, [run] if run_columns(run) == self.ids())
            && self.tail_start() + row.tail().len() <= self.row_bytes()
    }
}

/// Writes a row at the start of `out`.
#[inline(always)]
pub(super) fn write(row: Row<'_>, batch: u32, out: &mut [u8]) {
    let (head, rest) = out.split_at_mut(HEAD_BYTES);
    head[..TIME_BYTES].copy_from_slice(&row.time().to_le_bytes());
    head[TIME_BYTES..].copy_from_slice(&batch.to_le_bytes());
    let (cells, rest) = rest.split_at_mut(row.cell_bytes().len());
    short::copy(cells, row.cell_bytes());
    short::copy(&mut rest[..row.tail().len()], row.tail());
}

/// Rows in write order and with strictly rising times.
#[derive(Clone, Copy)]
pub(super) struct Plain<'a> {
    pub shape: Shape,
    pub bytes: &'a [u8],
}

impl<'a> Plain<'a> {
    #[inline(always)]
    fn part<const N: usize>(self, row: usize, offset: usize) -> [u8; N] {
        *self.bytes[row * self.shape.row_bytes() + offset..].first_chunk().expect("it has that row")
    }

    #[inline(always)]
    pub fn time_at(self, row: usize) -> i64 {
        i64::from_le_bytes(self.part(row, 0))
    }

    #[inline]
    pub fn batch(self, row: usize) -> u32 {
        u32::from_le_bytes(self.part(row, TIME_BYTES))
    }

    #[inline(always)]
    fn cell(self, row: usize, position: usize) -> Cell {
        Cell::from_bytes(self.part(row, HEAD_BYTES + position * CELL_BYTES))
    }

    #[inline]
    pub fn cell_and_tail(self, row: usize, position: usize) -> (Cell, &'a [u8]) {
        (self.cell(row, position), self.tail(row))
    }

    #[inline(always)]
    fn tail(self, row: usize) -> &'a [u8] {
        &self.bytes[row * self.shape.row_bytes() + self.shape.tail_start()..]
    }

    /// How many rows came in the first `batches` batches of the memtable.
    #[inline]
    pub fn rows_within(self, batches: u32) -> usize {
        let rows = self.bytes.len().checked_div(self.shape.row_bytes()).unwrap_or(0);
        (0..rows).rfind(|&row| self.batch(row) < batches).map_or(0, |last| last + 1)
    }

    /// The most that the tail of one row holds.
    pub fn tail_bytes(self) -> usize {
        self.shape.row_bytes() - self.shape.tail_start()
    }

    #[inline]
    pub fn position_of(self, column: ColumnId) -> Option<usize> {
        self.shape.ids().contains(&column.0).then(|| (column.0 - self.shape.first) as usize)
    }

    /// The position, ID and kind of each column that has a value in the first `rows`.
    #[inline]
    pub fn columns(self, rows: usize) -> impl Iterator<Item = (usize, ColumnId, ColumnKind)> + use<'a> {
        self.shape.ids().enumerate().filter_map(move |(position, id)| {
            Some((position, ColumnId(id), (0..rows).rev().find_map(|row| self.cell(row, position).kind())?))
        })
    }

    /// The values of the first row, unless one is a string.
    #[inline]
    pub fn first_numbers(self) -> Option<impl Iterator<Item = (ColumnId, Value<'a>)>> {
        let cells =
            self.shape.ids().enumerate().map(move |(position, id)| (ColumnId(id), self.cell(0, position)));
        let tail = self.tail(0);
        let has_string =
            self.tail_bytes() > 0 && cells.clone().any(|it| it.1.kind() == Some(ColumnKind::String));
        (!has_string).then(|| cells.filter_map(move |(column, cell)| Some((column, cell.decode(tail)?))))
    }

    /// Appends the values in the `wanted` rows, which are not none, of the column at `position`.
    #[inline]
    pub fn decode(self, position: usize, wanted: Range<u32>, cells: &mut Cells) {
        let (start, first) = (cells.words.len(), self.cell(wanted.start as usize, position));
        let mut is_alike = !first.is_absent();
        cells.rows.extend(wanted.clone());
        cells.words.extend(wanted.map(|row| {
            let cell = self.cell(row as usize, position);
            is_alike &= cell.step_from(first).1;
            u64::from(cell.bits())
        }));
        if !is_alike {
            cells.remove_zeros(start);
        }
        cells.open(start, is_alike.then_some(first), |row| self.tail(row as usize));
    }
}
