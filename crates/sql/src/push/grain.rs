//! How finely an expression divides time.

use arrow::array::timezone::Tz;
use chrono::{Offset, TimeZone};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::ScalarFunction;
use windlass_scan::TimeRange;

use super::{Pusher, Stored};
use crate::functions::Buckets;

pub(crate) const SECOND: i64 = 1_000_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;
/// Since 2012, every zone's offsets and clock changes have fallen on quarters of an hour.
const QUARTER_HOUR: i64 = 15 * MINUTE;
const YEAR_2012: i64 = 1_325_376_000 * SECOND;

/// The greatest common divisor. Zero divides nothing, and stands for "does not depend on time".
pub(super) fn common_grain(a: i64, b: i64) -> i64 {
    if b == 0 { a.abs() } else { common_grain(b, a % b) }
}

/// What the offsets and clock changes of the zone in a call of `tz` are multiples of.
fn zone_grain(call: &ScalarFunction, range: TimeRange) -> Option<i64> {
    let Some(zone) = call.args.get(1) else { return Some(0) };
    let zone = zone.as_literal()?.try_as_str()??;
    if !zone.starts_with(['+', '-']) {
        return (range.min >= YEAR_2012).then_some(QUARTER_HOUR);
    }
    let offset = zone.parse::<Tz>().ok()?.timestamp_nanos(0).offset().fix();
    Some(i64::from(offset.local_minus_utc()) * SECOND)
}

impl Pusher<'_> {
    /// A width such that, for times in `range`, `expr` has one value throughout each bucket of that width
    /// counted from 1970. `None` if there is no such width, or none that this can prove.
    pub(super) fn grain(&self, expr: &Expr, range: TimeRange) -> Option<i64> {
        let mut grain = Some(0);
        let visit = |expr: &Expr| {
            let own = match expr {
                Expr::ScalarFunction(call) => self.calendar_grain(call, range),
                _ => None,
            };
            if own.is_none() && self.stored(expr) != Some(Stored::Time) {
                return Ok(TreeNodeRecursion::Continue);
            }
            grain = grain.zip(own).map(|(so_far, own)| common_grain(so_far, own));
            Ok(TreeNodeRecursion::Jump)
        };
        expr.apply(visit).ok()?;
        grain
    }

    fn calendar_grain(&self, call: &ScalarFunction, range: TimeRange) -> Option<i64> {
        let [unit, time, origin @ ..] = &call.args[..] else { return None };
        let (time, zone_grain) = match time {
            Expr::ScalarFunction(zone) if zone.name() == "tz" => (&zone.args[0], zone_grain(zone, range)?),
            _ => (time, 0),
        };
        let grain = match call.name() {
            _ if self.stored(time)? != Stored::Time => return None,
            "date_bin" | "date_bin_wallclock" => {
                let origin = origin.first().map_or(Some(0), |origin| self.constants.time(origin))?;
                let width =
                    Buckets::new(&self.constants.interval(unit)?, 0, None).ok()?.fixed_width().unwrap_or(DAY);
                common_grain(width, origin % width)
            }
            "date_trunc" | "date_part" => match &*unit.as_literal()?.try_as_str()??.to_ascii_lowercase() {
                "minute" => MINUTE,
                "hour" => HOUR,
                "day" | "dow" | "doy" | "week" | "month" | "quarter" | "year" => DAY,
                _ => return None,
            },
            _ => return None,
        };
        Some(common_grain(grain, zone_grain))
    }
}
