//! Conditions and joins on the field that `duration_in` follows. A point that one leaves out still ends the state before it.
//!
//! So such a condition is taken off the rows' way. It becomes a part of that call's state, and the `FILTER` of other calls.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan, Operator, cast, lit};

use super::Course;
use super::covered::by_keys;
use super::grid::replaced;
use super::picks::{bare, is_closed, keeps_one_state};
use super::range::filtered;
use super::trace::{Key, Rows, beneath, is_of};
use crate::mend::unaliased;
use crate::push::Constants;

/// `None` if `by` has no such condition, or has one that is refused.
pub(super) fn with_every_state(
    by: &Aggregate,
    time: &Expr,
    constants: Constants,
) -> Result<Option<Aggregate>> {
    let rows = Rows::new(&by.input, time, Vec::new());
    let states = Vec::from_iter(by.aggr_expr.iter().filter_map(followed));
    if states.iter().any(|(value, _)| keeps_one_state(value, &rows, constants)) {
        return Ok(None);
    }
    let (mut input, mut lifted) = (LogicalPlan::clone(&by.input), Vec::new());
    for (_, field) in states.into_iter().filter(|(_, field)| matches!(rows.classify(field), Key::Field)) {
        let mut tests = Vec::new();
        input = without_tests(input, &field, &mut tests)?;
        let mut known = field.clone();
        if let Some((joined, [own, listed])) = as_outer_join(&input, &field, by, time)? {
            (input, known) = (joined, own);
            tests.push(listed.is_not_null());
        }
        lifted.extend(conjunction(tests).map(|test| (field, known, test)));
    }
    if lifted.is_empty() {
        return Ok(None);
    }
    let each = |written: &Expr| {
        let Expr::AggregateFunction(mut call) = unaliased(written).clone() else { return written.clone() };
        for (field, known, test) in &lifted {
            match followed(written) {
                Some((value, own)) if own == *field => {
                    if !passes_its_state(value, field, test, constants) {
                        let (state, passes) = (bare(&call.params.args[0]).clone(), test.clone().is_true());
                        let lacks = if known == field { state.clone() } else { known.clone() }.is_null();
                        // NULL for a row without the field, which is no point.
                        let state = state.and(passes).or(lacks.and(lit(ScalarValue::Boolean(None))));
                        call.params.args[0] = cast(state, DataType::Float64);
                    }
                }
                _ => {
                    let all = call.params.filter.take().map(|it| *it).into_iter().chain([test.clone()]);
                    call.params.filter = conjunction(all).map(Box::new);
                }
            }
        }
        let (table, name) = written.qualified_name();
        Expr::AggregateFunction(call).alias_qualified(table, name)
    };
    Aggregate::try_new(Arc::new(input), by.group_expr.clone(), by.aggr_expr.iter().map(each).collect())
        .map(Some)
}

/// The value of a `duration_in`, and its column if it has only one.
fn followed(call: &Expr) -> Option<(&Expr, Expr)> {
    let Expr::AggregateFunction(call) = unaliased(call) else { return None };
    let value = call.params.args.first().filter(|_| call.func.name() == Course::DurationIn.name())?;
    let [column] = Vec::from_iter(value.column_refs())[..] else { return None };
    Some((value, Expr::Column(column.clone())))
}

/// Then `value` needs no change, and owners can still follow it.
fn passes_its_state(value: &Expr, field: &Expr, test: &Expr, constants: Constants) -> bool {
    matches!(bare(value), Expr::BinaryExpr(it) if it.op == Operator::Eq && *it.left == *field
        && constants.value(&replaced(test, field, &it.right)) == Some(true.into()))
}

/// `plan` without the conditions that name only `field`, which are added to `tests`.
fn without_tests(plan: LogicalPlan, field: &Expr, tests: &mut Vec<Expr>) -> Result<LogicalPlan> {
    match &plan {
        LogicalPlan::Filter(filter) => {
            let is_own = |term: &Expr| term.column_refs() == field.column_refs() && is_closed(term);
            let (own, others): (Vec<_>, Vec<_>) =
                split_conjunction(&filter.predicate).into_iter().cloned().partition(is_own);
            tests.extend(own);
            return filtered(
                without_tests(LogicalPlan::clone(&filter.input), field, tests)?,
                conjunction(others),
            );
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {}
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {}
        LogicalPlan::Join(join)
            if join.join_type == JoinType::Left && beneath(field, &plan, &join.left).is_some() => {}
        _ => return Ok(plan),
    }
    let in_input = |input: LogicalPlan| {
        let below = beneath(field, &plan, &input).map(Expr::unalias).filter(|it| it.try_as_col().is_some());
        let Some(below) = below else { return Ok(Transformed::no(input)) };
        let mut found = Vec::new();
        let input = without_tests(input, &below, &mut found)?;
        tests.extend(found.iter().map(|test| replaced(test, &below, field)));
        Ok(Transformed::yes(input))
    };
    Ok(plan.clone().map_children(in_input)?.data)
}

/// If `field` is the key of an inner join to a register in this `SELECT`, or is looked up by one: `plan` with a join that keeps
/// every point, and the key on the points' side and on the register's.
fn as_outer_join(
    plan: &LogicalPlan,
    field: &Expr,
    by: &Aggregate,
    time: &Expr,
) -> Result<Option<(LogicalPlan, [Expr; 2])>> {
    let join = match plan {
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => by_keys(join),
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => {
            let input = plan.inputs()[0];
            let (Some(field), Some(time)) = (beneath(field, plan, input), beneath(time, plan, input)) else {
                return Ok(None);
            };
            let Some((joined, keys)) = as_outer_join(input, &field.unalias(), by, &time)? else {
                return Ok(None);
            };
            let plan = plan.clone().map_children(|_| Ok(Transformed::yes(joined.clone())))?.data;
            return Ok(Some((plan.recompute_schema()?, keys)));
        }
        _ => None,
    };
    let rows = Rows::new(plan, time, Vec::new());
    let (Some(join), Some((points, register))) = (join, rows.sides()) else { return Ok(None) };
    let [(left, right)] = &join.on[..] else { return Ok(None) };
    let (join_type, [own, listed]) = match is_of(left, register) {
        true => (JoinType::Right, [right.clone(), left.clone()]),
        false => (JoinType::Left, [left.clone(), right.clone()]),
    };
    let applies = (*bare(&own) == *field || is_of(field, register))
        && matches!(points.classify(&own), Key::Field)
        && [&own, &listed].iter().all(|key| is_of(key, &by.input))
        && by.group_expr.iter().flat_map(Expr::column_refs).all(|it| !register.schema().has_column(it));
    let outer = || LogicalPlan::Join(Join { join_type, ..join.clone() }).recompute_schema();
    Ok(applies.then(outer).transpose()?.map(|joined| (joined, [own, listed])))
}
