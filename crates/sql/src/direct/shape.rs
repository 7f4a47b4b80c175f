//! Recognising the statements that the direct route may take.
//!
//! The patterns name every field, so that a clause added to the parser cannot be silently ignored.

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, GroupByExpr, LimitClause, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectFlavor,
    SelectItem, SetExpr, SetOperator, SetQuantifier, Statement, TableAlias, TableFactor, TableWithJoins,
    Value,
};

use crate::parse::fold_case;
use crate::table::SCHEMA;

/// A `SELECT` with no clause that this route lacks.
pub(crate) struct Simple<'a> {
    /// One table, or the branches of a union.
    pub tables: Vec<Table<'a>>,
    pub(super) union: Option<Union>,
    pub(super) select: &'a Select,
    pub(super) group_by: &'a [ast::Expr],
    pub(super) order_by: &'a [OrderByExpr],
    pub(super) skip: usize,
    pub(super) limit: Option<usize>,
}

pub(crate) struct Table<'a> {
    pub name: String,
    /// Which may be a rollup.
    pub schema: Option<String>,
    /// What its columns are qualified by.
    pub(super) qualifier: TableReference,
    /// A branch's own `WHERE`.
    pub(super) filter: Option<&'a ast::Expr>,
}

/// `(SELECT a, b FROM t UNION ALL SELECT a, b FROM u …) AS alias`, with the same bare columns in each branch.
pub(super) struct Union {
    pub columns: Vec<String>,
    pub alias: Option<TableReference>,
}

impl<'a> Simple<'a> {
    pub fn of(statement: &'a Statement) -> Option<Self> {
        let Statement::Query(query) = statement else { return None };
        let SetExpr::Select(select) = body(query)? else { return None };
        let (from, group_by) = source(select)?;
        let order_by = match &query.order_by {
            None => &[][..],
            Some(OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(_) => return None,
        };
        let (tables, union) = match Table::of(from) {
            Some(table) => (vec![table], None),
            None => Union::of(from).map(|(tables, union)| (tables, Some(union)))?,
        };
        let (skip, limit) = window(query.limit_clause.as_ref())?;
        Some(Self { tables, union, select, group_by, order_by, skip, limit })
    }
}

/// What a query sorts and limits, if it does no more.
fn body(query: &Query) -> Option<&SetExpr> {
    #[rustfmt::skip]
    let Query {
        with: None, body, order_by: _, limit_clause: _, fetch: None, locks, for_clause: None, settings: None,
        format_clause: None, pipe_operators,
    } = query else { return None };
    (locks.is_empty() && pipe_operators.is_empty()).then_some(body)
}

/// What a `SELECT` reads and groups by, if it otherwise only projects and filters.
fn source(select: &Select) -> Option<(&TableFactor, &[ast::Expr])> {
    #[rustfmt::skip]
    let Select {
        select_token: _, optimizer_hints, distinct: None, select_modifiers: None, top: None,
        top_before_distinct: _, projection: _, exclude: None, into: None, from, lateral_views, prewhere: None,
        selection: _, connect_by, group_by: GroupByExpr::Expressions(group_by, modifiers), cluster_by,
        distribute_by, sort_by, having: None, named_window, qualify: None, window_before_qualify: _,
        value_table_mode: None, flavor: SelectFlavor::Standard,
    } = select else { return None };
    let [TableWithJoins { relation, joins }] = &from[..] else { return None };
    #[rustfmt::skip]
    let rare = [
        optimizer_hints.len(), lateral_views.len(), connect_by.len(), modifiers.len(), cluster_by.len(),
        distribute_by.len(), sort_by.len(), named_window.len(), joins.len(),
    ];
    rare.iter().all(|&count| count == 0).then_some((relation, group_by))
}

fn renaming(alias: &TableAlias) -> Option<TableReference> {
    (alias.columns.is_empty() && alias.at.is_none()).then(|| TableReference::bare(fold_case(&alias.name)))
}

impl Table<'_> {
    fn of(relation: &TableFactor) -> Option<Self> {
        #[rustfmt::skip]
        let TableFactor::Table {
            name, alias, args: None, with_hints, version: None, with_ordinality: false, partitions,
            json_path: None, sample: None, index_hints,
        } = relation else { return None };
        let parts: Vec<String> =
            name.0.iter().map(|part| part.as_ident().map(fold_case)).collect::<Option<_>>()?;
        let qualifier = match (&parts[..], alias) {
            _ if with_hints.len() + partitions.len() + index_hints.len() > 0 => return None,
            ([_] | [_, _], Some(alias)) => renaming(alias)?,
            ([table], None) => TableReference::bare(table.as_str()),
            ([schema, table], None) => TableReference::partial(schema.as_str(), table.as_str()),
            _ => return None,
        };
        let mut parts = parts.into_iter().rev();
        Some(Self {
            name: parts.next()?,
            schema: parts.next().filter(|schema| schema != SCHEMA),
            qualifier,
            filter: None,
        })
    }
}

impl Union {
    fn of(relation: &TableFactor) -> Option<(Vec<Table<'_>>, Self)> {
        let TableFactor::Derived { lateral: false, subquery, alias, sample: None } = relation else {
            return None;
        };
        let alias = alias.as_ref().map_or(Some(None), |alias| renaming(alias).map(Some))?;
        let mut rest =
            body(subquery).filter(|_| subquery.order_by.is_none() && subquery.limit_clause.is_none())?;
        let mut branches = Vec::new();
        while let SetExpr::SetOperation {
            op: SetOperator::Union,
            set_quantifier: SetQuantifier::All,
            left,
            right,
        } = rest
        {
            branches.push(Self::branch(right)?);
            rest = left;
        }
        let (first, columns) = Self::branch(rest)?;
        let alike = !branches.is_empty() && branches.iter().all(|branch| branch.1 == columns);
        let tables = [first].into_iter().chain(branches.into_iter().rev().map(|branch| branch.0));
        alike.then(|| (tables.collect(), Self { columns, alias }))
    }

    fn branch(branch: &SetExpr) -> Option<(Table<'_>, Vec<String>)> {
        let SetExpr::Select(select) = branch else { return None };
        let (from, []) = source(select)? else { return None };
        let name = |item: &SelectItem| match item {
            SelectItem::UnnamedExpr(ast::Expr::Identifier(column)) => Some(fold_case(column)),
            _ => None,
        };
        let columns = select.projection.iter().map(name).collect::<Option<_>>()?;
        Some((Table { filter: select.selection.as_ref(), ..Table::of(from)? }, columns))
    }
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

pub(super) fn number(expr: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(value) = expr else { return None };
    let Value::Number(digits, false) = &value.value else { return None };
    digits.parse::<u32>().ok().map(|number| number as usize)
}
