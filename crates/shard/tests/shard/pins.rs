//! Segments that others than their shard's owner still read.

use windlass_catalog::records::QUERY_ROLE;
use windlass_catalog::{Pin, Position};
use windlass_gather::{Error, Frames};
use windlass_shard::Config;

use crate::followers::{Stage, reader};
use crate::harness::{Cluster, Node, Point, Table, pass, points, scan, settle};

/// A scan must then go to the store for each page.
fn uncached() -> Config {
    Config { memory_cache_bytes: 1, ..Config::default() }
}

/// More than fits in a few pages.
fn many_points() -> Vec<Point> {
    (0..100).flat_map(|device| (0..10_000).map(move |time| (device, time, time * time % 1009))).collect()
}

async fn export(cluster: &Cluster, table: Table, owner: &Node) -> Frames {
    cluster.write(table, &many_points()).await;
    owner.shards.flush_all().await;
    cluster.reader().begin().await.unwrap().scan(table.database, scan(table)).await.unwrap()
}

/// Has `owners` replace every segment, and returns the keys of those that there were.
async fn rewrite(cluster: &Cluster, table: Table, owners: &[&Node]) -> Vec<String> {
    let before = cluster.segment_keys().await;
    cluster.write(table, &crate::harness::fleet(0, 0)).await;
    for owner in owners {
        owner.shards.compact_all().await.unwrap();
        settle().await;
    }
    before
}

async fn are_gone(cluster: &Cluster, keys: &[String]) -> bool {
    !keys.is_empty() && cluster.segment_keys().await.iter().all(|key| !keys.contains(key))
}

/// The scan is whole however long it takes, and its segments go soon after.
async fn expect_whole(cluster: &Cluster, frames: Frames, replaced: &[String]) {
    pass(200).await;
    assert!(points(frames).await.unwrap() == many_points());
    pass(3).await;
    assert!(are_gone(cluster, replaced).await);
}

#[tokio::test(start_paused = true)]
async fn a_former_owners_scan_keeps_its_segments_for_as_long_as_it_runs_and_no_longer() {
    let cluster = Cluster::at(QUERY_ROLE.level(), uncached()).await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    pass(3).await;
    let frames = export(&cluster, table, &a).await;
    cluster.hand(table, &b).await;
    expect_whole(&cluster, frames, &rewrite(&cluster, table, &[&b]).await).await;
    assert_eq!(cluster.client.log.current().pins().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_last_heir_to_let_go_of_a_segment_waits_for_the_scans_of_the_others() {
    let cluster = Cluster::at(QUERY_ROLE.level(), uncached()).await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    drop(export(&cluster, table, &a).await);
    cluster.split(&cluster.shard(table), Position::new(table.id, u64::MAX / 8 * 7), [&a, &b]).await;
    pass(3).await;
    let frames = cluster.reader().begin().await.unwrap().scan(table.database, scan(table)).await.unwrap();
    expect_whole(&cluster, frames, &rewrite(&cluster, table, &[&a, &b]).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_followers_scan_keeps_its_segments_from_an_owner_that_has_not_heard_of_it() {
    let it = Stage::new(uncached()).await;
    let (cluster, b) = (&it.cluster, it.cluster.node("b").await);
    cluster.hand(it.table, &b).await;
    for points in [many_points(), crate::harness::fleet(0, 0)] {
        it.write(&points).await;
        b.shards.flush_all().await;
    }
    let replaced = cluster.segment_keys().await;
    b.link.hold(&format!("get {}", replaced[0]));
    let shards = b.shards.clone();
    let compacted = cluster.env.spawn(async move { shards.compact_all().await });
    settle().await;
    cluster.deafen(&b).await;
    let frames = it.open().await;
    b.link.release(&format!("get {}", replaced[0]));
    settle().await;
    cluster.undeafen(&b);
    compacted.await.unwrap().unwrap();
    expect_whole(cluster, frames, &replaced).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_moves_on_to_the_new_segments_before_the_old_ones_go() {
    let it = Stage::new(uncached()).await;
    // An export is heavy, so the owner hands it to the query node.
    drop(export(&it.cluster, it.table, &it.owner).await);
    assert_eq!(it.follower.log.current().pins_of(it.follower.id()).count(), 1);
    let replaced = rewrite(&it.cluster, it.table, &[&it.owner]).await;
    assert!(are_gone(&it.cluster, &replaced).await);
    assert!(it.read().await == many_points());
}

#[tokio::test(start_paused = true)]
async fn a_scan_whose_pin_was_ended_fails_and_names_it() {
    for is_silent in [true, false] {
        let it = Stage::new(Config { pinned_bytes: if is_silent { 1 << 30 } else { 1 }, ..uncached() }).await;
        it.write(&many_points()).await;
        it.owner.shards.flush_all().await;
        let frames = it.open().await;
        let pin = it.follower.log.current().pins_of(it.follower.id()).next().unwrap().id;
        if is_silent {
            it.cluster.hub.cut("a", "query");
        }
        let replaced = rewrite(&it.cluster, it.table, &[&it.owner]).await;
        pass(30).await;
        assert_eq!(are_gone(&it.cluster, &replaced).await, !is_silent);
        pass(60).await;
        assert!(are_gone(&it.cluster, &replaced).await);
        let Err(Error::Unavailable(why)) = points(frames).await else { panic!("the scan went on") };
        assert!(why.contains(&format!("{pin} has been ended")), "{why}");
        let query = reader(&it.follower).begin().await.unwrap();
        assert!(
            points(query.scan(it.table.database, scan(it.table)).await.unwrap()).await.unwrap()
                == many_points()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_backups_pin_keeps_segments_and_slots_until_it_is_no_longer_renewed() {
    let it = Stage::new(Config::default()).await;
    let (cluster, outsider) = (&it.cluster, it.cluster.outsider().await);
    it.write(&[(1, 1, 1)]).await;
    it.owner.shards.flush_all().await;
    outsider.commit(Pin::for_copy(7, 0).change()).await.unwrap();
    let replaced = rewrite(cluster, it.table, &[&it.owner]).await;
    let slots = cluster.keys("wal/").await;
    for renewals in 1..=5 {
        pass(40).await;
        outsider.commit(Pin::for_copy(7, renewals).change()).await.unwrap();
    }
    let stored = cluster.keys("").await;
    assert!(replaced.iter().chain(&slots).all(|key| stored.contains(key)));
    pass(120).await;
    let stored = cluster.keys("").await;
    assert!(!replaced.iter().chain(&slots).any(|key| stored.contains(key)));
    let refusal = outsider.commit(Pin::for_copy(7, 6).change()).await.unwrap_err();
    assert!(refusal.to_string().contains("pin 7 has been ended"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_backups_pin_ends_once_it_keeps_too_many_bytes_of_slots() {
    let it = Stage::new(Config { pinned_bytes: 100_000, ..Config::default() }).await;
    let (cluster, outsider) = (&it.cluster, it.cluster.outsider().await);
    let renew = |renewals| outsider.commit(Pin::for_copy(7, renewals).change());
    renew(0).await.unwrap();
    // One point leaves next to nothing in segments, however often it is written.
    let overwrite = async |times| {
        it.write(&Vec::from_iter((0..times).map(|value| (1, 1, value * value)))).await;
        let slots = cluster.keys("wal/").await;
        it.owner.shards.flush_all().await;
        pass(30).await;
        slots
    };
    let slots = overwrite(1000).await;
    renew(1).await.unwrap();
    assert!(cluster.keys("wal/").await.starts_with(&slots));
    let slots = overwrite(200_000).await;
    let refusal = renew(2).await.unwrap_err();
    assert!(refusal.to_string().contains("pin 7 has been ended"), "{refusal}");
    pass(120).await;
    assert!(!slots.is_empty() && cluster.keys("wal/").await.iter().all(|key| !slots.contains(key)));
}
