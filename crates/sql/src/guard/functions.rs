//! The guard around functions of text and lists.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, exec_err};
use datafusion::functions::{encoding, regex, string, unicode};
use datafusion::functions_nested::all_default_nested_functions;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF};

use super::claim;
use super::patterns::invoke_if_large;
use super::size::{bytes, is_fixed, sizes};
use super::slow::invoke_if_long;
use crate::functions::{Difference, regexp_match, to_char_functions};

/// How much larger than its arguments any function's result is taken to be, as when text is written in hex.
const GROWTH: usize = 2;

/// To take the places of DataFusion's own.
pub(crate) fn guarded_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    let families = [string::functions(), unicode::functions(), regex::functions(), encoding::functions()];
    let all = families.into_iter().flatten().chain(all_default_nested_functions()).chain(to_char_functions());
    all.chain([regexp_match()]).map(|inner| Guarded.to(inner))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Guarded;

/// One figure for each row.
type Figures = Vec<f64>;

/// What the few functions whose result is not bounded by their arguments may add to it.
fn beyond_arguments(name: &str, args: &[ColumnarValue], rows: usize) -> Result<f64> {
    let each = |index: usize, measure: fn(&ArrayRef) -> Result<Figures>| match args.get(index) {
        Some(ColumnarValue::Array(values)) => measure(values),
        Some(ColumnarValue::Scalar(value)) => Ok(measure(&value.to_array()?)?.repeat(rows)),
        None => Ok(vec![1.0; rows]),
    };
    let (size, number) = (|index| each(index, lengths), |index| each(index, numbers));
    let map = |figures: Figures, change: fn(f64) -> f64| figures.into_iter().map(change).collect::<Figures>();
    let all = |figure: f64| vec![figure; rows];
    let factors = match name {
        "repeat" | "array_repeat" => vec![size(0)?, number(1)?],
        "lpad" | "rpad" => vec![number(1)?, all(2.0)],
        "array_resize" => vec![number(1)?, map(size(2)?, |bytes| bytes.max(8.0))],
        "replace" => vec![size(0)?, map(size(1)?, |bytes| 1.0 / bytes.max(1.0)), size(2)?],
        "regexp_replace" | "array_replace_all" | "array_replace_n" => vec![size(0)?, size(2)?, all(0.25)],
        "array_to_string" => vec![size(0)?, size(1)?, all(0.25)],
        "concat_ws" => vec![size(0)?, all(args.len() as f64)],
        "string_to_array" | "to_char" | "date_format" => vec![size(0)?, all(5.0)],
        "range" | "generate_series" if !args[0].data_type().is_integer() => {
            return exec_err!("use {name} of times in FROM, as a table");
        }
        "range" | "generate_series" if args.len() == 1 => vec![number(0)?, all(8.0)],
        "range" | "generate_series" => {
            let spans = number(1)?.into_iter().zip(number(0)?).map(|(end, start)| end - start);
            vec![spans.collect(), map(number(2)?, |step| if step == 0.0 { 0.0 } else { 8.0 / step })]
        }
        _ => return Ok(0.0),
    };
    let product = |row| factors.iter().map(|figures| figures.get(row).unwrap_or(&1.0)).product::<f64>();
    Ok((0..rows).map(|row| product(row).max(0.0)).sum())
}

fn numbers(values: &ArrayRef) -> Result<Figures> {
    let floats = cast(values, &DataType::Float64)?;
    Ok(floats.as_primitive::<Float64Type>().iter().map(|value| value.unwrap_or(0.0)).collect())
}

fn lengths(values: &ArrayRef) -> Result<Figures> {
    Ok(sizes(values).into_iter().map(|bytes| bytes as f64).collect())
}

impl Difference for Guarded {
    fn invoke(inner: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if !is_fixed(call.return_type()) {
            let size = |argument: &ColumnarValue| match argument {
                ColumnarValue::Array(values) => Ok(bytes(values)),
                ColumnarValue::Scalar(value) => {
                    value.to_array().map(|value| bytes(&value) * call.number_rows)
                }
            };
            let given = call.args.iter().map(size).sum::<Result<usize>>()?;
            let beyond = beyond_arguments(inner.name(), &call.args, call.number_rows)? as usize;
            claim(beyond.saturating_add(GROWTH * given))?;
        }
        if let Some(result) = invoke_if_large(inner, &call)? {
            return Ok(result);
        }
        invoke_if_long(inner.name(), &call)?.map_or_else(|| inner.invoke_with_args(call), Ok)
    }
}
