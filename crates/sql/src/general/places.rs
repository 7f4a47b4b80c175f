//! Queries that go by the places of columns. Under `*`, a new tag or field of a time series moves those after it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Join, JoinOperator, OrderByKind, PipeOperator, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Statement, TableAlias, TableFactor, TableWithJoins, Value,
    Visitor, WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::tokenizer::Location;
use windlass_base::TableId;
use windlass_catalog::TableSchema;

use crate::mend::is_set_operation;
use crate::parse::walk;
use crate::parse::{given_to_latest, joins_of, keys_of, last_part};
use crate::{Error, Result, fold_case};

/// How the columns of a table or query move when writes add some.
#[derive(Clone, Default)]
pub(super) struct Growth {
    /// The time series whose new columns it would show. If there is none, nothing moves.
    pub tables: BTreeMap<TableId, Arc<TableSchema>>,
    /// Where the text names the tables and views by which those come in.
    pub mentions: BTreeSet<Location>,
    /// How many of its first columns stay in their places, at least.
    fixed: usize,
    /// Whether they are just those of one time series, and then so many others.
    pub is_plain: bool,
    pub followers: usize,
}

impl Growth {
    pub fn of(table: &Arc<TableSchema>) -> Self {
        Self { tables: [(table.id, table.clone())].into(), is_plain: true, ..Self::default() }
    }

    /// Of at least so many columns, which do not move.
    pub fn steady(count: usize) -> Self {
        Self { fixed: count, ..Self::default() }
    }

    /// As other texts see it, which name it as a view.
    pub fn unmentioned(self) -> Self {
        Self { mentions: BTreeSet::new(), ..self }
    }

    /// Of the columns of `parts`, which are tables of `from`.
    fn side_by_side(parts: Vec<Self>, from: &[TableWithJoins]) -> Self {
        let begins_steady = parts.first().is_some_and(|it| it.tables.is_empty());
        let leading = Self::leading(&parts).max(begins_steady.into());
        let leading = from.iter().map(left_out).fold(leading, usize::saturating_sub);
        let all = Self::mixed(parts);
        Self { fixed: all.fixed.max(leading), ..all }
    }

    /// How many columns stay in their places, if those of `parts` follow each other.
    fn leading(parts: &[Self]) -> usize {
        let steady = parts.iter().take_while(|it| it.tables.is_empty()).count();
        parts.iter().take(steady + 1).map(|it| it.fixed).sum()
    }

    /// Of columns that come from all of `parts`, in whatever way.
    fn mixed(parts: impl IntoIterator<Item = Self>) -> Self {
        let both = |mut all: Self, next: Self| {
            all.tables.extend(next.tables);
            all.mentions.extend(next.mentions);
            Self { fixed: 0, is_plain: false, ..all }
        };
        parts.into_iter().reduce(both).unwrap_or_default()
    }
}

/// The tables and views of a statement that can grow, by their names and by the texts that are given to `latest`.
#[derive(Clone, Default)]
pub(super) struct Growing {
    pub named: BTreeMap<String, Growth>,
    pub latest: BTreeMap<String, Growth>,
}

impl Growing {
    /// Tables of several databases can share a name.
    pub fn add(&mut self, name: &str, growth: Growth) {
        let namesake = self.named.remove(name);
        self.named.insert(name.into(), Growth::mixed(namesake.into_iter().chain([growth])));
    }
}

/// Something goes by the places of the first `count` of some columns, which can move.
pub(super) struct Reliance {
    pub count: usize,
    /// The planner insists that there are just so many, as after an alias or in `GROUP BY`.
    pub is_exact: bool,
    pub growth: Growth,
}

/// What a statement does with columns that can move.
#[derive(Default)]
pub(super) struct Places {
    growing: Growing,
    /// For each `WITH` that is being visited, what the names meant outside it.
    outside: Vec<BTreeMap<String, Growth>>,
    /// The `WITH` queries that are yet to be visited, by their addresses.
    definitions: BTreeMap<usize, TableAlias>,
    pub result: Growth,
    pub reliances: Vec<Reliance>,
    /// A branch of a set operation has such columns.
    pub are_combined: bool,
    /// The columns that branches of set operations select by name.
    pub listed: BTreeSet<String>,
}

impl Places {
    /// A view gives `named` of the statement's columns names.
    pub fn of(statement: &Statement, named: usize, growing: Growing) -> Self {
        let mut places = Self { growing, ..Self::default() };
        let ControlFlow::Continue(()) = walk(statement, &mut places);
        places.rely(places.result.clone(), named, false);
        places
    }

    fn rely(&mut self, growth: Growth, count: usize, is_exact: bool) {
        if !growth.tables.is_empty() && (count > growth.fixed || is_exact && count > 0) {
            self.reliances.push(Reliance { count, is_exact, growth });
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
}

impl Growing {
    /// Has the names of `query`'s `WITH` mean its queries.
    fn enter(&mut self, query: &Query) {
        for with in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.named.insert(fold_case(&with.alias.name), self.of_query(&with.query));
        }
    }

    fn of_query(&self, query: &Query) -> Growth {
        let mut within = Cow::Borrowed(self);
        if query.with.is_some() {
            within.to_mut().enter(query);
        }
        query.pipe_operators.iter().fold(within.of_body(&query.body), |rows, step| within.piped(rows, step))
    }

    /// Of `rows` after one `|>`.
    fn piped(&self, rows: Growth, step: &PipeOperator) -> Growth {
        match step {
            PipeOperator::Aggregate { .. } => Growth::default(),
            PipeOperator::Select { exprs } => match exprs.iter().position(|it| !is_one_column(it)) {
                Some(fixed) => Growth {
                    fixed: fixed + rows.fixed * usize::from(is_bare_star(&exprs[fixed])),
                    is_plain: false,
                    ..rows
                },
                None => Growth::default(),
            },
            PipeOperator::Extend { exprs } => Growth { followers: rows.followers + exprs.len(), ..rows },
            PipeOperator::Drop { .. } => Growth { fixed: 0, ..rows },
            PipeOperator::Join(join) => Growth::mixed([rows, self.of_table(&join.relation)]),
            other => {
                Growth::mixed([rows].into_iter().chain(branches(other).iter().map(|it| self.of_query(it))))
            }
        }
    }

    fn of_body(&self, body: &SetExpr) -> Growth {
        match body {
            SetExpr::Query(inner) => self.of_query(inner),
            SetExpr::SetOperation { left, right, .. } => {
                let branches = [left, right].map(|it| self.of_body(it));
                let fixed = branches.iter().filter(|it| !it.tables.is_empty()).map(|it| it.fixed).min();
                Growth { fixed: fixed.unwrap_or(0), ..Growth::mixed(branches) }
            }
            SetExpr::Select(select) => self.of_select(select),
            _ => Growth::default(),
        }
    }

    fn of_select(&self, select: &Select) -> Growth {
        let star = |only: Option<String>, options: &WildcardAdditionalOptions| {
            let parts = Vec::from_iter(select.from.iter().flat_map(|it| self.of_joined(it, only.as_deref())));
            let all = Growth::side_by_side(parts, &select.from);
            if *options == Default::default() { all } else { Growth { fixed: 0, is_plain: false, ..all } }
        };
        let items = Vec::from_iter(select.projection.iter().map(|item| match item {
            SelectItem::Wildcard(options) => star(None, options),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(of), options) => {
                star(last_part(of), options)
            }
            _ => Growth::steady(1),
        }));
        let first = items.iter().position(|it| !it.tables.is_empty());
        match first {
            Some(0) if select.projection[1..].iter().all(is_one_column) => {
                Growth { followers: items[0].followers + items.len() - 1, ..items[0].clone() }
            }
            None if items.is_empty() => star(None, &Default::default()),
            _ => Growth { fixed: Growth::leading(&items).max(first.unwrap_or(0)), ..Growth::mixed(items) },
        }
    }

    /// Of each of these tables, or of the one that goes by the name `only`.
    fn of_joined(&self, from: &TableWithJoins, only: Option<&str>) -> Vec<Growth> {
        let tables = [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation));
        let each = tables.flat_map(|table| {
            let name = match (alias_of(table), table) {
                (Some(alias), _) => Some(fold_case(&alias.name)),
                (_, TableFactor::Table { name, .. }) => last_part(name),
                _ => None,
            };
            match table {
                _ if only.is_none() || only == name.as_deref() => vec![self.of_table(table)],
                TableFactor::NestedJoin { table_with_joins, .. } => self.of_joined(table_with_joins, only),
                _ => Vec::new(),
            }
        });
        each.collect()
    }

    fn of_table(&self, table: &TableFactor) -> Growth {
        match table {
            TableFactor::Table { name, args, .. } => {
                let known = match args {
                    Some(_) => given_to_latest(table).and_then(|it| self.latest.get(&it)),
                    None => last_part(name).and_then(|it| self.named.get(&it)),
                };
                let mut growth = known.cloned().unwrap_or_default();
                // A `WITH` query has its own.
                if growth.mentions.is_empty() && !growth.tables.is_empty() {
                    growth.mentions.extend(name.0.first().and_then(|it| Some(it.as_ident()?.span.start)));
                }
                growth
            }
            TableFactor::Derived { subquery, .. } => self.of_query(subquery),
            TableFactor::NestedJoin { table_with_joins, .. } => Growth::side_by_side(
                self.of_joined(table_with_joins, None),
                std::slice::from_ref(table_with_joins),
            ),
            _ => Growth::default(),
        }
    }
}

fn is_one_column(item: &SelectItem) -> bool {
    matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
}

fn is_bare_star(item: &SelectItem) -> bool {
    matches!(item, SelectItem::Wildcard(options) if *options == Default::default())
}

/// The queries that `step` combines its rows with.
fn branches(step: &PipeOperator) -> &[Query] {
    use PipeOperator::{Except, Intersect, Union};
    let (Union { queries, .. } | Intersect { queries, .. } | Except { queries, .. }) = step else {
        return &[];
    };
    queries
}

/// How many columns `*` may leave out of these tables, since it shows them with another or the table only filters.
fn left_out(from: &TableWithJoins) -> usize {
    use JoinOperator::{Anti, LeftAnti, LeftSemi, RightAnti, RightSemi, Semi};
    let keys = keys_of(joins_of(from));
    let filters = |join: &Join| {
        matches!(
            join.join_operator,
            Semi(_) | LeftSemi(_) | RightSemi(_) | Anti(_) | LeftAnti(_) | RightAnti(_)
        )
    };
    if keys.contains(&None) || joins_of(from).into_iter().any(filters) { usize::MAX } else { keys.len() }
}

fn alias_of(table: &TableFactor) -> Option<&TableAlias> {
    use TableFactor::{Derived, NestedJoin, Table};
    let (Table { alias, .. } | Derived { alias, .. } | NestedJoin { alias, .. }) = table else { return None };
    alias.as_ref()
}

/// The highest place that `keys` name by its number.
fn highest<'e>(keys: impl IntoIterator<Item = &'e Expr>) -> usize {
    let place = |key: &Expr| match key {
        Expr::Nested(inner) => highest([&**inner]),
        Expr::Value(value) if let Value::Number(digits, _) = &value.value => digits.parse().unwrap_or(0),
        _ => 0,
    };
    keys.into_iter().map(place).max().unwrap_or(0)
}

impl Visitor for Places {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        if let Some(with) = &query.with {
            self.outside.push(self.growing.named.clone());
            self.definitions.extend(with.cte_tables.iter().map(|it| (address(&it.query), it.alias.clone())));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        let mut result = self.growing.of_body(&query.body);
        if let SetExpr::SetOperation { .. } = *query.body {
            self.are_combined |= !result.tables.is_empty();
            self.list(&query.body);
        }
        let sorted_by = query.order_by.as_ref().map_or(0, |order| match &order.kind {
            OrderByKind::All(_) => usize::MAX,
            OrderByKind::Expressions(keys) => highest(keys.iter().map(|key| &key.expr)),
        });
        self.rely(result.clone(), sorted_by, false);
        for step in &query.pipe_operators {
            result = self.growing.piped(result, step);
            if let PipeOperator::OrderBy { exprs } = step {
                self.rely(result.clone(), highest(exprs.iter().map(|key| &key.expr)), false);
            }
            for branch in branches(step) {
                self.are_combined |= !result.tables.is_empty();
                [query, branch].iter().for_each(|it| self.list(&it.body));
            }
        }
        if query.with.is_some() {
            self.growing.named = self.outside.pop().expect("it was entered");
        }
        if let Some(alias) = self.definitions.remove(&address(query)) {
            self.rely(result.clone(), alias.columns.len(), true);
            self.growing.named.insert(fold_case(&alias.name), result.clone());
        }
        self.result = result;
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        let groups = if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
        if let count @ 1.. = highest(groups) {
            self.rely(self.growing.of_select(select), count, true);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        // An alias that is not in the text lists the keys of a join.
        let is_list = |alias: &&TableAlias| !alias.columns.is_empty() && alias.name.span.start.line > 0;
        if let Some(alias) = alias_of(table).filter(is_list) {
            self.rely(self.growing.of_table(table), alias.columns.len(), true);
        }
        ControlFlow::Continue(())
    }
}

fn address(query: &Query) -> usize {
    std::ptr::from_ref(query).addr()
}

/// Tables that have the same columns may be stacked or compared, for as long as they do.
pub(super) fn check_sets(plan: &LogicalPlan, listed: &BTreeSet<String>) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let (operation, advice) = match node {
            LogicalPlan::Union(_) => ("UNION", ", or write UNION ALL BY NAME"),
            LogicalPlan::Join(join) if is_set_operation(join) => ("EXCEPT or INTERSECT", ""),
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        for at in 0..node.schema().fields().len() {
            let names = node.inputs().into_iter().filter_map(|branch| selected(branch, at));
            let names = BTreeSet::from_iter(names.filter(|it| !listed.contains(*it)));
            if names.len() > 1 {
                let names = Vec::from_iter(names).join("' and '");
                let why =
                    format!("its {operation} of * makes one column of '{names}': list the columns{advice}");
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
