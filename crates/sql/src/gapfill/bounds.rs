//! The range of time that a query asks about, which its gaps are filled across.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{
    Between, BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, cast, lit,
};
use windlass_scan::TimeRange;

use super::ends::Ends;
use super::implied::spelled_out;
use super::rising::Rising;
use super::twins::twins;
use crate::courses::needs_match;
use crate::mend::{is_by_the_clock, keeps_order, reads_clock};
use crate::push::{Constants, DAY, HOUR, times_that_pass};
use crate::table::TIME_TYPE;

/// The first and the last time that the conditions in `plan` allow `time` to be, where they say.
pub(super) fn bounds(time: &Expr, plan: &LogicalPlan, constants: Constants) -> Ends {
    Search { constants }.range(time, plan)
}

/// The times in the column `time` for which `condition` can be true.
pub(crate) fn limits(condition: &Expr, time: &Column, constants: Constants) -> Ends {
    Search { constants }.limits(condition, std::slice::from_ref(time), false)
}

struct Search {
    constants: Constants,
}

impl Search {
    /// Follows `time` down through subqueries, unions and joins.
    fn range(&self, time: &Expr, plan: &LogicalPlan) -> Ends {
        let inner = match time {
            Expr::Column(column) => return self.of_column(column, plan),
            Expr::Alias(alias) => return self.range(&alias.expr, plan),
            // The key of a full join.
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                return Ends::hull(call.args.iter().map(|side| self.range(side, plan)));
            }
            Expr::ScalarFunction(call) => {
                keeps_order(call).or(reads_clock(call)).map(|index| &call.args[index])
            }
            Expr::Cast(cast) => Some(&*cast.expr),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus, right }) if !left.any_column_refs() => {
                Some(&**right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, .. }) => Some(&**left),
            _ => None,
        };
        inner.and_then(|inner| self.by_way_of(inner, time, plan)).unwrap_or(Ends::ALL)
    }

    /// The range of `time`, which rises with its part `inner`.
    fn by_way_of(&self, inner: &Expr, time: &Expr, plan: &LogicalPlan) -> Option<Ends> {
        let kind = inner.get_type(plan.schema()).ok()?;
        let zone = match &kind {
            DataType::Timestamp(_, zone) => zone.clone(),
            DataType::Date32 => None,
            _ => return None,
        };
        let range = self.range(inner, plan);
        if range.known.is_empty() {
            return Some(range.known.into());
        }
        let (reach, constants) = (self.reach_of_steps(time), self.constants);
        Some(Rising { time: time.clone(), inner: inner.clone(), kind, zone, reach, constants }.of(range))
    }

    /// How far apart two times may be whose order `sum` reverses. A month after 28 to 31 January is the same day.
    fn reach_of_steps(&self, sum: &Expr) -> i64 {
        let (terms, otherwise) = match sum {
            Expr::BinaryExpr(it) => (vec![&*it.left, &*it.right], 0),
            Expr::ScalarFunction(call) if is_by_the_clock(sum) => (call.args.iter().collect(), 3 * HOUR),
            Expr::ScalarFunction(call) if reads_clock(call).is_some() => return 3 * HOUR,
            _ => return 0,
        };
        let has_months = |term| matches!(self.constants.interval(term), Some(ScalarValue::IntervalMonthDayNano(Some(it))) if it.months != 0);
        if terms.into_iter().any(has_months) { 4 * DAY } else { otherwise }
    }

    fn of_column(&self, column: &Column, plan: &LogicalPlan) -> Ends {
        let Some(index) = plan.schema().maybe_index_of_column(column) else { return Ends::ALL };
        let by_position =
            |input: &LogicalPlan| self.of_column(&input.schema().qualified_field(index).into(), input);
        let in_inputs = |names: &[Column]| {
            let inputs = plan.inputs().into_iter().filter_map(|input| {
                Some(self.of_column(names.iter().find(|name| input.schema().has_column(name))?, input))
            });
            inputs.fold(Ends::ALL, Ends::intersect)
        };
        let under = |condition: Option<&Expr>| {
            let twins = twins(column, plan);
            let condition = condition.map(|it| spelled_out(it, &twins, plan, self.constants));
            condition.iter().map(|it| self.limits(it, &twins, false)).fold(in_inputs(&twins), Ends::intersect)
        };
        match plan {
            LogicalPlan::Filter(filter) => under(Some(&filter.predicate)),
            LogicalPlan::Join(join)
                if needs_match(join.join_type, join.right.schema().has_column(column).into()) =>
            {
                under(join.filter.as_ref())
            }
            LogicalPlan::Projection(select) => self.range(&select.expr[index], &select.input),
            LogicalPlan::Distinct(Distinct::On(on)) => self.range(&on.select_expr[index], &on.input),
            LogicalPlan::Unnest(step) => self.of_column(
                &step.input.schema().qualified_field(step.dependency_indices[index]).into(),
                &step.input,
            ),
            LogicalPlan::Aggregate(by) => {
                by.group_expr.get(index).map_or(Ends::ALL, |key| self.range(key, &by.input))
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                Ends::hull(plan.inputs().into_iter().map(by_position))
            }
            LogicalPlan::Join(_)
            | LogicalPlan::AsOfJoin(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => in_inputs(std::slice::from_ref(column)),
            _ => Ends::ALL,
        }
    }

    /// The times for which `condition` can be true or, if `negated`, false. `twins` are the time's columns.
    fn limits(&self, condition: &Expr, twins: &[Column], negated: bool) -> Ends {
        let both = |all: bool, [one, other]: [Ends; 2]| {
            if all { one.intersect(other) } else { Ends::hull([one, other].into_iter()) }
        };
        match condition {
            Expr::Not(inner) => self.limits(inner, twins, !negated),
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => both(
                (*op == Operator::And) != negated,
                [left, right].map(|side| self.limits(side, twins, negated)),
            ),
            Expr::Between(Between { expr, negated: is_outside, low, high }) if is_among(expr, twins) => {
                let negated = negated != *is_outside;
                let sides = [(Operator::GtEq, low), (Operator::LtEq, high)];
                both(!negated, sides.map(|(op, bound)| self.compared(Some(op), bound, negated)))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_among(left, twins) => {
                self.compared(Some(*op), right, negated)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_among(right, twins) => {
                self.compared(op.swap(), left, negated)
            }
            _ => match self.constants.value(condition) {
                Some(ScalarValue::Boolean(holds)) if holds != Some(!negated) => TimeRange::EMPTY.into(),
                _ => Ends::ALL,
            },
        }
    }

    /// The same for `time op bound`.
    fn compared(&self, op: Option<Operator>, bound: &Expr, negated: bool) -> Ends {
        let Some(op) = op.and_then(|op| if negated { op.negate() } else { Some(op) }) else {
            return Ends::ALL;
        };
        if is_computed(bound) {
            let end = |step: i64| Some(in_nanos(bound.clone()) + lit(step));
            let computed = match op {
                Operator::Gt => [end(1), None],
                Operator::GtEq => [end(0), None],
                Operator::Eq => [end(0), end(0)],
                Operator::LtEq => [None, end(0)],
                Operator::Lt => [None, end(-1)],
                _ => [None, None],
            };
            return Ends { computed, ..Ends::ALL };
        }
        self.constants.time(bound).and_then(|at| times_that_pass(op, at)).map_or(Ends::ALL, Ends::from)
    }
}

/// Whether `bound` is the same for every row, and has a subquery.
pub(super) fn is_computed(bound: &Expr) -> bool {
    let has_subquery = |is_correlated: bool| {
        let is_such = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarSubquery(it) if it.outer_ref_columns.is_empty() != is_correlated))
        };
        matches!(bound.exists(is_such), Ok(true))
    };
    has_subquery(false) && !(has_subquery(true) || bound.any_column_refs() || bound.contains_outer())
}

pub(super) fn in_nanos(time: Expr) -> Expr {
    cast(cast(time, TIME_TYPE), DataType::Int64)
}

/// Whether `value` is the same instant as one of `columns`.
fn is_among(value: &Expr, columns: &[Column]) -> bool {
    match value {
        Expr::Column(column) => columns.contains(column),
        Expr::Cast(cast)
            if matches!(cast.field.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _)) =>
        {
            is_among(&cast.expr, columns)
        }
        Expr::ScalarFunction(call) if call.name() == "tz" => is_among(&call.args[0], columns),
        _ => false,
    }
}
