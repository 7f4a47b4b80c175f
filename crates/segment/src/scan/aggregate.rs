//! The sink that aggregates: it reduces each bucket's rows to one state and hands that to [`Groups`].

use std::borrow::Cow;
use std::ops::Range;

use windlass_base::{ColumnId, ColumnKind, DecodeError};
use windlass_scan::{
    Aggregate, Column, Datum, Frame, Function, Groups, Measure, Moments, Slot, Stretch, TagGroup, TimeBucket,
    TimeRange, as_float,
};

use super::keyed::Keyed;
use super::rollup::window_at;
use super::view::{StoredChunk, View, in_common};
use super::walk::Sink;
use crate::cells::Cells;
use crate::codec::run::{self, Statistics};
use crate::cpu::vectorised;
use crate::tags::tag;

pub struct AggregateSink<'a> {
    group_by: &'a [ColumnId],
    bucket: Option<TimeBucket>,
    aggregates: &'a [Aggregate],
    groups: Groups,
    /// If some aggregates are keys.
    keyed: Option<Keyed<'a>>,
    /// Of the current series, once it is known to have rows.
    tag_group: Option<TagGroup>,
    /// The rows in view, by bucket.
    spans: Vec<(Slot, Range<usize>)>,
    /// What `spans` were found for.
    spans_group: Option<TagGroup>,
    spans_times: Vec<i64>,
    /// A chunk's state for each aggregate.
    glanced: Vec<Option<u64>>,
    /// How many have begun.
    series: u64,
}

impl<'a> AggregateSink<'a> {
    pub fn new(group_by: &'a [ColumnId], bucket: Option<TimeBucket>, aggregates: &'a [Aggregate]) -> Self {
        let groups = Groups::new(group_by.len(), aggregates);
        Self {
            group_by,
            bucket,
            aggregates,
            groups,
            keyed: aggregates
                .iter()
                .any(|it| matches!(it, Aggregate::Key(_)))
                .then(|| Keyed::new(aggregates)),
            tag_group: None,
            spans: Vec::new(),
            spans_group: None,
            spans_times: Vec::new(),
            glanced: Vec::new(),
            series: 0,
        }
    }

    #[inline]
    fn bucket_of(&self, time: i64) -> TimeRange {
        self.bucket.map_or(TimeRange::ALL, |bucket| bucket.containing(time))
    }

    #[inline]
    fn tag_group(&mut self, key: &[u8]) -> TagGroup {
        let tags = || self.groups.tag_group(self.group_by.iter().map(|&column| tag(key, column)));
        *self.tag_group.get_or_insert_with(tags)
    }

    #[inline]
    fn slot(&mut self, group: TagGroup, bucket: TimeRange) -> Slot {
        self.groups.slot(group, if self.bucket.is_some() { bucket.min } else { 0 })
    }

    pub fn find_spans(&mut self, view: &View<'_>) {
        let (times, group, mut start) = (view.times(), self.tag_group(view.key), 0);
        // Devices tend to sample in step, and then one's spans serve the next.
        if self.spans_group == Some(group) && self.spans_times == times {
            return;
        }
        self.spans_group = Some(group);
        times.clone_into(&mut self.spans_times);
        self.spans.clear();
        while let Some(&time) = times.get(start) {
            let bucket = self.bucket_of(time);
            let rows = match times[times.len() - 1] <= bucket.max {
                true => times.len() - start,
                false => times[start..].iter().take_while(|&&time| time <= bucket.max).count(),
            };
            let slot = self.slot(group, bucket);
            self.spans.push((slot, start..start + rows));
            start += rows;
        }
    }

    /// Updates one aggregate in every span, with the state that `reduce` makes of the span's rows
    /// and of the positions of their values in `cells`.
    #[inline]
    fn update<'c>(
        &mut self,
        index: usize,
        cells: &Cells,
        reduce: impl Fn(Range<usize>, Range<usize>) -> (Datum<'c>, i64),
    ) {
        for (slot, rows, values) in with_values(&self.spans, &cells.rows) {
            let (value, time) = reduce(rows, values);
            self.groups.update(slot, index, value, time);
        }
    }

    /// As [`Self::update`] for counts and sums, which averages make by far the most common.
    #[inline]
    fn add(&mut self, index: usize, cells: &Cells, reduce: impl Fn(&[u64]) -> u64) {
        let spans = with_values(&self.spans, &cells.rows).filter(|(_, _, values)| !values.is_empty());
        self.groups.add(index, spans.map(|(slot, _, values)| (slot, reduce(&cells.words[values]))));
    }

    /// Calls `visit` with the slot and the position of each of the values in `rows`.
    pub fn for_each_value(&mut self, rows: &[u32], mut visit: impl FnMut(&mut Groups, Slot, usize)) {
        for (slot, _, values) in with_values(&self.spans, rows) {
            values.for_each(|at| visit(&mut self.groups, slot, at));
        }
    }

    pub fn groups(&mut self) -> &mut Groups {
        &mut self.groups
    }

    /// Gives the trail of a time of the current series, of which another scan reads what is within some windows, or
    /// what is between them. See [`Groups::add_stretch`].
    pub fn trails(&self) -> impl Fn(&[TimeRange], i64) -> u64 + use<> {
        let series = self.series;
        move |windows, time| series << u32::BITS | window_at(windows, time) as u64
    }

    fn take_course(&mut self, index: usize, by_point: bool, view: &View<'_>, column: usize) {
        let (cells, windows) = (view.cells(column), view.query.windows_of(view.key).unwrap_or_default());
        let point =
            |at: usize| (view.times()[cells.rows[at] as usize], as_float(cells.kind, cells.words[at]));
        let trail = self.trails();
        if by_point || windows.len() > 1 {
            return self.for_each_value(&cells.rows, |groups, slot, at| {
                let (time, value) = point(at);
                groups.add_stretch(
                    slot,
                    index,
                    Stretch::of_point(time, value),
                    (!by_point).then(|| trail(windows, time)),
                );
            });
        }
        for (slot, _, values) in with_values(&self.spans, &cells.rows) {
            if let Some(stretch) = Stretch::of_points(values.map(point)) {
                self.groups.add_stretch(slot, index, stretch, Some(trail(&[], 0)));
            }
        }
    }

    /// No rollup has these, so the scan reads all of a series.
    fn take_pieces(&mut self, index: usize, measure: Measure, view: &View<'_>, column: usize) {
        let (cells, all) = (view.cells(column), view.times());
        let times: Cow<[_]> = match cells.rows.len() == all.len() {
            true => all.into(),
            false => cells.rows.iter().map(|&row| all[row as usize]).collect(),
        };
        let floats: Cow<[_]> = match cells.kind {
            ColumnKind::Float => cells.words[..].into(),
            kind => cells.words.iter().map(|&word| as_float(kind, word).to_bits()).collect(),
        };
        for (slot, _, values) in with_values(&self.spans, &cells.rows) {
            if let Some(piece) = measure.of_words(&times[values.clone()], &floats[values]) {
                self.groups.add_piece(slot, index, piece, Some(self.series));
            }
        }
    }

    /// Takes a chunk unread, if it lies in one bucket and `state_of` has a state for each aggregate.
    #[inline]
    pub fn take_chunk(
        &mut self,
        view: &mut View<'_>,
        at: StoredChunk,
        state_of: impl Fn(&mut View<'_>, usize) -> Result<Option<Option<u64>>, DecodeError>,
    ) -> Result<bool, DecodeError> {
        let time = view.chunk(at).time;
        let bucket = self.bucket_of(time.min);
        if time.max > bucket.max {
            return Ok(false);
        }
        self.glanced.clear();
        for index in 0..self.aggregates.len() {
            let Some(state) = state_of(view, index)? else { return Ok(false) };
            self.glanced.push(state);
        }
        let group = self.tag_group(view.key);
        let slot = self.slot(group, bucket);
        for (index, state) in self.glanced.iter().enumerate() {
            self.groups.update(slot, index, state.map_or(Datum::Null, Datum::Word), 0);
        }
        Ok(true)
    }

    /// Aggregates `cells` in each span. `times` has an entry for each row.
    pub fn take_column(&mut self, index: usize, function: Function, cells: &Cells, times: &[i64]) {
        let plain = |word: Option<u64>| (word.map_or(Datum::Null, Datum::Word), 0);
        let words = |values: Range<usize>| Some(&cells.words[values]).filter(|words| !words.is_empty());
        let timed = |value: Option<usize>| {
            value.map_or((Datum::Null, 0), |at| (cells.datum(at), times[cells.rows[at] as usize]))
        };
        let of_row = |row: usize| (cells.at_row(row as u32), times[row]);
        let order = |&a: &usize, &b: &usize| cells.datum(a).compare(cells.datum(b), cells.kind);
        match function {
            Function::Count => self.add(index, cells, |words| words.len() as u64),
            Function::Sum | Function::FloatSum if cells.kind == ColumnKind::Float => {
                self.add(index, cells, |words| run::sum(ColumnKind::Float, words));
            }
            Function::Sum => self.add(index, cells, |words| run::sum(ColumnKind::Integer, words)),
            Function::FloatSum => self.add(index, cells, |words| float_sum(cells.kind, words)),
            Function::Min | Function::Max if !cells.is_text() => {
                let end = |(least, greatest)| if function == Function::Min { least } else { greatest };
                self.update(index, cells, |_, values| {
                    plain(words(values).map(|words| end(run::bounds(cells.kind, words))))
                });
            }
            // Of equal values, `min_by` gives the first and so the earliest.
            Function::Min | Function::MinAt => {
                self.update(index, cells, |_, values| timed(values.min_by(order)))
            }
            Function::Max | Function::MaxAt => {
                self.update(index, cells, |_, values| timed(values.min_by(|a, b| order(b, a))))
            }
            Function::First => self.update(index, cells, |_, mut values| timed(values.next())),
            Function::Last => self.update(index, cells, |_, mut values| timed(values.next_back())),
            Function::FirstRow => self.update(index, cells, |rows, _| of_row(rows.start)),
            Function::LastRow => self.update(index, cells, |rows, _| of_row(rows.end - 1)),
        }
    }
}

impl Sink for AggregateSink<'_> {
    fn start_series(&mut self) {
        self.series += 1;
        self.tag_group.take_if(|_| !self.group_by.is_empty());
    }

    fn take_summary(
        &mut self,
        view: &mut View<'_>,
        at: StoredChunk,
        whole: bool,
    ) -> Result<bool, DecodeError> {
        let aggregates = self.aggregates;
        let state_of = |view: &mut View<'_>, index: usize| {
            let chunk = view.chunk(at);
            Ok(match (aggregates[index], view.query.inputs[index]) {
                (Aggregate::Of(function, column), Some(input)) => view
                    .statistics(at, input)?
                    .and_then(|statistics| from_statistics(function, column, statistics)),
                (Aggregate::CountRows, _) => Some(Some(chunk.rows.into())),
                (Aggregate::MinTime, _) => Some(Some(chunk.time.min as u64)),
                (Aggregate::MaxTime, _) => Some(Some(chunk.time.max as u64)),
                _ => None,
            })
        };
        Ok(whole && self.keyed.is_none() && self.take_chunk(view, at, state_of)?)
    }

    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        self.find_spans(view);
        if let Some(keyed) = &mut self.keyed {
            return keyed.take(&mut self.groups, &self.spans, view);
        }
        for (index, (aggregate, input)) in self.aggregates.iter().zip(&view.query.inputs).enumerate() {
            if let (Aggregate::Of(function, _), Some(column)) = (*aggregate, *input) {
                view.load(column)?;
                self.take_column(index, function, view.cells(column), view.times());
                continue;
            }
            if let (Aggregate::Course { by_point, .. }, Some(column)) = (*aggregate, *input) {
                view.load(column)?;
                self.take_course(index, by_point, view, column);
                continue;
            }
            if let (Aggregate::Distinct(_) | Aggregate::Sketch(_), Some(column)) = (*aggregate, *input) {
                view.load(column)?;
                let cells = view.cells(column);
                for (slot, _, values) in with_values(&self.spans, &cells.rows) {
                    self.groups.add_words(slot, index, &cells.words[values]);
                }
                continue;
            }
            if let (Aggregate::Pieces(_, measure), Some(column)) = (*aggregate, *input) {
                view.load(column)?;
                self.take_pieces(index, measure, view, column);
                continue;
            }
            if let Aggregate::Moments(x, y) = *aggregate {
                let columns = [x, y].map(|column| view.query.position(column));
                columns.iter().try_for_each(|&column| view.load(column))?;
                let (rows, words) = in_common(columns.iter().map(|&column| view.cells(column)));
                for (slot, _, values) in with_values(&self.spans, &rows) {
                    let (xs, ys) = (&words[0][values.clone()], &words[1][values]);
                    let moments = vectorised(
                        xs.len(),
                        #[inline(always)]
                        || Moments::of_words(xs, ys),
                    );
                    self.groups.merge_moments(slot, index, moments);
                }
                continue;
            }
            for (slot, rows) in &self.spans {
                let word = match aggregate {
                    Aggregate::MinTime => view.times()[rows.start] as u64,
                    Aggregate::MaxTime => view.times()[rows.end - 1] as u64,
                    _ => rows.len() as u64,
                };
                self.groups.update(*slot, index, Datum::Word(word), 0);
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Frame {
        self.keyed.into_iter().for_each(|keyed| keyed.finish(&mut self.groups));
        self.groups.finish()
    }
}

/// Each span's slot and rows, and their positions among those that are `present`.
#[inline]
fn with_values(
    spans: &[(Slot, Range<usize>)],
    present: &[u32],
) -> impl Iterator<Item = (Slot, Range<usize>, Range<usize>)> {
    let (dense, mut end) = (spans.last().is_some_and(|span| span.1.end == present.len()), 0);
    spans.iter().map(move |(slot, rows)| {
        let start = end;
        end = if dense { rows.end } else { present.len().min(start + rows.len()) };
        // Few rows lack a value, mostly, so this is a short walk back.
        while !dense && end > start && present[end - 1] as usize >= rows.end {
            end -= 1;
        }
        (*slot, rows.clone(), start..end)
    })
}

/// A whole run's state, which may be NULL, if its statistics give it.
pub fn from_statistics(function: Function, column: Column, statistics: Statistics) -> Option<Option<u64>> {
    match function {
        _ if column.kind == ColumnKind::Tag => None,
        Function::FirstRow | Function::LastRow => None,
        Function::Count => Some(Some(statistics.count as u64)),
        _ if statistics.count == 0 => Some(None),
        _ if column.kind == ColumnKind::String => None,
        Function::Min => statistics.bounds.map(|bounds| Some(bounds.0)),
        Function::Max => statistics.bounds.map(|bounds| Some(bounds.1)),
        Function::Sum => statistics.sum.map(Some),
        Function::FloatSum if column.kind == ColumnKind::Float => statistics.sum.map(Some),
        Function::FloatSum => {
            // The stored sum wraps, and is right only if the count and the bounds rule that out.
            let limit = (i64::MAX / 2) as f64 / statistics.count as f64;
            let small = |word: u64| f64::from_bits(float_sum(column.kind, &[word])).abs() < limit;
            let sum = statistics
                .sum
                .filter(|_| statistics.bounds.is_some_and(|(min, max)| small(min) && small(max)));
            sum.map(|sum| Some(float_sum(column.kind, &[sum])))
        }
        _ => None,
    }
}

/// The sum of integers as the bits of a float.
fn float_sum(kind: ColumnKind, words: &[u64]) -> u64 {
    let widen = |&word: &u64| if kind == ColumnKind::Integer { i128::from(word as i64) } else { word.into() };
    let sum: i128 = words.iter().map(widen).sum();
    // The narrow conversion is one instruction; the wide one is a call.
    i64::try_from(sum).map_or_else(|_| sum as f64, |sum| sum as f64).to_bits()
}
