//! `INSERT` into a measurement. Its rows become lines, which take the path of any write.
//!
//! All of them are computed and checked before the first is sent, and their columns are created together. So bad input
//! saves nothing, and the query never reads its own rows back.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use chrono::DateTime;
use datafusion::sql::sqlparser::ast::Query;
use futures::TryStreamExt;
use windlass_assets::to_type;
use windlass_base::{ColumnKind, Env, HashSet, TableId};
use windlass_catalog::{AssetType, Change, Database, Hint, TableSchema, WriteLimit};
use windlass_frame::kind_of;
use windlass_limits::SeriesHash;
use windlass_line::{Clock, Line, Precision, next_line};
use windlass_sql::numeric::shown;
use windlass_sql::{Answer, Collisions, Error, Lines, Result, Spool, data_type, fold_case, in_pieces};

use crate::edit::check_width;
use crate::insert::COMMAND;
use crate::places::by_places;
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
/// So many of a statement's series are held against its database's limit beforehand.
const MAX_CHECKED_SERIES: usize = 1 << 20;

/// Lines that are ready to be written.
pub(crate) struct Points {
    table: TableId,
    writes: Spool,
    /// Of the lines in each of those.
    counts: Vec<u64>,
    latest: i64,
    /// There if the database limits them.
    series: Option<HashSet<SeriesHash>>,
    adds_columns: bool,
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

/// Their times, as the write will read them. `visit` is shown each with its offset.
fn times_of(lines: &[u8], mut visit: impl FnMut(usize, &Line<'_>)) -> Result<Vec<i64>> {
    let (mut times, mut end, clock) = (Vec::new(), 0, Clock { precision: Precision::Nanoseconds, now: 0 });
    while let Some(start) = next_line(lines, end) {
        let line = Line::parse(lines, start, clock)
            .map_err(|why| Error::Invalid(format!("a row cannot be saved: {why}")))?;
        visit(start, &line);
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
            latest: i64::MIN,
            series: target.database.write_limit(WriteLimit::Series).map(|_| HashSet::default()),
            adds_columns: false,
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
        let run = |query: Box<Query>| async move {
            Ok((self.pass.field_kinds(&query).await?, self.pass.query(query).await?))
        };
        let (held, mut answer) =
            if names.is_empty() { run(query).await? } else { by_places(query, run).await? };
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
                    points.add(std::mem::take(&mut text), table, kept_from)?;
                }
            }
            tokio::task::yield_now().await;
        }
        collisions.map_or(Ok(()), Collisions::finish)?;
        points.add(text, table, kept_from)?;

        let (rows, columns, mut changes) = (points.counts.iter().sum(), layout.missing_in(table), Vec::new());
        if rows > 0 && !columns.is_empty() {
            (changes, points.adds_columns) = (self.ensure(&target, columns), true);
        }
        Ok(Effect { command: COMMAND, target, rows, changes, points: (rows > 0).then_some(points) })
    }
}

impl Points {
    fn add(&mut self, lines: Vec<u8>, table: Option<&TableSchema>, kept_from: i64) -> Result<()> {
        let times = times_of(&lines, |start, line| {
            self.latest = self.latest.max(line.time);
            if let Some(series) = self.series.as_mut().filter(|it| it.len() < MAX_CHECKED_SERIES) {
                series.insert(SeriesHash::of_line(
                    &line.table,
                    table,
                    &line.tags(&lines, start).unwrap_or_default(),
                ));
            }
        })?;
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

    /// Refuses the whole statement for a limit of its database, before it has changed anything.
    pub async fn check_limits(&mut self, env: &Env, host: &dyn Host, database: &Database) -> Result<()> {
        let latest = self.latest;
        let is_past =
            |period: Duration, now: i64| i128::from(latest) - i128::from(now) > period.as_nanos() as i128;
        if let Some(period) = database.future_limit().filter(|&it| is_past(it, env.present_nanos()))
            && is_past(period, host.present_time().await?)
        {
            let (latest, seconds) = (DateTime::from_timestamp_nanos(latest), period.as_secs());
            return invalid(format!("a row is of {latest:?}, and the database's limit is {seconds} s ahead"));
        }
        if let Some((series, limit)) = self.series.take().zip(database.write_limit(WriteLimit::Series))
            && !host.has_room(database, &Vec::from_iter(series)).await?
        {
            return invalid(format!("the rows would take the database past its limit of {limit} series"));
        }
        Ok(())
    }

    pub async fn write(self, env: &Env, host: &dyn Host, database: &Database) -> Result<()> {
        let (Self { table, mut writes, counts, adds_columns, .. }, mut saved) = (self, 0);
        let all = async {
            for (piece, count) in counts.into_iter().enumerate() {
                let lines;
                (lines, writes) = env.compute(move || (writes.next(), writes)).await;
                let lines = Bytes::from(lines.expect("there is a count for each write")?);
                let (refused, why) =
                    host.write(database, lines.clone(), piece == 0).await?.unwrap_or_default();
                saved += count.saturating_sub(refused);
                if refused > 0 {
                    // Rows that have expired since the statement began are as good as saved.
                    let kept_from = kept_from(host, database, table).await?;
                    let expired =
                        times_of(&lines, |_, _| ())?.into_iter().filter(|&time| time < kept_from).count();
                    if refused > expired as u64 {
                        // Another request has come between. After a 400, no column would be left behind.
                        let failure = if adds_columns { Error::Unavailable } else { Error::Invalid };
                        return Err(failure(format!("{refused} rows were refused: {why}")));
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
