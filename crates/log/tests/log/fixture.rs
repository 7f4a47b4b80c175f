//! A cluster of logs whose store can be slowed, stopped and emptied.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_base::{ColumnKind, Env};
use windlass_blob::{Backend, BackendError, Bucket, Condition, Listed, MemoryBackend, Object, Version};
use windlass_catalog::{Change, TableSchema};
use windlass_log::{Log, LogConfig, LogError};
use windlass_peer::MemoryHub;

pub const GET: Duration = Duration::from_millis(15);
pub const PUT: Duration = Duration::from_millis(50);

/// A store as slow as S3. A request takes effect half way through.
#[derive(Default)]
pub struct Store {
    pub objects: MemoryBackend,
    pub down: AtomicBool,
    /// This many puts will land and then report failure.
    pub replies_to_lose: AtomicU64,
    pub gets: AtomicU64,
    pub entry_puts: AtomicU64,
    pub pack_bytes: AtomicU64,
    /// Added to every get of a checkpoint's block.
    pub block_delay: Mutex<Duration>,
    /// Replaces [`GET`], and [`PUT`] with twice that.
    pub speed: Mutex<Option<Speed>>,
    busy_until: Mutex<Option<Instant>>,
}

/// A store process that serves gets one after another.
#[derive(Clone, Copy)]
pub struct Speed {
    pub latency: Duration,
    pub gets_per_second: u32,
}

impl Store {
    pub async fn keys(&self, directory: &str) -> Vec<String> {
        self.objects.list(directory, None).await.unwrap().into_iter().map(|listed| listed.key).collect()
    }

    pub async fn objects_of(&self, directory: &str) -> Vec<(String, Bytes)> {
        let mut objects = Vec::new();
        for key in self.keys(directory).await {
            objects.push((key.clone(), self.objects.get(&key, None).await.unwrap().body));
        }
        objects
    }

    pub async fn replace_all(&self, objects: Vec<(String, Bytes)>) {
        self.delete_all("").await;
        for (key, body) in objects {
            self.objects.put(&key, body, Condition::Always).await.unwrap();
        }
    }

    pub async fn delete_all(&self, directory: &str) {
        for key in self.keys(directory).await {
            self.objects.delete(&key).await.unwrap();
        }
    }

    /// How long a get waits for its turn, in the whole milliseconds that timers have.
    fn queue(&self, speed: Speed) -> Duration {
        let (now, mut busy_until) = (Instant::now(), self.busy_until.lock());
        let turn = busy_until.unwrap_or(now).max(now);
        *busy_until = Some(turn + Duration::from_secs(1) / speed.gets_per_second);
        Duration::from_millis((turn - now).as_millis() as u64)
    }

    async fn slowly<T>(
        &self,
        latency: Duration,
        request: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        sleep(latency / 2).await;
        if self.down.load(Relaxed) {
            return Err(BackendError::Unavailable("it is down".into()));
        }
        let result = request.await;
        sleep(latency / 2).await;
        result
    }
}

#[async_trait]
impl Backend for Store {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.gets.fetch_add(1, Relaxed);
        let (speed, block_delay) = (*self.speed.lock(), *self.block_delay.lock());
        if key.contains("/packs/") && !block_delay.is_zero() {
            sleep(block_delay).await;
        }
        if let Some(speed) = speed {
            sleep(self.queue(speed)).await;
        }
        self.slowly(speed.map_or(GET, |speed| speed.latency), self.objects.get(key, range)).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        self.entry_puts.fetch_add(key.contains("/log/").into(), Relaxed);
        self.pack_bytes.fetch_add(if key.contains("/packs/") { body.len() as u64 } else { 0 }, Relaxed);
        let latency = self.speed.lock().map_or(PUT, |speed| speed.latency * 2);
        let result = self.slowly(latency, self.objects.put(key, body, condition)).await;
        match self.replies_to_lose.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)) {
            Ok(_) => Err(BackendError::Unavailable("the reply was lost".into())),
            Err(_) => result,
        }
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.slowly(PUT, self.objects.delete(key)).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.slowly(GET, self.objects.list(directory, after)).await
    }
}

pub struct Cluster {
    pub env: Env,
    pub store: Arc<Store>,
    pub hub: MemoryHub,
    pub config: LogConfig,
    /// Shared, so that every node knows how near the store is, as it would from its trial puts.
    pub bucket: Bucket,
}

#[derive(Clone)]
pub struct Node {
    pub name: String,
    pub env: Env,
    pub log: Log,
}

impl std::ops::Deref for Node {
    type Target = Log;

    fn deref(&self) -> &Log {
        &self.log
    }
}

impl Cluster {
    pub fn new(config: LogConfig) -> Self {
        Self::seeded(1, config)
    }

    pub fn seeded(seed: u64, config: LogConfig) -> Self {
        let (env, store) = (Env::seeded(seed), Arc::<Store>::default());
        Self { bucket: Bucket::new(&env, store.clone()), env, store, hub: MemoryHub::default(), config }
    }

    pub fn bucket(&self) -> Bucket {
        self.bucket.clone()
    }

    pub async fn open(&self, name: &str, config: LogConfig) -> Result<Node, LogError> {
        let env = self.env.child();
        let log = Log::open(&env, self.bucket(), self.hub.network(name), config).await?;
        Ok(Node { name: name.into(), env, log })
    }

    pub async fn join_with(&self, name: &str, config: LogConfig) -> Node {
        let version = format!("v{}", config.level);
        let node = self.open(name, config).await.unwrap();
        node.join(name, "", &version).await.unwrap();
        node
    }

    pub async fn join(&self, name: &str) -> Node {
        self.join_with(name, self.config.clone()).await
    }

    /// Nodes `n0`, `n1` and so on, of which the first coordinates.
    pub async fn start(&self, count: usize) -> Vec<Node> {
        let mut nodes = Vec::new();
        for index in 0..count {
            nodes.push(self.join(&format!("n{index}")).await);
        }
        nodes
    }

    /// Cuts a node off from the others both ways. It still reaches the store.
    pub fn isolate(&self, node: &Node, others: &[Node]) {
        for other in others.iter().filter(|other| other.name != node.name) {
            self.hub.cut(&node.name, &other.name);
            self.hub.cut(&other.name, &node.name);
        }
    }
}

/// A float column in database `db`.
pub fn column(table: &str, name: &str) -> Change {
    typed_column(table, name, ColumnKind::Float)
}

pub fn typed_column(table: &str, name: &str, kind: ColumnKind) -> Change {
    Change::EnsureTable { database: "db".into(), table: table.into(), columns: vec![(name.into(), kind)] }
}

/// A table of database `db`, as of now.
pub async fn table(log: &Log, name: &str) -> Option<Arc<TableSchema>> {
    let database = log.fresh().await.unwrap().database_named("db")?.id;
    log.table(database, name).await.unwrap()
}
