//! Writing rows.

use std::ops::Range;

use windlass_base::cpu::short;
use windlass_base::{ColumnId, TableId};

use crate::row::HEADER_BYTES;
use crate::{Cell, Row, Rows, Value};

/// A row with at most this many absent cells for each present one is a single run. Sparser rows
/// are cut wherever this many cells in a row are absent, which bounds a row's size by its fields.
const MAX_GAP: usize = 4;

/// Columns below this are placed by their IDs. Those above go in a list, so that the cost of a
/// line follows its own fields even in a table of a million columns.
const NEAR_COLUMNS: usize = 512;
/// A line that has most of the columns before them has those below this placed too.
const MAX_NEAR_COLUMNS: usize = 4096;

/// So many cells are cleared without a call.
const FEW_COLUMNS: usize = 16;

type CellBytes = [u8; 4];
const ABSENT: CellBytes = [0; 4];

/// The fields of the row being built, set in any order. Reusable, so that a line allocates nothing.
#[derive(Debug)]
pub struct Fields {
    /// By column ID. All absent outside `low..high`.
    near: Vec<CellBytes>,
    low: usize,
    high: usize,
    /// In order of column ID.
    far: Vec<(usize, CellBytes)>,
    tail: Vec<u8>,
    present: usize,
}

impl Default for Fields {
    fn default() -> Self {
        Self {
            near: vec![ABSENT; NEAR_COLUMNS],
            low: usize::MAX,
            high: 0,
            far: Vec::new(),
            tail: Vec::new(),
            present: 0,
        }
    }
}

impl Fields {
    /// Sets a field. Returns false if the column was already set.
    #[inline(always)]
    pub fn set(&mut self, column: ColumnId, value: Value<'_>) -> bool {
        let index = column.0 as usize;
        let cell = Cell::encode(value, &mut self.tail).0.to_le_bytes();
        self.present += 1;
        let Some(place) = self.near.get_mut(index) else { return self.set_far(index, cell) };
        (self.low, self.high) = (self.low.min(index), self.high.max(index + 1));
        std::mem::replace(place, cell) == ABSENT
    }

    /// Sets the columns from `first` on to `cells`, which need no tail, and of which so many are `absent`. False unless they
    /// come after all that are set, and have low IDs.
    #[inline(always)]
    pub fn try_append(&mut self, first: ColumnId, cells: &[CellBytes], absent: usize) -> bool {
        let (start, end) = (first.0 as usize, first.0 as usize + cells.len());
        if end > self.near.len()
            && self.far.is_empty()
            && end <= MAX_NEAR_COLUMNS.min(2 * (self.present + cells.len()))
        {
            self.near.resize((2 * end).min(MAX_NEAR_COLUMNS), ABSENT);
        }
        let Some(places) = self.near.get_mut(start..end).filter(|_| start >= self.high) else { return false };
        places.copy_from_slice(cells);
        (self.low, self.high, self.present) = (self.low.min(start), end, self.present + cells.len() - absent);
        true
    }

    #[inline(always)]
    pub fn near(&mut self) -> NearFields<'_> {
        let Self { near, low, high, present, .. } = self;
        NearFields { near, low: *low, high: *high, present: *present, counts: [low, high, present] }
    }

    /// The number of fields set.
    pub fn len(&self) -> usize {
        self.present
    }

    /// The bytes of the strings and wide numbers.
    pub fn tail_bytes(&self) -> usize {
        self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.present == 0
    }

    #[inline]
    pub fn clear(&mut self) {
        match self.near.first_chunk_mut::<FEW_COLUMNS>() {
            Some(few) if self.high <= FEW_COLUMNS => *few = [ABSENT; FEW_COLUMNS],
            _ => self.near[self.low.min(self.high)..self.high].fill(ABSENT),
        }
        self.far.clear();
        self.tail.clear();
        (self.low, self.high, self.present) = (usize::MAX, 0, 0);
    }

    #[inline(never)]
    fn set_far(&mut self, index: usize, cell: CellBytes) -> bool {
        if self.far.is_empty() && index < MAX_NEAR_COLUMNS.min(2 * self.present) {
            self.near.resize((2 * index).min(MAX_NEAR_COLUMNS), ABSENT);
            (self.near[index], self.high) = (cell, index + 1);
            return true;
        }
        let place = match self.far.last() {
            Some(last) if last.0 >= index => self.far.binary_search_by_key(&index, |far| far.0).err(),
            _ => Some(self.far.len()),
        };
        place.map(|place| self.far.insert(place, (index, cell))).is_some()
    }

    fn near_runs(&self) -> impl Iterator<Item = Range<usize>> {
        let mut next = self.low;
        let dense = self.high.saturating_sub(self.low) <= (self.present - self.far.len()) * MAX_GAP;
        std::iter::from_fn(move || {
            let present = |&index: &usize| self.near[index] != ABSENT;
            let start = (next..self.high).find(present)?;
            next = if dense { self.high } else { start + 1 };
            while let Some(index) = (next..self.high.min(next + MAX_GAP)).find(present) {
                next = index + 1;
            }
            Some(start..next)
        })
    }

    fn far_runs(&self) -> impl Iterator<Item = (Range<usize>, &[(usize, CellBytes)])> {
        self.far.chunk_by(|a, b| b.0 - a.0 <= MAX_GAP).map(|run| (run[0].0..run[run.len() - 1].0 + 1, run))
    }

    /// Appends the runs, the cells and the tail. Returns the number of runs.
    fn write(&self, out: &mut Vec<u8>) -> usize {
        let mut run_count = 0;
        for run in self.near_runs().chain(self.far_runs().map(|(run, _)| run)) {
            out.extend_from_slice(&run_bytes(run));
            run_count += 1;
        }
        for run in self.near_runs() {
            out.extend_from_slice(self.near[run].as_flattened());
        }
        for (run, present) in self.far_runs() {
            let start = out.len();
            out.resize(start + run.len() * size_of::<CellBytes>(), 0);
            let cells = out[start..].as_chunks_mut().0;
            present.iter().for_each(|&(index, cell)| cells[index - run.start] = cell);
        }
        out.extend_from_slice(&self.tail);
        run_count
    }
}

/// Sets many fields that need no more than their cells. It makes no call, and keeps its counts in registers.
pub struct NearFields<'a> {
    near: &'a mut [CellBytes],
    /// Where the next three go in the end.
    counts: [&'a mut usize; 3],
    low: usize,
    high: usize,
    present: usize,
}

impl NearFields<'_> {
    /// `cell` is not absent and needs no tail. False if the column is already set, or has a high ID.
    #[inline(always)]
    pub fn try_set(&mut self, column: ColumnId, cell: Cell) -> bool {
        let index = column.0 as usize;
        let Some(place) = self.near.get_mut(index).filter(|place| **place == ABSENT) else {
            return false;
        };
        *place = cell.0.to_le_bytes();
        (self.low, self.high, self.present) =
            (self.low.min(index), self.high.max(index + 1), self.present + 1);
        true
    }
}

impl Drop for NearFields<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        let [low, high, present] = &mut self.counts;
        (**low, **high, **present) = (self.low, self.high, self.present);
    }
}

#[inline(always)]
fn run_bytes(columns: Range<usize>) -> [u8; 8] {
    (columns.start as u64 | (columns.len() as u64) << 32).to_le_bytes()
}

#[inline(always)]
fn header(size: usize, table: TableId, time: i64, key_bytes: usize, runs: usize) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&u32::try_from(size).expect("a row is under 4 GiB").to_le_bytes());
    header[4..8].copy_from_slice(&table.0.to_le_bytes());
    header[8..16].copy_from_slice(&time.to_le_bytes());
    header[16..18].copy_from_slice(&u16::try_from(key_bytes).expect("key length").to_le_bytes());
    header[18..].copy_from_slice(&u16::try_from(runs).expect("run count").to_le_bytes());
    header
}

/// Appends rows to a buffer.
#[derive(Debug, Default)]
pub struct RowsBuilder {
    bytes: Vec<u8>,
    count: usize,
}

impl RowsBuilder {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), count: 0 }
    }

    /// Appends a row, allocating scratch space: convenient where speed does not matter.
    pub fn push<'a>(
        &mut self,
        table: TableId,
        key: &[u8],
        time: i64,
        values: impl IntoIterator<Item = (ColumnId, Value<'a>)>,
    ) {
        let mut fields = Fields::default();
        for (column, value) in values {
            assert!(fields.set(column, value), "{column:?} is given twice");
        }
        self.push_fields(table, key, time, &fields);
    }

    /// Appends a row. `key` is a series key of at most [`crate::MAX_KEY_BYTES`].
    #[inline(always)]
    pub fn push_fields(&mut self, table: TableId, key: &[u8], time: i64, fields: &Fields) {
        match fields.near.get(fields.low..fields.high) {
            Some(cells) if fields.far.is_empty() && cells.len() <= fields.present * MAX_GAP => {
                let runs = &[run_bytes(fields.low..fields.high)];
                self.push_row(Row { table, time, key, runs, cells, tail: &fields.tail });
            }
            _ => self.push_scattered(table, key, time, fields),
        }
    }

    #[inline(never)]
    fn push_scattered(&mut self, table: TableId, key: &[u8], time: i64, fields: &Fields) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
        self.bytes.extend_from_slice(key);
        let run_count = fields.write(&mut self.bytes);

        let header = header(self.bytes.len() - start, table, time, key.len(), run_count);
        self.bytes[start..][..HEADER_BYTES].copy_from_slice(&header);
        self.count += 1;
    }

    /// Copies a finished row.
    #[inline(always)]
    pub fn push_row(&mut self, row: Row<'_>) {
        let header = header(row.size(), row.table, row.time, row.key.len(), row.runs.len());
        short::append(&mut self.bytes, [&header, row.key, row.run_bytes(), row.cell_bytes(), row.tail]);
        self.count += 1;
    }

    /// Removes the rows, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.count = 0;
    }

    /// The rows so far.
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        crate::row::walk(&self.bytes, self.count).map(|(_, row)| row)
    }

    /// The number of rows so far.
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The size of the rows so far, which is the offset of the next.
    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(self) -> Rows {
        Rows { bytes: self.bytes.into(), count: self.count }
    }
}
