//! The `ORDER BY` of a subquery or a `WITH` query. It holds wherever the query around it can tell, and is dropped
//! elsewhere, since a sort would keep owners from aggregating the rows below it.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Sort, SortExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_optimizer::output_requirements::OutputRequirementExec;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{Distribution, ExecutionPlan};

use super::lower;
use crate::mend::unaliased;

pub(super) fn drop_unseen_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(visit(plan, true)?.data)
}

/// `is_seen` says whether the order of the rows of `plan` bears on the answer.
fn visit(plan: LogicalPlan, is_seen: bool) -> Result<Transformed<LogicalPlan>> {
    let sees_input = match &plan {
        LogicalPlan::Sort(Sort { input, fetch: None, .. }) if !is_seen => {
            return Ok(Transformed::yes(visit((**input).clone(), false)?.data));
        }
        LogicalPlan::Limit(_) => true,
        LogicalPlan::Aggregate(by) => by.aggr_expr.iter().any(goes_by_arrival),
        LogicalPlan::Window(window) => window.window_expr.iter().all(goes_by_arrival),
        LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.is_none(),
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Union(_) => is_seen,
        _ => false,
    };
    let plan = match plan {
        LogicalPlan::Aggregate(_) if sees_input => plan.map_children(sort_before_matching)?,
        _ => Transformed::no(plan),
    };
    plan.transform_data(|plan| plan.map_expressions(|expr| expr.transform_up(unsorted_in_exists)))?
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

/// DataFusion makes no join of a subquery that sorts the rows which match the outer one. So they are sorted first.
fn sort_before_matching(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &plan {
        LogicalPlan::Sort(Sort { expr, input, fetch: None }) => {
            Ok(sorted_below_match(input, expr.clone()).map_or(Transformed::no(plan), Transformed::yes))
        }
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            plan.map_children(sort_before_matching)
        }
        _ => Ok(Transformed::no(plan)),
    }
}

fn sorted_below_match(plan: &LogicalPlan, mut keys: Vec<SortExpr>) -> Option<LogicalPlan> {
    let input = match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            plan.inputs()[0]
        }
        _ => return None,
    };
    for key in &mut keys {
        key.expr = lower(key.expr.clone(), plan, input)?;
    }
    let sorted = match plan {
        LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => {
            LogicalPlan::Sort(Sort { expr: keys, input: filter.input.clone(), fetch: None })
        }
        _ => sorted_below_match(input, keys)?,
    };
    Some(plan.clone().map_children(|_| Ok(Transformed::yes(sorted.clone()))).ok()?.data)
}

/// Whether a call takes its rows in the order in which they come.
fn goes_by_arrival(call: &Expr) -> bool {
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
    [Arc::new(KeepSorts) as _, Arc::new(super::joins::OneStreamEach) as _]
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
