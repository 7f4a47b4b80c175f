//! Names that the planner would take for the wrong column, or not tell apart.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::JoinType;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList, FunctionArguments,
    GroupByExpr, Ident, JoinConstraint, ObjectName, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr,
    TableAlias, TableFactor, TableWithJoins, Value, VisitMut, VisitorMut,
};
use windlass_base::HashMap;

use super::rewrite::{number, quoted};
use super::{fold_case, last_part};
use crate::functions::NAMED_CAST;
use crate::mend::{MERGED_KEYS, UsingJoins};

/// Calls `visit` with each expression of `tree` that is not in a subquery, inner ones first.
fn own_exprs(tree: &mut impl VisitMut, visit: impl FnMut(&mut Expr)) {
    struct Own<F>(usize, F);
    impl<F: FnMut(&mut Expr)> VisitorMut for Own<F> {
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
    let ControlFlow::Continue(()) = tree.visit(&mut Own(0, visit));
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

fn aliases(projection: &[SelectItem]) -> Vec<String> {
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
pub(super) fn group_by_bucket(select: &mut Select) {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return };
    if !keys.iter().any(|key| matches!(key, Expr::Identifier(_))) {
        return;
    }
    let items = items(&select.projection).unwrap_or_default();
    let buckets = (1..).zip(items).filter(|(_, (expr, _))| is_bucket(expr));
    let buckets: HashMap<_, _> =
        buckets.filter_map(|(position, (_, alias))| Some((fold_case(alias?), position))).collect();
    for key in keys.iter_mut().filter(|_| !buckets.is_empty()) {
        if let Expr::Identifier(name) = key
            && let Some(&position) = buckets.get(&fold_case(name))
        {
            *key = number(position);
        }
    }
}

fn is_bucket(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) | Expr::AtTimeZone { timestamp: inner, .. } => is_bucket(inner),
        Expr::Cast { expr, data_type, .. } => {
            is_bucket(expr)
                || *data_type == datafusion::sql::sqlparser::ast::DataType::Date && is_column(expr)
        }
        Expr::BinaryOp { left, right, .. } => is_bucket(left) && matches!(**right, Expr::Interval(_)),
        Expr::Function(Function { name, args: FunctionArguments::List(list), over: None, .. }) => {
            let argument = |index: usize| match list.args.get(index) {
                Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))) => Some(argument),
                _ => None,
            };
            match &*last_part(name).unwrap_or_default() {
                "tz" | "to_local_time" | "to_unixtime" | "to_char" => argument(0).is_some_and(is_bucket),
                name => {
                    (name.starts_with("date_bin") || matches!(name, "date_trunc" | "datetrunc"))
                        && argument(1).is_some_and(is_of_a_row)
                }
            }
        }
        _ => false,
    }
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// False for the aggregates that give a time.
fn is_of_a_row(time: &Expr) -> bool {
    !matches!(time, Expr::Function(call) if last_part(&call.name)
        .is_some_and(|name| matches!(&*name, "min" | "max" | "first_value" | "last_value")))
}

pub(super) fn in_order_by(query: &mut Query, functions: &SessionState) {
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

fn name_cast(expr: &mut Expr) {
    let Expr::Cast { data_type, .. } = expr else { return };
    let name = Expr::value(Value::SingleQuotedString(data_type.to_string()));
    let args =
        [std::mem::replace(expr, number(0)), name].map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it)));
    let args = FunctionArgumentList { duplicate_treatment: None, args: args.into(), clauses: Vec::new() };
    *expr = Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(NAMED_CAST)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(args),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    });
}

/// Hands joins with `USING` or `NATURAL` to [`UsingJoins`], and has the bare names of their keys mean its columns.
/// Inner joins that the planner gets right are left to it.
pub(super) fn merge_using_keys(select: &mut Select) {
    let joins = select.from.iter().flat_map(|from| &from.joins);
    let (mut keys, mut has_outer) = (Vec::new(), false);
    for (kind, constraint) in joins.filter_map(|join| UsingJoins::kind_of(&join.join_operator)) {
        has_outer |= kind != JoinType::Inner;
        if let JoinConstraint::Using(names) = constraint {
            keys.extend(names.iter().filter_map(last_part));
        }
    }
    let table = quoted(MERGED_KEYS);
    if !(!keys.is_empty() && qualify(&mut select.selection, &table, &keys) || has_outer) {
        return;
    }
    qualify(&mut select.projection, &table, &keys);
    let aliases = aliases(&select.projection);
    keys.retain(|key| !aliases.contains(key));
    qualify(&mut select.group_by, &table, &keys);
    qualify(&mut select.having, &table, &keys);
    qualify(&mut select.qualify, &table, &keys);
    select.from = std::mem::take(&mut select.from).into_iter().map(bracket_using_joins).collect();
}

fn bracket_using_joins(from: TableWithJoins) -> TableWithJoins {
    let bracket = |inner: TableWithJoins, alias| TableWithJoins {
        relation: TableFactor::NestedJoin { table_with_joins: Box::new(inner), alias },
        joins: Vec::new(),
    };
    let start = TableWithJoins { relation: from.relation, joins: Vec::new() };
    from.joins.into_iter().fold(start, |mut left, join| {
        let has_keys = UsingJoins::kind_of(&join.join_operator).is_some();
        if has_keys && !left.joins.is_empty() {
            left = bracket(left, None);
        }
        left.joins.push(join);
        let alias =
            || TableAlias { explicit: true, name: quoted(MERGED_KEYS), columns: Vec::new(), at: None };
        if has_keys { bracket(left, Some(alias())) } else { left }
    })
}
