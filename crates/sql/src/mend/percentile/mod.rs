//! Percentiles of floats. DataFusion rounds the weight between two values to six digits, and sorts all the rows first.

mod decimals;
mod estimate;
mod groups;
mod values;

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{DFSchema, Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, GroupsAccumulator, Signature, Volatility,
    WindowFunctionDefinition,
};
use windlass_scan::rank_of_float;

pub(super) use self::decimals::of_decimals;
pub(super) use self::estimate::{by_sketch, of_short_floats};
pub(crate) use self::estimate::{estimate, estimated};
use self::groups::{OfAll, OfGroups, state_item};
pub(crate) use self::values::Overflow;
use self::values::percentile;
use super::{aggregate_call, type_of, with_arguments};

pub(super) fn exact(
    expr: &Expr,
    schema: &DFSchema,
    overflow: &dyn Fn() -> Arc<Overflow>,
) -> Result<Option<Expr>> {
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
    let function = |share: f64, overflow| {
        let signature = Signature::exact(vec![DataType::Float64], Volatility::Immutable);
        Arc::new(AggregateUDF::from(Percentile { share, overflow, signature }))
    };
    let mut call = with_arguments(expr, vec![value.clone()]);
    match &mut call {
        Expr::AggregateFunction(call) => {
            let order = std::mem::take(&mut call.params.order_by);
            if call.func.supports_within_group_clause() && order.first().is_some_and(|key| !key.asc) {
                share = 1.0 - share;
            }
            call.func = function(share, Some(overflow()));
        }
        Expr::WindowFunction(call) => {
            call.fun = WindowFunctionDefinition::AggregateUDF(function(share, None))
        }
        _ => {}
    }
    Ok(Some(call))
}

#[derive(Debug)]
struct Percentile {
    /// From 0 to 1.
    share: f64,
    /// Unless it is over a window.
    overflow: Option<Arc<Overflow>>,
    signature: Signature,
}

impl PartialEq for Percentile {
    fn eq(&self, other: &Self) -> bool {
        self.share.to_bits() == other.share.to_bits()
    }
}

impl Eq for Percentile {}

impl Hash for Percentile {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.share.to_bits().hash(state);
    }
}

impl Percentile {
    fn of_groups(&self, args: &AccumulatorArgs) -> Option<OfGroups> {
        Some(OfGroups::new(self.share, args.is_distinct, self.overflow.clone()?))
    }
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
        let list = |part| Field::new_list(format!("{}[{part}]", args.name), state_item(), true).into();
        Ok(vec![list("values"), list("extents")])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(match self.of_groups(&args) {
            Some(only) => Box::new(OfAll::new(only)),
            None => Box::new(OfWindow {
                share: self.share,
                is_distinct: args.is_distinct,
                ranks: VecDeque::new(),
            }),
        })
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        self.overflow.is_some()
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.of_groups(&args).expect("it is not over a window")))
    }
}

#[derive(Debug)]
struct OfWindow {
    share: f64,
    is_distinct: bool,
    /// In order of arrival, which is the order in which a window takes them back.
    ranks: VecDeque<u64>,
}

impl Accumulator for OfWindow {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.ranks.extend(columns[0].as_primitive::<Float64Type>().iter().flatten().map(rank_of_float));
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.ranks.drain(..columns[0].len() - columns[0].null_count());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        self.state().map(drop)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window is never computed in parts")
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A window calls this for each row, with no pause.
        crate::guard::check()?;
        Ok(percentile(self.ranks.clone().into(), self.share, self.is_distinct)?.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.ranks.capacity() * size_of::<u64>()
    }
}
