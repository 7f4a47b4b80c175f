//! A *tip* is a copy of a long series' newest row, kept in the index.
//!
//! Without it, that row of 50 fields takes 50 pages from all over the segment, and decoding 1,024 values of each.
//!
//! ```text
//! list of: the series' position in the piece, varint;  the time since the row before, varint;
//!          list of: column ID less the previous one, varint;  a run of that one row, after its length
//! ```

use windlass_base::{ColumnId, ColumnKind, DecodeError, Reader, Writer};
use windlass_scan::TimeRange;

use super::{Chunk, TableIndex};
use crate::cells::Cells;
use crate::codec::run::{self, Run};

/// A tip then adds under a hundredth to its series.
pub const MIN_ROWS: usize = 512;
/// Fewer pages are read about as quickly.
const MIN_COLUMNS: usize = 4;
const MAX_BYTES: usize = 8 << 10;

/// What follows the position in the tip of a series that ends with `chunk`. Its earlier chunks end at `before`.
pub fn encode(
    (chunk, times): (Chunk, Option<&[u8]>),
    before: i64,
    mut runs: Vec<(ColumnId, ColumnKind, &[u8])>,
) -> Option<Vec<u8>> {
    let (rows, mut all_times) = (u32::from(chunk.rows), Vec::new());
    (runs.len() >= MIN_COLUMNS && before < chunk.time.max)
        .then(|| chunk.times(times, &mut all_times))?
        .ok()?;
    let before = all_times.iter().nth_back(1).map_or(before, |&time| time.max(before));
    runs.sort_unstable_by_key(|run| run.0);
    let (mut encoder, mut cells) = (run::Encoder::default(), Cells::new(ColumnKind::Float));
    let (mut list, mut run, mut count, mut previous) = (Vec::new(), Vec::new(), 0, 0);
    for (column, kind, bytes) in runs {
        cells.clear();
        cells.kind = kind;
        Run { bytes, rows: rows as usize }.decode(rows - 1..rows, &mut cells).ok()?;
        if !cells.rows.is_empty() {
            run.clear();
            encoder.encode(&cells, 0..1, rows - 1..rows, &mut run);
            list.put_varint(column.0 - std::mem::replace(&mut previous, column.0));
            list.put_bytes(&run);
            count += 1;
        }
        (list.len() <= MAX_BYTES).then_some(())?;
    }
    let mut tip = Vec::with_capacity(list.len() + 16);
    tip.put_varint(chunk.time.max.abs_diff(before));
    tip.put_count(count);
    tip.put_raw(&list);
    Some(tip)
}

/// Those of an index.
#[derive(Default)]
pub struct Tips {
    /// By rising series.
    tips: Vec<Tip>,
    /// Each one's column, and its start in `bytes`.
    runs: Vec<(ColumnId, u32)>,
    bytes: Vec<u8>,
}

struct Tip {
    series: u32,
    first_run: u32,
    /// The time of the row before.
    before: i64,
    chunk: Chunk,
}

impl Tips {
    /// Adds those of the piece whose series are the last in `index`, from `first` on.
    pub(super) fn read(
        &mut self,
        reader: &mut Reader<'_>,
        index: &TableIndex,
        first: usize,
    ) -> Result<(), DecodeError> {
        const MALFORMED: DecodeError = DecodeError("the newest rows of an index are malformed");
        for _ in 0..reader.count()? {
            let series = first.saturating_add(reader.varint()?);
            let is_next = self.tips.last().is_none_or(|last| (last.series as usize) < series);
            let last =
                (is_next && series < index.series_count()).then(|| index.chunks_of(series).next_back());
            let time = index.chunks[last.flatten().ok_or(MALFORMED)?].time.max;
            self.tips.push(Tip {
                series: series as u32,
                first_run: self.runs.len() as u32,
                before: time.checked_sub_unsigned(reader.varint()?).ok_or(MALFORMED)?,
                chunk: Chunk { time: TimeRange::at(time), weight: 1, rows: 1, irregular: false },
            });
            let mut column = 0u32;
            for _ in 0..reader.count()? {
                column = column.checked_add(reader.varint()?).ok_or(MALFORMED)?;
                self.runs.push((ColumnId(column), self.bytes.len() as u32));
                self.bytes.put_raw(reader.bytes()?);
            }
        }
        Ok(())
    }

    /// The position and the row of a series' tip, if it has one and no earlier row lies in `time`.
    #[inline]
    pub fn find(&self, series: usize, time: TimeRange) -> Option<(usize, &Chunk)> {
        let position = self.tips.binary_search_by_key(&series, |tip| tip.series as usize).ok()?;
        (self.tips[position].before < time.min).then_some((position, &self.tips[position].chunk))
    }

    pub fn chunk(&self, tip: usize) -> Chunk {
        self.tips[tip].chunk
    }

    /// The bytes from the start of a run on.
    pub fn run(&self, tip: usize, column: ColumnId) -> Option<&[u8]> {
        let end = self.tips.get(tip + 1).map_or(self.runs.len(), |next| next.first_run as usize);
        let runs = &self.runs[self.tips[tip].first_run as usize..end];
        runs.binary_search_by_key(&column, |run| run.0).ok().map(|at| &self.bytes[runs[at].1 as usize..])
    }

    pub fn heap_bytes(&self) -> usize {
        self.tips.capacity() * size_of::<Tip>()
            + self.runs.capacity() * size_of::<(ColumnId, u32)>()
            + self.bytes.capacity()
    }
}
