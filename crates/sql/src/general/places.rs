//! Views that go by the places of columns. Under `*`, a new tag or field of a time series moves those after it.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Expr, Query, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, Statement, TableAlias, TableFactor,
    TableWithJoins, Visit, Visitor,
};

use crate::parse::{LATEST, last_part};
use crate::{Error, Result, fold_case};

/// Refuses a view whose meaning a new column could change, and says whether its own columns can move. It gives `named` of
/// them names, and `growing` are the tables and views whose columns can.
pub(super) fn check(
    view: &Statement,
    plan: &LogicalPlan,
    named: usize,
    growing: BTreeSet<String>,
    listed: &mut BTreeSet<String>,
) -> Result<bool> {
    let Statement::Query(query) = view else { return Ok(false) };
    let mut stars = Stars { growing, are_combined: false, listed };
    if query.visit(&mut stars).is_break() || stars.moves_within(&query.body, named) {
        return Err(Error::Invalid(
            "it names the columns of a time series by their places, which a new field would shift: list them in place of *".into(),
        ));
    }
    if stars.are_combined {
        check_unions(plan, stars.listed)?;
    }
    Ok(stars.moves_within(&query.body, usize::MAX))
}

struct Stars<'a> {
    growing: BTreeSet<String>,
    /// A branch of a set operation has such a `*`.
    are_combined: bool,
    /// The columns that branches of set operations select by name, here and in the views that were planned before.
    listed: &'a mut BTreeSet<String>,
}

impl Stars<'_> {
    /// Whether any of the first `count` columns can move.
    fn moves_within(&self, body: &SetExpr, count: usize) -> bool {
        match body {
            SetExpr::Query(inner) => self.moves_within(&inner.body, count),
            SetExpr::SetOperation { left, right, .. } => {
                [left, right].iter().any(|it| self.moves_within(it, count))
            }
            SetExpr::Select(select) => {
                let grows =
                    |only: Option<String>| select.from.iter().any(|it| self.any_grows(it, only.as_deref()));
                count > 0 && select.projection.is_empty() && grows(None)
                    || select.projection.iter().take(count).any(|item| match item {
                        SelectItem::Wildcard(_) => grows(None),
                        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(of), _) => {
                            grows(last_part(of))
                        }
                        _ => false,
                    })
            }
            _ => false,
        }
    }

    fn list(&mut self, body: &SetExpr) {
        match body {
            SetExpr::Query(inner) => self.list(&inner.body),
            SetExpr::SetOperation { left, right, .. } => [left, right].iter().for_each(|it| self.list(it)),
            SetExpr::Select(select) => {
                self.listed.extend(select.projection.iter().filter_map(|item| match item {
                    SelectItem::UnnamedExpr(Expr::Identifier(name))
                    | SelectItem::ExprWithAlias { alias: name, .. } => Some(fold_case(name)),
                    SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last().map(fold_case),
                    _ => None,
                }))
            }
            _ => {}
        }
    }

    /// Of these tables, or of the one that goes by the name `only`.
    fn any_grows(&self, from: &TableWithJoins, only: Option<&str>) -> bool {
        let mut tables = [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation));
        tables.any(|table| {
            let name = match (alias_of(table), table) {
                (Some(alias), _) => Some(fold_case(&alias.name)),
                (_, TableFactor::Table { name, .. }) => last_part(name),
                (_, TableFactor::NestedJoin { table_with_joins, .. }) => {
                    return self.any_grows(table_with_joins, only);
                }
                _ => None,
            };
            (only.is_none() || only == name.as_deref()) && self.table_moves_within(table, usize::MAX)
        })
    }

    fn table_moves_within(&self, table: &TableFactor, count: usize) -> bool {
        match table {
            _ if count == 0 => false,
            TableFactor::Table { name, args, .. } => last_part(name)
                .is_some_and(|it| if args.is_some() { it == LATEST } else { self.growing.contains(&it) }),
            TableFactor::Derived { subquery, .. } => self.moves_within(&subquery.body, count),
            TableFactor::NestedJoin { table_with_joins, .. } => self.any_grows(table_with_joins, None),
            _ => false,
        }
    }
}

fn alias_of(table: &TableFactor) -> Option<&TableAlias> {
    use TableFactor::{Derived, NestedJoin, Table};
    let (Table { alias, .. } | Derived { alias, .. } | NestedJoin { alias, .. }) = table else { return None };
    alias.as_ref()
}

impl Visitor for Stars<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        for with in query.with.iter().flat_map(|with| &with.cte_tables) {
            if self.moves_within(&with.query.body, with.alias.columns.len()) {
                return ControlFlow::Break(());
            } else if self.moves_within(&with.query.body, usize::MAX) {
                self.growing.insert(fold_case(&with.alias.name));
            } else {
                self.growing.remove(&fold_case(&with.alias.name));
            }
        }
        if let SetExpr::SetOperation { .. } = *query.body {
            self.are_combined |= self.moves_within(&query.body, usize::MAX);
            self.list(&query.body);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        match self.table_moves_within(table, alias_of(table).map_or(0, |alias| alias.columns.len())) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}

/// Tables that have the same columns may be stacked, for as long as they do.
fn check_unions(plan: &LogicalPlan, listed: &BTreeSet<String>) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let LogicalPlan::Union(union) = node else { return Ok(TreeNodeRecursion::Continue) };
        for at in 0..union.schema.fields().len() {
            let names = BTreeSet::from_iter(union.inputs.iter().filter_map(|branch| selected(branch, at)).filter(|it| !listed.contains(*it)));
            if names.len() > 1 {
                let names = Vec::from_iter(names).join("' and '");
                let why = format!("its UNION of * makes one column of '{names}': list the columns, or write UNION ALL BY NAME");
                return Err(Error::Invalid(why).into());
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(())
}

/// The column that `branch` passes on at this place.
fn selected(branch: &LogicalPlan, at: usize) -> Option<&str> {
    match branch {
        LogicalPlan::Projection(select) => Some(&select.expr.get(at)?.try_as_col()?.name),
        _ => selected(branch.inputs().first()?, at),
    }
}
