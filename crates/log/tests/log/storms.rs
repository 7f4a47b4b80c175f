//! Many nodes that ask for the same new columns at once, and what each node is sent meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_base::{Env, HashMap};
use windlass_catalog::Change;
use windlass_log::{CommitError, Log, LogConfig, LogError};
use windlass_peer::{Address, CallError, Handler, Network, Service};

use crate::fixture::{Cluster, Node, Speed, column, table};

const MS: Duration = Duration::from_millis(1);
const PUSH: u8 = 2;

/// A call as it was sent.
#[derive(Clone)]
struct Call {
    from: Address,
    to: Address,
    service: Service,
    request: Bytes,
}

#[derive(Default)]
struct Tap {
    calls: Mutex<Vec<Call>>,
    /// Makes each call to `Service::Log` that carries intents take a second.
    slow: AtomicBool,
}

struct Tapped(Arc<dyn Network>, Arc<Tap>);

#[async_trait]
impl Network for Tapped {
    fn address(&self) -> &Address {
        self.0.address()
    }

    fn serve(&self, env: &Env, service: Service, handler: Arc<dyn Handler>) {
        self.0.serve(env, service, handler);
    }

    async fn call(&self, to: &Address, service: Service, request: Bytes) -> Result<Bytes, CallError> {
        let call = Call { from: self.address().clone(), to: to.clone(), service, request: request.clone() };
        let slow = self.1.slow.load(Relaxed) && call.carries(b"db");
        self.1.calls.lock().push(call);
        sleep(if slow { 1000 * MS } else { MS }).await;
        self.0.call(to, service, request).await
    }
}

impl Call {
    fn is_push(&self) -> bool {
        self.service == Service::Log && self.request[0] == PUSH
    }

    fn carries(&self, name: &[u8]) -> bool {
        !self.is_push() && self.request.windows(name.len()).any(|window| window == name)
    }
}

struct Fleet {
    cluster: Cluster,
    nodes: Vec<Node>,
    tap: Arc<Tap>,
}

impl Fleet {
    async fn start(count: usize) -> Self {
        let (cluster, tap, mut nodes) =
            (Cluster::new(LogConfig::default()), Arc::<Tap>::default(), Vec::new());
        *cluster.store.speed.lock() = Some(Speed { latency: 2 * MS, gets_per_second: 100_000 });
        for name in (0..count).map(|index| format!("n{index}")) {
            let (env, network) =
                (cluster.env.child(), Arc::new(Tapped(cluster.hub.network(&name), tap.clone())));
            let log = Log::open(&env, cluster.bucket(), network, LogConfig::default()).await.unwrap();
            log.join(&name, "", "").await.unwrap();
            nodes.push(Node { name, env, log });
        }
        nodes[0].commit(column("t", "first")).await.unwrap();
        sleep(2000 * MS).await;
        tap.calls.lock().clear();
        Self { cluster, nodes, tap }
    }

    /// Has every node ask for one column at once, and returns how long the slowest took.
    async fn race(&self, name: &str) -> Duration {
        let began = Instant::now();
        for outcome in join_all(self.nodes.iter().map(|node| node.commit(column("t", name)))).await {
            outcome.unwrap();
        }
        began.elapsed()
    }

    /// The most calls of some kind that any one node was sent.
    fn busiest(&self, counts: impl Fn(&Call) -> bool) -> usize {
        let mut each = HashMap::<Address, usize>::default();
        self.tap.calls.lock().iter().filter(|call| counts(call)).for_each(|call| {
            *each.entry(call.to.clone()).or_default() += 1;
        });
        each.into_values().max().unwrap_or(0)
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_hears_from_every_racer() {
    let fleet = Fleet::start(150).await;
    let before = fleet.nodes[0].current().sequence().0;
    assert!(fleet.race("raced").await < 50 * MS);
    assert!(fleet.busiest(|call| call.carries(b"raced")) <= 25);
    assert_eq!(fleet.nodes[0].current().sequence().0, before + 1);
    for node in &fleet.nodes {
        let database = node.current().database_named("db").unwrap().id;
        assert!(node.table(database, "t").await.unwrap().unwrap().column("raced").is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn entries_of_new_columns_are_pushed_to_the_relays_alone_and_reach_all() {
    for count in [20, 100] {
        let fleet = Fleet::start(count).await;
        for index in 0..50 {
            fleet.nodes[9].commit(column("t", &format!("c{index}"))).await.unwrap();
        }
        assert!(fleet.tap.calls.lock().iter().filter(|call| call.is_push()).count() <= 2 * 50);
        let (last, gets) = (fleet.nodes[9].current().sequence(), fleet.cluster.store.gets.load(Relaxed));
        let began = Instant::now();
        assert_eq!(fleet.nodes[13].catch_up(last).await.unwrap().sequence(), last);
        assert!(began.elapsed() < 5 * MS && fleet.cluster.store.gets.load(Relaxed) == gets);
        assert_eq!(fleet.nodes[14].fresh().await.unwrap().sequence(), last);
        let held = fleet.nodes[9].commit(Change::Hold).await.unwrap().sequence();
        sleep(20 * MS).await;
        assert!(fleet.nodes.iter().all(|node| node.current().sequence() == held));
    }
}

#[tokio::test(start_paused = true)]
async fn any_one_node_may_pause_and_new_columns_wait_under_a_second() {
    for paused in 0..12 {
        let mut fleet = Fleet::start(12).await;
        let node = fleet.nodes.remove(paused);
        fleet.cluster.isolate(&node, &fleet.nodes);
        let took = fleet.race("raced").await;
        assert!(took < if paused == 0 { 900 * MS } else { 480 * MS }, "{took:?} beside node {paused}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_peer_is_sent_nothing_twice() {
    let fleet = Fleet::start(40).await;
    let coordinator = fleet.nodes[0].current().coordinator();
    fleet.tap.slow.store(true, Relaxed);
    let asks = fleet.nodes.iter().map(|node| node.commit(column("t", &format!("<{}>", node.name))));
    assert!(join_all(asks).await.iter().all(Result::is_ok));
    for node in &fleet.nodes {
        let calls = fleet.tap.calls.lock();
        assert!(calls.iter().filter(|call| call.carries(format!("<{}>", node.name).as_bytes())).count() <= 2);
    }
    assert_eq!(fleet.nodes[0].current().coordinator(), coordinator);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_wishes_is_shed_and_holds_up_no_order() {
    let fleet = Fleet::start(12).await;
    *fleet.cluster.store.speed.lock() = Some(Speed { latency: 100 * MS, gets_per_second: 100_000 });
    let node = &fleet.nodes[6];
    let flood = (0..400).map(|call| {
        node.commit_all((0..200).map(|index| column("t", &format!("c{call}_{index}")).into()).collect())
    });
    let order = async {
        sleep(500 * MS).await;
        let began = Instant::now();
        node.commit(Change::Hold).await.unwrap();
        began.elapsed()
    };
    let (outcomes, waited) = tokio::join!(join_all(flood), order);
    let granted = outcomes.iter().filter(|outcome| outcome.is_ok()).count();
    assert!((50..400).contains(&granted) && waited < 800 * MS, "{granted} granted, {waited:?}");
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(_) | Err(LogError::Unavailable(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_wish_that_surfaces_after_a_drop_brings_nothing_back() {
    let fleet = Fleet::start(20).await;
    fleet.nodes[6].commit(column("doomed", "c")).await.unwrap();
    let doomed = table(&fleet.nodes[0], "doomed").await.unwrap();
    fleet.nodes[0].commit(Change::DropTable { database: doomed.database, table: doomed.id }).await.unwrap();
    let copies: Vec<_> =
        fleet.tap.calls.lock().iter().filter(|call| call.carries(b"doomed")).cloned().collect();
    assert_eq!(copies.len(), 2);
    for Call { from, to, service, request } in copies {
        fleet.cluster.hub.network(&format!("late {from}")).call(&to, service, request).await.unwrap();
    }
    assert!(table(&fleet.nodes[0], "doomed").await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_missed_a_drop_is_judged_by_its_whole_line() {
    let fleet = Fleet::start(3).await;
    let old = table(&fleet.nodes[2], "t").await.unwrap();
    fleet.cluster.hub.cut("n0", "n2");
    fleet.nodes[0].commit(Change::DropTable { database: old.database, table: old.id }).await.unwrap();
    let columns = ["first", "second"].map(|name| (name.into(), windlass_base::ColumnKind::Float)).into();
    let line = Change::EnsureTable { database: "db".into(), table: "t".into(), columns };
    assert!(!matches!(fleet.nodes[2].commit(line).await, Err(CommitError::Refused(_))));
    assert_eq!(table(&fleet.nodes[0], "t").await.unwrap().column_count(), 2);
}
