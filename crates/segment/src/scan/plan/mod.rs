//! Deciding what a scan reads. Most scans have one round, which covers their whole time range. One
//! that wants only the newest or oldest of something has several, and stops when it has enough. So does one of
//! more history than it can hold the indexes of.

mod open;

use std::cmp::Reverse;
use std::sync::Arc;

use smallvec::smallvec;
use windlass_scan::{Frame, Output, SortKey, TimeRange};

use self::open::{MAX_INDEX_READS, Path};
use super::MAX_SLICES_IN_FLIGHT;
use super::cost::Costs;
use super::horizon::Horizon;
use super::query::Query;
use super::rollup::Role;
use super::settled::Settled;
use super::slice::{self, Slice};
use super::source::{Origin, Source};
use crate::{Engine, Segment, SegmentError, Snapshot};

/// Choosing among more series than this runs on a compute thread.
const INLINE_SERIES: usize = 4096;
/// The first round for the last values of many groups looks at this many rows.
const GROUPED_HORIZON_ROWS: usize = 4096;
/// A further round costs as much as 256 values for each series in each source. Series that are so
/// short that this many fit in a slice are simply read in full.
const SERIES_PER_SLICE_WITHOUT_ROUNDS: usize = 1024;
/// Each time that the sets which were opened together have nothing, so many times more are opened.
const SEARCH_GROWTH: usize = 4;
/// Each round looks at this many times the rows of the one before.
const HORIZON_GROWTH: usize = 8;
/// Beyond this many rows no guess is made, and the rest of the time range is read.
const MAX_HORIZON_ROWS: usize = 1 << 20;

pub struct Planner {
    pub engine: Engine,
    pub query: Arc<Query>,
    segments: Vec<Segment>,
    memtables: Vec<Snapshot>,
    /// The time that no round has covered.
    unplanned: TimeRange,
    goal: Goal,
    /// Whether rounds go back from the newest time.
    descending: bool,
    /// The rows that the next round is to look at.
    horizon_rows: usize,
}

/// When a scan has enough.
enum Goal {
    Everything,
    Rows { missing: usize },
    Groups(Arc<Settled>),
}

impl Planner {
    pub fn new(
        engine: Engine,
        query: Query,
        time: TimeRange,
        mut segments: Vec<Segment>,
        memtables: Vec<Snapshot>,
    ) -> Self {
        let reads_figures = matches!(query.role, Role::AnswerFromFigures(_));
        segments.retain(|it| {
            it.summary.tables.contains(&query.table) && it.summary.rollup.is_some() == reads_figures
        });
        let (goal, descending, horizon_rows) = match (&query.output, Settled::new(&query.output)) {
            (Output::Top(top), _) if top.key == SortKey::Time => {
                (Goal::Rows { missing: top.limit as usize }, top.descending, top.limit as usize)
            }
            (_, Some((settled, last))) => {
                let rows = if settled.is_grouped() {
                    GROUPED_HORIZON_ROWS.min(engine.sizes.slice_cost / 8)
                } else {
                    1
                };
                (Goal::Groups(Arc::new(settled)), last, rows.max(1))
            }
            _ => (Goal::Everything, false, usize::MAX),
        };
        Self {
            engine,
            query: Arc::new(query),
            segments,
            memtables,
            unplanned: time,
            goal,
            descending,
            horizon_rows,
        }
    }

    /// Whether another round is needed, once all frames of the last have been observed.
    pub fn has_more(&self) -> bool {
        !self.unplanned.is_empty()
            && match &self.goal {
                Goal::Everything => true,
                Goal::Rows { missing } => *missing > 0,
                Goal::Groups(settled) => !settled.is_complete(),
            }
    }

    /// Whether more rounds follow, whatever this one finds.
    pub fn goes_on(&self) -> bool {
        matches!(self.goal, Goal::Everything) && !self.unplanned.is_empty()
    }

    pub fn observe(&mut self, frame: &Frame) {
        match &mut self.goal {
            Goal::Rows { missing } => *missing = missing.saturating_sub(frame.len()),
            Goal::Groups(settled) if !self.unplanned.is_empty() => Arc::make_mut(settled).observe(frame),
            _ => {}
        }
    }

    /// The sources of the next round, in write order, and its slices.
    pub async fn next_round(&mut self) -> Result<(Arc<[Source]>, Vec<Slice>), SegmentError> {
        let (mut sources, time) = if self.horizon_rows <= MAX_HORIZON_ROWS {
            let (sources, horizon) = match &self.goal {
                Goal::Groups(settled) if settled.is_grouped() => self.select_window_and_observe().await?,
                _ => self.select_near().await?,
            };
            (sources, horizon.near())
        } else {
            self.select_window().await?
        };
        sources.retain(|source| source.len() > 0);
        let heavy = sources.iter().map(Source::len).sum::<usize>() > INLINE_SERIES;
        let (query, limit) = (self.query.clone(), self.engine.sizes.slice_cost);
        let threads = self.engine.env.parallelism().min(MAX_SLICES_IN_FLIGHT);
        let cut = move || {
            let slices = slice::cut(&sources, time, Costs::new(&query), limit, threads);
            (sources.into(), slices)
        };
        let round = self.engine.run(heavy, cut).await;
        let rest = Horizon::new(self.unplanned, self.descending, 1).after(time);
        (self.unplanned, self.horizon_rows) = (rest, self.horizon_rows.saturating_mul(HORIZON_GROWTH));
        Ok(round)
    }

    /// Any segment may hold a group that no newer one has, so all of a window are opened.
    async fn select_window_and_observe(&self) -> Result<(Vec<Source>, Horizon), SegmentError> {
        let ((mut sources, time), descending) = (self.select_window().await?, self.descending);
        let mut horizon = Horizon::new(time, descending, self.horizon_rows);
        let heavy = sources.iter().map(Source::len).sum::<usize>().max(self.horizon_rows) > INLINE_SERIES;
        let query = self.query.clone();
        let worth_rounds = self.engine.sizes.slice_cost / SERIES_PER_SLICE_WITHOUT_ROUNDS;
        let observe = move || {
            let costs = Costs::new(&query);
            let each = sources
                .iter()
                .flat_map(|source| (0..source.len()).map(|series| costs.total(source, series, time)));
            let (series, cost) = each.fold((0, 0), |(series, total), cost| (series + 1, total + cost));
            if cost <= series * worth_rounds {
                return (sources, horizon);
            }
            // The most promising first, so that the rest are dismissed by one comparison each.
            match descending {
                true => sources.iter().rev().for_each(|source| horizon.observe(source)),
                false => sources.iter().for_each(|source| horizon.observe(source)),
            }
            sources.iter_mut().for_each(|source| source.narrow(horizon.near()));
            (sources, horizon)
        };
        Ok(self.engine.run(heavy, observe).await)
    }

    /// Opens the most promising segments first, and none that lies beyond the horizon by then.
    async fn select_near(&self) -> Result<(Vec<Source>, Horizon), SegmentError> {
        let mut horizon = Horizon::new(self.unplanned, self.descending, self.horizon_rows);
        let (mut sources, mut at_once) = (Vec::new(), 1);
        for snapshot in &self.memtables {
            let source = self.select(Origin::Memory(snapshot.clone()), horizon.near()).await;
            horizon = self.observe_source(horizon, (smallvec![u32::MAX], source), &mut sources).await;
        }
        let mut unopened = self.unopened(horizon.near());
        loop {
            unopened.retain(|set| set.time.overlaps(horizon.near()));
            if unopened.is_empty() {
                break;
            }
            unopened.sort_by_key(|set| Reverse(horizon.promise(set.time)));
            // Boxed, since a scan that its memtables answer would pay for moving this large future.
            let found = Box::pin(self.open(&mut unopened, at_once, horizon.near())).await?;
            if found.is_empty() {
                at_once = (at_once * SEARCH_GROWTH).min(MAX_INDEX_READS);
            }
            for source in found {
                horizon = self.observe_source(horizon, source, &mut sources).await;
            }
        }
        sources.sort_by(|a, b| a.0.cmp(&b.0));
        Ok((sources.into_iter().map(|source| source.1).collect(), horizon))
    }

    async fn observe_source(
        &self,
        mut horizon: Horizon,
        source: (Path, Source),
        sources: &mut Vec<(Path, Source)>,
    ) -> Horizon {
        let heavy = source.1.len().max(self.horizon_rows) > INLINE_SERIES;
        let observe = move || {
            horizon.observe(&source.1);
            (horizon, source)
        };
        let (horizon, source) = self.engine.run(heavy, observe).await;
        sources.push(source);
        horizon
    }

    async fn select(&self, origin: Origin, time: TimeRange) -> Source {
        let (heavy, query) = (origin.selection_cost(&self.query) > INLINE_SERIES, self.query.clone());
        let settled = if let Goal::Groups(settled) = &self.goal { Some(settled.clone()) } else { None };
        let select = move || {
            let mut source = origin.select(&query, time);
            if let Some(settled) = settled {
                source.remove(settled.tester());
            }
            query.windows.as_ref().inspect(|windows| source.remove(|key| windows.of(key).is_empty()));
            source
        };
        self.engine.run(heavy, select).await
    }
}
