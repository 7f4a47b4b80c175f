//! Days of a time zone, whose clocks skip some times and show others twice.

use std::sync::Arc;

use arrow::array::timezone::{Tz, TzOffset};
use arrow::array::{ArrayRef, AsArray, TimestampNanosecondArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::compute::kernels::numeric::{add, neg};
use arrow::compute::try_binary;
use arrow::datatypes::{
    DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit, TimestampNanosecondType,
};
use arrow::error::ArrowError;
use chrono::{FixedOffset, NaiveDateTime, Offset, TimeDelta, TimeZone, Utc};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err};
use datafusion::functions::datetime::to_local_time;
use datafusion::logical_expr::WindowFrameBound::{Following, Preceding};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, cast, lit};

use super::comparisons::is_interval;
use super::intervals::INTERVAL;
use super::times::{AS_LOCAL, IN_ZONE};
use super::{kernel, type_of, with_arguments};
use crate::functions::{add_months, date_bin_wallclock};
use crate::push::{DAY, HOUR, MINUTE, SECOND};

/// Is followed in a function's name by one sign for each interval.
const BY_THE_CLOCK: &str = "by_the_clock";

/// Which argument of `call` is a time that its result rises with, if the others are constants.
/// `to_local_time` has none, since it falls when the clocks go back.
pub(crate) fn keeps_order(call: &ScalarFunction) -> Option<usize> {
    match call.name() {
        "date_bin" | "date_bin_wallclock" | "date_trunc" => Some(1),
        "tz" | AS_LOCAL | IN_ZONE => Some(0),
        name if name.starts_with(BY_THE_CLOCK) => Some(0),
        _ => None,
    }
}

/// The same for a call that reads a zone's clock, which keeps the order of times except where that goes back.
pub(crate) fn reads_clock(call: &ScalarFunction) -> Option<usize> {
    match call.name() {
        "to_local_time" => Some(0),
        "timezone" => Some(1),
        _ => None,
    }
}

/// Whether `time` is a sum by a zone's clock, which keeps the order of times except around a change of that clock.
pub(crate) fn is_by_the_clock(time: &Expr) -> bool {
    matches!(time, Expr::ScalarFunction(call) if call.name().starts_with(BY_THE_CLOCK))
}

/// The type of `time`, if it has a zone and counts nanoseconds.
fn zoned(time: &Expr, schema: &DFSchema) -> Option<DataType> {
    Some(type_of(time, schema))
        .filter(|kind| matches!(kind, DataType::Timestamp(TimeUnit::Nanosecond, Some(_))))
}

fn has_days(span: &IntervalMonthDayNano) -> bool {
    span.months != 0 || span.days != 0
}

/// Arrow fails to add days to a time if the clocks skip the result, or show it twice.
pub(super) fn by_the_clock(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) = expr
    else {
        return Ok(None);
    };
    let (time, span) = match type_of(right, schema) {
        DataType::Timestamp(..) if *op == Operator::Plus => (right, left),
        _ => (left, right),
    };
    let is_span = matches!(type_of(span, schema), DataType::Interval(_) | DataType::Duration(_));
    let may_have_days = match span.as_literal() {
        Some(ScalarValue::IntervalMonthDayNano(Some(span))) => has_days(span),
        _ => is_interval(&type_of(span, schema)),
    };
    // A chain becomes one call, since the optimiser's time grows steeply with the nesting of calls.
    let (signs, operands) = match &**time {
        Expr::ScalarFunction(call) if is_span && call.name().starts_with(BY_THE_CLOCK) => {
            (&call.name()[BY_THE_CLOCK.len()..], &call.args[..])
        }
        other if may_have_days => ("", std::slice::from_ref(other)),
        _ => return Ok(None),
    };
    let Some(kind) = zoned(&operands[0], schema) else { return Ok(None) };
    let (signs, operands) = (format!("{signs}{op}"), operands.iter().chain([&**span]).cloned().collect());
    let name = format!("{BY_THE_CLOCK}{signs}");
    let run = move |of: &[ArrayRef], _: &DataType| {
        signs.chars().zip(&of[1..]).try_fold(of[0].clone(), |times, (sign, spans)| {
            let spans = arrow::compute::cast(spans, &INTERVAL)?;
            moved(&times, &if sign == '-' { neg(&spans)? } else { spans })
        })
    };
    Ok(Some(kernel(name, kind, run, operands)))
}

fn moved(times: &ArrayRef, spans: &ArrayRef) -> Result<ArrayRef> {
    let times = times.as_primitive::<TimestampNanosecondType>();
    let zone: Tz = times.timezone().expect("the time has a zone").parse()?;
    let each = |time, span| {
        move_one(time, span, zone).ok_or_else(|| ArrowError::ComputeError("a time is out of range".into()))
    };
    let sums: TimestampNanosecondArray =
        try_binary(times, spans.as_primitive::<IntervalMonthDayNanoType>(), each)?;
    Ok(Arc::new(sums.with_timezone_opt(times.timezone())))
}

/// As in PostgreSQL, a skipped time is read by the clock before the change, and one shown twice is the second.
fn move_one(time: i64, span: IntervalMonthDayNano, zone: Tz) -> Option<i64> {
    if !has_days(&span) {
        return time.checked_add(span.nanoseconds);
    }
    let local = add_months(zone.timestamp_nanos(time).naive_local(), span.months)?;
    let local = local.checked_add_signed(TimeDelta::days(span.days.into()))?;
    instant_of(local, zone.offset_from_local_datetime(&local).latest(), zone)?.checked_add(span.nanoseconds)
}

/// Without an `offset`, the clocks skip `local`, and it is read by the one before the change.
pub(super) fn instant_of(local: NaiveDateTime, offset: Option<TzOffset>, zone: Tz) -> Option<i64> {
    let before = || Some(zone.offset_from_utc_datetime(&local.checked_sub_signed(TimeDelta::days(1))?));
    local.checked_sub_offset(offset.or_else(before)?.fix())?.and_utc().timestamp_nanos_opt()
}

/// A window takes that failure of Arrow's for an overflow, and runs its frame on to the end. So it is told first.
pub(super) fn frame_on_the_clock(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let [key] = &call.params.order_by[..] else { return Ok(None) };
    let frame = &call.params.window_frame;
    let offsets = [&frame.start_bound, &frame.end_bound].into_iter().filter_map(|bound| {
        let (Preceding(ScalarValue::IntervalMonthDayNano(Some(span)))
        | Following(ScalarValue::IntervalMonthDayNano(Some(span)))) = bound
        else {
            return None;
        };
        let is_back = matches!(bound, Preceding(_)) == key.asc;
        let signed = if is_back { span.wrapping_neg() } else { *span };
        has_days(span).then(|| lit(ScalarValue::IntervalMonthDayNano(Some(signed))))
    });
    let operands: Vec<_> = [key.expr.clone()].into_iter().chain(offsets).collect();
    let Some(kind) = zoned(&key.expr, schema).filter(|_| operands.len() > 1) else { return Ok(None) };
    let check = |of: &[ArrayRef], _: &DataType| {
        // An offset that passes the end of all times is a true overflow.
        match of[1..].iter().any(|span| add(&of[0], span).is_err() && moved(&of[0], span).is_ok()) {
            true => exec_err!(
                "a window's frame of days ends at a local time that the clocks skip or show twice: \
                 give it in hours, or order by a time without a zone"
            ),
            false => Ok(of[0].clone()),
        }
    };
    let mut call = call.clone();
    call.params.order_by[0].expr = kernel("on_the_clock", kind, check, operands);
    Ok(Some(Expr::WindowFunction(call)))
}

/// The width and the origin of the buckets that `date_trunc` makes.
pub(crate) fn buckets_of_unit(unit: &ScalarValue) -> Option<(IntervalMonthDayNano, i64)> {
    const FIRST_MONDAY: i64 = 4 * DAY;
    let (months, days, nanos, origin) = match &*unit.try_as_str()??.to_ascii_lowercase() {
        "second" => (0, 0, SECOND, 0),
        "minute" => (0, 0, MINUTE, 0),
        "hour" => (0, 0, HOUR, 0),
        "day" => (0, 1, 0, 0),
        "week" => (0, 7, 0, FIRST_MONDAY),
        "month" => (1, 0, 0, 0),
        "quarter" => (3, 0, 0, 0),
        "year" => (12, 0, 0, 0),
        _ => return None,
    };
    Some((IntervalMonthDayNano::new(months, days, nanos), origin))
}

/// `date_trunc` keeps each time's own offset, which makes two days of one whose midnight comes twice.
pub(super) fn truncated(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("date_trunc", [Expr::Literal(unit, _), time]) = (call.name(), &call.args[..]) else {
        return Ok(None);
    };
    // No zone's clocks divide a minute.
    let Some((width, origin)) =
        buckets_of_unit(unit).filter(|(width, _)| !(1..HOUR).contains(&width.nanoseconds))
    else {
        return Ok(None);
    };
    let width = lit(ScalarValue::IntervalMonthDayNano(Some(width)));
    let origin = lit(ScalarValue::TimestampNanosecond(Some(origin), None));
    Ok(zoned(time, schema).map(|_| date_bin_wallclock().call(vec![width, time.clone(), origin])))
}

/// The origin of wall-clock buckets is a local time. One that has a zone or an offset is an instant, so it is read off
/// the buckets' clock.
pub(super) fn local_origin(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let (true, [width, time, origin]) = (call.name().starts_with("date_bin_wallclock"), &call.args[..])
    else {
        return Ok(None);
    };
    let DataType::Timestamp(_, zone @ Some(_)) = type_of(time, schema) else { return Ok(None) };
    let written = match origin {
        Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Timestamp(..)) => &cast.expr,
        other => other,
    };
    let instant = match written.as_literal().and_then(|it| it.try_as_str()?) {
        Some(text) if names_offset(text) => written,
        _ if matches!(type_of(origin, schema), DataType::Timestamp(_, Some(_))) => origin,
        _ => return Ok(None),
    };
    let local =
        to_local_time().call(vec![cast(instant.clone(), DataType::Timestamp(TimeUnit::Nanosecond, zone))]);
    Ok(Some(with_arguments(expr, vec![width.clone(), time.clone(), local])))
}

/// Not UTC's, which by habit ends origins that are meant as written.
fn names_offset(text: &str) -> bool {
    let is_utc = ["Z", "z", "+00", "+0000", "+00:00", "UTC"].iter().any(|end| text.trim_end().ends_with(end));
    !is_utc && has_offset(text)
}

pub(super) fn has_offset(text: &str) -> bool {
    let elsewhere = FixedOffset::east_opt(3600).expect("an hour is an offset");
    let read = string_to_datetime(&Utc, text).ok().zip(string_to_datetime(&elsewhere, text).ok());
    read.is_some_and(|(one, other)| one == other)
}
