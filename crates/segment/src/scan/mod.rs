//! Running a scan over memtables and segments.
//!
//! 1. Summaries and roots rule out segments; the indexes of the rest are fetched ([`plan`]).
//! 2. Each index and memtable gives the series that pass the tag filter ([`source`]).
//! 3. Those are cut into slices of bounded cost ([`slice`]).
//! 4. For each slice a [`job`] fetches the [`pages`], and then with no I/O merges each
//!    series' pieces ([`walk`], [`view`]), filters the rows and feeds them to a sink.
//!
//! A few slices are in flight at once. A small scan is one slice and never leaves its task.

mod aggregate;
mod cost;
mod filter;
mod horizon;
mod job;
mod keyed;
mod pages;
mod plan;
mod progress;
mod query;
mod rollup;
mod rows;
mod settled;
mod slice;
mod source;
mod view;
mod walk;

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use windlass_base::Sequence;
use windlass_batch::Places;
use windlass_scan::{Frame, Merger, Output, Scan, TimeRange};

use self::job::Job;
use self::plan::{Bands, Planner, Round};
pub use self::progress::Progress;
use self::query::Query;
use self::rollup::{Planned, RolledScan};
pub use self::rollup::{RollUp, Rolled, RollupRules, Seam};
use self::slice::Slice;
use self::source::Source;
use self::walk::Walked;
use crate::{Engine, Erasures, Segment, SegmentError, Snapshot};

/// A slice decodes about this many values: a millisecond's work, and a frame of 2 MB.
pub(crate) const SLICE_COST: usize = 256 << 10;
/// A slice is not cut within a chunk, which in a very wide table can be gigabytes as rows. So a frame of rows holds
/// no more than this many slices' worth, and the rest is read next.
const FRAME_SLICES: usize = 3;
/// A slice that costs as much as this many others, since it could not be cut, runs beside one more at most.
const HUGE_SLICES: usize = 32;
/// A lone slice below this share of the limit runs on the caller's task.
const INLINE_SHARE: usize = 2;
/// On that task, whose caches are cold, finding a series takes as long as decoding this many values.
const COLD_SERIES_COST: usize = 512;
/// The slices of one scan that are fetched and run at once. It bounds the scan's memory.
const MAX_SLICES_IN_FLIGHT: usize = 8;
/// About what a scan with slices of that cost holds: frames being made, one waiting, and one kept for a resend.
pub const SCAN_BYTES: usize = 20 << 20;
/// Smaller slices would spend their time on starting.
const MIN_SLICE_COST: usize = 32 << 10;
/// Partial aggregates are passed on when they have a group for this many values of a slice.
const COST_PER_GROUP: usize = 4;
/// With fewer groups than this, a frame costs more to send than to merge.
const MANY_GROUPS: usize = 512;
/// A frame of fewer groups than this is small beside its slice's pages.
const FEW_GROUPS: usize = 4096;

impl Engine {
    /// An engine whose scans hold about `bytes` each, up to [`SCAN_BYTES`].
    #[must_use]
    pub fn with_scans_of(mut self, bytes: usize) -> Self {
        self.sizes.slice_cost = (bytes / (SCAN_BYTES / SLICE_COST)).clamp(MIN_SLICE_COST, SLICE_COST);
        self
    }

    /// An engine whose slices have this `cost`, if one is given.
    #[must_use]
    pub fn with_slices_of(mut self, cost: Option<usize>) -> Self {
        self.sizes.slice_cost = cost.unwrap_or(self.sizes.slice_cost);
        self
    }

    /// How many slices, bands or searches one scan runs side by side.
    pub(crate) fn jobs_at_once(&self) -> usize {
        (MAX_SLICES_IN_FLIGHT * self.sizes.slice_cost / SLICE_COST).clamp(2, MAX_SLICES_IN_FLIGHT)
    }
}

/// What a scan will ask of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// One slice at most.
    Small,
    /// Many slices, whose results are merged before they are handed out.
    Merged,
    /// Many slices, each handed out as a frame.
    Paged,
}

/// A band, and the frame of its next slice.
type BandStep = (Box<Execution>, Option<Frame>);

/// A scan in progress. It starts slices only while [`Execution::next`] is polled, and stops when dropped.
pub struct Execution {
    planner: Planner,
    /// Of a scan that reads a rollup: what plans its next pass, and the parts of this one that come after `planner`.
    preparing: Option<BoxFuture<'static, Result<Planned, SegmentError>>>,
    later: VecDeque<Planner>,
    /// Of the current round.
    sources: Arc<[Source]>,
    slices: VecDeque<Slice>,
    running: FuturesOrdered<BoxFuture<'static, Result<Walked, SegmentError>>>,
    /// Of a round that has bands in place of slices: those that have not begun, and the next step of each that has.
    bands: Option<Box<Bands>>,
    running_bands: FuturesOrdered<BoxFuture<'static, Result<BandStep, SegmentError>>>,
    merger: Option<Merger>,
    /// Whether slices' frames are returned as they are.
    passes_through: bool,
    sharers: usize,
    progress: Option<Progress>,
    /// Kept, so that a caller who goes on after an error cannot get a partial answer.
    failure: Option<SegmentError>,
}

impl Execution {
    pub(crate) fn new(
        engine: Engine,
        mut scan: Scan,
        mut places: Places,
        segments: Vec<Segment>,
        memtables: Vec<Snapshot>,
    ) -> Self {
        match scan.stripe.take().map(|stripe| places.clone().and(&stripe.places())) {
            Some(Some(both)) => places = both,
            Some(None) => scan.time = TimeRange::EMPTY,
            None => {}
        }
        let mut erasures = Erasures::of(engine.erase.as_ref(), scan.table, scan.time, Sequence(0));
        let rolled = RolledScan::choose(&engine, &scan, &places, &erasures, &segments);
        let stored = segments
            .iter()
            .map(|segment| &segment.summary)
            .filter(|summary| summary.may_hold(scan.table, scan.time));
        let stamp =
            stored.map(|summary| summary.stamp).chain(memtables.iter().map(Snapshot::lowest_stamp)).min();
        erasures.deletes.retain(|delete| Some(delete.sequence) > stamp);
        let time = scan.time.intersect(erasures.unexpired());
        let passes_through = match &scan.output {
            Output::Rows(_) => true,
            Output::Top(top) => top.limit as usize * (1 + top.columns.len()) > engine.sizes.slice_cost,
            Output::Aggregate { .. } => scan.output.lists_points(),
        };
        let query = Query::new(scan, places, erasures, FRAME_SLICES * engine.sizes.slice_cost);
        let Some(rolled) = rolled.transpose() else {
            return Self {
                passes_through,
                ..Self::of(Planner::new(engine, query, time, segments, memtables))
            };
        };
        let idle = Planner::new(engine, query, TimeRange::EMPTY, Vec::new(), Vec::new());
        Self {
            preparing: Some(async move { rolled?.over(segments, memtables).plan().await }.boxed()),
            ..Self::of(idle)
        }
    }

    fn of(planner: Planner) -> Self {
        Self {
            planner,
            preparing: None,
            later: VecDeque::new(),
            sources: Arc::new([]),
            slices: VecDeque::new(),
            running: FuturesOrdered::new(),
            bands: None,
            running_bands: FuturesOrdered::new(),
            merger: None,
            passes_through: false,
            sharers: 1,
            progress: None,
            failure: None,
        }
    }

    /// How large the scan's first round is. This reads indexes but no pages, and [`Self::next`] goes on from it.
    pub async fn size(&mut self) -> Result<Size, SegmentError> {
        self.plan().await.inspect_err(|failure| self.failure = Some(failure.clone()))?;
        Ok(match self.slices.len() {
            _ if !self.later.is_empty() || self.preparing.is_some() => Size::Merged,
            0 if !self.has_bands() => Size::Small,
            1 if self.slices[0].cost <= self.planner.query.frame_values && !self.planner.goes_on() => {
                Size::Small
            }
            _ if self.passes_through => Size::Paged,
            _ => Size::Merged,
        })
    }

    /// About how many values the round will decode that [`Self::size`] has planned. Bands are not planned yet, and are many.
    pub fn planned_values(&self) -> usize {
        let unplanned = if self.has_bands() { MAX_SLICES_IN_FLIGHT * SLICE_COST } else { 0 };
        unplanned + self.slices.iter().map(|slice| slice.cost).sum::<usize>()
    }

    /// Has it report from now on, beginning with the round that [`Self::size`] has planned.
    pub fn report_to(&mut self, progress: Progress) {
        progress.begin(self.slices.make_contiguous(), &self.sources, self.planner.query.columns.len().max(1));
        self.progress = Some(progress);
    }

    /// The next partial result: a frame with rows, of a few megabytes.
    pub async fn next(&mut self) -> Result<Option<Frame>, SegmentError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.advance().await.inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    /// Has it hold only its share of what one scan may, as one of `scans` that run side by side.
    pub fn share_with(&mut self, scans: usize) {
        self.sharers = scans.max(1);
    }

    /// Whether [`Self::next`] is known to have nothing more, which saves a round trip.
    pub fn is_finished(&self) -> bool {
        self.is_drained() && self.merger.is_none() && self.failure.is_none()
    }

    fn is_drained(&self) -> bool {
        let has_planned_all = !self.planner.has_more() && self.preparing.is_none() && self.later.is_empty();
        self.slices.is_empty() && self.running.is_empty() && !self.has_bands() && has_planned_all
    }

    fn has_bands(&self) -> bool {
        self.bands.as_ref().is_some_and(|bands| !bands.is_empty()) || !self.running_bands.is_empty()
    }

    /// Bands take turns, a slice at a time, so that frames come in the same order however long each takes.
    async fn next_of_bands(&mut self) -> Result<Option<Frame>, SegmentError> {
        if let Some(frame) = self.bands.as_mut().and_then(|bands| bands.from_totals.take()) {
            return Ok(Some(frame));
        }
        let (env, at_once) = (&self.planner.engine.env, self.planner.engine.jobs_at_once());
        while self.running_bands.len() < at_once.div_ceil(self.sharers)
            && let Some(planner) = self.bands.as_mut().and_then(|bands| bands.next())
        {
            let band = |planner| Box::new(Self { sharers: MAX_SLICES_IN_FLIGHT, ..Self::of(planner) });
            self.running_bands.push_back(env.drive(async move { band(planner.await?).step().await }).boxed());
        }
        let (band, frame) = self.running_bands.next().await.expect("there are bands")?;
        if !band.is_drained() {
            self.running_bands.push_back(env.drive(band.step()).boxed());
        }
        Ok(frame)
    }

    fn step(mut self: Box<Self>) -> BoxFuture<'static, Result<BandStep, SegmentError>> {
        Box::pin(async move {
            let frame = self.next_slice().await?;
            frame.iter().filter(|frame| !frame.is_empty()).for_each(|frame| self.planner.observe(frame));
            Ok((self, frame))
        })
    }

    async fn advance(&mut self) -> Result<Option<Frame>, SegmentError> {
        while let Some(frame) = self.next_slice().await? {
            if frame.is_empty() {
                continue;
            }
            self.planner.observe(&frame);
            if self.passes_through || (self.merger.is_none() && self.is_drained()) {
                return Ok(Some(frame));
            }
            let query = &self.planner.query;
            let merger =
                self.merger.get_or_insert_with(|| Merger::new(&query.output).sharing(query.bar.clone()));
            let groups_before = merger.groups();
            merger.push(&frame).expect("a slice's frame has its scan's shape");
            // Slices that share no groups, as when each series is one, gain nothing from being merged.
            self.passes_through =
                groups_before >= MANY_GROUPS && merger.groups() == groups_before + frame.len();
            let slice_cost = self.planner.engine.sizes.slice_cost;
            // Whoever asked merges what is passed on, and is charged for that.
            let is_large = merger.bytes() >= slice_cost * (SCAN_BYTES / SLICE_COST);
            if self.passes_through || is_large || merger.groups() >= slice_cost / COST_PER_GROUP {
                break;
            }
        }
        Ok(self.merger.take().map(Merger::finish))
    }

    async fn plan(&mut self) -> Result<(), SegmentError> {
        while self.slices.is_empty() && self.running.is_empty() && !self.has_bands() {
            if !self.planner.has_more() {
                if let Some(preparing) = self.preparing.as_mut().filter(|_| self.later.is_empty()) {
                    let (planners, rest) = preparing.await?;
                    (self.later, self.preparing) = (planners.into(), rest.map(|it| it.plan()));
                }
                let Some(next) = self.later.pop_front() else { break };
                self.planner = next;
                continue;
            }
            match self.planner.next_round().await? {
                Round::Slices(sources, slices) => {
                    (self.sources, self.slices, self.bands) = (sources, slices.into(), None)
                }
                Round::Bands(bands) => (self.sources, self.bands) = (Arc::new([]), Some(bands)),
            }
            // Only the first round is reported. After it nothing is left of that.
            self.progress = None;
        }
        Ok(())
    }

    async fn next_slice(&mut self) -> Result<Option<Frame>, SegmentError> {
        self.plan().await?;
        while self.has_bands() {
            if let Some(frame) = self.next_of_bands().await? {
                return Ok(Some(frame));
            }
            self.plan().await?;
        }
        let (Planner { engine, query, .. }, lone) =
            (&self.planner, self.slices.len() == 1 && self.running.is_empty());
        // A small slice can still have to decode a large page, so a scan that must be small also runs fewer.
        let is_oversized = self.slices.front().is_some_and(|slice| slice.cost > query.frame_values);
        let most = if is_oversized && self.passes_through { 2 } else { MAX_SLICES_IN_FLIGHT };
        let in_flight = engine.jobs_at_once().min(most).div_ceil(self.sharers);
        // Slices that make few groups hold only their pages, so each thread can have a second one ready.
        let holds_little = self.merger.as_ref().is_some_and(|merger| merger.groups() < FEW_GROUPS);
        let is_wide = engine.env.parallelism() >= in_flight && in_flight == MAX_SLICES_IN_FLIGHT;
        let in_flight =
            if holds_little && is_wide && !self.passes_through { 2 * in_flight } else { in_flight };
        let is_huge = |slice: &Slice| slice.cost > HUGE_SLICES * engine.sizes.slice_cost;
        while self.running.len()
            < if self.slices.front().is_some_and(is_huge) { in_flight.min(2) } else { in_flight }
            && let Some(slice) = self.slices.pop_front()
        {
            let series: usize = slice.parts.iter().map(|(_, series)| series.len()).sum();
            let heavy =
                !lone || slice.cost + series * COLD_SERIES_COST > engine.sizes.slice_cost / INLINE_SHARE;
            let job = Job { query: query.clone(), sources: self.sources.clone(), slice };
            let job = job.run(engine.clone(), heavy);
            self.running.push_back(if lone { job.boxed() } else { engine.env.drive(job).boxed() });
        }
        let Some((frame, rest)) = self.running.next().await.transpose()? else { return Ok(None) };
        self.progress.iter().for_each(Progress::note_slice);
        rest.into_iter().rev().for_each(|slice| self.slices.push_front(slice));
        Ok(Some(frame))
    }
}
