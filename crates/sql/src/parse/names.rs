//! Names that the planner would take for the wrong column, or not tell apart.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::JoinType;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    DataType, Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Ident,
    Join, JoinConstraint, JoinOperator, OrderBy, OrderByKind, Query, ReplaceSelectElement, Select,
    SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier, TableAlias,
    TableAliasColumnDef, TableFactor, TableWithJoins, Value, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use windlass_base::{HashMap, HashSet};

use super::rewrite::{Copies, call, number, quoted};
use super::{fold_case, last_part};
use crate::Result;
use crate::functions::NAMED_CAST;
use crate::mend::{FILTERED, MERGED_KEYS, UsingJoins};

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
    let ControlFlow::Continue(()) = tree.visit(&mut Own(0, &mut visit));
}

/// Puts `table` before each bare name in `tree` that is among `names`. Returns whether there was one.
fn qualify(tree: &mut impl VisitMut, table: &Ident, names: &[String]) -> bool {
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
fn items(projection: &[SelectItem]) -> Option<Vec<(&Expr, Option<&Ident>)>> {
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

fn is_aggregate(expr: &Expr, functions: &SessionState) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none()
        && last_part(&call.name).is_some_and(|name| functions.aggregate_functions().contains_key(&name)))
}

/// `SELECT date_bin(…, time) AS time … GROUP BY time` groups by the bucket, and not by the table's column.
pub(super) fn group_by_bucket(
    select: &mut Select,
    functions: &SessionState,
    copies: &mut Copies,
) -> Result<()> {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return Ok(()) };
    let mut names = Vec::new();
    keys.iter_mut().for_each(|key| bare_names(key, true, &mut names));
    if names.is_empty() {
        return Ok(());
    }
    let items = (1..).zip(items(&select.projection).unwrap_or_default());
    let buckets = items.filter_map(|(position, (expr, alias))| Some((fold_case(alias?), (position, expr))));
    let buckets: HashMap<_, _> = buckets.filter(|(_, (_, expr))| is_bucket(expr, functions)).collect();
    for (key, is_at_top) in names {
        if let Expr::Identifier(name) = key
            && let Some(&(position, bucket)) = buckets.get(&fold_case(name))
        {
            // In a grouping set, a number is not a position.
            *key = if is_at_top { number(position) } else { copies.of(bucket)? };
        }
    }
    Ok(())
}

/// Finds the keys that are only a name, also in parentheses and grouping sets, and whether each is a whole key.
fn bare_names<'e>(key: &'e mut Expr, is_at_top: bool, found: &mut Vec<(&'e mut Expr, bool)>) {
    match key {
        Expr::Identifier(_) => found.push((key, is_at_top)),
        Expr::Nested(inner) => bare_names(inner, is_at_top, found),
        Expr::Tuple(keys) => keys.iter_mut().for_each(|key| bare_names(key, false, found)),
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter_mut().flatten().for_each(|key| bare_names(key, false, found));
        }
        _ => {}
    }
}

/// Whether `expr` depends on its row, and only by way of buckets or dates.
fn is_bucket(expr: &Expr, functions: &SessionState) -> bool {
    let has_column = |expr: &mut Expr| {
        let mut found = false;
        own_exprs(expr, |part| found |= is_column(part));
        found
    };
    let (mut rest, mut has_bucket, mut is_of_rows) = (expr.clone(), false, false);
    own_exprs(&mut rest, |part| {
        is_of_rows |=
            is_aggregate(part, functions) || matches!(part, Expr::Function(call) if call.over.is_some());
        // A pattern or a zone says only how a bucket is shown.
        if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = part
            && last_part(name).is_some_and(|name| matches!(&*name, "to_char" | "date_format" | "tz"))
            && let [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(style))] = &mut list.args[..]
        {
            own_exprs(style, |part| {
                if is_column(part) {
                    *part = number(0);
                }
            });
        }
        let divides_time = match part {
            Expr::Cast { data_type, .. } => *data_type == DataType::Date,
            Expr::Function(call) => last_part(&call.name).is_some_and(|name| {
                name.starts_with("date_bin") || matches!(&*name, "date_trunc" | "datetrunc" | "to_date")
            }),
            _ => false,
        };
        if divides_time && has_column(part) {
            (*part, has_bucket) = (number(0), true);
        }
    });
    has_bucket && !is_of_rows && !has_column(&mut rest)
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

pub(super) fn in_order_by(query: &mut Query, functions: &SessionState) {
    order_by_shown_keys(query);
    name_casts_of_keys(query);
    let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&*query.body, &mut query.order_by)
    else {
        return;
    };
    for key in keys.iter_mut().map(|key| &mut key.expr) {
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

/// The planner names what a later branch of a set operation computes after the first branch's columns, which may
/// clash with each other or with the later branch's own. And it joins the branches of `EXCEPT` and `INTERSECT` by the
/// names of their columns, without their tables.
pub(super) fn tell_branches_apart(body: &mut SetExpr) {
    use SetQuantifier::{All, Distinct};
    let SetExpr::SetOperation { left, right, set_quantifier: All | Distinct | SetQuantifier::None, op } =
        body
    else {
        if let SetExpr::SetOperation { left, right, .. } = body {
            [left, right].into_iter().for_each(|side| tell_branches_apart(side));
        }
        return;
    };
    for (index, item) in first_select(right).into_iter().flat_map(|it| &mut it.projection).enumerate() {
        if let SelectItem::UnnamedExpr(expr) = item
            && !is_column(expr)
        {
            let expr = std::mem::replace(expr, number(0));
            *item = SelectItem::ExprWithAlias { expr, alias: quoted(format!("__column_{index}")) };
        }
    }
    for side in [left, right] {
        tell_branches_apart(side);
        if *op != SetOperator::Union && first_select(side).is_some_and(|it| may_have_namesakes(it)) {
            number_namesakes(side);
        }
    }
}

/// The one that names the columns of `body`.
fn first_select(body: &mut SetExpr) -> Option<&mut Select> {
    match body {
        SetExpr::Select(select) => Some(select),
        SetExpr::Query(query) => first_select(&mut query.body),
        SetExpr::SetOperation { left, .. } => first_select(left),
        _ => None,
    }
}

fn may_have_namesakes(select: &Select) -> bool {
    let has_join = select.from.len() > 1
        || select
            .from
            .iter()
            .any(|it| !it.joins.is_empty() || matches!(it.relation, TableFactor::NestedJoin { .. }));
    let mut seen = HashSet::default();
    has_join
        && select.projection.iter().any(|item| match item {
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => {
                !seen.insert(parts.last().map(fold_case))
            }
            SelectItem::Wildcard(_) => true,
            SelectItem::QualifiedWildcard(..) => select.projection.len() > 1,
            _ => false,
        })
}

/// As a table with an alias, `body` has the columns `v` and `v:1`.
fn number_namesakes(body: &mut SetExpr) {
    let parsed = Parser::new(&GenericDialect)
        .try_with_sql("SELECT * FROM (SELECT 0) AS __branch")
        .and_then(|mut it| it.parse_select());
    let mut around = parsed.expect("it is well formed");
    let TableFactor::Derived { subquery, .. } = &mut around.from[0].relation else {
        unreachable!("it has a subquery")
    };
    std::mem::swap(&mut *subquery.body, body);
    *body = SetExpr::Select(around.into());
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

fn name_of(table: &TableFactor) -> Option<String> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(fold_case(&alias.name)),
        TableFactor::Table { name, .. } => last_part(name),
        _ => None,
    }
}

fn only_table(select: &Select) -> Option<&Ident> {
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

/// The planner names an aggregate without its casts, and refuses two of one name. So where `count(CAST(v AS int))`
/// stands beside `count(v)`, its cast is put in a function that changes nothing but the name.
pub(super) fn tell_casts_apart(select: &mut Select, functions: &SessionState) {
    let mut has_cast = false;
    own_exprs(&mut select.projection, |expr| has_cast |= matches!(expr, Expr::Cast { .. }));
    own_exprs(&mut select.having, |expr| has_cast |= matches!(expr, Expr::Cast { .. }));
    if !has_cast {
        return;
    }
    let is_call = |expr: &Expr| {
        is_aggregate(expr, functions) || matches!(expr, Expr::Function(call) if call.over.is_some())
    };
    let without_casts = |call: &Expr| {
        let mut call = call.clone();
        own_exprs(&mut call, |expr| {
            if let Expr::Cast { expr: operand, .. } | Expr::Nested(operand) = expr {
                *expr = std::mem::replace(operand, number(0));
            }
        });
        call.to_string().to_lowercase()
    };
    let mut spellings: HashMap<String, (Expr, bool)> = HashMap::default();
    own_exprs(select, |expr| {
        if is_call(expr) {
            let (first, differ) =
                spellings.entry(without_casts(expr)).or_insert_with(|| (expr.clone(), false));
            *differ |= first != expr;
        }
    });
    own_exprs(select, |expr| {
        if is_call(expr) && spellings.get(&without_casts(expr)).is_some_and(|(_, differ)| *differ) {
            own_exprs(expr, name_cast);
        }
    });
}

/// The planner casts the cells of `VALUES` too, and `mend` must know its casts to decimals from the query's.
pub(super) fn name_casts_in_values(body: &mut SetExpr) {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| name_casts_in_values(it))
        }
        SetExpr::Values(rows) => own_exprs(rows, |expr| {
            let holds_decimals = |kind: String| kind.contains("DECIMAL") || kind.contains("NUMERIC");
            if matches!(expr, Expr::Cast { data_type, .. } if holds_decimals(data_type.to_string())) {
                name_cast(expr);
            }
        }),
        _ => {}
    }
}

fn name_cast(expr: &mut Expr) {
    let Expr::Cast { data_type, .. } = expr else { return };
    let name = Expr::value(Value::SingleQuotedString(data_type.to_string()));
    *expr = call(NAMED_CAST, [std::mem::replace(expr, number(0)), name]);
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

fn has_star(select: &Select) -> bool {
    select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)))
}

fn named_keys(select: &Select) -> Vec<String> {
    keys_of(select.from.iter().flat_map(joins_of)).into_iter().flatten().collect()
}

/// Inner joins that the planner gets right are left to it.
fn has_merged_keys(select: &mut Select) -> bool {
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
fn keys_of<'j>(joins: impl IntoIterator<Item = &'j Join>) -> Vec<Option<String>> {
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
fn joins_of(from: &TableWithJoins) -> Vec<&Join> {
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
