//! The sink that aggregates a rollup's rows.
//!
//! Each figure is laid out as a column of values with their times, one for each bucket, and goes through the code
//! that aggregates raw values: the least of the buckets' least values is the least.

use std::borrow::Cow;
use std::sync::Arc;

use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Aggregate, Column, Datum, Frame, Function, Output, Slot, Stretch, TimeRange, as_float};

use super::columns::{EARLIEST, LATEST, ROWS, SHAPES, State, unpack_area, unpack_spread};
use super::mean::Centred;
use super::shapes::{Presence, surviving};
use super::tally::widen;
use super::windows::{Windows, reaches};
use crate::Erasures;
use crate::cells::Cells;
use crate::scan::aggregate::{AggregateSink, from_statistics};
use crate::scan::query::Query;
use crate::scan::view::{StoredChunk, View};
use crate::scan::walk::Sink;

const INCOMPLETE: DecodeError = DecodeError("a rollup's row lacks a figure");

/// What a scan of a rollup's segments needs besides its query.
pub struct Figures {
    /// For each aggregate, the stored column that it reads, if any.
    pub inputs: Vec<Option<Column>>,
    /// Of the raw table.
    pub erasures: Erasures,
    /// The buckets to leave out.
    pub stale: Arc<Windows>,
}

impl Figures {
    /// The columns that `aggregates` need.
    pub fn columns(&self, aggregates: &[Aggregate]) -> Vec<Column> {
        let has_drops = !self.erasures.dropped_columns.is_empty();
        let mut columns = if has_drops { vec![ROWS, EARLIEST, LATEST, SHAPES] } else { Vec::new() };
        for (&aggregate, &input) in aggregates.iter().zip(&self.inputs) {
            let field = input.filter(|input| input.kind != ColumnKind::Tag);
            if field.is_none() || aggregate.has_time() || matches!(aggregate, Aggregate::Course { .. }) {
                columns.extend([ROWS, EARLIEST, LATEST]);
            }
            if let Some(field) = field {
                let states = states(aggregate).iter().chain(&[State::Only]);
                columns.extend(states.map(|state| state.of(field)));
            }
        }
        columns
    }
}

fn states(aggregate: Aggregate) -> &'static [State] {
    use State::*;
    match aggregate {
        Aggregate::Of(Function::Count, _) => &[Count],
        Aggregate::Of(Function::Sum, _) => &[Sum],
        Aggregate::Of(Function::FloatSum, _) => &[Sum, Wraps],
        Aggregate::Of(Function::Min, _) => &[Min],
        Aggregate::Of(Function::Max, _) => &[Max],
        Aggregate::Of(Function::MinAt, _) => &[Min, MinAt, FirstAt],
        Aggregate::Of(Function::MaxAt, _) => &[Max, MaxAt, FirstAt],
        Aggregate::Of(Function::First | Function::FirstRow, _) => &[First, FirstAt],
        Aggregate::Of(Function::Last | Function::LastRow, _) => &[Last, LastAt, FirstAt],
        Aggregate::Moments(..) => &[Count, Sum, Wraps, Spread, First, Remainder],
        Aggregate::Course { .. } => &[Count, Sum, Wraps, First, FirstAt, Last, LastAt, Resets, Area],
        Aggregate::CountRows | Aggregate::MinTime | Aggregate::MaxTime => &[],
        Aggregate::Key(_) | Aggregate::Distinct(_) | Aggregate::Sketch(_) | Aggregate::Pieces(..) => {
            unreachable!("it fits no rollup")
        }
    }
}

pub struct FiguresSink<'a> {
    figures: &'a Figures,
    aggregates: &'a [Aggregate],
    sink: AggregateSink<'a>,
    /// For each bucket in view, its rows that have a field which is not dropped. Empty until it is needed.
    present: Vec<Presence>,
    /// For each aggregate of moments, the last buckets that are of one group. Their mean is rounded only once.
    runs: Vec<Option<(Slot, Centred)>>,
}

/// One field in the buckets in view.
struct Field<'v, 'a> {
    view: &'v View<'a>,
    field: Column,
}

impl<'a> FiguresSink<'a> {
    pub fn new(query: &'a Query, figures: &'a Figures) -> Self {
        let Output::Aggregate { group_by, bucket, aggregates } = &query.output else {
            unreachable!("a rollup answers only aggregates")
        };
        Self {
            figures,
            aggregates,
            sink: AggregateSink::new(group_by, *bucket, aggregates),
            present: Vec::new(),
            runs: vec![None; aggregates.len()],
        }
    }

    /// Leaves out the stale buckets, and those whose rows have all gone with their fields.
    fn narrow(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        let stale = self.figures.stale.of(view.key);
        if !stale.is_empty() {
            view.retain(
                &view.times().iter().map(|&at| !reaches(stale, TimeRange::at(at))).collect::<Vec<_>>(),
            );
        }
        self.present.clear();
        if view.times().is_empty() {
            return Ok(());
        }
        (0..view.query.columns.len()).try_for_each(|column| view.load(column))?;
        if view.query.columns.contains(&ROWS) {
            self.present = stored_presence(view)?;
        }
        if !self.figures.erasures.dropped_columns.is_empty() {
            let shapes = view.cells(view.query.position(SHAPES));
            for (row, present) in self.present.iter_mut().enumerate() {
                let Datum::Text(text) = shapes.at_row(row as u32) else { return Err(INCOMPLETE) };
                *present =
                    surviving(text, *present, |id| self.figures.erasures.is_dropped(id)).ok_or(INCOMPLETE)?;
            }
            view.retain(&self.present.iter().map(|present| present.rows > 0).collect::<Vec<_>>());
            self.present.retain(|present| present.rows > 0);
        }
        Ok(())
    }

    /// An aggregate of the rows themselves, or of a tag, which all the rows of a series share.
    fn take_rows(&mut self, index: usize, key: &[u8], tag: Option<Column>) {
        let value = tag.map_or(Datum::Word(0), |tag| crate::tags::tag(key, tag.id));
        let (mut cells, mut times) = (Cells::new(ColumnKind::Integer), Vec::new());
        let (function, word): (_, fn(&Presence) -> u64) = match self.aggregates[index] {
            Aggregate::MinTime => (Function::Min, |present| present.time.min as u64),
            Aggregate::MaxTime => (Function::Max, |present| present.time.max as u64),
            Aggregate::Of(function, _) if function != Function::Count => (function, |_| 0),
            _ => (Function::Sum, |present| present.rows),
        };
        if let (Datum::Text(text), false) = (value, function == Function::Sum) {
            cells.kind = ColumnKind::Tag;
            cells.texts.push(text);
        }
        if value != Datum::Null {
            cells.rows.extend(0..self.present.len() as u32);
            cells.words.extend(self.present.iter().map(word));
        }
        times.extend(self.present.iter().map(|present| end_of(present.time, function)));
        self.sink.take_column(index, function, &cells, &times);
    }

    fn take_function(
        &mut self,
        index: usize,
        function: Function,
        field: &Field<'_, '_>,
    ) -> Result<(), DecodeError> {
        let (wanted, stored) = (self.aggregates[index].kind(), field.field.kind);
        let state = states(self.aggregates[index])[0];
        let mut cells = match function {
            Function::Count => field.filled(state, |_| 1),
            Function::FloatSum if stored != ColumnKind::Float => Cow::Owned(field.float_sums()),
            _ => field.filled(state, |only| only),
        };
        if function != Function::Count && wanted == ColumnKind::Float && cells.kind != ColumnKind::Float {
            // The query has made a float of an integer.
            let cells = cells.to_mut();
            cells.words.iter_mut().for_each(|word| *word = as_float(stored, *word).to_bits());
            cells.kind = ColumnKind::Float;
        }
        let mut times = Vec::new();
        if self.aggregates[index].has_time() {
            times = field.times(function, &cells)?;
        }
        if matches!(function, Function::FirstRow | Function::LastRow) {
            let ends: Vec<_> = self.present.iter().map(|present| end_of(present.time, function)).collect();
            let is_at_end = |row: u32| times[row as usize] == ends[row as usize];
            cells.to_mut().renumber(0, |row| if is_at_end(row) { row } else { crate::cells::DROPPED });
            times = ends;
        } else if times.is_empty() && cells.is_text() {
            times.resize(field.view.times().len(), 0);
        }
        let function = if function == Function::Count { Function::Sum } else { function };
        self.sink.take_column(index, function, &cells, &times);
        Ok(())
    }

    fn take_moments(&mut self, index: usize, field: &Field<'_, '_>) -> Result<(), DecodeError> {
        let (counts, sums) = (field.filled(State::Count, |_| 1), field.float_sums());
        let spreads = field.filled(State::Spread, |_| 0);
        let (firsts, remainders) = (field.filled(State::First, |only| only), field.stored(State::Remainder));
        check_alike(&counts, [&sums, &spreads, &firsts])?;
        let run = &mut self.runs[index];
        self.sink.for_each_value(&counts.rows, |groups, slot, at| {
            let (count, spread) = (counts.words[at] as f64, unpack_spread(spreads.words[at]));
            let remainder =
                remainders.rows.binary_search(&counts.rows[at]).map_or(0, |at| remainders.words[at]);
            let (mean, remainder) = match spread {
                0.0 => (as_float(firsts.kind, firsts.words[at]), 0.0),
                _ => (f64::from_bits(sums.words[at]) / count, f64::from_bits(remainder)),
            };
            let bucket = Centred::stored(mean, remainder, count, spread);
            if let Some((other, ended)) = run.take_if(|it| it.0 != slot) {
                groups.merge_moments(other, index, ended.rounded());
            }
            *run = Some((slot, run.map_or(bucket, |(_, earlier)| earlier.merge(bucket))));
        });
        Ok(())
    }

    fn take_course(&mut self, index: usize, field: &Field<'_, '_>) -> Result<(), DecodeError> {
        let (counts, sums) = (field.filled(State::Count, |_| 1), field.float_sums());
        let [firsts, lasts] = [State::First, State::Last].map(|state| field.filled(state, |only| only));
        let [resets, areas] = [State::Resets, State::Area].map(|state| field.filled(state, |_| 0));
        check_alike(&counts, [&sums, &firsts, &lasts, &resets, &areas])?;
        let (starts, ends) = (field.times(Function::First, &counts)?, field.times(Function::Last, &counts)?);
        let (stale, trail) = (self.figures.stale.of(field.view.key), self.sink.trails());
        self.sink.for_each_value(&counts.rows, |groups, slot, at| {
            let (row, float) =
                (counts.rows[at] as usize, |cells: &Cells| as_float(cells.kind, cells.words[at]));
            let (first, last) = ((starts[row], float(&firsts)), (ends[row], float(&lasts)));
            let mut stretch = Stretch { first, last, resets: float(&resets), area: float(&areas) };
            stretch.area =
                if first.0 == last.0 { 0.0 } else { unpack_area(stretch, counts.words[at], float(&sums)) };
            groups.add_stretch(slot, index, stretch, Some(trail(stale, first.0)));
        });
        Ok(())
    }
}

impl Sink for FiguresSink<'_> {
    fn start_series(&mut self) {
        self.sink.start_series();
    }

    fn take_summary(
        &mut self,
        view: &mut View<'_>,
        at: StoredChunk,
        whole: bool,
    ) -> Result<bool, DecodeError> {
        let Self { figures, aggregates, sink, .. } = self;
        let is_plain = whole
            && figures.erasures.dropped_columns.is_empty()
            && !reaches(figures.stale.of(view.key), view.chunk(at).time);
        let state_of =
            |view: &mut View<'_>, index: usize| of_chunk(view, at, aggregates[index], figures.inputs[index]);
        Ok(is_plain && sink.take_chunk(view, at, state_of)?)
    }

    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        self.narrow(view)?;
        if view.times().is_empty() {
            return Ok(());
        }
        self.sink.find_spans(view);
        for (index, input) in self.figures.inputs.iter().enumerate() {
            let Some(field) = input.filter(|input| input.kind != ColumnKind::Tag) else {
                self.take_rows(index, view.key, *input);
                continue;
            };
            let field = Field { view, field };
            match self.aggregates[index] {
                Aggregate::Of(function, _) => self.take_function(index, function, &field)?,
                Aggregate::Moments(..) => self.take_moments(index, &field)?,
                _ => self.take_course(index, &field)?,
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Frame {
        for (index, run) in self.runs.into_iter().enumerate() {
            run.into_iter()
                .for_each(|(slot, it)| self.sink.groups().merge_moments(slot, index, it.rounded()));
        }
        self.sink.finish()
    }
}

/// The state of all a chunk's buckets, which may be NULL, if the statistics of its figures give it.
fn of_chunk(
    view: &mut View<'_>,
    at: StoredChunk,
    aggregate: Aggregate,
    input: Option<Column>,
) -> Result<Option<Option<u64>>, DecodeError> {
    let mut of = |function, figure| {
        let statistics = view.statistics(at, view.query.position(figure))?;
        Ok(statistics.and_then(|statistics| from_statistics(function, figure, statistics)))
    };
    let (function, asked, field) = match (aggregate, input) {
        (Aggregate::CountRows, _) => return of(Function::Sum, ROWS),
        (Aggregate::Of(function, asked), Some(field)) if field.is_number() => (function, asked, field),
        _ => return Ok(None),
    };
    if aggregate.has_time() || of(Function::Count, State::Only.of(field))? != Some(Some(0)) {
        return Ok(None);
    }
    let figure = states(aggregate)[0].of(field);
    match function {
        Function::Count => Ok(of(Function::Sum, figure)?.map(|count| count.or(Some(0)))),
        Function::FloatSum if field.kind != ColumnKind::Float => {
            let wraps =
                [of(Function::Min, State::Wraps.of(field))?, of(Function::Max, State::Wraps.of(field))?];
            Ok(of(function, figure)?.filter(|_| wraps == [Some(Some(0)); 2]))
        }
        _ if asked.kind == field.kind => of(function, figure),
        _ => Ok(None),
    }
}

fn end_of(time: TimeRange, function: Function) -> i64 {
    if matches!(function, Function::Last | Function::LastRow) { time.max } else { time.min }
}

fn check_alike<const N: usize>(cells: &Cells, others: [&Cells; N]) -> Result<(), DecodeError> {
    others.iter().all(|other| other.rows == cells.rows).then_some(()).ok_or(INCOMPLETE)
}

/// The rows that each bucket in view had when it was rolled up.
fn stored_presence(view: &View<'_>) -> Result<Vec<Presence>, DecodeError> {
    let [rows, earliest, latest] =
        [ROWS, EARLIEST, LATEST].map(|it| &view.cells(view.query.position(it)).words);
    if [rows, earliest, latest].iter().any(|words| words.len() != view.times().len()) {
        return Err(INCOMPLETE);
    }
    let presence = |(row, &start): (usize, &i64)| {
        let [min, max] = [earliest, latest].map(|offsets| start.wrapping_add(offsets[row] as i64));
        Presence { rows: rows[row], time: TimeRange { min, max } }
    };
    Ok(view.times().iter().enumerate().map(presence).collect())
}

impl<'v> Field<'v, '_> {
    fn stored(&self, state: State) -> &'v Cells {
        self.view.cells(self.view.query.position(state.of(self.field)))
    }

    /// A figure, for each bucket in which the field has values. `of_only` makes it of a lone value.
    fn filled(&self, state: State, of_only: impl Fn(u64) -> u64) -> Cow<'v, Cells> {
        let (stored, only) = (self.stored(state), self.stored(State::Only));
        if only.rows.is_empty() {
            return Cow::Borrowed(stored);
        }
        // What is appended last wins.
        let mut cells = Cells::new(stored.kind);
        for (source, is_only) in [(only, true), (stored, false)] {
            cells.rows.extend_from_slice(&source.rows);
            for &word in &source.words {
                cells.words.push(match stored.is_text() {
                    true => cells.texts.push(source.texts.get(word)),
                    false if is_only => of_only(word),
                    false => word,
                });
            }
        }
        cells.settle();
        Cow::Owned(cells)
    }

    fn float_sums(&self) -> Cells {
        let mut sums = self.filled(State::Sum, |only| only).into_owned();
        if sums.kind != ColumnKind::Float {
            let wraps = self.filled(State::Wraps, |_| 0);
            for (sum, &wraps) in sums.words.iter_mut().zip(&wraps.words) {
                *sum = match wraps as i64 {
                    0 => as_float(sums.kind, *sum),
                    wraps => widen(sums.kind, *sum).wrapping_add(i128::from(wraps) << 64) as f64,
                }
                .to_bits();
            }
            sums.kind = ColumnKind::Float;
        }
        sums
    }

    /// By bucket in view, the time of the value that `function` picks, for the buckets that have `values`.
    fn times(&self, function: Function, values: &Cells) -> Result<Vec<i64>, DecodeError> {
        let (rows, first) = (stored_presence(self.view)?, self.stored(State::FirstAt));
        check_alike(values, [first])?;
        let mut times = vec![0; rows.len()];
        let mut place = |offsets: &Cells, time: fn(TimeRange, i64) -> i64| {
            for (&row, &offset) in offsets.rows.iter().zip(&offsets.words) {
                times[row as usize] = time(rows[row as usize].time, offset as i64);
            }
        };
        let forward = |rows: TimeRange, offset| rows.min.wrapping_add(offset);
        place(first, forward);
        match function {
            Function::MinAt => place(self.stored(State::MinAt), forward),
            Function::MaxAt => place(self.stored(State::MaxAt), forward),
            Function::Last | Function::LastRow => {
                place(self.stored(State::LastAt), |rows, offset| rows.max.wrapping_sub(offset))
            }
            _ => {}
        }
        Ok(times)
    }
}
