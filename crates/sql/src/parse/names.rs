//! Names that the planner would take for the wrong column, or not tell apart.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, ReplaceSelectElement, Select, SelectItem, SelectItemQualifiedWildcardKind,
    TableFactor, TableWithJoins, VisitMut, VisitorMut,
};

use super::rewrite::quoted;
use super::walk_mut;
use super::{fold_case, last_part};

/// Calls `visit` with each expression of `tree` that is not in a subquery, inner ones first.
pub(crate) fn own_exprs(tree: &mut impl VisitMut, mut visit: impl FnMut(&mut Expr)) {
    // Not generic: the walk over the whole grammar is compiled anew for each type of visitor, and takes seconds.
    struct Own<'a>(usize, &'a mut dyn FnMut(&mut Expr));
    impl VisitorMut for Own<'_> {
        type Break = Infallible;

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.0 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.0 -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
            if self.0 == 0 {
                self.1(expr);
            }
            ControlFlow::Continue(())
        }
    }
    let ControlFlow::Continue(()) = walk_mut(tree, &mut Own(0, &mut visit));
}

/// Puts `table` before each bare name in `tree` that is among `names`. Returns whether there was one.
pub(super) fn qualify(tree: &mut impl VisitMut, table: &Ident, names: &[String]) -> bool {
    let mut has_changed = false;
    own_exprs(tree, |expr| {
        if let Expr::Identifier(name) = expr
            && names.contains(&fold_case(name))
        {
            (*expr, has_changed) = (Expr::CompoundIdentifier(vec![table.clone(), name.clone()]), true);
        }
    });
    has_changed
}

/// The expression and the alias of each item, if no `*` hides their positions.
pub(super) fn items(projection: &[SelectItem]) -> Option<Vec<(&Expr, Option<&Ident>)>> {
    let parts = projection.iter().map(|item| match item {
        SelectItem::UnnamedExpr(expr) => Some((expr, None)),
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(alias))),
        _ => None,
    });
    parts.collect()
}

pub(super) fn aliases(projection: &[SelectItem]) -> Vec<String> {
    let alias = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(fold_case(alias)),
        _ => None,
    };
    projection.iter().filter_map(alias).collect()
}

pub(super) fn is_aggregate(expr: &Expr, functions: &SessionState) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none()
        && last_part(&call.name).is_some_and(|name| functions.aggregate_functions().contains_key(&name)))
}

pub(super) fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

pub(super) fn only_table(select: &Select) -> Option<&Ident> {
    let [TableWithJoins { relation, joins }] = &select.from[..] else { return None };
    match relation {
        _ if !joins.is_empty() => None,
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(&alias.name)
        }
        TableFactor::Table { name, args: None, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// The planner looks for the names after `* REPLACE` as they were typed, and passes over those that it does not find.
pub(super) fn check_replaced(select: &mut Select) {
    for item in &mut select.projection {
        let (table, options) = match item {
            SelectItem::Wildcard(options) => (Vec::new(), options),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options) => {
                (table.0.iter().filter_map(|part| part.as_ident().cloned()).collect(), options)
            }
            _ => continue,
        };
        let Some(replace) = &mut options.opt_replace else { continue };
        for index in 0..replace.items.len() {
            let name = quoted(fold_case(&replace.items[index].column_name));
            replace.items[index].column_name = name.clone();
            // This item replaces nothing, but is planned, which fails unless there is such a column.
            let expr = match table.is_empty() {
                true => Expr::Identifier(name),
                false => Expr::CompoundIdentifier([&table[..], &[name]].concat()),
            };
            let column_name = quoted(format!("(replaced\n{index})"));
            replace.items.push(Box::new(ReplaceSelectElement { expr, column_name, as_keyword: true }));
        }
    }
}

pub(super) fn name_of(table: &TableFactor) -> Option<String> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(fold_case(&alias.name)),
        TableFactor::Table { name, .. } => last_part(name),
        _ => None,
    }
}
