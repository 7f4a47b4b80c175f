//! `windlass restore --db`: one database of a backup, brought into a running cluster.
//!
//! Objects cannot simply be copied, since they hold IDs that the cluster has given to something else since. So a
//! node runs on the backup, inside this process, and its rows are written to the cluster like any others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use windlass_backup::{Backup, Place};
use windlass_base::{ColumnKind, Env};
use windlass_blob::Bucket;
use windlass_catalog::{Change, Database, Note, Rollup, RollupTerms, TableSchema};
use windlass_node::{Node, NodeConfig, Session};
use windlass_peer::MemoryHub;
use windlass_sql::{Engine, Limits, Request};

use super::lines;
use super::sandbox::Sandbox;
use crate::admin::change;
use crate::client::Client;
use crate::client::write::{CHUNK_BYTES, Chunk, Load, Numbers, Step};

const NODE_MEMORY: usize = 1 << 30;
const QUERY_MEMORY: usize = 1 << 30;
const LONGEST_TABLE: Duration = Duration::from_secs(30 * 24 * 3600);

/// The node must first take the shards over, and replay their WAL.
const SHARDS_PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

/// A table is created with this many of its columns. The rest come with their values.
const DECLARED_COLUMNS: usize = 10_000;

const CONFIGURE: &str = "/api/v3/configure";

struct Copy {
    session: Arc<Session>,
    engine: Engine,
    source: Arc<Database>,
    client: Client,
    name: String,
}

pub async fn restore(place: &Place, database: &str, name: String, client: Client) -> Result<()> {
    let (env, started) = (Env::system(), Instant::now());
    let (session, source) = open(&env, Backup::open(place).await?, database).await?;
    let engine = Engine::new(&env, Limits { time: LONGEST_TABLE, ..Limits::with_memory(QUERY_MEMORY) });
    change(&client, Method::POST, &format!("{CONFIGURE}/database"), json!({"db": name}))
        .await
        .with_context(|| format!("cannot create {name}; --as gives the copy another name"))?;
    let mut load = Load::new(client.clone());
    let copy = Copy { session, engine, source, client, name };
    let copied = copy.tables(&mut load).await.and_then(|()| load.finish(started.elapsed()));
    env.cancel();
    copied.with_context(|| format!("{} is incomplete; drop it before trying again", copy.name))
}

/// Starts a node on the backup, which serves only `database`.
async fn open(env: &Env, backup: Backup, database: &str) -> Result<(Arc<Session>, Arc<Database>)> {
    let bucket = Bucket::new(env, Arc::new(Sandbox::new(env, backup)));
    let mut config =
        NodeConfig::new("restore".into(), String::new(), env!("CARGO_PKG_VERSION").into(), NODE_MEMORY);
    config.log.create = false;
    let node = Node::start(env, bucket, MemoryHub::default().network("restore"), config);
    let session = tokio::time::timeout(SHARDS_PATIENCE, node.joined()).await;
    let session =
        session.context("cannot read the backup's catalog; windlass verify says what is damaged")??;
    let catalog = session.log.current();
    let source =
        catalog.database_named(database).with_context(|| format!("the backup has no database {database}"))?;
    for other in catalog.databases().filter(|other| other.id != source.id) {
        session.log.commit(Change::DropDatabase { database: other.id }).await?;
    }
    Ok((session.clone(), source.clone()))
}

impl Copy {
    async fn tables(&self, load: &mut Load) -> Result<()> {
        for (name, _) in self.session.log.tables(self.source.id).await?.iter() {
            let table =
                self.session.log.table(self.source.id, name).await?.context("a table has vanished")?;
            self.table(&table, load).await.with_context(|| format!("cannot copy the table {name}"))?;
        }
        for rollup in self.source.listed_rollups() {
            let name = &rollup.terms.name;
            self.rollup(rollup).await.with_context(|| format!("cannot create the rollup {name}"))?;
        }
        // Last, so that no row is refused for having expired while it was on its way.
        match self.source.shown_retention() {
            Some(period) => {
                self.configure(Method::PUT, "database", json!({"retention_period": text_of(period)})).await
            }
            None => Ok(()),
        }
    }

    /// The copy computes it anew from its rows.
    async fn rollup(&self, rollup: &Rollup) -> Result<()> {
        let (RollupTerms { name, every, retention, .. }, mut tables) = (&rollup.terms, Vec::new());
        for &id in &rollup.terms.tables {
            tables.extend(self.session.log.table_by_id(self.source.id, id).await?.map(|it| it.name.clone()));
        }
        if tables.is_empty() && !rollup.terms.tables.is_empty() {
            return Ok(());
        }
        let expiring = self.source.tables_with_rules().any(|(_, rules)| rules.retention.is_some());
        if expiring || self.source.retention.is_some() || rollup.latest_closed() > i64::MIN {
            eprintln!(
                "warning: the copy's rollup {name} lacks the figures of rows that have expired; only a restore of the \
                 whole cluster has those"
            );
        }
        let (every, period) = (text_of(*every), retention.map(text_of));
        let keys = json!({"name": name, "every": every, "tables": tables, "retention_period": period});
        self.configure(Method::POST, "rollup", keys).await
    }

    async fn configure(&self, method: Method, what: &str, mut keys: Value) -> Result<()> {
        keys["db"] = self.name.as_str().into();
        change(&self.client, method, &format!("{CONFIGURE}/{what}"), keys).await
    }

    async fn table(&self, table: &TableSchema, load: &mut Load) -> Result<()> {
        ensure!(!table.name.starts_with(['#', '\t']), "no line can name it");
        let declared = || table.columns().take(DECLARED_COLUMNS);
        let tags: Vec<_> = declared().filter(|it| it.kind == ColumnKind::Tag).map(|it| it.name).collect();
        let fields = declared().filter(|it| it.kind != ColumnKind::Tag);
        let fields: Vec<_> = fields.map(|it| json!({"name": it.name, "type": type_name(it.kind)})).collect();
        self.configure(Method::POST, "table", json!({"table": table.name, "tags": tags, "fields": fields}))
            .await?;

        let (steps, taken) = mpsc::channel(1);
        let (read, loaded) = tokio::join!(self.read_patiently(table, steps), async {
            load.file(&table.name, taken, &ProgressBar::hidden()).await
        });
        loaded.and(read)?;

        for column in declared().map(Some).chain([None]) {
            let [description, unit] =
                [Note::Description, Note::Unit].map(|note| table.note(note, column.map(|it| it.id)));
            if description.or(unit).is_some() {
                let name = column.map(|it| it.name);
                let keys =
                    json!({"table": table.name, "column": name, "description": description, "unit": unit});
                self.configure(Method::PUT, "description", keys).await?;
            }
        }
        let period = self.source.shown_retention_of(table.id);
        if period != self.source.shown_retention() {
            let period = text_of(period.unwrap_or(Duration::MAX));
            self.configure(Method::PUT, "table", json!({"table": table.name, "retention_period": period}))
                .await?;
        }
        Ok(())
    }

    /// Starting again is harmless, since a row that is written twice is saved once.
    async fn read_patiently(&self, table: &TableSchema, steps: mpsc::Sender<Result<Step>>) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.read(table, &steps).await {
                Err(error)
                    if began.elapsed() < SHARDS_PATIENCE
                        && matches!(error.downcast_ref(), Some(windlass_sql::Error::Unavailable(_))) => {}
                read => return read,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn read(&self, table: &TableSchema, steps: &mpsc::Sender<Result<Step>>) -> Result<()> {
        let sql = format!("SELECT * FROM \"{}\"", table.name.replace('"', "\"\""));
        let request = Request { database: self.source.name.to_string(), sql, params: Default::default() };
        let mut batches = self.engine.query(&self.session.reader, request).await?.batches;
        let (mut text, mut first_line, mut count) = (String::new(), 1, 0);
        let mut send = async |text: &mut String, count: &mut u64| {
            let (text, lines) = (std::mem::take(text).into(), std::mem::take(count));
            let chunk = Chunk {
                may_overtake: false,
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
            // Rows can be of any size, so a request is measured after about a thousand values at a time.
            let step = (1000 / batch.num_columns()).max(1);
            for start in (0..batch.num_rows()).step_by(step) {
                count +=
                    lines::append(&mut text, table, &batch.slice(start, step.min(batch.num_rows() - start)));
                if text.len() >= CHUNK_BYTES {
                    send(&mut text, &mut count).await?;
                }
            }
        }
        if count > 0 { send(&mut text, &mut count).await } else { Ok(()) }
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
