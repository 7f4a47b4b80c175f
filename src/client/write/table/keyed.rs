//! CSV and Parquet files, as rows of a table without time.
//!
//! Such a file is a register, in which a missing or doubled row is a mistake. So all of it is checked first, and it is
//! refused whole for one bad row.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::{ArrayRef, StringBuilder};
use arrow::row::{RowConverter, SortField};
use chrono::DateTime;
use indicatif::ProgressBar;
use windlass_base::ColumnKind;
use windlass_catalog::{AssetColumn, AssetSchema, AssetType};
use windlass_statements::{create_table, to_column};

use super::doubts::Times;
use super::layout::{DELIMITERS, head, names};
use super::notation::{self, Tally};
use super::number::{Decimal, is_missing};
use super::records::Records;
use super::row::{Fate, Form, Row};
use super::time::{Reader, Written};
use super::{Args, Header, Sheet, Steps, Visitor, ahead, input};
use crate::client::write::{RowChunks, Step};

const ROWS_AT_ONCE: usize = 4096;

/// A CSV file whose first line is its header.
pub struct Csv<'a> {
    path: &'a Path,
    args: &'a Args,
    delimiter: u8,
    header: Header,
    header_line: u64,
}

impl<'a> Csv<'a> {
    pub fn open(path: &'a Path, args: &'a Args) -> Result<Self> {
        let mut firsts = Vec::new();
        for delimiter in DELIMITERS.into_iter().rev() {
            firsts.extend(head(path, args, delimiter)?.into_iter().next().map(|first| (delimiter, first)));
        }
        let (delimiter, first) =
            firsts.into_iter().max_by_key(|(_, first)| first.width()).context("the file is empty")?;
        check_shape(&first, first.width())?;
        let header = Header {
            kinds: vec![None; first.width()],
            names: names(&first),
            has_semicolons: delimiter == b';',
            preamble: 0,
        };
        Ok(Self { path, args, delimiter, header, header_line: first.line })
    }
}

impl Sheet for Csv<'_> {
    fn header(&self) -> &Header {
        &self.header
    }

    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()> {
        let mut records =
            Records::new(input::open(self.path, progress)?, self.args.table.encoding, self.delimiter);
        let mut row = Row::default();
        while records.next(&mut row, |row, _| row.width() == self.header.names.len())? {
            if row.line > self.header_line && !row.is_blank() && visit(&row).is_break() {
                break;
            }
        }
        Ok(())
    }
}

fn check_shape(row: &Row, width: usize) -> Result<()> {
    if let Fate::Bad(reason) = &row.fate {
        bail!("line {}: {reason}", row.line);
    }
    ensure!(
        row.width() == width,
        "line {}: the row has {} cells, and should have {width}",
        row.line,
        row.width()
    );
    Ok(())
}

/// Creates the table, with `--key`, unless it has a `known` schema.
pub fn read(
    args: &Args,
    known: Option<&AssetSchema>,
    sheet: &dyn Sheet,
    progress: &ProgressBar,
    steps: Steps,
) -> Result<()> {
    let mut reading = Reading::survey(args, known, sheet, progress)?;
    let (schema, mut lines_of_keys) = (reading.schema.clone(), HashMap::new());
    reading.batches(sheet, progress, |lines, texts| check(&schema, lines, texts, &mut lines_of_keys))?;
    let (database, table) = (args.database()?, args.table.table.as_deref().unwrap_or_default());
    if known.is_none() {
        steps(Step::CreateTable { database: database.into(), statement: create_table(table, &schema) })?;
    }
    let mut chunks = RowChunks::new(database, table, &schema);
    reading.batches(sheet, progress, |_, texts| {
        chunks.add(texts).into_iter().map(Step::Load).try_for_each(&mut *steps)
    })?;
    chunks.take().map(Step::Load).map_or(Ok(()), steps)
}

/// What the cells of a file mean.
struct Reading<'a> {
    args: &'a Args,
    /// With the file's columns, in its order.
    schema: AssetSchema,
    decimal: Decimal,
    /// For each column of times or dates.
    times: Vec<Option<Reader>>,
}

impl<'a> Reading<'a> {
    fn survey(
        args: &'a Args,
        known: Option<&AssetSchema>,
        sheet: &dyn Sheet,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let header = sheet.header();
        let (mut schema, kinds) = match known {
            Some(known) => as_known(args, known, &header.names)?,
            None => as_flagged(args, header)?,
        };
        let mut tallies: Vec<_> = kinds.iter().map(|&kind| Tally::new(kind)).collect();
        let is_time = |column: &AssetColumn| matches!(column.kind, AssetType::Timestamp | AssetType::Date);
        let mut times: Vec<_> =
            schema.columns.iter().map(|it| is_time(it).then(|| Times::new(args))).collect();
        let mut scratch = Default::default();
        ahead::rows(sheet, progress, |row| {
            for at in (0..kinds.len()).filter(|&at| row.cell(at).1 == Form::Text) {
                tallies[at].iter_mut().for_each(|tally| tally.add(row.line, row.word(at), &mut scratch));
                times[at].iter_mut().for_each(|times| _ = times.add(row.line, row.word(at)));
            }
            check_shape(row, kinds.len())
        })?;
        let shown = || notation::mark(&Vec::from_iter(tallies.iter().flatten()), header.has_semicolons);
        let decimal = args.table.decimal.map_or_else(shown, Ok)?;
        for ((column, kind), tally) in
            schema.columns.iter_mut().zip(kinds).zip(tallies).filter(|_| known.is_none())
        {
            column.kind = match kind.or_else(|| Some(tally.filter(|it| !it.has_zeros)?.kind(decimal))) {
                Some(ColumnKind::Float) => AssetType::Float,
                Some(ColumnKind::Integer) => AssetType::Integer,
                Some(ColumnKind::Boolean) => AssetType::Boolean,
                _ => column.kind,
            };
        }
        let reader = |times: Times| anyhow::Ok(Reader::new(times.finish()?.0, args.precision()));
        let times = times.into_iter().map(|it| it.map(reader).transpose()).collect::<Result<_>>()?;
        Ok(Self { args, schema, decimal, times })
    }

    /// Gives the lines of some rows, and their columns as text that the cluster reads.
    fn batches(
        &mut self,
        sheet: &dyn Sheet,
        progress: &ProgressBar,
        mut take: impl FnMut(&[u64], &[ArrayRef]) -> Result<()>,
    ) -> Result<()> {
        let (mut lines, mut columns) =
            (Vec::new(), Vec::from_iter(self.times.iter().map(|_| StringBuilder::new())));
        let mut flush = |lines: &mut Vec<u64>, columns: &mut [StringBuilder]| {
            take(
                &std::mem::take(lines),
                &Vec::from_iter(columns.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef)),
            )
        };
        ahead::rows(sheet, progress, |row| {
            for (at, column) in columns.iter_mut().enumerate() {
                self.append(at, row.cell(at), column).map_err(|problem| {
                    anyhow!(
                        "line {}: {:?} in the column {} {problem}",
                        row.line,
                        format!("{:.60}", row.word(at)),
                        self.schema.columns[at].name
                    )
                })?;
            }
            lines.push(row.line);
            if lines.len() == ROWS_AT_ONCE { flush(&mut lines, &mut columns) } else { Ok(()) }
        })?;
        flush(&mut lines, &mut columns)
    }

    fn append(
        &mut self,
        at: usize,
        (cell, form): (&str, Form),
        column: &mut StringBuilder,
    ) -> Result<(), &'static str> {
        let (kind, word) = (self.schema.columns[at].kind, cell.trim());
        match (kind, form, &mut self.times[at]) {
            (_, Form::Null, _) => column.append_null(),
            (AssetType::Text { .. }, ..) => column.append_value(cell),
            _ if word.is_empty() || is_missing(word) => column.append_null(),
            (.., Some(reader)) => {
                let time = match reader.read(word).ok_or("is not a time")? {
                    Written::Instant(nanos) => DateTime::from_timestamp_nanos(nanos).naive_utc(),
                    Written::Local(day) if kind == AssetType::Date => day,
                    Written::Local(time) => time
                        .and_local_timezone(self.args.table.zone)
                        .single()
                        .ok_or("is skipped or shown twice in --zone")?
                        .naive_utc(),
                };
                column.append_value(if kind == AssetType::Date && time == time.date().into() {
                    time.date().to_string()
                } else {
                    time.to_string()
                });
            }
            (AssetType::Boolean, ..) | (_, Form::Exact, _) => column.append_value(word),
            (_, Form::Float(float), _) => column.append_value(float.to_string()),
            _ => column.append_value(String::from_utf8_lossy(
                self.decimal
                    .read(word, &mut Vec::new())
                    .ok_or("is not a number (--strings keeps a new column as text)")?,
            )),
        }
        Ok(())
    }
}

/// For each column, how its cells are read, where that is not left to them.
type Kinds = Vec<Option<ColumnKind>>;

fn as_known(args: &Args, known: &AssetSchema, names: &[String]) -> Result<(AssetSchema, Kinds)> {
    let own: Vec<_> = known.columns.iter().map(|column| column.name.clone()).collect();
    let find = |name: &String| {
        Header::position(&own, name).with_context(|| format!("the table has no column {name:?}"))
    };
    let positions: Vec<_> = names.iter().map(find).collect::<Result<_>>()?;
    let named: Vec<_> = args.table.key.iter().map(find).collect::<Result<_>>()?;
    let is_same = named.len() == known.key.len() && known.key_positions().all(|at| named.contains(&at));
    ensure!(named.is_empty() || is_same, "the table has another primary key than --key names");
    let in_file = |at: usize| {
        let found = positions.iter().position(|&it| it == at);
        Ok(found
            .with_context(|| format!("the file lacks the column {:?} of the primary key", own[at]))?
            .try_into()?)
    };
    let columns: Vec<_> = positions.iter().map(|&at| known.columns[at].clone()).collect();
    let is_number = |kind| {
        matches!(
            kind,
            AssetType::Integer | AssetType::Unsigned | AssetType::Float | AssetType::Decimal { .. }
        )
    };
    let kinds = columns
        .iter()
        .map(|it| Some(if is_number(it.kind) { ColumnKind::Float } else { ColumnKind::String }))
        .collect();
    Ok((
        AssetSchema { id: 0, columns, key: known.key_positions().map(in_file).collect::<Result<_>>()? },
        kinds,
    ))
}

/// The key is text, as the tags are that it will be joined to.
fn as_flagged(args: &Args, header: &Header) -> Result<(AssetSchema, Kinds)> {
    let find = |name: &String| {
        Header::position(&header.names, name).with_context(|| format!("the file has no column {name:?}"))
    };
    let (mut kinds, options) = (header.kinds.clone(), &args.table);
    let flags = [
        (&options.key, ColumnKind::String),
        (&options.strings, ColumnKind::String),
        (&args.floats, ColumnKind::Float),
        (&options.integers, ColumnKind::Integer),
    ];
    for (names, kind) in flags {
        for name in names.iter().filter(|name| *name != "*") {
            kinds[find(name)?] = Some(kind);
        }
    }
    let key: Vec<u16> = options.key.iter().map(|name| Ok(find(name)?.try_into()?)).collect::<Result<_>>()?;
    let column = |(at, name): (usize, &String)| AssetColumn {
        name: name.clone(),
        kind: AssetType::Text { max_chars: None },
        is_required: key.iter().any(|&it| usize::from(it) == at),
    };
    let columns = header.names.iter().enumerate().map(column).collect();
    Ok((AssetSchema { id: 0, columns, key }, kinds))
}

/// Refuses what the cluster would, and a key that the file has had before.
fn check(
    schema: &AssetSchema,
    lines: &[u64],
    texts: &[ArrayRef],
    seen: &mut HashMap<Box<[u8]>, u64>,
) -> Result<()> {
    let mut key = Vec::new();
    for (at, (column, texts)) in schema.columns.iter().zip(texts).enumerate() {
        let first = |is_bad: &dyn Fn(usize) -> bool| {
            (0..lines.len()).find(|&row| is_bad(row)).map_or(0, |row| lines[row])
        };
        let values = to_column(texts, column).map_err(|error| {
            anyhow!("line {}: {error}", first(&|row| to_column(&texts.slice(row, 1), column).is_err()))
        })?;
        let is_complete = !column.is_required || texts.null_count() == 0;
        ensure!(
            is_complete,
            "line {}: the column {} needs a value",
            first(&|row| texts.is_null(row)),
            column.name
        );
        key.extend(schema.is_in_key(at).then_some(values));
    }
    let converter = RowConverter::new(key.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    for (key, &line) in converter.convert_columns(&key)?.iter().zip(lines) {
        if let Some(earlier) = seen.insert(key.data().into(), line) {
            bail!("line {line} has the same primary key as line {earlier}");
        }
    }
    Ok(())
}
