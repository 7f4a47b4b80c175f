use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::watch;
use windlass_base::{Env, SeededHost};
use windlass_blob::*;
use windlass_catalog::Catalog;
use windlass_ingest::{Outcome, Precision, WriteOptions};
use windlass_node::{Node, NodeConfig};
use windlass_peer::{Address, CallError, Handler, MemoryHub, Network, Service};

/// One node's way to the store. Requests hang while it is closed, and then take so many milliseconds. It closes
/// once so many puts and deletes have been made that the cluster's rows depend on.
struct Link(Arc<MemoryBackend>, watch::Sender<bool>, AtomicU64, AtomicU64);

impl Link {
    fn new(store: Arc<MemoryBackend>) -> Arc<Self> {
        Arc::new(Self(store, watch::Sender::new(true), 0.into(), u64::MAX.into()))
    }

    async fn open_to_change(&self, key: &str) -> &MemoryBackend {
        if !key.starts_with("cluster/") && self.3.fetch_sub(1, Relaxed) == 0 {
            self.1.send_replace(false);
        }
        self.open().await
    }

    async fn open(&self) -> &MemoryBackend {
        tokio::time::sleep(Duration::from_millis(1)).await;
        self.1.subscribe().wait_for(|open| *open).await.unwrap();
        if let millis @ 1.. = self.2.load(Relaxed) {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
        &self.0
    }
}

#[async_trait]
impl Backend for Link {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.open().await.get(key, range).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        self.open_to_change(key).await.put(key, body, condition).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.open_to_change(key).await.delete(key).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.open().await.list(directory, after).await
    }
}

/// One node's way to its peers, which counts its calls by service.
pub struct Counted(
    Arc<dyn Network>,
    [AtomicU64; Service::ALL.len()],
    std::sync::Mutex<BTreeMap<Address, u64>>,
);

impl Counted {
    pub fn delay_probes_to(&self, node: &str, millis: u64) {
        self.2.lock().unwrap().insert(node.into(), millis);
    }

    pub fn take(&self, service: Service) -> u64 {
        self.1[service as usize].swap(0, Relaxed)
    }
}

#[async_trait]
impl Network for Counted {
    fn address(&self) -> &Address {
        self.0.address()
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.0.serve(env, service, handler);
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        self.1[service as usize].fetch_add(1, Relaxed);
        let delay = self.2.lock().unwrap().get(to).copied().filter(|_| service == Service::Probe);
        if let Some(millis) = delay {
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
        self.0.call(to, service, request).await
    }
}

pub struct Process {
    pub node: Node,
    pub calls: Arc<Counted>,
    pub host: Arc<SeededHost>,
    env: Env,
    link: Arc<Link>,
}

/// Nodes named by their numbers.
#[derive(Default)]
pub struct Fleet {
    pub hub: MemoryHub,
    pub store: Arc<MemoryBackend>,
    pub processes: BTreeMap<u64, Process>,
    starts: u64,
}

pub async fn seconds(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

impl Fleet {
    /// `nodes` members and `databases` databases, at rest.
    pub async fn of(nodes: u64, databases: u64) -> Self {
        let mut fleet = Self::default();
        for node in 0..nodes {
            fleet.start(node, |_| {}).joined().await.unwrap();
        }
        for database in 0..databases {
            assert_eq!(fleet.write(0, database, "t v=1 1".into()).await, Outcome::Saved);
        }
        seconds(1.0).await;
        fleet
    }

    /// Another site on the same network.
    pub fn beside(&self) -> Self {
        Self { hub: self.hub.clone(), starts: self.starts + 100_000, ..Self::default() }
    }

    pub fn start(&mut self, number: u64, adjust: impl FnOnce(&mut NodeConfig)) -> Node {
        self.starts += 1;
        let host = Arc::new(SeededHost::new(self.starts));
        let (env, name) = (Env::new(host.clone()), number.to_string());
        let link = Link::new(self.store.clone());
        let mut config = NodeConfig::new(name.clone(), String::new(), "test".into(), 256 << 20);
        adjust(&mut config);
        let calls = Arc::new(Counted(self.hub.network(&name), Default::default(), Default::default()));
        let node = Node::start(&env, Bucket::new(&env, link.clone()), calls.clone(), config);
        self.processes.insert(number, Process { node: node.clone(), calls, host, env, link });
        node
    }

    /// Starts a second node of this name at another address, on the store or on a copy of it.
    pub async fn start_namesake(&self, number: u64, on_a_copy: bool) -> Node {
        let store = if on_a_copy { Arc::default() } else { self.store.clone() };
        for Listed { key, .. } in self.store.list("", None).await.unwrap() {
            store.put(&key, self.store.get(&key, None).await.unwrap().body, Condition::Always).await.unwrap();
        }
        let (env, link) = (Env::seeded(1000), Link::new(store));
        let config = NodeConfig::new(number.to_string(), String::new(), "test".into(), 256 << 20);
        Node::start(&env, Bucket::new(&env, link), self.hub.network("elsewhere"), config)
    }

    pub fn kill(&mut self, number: u64) {
        self.processes.remove(&number).unwrap().env.cancel();
    }

    pub async fn stop(&mut self, number: u64) {
        self.processes[&number].node.hand_over().await;
        self.processes[&number].node.leave().await;
        self.kill(number);
    }

    pub fn counter(&self, number: u64, name: &'static str) -> u64 {
        self.processes[&number].env.metrics().counter(name, "").get()
    }

    pub fn set_store(&self, number: u64, open: bool) {
        self.processes[&number].link.1.send_replace(open);
    }

    pub fn stop_store_after(&self, number: u64, changes: u64) {
        self.processes[&number].link.3.store(changes, Relaxed);
    }

    pub fn has_store(&self, number: u64) -> bool {
        *self.processes[&number].link.1.borrow()
    }

    pub fn slow_store(&self, number: u64, millis: u64) {
        self.processes[&number].link.2.store(millis, Relaxed);
    }

    /// Cuts calls from each of `from` to each of `to`.
    pub fn cut(&self, from: &[u64], to: &[u64]) {
        for (from, to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            self.hub.cut(&from.to_string(), &to.to_string());
        }
    }

    pub fn partition(&self, left: &[u64], right: &[u64]) {
        self.cut(left, right);
        self.cut(right, left);
    }

    pub async fn write(&self, number: u64, database: u64, lines: String) -> Outcome {
        let session = self.processes[&number].node.session().unwrap();
        session
            .receiver
            .write(
                &format!("db{database}"),
                lines.into(),
                WriteOptions { precision: Precision::Auto, accept_partial: true },
            )
            .await
    }

    pub async fn count_rows(&self, number: u64, database: usize) -> usize {
        let query = self.processes[&number].node.session().unwrap().reader.begin().await.unwrap();
        let database = query.catalog().database_named(&format!("db{database}")).unwrap().id;
        let table = query.table(database, "t").await.unwrap().unwrap().id;
        let frames = query.scan(database, windlass_scan::Scan::rows(table, Vec::new())).await.unwrap();
        futures::StreamExt::fold(frames, 0, async |rows, frame| rows + frame.unwrap().time.len()).await
    }

    /// The newest catalog that any node has.
    pub fn catalog(&self) -> Arc<Catalog> {
        let sessions = self.processes.values().filter_map(|process| process.node.session());
        sessions.map(|session| session.log.current()).max_by_key(|catalog| catalog.sequence()).unwrap()
    }

    pub fn members(&self) -> Vec<u64> {
        let mut names: Vec<u64> =
            self.catalog().members().map(|member| member.name.parse().unwrap()).collect();
        names.sort_unstable();
        names
    }

    /// The owner's name for each shard.
    pub fn owners(&self) -> Vec<u64> {
        let catalog = self.catalog();
        let name = |owner| catalog.member(owner).unwrap().name.parse().unwrap();
        catalog.shards().map(|shard| name(shard.owner.expect("a shard has no owner"))).collect()
    }

    /// The points that each node has saved as an owner. It is told of few rows only after a while, so this has it fetch them.
    pub async fn points_saved(&self) -> Vec<u64> {
        let sessions: Vec<_> = self.processes.values().filter_map(|it| it.node.session()).collect();
        futures::future::join_all(sessions.iter().map(|it| it.shards.flush_all())).await;
        self.processes.values().map(|it| it.env.metrics().counter("shard_points", "").get()).collect()
    }

    /// Checks that exactly `members` are in, that they own every shard, and that nobody comes or goes.
    pub async fn assert_settled(&self, members: &[u64]) {
        assert_eq!(self.members(), members);
        assert!(self.owners().iter().all(|owner| members.contains(owner)));
        let incarnations = || self.catalog().members().map(|member| member.incarnation).collect::<Vec<_>>();
        let before = incarnations();
        seconds(30.0).await;
        assert_eq!(incarnations(), before);
    }
}
