//! `first_value` and `last_value` of a group.

use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::{Expr, SortExpr};

/// Of rows that tie, `first_value` keeps the first that it sees, and `last_value` the first or the last by the type
/// of its value. With only the former, all columns come from one row.
pub(super) fn as_first_value(expr: &Expr, _: &DFSchema) -> Result<Option<Expr>> {
    let Expr::AggregateFunction(call) = expr else { return Ok(None) };
    if call.func.name() != "last_value" || call.params.order_by.is_empty() {
        return Ok(None);
    }
    let mut call = call.clone();
    call.func = first_value_udaf();
    call.params.order_by = call.params.order_by.iter().map(SortExpr::reverse).collect();
    Ok(Some(Expr::AggregateFunction(call)))
}
