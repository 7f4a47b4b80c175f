//! Writing a segment, a series at a time in the order of tables and series.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use windlass_base::{ClusterId, ColumnId, ColumnKind, Sequence, TableId};
use windlass_batch::Places;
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
            self.finish_table(false);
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

    /// A table that has filled its segment `may_go_on` in the next.
    fn finish_table(&mut self, may_go_on: bool) {
        let (table, start) = (self.table_id, self.out.len() as u64);
        let is_spanning = may_go_on || self.span.as_ref().is_some_and(|span| span.table == table);
        let mut guide = (is_spanning || self.table.is_in_pieces()).then(|| self.table.guide(table));
        let Some(Written { page_bytes, time, pieces, spread }) = self.table.finish(&mut self.out) else {
            return;
        };
        let mut span = self.span.take().filter(|span| span.table == table);
        if let Some(guide) = guide.as_mut().filter(|_| is_spanning) {
            let span =
                span.get_or_insert_with(|| Span { table, segments: 0, guide: Some(GuideWriter::default()) });
            span.guide.iter_mut().for_each(|all| all.add_all(guide, span.segments));
            span.guide.take_if(|all| all.entries() > MAX_SPAN_ENTRIES);
            span.segments += 1;
        }
        let format = self.layout.format;
        let pieces =
            pieces.zip(guide).map(|(pieces, guide)| Arc::new((pieces, guide.finish(format, &mut self.out))));
        self.span = span.take_if(|_| may_go_on);
        let span =
            span.and_then(|span| Some(Arc::new((span.segments, span.guide?.finish(format, &mut self.out)))));
        let totals = self.totals.take().filter(|_| pieces.is_some()).map(|totals| Arc::new(totals.finish()));
        let (order, spread) = (self.table.order, spread.map(Arc::new));
        let (pages, end) = (start..start + page_bytes as u64, self.out.len() as u64);
        assert!(end - start <= u32::MAX.into(), "a table's part of a segment is under 4 GiB");
        self.entries.push(TableEntry {
            table,
            index: pages.end..end,
            pages,
            time,
            order,
            pieces,
            spread,
            totals,
            span,
        });
    }

    /// `None` if nothing was written. The writer is then ready for the next segment.
    pub fn finish(&mut self, cluster: ClusterId, id: SegmentId, stamp: Sequence) -> Option<Built> {
        self.finish_table(
            self.layout.format != SegmentFormat::FIRST && self.bytes() >= self.layout.sizes.segment_bytes,
        );
        let (low, high) = self.hashes.take()?;
        let tables = self.entries[0].table..=take(&mut self.table_id);
        let time = self.entries.iter().fold(TimeRange::EMPTY, |time, entry| time.union(entry.time));
        let root = Root { tables: take(&mut self.entries), ..Root::default() }.encode(
            cluster,
            id,
            self.layout.format,
        );
        self.out.extend_from_slice(&root);

        let summary = Summary {
            renumbered: Default::default(),
            rollup: self.layout.rollup,
            id,
            format: self.layout.format,
            bytes: self.out.len() as u64,
            root_bytes: root.len() as u32,
            tables,
            hashes: low..=high,
            time,
            bulk: bulk(&mut take(&mut self.spans)),
            series: take(&mut self.series),
            points: take(&mut self.points),
            stamp,
        };
        Some(Built { bytes: take(&mut self.out).into(), summary })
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
