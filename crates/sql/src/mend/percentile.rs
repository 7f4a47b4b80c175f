//! Percentiles of floats. DataFusion rounds the weight between two values to six digits, and sorts all the rows first.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility, WindowFunctionDefinition,
};

use super::{aggregate_call, type_of, with_arguments};
use crate::functions::between;

pub(super) fn exact(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (value, mut share) = match aggregate_call(expr) {
        Some(("median", [value])) => (value, 0.5),
        Some(("percentile_cont", [value, Expr::Literal(ScalarValue::Float64(Some(share)), _)])) => {
            (value, *share)
        }
        _ => return Ok(None),
    };
    if type_of(value, schema) != DataType::Float64 || !(0.0..=1.0).contains(&share) {
        return Ok(None);
    }
    let function = |share: f64| {
        let signature = Signature::exact(vec![DataType::Float64], Volatility::Immutable);
        Arc::new(AggregateUDF::from(Percentile { share: share.to_bits(), signature }))
    };
    let mut call = with_arguments(expr, vec![value.clone()]);
    match &mut call {
        Expr::AggregateFunction(call) => {
            let order = std::mem::take(&mut call.params.order_by);
            if call.func.supports_within_group_clause() && order.first().is_some_and(|key| !key.asc) {
                share = 1.0 - share;
            }
            call.func = function(share);
        }
        Expr::WindowFunction(call) => call.fun = WindowFunctionDefinition::AggregateUDF(function(share)),
        _ => {}
    }
    Ok(Some(call))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    /// The bits of a float from 0 to 1.
    share: u64,
    signature: Signature,
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        "percentile"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let item = Field::new_list_field(DataType::Float64, true);
        Ok(vec![Field::new_list(format!("{}[values]", args.name), item, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let (share, is_distinct) = (f64::from_bits(self.share), args.is_distinct);
        Ok(Box::new(Values { share, is_distinct, values: VecDeque::new() }))
    }
}

/// In order of arrival, which is the order in which a window takes them back.
#[derive(Debug)]
struct Values {
    share: f64,
    is_distinct: bool,
    values: VecDeque<f64>,
}

impl Accumulator for Values {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let comparable = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
        let values = columns[0].as_primitive::<Float64Type>();
        match columns[0].null_count() {
            0 => self.values.extend(values.values().iter().copied().map(comparable)),
            _ => self.values.extend(values.iter().flatten().map(comparable)),
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.values.drain(..columns[0].len() - columns[0].null_count());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = Float64Array::from(Vec::from(std::mem::take(&mut self.values)));
        Ok(vec![SingleRowListArrayBuilder::new(Arc::new(values)).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A window calls this for each row, with no pause.
        crate::guard::check()?;
        let mut values = Vec::from(self.values.clone());
        if self.is_distinct {
            values.sort_unstable_by(f64::total_cmp);
            values.dedup_by_key(|value| value.to_bits());
        }
        let Some(last) = values.len().checked_sub(1) else { return Ok(ScalarValue::Float64(None)) };
        let place = self.share * last as f64;
        let (_, &mut low, above) = values.select_nth_unstable_by(place as usize, f64::total_cmp);
        let high = above.iter().copied().min_by(f64::total_cmp).filter(|_| place.fract() > 0.0);
        Ok(high.map_or(low, |high| between(low, high, place.fract())).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }
}
