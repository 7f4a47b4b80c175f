//! Running a scan over memtables and segments.
//!
//! 1. Summaries and roots rule out segments; the indexes of the rest are fetched.
//! 2. Each index and memtable gives the series that pass the tag filter ([`source`]).
//! 3. Those are cut into slices of bounded cost ([`slice`]).
//! 4. For each slice the pages are fetched ([`pages`]), and then one job with no I/O merges each
//!    series' pieces ([`walk`], [`view`]), filters the rows and feeds them to a sink.
//!
//! A few slices are in flight at once. A small scan is one slice and never leaves its task.

mod aggregate;
mod filter;
mod horizon;
mod pages;
mod query;
mod rows;
mod slice;
mod source;
mod view;
mod walk;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use windlass_scan::{Frame, Merger, Output, Scan, TimeRange};

use self::horizon::Horizon;
use self::pages::Pages;
use self::query::Query;
use self::slice::Slice;
use self::source::{Origin, Source};
use crate::{Engine, Segment, SegmentError, Snapshot};

/// A slice decodes about this many values: a millisecond's work, and a frame of 2 MB.
pub(crate) const SLICE_COST: usize = 256 << 10;
/// A lone slice below this share of the limit runs on the caller's task.
const INLINE_SHARE: usize = 2;
/// Choosing among more series than this runs on a compute thread.
const INLINE_SERIES: usize = 8192;
/// The slices of one scan that are fetched and run at once. It bounds the scan's memory.
const MAX_SLICES_IN_FLIGHT: usize = 8;
/// The indexes that one scan fetches at once.
const MAX_INDEX_READS: usize = 30;
/// Partial aggregates are passed on when there are this many groups.
const MAX_GROUPS: usize = 64 << 10;
/// With fewer groups than this, a frame costs more to send than to merge.
const MANY_GROUPS: usize = 512;
/// When the newest rows fall short, the next guess is for this many times as many.
const HORIZON_GROWTH: usize = 8;
/// Beyond this many rows no guess is made, and the rest of the time range is read.
const MAX_HORIZON_ROWS: usize = 1 << 20;

/// A scan in progress. It works only while [`Execution::next`] is polled, and stops when dropped.
pub struct Execution {
    engine: Engine,
    query: Arc<Query>,
    segments: Vec<Segment>,
    memtables: Vec<Snapshot>,
    /// The time that has not been cut into slices yet.
    unplanned: TimeRange,
    /// For a top list by time: the rows found so far, and how many to look for next.
    found: usize,
    horizon_rows: usize,
    sources: Arc<[Source]>,
    slices: VecDeque<Slice>,
    running: FuturesOrdered<BoxFuture<'static, Result<Frame, SegmentError>>>,
    merger: Option<Merger>,
    /// Whether slices' frames are returned as they are.
    passes_through: bool,
    /// Kept, so that a caller who goes on after an error cannot get a partial answer.
    failure: Option<SegmentError>,
}

impl Execution {
    pub(crate) fn new(
        engine: Engine,
        scan: Scan,
        hashes: RangeInclusive<u64>,
        mut segments: Vec<Segment>,
        memtables: Vec<Snapshot>,
    ) -> Self {
        segments.retain(|Segment { summary, .. }| {
            summary.may_hold(scan.table, scan.time)
                && summary.hashes.start() <= hashes.end()
                && hashes.start() <= summary.hashes.end()
        });
        let (unplanned, query) = (scan.time, Arc::new(Query::new(scan, hashes)));
        Self {
            horizon_rows: query.top_by_time().map_or(usize::MAX, |top| top.limit as usize),
            passes_through: matches!(query.output, Output::Rows(_)),
            engine,
            query,
            segments,
            memtables,
            unplanned,
            found: 0,
            sources: Arc::new([]),
            slices: VecDeque::new(),
            running: FuturesOrdered::new(),
            merger: None,
            failure: None,
        }
    }

    /// The next partial result: a frame with rows, of a few megabytes unless its strings are long.
    pub async fn next(&mut self) -> Result<Option<Frame>, SegmentError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.advance().await.inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    /// Whether [`Self::next`] is known to have nothing more, which saves a round trip.
    pub fn is_finished(&self) -> bool {
        self.is_drained() && self.merger.is_none() && self.failure.is_none()
    }

    fn is_drained(&self) -> bool {
        self.slices.is_empty() && self.running.is_empty() && !self.needs_plan()
    }

    fn needs_plan(&self) -> bool {
        !self.unplanned.is_empty()
            && self.query.top_by_time().is_none_or(|top| self.found < top.limit as usize)
    }

    async fn advance(&mut self) -> Result<Option<Frame>, SegmentError> {
        while let Some(frame) = self.next_slice().await? {
            self.found += frame.len();
            if frame.is_empty() {
                continue;
            }
            if self.passes_through || (self.merger.is_none() && self.is_drained()) {
                return Ok(Some(frame));
            }
            let merger = self.merger.get_or_insert_with(|| Merger::new(&self.query.output));
            let groups_before = merger.groups();
            merger.push(&frame).expect("a slice's frame has its scan's shape");
            // Slices that share no groups, as when each series is one, gain nothing from being merged.
            self.passes_through =
                groups_before >= MANY_GROUPS && merger.groups() == groups_before + frame.len();
            if self.passes_through || merger.groups() >= MAX_GROUPS {
                break;
            }
        }
        Ok(self.merger.take().map(Merger::finish))
    }

    async fn next_slice(&mut self) -> Result<Option<Frame>, SegmentError> {
        while self.slices.is_empty() && self.running.is_empty() && self.needs_plan() {
            self.plan().await?;
        }
        let lone = self.slices.len() == 1 && self.running.is_empty();
        while self.running.len() < MAX_SLICES_IN_FLIGHT
            && let Some(slice) = self.slices.pop_front()
        {
            let heavy = !lone || slice.cost > self.engine.sizes.slice_cost / INLINE_SHARE;
            let job = run_slice(self.engine.clone(), self.query.clone(), self.sources.clone(), slice, heavy);
            self.running.push_back(job.boxed());
        }
        self.running.next().await.transpose()
    }

    /// Cuts some or all of the unplanned time into slices.
    async fn plan(&mut self) -> Result<(), SegmentError> {
        let (mut sources, time, rest) = match self.query.top_by_time() {
            Some(top) if self.horizon_rows <= MAX_HORIZON_ROWS => {
                let mut horizon = Horizon::new(self.unplanned, top.descending, self.horizon_rows);
                (self.select_near(&mut horizon).await?, horizon.near(), horizon.far())
            }
            _ => (self.select_all().await?, self.unplanned, TimeRange::EMPTY),
        };
        sources.retain(|source| source.len() > 0);
        let heavy = sources.iter().map(Source::len).sum::<usize>() > INLINE_SERIES;
        let (sources, columns, limit) =
            (Arc::<[_]>::from(sources), self.query.columns.len(), self.engine.sizes.slice_cost);
        self.sources = sources.clone();
        self.slices = self.engine.run(heavy, move || slice::cut(&sources, time, columns, limit)).await.into();
        (self.unplanned, self.horizon_rows) = (rest, self.horizon_rows.saturating_mul(HORIZON_GROWTH));
        Ok(())
    }

    /// Every source, in write order.
    async fn select_all(&mut self) -> Result<Vec<Source>, SegmentError> {
        let (engine, query, time) = (&self.engine, &self.query, self.unplanned);
        let mut sources = Vec::new();
        for segments in self.segments.chunks(MAX_INDEX_READS) {
            let found =
                try_join_all(segments.iter().map(|segment| select_stored(engine, query, segment, time)));
            sources.extend(found.await?.into_iter().flatten());
        }
        for snapshot in &self.memtables {
            sources.push(select(engine, query, Origin::Memory(snapshot.clone()), time).await);
        }
        Ok(sources)
    }

    /// The sources that reach the horizon, in write order. Opens the most promising segments first.
    async fn select_near(&mut self, horizon: &mut Horizon) -> Result<Vec<Source>, SegmentError> {
        let (engine, query) = (&self.engine, &self.query);
        let mut sources = Vec::new();
        for snapshot in &self.memtables {
            let source = select(engine, query, Origin::Memory(snapshot.clone()), horizon.near()).await;
            horizon.observe(&source);
            sources.push((usize::MAX, source));
        }
        let mut segments: Vec<_> = self.segments.iter().enumerate().collect();
        segments.sort_by_key(|(_, segment)| horizon.promise(segment.summary.time));
        for (position, segment) in segments {
            if let Some(source) = select_stored(engine, query, segment, horizon.near()).await? {
                horizon.observe(&source);
                sources.push((position, source));
            }
        }
        sources.sort_by_key(|source| source.0);
        Ok(sources.into_iter().map(|source| source.1).collect())
    }
}

async fn select_stored(
    engine: &Engine,
    query: &Arc<Query>,
    segment: &Segment,
    time: TimeRange,
) -> Result<Option<Source>, SegmentError> {
    if segment.summary.time.overlaps(time)
        && let Some(index) = engine.index(segment, query.table, time).await?
    {
        return Ok(Some(select(engine, query, Origin::Stored(segment.clone(), index), time).await));
    }
    Ok(None)
}

async fn select(engine: &Engine, query: &Arc<Query>, origin: Origin, time: TimeRange) -> Source {
    let (heavy, query) = (origin.selection_cost(query) > INLINE_SERIES, query.clone());
    engine.run(heavy, move || origin.select(&query, time)).await
}

async fn run_slice(
    engine: Engine,
    query: Arc<Query>,
    sources: Arc<[Source]>,
    slice: Slice,
    heavy: bool,
) -> Result<Frame, SegmentError> {
    let mut parts = Vec::new();
    for (source, positions) in &slice.parts {
        if let Source::Stored { segment, index, series } = &sources[*source] {
            parts.push((
                segment,
                Pages::locate(index, &series[positions.clone()], slice.time, &query.columns),
            ));
        }
    }
    try_join_all(parts.iter_mut().map(|(segment, pages)| pages.fetch(segment))).await?;
    let pages = parts.into_iter().map(|part| part.1).collect();
    Ok(engine.run(heavy, move || walk::run(&query, &sources, &slice, pages)).await?)
}
