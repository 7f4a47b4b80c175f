//! Having the owners of shards reduce the rows, so that only a few points of each bucket cross the network.

use std::sync::Arc;

use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{Aggregate, Column, Frame, Function, Output, TimeBucket, TimeRange};
use windlass_sql::Result;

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
}

pub(super) struct Partials {
    group_by: Vec<ColumnId>,
    aggregates: Vec<Aggregate>,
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
        let (mut aggregates, mut calls) = (Vec::new(), Vec::new());
        for &call in active {
            let planned = &self.plan.calls[call];
            let Some(column) = table.column(&planned.input) else { continue };
            let cast = planned.input.cast;
            let is_exact = matches!(cast, Cast::Nothing | Cast::Field | Cast::To(ColumnKind::Float))
                || cast == Cast::To(column.kind);
            let mut vector = |function| {
                let index = position(&mut aggregates, Aggregate::Of(function, column));
                group_by.len()
                    + index
                    + aggregates[..index].iter().filter(|earlier| earlier.has_time()).count()
            };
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
        Some(Partials { group_by, aggregates, buckets, keys, plain, calls })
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
            table.scan(&Filter { range, ..filter.clone() }, output, |frame| self.add(frame, calls)).await?;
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
