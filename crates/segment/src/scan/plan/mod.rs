//! Deciding what a scan reads. Most scans have one round, which covers their whole time range. One
//! that wants only the newest or oldest of something has several, and stops when it has enough. So does one of
//! more history than it can hold the indexes of.

mod bands;
mod open;
mod totals;

use std::cmp::Reverse;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};
use windlass_scan::{Frame, Output, SortKey, TimeRange};

pub use self::bands::Bands;
use self::bands::Found;
use self::open::{MAX_INDEX_READS, Path};
use super::MAX_SLICES_IN_FLIGHT;
use super::cost::Costs;
use super::horizon::Horizon;
use super::query::Query;
use super::rollup::Role;
use super::settled::Settled;
use super::slice::{self, Slice};
use super::source::{Origin, Source};
use crate::order::Order;
use crate::{Engine, Segment, SegmentError, SegmentFormat, Snapshot};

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
    /// The bytes of indexes past which a round defers the rest.
    pub room: usize,
    segments: Vec<Segment>,
    /// What is in memory, and comes after the segments.
    held: Vec<Origin>,
    /// In a band, the order that all of that has been given.
    order: Option<Order>,
    /// The time that no round has covered.
    unplanned: TimeRange,
    goal: Goal,
    /// Whether rounds go back from the newest time.
    descending: bool,
    /// The rows that the next round is to look at.
    horizon_rows: usize,
}

pub enum Round {
    /// With the sources, in write order.
    Slices(Arc<[Source]>, Vec<Slice>),
    Bands(Box<Bands>),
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
        // That which the rounds are likely to have, and the next flush.
        let order = match segments.last().is_some_and(|newest| newest.summary.format == SegmentFormat::THIRD)
        {
            true => Order::Place(query.places.by()),
            false => Order::Key,
        };
        let held = memtables.into_iter().map(|snapshot| Origin::Memory(snapshot, order)).collect();
        Self::of(engine, Arc::new(query), time, segments, held)
    }

    fn of(
        engine: Engine,
        query: Arc<Query>,
        time: TimeRange,
        segments: Vec<Segment>,
        held: Vec<Origin>,
    ) -> Self {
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
            room: engine.room_for_indexes(),
            engine,
            query,
            segments,
            held,
            order: None,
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

    pub async fn next_round(&mut self) -> Result<Round, SegmentError> {
        let (mut sources, time) = if self.horizon_rows <= MAX_HORIZON_ROWS {
            let (sources, horizon) = match &self.goal {
                Goal::Groups(settled) if settled.is_grouped() => self.select_window_and_observe().await?,
                _ => self.select_near().await?,
            };
            (sources, horizon.near())
        } else {
            self.select_window().await?
        };
        sources.retain(|it| it.len() > 0 && it.deferred().is_none_or(|it| it.entry.time.overlaps(time)));
        let in_memory =
            if let Some(Origin::Memory(_, order)) = self.held.first() { *order } else { Order::Key };
        let order = self.order.or_else(|| prevailing_order(&sources)).unwrap_or(in_memory);
        for found in &mut sources {
            if let Some(it) = found.deferred().filter(|it| it.entry.order != order) {
                let index = Box::pin(self.engine.piece(&it.segment, &it.entry, None)).await?;
                *found = Found::Ready(self.select(Origin::Stored(it.segment.clone(), index), time).await);
            }
        }
        let heavy = sources.iter().map(Found::len).sum::<usize>() > INLINE_SERIES;
        let (query, limit) = (self.query.clone(), self.engine.sizes.slice_cost);
        let threads =
            if self.order.is_some() { 1 } else { self.engine.env.parallelism().min(MAX_SLICES_IN_FLIGHT) };
        let for_bands = sources.iter().any(|it| it.deferred().is_some()).then(|| self.engine.clone());
        let is_sorted = self.order.is_some();
        let cut = move || {
            for found in sources.iter_mut().filter(|_| !is_sorted) {
                if let Found::Ready(source) = found {
                    source.sort(order, in_memory);
                }
            }
            if let Some(engine) = for_bands {
                return Round::Bands(Box::new(Bands::new(engine, query, sources, order, time)));
            }
            let ready = |found| if let Found::Ready(source) = found { Some(source) } else { None };
            let sources: Arc<[_]> = sources.into_iter().filter_map(ready).collect();
            let slices = slice::cut((&sources, order), time, Costs::new(&query), limit, threads);
            Round::Slices(sources, slices)
        };
        let round = self.engine.run(heavy, cut).await;
        let rest = Horizon::new(self.unplanned, self.descending, 1).after(time);
        (self.unplanned, self.horizon_rows) = (rest, self.horizon_rows.saturating_mul(HORIZON_GROWTH));
        Ok(round)
    }

    /// Any segment may hold a group that no newer one has, so all of a window are opened.
    async fn select_window_and_observe(&self) -> Result<(Vec<Found>, Horizon), SegmentError> {
        let ((mut sources, time), descending) = (self.select_window().await?, self.descending);
        let mut horizon = Horizon::new(time, descending, self.horizon_rows);
        // Each band finds its own.
        if sources.iter().any(|it| it.deferred().is_some()) {
            return Ok((sources, horizon));
        }
        let heavy = sources.iter().map(Found::len).sum::<usize>().max(self.horizon_rows) > INLINE_SERIES;
        let query = self.query.clone();
        let worth_rounds = self.engine.sizes.slice_cost / SERIES_PER_SLICE_WITHOUT_ROUNDS;
        let observe = move || {
            let costs = Costs::new(&query);
            let each = sources
                .iter()
                .filter_map(Found::ready)
                .flat_map(|source| (0..source.len()).map(|series| costs.total(source, series, time)));
            let (series, cost) = each.fold((0, 0), |(series, total), cost| (series + 1, total + cost));
            if cost <= series * worth_rounds {
                return (sources, horizon);
            }
            // The most promising first, so that the rest are dismissed by one comparison each.
            match descending {
                true => {
                    sources.iter().rev().filter_map(Found::ready).for_each(|source| horizon.observe(source))
                }
                false => sources.iter().filter_map(Found::ready).for_each(|source| horizon.observe(source)),
            }
            for found in &mut sources {
                if let Found::Ready(source) = found {
                    source.narrow(horizon.near());
                }
            }
            (sources, horizon)
        };
        Ok(self.engine.run(heavy, observe).await)
    }

    /// Opens the most promising segments first, and none that lies beyond the horizon by then.
    async fn select_near(&self) -> Result<(Vec<Found>, Horizon), SegmentError> {
        let mut horizon = Horizon::new(self.unplanned, self.descending, self.horizon_rows);
        let (mut sources, mut at_once, mut room) = (Vec::new(), 1, self.room);
        for origin in &self.held {
            let source = Found::Ready(self.select(origin.clone(), horizon.near()).await);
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
            let found = Box::pin(self.open(&mut unopened, at_once, horizon.near(), &mut room)).await?;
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
        source: (Path, Found),
        sources: &mut Vec<(Path, Found)>,
    ) -> Horizon {
        let heavy = source.1.ready().map_or(0, Source::len).max(self.horizon_rows) > INLINE_SERIES;
        let (descending, rows) = (self.descending, self.horizon_rows);
        let observe = move || {
            match &source.1 {
                Found::Ready(source) => horizon.observe(source),
                // Each of its series has a row by the end that comes last. Its bands then look more closely.
                Found::Deferred(it) => {
                    let time = it.entry.time.intersect(horizon.near());
                    (0..source.1.len().min(rows))
                        .all(|_| horizon.offer(if descending { time.min } else { time.max }));
                }
            }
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

/// That of most of the deferred series, or else of most of the stored ones. Sources in any other are read out of order.
fn prevailing_order(sources: &[Found]) -> Option<Order> {
    let mut totals = SmallVec::<[(bool, usize, Order); 2]>::new();
    for found in sources {
        let (is_deferred, order) = match found {
            Found::Deferred(deferred) => (true, deferred.entry.order),
            Found::Ready(Source::Stored { index, .. }) => (false, index.order),
            Found::Ready(Source::Memory { .. }) => continue,
        };
        match totals.iter_mut().find(|total| (total.0, total.2) == (is_deferred, order)) {
            Some(total) => total.1 += found.len(),
            None => totals.push((is_deferred, found.len(), order)),
        }
    }
    totals.into_iter().max().map(|total| total.2)
}
