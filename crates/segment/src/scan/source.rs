//! The series of one segment or memtable that a scan has to look at.

use std::ops::RangeInclusive;
use std::sync::Arc;

use windlass_batch::Places;
use windlass_scan::TimeRange;

use super::query::Query;
use crate::format::{Chunk, TableIndex};
use crate::memtable::{self, Series};
use crate::order::{Order, Rank};
use crate::{Segment, Snapshot};

/// Picking a series of a memtable is a cache miss, and takes as long as picking this many of an index.
const MEMORY_SERIES_COST: usize = 8;
/// Letting go of one is a cache miss too, so this many take about a millisecond.
const FREED_INLINE_SERIES: usize = 32 << 10;

/// Where a table's rows may be.
#[derive(Clone)]
pub enum Origin {
    Stored(Segment, Arc<TableIndex>),
    Memory(Snapshot, Order),
    /// Series that were chosen before, for this time.
    Selected(Arc<Source>, TimeRange),
}

/// Series in the order of their origin, until [`Source::sort`] gives them their round's. The tag filter has passed most, but is
/// checked again as each is read.
#[derive(Clone)]
pub enum Source {
    Stored { segment: Segment, index: Arc<TableIndex>, series: Vec<u32> },
    Memory { snapshot: Snapshot, series: Vec<Series> },
}

impl Drop for Source {
    fn drop(&mut self) {
        if let Self::Memory { series, .. } = self
            && series.len() > FREED_INLINE_SERIES
        {
            windlass_base::drop_aside(std::mem::take(series));
        }
    }
}

impl Origin {
    /// About how many series [`Self::select`] will look at.
    pub fn selection_cost(&self, query: &Query) -> usize {
        match self {
            Self::Stored(_, index) => index.lookup_cost(&query.tags.probes),
            Self::Memory(snapshot, _) => {
                snapshot.series_count(query.table, &query.tags.probes) * MEMORY_SERIES_COST
            }
            Self::Selected(source, _) => source.len(),
        }
    }

    pub fn select(self, query: &Query, time: TimeRange) -> Source {
        match self {
            Self::Stored(segment, index) => {
                let candidates = index.candidates(&query.tags.probes);
                Source::stored(segment, index, candidates, query, time)
            }
            Self::Selected(source, chosen_for) => {
                let mut source = Arc::unwrap_or_clone(source);
                if time != chosen_for {
                    source.narrow(time);
                }
                source
            }
            Self::Memory(snapshot, order) => {
                let series = snapshot.series(query.table, &query.tags.probes, order, |it| {
                    it.time().overlaps(time)
                        && query.places.contains_hashed(it.key(), it.hash())
                        && query.tags.accepts(it.key())
                });
                Source::Memory { snapshot, series }
            }
        }
    }
}

/// The chunks of a series that reach into `time`, with their positions.
#[inline]
pub fn chunks_in(
    index: &TableIndex,
    series: usize,
    time: TimeRange,
) -> impl Iterator<Item = (usize, &Chunk)> {
    let positions = index.chunks_of(series);
    positions.clone().zip(&index.chunks[positions]).filter(move |(_, chunk)| chunk.time.overlaps(time))
}

impl Source {
    /// The series of `index` that a scan reads, out of the `candidates` or else all.
    pub fn stored(
        segment: Segment,
        index: Arc<TableIndex>,
        candidates: Option<Vec<u32>>,
        query: &Query,
        time: TimeRange,
    ) -> Self {
        let filtered = candidates.is_some() && query.tags.is_one_lookup();
        let mut series = candidates.unwrap_or_else(|| (0..index.series_count() as u32).collect());
        let holds = |places: &Places, series: u32| {
            places.contains_hashed(index.key(series as usize), index.hash(series as usize))
        };
        if !query.places.is_all() {
            series.retain(|&series| holds(&query.places, series));
        }
        if let Some(visible) = &segment.visible {
            let places = visible(query.table);
            series.retain(|&series| places.as_ref().is_some_and(|it| holds(it, series)));
        }
        if !time.covers(index.time) {
            series.retain(|&series| chunks_in(&index, series as usize, time).next().is_some());
        }
        if !filtered && !query.tags.accepts_all() {
            series.retain(|&series| query.tags.accepts(index.key(series as usize)));
        }
        Self::Stored { segment, index, series }
    }

    /// Call this once. A memtable's series were picked `in_memory_order`.
    pub fn sort(&mut self, order: Order, in_memory_order: Order) {
        match self {
            Self::Stored { index, series, .. } if index.order != order => {
                series.sort_by_cached_key(|&series| {
                    let key = index.key(series as usize);
                    (order.place(key, index.hash(series as usize)), key)
                })
            }
            Self::Memory { series, .. } if order != in_memory_order => memtable::sort(series, order),
            _ => {}
        }
    }

    #[inline]
    pub fn rank(&self, position: usize, order: Order) -> Rank<'_> {
        let hash = match self {
            Self::Stored { index, series, .. } if index.order == order => {
                return index.rank(series[position] as usize);
            }
            Self::Stored { index, series, .. } => index.hash(series[position] as usize),
            Self::Memory { series, .. } => series[position].hash(),
        };
        (order.place(self.key(position), hash), self.key(position))
    }

    /// The position of the first series from `start` on that does not `come_before`.
    pub fn first_past(
        &self,
        mut start: usize,
        order: Order,
        comes_before: impl Fn(Rank<'_>) -> bool,
    ) -> usize {
        let mut end = self.len();
        while start < end {
            let middle = start.midpoint(end);
            if comes_before(self.rank(middle, order)) { start = middle + 1 } else { end = middle }
        }
        start
    }

    /// Its series in a run of the order that it has.
    pub fn within(&self, order: Order, run: &RangeInclusive<u64>) -> Self {
        let start = self.first_past(0, order, |rank| rank.0 < *run.start());
        let kept = start..self.first_past(start, order, |rank| rank.0 <= *run.end());
        match self {
            Self::Stored { segment, index, series } => {
                Self::Stored { segment: segment.clone(), index: index.clone(), series: series[kept].to_vec() }
            }
            Self::Memory { snapshot, series } => {
                Self::Memory { snapshot: snapshot.clone(), series: series[kept].to_vec() }
            }
        }
    }

    /// Leaves out the series that have nothing in `time`.
    pub fn narrow(&mut self, time: TimeRange) {
        match self {
            Self::Stored { index, series, .. } => {
                series.retain(|&series| chunks_in(index, series as usize, time).next().is_some())
            }
            Self::Memory { series, .. } => series.retain(|series| series.time().overlaps(time)),
        }
    }

    /// Leaves out the series whose keys are `unwanted`.
    pub fn remove(&mut self, mut unwanted: impl FnMut(&[u8]) -> bool) {
        match self {
            Self::Stored { index, series, .. } => {
                series.retain(|&series| !unwanted(index.key(series as usize)))
            }
            Self::Memory { series, .. } => series.retain(|series| !unwanted(series.key())),
        }
    }

    /// The number of series.
    pub fn len(&self) -> usize {
        match self {
            Self::Stored { series, .. } => series.len(),
            Self::Memory { series, .. } => series.len(),
        }
    }

    #[inline]
    pub fn key(&self, position: usize) -> &[u8] {
        match self {
            Self::Stored { index, series, .. } => index.key(series[position] as usize),
            Self::Memory { series, .. } => series[position].key(),
        }
    }
}
