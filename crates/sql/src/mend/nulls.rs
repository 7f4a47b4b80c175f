//! A NULL without a type, such as a column that a table of the feed lacks.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

fn is_null(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|kind| kind.is_null())
}

/// These calls give NULL for it, but DataFusion plans them with that type, and fails when they run or are compared.
pub(super) fn folded(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let (value, result) = match (call.name(), &call.args[..]) {
        ("floor" | "ceil" | "trunc", [value, ..]) => (value, ScalarValue::Float64(None)),
        ("to_hex", [value]) => (value, ScalarValue::Utf8(None)),
        ("date_part", [_, value]) => (value, ScalarValue::Int32(None)),
        _ => return Ok(None),
    };
    Ok(is_null(value, schema).then(|| lit(result)))
}

/// `left || right`, if both are such a NULL, for which the planner finds no type.
pub(super) fn joined(left: &Expr, right: &Expr, schema: &DFSchema) -> Option<Expr> {
    (is_null(right, schema) && is_null(left, schema)).then(|| lit(ScalarValue::Utf8(None)))
}
