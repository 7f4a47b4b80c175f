//! `(SELECT v FROM t WHERE t.id = outer.id AND t.time <= outer.time ORDER BY t.time DESC LIMIT 1)`, which
//! DataFusion cannot run, as a join. It may be a value, or the `LATERAL` side of a join.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::expr_rewriter::{NamePreserver, strip_outer_reference};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, Projection, SkipType, SortExpr,
    binary_expr, when,
};

use super::one_row::is_lateral;
use super::sets::columns_of;
use crate::general::lower;

pub(super) fn first_row_as_join(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_)) = node else {
        return Ok(Transformed::no(node));
    };
    let mut lookups = Vec::new();
    node.apply_expressions(|expr| {
        expr.apply(|expr| {
            if let Expr::ScalarSubquery(inner) = expr {
                lookups.extend(Lookup::of(&inner.subquery).map(|lookup| (expr.clone(), lookup)));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    if lookups.is_empty() {
        return Ok(Transformed::no(node));
    }
    let (outputs, mut input) = (columns_of(&node), node.inputs()[0].clone());
    let mut values = Vec::new();
    for (subquery, lookup) in lookups {
        let prefix = format!("__lookup_{}", input.schema().fields().len());
        input = lookup.join(input, &prefix)?;
        values.push((subquery, column(&prefix, "value0")));
    }
    let replace = |expr: Expr| match values.iter().find(|(subquery, _)| *subquery == expr) {
        Some((_, value)) => Ok(Transformed::yes(value.clone())),
        None => Ok(Transformed::no(expr)),
    };
    let names = NamePreserver::new(&node);
    let exprs = node.expressions().into_iter().map(|expr| {
        let name = names.save(&expr);
        Ok(name.restore(expr.transform_down(replace)?.data))
    });
    let exprs = exprs.collect::<Result<_>>()?;
    let node = match &node {
        LogicalPlan::Projection(_) => LogicalPlan::Projection(Projection::try_new(exprs, input.into())?),
        _ => node.with_new_exprs(exprs, vec![input])?,
    };
    LogicalPlanBuilder::new(node).project(outputs)?.build().map(Transformed::yes)
}

pub(super) fn first_row_of_lateral(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
    let applies = matches!(join.join_type, JoinType::Inner | JoinType::Left)
        && join.on.is_empty()
        && is_lateral(&join.right)
        && !join.filter.as_ref().is_some_and(Expr::is_volatile);
    let names_left = |lookup: &Lookup| {
        let outer = lookup.equal.iter().map(|it| &it.0).chain(lookup.bound.iter().map(|it| &it.0));
        outer.flat_map(Expr::column_refs).all(|it| join.left.schema().has_column(it))
    };
    let Some(lookup) = applies.then(|| Lookup::of(&join.right)).flatten().filter(names_left) else {
        return Ok(Transformed::no(node));
    };
    let prefix = format!("__lookup_{}", join.left.schema().fields().len());
    let is_found = column(&prefix, if lookup.bound.is_some() { "at" } else { "0" }).is_not_null();
    let shown = |keep: Option<&Expr>| {
        let values = join.right.schema().iter().enumerate().map(|(index, (table, field))| {
            let value = column(&prefix, &format!("value{index}"));
            let value = keep.map_or(Ok(value.clone()), |keep| when(keep.clone(), value).end())?;
            Ok(value.alias_qualified(table.cloned(), field.name()))
        });
        columns_of(&join.left).into_iter().map(Ok).chain(values).collect::<Result<Vec<_>>>()
    };
    let of_lookup = |part: Expr| {
        let index = part.try_as_col().and_then(|it| join.right.schema().maybe_index_of_column(it));
        Ok(index.map_or(Transformed::no(part), |at| Transformed::yes(column(&prefix, &format!("value{at}")))))
    };
    let on = join.filter.clone().map(|on| on.transform_up(of_lookup)).transpose()?.map(|on| on.data);
    let rows = LogicalPlanBuilder::new(lookup.join(LogicalPlan::clone(&join.left), &prefix)?);
    let rows = match join.join_type {
        JoinType::Inner => rows.filter(on.into_iter().fold(is_found, Expr::and))?.project(shown(None)?)?,
        _ => rows.project(shown(on.as_ref())?)?,
    };
    rows.build().map(Transformed::yes)
}

fn column(prefix: &str, name: &str) -> Expr {
    Expr::Column(Column::new_unqualified(format!("{prefix}_{name}")))
}

/// The first of the `rows` that match a row of the outer query.
struct Lookup {
    rows: LogicalPlan,
    values: Vec<Expr>,
    order: Vec<SortExpr>,
    /// Each as the outer side and the inner.
    equal: Vec<(Expr, Expr)>,
    /// How the outer side compares with what the rows are ordered by.
    bound: Option<(Expr, Operator)>,
}

impl Lookup {
    fn of(mut plan: &LogicalPlan) -> Option<Self> {
        let (mut values, mut order) = (columns_of(plan), Vec::new());
        let limit = loop {
            let input = *plan.inputs().first()?;
            match plan {
                LogicalPlan::Limit(limit) => break limit,
                LogicalPlan::Subquery(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_) => {}
                _ => return None,
            }
            values = values.into_iter().map(|value| lower(value, plan, input)).collect::<Option<_>>()?;
            plan = input;
        };
        let (SkipType::Literal(0), FetchType::Literal(Some(1))) =
            (limit.get_skip_type().ok()?, limit.get_fetch_type().ok()?)
        else {
            return None;
        };
        plan = &limit.input;
        let filter = loop {
            let input = *plan.inputs().first()?;
            match plan {
                LogicalPlan::Filter(filter) => break filter,
                LogicalPlan::Sort(sort) if order.is_empty() => order.clone_from(&sort.expr),
                LogicalPlan::Projection(_) => {}
                _ => return None,
            }
            for expr in order.iter_mut().map(|key| &mut key.expr).chain(&mut values) {
                *expr = lower(expr.clone(), plan, input)?;
            }
            plan = input;
        };
        let (links, own): (Vec<_>, Vec<_>) =
            split_conjunction(&filter.predicate).into_iter().partition(|term| term.contains_outer());
        let uses_outer =
            values.iter().any(Expr::contains_outer) || order.iter().any(|key| key.expr.contains_outer());
        if links.is_empty() || uses_outer || !filter.input.all_out_ref_exprs().is_empty() {
            return None;
        }
        let mut rows = LogicalPlanBuilder::new_from_arc(filter.input.clone());
        if let Some(own) = conjunction(own.into_iter().cloned()) {
            rows = rows.filter(own).ok()?;
        }
        let mut lookup = Self { rows: rows.build().ok()?, values, order, equal: Vec::new(), bound: None };
        links.into_iter().try_for_each(|term| lookup.link(term))?;
        Some(lookup)
    }

    fn link(&mut self, term: &Expr) -> Option<()> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = term else { return None };
        let (outer, op, inner) =
            if left.contains_outer() { (left, *op, right) } else { (right, op.swap()?, left) };
        if outer.any_column_refs() || inner.contains_outer() {
            return None;
        }
        let outer = strip_outer_reference((**outer).clone());
        let takes_nearest = |key: &SortExpr| match op {
            Operator::Gt | Operator::GtEq => !key.asc && key.expr == **inner,
            Operator::Lt | Operator::LtEq => key.asc && key.expr == **inner,
            _ => false,
        };
        match &self.order[..] {
            _ if op == Operator::Eq => self.equal.push((outer, (**inner).clone())),
            [key] if takes_nearest(key) && self.bound.is_none() => self.bound = Some((outer, op)),
            _ => return None,
        }
        Some(())
    }

    /// `outer`, with further columns whose names begin with `prefix`.
    fn join(self, outer: LogicalPlan, prefix: &str) -> Result<LogicalPlan> {
        let named = |value: Expr, name: &str| value.alias(format!("{prefix}_{name}"));
        let (outer_keys, keys): (Vec<_>, Vec<_>) = self.equal.into_iter().unzip();
        let on = (0..).zip(outer_keys).map(|(index, key)| key.eq(column(prefix, &index.to_string())));
        let mut outputs = Vec::from_iter(
            (0..).zip(self.values).map(|(index, value)| named(value, &format!("value{index}"))),
        );
        outputs.extend((0..).zip(&keys).map(|(index, key)| named(key.clone(), &index.to_string())));
        let (outer, rows) = (LogicalPlanBuilder::new(outer), LogicalPlanBuilder::new(self.rows));
        let Some((bound, op)) = self.bound else {
            let order = keys.iter().map(|key| key.clone().sort(true, false)).chain(self.order).collect();
            let firsts = rows.distinct_on(keys, outputs, Some(order))?.build()?;
            return outer.join_on(firsts, JoinType::Left, on)?.build();
        };
        outputs.push(named(self.order[0].expr.clone(), "at"));
        let nearest = binary_expr(bound, op, column(prefix, "at"));
        outer.asof_join_on(rows.project(outputs)?.build()?, conjunction(on), nearest)?.build()
    }
}
