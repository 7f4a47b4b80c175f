//! Times in conditions, and the buckets of `GROUP BY time`.

use chrono::{DateTime, MappedLocalTime, NaiveDate, NaiveDateTime, Offset, TimeZone};
use chrono_tz::{GapInfo, Tz};
use windlass_scan::{TimeBucket, TimeRange};
use windlass_sql::Result;

use crate::invalid;
use crate::syntax::Expr;
use crate::value::{Operator, Value};

pub(crate) const SECOND: i64 = 1_000_000_000;
/// Since 2012, every zone's offsets and clock changes have fallen on quarters of an hour.
const YEAR_2012: i64 = 1_325_376_000 * SECOND;
const DAY: i64 = 86_400 * SECOND;
const QUARTER_HOUR: i64 = 900 * SECOND;

/// What the times in a statement are relative to.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub now: i64,
    pub zone: Option<Tz>,
}

/// A `WHERE` clause, with its limits on time set apart.
#[derive(Debug, Clone)]
pub(crate) struct Condition {
    pub range: TimeRange,
    pub rest: Option<Expr>,
}

impl Condition {
    /// Two ranges that are open at opposite ends span all time, and still leave some out.
    fn names_time(&self) -> bool {
        self.range != TimeRange::ALL || self.rest.as_ref().and_then(times_in).is_some()
    }
}

impl Clock {
    pub fn condition(self, expr: Option<&Expr>) -> Result<Condition> {
        let plain = |rest| Ok(Condition { range: TimeRange::ALL, rest });
        let Some(expr) = expr else { return plain(None) };
        match expr {
            Expr::Binary(left, joint @ (Operator::And | Operator::Or), right) => {
                Ok(join(self.condition(Some(left))?, *joint, self.condition(Some(right))?))
            }
            Expr::Binary(left, operator, right) if left.is_time() => self.limit(*operator, right),
            Expr::Binary(left, operator, right) if right.is_time() => self.limit(operator.mirrored(), left),
            Expr::Binary(
                _,
                Operator::Add | Operator::Subtract | Operator::Multiply | Operator::Divide,
                _,
            ) => Err(not_a_test()),
            Expr::Binary(..) | Expr::Literal(Value::Boolean(_)) => plain(Some(expr.clone())),
            _ => Err(not_a_test()),
        }
    }

    fn limit(self, operator: Operator, bound: &Expr) -> Result<Condition> {
        let (at, all) = (self.instant(bound)?, TimeRange::ALL);
        let range = match operator {
            Operator::Equal => TimeRange::at(at),
            Operator::GreaterOrEqual => TimeRange { min: at, ..all },
            Operator::LessOrEqual => TimeRange { max: at, ..all },
            Operator::Greater => at.checked_add(1).map_or(TimeRange::EMPTY, |min| TimeRange { min, ..all }),
            Operator::Less => at.checked_sub(1).map_or(TimeRange::EMPTY, |max| TimeRange { max, ..all }),
            _ => return Err(invalid("time can only be compared with =, <, <=, > and >=")),
        };
        Ok(Condition { range, rest: None })
    }

    pub fn instant(self, expr: &Expr) -> Result<i64> {
        let nanos = match expr {
            Expr::Literal(Value::Integer(nanos)) | Expr::Duration(nanos) => Some(*nanos),
            Expr::Literal(Value::Float(nanos)) => i64::try_from(*nanos as i128).ok(),
            Expr::Literal(Value::Text(date)) => self.date(date),
            Expr::Call(function, args) if function == "now" && args.is_empty() => Some(self.now),
            Expr::Binary(left, Operator::Add, right) => self.instant(left)?.checked_add(self.instant(right)?),
            Expr::Binary(left, Operator::Subtract, right) => {
                self.instant(left)?.checked_sub(self.instant(right)?)
            }
            _ => None,
        };
        nanos.ok_or_else(|| {
            invalid("a time is now(), a date in single quotes or a time since 1970, from 1678 to 2261")
        })
    }

    /// A date without an offset is in the statement's zone.
    fn date(self, text: &str) -> Option<i64> {
        if let Ok(time) = DateTime::parse_from_rfc3339(text) {
            return time.timestamp_nanos_opt();
        }
        let midnight = || NaiveDate::parse_from_str(text, "%Y-%m-%d").ok()?.and_hms_opt(0, 0, 0);
        let local = NaiveDateTime::parse_from_str(&text.replace('T', " "), "%Y-%m-%d %H:%M:%S%.f");
        let (local, zone) = (local.ok().or_else(midnight)?, self.zone.unwrap_or(Tz::UTC));
        // Where clocks repeat or skip it, InfluxDB's instant is the one that two such guesses lead to.
        let by_offset_at = |guess| local.checked_sub_offset(zone.offset_from_utc_datetime(&guess).fix());
        by_offset_at(by_offset_at(local)?)?.and_utc().timestamp_nanos_opt()
    }
}

pub(crate) fn not_a_test() -> windlass_sql::Error {
    invalid("WHERE takes comparisons, joined by AND and OR")
}

/// As in InfluxDB 1, a range in one arm of an `OR` limits the whole statement: dashboards rely on that when they
/// append one without brackets. Different ranges in both arms, which it would intersect, each keep to their arm.
fn join(left: Condition, joint: Operator, right: Condition) -> Condition {
    let ranges = [left.range, right.range];
    if joint == Operator::And || !left.names_time() || !right.names_time() {
        return Condition {
            range: left.range.intersect(right.range),
            rest: both(left.rest, joint, right.rest),
        };
    }
    let arm = |side: Condition| match ranges[0] == ranges[1] {
        true => side.rest.or(Some(Expr::Literal(Value::Boolean(true)))),
        false => both(Some(Expr::During(side.range.min, side.range.max)), Operator::And, side.rest),
    };
    Condition { range: left.range.union(right.range), rest: both(arm(left), joint, arm(right)) }
}

pub(crate) fn both(left: Option<Expr>, joint: Operator, right: Option<Expr>) -> Option<Expr> {
    match (left, right) {
        (Some(left), Some(right)) => Some(Expr::Binary(left.into(), joint, right.into())),
        (left, right) => left.or(right),
    }
}

/// A test of time alone that every row passes which passes `rest`, if that rules any time out.
pub(crate) fn times_in(rest: &Expr) -> Option<Expr> {
    match rest {
        Expr::During(..) => Some(rest.clone()),
        Expr::Binary(left, Operator::And, right) => both(times_in(left), Operator::And, times_in(right)),
        Expr::Binary(left, Operator::Or, right) => {
            both(Some(times_in(left)?), Operator::Or, Some(times_in(right)?))
        }
        _ => None,
    }
}

/// The times that pass `test`, if it is of time alone, as ranges that lie apart and in order.
pub(crate) fn ranges_of(test: &Expr) -> Option<Vec<TimeRange>> {
    Some(match test {
        Expr::During(min, max) => Vec::from_iter((min <= max).then_some(TimeRange { min: *min, max: *max })),
        Expr::Binary(left, Operator::And, right) => common(&ranges_of(left)?, &ranges_of(right)?),
        Expr::Binary(left, Operator::Or, right) => {
            let mut all = [ranges_of(left)?, ranges_of(right)?].concat();
            all.sort_by_key(|range| range.min);
            all.dedup_by(|next, last| {
                (next.min <= last.max.saturating_add(1)).then(|| *last = last.union(*next)).is_some()
            });
            all
        }
        _ => return None,
    })
}

/// The times that are in both lists.
pub(crate) fn common(some: &[TimeRange], others: &[TimeRange]) -> Vec<TimeRange> {
    let pairs = some.iter().flat_map(|one| others.iter().map(|other| one.intersect(*other)));
    pairs.filter(|range| !range.is_empty()).collect()
}

/// `rest`, with each of its ranges of time beginning at what `start` makes of its beginning.
pub(crate) fn starting_at(rest: Expr, start: &dyn Fn(i64) -> i64) -> Expr {
    match rest {
        Expr::During(min, max) if min <= max => Expr::During(start(min), max),
        Expr::Binary(left, joint @ (Operator::And | Operator::Or), right) => {
            Expr::Binary(starting_at(*left, start).into(), joint, starting_at(*right, start).into())
        }
        other => other,
    }
}

/// The first and last instant at which clocks show `local`, or the one at which they jump past it.
fn instants(zone: Tz, local: NaiveDateTime) -> Option<(i64, i64)> {
    let (first, last) = match zone.from_local_datetime(&local) {
        MappedLocalTime::Single(only) => (only, only),
        MappedLocalTime::Ambiguous(first, last) => (first, last),
        MappedLocalTime::None => GapInfo::new(&local, &zone)?.end.map(|end| (end, end))?,
    };
    first.timestamp_nanos_opt().zip(last.timestamp_nanos_opt())
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Buckets {
    pub width: i64,
    /// Less than the width.
    pub offset: i64,
    pub zone: Option<Tz>,
}

impl Buckets {
    /// Where the bucket that holds `time` starts. In a zone, one that spans a change of clocks is longer or shorter.
    #[inline]
    pub fn start(self, time: i64) -> i64 {
        let local = self.zone.and_then(|zone| self.local_start(zone, time.checked_sub(self.offset)?));
        let fixed = || TimeBucket { width: self.width, origin: self.offset }.containing(time).min;
        local.map_or_else(fixed, |start| start.saturating_add(self.offset))
    }

    /// Whether each bucket passes `times`, which [`times_in`] gave, whole or not at all.
    pub fn align_with(self, times: &Expr) -> bool {
        let is_edge = |time: i64| self.start(time) == time;
        match *times {
            Expr::During(min, max) => {
                (min == i64::MIN || is_edge(min)) && max.checked_add(1).is_none_or(is_edge)
            }
            Expr::Binary(ref left, _, ref right) => self.align_with(left) && self.align_with(right),
            _ => false,
        }
    }

    fn local_start(self, zone: Tz, time: i64) -> Option<i64> {
        let shown = zone.timestamp_nanos(time).naive_local().and_utc().timestamp_nanos_opt()?;
        let edge = shown.checked_sub(shown.rem_euclid(self.width))?;
        let at = |edge: i64| instants(zone, DateTime::from_timestamp_nanos(edge).naive_utc());
        let (first, last) = at(edge)?;
        // No zone changes its clocks and changes them back within a day.
        let is_steady = time.abs_diff(first) < DAY.unsigned_abs() && time - first == shown - edge;
        // The clocks have gone back to the middle of a bucket that is over, so the one that was running goes on.
        if first == last
            && !is_steady
            && let Some((next, again)) = edge.checked_add(self.width).and_then(at)
            && next <= time
        {
            let unchanged = shown.checked_add(again - next)?;
            let latest = unchanged - unchanged.rem_euclid(self.width);
            return [latest, latest - self.width]
                .into_iter()
                .filter_map(at)
                .map(|it| it.0)
                .find(|&it| it <= time);
        }
        Some(if last - first >= self.width && last <= time { last } else { first })
    }

    /// Some times around `time` that are all in its bucket. In a zone, a quarter of an hour at most.
    pub fn stretch_from(self, time: i64) -> TimeRange {
        self.grain(|_| if time < YEAR_2012 { SECOND } else { QUARTER_HOUR }).containing(time)
    }

    /// Buckets of a fixed width, of which none spans two of these. `steady` gives what the zone's offsets and clock
    /// changes are multiples of.
    fn grain(self, steady: impl FnOnce(Tz) -> i64) -> TimeBucket {
        let steady = self.zone.map_or(0, steady);
        TimeBucket { width: common_divisor(self.width, steady), origin: self.offset }
    }

    /// The start of the bucket after the one that begins at `start`.
    pub fn next(self, start: i64) -> Option<i64> {
        let step = if self.zone.is_some() { self.width / 2 + self.width % 2 } else { self.width };
        let later = std::iter::successors(start.checked_add(step), |time| time.checked_add(step));
        later.map(|time| self.start(time)).find(|&next| next > start)
    }

    pub fn previous(self, start: i64) -> Option<i64> {
        start.checked_sub(1).map(|before| self.start(before))
    }

    /// Parts of `range`, each with buckets that owners can compute.
    pub fn grains(self, range: TimeRange) -> Vec<(TimeRange, TimeBucket)> {
        let eras =
            [TimeRange { min: i64::MIN, max: YEAR_2012 - 1 }, TimeRange { min: YEAR_2012, max: i64::MAX }];
        let parts =
            if self.zone.is_some() { eras.map(|era| era.intersect(range)).into() } else { vec![range] };
        parts
            .into_iter()
            .filter(|part| !part.is_empty())
            .map(|part| (part, self.grain(|zone| windlass_sql::zone_grain(&zone, part).unwrap_or(SECOND))))
            .collect()
    }
}

fn common_divisor(a: i64, b: i64) -> i64 {
    if b == 0 { a } else { common_divisor(b, a % b) }
}

#[test]
fn local_buckets_follow_each_other_across_every_kind_of_clock_change() {
    let minute = 60 * SECOND;
    for zone in [Tz::Europe__Oslo, Tz::Atlantic__Azores, Tz::Australia__Lord_Howe, Tz::America__Santiago] {
        for width in [20, 60, 120, 360, 1440, 10_080].map(|minutes| minutes * minute) {
            let buckets = Buckets { width, offset: 0, zone: Some(zone) };
            let mut current = buckets.start(1_735_689_600 * SECOND);
            for time in (0..365 * 144).map(|step| (1_735_689_600 + step * 600) * SECOND) {
                let start = buckets.start(time);
                assert!(start <= time, "{zone} {width} {time}");
                assert!(start == current || Some(start) == buckets.next(current), "{zone} {width} {time}");
                current = start;
            }
        }
    }
}
