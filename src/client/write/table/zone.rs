//! Turning local times into instants, also in the hour that clocks repeat.

use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail};
use chrono::{DateTime, MappedLocalTime, NaiveDate, NaiveDateTime, TimeDelta, TimeZone};
use chrono_tz::Tz;

use super::row::{Form, Row};
use super::time::Written;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Pass {
    /// Before the clocks go back
    First,
    /// After they have gone back
    Second,
    /// Each time comes twice, in the order of the passes
    Both,
}

/// The times of some rows in one hour that is repeated.
#[derive(Clone, Default)]
struct Steps {
    last: Option<NaiveDateTime>,
    /// How often they have risen, and how often they have fallen.
    counts: [u64; 2],
}

impl Steps {
    /// Whether `local` differs from the time before it.
    fn add(&mut self, local: NaiveDateTime) -> bool {
        let step = self.last.replace(local).map_or(Ordering::Equal, |last| local.cmp(&last));
        self.counts[usize::from(step.is_lt())] += u64::from(step.is_ne());
        step.is_ne()
    }

    fn back(&self, is_descending: bool) -> u64 {
        self.counts[usize::from(!is_descending)]
    }
}

/// How the rows of one series in such an hour are divided.
#[derive(Clone, Copy, Default, PartialEq)]
enum Division {
    /// Where their times step back.
    #[default]
    AtStep,
    /// Where those of the whole file do.
    AtStepOfFile,
    /// After so many rows, or sooner where a field gets its second value. They all have one time.
    After(u64),
    As(Pass),
}

/// The rows of one series in one such hour.
#[derive(Clone, Default)]
struct Hour {
    /// The line and the time of the first.
    first: Option<(u64, NaiveDateTime)>,
    begins_without_value: bool,
    /// How many they are, and how many the series has an hour earlier and an hour later.
    rows: u64,
    beside: [u64; 2],
    steps: Steps,
    /// The fields that have a value at the last time, or under [`Pass::Both`] at any.
    filled: BTreeSet<(NaiveDateTime, usize)>,
    /// Whether a field has had two values at one time.
    has_pair: bool,
    division: Division,
}

impl Hour {
    /// Whether one of these fields has a value at that time already.
    fn fill(&mut self, local: NaiveDateTime, fields: &[usize]) -> bool {
        fields.iter().filter(|&&field| !self.filled.insert((local, field))).count() > 0
    }

    fn add(&mut self, local: NaiveDateTime, fields: &[usize]) {
        if self.steps.add(local) && self.division != Division::As(Pass::Both) {
            self.filled.clear();
        }
        self.rows += 1;
        self.has_pair |= self.fill(local, fields);
    }

    /// How they divide, if they show that by themselves.
    fn own_division(&self, is_descending: bool) -> Option<Division> {
        if self.steps.counts != [0, 0] {
            return (self.steps.back(is_descending) == 1).then_some(Division::AtStep);
        }
        // A row without any value is no part of another, so it can stand for a pass where nothing else tells.
        let usual = self.beside[0].max(self.beside[1]).max(self.begins_without_value.into());
        let is_doubled = self.rows == 2 * usual;
        (is_doubled || self.has_pair).then_some(Division::After(if is_doubled { usual } else { u64::MAX }))
    }
}

/// The rows of all series in one such hour.
#[derive(Clone, Default)]
struct HourOfFile {
    steps: Steps,
    /// How many runs of rows they are.
    runs: u64,
    /// Whether some series shows both passes.
    has_both: bool,
}

/// Is shown every row with [`Self::survey`], and then [settled](Self::settle), before it is asked for an [`Self::instant`].
#[derive(Clone)]
pub struct Zone {
    zone: Tz,
    tags: Vec<usize>,
    fields: Vec<usize>,
    /// The last time surveyed, and how often times have risen less how often they have fallen. A step within a repeated
    /// hour counts half, since it may be the clocks'.
    trend: (Option<Written>, i64),
    hours: HashMap<(Vec<String>, NaiveDate), Hour>,
    hours_of_file: HashMap<NaiveDate, HourOfFile>,
    /// The earliest and the latest of the times that are in no such hour.
    ends: Option<(NaiveDateTime, NaiveDateTime)>,
    /// The last time that was looked up.
    last: Option<(NaiveDateTime, MappedLocalTime<DateTime<Tz>>)>,
    /// The last day that was surveyed, and whether clocks change about then.
    day: Option<(NaiveDate, bool)>,
}

impl Zone {
    pub fn new(zone: Tz, tags: Vec<usize>, fields: Vec<usize>) -> Self {
        let (hours, hours_of_file) = Default::default();
        Self { zone, tags, fields, trend: (None, 0), hours, hours_of_file, ends: None, last: None, day: None }
    }

    pub fn survey(&mut self, time: Written, row: &Row) {
        let before = self.trend.0.replace(time);
        let step = before.map_or(0, |last| time.cmp(&last) as i64);
        self.trend.1 += 2 * step;
        let Written::Local(local) = time else { return };
        let is_near_change = self.is_near_change(local.date());
        if is_near_change && let MappedLocalTime::Ambiguous(..) = self.look_up(local) {
            let of_file = self.hours_of_file.entry(local.date()).or_default();
            match of_file.runs > 0 && of_file.steps.last.map(Written::Local) == before {
                true => self.trend.1 -= step,
                false => of_file.runs += 1,
            }
            of_file.steps.add(local);
            let (fields, hour) = (self.fields_of(row), self.hour(local, row));
            hour.begins_without_value |= hour.rows == 0 && fields.is_empty();
            hour.first.get_or_insert((row.line, local));
            hour.add(local, &fields);
        } else {
            self.ends = Some(self.ends.map_or((local, local), |(min, max)| (min.min(local), max.max(local))));
        }
        for (side, hours) in [1, -1].into_iter().enumerate().filter(|_| is_near_change) {
            if let Some(near) = local.checked_add_signed(TimeDelta::hours(hours))
                && let MappedLocalTime::Ambiguous(..) = self.zone.from_local_datetime(&near)
            {
                self.hour(near, row).beside[side] += 1;
            }
        }
    }

    /// Divides each series' rows in a repeated hour between its passes. Fails if neither they, nor `given`, nor the rest of
    /// the file show how.
    pub fn settle(mut self, given: Option<Pass>) -> Result<Self> {
        let is_descending = self.trend.1 < 0;
        self.hours.retain(|_, hour| hour.rows > 0);
        for ((_, day), hour) in &self.hours {
            self.hours_of_file.entry(*day).or_default().has_both |=
                hour.own_division(is_descending).is_some();
        }
        let mut doubts = Vec::new();
        for ((_, day), hour) in &mut self.hours {
            let (of_file, (line, local)) = (&self.hours_of_file[day], hour.first.expect("it has rows"));
            let is_one_pass = !hour.has_pair && hour.steps.back(is_descending) == 0;
            let by_the_rest = match self.ends.map(|(min, max)| (min < local, local < max)) {
                _ if of_file.has_both && of_file.runs == 1 && of_file.steps.back(is_descending) == 1 => {
                    Some(Division::AtStepOfFile)
                }
                None => None,
                // A file that ends in the hour has its first pass, and one that begins there its second.
                Some((true, false)) if !of_file.has_both => Some(Division::As(Pass::First)),
                Some((false, true)) if !of_file.has_both => Some(Division::As(Pass::Second)),
                Some(_) => Some(Division::AtStep),
            };
            // So few rows do not even show which way the file runs.
            let is_aimless = self.trend.1 == 0 && self.ends.is_none() && hour.steps.counts != [0, 0];
            let division =
                hour.own_division(is_descending).filter(|_| !is_aimless).or(given.map(Division::As));
            match division.or(by_the_rest.filter(|_| is_one_pass)) {
                Some(division) => *hour = Hour { division, ..Hour::default() },
                None => doubts.push((line, local)),
            }
        }
        if let Some((line, local)) = doubts.into_iter().min() {
            bail!(
                "line {line}: clocks in {} showed {local} twice, and the order of the rows does not tell which time is \
                 meant: pass --repeated-hour first or second, or both if each time comes twice",
                self.zone
            );
        }
        self.hours_of_file.clear();
        Ok(self)
    }

    fn is_near_change(&mut self, day: NaiveDate) -> bool {
        let offset = |days| {
            let near = day.checked_add_signed(TimeDelta::days(days)).unwrap_or(day);
            self.zone.offset_from_utc_date(&near)
        };
        self.day.take_if(|last| last.0 != day);
        self.day.get_or_insert_with(|| (day, offset(-1) != offset(2))).1
    }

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
                let of_file = &mut self.hours_of_file.entry(local.date()).or_default().steps;
                of_file.add(local);
                let has_file_turned = of_file.back(is_descending) > 0;
                let (fields, hour) = (self.fields_of(row), self.hour(local, row));
                hour.has_pair &= hour.division != Division::As(Pass::Both);
                hour.add(local, &fields);
                let has_turned = match hour.division {
                    Division::AtStep => hour.steps.back(is_descending) > 0,
                    Division::AtStepOfFile => has_file_turned,
                    Division::After(rows) => hour.has_pair || hour.rows > rows,
                    Division::As(Pass::Both) => hour.has_pair,
                    Division::As(pass) => (pass == Pass::First) == is_descending,
                };
                if has_turned == is_descending { early } else { late }
            }
        };
        instant.timestamp_nanos_opt().ok_or_else(|| "the time is outside the years 1678 to 2261".into())
    }

    fn look_up(&mut self, local: NaiveDateTime) -> MappedLocalTime<DateTime<Tz>> {
        self.last.take_if(|last| last.0 != local);
        self.last.get_or_insert_with(|| (local, self.zone.from_local_datetime(&local))).1
    }

    /// Those that have a value in `row`.
    fn fields_of(&self, row: &Row) -> Vec<usize> {
        self.fields.iter().copied().filter(|&at| row.cell(at).1 != Form::Null).collect()
    }

    fn hour(&mut self, local: NaiveDateTime, row: &Row) -> &mut Hour {
        let series = self.tags.iter().map(|&at| row.cell(at).0.to_owned()).collect();
        self.hours.entry((series, local.date())).or_default()
    }
}
