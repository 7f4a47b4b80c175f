//! Reading a block's times and columns.

use std::ops::Range;

use windlass_base::ColumnId;
use windlass_batch::Cell;
use windlass_scan::TimeRange;

use super::{Block, CELL_BYTES, MAX_BYTES, Steps, TILE_ROWS};
use crate::cells::Cells;
use crate::cpu::prefetch;

impl Block {
    /// Starts fetching the newest rows, up to `bytes` of them.
    #[inline]
    pub fn prefetch_rows(&self, bytes: usize) {
        prefetch(&self.bytes, 0);
        (self.bytes.len().saturating_sub(bytes)..self.bytes.len())
            .step_by(64)
            .for_each(|offset| prefetch(&self.bytes, offset));
    }

    /// Starts fetching all of it, unless it is one huge row.
    #[inline]
    pub fn prefetch_all(&self) {
        for bytes in [&self.bytes, &self.spill] {
            (0..bytes.len().min(MAX_BYTES)).step_by(64).for_each(|offset| prefetch(bytes, offset));
        }
    }

    /// Starts fetching what reading one column touches. Reads the start of the block.
    #[inline]
    pub fn prefetch_column(&self, column: ColumnId) {
        let Some(position) = self.position_of(column) else { return };
        prefetch(&self.bytes, self.newest().start + position * CELL_BYTES);
        let tiled = self.tiled_rows();
        // A tile's steps may cross a cache line.
        let ends = (1..=tiled).step_by(TILE_ROWS).flat_map(|first| [first, first + TILE_ROWS - 1]);
        ends.chain(tiled + 1..self.rows.into()).for_each(|row| {
            prefetch(&self.bytes, self.step_at(row, position).0);
            if self.interval == 0 {
                prefetch(&self.bytes, self.head_at(row).0);
            }
        });
    }

    /// How many rows came in the first `batches` batches of the memtable.
    #[inline]
    pub fn rows_within(&self, batches: u32) -> usize {
        let rows = usize::from(self.rows);
        if self.last_batch < batches {
            return rows;
        }
        (0..rows).rfind(|&row| self.batch(row) < batches).map_or(0, |last| last + 1)
    }

    /// The times of the first `rows` rows, of which there is at least one.
    #[inline]
    pub fn time_of(&self, rows: usize) -> TimeRange {
        if rows == usize::from(self.rows) {
            return self.time;
        }
        TimeRange { max: self.time_at(rows - 1), ..self.time }
    }

    #[inline]
    pub fn append_times(&self, rows: usize, out: &mut Vec<i64>) {
        match (self.time.min, self.interval) {
            (_, 0) => out.extend((0..rows).map(|row| self.time_at(row))),
            (min, interval) => {
                out.extend((0..rows as u64).map(|row| min.wrapping_add_unsigned(row * interval)))
            }
        }
    }

    /// Whether a row has this time, which is no later than the last row's and is likely to be near it.
    #[inline(never)]
    pub fn holds(&self, time: i64) -> bool {
        if time < self.time.min || self.interval != 0 {
            return time >= self.time.min && time.abs_diff(self.time.min).is_multiple_of(self.interval);
        }
        // The last row that is no later lies in `low..=high`.
        let (mut high, mut stride) = (usize::from(self.rows) - 1, 1);
        let mut low = high;
        while self.time_at(low) > time {
            (high, low, stride) = (low - 1, low.saturating_sub(stride), 2 * stride);
        }
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.time_at(middle) > time { high = middle - 1 } else { low = middle }
        }
        self.time_at(low) == time
    }

    #[inline(always)]
    pub fn time_at(&self, row: usize) -> i64 {
        match self.interval {
            0 => self.word(self.head_at(row).0) as i64,
            interval => self.time.min.wrapping_add_unsigned(row as u64 * interval),
        }
    }

    #[inline]
    pub fn ends_with(&self, row: usize) -> bool {
        row + 1 == usize::from(self.rows)
    }

    /// The last row's cell of the column at `position`, and its tail. `None` if the newest cell is an earlier row's.
    #[inline]
    pub fn last_cell(&self, position: usize) -> Option<(Cell, &[u8])> {
        let row = usize::from(self.rows) - 1;
        let step = || &self.bytes[self.step_at(row, position).0..];
        let is_absent = match self.wide {
            _ if row == 0 => false,
            true => Steps::<2>::read(step()) == Steps::<2>::ABSENT,
            false => Steps::<1>::read(step()) == Steps::<1>::ABSENT,
        };
        let cell = Cell::from_bytes(self.bytes[self.newest()].as_chunks().0[position]);
        (!is_absent).then(|| (cell, &self.spill[self.tail_start(row)..]))
    }

    /// Appends the values in the `wanted` rows, which are not none, of the column at `position`.
    #[inline]
    pub fn decode(&self, position: usize, wanted: Range<u32>, cells: &mut Cells) {
        let start = cells.words.len();
        let common = if self.wide {
            self.walk::<2>(position, wanted.start, cells)
        } else {
            self.walk::<1>(position, wanted.start, cells)
        };
        if wanted.end < self.rows.into() {
            let end = start + cells.rows[start..].partition_point(|&row| row < wanted.end);
            cells.rows.truncate(end);
            cells.words.truncate(end);
        }
        cells.open(start, common, |row| &self.spill[self.tail_start(row as usize)..]);
    }

    /// Appends a column's cells, in place of words, from row `first` to the last of the block. Returns one
    /// of them if all have its type.
    #[inline(always)]
    fn walk<const BYTES: usize>(&self, position: usize, first: u32, cells: &mut Cells) -> Option<Cell> {
        let (start, stride) = (cells.words.len(), self.stride());
        cells.rows.extend(first..self.rows.into());
        cells.words.resize(cells.rows.len(), 0);
        let mut cell = Cell::from_bytes(self.bytes[self.newest()].as_chunks().0[position]);
        let (mut common, mut gaps) = (Some(cell), false);
        // The first row of a block has no steps.
        let (unstepped, mut stepped) = cells.words[start..].split_at_mut(usize::from(first == 0));
        let mut row = usize::from(self.rows);
        while !stepped.is_empty() {
            // The rows after the last tile, and then one tile at a time.
            let count = stepped.len().min((row - 2) % TILE_ROWS + 1);
            let apart = if row - 1 > self.tiled_rows() { stride } else { BYTES };
            let mut at = self.step_at(row - 1, position).0 + apart;
            let words = stepped.split_off_mut(stepped.len() - count..).expect("it has that many");
            for word in words.iter_mut().rev() {
                (row, at) = (row - 1, at - apart);
                let step = Steps::<BYTES>::read(&self.bytes[at..at + BYTES]);
                *word = cell.bits().into();
                if step > Steps::<BYTES>::ABSENT {
                    cell = cell.step_back(step);
                } else if step == Steps::<BYTES>::ABSENT {
                    (*word, gaps) = (0, true);
                } else {
                    cell = self.spilled::<BYTES>(row, position);
                    common = common.filter(|&common| cell.is_absent() || cell.step_from(common).1);
                }
            }
        }
        if let [word] = unstepped {
            (*word, gaps) = (cell.bits().into(), gaps | cell.is_absent());
        }
        if gaps {
            cells.remove_zeros(start);
        }
        common
    }

    /// The cell that came before a row's, which its step does not reach.
    #[inline(never)]
    fn spilled<const BYTES: usize>(&self, row: usize, position: usize) -> Cell {
        let (start, apart) = self.step_at(row, position);
        let steps = self.bytes[start..].chunks(apart).take(self.columns as usize - position);
        let later = steps.filter(|step| Steps::<BYTES>::read(step) == Steps::<BYTES>::SPILLED).count();
        let bytes = self.spill[self.tail_start(row) - later * CELL_BYTES..].first_chunk();
        Cell::from_bytes(*bytes.expect("a mark has its cell"))
    }
}
