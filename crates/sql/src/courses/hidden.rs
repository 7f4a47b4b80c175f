//! Conditions on time that cannot be taken out of a plan. A course would come out short beside one, so it is refused.

use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::expr::{InList, InSubquery};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator};

use super::range::{names, pairs_rows};
use crate::gapfill::{Ends, twins};
use crate::mend::subquery_of;
use crate::push::Constants;

/// How a refusal names a step whose rows would change if a range beneath it did.
pub(super) fn place(step: &LogicalPlan) -> &'static str {
    match step {
        LogicalPlan::Window(_) => "under a window",
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => "under a LIMIT",
        LogicalPlan::Aggregate(_) | LogicalPlan::Extension(_) => "under an aggregate",
        LogicalPlan::Distinct(_) => "under DISTINCT ON",
        LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => "in one side of a join",
        _ => "in a subquery",
    }
}

/// An expression with the columns of `input` that `time`, which is over `step`, comes from or is matched with.
pub(super) fn source(time: &Expr, step: &LogicalPlan, input: &LogicalPlan) -> Option<Expr> {
    let mut columns = Vec::new();
    for column in time.column_refs().into_iter().flat_map(|column| twins(column, step)) {
        let Some(index) = step.schema().maybe_index_of_column(&column) else { continue };
        let from_end = step.schema().fields().len() - index;
        let call = |calls: &[Expr]| calls.len().checked_sub(from_end).map(|at| calls[at].clone());
        let value = match step {
            LogicalPlan::Window(window) => call(&window.window_expr),
            LogicalPlan::Distinct(Distinct::On(on)) => Some(on.select_expr[index].clone()),
            LogicalPlan::Aggregate(by) => call(&by.aggr_expr)
                .or_else(|| grouping_set_to_exprlist(&by.group_expr).ok()?.get(index).copied().cloned()),
            LogicalPlan::AsOfJoin(join) => {
                let both = join.match_condition.left.clone().eq(join.match_condition.right.clone());
                Some(both).filter(|both| both.column_refs().contains(&column))
            }
            LogicalPlan::RecursiveQuery(_) => {
                Some(Expr::Column(input.schema().qualified_field(index).into()))
            }
            LogicalPlan::Unnest(unnest) => {
                Some(Expr::Column(input.schema().qualified_field(unnest.dependency_indices[index]).into()))
            }
            _ => None,
        };
        columns.extend(value.unwrap_or(Expr::Column(column)).column_refs().into_iter().cloned());
    }
    columns.retain(|column| input.schema().has_column(column));
    // A window over times names its partitions too.
    if columns.iter().any(|column| is_time(column, input)) {
        columns.retain(|column| is_time(column, input));
    }
    columns.sort();
    columns.dedup();
    let mut columns: Vec<_> = columns.into_iter().map(Expr::Column).collect();
    if columns.len() > 1 { Some(coalesce(columns)) } else { columns.pop() }
}

pub(super) fn is_time(column: &Column, plan: &LogicalPlan) -> bool {
    let kind = Expr::Column(column.clone()).get_type(plan.schema());
    matches!(kind, Ok(DataType::Timestamp(..) | DataType::Date32))
}

/// Whether one of `ranges` begins wherever another ends, and the reverse, so that together they have no ends.
pub(super) fn are_seamless(ranges: &[&Ends]) -> bool {
    // A computed end is a subquery's value, plus a nanosecond or none.
    let value = |end: &Option<Expr>| match end {
        Some(Expr::BinaryExpr(sum)) => Some((*sum.left).clone()),
        other => other.clone(),
    };
    let is_met = |range: &Ends, end: usize| {
        let meets = |at: i64, other: &Ends| other.constants()[1 - end].is_some_and(|it| it.abs_diff(at) <= 1);
        let computed = value(&range.computed[end]);
        range.constants()[end].is_none_or(|at| ranges.iter().any(|other| meets(at, other)))
            && (computed.is_none() || ranges.iter().any(|other| value(&other.computed[1 - end]) == computed))
    };
    ranges.iter().all(|range| is_met(range, 0) && is_met(range, 1))
}

/// Whether `term` has other rows say which stretches of `time` count, as `date_trunc('day', m.time) = d.day` does.
pub(super) fn takes_periods_from_rows(term: &Expr, time: &Expr) -> bool {
    if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = term
        && !op.is_logic_operator()
        && !pairs_rows(term)
        && left.any_column_refs()
        && right.any_column_refs()
        && names(left, time) != names(right, time)
    {
        return true;
    }
    let own = time.column_refs();
    let is_outer_time = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(_, it) if own.contains(it));
    let is_period = |term: &Expr| match term {
        Expr::BinaryExpr(it)
            if it.op == Operator::Eq && (is_outer_time(&it.left) || is_outer_time(&it.right)) =>
        {
            false
        }
        _ => matches!(term.exists(|part| Ok(is_outer_time(part))), Ok(true)),
    };
    let mut found = false;
    _ = term.apply(|part| {
        if let Expr::InSubquery(InSubquery { expr, .. }) = part {
            found |= names(expr, time) && expr.try_as_col().is_none();
        }
        if let Some(subquery) = subquery_of(part) {
            let mut steps = vec![&*subquery.subquery];
            while let Some(step) = steps.pop() {
                found |= step.expressions().iter().flat_map(split_conjunction).any(is_period);
                steps.extend(step.inputs());
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Whether `term` tests `time` only against single instants, and so leaves out no stretch that a course should skip.
pub(super) fn picks_instants(term: &Expr, time: &Expr, constants: Constants) -> bool {
    let is_null = |bound: &Expr| constants.value(bound).is_some_and(|it| it.is_null());
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            picks_instants(left, time, constants) && picks_instants(right, time, constants)
        }
        Expr::Not(inner) => picks_instants(inner, time, constants),
        _ if !names(term, time) => true,
        Expr::BinaryExpr(it) if is_null(&it.left) || is_null(&it.right) => true,
        Expr::Between(it) => is_null(&it.low) && is_null(&it.high),
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Eq | Operator::NotEq | Operator::IsDistinctFrom | Operator::IsNotDistinctFrom,
            right,
        }) => [(left, right), (right, left)]
            .iter()
            .any(|(own, other)| tells_instants(own, time) && !names(other, time)),
        Expr::InList(InList { expr, list, .. }) => {
            tells_instants(expr, time) && !list.iter().any(|it| names(it, time))
        }
        Expr::InSubquery(InSubquery { expr, .. }) | Expr::IsNull(expr) | Expr::IsNotNull(expr) => {
            **expr == *time
        }
        _ => false,
    }
}

/// Whether each value of `expr` stands for single instants: it is `time`, or samples it as `to_unixtime(time) % 600` does.
fn tells_instants(expr: &Expr, time: &Expr) -> bool {
    match uncast(expr) {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Modulo, right }) if !right.any_column_refs() => {
            match uncast(left) {
                Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                    ("to_unixtime", [counted]) => counted == time,
                    ("date_part", [Expr::Literal(unit, _), counted]) => {
                        counted == time && unit.to_string().eq_ignore_ascii_case("epoch")
                    }
                    _ => false,
                },
                counted => counted == time,
            }
        }
        _ => expr == time,
    }
}

/// `expr` without its casts to numbers.
fn uncast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(cast) if cast.field.data_type().is_numeric() => uncast(&cast.expr),
        other => other,
    }
}
