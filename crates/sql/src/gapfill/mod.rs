//! Gap filling: `date_bin_gapfill`, `date_bin_wallclock_gapfill`, `locf` and `interpolate`.
//!
//! These are written like functions, but they add rows and look at neighbours, which no function can do. So
//! they are only markers. Before optimisation, [`gather`] and [`rewrite`] turn
//!
//! ```text
//! Projection: t, locf(max(v))             Projection: t, fill0
//!   Aggregate by date_bin_gapfill(..)  ->   GapFill: buckets, bounds, fill0 = locf
//!                                             Projection: *, max(v) AS fill0
//!                                               Aggregate by date_bin(..)
//! ```
//!
//! The aggregate that is left is an ordinary one, so it is pushed down to the shard owners like any other.

mod bounds;
mod ends;
mod extent;
mod fill;
mod gather;
mod implied;
mod node;
mod rewrite;
mod rising;
mod twins;

use std::sync::Arc;

use arrow::datatypes::DataType;
pub(crate) use bounds::limits;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
pub(crate) use ends::Ends;
pub(crate) use gather::gather;
pub(crate) use node::GapFill;
pub(crate) use rewrite::rewrite;
pub(crate) use twins::twins;

use crate::functions::bin_argument_types;

const BIN: &str = "date_bin_gapfill";
const WALL_CLOCK_BIN: &str = "date_bin_wallclock_gapfill";
const LOCF: &str = "locf";
const INTERPOLATE: &str = "interpolate";
pub(crate) const FILLS: [&str; 2] = [LOCF, INTERPOLATE];

pub(crate) fn markers() -> [Arc<ScalarUDF>; 4] {
    [BIN, WALL_CLOCK_BIN, LOCF, INTERPOLATE]
        .map(|name| Arc::new(Marker(name, Signature::user_defined(Volatility::Immutable)).into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Marker(&'static str, Signature);

impl Marker {
    fn misplaced<T>(name: &str) -> Result<T> {
        match name {
            BIN | WALL_CLOCK_BIN => plan_err!("{name} must be one of the query's GROUP BY expressions"),
            _ => plan_err!("{name} must be applied to an aggregate in a query grouped by {BIN}"),
        }
    }
}

impl ScalarUDFImpl for Marker {
    fn name(&self) -> &str {
        self.0
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        match (self.0, given) {
            (BIN | WALL_CLOCK_BIN, _) => bin_argument_types(self.0, given),
            (LOCF, [_] | [_, _]) => Ok(given.to_vec()),
            (INTERPOLATE, [value] | [value, _]) if value.is_numeric() => Ok(given.to_vec()),
            (LOCF, _) => plan_err!("locf takes one argument"),
            _ => plan_err!("interpolate takes one numeric argument"),
        }
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(given[usize::from(matches!(self.0, BIN | WALL_CLOCK_BIN))].clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Self::misplaced(self.0)
    }
}

fn call_of<'a>(expr: &'a Expr, names: &[&str]) -> Option<&'a ScalarFunction> {
    match expr {
        Expr::ScalarFunction(call) if names.contains(&call.name()) => Some(call),
        Expr::Alias(alias) if names.contains(&BIN) => call_of(&alias.expr, names),
        _ => None,
    }
}
