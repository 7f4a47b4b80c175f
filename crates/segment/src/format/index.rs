//! A table's index, decoded: its series, their chunks, and where each column's pages are.

use std::ops::Range;
use std::sync::OnceLock;

use windlass_base::{ColumnId, ColumnKind, DecodeError, Reader};
use windlass_batch::{MAX_KEY_BYTES, series_hash};
use windlass_scan::TimeRange;

use super::tips::Tips;
use super::{MAX_CHUNK_ROWS, MAX_GROUP_CHUNKS, PageRuns, TableEntry, bytes_at, page, roster, verified};
use crate::codec::integers;
use crate::order::{Order, Rank};
use crate::tags::{Probes, pair_hashes};

const IRREGULAR: u32 = 1;
const HEAVY: u32 = 2;
const ROWS_SHIFT: u32 = 2;

/// A table with no more series than this is searched without postings.
const UNINDEXED_SERIES: usize = 8;
/// What postings are taken to cost for each series, since the cache weighs an index before they exist.
const POSTINGS_BYTES: usize = 40;
/// Indexing a series takes as long as looking at this many.
const POSTINGS_COST: usize = 8;

/// Some consecutive rows of one series.
#[derive(Clone, Copy, Debug)]
pub struct Chunk {
    pub time: TimeRange,
    /// The rows, and more if they hold long strings.
    pub weight: u32,
    pub rows: u16,
    /// False if the rows are evenly spaced, and so have no run of times.
    pub irregular: bool,
}

/// One table in one segment, or one piece of it. Series, chunks and groups are named by position.
#[derive(Default)]
pub struct TableIndex {
    /// The times of all rows.
    pub time: TimeRange,
    pub order: Order,
    pub(super) keys: Vec<u8>,
    series: Vec<SeriesEntry>,
    pub chunks: Vec<Chunk>,
    /// They are named as if they were further chunks.
    pub tips: Tips,
    /// For each chunk.
    groups: Vec<u32>,
    /// Each group's first chunk, and then the number of chunks.
    group_starts: Vec<u32>,
    pub times: ColumnPages,
    pub columns: Vec<(ColumnId, ColumnKind, ColumnPages)>,
    pages: Vec<Page>,
    /// Where the pages start in the segment.
    pub offset: u64,
    /// The pages of a small table.
    pub inline: Option<Box<[u8]>>,
    /// Sorted hashes of (tag, value) pairs and the series for each. Built by the first lookup.
    postings: OnceLock<(Vec<u32>, Vec<u32>)>,
}

struct SeriesEntry {
    hash: u64,
    place: u64,
    key_end: u32,
    chunk_end: u32,
}

/// One column's pages, by rising group.
#[derive(Clone, Copy, Default)]
pub struct ColumnPages {
    start: u32,
    end: u32,
}

#[derive(Clone, Copy)]
struct Page {
    group: u32,
    start: u32,
    end: u32,
}

/// Where a list of pages starts.
#[derive(Clone, Copy)]
enum Starts {
    /// After the list before it, as in an index of one piece.
    Implied,
    Given,
}

impl TableIndex {
    /// All of a table's index. `bytes` are those at [`TableEntry::whole_index`].
    pub fn decode(bytes: &[u8], entry: &TableEntry) -> Result<Self, DecodeError> {
        Self::decode_runs([(0..entry.piece_count(), bytes)], entry)
    }

    /// The index of the series in some runs of pieces, which are in order. Each has the bytes at [`TableEntry::bytes_of`].
    pub fn decode_runs<'a>(
        runs: impl IntoIterator<Item = (Range<u32>, &'a [u8])>,
        entry: &TableEntry,
    ) -> Result<Self, DecodeError> {
        let mut runs = runs.into_iter();
        let Some((all, _)) = entry.pieces.as_deref() else {
            return Self::decode_only_piece(runs.next().expect("there is a run").1, entry);
        };
        let pieces = runs.flat_map(|(pieces, bytes)| {
            let start = all.get(pieces.start as usize).start;
            pieces
                .map(|piece| all.get(piece as usize))
                .map(move |it| bytes_at(bytes, it.start - start..it.end - start))
        });
        Self::decode_pieces(pieces, entry)
    }

    fn decode_only_piece(bytes: &[u8], entry: &TableEntry) -> Result<Self, DecodeError> {
        let mut index = Self::empty(entry);
        let (mut reader, mut page_bytes) =
            (Reader::new(verified(bytes)?), entry.pages.end - entry.pages.start);
        if page_bytes == 0 {
            let (body, size) = reader.rest().split_last_chunk().ok_or(DecodeError("an index is empty"))?;
            (reader, page_bytes) = (Reader::new(body), u16::from_le_bytes(*size).into());
            index.inline = Some(reader.raw(page_bytes as usize)?.into());
        }
        index.read_piece(&mut reader, Starts::Implied)?;
        if index.pages.last().map_or(0, |page| page.end.into()) != page_bytes {
            return Err(DecodeError("an index does not describe its pages"));
        }
        Ok(index.shrunk())
    }

    fn decode_pieces<'a>(
        pieces: impl Iterator<Item = &'a [u8]>,
        entry: &TableEntry,
    ) -> Result<Self, DecodeError> {
        let (mut index, mut lists) = (Self::empty(entry), Vec::new());
        for piece in pieces {
            index.read_piece(&mut Reader::new(verified(piece)?), Starts::Given)?;
            lists.push((None, index.times));
            lists.extend(index.columns.drain(..).map(|(id, kind, pages)| (Some((id, kind)), pages)));
        }
        if index.pages.iter().any(|page| u64::from(page.end) > entry.pages.end - entry.pages.start) {
            return Err(DecodeError("an index does not describe its pages"));
        }
        // Each piece lists its share of every column.
        lists.sort_by_key(|list| list.0.map(|column| column.0));
        let by_piece = std::mem::take(&mut index.pages);
        for lists in lists.chunk_by(|a, b| a.0 == b.0) {
            let start = index.pages.len() as u32;
            index
                .pages
                .extend(lists.iter().flat_map(|(_, it)| &by_piece[it.start as usize..it.end as usize]));
            let pages = ColumnPages { start, end: index.pages.len() as u32 };
            match lists[0].0 {
                None => index.times = pages,
                Some((id, kind)) => index.columns.push((id, kind, pages)),
            }
        }
        if !index.columns.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(DecodeError("a column has two kinds"));
        }
        Ok(index.shrunk())
    }

    fn empty(entry: &TableEntry) -> Self {
        Self {
            offset: entry.pages.start,
            time: entry.time,
            order: entry.order,
            group_starts: vec![0],
            ..Self::default()
        }
    }

    fn shrunk(mut self) -> Self {
        self.keys.shrink_to_fit();
        self.series.shrink_to_fit();
        self.chunks.shrink_to_fit();
        self.groups.shrink_to_fit();
        self.pages.shrink_to_fit();
        self
    }

    /// Adds a piece's series and groups to those before it. `times` and `columns` get its pages alone.
    fn read_piece(&mut self, reader: &mut Reader<'_>, starts: Starts) -> Result<(), DecodeError> {
        let (first_series, first_group) = (self.series.len(), self.group_count());
        let header: usize = reader.varint()?;
        match self.order {
            Order::Key => self.read_series(reader, header)?,
            Order::Place(_) if header & 1 == 0 => self.read_series(reader, header >> 1)?,
            Order::Place(_) => roster::decode(reader, header >> 1, self)?,
        }
        self.read_groups(reader)?;
        self.times = self.read_pages(reader, first_group, starts)?;
        self.read_columns(reader, first_group, starts)?;
        if self.order != Order::Key && !reader.is_empty() {
            let mut tips = std::mem::take(&mut self.tips);
            tips.read(reader, self, first_series)?;
            self.tips = tips;
        }
        reader.finish()
    }

    /// The series and chunks of a list that is laid out by series.
    pub(super) fn of_list(list: &[u8], count: usize, order: Order) -> Result<Self, DecodeError> {
        let mut index = Self { order, ..Self::default() };
        index.read_series(&mut Reader::new(list), count).map(|()| index)
    }

    fn read_series(&mut self, reader: &mut Reader<'_>, count: usize) -> Result<(), DecodeError> {
        let mut start_time = 0;
        self.series.reserve(count.min(reader.rest().len()));
        for _ in 0..count {
            let last = self.series.len().checked_sub(1).map_or(0, |last| self.key(last).len());
            let (shared, previous) = (usize::from(reader.u8()?).min(last), self.keys.len() - last);
            self.keys.extend_from_within(previous..previous + shared);
            self.keys.extend_from_slice(reader.bytes()?);
            for _ in 0..reader.count()? {
                let chunk = Chunk::decode(reader, start_time)?;
                start_time = chunk.time.min;
                self.chunks.push(chunk);
            }
            self.end_series()?;
        }
        Ok(())
    }

    /// Makes a series of the key and the chunks that were added since the last.
    #[inline]
    pub(super) fn end_series(&mut self) -> Result<(), DecodeError> {
        let key = &self.keys[self.series.last().map_or(0, |last| last.key_end as usize)..];
        let hash = series_hash(key);
        let place = self.order.place(key, hash);
        let in_order = self.series.len().checked_sub(1).is_none_or(|last| self.rank(last) < (place, key));
        let key_end = u32::try_from(self.keys.len()).ok().filter(|_| in_order && key.len() <= MAX_KEY_BYTES);
        let key_end = key_end.ok_or(DecodeError("series keys are out of order"))?;
        self.series.push(SeriesEntry { hash, place, key_end, chunk_end: self.chunks.len() as u32 });
        Ok(())
    }

    fn read_groups(&mut self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        let sizes = reader.bytes()?;
        if sizes.iter().any(|&size| !(1..=MAX_GROUP_CHUNKS).contains(&size.into()))
            || sizes.iter().map(|&size| usize::from(size)).sum::<usize>()
                != self.chunks.len() - self.groups.len()
        {
            return Err(DecodeError("groups do not add up to the chunks"));
        }
        self.groups.reserve(self.chunks.len() - self.groups.len());
        for (group, &size) in (self.group_count() as u32..).zip(sizes) {
            self.groups.extend(std::iter::repeat_n(group, size.into()));
            self.group_starts.push(self.groups.len() as u32);
        }
        Ok(())
    }

    fn read_columns(
        &mut self,
        reader: &mut Reader<'_>,
        first_group: usize,
        starts: Starts,
    ) -> Result<(), DecodeError> {
        let count = reader.count()?;
        self.columns.reserve_exact(count);
        for _ in 0..count {
            let (header, previous): (u64, _) = (reader.varint()?, self.columns.last().map(|column| column.0));
            let id = ColumnId::try_from(previous.map_or(0, u64::from) + (header >> 3)).ok();
            let id = id.filter(|&id| Some(id) > previous).ok_or(DecodeError("columns are out of order"))?;
            let column =
                (id, ColumnKind::from_code(header as u8 & 7)?, self.read_pages(reader, first_group, starts)?);
            self.columns.push(column);
        }
        Ok(())
    }

    fn read_pages(
        &mut self,
        reader: &mut Reader<'_>,
        first_group: usize,
        starts: Starts,
    ) -> Result<ColumnPages, DecodeError> {
        let (start, mut groups) = (self.pages.len() as u32, first_group..self.group_count());
        let mut next: u32 = match starts {
            Starts::Implied => self.pages.last().map_or(0, |page| page.end),
            Starts::Given => reader.varint()?,
        };
        for _ in 0..reader.count()? {
            let (size, group) = page::sized(reader, &mut groups)?;
            let end = u32::try_from(next as usize + size).map_err(|_| DecodeError("a page is too large"))?;
            self.pages.push(Page { group: group as u32, start: std::mem::replace(&mut next, end), end });
        }
        Ok(ColumnPages { start, end: self.pages.len() as u32 })
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Self>()
            + self.keys.len()
            + self.tips.heap_bytes()
            + self.series.len() * (size_of::<SeriesEntry>() + POSTINGS_BYTES)
            + self.chunks.len() * (size_of::<Chunk>() + size_of::<u32>())
            + size_of_val(&self.columns[..])
            + size_of_val(&self.pages[..])
            + self.inline.as_ref().map_or(0, |pages| pages.len())
    }

    pub fn series_count(&self) -> usize {
        self.series.len()
    }

    #[inline]
    pub fn key(&self, series: usize) -> &[u8] {
        let start = series.checked_sub(1).map_or(0, |previous| self.series[previous].key_end);
        &self.keys[start as usize..self.series[series].key_end as usize]
    }

    #[inline]
    pub fn hash(&self, series: usize) -> u64 {
        self.series[series].hash
    }

    /// In its own order.
    #[inline]
    pub fn rank(&self, series: usize) -> Rank<'_> {
        (self.series[series].place, self.key(series))
    }

    #[inline]
    pub fn chunks_of(&self, series: usize) -> Range<usize> {
        let start = series.checked_sub(1).map_or(0, |previous| self.series[previous].chunk_end);
        start as usize..self.series[series].chunk_end as usize
    }

    pub fn group_count(&self) -> usize {
        self.group_starts.len() - 1
    }

    #[inline]
    pub fn group_of(&self, chunk: usize) -> usize {
        self.groups[chunk] as usize
    }

    #[inline]
    pub fn chunks_in(&self, group: usize) -> Range<usize> {
        self.group_starts[group] as usize..self.group_starts[group + 1] as usize
    }

    /// The pages of a field. There are none if it has no values here, or none of that kind.
    pub fn column(&self, id: ColumnId, kind: ColumnKind) -> ColumnPages {
        let found =
            self.columns.binary_search_by_key(&id, |column| column.0).ok().map(|index| &self.columns[index]);
        found.filter(|column| column.1 == kind).map_or_else(ColumnPages::default, |column| column.2)
    }

    /// Each of a column's pages: its group, and its bytes counted from the table's first page.
    pub fn pages(&self, column: ColumnPages) -> impl Iterator<Item = (usize, Range<usize>)> {
        (column.start as usize..column.end as usize)
            .map(|page| (self.pages[page].group as usize, self.page_bytes(page)))
    }

    /// The bytes of a column's page for one group, counted from the table's first page.
    #[inline]
    pub fn page(&self, column: ColumnPages, group: usize) -> Option<Range<usize>> {
        let pages = &self.pages[column.start as usize..column.end as usize];
        let position = match pages.len() == self.group_count() {
            true => group,
            false => pages.binary_search_by_key(&group, |page| page.group as usize).ok()?,
        };
        Some(self.page_bytes(column.start as usize + position))
    }

    fn page_bytes(&self, page: usize) -> Range<usize> {
        self.pages[page].start as usize..self.pages[page].end as usize
    }

    /// Checks the bytes of one of `group`'s pages. See [`PageRuns::new`].
    pub fn open_page<'a>(
        &self,
        group: usize,
        page: &'a [u8],
        unfolded: &'a mut Vec<u8>,
    ) -> Result<PageRuns<'a>, DecodeError> {
        PageRuns::new(
            if self.inline.is_some() { page } else { verified(page)? },
            self.chunks_in(group),
            unfolded,
        )
    }

    /// Builds what [`Self::candidates`] looks in, unless that has been done.
    pub fn postings(&self) -> &(Vec<u32>, Vec<u32>) {
        self.postings.get_or_init(|| {
            let entries = |series: usize| {
                pair_hashes(self.key(series)).map(move |pair| u64::from(pair) << 32 | series as u64)
            };
            let mut entries: Vec<_> = (0..self.series.len()).flat_map(entries).collect();
            entries.sort_unstable();
            entries.iter().map(|&entry| ((entry >> 32) as u32, entry as u32)).unzip()
        })
    }

    /// The rising positions of the series that `probes` leave possible; `None` means all.
    pub fn candidates(&self, probes: &Probes) -> Option<Vec<u32>> {
        if probes.is_empty() || self.series.len() <= UNINDEXED_SERIES {
            return None;
        }
        let (pairs, series) = self.postings();
        probes.candidates(|pair| {
            let start = pairs.partition_point(|&held| held < pair);
            &series[start..][..pairs[start..].iter().take_while(|&&held| held == pair).count()]
        })
    }

    /// How many series [`Self::candidates`] would have to look at.
    pub fn lookup_cost(&self, probes: &Probes) -> usize {
        match self.postings.get() {
            _ if probes.is_empty() => self.series.len(),
            None => self.series.len() * POSTINGS_COST,
            Some(_) => 1,
        }
    }
}

impl Chunk {
    pub(super) const FIELDS: usize = 4;

    /// Its header, its first time, the last less that, and its weight less its rows.
    #[inline]
    pub(super) fn fields(&self) -> [u64; Self::FIELDS] {
        let extra_weight = self.weight - u32::from(self.rows);
        let flags = if self.irregular { IRREGULAR } else { 0 } | if extra_weight > 0 { HEAVY } else { 0 };
        let header = u32::from(self.rows) << ROWS_SHIFT | flags;
        [header.into(), self.time.min as u64, self.time.max.abs_diff(self.time.min), extra_weight.into()]
    }

    fn decode(reader: &mut Reader<'_>, previous_start: i64) -> Result<Self, DecodeError> {
        let header: u32 = reader.varint()?;
        let min = previous_start.wrapping_add(reader.signed()?);
        let span = if header >> ROWS_SHIFT > 1 { reader.varint()? } else { 0 };
        Self::of([header.into(), min as u64, span, if header & HEAVY != 0 { reader.varint()? } else { 0 }])
    }

    #[inline]
    pub(super) fn of([header, min, span, extra_weight]: [u64; Self::FIELDS]) -> Result<Self, DecodeError> {
        let [header, extra_weight] = [header, extra_weight].map(|it| u32::try_from(it).unwrap_or(u32::MAX));
        let (rows, irregular, min) = (header >> ROWS_SHIFT, header & IRREGULAR != 0, min as i64);
        let weight = rows.saturating_add(extra_weight);
        let steps = u64::from(rows.max(2) - 1);
        let sound = (1..=MAX_CHUNK_ROWS).contains(&(rows as usize))
            && span >= u64::from(rows - 1)
            && (rows > 1 || span == 0)
            && (irregular || span.is_multiple_of(steps));
        let max =
            min.checked_add_unsigned(span).filter(|_| sound).ok_or(DecodeError("a chunk is malformed"))?;
        Ok(Self { time: TimeRange { min, max }, weight, rows: rows as u16, irregular })
    }

    /// The average time between rows, which is exact unless they are irregular.
    #[inline]
    pub fn interval(&self) -> u64 {
        self.time.max.abs_diff(self.time.min) / u64::from(self.rows.max(2) - 1)
    }

    /// Appends the rows' times. `run` is the chunk's run in the column of times, if it has one.
    #[inline]
    pub fn times(&self, run: Option<&[u8]>, out: &mut Vec<i64>) -> Result<(), DecodeError> {
        if !self.irregular {
            let interval = self.interval();
            let mut next = self.time.min;
            let mut time = move |_| {
                let after = next.wrapping_add_unsigned(interval);
                std::mem::replace(&mut next, after)
            };
            out.extend((0..self.rows).map(&mut time));
            return Ok(());
        }
        let (start, mut offsets) = (out.len(), Vec::new());
        integers::decode(&mut Reader::new(run.unwrap_or_default()), self.rows.into(), &mut offsets)?;
        out.extend(offsets.iter().map(|&offset| self.time.min.wrapping_add_unsigned(offset)));
        let times = &out[start..];
        let sound = times.is_sorted_by(|a, b| a < b)
            && (times[0], times[times.len() - 1]) == (self.time.min, self.time.max);
        sound.then_some(()).ok_or(DecodeError("a chunk's times do not match its index"))
    }
}
