//! Values that are compared, matched, sorted or grouped are first given one form for each value.
//!
//! Arrow compares bits and parts. So the two zeros of a float differ, a NaN lies below or above all numbers by a
//! sign that nobody chose, and 48 hours are less than one day. Here NaN is the greatest number, and a month is 30
//! days of 24 hours, as in PostgreSQL and DuckDB.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit};
use arrow::error::ArrowError;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, SortExpr};

use super::{kernel, type_of};
use crate::push::DAY;

pub(super) const DAYS_IN_MONTH: i32 = 30;

/// Whether values of a type are to be mended in this pass.
type Applies = fn(&DataType) -> bool;

pub(super) fn is_interval(kind: &DataType) -> bool {
    *kind == DataType::Interval(IntervalUnit::MonthDayNano)
}

pub(super) fn of_intervals(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(operands(expr, &Mender { schema, applies: is_interval }))
}

pub(super) fn of_floats(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(operands(expr, &Mender { schema, applies: DataType::is_floating }))
}

pub(super) fn compares(op: Operator) -> bool {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

struct Mender<'a> {
    schema: &'a DFSchema,
    applies: Applies,
}

impl Mender<'_> {
    /// Whether any of `values` has changed. With `keep_zeros`, -0.0 stays, as it does in an owner's extremes.
    fn mend<'e>(&self, values: impl IntoIterator<Item = &'e mut Expr>, keep_zeros: bool) -> bool {
        let mut has_changed = false;
        for value in values {
            let kind = type_of(value, self.schema);
            let is_plain = |float: f64| !float.is_nan() && float.to_bits() != (-0f64).to_bits();
            let is_ready = value.as_literal().is_some_and(|it| f64::try_from(it.clone()).is_ok_and(is_plain));
            if (self.applies)(&kind) && !is_ready {
                let old = vec![std::mem::take(value)];
                *value = match (is_interval(&kind), keep_zeros) {
                    (true, _) => kernel("in_days", kind, in_days, old),
                    (false, true) => kernel("one_nan", kind, |of, _| floats(&of[0], -0.0), old),
                    (false, false) => kernel("comparable", kind, |of, _| floats(&of[0], 0.0), old),
                };
                has_changed = true;
            }
        }
        has_changed
    }

    fn mend_order(&self, keys: &mut [SortExpr]) -> bool {
        self.mend(keys.iter_mut().map(|key| &mut key.expr), false)
    }

    fn mend_aggregate(&self, name: &str, is_distinct: bool, arguments: &mut [Expr]) -> bool {
        let ranks = matches!(name, "min" | "max" | "selector_min" | "selector_max");
        (ranks || is_distinct || name == "approx_distinct") && self.mend(arguments.first_mut(), ranks)
    }
}

fn operands(expr: &Expr, mender: &Mender) -> Option<Expr> {
    let applies = |value: &Expr| (mender.applies)(&type_of(value, mender.schema));
    let may_change = match expr {
        Expr::BinaryExpr(binary) => compares(binary.op) && applies(&binary.right),
        Expr::Between(range) => applies(&range.expr),
        Expr::InList(list) => applies(&list.expr),
        Expr::Case(case) => case.expr.as_deref().is_some_and(applies),
        Expr::ScalarFunction(call) => matches!(call.name(), "nullif" | "greatest" | "least"),
        Expr::AggregateFunction(_) | Expr::WindowFunction(_) => true,
        _ => false,
    };
    let mut expr = may_change.then(|| expr.clone())?;
    let has_changed = match &mut expr {
        Expr::BinaryExpr(binary) => mender.mend([&mut *binary.left, &mut binary.right], false),
        Expr::Between(range) => mender.mend([&mut *range.expr, &mut range.low, &mut range.high], false),
        Expr::InList(list) => mender.mend(list.list.iter_mut().chain([&mut *list.expr]), false),
        Expr::Case(case) => {
            let whens = case.when_then_expr.iter_mut().map(|(when, _)| when);
            mender.mend(whens.chain(&mut case.expr).map(|value| &mut **value), false)
        }
        Expr::ScalarFunction(call) => mender.mend(&mut call.args, false),
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            // An ordered-set aggregate names its argument again as its order.
            (!call.func.supports_within_group_clause() && mender.mend_order(&mut params.order_by))
                | mender.mend_aggregate(call.func.name(), params.distinct, &mut params.args)
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            mender.mend_order(&mut params.order_by)
                | mender.mend(&mut params.partition_by, false)
                | mender.mend_aggregate(call.fun.name(), params.distinct, &mut params.args)
        }
        _ => false,
    };
    has_changed.then_some(expr)
}

/// Mends what a node sorts, groups or joins by.
pub(super) fn keys(mut node: LogicalPlan, applies: Applies) -> Result<Transformed<LogicalPlan>> {
    let schemas: Vec<_> = node.inputs().iter().map(|input| input.schema().clone()).collect();
    let of_input = |index: usize| Mender { schema: &schemas[index], applies };
    let has_changed = match &mut node {
        LogicalPlan::Sort(sort) => of_input(0).mend_order(&mut sort.expr),
        LogicalPlan::Join(join) => join.on.iter_mut().fold(false, |so_far, (left, right)| {
            so_far | of_input(0).mend([left], false) | of_input(1).mend([right], false)
        }),
        LogicalPlan::Aggregate(aggregate) => {
            let keys = aggregate.group_expr.iter_mut().filter(|key| !matches!(key, Expr::GroupingSet(_)));
            keys.fold(false, |so_far, key| {
                let (name, mut value) =
                    (NamePreserver::new_for_projection().save(key), key.clone().unalias());
                if !of_input(0).mend([&mut value], false) {
                    return so_far;
                }
                *key = name.restore(value);
                true
            })
        }
        _ => false,
    };
    Ok(Transformed::new_transformed(node, has_changed))
}

/// For sorting without a plan.
pub(crate) fn comparable(values: &ArrayRef) -> Result<ArrayRef> {
    if values.data_type().is_floating() { floats(values, 0.0) } else { Ok(values.clone()) }
}

/// Adding 0.0 makes -0.0 positive, and adding -0.0 changes nothing.
fn floats(values: &ArrayRef, zero: f64) -> Result<ArrayRef> {
    let wide = cast(values, &DataType::Float64)?;
    let wide = wide.as_primitive::<Float64Type>();
    let mend = |value: f64| if value.is_nan() { f64::NAN } else { value + zero };
    if wide.values().iter().fold(true, |so_far, &value| so_far & (mend(value).to_bits() == value.to_bits())) {
        return Ok(values.clone());
    }
    Ok(cast(&wide.unary::<_, Float64Type>(mend), values.data_type())?)
}

fn in_days(intervals: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let mend = |IntervalMonthDayNano { months, days, nanoseconds }| {
        let days =
            i64::from(months) * i64::from(DAYS_IN_MONTH) + i64::from(days) + nanoseconds.div_euclid(DAY);
        let days = days.try_into().map_err(|_| ArrowError::ArithmeticOverflow(format!("{days} days")))?;
        Ok::<_, ArrowError>(IntervalMonthDayNano::new(0, days, nanoseconds.rem_euclid(DAY)))
    };
    let intervals = intervals[0].as_primitive::<IntervalMonthDayNanoType>();
    Ok(Arc::new(intervals.try_unary::<_, IntervalMonthDayNanoType, _>(mend)?))
}
