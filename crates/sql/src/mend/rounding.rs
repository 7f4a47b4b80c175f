//! `floor` and `ceil` of floats. A portable build has no instruction for them, and calls the C library for each value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;
use windlass_base::cpu::vectorised;

use super::{kernel, type_of};

pub(super) fn by_vectors(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let round: fn(&ArrayRef) -> ArrayRef = match call.name() {
        "floor" => |column| each(column, f64::floor),
        "ceil" => |column| each(column, f64::ceil),
        _ => return Ok(None),
    };
    let applies = matches!(&call.args[..], [value] if type_of(value, schema) == DataType::Float64);
    Ok(applies
        .then(|| kernel(call.name(), DataType::Float64, move |of, _| Ok(round(&of[0])), call.args.clone())))
}

fn each(column: &ArrayRef, round: impl Fn(f64) -> f64) -> ArrayRef {
    let mut values = column.as_primitive::<Float64Type>().values().to_vec();
    vectorised(
        values.len(),
        #[inline(always)]
        || {
            for value in &mut values {
                *value = round(*value);
            }
        },
    );
    Arc::new(Float64Array::new(values.into(), column.nulls().cloned()))
}
