//! The range of time that a query asks about, which its gaps are filled across.

use datafusion::common::{Column, JoinType};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use windlass_scan::TimeRange;

use crate::push::{Constants, time_range};

/// The limits that the conditions in `plan` put on `time`, following it down through subqueries, unions and joins.
pub(super) fn bounds(time: &Expr, plan: &LogicalPlan, constants: Constants) -> TimeRange {
    let column = match time {
        Expr::Column(column) => column,
        Expr::Alias(alias) => return bounds(&alias.expr, plan, constants),
        Expr::ScalarFunction(call) if call.name() == "tz" => return bounds(&call.args[0], plan, constants),
        // The key of a full join.
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            return hull(call.args.iter().map(|side| bounds(side, plan, constants)));
        }
        _ => return TimeRange::ALL,
    };
    let Some(index) = plan.schema().maybe_index_of_column(column) else { return TimeRange::ALL };
    let by_position = |input: &LogicalPlan| {
        bounds(&Expr::Column(input.schema().qualified_field(index).into()), input, constants)
    };
    let by_name = || {
        let inputs = plan.inputs().into_iter().map(|input| bounds(time, input, constants));
        inputs.fold(TimeRange::ALL, TimeRange::intersect)
    };
    match plan {
        LogicalPlan::Filter(filter) => by_name().intersect(limits(&filter.predicate, column, constants)),
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            join.filter.iter().map(|on| limits(on, column, constants)).fold(by_name(), TimeRange::intersect)
        }
        LogicalPlan::Projection(select) => bounds(&select.expr[index], &select.input, constants),
        LogicalPlan::Aggregate(by) => {
            by.group_expr.get(index).map_or(TimeRange::ALL, |key| bounds(key, &by.input, constants))
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            hull(plan.inputs().into_iter().map(by_position))
        }
        LogicalPlan::Join(_)
        | LogicalPlan::AsOfJoin(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Distinct(_) => by_name(),
        _ => TimeRange::ALL,
    }
}

fn limits(condition: &Expr, time: &Column, constants: Constants) -> TimeRange {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let [left, right] = [left, right].map(|side| limits(side, time, constants));
            if *op == Operator::And { left.intersect(right) } else { hull([left, right].into_iter()) }
        }
        _ if condition.column_refs().contains(time) => {
            time_range(condition, &time.name, constants).unwrap_or(TimeRange::ALL)
        }
        _ => TimeRange::ALL,
    }
}

fn hull(ranges: impl Iterator<Item = TimeRange>) -> TimeRange {
    ranges.filter(|range| !range.is_empty()).fold(TimeRange::EMPTY, TimeRange::union)
}
