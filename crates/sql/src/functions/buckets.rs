//! Dividing time into buckets, in UTC or by the clocks of a time zone.

use arrow::array::timezone::Tz;
use chrono::{DateTime, Datelike, MappedLocalTime, Months, NaiveDateTime, TimeDelta, TimeZone};
use datafusion::common::{Result, ScalarValue, plan_err};

const MINUTE: i64 = 60_000_000_000;
const DAY: i64 = 24 * 60 * MINUTE;
/// Clocks change by multiples of this.
const CLOCK_CHANGE_UNIT: i64 = 15 * MINUTE;
/// The longest stretch of local time that a zone has skipped is one day.
const MAX_SKIPPED_MINUTES: i64 = 24 * 60;

#[derive(Debug, Clone, Copy)]
enum Width {
    Nanos(i64),
    Months(i32),
}

/// A sequence of buckets, each named by the time at which it starts.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Buckets {
    width: Width,
    /// A time at which some bucket starts, as the clocks of `zone` show it.
    origin: i64,
    zone: Option<Tz>,
}

impl Buckets {
    pub fn new(interval: &ScalarValue, origin: i64, zone: Option<&str>) -> Result<Self> {
        let ScalarValue::IntervalMonthDayNano(Some(interval)) = interval else {
            return plan_err!("the width of a time bucket must be a constant interval");
        };
        let nanos =
            i64::from(interval.days).checked_mul(DAY).and_then(|n| n.checked_add(interval.nanoseconds));
        let width = match (interval.months, nanos) {
            (0, Some(nanos @ 1..)) => Width::Nanos(nanos),
            (months @ 1.., Some(0)) => Width::Months(months),
            (1.., _) => return plan_err!("the width of a time bucket cannot mix months with days or hours"),
            (_, None) => return plan_err!("the width of a time bucket must be under 292 years"),
            _ => return plan_err!("the width of a time bucket must be greater than zero"),
        };
        Ok(Self { width, origin, zone: zone.map(str::parse).transpose()? })
    }

    /// The width in nanoseconds, if all buckets have the same.
    pub fn fixed_width(&self) -> Option<i64> {
        match self.width {
            Width::Nanos(nanos) if self.zone.is_none() => Some(nanos),
            _ => None,
        }
    }

    /// The start of the bucket that holds `time`, or `None` if that is out of range.
    pub fn floor(&self, time: i64) -> Option<i64> {
        let Some(zone) = self.zone else { return self.floor_local(time) };
        let local = nanos(zone.timestamp_nanos(time).naive_local())?;
        let start = naive(self.floor_local(local)?);
        // A bucket whose start the clocks skipped begins when they land; one whose start they show twice
        // begins again the second time, unless it is of whole days, which are longer or shorter instead.
        let begins_again = matches!(self.width, Width::Nanos(width) if width < DAY);
        (0..=MAX_SKIPPED_MINUTES).find_map(|minutes| {
            match zone.from_local_datetime(&(start + TimeDelta::minutes(minutes))) {
                MappedLocalTime::None => None,
                MappedLocalTime::Single(only) => only.timestamp_nanos_opt().map(|only| only.min(time)),
                MappedLocalTime::Ambiguous(first, second) => second
                    .timestamp_nanos_opt()
                    .filter(|&second| begins_again && second <= time)
                    .or(first.timestamp_nanos_opt()),
            }
        })
    }

    /// The start of the bucket after the one that starts at `start`.
    pub fn next(&self, start: i64) -> Option<i64> {
        let step = match (self.width, self.zone) {
            (Width::Nanos(width), None) => return start.checked_add(width),
            (Width::Nanos(width), Some(_)) if width < DAY => width.min(CLOCK_CHANGE_UNIT),
            _ => DAY / 2,
        };
        let mut probe = start;
        loop {
            probe = probe.checked_add(step)?;
            let mut bucket = self.floor(probe)?;
            if bucket > start {
                // A clock change may have cut a bucket to less than the step.
                while let Some(earlier) = self.floor(bucket - 1).filter(|&earlier| earlier > start) {
                    bucket = earlier;
                }
                return Some(bucket);
            }
        }
    }

    fn floor_local(&self, time: i64) -> Option<i64> {
        match self.width {
            Width::Nanos(width) => {
                let into_bucket = (i128::from(time) - i128::from(self.origin)).rem_euclid(width.into());
                time.checked_sub(into_bucket as i64)
            }
            Width::Months(width) => {
                let (origin, at) = (naive(self.origin), naive(time));
                let apart = (at.year() - origin.year()) * 12 + at.month() as i32 - origin.month() as i32;
                let months = apart - apart.rem_euclid(width);
                let start = add_months(origin, months)?;
                nanos(if start <= at { start } else { add_months(origin, months.checked_sub(width)?)? })
            }
        }
    }
}

pub(crate) fn add_months(time: NaiveDateTime, months: i32) -> Option<NaiveDateTime> {
    let size = Months::new(months.unsigned_abs());
    if months < 0 { time.checked_sub_months(size) } else { time.checked_add_months(size) }
}

fn naive(nanos: i64) -> NaiveDateTime {
    DateTime::from_timestamp_nanos(nanos).naive_utc()
}

fn nanos(time: NaiveDateTime) -> Option<i64> {
    time.and_utc().timestamp_nanos_opt()
}
