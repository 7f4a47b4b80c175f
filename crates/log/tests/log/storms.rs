//! Many nodes that ask for the same new columns at once, and what each node is sent meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_base::{ColumnKind, Env, HashMap};
use windlass_catalog::{Change, Intent};
use windlass_log::{CommitError, Log, LogConfig, LogError};
use windlass_peer::{Address, CallError, Handler, Network, Service};

use crate::fixture::{Cluster, Node, Speed, column, table};

const MS: Duration = Duration::from_millis(1);
const PUSH: u8 = 2;
const BYTE_TIME: Duration = Duration::from_nanos(80);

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
    /// Gives each node a link that sends a byte in [`BYTE_TIME`]. These are the times at which they are free.
    links: Mutex<Option<HashMap<Address, Instant>>>,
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
        self.1.send(self.address(), &request).await;
        let reply = self.0.call(to, service, request).await?;
        self.1.send(to, &reply).await;
        Ok(reply)
    }
}

impl Tap {
    async fn send(&self, from: &Address, message: &[u8]) {
        let sent = self.links.lock().as_mut().map(|links| {
            let free = links.entry(from.clone()).or_insert_with(Instant::now);
            *free = Instant::now().max(*free) + BYTE_TIME * message.len() as u32;
            *free
        });
        OptionFuture::from(sent.map(sleep_until)).await;
    }

    fn longest_queue(&self) -> Duration {
        let last = self.links.lock().iter().flat_map(HashMap::values).copied().max();
        last.map_or(Duration::ZERO, |it| it.saturating_duration_since(Instant::now()))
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

/// Tables of 1,300 bytes each.
fn tables(database: &str, count: usize) -> Vec<Intent> {
    let columns = Vec::from_iter((0..60).map(|it| (format!("sensor_{it:03}_reading"), ColumnKind::Float)));
    let table = |it| Change::EnsureTable {
        database: database.into(),
        table: format!("t{it}"),
        columns: columns.clone(),
    };
    (0..count).map(|it| table(it).into()).collect()
}

#[tokio::test(start_paused = true)]
async fn tables_in_bulk_fill_no_link_and_hold_up_no_new_column() {
    let fleet = Fleet::start(30).await;
    *fleet.tap.links.lock() = Some(HashMap::default());
    let makers = fleet.nodes[10..18].iter().map(async |node| {
        for round in 0..3 {
            while node.commit_all(tables(&format!("{}_{round}", node.name), 200)).await.is_err() {}
        }
    });
    let (mut slowest, mut longest_queue) = (Duration::ZERO, Duration::ZERO);
    let others = async {
        for index in 0.. {
            let (node, began) = (&fleet.nodes[index % 30], Instant::now());
            node.fresh().await.unwrap();
            node.commit(column("t", &format!("c{index}"))).await.unwrap();
            (slowest, longest_queue) =
                (slowest.max(began.elapsed()), longest_queue.max(fleet.tap.longest_queue()));
            sleep(20 * MS).await;
        }
    };
    tokio::select! { biased; _ = join_all(makers) => {}, () = others => {} }
    assert!(slowest < 2000 * MS && longest_queue < 1000 * MS, "{slowest:?}, {longest_queue:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_sends_a_bounded_piece_of_its_tables_until_that_is_answered() {
    let fleet = Fleet::start(3).await;
    fleet.tap.slow.store(true, Relaxed);
    let calls = ["db", "db1", "db2"].map(|database| fleet.nodes[1].commit_all(tables(database, 2000)));
    assert!(tokio::time::timeout(500 * MS, join_all(calls)).await.is_err());
    assert!(tokio::time::timeout(400 * MS, fleet.nodes[1].commit_all(tables("db", 2000))).await.is_err());
    assert!(fleet.tap.calls.lock().iter().map(|call| call.request.len()).sum::<usize>() < 1100 << 10);

    fleet.tap.slow.store(false, Relaxed);
    sleep(1000 * MS).await;
    let mut intents = tables("db3", 2000);
    intents[1500] =
        Change::EnsureTable { database: "db3".into(), table: String::new(), columns: Vec::new() }.into();
    let verdicts = fleet.nodes[1].commit_all(intents).await.unwrap();
    assert!(verdicts.iter().enumerate().all(|(at, verdict)| verdict.is_ok() == (at != 1500)));
    assert_eq!(fleet.nodes[1].current().database_named("db3").unwrap().table_count, 1999);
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
