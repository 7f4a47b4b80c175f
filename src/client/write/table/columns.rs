//! Working out what each column of a file is, and how the file spells dates and numbers.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use arrow::datatypes::{DataType, FieldRef, Schema};
use chrono_tz::Tz;
use windlass_base::ColumnKind;
use windlass_frame::{kind_of, takes};

use super::doubts::Times;
use super::notation::{self, Tally};
use super::notes::Guesses;
use super::number::Decimal;
use super::row::{Fate, Form, Row};
use super::time::DateOrder;
use super::zone::Zone;
use super::{Args, Header, Known};

/// What a file's rows mean.
pub struct Reading<'a> {
    pub header: &'a Header,
    pub time: Vec<usize>,
    /// `None` for the times, and for a column without a name.
    pub kinds: Vec<Option<ColumnKind>>,
    pub order: DateOrder,
    pub decimal: Decimal,
    pub zone: Zone,
    pub guesses: Guesses<'a>,
}

/// Is shown every row of a file.
pub struct Survey<'a> {
    args: &'a Args,
    header: &'a Header,
    time: Vec<usize>,
    kinds: Vec<Option<ColumnKind>>,
    /// Of the columns that are or may be numbers.
    tallies: Vec<Option<Tally>>,
    times: Times<'a>,
    /// For each of the two readings of the times.
    zones: [Zone; 2],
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
            for name in listed.iter().filter(|name| kind != ColumnKind::Float || *name != "*") {
                kinds[Header::position(names, name).with_context(|| missing(name, flag))?] = Some(kind);
            }
        }
        let (mut tallies, mut seen) = (vec![None; names.len()], BTreeSet::new());
        let (mut tags, mut fields) = (Vec::new(), Vec::new());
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
            tallies[index] = Tally::new(kinds[index]);
            if kinds[index] == Some(ColumnKind::Tag) { tags.push(index) } else { fields.push(index) }
        }
        let zone = Zone::new(options.zone, tags, fields);
        let (times, zones) = (Times::new(args), [zone.clone(), zone]);
        Ok(Self { args, header, time, kinds, tallies, times, zones, scratch: Default::default() })
    }

    /// Whether a file of these types has one reading, whatever its rows are.
    pub fn is_settled_by(&self, schema: &Schema) -> bool {
        let is_plain = |(at, field): (usize, &FieldRef)| match (self.kinds[at], field.data_type()) {
            (None, DataType::Timestamp(_, zone)) => {
                self.time == [at] && (zone.is_some() || self.args.table.zone == Tz::UTC)
            }
            (kind, values) => kind.zip(kind_of(values)).is_some_and(|(kind, given)| takes(kind, given)),
        };
        schema.fields().iter().enumerate().all(is_plain)
    }

    /// A row that cannot be loaded shows nothing.
    pub fn add(&mut self, row: &Row) {
        if row.fate != Fate::Data {
            return;
        }
        let times = self.times.add(row.line, &row.time(&self.time));
        if times == [None, None] {
            return;
        }
        for (zone, time) in self.zones.iter_mut().zip(times) {
            time.inspect(|&time| zone.survey(time, row));
        }
        for (index, tally) in self.tallies.iter_mut().enumerate() {
            if let (Some(tally), (cell, Form::Text)) = (tally, row.cell(index)) {
                tally.add(row.line, cell.trim(), &mut self.scratch);
            }
        }
    }

    pub fn finish(self) -> Result<Reading<'a>> {
        let Self { args, header, time, mut kinds, tallies, times, zones, .. } = self;
        let (order, reading) = times.finish()?;
        let shown = || notation::mark(&Vec::from_iter(tallies.iter().flatten()), header.has_semicolons);
        let decimal = args.table.decimal.map_or_else(shown, Ok)?;
        let mut guesses = Guesses::default();
        for ((kind, tally), name) in kinds.iter_mut().zip(&tallies).zip(&header.names) {
            let (None, Some(tally)) = (*kind, tally) else { continue };
            match kind.insert(tally.kind(decimal)) {
                ColumnKind::String => guesses.text.push(name.as_str()),
                ColumnKind::Float if tally.has_zeros => guesses.zero_padded.push(name.as_str()),
                _ => {}
            }
        }
        let zone = zones[reading].clone().settle(args.table.repeated_hour)?;
        Ok(Reading { header, time, kinds, order, decimal, zone, guesses })
    }
}
