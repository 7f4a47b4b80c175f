//! Running and moving sums, extremes and deviations, over rows or over time, in one loop for a whole partition.
//!
//! As an aggregate, each row costs several slices of arrays and calls through traits, which is ten times the sum.
//! As a function of the partition it needs all the rows at once, so this is only for plans that are known to fit.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, NullBufferBuilder};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, TimestampNanosecondType};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, ExprSchemable, PartitionEvaluator, Signature, Volatility, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, WindowUDFImpl,
};

use super::sliding::{OfMoments, OfSums, Queue, Totals, float_at, has_plain_totals};
use super::type_of;
use crate::functions::finisher;
use crate::push::DAY;
use crate::table::TIME_TYPE;

pub(super) fn as_one_loop(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let (params, frame) = (&call.params, &call.params.window_frame);
    let applies = (has_plain_totals(call.fun.name()) || matches!(call.fun.name(), "min" | "max"))
        && (params.filter.is_none() && !params.distinct)
        && params.args.iter().all(|value| type_of(value, schema) == DataType::Float64);
    let is_time = |key: &Expr| type_of(key, schema) == TIME_TYPE && key.nullable(schema).is_ok_and(|it| !it);
    let time = match (frame.units, &params.order_by[..]) {
        (WindowFrameUnits::Rows, _) => None,
        (WindowFrameUnits::Range, [key]) if key.asc && is_time(&key.expr) => Some(key.expr.clone()),
        _ => return Ok(None),
    };
    let bounds = offset(&frame.start_bound).zip(offset(&frame.end_bound));
    Ok(bounds.filter(|_| applies).map(|(first, last)| {
        let (name, signature) = (call.fun.name().to_owned(), Signature::variadic_any(Volatility::Immutable));
        let moving = Moving { name, first, last, is_by_time: time.is_some(), signature };
        let mut call = call.clone();
        call.params.args.extend(time);
        call.fun = WindowFunctionDefinition::WindowUDF(Arc::new(moving.into()));
        Expr::WindowFunction(call)
    }))
}

/// In rows or in nanoseconds. `None` for months, whose length varies.
fn offset(bound: &WindowFrameBound) -> Option<i128> {
    let distance = |distance: &ScalarValue| match distance {
        unbounded if unbounded.is_null() => Some(u64::MAX.into()),
        ScalarValue::UInt64(Some(rows)) => Some((*rows).into()),
        ScalarValue::IntervalMonthDayNano(Some(span)) if span.months == 0 => {
            Some(i128::from(span.days) * i128::from(DAY) + i128::from(span.nanoseconds))
        }
        _ => None,
    };
    match bound {
        WindowFrameBound::Preceding(before) => distance(before).map(|before: i128| -before),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(after) => distance(after),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Moving {
    name: String,
    /// The window's ends, both included, counted from the current row.
    first: i128,
    last: i128,
    /// Whether those are nanoseconds, and the last argument is the time. Or else they are rows.
    is_by_time: bool,
    signature: Signature,
}

/// The greatest value, or else the least.
struct OfExtremes(bool);

impl Totals for OfExtremes {
    type Total = Option<f64>;

    fn of_row(&self, columns: &[ArrayRef], row: usize) -> Result<Option<f64>> {
        Ok(float_at(&columns[0], row))
    }

    #[inline]
    fn merge(&self, older: &Option<f64>, newer: &Option<f64>) -> Result<Option<f64>> {
        let extreme = |(older, newer): (f64, f64)| {
            if older.total_cmp(&newer).is_gt() == self.0 { older } else { newer }
        };
        Ok(older.zip(*newer).map(extreme).or(*older).or(*newer))
    }

    fn finish(&self, total: Option<&Option<f64>>) -> Result<ScalarValue> {
        Ok(total.copied().flatten().into())
    }
}

impl Moving {
    fn slide<T: Totals>(
        &self,
        totals: T,
        (rows, times): (usize, Option<&[i64]>),
        of_row: impl Fn(usize) -> Result<T::Total>,
        finish: impl Fn(T::Total) -> Option<f64>,
    ) -> Result<ArrayRef> {
        let (mut queue, mut held) = (Queue::new(totals), 0..0);
        let (mut results, mut valid) = (vec![0.0; rows], NullBufferBuilder::new(rows));
        let [first, last] =
            [self.first, self.last].map(|offset| offset.clamp(-(rows as i128), rows as i128) as i64);
        let within = |row: i64| row.clamp(0, rows as i64) as usize;
        for (row, result) in (0..).zip(&mut results) {
            let (start, end) = match times {
                None => (within(row + first), within(row + last + 1)),
                Some(times) => {
                    let first_from = |from: usize, offset: i128| {
                        let edge = i128::from(times[row as usize]) + offset;
                        from + times[from..].iter().take_while(|&&time| i128::from(time) < edge).count()
                    };
                    (first_from(held.start, self.first), first_from(held.end, self.last + 1))
                }
            };
            let start = start.min(end);
            for row in held.end..end {
                queue.push_total(of_row(row)?)?;
            }
            for _ in held.start..start {
                queue.pop()?;
            }
            held = start..end;
            let found = queue.total()?.and_then(&finish);
            valid.append(found.is_some());
            *result = found.unwrap_or_default();
        }
        Ok(Arc::new(Float64Array::new(results.into(), valid.finish())))
    }
}

impl WindowUDFImpl for Moving {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(args.name(), DataType::Float64, true).into())
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }
}

impl PartitionEvaluator for Moving {
    fn evaluate_all(&mut self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let (columns, times) = columns.split_at(columns.len() - usize::from(self.is_by_time));
        let rows =
            (rows, times.first().map(|times| &times.as_primitive::<TimestampNanosecondType>().values()[..]));
        if let Some(finish) = finisher(&self.name) {
            return self.slide(OfMoments(finish), rows, |row| OfMoments(finish).of_row(columns, row), finish);
        }
        let values = columns[0].as_primitive::<Float64Type>();
        let value = |row| values.is_valid(row).then(|| values.value(row));
        if let "min" | "max" = &*self.name {
            return self.slide(OfExtremes(self.name == "max"), rows, |row| Ok(value(row)), |total| total);
        }
        let sums = OfSums { averages: self.name == "avg" };
        self.slide(sums, rows, |row| Ok(OfSums::of_value(value(row))), |total| sums.result(total))
    }
}
