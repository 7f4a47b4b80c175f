//! The columns of the branches of a set operation, which the planner would not tell apart.

use datafusion::sql::sqlparser::ast::{
    Expr, Select, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use windlass_base::HashSet;

use super::fold_case;
use super::names::is_column;
use super::rewrite::{number, quoted};

/// The planner names what a later branch of a set operation computes after the first branch's columns, which may
/// clash with each other or with the later branch's own. And it joins the branches of `EXCEPT` and `INTERSECT` by the
/// names of their columns, without their tables.
pub(super) fn tell_branches_apart(body: &mut SetExpr) {
    use SetQuantifier::{All, Distinct};
    let SetExpr::SetOperation { left, right, set_quantifier: All | Distinct | SetQuantifier::None, op } =
        body
    else {
        if let SetExpr::SetOperation { left, right, .. } = body {
            [left, right].into_iter().for_each(|side| tell_branches_apart(side));
        }
        return;
    };
    let mut seen = HashSet::default();
    for (index, item) in first_select(right).into_iter().flat_map(|it| &mut it.projection).enumerate() {
        if let SelectItem::UnnamedExpr(expr) = item
            && (!is_column(expr) || !seen.insert(expr.clone()))
        {
            let expr = std::mem::replace(expr, number(0));
            *item = SelectItem::ExprWithAlias { expr, alias: quoted(format!("__column_{index}")) };
        }
    }
    for side in [left, right] {
        tell_branches_apart(side);
        if *op != SetOperator::Union && first_select(side).is_some_and(|it| may_have_namesakes(it)) {
            number_namesakes(side);
        }
    }
}

/// The one that names the columns of `body`.
fn first_select(body: &mut SetExpr) -> Option<&mut Select> {
    match body {
        SetExpr::Select(select) => Some(select),
        SetExpr::Query(query) => first_select(&mut query.body),
        SetExpr::SetOperation { left, .. } => first_select(left),
        _ => None,
    }
}

fn may_have_namesakes(select: &Select) -> bool {
    let has_join = select.from.len() > 1
        || select
            .from
            .iter()
            .any(|it| !it.joins.is_empty() || matches!(it.relation, TableFactor::NestedJoin { .. }));
    let mut seen = HashSet::default();
    has_join
        && select.projection.iter().any(|item| match item {
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => {
                !seen.insert(parts.last().map(fold_case))
            }
            SelectItem::Wildcard(_) => true,
            SelectItem::QualifiedWildcard(..) => select.projection.len() > 1,
            _ => false,
        })
}

/// As a table with an alias, `body` has the columns `v` and `v:1`.
fn number_namesakes(body: &mut SetExpr) {
    let parsed = Parser::new(&GenericDialect)
        .try_with_sql("SELECT * FROM (SELECT 0) AS __branch")
        .and_then(|mut it| it.parse_select());
    let mut around = parsed.expect("it is well formed");
    let TableFactor::Derived { subquery, .. } = &mut around.from[0].relation else {
        unreachable!("it has a subquery")
    };
    std::mem::swap(&mut *subquery.body, body);
    *body = SetExpr::Select(around.into());
}
