//! From a file's rows to batches of the table's columns, with an account of whatever is not saved.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, TimestampNanosecondArray};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Field, Float64Type, Schema, SchemaRef, TimeUnit};
use windlass_assets::to_type;
use windlass_base::ColumnKind;
use windlass_frame::row_bytes;
use windlass_line::spell;
use windlass_sql::{data_type, in_pieces};

use super::columns::Reading;
use super::notes::Notes;
use super::number::is_missing;
use super::row::{Fate, Form, Row};
use super::time::{Reader, TICKS};
use super::value::{Builder, Value};
use super::{Repeats, value};
use crate::client::write::{Args, Batch, CHUNK_BYTES, Numbers, Step, Steps};

/// Batches start at this size and double, so that the cluster has work while a small file is still being read.
const FIRST_CHUNK_BYTES: usize = CHUNK_BYTES / 16;
const NANOSECONDS: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);

pub struct Converter<'a> {
    database: &'a str,
    table: &'a str,
    reading: Reading<'a>,
    steps: Steps<'a>,
    /// The time, the tags and then the fields.
    schema: SchemaRef,
    /// The position and kind of each of those but the time.
    columns: Vec<(usize, ColumnKind)>,
    tags: usize,
    unnamed: Vec<usize>,
    reader: Reader,
    /// Of the row that is being read.
    values: Vec<Option<Value>>,
    scratch: Vec<u8>,
    /// Of the next batch: its columns, and the line in the file of each row.
    times: Vec<i64>,
    builders: Vec<Builder>,
    numbers: Vec<u64>,
    bytes: usize,
    /// How many batches have gone.
    batches: u32,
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
        let (table, names) = (args.table.table.as_deref().unwrap_or_default(), &reading.header.names);
        spell::table(table, &mut Vec::new())?;
        let mut columns =
            Vec::from_iter(reading.kinds.iter().enumerate().filter_map(|(at, kind)| Some((at, (*kind)?))));
        columns
            .iter()
            .try_for_each(|it| spell::name(&names[it.0], &mut Vec::new()))
            .context("in the header")?;
        columns.sort_by_key(|it| it.1 != ColumnKind::Tag);
        let tags = columns.partition_point(|it| it.1 == ColumnKind::Tag);
        anyhow::ensure!(tags < columns.len(), "no column is left to be a field");
        let fields = columns.iter().map(|&(at, kind)| Field::new(&names[at], data_type(kind), true));
        Ok(Self {
            database: args.database()?,
            table,
            schema: Arc::new(Schema::new(Vec::from_iter(
                [Field::new("time", NANOSECONDS, true)].into_iter().chain(fields),
            ))),
            unnamed: (0..names.len())
                .filter(|at| names[*at].is_empty() && !reading.time.contains(at))
                .collect(),
            reader: Reader::new(reading.order, args.precision()),
            builders: columns.iter().map(|it| Builder::new(it.1)).collect(),
            reading,
            steps,
            columns,
            tags,
            values: Vec::new(),
            scratch: Vec::new(),
            times: Vec::new(),
            numbers: Vec::new(),
            bytes: 0,
            batches: 0,
            earlier,
            notes: Notes::default(),
        })
    }

    pub fn add(&mut self, row: &Row) -> Result<()> {
        let line = row.line;
        let outcome = match &row.fate {
            Fate::Data => self.read(row),
            Fate::Bad(reason) => Err(reason.to_string()),
            Fate::Comment => {
                self.notes.comments.add(line);
                return Ok(());
            }
        };
        match outcome {
            Ok(Some(time)) => self.append(row, time),
            Ok(None) => self.notes.valueless.add(line),
            Err(reason) => {
                let cells: Vec<_> = row.words().take(100).map(|cell| format!("{cell:.200}")).collect();
                (self.steps)(Step::Refuse { line, reason, text: format!("{:.200}", cells.join(" | ")) })?
            }
        }
        let doublings = self.batches.min((CHUNK_BYTES / FIRST_CHUNK_BYTES).ilog2());
        if self.bytes >= FIRST_CHUNK_BYTES << doublings { self.flush() } else { Ok(()) }
    }

    /// Fills `values`, and gives the row's time if it has a field.
    fn read(&mut self, row: &Row) -> Result<Option<i64>, String> {
        if row.is_blank() {
            return Ok(None);
        }
        let (reading, line) = (&mut self.reading, row.line);
        let written = row.time(&reading.time);
        let time = self.reader.read(&written).ok_or_else(|| match written.parse::<f64>() {
            Ok(count) if TICKS.contains(&(count as i64)) => format!(
                "{written} may be .NET's ticks: write those as dates, or pass --precision ns if it counts from 1970"
            ),
            Ok(_) => {
                format!("{written} is no likely time: if it counts from 1970, name its unit with --precision")
            }
            Err(_) if written.is_empty() => "its time is missing, or a part of it".into(),
            Err(_) => format!("{:?} is not a time, such as 2025-03-01 14:30:00", format!("{written:.60}")),
        })?;
        self.values.clear();
        for value in self.columns[..self.tags].iter().map(|it| row.cell(it.0).0) {
            if !value.is_empty() && !spell::is_spellable(value) {
                spell::name(value, &mut self.scratch).map_err(|error| error.to_string())?;
            }
            self.values.push((!value.is_empty()).then_some(Value::Text));
        }
        let time = reading.zone.instant(time, row)?;
        for &(index, kind) in &self.columns[self.tags..] {
            let (cell, form) = row.cell(index);
            let is_empty = form == Form::Null || kind != ColumnKind::String && cell.trim().is_empty();
            let value =
                (!is_empty).then(|| value::read(kind, (cell, form), reading.decimal, &mut self.scratch));
            self.values.push(match value.transpose() {
                Ok(value) => value,
                Err(_) if is_missing(cell.trim()) => {
                    self.notes.markers.add(line);
                    None
                }
                Err(problem) => {
                    let name = &reading.header.names[index];
                    return Err(format!("{:?} in the column {name} {problem}", format!("{cell:.60}")));
                }
            });
        }
        if self.unnamed.iter().any(|&index| !row.word(index).is_empty()) {
            self.notes.nameless.add(line);
        }
        Ok(self.values[self.tags..].iter().any(Option::is_some).then_some(time))
    }

    fn append(&mut self, row: &Row, time: i64) {
        let mut is_multiline = false;
        for ((builder, &value), &(index, _)) in self.builders.iter_mut().zip(&self.values).zip(&self.columns)
        {
            let text = if let Some(Value::Text) = value { row.cell(index).0 } else { "" };
            builder.append(value, text);
            (self.bytes, is_multiline) = (self.bytes + text.len(), is_multiline || text.contains('\n'));
        }
        if is_multiline {
            self.notes.multiline.add(row.line);
        }
        self.bytes += row_bytes(self.columns.len());
        self.times.push(time);
        self.numbers.push(row.line);
    }

    /// How many rows [`Self::add_columns`] is best given.
    pub fn batch_rows(&self) -> usize {
        CHUNK_BYTES.div_ceil(row_bytes(self.columns.len()))
    }

    /// Takes typed rows whole, of which the first is number `line`. False if any needs a word of its own: [`Self::add`] each then.
    pub fn add_columns(&mut self, rows: &RecordBatch, mut line: u64) -> Result<bool> {
        let times = to_type(rows.column(self.reading.time[0]), &NANOSECONDS, "")
            .ok()
            .filter(|it| it.null_count() == 0);
        let mut markers = Vec::new();
        let column = |&(index, kind): &(usize, ColumnKind)| {
            let values = match rows.column(index).data_type() {
                DataType::Dictionary(_, plain) => arrow::compute::cast(rows.column(index), plain).ok()?,
                _ => rows.column(index).clone(),
            };
            let values = to_type(&values, &data_type(kind), "").ok()?;
            match kind {
                ColumnKind::Float => without_nans(values, &mut markers),
                ColumnKind::String if values.as_string::<i32>().value_data().contains(&b'\n') => None,
                _ => Some(values),
            }
        };
        let Some(columns) =
            [times].into_iter().chain(self.columns.iter().map(column)).collect::<Option<Vec<_>>>()
        else {
            return Ok(false);
        };
        let fields = &columns[1 + self.tags..];
        let has_field = |row| fields.iter().any(|values| values.is_valid(row));
        if fields.iter().all(|values| values.null_count() > 0) && !(0..rows.num_rows()).all(has_field) {
            return Ok(false);
        }
        markers.sort_unstable();
        markers.into_iter().for_each(|row| self.notes.markers.add(line + row as u64));
        self.flush()?;
        for piece in in_pieces(RecordBatch::try_new(self.schema.clone(), columns)?, CHUNK_BYTES) {
            let first = line;
            line += piece.num_rows() as u64;
            self.send(piece, Numbers::From(first))?;
        }
        Ok(true)
    }

    fn flush(&mut self) -> Result<()> {
        if self.times.is_empty() {
            return Ok(());
        }
        let times: ArrayRef = Arc::new(TimestampNanosecondArray::from(std::mem::take(&mut self.times)));
        let columns = [times].into_iter().chain(self.builders.iter_mut().map(Builder::finish)).collect();
        let numbers = Numbers::Each(std::mem::take(&mut self.numbers));
        self.send(RecordBatch::try_new(self.schema.clone(), columns)?, numbers)
    }

    fn send(&mut self, rows: RecordBatch, numbers: Numbers) -> Result<()> {
        let apart = self.earlier.add(&rows, self.tags, |row| self.notes.repeats.add(numbers.of(row as u64)));
        (self.bytes, self.batches) = (0, self.batches + 1);
        let (database, table, tags) = (self.database.into(), self.table.into(), self.tags);
        (self.steps)(Step::WriteTable(Batch { database, table, rows, tags, numbers, apart }))
    }

    pub fn finish(mut self) -> Result<()> {
        self.flush()?;
        self.notes.tell(self.reading.header, &self.reading.guesses, self.steps)
    }
}

/// With NULL for each NaN, whose rows are added to `markers`. `None` if a value is infinite.
fn without_nans(values: ArrayRef, markers: &mut Vec<usize>) -> Option<ArrayRef> {
    let floats = values.as_primitive::<Float64Type>();
    if floats.values().iter().fold(true, |all, float| all & float.is_finite()) {
        return Some(values);
    }
    (!floats.iter().flatten().any(f64::is_infinite)).then_some(())?;
    markers.extend(floats.iter().enumerate().filter(|it| it.1.is_some_and(f64::is_nan)).map(|it| it.0));
    nullif(floats, &BooleanArray::from_unary(floats, f64::is_nan)).ok()
}
