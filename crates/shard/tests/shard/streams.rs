//! Writes through streams: failover, trimming, dividing, the switch from an owner's WAL, and lost slots.

use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{ColumnId, ColumnKind, Level};
use windlass_batch::{Cause, Verdict};
use windlass_blob::Backend;
use windlass_catalog::{Change, RowFilter, SUPPORTED_LEVEL};
use windlass_shard::Config;
use windlass_stream::slot::SlotId;

use crate::harness::{Cluster, Node, Point, Table, fleet, pass, settle};

/// Three nodes and a table, whose owner is the first of them and whose stream's writer is the second.
pub async fn trio(config: Config) -> (Cluster, [Node; 3], Table) {
    let cluster = Cluster::streamed(config).await;
    let nodes = [cluster.node("a").await, cluster.node("b").await, cluster.node("c").await];
    let table = cluster.table("db", &nodes[0]).await;
    assert_eq!(cluster.writers(), ["b"]);
    (cluster, nodes, table)
}

pub fn rows(times: std::ops::Range<i64>) -> Vec<Point> {
    times.map(|time| (1, time, time)).collect()
}

impl Cluster {
    pub fn writers(&self) -> Vec<String> {
        let catalog = self.client.log.current();
        catalog.streams().map(|stream| catalog.member(stream.writer()).unwrap().name.clone()).collect()
    }

    fn isolate(&self, name: &str) {
        for other in ["client", "a", "b", "c"].into_iter().filter(|&other| other != name) {
            self.hub.cut(name, other);
            self.hub.cut(other, name);
        }
    }

    pub async fn write_singly(&self, table: Table, points: &[Point]) {
        for point in points {
            self.write(table, &[*point]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_needs_no_owner_and_the_next_owner_has_it() {
    let mut config = Config::default();
    config.streams.cache_bytes = 0;
    let (cluster, [a, _b, c], table) = trio(config).await;
    cluster.write_singly(table, &rows(0..100)).await;
    cluster.kill(&a).await;
    cluster.write(table, &rows(100..101)).await;
    pass(10).await;
    cluster.hand(table, &c).await;
    assert_eq!(cluster.read(table).await, rows(0..101));
    assert_eq!(c.link.count("get wal/s1/"), 101, "slots that the writer no longer holds come from the store");
}

#[tokio::test(start_paused = true)]
async fn a_silent_writer_is_replaced_and_its_last_batch_is_saved_once() {
    for has_landed in [false, true] {
        let (cluster, [_a, b, _c], table) = trio(Config::default()).await;
        cluster.write_singly(table, &rows(0..200)).await;
        b.link.hold("put wal/");
        let (began, last) = (Instant::now(), cluster.append(table, &[(1, 200, 200)]));
        tokio::time::sleep(Duration::from_millis(30)).await;
        cluster.isolate("b");
        if has_landed {
            b.link.lose_reply("put wal/");
            b.link.hold("get wal/");
            b.link.release("put wal/");
        }
        let verdict = last.await.unwrap();
        assert_eq!(verdict, if has_landed { Verdict::Saved } else { Verdict::Refused(Cause::Moved) });
        assert!(began.elapsed() < Duration::from_secs(1));
        assert_ne!(cluster.writers(), ["b"]);
        b.link.release("get wal/");
        b.link.release("put wal/");
        pass(1).await;
        assert_eq!(cluster.read(table).await, rows(0..200 + i64::from(has_landed)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_alone_cannot_reach_the_writer_goes_through_a_peer() {
    let (cluster, _nodes, table) = trio(Config::default()).await;
    cluster.hub.cut("client", "b");
    while cluster.append(table, &rows(0..1)).await.unwrap() != Verdict::Saved {
        settle().await;
    }
    cluster.write(table, &rows(1..2)).await;
    assert_eq!((cluster.writers(), cluster.read(table).await), (vec!["b".to_owned()], rows(0..2)));
}

#[tokio::test(start_paused = true)]
async fn a_draining_writer_hands_on_without_a_seal_and_a_flushed_stream_is_empty() {
    let (cluster, [a, b, _c], table) = trio(Config::default()).await;
    let idle = cluster.table("idle", &a).await;
    cluster.write_singly(table, &rows(0..10)).await;
    cluster.commit(Change::Drain { member: b.id() }).await;
    settle().await;
    cluster.write_singly(table, &rows(10..20)).await;
    assert_eq!(cluster.keys("wal/").await.len(), 20);
    pass(120).await;
    assert_eq!(cluster.keys("wal/").await, [""; 0]);
    assert_eq!((cluster.read(table).await, cluster.read(idle).await), (rows(0..20), vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_shard_without_an_owner_holds_the_floor() {
    let (cluster, [a, _b, c], table) = trio(Config::default()).await;
    let other = cluster.table("other", &c).await;
    cluster.write(other, &rows(0..1)).await;
    cluster.write(table, &rows(0..1)).await;
    assert_eq!(cluster.read(table).await, rows(0..1));
    cluster.kill(&a).await;
    cluster.write(other, &rows(1..2)).await;
    pass(600).await;
    assert_eq!(cluster.keys("wal/").await.len(), 2);
    cluster.hand(table, &c).await;
    pass(120).await;
    assert_eq!((cluster.keys("wal/").await.len(), cluster.read(table).await), (0, rows(0..1)));
}

#[tokio::test(start_paused = true)]
async fn a_deletion_voids_no_batch_and_a_rename_only_those_that_name_the_field() {
    let (cluster, _nodes, table) = trio(Config::default()).await;
    let columns = vec![("spare".into(), ColumnKind::Float)];
    cluster.commit(Change::EnsureTable { database: "db".into(), table: "t".into(), columns }).await;
    cluster.write(table, &rows(0..2)).await;
    let (database, all) = (table.database, RowFilter { first: i64::MIN, last: i64::MAX, tags: vec![] });
    let rename =
        |column, name: &str| Change::RenameField { database, table: table.id, column, name: name.into() };
    let changes = [
        (Change::DeleteRows { database, table: table.id, rows: all, nonce: 1 }, Verdict::Saved),
        (rename(ColumnId(2), "other"), Verdict::Saved),
        (Change::DropField { database, table: table.id, column: ColumnId(2) }, Verdict::Saved),
        (rename(ColumnId(1), "value"), Verdict::Refused(Cause::Stale)),
    ];
    for ((change, verdict), time) in changes.into_iter().zip(1..) {
        let before = cluster.client.log.current();
        cluster.commit(change).await;
        assert_eq!(cluster.append_under(before, table, &rows(time..time + 1)).await.unwrap(), verdict);
    }
    assert_eq!(cluster.read(table).await, rows(1..4));
    pass(600).await;
    assert_eq!(cluster.client.log.current().database(database).unwrap().delete_count(), 0);
    assert_eq!(cluster.read(table).await, rows(1..4));
}

#[tokio::test(start_paused = true)]
async fn the_switch_keeps_the_order_of_writes_across_a_crash() {
    let cluster = Cluster::founded_at_level_of_new_nodes(Level(32)).await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    let late = cluster.batch(table, &cluster.shard(table), &fleet(1, 9));
    cluster.commit(Change::Raise { level: SUPPORTED_LEVEL, despite_hold: true }).await;
    pass(1).await;
    assert_eq!(cluster.send(&a, &late).await.unwrap(), Verdict::Refused(Cause::Moved));
    cluster.write(table, &fleet(1, 2)).await;
    assert_eq!(cluster.read(table).await, fleet(1, 2));
    cluster.kill(&a).await;
    cluster.hand(table, &b).await;
    assert_eq!(cluster.read(table).await, fleet(1, 2));
    pass(600).await;
    assert!(
        cluster.keys("wal/").await.iter().all(|key| SlotId::parse(key).is_some()),
        "the owner's WAL is gone"
    );
}

#[tokio::test(start_paused = true)]
async fn one_fetch_of_packed_rows_does_not_carry_its_owner_far_past_its_memory() {
    // A new series takes some 400 bytes there, and 12 in a slot.
    let (cluster, _nodes, table) = trio(Config { unflushed_bytes: 400 << 10, ..Config::default() }).await;
    let all: Vec<_> = (0..9_000).map(|device| (device, 1, 1)).collect();
    for some in all.chunks(300) {
        cluster.write(table, some).await;
    }
    assert_eq!(cluster.read(table).await, all);
    pass(1).await;
    let flushes = cluster.segment_keys().await.len();
    assert!(flushes >= 4, "{flushes}");
}

#[tokio::test(start_paused = true)]
async fn a_hot_stream_is_divided_and_folded_again_in_order() {
    let mut config = Config::default();
    config.streams.divide_above = 5_000;
    let (cluster, nodes, table) = trio(config).await;
    cluster.reshard(table, &[&nodes[0], &nodes[1], &nodes[2]]).await;
    let all = |reading| (0..300).map(|device| (device, 1, reading)).collect::<Vec<_>>();
    for reading in 0..40 {
        cluster.write(table, &all(reading)).await;
        settle().await;
    }
    assert!(cluster.writers().len() > 1);
    assert_eq!(cluster.read(table).await, all(39));
    for reading in 40..60 {
        pass(15).await;
        cluster.write(table, &all(reading)).await;
    }
    pass(200).await;
    assert_eq!((cluster.writers().len(), cluster.keys("wal/").await.len()), (1, 0));
    assert_eq!(cluster.read(table).await, all(59));
}

#[tokio::test(start_paused = true)]
async fn a_lost_slot_is_no_end_and_stops_only_the_shards_that_it_held() {
    for lost in [0, 1, 30, 31, 62, 63, 64, 70, 71] {
        let (cluster, [a, b, c], table) = trio(Config::default()).await;
        let other = cluster.table("other", &a).await;
        for slot in 0..80 {
            cluster.write(if slot == lost { table } else { other }, &rows(slot..slot + 1)).await;
        }
        let key = cluster.keys("wal/").await.remove(lost as usize);
        let body = cluster.store.get(&key, None).await.unwrap().body;
        cluster.store.delete(&key).await.unwrap();
        // No node that is left has heard how far the stream went.
        let d = cluster.node("d").await;
        let _e = cluster.node("e").await;
        a.env.cancel();
        b.env.cancel();
        c.env.cancel();
        cluster.commit_all([&a, &b, &c].map(|node| Change::Evict { member: node.id() }).into()).await;
        cluster.hand(table, &d).await;
        cluster.hand(other, &d).await;
        assert_eq!(cluster.read(other).await.len(), 79);
        assert!(cluster.try_read(table).await.unwrap().unwrap_err().to_string().contains(&key));
        pass(10).await;
        assert_eq!(cluster.append(table, &rows(99..100)).await.unwrap(), Verdict::Refused(Cause::Damaged));
        cluster.store.put(&key, body, windlass_blob::Condition::Always).await.unwrap();
        pass(10).await;
        cluster.write(table, &rows(99..100)).await;
        assert_eq!(cluster.read(table).await, [rows(lost..lost + 1), rows(99..100)].concat());
    }
}
