//! Where a result's text comes from.

use datafusion::logical_expr::{Expr, LogicalPlan};

use super::scans::names_field;

/// Whether the column `at` of `plan` holds what only string fields have given it. A group's key never does, since it tells rows apart.
pub(super) fn is_string_field(plan: &LogicalPlan, at: usize) -> bool {
    let (column, inputs) = (plan.schema().qualified_field(at).into(), plan.inputs());
    let after = |results: &[Expr], input| {
        let at = (at + results.len()).checked_sub(plan.schema().fields().len())?;
        Some(is_of_string_fields(&results[at], input))
    };
    let passed_on = || {
        inputs
            .iter()
            .any(|it| it.schema().maybe_index_of_column(&column).is_some_and(|at| is_string_field(it, at)))
    };
    match plan {
        LogicalPlan::Projection(step) => is_of_string_fields(&step.expr[at], &step.input),
        LogicalPlan::Aggregate(step) => after(&step.aggr_expr, &step.input).unwrap_or(false),
        LogicalPlan::Window(step) => after(&step.window_expr, &step.input).unwrap_or_else(passed_on),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            inputs.iter().all(|it| is_string_field(it, at))
        }
        LogicalPlan::TableScan(scan) => match scan.source.get_logical_plan() {
            Some(view) => is_string_field(&view, at),
            None => {
                plan.schema().field(at).data_type().is_string() && names_field(scan, &Expr::Column(column))
            }
        },
        _ => passed_on(),
    }
}

fn is_of_string_fields(expr: &Expr, input: &LogicalPlan) -> bool {
    // What orders or picks the values is no part of them.
    let values = match expr {
        Expr::Alias(alias) => return is_of_string_fields(&alias.expr, input),
        Expr::Case(case) => {
            let mut branches = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            return branches.all(|branch| is_of_string_fields(branch, input));
        }
        Expr::AggregateFunction(call) => call.params.args.first(),
        Expr::WindowFunction(call) => call.params.args.first(),
        _ => Some(expr),
    };
    let columns = values.map(Expr::column_refs).unwrap_or_default();
    let is_field =
        |column| input.schema().maybe_index_of_column(column).is_some_and(|at| is_string_field(input, at));
    !columns.is_empty() && columns.into_iter().all(is_field)
}
