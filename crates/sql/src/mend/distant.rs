//! Times run from 1677 to 2262. A bound beyond them, such as `'9999-12-31'` or `now() - interval '1000 years'`, stands
//! for no bound.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use chrono::{DateTime, Months, TimeDelta, Utc};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err};
use datafusion::logical_expr::{Between, BinaryExpr, Cast, Expr, Operator, TryCast, binary_expr, lit};

use super::comparisons::compares;
use super::{kernel, type_of};
use crate::push::{Constants, DAY, SECOND};

/// The first or the last day that drivers have, which they send as infinity. Either is past all times.
pub fn endless(is_past: bool) -> &'static str {
    if is_past { "0001-01-01" } else { "9999-12-31" }
}

/// The text of a date or a time, with such a day for `infinity`.
pub fn finite(text: &str) -> &str {
    let is_endless = text.trim_start_matches(['-', '+']).eq_ignore_ascii_case("infinity");
    if is_endless { endless(text.starts_with('-')) } else { text }
}

pub(super) fn bound(expr: &Expr, schema: &DFSchema, constants: Constants) -> Result<Option<Expr>> {
    let nearest = |bound: &Expr, time: &Expr| {
        if !is_plain_constant(bound) {
            return None;
        }
        let DataType::Timestamp(TimeUnit::Nanosecond, zone) = type_of(time, schema) else { return None };
        let at = instant(bound, constants).filter(|at| at.timestamp_nanos_opt().is_none())?;
        let end = if at.timestamp() < 0 { i64::MIN } else { i64::MAX };
        Some(Box::new(lit(ScalarValue::TimestampNanosecond(Some(end), zone))))
    };
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if compares(*op) => {
            // Every time is after a bound in the past, even the first.
            let against = |time: &Expr, op: Operator, end: Box<Expr>| {
                let is_past =
                    matches!(end.as_literal(), Some(ScalarValue::TimestampNanosecond(Some(..0), _)));
                let op = match (op, is_past) {
                    (Operator::Gt, true) => Operator::GtEq,
                    (Operator::LtEq, true) => Operator::Lt,
                    (Operator::Lt, false) => Operator::LtEq,
                    (Operator::GtEq, false) => Operator::Gt,
                    _ => op,
                };
                binary_expr(time.clone(), op, *end)
            };
            let as_written = nearest(right, left).map(|end| against(left, *op, end));
            as_written.or_else(|| Some(against(right, op.swap()?, nearest(left, right)?)))
        }
        Expr::Between(range) => match (nearest(&range.low, &range.expr), nearest(&range.high, &range.expr)) {
            (None, None) => None,
            (low, high) => {
                let (low, high) = (low.unwrap_or(range.low.clone()), high.unwrap_or(range.high.clone()));
                Some(Expr::Between(Between::new(range.expr.clone(), range.negated, low, high)))
            }
        },
        _ => None,
    })
}

/// Whether it is made of literals, casts, functions and arithmetic.
fn is_plain_constant(expr: &Expr) -> bool {
    let is_other = |part: &Expr| {
        Ok(match part {
            Expr::Literal(..) | Expr::Cast(_) | Expr::Negative(_) | Expr::ScalarFunction(_) => false,
            Expr::BinaryExpr(it) => !it.op.is_numerical_operators(),
            _ => true,
        })
    };
    expr.exists(is_other).is_ok_and(|found| !found)
}

/// The value of a constant time, worked out in a range of some hundred thousand years. Zones are passed over.
fn instant(time: &Expr, constants: Constants) -> Option<DateTime<Utc>> {
    let of_seconds = |seconds: &Expr| {
        let seconds = constants.value(seconds).filter(|it| it.data_type().is_numeric())?;
        let ScalarValue::Int64(seconds) = seconds.cast_to(&DataType::Int64).ok()? else { return None };
        DateTime::from_timestamp(seconds?, 0)
    };
    match time {
        Expr::Cast(cast) if cast.field.data_type().is_temporal() => instant(&cast.expr, constants),
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
            let ScalarValue::IntervalMonthDayNano(Some(span)) = constants.interval(right)? else {
                return None;
            };
            let (at, months) = (instant(left, constants)?, Months::new(span.months.unsigned_abs()));
            let rest = TimeDelta::try_days(span.days.into())?
                .checked_add(&TimeDelta::nanoseconds(span.nanoseconds))?;
            let is_sum = *op == Operator::Plus;
            let at = if is_sum == (span.months > 0) {
                at.checked_add_months(months)
            } else {
                at.checked_sub_months(months)
            };
            at?.checked_add_signed(if is_sum { rest } else { -rest })
        }
        Expr::ScalarFunction(call) if let ("tz", [time, ..]) = (call.name(), &call.args[..]) => {
            instant(time, constants)
        }
        Expr::ScalarFunction(call) if let ("to_timestamp", [time]) = (call.name(), &call.args[..]) => {
            of_seconds(time).or_else(|| instant(time, constants))
        }
        _ if let Some(nanos) = constants.time(time) => Some(DateTime::from_timestamp_nanos(nanos)),
        _ => match constants.value(time)? {
            ScalarValue::TimestampSecond(seconds, _) => DateTime::from_timestamp(seconds?, 0),
            ScalarValue::TimestampMillisecond(millis, _) | ScalarValue::Date64(millis) => {
                DateTime::from_timestamp_millis(millis?)
            }
            ScalarValue::TimestampMicrosecond(micros, _) => DateTime::from_timestamp_micros(micros?),
            ScalarValue::Date32(days) => {
                DateTime::UNIX_EPOCH.checked_add_signed(TimeDelta::try_days(days?.into())?)
            }
            text => string_to_datetime(&Utc, finite(text.try_as_str()??)).ok(),
        },
    }
}

/// A time in a coarser unit reaches the ends of the calendar, where reading a zone's clock would panic.
pub(super) fn on_the_calendar(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_coarse = |it: &Expr| matches!(type_of(it, schema), DataType::Timestamp(unit, Some(_)) if unit != TimeUnit::Nanosecond);
    let operands = match expr {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => std::slice::from_ref(&**expr),
        Expr::ScalarFunction(call) => &call.args,
        _ => return Ok(None),
    };
    if !operands.iter().any(is_coarse) || matches!(type_of(expr, schema), DataType::Timestamp(..)) {
        return Ok(None);
    }
    let run = |of: &[ArrayRef], _: &DataType| {
        let seconds = cast(&cast(&of[0], &DataType::Timestamp(TimeUnit::Second, None))?, &DataType::Int64)?;
        let near = DateTime::<Utc>::MIN_UTC.timestamp() + DAY / SECOND
            ..DateTime::<Utc>::MAX_UTC.timestamp() - DAY / SECOND;
        match seconds.as_primitive::<Int64Type>().iter().flatten().find(|it| !near.contains(it)) {
            Some(far) => exec_err!("{far} seconds from 1970 are out of range for a time in a zone"),
            None => Ok(of[0].clone()),
        }
    };
    let check = |it: Expr| {
        Ok(match is_coarse(&it) {
            true => Transformed::yes(kernel("on_the_calendar", type_of(&it, schema), run, vec![it])),
            false => Transformed::no(it),
        })
    };
    Ok(Some(expr.clone().map_children(check)?.data))
}
