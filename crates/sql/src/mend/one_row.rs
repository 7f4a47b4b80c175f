//! A correlated aggregate without `GROUP BY` gives one row for every outer row, even if no row matches. DataFusion
//! runs it as a join, and knows that only of a scalar subquery with no test above the aggregate. So the other forms are
//! put in terms of those.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinType, Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Distinct, Expr, FetchType, Filter, Join, LogicalPlan, LogicalPlanBuilder, SkipType, Subquery,
    binary_expr, lit, scalar_subquery, when,
};

use super::meetings::first_choice;
use super::sets::columns_of;
use super::{Rule, apply, input_schema, unaliased};

/// Each use of a column copies its expression, which nested subqueries would double at every level.
const MAX_NODES: usize = 2_000;

/// A subquery that has one row if its `tests` hold, and otherwise none. All are in terms of the outer row.
struct OneRow {
    values: Vec<Expr>,
    tests: Vec<Expr>,
}

impl OneRow {
    fn of(plan: &LogicalPlan, outer: &DFSchema) -> Option<Self> {
        match plan {
            LogicalPlan::Aggregate(by) if by.group_expr.is_empty() => {
                // The outer query may have an aggregate of the same name.
                let alone = |column: Expr| {
                    LogicalPlanBuilder::new(plan.clone()).project([column.alias("__aggregate")])?.build()
                };
                let values = columns_of(plan)
                    .into_iter()
                    .map(|column| Some(scalar_subquery(alone(column).ok()?.into())));
                return Some(Self { values: values.collect::<Option<_>>()?, tests: Vec::new() });
            }
            LogicalPlan::Limit(limit) => {
                let kept = (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?);
                matches!(kept, (SkipType::Literal(0), FetchType::Literal(Some(1..) | None))).then_some(())?;
            }
            LogicalPlan::Projection(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => {}
            _ => return None,
        }
        let input = plan.inputs()[0];
        let mut row = Self::of(input, outer)?;
        let outside = |expr: &Expr| row.in_outer_terms(expr, input.schema(), outer);
        match plan {
            LogicalPlan::Projection(select) => {
                row.values = select.expr.iter().map(outside).collect::<Option<_>>()?
            }
            LogicalPlan::Filter(filter) => row.tests.push(outside(&filter.predicate)?),
            _ => {}
        }
        Some(row)
    }

    /// `expr`, which is over this row, whose columns are `own`.
    fn in_outer_terms(&self, expr: &Expr, own: &DFSchema, outer: &DFSchema) -> Option<Expr> {
        let names_a_row =
            |part: &Expr| Ok(subquery_of(part).is_some_and(|it| !it.outer_ref_columns.is_empty()));
        // Each mention would draw another value.
        let is_drawn =
            |column| own.maybe_index_of_column(column).is_some_and(|at| self.values[at].is_volatile());
        if expr.column_refs().into_iter().any(is_drawn) || expr.exists(names_a_row).ok()? {
            return None;
        }
        let swap = |part: Expr| {
            Ok(match part {
                Expr::Column(column) if let Some(at) = own.maybe_index_of_column(&column) => {
                    Transformed::yes(self.values[at].clone())
                }
                Expr::OuterReferenceColumn(_, column) if outer.has_column(&column) => {
                    Transformed::yes(Expr::Column(column))
                }
                other => Transformed::no(other),
            })
        };
        let (expr, mut nodes) = (expr.clone().unalias().transform_up(swap).ok()?.data, 0);
        expr.apply(|_| Ok((nodes += 1, TreeNodeRecursion::Continue).1)).ok()?;
        (nodes <= MAX_NODES).then_some(expr)
    }

    fn exists(&self) -> Option<Expr> {
        conjunction(self.tests.clone()).map(Expr::is_true)
    }

    /// `value` if there is a row, and otherwise `absent`, or NULL.
    fn or(&self, value: Expr, absent: Option<Expr>) -> Result<Expr> {
        let Some(exists) = self.exists() else { return Ok(value) };
        let mut case = when(exists, value);
        absent.map_or(case.end(), |absent| case.otherwise(absent))
    }
}

pub(crate) fn subquery_of(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => Some(subquery),
        _ => None,
    }
}

/// A join's condition cannot hold the scalar subqueries that [`in_expr`] makes. An inner join's can stand above it, and
/// an outer join's below it, on the side that may lack rows, if that is all that they read.
pub(super) fn out_of_on(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join @ Join { filter: Some(on), .. }) = &node else {
        return Ok(Transformed::no(node));
    };
    let whole_side = match join.join_type {
        JoinType::Inner => None,
        JoinType::Left if !is_lateral(&join.right) => Some(join.left.schema()),
        JoinType::Right => Some(join.right.schema()),
        _ => return Ok(Transformed::no(node)),
    };
    let schema = input_schema(&node);
    let can_move = |term: &Expr| {
        term.exists(|part| Ok(in_expr(part, &schema)?.is_some())).unwrap_or(false)
            && whole_side.is_none_or(|side| !reads(term, side))
    };
    let (moved, kept): (Vec<_>, Vec<_>) = split_conjunction_owned(on.clone()).into_iter().partition(can_move);
    let Some(moved) = conjunction(moved) else { return Ok(Transformed::no(node)) };
    let filtered = |rows: Arc<LogicalPlan>| Filter::try_new(moved, rows).map(LogicalPlan::Filter);
    let mut join = Join { filter: conjunction(kept), ..join.clone() };
    match join.join_type {
        JoinType::Left => join.right = filtered(join.right)?.into(),
        JoinType::Right => join.left = filtered(join.left)?.into(),
        _ => return filtered(LogicalPlan::Join(join).into()).map(Transformed::yes),
    }
    Ok(Transformed::yes(LogicalPlan::Join(join)))
}

/// Whether `expr`, or a subquery in it, names a column of `side`.
fn reads(expr: &Expr, side: &DFSchema) -> bool {
    let is_of_side = |part: &Expr| {
        Ok(match part {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => side.has_column(column),
            _ => subquery_of(part).is_some_and(|it| it.outer_ref_columns.iter().any(|it| reads(it, side))),
        })
    };
    expr.exists(is_of_side).unwrap_or(true)
}

pub(super) fn is_lateral(side: &LogicalPlan) -> bool {
    let is_subquery = |plan: &LogicalPlan| matches!(plan, LogicalPlan::Subquery(_));
    is_subquery(side) || matches!(side, LogicalPlan::SubqueryAlias(it) if is_subquery(&it.input))
}

/// The rest of an outer join's condition is left to DataFusion, which takes a NULL aggregate for no row. `ALL` would pass
/// that, and so would `ANY` under `NOT`. It has no row for a count of nothing either.
pub(super) fn in_node(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &node {
        LogicalPlan::Join(Join { filter: Some(on), .. }) => {
            let (schema, terms) = (input_schema(&node), split_conjunction(on));
            let is_misread = |part: &Expr| {
                let Expr::SetComparison(test) = part else { return Ok(false) };
                let is_plain_any = test.quantifier == SetQuantifier::Any
                    && terms.contains(&part)
                    && is_null_for_no_rows(&test.subquery.subquery);
                Ok(!is_plain_any && in_expr(part, &schema)?.is_some())
            };
            if on.exists(is_misread)? {
                return plan_err!(
                    "in the ON of an outer join, ANY or ALL of a correlated aggregate can read only the side that may lack rows: test it in a subquery"
                );
            }
            Ok(Transformed::no(node))
        }
        LogicalPlan::Join(_) => Ok(Transformed::no(node)),
        _ => apply(node, &[in_expr as Rule]),
    }
}

/// Whether the row that an aggregate makes of no rows is sure to be NULL, also after the steps above it.
fn is_null_for_no_rows(plan: &LogicalPlan) -> bool {
    let may_fill = |part: &Expr| {
        Ok(match part {
            Expr::Alias(_) | Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..) => false,
            Expr::Cast(_) | Expr::TryCast(_) | Expr::Negative(_) => false,
            Expr::BinaryExpr(it) => !it.op.is_numerical_operators(),
            Expr::ScalarFunction(call) if call.name() == "nullif" => !call.args[0].any_column_refs(),
            Expr::ScalarFunction(call) => {
                first_choice(call.name()).is_some() || call.name().starts_with("concat")
            }
            Expr::AggregateFunction(call) => {
                matches!(call.func.name(), "count" | "regr_count" | "approx_distinct")
            }
            _ => true,
        })
    };
    match plan {
        LogicalPlan::Aggregate(by) => {
            by.aggr_expr.iter().all(|call| matches!(may_fill(unaliased(call)), Ok(false)))
        }
        LogicalPlan::Projection(select)
            if select.expr.iter().any(|it| !it.any_column_refs() || it.exists(may_fill).unwrap_or(true)) =>
        {
            false
        }
        _ => plan.inputs().into_iter().all(is_null_for_no_rows),
    }
}

/// Under `EXISTS`, `IN`, `ANY` or `ALL`, or as a value.
fn in_expr(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let correlated = subquery_of(expr).filter(|it| !it.outer_ref_columns.is_empty());
    let Some(row) = correlated.and_then(|it| OneRow::of(&it.subquery, schema)) else { return Ok(None) };
    let unless = |negated: bool, test: Expr| if negated { !test } else { test };
    Ok(Some(match (expr, &row.values[..]) {
        (Expr::Exists(test), _) => unless(test.negated, row.exists().unwrap_or(lit(true))),
        (Expr::InSubquery(test), [value]) => {
            unless(test.negated, row.or((*test.expr).clone().eq(value.clone()), Some(lit(false)))?)
        }
        (Expr::SetComparison(test), [value]) => {
            let of_none = lit(test.quantifier == SetQuantifier::All);
            row.or(binary_expr((*test.expr).clone(), test.op, value.clone()), Some(of_none))?
        }
        (Expr::ScalarSubquery(_), [value]) if !row.tests.is_empty() => row.or(value.clone(), None)?,
        _ => return Ok(None),
    }))
}

/// As the `LATERAL` side of a join.
pub(super) fn in_join(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
    let applies = matches!(join.join_type, JoinType::Inner | JoinType::Left)
        && join.on.is_empty()
        && is_lateral(&join.right);
    let (left, right) = (join.left.schema(), join.right.schema());
    let row = applies.then(|| OneRow::of(&join.right, left)).flatten().filter(|row| !row.tests.is_empty());
    let on = row
        .as_ref()
        .and_then(|row| row.in_outer_terms(join.filter.as_ref().unwrap_or(&lit(true)), right, left));
    let (Some(mut row), Some(on)) = (row, on) else { return Ok(Transformed::no(node)) };
    row.tests.push(on);
    let mut rows = LogicalPlanBuilder::new_from_arc(join.left.clone());
    if join.join_type == JoinType::Inner {
        rows = rows.filter(row.exists().expect("it has tests"))?;
        row.tests.clear();
    }
    if row.values.len() > 1 && row.tests.iter().any(Expr::is_volatile) {
        return plan_err!(
            "in a LEFT JOIN LATERAL, an aggregate that is tested by random() can give only one column"
        );
    }
    let mut columns = columns_of(&join.left);
    for (value, (table, field)) in row.values.iter().zip(right.iter()) {
        columns.push(row.or(value.clone(), None)?.alias_qualified(table.cloned(), field.name()));
    }
    rows.project(columns)?.build().map(Transformed::yes)
}
