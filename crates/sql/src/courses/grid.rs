//! The keys that divide time, and where their groups can begin.

use arrow::array::timezone::Tz;
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use chrono::{Offset, TimeZone};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, lit};
use windlass_scan::{TimeBucket, TimeRange};

use crate::functions::Buckets;
use crate::gapfill::twins;
use crate::mend::{is_epoch, keeps_order, unaliased};
use crate::push::{Constants, DAY, HOUR, MINUTE, SECOND, common_grain, zone_grain};
use crate::table::TIME_TYPE;

/// What stands for the points' time in a [`TimeKey`].
pub(super) const CLOCK: &str = "__clock";
/// Zones' offsets have been multiples of this since 1980.
const ZONE_UNIT: i64 = 15 * MINUTE;
/// A midnight, on a day that begins and ends no longer period.
const SAMPLE: i64 = 20_103 * DAY;

/// A function of the time alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct TimeKey {
    pub value: Expr,
    /// The type that it takes the time in.
    pub kind: DataType,
}

/// `time` without what only shows the same instant otherwise.
pub(super) fn instant<'e>(time: &'e Expr, schema: &DFSchema) -> &'e Expr {
    let inner = match unaliased(time) {
        Expr::ScalarFunction(call) if call.name() == "tz" => &call.args[0],
        other => return other,
    };
    let is_alike = matches!(inner.get_type(schema), Ok(DataType::Timestamp(TimeUnit::Nanosecond, _)));
    if is_alike { instant(inner, schema) } else { unaliased(time) }
}

/// `expr` with `new` in each place of `old`.
pub(super) fn replaced(expr: &Expr, old: &Expr, new: &Expr) -> Expr {
    let swap =
        |part: Expr| Ok(if part == *old { Transformed::yes(new.clone()) } else { Transformed::no(part) });
    expr.clone().transform_up(swap).expect("the swap cannot fail").data
}

/// `expr` with `time` in the place of each column that a join has made equal to it.
pub(super) fn by_own_time(expr: &Expr, time: &Expr, plan: &LogicalPlan) -> Expr {
    let twins = time.try_as_col().map(|column| twins(column, plan)).unwrap_or_default();
    twins.into_iter().fold(expr.clone(), |expr, twin| replaced(&expr, &Expr::Column(twin), time))
}

pub(super) fn clock() -> Expr {
    Expr::Column(Column::new_unqualified(CLOCK))
}

impl TimeKey {
    /// `key` as a function of `time`, if it is one. Both are over `schema`.
    pub fn of(key: &Expr, time: &Expr, schema: &DFSchema) -> Option<Self> {
        let value = replaced(unaliased(key), time, &clock());
        let columns = value.column_refs();
        let is_plain = columns.len() == 1
            && columns.iter().all(|column| column.name == CLOCK)
            && !value.is_volatile()
            && !value.contains_outer()
            && !value.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).ok()?;
        is_plain.then_some(())?;
        Some(Self { value, kind: time.get_type(schema).ok()? })
    }

    pub fn schema(&self) -> DFSchema {
        let field = Field::new(CLOCK, self.kind.clone(), false);
        Schema::new(vec![field]).try_into().expect("one field has no namesake")
    }

    /// Buckets in each of which it has one value, for times in `range`.
    pub fn grid(&self, range: TimeRange, constants: Constants) -> Option<TimeBucket> {
        Search { schema: self.schema(), range, constants, may_sample: true }.grid(&self.value)
    }

    /// The same for the key of a join.
    pub fn grid_of_join(&self, constants: Constants) -> Option<TimeBucket> {
        Search { schema: self.schema(), range: TimeRange::ALL, constants, may_sample: false }
            .grid(&self.value)
    }
}

/// The widest buckets that begin wherever one of either does.
pub(super) fn finer(one: TimeBucket, other: TimeBucket) -> TimeBucket {
    let width = common_grain(one.width, other.width);
    TimeBucket { width: common_grain(width, one.origin % width - other.origin % width), origin: one.origin }
}

/// No zone keeps an offset for less than a few days, or has rules outside these years.
fn changes_within(zone: &Tz, range: TimeRange) -> bool {
    let [first, last] = [range.min, range.max].map(|end| end.clamp(0, 130 * 365 * DAY));
    let offset = |time: i64| zone.timestamp_nanos(time).offset().fix();
    (first..last).step_by(5 * DAY as usize).any(|time| offset(time) != offset(last))
}

struct Search {
    schema: DFSchema,
    range: TimeRange,
    constants: Constants,
    /// Most arithmetic on seconds may then pick points, as `to_unixtime(time) % 60 = 0` does, and not periods.
    may_sample: bool,
}

impl Search {
    /// `expr` has the clock in it.
    fn grid(&self, expr: &Expr) -> Option<TimeBucket> {
        let divides_seconds = matches!(expr, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, .. })
            if matches!(&**left, Expr::ScalarFunction(call) if call.name() == "to_unixtime"));
        if (divides_seconds || !self.may_sample)
            && let Some((unit, true)) = self.count(expr)
        {
            return Some(unit);
        }
        let mut operands = Vec::new();
        _ = expr.apply_children(|operand| {
            operands.extend(operand.any_column_refs().then_some(operand));
            Ok(TreeNodeRecursion::Continue)
        });
        if let [time] = operands[..]
            && let Some(shift) = self.shift(time)
        {
            let TimeBucket { width, origin } = self.cuts(expr, time)?;
            let grid = TimeBucket { width: common_grain(width, shift), origin };
            // Clocks change at multiples of the shift from 1970, wherever the origin is.
            let changes = TimeBucket { width: shift, origin: 0 };
            return Some(if shift != 0 && self.meets_clock_change(expr) {
                finer(grid, changes)
            } else {
                grid
            });
        }
        let grids = operands.into_iter().map(|operand| self.grid(operand));
        grids.collect::<Option<Vec<_>>>()?.into_iter().reduce(finer)
    }

    /// If `expr` counts buckets from their origin, as `extract(epoch FROM time) / 900` does: those, and whether it is whole.
    fn count(&self, expr: &Expr) -> Option<(TimeBucket, bool)> {
        let whole = |number: &Expr| match self.constants.value(number)?.cast_to(&DataType::Float64).ok()? {
            ScalarValue::Float64(Some(it)) if it.fract() == 0.0 => Some(it as i64),
            _ => None,
        };
        let is_clock = |time: &Expr| *instant(time, &self.schema) == clock();
        let seconds = TimeBucket { width: SECOND, origin: 0 };
        let (unit, is_whole) = match expr {
            Expr::ScalarFunction(call) => {
                return match (call.name(), &call.args[..]) {
                    ("to_unixtime", [time]) if is_clock(time) => Some((seconds, true)),
                    ("date_part", [part, time]) if is_epoch(part) && is_clock(time) => Some((seconds, false)),
                    ("floor", [value]) => Some((self.count(value)?.0, true)),
                    _ => None,
                };
            }
            Expr::Cast(cast)
                if matches!(
                    cast.field.data_type(),
                    DataType::Float64 | DataType::Int64 | DataType::Int32
                ) =>
            {
                self.count(&cast.expr)?
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let ((TimeBucket { width, origin }, is_whole), number) = (self.count(left)?, whole(right)?);
                let span = width.checked_mul(number)?;
                match op {
                    Operator::Divide if number > 0 => (TimeBucket { width: span, origin }, false),
                    Operator::Plus => {
                        return Some((TimeBucket { width, origin: origin.checked_sub(span)? }, is_whole));
                    }
                    Operator::Minus => {
                        return Some((TimeBucket { width, origin: origin.checked_add(span)? }, is_whole));
                    }
                    _ => return None,
                }
            }
            _ => return None,
        };
        // An integer is cut toward zero, so before its origin it has other edges.
        let is_cut = !is_whole && expr.get_type(&self.schema).ok()?.is_integer();
        (!is_cut || unit.origin.abs() <= DAY).then_some((unit, is_whole || is_cut))
    }

    /// Whether `expr` goes by the face of a clock that may be changed within the range.
    fn meets_clock_change(&self, expr: &Expr) -> bool {
        let (mut reads_face, mut may_change) = (false, false);
        _ = expr.apply(|part| {
            if let Expr::ScalarFunction(call) = part {
                reads_face |= matches!(call.name(), "date_bin_wallclock" | "to_local_time" | "timezone");
                may_change |= call.name() == "timezone";
            }
            if let Ok(DataType::Timestamp(_, Some(zone))) = part.get_type(&self.schema) {
                may_change |= zone.parse::<Tz>().is_ok_and(|zone| changes_within(&zone, self.range));
            }
            Ok(TreeNodeRecursion::Continue)
        });
        reads_face && may_change
    }

    /// If `expr` is the clock, perhaps moved or in a zone: what its distance from UTC is a multiple of.
    fn shift(&self, expr: &Expr) -> Option<i64> {
        if let Expr::Cast(cast) = expr
            && let DataType::Time64(TimeUnit::Nanosecond) = cast.field.data_type()
        {
            return self.shift(&cast.expr);
        }
        let DataType::Timestamp(TimeUnit::Nanosecond, zone) = expr.get_type(&self.schema).ok()? else {
            return None;
        };
        let of_zone = match zone {
            Some(zone) => zone_grain(&zone.parse::<Tz>().ok()?, self.range).unwrap_or(ZONE_UNIT),
            None => 0,
        };
        let (time, spans) = match expr {
            Expr::Column(_) => return Some(of_zone),
            Expr::Alias(alias) => (&*alias.expr, Vec::new()),
            Expr::Cast(cast) => (&*cast.expr, Vec::new()),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
                if left.any_column_refs() { (&**left, vec![&**right]) } else { (&**right, vec![&**left]) }
            }
            // `AT TIME ZONE`, whose result may have no zone to tell by.
            Expr::ScalarFunction(call) if call.name() == "timezone" => {
                return Some(common_grain(self.shift(call.args.get(1)?)?, ZONE_UNIT));
            }
            Expr::ScalarFunction(call) if call.name() == "to_local_time" || keeps_order(call) == Some(0) => {
                let is_span = |it: &&Expr| !it.get_type(&self.schema).is_ok_and(|kind| kind.is_string());
                (&call.args[0], call.args[1..].iter().filter(is_span).collect())
            }
            _ => return None,
        };
        spans.into_iter().try_fold(common_grain(self.shift(time)?, of_zone), |shift, span| {
            let ScalarValue::IntervalMonthDayNano(Some(span)) = self.constants.interval(span)? else {
                return None;
            };
            let of_days = if span.months != 0 || span.days != 0 { DAY } else { 0 };
            Some(common_grain(common_grain(shift, of_days), span.nanoseconds))
        })
    }

    /// Where `expr` can change, if its operand `time` is taken to be in UTC.
    fn cuts(&self, expr: &Expr, time: &Expr) -> Option<TimeBucket> {
        match expr {
            Expr::ScalarFunction(call) if matches!(call.name(), "date_bin" | "date_bin_wallclock") => {
                let origin = call.args.get(2).map_or(Some(0), |origin| self.constants.time(origin))?;
                let buckets = Buckets::new(&self.constants.interval(&call.args[0])?, 0, None).ok()?;
                Some(TimeBucket { width: buckets.fixed_width().unwrap_or(DAY), origin })
            }
            Expr::ScalarFunction(call)
                if matches!(
                    call.name(),
                    "date_trunc" | "date_part" | "to_char" | "date_format" | "to_date"
                ) =>
            {
                self.calendar_unit(expr, time)
            }
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 => self.calendar_unit(expr, time),
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq,
                right,
            }) => self.cut_at(if **left == *time { right } else { left }),
            Expr::Between(it) if *it.expr == *time => {
                Some(finer(self.cut_at(&it.low)?, self.cut_at(&it.high)?))
            }
            _ => None,
        }
    }

    /// Buckets of which one begins at `bound`: an instant, or a time of each day.
    fn cut_at(&self, bound: &Expr) -> Option<TimeBucket> {
        match self.constants.value(bound)? {
            ScalarValue::Time64Nanosecond(nanos) => {
                Some(TimeBucket { width: common_grain(DAY, nanos?), origin: 0 })
            }
            _ => Some(TimeBucket { width: DAY, origin: self.constants.time(bound)? }),
        }
    }

    /// `expr` shows some parts of a date and a time. Every part below a unit differs between that unit's two ends.
    fn calendar_unit(&self, expr: &Expr, time: &Expr) -> Option<TimeBucket> {
        let at = |nanos: i64| {
            let sample = lit(ScalarValue::Int64(Some(nanos)).cast_to(&TIME_TYPE).ok()?);
            self.constants.value(&replaced(expr, time, &sample))
        };
        let start = at(SAMPLE)?;
        let width = [DAY, HOUR, MINUTE, SECOND]
            .into_iter()
            .find(|unit| at(SAMPLE + unit - 1).as_ref() == Some(&start))?;
        Some(TimeBucket { width, origin: 0 })
    }
}
