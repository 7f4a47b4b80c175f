//! Consecutive rows of one series, each kept as its difference from the next.
//!
//! ```text
//! bytes   runs of columns | newest cells | head | steps, head | steps, head | ...
//! head    time i64 | batch u32 | where the row's tail starts in `spill` u32
//! spill   for each row: the cells that its steps could not reach | its tail
//! tile    16 times | the rest of 16 heads | 16 steps of the first column | of the second | ...
//! ```
//!
//! A reading mostly differs little from the one before, so a step takes one byte or two where a cell
//! takes four. Adding a row is one pass over all its columns at once. Reading a column walks back from
//! its newest cell, so the latest rows are the cheapest, and transposes as it goes.
//!
//! That walk would touch every cache line of the block. So each 16 rows after the first, once complete, are
//! rearranged in place as a tile, in which a column's steps lie together.

mod read;

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, Epoch};
use windlass_batch::{Cell, Row};
use windlass_scan::TimeRange;

use crate::cpu::prefetch;

const HEAD_BYTES: usize = 16;
/// A head is a time and as much again.
const HALF_HEAD_BYTES: usize = 8;
const TILE_ROWS: usize = 16;
const RUN_BYTES: usize = 8;
const CELL_BYTES: usize = 4;
/// Cells are compared this many at a time, so the newest are padded to a multiple of it.
const LANES: usize = 8;

/// These two bound the walk to an old row, and what is copied when a scan holds a growing series.
const MAX_ROWS: usize = 256;
const MAX_BYTES: usize = 64 << 10;
/// Finding a spilled cell counts those in later columns, which would be slow in a wider row.
const MAX_STEPPED_COLUMNS: usize = 1024;

/// Rows of one epoch, in write order and with strictly rising times.
#[derive(Clone)]
pub struct Block {
    bytes: Vec<u8>,
    spill: Vec<u8>,
    pub time: TimeRange,
    /// Between each row and the next, or 0 if that varies.
    interval: u64,
    pub epoch: Epoch,
    last_batch: u32,
    runs: u32,
    columns: u32,
    rows: u16,
    /// Whether steps take two bytes. The second row decides.
    wide: bool,
}

/// Scratch space for adding a row.
#[derive(Default)]
pub struct Scratch {
    /// The row's cells, in the block's columns.
    cells: Vec<u8>,
    steps: Vec<u8>,
}

/// Steps of `BYTES` bytes. The two lowest are marks.
struct Steps<const BYTES: usize>;

impl<const BYTES: usize> Steps<BYTES> {
    /// The cell before is in the spill.
    const SPILLED: i32 = -(1 << (8 * BYTES - 1));
    /// The row has no value, and the next step passes over it.
    const ABSENT: i32 = Self::SPILLED + 1;

    #[inline(always)]
    fn between(old: Cell, new: Cell) -> i32 {
        let (step, same_type) = new.step_from(old);
        let reaches = same_type & (step > Self::ABSENT) & (step < -Self::SPILLED);
        let step = if reaches { step } else { Self::SPILLED };
        if new.is_absent() { Self::ABSENT } else { step }
    }

    #[inline(always)]
    fn read(bytes: &[u8]) -> i32 {
        if BYTES == 1 { (bytes[0] as i8).into() } else { i16::from_le_bytes([bytes[0], bytes[1]]).into() }
    }

    /// About the bytes that `new` takes after `old`.
    fn cost(old: &[u8], new: &[u8]) -> usize {
        let steps = cells(old).zip(cells(new)).map(|(old, new)| Self::between(old, new));
        steps.map(|step| BYTES + CELL_BYTES * usize::from(step == Self::SPILLED)).sum()
    }

    /// Fills `scratch.steps`, spills what they do not reach, and brings `newest` up to date.
    #[inline(always)]
    fn take(newest: &mut [u8], scratch: &mut Scratch, spill: &mut Vec<u8>) {
        scratch.steps.resize(newest.len() / CELL_BYTES * BYTES, 0);
        let groups = newest.as_chunks_mut::<CELL_BYTES>().0.as_chunks_mut::<LANES>().0.iter_mut();
        let new_groups = scratch.cells.as_chunks::<CELL_BYTES>().0.as_chunks::<LANES>().0;
        let step_groups = scratch.steps.as_chunks_mut::<BYTES>().0.as_chunks_mut::<LANES>().0;
        for ((newest, new), out) in groups.zip(new_groups).zip(step_groups) {
            let (old, new) = (*newest, *new);
            let mut spills = false;
            for lane in 0..LANES {
                let step = Self::between(Cell::from_bytes(old[lane]), Cell::from_bytes(new[lane]));
                out[lane].copy_from_slice(&step.to_le_bytes()[..BYTES]);
                newest[lane] = if step == Self::ABSENT { old[lane] } else { new[lane] };
                spills |= step == Self::SPILLED;
            }
            if spills {
                spill_group::<BYTES>(&old, out, spill);
            }
        }
    }
}

#[inline(never)]
fn spill_group<const BYTES: usize>(old: &[[u8; CELL_BYTES]], steps: &[[u8; BYTES]], spill: &mut Vec<u8>) {
    for (cell, step) in old.iter().zip(steps) {
        if Steps::<BYTES>::read(step) == Steps::<BYTES>::SPILLED {
            grow(spill, CELL_BYTES);
            spill.extend_from_slice(cell);
        }
    }
}

#[inline(never)]
fn make_tile<const BYTES: usize>(tile: &mut [u8], scratch: &mut Vec<u8>) {
    /// Fills `out` with the same item of each row, for one item after another.
    fn gather<const N: usize>(rows: [&[u8]; TILE_ROWS], out: &mut [u8]) {
        let out = out.as_chunks_mut::<N>().0.as_chunks_mut::<TILE_ROWS>().0;
        let rows = rows.map(|row| &row.as_chunks::<N>().0[..out.len()]);
        for (item, out) in out.iter_mut().enumerate() {
            *out = std::array::from_fn(|row| rows[row][item]);
        }
    }
    scratch.clear();
    scratch.extend_from_slice(tile);
    let stride = tile.len() / TILE_ROWS;
    let (heads, steps) = tile.split_at_mut(TILE_ROWS * HEAD_BYTES);
    gather::<HALF_HEAD_BYTES>(std::array::from_fn(|row| &scratch[(row + 1) * stride - HEAD_BYTES..]), heads);
    gather::<BYTES>(std::array::from_fn(|row| &scratch[row * stride..]), steps);
}

fn cells(bytes: &[u8]) -> impl Iterator<Item = Cell> {
    bytes.as_chunks().0.iter().copied().map(Cell::from_bytes)
}

fn padded_bytes(columns: usize) -> usize {
    columns.next_multiple_of(LANES) * CELL_BYTES
}

/// Makes room for `more` bytes. Doubling would leave too much of a memtable unused.
#[inline(always)]
fn grow(bytes: &mut Vec<u8>, more: usize) {
    const LEAST: usize = 64;
    if bytes.capacity() - bytes.len() < more {
        bytes.reserve_exact(more.max(LEAST) + bytes.len() / 2);
    }
}

impl Block {
    /// A block with the columns of `row`, which it holds.
    #[inline(always)]
    pub fn new(row: Row<'_>, epoch: Epoch, batch: u32) -> Self {
        let (runs, cells) = (row.run_bytes(), row.cell_bytes());
        let columns = cells.len() / CELL_BYTES;
        let mut bytes = Vec::with_capacity(runs.len() + padded_bytes(columns) + HEAD_BYTES);
        bytes.extend_from_slice(runs);
        bytes.extend_from_slice(cells);
        bytes.resize(runs.len() + padded_bytes(columns), 0);
        let mut block = Self {
            bytes,
            spill: Vec::with_capacity(row.tail().len()),
            time: TimeRange::at(row.time()),
            interval: 0,
            epoch,
            last_batch: batch,
            runs: (runs.len() / RUN_BYTES) as u32,
            columns: columns as u32,
            rows: 0,
            wide: false,
        };
        block.put_head(row, batch);
        block
    }

    /// Adds `row`, which is later than all so far, unless the block is full or has other columns.
    #[inline(always)]
    pub fn try_push(&mut self, row: Row<'_>, batch: u32, scratch: &mut Scratch) -> bool {
        let has_room = usize::from(self.rows) < MAX_ROWS && self.bytes.len() + self.spill.len() < MAX_BYTES;
        if !has_room || self.columns as usize > MAX_STEPPED_COLUMNS || !self.align(row, &mut scratch.cells) {
            return false;
        }
        let newest = self.newest();
        let newest = &mut self.bytes[newest];
        if self.rows == 1 {
            self.wide = Steps::<2>::cost(newest, &scratch.cells) < Steps::<1>::cost(newest, &scratch.cells);
        }
        if self.wide {
            Steps::<2>::take(newest, scratch, &mut self.spill);
        } else {
            Steps::<1>::take(newest, scratch, &mut self.spill);
        }
        let stride = self.stride();
        grow(&mut self.bytes, stride);
        self.bytes.extend_from_slice(&scratch.steps[..stride - HEAD_BYTES]);
        let gap = row.time().abs_diff(self.time.max);
        self.interval = if self.rows == 1 || gap == self.interval { gap } else { 0 };
        self.put_head(row, batch);
        if usize::from(self.rows) % TILE_ROWS == 1 {
            let start = self.bytes.len() - TILE_ROWS * stride;
            let tile = if self.wide { make_tile::<2> } else { make_tile::<1> };
            tile(&mut self.bytes[start..], &mut scratch.cells);
        }
        true
    }

    /// Lays out a row's cells by this block's columns. False if it has others, or too few of them.
    #[inline(always)]
    fn align(&self, row: Row<'_>, cells: &mut Vec<u8>) -> bool {
        let size = padded_bytes(self.columns as usize);
        cells.clear();
        if row.run_bytes().as_chunks::<RUN_BYTES>().0.iter().eq(self.run_bytes()) {
            cells.extend_from_slice(row.cell_bytes());
            cells.resize(size, 0);
            return true;
        }
        cells.resize(size, 0);
        row.cell_bytes().len() / CELL_BYTES * 2 >= self.columns as usize
            && row.runs().all(|run| {
                let place = self.position(run.columns()).map(|position| &mut cells[position * CELL_BYTES..]);
                place.map(|place| place[..run.as_bytes().len()].copy_from_slice(run.as_bytes())).is_some()
            })
    }

    #[inline(always)]
    fn put_head(&mut self, row: Row<'_>, batch: u32) {
        let tail_start = u32::try_from(self.spill.len()).expect("a block is full long before");
        let head = u128::from(row.time() as u64) | u128::from(batch) << 64 | u128::from(tail_start) << 96;
        self.bytes.extend_from_slice(&head.to_le_bytes());
        if !row.tail().is_empty() {
            grow(&mut self.spill, row.tail().len());
            self.spill.extend_from_slice(row.tail());
        }
        (self.time.max, self.last_batch) = (row.time(), batch);
        self.rows += 1;
    }

    /// The memory held, with the room to grow taken at its mean. All series of a fleet grow at the same
    /// moment, and by their capacities one batch could add far more than it was admitted with.
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + (self.bytes.len() + self.spill.len()) * 5 / 4
    }

    /// The size of all values that are not plain steps, strings among them.
    pub fn spilled_bytes(&self) -> usize {
        self.spill.len()
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.spill.shrink_to_fit();
    }

    /// Starts fetching what [`Self::try_push`] touches.
    #[inline]
    pub fn prefetch_ends(&self) {
        let front = self.newest().end.min(MAX_STEPPED_COLUMNS);
        (0..front + 63).step_by(64).for_each(|offset| prefetch(&self.bytes, offset));
        prefetch(&self.bytes, self.bytes.len());
        prefetch(&self.bytes, self.bytes.len() + self.stride());
        prefetch(&self.spill, self.spill.len());
    }

    pub fn batch(&self, row: usize) -> u32 {
        self.word(self.head_at(row).1) as u32
    }

    fn tail_start(&self, row: usize) -> usize {
        (self.word(self.head_at(row).1) >> 32) as usize
    }

    #[inline(always)]
    fn word(&self, offset: usize) -> u64 {
        u64::from_le_bytes(*self.bytes[offset..].first_chunk().expect("a row has a head"))
    }

    /// The rows from 1 to this lie in tiles.
    #[inline(always)]
    fn tiled_rows(&self) -> usize {
        (usize::from(self.rows) - 1) / TILE_ROWS * TILE_ROWS
    }

    /// Where the tile of a row starts and which of its rows this is, if it lies in one.
    #[inline(always)]
    fn tile_of(&self, row: usize) -> Option<(usize, usize)> {
        let index = row.checked_sub(1).filter(|&index| index < self.tiled_rows())?;
        let first = index / TILE_ROWS * TILE_ROWS;
        Some((self.newest().end + HEAD_BYTES + first * self.stride(), index - first))
    }

    /// Where the halves of a row's head are.
    #[inline(always)]
    fn head_at(&self, row: usize) -> (usize, usize) {
        let (time, apart) = match self.tile_of(row) {
            Some((tile, index)) => (tile + index * HALF_HEAD_BYTES, TILE_ROWS * HALF_HEAD_BYTES),
            None => (self.newest().end + row * self.stride(), HALF_HEAD_BYTES),
        };
        (time, time + apart)
    }

    /// Where a step of any row but the first is, and how far the next column's is from it.
    #[inline(always)]
    fn step_at(&self, row: usize, position: usize) -> (usize, usize) {
        let bytes = 1 << u8::from(self.wide);
        let (first, apart) = match self.tile_of(row) {
            Some((tile, index)) => (tile + TILE_ROWS * HEAD_BYTES + index * bytes, TILE_ROWS * bytes),
            None => (self.newest().end + HEAD_BYTES + (row - 1) * self.stride(), bytes),
        };
        (first + position * apart, apart)
    }

    #[inline(always)]
    fn run_bytes(&self) -> &[[u8; RUN_BYTES]] {
        self.bytes[..self.runs as usize * RUN_BYTES].as_chunks().0
    }

    #[inline(always)]
    fn newest(&self) -> Range<usize> {
        let start = self.runs as usize * RUN_BYTES;
        start..start + padded_bytes(self.columns as usize)
    }

    #[inline(always)]
    fn stride(&self) -> usize {
        HEAD_BYTES + ((self.columns as usize) << u8::from(self.wide))
    }

    /// Where some consecutive columns start among the block's, if it has them all.
    #[inline]
    pub fn position(&self, ids: Range<u32>) -> Option<usize> {
        let mut before = 0;
        for run in self.run_bytes().iter().map(windlass_batch::run_columns) {
            if run.start <= ids.start && ids.end <= run.end {
                return Some(before + (ids.start - run.start) as usize);
            }
            before += run.len();
        }
        None
    }

    #[inline]
    pub fn position_of(&self, column: ColumnId) -> Option<usize> {
        self.position(column.0..column.0.checked_add(1)?)
    }

    /// The position, ID and kind of each column that has a value.
    #[inline]
    pub fn columns(&self) -> impl Iterator<Item = (usize, ColumnId, ColumnKind)> {
        let ids = self.run_bytes().iter().flat_map(windlass_batch::run_columns);
        let columns = ids.zip(cells(&self.bytes[self.newest()])).enumerate();
        columns.filter_map(|(position, (id, newest))| Some((position, ColumnId(id), newest.kind()?)))
    }
}
