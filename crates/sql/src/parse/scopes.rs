//! In a subquery, the planner takes a bare name that two of its tables have for the outer row's column.
//!
//! Only the planner knows those tables' columns. So a subquery's tables are put in brackets with the alias [`NAMED`] and a
//! number, whose columns are its bare names. [`crate::mend::UsingJoins`] refuses a name that would be misread, or says
//! in a [`Misread`] which key it means, and the statement is then planned again.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, OrderBy, Query, Select, SelectItem, SetExpr, Statement, TableAlias, TableAliasColumnDef,
    TableFactor, TableWithJoins, VisitorMut,
};

use super::fold_case;
use super::names::{aliases, own_exprs};
use super::rewrite::quoted;
use super::using::{alias, bracket, crossed};
use super::walk_mut;
use crate::mend::{FILTERED, UsingJoins};

pub(crate) const NAMED: &str = "(named)";
/// For one join, and the bare names of its `ON`. As outside a subquery, not even a key can be named there.
const NAMED_IN_ON: &str = "(named) on";

#[derive(Debug)]
pub(crate) struct Misread {
    /// Of the brackets.
    pub alias: String,
    /// Each bare name, and what is to stand for it.
    pub keys: Vec<(String, Expr)>,
}

impl fmt::Display for Misread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a join's key is ambiguous in a subquery: put a table's name before it")
    }
}

impl std::error::Error for Misread {}

impl Misread {
    /// Whether its subquery was found.
    pub fn mend(&self, statement: &mut Statement) -> bool {
        struct Mender<'a>(&'a Misread, bool);
        impl VisitorMut for Mender<'_> {
            type Break = ();

            fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
                for (select, order) in selects(query) {
                    if let [TableWithJoins { relation: TableFactor::NestedJoin { alias: Some(it), .. }, .. }] =
                        &mut select.from[..]
                        && it.name.value == self.0.alias
                        && !std::mem::take(&mut it.columns).is_empty()
                    {
                        self.1 = true;
                        bare_names(select, order, &mut |name, expr| {
                            if let Some((_, key)) = self.0.keys.iter().find(|(bare, _)| *bare == name) {
                                *expr = key.clone();
                            }
                        });
                    }
                }
                ControlFlow::Continue(())
            }
        }
        if self.alias == NAMED_IN_ON {
            return false;
        }
        let mut mender = Mender(self, false);
        _ = walk_mut(statement, &mut mender);
        mender.1
    }
}

/// For a query that can name an outer row. `count` numbers the brackets.
pub(super) fn list_bare_names(query: &mut Query, count: &mut usize) {
    let is_plain = |from: &TableWithJoins| {
        use TableFactor::{Derived, NestedJoin, Table};
        matches!(from.relation, Table { args: None, .. } | Derived { lateral: false, .. } | NestedJoin { .. })
    };
    for (select, order) in selects(query) {
        select.from.iter_mut().for_each(list_names_in_on);
        let has_join = match &select.from[..] {
            [] => false,
            [only] => !only.joins.is_empty() || matches!(only.relation, TableFactor::NestedJoin { .. }),
            [_, rest @ ..] => rest.iter().all(is_plain),
        };
        let mut names = BTreeSet::new();
        if has_join {
            bare_names(select, order, &mut |name, _| _ = names.insert(name));
        }
        if !names.is_empty() {
            *count += 1;
            let alias = listing(format!("{NAMED}{count}"), names);
            select.from = vec![bracket(crossed(std::mem::take(&mut select.from)), Some(alias))];
        }
    }
}

fn listing(name: String, names: BTreeSet<String>) -> TableAlias {
    let columns = names.into_iter().map(|name| TableAliasColumnDef { name: quoted(name), data_type: None });
    alias(name, columns.collect())
}

fn list_names_in_on(from: &mut TableWithJoins) {
    let descend = |table: &mut TableFactor| match table {
        // Its own `ON` is a `WHERE`.
        TableFactor::NestedJoin { table_with_joins: inner, alias: Some(it) } if it.name.value == FILTERED => {
            if let TableFactor::NestedJoin { table_with_joins: rows, .. } = &mut inner.relation {
                list_names_in_on(rows);
            }
        }
        TableFactor::NestedJoin { table_with_joins, .. } => list_names_in_on(table_with_joins),
        _ => {}
    };
    descend(&mut from.relation);
    for mut join in std::mem::take(&mut from.joins) {
        descend(&mut join.relation);
        let mut names = BTreeSet::new();
        if UsingJoins::kind_of(&join.join_operator).is_none() {
            own_exprs(&mut join.join_operator, |expr| {
                if let Expr::Identifier(name) = expr {
                    names.insert(fold_case(name));
                }
            });
        }
        from.joins.push(join);
        if !names.is_empty() {
            *from = bracket(from.clone(), Some(listing(NAMED_IN_ON.into(), names)));
        }
    }
}

/// Each with the `ORDER BY` that can name the columns of its tables.
fn selects(query: &mut Query) -> Vec<(&mut Select, Option<&mut OrderBy>)> {
    let (mut found, mut rest) = (Vec::new(), vec![(&mut *query.body, query.order_by.as_mut())]);
    while let Some((body, order)) = rest.pop() {
        match body {
            SetExpr::Select(select) => found.push((&mut **select, order)),
            SetExpr::SetOperation { left, right, .. } => {
                rest.extend([(&mut **left, None), (&mut **right, None)])
            }
            _ => {}
        }
    }
    found
}

/// Visits those outside `FROM` that do not mean an item of the select list.
fn bare_names(select: &mut Select, order: Option<&mut OrderBy>, visit: &mut dyn FnMut(String, &mut Expr)) {
    let mut unless = |items: &[String], expr: &mut Expr| {
        if let Expr::Identifier(name) = expr
            && let name = fold_case(name)
            && !items.contains(&name)
        {
            visit(name, expr);
        }
    };
    own_exprs(&mut select.projection, |expr| unless(&[], expr));
    own_exprs(&mut select.selection, |expr| unless(&[], expr));
    own_exprs(&mut select.named_window, |expr| unless(&[], expr));
    let items = aliases(&select.projection);
    own_exprs(&mut select.distinct, |expr| unless(&items, expr));
    own_exprs(&mut select.group_by, |expr| unless(&items, expr));
    own_exprs(&mut select.having, |expr| unless(&items, expr));
    own_exprs(&mut select.qualify, |expr| unless(&items, expr));
    let Some(order) = order else { return };
    own_exprs(order, |expr| {
        // Here a column of the select list goes by its last name.
        if let Expr::Identifier(name) = expr
            && let name = Some(fold_case(name)).filter(|name| !items.contains(name))
        {
            let mut shown = select.projection.iter().filter_map(|item| match item {
                SelectItem::UnnamedExpr(column @ Expr::CompoundIdentifier(parts)) => {
                    (parts.last().map(fold_case) == name).then_some(column)
                }
                _ => None,
            });
            if let (Some(column), None) = (shown.next(), shown.next()) {
                *expr = column.clone();
            }
        }
        unless(&items, expr);
    });
}
