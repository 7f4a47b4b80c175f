//! What a large cluster asks of the store when the store is slow, peers fail, or nodes restart.
//!
//! The clock is paused, so the times are those of the protocol. `--nocapture` prints them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_base::{ColumnKind, Env};
use windlass_catalog::Change;
use windlass_catalog::wire::Wire;
use windlass_log::{Log, LogConfig};
use windlass_peer::{Address, CallError, Handler, Network, Service};

use crate::fixture::{Cluster, GET, Node, Speed, column};

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(2);
const NEARBY: Speed = Speed { latency: Duration::from_millis(4), gets_per_second: 100_000 };
/// How often a busy node checks a WAL put.
const READ_EVERY: Duration = Duration::from_millis(40);
const COMMIT_EVERY: Duration = Duration::from_secs(2);

/// A network with a round trip, on which the first call to a peer takes three more.
struct Distant {
    inner: Arc<dyn Network>,
    connected: Mutex<BTreeSet<Address>>,
    connects: Arc<AtomicU64>,
}

#[async_trait]
impl Network for Distant {
    fn address(&self) -> &Address {
        self.inner.address()
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.inner.serve(env, service, handler);
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        if self.connected.lock().insert(to.clone()) {
            self.connects.fetch_add(1, Relaxed);
            sleep(3 * ROUND_TRIP).await;
        }
        sleep(ROUND_TRIP / 2).await;
        let reply = self.inner.call(to, service, request).await;
        sleep(ROUND_TRIP / 2).await;
        reply
    }
}

/// Nodes that all keep reading the tail and adding columns.
struct Busy {
    cluster: Cluster,
    nodes: Vec<Node>,
    connects: Arc<AtomicU64>,
    reads: Arc<Mutex<Vec<Duration>>>,
    commits: Arc<Mutex<Vec<Duration>>>,
    since: (Instant, u64),
}

#[derive(Debug)]
struct Figures {
    gets_per_second: u64,
    median: Duration,
    p99: Duration,
    slowest: Duration,
    slowest_commit: Duration,
    connects: u64,
}

impl Busy {
    async fn start(count: usize, speed: Option<Speed>) -> Self {
        Self::start_with(count, speed, LogConfig::default()).await
    }

    async fn start_with(count: usize, speed: Option<Speed>, config: LogConfig) -> Self {
        let (cluster, (connects, reads, commits)) = (Cluster::new(config), Default::default());
        *cluster.store.speed.lock() = speed;
        let mut busy =
            Self { cluster, nodes: Vec::new(), connects, reads, commits, since: (Instant::now(), 0) };
        let names: Vec<_> = (0..count).map(|index| format!("n{index}")).collect();
        busy.nodes.push(busy.join(&names[0]).await);
        let rest = futures::future::join_all(names[1..].iter().map(|name| busy.join(name))).await;
        busy.nodes.extend(rest);
        busy.nodes.sort_by_key(|node| node.incarnation());
        busy.nodes.iter().for_each(|node| busy.employ(node));
        busy.measure("at first", 2000 * MS).await;
        busy
    }

    async fn join(&self, name: &str) -> Node {
        let (env, inner) = (self.cluster.env.child(), self.cluster.hub.network(name));
        let network =
            Arc::new(Distant { inner, connected: Mutex::default(), connects: self.connects.clone() });
        let log = Log::open(&env, self.cluster.bucket(), network, self.cluster.config.clone()).await.unwrap();
        log.join(name, "", "").await.unwrap();
        Node { name: name.into(), env, log }
    }

    fn employ(&self, node: &Node) {
        let (reader, reads) = (node.clone(), self.reads.clone());
        node.env.spawn(async move {
            loop {
                sleep(reader.env.jitter(READ_EVERY)).await;
                let (log, reads) = (reader.log.clone(), reads.clone());
                reader.env.spawn(async move { time(&reads, log.fresh()).await });
            }
        });
        let (writer, commits) = (node.clone(), self.commits.clone());
        node.env.spawn(async move {
            loop {
                sleep(writer.env.jitter(COMMIT_EVERY)).await;
                time(&commits, writer.commit(column("t", &writer.env.random().to_string()))).await;
            }
        });
    }

    /// The figures from the last call until `more` from now.
    async fn measure(&mut self, what: &str, more: Duration) -> Figures {
        sleep(more).await;
        let gets = self.cluster.store.gets.load(Relaxed);
        let (began, gets_before) = std::mem::replace(&mut self.since, (Instant::now(), gets));
        let mut reads = std::mem::take(&mut *self.reads.lock());
        reads.sort_unstable();
        let quantile = |percent| reads.get(reads.len().saturating_sub(1) * percent / 100).copied();
        let [median, p99, slowest] = [50, 99, 100].map(|percent| quantile(percent).unwrap_or(Duration::MAX));
        let figures = Figures {
            gets_per_second: ((gets - gets_before) as f64 / began.elapsed().as_secs_f64()) as u64,
            median,
            p99,
            slowest,
            slowest_commit: self.commits.lock().drain(..).max().unwrap_or_default(),
            connects: self.connects.swap(0, Relaxed),
        };
        println!("{} nodes, {what}: {figures:?}", self.nodes.len());
        figures
    }
}

async fn time<T, E>(times: &Mutex<Vec<Duration>>, work: impl Future<Output = Result<T, E>>) {
    let began = Instant::now();
    if work.await.is_ok() {
        times.lock().push(began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_calm_cluster_without_streams_reads_a_nearby_store_with_no_extra_hop() {
    let config = LogConfig { level: windlass_catalog::BASE_LEVEL, ..LogConfig::default() };
    let calm = Busy::start_with(100, Some(NEARBY), config).await.measure("calm", 2000 * MS).await;
    assert_eq!(calm.median, NEARBY.latency);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_cannot_keep_up_is_sent_less_and_recovers() {
    let mut busy = Busy::start(150, Some(NEARBY)).await;
    let weak = Speed { gets_per_second: 4000, ..NEARBY };
    let slow = Speed { latency: 300 * MS, ..NEARBY };
    for (what, speed, most_gets, p99) in [("weak", weak, 4100, 100 * MS), ("slow", slow, 2000, 1500 * MS)] {
        *busy.cluster.store.speed.lock() = Some(speed);
        busy.measure("changing", 2000 * MS).await;
        let figures = busy.measure(what, 3000 * MS).await;
        assert!(figures.gets_per_second < most_gets && figures.p99 < p99, "{what}: {figures:?}");
    }
    *busy.cluster.store.speed.lock() = Some(NEARBY);
    busy.measure("recovering", 2000 * MS).await;
    assert!(busy.measure("recovered", 1000 * MS).await.p99 < 25 * MS);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_reach_no_peer_keep_reading_within_the_bound() {
    for count in [75, 150] {
        let mut busy = Busy::start(count, None).await;
        busy.nodes.iter().for_each(|node| busy.cluster.isolate(node, &busy.nodes));
        let figures = busy.measure("cut off", 1000 * MS).await;
        assert!(figures.gets_per_second < 4500 && figures.slowest < 1000 * MS, "{figures:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_relay_costs_each_node_one_short_wait_and_the_store_nothing() {
    let mut busy = Busy::start(12, None).await;
    let (calm, mut worst) = (busy.measure("calm", 1000 * MS).await, Duration::ZERO);
    // Whichever members the relays are. The first is the coordinator, which is another story.
    for silent in busy.nodes.clone().iter().skip(1) {
        busy.nodes.iter().for_each(|node| busy.cluster.hub.cut(&node.name, &silent.name));
        let figures = busy.measure("one is silent", 1000 * MS).await;
        assert!(figures.gets_per_second < calm.gets_per_second * 3 / 2, "{figures:?}");
        worst = worst.max(figures.slowest);
        busy.cluster.hub.heal();
    }
    assert!((calm.slowest..12 * GET).contains(&worst), "{worst:?}");
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_time_out_in_a_roll() {
    const NODES: usize = 60;
    let mut busy = Busy::start(NODES, None).await;
    let calm = busy.measure("calm", 3000 * MS).await;
    for index in 0..NODES {
        let (old, member) = (busy.nodes[index].clone(), busy.nodes[index].incarnation());
        old.commit(Change::Drain { member }).await.unwrap();
        old.commit(Change::Leave { member }).await.unwrap();
        old.env.cancel();
        busy.nodes[index] = busy.join(&old.name).await;
        busy.employ(&busy.nodes[index]);
    }
    let roll = busy.measure("in a roll", Duration::ZERO).await;
    assert!(roll.p99 <= calm.p99 + 5 * MS && roll.slowest <= calm.slowest + 2 * GET, "{roll:?}");
    assert!(roll.slowest_commit < 400 * MS && roll.connects < 15 * NODES as u64, "{roll:?}");
}

#[tokio::test(start_paused = true)]
async fn replies_that_wait_for_the_network_take_bounded_memory() {
    let cluster = Cluster::new(LogConfig { checkpoint_entries: usize::MAX, ..LogConfig::default() });
    let (relay, asker) = (cluster.join("relay").await, cluster.hub.network("asker"));
    let have = relay.current().sequence();
    for table in 0..20 {
        let columns = (0..500).map(|it| (format!("{it:0>100}"), ColumnKind::Float)).collect();
        relay
            .commit(Change::EnsureTable { database: "db".into(), table: format!("t{table}"), columns })
            .await
            .unwrap();
    }
    let ask = async || asker.call(&"relay".into(), Service::Tail, have.encode().into()).await.unwrap();
    let (whole, mut unsent) = (ask().await.len(), Vec::new());
    assert!(whole > 1_000_000);
    for _ in 0..300 {
        unsent.push(ask().await);
    }
    assert!(unsent.iter().map(Bytes::len).sum::<usize>() < 64 << 20);
    drop(unsent);
    assert_eq!(ask().await.len(), whole);
}
