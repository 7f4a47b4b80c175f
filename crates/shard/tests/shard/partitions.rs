//! A database is cut in another order.

use windlass_base::{ColumnId, StreamId};
use windlass_batch::{Cause, Verdict};
use windlass_catalog::records::PARTITION;
use windlass_catalog::{Change, Group, Position, RowFilter};
use windlass_gather::shards_for;
use windlass_repair::{Depth, Repair, verify};
use windlass_scan::{Column, Comparison, Literal, Predicate, Scan, Test};
use windlass_shard::Config;

use crate::harness::{Cluster, Node, Point, Table, fleet, pass, points, scan};

impl Cluster {
    /// Cuts a database evenly among `owners`, by its device or else by hash.
    pub async fn repartition(&self, table: Table, by_device: bool, owners: &[&Node]) {
        let group = Group { tag: "device".into(), tables: vec![(table.id, ColumnId(0))] };
        let cuts = (1..).map(|index| Position::new(table.id, u64::MAX / owners.len() as u64 * index));
        let children = owners
            .iter()
            .zip([Position::MIN].into_iter().chain(cuts))
            .map(|(it, at)| (at, it.id()))
            .collect();
        let parents = self.shards(table).iter().map(|shard| (shard.id, shard.epoch)).collect();
        let groups = Vec::from_iter(by_device.then_some(group));
        self.commit(Change::Repartition { parents, forgotten: Vec::new(), groups, children }).await;
    }
}

/// A table with one flush, in two shards by hash.
async fn scene(config: Config) -> (Cluster, [Node; 2], Table) {
    scene_on(Cluster::at(PARTITION.level(), config).await).await
}

async fn scene_on(cluster: Cluster) -> (Cluster, [Node; 2], Table) {
    let nodes = [cluster.node("a").await, cluster.node("b").await];
    let table = cluster.table("db", &nodes[0]).await;
    cluster.write(table, &fleet(0, 1)).await;
    pass(2).await;
    nodes[0].shards.flush_all().await;
    cluster.reshard(table, &nodes.each_ref()).await;
    pass(2).await;
    (cluster, nodes, table)
}

fn sorted(lists: &[&[Point]]) -> Vec<Point> {
    let mut all = lists.concat();
    all.sort_unstable();
    all
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_names_the_tag_visits_one_shard_and_finds_old_and_new_rows() {
    let (cluster, [a, b], table) = scene(Config::default()).await;
    cluster.repartition(table, true, &[&a, &b, &a, &b]).await;
    cluster.write(table, &fleet(1, 2)).await;
    let test = |test| Predicate::Test(Column::tag(ColumnId(0)), test);
    let text = |device: u32| Literal::Text(device.to_string());
    let is = |device| test(Test::Compare(Comparison::Equal, text(device)));
    let cases = (0..100).step_by(7).map(|device| (is(device), vec![device], 1)).chain([
        (test(Test::In((0..50).map(text).collect())), (0..50).collect(), 4),
        (Predicate::Or(vec![is(3), test(Test::IsNull)]), vec![3], 4),
        (Predicate::And(vec![test(Test::IsNotNull), Predicate::Or(vec![is(3), is(3)])]), vec![3], 1),
        (test(Test::NotIn((1..100).map(text).collect())), vec![0], 4),
        (Predicate::Or(Vec::new()), Vec::new(), 1),
    ]);
    for (filter, devices, shards) in cases {
        let (scan, query) =
            (Scan { filters: vec![filter], ..scan(table) }, cluster.reader().begin().await.unwrap());
        assert_eq!(
            shards_for(query.catalog().database(table.database).unwrap(), &scan).len(),
            shards,
            "{scan:?}"
        );
        let found = points(query.scan(table.database, scan).await.unwrap()).await.unwrap();
        assert_eq!(found, Vec::from_iter(devices.into_iter().flat_map(|it| [(it, 0, 1), (it, 1, 2)])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_for_the_old_order_is_refused_and_no_write_waits_for_an_owner() {
    let (cluster, [a, b], table) = scene(Config::default()).await;
    let stale = cluster.batch(table, &cluster.shard(table), &fleet(0, 9));
    cluster.write(table, &fleet(0, 2)).await;
    [&a, &b].iter().for_each(|node| node.link.hold("put shard/"));
    cluster.repartition(table, true, &[&b, &a, &b]).await;
    assert_eq!(cluster.send(&stale).await.unwrap(), Verdict::Refused(Cause::Moved));
    cluster.write(table, &fleet(0, 3)[..50]).await;
    [&a, &b].iter().for_each(|node| node.link.release("put shard/"));
    assert_eq!(cluster.read(table).await, sorted(&[&fleet(0, 3)[..50], &fleet(0, 2)[50..]]));
}

/// One parent has flushed a slot and the other has not, so the children read it again.
#[tokio::test(start_paused = true)]
async fn rows_that_a_parent_had_flushed_are_not_applied_again() {
    let (cluster, [a, _b], table) = scene(Config::default()).await;
    cluster.write(table, &fleet(1, 2)).await;
    let expected = cluster.read(table).await;
    a.shards.flush_all().await;
    cluster.repartition(table, true, &[&a]).await;
    assert_eq!(cluster.read(table).await, expected);
    a.shards.flush_all().await;
    assert_eq!(a.shards.segment_infos().iter().map(|it| it.points).sum::<u64>(), 200);
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_parent_had_flushed_are_not_read_from_the_store() {
    let mut config = Config::default();
    config.streams.cache_bytes = 0;
    let (cluster, [a, b], table) = scene(config).await;
    let bytes = |node: &Node| node.env.metrics().counter("stream_stored_read_bytes", "").get();
    let before = bytes(&a) + bytes(&b);
    for time in 1..20 {
        cluster.write(table, &fleet(time, 2)).await;
    }
    let expected = cluster.read(table).await;
    let (both_halves, before) = (bytes(&a) + bytes(&b) - before, bytes(&a));
    a.shards.flush_all().await;
    cluster.repartition(table, true, &[&a]).await;
    assert_eq!(cluster.read(table).await, expected);
    assert!((1..both_halves * 3 / 4).contains(&(bytes(&a) - before)));
}

#[tokio::test(start_paused = true)]
async fn shards_on_several_streams_change_their_order_with_rows_in_each() {
    let (cluster, [a, b], table) = scene_on(Cluster::new().await).await;
    cluster
        .commit(
            windlass_catalog::HomePlan { names: vec![a.name.clone(), b.name.clone()], loggers: 2 }.change(),
        )
        .await;
    let streams = || -> Vec<StreamId> {
        let catalog = cluster.client.log.current();
        cluster.shards(table).iter().map(|it| catalog.route(it).unwrap().stream).collect()
    };
    while streams()[0] == streams()[1] {
        cluster.write(table, &fleet(0, 2)).await;
        crate::harness::settle().await;
    }
    cluster.commit(Change::PlanStreams(Default::default())).await;
    cluster.write(table, &fleet(0, 3)).await;
    let left = streams();
    assert_ne!(left[0], left[1]);
    cluster.repartition(table, true, &[&a, &b]).await;
    assert!(streams().iter().min() > left.iter().max());
    cluster.write(table, &fleet(0, 4)[..50]).await;
    let expected = sorted(&[&fleet(0, 4)[..50], &fleet(0, 3)[50..]]);
    assert_eq!(cluster.read(table).await, expected);
    pass(300).await;
    assert!(left.iter().all(|&it| !cluster.client.log.current().is_stream_used(it)));
    assert_eq!(cluster.read(table).await, expected);
}

#[tokio::test(start_paused = true)]
async fn deleted_rows_stay_deleted_there_and_back_and_a_repair_finds_rows_of_the_old_order() {
    let (cluster, [a, b], table) = scene(Config::default()).await;
    cluster.write(table, &fleet(1, 2)).await;
    let (mut expected, backup) = (cluster.read(table).await, cluster.back_up().await);
    let (env, bucket) = (&cluster.client.env, &cluster.bucket());
    for (device, by_device) in [(7u32, true), (8, false), (9, true)] {
        cluster.repartition(table, by_device, &[&a, &b, &a]).await;
        let rows = RowFilter { first: 0, last: 1, tags: vec![(ColumnId(0), device.to_string())] };
        cluster
            .commit(Change::DeleteRows {
                database: table.database,
                table: table.id,
                rows,
                nonce: device.into(),
            })
            .await;
        expected.retain(|it| it.0 != device);
        pass(300).await;
        assert_eq!(cluster.client.log.current().database(table.database).unwrap().delete_count(), 0);
        assert_eq!(cluster.read(table).await, expected);
        assert!(verify(env, bucket, Depth::Contents).await.unwrap().is_sound());
    }
    let (lost, shard) = (a.shards.segment_infos(), cluster.shards(table)[1].clone());
    for node in [&a, &b] {
        cluster.kill(node).await;
    }
    let manifest = windlass_shard::manifest_key(shard.database, shard.id);
    for key in std::collections::BTreeSet::from_iter(lost.into_iter().map(|it| it.key).chain([manifest])) {
        cluster.lose(&key).await;
    }
    let (backup, set_aside) = (Some(&backup), &|_: windlass_repair::Rivals| panic!("no value has a rival"));
    let repair = Repair { env, bucket, backup, depth: Depth::Contents, accept_loss: true, set_aside };
    assert!(repair.run(|_, _, _| {}).await.unwrap().is_sound());
    cluster.assign_all(&cluster.node("c").await).await;
    pass(5).await;
    assert_eq!(cluster.read(table).await, expected);
}

#[tokio::test(start_paused = true)]
async fn much_data_of_an_earlier_order_is_sorted_anew_only_in_spare_time() {
    let (cluster, host) = (Cluster::new().await, std::sync::Arc::new(windlass_base::SeededHost::new(1)));
    let node = cluster.node_on("a", host.clone()).await;
    let table = cluster.table("db", &node).await;
    let count = |name| node.env.metrics().counter(name, "").get();
    // Noise, so that five of these sets are more than is sorted anew at once.
    let flush = async |set: i64, times: i64| {
        let times = (0..times).map(|it| set * 1_000_000 + it);
        let readings =
            times.flat_map(|time| fleet(time, 0)).map(|it| (it.0, it.1, cluster.env.random() as i64));
        let readings = Vec::from_iter(readings);
        for part in readings.chunks(50_000) {
            cluster.write(table, part).await;
        }
        pass(1).await;
        node.shards.flush_all().await;
        readings
    };
    let stay_busy = async |seconds| {
        for _ in 0..seconds {
            host.add_loop_demand(std::time::Duration::from_millis(700));
            pass(1).await;
        }
    };
    let mut written = Vec::new();
    for set in 0..5 {
        written.push(flush(set, 4_400).await);
    }
    pass(2).await;
    cluster.repartition(table, true, &[&node]).await;
    written.push(flush(5, 4_400).await);
    stay_busy(120).await;
    assert_eq!((count("compacted_bytes"), node.shards.segment_infos().len()), (0, 6));

    for set in 6..12 {
        written.push(flush(set, 1).await);
        stay_busy(5).await;
    }
    assert!((1..1 << 20).contains(&count("compacted_bytes")), "new segments are merged meanwhile");

    let fetched = count("segment_fetched_bytes");
    pass(60).await;
    let stored = node.shards.segment_infos().iter().map(|it| it.bytes).sum::<u64>();
    assert!(count("compacted_bytes") > stored * 2 / 3 && node.shards.segment_infos().len() < 6);
    assert!(count("segment_fetched_bytes") - fetched < 2 * stored);
    assert!(cluster.read(table).await == sorted(&Vec::from_iter(written.iter().map(Vec::as_slice))));
}
