//! DataFusion runs a correlated subquery as a join, and for that adds the columns of its correlated tests to each
//! grouping above them. That is right only if the rows that match one outer row all have the same values there.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator, when};

use super::sets::columns_of;

/// The `HAVING` of a correlated subquery without `GROUP BY` is lost if it would hold for no rows.
pub(super) fn having_as_case(expr: &Expr, _: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarSubquery(inner) = expr else { return Ok(None) };
    if inner.outer_ref_columns.is_empty() {
        return Ok(None);
    }
    Ok(without_having(&inner.subquery)?.map(|plan| Expr::ScalarSubquery(inner.with_plan(plan.into()))))
}

fn without_having(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    if let LogicalPlan::Projection(select) = plan
        && let ([value], LogicalPlan::Filter(having)) = (&select.expr[..], &*select.input)
        && matches!(&*having.input, LogicalPlan::Aggregate(by) if by.group_expr.is_empty())
    {
        let (table, field) = select.schema.qualified_field(0);
        let value = when(having.predicate.clone(), value.clone().unalias()).end()?;
        let row = LogicalPlanBuilder::new_from_arc(having.input.clone());
        return row.project([value.alias_qualified(table.cloned(), field.name())])?.build().map(Some);
    }
    let (LogicalPlan::Limit(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(_)) = plan else {
        return Ok(None);
    };
    without_having(plan.inputs()[0])?
        .map(|below| plan.with_new_exprs(plan.expressions(), vec![below]))
        .transpose()
}

/// Below a grouping, has `b.time::date = a.time::date` compare a column that holds the date.
pub(super) fn compare_columns(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if node.inputs().iter().any(|input| matches!(input, LogicalPlan::Subquery(_))) {
        check_lateral(&node)?;
    }
    if !matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_)) {
        return Ok(Transformed::no(node));
    }
    node.transform_up(|below| match below {
        LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => with_keys_computed(filter),
        other => Ok(Transformed::no(other)),
    })
}

/// The inner and the outer side of `inner = outer`, whichever way round it is written.
fn sides(term: &Expr) -> Option<(&Expr, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = term else { return None };
    let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
    let is_apart = outer.contains_outer() && !outer.any_column_refs() && !inner.contains_outer();
    is_apart.then_some((inner, outer))
}

fn with_keys_computed(filter: Filter) -> Result<Transformed<LogicalPlan>> {
    let (columns, mut keys) = (columns_of(&filter.input), Vec::new());
    let mut terms = Vec::new();
    for term in split_conjunction(&filter.predicate) {
        terms.push(match sides(term) {
            Some((inner, outer)) if !matches!(inner, Expr::Column(_)) && inner.any_column_refs() => {
                let name = format!("__correlated {inner}");
                let key = inner.clone().alias(&name);
                keys.extend((!keys.contains(&key)).then_some(key));
                Expr::Column(Column::new_unqualified(name)).eq(outer.clone())
            }
            _ => term.clone(),
        });
    }
    if keys.is_empty() {
        return Ok(Transformed::no(LogicalPlan::Filter(filter)));
    }
    let with_keys =
        LogicalPlanBuilder::new_from_arc(filter.input).project(columns.iter().cloned().chain(keys))?;
    let kept = with_keys.filter(conjunction(terms).expect("one term has a key"))?;
    kept.project(columns)?.build().map(Transformed::yes)
}

/// Under any other test, a `DISTINCT` would be taken for each value of the tested column. Only `EXISTS` and `IN` do
/// not mind the copies.
fn check_lateral(join: &LogicalPlan) -> Result<()> {
    let is_loose = |node: &LogicalPlan| {
        let LogicalPlan::Filter(filter) = node else { return Ok(false) };
        let is_loose =
            |term: &&Expr| term.contains_outer() && term.any_column_refs() && sides(term).is_none();
        Ok(split_conjunction(&filter.predicate).iter().any(is_loose))
    };
    let check = |node: &LogicalPlan| match node {
        LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) if node.exists(is_loose)? => {
            plan_err!(
                "below DISTINCT or GROUP BY, a LATERAL subquery can be matched to the outer row only by ="
            )
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    join.inputs().into_iter().try_for_each(|input| match input {
        LogicalPlan::Subquery(lateral) => lateral.subquery.apply(check).map(drop),
        _ => Ok(()),
    })
}
