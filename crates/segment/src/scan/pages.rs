//! The pages of one segment that one slice reads.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, DecodeError};
use windlass_scan::{Column, TimeRange};

use super::query::Query;
use crate::codec::run::Run;
use crate::format::{Chunk, ColumnPages, TableIndex};
use crate::{Segment, SegmentError};

const NO_RUN: u32 = u32::MAX;
/// In place of a buffer's position.
const UNFOLDED: u32 = u32::MAX;
/// One field that every row has is usually among the first few.
const FEW_OTHER_FIELDS: usize = 2;

/// Which other fields to fetch where a dropped one is still stored. A row exists only if one of them
/// has a value in it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OtherFields {
    Few,
    All,
}

/// Columns are named by position: the query's, then the times, then the other fields.
pub struct Pages {
    time_column: usize,
    /// The other fields' kinds, if any are needed; and whether they are all the fields there are.
    other_fields: Option<(Vec<ColumnKind>, bool)>,
    index: Arc<TableIndex>,
    /// If any tips are read, the query's columns that the index has.
    tip_columns: Vec<Option<ColumnId>>,
    /// The groups that hold the slice's chunks, rising.
    groups: Vec<u32>,
    /// For each column, for each of `groups`.
    pages: Vec<Page>,
    /// Ranges of the segment, and their bytes once they have been fetched.
    wanted: Vec<Range<u64>>,
    buffers: Vec<Bytes>,
    unfolded: Vec<u8>,
    /// For each chunk of each page that has been opened, where its run starts in the buffer.
    run_starts: Vec<u32>,
}

#[derive(Clone)]
enum Page {
    Absent,
    Closed {
        buffer: u32,
        bytes: Range<u32>,
    },
    /// Checked, with its runs listed from `first_run` on.
    Open {
        buffer: u32,
        first_run: u32,
    },
}

impl Page {
    /// Adds the page to the `wanted` ranges, unless the index holds it.
    #[inline]
    fn locate(index: &TableIndex, column: ColumnPages, group: u32, wanted: &mut Vec<Range<u64>>) -> Self {
        let Some(bytes) = index.page(column, group as usize) else { return Self::Absent };
        if index.inline.is_some() {
            return Self::Closed { buffer: 0, bytes: bytes.start as u32..bytes.end as u32 };
        }
        let range = index.offset + bytes.start as u64..index.offset + bytes.end as u64;
        match wanted.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => wanted.push(range.clone()),
        }
        let start = (range.start - wanted[wanted.len() - 1].start) as u32;
        Self::Closed { buffer: wanted.len() as u32 - 1, bytes: start..start + bytes.len() as u32 }
    }
}

impl Pages {
    /// Works out which pages `query` needs of `series` in `time`.
    pub fn locate(
        index: &Arc<TableIndex>,
        series: &[u32],
        time: TimeRange,
        query: &Query,
        other_fields: OtherFields,
    ) -> Self {
        let (mut groups, mut reads_tips) = (Vec::new(), false);
        for (chunk, _) in series.iter().flat_map(|&series| query.chunks_in(index, series as usize, time)) {
            if chunk >= index.chunks.len() {
                reads_tips = true;
                continue;
            }
            let group = index.group_of(chunk) as u32;
            groups.extend((groups.last() != Some(&group)).then_some(group));
        }
        // The series may have been brought into another order than the segment's.
        groups.sort_unstable();
        groups.dedup();
        let is_dropped = |id| query.erasures.is_dropped(id);
        let in_slice =
            |column: ColumnPages| groups.iter().any(|&group| index.page(column, group as usize).is_some());
        let holds_dropped = !query.erasures.dropped_columns.is_empty()
            && index.columns.iter().any(|column| is_dropped(column.0) && in_slice(column.2));
        let mut live = index
            .columns
            .iter()
            .filter(|column| holds_dropped && !is_dropped(column.0) && in_slice(column.2));
        let most = if !holds_dropped {
            0
        } else if other_fields == OtherFields::Few {
            FEW_OTHER_FIELDS
        } else {
            usize::MAX
        };
        let chosen: Vec<_> = live.by_ref().take(most).collect();
        let other_fields =
            holds_dropped.then(|| (chosen.iter().map(|column| column.1).collect(), live.next().is_none()));

        let field = |column: &Column| match column.kind == ColumnKind::Tag || is_dropped(column.id) {
            true => ColumnPages::default(),
            false => index.column(column.id, column.kind),
        };
        let time_column = query.columns.len();
        let (mut pages, mut wanted) = (Vec::with_capacity(groups.len() * (time_column + 1)), Vec::new());
        for column in
            query.columns.iter().map(field).chain([index.times]).chain(chosen.iter().map(|column| column.2))
        {
            pages.extend(groups.iter().map(|&group| Page::locate(index, column, group, &mut wanted)));
        }
        let stored = |column: &Column| index.pages(field(column)).next().map(|_| column.id);
        Self {
            tip_columns: if reads_tips { query.columns.iter().map(stored).collect() } else { Vec::new() },
            time_column,
            other_fields,
            index: index.clone(),
            groups,
            pages,
            wanted,
            buffers: Vec::new(),
            unfolded: Vec::new(),
            run_starts: Vec::new(),
        }
    }

    /// Each other field's position and kind.
    pub fn other_fields(&self) -> Vec<(usize, ColumnKind)> {
        (self.time_column + 1..)
            .zip(self.other_fields.iter().flat_map(|other_fields| &other_fields.0).copied())
            .collect()
    }

    /// Whether the other fields can tell which rows of a doubtful chunk exist.
    pub fn has_all_other_fields(&self) -> bool {
        self.other_fields.as_ref().is_none_or(|other_fields| other_fields.1)
    }

    /// Whether some of a chunk's rows may have no field left.
    #[inline]
    pub fn is_doubtful(&mut self, slot: u32, chunk: usize) -> Result<bool, DecodeError> {
        let Some((kinds, _)) = &self.other_fields else { return Ok(false) };
        let rows = self.chunk(chunk).rows.into();
        for column in (self.time_column + 1..).take(kinds.len()) {
            if let Some(bytes) = self.run(column, slot, chunk)?
                && (Run { bytes, rows }).statistics()?.count == rows
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The stored size of the pages of the query's strings.
    pub fn text_bytes(&self, query: &Query) -> usize {
        let by_column = self.pages.chunks(self.groups.len().max(1)).zip(&query.columns);
        let pages =
            by_column.filter(|(_, column)| column.kind == ColumnKind::String).flat_map(|(pages, _)| pages);
        pages.map(|page| if let Page::Closed { bytes, .. } = page { bytes.len() } else { 0 }).sum()
    }

    pub fn is_fetched(&self) -> bool {
        self.buffers.len() == self.wanted.len()
    }

    /// Fetches the pages if that takes no waiting.
    pub fn fetch_resident(&mut self, segment: &Segment) {
        if !self.is_fetched() {
            self.buffers = segment.read_resident(&self.wanted).unwrap_or_default();
        }
    }

    pub async fn fetch(&mut self, segment: &Segment) -> Result<(), SegmentError> {
        if !self.is_fetched() {
            self.buffers = segment.read(&self.wanted).await?;
        }
        Ok(())
    }

    /// The position among the slice's groups of the one that holds `chunk`.
    #[inline]
    pub fn slot_of(&self, chunk: usize) -> u32 {
        if chunk >= self.index.chunks.len() {
            return 0;
        }
        let group = self.index.group_of(chunk) as u32;
        let guess = group - self.groups[0];
        if self.groups.get(guess as usize) == Some(&group) {
            guess
        } else {
            self.groups.partition_point(|&held| held < group) as u32
        }
    }

    #[inline]
    pub fn chunk(&self, chunk: usize) -> Chunk {
        let TableIndex { chunks, tips, .. } = &*self.index;
        chunks.get(chunk).copied().unwrap_or_else(|| tips.chunk(chunk - chunks.len()))
    }

    /// Appends the times of a chunk's rows.
    #[inline]
    pub fn times(&mut self, slot: u32, position: usize, out: &mut Vec<i64>) -> Result<(), DecodeError> {
        let chunk = self.chunk(position);
        let run = if chunk.irregular { self.run(self.time_column, slot, position)? } else { None };
        chunk.times(run, out)
    }

    /// The bytes from the start of a run on, if the chunk has one in this column.
    #[inline]
    pub fn run(&mut self, column: usize, slot: u32, chunk: usize) -> Result<Option<&[u8]>, DecodeError> {
        if let Some(tip) = chunk.checked_sub(self.index.chunks.len()) {
            return Ok(self.tip_columns[column].and_then(|column| self.index.tips.run(tip, column)));
        }
        let (page, group) = (column * self.groups.len() + slot as usize, self.groups[slot as usize] as usize);
        let (buffer, first_run) = match self.pages[page].clone() {
            Page::Absent => return Ok(None),
            Page::Closed { buffer, bytes } => self.open(page, group, buffer, bytes)?,
            Page::Open { buffer, first_run } => (buffer, first_run),
        };
        let start = self.run_starts[first_run as usize + chunk - self.index.chunks_in(group).start];
        let bytes =
            if buffer == UNFOLDED { &self.unfolded } else { bytes_of(&self.index, &self.buffers, buffer) };
        Ok((start != NO_RUN).then(|| &bytes[start as usize..]))
    }

    fn open(
        &mut self,
        page: usize,
        group: usize,
        buffer: u32,
        bytes: Range<u32>,
    ) -> Result<(u32, u32), DecodeError> {
        let (first_run, chunks) = (self.run_starts.len(), self.index.chunks_in(group));
        self.run_starts.resize(first_run + chunks.len(), NO_RUN);
        let content = &bytes_of(&self.index, &self.buffers, buffer)[bytes.start as usize..bytes.end as usize];
        let mut runs = self.index.open_page(group, content, &mut self.unfolded)?;
        let (buffer, start) =
            runs.unfolded_at.map_or((buffer, bytes.start), |start| (UNFOLDED, start as u32));
        while let Some((chunk, run)) = runs.next_run()? {
            self.run_starts[first_run + chunk - chunks.start] = start + run.start as u32;
        }
        self.pages[page] = Page::Open { buffer, first_run: first_run as u32 };
        Ok((buffer, first_run as u32))
    }
}

#[inline]
fn bytes_of<'a>(index: &'a TableIndex, buffers: &'a [Bytes], buffer: u32) -> &'a [u8] {
    index.inline.as_deref().unwrap_or_else(|| &buffers[buffer as usize])
}
