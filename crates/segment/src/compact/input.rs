//! Reading a whole segment in order, a series at a time.

use std::ops::RangeInclusive;

use bytes::Bytes;
use windlass_base::{ClusterId, ColumnId, ColumnKind, DecodeError, Sequence, TableId};

use crate::format::{Root, TableEntry, TableIndex, bytes_at};
use crate::{Keep, SegmentError, Summary};

/// In place of a column's position, marks a run of times.
const TIMES: u32 = u32::MAX;

/// A segment in memory and a position in it.
pub struct Input {
    stamp: Sequence,
    bytes: Bytes,
    keep: Keep,
    remaining: std::vec::IntoIter<TableEntry>,
    /// `None` at the end.
    pub table: Option<Table>,
}

/// The table that an input is at.
pub struct Table {
    pub id: TableId,
    /// The segment's.
    pub stamp: Sequence,
    pub index: TableIndex,
    /// The series that the input is at.
    pub series: usize,
    hashes: RangeInclusive<u64>,
    /// The segment from the table's first page on.
    pages: Bytes,
    /// Sorted by chunk, which undoes the layout by column.
    runs: Vec<RunPlace>,
    /// For each chunk, where its runs end in `runs`.
    ends: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct RunPlace {
    column: u32,
    start: u32,
    size: u32,
}

impl Input {
    /// Positioned at the first series that is kept.
    pub fn open(
        bytes: Bytes,
        cluster: ClusterId,
        summary: &Summary,
        keep: Keep,
    ) -> Result<Self, SegmentError> {
        let root = Root::decode(&bytes[Root::range(summary).start as usize..], cluster, summary)?;
        let mut input =
            Self { stamp: summary.stamp, bytes, keep, remaining: root.tables.into_iter(), table: None };
        input.advance()?;
        Ok(input)
    }

    /// Moves to the next series that is kept.
    pub fn advance(&mut self) -> Result<(), DecodeError> {
        if self.table.as_mut().is_some_and(|table| table.seek(table.series + 1)) {
            return Ok(());
        }
        self.table = None;
        for entry in self.remaining.by_ref() {
            let Some(hashes) = (self.keep)(entry.table) else { continue };
            let index = TableIndex::decode(bytes_at(&self.bytes, entry.whole_index()), &entry)?;
            let (id, pages) = (entry.table, self.bytes.slice(entry.pages.start as usize..));
            let mut table = Table {
                id,
                stamp: self.stamp,
                index,
                series: 0,
                hashes,
                pages,
                runs: Vec::new(),
                ends: Vec::new(),
            };
            if table.seek(0) {
                table.find_runs()?;
                self.table = Some(table);
                break;
            }
        }
        Ok(())
    }
}

impl Table {
    fn seek(&mut self, from: usize) -> bool {
        let found =
            (from..self.index.series_count()).find(|&series| self.hashes.contains(&self.index.hash(series)));
        found.inspect(|&series| self.series = series).is_some()
    }

    fn find_runs(&mut self) -> Result<(), DecodeError> {
        let index = &self.index;
        let fields = (0..).zip(&index.columns).map(|(position, column)| (position, column.2));
        let mut found = Vec::new();
        let mut next = vec![0u32; index.chunks.len()];
        for (column, pages) in [(TIMES, index.times)].into_iter().chain(fields) {
            for (group, bytes) in index.pages(pages) {
                let mut runs = index.open_page(group, &self.pages[bytes.clone()])?;
                while let Some((chunk, run)) = runs.next_run()? {
                    next[chunk] += 1;
                    found.push((
                        chunk as u32,
                        RunPlace { column, start: (bytes.start + run.start) as u32, size: run.len() as u32 },
                    ));
                }
            }
        }
        // A counting sort.
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        self.runs.resize(found.len(), RunPlace::default());
        for (chunk, place) in found {
            self.runs[next[chunk as usize] as usize] = place;
            next[chunk as usize] += 1;
        }
        self.ends = next;
        Ok(())
    }

    /// What inputs are merged by.
    pub fn position(&self) -> (TableId, &[u8]) {
        (self.id, self.index.key(self.series))
    }

    fn places(&self, chunk: usize) -> &[RunPlace] {
        &self.runs[chunk.checked_sub(1).map_or(0, |previous| self.ends[previous]) as usize
            ..self.ends[chunk] as usize]
    }

    /// A chunk's run of times.
    pub fn times(&self, chunk: usize) -> Option<&[u8]> {
        let place = self.places(chunk).first().filter(|place| place.column == TIMES)?;
        Some(&self.pages[place.start as usize..][..place.size as usize])
    }

    /// About how many fields a chunk has.
    pub fn width(&self, chunk: usize) -> usize {
        self.places(chunk).len()
    }

    /// A chunk's runs of fields: the column, the bytes from the run's start on, and its size.
    pub fn runs(&self, chunk: usize) -> impl Iterator<Item = (ColumnId, ColumnKind, &[u8], usize)> {
        self.places(chunk).iter().filter_map(|place| {
            let &(id, kind, _) = self.index.columns.get(place.column as usize)?;
            Some((id, kind, &self.pages[place.start as usize..], place.size as usize))
        })
    }
}
