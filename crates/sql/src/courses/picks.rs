//! Conditions that pick points so that a course would come out wrong, since it bridges the others. They are refused.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, lit};

use crate::general::lower;
use crate::mend::unaliased;

/// Those of one call: its `FILTER`, and the tests of each `CASE` without an `ELSE` in its value.
pub(super) fn own_conditions(call: &AggregateFunctionParams) -> Vec<&Expr> {
    let mut found = Vec::from_iter(call.filter.as_deref());
    _ = call.args[0].apply(|part| {
        if let Expr::Case(case) = part
            && case.else_expr.as_deref().is_none_or(|it| bare(it).as_literal().is_some_and(|it| it.is_null()))
        {
            found.extend(case.expr.as_deref().into_iter().chain(case.when_then_expr.iter().map(|it| &*it.0)));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// What `duration_in` compares with its state, if `value` is such a comparison.
pub(super) fn subject_of(value: &Expr) -> Option<&Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, .. }) = bare(value) else { return None };
    Some(left)
}

/// Whether a condition on the way of `plan`'s rows leaves `subject` one value.
pub(super) fn is_fixed_in(subject: &Expr, plan: &LogicalPlan) -> bool {
    let condition = match plan {
        LogicalPlan::Filter(filter) => Some(&filter.predicate),
        LogicalPlan::Join(join) => join.filter.as_ref(),
        _ => None,
    };
    let within = |input: &LogicalPlan| match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            lower(subject.clone(), plan, input).is_some_and(|subject| is_fixed_in(&subject, input))
        }
        _ => {
            subject.column_refs().iter().all(|it| input.schema().has_column(it))
                && is_fixed_in(subject, input)
        }
    };
    condition.is_some_and(|it| fixes(it, subject)) || plan.inputs().into_iter().any(within)
}

/// Whether `condition` leaves `subject` one value.
pub(super) fn fixes(condition: &Expr, subject: &Expr) -> bool {
    let is_it = |expr: &Expr| bare(expr) == bare(subject);
    split_conjunction(condition).into_iter().any(|term| match term {
        _ if is_it(term) => true,
        Expr::Not(flag) | Expr::IsTrue(flag) | Expr::IsFalse(flag) => is_it(flag),
        Expr::InList(test) => !test.negated && test.list.len() == 1 && is_it(&test.expr),
        Expr::Like(test) => !test.negated && is_it(&test.expr),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            [(left, right), (right, left)].into_iter().any(|(own, other)| {
                let is_one = matches!(op, Operator::Eq | Operator::IsNotDistinctFrom)
                    || *op == Operator::NotEq && [lit(true), lit(false)].contains(other);
                is_one && is_it(own) && !other.any_column_refs()
            })
        }
        _ => false,
    })
}

fn bare(expr: &Expr) -> &Expr {
    match unaliased(expr) {
        Expr::Cast(cast) => bare(&cast.expr),
        other => other,
    }
}
