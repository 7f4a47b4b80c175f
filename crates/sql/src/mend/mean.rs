//! The mean of decimals is their sum over their count. DataFusion would cut it four places after theirs.
//!
//! It stays one call until the plan is finished, since gap filling looks for aggregates as they were written.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, internal_err};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Operator, Signature, Volatility,
    WindowFunctionDefinition,
};

use super::{Calls, aggregate_call, numbers, type_of};
use crate::numeric::NUMERIC;

pub(super) const MEAN: &str = "mean_of_decimals";

pub(super) fn of_decimals(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Some(("avg", [value])) = aggregate_call(expr) else { return Ok(None) };
    let mean = || Arc::new(Mean(Signature::any(1, Volatility::Immutable)).into());
    Ok(type_of(value, schema).is_decimal().then(|| with_function(expr, mean())))
}

/// What stands for a call of [`MEAN`]. `total` gives the same for a call of `sum`.
pub(super) fn divided(call: &Expr, calls: &mut Calls, total: impl FnOnce(&Expr, &mut Calls) -> Expr) -> Expr {
    let sum = total(&with_function(call, sum_udaf()), calls);
    numbers::computed(sum, Operator::Divide, calls.add(with_function(call, count_udaf())))
}

fn with_function(call: &Expr, function: Arc<AggregateUDF>) -> Expr {
    let mut call = call.clone();
    match &mut call {
        Expr::AggregateFunction(call) => call.func = function,
        Expr::WindowFunction(call) => call.fun = WindowFunctionDefinition::AggregateUDF(function),
        _ => {}
    }
    call
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Mean(Signature);

impl AggregateUDFImpl for Mean {
    fn name(&self) -> &str {
        MEAN
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(NUMERIC)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("a finished plan has a sum and a count in the place of {MEAN}")
    }
}
