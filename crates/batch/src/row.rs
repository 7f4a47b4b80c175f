//! Reading rows in place.

use bytes::Bytes;
use windlass_base::cpu::short;
use windlass_base::{ColumnId, DecodeError, TableId};

use crate::{Cell, SeriesKey, Value, series_hash};

pub(crate) const HEADER_BYTES: usize = 20;

/// Rows back to back, in the order of their lines, known to be well formed.
///
/// Where two rows give a value for one series, time and field, the later row wins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    pub(crate) bytes: Bytes,
    pub(crate) count: usize,
}

impl Rows {
    /// Checks `bytes` completely, without copying them.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let (mut rest, mut count) = (&bytes[..], 0);
        while !rest.is_empty() {
            let row;
            (row, rest) = Row::split(rest).ok_or(DecodeError("a row is cut short"))?;
            row.validate()?;
            count += 1;
        }
        Ok(Self { bytes, count })
    }

    /// Each part must be whole rows that are well formed.
    pub(crate) fn join<'a>(parts: impl Iterator<Item = &'a [u8]>) -> Self {
        let bytes = Vec::from_iter(parts).concat();
        let count = std::iter::successors(Row::split(&bytes), |&(_, rest)| Row::split(rest)).count();
        Self { bytes: bytes.into(), count }
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        self.with_offsets().map(|(_, row)| row)
    }

    /// Splits off the first rows, up to the one that reaches `bytes`, without copying.
    pub fn take_front(&mut self, bytes: usize) -> Self {
        if self.bytes.len() <= bytes {
            return std::mem::take(self);
        }
        let rest =
            self.with_offsets().enumerate().find(|(count, (offset, _))| *count > 0 && *offset >= bytes);
        let (count, end) =
            rest.map_or((self.count, self.bytes.len()), |(count, (offset, _))| (count, offset));
        self.count -= count;
        Self { bytes: self.bytes.split_to(end), count }
    }

    /// Deals the rows out, in their order. `parts` has the number of each row's part, and `sizes` the bytes of each part.
    pub fn deal(&self, parts: &[u32], sizes: impl Iterator<Item = usize>) -> Vec<Self> {
        let (mut dealt, mut rest) =
            (Vec::from_iter(sizes.map(|size| (Vec::with_capacity(size), 0))), &self.bytes[..]);
        for &part in parts {
            let size = u32::from_le_bytes(*rest.first_chunk().expect("each number has its row"));
            let (bytes, count) = &mut dealt[part as usize];
            short::append(bytes, [rest.split_off(..size as usize).expect("a row is whole")]);
            *count += 1;
        }
        dealt.into_iter().map(|(bytes, count)| Self { bytes: bytes.into(), count }).collect()
    }

    /// Each row with its position in [`Rows::as_bytes`], for [`Row::at`].
    pub fn with_offsets(&self) -> impl Iterator<Item = (usize, Row<'_>)> {
        walk(&self.bytes, self.count)
    }
}

#[inline]
pub(crate) fn walk(bytes: &[u8], count: usize) -> impl Iterator<Item = (usize, Row<'_>)> {
    let mut rest = bytes;
    (0..count).map(
        #[inline(always)]
        move |_| {
            let (offset, row);
            (offset, (row, rest)) =
                (bytes.len() - rest.len(), Row::split(rest).expect("it has that many rows"));
            (offset, row)
        },
    )
}

/// The points of one line: fields of one series at one time.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    pub(crate) table: TableId,
    pub(crate) time: i64,
    pub(crate) key: &'a [u8],
    pub(crate) runs: &'a [[u8; 8]],
    pub(crate) cells: &'a [[u8; 4]],
    pub(crate) tail: &'a [u8],
}

impl<'a> Row<'a> {
    /// The row that starts at `offset`.
    ///
    /// # Panics
    /// If no row starts there. Bytes from outside the process go through [`Rows::decode`].
    #[inline(always)]
    pub fn at(bytes: &'a [u8], offset: usize) -> Self {
        Self::split(&bytes[offset..]).expect("a row starts at this offset").0
    }

    /// The first row, and what follows it.
    #[inline(always)]
    pub(crate) fn split(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (bytes, after) = bytes.split_at_checked(u32::from_le_bytes(*bytes.first_chunk()?) as usize)?;
        let (header, mut rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let key = rest.split_off(..usize::from(u16::from_le_bytes([header[16], header[17]])))?;
        let run_count = usize::from(u16::from_le_bytes([header[18], header[19]]));
        let runs = rest.split_off(..run_count * 8)?.as_chunks().0;
        let cell_count: usize = runs.iter().map(|run| decode_run(run).1).sum();
        let cells = rest.split_off(..cell_count.checked_mul(4)?)?.as_chunks().0;
        let table = TableId(u32::from_le_bytes(*header[4..].first_chunk()?));
        let time = i64::from_le_bytes(*header[8..].first_chunk()?);
        Some((Self { table, time, key, runs, cells, tail: rest }, after))
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        if !SeriesKey::is_valid(self.key) {
            return Err(DecodeError("a series key is not canonical"));
        }
        let mut floor = 0;
        for (first, count) in self.runs.iter().map(decode_run) {
            let end = u64::from(first) + count as u64;
            if u64::from(first) < floor || end > u64::from(u32::MAX) {
                return Err(DecodeError("a row's columns are out of order"));
            }
            floor = end;
        }
        Cell::all_valid(self.cells, self.tail).then_some(()).ok_or(DecodeError("a cell holds no value"))
    }

    /// Its bytes in plain form.
    #[inline]
    pub fn size(&self) -> usize {
        HEADER_BYTES + self.key.len() + size_of_val(self.runs) + size_of_val(self.cells) + self.tail.len()
    }

    #[inline]
    pub(crate) fn has_series_of(&self, other: Row<'_>) -> bool {
        self.table == other.table && self.key == other.key
    }

    #[inline]
    pub fn table(&self) -> TableId {
        self.table
    }

    /// Nanoseconds since the Unix epoch.
    #[inline]
    pub fn time(&self) -> i64 {
        self.time
    }

    /// The series key; see [`SeriesKey`].
    #[inline]
    pub fn key(&self) -> &'a [u8] {
        self.key
    }

    /// Computes the [`series_hash`] of the key.
    #[inline]
    pub fn hash(&self) -> u64 {
        series_hash(self.key)
    }

    /// One field, without reading the others.
    #[inline]
    pub fn get(&self, column: ColumnId) -> Option<Value<'a>> {
        self.value(self.cell(column))
    }

    /// One field still encoded, or [`Cell::ABSENT`].
    #[inline]
    pub fn cell(&self, column: ColumnId) -> Cell {
        let find = |run: Run<'_>| run.cells.get(column.0.wrapping_sub(run.first.0) as usize).copied();
        self.runs().find_map(find).map_or(Cell::ABSENT, Cell::from_bytes)
    }

    /// Decodes one of this row's cells; `None` if it is absent.
    #[inline(always)]
    pub fn value(&self, cell: Cell) -> Option<Value<'a>> {
        cell.decode(self.tail)
    }

    /// The fields that are present, by rising column ID.
    pub fn fields(&self) -> impl Iterator<Item = (ColumnId, Value<'a>)> + use<'a> {
        let row = *self;
        self.runs().flat_map(Run::iter).filter_map(move |(column, cell)| Some((column, row.value(cell)?)))
    }

    /// The cells, absent ones included, by rising column ID.
    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = Run<'a>> + use<'a> {
        let mut rest = self.cells;
        self.runs.iter().map(decode_run).map(move |(first, count)| {
            let cells;
            (cells, rest) = rest.split_at(count);
            Run { first: ColumnId(first), cells }
        })
    }

    /// The runs as they are encoded, for [`run_columns`]. Rows with the same have their cells in the same places.
    #[inline]
    pub fn run_bytes(&self) -> &'a [u8] {
        self.runs.as_flattened()
    }

    /// The cells of all runs.
    #[inline]
    pub fn cell_bytes(&self) -> &'a [u8] {
        self.cells.as_flattened()
    }

    /// The values that are too large for their cells, for [`Cell::decode`].
    #[inline]
    pub fn tail(&self) -> &'a [u8] {
        self.tail
    }

    /// The number of fields that are present.
    pub fn points(&self) -> usize {
        self.cells.iter().filter(|&&cell| cell != [0; 4]).count()
    }
}

/// The cells of consecutive column IDs.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    first: ColumnId,
    cells: &'a [[u8; 4]],
}

impl<'a> Run<'a> {
    /// The column IDs covered.
    #[inline]
    pub fn columns(&self) -> std::ops::Range<u32> {
        self.first.0..self.first.0 + self.cells.len() as u32
    }

    /// The cells.
    #[inline]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.cells.as_flattened()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (ColumnId, Cell)> + use<'a> {
        self.columns().map(ColumnId).zip(self.cells.iter().copied().map(Cell::from_bytes))
    }
}

/// The column IDs of one of [`Row::run_bytes`].
#[inline]
pub fn run_columns(run: &[u8; 8]) -> std::ops::Range<u32> {
    let (first, count) = decode_run(run);
    first..first + count as u32
}

#[inline]
fn decode_run(run: &[u8; 8]) -> (u32, usize) {
    let run = u64::from_le_bytes(*run);
    (run as u32, (run >> 32) as usize)
}
