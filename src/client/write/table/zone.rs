//! Turning local times into instants, also in the hour that clocks repeat.

use std::collections::{BTreeSet, HashMap};

use chrono::{DateTime, MappedLocalTime, NaiveDate, NaiveDateTime, TimeZone};
use chrono_tz::Tz;

use super::row::{Form, Row};
use super::time::Written;

/// The rows of one series in one hour that is repeated.
#[derive(Clone, Default)]
struct Hour {
    /// Any of their times, and whether they have others too.
    seen: Option<NaiveDateTime>,
    has_several_times: bool,
    /// The time of the last one that was loaded, and the fields that have a value so far.
    last: Option<NaiveDateTime>,
    filled: BTreeSet<usize>,
    has_turned: bool,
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
}

impl Zone {
    pub fn new(zone: Tz, tags: Vec<usize>, fields: Vec<usize>) -> Self {
        Self { zone, tags, fields, trend: (None, 0), hours: HashMap::new(), last: None }
    }

    pub fn survey(&mut self, time: Written, row: &Row) {
        self.trend.1 += self.trend.0.replace(time).map_or(0, |last| time.cmp(&last) as i64);
        if let Written::Local(local) = time
            && let MappedLocalTime::Ambiguous(..) = self.look_up(local)
        {
            let hour = self.hour(local, row);
            hour.has_several_times |= *hour.seen.get_or_insert(local) != local;
        }
    }

    /// In an hour that is repeated, a series' rows belong to the second pass from where their times step back. If they
    /// all have one time, as hourly rows do, that is where a field gets its second value.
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
                    _ => !hour.has_several_times && !hour.filled.is_disjoint(&filled),
                };
                hour.filled.extend(filled);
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
