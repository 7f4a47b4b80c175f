//! The `ORDER BY` of a subquery or a `WITH` query. It holds wherever the query around it can tell, and is dropped
//! elsewhere, since a sort would keep owners from aggregating the rows below it.
//!
//! Rows lose their order of arrival in a join, which a subquery in a condition becomes, and in groups that spill. So past
//! those the order travels as [keys](with_keys).

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Expr, Filter, LogicalPlan, Projection, Sort, SortExpr, SubqueryAlias,
    Window,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_optimizer::output_requirements::OutputRequirementExec;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{Distribution, ExecutionPlan};

use super::once::is_volatile;
use super::parts::has_subquery;
use crate::mend::{columns_of, unaliased};

/// How the names of the added columns begin.
const KEY: &str = "__order_";
const GROUP: &str = "__group_";
const NUMBER: &str = "__arrival_";

pub(super) fn drop_unseen_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(visit(plan, true)?.data)
}

/// `is_seen` says whether the order of the rows of `plan` bears on the answer.
fn visit(plan: LogicalPlan, is_seen: bool) -> Result<Transformed<LogicalPlan>> {
    let Transformed { data: plan, transformed, .. } = with_order_stated(plan, is_seen)?;
    let sees_input = match &plan {
        LogicalPlan::Sort(Sort { input, fetch: None, .. }) if !is_seen => {
            return Ok(Transformed::yes(visit((**input).clone(), false)?.data));
        }
        LogicalPlan::Limit(_) => true,
        LogicalPlan::Aggregate(by) => by.aggr_expr.iter().any(goes_by_arrival),
        LogicalPlan::Window(window) => window.window_expr.iter().all(goes_by_arrival),
        LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.is_none(),
        // Its uses must stay alike, to be computed once.
        _ => hands_order_on(&plan) && (is_seen || is_volatile(&plan) && !has_subquery(&plan)),
    };
    Transformed::new_transformed(plan, transformed)
        .transform_data(|plan| plan.map_expressions(|expr| expr.transform_up(unsorted_in_exists)))?
        .transform_data(|plan| plan.map_subqueries(|subquery| visit(subquery, false)))?
        .transform_data(|plan| plan.map_children(|input| visit(input, sees_input)))
}

/// Which rows a `LIMIT` keeps is nothing to `EXISTS`.
fn unsorted_in_exists(mut expr: Expr) -> Result<Transformed<Expr>> {
    let Expr::Exists(test) = &mut expr else { return Ok(Transformed::no(expr)) };
    let limit @ LogicalPlan::Limit(_) = &*test.subquery.subquery else { return Ok(Transformed::no(expr)) };
    test.subquery.subquery = limit.clone().map_children(|input| visit(input, false))?.data.into();
    Ok(Transformed::yes(expr))
}

/// Whether an `ORDER BY` gives the rows of `plan` their order.
fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.is_some(),
        LogicalPlan::Window(window) => {
            window.window_expr.iter().all(goes_by_arrival) && is_sorted(&window.input)
        }
        _ => {
            (hands_order_on(plan) || matches!(plan, LogicalPlan::Limit(_)))
                && plan.inputs().into_iter().any(is_sorted)
        }
    }
}

fn hands_order_on(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Projection, Subquery, SubqueryAlias, Union, Unnest};
    matches!(plan, Projection(_) | Filter(_) | SubqueryAlias(_) | Subquery(_) | Unnest(_) | Union(_))
}

/// `plan` with the order that it needs of its input spelled out, if arrival cannot be trusted with that.
fn with_order_stated(plan: LogicalPlan, is_seen: bool) -> Result<Transformed<LogicalPlan>> {
    let takes_keys = |call: &Expr| {
        goes_by_arrival(call) && matches!(unaliased(call), Expr::AggregateFunction(it) if !it.params.distinct)
    };
    Ok(Transformed::yes(match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_)
            if is_seen && has_subquery(&plan) && is_sorted(&plan) =>
        {
            let (rows, keys) = with_keys(&plan)?;
            let sorted = LogicalPlan::Sort(Sort { expr: keys, input: rows.into(), fetch: None });
            LogicalPlan::Projection(Projection::try_new(columns_of(&plan), sorted.into())?)
        }
        LogicalPlan::Aggregate(ref by)
            if by.aggr_expr.iter().any(takes_keys) && is_sorted(&by.input) && can_stream(&plan, by) =>
        {
            let (rows, keys) = with_keys(&by.input)?;
            let named = |(at, key): (usize, &Expr)| unaliased(key).clone().alias(format!("{GROUP}{at}"));
            let all =
                columns_of(&rows).into_iter().chain(by.group_expr.iter().enumerate().map(named)).collect();
            let rows = LogicalPlan::Projection(Projection::try_new(all, rows.into())?);
            let groups = columns_of(&rows).split_off(rows.schema().fields().len() - by.group_expr.len());
            let order = groups.iter().map(|it| it.clone().sort(true, false)).chain(keys).collect();
            let groups = groups
                .into_iter()
                .zip(by.schema.columns())
                .map(|(it, to)| it.alias_qualified(to.relation, to.name));
            let sorted = LogicalPlan::Sort(Sort { expr: order, input: rows.into(), fetch: None });
            LogicalPlan::Aggregate(Aggregate::try_new(sorted.into(), groups.collect(), by.aggr_expr.clone())?)
        }
        // A correlated subquery is grouped by what it is matched on.
        LogicalPlan::Aggregate(by)
            if by.aggr_expr.iter().any(takes_keys)
                && is_sorted(&by.input)
                && (!by.group_expr.is_empty()
                    || !by.input.all_out_ref_exprs().is_empty()
                    || has_subquery(&LogicalPlan::Aggregate(by.clone()))) =>
        {
            let (rows, keys) = with_keys(&by.input)?;
            let in_order = |written: &Expr| match unaliased(written).clone() {
                Expr::AggregateFunction(mut call) if takes_keys(written) => {
                    call.params.order_by.clone_from(&keys);
                    let (table, name) = written.qualified_name();
                    Expr::AggregateFunction(call).alias_qualified(table, name)
                }
                _ => written.clone(),
            };
            let calls = by.aggr_expr.iter().map(in_order).collect();
            LogicalPlan::Aggregate(Aggregate::try_new(rows.into(), by.group_expr, calls)?)
        }
        LogicalPlan::Distinct(Distinct::On(on)) if on.sort_expr.is_none() && is_sorted(&on.input) => {
            let (rows, keys) = with_keys(&on.input)?;
            let order = on.on_expr.iter().map(|it| it.clone().sort(true, false)).chain(keys).collect();
            LogicalPlan::Distinct(Distinct::On(DistinctOn {
                sort_expr: Some(order),
                input: rows.into(),
                ..on
            }))
        }
        other => return Ok(Transformed::no(other)),
    }))
}

/// Whether `by`, over rows that are sorted by its keys, takes one group at a time as they come, and so never spills. That holds
/// far less than a key beside each value does.
fn can_stream(plan: &LogicalPlan, by: &Aggregate) -> bool {
    // Floats and intervals are grouped by other values than they are sorted by, and gaps are found by the key as it is written.
    let is_plain = |(key, field): (&Expr, &FieldRef)| {
        let kind = field.data_type();
        let is_special = |part: &Expr| {
            Ok(matches!(part, Expr::GroupingSet(_))
                || matches!(part, Expr::ScalarFunction(it) if it.name().ends_with("gapfill")))
        };
        (kind.is_string()
            || kind.is_integer()
            || matches!(kind, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..)))
            && matches!(key.exists(is_special), Ok(false))
    };
    let has_own_order = |call: &Expr| matches!(unaliased(call), Expr::AggregateFunction(it) if !it.params.order_by.is_empty());
    by.schema.fields().len() == by.group_expr.len() + by.aggr_expr.len()
        && !by.group_expr.is_empty()
        && by.group_expr.iter().zip(by.schema.fields()).all(is_plain)
        && !by.aggr_expr.iter().any(has_own_order)
        && by.input.all_out_ref_exprs().is_empty()
        && !has_subquery(plan)
}

/// `plan` with further columns at its end, and the keys over those that give its order. They are those of its sort, or
/// past other steps a number for each row. Nothing changes beneath a step that is [computed once](super::once).
fn with_keys(plan: &LogicalPlan) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    crate::guard::check()?;
    let width = plan.schema().fields().len();
    let named = |keys: &[SortExpr], prefix: &str| {
        let numbers = (0..).map(|at| format!("{prefix}{at}"));
        let free = numbers.filter(|name| !plan.schema().has_column_with_unqualified_name(name));
        Vec::from_iter(keys.iter().zip(free).map(|(key, name)| key.expr.clone().alias(name)))
    };
    let (rows, keys) = match plan {
        LogicalPlan::Sort(sort) if !sort.expr.iter().any(|key| key.expr.is_volatile()) => {
            let all = [columns_of(plan), named(&sort.expr, KEY)].concat();
            (LogicalPlan::Projection(Projection::try_new(all, plan.clone().into())?), sort.expr.clone())
        }
        LogicalPlan::Projection(select) if !is_volatile(plan) || has_subquery(plan) => {
            let (input, keys) = with_keys(&select.input)?;
            let all = [select.expr.clone(), named(&keys, KEY)].concat();
            (LogicalPlan::Projection(Projection::try_new(all, input.into())?), keys)
        }
        LogicalPlan::Filter(Filter { input, .. })
        | LogicalPlan::SubqueryAlias(SubqueryAlias { input, .. })
            if !is_volatile(plan) || has_subquery(plan) =>
        {
            let (input, keys) = with_keys(input)?;
            (plan.with_new_exprs(plan.expressions(), vec![input])?, keys)
        }
        _ => {
            let keys = vec![row_number().sort(true, false)];
            (LogicalPlan::Window(Window::try_new(named(&keys, NUMBER), plan.clone().into())?), keys)
        }
    };
    let keys = keys.iter().zip(columns_of(&rows).split_off(width)).map(|(key, column)| key.with_expr(column));
    let keys = keys.collect();
    Ok((rows, keys))
}

/// Whether `window` only stands for the order of its input.
pub(super) fn is_numbering(window: &Window) -> bool {
    matches!(&window.window_expr[..], [Expr::Alias(only)] if only.name.starts_with(NUMBER))
}

/// Whether a call takes its rows in the order in which they come.
pub(super) fn goes_by_arrival(call: &Expr) -> bool {
    match unaliased(call) {
        Expr::AggregateFunction(call) => {
            call.params.order_by.is_empty()
                && matches!(
                    call.func.name(),
                    "array_agg" | "string_agg" | "first_value" | "last_value" | "nth_value"
                )
        }
        Expr::WindowFunction(call) => call.params.partition_by.is_empty() && call.params.order_by.is_empty(),
        _ => false,
    }
}

/// DataFusion's own, which drop a sort unless an operator above it states a need for its order, after one that states
/// it for the sorts that are left below aggregates and windows.
pub(super) fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    [
        Arc::new(KeepSorts) as _,
        Arc::new(super::unique::ForgetUniqueness) as _,
        Arc::new(super::joins::OneStreamEach) as _,
    ]
    .into_iter()
    .chain(PhysicalOptimizer::new().rules)
    .collect()
}

#[derive(Debug)]
struct KeepSorts;

impl PhysicalOptimizerRule for KeepSorts {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(keep_sorts(plan, false)?.data)
    }

    fn name(&self) -> &str {
        "keep_sorts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn keep_sorts(plan: Arc<dyn ExecutionPlan>, is_read: bool) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let order = plan
        .downcast_ref::<SortExec>()
        .filter(|sort| is_read && sort.fetch().is_none())
        .map(|it| it.expr().clone());
    let reads = is_read
        || plan.is::<AggregateExec>()
        || plan.is::<BoundedWindowAggExec>()
        || plan.is::<WindowAggExec>();
    let plan = plan.map_children(|input| keep_sorts(input, reads))?;
    let Some(order) = order else { return Ok(plan) };
    Ok(Transformed::yes(Arc::new(OutputRequirementExec::new(
        plan.data,
        Some(order.into()),
        Distribution::SinglePartition,
        None,
    ))))
}
