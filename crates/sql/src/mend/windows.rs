//! The bounds of window frames, and the defaults of `lag` and `lead`.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::WindowFrameBound::{self, Following, Preceding};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, LogicalPlan, WindowFrameUnits, cast, lit, when};

use super::integers::WIDE;
use super::{replace_calls, type_of, with_arguments};
use crate::push::DAY;

fn key_type(call: &WindowFunction, schema: &DFSchema) -> DataType {
    call.params.order_by.first().map_or(DataType::Null, |key| type_of(&key.expr, schema))
}

/// An offset without a unit would be months. Over times it is seconds, as `interval '600'` is elsewhere.
pub(super) fn frame_units(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let (kind, mut call, mut has_changed) = (key_type(call, schema), call.clone(), false);
    let frame = &mut call.params.window_frame;
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        if let Preceding(ScalarValue::Utf8(Some(text))) | Following(ScalarValue::Utf8(Some(text))) = bound
            && text.trim().parse::<f64>().is_ok()
        {
            match kind {
                DataType::Date32 | DataType::Date64 => {
                    return plan_err!(
                        "a window's frame over dates needs a unit, as in interval '{text} days'"
                    );
                }
                _ if kind.is_temporal() => (*text, has_changed) = (format!("{text} seconds"), true),
                _ => {}
            }
        }
    }
    Ok(has_changed.then_some(Expr::WindowFunction(call)))
}

/// Refuses an offset below zero. Two offsets to one side are checked against each other part by part, so days are
/// written as hours there. In a zone that changes their length, so it is done only where that check needs it.
pub(super) fn frame_bounds(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let frame = &call.params.window_frame;
    let [start, end] = [offset(&frame.start_bound)?, offset(&frame.end_bound)?];
    let in_nanos = |span: Option<IntervalMonthDayNano>| {
        let span = span.filter(|span| span.months == 0)?;
        i64::from(span.days).checked_mul(DAY)?.checked_add(span.nanoseconds)
    };
    let (Some(from), Some(to)) = (in_nanos(start), in_nanos(end)) else { return Ok(None) };
    if matches!(key_type(call, schema), DataType::Timestamp(_, Some(_))) && start.cmp(&end) == from.cmp(&to) {
        return Ok(None);
    }
    let [start, end] = [from, to].map(|nanos| ScalarValue::from(format!("{nanos} nanoseconds")));
    let mut call = call.clone();
    let frame = &mut call.params.window_frame;
    (frame.start_bound, frame.end_bound) = match (&frame.start_bound, &frame.end_bound) {
        (Preceding(_), Preceding(_)) => (Preceding(start), Preceding(end)),
        (Following(_), Following(_)) => (Following(start), Following(end)),
        _ => return Ok(None),
    };
    Ok(Some(Expr::WindowFunction(call)))
}

/// A bound of a `RANGE` that would lie below zero stops there, which is wrong for a frame that ends before its row.
pub(super) fn unsigned_range(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let frame = &call.params.window_frame;
    let lies_aside = matches!((&frame.start_bound, &frame.end_bound), (Following(_), _) | (_, Preceding(_)));
    if !(frame.units == WindowFrameUnits::Range && lies_aside && key_type(call, schema).is_unsigned_integer())
    {
        return Ok(None);
    }
    let mut call = call.clone();
    let key = &mut call.params.order_by[0].expr;
    *key = cast(key.clone(), WIDE);
    Ok(Some(Expr::WindowFunction(call)))
}

/// Until coercion, the offset of a `RANGE` is text.
fn offset(bound: &WindowFrameBound) -> Result<Option<IntervalMonthDayNano>> {
    let (Preceding(ScalarValue::Utf8(Some(text))) | Following(ScalarValue::Utf8(Some(text)))) = bound else {
        return Ok(None);
    };
    if text.contains('-') && !text.parse::<f64>().is_ok_and(|number| number >= 0.0) {
        return plan_err!("the offset of a window frame cannot be below zero: {text}");
    }
    Ok(text.parse::<f64>().is_err().then(|| parse_interval_month_day_nano(text).ok()).flatten())
}

/// `lag(value, 1, default)` with a default that is not a constant, or that a cast to the value's type would change.
pub(super) fn computed_default(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    replace_calls(node, |expr, schema, calls| {
        let Expr::WindowFunction(call) = expr else { return None };
        let ("lag" | "lead", [value, distance, default]) = (call.fun.name(), &call.params.args[..]) else {
            return None;
        };
        let is_changed_by_cast = match (type_of(value, schema), type_of(default, schema)) {
            (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, None)) => true,
            (value, default) if value.is_integer() && default.is_floating() => true,
            (kind, other)
                if (kind.is_integer() || kind.is_decimal())
                    && (other.is_floating() || other.is_decimal()) =>
            {
                let survives = |it: &ScalarValue| {
                    it.cast_to(&kind).and_then(|it| it.cast_to(&other)).is_ok_and(|back| back == *it)
                };
                kind != other && !default.as_literal().is_some_and(survives)
            }
            _ => false,
        };
        if !default.any_column_refs() && !is_changed_by_cast {
            return None;
        }
        let mut shifted = |value| calls.add(with_arguments(expr, vec![value, distance.clone()]));
        let found = shifted(value.clone());
        if call.params.null_treatment == Some(NullTreatment::IgnoreNulls) {
            return Some(coalesce(vec![found, default.clone()]));
        }
        when(shifted(lit(true)).is_null(), default.clone()).otherwise(found).ok()
    })
}
