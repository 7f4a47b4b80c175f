//! Where a result's text comes from.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

use super::scans::names_field;

/// Of two that are chosen between, the greater counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Null,
    StringFields,
    Other,
}

/// Whether the column `at` of `plan` holds what only string fields have given it. A group's key never does, since it tells rows apart.
pub(super) fn is_string_field(plan: &LogicalPlan, at: usize) -> bool {
    of_column(plan, at) == Origin::StringFields
}

fn of_column(plan: &LogicalPlan, at: usize) -> Origin {
    let (column, inputs) = (plan.schema().qualified_field(at).into(), plan.inputs());
    let after = |results: &[Expr], input| {
        let at = (at + results.len()).checked_sub(plan.schema().fields().len())?;
        Some(of_expr(&results[at], input))
    };
    let passed_on =
        || inputs.iter().find_map(|it| Some(of_column(it, it.schema().maybe_index_of_column(&column)?)));
    let found = match plan {
        LogicalPlan::Projection(step) => Some(of_expr(&step.expr[at], &step.input)),
        LogicalPlan::Distinct(Distinct::On(step)) => Some(of_expr(&step.select_expr[at], &step.input)),
        LogicalPlan::Aggregate(step) => after(&step.aggr_expr, &step.input),
        LogicalPlan::Window(step) => after(&step.window_expr, &step.input).or_else(passed_on),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            inputs.iter().map(|it| of_column(it, at)).max()
        }
        LogicalPlan::TableScan(scan) => match scan.source.get_logical_plan() {
            Some(view) => Some(of_column(&view, at)),
            None => (plan.schema().field(at).data_type().is_string()
                && names_field(scan, &Expr::Column(column)))
            .then_some(Origin::StringFields),
        },
        _ => passed_on(),
    };
    found.unwrap_or(Origin::Other)
}

fn of_expr(expr: &Expr, input: &LogicalPlan) -> Origin {
    // What orders or picks the values is no part of them.
    let found = match expr {
        Expr::Literal(value, _) => value.is_null().then_some(Origin::Null),
        Expr::Alias(alias) => Some(of_expr(&alias.expr, input)),
        Expr::Cast(cast) => Some(of_expr(&cast.expr, input)),
        Expr::Case(case) => {
            let branches = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            branches.map(|branch| of_expr(branch, input)).max()
        }
        Expr::AggregateFunction(call) => call.params.args.first().map(|it| of_expr(it, input)),
        Expr::WindowFunction(call) => call.params.args.first().map(|it| of_expr(it, input)),
        _ => {
            let mut found = None;
            _ = expr.apply(|part| {
                found = found.max(match part {
                    Expr::Column(it) => Some(
                        input
                            .schema()
                            .maybe_index_of_column(it)
                            .map_or(Origin::Other, |at| of_column(input, at)),
                    ),
                    Expr::ScalarSubquery(it) => Some(of_column(&it.subquery, 0)),
                    _ => None,
                });
                Ok(TreeNodeRecursion::Continue)
            });
            found
        }
    };
    found.unwrap_or(Origin::Other)
}
