//! A query whose columns go by their places, so that two may have one name, as in `SELECT id, 0, 0`.

use datafusion::sql::sqlparser::ast::{Expr, Ident, Query, SelectItem, SetExpr};
use windlass_base::HashSet;
use windlass_sql::{Error, Result, fold_case};

/// What `run` makes of `query`, or of the same with other names if it is refused for those. A name can bear on a query's
/// `ORDER BY`, so none is changed without need.
pub(crate) async fn by_places<T, F: Future<Output = Result<T>>>(
    mut query: Box<Query>,
    run: impl Fn(Box<Query>) -> F,
) -> Result<T> {
    // Rows that are spelled out have no names, and may be too many to copy.
    if let SetExpr::Values(_) = *query.body {
        return run(query).await;
    }
    match run(query.clone()).await {
        Err(Error::Invalid(why)) if why.contains("unique expression names") => {
            name_apart(&mut query.body);
            run(query).await
        }
        outcome => outcome,
    }
}

/// Only aliases and columns keep their names, and of several with one name the first.
fn name_apart(body: &mut SetExpr) {
    match body {
        SetExpr::Query(inner) => name_apart(&mut inner.body),
        SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().for_each(|it| name_apart(it)),
        SetExpr::Select(select) => {
            let is_star =
                |it: &SelectItem| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
            let (has_star, mut taken) = (select.projection.iter().any(is_star), HashSet::default());
            for (at, item) in select.projection.iter_mut().enumerate() {
                let (expr, name) = match &*item {
                    SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
                    SelectItem::UnnamedExpr(expr @ Expr::Identifier(name)) if !has_star => (expr, Some(name)),
                    SelectItem::UnnamedExpr(expr @ Expr::CompoundIdentifier(parts)) if !has_star => {
                        (expr, parts.last())
                    }
                    SelectItem::UnnamedExpr(expr) => (expr, None),
                    _ => continue,
                };
                if !name.is_some_and(|name| taken.insert(fold_case(name))) {
                    *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: name_of_place(at) };
                }
            }
        }
        _ => {}
    }
}

pub(crate) fn name_of_place(at: usize) -> Ident {
    Ident::with_quote('"', format!("({at})"))
}
