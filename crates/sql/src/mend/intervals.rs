//! Intervals that are read from text, or picked by their length and then returned as they were.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray, ListArray};
use arrow::compute::kernels::cast_utils::{
    IntervalParseConfig, IntervalUnit as Unit, parse_interval_month_day_nano_config,
};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{cast, nullif, sum_checked};
use arrow::datatypes::{
    DataType, Decimal256Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit, i256,
};
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::array_agg::array_agg_udaf;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::functions_aggregate::min_max::min_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    self as logical, Aggregate, Distinct, Expr, GroupingSet, LogicalPlan, LogicalPlanBuilder, SortExpr, lit,
};

use super::comparisons::{DAYS_IN_MONTH, by_length, comparable, is_interval, over_items};
use super::sets::columns_of;
use super::{Calls, aggregate_call, kernel, replace_calls, type_of, with_arguments};
use crate::push::DAY;

pub(super) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const PACKED: DataType = DataType::Decimal256(76, 0);

/// A number without a unit is seconds, as in `interval '600'`. To a cast it would be months.
pub(crate) fn parse(text: &str) -> Result<IntervalMonthDayNano, ArrowError> {
    parse_interval_month_day_nano_config(text, IntervalParseConfig::new(Unit::Second))
}

/// Coercion would read such text itself, and leave no cast for [`from_text`]. It would also take the time to
/// nanoseconds.
pub(super) fn quoted_width(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let (true, [Expr::Literal(width, _), time, rest @ ..]) =
        (call.name().starts_with("date_bin"), &call.args[..])
    else {
        return Ok(None);
    };
    let width = width.try_as_str().flatten().and_then(|text| parse(text).ok());
    Ok(width.map(|width| {
        let time = match type_of(time, schema) {
            DataType::Timestamp(unit, zone) if unit != TimeUnit::Nanosecond => {
                logical::cast(time.clone(), DataType::Timestamp(TimeUnit::Nanosecond, zone))
            }
            _ => time.clone(),
        };
        with_arguments(expr, [&[lit(ScalarValue::IntervalMonthDayNano(Some(width))), time], rest].concat())
    }))
}

pub(super) fn from_text(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (text, to, name) = match expr {
        Expr::Cast(cast) => (&cast.expr, cast.field.data_type(), "to_interval"),
        Expr::TryCast(cast) => (&cast.expr, cast.field.data_type(), "try_to_interval"),
        _ => return Ok(None),
    };
    let may_fail = matches!(expr, Expr::Cast(_));
    let run = move |texts: &[ArrayRef], _: &DataType| {
        let each = |text: Option<&str>| match text.map(parse).transpose() {
            Err(_) if !may_fail => Ok(None),
            other => other,
        };
        let texts = cast(&texts[0], &DataType::Utf8)?;
        let spans: Result<IntervalMonthDayNanoArray, _> = texts.as_string::<i32>().iter().map(each).collect();
        Ok(Arc::new(spans?) as _)
    };
    let applies = is_interval(to) && type_of(text, schema).is_string();
    // A kernel may give NULL only if an argument can be NULL.
    let arguments = || [(**text).clone()].into_iter().chain((!may_fail).then(Expr::default)).collect();
    Ok(applies.then(|| kernel(name, INTERVAL, run, arguments())))
}

/// A number that sorts as the interval's length does, with its months and days in the lowest 64 bits.
fn pack(spans: &ArrayRef) -> Result<ArrayRef> {
    let pack = |IntervalMonthDayNano { months, days, nanoseconds }| {
        let parts = u64::from(months as u32) << 32 | u64::from(days as u32);
        let length = nanos_of(months, days) + i128::from(nanoseconds);
        (i256::from_i128(length) << 64) | i256::from_i128(parts.into())
    };
    let numbers = spans.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Decimal256Type>(pack);
    Ok(Arc::new(numbers.with_data_type(PACKED)))
}

fn packed(span: Expr) -> Expr {
    kernel("pack_interval", PACKED, |of, _| pack(&of[0]), vec![span])
}

fn unpack(number: i256) -> IntervalMonthDayNano {
    let (months, days) = ((number.as_i128() >> 32) as i32, number.as_i128() as i32);
    IntervalMonthDayNano::new(months, days, ((number >> 64u8).as_i128() - nanos_of(months, days)) as i64)
}

fn unpacked(number: Expr) -> Expr {
    unpacked_as(INTERVAL, number)
}

/// `kind` is that of an interval, or of a list of them.
fn unpacked_as(kind: DataType, numbers: Expr) -> Expr {
    let each = |numbers: &ArrayRef| {
        Ok(Arc::new(numbers.as_primitive::<Decimal256Type>().unary::<_, IntervalMonthDayNanoType>(unpack))
            as _)
    };
    kernel("unpack_interval", kind, move |of, _| over_items(&of[0], &each), vec![numbers])
}

fn has_intervals(kind: &DataType) -> bool {
    is_interval(kind) || matches!(kind, DataType::List(item) if is_interval(item.data_type()))
}

/// The functions that sort or search a list.
pub(super) fn in_lists(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let (Some([list, rest @ ..]), true) = (call.args.get(..), call.name().starts_with("array_")) else {
        return Ok(None);
    };
    let DataType::List(item) = type_of(list, schema) else { return Ok(None) };
    Ok(match call.name() {
        _ if !is_interval(item.data_type()) => None,
        "array_max" | "array_min" | "array_sort" => {
            let kind = DataType::List(Arc::unwrap_or_clone(item).with_data_type(PACKED).into());
            let numbers =
                kernel("pack_intervals", kind, |of, _| over_items(&of[0], &pack), vec![list.clone()]);
            Some(unpacked_as(type_of(expr, schema), with_arguments(expr, [&[numbers], rest].concat())))
        }
        "array_has" | "array_has_any" | "array_has_all" | "array_position" | "array_positions" => {
            let lengths = |value: &Expr| match type_of(value, schema) {
                kind if has_intervals(&kind) => {
                    kernel("all_in_days", kind, |of, _| over_items(&of[0], &comparable), vec![value.clone()])
                }
                _ => value.clone(),
            };
            Some(with_arguments(expr, call.args.iter().map(lengths).collect()))
        }
        _ => None,
    })
}

/// For each list of packed intervals, one of each length: the one that a group would show.
fn one_of_each_length(lists: &ArrayRef) -> impl Iterator<Item = Option<Vec<Option<IntervalMonthDayNano>>>> {
    lists.as_list::<i32>().iter().map(|list| {
        let mut numbers: Vec<_> = list?.as_primitive::<Decimal256Type>().iter().collect();
        let mut sorted: Vec<_> = numbers.iter().flatten().copied().collect();
        sorted.sort_unstable();
        sorted.dedup_by_key(|number| *number >> 64u8);
        numbers.retain(|number| number.is_none_or(|it| sorted.binary_search(&it).is_ok()));
        Some(numbers.into_iter().map(|number| number.map(unpack)).collect())
    })
}

/// What stands for a call that would compare intervals by their parts.
fn by_packed(call: &Expr, schema: &DFSchema, calls: &mut Calls) -> Option<Expr> {
    let (name, [span]) = aggregate_call(call)? else { return None };
    if !is_interval(&type_of(span, schema)) {
        return None;
    }
    let mut of_packed = with_arguments(call, vec![packed(span.clone())]);
    if matches!(name, "min" | "max") {
        return Some(unpacked(calls.add(of_packed)));
    }
    let run = match name {
        "array_agg" => |of: &[ArrayRef], _: &DataType| {
            let lists = one_of_each_length(&of[0]);
            Ok(Arc::new(ListArray::from_iter_primitive::<IntervalMonthDayNanoType, _, _>(lists)) as ArrayRef)
        },
        "sum" => |of: &[ArrayRef], _: &DataType| {
            let total = |spans: Option<Vec<_>>| {
                sum_checked(&IntervalMonthDayNanoArray::from(spans.unwrap_or_default()))
            };
            let sums: Result<IntervalMonthDayNanoArray, _> = one_of_each_length(&of[0]).map(total).collect();
            Ok(Arc::new(sums?) as ArrayRef)
        },
        _ => return None,
    };
    match &mut of_packed {
        Expr::AggregateFunction(list) if list.params.distinct => {
            list.func = array_agg_udaf();
            // Distinct values can be ordered only by themselves.
            let is_own = |key: &&mut SortExpr| key.expr == by_length(span.clone());
            list.params.order_by.iter_mut().filter(is_own).for_each(|key| key.expr = packed(span.clone()));
        }
        Expr::WindowFunction(list) if list.params.distinct => list.fun = array_agg_udaf().into(),
        _ => return None,
    }
    Some(kernel(format!("distinct_{name}"), type_of(call, schema), run, vec![calls.add(of_packed)]))
}

fn nanos_of(months: i32, days: i32) -> i128 {
    (i128::from(months) * i128::from(DAYS_IN_MONTH) + i128::from(days)) * i128::from(DAY)
}

/// `greatest`, `least` and `nullif`.
pub(super) fn picked(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    if !matches!(call.name(), "greatest" | "least" | "nullif") || !is_interval(&type_of(expr, schema)) {
        return Ok(None);
    }
    let unless_equal =
        |of: &[ArrayRef], _: &DataType| Ok(nullif(&of[0], &eq(&comparable(&of[0])?, &comparable(&of[1])?)?)?);
    Ok(Some(match call.name() {
        // A kernel may give NULL only if an argument can be NULL.
        "nullif" => {
            kernel("unless_as_long", INTERVAL, unless_equal, [&call.args[..], &[Expr::default()]].concat())
        }
        _ => unpacked(with_arguments(expr, call.args.iter().cloned().map(packed).collect())),
    }))
}

/// `min`, `max`, `GROUP BY` and `DISTINCT`, also within an aggregate.
pub(super) fn in_groups(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !node.schema().fields().iter().any(|field| has_intervals(field.data_type())) {
        return Ok(Transformed::no(node));
    }
    let node = match &node {
        LogicalPlan::Distinct(Distinct::All(rows)) => {
            LogicalPlan::Aggregate(Aggregate::try_new(rows.clone(), columns_of(rows), Vec::new())?)
        }
        LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => node,
        _ => return Ok(Transformed::no(node)),
    };
    let extremes = replace_calls(node, by_packed)?;
    let mended = match extremes.data {
        above if extremes.transformed => {
            above.with_new_exprs(above.expressions(), vec![by_lengths(above.inputs()[0].clone())?])?
        }
        node => by_lengths(node)?,
    };
    Ok(Transformed::yes(mended))
}

/// Groups by the length of each key that is an interval, and returns one of the intervals of that length.
fn by_lengths(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(by) = &node else { return Ok(node) };
    if let [Expr::GroupingSet(sets)] = &by.group_expr[..] {
        return in_grouping_sets(by, sets);
    }
    let (mut keys, mut calls, mut outputs) = (Vec::new(), by.aggr_expr.clone(), columns_of(&node));
    for (index, key) in by.group_expr.iter().enumerate() {
        if !is_interval(&type_of(key, by.input.schema())) {
            keys.push(key.clone());
            continue;
        }
        let (span, shown, (table, name)) =
            (key.clone().unalias(), format!("__span_{index}"), key.qualified_name());
        keys.push(by_length(span.clone()).alias(format!("__length_{index}")));
        calls.push(min(packed(span)).alias(&shown));
        let own = Expr::Column(Column::new(table.clone(), &name));
        if let Some(output) = outputs.iter_mut().find(|output| **output == own) {
            *output = unpacked(Expr::Column(Column::new_unqualified(shown))).alias_qualified(table, name);
        }
    }
    if calls.len() == by.aggr_expr.len() {
        return Ok(node);
    }
    let groups = LogicalPlan::Aggregate(Aggregate::try_new(by.input.clone(), keys, calls)?);
    LogicalPlanBuilder::new(groups).project(outputs)?.build()
}

/// A set may leave a key out, so each interval is first replaced by one that stands for all of its length.
fn in_grouping_sets(by: &Aggregate, sets: &GroupingSet) -> Result<LogicalPlan> {
    let (mut rows, mut replaced) = (LogicalPlanBuilder::new_from_arc(by.input.clone()), Vec::new());
    for key in sets.distinct_expr().into_iter().filter(|key| is_interval(&type_of(key, by.input.schema()))) {
        let (span, shown, (table, name)) =
            (key.clone().unalias(), format!("__span_{}", replaced.len()), key.qualified_name());
        let mut least = WindowFunction::new(min_udaf(), vec![packed(span.clone())]);
        least.params.partition_by = vec![by_length(span)];
        rows = rows.window([Expr::from(least).alias(&shown)])?;
        replaced
            .push((key, unpacked(Expr::Column(Column::new_unqualified(shown))).alias_qualified(table, name)));
    }
    let keys = by.group_expr[0].clone().map_children(|key| {
        Ok(Transformed::yes(
            replaced.iter().find(|(old, _)| **old == key).map_or(key, |(_, new)| new.clone()),
        ))
    })?;
    Aggregate::try_new(rows.build()?.into(), vec![keys.data], by.aggr_expr.clone())
        .map(LogicalPlan::Aggregate)
}
