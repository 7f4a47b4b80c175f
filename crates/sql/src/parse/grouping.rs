//! Names in `GROUP BY` that mean a bucket of the select list.

use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Select,
};
use windlass_base::HashMap;

use super::names::{is_aggregate, is_column, items, own_exprs};
use super::rewrite::{Copies, number};
use super::{fold_case, last_part};
use crate::Result;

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
