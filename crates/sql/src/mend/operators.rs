//! Operators on types for which DataFusion's planner has none, or the wrong one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{
    DataType, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use arrow::error::ArrowError;
use chrono::Utc;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::math::power;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{self as logical, Expr};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::comparisons::{DAYS_IN_MONTH, is_interval};
use super::{kernel, type_of};
use crate::parse::MAX_NESTING;
use crate::push::DAY;

pub(super) const MULTIPLY_SPAN: &str = "multiply_span";

#[derive(Debug)]
pub(crate) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{BitwiseXor, Divide, Eq, Minus, Multiply, NotEq, StringConcat};
        let planned = match raw.op {
            BitwiseXor => Some(caret(&raw, schema)?),
            Multiply => scaled(&raw.left, &raw.right, false, schema)
                .or_else(|| scaled(&raw.right, &raw.left, false, schema)),
            Divide => scaled(&raw.left, &raw.right, true, schema),
            Minus => {
                unquote_time(&mut raw.right, &raw.left, schema);
                None
            }
            StringConcat => {
                super::arrays::unquote(&mut raw.right, &raw.left, schema);
                super::arrays::unquote(&mut raw.left, &raw.right, schema);
                super::nulls::joined(&raw.left, &raw.right, schema)
            }
            Eq | NotEq => {
                unquote(&mut raw.right, &raw.left, schema);
                unquote(&mut raw.left, &raw.right, schema);
                None
            }
            _ => None,
        };
        if planned.as_ref().is_some_and(|call| nesting(call) > MAX_NESTING) {
            return plan_err!("the query chains more than {MAX_NESTING} powers or multiples of an interval");
        }
        Ok(planned.map_or(PlannerResult::Original(raw), PlannerResult::Planned))
    }
}

/// Each of these operators is a call, and the optimiser's time grows steeply with the nesting of calls.
fn nesting(expr: &Expr) -> usize {
    match expr {
        Expr::ScalarFunction(call) => 1 + call.args.first().map_or(0, nesting),
        _ => 0,
    }
}

/// `^` is a power. Of two integers, some databases take it for that and others for their exclusive or.
fn caret(raw: &RawBinaryExpr, schema: &DFSchema) -> Result<Expr> {
    let is_whole = |kind: DataType| kind.is_integer() || matches!(kind, DataType::Decimal128(_, 0));
    if [&raw.left, &raw.right].into_iter().all(|side| is_whole(type_of(side, schema))) {
        return plan_err!(
            "^ of two integers is unclear: write power(a, b), or (a XOR b) for their exclusive or"
        );
    }
    Ok(power().call(vec![raw.left.clone(), raw.right.clone()]))
}

/// Grafana puts quotes around every variable.
fn unquote(value: &mut Expr, other: &Expr, schema: &DFSchema) -> bool {
    let is_quoted = matches!(value, Expr::Literal(ScalarValue::Utf8(_), _));
    let applies = is_quoted && type_of(other, schema) == DataType::Boolean;
    if applies {
        *value = logical::cast(std::mem::take(value), DataType::Boolean);
    }
    applies
}

/// Text that is taken from a time would be read as an interval, even if it is a time.
fn unquote_time(value: &mut Expr, other: &Expr, schema: &DFSchema) {
    let text = value.as_literal().and_then(|it| it.try_as_str()?);
    if text.is_some_and(|it| string_to_datetime(&Utc, it).is_ok())
        && let DataType::Timestamp(_, zone) = type_of(other, schema)
    {
        *value = logical::cast(std::mem::take(value), DataType::Timestamp(TimeUnit::Nanosecond, zone));
    }
}

pub(super) fn quoted_booleans(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::InList(list) = expr else { return Ok(None) };
    let Some(mut list) = (type_of(&list.expr, schema) == DataType::Boolean).then(|| list.clone()) else {
        return Ok(None);
    };
    let unquoted =
        list.list.iter_mut().map(|value| unquote(value, &list.expr, schema)).filter(|&it| it).count();
    Ok((unquoted > 0).then_some(Expr::InList(list)))
}

/// An interval or a duration times or over a number.
fn scaled(span: &Expr, number: &Expr, divides: bool, schema: &DFSchema) -> Option<Expr> {
    let kind = type_of(span, schema);
    if !(is_interval(&kind) || matches!(kind, DataType::Duration(_))) || !type_of(number, schema).is_numeric()
    {
        return None;
    }
    let operands = vec![span.clone(), logical::cast(number.clone(), DataType::Float64)];
    Some(match divides {
        true => kernel("divide_span", kind, |of, kind| scale(of, kind, true), operands),
        false => kernel(MULTIPLY_SPAN, kind, |of, kind| scale(of, kind, false), operands),
    })
}

fn scale(operands: &[ArrayRef], kind: &DataType, divides: bool) -> Result<ArrayRef> {
    let numbers = operands[1].as_primitive::<Float64Type>();
    let out_of_range = || ArrowError::ComputeError("an interval is out of range".into());
    if let Some(intervals) = operands[0].as_primitive_opt::<IntervalMonthDayNanoType>() {
        let each = |span, number| scale_interval(span, number, divides).ok_or_else(out_of_range);
        let scaled: IntervalMonthDayNanoArray = try_binary(intervals, numbers, each)?;
        return Ok(Arc::new(scaled));
    }
    let each = |ticks, number| scale_ticks(ticks, number, divides).ok_or_else(out_of_range);
    let ticks = cast(&operands[0], &DataType::Int64)?;
    let scaled: Int64Array = try_binary(ticks.as_primitive::<Int64Type>(), numbers, each)?;
    Ok(cast(&scaled, kind)?)
}

/// Exact if `number` is whole.
fn scale_ticks(ticks: i64, number: f64, divides: bool) -> Option<i64> {
    match (whole(number).filter(|_| number.fract() == 0.0), divides) {
        (Some(number), true) => ticks.checked_div(number),
        (Some(number), false) => ticks.checked_mul(number),
        (None, true) => whole((ticks as f64 / number).round()),
        (None, false) => whole((ticks as f64 * number).round()),
    }
}

/// What is left of a month becomes days, and of a day hours.
fn scale_interval(span: IntervalMonthDayNano, number: f64, divides: bool) -> Option<IntervalMonthDayNano> {
    let apply = |part: i32| if divides { f64::from(part) / number } else { f64::from(part) * number };
    let months = apply(span.months);
    let days = apply(span.days) + months.fract() * f64::from(DAYS_IN_MONTH);
    // A float of days is exact to about a microsecond.
    let rest = whole((days.fract() * (DAY / 1000) as f64).round())? * 1000;
    let nanos = scale_ticks(span.nanoseconds, number, divides)?.checked_add(rest)?;
    Some(IntervalMonthDayNano::new(whole(months)?.try_into().ok()?, whole(days)?.try_into().ok()?, nanos))
}

fn whole(number: f64) -> Option<i64> {
    (number.abs() < i64::MAX as f64).then_some(number as i64)
}
