//! Running one slice: each series in order, from all the sources that have it.

use std::cmp::Ordering;
use std::ops::Range;

use windlass_base::DecodeError;
use windlass_scan::{Frame, Output, TimeRange};

use super::aggregate::AggregateSink;
use super::filter;
use super::pages::Pages;
use super::query::Query;
use super::rollup::{FiguresSink, Role, StaleSink, TallySink};
use super::rows::{RowsSink, TopSink};
use super::slice::Slice;
use super::source::Source;
use super::view::{Place, StoredChunk, View};
use crate::SegmentError;
use crate::memtable::{BlockView, Series};
use crate::timeline::{Piece, for_each_by_time, for_each_stretch};

/// What makes a frame of the rows that pass.
pub trait Sink {
    /// Called before anything of a new series is offered.
    fn start_series(&mut self) {}

    /// Offers a chunk that overlaps no other piece. True if its index entry and statistics were
    /// enough to deal with it. `whole` says that each of its rows is known to pass.
    fn take_summary(
        &mut self,
        _view: &mut View<'_>,
        _chunk: StoredChunk,
        _whole: bool,
    ) -> Result<bool, DecodeError> {
        Ok(false)
    }

    /// Takes the rows in view, of which there is at least one.
    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError>;

    /// The time of the current series' first row that it had no room for. It takes no later ones either.
    fn full_at(&self) -> Option<i64> {
        None
    }

    fn finish(self) -> Frame;
}

/// A slice's frame, and what is left of the slice if that was full.
pub type Walked = (Frame, Vec<Slice>);

/// `pages` has an entry for each of the slice's segments. Gives `None` if they need more other fields.
pub fn run(
    query: &Query,
    sources: &[Source],
    slice: &Slice,
    pages: Vec<Pages>,
    row_bytes: usize,
) -> Result<Option<Walked>, SegmentError> {
    let parts = slice.parts.iter().map(|(source, series)| (&sources[*source], series.clone())).collect();
    let walk = Walk {
        view: View::new(query, pages, row_bytes),
        slice,
        time: slice.time,
        parts,
        pieces: Vec::new(),
        waiting: Vec::new(),
    };
    match &query.role {
        Role::Answer => {}
        Role::AnswerFromFigures(figures) => return walk.run(FiguresSink::new(query, figures)),
        Role::FindStale { rules, time, found } => return walk.run(StaleSink::new(rules, *time, found)),
        Role::Tally { rules, out } => return walk.run(TallySink::new(query, rules, out)),
    }
    match &query.output {
        Output::Top(top) if top.limit as usize * top.columns.len() <= query.frame_values => {
            walk.run(TopSink::new(query, top))
        }
        // Any rows that hold the first ones will do as candidates.
        Output::Top(_) | Output::Rows(_) => walk.run(RowsSink::for_slice(query, slice.cost)),
        Output::Aggregate { group_by, bucket, aggregates } => {
            walk.run(AggregateSink::new(group_by, *bucket, aggregates))
        }
    }
}

struct Walk<'a> {
    view: View<'a>,
    slice: &'a Slice,
    time: TimeRange,
    /// Each source, segments first, and its series that are still to be read.
    parts: Vec<(&'a Source, Range<usize>)>,
    pieces: Vec<Piece<Place>>,
    waiting: Vec<Piece<Place>>,
}

impl<'a> Walk<'a> {
    fn run(mut self, mut sink: impl Sink) -> Result<Option<Walked>, SegmentError> {
        let mut holders = Vec::new();
        while let Some(key) = self.least_key(&mut holders) {
            if self.view.query.tags.accepts(key) {
                self.view.key = key;
                if !self.gather(&holders)? {
                    return Ok(None);
                }
                sink.start_series();
                self.offer(&mut sink)?;
                if self.view.has_too_large_row {
                    return Err(SegmentError::RowTooLarge(self.view.row_bytes));
                }
                if let Some(time) = sink.full_at() {
                    return Ok(Some((sink.finish(), self.rest(&holders, time))));
                }
            }
            holders.iter().for_each(|&part| self.parts[part].1.start += 1);
        }
        Ok(Some((sink.finish(), Vec::new())))
    }

    /// The series that `holders` are at from `min` on, and all the later series.
    fn rest(&self, holders: &[usize], min: i64) -> Vec<Slice> {
        let (mut current, mut later) = (Vec::new(), Vec::new());
        for (part, (&(source, _), (_, left))) in self.slice.parts.iter().zip(&self.parts).enumerate() {
            let next = left.start + usize::from(holders.contains(&part));
            current.extend((next > left.start).then_some((source, left.start..next)));
            later.extend((next < left.end).then_some((source, next..left.end)));
        }
        let slices = [(current, TimeRange { min, ..self.time }), (later, self.time)].into_iter();
        let slices = slices.filter(|(parts, _)| !parts.is_empty());
        slices.map(|(parts, time)| Slice { parts, time, ..*self.slice }).collect()
    }

    /// The next series. Sets `holders` to the parts that have it.
    fn least_key(&self, holders: &mut Vec<usize>) -> Option<&'a [u8]> {
        let mut least = None;
        for (part, &(source, ref series)) in
            self.parts.iter().enumerate().filter(|(_, part)| !part.1.is_empty())
        {
            let key = source.rank(series.start, self.slice.order);
            match least.map_or(Ordering::Less, |least| key.cmp(&least)) {
                Ordering::Less => {
                    least = Some(key);
                    holders.clear();
                }
                Ordering::Equal => {}
                Ordering::Greater => continue,
            }
            holders.push(part);
        }
        least.map(|rank| rank.1)
    }

    /// Lists the pieces of the next series. False if the pages need more other fields.
    fn gather(&mut self, holders: &[usize]) -> Result<bool, DecodeError> {
        let View { query, pages, blocks, key, .. } = &mut self.view;
        let mut holes = query.erasures.holes(key);
        query.windows_of(key).inspect(|windows| holes.keep_only(windows));
        self.pieces.clear();
        blocks.clear();
        for &part in holders {
            let (segment, index, series) = match &self.parts[part] {
                (Source::Stored { segment, index, series }, next) => (segment, index, series[next.start]),
                &(Source::Memory { snapshot, series }, ref next) => {
                    prefetch(query, &series[next.clone()]);
                    blocks.extend(
                        snapshot.blocks(&series[next.start]).filter(|it| it.time.overlaps(self.time)),
                    );
                    continue;
                }
            };
            for (position, chunk) in query.chunks_in(index, series as usize, self.time) {
                let slot = pages[part].slot_of(position);
                let doubtful = pages[part].is_doubtful(slot, position)?;
                if doubtful && !pages[part].has_all_other_fields() {
                    return Ok(false);
                }
                let place =
                    Place::Stored(StoredChunk { part: part as u32, chunk: position as u32, slot, doubtful });
                holes.for_each_remnant(segment.summary.stamp, chunk.time.intersect(self.time), |time| {
                    self.pieces.push(Piece { time, weight: chunk.weight, place });
                });
            }
        }
        BlockView::sort(blocks);
        for (block, position) in blocks.iter().zip(0..) {
            block.for_each_remnant((&query.erasures, &holes), self.time, |time| {
                self.pieces.push(Piece { time, weight: block.weight(), place: Place::Memory(position) });
            });
        }
        Ok(true)
    }

    fn offer(&mut self, sink: &mut impl Sink) -> Result<(), DecodeError> {
        let Self { view, pieces, waiting, .. } = self;
        let filters = &view.query.filters;
        for_each_by_time(pieces, |piece, alone| {
            if let Place::Stored(chunk) = piece.place
                && alone
            {
                let passes = filter::by_statistics(view, chunk, filters)?;
                let whole = passes == Some(true) && !chunk.doubtful && piece.time == view.chunk(chunk).time;
                if passes == Some(false) || sink.take_summary(view, chunk, whole)? {
                    return Ok(());
                }
            }
            waiting.push(piece);
            Ok(())
        })?;
        for_each_stretch(waiting, |stretch, pieces| {
            view.show(stretch, pieces)?;
            filter::apply(view)?;
            if view.times().is_empty() { Ok(()) } else { sink.take(view) }
        })
    }
}

/// One series of a memtable lies far from the next, and three pointers deep. So each pointer is followed a
/// little after the one before it was, and all of them before the series is reached.
#[inline]
fn prefetch(query: &Query, coming: &[Series]) {
    const MAX_COLUMNS: usize = 4;
    coming.get(6).inspect(|series| series.prefetch_head());
    coming.get(4).inspect(|series| series.prefetch_start());
    match coming.get(2) {
        Some(series) if query.columns.len() > MAX_COLUMNS => series.prefetch(),
        Some(series) => query.columns.iter().for_each(|column| series.prefetch_column(column.id)),
        None => {}
    }
}
