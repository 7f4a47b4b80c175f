//! A NULL without a type, such as a column that a table of the feed lacks.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

/// They give NULL for it, but DataFusion plans them with that type, and fails when they run or are compared.
const UNPREPARED: [&str; 4] = ["floor", "ceil", "trunc", "to_hex"];

fn is_null(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|kind| kind.is_null())
}

pub(super) fn folded(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let applies = UNPREPARED.contains(&call.name()) && call.args.iter().any(|it| is_null(it, schema));
    Ok(applies.then(|| lit(ScalarValue::Null)))
}

/// `left || right`, if both are such a NULL, for which the planner finds no type.
pub(super) fn joined(left: &Expr, right: &Expr, schema: &DFSchema) -> Option<Expr> {
    (is_null(right, schema) && is_null(left, schema)).then(|| lit(ScalarValue::Utf8(None)))
}
