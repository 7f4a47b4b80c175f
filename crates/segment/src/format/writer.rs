//! Writing a segment, a series at a time in the order of tables and series.

use std::mem::take;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use windlass_base::{ClusterId, ColumnId, ColumnKind, Sequence, TableId};
use windlass_batch::{Places, Value};
use windlass_scan::TimeRange;

use super::chunking::for_each_chunk;
use super::table_writer::{TableWriter, Written};
use super::totals::TotalsWriter;
use super::{Chunk, GuideWriter, MAX_CHUNK_ROWS, Root, TEXT_BYTES_PER_ROW, TableEntry};
use crate::cells::{Cells, Sheet};
use crate::codec::{integers, run};
use crate::order::{Order, Rank};
use crate::{Built, SegmentFormat, SegmentId, Sizes, Summary};

/// Chunks with long strings have fewer rows, so that decoding one takes about this much memory.
const CHUNK_TEXT_BYTES: usize = 1 << 20;
/// The guide to a set takes 8 bytes for each entry while it is made. With more, each segment is asked instead.
const MAX_SPAN_ENTRIES: usize = 12 << 20;

/// How a set of segments is written.
#[derive(Clone, Copy, Default)]
pub struct Layout {
    pub rollup: Option<windlass_base::RollupId>,
    pub format: SegmentFormat,
    pub sizes: Sizes,
    /// Only a merge that may make a crowded set gathers them.
    pub has_totals: bool,
}

impl Layout {
    /// The order in which a table is written of which `kept` is kept.
    pub fn order(&self, kept: &Places) -> Order {
        if self.format == SegmentFormat::THIRD { Order::Place(kept.by()) } else { Order::Key }
    }
}

/// A table that filled the segments before this one.
struct Span {
    table: TableId,
    segments: u32,
    /// `None` once it has grown too large.
    guide: Option<GuideWriter>,
}

/// A segment that lacks only its place in a set.
pub struct Draft {
    out: Vec<u8>,
    entries: Vec<TableEntry>,
    /// Of the last table, if that may span segments.
    guide: Option<GuideWriter>,
    last_table: TableId,
    hashes: RangeInclusive<u64>,
    bulk: TimeRange,
    series: u64,
    points: u64,
}

/// The segment being written.
#[derive(Default)]
pub struct SegmentWriter {
    layout: Layout,
    /// Of the next table that is begun.
    pub order: Order,
    span: Option<Span>,
    out: Vec<u8>,
    entries: Vec<TableEntry>,
    table_id: TableId,
    table: TableWriter,
    /// Of that table, until it has a chunk that is long, or whose values are not seen here.
    totals: Option<TotalsWriter>,
    runs: run::Encoder,
    integers: integers::Encoder,
    offsets: Vec<u64>,
    run: Vec<u8>,
    /// Each chunk's times and rows.
    spans: Vec<(TimeRange, u16)>,
    hashes: Option<(u64, u64)>,
    series: u64,
    points: u64,
}

impl SegmentWriter {
    pub fn new(layout: Layout) -> Self {
        let piece_bytes = (layout.format != SegmentFormat::FIRST).then_some(layout.sizes.piece_bytes);
        Self { layout, table: TableWriter::new(piece_bytes), ..Self::default() }
    }

    /// Makes room for a segment of about this size, which spares copying it each time it doubles.
    pub fn reserve(&mut self, bytes: usize) {
        self.out.reserve(bytes);
    }

    /// About the size so far.
    pub fn bytes(&self) -> usize {
        self.out.len() + self.table.bytes()
    }

    /// Writes some `rows` of a settled sheet. `times` has an entry for each of the sheet's rows.
    pub fn write(&mut self, table: TableId, key: &[u8], times: &[i64], sheet: &Sheet, rows: Range<usize>) {
        let text_bytes: usize = sheet.columns().iter().map(|(_, cells)| cells.texts.data.len()).sum();
        for_each_chunk_of(times, rows, text_bytes, |rows, weight| {
            self.start_encoded_chunk(table, key, &times[rows.clone()], weight);
            for (column, cells) in sheet.columns() {
                if let Some((_, points)) = self.encode_run(cells, rows.clone()) {
                    self.totals.take_if(|totals| {
                        let first = cells.rows.partition_point(|&row| (row as usize) < rows.start);
                        points >= run::LONG_RUN || !totals.add(*column, cells, first..first + points)
                    });
                    self.points += points as u64;
                    self.table.put_run(*column, cells.kind, &self.run);
                }
            }
        });
    }

    /// Writes a chunk of one row, which has no string.
    #[inline]
    pub fn write_lone<'a>(
        &mut self,
        (table, key): (TableId, &[u8]),
        time: i64,
        values: impl Iterator<Item = (ColumnId, Value<'a>)>,
    ) {
        self.start_chunk(
            table,
            key,
            Chunk { time: TimeRange::at(time), weight: 1, rows: 1, irregular: false },
        );
        self.totals = None;
        for (column, value) in values {
            self.run.clear();
            self.runs.encode_lone(value, &mut self.run);
            self.points += 1;
            self.table.put_run(column, value.kind(), &self.run);
        }
    }

    /// The run of the values that `cells` has in `rows`, if it has any, and how many they are.
    #[inline]
    pub fn encode_run(&mut self, cells: &Cells, rows: Range<usize>) -> Option<(&[u8], usize)> {
        let position = |row: usize| cells.rows.partition_point(|&held| (held as usize) < row);
        let is_all = rows.start == 0 && (*cells.rows.last()? as usize) < rows.end;
        let part = if is_all { 0..cells.rows.len() } else { position(rows.start)..position(rows.end) };
        let points = Some(part.len()).filter(|&points| points > 0)?;
        self.run.clear();
        self.runs.encode(cells, part, rows.start as u32..rows.end as u32, &mut self.run);
        Some((&self.run, points))
    }

    /// Starts a chunk at `times`, whose runs are to follow.
    pub fn start_encoded_chunk(&mut self, table: TableId, key: &[u8], times: &[i64], weight: usize) {
        let time = TimeRange { min: times[0], max: times[times.len() - 1] };
        let irregular =
            times.windows(3).any(|three| three[1].abs_diff(three[0]) != three[2].abs_diff(three[1]));
        self.start_chunk(
            table,
            key,
            Chunk { time, weight: weight as u32, rows: times.len() as u16, irregular },
        );
        if irregular {
            self.offsets.clear();
            self.offsets.extend(times.iter().map(|at| at.abs_diff(time.min)));
            self.run.clear();
            self.integers.encode(&self.offsets, &mut self.run);
            self.table.put_times(&self.run);
        }
    }

    /// Starts a chunk whose runs are copied from another segment without being decoded.
    pub fn start_copy(&mut self, (table, key): (TableId, &[u8]), chunk: Chunk, times: Option<&[u8]>) {
        self.start_chunk(table, key, chunk);
        if let Some(run) = times {
            self.table.put_times(run);
        }
    }

    /// Adds a run, encoded already, to the last chunk.
    pub fn copy_run(&mut self, column: ColumnId, kind: ColumnKind, run: &[u8], points: usize) {
        self.totals = None;
        self.points += points as u64;
        self.table.put_run(column, kind, run);
    }

    /// Whether this series sorts after all that were written.
    pub fn precedes(&self, series: (TableId, Rank<'_>)) -> bool {
        self.series == 0 || (self.table_id, self.table.last_rank()) < series
    }

    fn start_chunk(&mut self, table: TableId, key: &[u8], chunk: Chunk) {
        if table != self.table_id || self.series == 0 {
            assert!(table >= self.table_id, "tables are written in order");
            self.finish_table();
            (self.table_id, self.table.order) = (table, self.order);
            self.totals = self.layout.has_totals.then(TotalsWriter::default);
        }
        if self.table.start_chunk(key, chunk) {
            let hash = self.table.hash;
            self.hashes =
                Some(self.hashes.map_or((hash, hash), |(low, high)| (low.min(hash), high.max(hash))));
            self.series += 1;
        }
        self.totals.iter_mut().for_each(|totals| totals.rows += u64::from(chunk.rows));
        self.spans.push((chunk.time, chunk.rows));
    }

    fn is_spanning(&self) -> bool {
        self.span.as_ref().is_some_and(|span| span.table == self.table_id)
    }

    /// Ends a table that another follows in this segment.
    fn finish_table(&mut self) {
        if let Some(guide) = self.close_table(self.is_spanning()) {
            let entry = self.entries.last_mut().expect("it has just been added");
            Span::extend(&mut self.span, guide, false, (self.layout.format, entry, &mut self.out));
        }
    }

    /// Appends the open table, if there is one. If that `is_spanning`, returns what the guide to its set must know of it.
    fn close_table(&mut self, is_spanning: bool) -> Option<GuideWriter> {
        let (table, start) = (self.table_id, self.out.len() as u64);
        let mut guide = (is_spanning || self.table.is_in_pieces()).then(|| self.table.guide(table));
        let Written { page_bytes, time, pieces, spread } = self.table.finish(&mut self.out)?;
        let format = self.layout.format;
        let pieces = pieces
            .zip(guide.as_mut())
            .map(|(pieces, guide)| Arc::new((pieces, guide.finish(format, &mut self.out))));
        let totals = self.totals.take().filter(|_| pieces.is_some()).map(|totals| Arc::new(totals.finish()));
        let (order, spread) = (self.table.order, spread.map(Arc::new));
        let (pages, end) = (start..start + page_bytes as u64, self.out.len() as u64);
        let index = pages.end..end;
        self.entries.push(TableEntry {
            table,
            index,
            pages,
            time,
            order,
            pieces,
            spread,
            totals,
            span: None,
        });
        guide.filter(|_| is_spanning)
    }

    /// `None` if nothing was written. The writer is then ready for the next segment.
    pub fn finish(&mut self, cluster: ClusterId, id: SegmentId, stamp: Sequence) -> Option<Built> {
        // A table that has filled its segment may go on in the next.
        let may_go_on =
            self.layout.format != SegmentFormat::FIRST && self.bytes() >= self.layout.sizes.segment_bytes;
        let draft = self.draft(may_go_on || self.is_spanning())?;
        Some(self.seal(draft, may_go_on, (cluster, id, stamp)))
    }

    /// The part of [`Self::finish`] that needs no knowledge of earlier segments, which is nearly all of its work. The last
    /// table `is_spanning` if it may have other segments in the set.
    pub fn draft(&mut self, is_spanning: bool) -> Option<Draft> {
        let guide = self.close_table(is_spanning);
        let (low, high) = self.hashes.take()?;
        Some(Draft {
            out: take(&mut self.out),
            entries: take(&mut self.entries),
            guide,
            hashes: low..=high,
            bulk: bulk(&mut take(&mut self.spans)),
            series: take(&mut self.series),
            points: take(&mut self.points),
            last_table: take(&mut self.table_id),
        })
    }

    /// Makes a draft, which another writer may have made, the next segment of this one's set.
    pub fn seal(
        &mut self,
        draft: Draft,
        may_go_on: bool,
        (cluster, id, stamp): (ClusterId, SegmentId, Sequence),
    ) -> Built {
        let Draft { mut out, mut entries, guide, hashes, bulk, series, points, last_table } = draft;
        let Layout { rollup, format, .. } = self.layout;
        if let Some((guide, entry)) = guide.zip(entries.last_mut()) {
            Span::extend(&mut self.span, guide, may_go_on, (format, entry, &mut out));
        }
        let fits = |entry: &TableEntry| entry.index.end - entry.pages.start <= u32::MAX.into();
        assert!(entries.iter().all(fits), "a table's part of a segment is under 4 GiB");
        let tables = entries[0].table..=last_table;
        let time = entries.iter().fold(TimeRange::EMPTY, |time, entry| time.union(entry.time));
        let root = Root { tables: entries, ..Root::default() }.encode(cluster, id, format);
        out.extend_from_slice(&root);
        let summary = Summary {
            renumbered: Default::default(),
            rollup,
            id,
            format,
            bytes: out.len() as u64,
            root_bytes: root.len() as u32,
            tables,
            hashes,
            time,
            bulk,
            series,
            points,
            stamp,
        };
        Built { bytes: out.into(), summary }
    }
}

impl Span {
    /// Adds a segment's part of a table, with which `out` ends. Unless the table `may_go_on`, that gets the guide to the set.
    fn extend(
        open: &mut Option<Self>,
        mut guide: GuideWriter,
        may_go_on: bool,
        (format, entry, out): (SegmentFormat, &mut TableEntry, &mut Vec<u8>),
    ) {
        let new = Self { table: entry.table, segments: 0, guide: Some(GuideWriter::default()) };
        let mut span = open.take().filter(|span| span.table == entry.table).unwrap_or(new);
        span.guide.iter_mut().for_each(|all| all.add_all(&mut guide, span.segments));
        span.guide.take_if(|all| all.entries() > MAX_SPAN_ENTRIES);
        span.segments += 1;
        if may_go_on {
            *open = Some(span);
        } else if let Some(mut all) = span.guide {
            entry.span = Some(Arc::new((span.segments, all.finish(format, out))));
            entry.index.end = out.len() as u64;
        }
    }
}

/// Calls `visit` with the rows and the weight of each chunk that `rows` make. All of `times` have `text_bytes`.
#[inline]
pub fn for_each_chunk_of(
    times: &[i64],
    rows: Range<usize>,
    text_bytes: usize,
    mut visit: impl FnMut(Range<usize>, usize),
) {
    let max_rows = (CHUNK_TEXT_BYTES * times.len() / text_bytes.max(1)).clamp(1, MAX_CHUNK_ROWS);
    for_each_chunk(&times[rows.clone()], max_rows, |part| {
        let weight = part.len().max(text_bytes * part.len() / times.len() / TEXT_BYTES_PER_ROW);
        visit(rows.start + part.start..rows.start + part.end, weight);
    });
}

/// The times of the chunks near the middle four fifths of the rows.
fn bulk(spans: &mut [(TimeRange, u16)]) -> TimeRange {
    let tenth = spans.iter().map(|span| usize::from(span.1)).sum::<usize>() / 10;
    let mut past_a_tenth = |key: fn(TimeRange) -> i64| {
        spans.sort_unstable_by_key(|span| key(span.0));
        let mut rows = 0;
        let found = spans.iter().find(|span| {
            rows += usize::from(span.1);
            rows > tenth
        });
        key(found.expect("a segment has rows").0)
    };
    let (min, max) = (past_a_tenth(|time| time.min), !past_a_tenth(|time| !time.max));
    let margin = max.abs_diff(min);
    let near =
        TimeRange { min: min.saturating_sub_unsigned(margin), max: max.saturating_add_unsigned(margin) };
    spans
        .iter()
        .filter(|span| near.covers(span.0))
        .fold(TimeRange { min, max }, |bulk, span| bulk.union(span.0))
}
