//! Values that are compared, matched, sorted or grouped are first given one form for each value.
//!
//! Arrow compares bits and parts. So the two zeros of a float differ, a NaN lies below or above all numbers by a
//! sign that nobody chose, and 48 hours are less than one day. Here NaN is the greatest number, and a month is 30
//! days of 24 hours, as in PostgreSQL and DuckDB.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit};
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Operator, SortExpr};
use windlass_base::HashMap;

use super::sets::columns_of;
use super::{kernel, type_of};
use crate::push::DAY;

pub(super) const DAYS_IN_MONTH: i32 = 30;

/// Whether values of a type are to be mended in this pass.
type Applies = fn(&DataType) -> bool;

pub(super) fn is_interval(kind: &DataType) -> bool {
    *kind == DataType::Interval(IntervalUnit::MonthDayNano)
}

pub(super) fn of_intervals(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    if let Expr::InSubquery(among) = expr
        && is_interval(&type_of(&among.expr, schema))
    {
        let (mut among, rows) = (among.clone(), among.subquery.subquery.clone());
        let lengths = columns_of(&rows).into_iter().map(|span| by_length(span).alias("__length"));
        among.subquery.subquery = LogicalPlanBuilder::new_from_arc(rows).project(lengths)?.build()?.into();
        *among.expr = by_length(std::mem::take(&mut among.expr));
        return Ok(Some(Expr::InSubquery(among)));
    }
    Ok(operands(expr, &Mender { schema, applies: is_interval, only_constants: false }))
}

pub(super) fn of_floats(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(operands(expr, &Mender { schema, applies: has_floats, only_constants: false }))
}

/// These hide nothing from push-down, since they are folded.
pub(super) fn of_constant_floats(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let may_fold = !matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_));
    Ok(may_fold
        .then(|| operands(expr, &Mender { schema, applies: has_floats, only_constants: true }))
        .flatten())
}

fn has_floats(kind: &DataType) -> bool {
    kind.is_floating() || matches!(kind, DataType::List(item) if item.data_type().is_floating())
}

fn is_constant(value: &Expr) -> bool {
    let reads = |part: &Expr| {
        Ok(matches!(part, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_)))
    };
    matches!(value.exists(reads), Ok(false))
}

pub(super) fn by_length(span: Expr) -> Expr {
    kernel("in_days", DataType::Interval(IntervalUnit::MonthDayNano), |of, _| in_days(&of[0]), vec![span])
}

/// Applies `change` to `values` or, if they are lists, to their items.
pub(super) fn over_items(
    values: &ArrayRef,
    change: &dyn Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let Some(lists) = values.as_list_opt::<i32>() else { return change(values) };
    let (item, offsets, items, nulls) = lists.clone().into_parts();
    let items = change(&items)?;
    let item = Arc::unwrap_or_clone(item).with_data_type(items.data_type().clone());
    Ok(Arc::new(ListArray::try_new(item.into(), offsets, items, nulls)?))
}

pub(super) fn compares(op: Operator) -> bool {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

struct Mender<'a> {
    schema: &'a DFSchema,
    applies: Applies,
    only_constants: bool,
}

impl Mender<'_> {
    /// Whether any of `values` has changed. With `keep_zeros`, -0.0 stays, as it does in an owner's extremes.
    fn mend<'e>(&self, values: impl IntoIterator<Item = &'e mut Expr>, keep_zeros: bool) -> bool {
        let mut has_changed = false;
        for value in values.into_iter().filter(|value| !self.only_constants || is_constant(value)) {
            let kind = type_of(value, self.schema);
            let is_plain = |float: f64| !float.is_nan() && float.to_bits() != (-0f64).to_bits();
            let is_ready = value.as_literal().is_some_and(|it| f64::try_from(it.clone()).is_ok_and(is_plain));
            if (self.applies)(&kind) && !is_ready {
                let old = std::mem::take(value);
                *value = match (is_interval(&kind), keep_zeros) {
                    (true, _) => by_length(old),
                    (false, true) => kernel("one_nan", kind, |of, _| floats(&of[0], -0.0), vec![old]),
                    (false, false) => kernel("comparable", kind, |of, _| floats(&of[0], 0.0), vec![old]),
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
        let ranks = matches!(name, "min" | "max");
        let counts = name == "approx_distinct" || is_distinct && name == "count";
        // An interval that is returned must be as it was, which `intervals` sees to.
        let is_returned = !counts && arguments.iter().any(|value| is_interval(&type_of(value, self.schema)));
        !is_returned && (ranks || is_distinct || counts) && self.mend(arguments.first_mut(), ranks)
    }
}

fn operands(expr: &Expr, mender: &Mender) -> Option<Expr> {
    let applies = |value: &Expr| (mender.applies)(&type_of(value, mender.schema));
    let may_change = match expr {
        Expr::BinaryExpr(binary) => compares(binary.op) && applies(&binary.right),
        Expr::Between(range) => applies(&range.expr),
        Expr::InList(list) => applies(&list.expr),
        Expr::Case(case) => case.expr.as_deref().is_some_and(applies),
        Expr::ScalarFunction(call) => {
            matches!(
                call.name(),
                "nullif"
                    | "greatest"
                    | "least"
                    | "array_max"
                    | "array_min"
                    | "array_sort"
                    | "array_has"
                    | "array_position"
            ) && call.args.first().is_some_and(applies)
        }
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
        Expr::ScalarFunction(call) => {
            let keep_zeros = matches!(call.name(), "array_max" | "array_min" | "array_sort");
            mender.mend(&mut call.args, keep_zeros)
        }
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
    let of_input = |index: usize| Mender { schema: &schemas[index], applies, only_constants: false };
    let has_changed = match &mut node {
        LogicalPlan::Sort(sort) => of_input(0).mend_order(&mut sort.expr),
        LogicalPlan::Join(join) => {
            let has_changed = join.on.iter_mut().fold(false, |so_far, (left, right)| {
                so_far | of_input(0).mend([left], false) | of_input(1).mend([right], false)
            });
            if has_changed {
                name_apart(join.on.iter_mut().map(|(left, _)| left), &schemas[0]);
                name_apart(join.on.iter_mut().map(|(_, right)| right), &schemas[1]);
            }
            has_changed
        }
        LogicalPlan::AsOfJoin(join) => {
            let nearest = &mut *join.match_condition;
            let pairs = join.on.iter_mut().map(|(left, right)| (left, right));
            pairs.chain([(&mut nearest.left, &mut nearest.right)]).fold(false, |so_far, (left, right)| {
                so_far | of_input(0).mend([left], false) | of_input(1).mend([right], false)
            })
        }
        LogicalPlan::Distinct(Distinct::On(on)) => {
            let order = on.sort_expr.as_deref_mut().unwrap_or_default();
            of_input(0).mend_order(order) | of_input(0).mend(&mut on.on_expr, false)
        }
        // Groups of intervals are left to `intervals`.
        LogicalPlan::Aggregate(aggregate) if applies(&DataType::Float64) => {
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

/// `value` as it is to be grouped by, where [`keys`] will not see it.
pub(crate) fn as_key(mut value: Expr, schema: &DFSchema) -> Expr {
    Mender { schema, applies: DataType::is_floating, only_constants: false }.mend([&mut value], false);
    value
}

/// DataFusion computes the keys of one side under their names, which leave casts out and must not repeat.
fn name_apart<'e>(keys: impl Iterator<Item = &'e mut Expr>, schema: &DFSchema) {
    let mut named: HashMap<String, Expr> = HashMap::default();
    for (index, key) in keys.enumerate().filter(|(_, key)| matches!(key, Expr::ScalarFunction(_))) {
        if named.entry(key.schema_name().to_string()).or_insert_with(|| key.clone()) != key {
            let kind = type_of(key, schema);
            *key = kernel(format!("key_{index}"), kind, |of, _| Ok(of[0].clone()), vec![std::mem::take(key)]);
        }
    }
}

/// For sorting without a plan.
pub(crate) fn comparable(values: &ArrayRef) -> Result<ArrayRef> {
    match values.data_type() {
        kind if kind.is_floating() => floats(values, 0.0),
        kind if is_interval(kind) => in_days(values),
        _ => Ok(values.clone()),
    }
}

/// Adding 0.0 makes -0.0 positive, and adding -0.0 changes nothing.
fn floats(values: &ArrayRef, zero: f64) -> Result<ArrayRef> {
    if let DataType::List(_) = values.data_type() {
        return over_items(values, &|items| floats(items, zero));
    }
    let wide = cast(values, &DataType::Float64)?;
    let wide = wide.as_primitive::<Float64Type>();
    let mend = |value: f64| if value.is_nan() { f64::NAN } else { value + zero };
    if wide.values().iter().fold(true, |so_far, &value| so_far & (mend(value).to_bits() == value.to_bits())) {
        return Ok(values.clone());
    }
    Ok(cast(&wide.unary::<_, Float64Type>(mend), values.data_type())?)
}

fn in_days(intervals: &ArrayRef) -> Result<ArrayRef> {
    let mend = |IntervalMonthDayNano { months, days, nanoseconds }| {
        let days =
            i64::from(months) * i64::from(DAYS_IN_MONTH) + i64::from(days) + nanoseconds.div_euclid(DAY);
        let days = days.try_into().map_err(|_| ArrowError::ArithmeticOverflow(format!("{days} days")))?;
        Ok::<_, ArrowError>(IntervalMonthDayNano::new(0, days, nanoseconds.rem_euclid(DAY)))
    };
    let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
    Ok(Arc::new(intervals.try_unary::<_, IntervalMonthDayNanoType, _>(mend)?))
}
