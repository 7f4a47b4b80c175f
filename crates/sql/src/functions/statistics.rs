//! Deviations, covariances and correlations, from the [`Moments`] that owners and moving windows keep.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use windlass_scan::Moments;

pub(crate) type Finish = fn(Moments) -> Option<f64>;

/// The name of one of these, as a constant.
pub(crate) fn statistic_named(name: &str) -> Option<&'static str> {
    let of_one = ["var", "var_pop", "stddev", "stddev_pop"];
    of_one
        .into_iter()
        .chain(["covar_samp", "covar_pop", "corr", "regr_slope", "regr_intercept"])
        .find(|it| *it == name)
}

/// How to finish the aggregate of this name from the moments of its arguments, if it is one of these.
pub(crate) fn finisher(name: &str) -> Option<Finish> {
    fn over(spread: f64, count: f64) -> Option<f64> {
        (count > 0.0).then(|| spread / count)
    }
    /// The first argument is what depends on the second.
    fn slope(all: Moments) -> Option<f64> {
        (all.spreads[1] != 0.0).then(|| all.joint_spread / all.spreads[1])
    }
    Some(match name {
        "var" => |all| over(all.spreads[0], all.count - 1.0),
        "var_pop" => |all| over(all.spreads[0], all.count),
        "stddev" => |all| over(all.spreads[0], all.count - 1.0).map(f64::sqrt),
        "stddev_pop" => |all| over(all.spreads[0], all.count).map(f64::sqrt),
        "covar_samp" => |all| over(all.joint_spread, all.count - 1.0),
        "covar_pop" => |all| over(all.joint_spread, all.count),
        "corr" => |all| {
            let [x, y] = all.spreads.map(f64::sqrt);
            (x != 0.0 && y != 0.0).then(|| (all.joint_spread / x / y).clamp(-1.0, 1.0))
        },
        "regr_slope" => slope,
        "regr_intercept" => |all| Some(all.means[0] - slope(all)? * all.means[1]),
        _ => return None,
    })
}

/// The aggregate that merges rows of the parts of moments, and finishes them as the function `name` does.
pub(crate) fn merging_moments(name: &str) -> Arc<AggregateUDF> {
    let signature = Signature::exact(vec![DataType::Float64; Moments::PARTS], Volatility::Immutable);
    Arc::new(Merging(format!("{name}{SUFFIX}"), signature).into())
}

const SUFFIX: &str = "_of_moments";

#[derive(Debug, PartialEq, Eq, Hash)]
struct Merging(String, Signature);

impl AggregateUDFImpl for Merging {
    fn name(&self) -> &str {
        &self.0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part| Field::new(format!("{}[{part}]", args.name), DataType::Float64, true).into();
        Ok((0..Moments::PARTS).map(field).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let finish = self.0.strip_suffix(SUFFIX).and_then(finisher).expect("it was made for such a function");
        Ok(Box::new(Merged(Moments::default(), finish)))
    }
}

#[derive(Debug)]
struct Merged(Moments, Finish);

impl Accumulator for Merged {
    fn update_batch(&mut self, parts: &[ArrayRef]) -> Result<()> {
        for row in (0..parts[0].len()).filter(|&row| parts[0].is_valid(row)) {
            let part = |index: usize| parts[index].as_primitive::<Float64Type>().value(row);
            self.0 = self.0.merge(Moments::from_parts(std::array::from_fn(part)));
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.0.parts().map(ScalarValue::from).into())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.1(self.0).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
