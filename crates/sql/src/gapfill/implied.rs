//! Conditions that bound a time without comparing it with a constant or a subquery, in forms that do.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, ScalarValue};
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, FetchType, Join, LogicalPlan, LogicalPlanBuilder, Operator,
    binary_expr, lit, scalar_subquery,
};

use crate::mend::{is_by_the_clock, is_epoch, keeps_order, reads_clock};
use crate::push::{Constants, DAY};

/// Times are searched up to this far from 1970, which leaves room to round them.
const FURTHEST: i64 = 280 * 365 * DAY;
/// How far apart two times may be that have one float of seconds.
const FLOAT_NANOS: i64 = 256;

/// A condition of `step` that passes the same rows, in which `times` are compared as they are.
pub(super) fn spelled_out(
    condition: &Expr,
    times: &[Column],
    step: &LogicalPlan,
    constants: Constants,
) -> Expr {
    let unrounded = |rounded: &Expr, op, bound: &Expr| {
        let time = Expr::Column(rounded_column(rounded).filter(|it| times.contains(it))?.clone());
        Rounding { rounded, kind: time.get_type(step.schema()).ok()?, time, schema: step.schema(), constants }
            .compared(op, bound)
    };
    let plain = |part: &Expr| match part {
        Expr::Column(column) if !times.contains(column) => of_only_row(column, step),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            unrounded(left, *op, right).or_else(|| unrounded(right, op.swap()?, left))
        }
        Expr::Between(Between { expr, negated: false, low, high }) => {
            Some(unrounded(expr, Operator::GtEq, low)?.and(unrounded(expr, Operator::LtEq, high)?))
        }
        _ => None,
    };
    let swap = |part: Expr| Ok(plain(&part).map_or(Transformed::no(part), Transformed::yes));
    condition.clone().transform_up(swap).expect("the swap cannot fail").data
}

/// A subquery for `column`, if that is of a table of one row which is joined to the others.
fn of_only_row(column: &Column, step: &LogicalPlan) -> Option<Expr> {
    let passes_on = matches!(step, LogicalPlan::Filter(_))
        || matches!(step, LogicalPlan::Join(it) if it.join_type == JoinType::Inner);
    let input = step.inputs().into_iter().find(|it| passes_on && it.schema().has_column(column))?;
    if !has_one_row(input) || !input.all_out_ref_exprs().is_empty() {
        return of_only_row(column, input);
    }
    let value = LogicalPlanBuilder::new(input.clone()).project([Expr::Column(column.clone())]).ok()?;
    Some(scalar_subquery(value.build().ok()?.into()))
}

fn has_one_row(plan: &LogicalPlan) -> bool {
    plan.max_rows().is_some_and(|most| most <= 1) && !may_be_undercounted(plan)
}

/// DataFusion takes a full join of two single rows for one, though it has two if they do not match.
fn may_be_undercounted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(by) if by.group_expr.is_empty() => false,
        LogicalPlan::Limit(limit) if matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(..=1)))) => {
            false
        }
        LogicalPlan::Join(Join { join_type: JoinType::Full, on, filter, .. })
            if !on.is_empty() || filter.as_ref().is_some_and(|it| *it != lit(true)) =>
        {
            true
        }
        _ => plan.inputs().into_iter().any(may_be_undercounted),
    }
}

/// The column that `expr` rises with, by way of buckets, dates, zones and seconds.
fn rounded_column(expr: &Expr) -> Option<&Column> {
    let inner = match expr {
        Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Date32 | DataType::Timestamp(..)) => {
            &cast.expr
        }
        Expr::ScalarFunction(call) if !is_by_the_clock(expr) => {
            let counts_seconds = match (call.name(), &call.args[..]) {
                ("date_part", [part, _]) => is_epoch(part).then_some(1),
                (name, _) => (name == "to_unixtime").then_some(0),
            };
            &call.args[keeps_order(call).or(reads_clock(call)).or(counts_seconds)?]
        }
        _ => return None,
    };
    inner.try_as_col().or_else(|| rounded_column(inner))
}

struct Rounding<'e> {
    rounded: &'e Expr,
    time: Expr,
    kind: DataType,
    schema: &'e DFSchema,
    constants: Constants,
}

impl Rounding<'_> {
    fn compared(&self, op: Operator, bound: &Expr) -> Option<Expr> {
        let from = |op| Some(self.time.clone().gt_eq(self.first(op, bound)?));
        let before = |op| Some(self.time.clone().lt(self.first(op, bound)?));
        match op {
            Operator::Gt | Operator::GtEq => from(op),
            Operator::Lt | Operator::LtEq => before(op.negate()?),
            Operator::Eq => Some(from(Operator::GtEq)?.and(before(Operator::Gt)?)),
            _ => None,
        }
    }

    /// The first time for which `rounded op bound` holds, if there is one before it.
    fn first(&self, op: Operator, bound: &Expr) -> Option<Expr> {
        crate::guard::check().ok()?;
        let DataType::Timestamp(TimeUnit::Nanosecond, zone) = &self.kind else { return None };
        let at = |nanos| lit(ScalarValue::TimestampNanosecond(Some(nanos), zone.clone()));
        let test = binary_expr(self.rounded.clone(), op, lit(self.constants.value(bound)?));
        let holds = |nanos| {
            let put = |it: Expr| {
                Ok(if it == self.time { Transformed::yes(at(nanos)) } else { Transformed::no(it) })
            };
            bool::try_from(self.constants.value(&test.clone().transform_up(put).ok()?.data)?).ok()
        };
        let (mut fails, mut passes) = (-FURTHEST, FURTHEST);
        (!holds(fails)? && holds(passes)?).then_some(())?;
        while fails + 1 < passes {
            let middle = fails.midpoint(passes);
            *(if holds(middle)? { &mut passes } else { &mut fails }) = middle;
        }
        // A float of seconds takes the last nanoseconds before a bound for that.
        let whole = passes + (-passes).rem_euclid(1000);
        let is_coarse = whole - passes <= FLOAT_NANOS
            && self.rounded.get_type(self.schema).is_ok_and(|it| it.is_floating());
        Some(at(if is_coarse { whole } else { passes }))
    }
}
