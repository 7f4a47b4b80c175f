//! Estimated percentiles, from the [`Sketch`] that owners keep too. DataFusion's depend on the order of the rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility};
use windlass_scan::{Sketch, rank_of_float};

use super::values::interpolated;
use crate::mend::type_of;

/// Sketches wait as text, which is far smaller, until they come to this.
const WAITING_BYTES: usize = 32 << 10;

/// The value and the share, if `call` is an estimated percentile with a constant one.
pub(crate) fn estimated(call: &Expr) -> Option<(&Expr, f64)> {
    let Expr::AggregateFunction(call) = call else { return None };
    match (call.func.name(), &call.params.args[..]) {
        _ if call.params.distinct => None,
        ("approx_median", [value]) => Some((value, 0.5)),
        (
            "approx_percentile_cont",
            [value, Expr::Literal(ScalarValue::Float64(Some(share @ 0.0..=1.0)), _)],
        ) => Some((
            value,
            if call.params.order_by.first().is_some_and(|key| !key.asc) { 1.0 - share } else { *share },
        )),
        _ => None,
    }
}

pub(in crate::mend) fn by_sketch(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let found = estimated(expr).filter(|(value, _)| type_of(value, schema) == DataType::Float64);
    let (Some((value, share)), Expr::AggregateFunction(call)) = (found, expr) else { return Ok(None) };
    let mut call = call.clone();
    (call.func, call.params.args, call.params.order_by) = (estimate(share), vec![value.clone()], Vec::new());
    Ok(Some(Expr::AggregateFunction(call)))
}

/// Floats of 32 bits would be left to DataFusion's own estimate.
pub(in crate::mend) fn of_short_floats(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_short = |(value, _)| type_of(value, schema) == DataType::Float32;
    let (true, Expr::AggregateFunction(call)) = (estimated(expr).is_some_and(is_short), expr) else {
        return Ok(None);
    };
    let mut call = call.clone();
    call.params.args[0] = datafusion::logical_expr::cast(call.params.args[0].clone(), DataType::Float64);
    Ok(Some(Expr::AggregateFunction(call)))
}

/// It takes floats, or the texts of sketches.
pub(crate) fn estimate(share: f64) -> Arc<AggregateUDF> {
    Arc::new(Estimate { share: share.to_bits(), signature: Signature::any(1, Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Estimate {
    share: u64,
    signature: Signature,
}

impl AggregateUDFImpl for Estimate {
    fn name(&self) -> &str {
        "approx_percentile"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[sketch]", args.name), DataType::Utf8, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Estimator { share: f64::from_bits(self.share), ..Estimator::default() }))
    }
}

#[derive(Debug, Default)]
struct Estimator {
    share: f64,
    sketch: Sketch,
    waiting: Vec<String>,
    waiting_bytes: usize,
}

impl Estimator {
    fn take(&mut self) -> Sketch {
        self.waiting_bytes = 0;
        self.waiting.drain(..).for_each(|text| self.sketch.merge(&text));
        std::mem::take(&mut self.sketch)
    }
}

impl Accumulator for Estimator {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let Some(values) = columns[0].as_primitive_opt::<Float64Type>() else {
            return self.merge_batch(columns);
        };
        self.sketch.add(values.iter().flatten());
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for text in states[0].as_string::<i32>().iter().flatten() {
            self.waiting.push(text.into());
            self.waiting_bytes += size_of::<String>() + text.len();
            if self.waiting_bytes > WAITING_BYTES {
                self.sketch = self.take();
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.take().into_text().into()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let (count, at) = self.take().finish();
        Ok(interpolated(self.share, count as usize, |place| Ok((rank_of_float(at(place as u64)), None)))?
            .into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.sketch.bytes() + self.waiting_bytes
    }
}
