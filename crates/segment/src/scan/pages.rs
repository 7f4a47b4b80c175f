//! The pages of one segment that one slice reads.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Column, TimeRange};

use super::source::chunks_in;
use crate::format::{Chunk, TableIndex};
use crate::{Segment, SegmentError};

const NO_RUN: u32 = u32::MAX;

/// Columns are named by position in the query's list, with the times after the last.
pub struct Pages {
    index: Arc<TableIndex>,
    /// The groups that hold the slice's chunks, rising.
    groups: Vec<u32>,
    /// For each column, for each of `groups`.
    pages: Vec<Page>,
    /// Ranges of the segment, until they have been fetched.
    wanted: Vec<Range<u64>>,
    buffers: Vec<Bytes>,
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

impl Pages {
    /// Works out which pages hold `columns` of `series` in `time`.
    pub fn locate(index: &Arc<TableIndex>, series: &[u32], time: TimeRange, columns: &[Column]) -> Self {
        let mut groups = Vec::new();
        for (chunk, _) in series.iter().flat_map(|&series| chunks_in(index, series as usize, time)) {
            let group = index.group_of(chunk) as u32;
            groups.extend((groups.last() != Some(&group)).then_some(group));
        }
        let (mut pages, mut wanted) =
            (Vec::with_capacity(groups.len() * (columns.len() + 1)), Vec::<Range<u64>>::new());
        let field = |column: &Column| {
            if column.kind == ColumnKind::Tag { <_>::default() } else { index.column(column.id, column.kind) }
        };
        for column in columns.iter().map(field).chain([index.times]) {
            pages.extend(groups.iter().map(|&group| {
                let Some(bytes) = index.page(column, group as usize) else { return Page::Absent };
                if index.inline.is_some() {
                    return Page::Closed { buffer: 0, bytes: bytes.start as u32..bytes.end as u32 };
                }
                let range = index.offset + bytes.start as u64..index.offset + bytes.end as u64;
                match wanted.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => wanted.push(range.clone()),
                }
                let start = (range.start - wanted[wanted.len() - 1].start) as u32;
                Page::Closed { buffer: wanted.len() as u32 - 1, bytes: start..start + bytes.len() as u32 }
            }));
        }
        Self { index: index.clone(), groups, pages, wanted, buffers: Vec::new(), run_starts: Vec::new() }
    }

    pub async fn fetch(&mut self, segment: &Segment) -> Result<(), SegmentError> {
        if !self.wanted.is_empty() {
            self.buffers = segment.read(&self.wanted).await?;
        }
        Ok(())
    }

    /// The position among the slice's groups of the one that holds `chunk`.
    #[inline]
    pub fn slot_of(&self, chunk: usize) -> u32 {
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
        self.index.chunks[chunk]
    }

    /// Appends the times of a chunk's rows.
    #[inline]
    pub fn times(&mut self, slot: u32, position: usize, out: &mut Vec<i64>) -> Result<(), DecodeError> {
        let chunk = self.chunk(position);
        let run = if chunk.irregular {
            self.run(self.pages.len() / self.groups.len() - 1, slot, position)?
        } else {
            None
        };
        chunk.times(run, out)
    }

    /// The bytes from the start of a run on, if the chunk has one in this column.
    #[inline]
    pub fn run(&mut self, column: usize, slot: u32, chunk: usize) -> Result<Option<&[u8]>, DecodeError> {
        let (page, group) = (column * self.groups.len() + slot as usize, self.groups[slot as usize] as usize);
        let (buffer, first_run) = match self.pages[page].clone() {
            Page::Absent => return Ok(None),
            Page::Closed { buffer, bytes } => (buffer, self.open(page, group, buffer, bytes)?),
            Page::Open { buffer, first_run } => (buffer, first_run),
        };
        let start = self.run_starts[first_run as usize + chunk - self.index.chunks_in(group).start];
        Ok((start != NO_RUN).then(|| &bytes_of(&self.index, &self.buffers, buffer)[start as usize..]))
    }

    fn open(
        &mut self,
        page: usize,
        group: usize,
        buffer: u32,
        bytes: Range<u32>,
    ) -> Result<u32, DecodeError> {
        let (first_run, chunks) = (self.run_starts.len(), self.index.chunks_in(group));
        self.run_starts.resize(first_run + chunks.len(), NO_RUN);
        let content = &bytes_of(&self.index, &self.buffers, buffer)[bytes.start as usize..bytes.end as usize];
        let mut runs = self.index.open_page(group, content)?;
        while let Some((chunk, run)) = runs.next_run()? {
            self.run_starts[first_run + chunk - chunks.start] = bytes.start + run.start as u32;
        }
        self.pages[page] = Page::Open { buffer, first_run: first_run as u32 };
        Ok(first_run as u32)
    }
}

#[inline]
fn bytes_of<'a>(index: &'a TableIndex, buffers: &'a [Bytes], buffer: u32) -> &'a [u8] {
    index.inline.as_deref().unwrap_or_else(|| &buffers[buffer as usize])
}
