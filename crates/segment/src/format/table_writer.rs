//! Writing one table's pages and index.

use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, HashMap, TableId, Writer};
use windlass_batch::series_hash;
use windlass_scan::TimeRange;

use super::fold::Folder;
use super::{
    Chunk, Extents, GuideWriter, MAX_GROUP_CHUNKS, Spread, TableIndex, page, put_checksum, roster, tips,
};
use crate::cpu::prefetch;
use crate::order::{Order, Rank};

/// A group ends at this weight, which makes a page about 4 kB: the least that a scan reads.
const GROUP_WEIGHT: usize = 4096;
/// A table with no more than this in its pages is read whole.
const SMALL_TABLE_BYTES: usize = 16 << 10;
/// A piece of an index ends once its series take this much, which is some hundreds of them.
pub const PIECE_BYTES: usize = 16 << 10;
/// In the third format a key counts as this share of its length towards that, and a series as this many bytes at least.
const KEY_SHARE: usize = 8;
const MIN_SERIES_BYTES: usize = 12;
/// Fewer series than this are no smaller as a roster.
const MIN_ROSTER_SERIES: usize = 4;
/// Releases that do not know the third format refuse more chunks in a group.
const EARLY_GROUP_CHUNKS: usize = 64;

/// Where a piece of the index begins.
#[derive(Clone, Copy, Default)]
struct Cut {
    /// In the list of series.
    bytes: usize,
    series: usize,
    group: usize,
    place: u64,
    tips: usize,
}

/// What [`TableWriter::finish`] has appended.
pub struct Written {
    /// The size of the pages outside the index.
    pub page_bytes: usize,
    pub time: TimeRange,
    /// If the index has several.
    pub pieces: Option<Extents>,
    /// In the third format, unless the table is small.
    pub spread: Option<Spread>,
}

/// The table being written. Reused from one table to the next.
#[derive(Default)]
pub struct TableWriter {
    /// `None` in the first format, whose indexes are of one piece.
    piece_bytes: Option<usize>,
    /// By place in the third format, and only there.
    pub order: Order,
    /// Of the first series, and of the open one.
    places: (u64, u64),
    /// The open series'.
    pub hash: u64,
    /// What the open piece counts as in the third format.
    piece_weight: usize,
    folder: Folder,
    /// Of each piece but the first.
    cuts: Vec<Cut>,
    /// In the second format, each series' key as `series` has it.
    keys: Vec<u8>,
    /// The index's list of series, up to the open one.
    series: Vec<u8>,
    series_count: usize,
    key: Vec<u8>,
    /// The open series' chunks.
    chunks: Vec<u8>,
    chunk_count: usize,
    /// Its rows, its last chunk, and the latest time in the others.
    rows: usize,
    last_chunk: Option<(Chunk, i64)>,
    /// Each with the position of its series.
    tips: Vec<(usize, Vec<u8>)>,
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
    /// Each page's group, its start in `bytes`, and the number of its runs.
    starts: Vec<(usize, usize, usize)>,
    /// The chunks of the last page's group that are accounted for.
    chunks: usize,
    /// Where the last run starts in `bytes`.
    last_run: usize,
    /// Once they are written, where each is among the table's pages, and then the end of the last.
    offsets: Vec<usize>,
}

impl TableWriter {
    pub fn new(piece_bytes: Option<usize>) -> Self {
        Self { piece_bytes, ..Self::default() }
    }

    pub fn is_in_pieces(&self) -> bool {
        !self.cuts.is_empty()
    }

    /// Which pieces hold which tag values.
    pub fn guide(&self, table: TableId) -> GuideWriter {
        let (mut guide, mut keys, mut piece) =
            (GuideWriter::default(), windlass_base::Reader::new(&self.keys), 0);
        let mut key = Vec::new();
        for series in 0..self.series_count {
            let (shared, rest) = keys.u8().ok().zip(keys.bytes().ok()).expect("each series has left its key");
            key.truncate(shared.into());
            key.extend_from_slice(rest);
            piece += usize::from(self.cuts.get(piece).is_some_and(|cut| cut.series == series));
            guide.add_series(table, &key, piece as u32);
        }
        guide
    }

    /// About the size so far.
    pub fn bytes(&self) -> usize {
        self.page_bytes + self.series.len()
    }

    pub fn last_rank(&self) -> Rank<'_> {
        (self.places.1, &self.key)
    }

    /// Starts a chunk of the series with `key`, which is no less than the last. True if it is a new series.
    pub fn start_chunk(&mut self, key: &[u8], chunk: Chunk) -> bool {
        let new_series = self.series_count == 0 || key != self.key;
        if new_series {
            self.start_series(key);
        }
        let most = if self.order == Order::Key { EARLY_GROUP_CHUNKS } else { MAX_GROUP_CHUNKS };
        match self.groups.last_mut() {
            Some(chunks) if usize::from(*chunks) < most && self.group_weight < GROUP_WEIGHT => *chunks += 1,
            _ => {
                self.groups.push(1);
                self.group_weight = 0;
            }
        }
        self.group_weight += chunk.weight as usize;
        self.guess = 0;

        let [header, _, span, extra_weight] = chunk.fields();
        self.chunks.put_varint(header);
        self.chunks.put_signed(chunk.time.min.wrapping_sub(self.previous_start));
        if chunk.rows > 1 {
            self.chunks.put_varint(span);
        }
        if extra_weight > 0 {
            self.chunks.put_varint(extra_weight);
        }
        self.chunk_count += 1;
        self.rows += usize::from(chunk.rows);
        self.last_chunk =
            Some((chunk, self.last_chunk.map_or(i64::MIN, |(last, before)| before.max(last.time.max))));
        self.previous_start = chunk.time.min;
        self.time = Some(self.time.map_or(chunk.time, |time| time.union(chunk.time)));
        new_series
    }

    fn start_series(&mut self, key: &[u8]) {
        self.hash = series_hash(key);
        let place = self.order.place(key, self.hash);
        assert!(self.series_count == 0 || (place, key) > self.last_rank(), "series are written in order");
        self.piece_weight += self.chunks.len() + (key.len() / KEY_SHARE).max(MIN_SERIES_BYTES);
        self.close_series();
        let filled = match self.order {
            Order::Key => self.series.len() - self.cuts.last().map_or(0, |cut| cut.bytes),
            Order::Place(_) if self.series_count == 0 || place == self.places.1 => 0,
            Order::Place(_) => self.piece_weight,
        };
        self.places = (if self.series_count == 0 { place } else { self.places.0 }, place);
        if self.piece_bytes.is_some_and(|piece_bytes| filled >= piece_bytes) {
            self.cuts.push(self.cut_here());
            self.piece_weight = 0;
            // A piece refers to nothing before it, and has groups of its own.
            self.key.clear();
            (self.previous_start, self.group_weight) = (0, GROUP_WEIGHT);
        }
        let shared = key.iter().zip(&self.key).take(u8::MAX.into()).take_while(|(a, b)| a == b).count();
        let start = self.series.len();
        self.series.put_u8(shared as u8);
        self.series.put_bytes(&key[shared..]);
        if self.piece_bytes.is_some() {
            self.keys.put_raw(&self.series[start..]);
        }
        self.series_count += 1;
        key.clone_into(&mut self.key);
    }

    fn cut_here(&self) -> Cut {
        Cut {
            bytes: self.series.len(),
            series: self.series_count,
            group: self.groups.len(),
            place: self.places.1,
            tips: self.tips.len(),
        }
    }

    fn close_series(&mut self) {
        let is_long = std::mem::take(&mut self.rows) >= tips::MIN_ROWS && self.order != Order::Key;
        if let Some((chunk, before)) =
            self.last_chunk.take().filter(|it| is_long && it.0.weight == it.0.rows.into())
        {
            let runs = self.columns.iter().filter_map(|it| Some((it.0, it.1, it.2.last_run(&self.groups)?)));
            let tip = tips::encode((chunk, self.times.last_run(&self.groups)), before, runs.collect());
            self.piece_weight += tip.as_ref().map_or(0, Vec::len);
            self.tips.extend(tip.map(|tip| (self.series_count - 1, tip)));
        }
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

    /// Appends the table to `out`, unless it has no chunks.
    pub fn finish(&mut self, out: &mut Vec<u8>) -> Option<Written> {
        let time = self.time.take()?;
        self.close_series();
        self.positions.clear();
        self.columns.sort_unstable_by_key(|column| column.0);
        let (start, small) = (out.len(), self.page_bytes <= SMALL_TABLE_BYTES && !self.is_in_pieces());
        out.reserve(self.bytes());
        let is_placed = self.order != Order::Key;
        let fields = self.columns.iter_mut().map(|(_, kind, pages)| (Some(*kind), pages));
        for (kind, pages) in [(None, &mut self.times)].into_iter().chain(fields) {
            pages.put_pages(out, start, small, is_placed.then_some((&mut self.folder, kind)));
        }
        let page_bytes = out.len() - start;

        let (end, mut listed) = (self.cut_here(), Vec::new());
        let mut pieces = self.is_in_pieces().then(|| Extents::at(out.len() as u64));
        let mut from = Cut { place: self.places.0, ..Cut::default() };
        for &until in self.cuts.iter().chain([&end]) {
            let piece_start = out.len();
            listed.extend((is_placed && !small).then_some((from.place, (until.series - from.series) as u32)));
            self.put_piece(out, std::mem::replace(&mut from, until)..until);
            if small {
                out.put_u16(page_bytes as u16);
            }
            put_checksum(out, if small { start } else { piece_start });
            pieces.iter_mut().for_each(|pieces| pieces.push(out.len() - piece_start));
        }

        self.times.clear();
        for (_, _, mut pages) in self.columns.drain(..) {
            pages.clear();
            self.spare.push(pages);
        }
        [&mut self.series, &mut self.key, &mut self.keys, &mut self.groups].into_iter().for_each(Vec::clear);
        self.cuts.clear();
        self.tips.clear();
        (self.series_count, self.previous_start, self.page_bytes, self.piece_weight) = (0, 0, 0, 0);
        let spread = (!listed.is_empty()).then_some(Spread { pieces: listed, last: end.place });
        Some(Written { page_bytes: if small { 0 } else { page_bytes }, time, pieces, spread })
    }

    fn put_series(&self, out: &mut Vec<u8>, list: &[u8], count: usize) {
        let by_tag = (self.order != Order::Key && count >= MIN_ROSTER_SERIES)
            .then(|| TableIndex::of_list(list, count, self.order).ok())
            .and_then(|list| roster::encode(&list?))
            .filter(|roster| roster.len() < list.len());
        out.put_count(if self.order == Order::Key {
            count
        } else {
            count << 1 | usize::from(by_tag.is_some())
        });
        out.put_raw(by_tag.as_deref().unwrap_or(list));
    }

    fn put_piece(&self, out: &mut Vec<u8>, Range { start, end }: Range<Cut>) {
        let groups = start.group..end.group;
        let put_directory = |out: &mut Vec<u8>, pages: &Pages| {
            let listed = pages.of(&groups);
            if self.is_in_pieces() {
                out.put_count(if listed.start < pages.starts.len() {
                    pages.offsets[listed.start]
                } else {
                    0
                });
            }
            pages.put_directory(out, listed, groups.start);
        };
        self.put_series(out, &self.series[start.bytes..end.bytes], end.series - start.series);
        out.put_bytes(&self.groups[groups.clone()]);
        put_directory(out, &self.times);
        let (present, mut previous) = (self.columns.iter().filter(|it| !it.2.of(&groups).is_empty()), 0);
        out.put_count(present.clone().count());
        for (column, kind, pages) in present {
            let step = column.0 - std::mem::replace(&mut previous, column.0);
            out.put_varint(u64::from(step) << 3 | u64::from(kind.code()));
            put_directory(out, pages);
        }
        if end.tips > start.tips {
            out.put_list(&self.tips[start.tips..end.tips], |out, (series, tip)| {
                out.put_count(series - start.series);
                out.put_raw(tip);
            });
        }
    }
}

impl Pages {
    /// Adds a run for the last chunk of the last of `groups`, and returns the bytes added.
    #[inline]
    fn put(&mut self, groups: &[u8], run: &[u8]) -> usize {
        let (group, start) = (groups.len() - 1, self.bytes.len());
        if self.starts.last().is_none_or(|page| page.0 != group) {
            self.starts.push((group, start, 0));
            self.chunks = 0;
        }
        let chunks = usize::from(groups[group]);
        page::put_run(&mut self.bytes, chunks - 1 - self.chunks, run);
        (self.chunks, self.last_run) = (chunks, self.bytes.len() - run.len());
        self.starts.last_mut().expect("the page has been begun").2 += 1;
        // Too many columns grow in turn for the processor to foresee their next lines.
        prefetch(&self.bytes, self.bytes.len() + 64);
        self.bytes.len() - start
    }

    /// The run of the last chunk of the last of `groups`.
    fn last_run(&self, groups: &[u8]) -> Option<&[u8]> {
        let is_of_last =
            self.starts.last()?.0 + 1 == groups.len() && self.chunks == usize::from(*groups.last()?);
        is_of_last.then(|| &self.bytes[self.last_run..])
    }

    fn page(&self, position: usize) -> &[u8] {
        &self.bytes
            [self.starts[position].1..self.starts.get(position + 1).map_or(self.bytes.len(), |it| it.1)]
    }

    /// The positions of the pages of `groups`.
    fn of(&self, groups: &Range<usize>) -> Range<usize> {
        let position = |group: usize| self.starts.partition_point(|page| page.0 < group);
        position(groups.start)..position(groups.end)
    }

    /// The table's pages begin at `start`.
    fn put_pages(
        &mut self,
        out: &mut Vec<u8>,
        start: usize,
        small: bool,
        mut folding: Option<(&mut Folder, Option<ColumnKind>)>,
    ) {
        self.offsets.clear();
        self.offsets.push(out.len() - start);
        for position in 0..self.starts.len() {
            let page_start = out.len();
            match &mut folding {
                Some((folder, kind)) => folder.put(self.page(position), self.starts[position].2, *kind, out),
                None => out.put_raw(self.page(position)),
            }
            if !small {
                put_checksum(out, page_start);
            }
            self.offsets.push(out.len() - start);
        }
    }

    /// Lists some pages in a piece whose first group is `next`.
    fn put_directory(&self, out: &mut Vec<u8>, positions: Range<usize>, mut next: usize) {
        out.put_list(positions, |out, position| {
            let group = self.starts[position].0;
            let skipped = group - std::mem::replace(&mut next, group + 1);
            page::put_sized(out, self.offsets[position + 1] - self.offsets[position], skipped);
        });
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.starts.clear();
    }
}
