//! From a syntax tree to a [`Direct`] query.
//!
//! DataFusion still turns each SQL expression into an [`Expr`], so literals, functions and the names of
//! result columns mean here what they mean on the general route.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, TableReference};
use datafusion::logical_expr::Expr;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast::{
    self, GroupByExpr, LimitClause, OrderBy, OrderByExpr, OrderByKind, OrderBySort, Query, Select,
    SelectFlavor, SelectItem, SetExpr, Statement, TableFactor, TableWithJoins, Value,
    WildcardAdditionalOptions,
};
use windlass_base::HashSet;
use windlass_catalog::TableSchema;

use super::Direct;
use crate::fetch::Fetch;
use crate::general::Names;
use crate::parse::{Survey, fold_case};
use crate::push::{Constants, Order, Pick, Pusher, Stored, Wanted};
use crate::table::{SCHEMA, TIME, all_columns, named_schema};

/// Constants are evaluated on the thread that also serves writes, and other functions can take any time.
const CHEAP_FUNCTIONS: [&str; 8] = [
    "now",
    "date_bin",
    "date_trunc",
    "get_field",
    "from_unixtime",
    "to_timestamp",
    "to_timestamp_millis",
    "to_timestamp_nanos",
];

/// A `SELECT` from one table, with no clause that this route lacks.
pub(crate) struct Simple<'a> {
    pub table: String,
    /// What its columns are qualified by.
    qualifier: TableReference,
    select: &'a Select,
    group_by: &'a [ast::Expr],
    order_by: &'a [OrderByExpr],
    skip: usize,
    limit: Option<usize>,
}

impl<'a> Simple<'a> {
    // The patterns name every field, so that a clause added to the parser cannot be silently ignored.
    pub fn of(statement: &'a Statement) -> Option<Self> {
        let Statement::Query(query) = statement else { return None };
        #[rustfmt::skip]
        let Query {
            with: None, body, order_by, limit_clause, fetch: None, locks, for_clause: None, settings: None,
            format_clause: None, pipe_operators,
        } = &**query else { return None };
        let SetExpr::Select(select) = &**body else { return None };
        #[rustfmt::skip]
        let Select {
            select_token: _, optimizer_hints, distinct: None, select_modifiers: None, top: None,
            top_before_distinct: _, projection: _, exclude: None, into: None, from, lateral_views, prewhere: None,
            selection: _, connect_by, group_by: GroupByExpr::Expressions(group_by, modifiers), cluster_by,
            distribute_by, sort_by, having: None, named_window, qualify: None, window_before_qualify: _,
            value_table_mode: None, flavor: SelectFlavor::Standard,
        } = &**select else { return None };
        #[rustfmt::skip]
        let rare = [
            locks.len(), pipe_operators.len(), optimizer_hints.len(), lateral_views.len(), connect_by.len(),
            modifiers.len(), cluster_by.len(), distribute_by.len(), sort_by.len(), named_window.len(),
        ];
        let order_by = match order_by {
            _ if rare.iter().any(|&count| count > 0) => return None,
            None => &[][..],
            Some(OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(_) => return None,
        };
        let ((table, qualifier), (skip, limit)) = (only_table(from)?, window(limit_clause.as_ref())?);
        Some(Self { table, qualifier, select, group_by, order_by, skip, limit })
    }
}

fn only_table(from: &[TableWithJoins]) -> Option<(String, TableReference)> {
    let [TableWithJoins { relation, joins }] = from else { return None };
    #[rustfmt::skip]
    let TableFactor::Table {
        name, alias, args: None, with_hints, version: None, with_ordinality: false, partitions, json_path: None,
        sample: None, index_hints,
    } = relation else { return None };
    let parts: Vec<String> =
        name.0.iter().map(|part| part.as_ident().map(fold_case)).collect::<Option<_>>()?;
    let qualifier = match (&parts[..], alias) {
        _ if joins.len() + with_hints.len() + partitions.len() + index_hints.len() > 0 => return None,
        ([schema, _], _) if schema != SCHEMA => return None,
        ([_] | [_, _], Some(alias)) if alias.columns.is_empty() && alias.at.is_none() => {
            TableReference::bare(fold_case(&alias.name))
        }
        ([table], None) => TableReference::bare(table.as_str()),
        ([_, table], None) => TableReference::partial(SCHEMA, table.as_str()),
        _ => return None,
    };
    Some((parts.into_iter().next_back()?, qualifier))
}

/// The offset and the limit.
fn window(clause: Option<&LimitClause>) -> Option<(usize, Option<usize>)> {
    match clause {
        None => Some((0, None)),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
            let skip = offset.as_ref().map_or(Some(0), |offset| number(&offset.value))?;
            Some((skip, limit.as_ref().map_or(Some(None), |limit| number(limit).map(Some))?))
        }
        Some(_) => None,
    }
}

fn number(expr: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(value) = expr else { return None };
    let Value::Number(digits, false) = &value.value else { return None };
    digits.parse::<u32>().ok().map(|number| number as usize)
}

/// Works out the scan for `query`, if one can answer it.
pub(crate) fn bind(
    query: &Simple,
    survey: &Survey,
    table: &Arc<TableSchema>,
    names: &Names,
) -> Option<Direct> {
    let schema =
        DFSchema::try_from_qualified_schema(query.qualifier.clone(), &named_schema(table, survey)).ok()?;
    let pusher = Pusher { table, constants: Constants { now: names.now } };
    let mut binder = Binder { pusher, planner: SqlToRel::new(names), schema, context: PlannerContext::new() };
    let filter =
        query.select.selection.as_ref().map_or(Some(None), |filter| binder.expr(filter).map(Some))?;
    let scan = pusher.filtered(&filter)?;
    let mut columns = match &query.select.projection[..] {
        [SelectItem::Wildcard(options)] if query.group_by.is_empty() => binder.star(options)?,
        items => binder.list(items, query.group_by)?,
    };
    let order: Vec<_> =
        query.order_by.iter().map(|key| binder.sort_key(key, &mut columns)).collect::<Option<_>>()?;
    let mut fetch = Fetch::new(table.clone(), scan, columns.wanted, columns.picks);
    if let (Some(&(index, SortOptions { descending, nulls_first })), Some(limit)) =
        (order.first(), query.limit)
    {
        fetch.first_rows(
            Order { by: fetch.picks[index], descending, nulls_first },
            order.len(),
            query.skip + limit,
        );
    }
    Some(Direct { fetch, names: columns.names, order, skip: query.skip, limit: query.limit })
}

struct Binder<'a> {
    pusher: Pusher<'a>,
    planner: SqlToRel<'a, Names<'a>>,
    schema: DFSchema,
    context: PlannerContext,
}

/// The result's columns.
struct Columns<'a> {
    wanted: Wanted<'a>,
    picks: Vec<Pick>,
    names: Vec<String>,
    /// Empty for `*`.
    exprs: Vec<Expr>,
}

impl<'a> Binder<'a> {
    fn expr(&mut self, sql: &ast::Expr) -> Option<Expr> {
        let expr = self.planner.sql_to_expr(sql.clone(), &self.schema, &mut self.context).ok()?;
        let is_dear = |part: &Expr| match part {
            Expr::ScalarFunction(call) => Ok(!CHEAP_FUNCTIONS.contains(&call.name())),
            other => Ok(matches!(other, Expr::HigherOrderFunction(_))),
        };
        (!expr.exists(is_dear).ok()?).then_some(expr)
    }

    fn star(&self, options: &WildcardAdditionalOptions) -> Option<Columns<'a>> {
        if *options != WildcardAdditionalOptions::default() {
            return None;
        }
        let all = all_columns(self.pusher.table);
        let (wanted, picks) = Wanted::rows_of(
            self.pusher,
            all.iter().map(|(_, column)| column.map_or(Stored::Time, Stored::Column)),
        );
        Some(Columns {
            wanted,
            picks,
            names: all.iter().map(|(name, _)| (*name).into()).collect(),
            exprs: Vec::new(),
        })
    }

    fn list(&mut self, items: &[SelectItem], group_by: &[ast::Expr]) -> Option<Columns<'a>> {
        let (names, exprs): (Vec<_>, Vec<_>) =
            items.iter().map(|item| self.item(item)).collect::<Option<_>>()?;
        if names.iter().collect::<HashSet<_>>().len() != items.len() || items.is_empty() {
            return None;
        }
        let keys: Vec<_> =
            group_by.iter().map(|key| self.group_key(key, &names, &exprs)).collect::<Option<_>>()?;
        let mut wanted = match keys.is_empty() && exprs.iter().all(|expr| self.pusher.stored(expr).is_some())
        {
            true => Wanted::rows(self.pusher),
            false => Wanted::groups(self.pusher, &keys)?,
        };
        let picks = exprs.iter().map(|expr| wanted.add(expr)).collect::<Option<_>>()?;
        Some(Columns { wanted, picks, names, exprs })
    }

    fn item(&mut self, item: &SelectItem) -> Option<(String, Expr)> {
        match item {
            SelectItem::ExprWithAlias { expr, alias } => Some((fold_case(alias), self.expr(expr)?)),
            SelectItem::UnnamedExpr(expr) => self.expr(expr).map(|expr| (expr.qualified_name().1, expr)),
            _ => None,
        }
    }

    /// In `GROUP BY`, a column of the table hides a result column of the same name.
    fn group_key(&mut self, key: &ast::Expr, names: &[String], exprs: &[Expr]) -> Option<Expr> {
        let is_stored = |name: &str| name == TIME || self.pusher.table.column(name).is_some();
        match position(key, names) {
            Some(index) if number(key).is_some() || !is_stored(&names[index]) => Some(exprs[index].clone()),
            _ => self.expr(key),
        }
    }

    /// In `ORDER BY` it is the other way round.
    fn sort_key(&mut self, key: &OrderByExpr, columns: &mut Columns) -> Option<(usize, SortOptions)> {
        let descending = match key.options.sort {
            _ if key.with_fill.is_some() => return None,
            None | Some(OrderBySort::Asc) => false,
            Some(OrderBySort::Desc) => true,
            Some(OrderBySort::Using(_)) => return None,
        };
        let index = position(&key.expr, &columns.names).or_else(|| {
            let expr = self.expr(&key.expr)?;
            columns.exprs.iter().position(|shown| *shown == expr).or_else(|| {
                // Within a larger expression, a name could mean either.
                self.pusher.stored(&expr)?;
                columns.picks.push(columns.wanted.add(&expr)?);
                Some(columns.picks.len() - 1)
            })
        })?;
        let options = SortOptions { descending, nulls_first: key.options.nulls_first.unwrap_or(descending) };
        (!matches!(columns.picks[index], Pick::Point(_))).then_some((index, options))
    }
}

/// The result column that `key` refers to by number or by name.
fn position(key: &ast::Expr, names: &[String]) -> Option<usize> {
    match key {
        ast::Expr::Identifier(ident) => {
            let wanted = fold_case(ident);
            names.iter().position(|name| *name == wanted)
        }
        _ => number(key)?.checked_sub(1).filter(|&index| index < names.len()),
    }
}
