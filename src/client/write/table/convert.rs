//! From rows to line protocol, with an account of whatever is not saved.

use std::collections::HashMap;
use std::hash::BuildHasher;

use anyhow::{Context, Result};
use csv::StringRecord;
use foldhash::fast::RandomState;
use windlass_base::ColumnKind;
use windlass_line::spell;

use super::columns::Reading;
use super::number::{boolean, is_missing};
use super::time::{Reader, Zone};
use crate::client::write::lines::newlines;
use crate::client::write::{Args, CHUNK_BYTES, Chunk, Numbers, Step, Steps};

/// Chunks start at this size and double, so that the cluster has work while a small file is still being read.
const FIRST_CHUNK_BYTES: usize = CHUNK_BYTES / 16;
/// About how many rows are remembered, to notice one that overwrites another.
const REMEMBERED_ROWS: usize = 100_000;
/// An integer of more digits may not be exactly a float.
const EXACT_DIGITS: usize = 15;

/// How often something happened, and on which line first.
#[derive(Default)]
struct Occurrences(u64, u64);

impl Occurrences {
    fn add(&mut self, line: u64) {
        *self = Self(self.0 + 1, if self.0 == 0 { line } else { self.1 });
    }
}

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
    zone: Zone,
    text: Vec<u8>,
    /// The line in the file of each line of `text`.
    numbers: Vec<u64>,
    rows: u64,
    /// How many chunks have gone.
    chunks: u32,
    /// By the hash of a row's series and time, the last chunk that had it. All of the last two chunks are here.
    recent: HashMap<u64, u32, RandomState>,
    /// Those hashes for the rows of `text`, with their lines.
    hashes: Vec<(u64, u64)>,
    markers: Occurrences,
    valueless: Occurrences,
    comments: Occurrences,
    nameless: Occurrences,
    repeats: Occurrences,
}

impl<'a> Converter<'a> {
    pub fn new(args: &'a Args, reading: Reading<'a>, steps: Steps<'a>) -> Result<Self> {
        let (mut table, mut tags, mut fields, mut unnamed) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        spell::table(args.table.table.as_deref().unwrap_or_default(), &mut table)?;
        for (index, (name, kind)) in reading.header.names.iter().zip(&reading.kinds).enumerate() {
            let Some(kind) = *kind else {
                unnamed.extend(name.is_empty().then_some(index));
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
            zone: Zone::new(args.table.zone, reading.descending),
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
            recent: HashMap::default(),
            hashes: Vec::new(),
            markers: Occurrences::default(),
            valueless: Occurrences::default(),
            comments: Occurrences::default(),
            nameless: Occurrences::default(),
            repeats: Occurrences::default(),
        })
    }

    pub fn add(&mut self, line: u64, cells: &StringRecord, problem: Option<&str>) -> Result<()> {
        if cells.iter().all(|cell| cell.trim().is_empty()) {
            return Ok(());
        }
        let start = self.text.len();
        let reason = match problem.map_or_else(|| self.append(line, cells), |problem| Err(problem.into())) {
            Ok(true) => {
                let lines = if self.has_strings { newlines(&self.text[start..]) } else { 1 };
                self.numbers.extend(std::iter::repeat_n(line, lines as usize));
                self.rows += 1;
                return if self.text.len() >= self.chunk_bytes() { self.flush() } else { Ok(()) };
            }
            Ok(false) => None,
            Err(reason) => Some(reason),
        };
        self.text.truncate(start);
        let is_header = || {
            cells
                .iter()
                .map(|cell| self.reading.cell(cell).trim_start_matches('\u{feff}'))
                .eq(&self.reading.header.names)
        };
        let has_time = self.times.read(&self.reading.time_text(cells)).is_some();
        match reason {
            None => self.valueless.add(line),
            Some(_) if cells[0].starts_with('#') && !has_time && problem.is_none() || is_header() => {
                self.comments.add(line)
            }
            Some(reason) => {
                let text = format!(
                    "{:.200}",
                    cells
                        .iter()
                        .take(100)
                        .map(|cell| format!("{:.200}", cell.trim()))
                        .collect::<Vec<_>>()
                        .join(" | ")
                );
                return (self.steps)(Step::Refuse { line, reason, text });
            }
        }
        Ok(())
    }

    /// Says whether the row has any value.
    fn append(&mut self, line: u64, cells: &StringRecord) -> Result<bool, String> {
        let (reading, text, names) = (&self.reading, &mut self.text, &self.reading.header.names);
        // A cell too many or too few may have moved the others into the wrong columns.
        let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        if cells.len() < named || cells.iter().skip(names.len()).any(|extra| !extra.trim().is_empty()) {
            return Err(format!("the row has {} cells, and the header {named}", cells.len()));
        }
        let written = reading.time_text(cells);
        let time = self.times.read(&written).ok_or_else(|| match written.parse::<f64>() {
            Ok(_) => {
                format!("{written} is no likely time: if it counts from 1970, name its unit with --precision")
            }
            Err(_) => format!("{:?} is not a time, such as 2025-03-01 14:30:00", format!("{written:.60}")),
        })?;
        let start = text.len();
        text.extend_from_slice(&self.table);
        for (index, name) in &self.tags {
            let value = reading.cell(&cells[*index]);
            if !value.is_empty() {
                text.push(b',');
                text.extend_from_slice(name);
                spell::name(value, text).map_err(|error| error.to_string())?;
            }
        }
        let (series_end, time) = (text.len(), self.zone.instant(time, &text[start..])?);
        for (index, kind, name) in &self.fields {
            let (cell, before) = (reading.cell(&cells[*index]), text.len());
            if cell.is_empty() {
                continue;
            }
            text.push(if before == series_end { b' ' } else { b',' });
            text.extend_from_slice(name);
            match append_value(reading, *kind, cell, text) {
                Ok(()) => {}
                Err(_) if is_missing(cell) => {
                    text.truncate(before);
                    self.markers.add(line);
                }
                Err(problem) => {
                    return Err(format!(
                        "{:?} in the column {} {problem}",
                        format!("{cell:.60}"),
                        names[*index]
                    ));
                }
            }
        }
        if self.unnamed.iter().any(|&index| cells.get(index).is_some_and(|cell| !cell.trim().is_empty())) {
            self.nameless.add(line);
        }
        if text.len() == series_end {
            return Ok(false);
        }
        self.hashes.push((self.recent.hasher().hash_one((&text[start..series_end], time)), line));
        text.push(b' ');
        text.extend_from_slice(itoa::Buffer::new().format(time).as_bytes());
        text.push(b'\n');
        Ok(true)
    }

    /// Returns whether the chunk repeats no row of the one before. In a loop of their own, the cache misses overlap.
    fn note_repeats(&mut self) -> bool {
        let mut is_apart = true;
        self.recent.reserve(self.hashes.len());
        for (hash, line) in self.hashes.drain(..) {
            if let Some(chunk) = self.recent.insert(hash, self.chunks) {
                self.repeats.add(line);
                is_apart &= chunk + 1 != self.chunks;
            }
        }
        if self.recent.len() >= REMEMBERED_ROWS {
            self.recent.retain(|_, chunk| *chunk == self.chunks);
        }
        is_apart
    }

    fn chunk_bytes(&self) -> usize {
        FIRST_CHUNK_BYTES << self.chunks.min((CHUNK_BYTES / FIRST_CHUNK_BYTES).ilog2())
    }

    fn flush(&mut self) -> Result<()> {
        let (text, lines) = (std::mem::take(&mut self.text), std::mem::take(&mut self.rows));
        let (database, numbers) = (self.database.into(), Numbers::Each(std::mem::take(&mut self.numbers)));
        let may_overtake = self.note_repeats();
        self.chunks += 1;
        self.text.reserve(self.chunk_bytes() + self.chunk_bytes() / 8);
        (self.steps)(Step::Write(Chunk {
            database,
            precision: "ns".into(),
            text: text.into(),
            numbers,
            lines,
            may_overtake,
        }))
    }

    pub fn finish(mut self) -> Result<()> {
        if self.rows > 0 {
            self.flush()?;
        }
        let counted = [
            (
                Occurrences(self.reading.header.preamble as u64, 1),
                "lines above the header, which were passed over",
            ),
            (self.comments, "comments and repeated headers, which were passed over"),
            (self.markers, "cells such as NaN or N/A, which were taken as empty"),
            (self.valueless, "rows without any value, which were passed over"),
            (self.nameless, "rows with a value in a column without a name, which was not saved"),
            (
                self.repeats,
                "rows that overwrite an earlier one of the same time and tags (is --tags or --zone missing?)",
            ),
        ];
        let notes = counted.into_iter().filter(|(seen, _)| seen.0 > 0);
        let notes =
            notes.map(|(Occurrences(count, line), what)| format!("{what}: {count}, from line {line}"));
        let text = &self.reading.guessed_text;
        let guesses =
            (!text.is_empty()).then(|| format!("columns that were saved as text: {:.500}", text.join(", ")));
        notes.chain(guesses).try_for_each(|note| (self.steps)(Step::Note(note)))
    }
}

#[inline]
fn append_value(
    reading: &Reading,
    kind: ColumnKind,
    cell: &str,
    text: &mut Vec<u8>,
) -> Result<(), &'static str> {
    let start = text.len();
    match kind {
        ColumnKind::String | ColumnKind::Tag => spell::string(cell, text),
        ColumnKind::Boolean => {
            let flag = boolean(cell).or(["0", "1"].contains(&cell).then_some(cell == "1"));
            text.push(if flag.ok_or("is neither true nor false")? { b't' } else { b'f' });
        }
        ColumnKind::Float => {
            let whole = reading
                .decimal
                .append(cell, text)
                .ok_or("is not a number (--strings keeps a column as text)")?;
            if whole == text.len() && whole - start > EXACT_DIGITS {
                let integer =
                    str::from_utf8(&text[start..]).ok().and_then(|digits| digits.parse::<i128>().ok());
                if integer.is_some_and(|integer| integer as f64 as i128 != integer) {
                    return Err("would lose digits as a float: name the column in --integers or --strings");
                }
            }
        }
        ColumnKind::Integer | ColumnKind::Unsigned => {
            let whole = reading
                .decimal
                .append(cell, text)
                .filter(|&whole| text[whole..].iter().all(|byte| b".0".contains(byte)));
            text.truncate(whole.ok_or("is not a whole number")?);
            text.push(if kind == ColumnKind::Integer { b'i' } else { b'u' });
        }
    }
    Ok(())
}
