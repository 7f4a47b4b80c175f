//! Turning local times into instants, also in the hour that clocks repeat.

use std::collections::{BTreeSet, HashMap};

use chrono::{DateTime, MappedLocalTime, NaiveDate, NaiveDateTime, TimeDelta, TimeZone};
use chrono_tz::Tz;

use super::row::{Form, Row};
use super::time::Written;

/// The rows of one series in one hour that is repeated.
#[derive(Clone, Default)]
struct Hour {
    /// Any of their times, and whether they have others too.
    seen: Option<NaiveDateTime>,
    has_several_times: bool,
    /// How many they are, and how many the series has an hour earlier and an hour later.
    rows: u64,
    beside: [u64; 2],
    /// How many were loaded, the time of the last, and the fields that have a value so far.
    loaded: u64,
    last: Option<NaiveDateTime>,
    filled: BTreeSet<usize>,
    has_turned: bool,
}

impl Hour {
    /// Whether the first pass is over, if all the rows have one time and the next has a value in these fields.
    fn is_pass_over(&self, filled: &BTreeSet<usize>) -> bool {
        // A row without any value is no part of another, so it can stand for a pass where nothing else tells.
        let usual = self.beside[0].max(self.beside[1]).max(u64::from(self.filled.is_empty()));
        !self.filled.is_disjoint(filled) || self.loaded == usual && self.rows == 2 * usual
    }
}

/// Is shown every row with [`Self::survey`] before it is asked for the first [`Self::instant`].
#[derive(Clone)]
pub struct Zone {
    zone: Tz,
    tags: Vec<usize>,
    fields: Vec<usize>,
    /// The last time surveyed, and how often times have risen less how often they have fallen.
    trend: (Option<Written>, i64),
    hours: HashMap<(Vec<String>, NaiveDate), Hour>,
    /// The last time that was looked up.
    last: Option<(NaiveDateTime, MappedLocalTime<DateTime<Tz>>)>,
    /// The last day that was surveyed, and whether clocks change about then.
    day: Option<(NaiveDate, bool)>,
}

impl Zone {
    pub fn new(zone: Tz, tags: Vec<usize>, fields: Vec<usize>) -> Self {
        Self { zone, tags, fields, trend: (None, 0), hours: HashMap::new(), last: None, day: None }
    }

    pub fn survey(&mut self, time: Written, row: &Row) {
        self.trend.1 += self.trend.0.replace(time).map_or(0, |last| time.cmp(&last) as i64);
        let Written::Local(local) = time else { return };
        if !self.is_near_change(local.date()) {
            return;
        }
        if let MappedLocalTime::Ambiguous(..) = self.look_up(local) {
            let hour = self.hour(local, row);
            hour.has_several_times |= *hour.seen.get_or_insert(local) != local;
            hour.rows += 1;
        }
        for (side, hours) in [1, -1].into_iter().enumerate() {
            if let Some(near) = local.checked_add_signed(TimeDelta::hours(hours))
                && let MappedLocalTime::Ambiguous(..) = self.zone.from_local_datetime(&near)
            {
                self.hour(near, row).beside[side] += 1;
            }
        }
    }

    fn is_near_change(&mut self, day: NaiveDate) -> bool {
        let offset = |days| {
            let near = day.checked_add_signed(TimeDelta::days(days)).unwrap_or(day);
            self.zone.offset_from_utc_date(&near)
        };
        self.day.take_if(|last| last.0 != day);
        self.day.get_or_insert_with(|| (day, offset(-1) != offset(2))).1
    }

    /// In an hour that is repeated, a series' rows belong to the second pass from where their times step back. If they
    /// all have one time, as hourly rows do, that is where a field gets its second value, or halfway if they are twice
    /// as many as in the hours beside it.
    pub fn instant(&mut self, time: Written, row: &Row) -> Result<i64, String> {
        let local = match time {
            Written::Instant(nanos) => return Ok(nanos),
            Written::Local(local) => local,
        };
        let instant = match self.look_up(local) {
            MappedLocalTime::Single(only) => only,
            MappedLocalTime::None => return Err(format!("clocks in {} skipped this time", self.zone)),
            MappedLocalTime::Ambiguous(early, late) => {
                let is_descending = self.trend.1 < 0;
                let filled = self.fields.iter().copied().filter(|&at| row.cell(at).1 != Form::Null);
                let filled: BTreeSet<_> = filled.collect();
                let hour = self.hour(local, row);
                hour.has_turned |= match hour.last.replace(local) {
                    Some(last) if last != local => (local > last) == is_descending,
                    _ => !hour.has_several_times && hour.is_pass_over(&filled),
                };
                hour.filled.extend(filled);
                hour.loaded += 1;
                if hour.has_turned == is_descending { early } else { late }
            }
        };
        instant.timestamp_nanos_opt().ok_or_else(|| "the time is outside the years 1678 to 2261".into())
    }

    fn look_up(&mut self, local: NaiveDateTime) -> MappedLocalTime<DateTime<Tz>> {
        self.last.take_if(|last| last.0 != local);
        self.last.get_or_insert_with(|| (local, self.zone.from_local_datetime(&local))).1
    }

    fn hour(&mut self, local: NaiveDateTime, row: &Row) -> &mut Hour {
        let series = self.tags.iter().map(|&at| row.cell(at).0.to_owned()).collect();
        self.hours.entry((series, local.date())).or_default()
    }
}
