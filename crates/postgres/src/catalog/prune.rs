//! Cutting out the parts of a query that can have no rows.
//!
//! Tools ask at length about defaults, indexes, triggers and much else that Windlass does not have, and do so in forms that the
//! engine cannot plan. A `SELECT` that needs a row of an empty table has none, however it goes on.

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, JoinOperator, Query, Select, SelectItem, SetExpr, SetOperator, TableFactor,
    TableWithJoins, Value,
};

use super::shape::name_of;
use super::syntax::{self, last_name};

/// A query with these columns.
pub(super) fn without_rows(columns: impl Iterator<Item = Ident>) -> Box<Query> {
    let mut query = syntax::query("SELECT 1 WHERE false", &[]);
    if let SetExpr::Select(select) = &mut *query.body {
        select.projection = columns
            .map(|alias| SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias })
            .collect();
    }
    query
}

/// Whether it is what [`without_rows`] makes.
pub(super) fn has_no_rows(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => {
            select.from.is_empty()
                && select.selection == Some(Expr::value(Value::Boolean(false)))
                && !aggregates(select)
        }
        SetExpr::Query(query) => has_no_rows(&query.body),
        _ => false,
    }
}

/// For a query whose subqueries have been pruned.
pub(super) fn query(query: &mut Query) {
    body(&mut query.body);
    if has_no_rows(&query.body) {
        (query.order_by, query.with) = (None, None);
    }
}

pub(super) fn expr(expr: &mut Expr) {
    match expr {
        Expr::Subquery(subquery) if has_no_rows(&subquery.body) => *expr = Expr::value(Value::Null),
        Expr::Exists { subquery, negated } | Expr::InSubquery { subquery, negated, .. }
            if has_no_rows(&subquery.body) =>
        {
            *expr = Expr::value(Value::Boolean(*negated));
        }
        _ => {}
    }
}

fn body(rows: &mut SetExpr) {
    match rows {
        SetExpr::Select(select) if select.from.iter().any(is_empty_join) && !aggregates(select) => {
            let name = |item: &SelectItem| match item {
                SelectItem::UnnamedExpr(expr) => Some(Ident::with_quote('"', name_of(expr))),
                SelectItem::ExprWithAlias { alias, .. } => Some(alias.clone()),
                _ => None,
            };
            if let Some(names) = select.projection.iter().map(name).collect::<Option<Vec<_>>>() {
                *rows = *without_rows(names.into_iter()).body;
            }
        }
        SetExpr::SetOperation { left, right, op, .. } => {
            body(left);
            body(right);
            if has_no_rows(left) && (has_no_rows(right) || *op != SetOperator::Union) {
                *rows = (**left).clone();
            }
        }
        _ => {}
    }
}

/// Whether it may make a row out of none.
pub(super) fn aggregates(select: &Select) -> bool {
    use std::ops::ControlFlow;

    use datafusion::sql::sqlparser::ast::{Visit, Visitor};

    /// How many subqueries are around the expression in hand.
    struct Search(usize);

    impl Visitor for Search {
        type Break = ();

        fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.0 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.0 -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            match expr {
                Expr::Function(call)
                    if self.0 == 0
                        && call.over.is_none()
                        && super::DEFINITIONS.aggregates.contains(&last_name(&call.name)) =>
                {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }

    let is_plain =
        |key: &Expr| !matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_));
    match &select.group_by {
        GroupByExpr::Expressions(keys, _) if !keys.is_empty() => !keys.iter().any(is_plain),
        _ => select.having.is_some() || select.projection.visit(&mut Search(0)).is_break(),
    }
}

fn is_empty_join(tables: &TableWithJoins) -> bool {
    tables.joins.iter().fold(is_empty(&tables.relation), |left, join| match join.join_operator {
        JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
            left || is_empty(&join.relation)
        }
        JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => left,
        _ => left && is_empty(&join.relation),
    })
}

fn is_empty(table: &TableFactor) -> bool {
    match table {
        TableFactor::Derived { subquery, .. } => has_no_rows(&subquery.body),
        // Nothing has options.
        TableFactor::Table { name, args: Some(list), .. } if last_name(name) == "unnest" => {
            list.args.iter().all(|it| it.to_string().ends_with(".reloptions"))
        }
        TableFactor::NestedJoin { table_with_joins, .. } => is_empty_join(table_with_joins),
        _ => false,
    }
}
