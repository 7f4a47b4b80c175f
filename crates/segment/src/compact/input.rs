//! Reading a whole segment in order, a series at a time.
//!
//! Decoded, an index and the places of its runs can be many times the size of the segment. So only one piece of the
//! index is decoded at a time, and only the runs near the current series are listed.

use std::ops::Range;

use bytes::Bytes;
use windlass_base::{ClusterId, ColumnId, ColumnKind, DecodeError, Sequence, TableId};
use windlass_batch::Places;

use crate::format::{Chunk, Root, TableEntry, TableIndex, bytes_at};
use crate::order::Rank;
use crate::{Keep, SegmentError, Summary};

/// In place of a column's position, marks a run of times.
const TIMES: u32 = u32::MAX;
/// A wider row weighs more than one, since a merge decodes all the columns of a stretch at once.
const FIELDS_PER_ROW: u64 = 256;

/// A segment in memory and a position in it.
pub struct Input {
    stamp: Sequence,
    bytes: Bytes,
    keep: Keep,
    remaining: std::vec::IntoIter<TableEntry>,
    /// The table that is being read, its series that are kept, and the pieces of its index that are still to come.
    current: Option<(TableEntry, Places, Range<u32>)>,
    /// `None` at the end.
    pub table: Option<Table>,
}

/// The piece of a table that an input is at.
pub struct Table {
    pub id: TableId,
    /// The segment's.
    pub stamp: Sequence,
    pub index: TableIndex,
    /// The series that the input is at.
    pub series: usize,
    pub kept: Places,
    /// The segment from the table's first page on.
    pages: Bytes,
    /// The group, the column and the bytes of each page, by rising group.
    places: Vec<(u32, u32, Range<u32>)>,
    /// The chunks whose runs are listed.
    listed: Range<usize>,
    /// Those of their pages that were folded.
    unfolded: Vec<u8>,
    /// Sorted by chunk, which undoes the layout by column.
    runs: Vec<RunPlace>,
    /// For each listed chunk, where its runs end in `runs`.
    ends: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct RunPlace {
    column: u32,
    start: u32,
    size: u32,
    is_unfolded: bool,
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
        let mut input = Self {
            stamp: summary.stamp,
            bytes,
            keep,
            remaining: root.tables.into_iter(),
            current: None,
            table: None,
        };
        input.advance()?;
        Ok(input)
    }

    /// Moves to the next series that is kept.
    pub fn advance(&mut self) -> Result<(), DecodeError> {
        if let Some(table) = &mut self.table
            && table.seek(table.series + 1)?
        {
            return Ok(());
        }
        self.table = None;
        while let Some(mut table) = self.next_piece()? {
            if table.seek(0)? {
                self.table = Some(table);
                break;
            }
        }
        Ok(())
    }

    fn next_piece(&mut self) -> Result<Option<Table>, DecodeError> {
        if self.current.as_ref().is_none_or(|(.., pieces)| pieces.is_empty()) {
            self.current = self.remaining.find_map(|entry| {
                let kept = (self.keep)(entry.table)?;
                let pieces = entry.pieces_of(&kept);
                (!pieces.is_empty()).then_some((entry, kept, pieces))
            });
        }
        let Some((entry, kept, pieces)) = &mut self.current else { return Ok(None) };
        let piece = pieces.next().expect("a table has a piece");
        let run = piece..piece + 1;
        let index =
            TableIndex::decode_runs([(run.clone(), bytes_at(&self.bytes, entry.bytes_of(&run)))], entry)?;
        let fields = (0..).zip(&index.columns).map(|(position, column)| (position, column.2));
        let mut places = Vec::new();
        for (column, pages) in [(TIMES, index.times)].into_iter().chain(fields) {
            places.extend(
                index
                    .pages(pages)
                    .map(|(group, bytes)| (group as u32, column, bytes.start as u32..bytes.end as u32)),
            );
        }
        places.sort_by_key(|place| place.0);
        Ok(Some(Table {
            id: entry.table,
            stamp: self.stamp,
            index,
            series: 0,
            kept: kept.clone(),
            pages: self.bytes.slice(entry.pages.start as usize..),
            places,
            listed: 0..0,
            unfolded: Vec::new(),
            runs: Vec::new(),
            ends: Vec::new(),
        }))
    }
}

impl Table {
    /// Moves to the first series that is kept, from the one at `from` on. False if there is none.
    fn seek(&mut self, from: usize) -> Result<bool, DecodeError> {
        let is_kept =
            |&series: &usize| self.kept.contains_hashed(self.index.key(series), self.index.hash(series));
        let Some(series) = (from..self.index.series_count()).find(is_kept) else { return Ok(false) };
        let chunks = self.index.chunks_of(series);
        if !chunks.is_empty() && chunks.end > self.listed.end {
            self.find_runs(self.index.group_of(chunks.start), self.index.group_of(chunks.end - 1))?;
        }
        self.series = series;
        Ok(true)
    }

    /// Lists the runs of the groups from `first` to `last`, in place of those before.
    fn find_runs(&mut self, first: usize, last: usize) -> Result<(), DecodeError> {
        let index = &self.index;
        self.listed = index.chunks_in(first).start..index.chunks_in(last).end;
        let [start, end] =
            [first, last + 1].map(|group| self.places.partition_point(|place| (place.0 as usize) < group));
        let (mut found, mut next) = (Vec::new(), vec![0u32; self.listed.len()]);
        self.unfolded.clear();
        for (group, column, bytes) in self.places[start..end].iter().cloned() {
            let page = &self.pages[bytes.start as usize..bytes.end as usize];
            let mut runs = index.open_page(group as usize, page, &mut self.unfolded)?;
            let (is_unfolded, offset) =
                (runs.unfolded_at.is_some(), runs.unfolded_at.map_or(bytes.start, |at| at as u32));
            while let Some((chunk, run)) = runs.next_run()? {
                let (chunk, start) = (chunk - self.listed.start, offset + run.start as u32);
                next[chunk] += 1;
                found.push((chunk as u32, RunPlace { column, start, size: run.len() as u32, is_unfolded }));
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
    #[inline]
    pub fn rank(&self) -> (TableId, Rank<'_>) {
        (self.id, self.index.rank(self.series))
    }

    /// From the start of a run on.
    #[inline]
    fn bytes_at(&self, place: &RunPlace) -> &[u8] {
        &(if place.is_unfolded { &self.unfolded[..] } else { &self.pages[..] })[place.start as usize..]
    }

    pub fn position(&self) -> (TableId, &[u8]) {
        (self.id, self.index.key(self.series))
    }

    fn places(&self, chunk: usize) -> &[RunPlace] {
        let chunk = chunk - self.listed.start;
        &self.runs[chunk.checked_sub(1).map_or(0, |previous| self.ends[previous]) as usize
            ..self.ends[chunk] as usize]
    }

    /// A chunk's run of times.
    pub fn times(&self, chunk: usize) -> Option<&[u8]> {
        let place = self.places(chunk).first().filter(|place| place.column == TIMES)?;
        Some(&self.bytes_at(place)[..place.size as usize])
    }

    /// The stored weight of a chunk counts only rows and strings.
    pub fn weight(&self, chunk: usize) -> u32 {
        let Chunk { weight, rows, .. } = self.index.chunks[chunk];
        let by_width = u64::from(rows) * self.places(chunk).len() as u64 / FIELDS_PER_ROW;
        weight.max(u32::try_from(by_width).unwrap_or(u32::MAX))
    }

    /// A chunk's runs of fields: the column, the bytes from the run's start on, and its size.
    pub fn runs(&self, chunk: usize) -> impl Iterator<Item = (ColumnId, ColumnKind, &[u8], usize)> {
        self.places(chunk).iter().filter_map(|place| {
            let &(id, kind, _) = self.index.columns.get(place.column as usize)?;
            Some((id, kind, self.bytes_at(place), place.size as usize))
        })
    }
}
