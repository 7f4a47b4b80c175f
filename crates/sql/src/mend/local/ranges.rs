//! A range from a date to a written `TIMESTAMP` would have one end on a zone's clock and the other in UTC.
//!
//! Within one condition that `TIMESTAMP` is local too, and so it is in the `WHERE` of a join whose `ON` has a column of dates.
//! Across other steps it is refused, since either may be a view's.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};

use super::dates::{ON_CLOCK, on_clock};
use super::origins::{Kind, Outer, Scope};
use super::zone_of;
use crate::mend::{apply, type_of, unaliased};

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

/// The written ends whose other end is a date. Constants make a range with each other, or failing that with columns.
fn strays(ends: &[End]) -> impl Iterator<Item = &End> {
    ends.iter()
        .filter(|end| !end.is_date)
        .filter(|end| is_stray(end, ends, true) || is_stray(end, ends, false))
}

fn is_stray(end: &End, ends: &[End], among_its_like: bool) -> bool {
    let has = |is_date, is_upper| {
        let counts =
            |it: &&End| it.zone == end.zone && (!among_its_like || it.is_constant == end.is_constant);
        ends.iter().filter(counts).any(|it| (it.is_date, it.is_upper) == (is_date, is_upper))
    };
    has(true, !end.is_upper) && !has(true, end.is_upper) && !has(false, !end.is_upper)
}

pub(super) fn in_conditions(node: LogicalPlan, scope: &Scope) -> Result<Transformed<LogicalPlan>> {
    in_each_condition(node, scope)?.transform_data(|node| {
        let LogicalPlan::Filter(mut filter) = node else { return Ok(Transformed::no(node)) };
        let (mut all, mut joins) = (ends(&filter.predicate, scope), vec![&*filter.input]);
        let own = all.len();
        while let Some(join) = joins.pop().filter(|_| own > 0) {
            if let LogicalPlan::Join(_) = join {
                all.extend(of_step(join, scope.outer).into_iter().flatten());
                joins.extend(join.inputs());
            }
        }
        let is_local = |it: &&End| !it.is_date && is_stray(it, &all, false) && !is_stray(it, &all, true);
        let test = moved(filter.predicate, &Vec::from_iter(all[..own].iter().filter(is_local)), scope)?;
        filter.predicate = test.data;
        Ok(Transformed::new_transformed(LogicalPlan::Filter(filter), test.transformed))
    })
}

fn in_each_condition(node: LogicalPlan, scope: &Scope) -> Result<Transformed<LogicalPlan>> {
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
    if strays.is_empty() {
        return Ok(Transformed::no(test));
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

/// The ends in each condition by which `step` leaves rows out, be it only for one of its calls.
fn of_step(step: &LogicalPlan, outer: &Outer) -> Vec<Vec<End>> {
    let conditions = match step {
        LogicalPlan::Filter(it) => vec![&it.predicate],
        LogicalPlan::Join(it) => Vec::from_iter(&it.filter),
        LogicalPlan::Aggregate(by) => by.aggr_expr.iter().flat_map(own_conditions).collect(),
        LogicalPlan::Window(window) => window.window_expr.iter().flat_map(own_conditions).collect(),
        _ => Vec::new(),
    };
    if conditions.is_empty() {
        return Vec::new();
    }
    let inputs = Vec::from_iter(step.inputs().into_iter().cloned());
    let scope = Scope::new(&inputs, outer);
    conditions.into_iter().map(|it| ends(it, &scope)).filter(|ends| !ends.is_empty()).collect()
}

/// The `FILTER` of `call`, and the test of a `CASE` of one branch that it is given.
fn own_conditions(call: &Expr) -> Vec<&Expr> {
    let (filter, arguments) = match unaliased(call) {
        Expr::AggregateFunction(it) => (&it.params.filter, &it.params.args),
        Expr::WindowFunction(it) => (&it.params.filter, &it.params.args),
        _ => return Vec::new(),
    };
    let tests = arguments.iter().filter_map(|argument| match argument {
        Expr::Case(case) if let (None, [(test, _)]) = (&case.expr, &case.when_then_expr[..]) => Some(&**test),
        _ => None,
    });
    tests.chain(filter.as_deref()).collect()
}

/// Refuses such a range that has one end in `step` and the other in a step below it.
pub(super) fn check_steps(step: &LogicalPlan, outer: &Outer) -> Result<()> {
    let own = of_step(step, outer);
    if own.is_empty() {
        return Ok(());
    }
    let mut all = Vec::new();
    step.apply_children(|input| {
        input.apply(|step| {
            crate::guard::check()?;
            if let LogicalPlan::Filter(_) | LogicalPlan::Join(_) = step {
                all.extend(of_step(step, outer).into_iter().flatten());
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    let below = all.len();
    own.into_iter().try_for_each(|ends| {
        all.splice(below.., ends);
        strays(&all).next().map_or(Ok(()), refuse)
    })
}

fn refuse(End { value, zone, .. }: &End) -> Result<()> {
    plan_err!(
        "a range has a date at one end, which is midnight in {zone}, and {} at the other, which is in UTC: add \
         `AT TIME ZONE '{zone}'` to that for local time, or `::timestamptz` for UTC",
        value.schema_name()
    )
}
