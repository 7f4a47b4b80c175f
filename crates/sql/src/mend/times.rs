//! Times, dates and zones.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Field, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
    TimestampNanosecondType,
};
use arrow::error::ArrowError;
use chrono::Utc;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Between, BinaryExpr, Cast, Expr, LogicalPlan, Operator, TryCast, binary_expr, cast, lit,
};

use super::comparisons::{compares, is_interval};
use super::intervals::INTERVAL;
use super::lineage::{Lineage, Origin};
use super::operators::MULTIPLY_SPAN;
use super::{apply, kernel, type_of, with_arguments};
use crate::push::{DAY, SECOND};
use crate::table::TIME_TYPE;

pub(super) const AS_LOCAL: &str = "as_local";
pub(super) const IN_ZONE: &str = "in_zone";
/// Names the casts that [`finer_unit`] adds.
pub(super) const FINER: &str = "finer";
/// From about here on, a float of seconds has no digits for nanoseconds.
const COARSE_SECONDS: f64 = 1e6;

/// The rules below, and the search for ranges, know only a literal for a constant interval.
pub(super) fn negative_interval(expr: &Expr, _: &DFSchema) -> Result<Option<Expr>> {
    let Expr::Negative(span) = expr else { return Ok(None) };
    let span = span.as_literal().filter(|it| is_interval(&it.data_type()));
    span.map(|it| it.arithmetic_negate().map(lit)).transpose()
}

/// A date plus an interval stays a date only if the interval is plainly whole days.
pub(super) fn date_plus_hours(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) = expr
    else {
        return Ok(None);
    };
    let may_have_hours = |span: &Expr| match span.as_literal() {
        Some(ScalarValue::IntervalMonthDayNano(Some(span))) => span.nanoseconds != 0,
        _ => {
            matches!(type_of(span, schema), kind if is_interval(&kind) || matches!(kind, DataType::Duration(_)))
        }
    };
    let is_date = |date: &Expr| matches!(type_of(date, schema), DataType::Date32 | DataType::Date64);
    let as_time = |date: &Expr| cast(date.clone(), TIME_TYPE);
    Ok(if may_have_hours(right) && is_date(left) {
        Some(binary_expr(as_time(left), *op, (**right).clone()))
    } else if is_date(right) && may_have_hours(left) {
        Some(binary_expr((**left).clone(), *op, as_time(right)))
    } else {
        None
    })
}

/// A sum with an interval, and a bucket, are cut to the unit of the time, which for `from_unixtime` is the second.
pub(super) fn finer_unit(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let may_have_fraction = |span: &Expr| {
        matches!(type_of(span, schema), DataType::Interval(_) | DataType::Duration(_) | DataType::Utf8)
            && !is_whole_seconds(span, schema)
    };
    let in_nanos = |time: &Expr| match type_of(time, schema) {
        DataType::Timestamp(unit, zone) if unit != TimeUnit::Nanosecond => {
            let to = Field::new(FINER, DataType::Timestamp(TimeUnit::Nanosecond, zone), true);
            Some(Expr::Cast(Cast::new_from_field(time.clone().into(), to.into())))
        }
        _ => None,
    };
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
            if may_have_fraction(right) {
                in_nanos(left).map(|time| binary_expr(time, *op, (**right).clone()))
            } else {
                let time = in_nanos(right).filter(|_| may_have_fraction(left));
                time.map(|time| binary_expr((**left).clone(), *op, time))
            }
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("date_bin", [width, time, origin @ ..]) if may_have_fraction(width) => {
                in_nanos(time).map(|time| with_arguments(expr, [&[width.clone(), time], origin].concat()))
            }
            _ => None,
        },
        _ => None,
    })
}

fn is_whole_seconds(span: &Expr, schema: &DFSchema) -> bool {
    match span {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(span)), _) => span.nanoseconds % SECOND == 0,
        Expr::Negative(span) => is_whole_seconds(span, schema),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
            is_whole_seconds(right, schema) && is_whole_seconds(left, schema)
        }
        Expr::ScalarFunction(call) if call.name() == MULTIPLY_SPAN => {
            matches!(&call.args[1], Expr::Cast(times) if type_of(&times.expr, schema).is_integer())
                && is_whole_seconds(&call.args[0], schema)
        }
        _ => false,
    }
}

/// Text that a time without a zone is compared with is in UTC, even if another bound or item has a zone.
pub(super) fn text_in_utc(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let has_zone = |value: &Expr| matches!(type_of(value, schema), DataType::Timestamp(_, Some(_)));
    let is_plain = |time: &Expr| matches!(type_of(time, schema), DataType::Timestamp(_, None));
    let in_utc = |value: &Expr| match type_of(value, schema).is_string() {
        true => cast(value.clone(), TIME_TYPE),
        false => value.clone(),
    };
    Ok(match expr {
        Expr::Between(Between { expr: time, negated, low, high })
            if is_plain(time) && (has_zone(low) || has_zone(high)) =>
        {
            Some(Expr::Between(Between::new(time.clone(), *negated, in_utc(low).into(), in_utc(high).into())))
        }
        Expr::InList(among) if is_plain(&among.expr) && among.list.iter().any(has_zone) => {
            Some((*among.expr).clone().in_list(among.list.iter().map(in_utc).collect(), among.negated))
        }
        _ => None,
    })
}

/// Text with a time of day is the date that it begins with. Arrow would take that of its instant in UTC.
pub(super) fn written_date(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    const DATE_BYTES: usize = "2025-03-01".len();
    let text = match expr {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
            if *field.data_type() == DataType::Date32 =>
        {
            &**expr
        }
        Expr::ScalarFunction(call) if let ("to_date", [text]) = (call.name(), &call.args[..]) => text,
        _ => return Ok(None),
    };
    if type_of(text, schema) != DataType::Utf8 {
        return Ok(None);
    }
    let run = |of: &[ArrayRef], _: &DataType| {
        let date = |text| str::get(text, ..DATE_BYTES).filter(|_| string_to_datetime(&Utc, text).is_ok());
        let dates =
            of[0].as_string::<i32>().iter().map(|text| text.and_then(date).or(text.map(super::finite)));
        Ok(Arc::new(StringArray::from_iter(dates)) as _)
    };
    let cut = |text| Ok(Transformed::yes(kernel("written_date", DataType::Utf8, run, vec![text])));
    Ok(Some(expr.clone().map_children(cut)?.data))
}

/// The difference of two times has the parts of an interval of days. To Arrow, each is its whole length in that unit.
pub(super) fn parts_of_durations(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let differences = Lineage::new(OF_DURATION, &node.inputs());
    apply(node, &[|expr: &Expr, schema: &DFSchema| parts_of_duration(expr, schema, &differences)])
}

/// The seconds of a difference or an interval have their fraction, so that its parts add up to it.
pub(super) fn seconds_of_span(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("date_part", [unit, span]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let unit = unit.as_literal().and_then(|it| it.try_as_str()?).unwrap_or_default();
    let applies = ["second", "seconds"].iter().any(|it| unit.eq_ignore_ascii_case(it))
        && matches!(type_of(span, schema), DataType::Duration(_) | DataType::Interval(_));
    let micros = || with_arguments(expr, vec![lit("microsecond"), span.clone()]);
    Ok(applies.then(|| cast(micros(), DataType::Float64) / lit(1e6)))
}

/// Intervals by way of such a difference, which coercion makes one of when it meets one.
pub(super) const OF_DURATION: Origin = Origin {
    holds: is_interval,
    makes: |expr, schema| {
        matches!(expr, Expr::Cast(it) if matches!(type_of(&it.expr, schema), DataType::Duration(_)))
            .then_some(true)
    },
    presumes: &|_, _| false,
};

pub(super) fn parts_of_duration(
    expr: &Expr,
    schema: &DFSchema,
    differences: &Lineage,
) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("date_part", [unit, span]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let is_whole =
        |unit: &ScalarValue| ["epoch", "week"].iter().any(|it| unit.to_string().to_lowercase().contains(it));
    let kind = type_of(span, schema);
    let is_difference =
        matches!(kind, DataType::Duration(_)) || is_interval(&kind) && differences.gives(span, schema);
    if !is_difference || unit.as_literal().is_some_and(is_whole) {
        return Ok(None);
    }
    let run = |of: &[ArrayRef], _: &DataType| {
        let in_days = |it: IntervalMonthDayNano| {
            let (day, nanos) =
                (i128::from(DAY), i128::from(it.days) * i128::from(DAY) + i128::from(it.nanoseconds));
            i32::try_from(nanos / day)
                .map_or(it, |days| IntervalMonthDayNano::new(it.months, days, (nanos % day) as i64))
        };
        let spans = strictly(&of[0], &INTERVAL)?;
        Ok(Arc::new(
            spans.as_primitive::<IntervalMonthDayNanoType>().unary::<_, IntervalMonthDayNanoType>(in_days),
        ) as _)
    };
    Ok(Some(with_arguments(expr, vec![unit.clone(), kernel("in_days", INTERVAL, run, vec![span.clone()])])))
}

/// The operand and the type of a cast from a time without a zone to one with a zone. Arrow reads the operand as
/// the zone's local time.
fn into_zone<'e>(expr: &'e Expr, schema: &DFSchema) -> Option<(&'e Expr, DataType)> {
    let Expr::Cast(cast) = expr else { return None };
    let to = cast.field.data_type();
    let applies = matches!(to, DataType::Timestamp(_, Some(_)))
        && matches!(type_of(&cast.expr, schema), DataType::Timestamp(_, None));
    applies.then(|| (&*cast.expr, to.clone()))
}

pub(super) fn strictly(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(values, kind, &CastOptions { safe: false, ..CastOptions::default() })?)
}

/// That is what `AT TIME ZONE` asks for, so such a cast is hidden from [`same_instant`].
pub(super) fn written_zone_cast(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let hide =
        |(time, to): (&Expr, _)| kernel(AS_LOCAL, to, |of, to| strictly(&of[0], to), vec![time.clone()]);
    Ok(into_zone(expr, schema).map(hide))
}

/// Where coercion has made the cast, the time is in UTC, as `time` is. Two times are compared in UTC, which leaves a
/// condition on `time` in a form that owners take.
pub(super) fn same_instant(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    if let Some((time, to)) = into_zone(expr, schema) {
        let relabel = |times: &[ArrayRef], to: &DataType| {
            let DataType::Timestamp(unit, _) = to else { unreachable!("it was a cast to a time") };
            let times = strictly(&times[0], &DataType::Timestamp(*unit, None))?;
            strictly(&strictly(&times, &DataType::Int64)?, to)
        };
        return Ok(Some(kernel(IN_ZONE, to, relabel, vec![time.clone()])));
    }
    let unzoned = |time: &Expr| match time {
        Expr::ScalarFunction(call) if matches!(call.name(), IN_ZONE | "tz") => {
            Some(call.args[0].clone()).filter(|inner| type_of(inner, schema) == TIME_TYPE)
        }
        _ => None,
    };
    let in_utc = |time: &Expr| unzoned(time).unwrap_or_else(|| cast(time.clone(), TIME_TYPE));
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if compares(*op) && (unzoned(left).is_some() || unzoned(right).is_some()) =>
        {
            Some(binary_expr(in_utc(left), *op, in_utc(right)))
        }
        Expr::Between(Between { expr: time, negated, low, high }) => unzoned(time).map(|time| {
            Expr::Between(Between::new(time.into(), *negated, in_utc(low).into(), in_utc(high).into()))
        }),
        _ => None,
    })
}

/// Multiplying a float of seconds by a billion rounds it to 256 ns.
pub(super) fn fractional_seconds(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("to_timestamp", [seconds]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let run = |seconds: &[ArrayRef], _: &DataType| {
        let nanos = |seconds: f64| {
            let unit = if seconds.abs() < COARSE_SECONDS { 1 } else { 1000 };
            let fraction = (seconds.fract() * (SECOND / unit) as f64).round() as i64 * unit;
            let whole = (seconds as i64).checked_mul(SECOND).filter(|_| !seconds.is_nan());
            let out_of_range = || ArrowError::ComputeError(format!("{seconds} seconds are not a time"));
            whole.and_then(|whole| whole.checked_add(fraction)).ok_or_else(out_of_range)
        };
        let seconds = seconds[0].as_primitive::<Float64Type>();
        Ok(Arc::new(seconds.try_unary::<_, TimestampNanosecondType, _>(nanos)?) as _)
    };
    let is_float = type_of(seconds, schema) == DataType::Float64;
    Ok(is_float.then(|| kernel("from_seconds", TIME_TYPE, run, vec![seconds.clone()])))
}

/// DataFusion rounds the nanoseconds to a float, in steps of 256, before it divides them.
pub(super) fn nearest_epoch(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("date_part", [part, time]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let run = |of: &[ArrayRef], _: &DataType| {
        let seconds = |nanos: i64| (nanos / SECOND) as f64 + (nanos % SECOND) as f64 / SECOND as f64;
        Ok(Arc::new(of[1].as_primitive::<TimestampNanosecondType>().unary::<_, Float64Type>(seconds)) as _)
    };
    let applies =
        is_epoch(part) && matches!(type_of(time, schema), DataType::Timestamp(TimeUnit::Nanosecond, _));
    // Later steps know it by this name and these arguments.
    Ok(applies.then(|| kernel(call.name(), DataType::Float64, run, call.args.clone())))
}

pub(crate) fn is_epoch(part: &Expr) -> bool {
    part.as_literal().and_then(|it| it.try_as_str()?).is_some_and(|it| it.eq_ignore_ascii_case("epoch"))
}
