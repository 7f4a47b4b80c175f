//! Bringing a segment into the order of a merge's output, a part at a time.
//!
//! Its first series in that order may lie anywhere in it, and so may those of every other segment of its set. All of them
//! would not fit in memory. So each *pass* reads one segment and keeps only its least series that have yet to be merged, as
//! a small segment in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ClusterId, ColumnId, ColumnKind, DecodeError, TableId};

use super::input::{Input, Table};
use crate::format::{Chunk, Layout, SegmentWriter};
use crate::rewrite::STEP_WEIGHT;
use crate::{Built, Keep, SegmentError, Sizes, Summary};

/// A series' table, place and key.
pub type Mark = (TableId, u64, Box<[u8]>);

/// About what holding a series takes beside its key and its runs.
const SERIES_BYTES: usize = 160;

/// One reading of a segment.
pub struct Pass {
    input: Input,
    layout: Layout,
    keep: Keep,
    /// The last series of the pass before.
    after: Option<Mark>,
    /// The least series that there was no room for.
    left_out: Option<Mark>,
    held: BTreeMap<Mark, Copied>,
    held_bytes: usize,
    room: usize,
}

/// A series' chunks.
#[derive(Default)]
struct Copied {
    /// Each with the size of its times and the number of its runs.
    chunks: Vec<(Chunk, Option<u32>, u32)>,
    runs: Vec<(ColumnId, ColumnKind, u32)>,
    bytes: Vec<u8>,
}

impl Pass {
    /// It keeps about `room` bytes, and at least one series.
    pub fn new(
        (bytes, summary): (Bytes, &Summary),
        (cluster, layout): (ClusterId, Layout),
        keep: Keep,
        after: Option<Mark>,
        room: usize,
    ) -> Result<Self, SegmentError> {
        let (first, all) = (after.as_ref().map(|after| after.0), keep.clone());
        let unmerged = Arc::new(move |table| all(table).filter(|_| Some(table) >= first));
        let input = Input::open(bytes, cluster, summary, unmerged)?;
        Ok(Self { input, layout, keep, after, left_out: None, held: BTreeMap::new(), held_bytes: 0, room })
    }

    /// Does a few milliseconds' work. Returns whether all that matters has been read.
    pub fn step(&mut self) -> Result<bool, DecodeError> {
        fn borrowed(mark: &Mark) -> (TableId, u64, &[u8]) {
            (mark.0, mark.1, &mark.2)
        }
        for _ in 0..STEP_WEIGHT / 4 {
            let is_due = |table: &&Table| self.left_out.as_ref().is_none_or(|it| table.id <= it.0);
            let Some(table) = self.input.table.as_ref().filter(is_due) else { return Ok(true) };
            let (key, hash) = (table.index.key(table.series), table.index.hash(table.series));
            let rank = (table.id, self.layout.order(&table.kept).place(key, hash), key);
            if self.after.as_ref().is_none_or(|after| borrowed(after) < rank)
                && self.left_out.as_ref().is_none_or(|left_out| rank < borrowed(left_out))
            {
                let copied = Copied::of(table);
                self.held_bytes += copied.heap_bytes(key);
                self.held.insert((rank.0, rank.1, key.into()), copied);
            }
            while self.held_bytes > self.room && self.held.len() > 1 {
                let (mark, copied) = self.held.pop_last().expect("there are several");
                self.held_bytes -= copied.heap_bytes(&mark.2);
                self.left_out = Some(mark);
            }
            self.input.advance()?;
        }
        Ok(false)
    }

    /// The series that it has kept, under the name of their `source`. Also the last of them, if there are more.
    pub fn finish(self, cluster: ClusterId, source: &Summary) -> (Option<Built>, Option<Mark>) {
        let last = self.left_out.and(self.held.last_key_value().map(|it| it.0.clone()));
        let sizes = Sizes { segment_bytes: usize::MAX, ..self.layout.sizes };
        let (mut writer, mut open) = (SegmentWriter::new(Layout { sizes, ..self.layout }), None);
        for ((table, _, key), copied) in self.held {
            if open.replace(table) != Some(table) {
                writer.order = self.layout.order(&(self.keep)(table).expect("only kept tables are read"));
            }
            copied.write(&mut writer, (table, &key));
        }
        (writer.finish(cluster, source.id, source.stamp), last)
    }
}

impl Copied {
    fn of(table: &Table) -> Self {
        let mut copied = Self::default();
        for position in table.index.chunks_of(table.series) {
            let (times, before) = (table.times(position), copied.runs.len());
            copied.bytes.extend_from_slice(times.unwrap_or_default());
            for (column, kind, bytes, size) in table.runs(position) {
                copied.bytes.extend_from_slice(&bytes[..size]);
                copied.runs.push((column, kind, size as u32));
            }
            let runs = (copied.runs.len() - before) as u32;
            copied.chunks.push((table.index.chunks[position], times.map(|it| it.len() as u32), runs));
        }
        copied
    }

    fn heap_bytes(&self, key: &[u8]) -> usize {
        SERIES_BYTES
            + key.len()
            + size_of_val(&self.chunks[..])
            + size_of_val(&self.runs[..])
            + self.bytes.len()
    }

    /// The points are counted when they are merged.
    fn write(&self, writer: &mut SegmentWriter, series: (TableId, &[u8])) {
        let (mut bytes, mut runs) = (&self.bytes[..], self.runs.iter());
        let mut next = |size: u32| bytes.split_off(..size as usize).expect("each run was copied");
        for &(chunk, times, count) in &self.chunks {
            writer.start_copy(series, chunk, times.map(&mut next));
            for &(column, kind, size) in runs.by_ref().take(count as usize) {
                writer.copy_run(column, kind, next(size), 0);
            }
        }
    }
}
