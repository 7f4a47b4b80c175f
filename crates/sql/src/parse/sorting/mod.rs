//! Keys of `ORDER BY` that the planner would take for the wrong column, or not find.

mod hidden;

use datafusion::common::JoinType;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor,
    TableWithJoins, Value,
};

pub(super) use self::hidden::hide_keys;
use super::casts::name_cast;
use super::fold_case;
use super::names::{aliases, is_aggregate, is_column, items, name_of, only_table, own_exprs, qualify};
use super::rewrite::Copies;
use super::rewrite::{number, quoted};
use super::using::{has_merged_keys, joins_of, keys_of};
use crate::mend::{MERGED_KEYS, UsingJoins};
use crate::{Error, Result};

pub(super) fn in_order_by(query: &mut Query, functions: &SessionState) {
    order_by_shown_keys(query);
    name_casts_of_keys(query);
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&*query.body, &mut query.order_by)
    else {
        return;
    };
    let mut copied = Vec::new();
    for key in keys.iter_mut().map(|key| &mut key.expr) {
        if let Expr::Value(value) = key
            && let Value::Number(place, _) = &value.value
            && let Ok(place) = place.parse()
            && !copied.contains(&place)
            && let Some(figure) = unnamed_figure(select, place, functions)
        {
            *key = figure;
            copied.push(place);
        }
        if is_column(key) || matches!(key, Expr::Value(_)) {
            continue;
        }
        // The planner looks for a key of `SELECT DISTINCT` by a name that leaves its casts out.
        if select.distinct == Some(Distinct::Distinct)
            && let Some(index) =
                items(&select.projection).and_then(|all| all.iter().position(|it| it.0 == key))
        {
            *key = number(index + 1);
        } else if let Some(table) = only_table(select) {
            // In an aggregate, a name is the table's column even if a result column has it too.
            own_exprs(key, |expr| {
                _ = is_aggregate(expr, functions) && qualify(expr, table, &aliases(&select.projection));
            });
        }
    }
}

/// What `select` computes from aggregates at `place`, if that has no alias. The planner would look for it among the groups.
fn unnamed_figure(select: &Select, place: usize, functions: &SessionState) -> Option<Expr> {
    let shown =
        select.projection.get(..place).filter(|it| select.distinct.is_none() && items(it).is_some())?;
    let SelectItem::UnnamedExpr(figure) = shown.last()? else { return None };
    // A cast has the name of its operand, by which the planner does find it.
    let mut named = figure;
    while let Expr::Cast { expr, .. } | Expr::Nested(expr) = named {
        named = expr;
    }
    let (mut has_aggregate, mut may_differ) = (false, is_aggregate(named, functions));
    let (mut figure, aliases) = (figure.clone(), aliases(&select.projection));
    own_exprs(&mut figure, |part| {
        has_aggregate |= is_aggregate(part, functions);
        may_differ |= match part {
            Expr::Identifier(name) => aliases.contains(&fold_case(name)),
            Expr::Function(call) => call.over.is_some(),
            other => matches!(other, Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. }),
        };
    });
    (has_aggregate && !may_differ).then_some(figure)
}

/// The planner adds a sort key to the results, where a cast of that column without an alias already has its name.
fn name_casts_of_keys(query: &mut Query) {
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&mut *query.body, &query.order_by)
    else {
        return;
    };
    let GroupByExpr::Expressions(groups, _) = &select.group_by else { return };
    if select.distinct.is_some() {
        return;
    }
    let aliases = aliases(&select.projection);
    let is_alias = |key: &Expr| matches!(key, Expr::Identifier(name) if aliases.contains(&fold_case(name)));
    let is_key = |value: &Expr| {
        let is_at_hand = groups.is_empty() || groups.contains(value);
        is_column(value) && is_at_hand && !is_alias(value) && keys.iter().any(|key| key.expr == *value)
    };
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(cast) = item
            && matches!(cast, Expr::Cast { expr: value, .. } if is_key(value))
        {
            name_cast(cast);
        }
    }
}

/// Distinct rows can be sorted only by what they show, and `*` shows a merged key in place of its tables' own.
fn order_by_shown_keys(query: &mut Query) {
    let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by) else { return };
    let shows_keys = |it: &SelectItem| matches!(it, SelectItem::Wildcard(star) if star.opt_replace.is_none());
    let is_distinct =
        select.distinct == Some(Distinct::Distinct) || matches!(select.group_by, GroupByExpr::All(_));
    if !(is_distinct && select.projection.iter().any(shows_keys) && has_merged_keys(select)) {
        return;
    }
    let is_natural =
        select.from.len() == 1 && joins_of(&select.from[0]).iter().all(|it| keys_of([*it]) == [None]);
    let aliases = aliases(&select.projection);
    own_exprs(order, |expr| {
        let Expr::CompoundIdentifier(parts) = expr else { return };
        let [table, name] = &parts[..] else { return };
        let key = fold_case(name);
        let mut keyed = select.from.iter().map(|from| (keys_of(joins_of(from)), from));
        let Some((keys, from)) =
            keyed.find(|(keys, _)| keys.iter().any(|it| it.as_ref().is_none_or(|it| *it == key)))
        else {
            return;
        };
        if !tables_of_key(from, &key).1.contains(&fold_case(table)) {
            return;
        }
        if keys.iter().flatten().any(|it| *it == key) {
            parts[0] = quoted(MERGED_KEYS);
        } else if is_natural && !aliases.contains(&key) {
            // It may be no key, but only one column has that name.
            *expr = Expr::Identifier(name.clone());
        }
    });
}

/// Whether `from` may join by `key`, and the tables in which a column of that name always equals it.
fn tables_of_key(from: &TableWithJoins, key: &str) -> (bool, Vec<String>) {
    let of = |table: &TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, alias: None } => tables_of_key(table_with_joins, key),
        _ => (false, name_of(table).into_iter().collect()),
    };
    from.joins.iter().fold(of(&from.relation), |(in_left, left), join| {
        let (in_right, right) = of(&join.relation);
        let is_key = keys_of([join]).iter().any(|it| it.as_ref().is_none_or(|it| it == key));
        match (UsingJoins::kind_of(&join.join_operator).filter(|_| is_key), in_left, in_right) {
            (Some((JoinType::Inner, _)), ..) => (true, [left, right].concat()),
            (Some((JoinType::Left, _)), ..) | (None, true, _) => (true, left),
            (Some((JoinType::Right, _)), ..) | (None, _, true) => (true, right),
            (Some(_), ..) => (true, Vec::new()),
            (None, ..) => (false, [left, right].concat()),
        }
    })
}

/// The planner takes the number in `DISTINCT ON (1)` for a constant, and keeps one row of all.
pub(super) fn distinct_on_places(select: &mut Select, copies: &mut Copies) -> Result<()> {
    let Some(Distinct::On(keys)) = &mut select.distinct else { return Ok(()) };
    let names = aliases(&select.projection);
    for key in keys {
        let Expr::Value(value) = key else { continue };
        let Value::Number(place, _) = &value.value else { continue };
        let shown = place.parse().ok().and_then(|count: usize| items(select.projection.get(..count)?)?.pop());
        let unknown = || {
            Error::Invalid(format!(
                "DISTINCT ON ({place}) needs that many columns before any *: name the column"
            ))
        };
        *key = match shown.ok_or_else(unknown)? {
            // A bare name there is first looked for among the aliases, so the item's own may mean another item.
            (_, Some(alias)) if names.iter().filter(|it| **it == fold_case(alias)).count() == 1 => {
                Expr::Identifier(alias.clone())
            }
            (value, _) => copies.of(value)?,
        };
    }
    Ok(())
}
