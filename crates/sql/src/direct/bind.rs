//! From a syntax tree to a [`Direct`] query.
//!
//! DataFusion still turns each SQL expression into an [`Expr`], so literals, functions and the names of
//! result columns mean here what they mean on the general route.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::Metadata;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast::{
    self, OrderByExpr, OrderBySort, SelectItem, WildcardAdditionalOptions,
};
use windlass_base::HashSet;
use windlass_catalog::TableSchema;
use windlass_scan::Output;

use super::Direct;
use super::shape::{Simple, Union, number};
use crate::fetch::{Fetch, mixes_rows};
use crate::general::Names;
use crate::parse::{Survey, fold_case};
use crate::push::{Constants, Pick, Pusher, Stored, Wanted};
use crate::table::{all_columns, named_schema};
use crate::{check_exact, rollup_of};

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

/// Works out the scans for `query`, if one of each of its `tables` can answer it.
pub(crate) fn bind(
    query: &Simple,
    survey: &Survey,
    tables: &[Arc<TableSchema>],
    names: &Names,
) -> Option<Direct> {
    let mut each = query.tables.iter().zip(tables).map(|(named, table)| {
        let pusher = Pusher { table, constants: Constants { now: names.now }, formulas: None };
        let schema =
            DFSchema::try_from_qualified_schema(named.qualifier.clone(), &named_schema(table, survey));
        let (planner, context) = (SqlToRel::new(names), PlannerContext::new());
        let mut binder = Binder { pusher, planner, schema: schema.ok()?, context };
        let own_filter = binder.filter(named.filter)?;
        if let Some(union) = &query.union {
            binder.schema = union_schema(union, &binder.schema)?;
        }
        let schema = binder.schema.inner().clone();
        let mut direct = bind_table(query, table, binder, own_filter)?;
        if let Some(name) = &named.schema {
            let rollup = rollup_of(&names.catalog(), name, table).ok()??;
            check_exact(&direct.fetch.scan, &rollup, names.now).ok()?;
            direct.fetch.scan.rollup = Some(rollup.id);
        }
        Some((direct, schema))
    });
    let (mut direct, schema) = each.next()??;
    for other in each {
        let (Direct { fetch, .. }, other_schema) = other?;
        // Frames name no columns, so those of like scans merge as those of one table's shards do.
        let alike = other_schema == schema
            && fetch.picks == direct.fetch.picks
            && fetch.kinds() == direct.fetch.kinds()
            && matches!(&fetch.scan.output, Output::Aggregate { aggregates, .. } if !mixes_rows(aggregates));
        direct.others.push(alike.then_some(fetch)?);
    }
    Some(direct)
}

/// The columns of a branch, as the query above the union sees them.
fn union_schema(union: &Union, table: &DFSchema) -> Option<DFSchema> {
    let field = |name: &String| {
        Some((union.alias.clone(), Arc::new(table.inner().field_with_name(name).ok()?.clone())))
    };
    DFSchema::new_with_metadata(union.columns.iter().map(field).collect::<Option<_>>()?, Metadata::default())
        .ok()
}

fn bind_table(
    query: &Simple,
    table: &Arc<TableSchema>,
    mut binder: Binder,
    own_filter: Option<Expr>,
) -> Option<Direct> {
    let filter = binder.filter(query.select.selection.as_ref())?;
    let scan = binder.pusher.filtered(own_filter.iter().chain(&filter))?;
    let mut columns = match &query.select.projection[..] {
        [SelectItem::Wildcard(options)] if query.group_by.is_empty() => binder.star(options)?,
        items => binder.list(items, query.group_by)?,
    };
    let order: Vec<_> =
        query.order_by.iter().map(|key| binder.sort_key(key, &mut columns)).collect::<Option<_>>()?;
    let fetch = Fetch::new(table.clone(), scan, columns.wanted, columns.picks);
    Some(Direct::new(fetch, columns.names.iter().collect(), order, query.skip, query.limit))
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

    fn filter(&mut self, sql: Option<&ast::Expr>) -> Option<Option<Expr>> {
        sql.map_or(Some(None), |sql| self.expr(sql).map(Some))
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
        // Each mention of a result column copies it, and only the general route claims memory for copies.
        let mut mentioned = HashSet::default();
        if !group_by.iter().filter_map(|key| position(key, &names)).all(|index| mentioned.insert(index)) {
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
        let is_stored = |name: &str| self.schema.has_column_with_unqualified_name(name);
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
