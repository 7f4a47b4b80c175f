//! Requests to nodes, recorded in the history.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::{Instant, timeout};
use windlass_base::ColumnKind;
use windlass_catalog::{Change, Intent, Refusal, RowFilter, TableSchema};
use windlass_gather::{Error, Query};
use windlass_ingest::{Outcome, Precision, WriteOptions};
use windlass_log::{CommitError, LogError, Order};
use windlass_node::Session;
use windlass_scan::{Aggregate, Column, Datum, Frame, Function, Output, Scan, TimeBucket};

use crate::Sim;
use crate::history::{
    Contents, Field, Line, NEVER, Place, RENAMED, Read, Removal, Retention, Span, Table, Target, Tick, Write,
};
use crate::world::NodeId;

/// Telegraf's time-out. A node that is running must answer a write within it, whatever else is wrong.
const WRITE_DEADLINE: Duration = Duration::from_secs(5);
/// When clients give up on other requests.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(15);

impl Sim {
    /// A line of float fields.
    pub fn line(&self, table: Table, place: Place, fields: &[&str]) -> Line {
        let fields = fields.iter().map(|&name| Field { name: name.into(), integer: false }).collect();
        Line { id: self.tick(), table, place, fields, malformed: false }
    }

    /// Gives `None` if the node is not a member, or dies.
    pub async fn write(&self, node: NodeId, lines: Vec<Line>, accept_partial: bool) -> Option<Outcome> {
        let (database, started) = (lines[0].table.database, Instant::now());
        let process = self.instance(node).process;
        let write =
            Write { span: Span { start: self.tick(), end: NEVER }, lines, accept_partial, outcome: None };
        let (number, body) = (write.span.start, write.body());
        tracing::info!(target: "sim", "write {number} to node {node}, {database}: {body:?}");
        let index = {
            let writes = &mut self.history.lock().writes;
            writes.push(write);
            writes.len() - 1
        };
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial };
        let outcome =
            self.on(node, async move |it| it.receiver.write(database, body.into(), options).await).await;
        tracing::info!(target: "sim", "write {number}: {outcome:?}");
        if started.elapsed() > WRITE_DEADLINE && !process.was_ever_paused() {
            self.world.violate(format_args!("P5: write {number} took {:?}", started.elapsed()));
        }
        let end = self.tick();
        let write = &mut self.history.lock().writes[index];
        (write.span.end, write.outcome) = (end, outcome.clone());
        outcome
    }

    /// Reads a whole table.
    pub async fn read(&self, node: NodeId, table: Table) -> Result<Contents, Error> {
        let start = self.tick();
        tracing::info!(target: "sim", "query {start} to node {node}: {table}");
        let (grouped, overlapped) = (self.world.chance(0.5), self.world.chance(0.7));
        let ask = async move |session: Arc<Session>| match overlapped {
            true => session.reader.read(|query| select(query, table, grouped)).await?,
            false => select(session.reader.begin().await?, table, grouped).await,
        };
        let answer = self.on(node, async move |session| timeout(CLIENT_TIMEOUT, ask(session)).await).await;
        let answer =
            answer.and_then(Result::ok).unwrap_or_else(|| Err(Error::Unavailable("no answer".into())));
        tracing::info!(target: "sim", "query {start}: {:?}", answer.as_ref().map(|contents| contents.rows.len()));
        match &answer {
            Ok(contents) => {
                let span = Span { start, end: self.tick() };
                self.history.lock().reads.push(Read { span, table, contents: contents.clone() });
            }
            Err(Error::Failed(reason))
                if !self.world.store.spoiled.lock().iter().any(|key| reason.contains(key)) =>
            {
                self.world.violate(format_args!("query {start} failed for good: {reason}"))
            }
            Err(_) => {}
        }
        answer
    }

    /// Drops or deletes something. Returns whether it is known to be gone.
    pub async fn remove(&self, node: NodeId, table: Table, what: Target) -> bool {
        let start = self.tick();
        tracing::info!(target: "sim", "removal {start} on node {node}: {what:?} of {table}");
        let index = {
            let removals = &mut self.history.lock().removals;
            removals.push(Removal {
                span: Span { start, end: NEVER },
                answered: NEVER,
                table,
                what: what.clone(),
            });
            removals.len() - 1
        };
        let answer = self.on(node, move |it| timeout(CLIENT_TIMEOUT, remove(it, table, what, start))).await;
        tracing::info!(target: "sim", "removal {start}: {answer:?}");
        let end = self.tick();
        let Removal { span, answered, .. } = &mut self.history.lock().removals[index];
        *answered = end;
        if let Some(Ok(Ok(()) | Err(CommitError::Refused(Refusal::NotFound(_))))) = answer {
            span.end = end;
        }
        span.end != NEVER
    }

    /// Sets the period of a table or of its database, unless that does not exist. Returns whether it is known to
    /// be set.
    pub async fn retain(
        &self,
        node: NodeId,
        table: Table,
        of_database: bool,
        period: Option<Duration>,
    ) -> bool {
        let start = self.tick();
        tracing::info!(target: "sim", "retention {start} on node {node}: {period:?} for {table}, {of_database}");
        let ask = move |it| timeout(CLIENT_TIMEOUT, retain(it, table, of_database, period));
        let index = {
            let retentions = &mut self.history.lock().retentions;
            retentions.push(Retention {
                span: Span { start, end: NEVER },
                answered: NEVER,
                table,
                of_database,
                period,
            });
            retentions.len() - 1
        };
        let answer = self.on(node, ask).await;
        tracing::info!(target: "sim", "retention {start}: {answer:?}");
        let end = self.tick();
        let Retention { span, answered, .. } = &mut self.history.lock().retentions[index];
        *answered = end;
        match answer {
            Some(Ok(Ok(()))) => span.end = end,
            Some(Ok(Err(CommitError::Refused(Refusal::NotFound(_))))) => span.start = NEVER,
            _ => {}
        }
        span.end != NEVER
    }

    /// Asks for a change to the catalog, as an operator or the steward would.
    pub async fn commit(&self, node: NodeId, intent: impl Into<Intent>) -> Result<(), CommitError> {
        let intent = intent.into();
        tracing::info!(target: "sim", "node {node} is asked for {:?}", intent.changes);
        let commit =
            async move |session: Arc<Session>| timeout(CLIENT_TIMEOUT, session.log.commit(intent)).await;
        let answer = self.on(node, commit).await.and_then(Result::ok);
        answer.unwrap_or_else(|| Err(LogError::Unavailable("no answer".into()).into())).map(drop)
    }

    pub(crate) fn tick(&self) -> Tick {
        self.history.lock().tick(self.world.true_time())
    }
}

async fn remove(session: Arc<Session>, table: Table, what: Target, nonce: u64) -> Result<(), CommitError> {
    let log = &session.log;
    let Some(database) = log.after_orders().await?.database_named(table.database).map(|it| it.id) else {
        return Ok(());
    };
    let schema = log.table(database, table.name).await?;
    let of_field = matches!(what, Target::Field(_) | Target::FieldName(_));
    let change = || {
        let table = || Some(schema.as_ref()?.id);
        let column = |name: &str| Some(schema.as_ref()?.column(name)?.id);
        Some(match what {
            Target::Database => Change::DropDatabase { database },
            Target::Table => Change::DropTable { database, table: table()? },
            Target::Field(name) => Change::DropField { database, table: table()?, column: column(name)? },
            Target::FieldName(name) => Change::RenameField {
                database,
                table: table()?,
                column: column(name)?,
                name: format!("{name}{RENAMED}{nonce}"),
            },
            Target::Rows { series, times } => {
                let tag = column("series")?;
                let tags = series.map(|series| (tag, series.to_string())).into_iter().collect();
                let rows = RowFilter { first: *times.start(), last: *times.end(), tags };
                Change::DeleteRows { database, table: table()?, rows, nonce }
            }
        })
    };
    if let Some(change) = change() {
        order(&session, change).await?;
    }
    if let Some(schema) = schema.filter(|_| of_field) {
        let announced = session.reader.announce(database, schema.id).await;
        announced.map_err(|error| LogError::Unavailable(error.to_string()))?;
    }
    Ok(())
}

async fn retain(
    session: Arc<Session>,
    table: Table,
    of_database: bool,
    retention: Option<Duration>,
) -> Result<(), CommitError> {
    let (log, missing) = (&session.log, || CommitError::Refused(Refusal::NotFound(table.to_string())));
    let database = log.after_orders().await?.database_named(table.database).ok_or_else(missing)?.id;
    let table = match of_database {
        true => None,
        false => Some(log.table(database, table.name).await?.ok_or_else(missing)?.id),
    };
    let now =
        session.shards.settled_time().await.map_err(|error| LogError::Unavailable(error.to_string()))?;
    order(&session, Change::SetRetention { database, table, retention, now }).await
}

/// As the server does it.
async fn order(session: &Session, change: Change) -> Result<(), CommitError> {
    let (what, clock) = (format!("{change:?}"), session.shards.clock());
    let now = || clock.settled_by_last_reading();
    session
        .log
        .order(Order {
            intent: change.into(),
            what,
            patience: CLIENT_TIMEOUT,
            now: &now,
            is_allowed: &|_| true,
        })
        .await
        .map(drop)
}

/// `SELECT *`, planned as the SQL engine plans it. If `grouped`, the same rows come by way of partial
/// aggregates: sums over each series and nanosecond, in which a point counted twice would show.
pub async fn select(query: Query, table: Table, grouped: bool) -> Result<Contents, Error> {
    let Some(database) = query.catalog().database_named(table.database) else {
        return Ok(Contents::default());
    };
    loop {
        let Some(schema) = query.table(database.id, table.name).await? else {
            return Ok(Contents::default());
        };
        let columns = tags_then_fields(&schema).map(|column| Column { id: column.id, kind: column.kind });
        let mut scan = Scan::rows(schema.id, columns.clone().collect());
        if grouped {
            let (tags, fields): (Vec<_>, Vec<_>) = columns.partition(|column| column.kind == ColumnKind::Tag);
            scan.output = Output::Aggregate {
                group_by: tags.iter().map(|tag| tag.id).collect(),
                bucket: Some(TimeBucket { width: 1, origin: 0 }),
                aggregates: fields.into_iter().map(|field| Aggregate::Of(Function::Sum, field)).collect(),
            };
        }
        match query.scan(database.id, scan).await {
            Err(Error::Replan) => {}
            frames => return Ok(contents(&schema, &frames?.try_collect::<Vec<_>>().await?)),
        }
    }
}

fn tags_then_fields(schema: &TableSchema) -> impl Iterator<Item = windlass_catalog::Column<'_>> + Clone {
    let of = |tags: bool| schema.columns().filter(move |column| (column.kind == ColumnKind::Tag) == tags);
    of(true).chain(of(false))
}

fn contents(schema: &TableSchema, frames: &[Frame]) -> Contents {
    let fields = schema.columns().filter(|column| column.kind != ColumnKind::Tag);
    let mut contents =
        Contents { fields: fields.map(|column| column.name.into()).collect(), rows: Vec::new() };
    for (frame, row) in frames.iter().flat_map(|frame| (0..frame.len()).map(move |row| (frame, row))) {
        let (mut place, mut values) = (Place { series: u32::MAX, time: frame.time[row] }, Vec::new());
        for (column, vector) in tags_then_fields(schema).zip(&frame.vectors) {
            match (vector.get(row), column.kind) {
                (Datum::Null, _) => {}
                (Datum::Text(series), _) => place.series = series.parse().unwrap_or(u32::MAX),
                (Datum::Word(bits), ColumnKind::Float) => {
                    values.push((column.name.into(), f64::from_bits(bits) as u64))
                }
                (Datum::Word(id), _) => values.push((column.name.into(), id)),
            }
        }
        contents.rows.push((place, values.into_iter().collect()));
    }
    contents
}
