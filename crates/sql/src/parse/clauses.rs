//! Clauses that the parser reads and the planner would pass over. Each is refused, by name.

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, GroupByExpr, Query, Select, SelectItem, TableFactor,
};

use super::last_part;
use crate::{Error, Result};

/// Refuses, by its name, the first of the clauses that is there.
pub fn refuse_any<const N: usize>(clauses: [(bool, &str); N]) -> Result<()> {
    let found = clauses.into_iter().find(|(is_there, _)| *is_there);
    found.map_or(Ok(()), |(_, clause)| Err(Error::Invalid(format!("{clause} is not supported"))))
}

pub(super) fn of_query(query: &Query) -> Result<()> {
    #[rustfmt::skip]
    let Query {
        with: _, body: _, order_by, limit_clause: _, fetch, locks, for_clause, settings, format_clause,
        pipe_operators: _,
    } = query;
    refuse_any([
        (order_by.as_ref().is_some_and(|order| order.interpolate.is_some()), "ORDER BY … INTERPOLATE"),
        (fetch.as_ref().is_some_and(|fetch| fetch.with_ties), "FETCH … WITH TIES"),
        (fetch.as_ref().is_some_and(|fetch| fetch.percent), "FETCH … PERCENT"),
        (!locks.is_empty(), "FOR UPDATE or FOR SHARE"),
        (for_clause.is_some(), "FOR JSON, FOR XML or FOR BROWSE"),
        (settings.is_some(), "SETTINGS"),
        (format_clause.is_some(), "FORMAT"),
    ])
}

pub(super) fn of_select(select: &Select) -> Result<()> {
    #[rustfmt::skip]
    let Select {
        select_token: _, optimizer_hints: _, distinct: _, select_modifiers, top: _, top_before_distinct: _,
        projection, exclude, into: _, from, lateral_views: _, prewhere, selection: _, connect_by, group_by,
        cluster_by: _, distribute_by, sort_by: _, having: _, named_window: _, qualify: _,
        window_before_qualify: _, value_table_mode, flavor: _,
    } = select;
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = group_by;
    let picks_by_pattern = |item: &SelectItem| match item {
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
            options.opt_ilike.is_some()
        }
        _ => false,
    };
    refuse_any([
        (select_modifiers.is_some(), "a modifier of SELECT"),
        (exclude.is_some(), "EXCLUDE after the select list"),
        (projection.iter().any(picks_by_pattern), "* ILIKE"),
        (from.iter().flat_map(|from| &from.joins).any(|join| join.global), "GLOBAL JOIN"),
        (prewhere.is_some(), "PREWHERE (use WHERE)"),
        (!connect_by.is_empty(), "CONNECT BY"),
        (
            !modifiers.is_empty(),
            "GROUP BY … WITH ROLLUP, CUBE or TOTALS (use GROUP BY ROLLUP (…) or CUBE (…))",
        ),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
        (value_table_mode.is_some(), "SELECT AS STRUCT or VALUE"),
    ])
}

pub(super) fn of_table(table: &TableFactor) -> Result<()> {
    match table {
        #[rustfmt::skip]
        TableFactor::Table {
            name: _, alias, args, with_hints, version, with_ordinality, partitions, json_path, sample, index_hints,
        } => refuse_any([
            (alias.as_ref().is_some_and(|alias| alias.at.is_some()), "AT after an alias"),
            (args.as_ref().is_some_and(|args| args.settings.is_some()), "SETTINGS"),
            (with_hints.len() + index_hints.len() > 0, "a table hint"),
            (version.is_some(), "reading a table as of an earlier time"),
            (*with_ordinality, "WITH ORDINALITY"),
            (!partitions.is_empty(), "PARTITION after a table"),
            (json_path.is_some(), "a path after a table"),
            (sample.is_some(), "TABLESAMPLE"),
        ]),
        TableFactor::Derived { sample, .. } => refuse_any([(sample.is_some(), "TABLESAMPLE")]),
        TableFactor::Function { with_ordinality, .. } => refuse_any([(*with_ordinality, "WITH ORDINALITY")]),
        _ => Ok(()),
    }
}

pub(super) fn of_expr(expr: &Expr, functions: &SessionState) -> Result<()> {
    match expr {
        Expr::Function(call) => of_call(call, functions),
        Expr::Cast { format, .. } => refuse_any([(format.is_some(), "CAST … FORMAT")]),
        _ => Ok(()),
    }
}

fn of_call(call: &Function, functions: &SessionState) -> Result<()> {
    let Function { name, uses_odbc_syntax: _, parameters, args, within_group, filter, null_treatment, over } =
        call;
    let (duplicates, clauses) = match args {
        FunctionArguments::List(list) => (list.duplicate_treatment, &list.clauses[..]),
        FunctionArguments::None => (None, &[][..]),
        FunctionArguments::Subquery(_) => {
            return refuse_any([(true, "a subquery without its own parentheses")]);
        }
    };
    refuse_any([(*parameters != FunctionArguments::None, "a second list of arguments")])?;
    let is_distinct = duplicates == Some(DuplicateTreatment::Distinct);
    let is_ordered = clauses.iter().any(|clause| matches!(clause, FunctionArgumentClause::OrderBy(_)));
    let treats_nulls = null_treatment.is_some()
        || clauses.iter().any(|clause| matches!(clause, FunctionArgumentClause::IgnoreOrRespectNulls(_)));
    if !(is_distinct || is_ordered || treats_nulls || filter.is_some() || over.is_some())
        && within_group.is_empty()
    {
        return Ok(());
    }
    let name = last_part(name).unwrap_or_default();
    let is_ranking = over.is_some() && functions.window_functions().contains_key(&name);
    let aggregates = functions.aggregate_functions().contains_key(&name) && !is_ranking;
    let is_scalar = functions.scalar_functions().contains_key(&name);
    let is_star = |it: &FunctionArg| {
        matches!(it, FunctionArg::Unnamed(FunctionArgExpr::Wildcard | FunctionArgExpr::QualifiedWildcard(_)))
    };
    let takes_star = matches!(args, FunctionArguments::List(list) if list.args.iter().any(is_star));
    let skips_nulls = matches!(&*name, "lag" | "lead" | "first_value" | "last_value" | "nth_value");
    refuse_any([
        (is_distinct && (is_scalar || is_ranking), "DISTINCT in this function"),
        (is_distinct && takes_star, "DISTINCT *"),
        (is_ordered && (is_scalar || over.is_some()), "ORDER BY among this function's arguments"),
        (filter.is_some() && (is_scalar || is_ranking), "FILTER on this function"),
        (!within_group.is_empty() && is_scalar, "WITHIN GROUP on this function"),
        (over.is_some() && is_scalar && !aggregates && !is_ranking, "OVER on this function"),
        (
            treats_nulls && (is_scalar || is_ranking && !skips_nulls),
            "IGNORE or RESPECT NULLS on this function",
        ),
    ])
}
