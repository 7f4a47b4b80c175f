//! Working out what each column of a file is, and how the file spells dates and numbers.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use windlass_base::ColumnKind;

use super::number::{Decimal, boolean, is_missing};
use super::time::{DateOrder, Reader, Written};
use super::{Args, Header, Known};

/// How many cells are looked at, at least, before the kinds of columns are decided.
const SAMPLE_CELLS: usize = 100_000;

/// What a file's rows mean.
pub struct Reading<'a> {
    pub header: &'a Header,
    pub time: Vec<usize>,
    /// `None` for the times, and for a column without a name.
    pub kinds: Vec<Option<ColumnKind>>,
    pub order: DateOrder,
    pub decimal: Decimal,
    pub descending: bool,
    /// The columns that were taken for text by what they hold.
    pub guessed_text: Vec<&'a str>,
}

impl Reading<'_> {
    #[inline]
    pub fn cell<'c>(&self, cell: &'c str) -> &'c str {
        if self.header.is_padded { super::csv::unpadded(cell) } else { cell }
    }

    pub fn time_text<'c>(&self, cells: &'c StringRecord) -> Cow<'c, str> {
        let part = |&index: &usize| self.cell(cells.get(index).unwrap_or_default());
        match &self.time[..] {
            [only] => part(only).into(),
            several => several.iter().map(part).collect::<Vec<_>>().join(" ").into(),
        }
    }
}

/// What the cells so far say of a question with two answers.
#[derive(Default)]
struct Evidence {
    /// How many can only be read the first way, and only the second.
    only: [u64; 2],
    /// The line and text of one that reads differently each way.
    doubtful: Option<(u64, String)>,
}

impl Evidence {
    fn add<T: PartialEq>(&mut self, line: u64, text: &str, readings: [Option<T>; 2]) {
        match readings {
            [Some(_), None] => self.only[0] += 1,
            [None, Some(_)] => self.only[1] += 1,
            [first, second] if first != second && self.doubtful.is_none() => {
                self.doubtful = Some((line, text.into()))
            }
            _ => {}
        }
    }

    /// Whether the second way is right. Gives the doubtful cell if the rest do not agree on what it means.
    fn verdict(&self) -> Result<bool, &(u64, String)> {
        match (self.only.map(|count| count > 0), &self.doubtful) {
            ([first, second], Some(doubtful)) if first == second => Err(doubtful),
            _ => Ok(self.only[1] > self.only[0]),
        }
    }
}

/// What a column of unknown kind has held.
#[derive(Clone, Default)]
struct Tally {
    /// With a decimal point, and with a decimal comma.
    numbers: [u64; 2],
    booleans: u64,
    all: u64,
}

pub struct Survey<'a> {
    args: &'a Args,
    reading: Reading<'a>,
    /// `None` where the kind is known.
    tallies: Vec<Option<Tally>>,
    /// With the day first, and with the month first.
    times: [Reader; 2],
    dates: Evidence,
    decimals: Evidence,
    /// The last time each way, and how often it has risen less how often it has fallen.
    trend: [(Option<Written>, i64); 2],
    cells: usize,
    scratch: [Vec<u8>; 2],
}

impl<'a> Survey<'a> {
    pub fn new(args: &'a Args, known: &Known, header: &'a Header) -> Result<Self> {
        let (options, names) = (&args.table, &header.names);
        let missing = |name: &str, flag| {
            format!("{flag} names {name:?}, and the columns are: {:.500}", names.join(", "))
        };
        let time =
            Header::time_columns(names, &options.time).with_context(|| missing(&options.time, "--time"))?;
        let mut kinds: Vec<_> =
            names.iter().zip(&header.kinds).map(|(name, kind)| known.get(name).copied().or(*kind)).collect();
        let flags = [
            ("--floats", &args.floats, ColumnKind::Float),
            ("--integers", &options.integers, ColumnKind::Integer),
            ("--strings", &options.strings, ColumnKind::String),
            ("--tags", &options.tags, ColumnKind::Tag),
        ];
        for (flag, listed, kind) in flags {
            for name in listed.iter().filter(|name| *name != "*") {
                kinds[Header::position(names, name).with_context(|| missing(name, flag))?] = Some(kind);
            }
        }
        let (mut tallies, mut seen) = (vec![None; names.len()], BTreeSet::new());
        for (index, name) in names.iter().enumerate() {
            if time.contains(&index) || name.is_empty() {
                kinds[index] = None;
                continue;
            }
            ensure!(seen.insert(name), "two columns are called {name:?}: rename one");
            ensure!(
                name != "time",
                "the column \"time\" can only hold the times: name it in --time, or rename it"
            );
            tallies[index] = kinds[index].is_none().then(Tally::default);
        }
        let (order, decimal) = (DateOrder::Dmy, Decimal::Point);
        Ok(Self {
            args,
            reading: Reading {
                header,
                time,
                kinds,
                order,
                decimal,
                descending: false,
                guessed_text: Vec::new(),
            },
            tallies,
            times: [DateOrder::Dmy, DateOrder::Mdy].map(|order| Reader::new(order, args.precision())),
            dates: Evidence::default(),
            decimals: Evidence::default(),
            trend: Default::default(),
            cells: 0,
            scratch: Default::default(),
        })
    }

    /// Breaks once more rows could change nothing.
    pub fn add(&mut self, line: u64, cells: &StringRecord) -> ControlFlow<()> {
        let text = self.reading.time_text(cells);
        let times = self.times.each_mut().map(|reader| reader.read(&text));
        if times == [None, None] {
            return ControlFlow::Continue(());
        }
        self.dates.add(line, &text, times);
        for ((last, trend), time) in self.trend.iter_mut().zip(times) {
            *trend += last.zip(time).map_or(0, |(last, time)| time.cmp(&last) as i64);
            *last = time;
        }
        let (is_sampling, needs_decimals) = (
            self.cells < SAMPLE_CELLS,
            self.decimal().is_err()
                || self.decimals.only == [0, 0] && self.reading.header.usual_decimal.is_none(),
        );
        for ((cell, tally), kind) in cells.iter().zip(&mut self.tallies).zip(&self.reading.kinds) {
            let is_number =
                matches!(kind, Some(ColumnKind::Float | ColumnKind::Integer | ColumnKind::Unsigned));
            let is_wanted = tally.as_ref().map_or(is_number, |tally| tally.all == 0)
                || (tally.is_some() && (is_sampling || needs_decimals));
            let cell = self.reading.cell(cell);
            if !is_wanted
                || is_number && !is_sampling && !needs_decimals
                || cell.is_empty()
                || is_missing(cell)
            {
                continue;
            }
            let [point, comma] = &mut self.scratch;
            let numbers = [Decimal::Point.read(cell, point), Decimal::Comma.read(cell, comma)];
            // An address such as 10.200.100.100 is no sign of decimal commas.
            if cell.bytes().filter(|&byte| byte == b'.').count() < 2 || cell.contains(',') {
                self.decimals.add(line, cell, numbers);
            }
            if let Some(tally) = tally {
                tally
                    .numbers
                    .iter_mut()
                    .zip(numbers)
                    .for_each(|(count, number)| *count += u64::from(number.is_some()));
                tally.booleans += u64::from(boolean(cell).is_some());
                tally.all += 1;
            }
        }
        self.cells += cells.len();
        let has_empty_column = self.tallies.iter().flatten().any(|tally| tally.all == 0);
        if is_sampling || needs_decimals || has_empty_column || self.order().is_err() {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    }

    fn order(&self) -> Result<DateOrder, &(u64, String)> {
        match (self.args.table.date_order, self.dates.verdict()) {
            (Some(given), _) => Ok(given),
            // Wherever dates are written with dots, the day comes first.
            (None, Err((_, text)))
                if self.dates.only == [0, 0] && text.get(..3).is_some_and(|day| day.contains('.')) =>
            {
                Ok(DateOrder::Dmy)
            }
            (None, verdict) => {
                verdict.map(|is_second| if is_second { DateOrder::Mdy } else { DateOrder::Dmy })
            }
        }
    }

    fn decimal(&self) -> Result<Decimal, &(u64, String)> {
        match (self.args.table.decimal, self.decimals.verdict(), self.reading.header.usual_decimal) {
            (Some(given), ..) => Ok(given),
            (None, Err((_, text)), Some(usual))
                if self.decimals.only[0] >= self.decimals.only[1]
                    && text.as_bytes().contains(&usual.mark()) =>
            {
                Ok(usual)
            }
            (None, verdict, _) => {
                verdict.map(|is_second| if is_second { Decimal::Comma } else { Decimal::Point })
            }
        }
    }

    pub fn finish(self) -> Result<Reading<'a>> {
        let order = self.order().or_else(|(line, text)| {
            bail!("line {line}: the day and the month of {text} are ambiguous, and other rows do not settle it: pass --date-order dmy or mdy")
        })?;
        let decimal = self.decimal().or_else(|(line, text)| {
            bail!("line {line}: {text} may have thousands or a fraction, and other rows do not settle it: pass --decimal point or comma")
        })?;
        let mut reading =
            Reading { order, decimal, descending: self.trend[order as usize].1 < 0, ..self.reading };
        for (index, Tally { numbers, booleans, all }) in
            self.tallies.into_iter().enumerate().filter_map(|(index, tally)| Some((index, tally?)))
        {
            // A few cells such as "Bad" make bad rows, and do not turn a column of readings into text.
            reading.kinds[index] = Some(match () {
                () if 2 * numbers[decimal as usize] >= all => ColumnKind::Float,
                () if 2 * booleans > all => ColumnKind::Boolean,
                () => {
                    reading.guessed_text.push(&reading.header.names[index]);
                    ColumnKind::String
                }
            });
        }
        Ok(reading)
    }
}
