//! From rows to line protocol, with an account of whatever is not saved.

use anyhow::{Context, Result};
use windlass_base::ColumnKind;
use windlass_line::spell;

use super::columns::Reading;
use super::notes::Notes;
use super::number::is_missing;
use super::row::{Fate, Form, Row};
use super::time::{Reader, TICKS};
use super::{Repeats, value};
use crate::client::write::lines::newlines;
use crate::client::write::{Args, CHUNK_BYTES, Chunk, Numbers, Step, Steps};

/// Chunks start at this size and double, so that the cluster has work while a small file is still being read.
const FIRST_CHUNK_BYTES: usize = CHUNK_BYTES / 16;

pub struct Converter<'a> {
    database: &'a str,
    reading: Reading<'a>,
    steps: Steps<'a>,
    table: Vec<u8>,
    /// The position and kind of each tag, and of each field, with its name and `=` as a line has them.
    tags: Vec<(usize, Vec<u8>)>,
    fields: Vec<(usize, ColumnKind, Vec<u8>)>,
    has_strings: bool,
    unnamed: Vec<usize>,
    times: Reader,
    text: Vec<u8>,
    /// The line in the file of each line of `text`.
    numbers: Vec<u64>,
    rows: u64,
    /// How many chunks have gone.
    chunks: u32,
    earlier: &'a mut Repeats,
    notes: Notes,
}

impl<'a> Converter<'a> {
    pub fn new(
        args: &'a Args,
        reading: Reading<'a>,
        earlier: &'a mut Repeats,
        steps: Steps<'a>,
    ) -> Result<Self> {
        let (mut table, mut tags, mut fields, mut unnamed) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        spell::table(args.table.table.as_deref().unwrap_or_default(), &mut table)?;
        for (index, (name, kind)) in reading.header.names.iter().zip(&reading.kinds).enumerate() {
            let Some(kind) = *kind else {
                unnamed.extend((name.is_empty() && !reading.time.contains(&index)).then_some(index));
                continue;
            };
            let mut spelt = Vec::new();
            spell::name(name, &mut spelt).context("in the header")?;
            spelt.push(b'=');
            if kind == ColumnKind::Tag {
                tags.push((index, spelt))
            } else {
                fields.push((index, kind, spelt))
            }
        }
        anyhow::ensure!(!fields.is_empty(), "no column is left to be a field");
        Ok(Self {
            database: args.database()?,
            times: Reader::new(reading.order, args.precision()),
            has_strings: fields.iter().any(|field| field.1 == ColumnKind::String),
            reading,
            steps,
            table,
            tags,
            fields,
            unnamed,
            text: Vec::new(),
            numbers: Vec::new(),
            rows: 0,
            chunks: 0,
            earlier,
            notes: Notes::default(),
        })
    }

    pub fn add(&mut self, row: &Row) -> Result<()> {
        let (start, line) = (self.text.len(), row.line);
        let outcome = match &row.fate {
            Fate::Data => self.append(row),
            Fate::Bad(reason) => Err(reason.to_string()),
            Fate::Comment => {
                self.notes.comments.add(line);
                return Ok(());
            }
        };
        if outcome == Ok(true) {
            let lines = if self.has_strings { newlines(&self.text[start..]) } else { 1 };
            self.numbers.extend(std::iter::repeat_n(line, lines as usize));
            self.rows += 1;
            if lines > 1 {
                self.notes.multiline.add(line);
            }
            return if self.text.len() >= self.chunk_bytes() { self.flush() } else { Ok(()) };
        }
        self.text.truncate(start);
        let Err(reason) = outcome else {
            self.notes.valueless.add(line);
            return Ok(());
        };
        let cells: Vec<_> = row.words().take(100).map(|cell| format!("{cell:.200}")).collect();
        (self.steps)(Step::Refuse { line, reason, text: format!("{:.200}", cells.join(" | ")) })
    }

    /// Says whether the row has any value.
    fn append(&mut self, row: &Row) -> Result<bool, String> {
        if row.is_blank() {
            return Ok(false);
        }
        let (reading, text, line) = (&mut self.reading, &mut self.text, row.line);
        let written = row.time(&reading.time);
        let time = self.times.read(&written).ok_or_else(|| match written.parse::<f64>() {
            Ok(count) if TICKS.contains(&(count as i64)) => format!(
                "{written} may be .NET's ticks: write those as dates, or pass --precision ns if it counts from 1970"
            ),
            Ok(_) => {
                format!("{written} is no likely time: if it counts from 1970, name its unit with --precision")
            }
            Err(_) if written.is_empty() => "its time is missing, or a part of it".into(),
            Err(_) => format!("{:?} is not a time, such as 2025-03-01 14:30:00", format!("{written:.60}")),
        })?;
        let start = text.len();
        text.extend_from_slice(&self.table);
        for (index, name) in &self.tags {
            let value = row.cell(*index).0;
            if !value.is_empty() {
                text.push(b',');
                text.extend_from_slice(name);
                spell::name(value, text).map_err(|error| error.to_string())?;
            }
        }
        let (series_end, time) = (text.len(), reading.zone.instant(time, row)?);
        for (index, kind, name) in &self.fields {
            let ((cell, form), before) = (row.cell(*index), text.len());
            if form == Form::Null || *kind != ColumnKind::String && cell.trim().is_empty() {
                continue;
            }
            text.push(if before == series_end { b' ' } else { b',' });
            text.extend_from_slice(name);
            match value::append(*kind, (cell, form), reading.decimal, text) {
                Ok(()) => {}
                Err(_) if is_missing(cell.trim()) => {
                    text.truncate(before);
                    self.notes.markers.add(line);
                }
                Err(problem) => {
                    return Err(format!(
                        "{:?} in the column {} {problem}",
                        format!("{cell:.60}"),
                        reading.header.names[*index]
                    ));
                }
            }
        }
        if self.unnamed.iter().any(|&index| !row.word(index).is_empty()) {
            self.notes.nameless.add(line);
        }
        if text.len() == series_end {
            return Ok(false);
        }
        self.earlier.add(&text[start..series_end], time, line);
        text.push(b' ');
        text.extend_from_slice(itoa::Buffer::new().format(time).as_bytes());
        text.push(b'\n');
        Ok(true)
    }

    fn chunk_bytes(&self) -> usize {
        FIRST_CHUNK_BYTES << self.chunks.min((CHUNK_BYTES / FIRST_CHUNK_BYTES).ilog2())
    }

    fn flush(&mut self) -> Result<()> {
        let (text, lines) = (std::mem::take(&mut self.text), std::mem::take(&mut self.rows));
        let (database, numbers) = (self.database.into(), Numbers::Each(std::mem::take(&mut self.numbers)));
        let may_overtake = self.earlier.end_chunk(|line| self.notes.repeats.add(line));
        self.chunks += 1;
        self.text.reserve(self.chunk_bytes() + self.chunk_bytes() / 8);
        (self.steps)(Step::Write(Chunk {
            database,
            precision: "ns".into(),
            text: text.into(),
            numbers,
            lines,
            may_overtake,
            is_influx1: false,
        }))
    }

    pub fn finish(mut self) -> Result<()> {
        if self.rows > 0 {
            self.flush()?;
        }
        self.notes.tell(self.reading.header, &self.reading.guesses, self.steps)
    }
}
