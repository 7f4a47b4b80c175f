//! A database in memory that answers scans in the most obvious way, from three shards.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde_json::Value;
use windlass_base::{ClusterId, ColumnId, ColumnKind, DatabaseId, Env, TableId};
use windlass_batch::SeriesKey;
use windlass_catalog::records::TOKEN;
use windlass_catalog::{Catalog, Change, Draft, Entry, NodeInfo, TableSchema};
use windlass_scan::{Aggregate, Column, Datum, Formula, Frame, Groups, Merger, Output, Scan, Top};
use windlass_sql::{
    Body, Engine, Error, Format, Frames, Helper, Limits, Request, Result, SegmentInfo, Source, View,
};

/// 2025-03-01T00:00:00Z, which is also the time at which a seeded environment starts.
pub const START_SECONDS: i64 = 1_740_787_200;
const SHARDS: usize = 3;

#[derive(Clone)]
struct Row {
    time: i64,
    shard: usize,
    key: Vec<u8>,
    values: BTreeMap<ColumnId, (u64, String)>,
}

impl Row {
    fn with(&self, formulas: &[Formula]) -> Self {
        let mut row = self.clone();
        for (index, formula) in formulas.iter().enumerate() {
            let word = |field: Column| Some(std::slice::from_ref(&self.values.get(&field.id)?.0));
            let Some(fields) = formula.fields().map(word).collect::<Option<Vec<_>>>() else { continue };
            let mut result = Vec::new();
            formula.evaluate(1, &fields, &mut Vec::new(), &mut result);
            row.values.insert(Column::of_formula(index).id, (result[0], String::new()));
        }
        row
    }

    fn get(&self, column: Column) -> Datum<'_> {
        match (self.values.get(&column.id), column.kind) {
            (None, _) => Datum::Null,
            (Some((_, text)), ColumnKind::Tag | ColumnKind::String) => Datum::Text(text),
            (Some((word, _)), _) => Datum::Word(*word),
        }
    }
}

#[derive(Default)]
pub struct State {
    tables: Mutex<BTreeMap<String, (TableSchema, Vec<Row>)>>,
    /// The tables whose schemas were asked for.
    pub loaded: Mutex<Vec<String>>,
    /// Lines that arrive just before the next scan, which then calls for a new plan.
    pub overtaking: Mutex<Option<String>>,
    /// What scans do after their last frame.
    pub ending: Mutex<Ending>,
    /// Views that have not been dropped.
    pub open_views: AtomicUsize,
    /// Whether the level is that of `HELP`.
    pub has_stripes: AtomicBool,
    pub helpers: Mutex<Vec<Arc<dyn Helper>>>,
    /// A table whose scans start late.
    pub slow_table: Mutex<Option<TableId>>,
    /// What each scan so far has asked for.
    pub asked: Mutex<Vec<(Output, Vec<Formula>)>>,
}

#[derive(Clone, Copy, Default)]
pub enum Ending {
    #[default]
    End,
    Hang,
    Fail,
}

#[derive(Clone)]
pub struct Database {
    pub engine: Engine,
    pub state: Arc<State>,
}

impl Database {
    pub fn new(lines: &str) -> Self {
        Self::with_limits(lines, Limits::default())
    }

    pub fn with_limits(lines: &str, limits: Limits) -> Self {
        let database = Self { engine: Engine::new(&Env::seeded(1), limits), state: Arc::default() };
        database.state.write(lines);
        database
    }

    pub async fn send(&self, request: Request, format: Format) -> Result<Vec<u8>> {
        match self.engine.respond(self, request, format).await? {
            Body::Whole(bytes) => Ok(bytes.into()),
            Body::Stream(chunks) => {
                Ok(chunks.collect::<Vec<_>>().await.into_iter().collect::<Result<Vec<_>>>()?.concat())
            }
        }
    }

    pub async fn try_json(&self, sql: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&self.send(request(sql), Format::Json).await?).unwrap())
    }

    pub async fn json(&self, sql: &str) -> Value {
        self.try_json(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// The rows, as CSV without its header.
    pub async fn rows(&self, sql: &str) -> Vec<String> {
        let csv = self.send(request(sql), Format::Csv).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        String::from_utf8(csv).unwrap().lines().skip(1).map(str::to_owned).collect()
    }

    /// The message of the 400 that `sql` must get.
    pub async fn refusal(&self, sql: &str) -> String {
        match self.try_json(sql).await {
            Err(Error::Invalid(message)) => message,
            other => panic!("{sql:.200}: {other:?}"),
        }
    }
}

pub fn request(sql: &str) -> Request {
    Request { database: "db".into(), sql: sql.into(), ..Request::default() }
}

impl State {
    /// Takes line protocol without escapes or overwrites, with times in seconds from [`START_SECONDS`].
    pub fn write(&self, lines: &str) {
        let mut tables = self.tables.lock();
        for line in lines.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let [series, fields, time] = line.split(' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
            let (name, id) = (series.split(',').next().unwrap(), TableId(tables.len() as _));
            let new = || (TableSchema::new(DatabaseId(1), id, name), Vec::new());
            let (schema, rows) = tables.entry(name.into()).or_insert_with(new);
            let pairs =
                series.split(',').skip(1).map(|tag| (tag, true)).chain(fields.split(',').map(|f| (f, false)));
            let values = pairs.map(|(pair, is_tag)| {
                let (name, text) = pair.split_once('=').unwrap();
                let (kind, word) = if is_tag { (ColumnKind::Tag, 0) } else { field(text) };
                let id =
                    schema.column(name).map(|column| column.id).unwrap_or_else(|| schema.push(name, kind));
                (id, (word, text.trim_matches('"').to_owned()))
            });
            let values: BTreeMap<_, (u64, String)> = values.collect();
            let is_tag =
                |id: &ColumnId| schema.column_by_id(*id).is_some_and(|it| it.kind == ColumnKind::Tag);
            let key = SeriesKey::encode(
                values.iter().filter(|it| is_tag(it.0)).map(|(id, value)| (*id, &*value.1)),
            );
            let time = (START_SECONDS + time.parse::<i64>().unwrap()) * 1_000_000_000;
            rows.push(Row {
                time,
                shard: series.bytes().map(usize::from).sum::<usize>() % SHARDS,
                key,
                values,
            });
        }
    }
}

fn field(text: &str) -> (ColumnKind, u64) {
    match text.split_at(text.len() - 1) {
        (_, "\"") => (ColumnKind::String, 0),
        ("", flag @ ("t" | "f")) => (ColumnKind::Boolean, (flag == "t").into()),
        (digits, "i") => (ColumnKind::Integer, digits.parse::<i64>().unwrap() as u64),
        (digits, "u") => (ColumnKind::Unsigned, digits.parse().unwrap()),
        _ => (ColumnKind::Float, text.parse::<f64>().unwrap().to_bits()),
    }
}

/// It has the database, and none of its tables.
static CATALOG: LazyLock<Arc<Catalog>> = LazyLock::new(|| {
    let (cluster, level, mut no_parts) = (ClusterId::default(), TOKEN.level(), |_| None);
    let founded = Catalog::empty(cluster).apply(&Entry::genesis(cluster, level, 0), level).unwrap();
    let mut draft = Draft::new(&founded, Default::default(), &mut no_parts);
    let node = NodeInfo { name: "node".into(), ..NodeInfo::default() };
    draft.admit(None, &Change::Join { node, follows: None, level, joined_at: 0, nonce: 0 }.into());
    let member = draft.catalog().members().next().map(|member| member.incarnation);
    draft.admit(member, &Change::EnsureDatabase { name: "db".into() }.into());
    Arc::new(draft.catalog().clone())
});

#[async_trait]
impl Source for Database {
    fn tenant(&self, name: &str) -> Option<Arc<windlass_catalog::Database>> {
        CATALOG.database_named(name).cloned()
    }

    async fn open(&self, database: &str) -> Result<Box<dyn View>> {
        if database != "db" {
            return Err(Error::DatabaseNotFound(database.into()));
        }
        self.state.open_views.fetch_add(1, Ordering::SeqCst);
        Ok(Box::new(FakeView(self.state.clone())))
    }
}

struct FakeView(Arc<State>);

impl Drop for FakeView {
    fn drop(&mut self) {
        self.0.open_views.fetch_sub(1, Ordering::SeqCst);
    }
}

#[async_trait]
impl View for FakeView {
    fn catalog(&self) -> Arc<Catalog> {
        CATALOG.clone()
    }

    fn has_stripes(&self) -> bool {
        self.0.has_stripes.load(Ordering::SeqCst)
    }

    fn helpers(&self, _: DatabaseId, _: &[&Scan]) -> Vec<Arc<dyn Helper>> {
        self.0.helpers.lock().clone()
    }

    async fn table_names(&self) -> Result<Vec<Arc<str>>> {
        Ok(self.0.tables.lock().keys().map(|name| name.as_str().into()).collect())
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<TableSchema>>> {
        let table = self.0.tables.lock().get(name).map(|(schema, _)| Arc::new(schema.clone()));
        self.0.loaded.lock().extend(table.iter().map(|_| name.to_owned()));
        Ok(table)
    }

    async fn scan(&self, scan: &Scan) -> Result<Option<Frames>> {
        scan.validate().unwrap();
        if *self.0.slow_table.lock() == Some(scan.table) {
            tokio::time::sleep(std::time::Duration::from_millis(30)).await;
        }
        self.0.asked.lock().push((scan.output.clone(), scan.formulas.clone()));
        if let Some(lines) = self.0.overtaking.lock().take() {
            self.0.write(&lines);
            return Ok(None);
        }
        let tables = self.0.tables.lock();
        let (_, rows) = tables.values().find(|(schema, _)| schema.id == scan.table).unwrap();
        let computed: Vec<_>;
        let rows = match scan.formulas.is_empty() {
            true => rows,
            false => {
                computed = rows.iter().map(|row| row.with(&scan.formulas)).collect();
                &computed
            }
        };
        let passes = |row: &&Row| {
            scan.time.contains(row.time)
                && scan.stripe.is_none_or(|it| it.has(&row.key))
                && scan.filters.iter().all(|f| f.accepts(&|c| row.get(c)))
        };
        let shard = |shard| answer(&scan.output, rows.iter().filter(passes).filter(|row| row.shard == shard));
        let frames: Vec<_> = (0..SHARDS).map(shard).filter(|frame| !frame.is_empty()).map(Ok).collect();
        Ok(Some(match *self.0.ending.lock() {
            Ending::End => stream::iter(frames).boxed(),
            Ending::Hang => stream::iter(frames).chain(stream::pending()).boxed(),
            Ending::Fail => stream::iter(frames)
                .chain(stream::iter([Err(Error::Unavailable("owner lost".into()))]))
                .boxed(),
        }))
    }

    async fn segments(&self) -> Result<Vec<SegmentInfo>> {
        Ok(Vec::new())
    }
}

fn answer<'a>(output: &Output, rows: impl Iterator<Item = &'a Row>) -> Frame {
    match output {
        Output::Rows(columns) | Output::Top(Top { columns, .. }) => {
            let (mut frame, mut merger) = (Frame::new(output.kinds()), Merger::new(output));
            for row in rows {
                frame.time.push(row.time);
                frame
                    .vectors
                    .iter_mut()
                    .zip(columns)
                    .for_each(|(vector, &column)| vector.push(row.get(column)));
            }
            merger.push(&frame).unwrap();
            merger.finish()
        }
        Output::Aggregate { group_by, bucket, aggregates } => {
            let mut groups = Groups::new(group_by.len(), aggregates);
            for row in rows {
                let group = groups.tag_group(group_by.iter().map(|&tag| row.get(Column::tag(tag))));
                let mut slot =
                    [groups.slot(group, bucket.map_or(0, |bucket| bucket.containing(row.time).min))];
                let keys = aggregates
                    .iter()
                    .filter(|it| matches!(it, Aggregate::Key(_)))
                    .flat_map(Aggregate::inputs);
                for (key, column) in keys.enumerate() {
                    let word = groups.word_of(key, row.get(column));
                    groups.divide(key, &mut slot, [word].into_iter());
                }
                (0..aggregates.len())
                    .for_each(|index| groups.add_row(slot[0], index, row.time, |it| row.get(it)));
            }
            groups.finish()
        }
    }
}
