//! Having the owners of shards reduce the rows, so that only a few points of each bucket cross the network.

use std::sync::Arc;

use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{
    Aggregate, Column, Datum, Formula, Frame, Function, MAX_FORMULAS, Merger, Moments, Output, Step, Stretch,
    TimeBucket, TimeRange,
};
use windlass_sql::{Error, Result, overlapping_series};

use super::Run;
use super::calls::Calls;
use super::reduce::{Beside, Point};
use crate::plan::{Reducer, position};
use crate::read::{Collector, Filter, Keys, Table, value};
use crate::syntax::Cast;
use crate::value::{Text, Value, overflow};

/// How one call's point is read from a frame. The numbers are positions of vectors.
enum Partial {
    Count(usize),
    /// With its time in the next vector.
    Selected(usize),
    Extremes(usize, usize),
    FloatSum {
        sum: usize,
        count: Option<usize>,
    },
    /// Owners' sums of integers wrap, and the sum of floats shows whether this one has.
    WholeSum {
        sum: usize,
        check: usize,
    },
    /// With its other parts in the next vectors.
    Moments(usize),
    /// Only of a rollup, since it takes one series.
    Course(usize),
}

pub(super) struct Partials {
    group_by: Vec<ColumnId>,
    aggregates: Vec<Aggregate>,
    formulas: Vec<Formula>,
    buckets: Vec<(TimeRange, Option<TimeBucket>)>,
    keys: Keys,
    /// The vector of each plain column, which is a tag or missing.
    plain: Vec<Option<usize>>,
    /// With the call's position and the cast of its input.
    calls: Vec<(usize, Cast, Partial)>,
}

impl Run<'_> {
    /// `None` if the rows themselves are needed.
    pub(super) fn partials(self, table: &Table, filter: &Filter, active: &[usize]) -> Option<Partials> {
        let (mut group_by, keys) = table.grouping(self.tags);
        let plain = self.plan.plain.iter().map(|column| match table.column(column) {
            Some(Column { id, kind: ColumnKind::Tag }) => Some(Some(position(&mut group_by, id))),
            stored => stored.is_none().then_some(None),
        });
        let plain = plain.collect::<Option<_>>().filter(|_| filter.rest.is_empty())?;
        if self.breaks_ties_itself(table, active) {
            table.tags().for_each(|tag| _ = position(&mut group_by, tag.id));
        }
        let (mut aggregates, mut formulas, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        for &call in active {
            let planned = &self.plan.calls[call];
            let Some(column) = table.column(&planned.input) else { continue };
            let cast = planned.input.cast;
            let is_exact = matches!(cast, Cast::Nothing | Cast::Field | Cast::To(ColumnKind::Float))
                || cast == Cast::To(column.kind);
            let mut vector_of = |aggregate| {
                let index = position(&mut aggregates, aggregate);
                group_by.len() + aggregates[..index].iter().map(Aggregate::vectors).sum::<usize>()
            };
            let mut vector = |function| vector_of(Aggregate::Of(function, column));
            let partial =
                match planned.call.reducer.as_ref().filter(|_| is_exact && column.kind != ColumnKind::Tag)? {
                    Reducer::Count => Partial::Count(vector(Function::Count)),
                    Reducer::First => Partial::Selected(vector(Function::First)),
                    Reducer::Last => Partial::Selected(vector(Function::Last)),
                    Reducer::Min => Partial::Selected(vector(Function::MinAt)),
                    Reducer::Max => Partial::Selected(vector(Function::MaxAt)),
                    Reducer::Top { lowest, each, .. } if !each.is_empty() => {
                        Partial::Selected(vector(if *lowest { Function::MinAt } else { Function::MaxAt }))
                    }
                    _ if !column.is_number() => return None,
                    Reducer::Stddev if formulas.len() < MAX_FORMULAS => {
                        let mut as_float = || {
                            Column::of_formula(position(&mut formulas, Formula(vec![Step::Field(column)])))
                        };
                        let float = if column.kind == ColumnKind::Float { column } else { as_float() };
                        Partial::Moments(vector_of(Aggregate::Moments(float, float)))
                    }
                    Reducer::Integral(_) if table.rollup.is_some() => {
                        Partial::Course(vector_of(Aggregate::Course { column, by_point: false }))
                    }
                    Reducer::Spread => Partial::Extremes(vector(Function::Min), vector(Function::Max)),
                    Reducer::Mean => Partial::FloatSum {
                        sum: vector(Function::FloatSum),
                        count: Some(vector(Function::Count)),
                    },
                    Reducer::Sum
                        if column.kind == ColumnKind::Float || cast == Cast::To(ColumnKind::Float) =>
                    {
                        Partial::FloatSum { sum: vector(Function::FloatSum), count: None }
                    }
                    Reducer::Sum => {
                        Partial::WholeSum { sum: vector(Function::Sum), check: vector(Function::FloatSum) }
                    }
                    _ => return None,
                };
            calls.push((call, cast, partial));
        }
        let buckets = match self.plan.buckets {
            _ if calls.is_empty() => Vec::new(),
            Some(buckets) => {
                buckets.grains(filter.range).into_iter().map(|(range, grain)| (range, Some(grain))).collect()
            }
            None => vec![(filter.range, None)],
        };
        Some(Partials { group_by, aggregates, formulas, buckets, keys, plain, calls })
    }

    /// Owners give a tie between series to the greater value, and `first` of booleans gives it to `false`. Beside an
    /// `integral` the series must stay together, which has those that tie refused.
    fn breaks_ties_itself(self, table: &Table, active: &[usize]) -> bool {
        let stored = active
            .iter()
            .map(|&call| &self.plan.calls[call])
            .filter_map(|planned| Some((planned.call.reducer.as_ref()?, table.column(&planned.input)?.kind)));
        stored.clone().any(|call| matches!(call, (Reducer::First, ColumnKind::Boolean)))
            && !stored.clone().any(|call| matches!(call, (Reducer::Integral(_), _)))
    }
}

impl Partials {
    pub async fn read(&self, table: &Table, filter: &Filter<'_>, calls: &mut Calls<'_>) -> Result<()> {
        for &(range, bucket) in &self.buckets {
            let output = Output::Aggregate {
                group_by: self.group_by.clone(),
                bucket,
                aggregates: self.aggregates.clone(),
            };
            // Only all the stretches of a group together show whether they overlap.
            let has_courses = self.calls.iter().any(|call| matches!(call.2, Partial::Course(_)));
            let mut whole = has_courses.then(|| Merger::new(&output));
            let take = |frame: &Frame| match &mut whole {
                Some(whole) => whole.push(frame).map_err(|error| Error::Internal(error.to_string())),
                None => self.add(frame, calls),
            };
            table
                .scan_computing(&Filter { range, ..filter.clone() }, output, self.formulas.clone(), take)
                .await?;
            whole.map_or(Ok(()), |whole| self.add(&whole.finish(), calls))?;
        }
        Ok(())
    }

    fn add(&self, frame: &Frame, calls: &mut Calls) -> Result<()> {
        for (row, &start) in frame.time.iter().enumerate() {
            calls.watch.before(self.calls.len())?;
            if self.keys.change_at(frame, row) {
                calls.enter(self.keys.key(frame, row), Text::default());
            }
            let (bucket, at) = (calls.bucket(start), |vector: usize| value(&frame.vectors[vector], row));
            let word = |vector: usize| frame.vectors[vector].words[row] as i64;
            let beside = (!self.plain.is_empty()).then(|| {
                let plain = self.plain.iter().map(|vector| vector.map(at).unwrap_or_default()).collect();
                Arc::new(Beside { order: Text::default(), plain })
            });
            for (call, cast, partial) in &self.calls {
                let mut add = |time, value: Value, weight| {
                    if !value.is_null() && weight > 0 {
                        let value = if let Cast::To(kind) = *cast { value.cast(kind)? } else { value };
                        calls.add_point(*call, bucket, Point { time, value, beside: beside.clone() }, weight);
                    }
                    Result::<_>::Ok(())
                };
                match *partial {
                    Partial::Count(count) => add(start, Value::Boolean(true), word(count))?,
                    Partial::Selected(vector) => add(word(vector + 1), at(vector), 1)?,
                    Partial::Extremes(least, most) => {
                        add(start, at(least), 1).and(add(start, at(most), 1))?
                    }
                    Partial::FloatSum { sum, count } => {
                        let point = Point::new(start, at(sum));
                        if !point.value.is_null() {
                            calls.add_point(*call, bucket, point, count.map_or(1, word));
                        }
                    }
                    Partial::Moments(first) => {
                        let parts = std::array::from_fn(|part| f64::from_bits(word(first + part) as u64));
                        Some(Moments::from_parts(parts))
                            .filter(|all| all.count > 0.0)
                            .inspect(|&all| calls.add_moments(*call, bucket, all));
                    }
                    Partial::Course(vector) => {
                        let Datum::Text(text) = frame.vectors[vector].get(row) else { continue };
                        let whole = Stretch::join(&mut Vec::from_iter(Stretch::from_text(text)));
                        for (time, value) in
                            whole.map_err(|_| overlapping_series("integral"))?.into_iter().flat_map(outline)
                        {
                            // Not cast, since the middle one is made up.
                            calls.add_point(*call, bucket, Point::new(time, Value::Float(value)), 1);
                        }
                    }
                    Partial::WholeSum { sum, check } => match (at(sum).float(), at(check).float()) {
                        (Some(wrapped), Some(near)) if (wrapped - near).abs() > i64::MAX as f64 => {
                            return Err(overflow());
                        }
                        _ => add(start, at(sum), 1)?,
                    },
                }
            }
        }
        Ok(())
    }
}

/// Up to three points with the ends of `stretch` and the same area under them.
fn outline(Stretch { first, last, area, .. }: Stretch) -> Vec<(i64, f64)> {
    let middle = first.0.midpoint(last.0);
    let [before, after] = [middle - first.0, last.0 - middle].map(|nanos| nanos as f64 / 1e9);
    match last.0 - first.0 {
        0 => vec![first],
        1 => vec![first, last],
        _ => vec![first, (middle, (2.0 * area - first.1 * before - last.1 * after) / (before + after)), last],
    }
}
