//! A range from a date to a written `TIMESTAMP` would have one end on a zone's clock and the other in UTC.
//!
//! Within one condition, that `TIMESTAMP` is local too. Across steps it is refused, since either may be a view's.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};

use super::dates::{ON_CLOCK, on_clock};
use super::origins::{Kind, Outer, Scope};
use super::zone_of;
use crate::mend::{apply, type_of};

/// A bound of a time in a zone that is a date, or a written `TIMESTAMP`.
struct End {
    value: Expr,
    zone: Arc<str>,
    is_date: bool,
    is_upper: bool,
    is_constant: bool,
}

/// Those of a condition whose dates have been put on their clocks.
fn ends(condition: &Expr, scope: &Scope) -> Vec<End> {
    let end = |(time, value, is_upper): (&Expr, &Expr, bool)| {
        let zone = zone_of(&type_of(time, scope.schema()))?;
        let is_date = matches!(value, Expr::ScalarFunction(call) if call.name() == ON_CLOCK);
        let applies = (is_date || scope.is_written(value)) && !scope.is(Kind::Converted, time);
        let is_constant = !value.any_column_refs() && !value.contains_outer();
        applies.then(|| End { value: value.clone(), zone, is_date, is_upper, is_constant })
    };
    let bounds = split_conjunction(condition).into_iter().flat_map(|test| match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Lt | Operator::LtEq, right })
        | Expr::BinaryExpr(BinaryExpr { left: right, op: Operator::Gt | Operator::GtEq, right: left }) => {
            vec![(&**left, &**right, true), (&**right, &**left, false)]
        }
        Expr::Between(it) => vec![(&*it.expr, &*it.low, false), (&*it.expr, &*it.high, true)],
        _ => Vec::new(),
    });
    bounds.filter_map(end).collect()
}

/// The written ends whose other end is a date. Two ends are of one range if both are constants, or neither is.
fn strays(ends: &[End]) -> impl Iterator<Item = &End> {
    ends.iter().filter(|end| !end.is_date).filter(|end| {
        let has = |is_date, is_upper| {
            let alike = |it: &&End| (&it.zone, it.is_constant) == (&end.zone, end.is_constant);
            ends.iter().filter(alike).any(|it| (it.is_date, it.is_upper) == (is_date, is_upper))
        };
        has(true, !end.is_upper) && !has(true, end.is_upper) && !has(false, !end.is_upper)
    })
}

pub(super) fn in_conditions(node: LogicalPlan, scope: &Scope) -> Result<Transformed<LogicalPlan>> {
    let is_date = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(call) if call.name() == ON_CLOCK));
    let has_date = node.apply_expressions(|expr| {
        Ok(if expr.exists(is_date)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    if has_date != TreeNodeRecursion::Stop {
        return Ok(Transformed::no(node));
    }
    let rule = |condition: &Expr, _: &DFSchema| {
        let (Expr::Between(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. })) = condition else {
            return Ok(None);
        };
        crate::guard::check()?;
        let ends = ends(condition, scope);
        let strays = Vec::from_iter(strays(&ends));
        (!strays.is_empty()).then(|| Ok(moved(condition.clone(), &strays, scope)?.data)).transpose()
    };
    apply(node, &[rule])
}

fn moved(test: Expr, strays: &[&End], scope: &Scope) -> Result<Transformed<Expr>> {
    if let Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) = test {
        return test.map_children(|part| moved(part, strays, scope));
    }
    // The same value may also bound a time without a zone.
    let own = ends(&test, scope);
    test.map_children(|operand| {
        let is_stray = strays.iter().any(|it| it.value == operand);
        Ok(match own.iter().find(|it| is_stray && it.value == operand) {
            Some(end) => Transformed::yes(on_clock(operand, &end.zone)),
            None => Transformed::no(operand),
        })
    })
}

/// Refuses such a range that has one end in `step` and the other in a step below it.
pub(super) fn check_steps(step: &LogicalPlan, outer: &Outer) -> Result<()> {
    let of_step = |step: &LogicalPlan| {
        let condition = match step {
            LogicalPlan::Filter(it) => Some(&it.predicate),
            LogicalPlan::Join(it) => it.filter.as_ref(),
            _ => None,
        };
        condition.map_or_else(Vec::new, |condition| {
            let inputs = Vec::from_iter(step.inputs().into_iter().cloned());
            ends(condition, &Scope::new(&inputs, outer))
        })
    };
    if of_step(step).is_empty() {
        return Ok(());
    }
    let mut all = Vec::new();
    step.apply(|step| {
        crate::guard::check()?;
        all.extend(of_step(step));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let Some(End { value, zone, .. }) = strays(&all).next() else { return Ok(()) };
    plan_err!(
        "a range has a date at one end, which is midnight in {zone}, and {} at the other, which is in UTC: add \
         `AT TIME ZONE '{zone}'` to that for local time, or `::timestamptz` for UTC",
        value.schema_name()
    )
}
