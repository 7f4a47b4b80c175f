//! What a range of times becomes under a function that rises with them, but for steps back where clocks change or months end.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, cast, lit};
use windlass_scan::TimeRange;

use super::bounds::{in_nanos, is_computed};
use super::ends::Ends;
use crate::mend::kernel;
use crate::push::{Constants, MINUTE};

/// Clocks change, and days begin, only at multiples of this.
const QUARTER_HOUR: i64 = 15 * MINUTE;

/// `time`, as a function of its part `inner`.
#[derive(Clone)]
pub(super) struct Rising {
    pub time: Expr,
    pub inner: Expr,
    /// The type of `inner`, and its zone.
    pub kind: DataType,
    pub zone: Option<Arc<str>>,
    /// How far apart two times may be whose order it reverses.
    pub reach: i64,
    pub constants: Constants,
}

impl Rising {
    pub fn of(&self, range: Ends) -> Ends {
        let [from, to] = [0, 1].map(|end| self.end(range.known, end));
        let known = TimeRange { min: from.unwrap_or(i64::MIN), max: to.unwrap_or(i64::MAX) };
        let has_steps = self.reach > 0 && range.computed != [None, None] && self.constant(0).is_some();
        let computed = match has_steps {
            true => [0, 1].map(|end| self.computed_end(&range, end)),
            false => {
                range.computed.map(|end| end.and_then(|it| self.at(it)).filter(is_computed).map(in_nanos))
            }
        };
        Ends { known, computed }
    }

    fn at(&self, nanos: Expr) -> Option<Expr> {
        let end = cast(
            cast(nanos, DataType::Timestamp(TimeUnit::Nanosecond, self.zone.clone())),
            self.kind.clone(),
        );
        let put = |part: Expr| {
            Ok(if part == self.inner { Transformed::yes(end.clone()) } else { Transformed::no(part) })
        };
        Some(self.time.clone().map_children(put).ok()?.data)
    }

    fn constant(&self, nanos: i64) -> Option<i64> {
        self.constants.time(&self.at(lit(ScalarValue::TimestampNanosecond(Some(nanos), self.zone.clone())))?)
    }

    /// Its least value in `range` if `end` is 0, and otherwise its greatest.
    fn end(&self, range: TimeRange, end: usize) -> Option<i64> {
        let (bound, inwards) = (Ends::from(range).constants()[end]?, [1, -1][end]);
        // Where it steps back near an end, it is least just after that step, and greatest just before.
        let near = (0..self.reach / QUARTER_HOUR).filter_map(|count| {
            (bound.div_euclid(QUARTER_HOUR) + count * inwards)
                .checked_mul(QUARTER_HOUR)?
                .checked_add(inwards.min(0))
        });
        let values = near.filter(|&it| range.contains(it)).filter_map(|it| self.constant(it));
        Some(values.fold(self.constant(bound)?, if end == 0 { i64::min } else { i64::max }))
    }

    /// The same, once the query's subqueries have given their bounds.
    fn computed_end(&self, range: &Ends, end: usize) -> Option<Expr> {
        (range.computed[end].is_some() || range.constants()[end].is_some()).then_some(())?;
        let (known, rising) = (range.known, self.clone());
        let run = move |of: &[ArrayRef], _: &DataType| {
            let [from, to] = [0, 1].map(|at| of[at].as_primitive::<Int64Type>());
            // Every row has the same bounds.
            let mut last = None;
            let each = |(from, to): (Option<i64>, Option<i64>)| {
                let given = TimeRange { min: from.unwrap_or(i64::MIN), max: to.unwrap_or(i64::MAX) };
                last.take_if(|(before, _)| *before != given);
                last.get_or_insert_with(|| (given, rising.end(given.intersect(known), end))).1
            };
            Ok(Arc::new(from.iter().zip(to).map(each).collect::<Int64Array>()) as _)
        };
        let bounds = range.computed.iter().map(|it| it.clone().unwrap_or(lit(ScalarValue::Int64(None))));
        let name = format!("end {end} of {} from {} to {}", self.time, known.min, known.max);
        Some(kernel(name, DataType::Int64, run, bounds.collect()))
    }
}
