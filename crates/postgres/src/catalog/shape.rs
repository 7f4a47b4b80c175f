//! Where PostgreSQL names or shapes a result otherwise than the engine.

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArguments, GroupByExpr, Ident, Query, Select, SelectItem, SetExpr, TableAliasColumnDef,
    TableFactor, visit_expressions_mut,
};

use super::rewrite::{OF_SESSION, alias};
use super::syntax::{expression, folded, last_name, query};
use super::{DEFINITIONS, prune};

/// The engine wants each column's name once. A repeated one gets this and a number, which the client is not shown.
const REPEATED: &str = " (repeated) ";

pub(crate) fn shown_name(name: &str) -> &str {
    name.rsplit_once(REPEATED).filter(|(_, number)| number.parse::<u16>().is_ok()).map_or(name, |it| it.0)
}

/// PostgreSQL's name for a column without an alias.
pub(super) fn name_of(expr: &Expr) -> String {
    match expr {
        Expr::Identifier(name) => folded(name),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded).unwrap_or_default(),
        Expr::Function(call) => last_name(&call.name),
        Expr::Cast { expr, .. } | Expr::Nested(expr) | Expr::Collate { expr, .. } => name_of(expr),
        Expr::Case { .. } => "case".into(),
        _ => "?column?".into(),
    }
}

/// Names columns as PostgreSQL does.
pub(super) fn name_columns(select: &mut Select, is_of_catalog: bool) {
    let mut taken = windlass_base::HashSet::default();
    let star =
        |item: &SelectItem| matches!(item, SelectItem::QualifiedWildcard(..)).then(|| item.to_string());
    let stars: Vec<_> = select.projection.iter().filter_map(star).collect();
    for (index, item) in select.projection.iter_mut().enumerate() {
        let (expr, mut name, is_named) = match &*item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, folded(alias), true),
            SelectItem::UnnamedExpr(expr) => {
                (expr, name_of(expr), matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
            }
            _ => continue,
        };
        let is_free = is_of_catalog
            || select.from.is_empty()
            || DEFINITIONS.macros.contains_key(&name)
            || OF_SESSION.contains(&&*name);
        let is_in_star = matches!(&*item, SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) if stars.contains(&format!("{}.*", parts[0])));
        // The name of a cast would hide that of its column.
        if !(is_named || is_free) || is_in_star || !taken.insert(name.clone()) {
            name = format!("{name}{REPEATED}{index}");
        } else if is_named && name != "current_schema" {
            continue;
        }
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
    }
}

/// A function in `FROM` has one column, named like its alias. One that gives no set gives one row.
pub(super) fn function_as_table(table: &mut TableFactor) {
    let TableFactor::Table { name, alias: given, args: Some(list), .. } = table else { return };
    let function = last_name(name);
    if !["generate_series", "string_to_array", "current_schemas", "parse_ident"].contains(&&*function) {
        return;
    }
    let mut alias = given.take().unwrap_or_else(|| alias(function.clone()));
    if alias.columns.is_empty() {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
    let mut call = expression(&format!("{function}()"), &[]);
    if let Expr::Function(call) = &mut call
        && let FunctionArguments::List(arguments) = &mut call.args
    {
        arguments.args = std::mem::take(&mut list.args);
    }
    let subquery =
        query(if function == "generate_series" { "SELECT unnest(x)" } else { "SELECT x" }, &[&call]);
    *table = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
}

/// `ARRAY(SELECT …)`.
pub(super) fn array_of(rows: &Query) -> Expr {
    if prune::has_no_rows(&rows.body) {
        return expression("CAST(ARRAY[] AS TEXT[])", &[]);
    }
    let mut all = query("SELECT array_agg(item) FROM (SELECT 1) AS items(item)", &[]);
    if let SetExpr::Select(select) = &mut *all.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        **subquery = rows.clone();
    }
    expression("coalesce(x, ARRAY[])", &[&Expr::Subquery(all)])
}

/// The engine sorts by no `IN (SELECT …)`.
pub(super) fn mend_order(query: &mut Query) {
    let _ = visit_expressions_mut(&mut query.order_by, |expr| {
        if let Expr::InSubquery { expr: value, subquery, negated: false } = expr {
            *expr = expression("array_has(x, y)", &[&array_of(subquery), value]);
        }
        std::ops::ControlFlow::<()>::Continue(())
    });
}

/// Tools look up one row by its key, which the engine does only for an aggregate.
pub(super) fn mend_lookup(expr: &mut Expr) {
    if let Expr::Subquery(query) = expr
        && let Query { body, order_by: None, limit_clause: None, fetch: None, .. } = &mut **query
        && let SetExpr::Select(select) = &mut **body
        && select.selection.is_some()
        && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && !prune::aggregates(select)
        && let [SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }] =
            &mut select.projection[..]
    {
        *value = expression("max(x)", &[value]);
    }
}
