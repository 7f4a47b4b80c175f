//! A guard on the functions that make a large value out of a small one.
//!
//! A function's result is allocated outside DataFusion's memory accounting, so `repeat('x', 2000000000)`
//! would get past the limit on a query's memory. These wrappers work out the size first.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use datafusion::common::{Result, exec_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

/// The most that one call may make for one batch of rows.
const MAX_RESULT_BYTES: f64 = (64 << 20) as f64;

const GUARDED: [&str; 9] = [
    "repeat",
    "lpad",
    "rpad",
    "replace",
    "regexp_replace",
    "array_repeat",
    "array_resize",
    "range",
    "generate_series",
];

pub(super) fn wrappers(state: &SessionState) -> impl Iterator<Item = Arc<ScalarUDF>> {
    let originals = GUARDED.into_iter().filter_map(|name| state.scalar_functions().get(name));
    originals.map(|inner| Arc::new(Bounded(inner.clone()).into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded(Arc<ScalarUDF>);

impl Bounded {
    /// Roughly the size of the result, in bytes.
    fn estimate(&self, args: &[ColumnarValue], rows: usize) -> Result<f64> {
        let column = |index: usize, measure: fn(&ArrayRef) -> Result<Vec<f64>>| match args.get(index) {
            Some(ColumnarValue::Array(values)) => measure(values),
            Some(ColumnarValue::Scalar(value)) => Ok(measure(&value.to_array()?)?.repeat(rows)),
            None => Ok(vec![1.0; rows]),
        };
        let products = |a: Vec<f64>, b: Vec<f64>| a.iter().zip(b).map(|(a, b)| (a * b).max(0.0)).sum();
        Ok(match self.name() {
            "repeat" | "array_repeat" => products(column(0, sizes)?, column(1, numbers)?),
            "lpad" | "rpad" => products(column(1, numbers)?, vec![2.0; rows]),
            "array_resize" => {
                products(column(1, numbers)?, column(2, sizes)?.iter().map(|size| size.max(8.0)).collect())
            }
            "replace" | "regexp_replace" => products(column(0, sizes)?, column(2, sizes)?) / 4.0,
            _ if !args[0].data_type().is_integer() => {
                return exec_err!("use {} of times in FROM, as a table", self.name());
            }
            _ if args.len() == 1 => products(column(0, numbers)?, vec![8.0; rows]),
            _ => {
                let spans =
                    column(1, numbers)?.into_iter().zip(column(0, numbers)?).map(|(end, start)| end - start);
                products(spans.collect(), column(2, numbers)?.iter().map(|step| 8.0 / step).collect())
            }
        })
    }
}

fn numbers(values: &ArrayRef) -> Result<Vec<f64>> {
    let floats = cast(values, &DataType::Float64)?;
    Ok(floats.as_primitive::<Float64Type>().iter().map(|value| value.unwrap_or(0.0)).collect())
}

fn sizes(values: &ArrayRef) -> Result<Vec<f64>> {
    match values.data_type().is_string() {
        true => numbers(&length(values)?),
        false => Ok(vec![
            values.to_data().get_slice_memory_size()? as f64 / values.len().max(1) as f64;
            values.len()
        ]),
    }
}

impl ScalarUDFImpl for Bounded {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(given)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        self.0.return_type(given)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if self.estimate(&args.args, args.number_rows)? > MAX_RESULT_BYTES {
            return exec_err!(
                "the result of {} could be over {} MiB",
                self.name(),
                MAX_RESULT_BYTES as u64 >> 20
            );
        }
        self.0.invoke_with_args(args)
    }
}
