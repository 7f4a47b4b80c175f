//! A word that may be a series' alias, as in PostgreSQL, or a column of the outer row, as the planner takes it.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::{Names, first_plan};
use crate::parse::Parsed;
use crate::{Error, Result};

/// Refuses the `plan` of a statement that has such a word.
pub(super) fn check_aliases(plan: &LogicalPlan, parsed: &Parsed, names: &Names) -> Result<()> {
    let beside_value =
        parsed.with_doubtful_series_named().filter(|(named, _)| first_plan(named, names).is_ok());
    let Some(alias) = beside_value.map(|it| it.1).or(behind_a_star(plan, parsed)?) else { return Ok(()) };
    Err(Error::Invalid(format!(
        "in a subquery, {alias} may be the series {alias} or a column of the outer row: name the series' column, as in \
         AS {alias}(n)"
    )))
}

/// The alias of a series whose column reaches a subquery without a name of its own, by way of a `*`, and is not used there.
fn behind_a_star(plan: &LogicalPlan, parsed: &Parsed) -> Result<Option<String>> {
    let is_unnamed = |name: &str| name == "value" || name.starts_with("UNNEST(");
    let mut found = None;
    plan.apply_with_subqueries(|node| {
        let has_such = |it: &&LogicalPlan| it.schema().fields().iter().any(|it| is_unnamed(it.name()));
        if !node.contains_outer_reference() || !node.inputs().iter().any(has_such) {
            return Ok(TreeNodeRecursion::Continue);
        }
        let exprs = node.expressions();
        let is_used = exprs.iter().flat_map(Expr::column_refs).any(|it| is_unnamed(&it.name));
        node.apply(|below| {
            if let LogicalPlan::SubqueryAlias(series) = below
                && matches!(&series.schema.fields()[..], [only] if !is_used && is_unnamed(only.name()))
            {
                let alias = series.alias.table();
                let is_outer =
                    |part: &Expr| Ok(matches!(part, Expr::OuterReferenceColumn(_, it) if it.name == alias));
                if exprs.iter().any(|it| matches!(it.exists(is_outer), Ok(true)))
                    && parsed.has_bare_in_subquery(alias)
                {
                    found = Some(alias.to_owned());
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(found)
}
