//! Whether a column of times has one reading. All that could fit are followed through the whole file.

use anyhow::{Result, bail};
use chrono::{NaiveDate, NaiveTime, TimeDelta};
use windlass_line::Precision;

use super::Args;
use super::time::{DateOrder, Reader, Written};

/// The line and text of a cell.
pub type Example = Option<(u64, String)>;

/// Of some cells, those that also mean something else.
#[derive(Default)]
struct Share {
    all: u64,
    suspect: u64,
    example: Example,
}

impl Share {
    fn add(&mut self, is_suspect: bool, line: u64, text: &str) {
        self.all += 1;
        if is_suspect {
            self.suspect += 1;
            self.example.get_or_insert_with(|| (line, text.into()));
        }
    }

    fn above(&self, tenths: u64) -> Option<&(u64, String)> {
        self.example.as_ref().filter(|_| 10 * self.suspect > tenths * self.all)
    }
}

/// What one order makes of the dates that are three pairs of digits.
#[derive(Clone, Copy, Default)]
struct Spread {
    count: u64,
    ends: Option<(Written, Written)>,
}

impl Spread {
    fn add(&mut self, time: Option<Written>) {
        let Some(time) = time else { return };
        self.count += 1;
        self.ends = Some(self.ends.map_or((time, time), |(first, last)| (time.min(first), time.max(last))));
    }

    fn seconds(self) -> i64 {
        self.ends.map_or(i64::MAX, |(first, last)| (last.seconds() - first.seconds()).abs())
    }
}

pub struct Times<'a> {
    args: &'a Args,
    /// With the day first and with the month first, or in the order given.
    readers: Vec<Reader>,
    /// How many cells only the one can read, and only the other.
    only: [u64; 2],
    /// One that both read, differently.
    doubtful: Example,
    year_first: Reader,
    /// By [`DateOrder`].
    spreads: [Spread; 3],
    short_date: Example,
    /// Counts since 1970, and those whose digits also spell a date and an hour.
    counts: Share,
    /// Times of day such as `14.30`, and those such as `14.5` that can only be decimal numbers.
    dotted: Share,
    has_dotted_clock: bool,
    /// Steps between times such as `14:00-14:15`, and those in which the would-be offset moves along.
    periods: Share,
    last_period: Option<(NaiveTime, NaiveTime)>,
}

impl<'a> Times<'a> {
    pub fn new(args: &'a Args) -> Self {
        let orders = args.table.date_order.map_or(vec![DateOrder::Dmy, DateOrder::Mdy], |given| vec![given]);
        Self {
            args,
            readers: orders.into_iter().map(|order| Reader::new(order, args.precision())).collect(),
            only: [0; 2],
            doubtful: None,
            year_first: Reader::new(DateOrder::Ymd, args.precision()),
            spreads: Default::default(),
            short_date: None,
            counts: Share::default(),
            dotted: Share::default(),
            has_dotted_clock: false,
            periods: Share::default(),
            last_period: None,
        }
    }

    /// Gives the time as each of the two possible orders has it. Both are the same if the order was given.
    pub fn add(&mut self, line: u64, text: &str) -> [Option<Written>; 2] {
        let first = self.readers[0].read(text);
        let times = [first, self.readers.get_mut(1).map_or(first, |reader| reader.read(text))];
        match times {
            [Some(_), None] => self.only[0] += 1,
            [None, Some(_)] => self.only[1] += 1,
            [first, second] if first != second => {
                _ = self.doubtful.get_or_insert_with(|| (line, text.into()))
            }
            _ => {}
        }
        let is_read = times != [None, None];
        if is_short_date(text) {
            let year_first = self.year_first.read(text);
            self.spreads.iter_mut().zip([times[0], times[1], year_first]).for_each(|(it, time)| it.add(time));
            if year_first.is_some() && !times.contains(&year_first) {
                self.short_date.get_or_insert_with(|| (line, text.into()));
            }
        }
        if is_read
            && self.args.precision() == Precision::Auto
            && is_digits(text)
            && !matches!(text.len(), 8 | 14)
        {
            self.counts.add(spells_an_hour(text), line, text);
        }
        let Some((_, clock)) = text.rsplit_once([' ', 'T']) else { return times };
        if clock
            .split_once('.')
            .is_some_and(|(hours, rest)| hours.len() <= 2 && is_digits(hours) && is_digits(rest))
        {
            self.dotted.add(!is_read, line, text);
            self.has_dotted_clock |= is_read;
        }
        if let Some((start, end)) = period(text)
            && let Some((last_start, last_end)) = self.last_period.replace((start, end))
            && start != last_start
        {
            let drift = (end - last_end) - (start - last_start);
            self.periods.add(drift.is_zero() || drift.abs() == TimeDelta::days(1), line, text);
        }
        times
    }

    /// The order of dates, and which of the two that [`Self::add`] gives it is. Fails unless one reading is left.
    pub fn finish(self) -> Result<(DateOrder, usize)> {
        // Each share leaves room for a few damaged rows, which must not decide for the rest.
        if let Some((line, text)) = self.counts.above(9) {
            bail!(
                "line {line}: {text} may be a date and an hour, or count from 1970: write such times as \
                 2025-03-01 14:00, or name the unit with --precision"
            );
        }
        if let Some((line, text)) = self.dotted.above(1).filter(|_| self.has_dotted_clock) {
            bail!("line {line}: {text} shows that the times of day are decimal numbers: write them as 14:30");
        }
        if let Some((line, text)) = self.periods.above(5) {
            bail!(
                "line {line}: {text} is a period, and not a time with its offset: keep only its start or its end"
            );
        }
        if let Some(given) = self.args.table.date_order {
            return Ok((given, 0));
        }
        // Wherever dates are written with dots, the day comes first.
        let has_dots = |text: &str| self.only == [0, 0] && text.get(..3).is_some_and(|day| day.contains('.'));
        if let Some((line, text)) = &self.doubtful
            && (self.only[0] > 0) == (self.only[1] > 0)
            && !has_dots(text)
        {
            bail!(
                "line {line}: the day and the month of {text} are ambiguous, and other rows do not settle it: \
                 pass --date-order dmy or mdy"
            );
        }
        let order = if self.only[1] > self.only[0] { DateOrder::Mdy } else { DateOrder::Dmy };
        // Nearly any such date reads with the year first too. What shows the wrong order is that it makes years of days.
        // In a file of one day nothing does, and dashes are the usual mark of both orders.
        let (last, first) = (self.spreads[order as usize], self.spreads[DateOrder::Ymd as usize]);
        if let Some((line, text)) = &self.short_date
            && first.count >= last.count
            && (first.seconds() < last.seconds() || first.seconds() == last.seconds() && &text[2..3] == "-")
        {
            bail!("line {line}: the year of {text} may be first or last: pass --date-order ymd, dmy or mdy");
        }
        Ok((order, order as usize))
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether it starts as `25-03-01` does.
fn is_short_date(text: &str) -> bool {
    let mut parts = text.split(|each: char| !each.is_ascii_digit()).map(str::len);
    matches!(text.as_bytes().get(2), Some(b'-' | b'/' | b'.'))
        && matches!([parts.next(), parts.next(), parts.next()], [Some(2), Some(1 | 2), Some(1 | 2)])
}

/// Whether digits start as `2025030114` does, or are like `2503011430`.
fn spells_an_hour(digits: &str) -> bool {
    let pair = |at: usize| digits.get(at..at + 2).and_then(|pair| pair.parse().ok()).unwrap_or(u32::MAX);
    let is_hour = |at| NaiveDate::from_ymd_opt(2000, pair(at), pair(at + 2)).is_some() && pair(at + 4) <= 24;
    matches!(pair(0), 19 | 20) && is_hour(4) || digits.len() == 10 && is_hour(2) && pair(8) < 60
}

/// The two ends of the `14:00-14:15` that it ends with.
fn period(text: &str) -> Option<(NaiveTime, NaiveTime)> {
    let clock = |text: &str| {
        let (hour, minute) = text.split_once(':')?;
        NaiveTime::from_hms_opt(hour.parse::<u32>().ok()? % 24, minute.parse().ok()?, 0)
    };
    let (before, end) = text.rsplit_once('-')?;
    let end = clock(end.trim_start())?;
    Some((clock(before.trim_end().rsplit([' ', 'T']).next()?)?, end))
}
