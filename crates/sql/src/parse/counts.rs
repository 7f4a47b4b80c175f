//! `count(t.*)`, which the planner takes for `count(*)`. That is wrong where an outer join may lack a row of `t`.

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, JoinOperator, TableFactor,
    TableWithJoins, VisitMut,
};

use super::last_part;
use super::names::{name_of, own_exprs};
use crate::{Error, Result};

/// Refuses those among the expressions of `tree`, which are over `from`.
pub(super) fn check(tree: &mut impl VisitMut, from: &[TableWithJoins]) -> Result<()> {
    let (optional, mut refused) =
        (Vec::from_iter(from.iter().flat_map(|it| optional_tables(it, false))), None);
    if !optional.is_empty() {
        own_exprs(tree, |expr| {
            if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr
                && let [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))] = &list.args[..]
                && last_part(name).is_some_and(|it| it == "count")
                && last_part(table).is_some_and(|it| optional.contains(&it))
            {
                refused = Some(format!(
                    "count({table}.*) of an outer join is not supported: count a column, such as its time or key"
                ));
            }
        });
    }
    refused.map(Error::Invalid).map_or(Ok(()), Err)
}

/// The names of those whose row a result may lack, which are all if the whole `is_optional`.
fn optional_tables(from: &TableWithJoins, is_optional: bool) -> Vec<String> {
    use JoinOperator::{AsOf, FullOuter, Left, LeftOuter, Right, RightOuter};
    let mut tables = vec![(&from.relation, is_optional)];
    for join in &from.joins {
        let pads_left = matches!(join.join_operator, Right(_) | RightOuter(_) | FullOuter(_));
        let pads_right = matches!(join.join_operator, Left(_) | LeftOuter(_) | FullOuter(_) | AsOf { .. });
        tables.iter_mut().for_each(|it| it.1 |= pads_left);
        tables.push((&join.relation, is_optional || pads_right));
    }
    let names = tables.into_iter().flat_map(|(table, is_optional)| match table {
        TableFactor::NestedJoin { table_with_joins, alias: None } => {
            optional_tables(table_with_joins, is_optional)
        }
        _ => Vec::from_iter(name_of(table).filter(|_| is_optional)),
    });
    names.collect()
}
