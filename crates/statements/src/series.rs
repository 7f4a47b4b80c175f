//! `INSERT` into a measurement. Its rows become lines, which take the path of any write.
//!
//! All of them are computed and checked before the first is sent, and their columns are created together. So bad input
//! saves nothing, and the query never reads its own rows back.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use chrono::DateTime;
use datafusion::sql::sqlparser::ast::Query;
use futures::TryStreamExt;
use windlass_assets::to_type;
use windlass_base::{ColumnKind, Env, HashSet, TableId};
use windlass_catalog::{AssetType, Change, Database, Hint, TableSchema};
use windlass_frame::kind_of;
use windlass_line::{Clock, Line, Precision, next_line};
use windlass_sql::numeric::shown;
use windlass_sql::{Answer, Collisions, Error, Lines, Result, Spool, data_type, fold_case, in_pieces};

use crate::edit::check_width;
use crate::insert::COMMAND;
use crate::target::{Holder, Target};
use crate::values::{cells, is_quoted, quote_numbers, read_apart, rows};
use crate::{Context, Effect, Host, Step, invalid};

pub(crate) const TIME: &str = "time";
pub(crate) const NO_FIELD: &str =
    "the rows need a field. New columns of text become tags: create a string field before the INSERT";
/// About the size of one write.
const WRITE_BYTES: usize = 2 << 20;
/// A line repeats the names of its columns, so it can be many times the size of its values.
const VALUE_BYTES_AT_ONCE: usize = 64 << 10;
/// Has the retention of a table that does not exist yet.
const NEW_TABLE: TableId = TableId(u32::MAX);

/// Lines that are ready to be written.
pub(crate) struct Points {
    table: TableId,
    writes: Spool,
    /// Of the lines in each of those.
    counts: Vec<u64>,
}

/// What the columns of a query become.
struct Layout {
    schema: SchemaRef,
    /// For each column of `schema`, its position in the query, and its kind unless it is the time.
    columns: Vec<(usize, Option<ColumnKind>)>,
}

impl Layout {
    fn new(
        answer: &Answer,
        names: Vec<String>,
        table: Option<&TableSchema>,
        held: &[Option<ColumnKind>],
    ) -> Result<Self> {
        let given = answer.schema.fields();
        let names = if names.is_empty() { given.iter().map(|it| it.name().clone()).collect() } else { names };
        check_width(given.len(), names.len())?;
        let (mut seen, mut fields, mut columns) = (HashSet::default(), Vec::new(), Vec::new());
        for (at, (name, source)) in names.iter().zip(given).enumerate() {
            let kind = match source.data_type() {
                _ if !seen.insert(name) => return invalid(format!("column '{name}' is named twice")),
                _ if name == TIME => None,
                _ if let Some(column) = table.and_then(|table| table.column(name)) => Some(column.kind),
                DataType::Null => continue,
                DataType::Utf8 if held[at] == Some(ColumnKind::String) => held[at],
                DataType::Decimal128(_, 0) if held[at] == Some(ColumnKind::Unsigned) => held[at],
                other if let Some(kind) = kind_of(other) => Some(kind),
                other => {
                    return invalid(format!("column '{name}' is {other}, which no field can be: cast it"));
                }
            };
            fields.push(Field::new(name, type_of(kind), true));
            columns.push((at, kind));
        }
        Ok(Self { schema: Arc::new(Schema::new(fields)), columns })
    }

    fn lines(&self, table: &str) -> Result<Lines> {
        let of_kind = |kind| Vec::from_iter((0..self.columns.len()).filter(|&at| self.columns[at].1 == kind));
        match (&of_kind(None)[..], of_kind(Some(ColumnKind::Tag))) {
            (&[time], tags) if tags.len() + 1 < self.columns.len() => {
                Lines::of_table(table, self.schema.fields(), time, tags)
            }
            ([], _) => invalid(format!(
                "'{table}' is not a table without time, so its rows need a column called {TIME}"
            )),
            _ => invalid(NO_FIELD),
        }
    }

    fn fit(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let columns = self.columns.iter().zip(self.schema.fields());
        let columns = columns
            .map(|(&(at, _), field)| to_type(&shown(rows.column(at)), field.data_type(), field.name()));
        Ok(RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_, _>>()?)?)
    }

    fn missing_in(&self, table: Option<&TableSchema>) -> Vec<(String, ColumnKind)> {
        let all = self
            .schema
            .fields()
            .iter()
            .zip(&self.columns)
            .filter_map(|(field, (_, kind))| Some((field.name().clone(), (*kind)?)));
        all.filter(|(name, _)| table.is_none_or(|table| table.column(name).is_none())).collect()
    }
}

/// That of the time, for no `kind`.
fn type_of(kind: Option<ColumnKind>) -> DataType {
    kind.map_or(windlass_assets::data_type(AssetType::Timestamp), data_type)
}

/// As the write will read them.
fn times_of(lines: &[u8]) -> Result<Vec<i64>> {
    let (mut times, mut end, clock) = (Vec::new(), 0, Clock { precision: Precision::Nanoseconds, now: 0 });
    while let Some(start) = next_line(lines, end) {
        let line = Line::parse(lines, start, clock)
            .map_err(|why| Error::Invalid(format!("a row cannot be saved: {why}")))?;
        times.push(line.time);
        end = line.end;
    }
    Ok(times)
}

/// The earliest time that a table takes.
async fn kept_from(host: &dyn Host, database: &Database, table: TableId) -> Result<i64> {
    let now = if database.shown_retention_of(table).is_some() { host.present_time().await? } else { 0 };
    Ok(database.shown_from(table, now))
}

impl Context {
    /// The changes that give a measurement these columns, unless its name has changed its meaning.
    pub(crate) fn ensure(&self, target: &Target, columns: Vec<(String, ColumnKind)>) -> Vec<Change> {
        let (sequence, database) = (self.pass.view().catalog().sequence(), target.database.name.to_string());
        let create = Change::EnsureTable { database, table: target.name.clone(), columns };
        vec![Hint::ResolvedAt { sequence }.on(target.database.id), create]
    }

    pub(crate) async fn insert_series(
        &self,
        target: Target,
        names: Vec<String>,
        mut query: Box<Query>,
    ) -> Step {
        let table = if let Some(Holder::Measurement(table)) = &target.holder { Some(&**table) } else { None };
        let mut points = Points {
            table: table.map_or(NEW_TABLE, |it| it.id),
            writes: self.pass.spool(),
            counts: Vec::new(),
        };
        let kept_from = kept_from(&*self.host, &target.database, points.table).await?;
        for (at, name) in names.iter().enumerate() {
            let kind = match table.and_then(|table| table.column(name)) {
                _ if name == TIME => None,
                Some(column) => Some(column.kind),
                None if cells(&mut query, at).any(|cell| is_quoted(cell)) => Some(ColumnKind::Tag),
                None => continue,
            };
            read_apart(&mut query, at, name, &type_of(kind));
        }
        quote_numbers(&mut query.body, &|at, alias| {
            let name = names.get(at).cloned().or_else(|| alias.map(fold_case));
            name.and_then(|name| table?.column(name)).is_some_and(|it| data_type(it.kind) == DataType::Utf8)
        });
        // Rows that are spelled out have an order, so the later one wins, as in a write.
        let is_computed = rows(&mut query).next().is_none();
        let held = self.pass.field_kinds(&query).await?;
        let mut answer = self.pass.query(query).await?;
        let layout = Layout::new(&answer, names, table, &held)?;
        let (lines, mut text) = (layout.lines(&target.name)?, Vec::new());
        let advice = "select every tag that tells the rows apart, or group them by the tags and the time";
        let mut collisions = is_computed.then(|| Collisions::new(&answer, advice.into()));
        while let Some(rows) = answer.batches.try_next().await? {
            for rows in in_pieces(layout.fit(&rows)?, VALUE_BYTES_AT_ONCE) {
                lines.each_row(&rows, &mut text, |line| {
                    collisions.as_mut().map_or(Ok(()), |it| it.add(&line))
                })?;
                if text.len() >= WRITE_BYTES {
                    points.add(std::mem::take(&mut text), kept_from)?;
                }
            }
            tokio::task::yield_now().await;
        }
        collisions.map_or(Ok(()), Collisions::finish)?;
        points.add(text, kept_from)?;

        let (rows, columns, mut changes) = (points.counts.iter().sum(), layout.missing_in(table), Vec::new());
        if rows > 0 && !columns.is_empty() {
            changes = self.ensure(&target, columns);
        }
        Ok(Effect { command: COMMAND, target, rows, changes, points: (rows > 0).then_some(points) })
    }
}

impl Points {
    fn add(&mut self, lines: Vec<u8>, kept_from: i64) -> Result<()> {
        let times = times_of(&lines)?;
        match times.iter().min() {
            None => Ok(()),
            Some(&earliest) if earliest < kept_from => {
                let [earliest, kept_from] = [earliest, kept_from].map(DateTime::from_timestamp_nanos);
                invalid(format!(
                    "a row is of {earliest:?}, and the table's retention keeps none before {kept_from:?}"
                ))
            }
            Some(_) => {
                self.counts.push(times.len() as u64);
                self.writes.push(lines)
            }
        }
    }

    pub async fn write(self, env: &Env, host: &dyn Host, database: &Database) -> Result<()> {
        let (Self { table, mut writes, counts }, mut saved) = (self, 0);
        let all = async {
            for count in counts {
                let lines;
                (lines, writes) = env.compute(move || (writes.next(), writes)).await;
                let lines = Bytes::from(lines.expect("there is a count for each write")?);
                let (refused, why) = host.write(database, lines.clone()).await?.unwrap_or_default();
                saved += count.saturating_sub(refused);
                if refused > 0 {
                    // Rows that have expired since the statement began are as good as saved.
                    let kept_from = kept_from(host, database, table).await?;
                    if refused > times_of(&lines)?.iter().filter(|&&time| time < kept_from).count() as u64 {
                        return invalid(format!("{refused} rows were refused: {why}"));
                    }
                }
            }
            Ok(())
        };
        all.await.map_err(|error| match saved {
            0 => error,
            _ => Error::Unknown(format!("after {saved} rows were saved: {error}")),
        })
    }
}
