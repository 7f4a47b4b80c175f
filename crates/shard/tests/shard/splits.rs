//! Splitting shards.

use windlass_catalog::Position;

use crate::harness::{Cluster, WINDOWS, fleet, pass, points, scan, settle};

#[tokio::test(start_paused = true)]
async fn children_inherit_segments_and_the_wal() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    a.shards.flush_all().await;
    cluster.write(table, &fleet(1, 2)[25..]).await;
    let begun_before = cluster.reader().begin().await.unwrap();
    cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 63), [&a, &b]).await;
    cluster.write(table, &fleet(1, 3)[50..]).await;
    let expected = [&fleet(1, 1)[..25], &fleet(1, 2)[25..50], &fleet(1, 3)[50..]].concat();
    assert_eq!(cluster.read(table).await, expected);
    assert_eq!(
        points(begun_before.scan(table.database, scan(table)).await.unwrap()).await.unwrap(),
        expected
    );
    pass(300).await;
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
    assert_eq!(cluster.read(table).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_child_that_was_never_claimed_can_be_split_again() {
    let cluster = Cluster::new().await;
    let (a, b, c) = (cluster.node("a").await, cluster.node("b").await, cluster.node("c").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    b.link.hold("get shard/");
    cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 63), [&b, &c]).await;
    cluster.deafen(&b).await;
    pass(300).await;
    cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 62), [&c, &c]).await;
    settle().await;
    b.link.release("get shard/");
    pass(300).await;
    assert_eq!(b.link.count("put shard/"), 0, "its manifest was sealed");
    assert_eq!(cluster.read(table).await, fleet(1, 1));
}

#[tokio::test(start_paused = true)]
async fn an_inherited_segment_goes_when_the_last_heir_lets_go() {
    for window in WINDOWS {
        let cluster = Cluster::with_window(window).await;
        let (a, b, c) = (cluster.node("a").await, cluster.node("b").await, cluster.node("c").await);
        let table = cluster.table("db", &a).await;
        for reading in 1..=2 {
            cluster.write(table, &fleet(1, reading)).await;
            a.shards.flush_all().await;
        }
        let inherited = cluster.segment_keys().await;
        cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 63), [&b, &c]).await;
        settle().await;
        b.shards.compact_all().await.unwrap();
        pass(200).await;
        cluster.pass_window().await;
        let keys = cluster.segment_keys().await;
        assert!(keys.len() == 3 && inherited.iter().all(|key| keys.contains(key)), "{keys:?}");
        assert_eq!(cluster.read(table).await, fleet(1, 2));
        c.shards.compact_all().await.unwrap();
        pass(200).await;
        cluster.pass_window().await;
        let keys = cluster.segment_keys().await;
        assert!(keys.len() == 2 && inherited.iter().all(|key| !keys.contains(key)), "{keys:?}");
        assert_eq!(cluster.read(table).await, fleet(1, 2));
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn the_reported_split_point_halves_the_load() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    let devices: Vec<_> = (0..5000).map(|device| (device, 1, 1)).collect();
    for _ in 0..60 {
        cluster.write(table, &devices).await;
        pass(1).await;
    }
    let load = a.shards.loads().remove(0);
    assert!((4000.0..5500.0).contains(&load.points_per_second), "{load:?}");
    pass(2).await;
    assert_eq!(a.shards.loads()[0].samples.cuts(2), [], "an idle shard is not split");
    cluster.split(&cluster.shard(table), load.samples.cuts(2)[0].0, [&a, &b]).await;
    let below = cluster.batch(table, &cluster.shard(table), &devices).rows.len();
    assert!((2000..3000).contains(&below), "{below}");
}

#[tokio::test(start_paused = true)]
async fn an_inherited_segment_is_counted_once_among_its_heirs() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    a.shards.flush_all().await;
    let before = a.gauge("segment_bytes");
    cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 63), [&a, &b]).await;
    cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 62), [&a, &b]).await;
    pass(5).await;
    // The nodes report to one registry, so each is asked in turn.
    let mut after = 0;
    for node in [&a, &b] {
        node.shards.flush_all().await;
        after += node.gauge("segment_bytes");
    }
    assert!((before - 3..=before).contains(&after), "{before} became {after}");
}
