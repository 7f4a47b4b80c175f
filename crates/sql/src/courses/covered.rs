//! Joins by an hour or a date that only look a value up, as in `integral(kw * price) … JOIN tariff USING (hour)`.
//!
//! The course is right if such a join leaves out no point. Only the rows can show that, so it is checked as they pass.
//! A [`Timetable`] does that for the times between them. A join to some rows of a register of states is checked alike.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result, exec_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator};

use super::grid::finer;
use super::picks::{is_narrowed, own_conditions};
use super::range::{filtered, has_period_as_key};
use super::timetable::{Timetable, left_out};
use super::trace::{Key, Rows, beneath, is_of, named_within};
use crate::mend::kernel;
use crate::push::{Constants, SECOND};

const HAS_PERIOD: &str = "has_period";
const HAS_STATE: &str = "has_state";

/// Whether `condition` is the check above such a join.
pub(super) fn is_check(condition: &Expr) -> bool {
    matches!(condition, Expr::ScalarFunction(call) if [HAS_PERIOD, HAS_STATE].contains(&call.name()))
}

pub(super) struct Checks {
    pub constants: Constants,
    /// A `duration_in` would be refused as the rows are.
    pub may_lose_states: bool,
    /// A step would hold what it has looked up through the next periods.
    pub has_steps: bool,
    /// Of the joins so far.
    pub timetables: Vec<Timetable>,
}

impl Checks {
    /// `rows` with a check above each such join. No condition, and none of `deciding`, may use what it looks up. What `values`
    /// use of that must not be NULL, which would leave a period out too.
    pub fn add(&mut self, rows: &Rows, deciding: &[Expr], values: &[Expr]) -> Result<LogicalPlan> {
        let plan = rows.plan;
        let (mut columns, values) = (columns_in(deciding), columns_in(values));
        match plan {
            LogicalPlan::Join(written)
                if let Some(join) = by_keys(written)
                    && let Some(checked) = self.above(join, rows, &columns, &values)? =>
            {
                return Ok(checked);
            }
            LogicalPlan::Join(_) | LogicalPlan::Filter(_) => columns.extend(columns_in(&plan.expressions())),
            LogicalPlan::Projection(select) if select.expr.iter().all(|it| own_conditions(it).is_empty()) => {
            }
            LogicalPlan::SubqueryAlias(_) => {}
            _ => return Ok(plan.clone()),
        }
        let in_input = |input: LogicalPlan| {
            let [deciding, values] = [&columns, &values]
                .map(|all| Vec::from_iter(all.iter().filter_map(|it| beneath(it, plan, &input))));
            let mended = rows.within(&input).map(|below| self.add(&below, &deciding, &values)).transpose()?;
            Ok(Transformed::yes(mended.unwrap_or(input)))
        };
        Ok(plan.clone().map_children(in_input)?.data)
    }

    /// `None` if `join`, which gives `rows`, needs no check or cannot have one.
    fn above(
        &mut self,
        join: Join,
        rows: &Rows,
        deciding: &[Expr],
        values: &[Expr],
    ) -> Result<Option<LogicalPlan>> {
        let Some((points, register)) = rows.sides() else { return Ok(None) };
        let is_left = std::ptr::eq(points.plan, &*join.left);
        let keeps_points = if is_left { JoinType::Left } else { JoinType::Right };
        if ![JoinType::Inner, keeps_points].contains(&join.join_type)
            || deciding.iter().any(|it| is_of(it, register))
        {
            return Ok(None);
        }
        let keys = Vec::from_iter(join.on.iter().map(|(left, right)| match is_left {
            true => (points.classify(left), right.clone()),
            false => (points.classify(right), left.clone()),
        }));
        let (looked_up, values): (Vec<_>, Vec<_>) =
            values.iter().cloned().partition(|it| is_of(it, register));
        let holds_looked_up = self.has_steps && !looked_up.is_empty();
        let leaves_out = join.join_type == JoinType::Inner || !looked_up.is_empty();
        let is_found = keys.iter().take(1).map(|it| it.1.clone()).chain(looked_up).map(Expr::is_not_null);
        let is_found = Vec::from_iter(is_found.reduce(Expr::and));
        let check = if has_period_as_key(&LogicalPlan::Join(join.clone()), &rows.time) {
            if holds_looked_up {
                return Ok(None);
            } else if leaves_out {
                let Some(timetable) = self.timetable(register, keys) else { return Ok(None) };
                self.timetables.push(timetable?);
            }
            all_true(HAS_PERIOD, is_found, || left_out("points"))
        } else if self.may_lose_states
            && leaves_out
            && is_narrowed(register)
            && keys.iter().any(|it| matches!(it.0, Key::Field))
        {
            all_true(HAS_STATE, is_found, || {
                exec_err!(
                    "duration_in needs the points at which the value changes, and a filtered register leaves some out"
                )
            })
        } else {
            return Ok(None);
        };
        let own = columns_in(&rows.plan.expressions()).into_iter().filter(|it| is_of(it, points.plan));
        let points = self.add(&points, &Vec::from_iter(deciding.iter().cloned().chain(own)), &values)?;
        let mut outer = Join { join_type: keeps_points, ..join };
        *(if is_left { &mut outer.left } else { &mut outer.right }) = Arc::new(points);
        filtered(LogicalPlan::Join(outer).recompute_schema()?, Some(check)).map(Some)
    }

    /// `None` if it is not known where the periods begin.
    fn timetable(&self, register: &LogicalPlan, keys: Vec<(Key, Expr)>) -> Option<Result<Timetable>> {
        let (mut periods, mut others, mut grids) = (Vec::new(), Vec::new(), Vec::new());
        for (own, listed) in keys {
            match own {
                Key::Time(key) => {
                    grids.push(key.grid_of_join(self.constants)?);
                    periods.push((key, listed));
                }
                Key::Device | Key::Field => others.push(listed),
                Key::Unclear => return None,
            }
        }
        let grid = grids.into_iter().reduce(finer).filter(|it| it.width >= SECOND)?;
        Some(Timetable::new(register, periods, others, grid))
    }
}

/// A condition that fails the query at a row for which its first operand is false. Its value is that of the last.
pub(super) fn all_true(name: &str, operand: Vec<Expr>, refuse: fn() -> Result<ArrayRef>) -> Expr {
    let run = move |found: &[ArrayRef], _: &DataType| match found[0].as_boolean().false_count() {
        0 => Ok(found[found.len() - 1].clone()),
        _ => refuse(),
    };
    kernel(name, DataType::Boolean, run, operand)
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
