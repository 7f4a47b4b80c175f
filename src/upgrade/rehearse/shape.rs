//! What a query's text leaves open: the order of its rows, and which of them a limit keeps.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, Statement, Visit, Visitor,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

/// Of the outermost query. A text that cannot be read leaves nothing open.
#[derive(Debug, Default, PartialEq)]
pub struct Shape {
    /// The columns by which it sorts, as far as they are in its answer.
    pub order: Vec<String>,
    /// The same query without its limit, if `order` has all that decides which rows that keeps.
    pub unlimited: Option<String>,
    /// Whether it may sort by more than `order`.
    pub hides_keys: bool,
    /// The same query with those keys as further columns.
    pub with_keys: Option<String>,
}

impl Shape {
    /// `columns` are the names in its answer.
    pub fn of(sql: &str, columns: &[&str]) -> Self {
        let Ok([Statement::Query(mut query)]) =
            <[_; 1]>::try_from(Parser::parse_sql(&GenericDialect, sql).unwrap_or_default())
        else {
            return Self { hides_keys: sql.to_lowercase().contains("order"), ..Self::default() };
        };
        let keys = match query.order_by.as_ref().map(|it| &it.kind) {
            Some(OrderByKind::Expressions(keys)) => {
                Vec::from_iter(keys.iter().map(|it| column_of(&query, &it.expr, columns)))
            }
            Some(OrderByKind::All(_)) => columns.iter().map(|&it| Some(it.into())).collect(),
            None => Vec::new(),
        };
        let hides_keys = keys.contains(&None) || keys.is_empty() && may_keep_inner_order(&query);
        let is_open = !hides_keys && query.limit_clause.take().is_some();
        Self {
            hides_keys,
            with_keys: keys.contains(&None).then(|| with_keys(Query::clone(&query), &keys)).flatten(),
            order: keys.into_iter().map_while(|it| it).collect(),
            unlimited: is_open.then(|| query.to_string()),
        }
    }
}

/// Whether it hands on the rows of one subquery as they come, and some query within it sorts.
fn may_keep_inner_order(query: &Query) -> bool {
    struct Sorted;
    impl Visitor for Sorted {
        type Break = ();
        fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
            if query.order_by.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    let is_plain = |select: &Select| {
        matches!(&select.from[..], [one] if one.joins.is_empty())
            && select.distinct.is_none()
            && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
    };
    query.body.as_select().map_or(matches!(*query.body, SetExpr::Query(_)), is_plain)
        && query.visit(&mut Sorted).is_break()
}

fn with_keys(mut query: Query, shown: &[Option<String>]) -> Option<String> {
    let (SetExpr::Select(select), OrderByKind::Expressions(keys)) =
        (&mut *query.body, &mut query.order_by.as_mut()?.kind)
    else {
        return None;
    };
    for (at, key) in keys.iter_mut().enumerate().filter(|it| shown[it.0].is_none()) {
        // A constant is the place of a column that the answer lacks.
        (!matches!(key.expr, Expr::Value(_))).then_some(())?;
        let alias = Ident::new(format!("sort_key_{}", at + 1));
        let expr = std::mem::replace(&mut key.expr, Expr::Identifier(alias.clone()));
        select.projection.push(SelectItem::ExprWithAlias { expr, alias });
    }
    Some(query.to_string())
}

fn column_of(query: &Query, key: &Expr, columns: &[&str]) -> Option<String> {
    let items = match &*query.body {
        SetExpr::Select(select) if select.projection.len() == columns.len() => &select.projection[..],
        _ => &[],
    };
    let is_key = |it: &SelectItem| matches!(it, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if expr == key);
    let named = match key {
        Expr::Value(number) => number.to_string().parse::<usize>().ok()?.checked_sub(1),
        Expr::Identifier(name) => columns.iter().position(|it| *it == name.value),
        _ => None,
    };
    Some(columns.get(named.or_else(|| items.iter().position(is_key))?)?.to_string())
}

#[test]
fn a_limit_is_open_only_if_all_keys_of_the_order_are_in_the_answer() {
    let of = |sql: &str| {
        let Shape { order, unlimited, .. } = Shape::of(sql, &["id", "s"]);
        (order.join(","), unlimited)
    };
    let top = "SELECT id, sum(v) AS s FROM t GROUP BY 1 ORDER BY sum(v) DESC, 1";
    assert_eq!(of(&format!("{top} LIMIT 3")), ("s,id".into(), Some(top.into())));
    assert_eq!(of("SELECT * FROM t LIMIT 3"), (String::new(), Some("SELECT * FROM t".into())));
    assert_eq!(of("SELECT id, s FROM t ORDER BY s, time, id LIMIT 3"), ("s".into(), None));
    assert_eq!(
        Shape::of("SELECT id, s FROM t ORDER BY s, t.time DESC", &["id", "s"]).with_keys.unwrap(),
        "SELECT id, s, t.time AS sort_key_2 FROM t ORDER BY s, sort_key_2 DESC"
    );
    assert_eq!(of("WITH r AS (SELECT * FROM t ORDER BY s) SELECT * FROM r LIMIT 2"), (String::new(), None));
    for odd in ["", "SHOW TABLES", "SELECT (", "SELECT 1 ORDER BY 0 LIMIT 1", "SELECT 1 ORDER BY 9 LIMIT 1"] {
        assert_eq!(of(odd), (String::new(), None), "{odd}");
    }
}
