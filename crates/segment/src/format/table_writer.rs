//! Writing one table's pages and index.

use windlass_base::{ColumnId, ColumnKind, HashMap, Writer};
use windlass_scan::TimeRange;

use super::index::{HEAVY, IRREGULAR, ROWS_SHIFT};
use super::{CHECKSUM_BYTES, Chunk, MAX_GROUP_CHUNKS, page, put_checksum};
use crate::cpu::prefetch;

/// A group ends at this weight, which makes a page about 4 kB: the least that a scan reads.
const GROUP_WEIGHT: usize = 4096;
/// A table with no more than this in its pages is read whole.
const SMALL_TABLE_BYTES: usize = 16 << 10;

/// The table being written. Reused from one table to the next.
#[derive(Default)]
pub struct TableWriter {
    /// The index's list of series, up to the open one.
    series: Vec<u8>,
    series_count: usize,
    key: Vec<u8>,
    /// The open series' chunks.
    chunks: Vec<u8>,
    chunk_count: usize,
    previous_start: i64,
    /// The number of chunks in each group, the open one included.
    groups: Vec<u8>,
    group_weight: usize,
    times: Pages,
    columns: Vec<(ColumnId, ColumnKind, Pages)>,
    positions: HashMap<ColumnId, usize>,
    /// Where the next run's column probably is: each chunk lists its own in the same order.
    guess: usize,
    spare: Vec<Pages>,
    page_bytes: usize,
    time: Option<TimeRange>,
}

/// The pages of one column.
#[derive(Default)]
struct Pages {
    bytes: Vec<u8>,
    /// Each page's group and its start in `bytes`.
    starts: Vec<(usize, usize)>,
    /// The chunks of the last page's group that are accounted for.
    chunks: usize,
}

impl TableWriter {
    /// About the size so far.
    pub fn bytes(&self) -> usize {
        self.page_bytes + self.series.len()
    }

    pub fn last_key(&self) -> &[u8] {
        &self.key
    }

    /// Starts a chunk of the series with `key`, which is no less than the last. True if it is a new series.
    pub fn start_chunk(&mut self, key: &[u8], chunk: Chunk) -> bool {
        let new_series = self.series_count == 0 || key != self.key;
        if new_series {
            self.start_series(key);
        }
        match self.groups.last_mut() {
            Some(chunks) if usize::from(*chunks) < MAX_GROUP_CHUNKS && self.group_weight < GROUP_WEIGHT => {
                *chunks += 1
            }
            _ => {
                self.groups.push(1);
                self.group_weight = 0;
            }
        }
        self.group_weight += chunk.weight as usize;
        self.guess = 0;

        let extra_weight = chunk.weight - u32::from(chunk.rows);
        let flags = if chunk.irregular { IRREGULAR } else { 0 } | if extra_weight > 0 { HEAVY } else { 0 };
        self.chunks.put_varint(u32::from(chunk.rows) << ROWS_SHIFT | flags);
        self.chunks.put_signed(chunk.time.min.wrapping_sub(self.previous_start));
        if chunk.rows > 1 {
            self.chunks.put_varint(chunk.time.max.abs_diff(chunk.time.min));
        }
        if extra_weight > 0 {
            self.chunks.put_varint(extra_weight);
        }
        self.chunk_count += 1;
        self.previous_start = chunk.time.min;
        self.time = Some(self.time.map_or(chunk.time, |time| time.union(chunk.time)));
        new_series
    }

    fn start_series(&mut self, key: &[u8]) {
        assert!(self.series_count == 0 || key > &self.key[..], "series are written in key order");
        self.close_series();
        let shared = key.iter().zip(&self.key).take(u8::MAX.into()).take_while(|(a, b)| a == b).count();
        self.series.put_u8(shared as u8);
        self.series.put_bytes(&key[shared..]);
        self.series_count += 1;
        key.clone_into(&mut self.key);
    }

    fn close_series(&mut self) {
        if self.chunk_count > 0 {
            self.series.put_count(std::mem::take(&mut self.chunk_count));
            self.series.append(&mut self.chunks);
        }
    }

    /// Adds the open chunk's encoded times, which it needs if they are irregular.
    pub fn put_times(&mut self, run: &[u8]) {
        self.page_bytes += self.times.put(&self.groups, run);
    }

    /// Adds one of the open chunk's runs.
    #[inline]
    pub fn put_run(&mut self, column: ColumnId, kind: ColumnKind, run: &[u8]) {
        if self.columns.get(self.guess).is_none_or(|held| held.0 != column) {
            self.guess = *self.positions.entry(column).or_insert_with(|| {
                self.columns.push((column, kind, self.spare.pop().unwrap_or_default()));
                self.columns.len() - 1
            });
        }
        let (_, held, pages) = &mut self.columns[self.guess];
        self.guess += 1;
        // The catalog gives a column one kind for good. A run of another could not be decoded.
        if *held == kind {
            self.page_bytes += pages.put(&self.groups, run);
        }
    }

    /// Appends the table to `out`. Returns the size of its pages outside the index, and its times;
    /// or `None` if it has no chunks.
    pub fn finish(&mut self, out: &mut Vec<u8>) -> Option<(usize, TimeRange)> {
        let time = self.time.take()?;
        self.close_series();
        self.positions.clear();
        self.columns.sort_unstable_by_key(|column| column.0);
        let (start, small) = (out.len(), self.page_bytes <= SMALL_TABLE_BYTES);
        out.reserve(self.bytes());
        self.times.put_pages(out, small);
        self.columns.iter().for_each(|(_, _, pages)| pages.put_pages(out, small));
        let page_bytes = out.len() - start;

        out.put_count(self.series_count);
        out.put_raw(&self.series);
        out.put_bytes(&self.groups);
        self.times.put_directory(out, small);
        let mut previous = 0;
        out.put_list(self.columns.drain(..), |out, (column, kind, mut pages)| {
            out.put_varint(
                u64::from(column.0 - std::mem::replace(&mut previous, column.0)) << 3
                    | u64::from(kind.code()),
            );
            pages.put_directory(out, small);
            self.spare.push(pages);
        });
        if small {
            out.put_u16(page_bytes as u16);
        }
        put_checksum(out, if small { start } else { start + page_bytes });

        self.series.clear();
        self.key.clear();
        self.groups.clear();
        (self.series_count, self.previous_start, self.page_bytes) = (0, 0, 0);
        Some((if small { 0 } else { page_bytes }, time))
    }
}

impl Pages {
    /// Adds a run for the last chunk of the last of `groups`, and returns the bytes added.
    #[inline]
    fn put(&mut self, groups: &[u8], run: &[u8]) -> usize {
        let (group, start) = (groups.len() - 1, self.bytes.len());
        if self.starts.last().is_none_or(|page| page.0 != group) {
            self.starts.push((group, start));
            self.chunks = 0;
        }
        let chunks = usize::from(groups[group]);
        page::put_run(&mut self.bytes, chunks - 1 - self.chunks, run);
        self.chunks = chunks;
        // Too many columns grow in turn for the processor to foresee their next lines.
        prefetch(&self.bytes, self.bytes.len() + 64);
        self.bytes.len() - start
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = (usize, &[u8])> {
        self.starts.iter().enumerate().map(|(index, &(group, start))| {
            (group, &self.bytes[start..self.starts.get(index + 1).map_or(self.bytes.len(), |next| next.1)])
        })
    }

    fn put_pages(&self, out: &mut Vec<u8>, small: bool) {
        for (_, page) in self.iter() {
            out.put_raw(page);
            if !small {
                put_checksum(out, out.len() - page.len());
            }
        }
    }

    /// Lists the pages in the index, and forgets them.
    fn put_directory(&mut self, out: &mut Vec<u8>, small: bool) {
        let mut next = 0;
        out.put_list(self.iter(), |out, (group, page)| {
            let skipped = group - std::mem::replace(&mut next, group + 1);
            page::put_sized(out, page.len() + if small { 0 } else { CHECKSUM_BYTES }, skipped);
        });
        self.bytes.clear();
        self.starts.clear();
    }
}
