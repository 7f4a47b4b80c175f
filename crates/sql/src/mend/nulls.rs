//! A NULL without a type, such as a column that a table of the feed lacks, and rows that are NULL.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use super::{kernel, type_of};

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

/// A row such as `(a, b)` is NULL if all of its values are, and is not if none is. `parse` respells one that is tested where
/// it is written. Elsewhere it is a struct, whose parts are named by their places.
pub(super) fn of_rows(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (Expr::IsNull(row) | Expr::IsNotNull(row)) = expr else { return Ok(None) };
    let DataType::Struct(parts) = type_of(row, schema) else { return Ok(None) };
    let wants_null = matches!(expr, Expr::IsNull(_));
    let run = move |of: &[ArrayRef], _: &DataType| {
        let rows = of[0].as_struct();
        let nulls = Vec::from_iter(rows.columns().iter().map(|it| it.logical_nulls()));
        let passes = |at| {
            nulls
                .iter()
                .all(|it| (rows.is_null(at) || it.as_ref().is_some_and(|it| it.is_null(at))) == wants_null)
        };
        Ok(Arc::new(BooleanArray::from_iter((0..rows.len()).map(passes))) as _)
    };
    let is_row = parts.iter().enumerate().all(|(at, part)| *part.name() == format!("c{at}"));
    let name = if wants_null { "all_are_null" } else { "none_is_null" };
    Ok(is_row.then(|| kernel(name, DataType::Boolean, run, vec![(**row).clone()])))
}

/// `left || right`, if both are such a NULL, for which the planner finds no type.
pub(super) fn joined(left: &Expr, right: &Expr, schema: &DFSchema) -> Option<Expr> {
    (is_null(right, schema) && is_null(left, schema)).then(|| lit(ScalarValue::Utf8(None)))
}
