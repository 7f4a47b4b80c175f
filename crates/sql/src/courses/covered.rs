//! Joins by an hour or a date that only look a value up, as in `integral(kw * price) … JOIN tariff USING (hour)`.
//!
//! The course is right if such a join leaves out no point. Only the rows can show that, so it is checked as they pass.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result, exec_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator};

use super::picks::own_conditions;
use super::range::{filtered, has_period_as_key};
use super::trace::{Rows, beneath, is_of, named_within};
use crate::mend::kernel;

const HAS_PERIOD: &str = "has_period";

/// Whether `condition` is the check above such a join.
pub(super) fn is_check(condition: &Expr) -> bool {
    matches!(condition, Expr::ScalarFunction(call) if call.name() == HAS_PERIOD)
}

/// `rows` with a check above each such join. No condition, and none of `deciding`, may use what it looks up. What `values`
/// use of that must not be NULL, which would leave a period out too.
pub(super) fn checked(rows: &Rows, deciding: &[Expr], values: &[Expr]) -> Result<LogicalPlan> {
    let plan = rows.plan;
    let (mut columns, values) = (columns_in(deciding), columns_in(values));
    match plan {
        LogicalPlan::Join(written)
            if let Some(join) = by_keys(written)
                && has_period_as_key(&LogicalPlan::Join(join.clone()), &rows.time) =>
        {
            let Some((points, register)) = rows.sides() else { return Ok(plan.clone()) };
            let (keeps_points, key) = match std::ptr::eq(points.plan, &*join.left) {
                true => (JoinType::Left, &join.on[0].1),
                false => (JoinType::Right, &join.on[0].0),
            };
            if ![JoinType::Inner, keeps_points].contains(&join.join_type)
                || columns.iter().any(|it| is_of(it, register))
            {
                return Ok(plan.clone());
            }
            let run = |found: &[ArrayRef], _: &DataType| match found[0].as_boolean().false_count() {
                0 => Ok(found[0].clone()),
                _ => exec_err!(
                    "increase and its like cannot find the edges of periods that come from a join, and this one leaves some points \
                     out: group by date_bin in a subquery, and join that to the periods"
                ),
            };
            let (looked_up, values): (Vec<_>, Vec<_>) =
                values.into_iter().partition(|it| is_of(it, register));
            let is_found =
                looked_up.into_iter().map(Expr::is_not_null).fold(key.clone().is_not_null(), Expr::and);
            let check = kernel(HAS_PERIOD, DataType::Boolean, run, vec![is_found]);
            columns.extend(columns_in(&plan.expressions()).into_iter().filter(|it| is_of(it, points.plan)));
            let (mut outer, points) =
                (Join { join_type: keeps_points, ..join.clone() }, checked(&points, &columns, &values)?);
            *(if keeps_points == JoinType::Left { &mut outer.left } else { &mut outer.right }) =
                Arc::new(points);
            return filtered(LogicalPlan::Join(outer).recompute_schema()?, Some(check));
        }
        LogicalPlan::Join(_) | LogicalPlan::Filter(_) => columns.extend(columns_in(&plan.expressions())),
        LogicalPlan::Projection(select) if select.expr.iter().all(|it| own_conditions(it).is_empty()) => {}
        LogicalPlan::SubqueryAlias(_) => {}
        _ => return Ok(plan.clone()),
    }
    let in_input = |input: LogicalPlan| {
        let [deciding, values] = [&columns, &values]
            .map(|all| Vec::from_iter(all.iter().filter_map(|it| beneath(it, plan, &input))));
        let mended = rows.within(&input).map(|below| checked(&below, &deciding, &values)).transpose()?;
        Ok(Transformed::yes(mended.unwrap_or(input)))
    };
    Ok(plan.clone().map_children(in_input)?.data)
}

/// `join` with only keys, if its condition does nothing but equate values of its two sides.
fn by_keys(join: &Join) -> Option<Join> {
    let key = |term: &Expr| {
        let Expr::BinaryExpr(equal) = term else { return None };
        let mut orders = [(&equal.left, &equal.right), (&equal.right, &equal.left)].into_iter();
        let (left, right) = orders.find(|it| {
            equal.op == Operator::Eq
                && it.0.any_column_refs()
                && it.1.any_column_refs()
                && is_of(it.0, &join.left)
                && is_of(it.1, &join.right)
        })?;
        Some(((**left).clone(), (**right).clone()))
    };
    let written = join.filter.iter().flat_map(split_conjunction).map(key);
    let on = join.on.iter().cloned().map(Some).chain(written).collect::<Option<_>>()?;
    Some(Join { on, filter: None, ..join.clone() })
}

/// Each once.
fn columns_in(exprs: &[Expr]) -> Vec<Expr> {
    let own = exprs.iter().flat_map(|it| it.column_refs()).cloned().map(Expr::Column);
    windlass_base::HashSet::from_iter(own.chain(exprs.iter().flat_map(named_within))).into_iter().collect()
}
