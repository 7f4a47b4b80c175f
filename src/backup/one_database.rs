//! Writing one database that a node serves from a backup to a running cluster.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use windlass_base::{ColumnKind, TableId};
use windlass_catalog::{Column, Database, Note, Rollup, RollupTerms, TableSchema};
use windlass_node::Session;
use windlass_sql::{Engine, MAX_SQL_BYTES, Request};
use windlass_statements::quoted;

use super::lines::{self, Rows};
use crate::admin::change;
use crate::client::Client;
use crate::client::write::{CHUNK_BYTES, Chunk, Load, Numbers, Step};

/// The node must first take the shards over, and replay their WAL.
pub const SHARDS_PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

/// A table is created with as many columns as take this much of the request, which may have 1 MiB.
const DECLARED_BYTES: usize = 900 << 10;
/// One write adds this many of the rest.
const COLUMNS_PER_WRITE: usize = 5000;

/// A query makes a cell for each row and column, and a wide table's rows may have few of its fields each.
const FIELDS_PER_QUERY: usize = 250;

pub const CONFIGURE: &str = "/api/v3/configure";

pub struct Copy<'a> {
    pub session: &'a Session,
    pub engine: &'a Engine,
    pub source: Arc<Database>,
    pub client: &'a Client,
    pub name: String,
}

impl Copy<'_> {
    /// The database must exist, and be empty.
    pub async fn fill(&self, load: &mut Load) -> Result<()> {
        let tables = self.tables().await?;
        for table in &tables {
            self.table(table, load).await.with_context(|| format!("cannot copy the table {}", table.name))?;
        }
        self.asset_tables(load).await?;
        let names: HashMap<_, _> = tables.iter().map(|table| (table.id, &*table.name)).collect();
        for rollup in self.source.listed_rollups() {
            let name = &rollup.terms.name;
            self.rollup(rollup, &names).await.with_context(|| format!("cannot create the rollup {name}"))?;
        }
        // Last, so that no row is refused for having expired while it was on its way.
        match self.source.shown_retention() {
            Some(period) => {
                self.configure(Method::PUT, "database", json!({"retention_period": text_of(period)})).await
            }
            None => Ok(()),
        }
    }

    /// Without those that were dropped.
    async fn tables(&self) -> Result<Vec<Arc<TableSchema>>> {
        let mut tables = Vec::new();
        for (name, _) in self.session.log.tables(self.source.id).await?.iter() {
            tables.push(self.session.log.table(self.source.id, name).await?.context("a table has vanished")?);
        }
        Ok(tables)
    }

    /// What its rollups count of rows that have expired. No request can write that.
    pub async fn only_in_rollups(&self, now: i64) -> Result<Vec<String>> {
        let mut found = Vec::new();
        for table in self.tables().await? {
            let shown_from = self.source.shown_from(table.id, now);
            for rollup in
                self.source.listed_rollups().filter(|it| it.covers(table.id) && shown_from > i64::MIN)
            {
                let (from, until) =
                    (rollup.kept_from(now), rollup.bucket_start(shown_from).saturating_add(rollup.width()));
                let since = if from > i64::MIN {
                    format!("time >= to_timestamp_nanos({from}) AND ")
                } else {
                    String::new()
                };
                let count = async |of: String| {
                    self.count(format!(
                        "SELECT count(*) FROM {of} WHERE {since}time < to_timestamp_nanos({until})"
                    ))
                    .await
                };
                let (name, raw) = (&rollup.terms.name, quoted(&table.name));
                let expired = count(format!("{}.{raw}", quoted(name))).await? - count(raw).await?;
                found.extend((expired > 0).then(|| {
                    format!(
                        "the figures of {expired} expired rows of {} in the rollup {name} of {}",
                        table.name, self.source.name
                    )
                }));
            }
        }
        Ok(found)
    }

    async fn count(&self, sql: String) -> Result<i64> {
        let batches: Vec<RecordBatch> = patiently(async || {
            Ok(self
                .engine
                .query(&self.session.reader, self.request(sql.clone()))
                .await?
                .batches
                .try_collect()
                .await?)
        })
        .await?;
        Ok(batches.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>()).flatten().sum())
    }

    pub fn request(&self, sql: String) -> Request {
        Request { database: self.source.name.to_string(), sql, params: Default::default() }
    }

    /// The copy computes it anew from its rows.
    async fn rollup(&self, rollup: &Rollup, names: &HashMap<TableId, &str>) -> Result<()> {
        let RollupTerms { name, every, retention, .. } = &rollup.terms;
        let tables: Vec<_> = rollup.terms.tables.iter().filter_map(|id| names.get(id)).collect();
        if tables.is_empty() && !rollup.terms.tables.is_empty() {
            return Ok(());
        }
        let (every, period) = (text_of(*every), retention.map(text_of));
        let keys = json!({"name": name, "every": every, "tables": tables, "retention_period": period});
        self.configure(Method::POST, "rollup", keys).await
    }

    async fn configure(&self, method: Method, what: &str, mut keys: Value) -> Result<()> {
        keys["db"] = self.name.as_str().into();
        change(self.client, method, &format!("{CONFIGURE}/{what}"), keys).await
    }

    async fn table(&self, table: &TableSchema, load: &mut Load) -> Result<()> {
        self.declare(table).await?;
        let (steps, taken) = mpsc::channel(1);
        let (read, loaded) =
            tokio::join!(async move { patiently(async || self.read(table, &steps).await).await }, async {
                load.file(&table.name, taken, &ProgressBar::hidden()).await
            });
        loaded.and(read)?;

        for column in table.columns().map(Some).chain([None]) {
            let [description, unit] =
                [Note::Description, Note::Unit].map(|note| table.note(note, column.map(|it| it.id)));
            if description.or(unit).is_some() {
                let name = column.map(|it| it.name);
                let keys =
                    json!({"table": table.name, "column": name, "description": description, "unit": unit});
                self.configure(Method::PUT, "description", keys).await?;
            }
        }
        // Also where it equals the database's, which may change.
        let own = self
            .source
            .shortening(Some(table.id))
            .map_or(self.source.rules(table.id).retention, |it| it.retention);
        match own.map(text_of) {
            Some(period) => {
                self.configure(Method::PUT, "table", json!({"table": table.name, "retention_period": period}))
                    .await
            }
            None => Ok(()),
        }
    }

    /// Creates the table with all its columns, including those that have no value.
    async fn declare(&self, table: &TableSchema) -> Result<()> {
        let (columns, mut bytes): (Vec<Column>, _) = (table.columns().collect(), 0);
        let field = |it: &Column| json!({"name": it.name, "type": type_name(it.kind)});
        let fits = |column: &&Column| {
            bytes += field(column).to_string().len() + 1;
            bytes <= DECLARED_BYTES
        };
        let (declared, rest) = columns.split_at(columns.iter().take_while(fits).count());
        let (tags, fields): (Vec<&Column>, Vec<_>) =
            declared.iter().partition(|it| it.kind == ColumnKind::Tag);
        let (tags, fields) =
            (Vec::from_iter(tags.iter().map(|it| it.name)), Vec::from_iter(fields.into_iter().map(field)));
        self.configure(Method::POST, "table", json!({"table": table.name, "tags": tags, "fields": fields}))
            .await?;
        if rest.is_empty() {
            return Ok(());
        }
        // Only a line can add a column to a table. Those rows are deleted before the real ones come.
        let any_field = columns.iter().find(|it| it.kind != ColumnKind::Tag).context("it has only tags")?;
        for columns in rest.chunks(COLUMNS_PER_WRITE) {
            self.client.write_all(&self.name, lines::declaring(table, columns, any_field)?.into()).await?;
        }
        let (start, stop) = ("1970-01-01T00:00:00Z", "1970-01-01T00:00:00.000000001Z");
        let keys = json!({"db": self.name, "table": table.name, "start": start, "stop": stop, "now": true});
        crate::admin::rows::send_delete(self.client, keys).await.map(drop)
    }

    async fn read(&self, table: &TableSchema, steps: &mpsc::Sender<Result<Step>>) -> Result<()> {
        let answers = stream::iter(queries_of(table))
            .then(|sql| self.engine.query(&self.session.reader, self.request(sql)));
        let mut batches = pin!(answers.map_ok(|it| it.batches).try_flatten());
        let (mut text, mut first_line, mut count) = (Vec::new(), 0, 0);
        let mut send = async |text: &mut Vec<u8>, count: &mut u64| {
            let (text, lines) = (std::mem::take(text).into(), std::mem::take(count));
            let chunk = Chunk {
                may_overtake: false,
                is_influx1: false,
                database: self.name.clone(),
                precision: "ns".into(),
                text,
                numbers: Numbers::From(first_line),
                lines,
            };
            first_line += lines;
            steps.send(Ok(Step::Write(chunk))).await.ok().context("the load has stopped")
        };
        while let Some(batch) = batches.try_next().await? {
            if batch.num_rows() == 0 {
                continue;
            }
            let rows = Rows::new(table, &batch)?;
            for row in 0..batch.num_rows() {
                let mut next_field = 0;
                while rows.append(&mut text, row, &mut next_field)? {
                    count += 1;
                    if text.len() >= CHUNK_BYTES {
                        send(&mut text, &mut count).await?;
                    }
                }
                // The node that is being read runs on this thread.
                tokio::task::consume_budget().await;
            }
        }
        if count > 0 { send(&mut text, &mut count).await } else { Ok(()) }
    }
}

/// Together they give each point of a table once.
fn queries_of(table: &TableSchema) -> Vec<String> {
    let (tags, fields): (Vec<_>, Vec<_>) = table.columns().partition(|it| it.kind == ColumnKind::Tag);
    let listed =
        |columns: &[Column], joint| Vec::from_iter(columns.iter().map(|it| quoted(it.name))).join(joint);
    let (from, whole) = (quoted(&table.name), vec![format!("SELECT * FROM {}", quoted(&table.name))]);
    let of_some = |fields: &[Column]| {
        let (shown, any) = (listed(&[&tags, fields].concat(), ", "), listed(fields, " IS NOT NULL OR "));
        Some(format!("SELECT time, {shown} FROM {from} WHERE {any} IS NOT NULL"))
            .filter(|it| it.len() <= MAX_SQL_BYTES)
    };
    // Each would repeat all the tags.
    if fields.len() <= FIELDS_PER_QUERY || tags.len() > FIELDS_PER_QUERY {
        return whole;
    }
    fields.chunks(FIELDS_PER_QUERY).map(of_some).collect::<Option<_>>().unwrap_or(whole)
}

/// Starting again is harmless, since a row that is written twice is saved once.
async fn patiently<T>(read: impl AsyncFn() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(error)
                if began.elapsed() < SHARDS_PATIENCE
                    && matches!(error.downcast_ref(), Some(windlass_sql::Error::Unavailable(_))) => {}
            read => return read,
        }
        tokio::time::sleep(PAUSE).await;
    }
}

fn text_of(period: Duration) -> String {
    if period == Duration::MAX { "forever".into() } else { format!("{}ns", period.as_nanos()) }
}

fn type_name(kind: ColumnKind) -> &'static str {
    match kind {
        ColumnKind::Float => "float64",
        ColumnKind::Integer => "int64",
        ColumnKind::Unsigned => "uint64",
        ColumnKind::Boolean => "bool",
        ColumnKind::String | ColumnKind::Tag => "utf8",
    }
}
