//! The range of time that a query asks about, which its gaps are filled across.

use std::cell::Cell;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, cast, lit};
use windlass_scan::TimeRange;

use super::twins::twins;
use crate::mend::keeps_order;
use crate::push::{Constants, times_that_pass};

/// The first and the last time that the conditions in `plan` allow `time` to be, where they say.
pub(super) fn bounds(
    time: &Expr,
    plan: &LogicalPlan,
    constants: Constants,
) -> Result<(Option<i64>, Option<i64>)> {
    let search = Search { constants, unknown: Cell::default() };
    let (from, to) = ends(search.range(time, plan));
    let (unknown_from, unknown_to) = search.unknown.get();
    if from.is_none() && unknown_from || to.is_none() && unknown_to {
        return plan_err!(
            "gaps cannot be filled up to a time that a subquery gives: add a constant bound on time"
        );
    }
    Ok((from, to))
}

/// A bound at an end of all times, strict or not, is none.
fn ends(TimeRange { min, max }: TimeRange) -> (Option<i64>, Option<i64>) {
    ((min > i64::MIN + 1).then_some(min), (max < i64::MAX - 1).then_some(max))
}

struct Search {
    constants: Constants,
    /// Whether a lower and an upper bound were met that only running the query would tell.
    unknown: Cell<(bool, bool)>,
}

impl Search {
    /// Follows `time` down through subqueries, unions and joins.
    fn range(&self, time: &Expr, plan: &LogicalPlan) -> TimeRange {
        let inner = match time {
            Expr::Column(column) => return self.of_column(column, plan),
            Expr::Alias(alias) => return self.range(&alias.expr, plan),
            // The key of a full join.
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                return hull(call.args.iter().map(|side| self.range(side, plan)));
            }
            Expr::ScalarFunction(call) => keeps_order(call).map(|index| &call.args[index]),
            Expr::Cast(cast) => Some(&*cast.expr),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus, right }) if !left.any_column_refs() => {
                Some(&**right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, .. }) => Some(&**left),
            _ => None,
        };
        inner.and_then(|inner| self.by_way_of(inner, time, plan)).unwrap_or(TimeRange::ALL)
    }

    /// The range of `time`, which rises with its part `inner`.
    fn by_way_of(&self, inner: &Expr, time: &Expr, plan: &LogicalPlan) -> Option<TimeRange> {
        let kind = inner.get_type(plan.schema()).ok()?;
        let zone = match &kind {
            DataType::Timestamp(_, zone) => zone.clone(),
            DataType::Date32 => None,
            _ => return None,
        };
        let range = self.range(inner, plan);
        if range.is_empty() {
            return Some(range);
        }
        let at = |end: i64| {
            let end = cast(lit(ScalarValue::TimestampNanosecond(Some(end), zone.clone())), kind.clone());
            let put = |part: Expr| {
                Ok(if part == *inner { Transformed::yes(end.clone()) } else { Transformed::no(part) })
            };
            self.constants.time(&time.clone().map_children(put).ok()?.data)
        };
        let (from, to) = ends(range);
        Some(TimeRange {
            min: from.and_then(at).unwrap_or(i64::MIN),
            max: to.and_then(at).unwrap_or(i64::MAX),
        })
    }

    fn of_column(&self, column: &Column, plan: &LogicalPlan) -> TimeRange {
        let Some(index) = plan.schema().maybe_index_of_column(column) else { return TimeRange::ALL };
        let by_position =
            |input: &LogicalPlan| self.of_column(&input.schema().qualified_field(index).into(), input);
        let in_inputs = |names: &[Column]| {
            let inputs = plan.inputs().into_iter().filter_map(|input| {
                Some(self.of_column(names.iter().find(|name| input.schema().has_column(name))?, input))
            });
            inputs.fold(TimeRange::ALL, TimeRange::intersect)
        };
        let under = |condition: Option<&Expr>| {
            let twins = twins(column, plan);
            condition
                .iter()
                .map(|it| self.limits(it, &twins, false))
                .fold(in_inputs(&twins), TimeRange::intersect)
        };
        match plan {
            LogicalPlan::Filter(filter) => under(Some(&filter.predicate)),
            LogicalPlan::Join(join) if join.join_type == JoinType::Inner => under(join.filter.as_ref()),
            LogicalPlan::Projection(select) => self.range(&select.expr[index], &select.input),
            LogicalPlan::Aggregate(by) => {
                by.group_expr.get(index).map_or(TimeRange::ALL, |key| self.range(key, &by.input))
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                hull(plan.inputs().into_iter().map(by_position))
            }
            LogicalPlan::Join(_)
            | LogicalPlan::AsOfJoin(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Distinct(_) => in_inputs(std::slice::from_ref(column)),
            _ => TimeRange::ALL,
        }
    }

    /// The times for which `condition` can be true or, if `negated`, false. `twins` are the time's columns.
    fn limits(&self, condition: &Expr, twins: &[Column], negated: bool) -> TimeRange {
        let both = |all: bool, [one, other]: [TimeRange; 2]| {
            if all { one.intersect(other) } else { hull([one, other].into_iter()) }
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
                Some(ScalarValue::Boolean(holds)) if holds != Some(!negated) => TimeRange::EMPTY,
                _ => TimeRange::ALL,
            },
        }
    }

    /// The same for `time op bound`.
    fn compared(&self, op: Option<Operator>, bound: &Expr, negated: bool) -> TimeRange {
        let Some(op) = op.and_then(|op| if negated { op.negate() } else { Some(op) }) else {
            return TimeRange::ALL;
        };
        let is_subquery =
            |part: &Expr| Ok(matches!(part, Expr::ScalarSubquery(it) if it.outer_ref_columns.is_empty()));
        if !bound.any_column_refs() && matches!(bound.exists(is_subquery), Ok(true)) {
            let (from, to) = self.unknown.get();
            let (is_from, is_to) =
                (matches!(op, Operator::Gt | Operator::GtEq), matches!(op, Operator::Lt | Operator::LtEq));
            self.unknown.set((from || is_from, to || is_to));
            return TimeRange::ALL;
        }
        self.constants.time(bound).and_then(|at| times_that_pass(op, at)).unwrap_or(TimeRange::ALL)
    }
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

fn hull(ranges: impl Iterator<Item = TimeRange>) -> TimeRange {
    ranges.filter(|range| !range.is_empty()).fold(TimeRange::EMPTY, TimeRange::union)
}
