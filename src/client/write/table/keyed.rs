//! CSV and Parquet files, as rows of a table without time.
//!
//! Such a file is a register, in which a missing or doubled row is a mistake. So all of it is checked first, and it is
//! refused whole for one bad row.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::{ArrayRef, StringBuilder};
use chrono::DateTime;
use indicatif::ProgressBar;
use windlass_assets::first_oversized;
use windlass_base::ColumnKind;
use windlass_catalog::{AssetColumn, AssetSchema, AssetType};
use windlass_statements::{create_table, to_column};

use super::doubts::Times;
use super::layout::is_hashed;
use super::notation::{self, Tally};
use super::notes::{Guesses, Notes};
use super::number::{Decimal, is_missing};
use super::register::check_shape;
use super::row::{Fate, Form};
use super::time::{Reader, Written, has_doubtful_century};
use super::totals::Totals;
use super::value::Value;
use super::{Args, Header, Keys, Sheet, Steps, ahead, value};
use crate::client::write::{RowChunks, Step};

const ROWS_AT_ONCE: usize = 4096;

/// Creates the table, with `--key`, unless it has a `known` schema.
pub fn read(
    args: &Args,
    known: Option<&AssetSchema>,
    sheet: &dyn Sheet,
    progress: &ProgressBar,
    steps: Steps,
) -> Result<()> {
    let mut reading = Reading::survey(args, known, sheet, progress)?;
    let (database, table) = (args.database()?, args.table.table.as_deref().unwrap_or_default());
    let schema = reading.schema.clone();
    let whole = known.unwrap_or(&schema);
    let mut keys = Keys::new(database, table, &schema, whole);
    let mut totals = Totals::default();
    reading.batches(sheet, progress, |lines, texts| {
        totals.add(lines, texts);
        check(&schema, whole, lines, texts, &mut keys)
    })?;
    totals.check()?;
    if known.is_none() {
        steps(Step::CreateTable { database: database.into(), statement: create_table(table, &schema, &[]) })?;
    }
    let mut chunks = RowChunks::new(database, table, &schema);
    // The cluster refuses a file of one piece whole.
    let mut expected = keys.lacking.is_some().then_some(Step::Expect(keys));
    let notes = reading.batches(sheet, progress, |_, texts| {
        let full = chunks.add(texts);
        let first = expected.take_if(|_| !full.is_empty());
        first.into_iter().chain(full.into_iter().map(Step::Load)).try_for_each(&mut *steps)
    })?;
    chunks.take().map(Step::Load).map_or(Ok(()), &mut *steps)?;
    notes.tell(sheet.header(), &reading.guesses, steps)
}

/// What the cells of a file mean.
struct Reading<'a> {
    args: &'a Args,
    /// With the file's columns, in its order.
    schema: AssetSchema,
    decimal: Decimal,
    /// For each column of times or dates.
    times: Vec<Option<Reader>>,
    guesses: Guesses<'a>,
}

impl<'a> Reading<'a> {
    fn survey(
        args: &'a Args,
        known: Option<&AssetSchema>,
        sheet: &'a dyn Sheet,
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
            if row.fate == Fate::Comment {
                return Ok(());
            }
            for at in (0..kinds.len()).filter(|&at| row.cell(at).1 == Form::Text) {
                tallies[at].iter_mut().for_each(|tally| tally.add(row.line, row.word(at), &mut scratch));
                times[at].iter_mut().for_each(|times| _ = times.add(row.line, row.word(at)));
            }
            check_shape(row, kinds.len())
        })?;
        let shown = || notation::mark(&Vec::from_iter(tallies.iter().flatten()), header.has_semicolons);
        let decimal = args.table.decimal.map_or_else(shown, Ok)?;
        let (mut guesses, new) = (Guesses::default(), schema.columns.iter_mut().filter(|_| known.is_none()));
        for (((column, name), kind), tally) in new.zip(&header.names).zip(kinds).zip(tallies) {
            column.kind = match kind.or_else(|| Some(tally.filter(|it| !it.has_zeros)?.kind(decimal))) {
                Some(ColumnKind::Float) => AssetType::Float,
                Some(ColumnKind::Integer) => AssetType::Integer,
                Some(ColumnKind::Boolean) => AssetType::Boolean,
                _ => {
                    guesses.text.extend(kind.is_none().then_some(name.as_str()));
                    column.kind
                }
            };
        }
        let reader = |times: Times| anyhow::Ok(Reader::new(times.finish()?.0, args.precision()));
        let times = times.into_iter().map(|it| it.map(reader).transpose()).collect::<Result<_>>()?;
        Ok(Self { args, schema, decimal, times, guesses })
    }

    /// Gives the lines of some rows, and their columns as text that the cluster reads.
    fn batches(
        &mut self,
        sheet: &dyn Sheet,
        progress: &ProgressBar,
        mut take: impl FnMut(&[u64], &[ArrayRef]) -> Result<()>,
    ) -> Result<Notes> {
        // Parquet gives each column a kind, and has no lines to mistake.
        let (mut notes, is_text) = (Notes::default(), sheet.header().kinds.contains(&None));
        let (mut lines, mut columns) =
            (Vec::new(), Vec::from_iter(self.times.iter().map(|_| StringBuilder::new())));
        let mut flush = |lines: &mut Vec<u64>, columns: &mut [StringBuilder]| {
            take(
                &std::mem::take(lines),
                &Vec::from_iter(columns.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef)),
            )
        };
        ahead::rows(sheet, progress, |row| {
            if row.fate == Fate::Comment {
                notes.comments.add(row.line);
                return Ok(());
            }
            if is_text && is_hashed(row) && !row.starts_quoted {
                notes.hashed.add(row.line);
            }
            if is_text && row.has_line_break() {
                notes.multiline.add(row.line);
            }
            for (at, column) in columns.iter_mut().enumerate() {
                if !matches!(self.schema.columns[at].kind, AssetType::Text { .. }) && is_missing(row.word(at))
                {
                    notes.markers.add(row.line);
                    column.append_null();
                    continue;
                }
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
        flush(&mut lines, &mut columns).map(|()| notes)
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
            _ if word.is_empty() => column.append_null(),
            (.., Some(reader)) => {
                let time = match reader.read(word).ok_or("is not a time")? {
                    Written::Local(time) if has_doubtful_century(time, word) => {
                        return Err("may be in either of two centuries: write its year with four digits");
                    }
                    Written::Instant(_)
                        if kind == AssetType::Date
                            && let Some(shown) = reader.on_its_clock(word) =>
                    {
                        shown
                    }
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
            // Unlike a field, such a column holds infinity.
            (AssetType::Float, Form::Float(float), _) if float.is_infinite() => column.append_value(word),
            (AssetType::Float, ..) if ["inf", "-inf"].contains(&word) => column.append_value(word),
            _ if let Some(kind) = as_field(kind) => {
                column.append_value(match value::read(kind, (cell, form), self.decimal, &mut Vec::new())? {
                    Value::Float(float) => format!("{float:?}"),
                    Value::Integer(integer) => integer.to_string(),
                    Value::Unsigned(integer) => integer.to_string(),
                    Value::Boolean(_) | Value::Text => word.into(),
                });
            }
            (AssetType::Boolean, ..) | (_, Form::Exact, _) => column.append_value(word),
            (_, Form::Float(float), _) => column.append_value(float.to_string()),
            _ => column.append_value(String::from_utf8_lossy(
                self.decimal.read(word, &mut Vec::new()).ok_or("is not a number")?,
            )),
        }
        Ok(())
    }
}

/// The kind of field that holds the same numbers.
fn as_field(kind: AssetType) -> Option<ColumnKind> {
    match kind {
        AssetType::Float => Some(ColumnKind::Float),
        AssetType::Integer => Some(ColumnKind::Integer),
        AssetType::Unsigned => Some(ColumnKind::Unsigned),
        _ => None,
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
    let is_number = |kind| as_field(kind).is_some() || matches!(kind, AssetType::Decimal { .. });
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

/// Refuses what the cluster would, and a key that the file has had before. `whole` has all the table's columns.
fn check(
    schema: &AssetSchema,
    whole: &AssetSchema,
    lines: &[u64],
    texts: &[ArrayRef],
    keys: &mut Keys,
) -> Result<()> {
    let mut columns = Vec::new();
    for (column, texts) in schema.columns.iter().zip(texts) {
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
        columns.push(values);
    }
    let given =
        Vec::from_iter(whole.columns.iter().map(|it| Some(columns[schema.position(&it.name)?].clone())));
    if let Some((row, error)) = first_oversized(whole, lines.len(), &given) {
        bail!("line {}: {error}", lines[row]);
    }
    keys.add(lines, &Vec::from_iter(schema.key_positions().map(|at| columns[at].clone())))
}
