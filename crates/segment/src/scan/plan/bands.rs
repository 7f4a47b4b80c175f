//! Rounds with more series than a scan can hold the keys of.
//!
//! The indexes of a crowded set are *deferred*: the round notes which pieces it needs, and decodes none. It is then cut
//! into *bands* of places. Each band decodes its own pieces, runs as a scan of its own, and lets go of them. All writes of
//! a series have one place, so they meet in one band.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use windlass_scan::{Frame, TimeRange};

use super::{Planner, totals};
use crate::lookup::Deferred;
use crate::order::Order;
use crate::scan::query::Query;
use crate::scan::source::{Origin, Source};
use crate::{Engine, SegmentError};

/// A band has a series for this many values of a slice, which takes about 4 MiB.
const COST_PER_SERIES: usize = 8;
/// A piece with few series may have long keys. So it counts as a series at least for this many of its bytes.
const PIECE_BYTES_PER_SERIES: usize = 32;
/// Each set has a piece that two bands decode. So a band has at least this many pieces for each set.
const PIECES_PER_SET: usize = 4;

/// What a round has found in one segment or memtable.
#[expect(clippy::large_enum_variant, reason = "nearly all are ready")]
pub enum Found {
    Ready(Source),
    Deferred(Box<Deferred>),
}

impl Found {
    pub fn ready(&self) -> Option<&Source> {
        if let Self::Ready(source) = self { Some(source) } else { None }
    }

    pub fn deferred(&self) -> Option<&Deferred> {
        if let Self::Deferred(deferred) = self { Some(deferred) } else { None }
    }

    /// The number of series, or more.
    pub fn len(&self) -> usize {
        match self {
            Self::Ready(source) => source.len(),
            Self::Deferred(deferred) => deferred.starts().map(|piece| piece.1).sum(),
        }
    }
}

/// The bands of a round that have not begun.
pub struct Bands {
    /// The result of the segments that need not be read.
    pub from_totals: Option<Frame>,
    engine: Engine,
    query: Arc<Query>,
    /// In write order.
    found: Arc<[Found]>,
    order: Order,
    time: TimeRange,
    /// The first place of each, the last band's first.
    starts: Vec<u64>,
}

impl Bands {
    /// All that is `found` is in `order`.
    pub fn new(
        engine: Engine,
        query: Arc<Query>,
        mut found: Vec<Found>,
        order: Order,
        time: TimeRange,
    ) -> Self {
        let from_totals = totals::take(&mut found, &query, time);
        let mut marks = Vec::new();
        for deferred in found.iter().filter_map(Found::deferred) {
            let last = deferred.pieces.len() - 1;
            marks.extend(
                deferred
                    .starts()
                    .enumerate()
                    .map(|(at, (place, series))| (place, series, at == 0, at == last)),
            );
        }
        marks.sort_unstable();
        let (mut starts, mut series, mut pieces, mut sets) = (vec![0], 0, 0, 0);
        for (place, count, is_first, is_last) in marks {
            let is_full =
                series * COST_PER_SERIES >= engine.sizes.slice_cost && pieces >= sets * PIECES_PER_SET;
            if is_full && starts.last() != Some(&place) {
                starts.push(place);
                (series, pieces) = (0, 0);
            }
            (series, pieces) =
                (series + count.max(engine.sizes.piece_bytes / PIECE_BYTES_PER_SERIES), pieces + 1);
            sets = sets + usize::from(is_first) - usize::from(is_last);
        }
        starts.reverse();
        engine
            .env
            .metrics()
            .counter("scan_bands", "Bands in which scans of very many series ran")
            .inc_by(starts.len() as u64);
        Self { from_totals, engine, query, found: found.into(), order, time, starts }
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// What plans the next band.
    pub fn next(&mut self) -> Option<impl Future<Output = Result<Planner, SegmentError>> + use<>> {
        let run = self.starts.pop()?..=self.starts.last().map_or(u64::MAX, |next| next - 1);
        let (engine, query, found) = (self.engine.clone(), self.query.clone(), self.found.clone());
        let (order, time) = (self.order, self.time);
        Some(async move {
            let reads = found.iter().filter_map(Found::deferred).filter(|it| !it.pieces_in(&run).is_empty());
            let pieces = try_join_all(Vec::from_iter(reads.map(|deferred| deferred.read(&run)))).await?;
            let shared = query.clone();
            let held = engine.run(true, move || select(&found, pieces, &shared, (order, &run), time)).await?;
            Ok(Planner { order: Some(order), ..Planner::of(engine, query, time, Vec::new(), held) })
        })
    }
}

/// `pieces` has an entry for each deferred index that has any in `run`.
fn select(
    found: &[Found],
    pieces: Vec<Vec<(Range<u32>, Bytes)>>,
    query: &Query,
    (order, run): (Order, &RangeInclusive<u64>),
    time: TimeRange,
) -> Result<Vec<Origin>, SegmentError> {
    let (mut pieces, mut held) = (pieces.into_iter(), Vec::new());
    for found in found {
        let source = match found {
            Found::Ready(source) => source.within(order, run),
            Found::Deferred(deferred) if deferred.pieces_in(run).is_empty() => continue,
            Found::Deferred(deferred) => {
                let index = deferred.decode(&pieces.next().expect("they were read"))?;
                Source::stored(deferred.segment.clone(), index.into(), None, query, time).within(order, run)
            }
        };
        held.extend((source.len() > 0).then(|| Origin::Selected(source.into(), time)));
    }
    Ok(held)
}
