//! The bounds of window frames, and the defaults of `lag` and `lead`.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::IntervalMonthDayNano;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::WindowFrameBound::{self, Following, Preceding};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::{Expr, LogicalPlan, lit, when};

use super::{replace_calls, with_arguments};
use crate::push::DAY;

/// Refuses an offset below zero. Two offsets to one side are checked against each other part by part, so days are
/// written as hours there.
pub(super) fn frame_bounds(expr: &Expr, _: &DFSchema) -> Result<Option<Expr>> {
    let Expr::WindowFunction(call) = expr else { return Ok(None) };
    let frame = &call.params.window_frame;
    let [start, end] = [offset(&frame.start_bound)?, offset(&frame.end_bound)?];
    let in_nanos = |span: Option<IntervalMonthDayNano>| {
        let span = span.filter(|span| span.months == 0)?;
        let nanos = i64::from(span.days).checked_mul(DAY)?.checked_add(span.nanoseconds)?;
        Some(ScalarValue::from(format!("{nanos} nanoseconds")))
    };
    let (Some(start), Some(end)) = (in_nanos(start), in_nanos(end)) else { return Ok(None) };
    let mut call = call.clone();
    let frame = &mut call.params.window_frame;
    (frame.start_bound, frame.end_bound) = match (&frame.start_bound, &frame.end_bound) {
        (Preceding(_), Preceding(_)) => (Preceding(start), Preceding(end)),
        (Following(_), Following(_)) => (Following(start), Following(end)),
        _ => return Ok(None),
    };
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

/// `lag(value, 1, default)` with a default that is not a constant.
pub(super) fn computed_default(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    replace_calls(node, |expr, _, calls| {
        let Expr::WindowFunction(call) = expr else { return None };
        let ("lag" | "lead", [value, distance, default]) = (call.fun.name(), &call.params.args[..]) else {
            return None;
        };
        if !default.any_column_refs() {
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
