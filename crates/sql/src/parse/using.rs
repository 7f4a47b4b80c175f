//! Joins by `USING` or `NATURAL`, in the form that [`UsingJoins`] plans.

use datafusion::common::JoinType;
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Join, JoinConstraint, JoinOperator, Select, SelectItem, TableAlias,
    TableAliasColumnDef, TableFactor, TableWithJoins,
};

use super::names::{aliases, name_of, own_exprs, qualify};
use super::rewrite::quoted;
use super::{fold_case, last_part};
use crate::mend::{FILTERED, MERGED_KEYS, UsingJoins};

fn has_star(select: &Select) -> bool {
    select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)))
}

fn named_keys(select: &Select) -> Vec<String> {
    keys_of(select.from.iter().flat_map(joins_of)).into_iter().flatten().collect()
}

/// Inner joins that the planner gets right are left to it.
pub(super) fn has_merged_keys(select: &mut Select) -> bool {
    let joins = select.from.iter().flat_map(joins_of);
    let kinds: Vec<_> = joins.filter_map(|join| Some(UsingJoins::kind_of(&join.join_operator)?.0)).collect();
    // The planner hides one side's key for each join by itself, which can leave two.
    let mut is_misplanned =
        kinds.iter().any(|kind| *kind != JoinType::Inner) || has_star(select) && kinds.len() > 1;
    let keys = named_keys(select);
    if !keys.is_empty() {
        own_exprs(&mut select.selection, |expr| {
            is_misplanned |= matches!(expr, Expr::Identifier(name) if keys.contains(&fold_case(name)));
        });
    }
    is_misplanned
}

/// Hands joins with `USING` or `NATURAL` to [`UsingJoins`], and has the bare names of their keys mean its columns.
pub(super) fn merge_using_keys(select: &mut Select) {
    if !has_merged_keys(select) {
        return;
    }
    let (mut keys, table, has_star) = (named_keys(select), quoted(MERGED_KEYS), has_star(select));
    qualify(&mut select.selection, &table, &keys);
    qualify(&mut select.projection, &table, &keys);
    let aliases = aliases(&select.projection);
    keys.retain(|key| !aliases.contains(key));
    qualify(&mut select.group_by, &table, &keys);
    qualify(&mut select.having, &table, &keys);
    qualify(&mut select.qualify, &table, &keys);
    group_by_both_names(select);
    let (mut earlier, mut count) = (Vec::new(), 0);
    for from in &mut select.from {
        let own = keys_of(joins_of(from));
        *from =
            apart_from(&earlier, &own, bracket_using_joins(from.clone(), has_star, &mut count), &mut count);
        earlier.extend(own);
    }
}

/// Hands a `WHERE` over a natural join to [`UsingJoins`], if it has a bare name, which may be one of the keys.
pub(super) fn filter_natural_joins(select: &mut Select) {
    let mut has_name = false;
    own_exprs(&mut select.selection, |expr| has_name |= matches!(expr, Expr::Identifier(_)));
    let Some(test) = select.selection.take_if(|_| has_name) else { return };
    let mut rows = bracket(crossed(std::mem::take(&mut select.from)), None);
    let nothing = TableFactor::UNNEST {
        alias: None,
        array_exprs: Vec::new(),
        with_offset: false,
        with_offset_alias: None,
        with_ordinality: false,
    };
    rows.joins.push(join(nothing, JoinOperator::Inner(JoinConstraint::On(test))));
    select.from = vec![bracket(rows, Some(alias(FILTERED.into(), Vec::new())))];
}

fn join(relation: TableFactor, join_operator: JoinOperator) -> Join {
    Join { relation, global: false, join_operator }
}

/// A `FROM` list, which is not empty, as one item.
pub(super) fn crossed(from: Vec<TableWithJoins>) -> TableWithJoins {
    let crossed = from.into_iter().reduce(|mut left, right| {
        let right = if right.joins.is_empty() { right } else { bracket(right, None) };
        left.joins.push(join(right.relation, JoinOperator::CrossJoin(JoinConstraint::None)));
        left
    });
    crossed.expect("it has a join")
}

pub(super) fn has_natural_join(select: &Select) -> bool {
    keys_of(select.from.iter().flat_map(joins_of)).contains(&None)
}

/// Unless a join may lack its left row, its key is the left table's column, and to group by one is to group by both.
fn group_by_both_names(select: &mut Select) {
    let ([from], GroupByExpr::Expressions(groups, _)) = (&select.from[..], &mut select.group_by) else {
        return;
    };
    let mut kinds = joins_of(from).into_iter().filter_map(|join| UsingJoins::kind_of(&join.join_operator));
    if kinds.any(|(kind, _)| !matches!(kind, JoinType::Inner | JoinType::Left)) {
        return;
    }
    let mut first = from;
    while let TableFactor::NestedJoin { table_with_joins, alias: None } = &first.relation {
        first = table_with_joins;
    }
    let Some(table) = name_of(&first.relation) else { return };
    for key in keys_of(first.joins.first()).into_iter().flatten() {
        let is_grouped = |table: &str| {
            groups.iter().any(|it| matches!(it, Expr::CompoundIdentifier(parts) if parts.iter().map(fold_case).eq([table, &key])))
        };
        let missing = match (is_grouped(&table), is_grouped(MERGED_KEYS)) {
            (true, false) => MERGED_KEYS,
            (false, true) => &table,
            _ => continue,
        };
        groups.push(Expr::CompoundIdentifier(vec![quoted(missing), quoted(key)]));
    }
}

/// `None` stands for those of a natural join, which only the planner knows.
pub(crate) fn keys_of<'j>(joins: impl IntoIterator<Item = &'j Join>) -> Vec<Option<String>> {
    let constraints = joins.into_iter().filter_map(|join| UsingJoins::kind_of(&join.join_operator));
    let keys = constraints.flat_map(|(_, constraint)| match constraint {
        JoinConstraint::Using(names) => names.iter().map(last_part).collect(),
        _ => vec![None],
    });
    keys.collect()
}

/// Gives those of the `own` keys of `joins` another qualifier that `earlier` joins have too. `count` numbers them.
fn apart_from(
    earlier: &[Option<String>],
    own: &[Option<String>],
    joins: TableWithJoins,
    count: &mut usize,
) -> TableWithJoins {
    let may_clash =
        |key: &&Option<String>| earlier.iter().any(|it| it == *key || it.is_none() || key.is_none());
    let clashing: Vec<_> = own.iter().filter(may_clash).cloned().collect();
    if clashing.is_empty() {
        return joins;
    }
    *count += 1;
    let names = clashing.into_iter().collect::<Option<Vec<_>>>().unwrap_or_default();
    let columns = names.into_iter().map(|name| TableAliasColumnDef { name: quoted(name), data_type: None });
    bracket(joins, Some(alias(format!("{MERGED_KEYS}{count}"), columns.collect())))
}

pub(super) fn alias(name: String, columns: Vec<TableAliasColumnDef>) -> TableAlias {
    TableAlias { explicit: true, name: quoted(name), columns, at: None }
}

pub(super) fn bracket(inner: TableWithJoins, alias: Option<TableAlias>) -> TableWithJoins {
    TableWithJoins {
        relation: TableFactor::NestedJoin { table_with_joins: Box::new(inner), alias },
        joins: Vec::new(),
    }
}

/// Also those in parentheses, unless an alias hides their columns.
pub(crate) fn joins_of(from: &TableWithJoins) -> Vec<&Join> {
    let tables = [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation));
    let inner = tables.flat_map(|table| match table {
        TableFactor::NestedJoin { table_with_joins, alias: None } => joins_of(table_with_joins),
        _ => Vec::new(),
    });
    inner.chain(&from.joins).collect()
}

fn bracket_using_joins(mut from: TableWithJoins, has_star: bool, count: &mut usize) -> TableWithJoins {
    let mut earlier = Vec::new();
    let mut descend = |table: &mut TableFactor, keys_of_join: Vec<Option<String>>| {
        if let TableFactor::NestedJoin { table_with_joins: inner, alias: None } = table {
            let own = keys_of(joins_of(inner));
            **inner =
                apart_from(&earlier, &own, bracket_using_joins((**inner).clone(), has_star, count), count);
            earlier.extend(own);
        }
        earlier.extend(keys_of_join);
    };
    descend(&mut from.relation, Vec::new());
    for join in &mut from.joins {
        let keys = keys_of([&*join]);
        descend(&mut join.relation, keys);
    }
    let start = TableWithJoins { relation: from.relation, joins: Vec::new() };
    from.joins.into_iter().fold(start, |mut left, join| {
        let has_keys = UsingJoins::kind_of(&join.join_operator).is_some();
        if has_keys && !left.joins.is_empty() {
            left = bracket(left, None);
        }
        left.joins.push(join);
        let star = has_star.then(|| TableAliasColumnDef { name: quoted("*"), data_type: None });
        if has_keys {
            bracket(left, Some(alias(MERGED_KEYS.into(), star.into_iter().collect())))
        } else {
            left
        }
    })
}
