//! A cluster whose placement is up to the test.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, Env, Incarnation, Level, SeededHost, TableId, Task};
use windlass_batch::{BatchId, Cause, Rows, RowsBuilder, SeriesKey, Value, Verdict};
use windlass_blob::{Backend, Bucket, MemoryBackend};
use windlass_catalog::{Catalog, Change, Position, SUPPORTED_LEVEL, Shard};
use windlass_cuts::keys::marked_segment;
use windlass_gather::{Error, Frames, Query, Reader};
use windlass_log::{Log, LogConfig};
use windlass_peer::{MemoryHub, Network, Service};
use windlass_scan::{Column, Datum, Scan};
use windlass_shard::{Config, Shards};

use crate::store::Link;

const DEVICE: ColumnId = ColumnId(0);
const READING: ColumnId = ColumnId(1);

/// In seconds: without a past, and with one that a test can wait out.
pub const WINDOWS: [u64; 2] = [0, 120];

/// A node whose name begins like this joins as one.
const QUERY_NODE: &str = "query";

/// A device, a time and a reading.
pub type Point = (u32, i64, i64);

#[derive(Clone, Copy)]
pub struct Table {
    pub database: DatabaseId,
    pub id: TableId,
}

/// Rows for one shard, and the catalog by which they were routed.
#[derive(Clone)]
pub struct Batch {
    pub id: BatchId,
    pub rows: Rows,
    shard: Arc<Shard>,
    catalog: Arc<Catalog>,
}

/// What outlives the nodes.
#[derive(Clone)]
pub struct Site {
    pub env: Env,
    pub store: Arc<MemoryBackend>,
    store_clock: Arc<SeededHost>,
    hub: MemoryHub,
    level: Level,
}

pub struct Node {
    pub env: Env,
    pub name: String,
    pub link: Arc<Link>,
    pub network: Arc<dyn Network>,
    pub log: Log,
    pub shards: Shards,
}

pub struct Cluster {
    pub env: Env,
    pub config: Config,
    pub store: Arc<MemoryBackend>,
    pub store_clock: Arc<SeededHost>,
    pub hub: MemoryHub,
    /// The coordinator, which also sends every write and query, and owns nothing.
    pub client: Node,
    next_batch: AtomicU64,
}

pub async fn pass(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// Long enough for anything that is not held back, and too short for any time limit.
pub async fn settle() {
    tokio::time::sleep(Duration::from_millis(150)).await;
}

impl Site {
    pub fn new() -> Self {
        Self::seeded(1)
    }

    pub fn seeded(seed: u64) -> Self {
        windlass_base::rules::allow_removal();
        let (env, hub, store_clock) = (Env::seeded(seed), MemoryHub::default(), Arc::new(SeededHost::new(0)));
        Self {
            env,
            store: Arc::new(MemoryBackend::new(Env::new(store_clock.clone()))),
            store_clock,
            hub,
            level: SUPPORTED_LEVEL,
        }
    }

    /// A member that has nothing but a log.
    pub async fn join(&self, env: &Env, bucket: Bucket, level: Level, name: &str) -> Log {
        join(env, bucket, self.hub.network(name), level, name).await
    }
}

async fn join(env: &Env, bucket: Bucket, network: Arc<dyn Network>, level: Level, name: &str) -> Log {
    let config = LogConfig { level, query_node: name.starts_with(QUERY_NODE), ..LogConfig::default() };
    let log = Log::open(env, bucket, network, config).await.unwrap();
    log.join(name, name, "test").await.unwrap();
    log
}

impl Node {
    async fn start(
        env: &Env,
        store: &Arc<MemoryBackend>,
        hub: &MemoryHub,
        (config, level): (&Config, Level),
        name: &str,
    ) -> Self {
        let (env, link, network) = (env.child(), Arc::new(Link::new(store.clone())), hub.network(name));
        let bucket = Bucket::new(&env, link.clone());
        let log = join(&env, bucket.clone(), network.clone(), level, name).await;
        if log.current().committed_level() < level {
            let member = log.current().member_named("old").unwrap().incarnation;
            let raise = Change::Raise { level, despite_hold: true };
            log.commit(vec![Change::Evict { member }, raise]).await.unwrap();
        }
        let reader = Reader::new(&env, network.clone(), log.clone());
        let shards = Shards::start(&env, bucket.clone(), network.clone(), log.clone(), config.clone());
        windlass_chores::start(&env, bucket, reader, shards.clock(), config.flush_interval);
        Self { env, name: name.into(), link, network, log, shards }
    }

    pub fn gauge(&self, name: &'static str) -> i64 {
        self.env.metrics().gauge(name, "").get()
    }

    pub fn id(&self) -> Incarnation {
        self.log.incarnation()
    }
}

impl Cluster {
    pub async fn new() -> Self {
        Self::with_config(Config::default()).await
    }

    /// One that keeps its past for so many seconds.
    pub async fn with_window(seconds: u64) -> Self {
        Self::with_config(Config { undo_window: Duration::from_secs(seconds), ..Config::default() }).await
    }

    /// Lets what has been replaced by now expire from the past.
    pub async fn pass_window(&self) {
        tokio::time::sleep(self.config.undo_window * 5 / 4).await;
    }

    pub async fn with_config(config: Config) -> Self {
        Self::on(Site::new(), config).await
    }

    pub async fn at(level: Level, config: Config) -> Self {
        Self::on(Site { level, ..Site::new() }, config).await
    }

    pub async fn streamed(config: Config) -> Self {
        Self::with_config(config).await
    }

    pub async fn on(Site { env, store, store_clock, hub, level }: Site, config: Config) -> Self {
        let client = Node::start(&env, &store, &hub, (&config, level), "client").await;
        Self { env, config, store, store_clock, hub, client, next_batch: AtomicU64::new(1) }
    }

    pub async fn node(&self, name: &str) -> Node {
        Node::start(
            &self.env,
            &self.store,
            &self.hub,
            (&self.config, self.client.log.supported_level()),
            name,
        )
        .await
    }

    /// A node whose wall clock is wrong by this many nanoseconds from its start.
    pub async fn node_with_clock_error(&self, name: &str, nanos: i64) -> Node {
        let host = SeededHost::new(self.env.random());
        host.set_clock_error(self.env.wall_nanos() - windlass_base::Host::wall_nanos(&host) + nanos);
        self.node_on(name, Arc::new(host)).await
    }

    pub async fn node_on(&self, name: &str, host: Arc<SeededHost>) -> Node {
        Node::start(
            &Env::new(host),
            &self.store,
            &self.hub,
            (&self.config, self.client.log.supported_level()),
            name,
        )
        .await
    }

    /// A log that never joins.
    pub async fn outsider(&self) -> Log {
        let config = LogConfig { level: self.client.log.supported_level(), ..LogConfig::default() };
        let bucket = Bucket::new(&self.env, self.store.clone());
        Log::open(&self.env, bucket, MemoryHub::default().network("outsider"), config).await.unwrap()
    }

    pub async fn commit(&self, change: Change) {
        self.client.log.commit(change).await.unwrap();
    }

    pub async fn commit_all(&self, changes: Vec<Change>) {
        self.client.log.commit(changes).await.unwrap();
    }

    /// Table `t`, in a database of this name that `owner` serves.
    pub async fn table(&self, database: &str, owner: &Node) -> Table {
        let table = self.add_table(database, "t").await;
        self.assign(&self.shard(table), owner).await;
        settle().await;
        table
    }

    pub async fn add_table(&self, database: &str, name: &str) -> Table {
        add_table(&self.client.log, database, name).await
    }

    pub fn shards(&self, table: Table) -> Vec<Arc<Shard>> {
        self.client.log.current().database(table.database).unwrap().shards().to_vec()
    }

    pub fn shard(&self, table: Table) -> Arc<Shard> {
        self.shards(table).remove(0)
    }

    pub async fn assign(&self, shard: &Shard, to: &Node) {
        self.commit(Change::Assign { shard: shard.id, expected: shard.epoch, owner: to.id(), home: None })
            .await;
    }

    pub async fn assign_all(&self, to: &Node) {
        let assign =
            |it: &Arc<Shard>| Change::Assign { shard: it.id, expected: it.epoch, owner: to.id(), home: None };
        self.commit_all(self.client.log.current().shards().map(assign).collect()).await;
    }

    /// Moves a database's first shard and lets the takeover happen.
    pub async fn hand(&self, table: Table, to: &Node) {
        self.assign(&self.shard(table), to).await;
        settle().await;
    }

    pub async fn split(&self, shard: &Shard, at: Position, owners: [&Node; 2]) {
        let owners = owners.map(Node::id);
        self.commit(Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await;
    }

    /// Replaces all of a database's shards with ones that divide `table` evenly among `owners`.
    pub async fn reshard(&self, table: Table, owners: &[&Node]) {
        let order = self.shard(table).order.clone();
        let start = |index: usize| match index as u64 {
            0 => Position::first(order.id()),
            index => order.at(table.id, u64::MAX / owners.len() as u64 * index),
        };
        let parents = self.shards(table).iter().map(|shard| (shard.id, shard.epoch)).collect();
        let children = owners.iter().enumerate().map(|(index, owner)| (start(index), owner.id())).collect();
        self.commit(Change::Reshard { parents, forgotten: Vec::new(), children }).await;
    }

    pub async fn kill(&self, node: &Node) {
        node.env.cancel();
        self.commit(Change::Evict { member: node.id() }).await;
    }

    /// Keeps all news of the catalog from a node, by push or by its own reads.
    pub async fn deafen(&self, node: &Node) {
        node.link.hold("get catalog/");
        node.network.serve(&node.env, Service::Log, Arc::new(|_| std::future::pending()));
        settle().await;
    }

    pub fn undeafen(&self, node: &Node) {
        node.link.release("get catalog/");
    }

    /// A batch of those points that belong to `shard`.
    pub fn batch(&self, table: Table, shard: &Arc<Shard>, points: &[Point]) -> Batch {
        let (id, rows) = (BatchId(self.next_batch.fetch_add(1, Relaxed)), rows_within(table, shard, points));
        Batch { id, rows, shard: shard.clone(), catalog: self.client.log.current() }
    }

    pub fn send(&self, batch: &Batch) -> Task<Verdict> {
        self.send_above(batch, BatchId(0))
    }

    pub fn send_above(&self, batch: &Batch, low_water: BatchId) -> Task<Verdict> {
        let (shards, Batch { id, rows, shard, catalog }) = (self.client.shards.clone(), batch.clone());
        self.env.spawn(async move {
            let (stream, database) = (catalog.route(&shard).unwrap().stream, shard.database);
            let content = windlass_stream::Content::Rows(vec![(shard.range, &rows)]);
            let batch = windlass_stream::Batch { database, content };
            let turn = shards.streams().turn(&catalog, catalog.stream(stream).unwrap(), &batch, false).await;
            let sender = windlass_stream::Sender {
                turn,
                id,
                low_water,
                waited: Duration::ZERO,
                premise: None,
                author: Default::default(),
            };
            shards.streams().append(&catalog, stream, batch, sender).await.0
        })
    }

    /// Sends points to the stream of a table's first shard.
    pub fn append(&self, table: Table, points: &[Point]) -> Task<Verdict> {
        self.append_under(self.client.log.current(), table, points)
    }

    pub fn append_under(&self, catalog: Arc<Catalog>, table: Table, points: &[Point]) -> Task<Verdict> {
        self.send(&Batch { catalog, ..self.batch(table, &self.shard(table), points) })
    }

    /// Writes points to their streams, which must acknowledge them.
    pub async fn write(&self, table: Table, points: &[Point]) {
        for shard in self.shards(table) {
            let send = || self.send(&self.batch(table, &shard, points));
            let mut verdict = send().await.unwrap();
            if verdict == Verdict::Refused(Cause::Moved) {
                pass(1).await;
                verdict = send().await.unwrap();
            }
            assert_eq!(verdict, Verdict::Saved);
        }
    }

    pub fn reader(&self) -> Reader {
        Reader::new(&self.client.env, self.client.network.clone(), self.client.log.clone())
    }

    pub fn try_read(&self, table: Table) -> Task<Result<Vec<Point>, Error>> {
        let reader = self.reader();
        let attempt = move |query: Query| async move { query.scan(table.database, scan(table)).await };
        self.env.spawn(async move { points(reader.read(attempt).await??).await })
    }

    pub async fn read(&self, table: Table) -> Vec<Point> {
        self.try_read(table).await.unwrap().unwrap()
    }

    pub async fn keys(&self, directory: &str) -> Vec<String> {
        self.store.list(directory, None).await.unwrap().into_iter().map(|listed| listed.key).collect()
    }

    pub async fn segment_keys(&self) -> Vec<String> {
        self.keys("shard/").await.into_iter().filter(|key| !key.ends_with("manifest")).collect()
    }

    /// Without those that only the past holds.
    pub async fn present_segment_keys(&self) -> Vec<String> {
        let marked = Vec::from_iter(self.keys("past/").await.iter().filter_map(|key| marked_segment(key)));
        self.segment_keys().await.into_iter().filter(|key| !marked.contains(key)).collect()
    }
}

pub async fn add_table(log: &Log, database: &str, name: &str) -> Table {
    let columns = vec![("device".into(), ColumnKind::Tag), ("reading".into(), ColumnKind::Integer)];
    let ensure = Change::EnsureTable { database: database.into(), table: name.into(), columns };
    let database = log.commit(ensure).await.unwrap().database_named(database).unwrap().id;
    Table { database, id: log.table(database, name).await.unwrap().unwrap().id }
}

pub fn rows_within(table: Table, shard: &Shard, points: &[Point]) -> Rows {
    let mut rows = RowsBuilder::default();
    for &(device, time, reading) in points {
        let key = SeriesKey::encode([(DEVICE, device.to_string().as_str())]);
        if shard.range.holds(shard.order.position(table.id, &key)) {
            rows.push(table.id, &key, time, [(READING, Value::Integer(reading))]);
        }
    }
    rows.finish()
}

pub fn scan(table: Table) -> Scan {
    Scan::rows(table.id, vec![Column::tag(DEVICE), Column { id: READING, kind: ColumnKind::Integer }])
}

/// The points of a [`scan`], in order. None may come twice.
pub async fn points(mut frames: Frames) -> Result<Vec<Point>, Error> {
    let mut points = BTreeMap::new();
    while let Some(frame) = frames.try_next().await? {
        for (row, &time) in frame.time.iter().enumerate() {
            let (Datum::Text(device), Datum::Word(reading)) =
                (frame.vectors[0].get(row), frame.vectors[1].get(row))
            else {
                panic!("a row lacks its device or reading");
            };
            assert_eq!(points.insert((device.parse().unwrap(), time), reading as i64), None);
        }
    }
    Ok(points.into_iter().map(|((device, time), reading)| (device, time, reading)).collect())
}

/// One point for each of a hundred devices.
pub fn fleet(time: i64, reading: i64) -> Vec<Point> {
    (0..100).map(|device| (device, time, reading)).collect()
}
