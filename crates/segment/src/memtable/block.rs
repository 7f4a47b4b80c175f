//! Consecutive rows of one series, each kept as its difference from the next.
//!
//! ```text
//! bytes   runs of columns | newest cells | head | steps, head | steps, head | ...
//! head    time i64 | batch u32 | where the row's tail starts in `spill` u32
//! spill   for each row: the cells that its steps could not reach | its tail
//! ```
//!
//! A reading mostly differs little from the one before, so a step takes one byte or two where a cell
//! takes four. Adding a row is one pass over all its columns at once. Reading a column walks back from
//! its newest cell, so the latest rows are the cheapest, and transposes as it goes.

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, Epoch};
use windlass_batch::{Cell, Row};
use windlass_scan::TimeRange;

use crate::cells::Cells;
use crate::cpu::prefetch;

const HEAD_BYTES: usize = 16;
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
        self.put_head(row, batch);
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

    /// Starts fetching the newest rows, up to `bytes` of them.
    #[inline]
    pub fn prefetch_rows(&self, bytes: usize) {
        prefetch(&self.bytes, 0);
        (self.bytes.len().saturating_sub(bytes)..self.bytes.len())
            .step_by(64)
            .for_each(|offset| prefetch(&self.bytes, offset));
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
        TimeRange { max: self.head(rows - 1) as i64, ..self.time }
    }

    #[inline]
    pub fn times(&self, rows: usize) -> impl DoubleEndedIterator<Item = i64> + ExactSizeIterator {
        let (heads, stride) = (&self.bytes[self.newest().end..], self.stride());
        (0..rows).map(move |row| i64::from_le_bytes(*heads[row * stride..].first_chunk().expect("a head")))
    }

    pub fn batch(&self, row: usize) -> u32 {
        (self.head(row) >> 64) as u32
    }

    fn tail_start(&self, row: usize) -> usize {
        (self.head(row) >> 96) as usize
    }

    #[inline]
    fn head(&self, row: usize) -> u128 {
        let head = self.bytes[self.newest().end + row * self.stride()..].first_chunk();
        u128::from_le_bytes(*head.expect("a row has a head"))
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

    /// The position, ID and kind of each column that has a value.
    #[inline]
    pub fn columns(&self) -> impl Iterator<Item = (usize, ColumnId, ColumnKind)> {
        let ids = self.run_bytes().iter().flat_map(windlass_batch::run_columns);
        let columns = ids.zip(cells(&self.bytes[self.newest()])).enumerate();
        columns.filter_map(|(position, (id, newest))| Some((position, ColumnId(id), newest.kind()?)))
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
        let (unstepped, stepped) = cells.words[start..].split_at_mut(usize::from(first == 0));
        let (mut row, mut at) = (usize::from(self.rows), self.bytes.len() + position * BYTES);
        for word in stepped.iter_mut().rev() {
            (row, at) = (row - 1, at - stride);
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
        let head = self.newest().end + row * self.stride();
        let steps =
            self.bytes[head - (self.columns as usize - position) * BYTES..head].as_chunks::<BYTES>().0;
        let later =
            steps.iter().filter(|step| Steps::<BYTES>::read(*step) == Steps::<BYTES>::SPILLED).count();
        let bytes = self.spill[self.tail_start(row) - later * CELL_BYTES..].first_chunk();
        Cell::from_bytes(*bytes.expect("a mark has its cell"))
    }
}
