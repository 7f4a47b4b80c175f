//! Times as people and spreadsheets write them.

use std::ops::{Range, RangeInclusive};
use std::sync::LazyLock;

use chrono::format::{Item, Parsed, StrftimeItems, parse_and_remainder};
use chrono::{DateTime, Datelike, Days, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime};
use windlass_line::Precision;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// Day, month, year
    Dmy,
    /// Month, day, year
    Mdy,
    /// Year of two digits, month, day
    Ymd,
}

#[rustfmt::skip]
const DATES: [&str; 10] = [
    "%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d %B %Y", "%d-%B-%Y", "%d-%B-%y", "%B %d, %Y", "%B %d %Y", "%a, %d %B %Y", "%A, %B %d, %Y",
];
const DAY_FIRST: [&str; 6] = ["%d/%m/%Y", "%d.%m.%Y", "%d-%m-%Y", "%d/%m/%y", "%d.%m.%y", "%d-%m-%y"];
const MONTH_FIRST: [&str; 6] = ["%m/%d/%Y", "%m.%d.%Y", "%m-%d-%Y", "%m/%d/%y", "%m.%d.%y", "%m-%d-%y"];
const YEAR_FIRST: [&str; 3] = ["%y/%m/%d", "%y.%m.%d", "%y-%m-%d"];
const TIMES: [&str; 8] =
    ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f %p", "%I:%M %p", "%H:%M:%S,%3f", "%H.%M.%S", "%H.%M", "%H%M%S%.f"];
/// The offsets from UTC that zones have, in seconds.
const OFFSETS: RangeInclusive<i32> = -12 * 3600..=14 * 3600;
/// A count since 1970 whose unit is guessed must fall from 1990 to 2100. A spreadsheet's count of days does not.
const LIKELY: Range<i64> = 631_152_000_000_000_000..4_102_444_800_000_000_000;
/// .NET's ticks, which count 100 ns from the year 1, of the years until 2100. As nanoseconds they would fall in 1990.
pub const TICKS: Range<i64> = 621_355_968_000_000_000..662_380_416_000_000_000;

type Forms = Vec<Vec<Item<'static>>>;

fn forms(texts: &[&'static str]) -> Forms {
    texts.iter().map(|text| StrftimeItems::new(text).collect()).collect()
}

static TIME_FORMS: LazyLock<Forms> = LazyLock::new(|| forms(&TIMES));
static OFFSET_FORMS: LazyLock<Forms> = LazyLock::new(|| forms(&["%#z"]));

/// The readings of the start of `text`, each with what follows it.
fn readings<'a>(forms: &Forms, text: &'a str) -> impl Iterator<Item = (Parsed, &'a str)> {
    forms.iter().filter_map(move |form| {
        let mut parsed = Parsed::new();
        parse_and_remainder(&mut parsed, text, form.iter()).ok().map(|rest| (parsed, rest))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Written {
    /// In nanoseconds since 1970.
    Instant(i64),
    Local(NaiveDateTime),
}

impl Written {
    /// Since 1970, as if the zone were UTC.
    pub fn seconds(self) -> i64 {
        match self {
            Self::Instant(nanos) => nanos / 1_000_000_000,
            Self::Local(local) => local.and_utc().timestamp(),
        }
    }
}

/// Tells times from other text before the order of their dates is known.
pub struct AnyOrder([Reader; 3]);

impl AnyOrder {
    pub fn new(precision: Precision) -> Self {
        Self([DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd].map(|order| Reader::new(order, precision)))
    }

    pub fn reads(&mut self, text: &str) -> bool {
        // The order that read this one is tried first for the next.
        self.0
            .iter_mut()
            .position(|reader| reader.read(text).is_some())
            .map(|at| self.0.swap(0, at))
            .is_some()
    }
}

pub struct Reader {
    dates: Forms,
    precision: Precision,
    /// The last date, as it was written and as it was read.
    last: (String, NaiveDate),
    /// The same of the last offset from UTC, in seconds.
    last_offset: (String, i32),
    last_time: (String, Option<Written>),
}

impl Reader {
    pub fn new(order: DateOrder, precision: Precision) -> Self {
        let ordered: &[_] = match order {
            DateOrder::Dmy => &DAY_FIRST,
            DateOrder::Mdy => &MONTH_FIRST,
            DateOrder::Ymd => &YEAR_FIRST,
        };
        Self {
            dates: forms(&[&DATES[..], ordered].concat()),
            precision,
            last: (String::new(), NaiveDate::MIN),
            last_offset: Default::default(),
            last_time: Default::default(),
        }
    }

    pub fn read(&mut self, text: &str) -> Option<Written> {
        // Rows of many devices share a time.
        if text.is_empty() || text != self.last_time.0 {
            self.last_time.1 = self.parse(text);
            text.clone_into(&mut self.last_time.0);
        }
        self.last_time.1
    }

    /// The date and the time of day that `text` shows before its offset, if it has one.
    pub fn on_its_clock(&mut self, text: &str) -> Option<NaiveDateTime> {
        self.last_offset = Default::default();
        let Written::Instant(nanos) = self.parse(text)? else { return None };
        DateTime::from_timestamp_nanos(nanos)
            .naive_utc()
            .checked_add_offset(FixedOffset::east_opt(self.last_offset.1)?)
    }

    fn parse(&mut self, text: &str) -> Option<Written> {
        let may_be_date = self.precision == Precision::Auto;
        let compact = || compact_date(text).filter(|_| may_be_date || text.parse::<f64>().is_err());
        let Some((date, rest)) = self.date(text).or_else(compact) else {
            return self.count(text).map(Written::Instant);
        };
        let clock = rest.trim_start_matches([' ', 'T', ',', '_']);
        // A day's last reading is often dated 24:00.
        let late = clock.strip_prefix("24:00").map(|rest| rest.strip_prefix(":00").unwrap_or(rest));
        let date = date.checked_add_days(Days::new(late.is_some().into()))?;
        let mut finish = |(time, zone): (NaiveTime, &str)| {
            let local = date.and_time(time);
            if zone.is_empty() {
                return Some(Written::Local(local));
            }
            if zone != self.last_offset.0 {
                self.last_offset = (zone.into(), offset(zone)?);
            }
            nanos(local, self.last_offset.1).map(Written::Instant)
        };
        // After a date alone, `-05:00` may as well be a time of day.
        if late.is_some() || clock.is_empty() || clock.starts_with(['Z', 'U', 'G', '+']) {
            return finish((NaiveTime::MIN, late.unwrap_or(clock)));
        }
        usual_clock(clock).and_then(&mut finish).or_else(|| {
            readings(&TIME_FORMS, clock)
                .filter(|_| has_all_digits(clock))
                .find_map(|(parsed, zone)| finish((parsed.to_naive_time().ok()?, zone)))
        })
    }

    fn date<'a>(&mut self, text: &'a str) -> Option<(NaiveDate, &'a str)> {
        let ends_date = |rest: &str| !rest.starts_with(|next: char| next.is_ascii_digit());
        if !self.last.0.is_empty()
            && let Some(rest) = text.strip_prefix(&self.last.0).filter(|rest| ends_date(rest))
        {
            return Some((self.last.1, rest));
        }
        // No form of date starts with so many digits, and trying them all would cost a count ten times its reading.
        if text.bytes().take_while(u8::is_ascii_digit).count() > 8 {
            return None;
        }
        let mut dates = readings(&self.dates, text)
            .filter_map(|(parsed, rest)| Some((parsed.to_naive_date().ok()?, rest)));
        // A year of two digits must not pass for one of four.
        let has_full_year = text.bytes().take_while(u8::is_ascii_digit).count() == 4;
        let (date, rest) =
            dates.find(|(date, rest)| (has_full_year || date.year() >= 1000) && ends_date(rest))?;
        self.last = (text[..text.len() - rest.len()].into(), date);
        Some((date, rest))
    }

    /// A number of some unit since 1970, which may have a fraction.
    fn count(&self, text: &str) -> Option<i64> {
        let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
        let count: i64 = whole.parse().ok()?;
        let (unit, scale) = (self.precision.unit(count), 10i128.checked_pow(fraction.len() as u32)?);
        let part = if fraction.is_empty() {
            0
        } else {
            i128::from(fraction.parse::<u64>().ok()?) * i128::from(unit) / scale
        };
        let nanos = count.checked_mul(unit)?.checked_add(if whole.starts_with('-') {
            -part as i64
        } else {
            part as i64
        })?;
        (self.precision != Precision::Auto || LIKELY.contains(&nanos) && !TICKS.contains(&count))
            .then_some(nanos)
    }
}

/// Whether `time` was read from a year of two digits that spreadsheets put a century earlier.
pub fn has_doubtful_century(time: NaiveDateTime, text: &str) -> bool {
    let is_written = |year: i32| text.contains(&year.to_string());
    // 24:00 on the last day of a year is in the next.
    (2050..2069).contains(&time.year()) && !is_written(time.year()) && !is_written(time.year() - 1)
}

/// `14:30`, `14:30:00` or that with a fraction, and what follows. The general parser takes ten times as long.
fn usual_clock(text: &str) -> Option<(NaiveTime, &str)> {
    let pair = |at: usize| match *text.as_bytes().get(at..at + 2)? {
        [tens @ b'0'..=b'9', ones @ b'0'..=b'9'] => Some(u32::from((tens - b'0') * 10 + (ones - b'0'))),
        _ => None,
    };
    let has = |at: usize, mark: u8| text.as_bytes().get(at) == Some(&mark);
    let (hour, minute) = (pair(0).filter(|_| has(2, b':'))?, pair(3)?);
    let (second, mut end, mut nanos) = if has(5, b':') { (pair(6)?, 8, 0) } else { (0, 5, 0) };
    if end == 8 && has(end, b'.') {
        let places = text[9..].bytes().take_while(u8::is_ascii_digit).count();
        end += 1 + places;
        nanos = text[9..end].parse::<u32>().ok()?.checked_mul(10u32.pow(9u32.checked_sub(places as u32)?))?;
    }
    Some((NaiveTime::from_hms_nano_opt(hour, minute, second, nanos)?, &text[end..]))
}

/// Without colons, only the count of digits shows what is what: `13000` may be 01:30:00, and `14.5` half past two.
fn has_all_digits(clock: &str) -> bool {
    let mut parts = clock.split(|each: char| !each.is_ascii_digit()).map(str::len);
    match parts.next().unwrap_or(0) {
        hour @ (1 | 2) => clock[hour..].starts_with(':') || parts.next() == Some(2),
        digits => digits == 6,
    }
}

fn offset(zone: &str) -> Option<i32> {
    match zone.trim().trim_start_matches("UTC").trim_start_matches("GMT") {
        "" | "Z" => Some(0),
        offset => {
            let (parsed, _) = readings(&OFFSET_FORMS, offset).find(|(_, rest)| rest.is_empty())?;
            parsed.offset().filter(|seconds| OFFSETS.contains(seconds))
        }
    }
}

/// Since 1970, of a time that is `offset` seconds ahead of UTC.
fn nanos(local: NaiveDateTime, offset: i32) -> Option<i64> {
    local.checked_sub_offset(FixedOffset::east_opt(offset)?)?.and_utc().timestamp_nanos_opt()
}

/// `20250301`, which six more digits may follow.
fn compact_date(text: &str) -> Option<(NaiveDate, &str)> {
    matches!(text.bytes().take_while(u8::is_ascii_digit).count(), 8 | 14).then_some(())?;
    let date = NaiveDate::parse_from_str(&text[..8], "%Y%m%d").ok()?;
    (1900..2100).contains(&date.year()).then(|| (date, &text[8..]))
}
