//! Scans that other nodes than the owner answer.

use std::time::Duration;

use futures::StreamExt;
use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::records::QUERY_ROLE;
use windlass_catalog::{Change, Position, SUPPORTED_LEVEL};
use windlass_gather::{Frames, Reader};
use windlass_scan::{
    Aggregate, Column, Comparison, Datum, Function, Literal, Merger, Output, Predicate, Scan, Test,
};
use windlass_shard::Config;

use crate::erasing::delete_device;
use crate::harness::{Cluster, Node, Point, Table, fleet, pass, points, scan, settle};

/// A table on `owner`, and a query node.
pub struct Stage {
    pub cluster: Cluster,
    pub owner: Node,
    pub follower: Node,
    pub table: Table,
}

impl Stage {
    pub async fn new(config: Config) -> Self {
        let cluster = Cluster::at(QUERY_ROLE.level(), config).await;
        let (owner, follower) = (cluster.node("a").await, cluster.node("query").await);
        let table = cluster.table("db", &owner).await;
        Self { cluster, owner, follower, table }
    }

    /// Opens a scan that the follower must answer.
    pub async fn open(&self) -> Frames {
        let before = followed(&self.cluster);
        let query = reader(&self.follower).begin().await.unwrap();
        let frames = query.scan(self.table.database, scan(self.table)).await.unwrap();
        assert_eq!(followed(&self.cluster) - before, self.cluster.shards(self.table).len() as u64);
        frames
    }

    pub async fn read(&self) -> Vec<Point> {
        points(self.open().await).await.unwrap()
    }

    pub async fn write(&self, points: &[Point]) {
        self.cluster.write(self.table, points).await;
    }
}

pub fn reader(node: &Node) -> Reader {
    Reader::new(&node.env, node.network.clone(), node.log.clone())
}

/// The scans that followers have begun, on all nodes.
fn followed(cluster: &Cluster) -> u64 {
    cluster.env.metrics().counter("follower_scans", "").get()
}

fn quickly_trimmed() -> Config {
    let mut config = Config::default();
    config.streams.trim_interval = Duration::from_millis(20);
    config
}

#[tokio::test(start_paused = true)]
async fn a_follower_has_every_acknowledged_write_through_flushes_a_move_a_split_and_a_merge() {
    let it = Stage::new(Config::default()).await;
    let (Stage { cluster, owner, table, .. }, b) = (&it, it.cluster.node("b").await);
    for round in 0..6 {
        match round {
            1 => owner.shards.flush_all().await,
            2 => owner.shards.compact_all().await.unwrap(),
            3 => cluster.hand(*table, &b).await,
            4 => cluster.split(&cluster.shard(*table), Position::new(table.id, 1 << 63), [owner, &b]).await,
            5 => cluster.reshard(*table, &[owner]).await,
            _ => {}
        }
        for time in [0, round + 1] {
            pass(2).await;
            it.write(&fleet(time, round)).await;
            let seen = it.read().await;
            assert!(seen.contains(&(99, time, round)));
            assert_eq!(seen, cluster.read(*table).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_flushed_and_trimmed_before_a_follower_has_fetched_them_are_not_passed_over() {
    let it = Stage::new(quickly_trimmed()).await;
    pass(3).await;
    assert_eq!(it.read().await, []);
    // It hears of the first flush, and from then on waits for the manifest and fetches nothing by itself.
    it.follower.link.hold("get shard/");
    for time in 0..2 {
        let floor = || it.follower.log.current().streams().next().unwrap().floor;
        let before = floor();
        it.write(&[(1, time, 1)]).await;
        it.owner.shards.flush_all().await;
        while floor() == before {
            settle().await;
        }
        pass(1).await;
    }
    let manifest_comes = async {
        settle().await;
        it.follower.link.release("get shard/");
    };
    assert_eq!(tokio::join!(it.read(), manifest_comes).0, [(1, 0, 1), (1, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_follower_does_not_show_rows_whose_deletion_was_retired() {
    let it = Stage::new(Config::default()).await;
    let (cluster, database) = (&it.cluster, it.table.database);
    it.write(&[(1, 1, 1), (2, 1, 1)]).await;
    assert_eq!(it.read().await.len(), 2);
    cluster.commit(delete_device(it.table, 1)).await;
    let purge = cluster.reader().begin().await.unwrap();
    purge.purge(database).await.unwrap();
    cluster.commit(Change::RetireDeletes { database, through: purge.catalog().sequence() }).await;
    assert_eq!(it.read().await, [(2, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_not_heard_of_a_drop_does_not_answer_from_what_a_flush_has_left() {
    let it = Stage::new(Config::default()).await;
    let (cluster, b) = (&it.cluster, it.cluster.node("b").await);
    cluster.hand(it.table, &b).await;
    it.write(&[(1, 1, 1)]).await;
    pass(3).await;
    it.follower.link.hold("get shard/");
    let (query, table) = (reader(&it.follower).begin().await.unwrap(), it.table);
    let answer =
        cluster.env.spawn(async move { points(query.scan(table.database, scan(table)).await?).await });
    settle().await;
    // The first owner still writes the stream, and would bring the news with the rows.
    cluster.deafen(&it.owner).await;
    cluster.deafen(&it.follower).await;
    cluster.commit(Change::DropTable { database: table.database, table: table.id }).await;
    settle().await;
    b.shards.flush_all().await;
    it.follower.link.release("get shard/");
    settle().await;
    cluster.undeafen(&it.follower);
    assert_eq!(answer.await.unwrap(), Err(windlass_gather::Error::Dropped));
}

#[tokio::test(start_paused = true)]
async fn a_follower_frees_what_the_owner_has_flushed_and_ends_when_it_is_idle() {
    let it = Stage::new(Config::default()).await;
    it.write(&fleet(1, 1)).await;
    it.read().await;
    pass(5).await;
    assert!(it.follower.gauge("followed_bytes") > 0);
    it.owner.shards.flush_all().await;
    pass(25).await;
    assert_eq!(["followed_shards", "followed_bytes"].map(|name| it.follower.gauge(name)), [1, 0]);
    pass(120).await;
    assert_eq!(it.follower.gauge("followed_shards"), 0);
    assert_eq!(it.cluster.client.log.current().pins().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_owner_answers_for_a_follower_that_cannot_and_a_follower_for_a_shard_without_an_owner() {
    let it = Stage::new(Config::default()).await;
    let (cluster, b) = (&it.cluster, it.cluster.node("b").await);
    cluster.hand(it.table, &b).await;
    it.write(&[(1, 1, 1)]).await;
    it.follower.link.hold("get shard/");
    let query = reader(&it.follower).begin().await.unwrap();
    let frames = query.scan(it.table.database, scan(it.table)).await.unwrap();
    assert_eq!((points(frames).await.unwrap(), followed(cluster)), (vec![(1, 1, 1)], 0));
    it.follower.link.release("get shard/");
    pass(5).await;
    cluster.kill(&b).await;
    it.write(&[(1, 1, 2)]).await;
    assert_eq!(cluster.read(it.table).await, [(1, 1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_keeps_waiting_for_one_shard_comes_to_follow_it() {
    let cluster = Cluster::at(
        QUERY_ROLE.level(),
        Config { memory_cache_bytes: 1, index_cache_bytes: 1, ..Config::default() },
    )
    .await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let (table, reader) = (cluster.table("db", &a).await, reader(&b));
    cluster.write(table, &[(1, 1, 1)]).await;
    a.shards.flush_all().await;
    for (pause, scans, follows) in [(100, 100, false), (0, 2_000, true)] {
        for _ in 0..scans {
            let frames = reader.read(async |query| query.scan(table.database, scan(table)).await).await;
            assert_eq!(points(frames.unwrap().unwrap()).await.unwrap(), [(1, 1, 1)]);
            tokio::time::advance(Duration::from_millis(pause)).await;
        }
        assert_eq!(followed(&cluster) > 0, follows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_heavy_scan_leaves_its_owner_in_parts_that_count_each_row_once() {
    let it = Stage::new(Config { shared_scan_points: 1, memory_cache_bytes: 1, ..Config::default() }).await;
    let (Stage { cluster, owner, table, .. }, other) = (&it, it.cluster.node("query2").await);
    for time in 0..5 {
        it.write(&fleet(time * 1000, 1)).await;
        owner.shards.flush_all().await;
    }
    it.write(&[(0, 0, 11), (0, -5, 100)]).await;
    owner.link.hold(&format!("get shard/{}/", table.database));
    let sum = Aggregate::Of(Function::Sum, Column { id: ColumnId(1), kind: ColumnKind::Integer });
    let output = Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates: vec![sum] };
    let (mut merger, query) = (Merger::new(&output), cluster.reader().begin().await.unwrap());
    let frames = query.scan(table.database, Scan { output, ..scan(*table) }).await.unwrap();
    for frame in frames.collect::<Vec<_>>().await {
        merger.push(&frame.unwrap()).unwrap();
    }
    assert_eq!(merger.finish().vectors[0].get(0), Datum::Word(500 + 10 + 100));
    let pins = |node: &Node| node.log.current().pins_of(node.id()).count();
    assert_eq!(([&it.follower, &other].map(pins), followed(cluster)), ([1, 1], 2));
}

#[tokio::test(start_paused = true)]
async fn a_lookup_that_waits_for_the_store_starts_no_follower_but_a_scan_of_everything_does() {
    let config =
        Config { shared_scan_points: 1, memory_cache_bytes: 1, index_cache_bytes: 1, ..Config::default() };
    let cluster = Cluster::at(QUERY_ROLE.level(), config).await;
    let (owner, _other) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &owner).await;
    for time in 0..5 {
        cluster.write(table, &fleet(time * 1000, 1)).await;
        owner.shards.flush_all().await;
    }
    let device = Test::Compare(Comparison::Equal, Literal::Text("7".into()));
    let sum = Aggregate::Of(Function::Sum, Column { id: ColumnId(1), kind: ColumnKind::Integer });
    let output = Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates: vec![sum] };
    let gets = format!("get shard/{}/", table.database);
    for (filters, total, follows) in
        [(vec![Predicate::Test(Column::tag(ColumnId(0)), device)], 5, false), (Vec::new(), 500, true)]
    {
        owner.link.hold(&gets);
        let (mut merger, query) = (Merger::new(&output), cluster.reader().begin().await.unwrap());
        let asked = query.scan(table.database, Scan { output: output.clone(), filters, ..scan(table) });
        let release = async {
            pass(2).await;
            owner.link.release(&gets);
        };
        for frame in tokio::join!(asked, release).0.unwrap().collect::<Vec<_>>().await {
            merger.push(&frame.unwrap()).unwrap();
        }
        assert_eq!(merger.finish().vectors[0].get(0), Datum::Word(total));
        assert_eq!(followed(&cluster) > 0, follows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_without_room_leaves_the_scans_to_the_owner_and_does_not_keep_trying() {
    let mut cluster = Cluster::at(QUERY_ROLE.level(), Config::default()).await;
    let table = cluster.table("db", &cluster.node("a").await).await;
    cluster.config.unflushed_bytes = 1;
    let small = cluster.node("query").await;
    for time in 0..30 {
        cluster.write(table, &[(1, time, 1)]).await;
        let frames = reader(&small).begin().await.unwrap().scan(table.database, scan(table)).await.unwrap();
        assert_eq!(points(frames).await.unwrap().len(), time as usize + 1);
        pass(1).await;
    }
    assert_eq!(small.link.count("get shard/"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_next_owner_follows_until_it_has_the_rows_or_says_that_it_has_no_room() {
    let mut cluster = Cluster::at(SUPPORTED_LEVEL, Config::default()).await;
    let owner = cluster.node("a").await;
    let table = cluster.table("db", &owner).await;
    let (shards, next) = ([cluster.shard(table).id], cluster.node("b").await);
    cluster.config.unflushed_bytes = 1;
    let small = cluster.node("c").await;
    for time in 0..2 {
        cluster.write(table, &[(1, time, 1)]).await;
        pass(2).await;
    }
    assert_eq!(owner.shards.unflushed_among(&shards), shards);
    assert!(!small.shards.follow_until_level(&shards).await);
    assert!(next.shards.follow_until_level(&shards).await);
    owner.shards.flush(&shards, Duration::ZERO).await;
    assert_eq!(owner.shards.unflushed_among(&shards), []);
}
