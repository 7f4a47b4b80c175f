//! The planner finds a sort key among the results by its name, and a cast has the name of its operand. So a key that has a
//! namesake is computed as a result of its own, which a query around it then leaves out.

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use crate::Result;
use crate::parse::fold_case;
use crate::parse::names::{is_aggregate, is_column, items, own_exprs};
use crate::parse::rewrite::{Copies, quoted};

pub(in crate::parse) fn hide_keys(
    query: &mut Query,
    functions: &SessionState,
    copies: &mut Copies,
) -> Result<()> {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&mut *query.body, &mut query.order_by)
    else {
        return Ok(());
    };
    let (namesakes, mut hidden) = (Namesakes::of(select, functions), Vec::new());
    let mut hide = |key: &mut Expr, value: Expr| {
        *key = Expr::Identifier(quoted(name(hidden.len())));
        hidden.push(value);
    };
    for key in keys.iter_mut().map(|key| &mut key.expr) {
        match namesakes.meant_by(key, select) {
            Some(value) => hide(key, copies.of(value)?),
            // A cast that is sorted by is found as it is.
            None if namesakes.casts.contains(key) => {}
            None => own_exprs(key, |part| {
                if select.distinct.is_none() && namesakes.has_cast_of(part) {
                    hide(part, part.clone());
                }
            }),
        }
    }
    if hidden.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter((0..hidden.len()).map(|at| quoted(name(at))));
    let around = format!(
        "SELECT * EXCEPT ({}) FROM (SELECT 1)",
        Vec::from_iter(names.iter().map(ToString::to_string)).join(", ")
    );
    select
        .projection
        .extend(hidden.into_iter().zip(names).map(|(expr, alias)| SelectItem::ExprWithAlias { expr, alias }));
    let mut around = *Parser::new(&GenericDialect).try_with_sql(&around)?.parse_query()?;
    let SetExpr::Select(select) = &mut *around.body else { unreachable!("it was just written") };
    let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation else {
        unreachable!("it was just written")
    };
    std::mem::swap(&mut **subquery, query);
    *query = around;
    Ok(())
}

fn name(number: usize) -> String {
    format!("(key {number})")
}

/// What one `SELECT` has that a sort key may be taken for.
struct Namesakes<'f> {
    /// The columns whose casts it groups by.
    grouped: Vec<String>,
    /// Its results without an alias that are casts of what is no column.
    casts: Vec<Expr>,
    functions: &'f SessionState,
}

impl<'f> Namesakes<'f> {
    fn of(select: &Select, functions: &'f SessionState) -> Self {
        let groups =
            if let GroupByExpr::Expressions(groups, _) = &select.group_by { Some(groups) } else { None };
        let shown = select.projection.iter().filter_map(|item| Some(parts(item)?.0));
        let grouped =
            shown.chain(groups.into_iter().flatten()).filter(|_| groups.is_none_or(|it| !it.is_empty()));
        let casts = select.projection.iter().filter_map(|item| match item {
            SelectItem::UnnamedExpr(cast) if operand(cast).is_some_and(|it| !is_column(it)) => {
                Some(cast.clone())
            }
            _ => None,
        });
        Self {
            grouped: grouped.filter_map(|it| column_name(operand(it)?)).collect(),
            casts: casts.collect(),
            functions,
        }
    }

    /// What `key` stands for, if that is a column or a result that has a namesake.
    fn meant_by<'e>(&self, key: &'e Expr, select: &'e Select) -> Option<&'e Expr> {
        let called =
            |name: &String| select.projection.iter().filter_map(parts).find(|it| it.1.as_ref() == Some(name));
        let (value, name) = match key {
            _ if matches!(select.distinct, Some(Distinct::On(_))) => return None,
            Expr::Value(it) if let Value::Number(place, _) = &it.value => {
                let shown = select.projection.get(..place.parse().ok()?).filter(|it| items(it).is_some())?;
                let (value, alias) = parts(shown.last()?)?;
                (value, alias.or_else(|| column_name(value))?)
            }
            Expr::Identifier(name) if let Some((value, alias)) = called(&fold_case(name)) => (value, alias?),
            // It is no result, which distinct rows cannot be sorted by.
            _ if select.distinct.is_some() => return None,
            // It cannot stand beside a result of its name.
            Expr::CompoundIdentifier(_) if called(&column_name(key)?).is_some_and(|it| !is_column(it.0)) => {
                return Some(key);
            }
            _ => (key, column_name(key)?),
        };
        // Such a cast, or a column that only that shows, is found as it is.
        let is_shown = !is_column(value) || self.is_grouped_bare(select, &name);
        (self.grouped.contains(&name) && operand(value).and_then(column_name) != Some(name) && is_shown)
            .then_some(value)
    }

    fn is_grouped_bare(&self, select: &Select, name: &String) -> bool {
        let groups =
            if let GroupByExpr::Expressions(groups, _) = &select.group_by { &groups[..] } else { &[] };
        let shown = select.projection.iter().filter_map(parts);
        shown.clone().any(|it| it.1.as_ref() == Some(name))
            || shown.map(|it| it.0).chain(groups).any(|it| column_name(it).as_ref() == Some(name))
    }

    fn has_cast_of(&self, part: &Expr) -> bool {
        let is_such = |value: &Expr| {
            let are_calls = is_aggregate(part, self.functions) && is_aggregate(value, self.functions);
            are_calls || value.to_string().eq_ignore_ascii_case(&part.to_string())
        };
        !matches!(part, Expr::Value(_)) && self.casts.iter().filter_map(operand).any(is_such)
    }
}

/// The value of a result, and its alias.
fn parts(item: &SelectItem) -> Option<(&Expr, Option<String>)> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some((expr, None)),
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(fold_case(alias)))),
        _ => None,
    }
}

/// What `expr` is a cast of, if it is one.
fn operand(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::Nested(inner) => operand(inner),
        Expr::Cast { expr, .. } => {
            let mut value = &**expr;
            while let Expr::Cast { expr, .. } | Expr::Nested(expr) = value {
                value = expr;
            }
            Some(value)
        }
        _ => None,
    }
}

fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(fold_case(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(fold_case),
        _ => None,
    }
}
