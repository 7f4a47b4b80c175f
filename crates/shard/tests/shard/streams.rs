//! Writes through streams: failover, trimming, and lost slots.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{ColumnId, ColumnKind};
use windlass_batch::{Cause, Verdict};
use windlass_blob::Backend;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Ailment, Change, RowFilter};
use windlass_peer::Service;
use windlass_shard::Config;
use windlass_stream::message::{Append, Ask, Reply, Request};
use windlass_stream::slot::SlotId;
use windlass_stream::spare::put_back;

use crate::harness::{Cluster, Node, Point, Table, pass, settle};

/// Three nodes and a table, whose owner is the first of them and whose stream's writer is the second.
pub async fn trio(config: Config) -> (Cluster, [Node; 3], Table) {
    let cluster = Cluster::with_config(config).await;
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
        cluster.commit(Change::sideline(b.id(), Ailment::Silent)).await;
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
async fn a_writer_that_drains_hands_its_indexes_on() {
    let (cluster, [a, b, c], table) = trio(Config::default()).await;
    cluster.write_singly(table, &rows(0..200)).await;
    assert_eq!(cluster.read(table).await, rows(0..200));
    cluster.commit(Change::Drain { member: b.id() }).await;
    settle().await;
    assert_eq!(a.link.count("get wal/") + c.link.count("get wal/"), 0);
    cluster.kill(&b).await;
    cluster.hand(table, &c).await;
    assert_eq!(cluster.read(table).await, rows(0..200));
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
    assert_eq!(cluster.keys("wal/").await.len(), 3, "its slot, the next, and the blank one that names that");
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
async fn one_fetch_of_packed_rows_does_not_carry_its_owner_far_past_its_memory() {
    // A new series takes some 150 bytes there, and 12 in a slot.
    let (cluster, _nodes, table) = trio(Config { unflushed_bytes: 400 << 10, ..Config::default() }).await;
    let all: Vec<_> = (0..24_000).map(|device| (device, 1, 1)).collect();
    for some in all.chunks(800) {
        cluster.write(table, some).await;
    }
    assert_eq!(cluster.read(table).await, all);
    pass(1).await;
    let flushes = cluster.segment_keys().await.len();
    assert!(flushes >= 4, "{flushes}");
}

#[tokio::test(start_paused = true)]
async fn writes_are_refused_before_queries_have_spent_the_memory_that_is_kept_for_them() {
    let (cluster, [a, _b, _c], table) = trio(Config { unflushed_bytes: 1 << 20, ..Config::default() }).await;
    a.link.hold("put shard/");
    let mut saved = 0;
    for _ in 0..400 {
        let some = Vec::from_iter((saved..saved + 30).map(|device| (device, 1, 1)));
        match cluster.append(table, &some).await.unwrap() {
            Verdict::Refused(cause) => {
                assert_eq!(cause, Cause::Overloaded);
                assert!(saved > 5000, "{saved} series leave much of the memory free");
                a.link.release("put shard/");
                pass(5).await;
                return cluster.write(table, &some).await;
            }
            _ => saved += 30,
        }
        assert_eq!(cluster.read(table).await.len(), saved as usize);
        pass(3).await;
    }
    panic!("no write was refused");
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

#[tokio::test(start_paused = true)]
async fn a_batch_that_nobody_waits_for_undoes_no_later_write_or_deletion() {
    for (deletes, is_awaited) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, [_a, b, c], table) = trio(Config::default()).await;
        cluster.write(table, &[(1, 0, 0)]).await;
        // What `c` would send now, and what it will say when it is asked.
        let catalog = c.log.current();
        let (stream, range) = (catalog.streams().next().unwrap().id, cluster.shard(table).range);
        let late = cluster.batch(table, &cluster.shard(table), &[(1, 0, 1)]);
        let append = Append {
            receiver: c.id(),
            id: late.id.0,
            low_water: 0,
            not_before: 1,
            waited: Duration::ZERO,
            database: table.database,
            stamp: catalog.sequence(),
            parts: vec![(range, late.rows.as_bytes())],
        };
        let generation = catalog.stream(stream).unwrap().current().number;
        let request = Request { stream, generation, sequence: catalog.sequence(), ask: Ask::Append(append) };
        let ids = Vec::from_iter(is_awaited.then_some(late.id.0));
        let answer = move |_| std::future::ready(Reply::Awaited(ids.clone()).encode().into());
        c.network.serve(&c.env, Service::Stream, Arc::new(answer));

        if deletes {
            let rows = RowFilter { first: 0, last: 0, tags: vec![] };
            cluster
                .commit(Change::DeleteRows { database: table.database, table: table.id, rows, nonce: 1 })
                .await;
        } else {
            cluster.write(table, &[(1, 0, 2)]).await;
        }
        let shown = cluster.read(table).await;
        c.network.call(b.network.address(), Service::Stream, request.encode().into()).await.unwrap();
        assert_eq!(cluster.read(table).await, if is_awaited { vec![(1, 0, 1)] } else { shown });
    }
}

#[tokio::test(start_paused = true)]
async fn racing_overwrites_of_one_point_are_all_saved_at_once() {
    let (cluster, _nodes, table) = trio(Config::default()).await;
    for race in Vec::from_iter((0..200).map(|reading| cluster.append(table, &[(1, 0, reading)]))) {
        assert_eq!(race.await.unwrap(), Verdict::Saved);
    }
}

#[tokio::test(start_paused = true)]
async fn racing_overwrites_are_saved_though_the_writer_cannot_call_their_receiver() {
    let (cluster, _nodes, table) = trio(Config::default()).await;
    cluster.hub.cut("b", "client");
    for race in Vec::from_iter((0..20).map(|reading| cluster.append(table, &[(1, 0, reading)]))) {
        assert_eq!(race.await.unwrap(), Verdict::Saved);
    }
}

/// Ends every node of a trio, and gives a table to a new one.
async fn start_cold(cluster: &Cluster, nodes: &[Node; 3], table: Table) -> [Node; 2] {
    nodes.iter().for_each(|node| node.env.cancel());
    let heirs = [cluster.node("d").await, cluster.node("e").await];
    cluster.commit_all(nodes.iter().map(|node| Change::Evict { member: node.id() }).collect()).await;
    cluster.hand(table, &heirs[0]).await;
    heirs
}

#[tokio::test(start_paused = true)]
async fn the_numbers_of_lost_slots_that_were_flushed_are_not_used_again() {
    let (cluster, nodes, table) = trio(Config::default()).await;
    cluster.write_singly(table, &rows(0..10)).await;
    nodes[0].shards.flush_all().await;
    for key in &cluster.keys("wal/").await[5..] {
        cluster.store.delete(key).await.unwrap();
    }
    let _heirs = start_cold(&cluster, &nodes, table).await;
    cluster.write_singly(table, &rows(10..20)).await;
    assert_eq!(cluster.read(table).await, rows(0..20));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_an_idle_streams_last_rows_is_noticed() {
    let (cluster, nodes, table) = trio(Config::default()).await;
    cluster.write_singly(table, &rows(0..10)).await;
    let last = cluster.keys("wal/").await.pop().unwrap();
    pass(6).await;
    cluster.store.delete(&last).await.unwrap();
    let _heirs = start_cold(&cluster, &nodes, table).await;
    assert!(cluster.try_read(table).await.unwrap().unwrap_err().to_string().contains(&last));
    assert_eq!(cluster.append(table, &rows(10..11)).await.unwrap(), Verdict::Refused(Cause::Damaged));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_any_number_of_a_streams_last_slots_is_noticed_and_can_be_given_up() {
    for left in 0..10 {
        let (cluster, nodes, table) = trio(Config::default()).await;
        cluster.write_singly(table, &rows(0..10)).await;
        pass(1).await;
        let lost = cluster.keys("wal/").await.split_off(left);
        cluster.bucket().delete_all(&lost).await.unwrap();
        let _heirs = start_cold(&cluster, &nodes, table).await;
        assert!(cluster.try_read(table).await.unwrap().unwrap_err().to_string().contains(&lost[0]));
        assert_eq!(cluster.repair(None, false).await.1.findings.len(), lost.len());
        assert!(cluster.repair(None, true).await.1.is_sound());
        pass(30).await;
        assert_eq!(cluster.read(table).await, rows(0..10)[..left]);
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_is_put_back_only_if_it_is_whole_and_its_generation_needs_it() {
    let (cluster, nodes, table) = trio(Config::default()).await;
    cluster.write_singly(table, &rows(0..3)).await;
    nodes.iter().for_each(|node| node.env.cancel());
    let (bucket, key) = (cluster.bucket(), cluster.keys("wal/").await.pop().unwrap());
    let (id, object) = (SlotId::parse(&key).unwrap(), bucket.get(&key).await.unwrap().unwrap().body);
    let is_back = async |object| {
        bucket.delete(&key).await.unwrap();
        put_back(&bucket, &cluster.client.log.current(), vec![(id, object)]).await.unwrap();
        bucket.get(&key).await.unwrap().is_some()
    };
    for at in 0..object.len() {
        let torn = [&object[..at], &[!object[at]], &object[at + 1..]].concat();
        assert!(!is_back(torn.into()).await && !is_back(object.slice(..at)).await, "at {at}");
    }
    assert!(is_back(object.clone()).await);
    let _heirs = start_cold(&cluster, &nodes, table).await;
    assert_eq!(cluster.read(table).await, rows(0..3));
    assert!(!is_back(object.clone()).await, "its generation has ended");
}

#[tokio::test(start_paused = true)]
async fn rows_whose_slots_vanish_under_their_writer_are_flushed() {
    let (cluster, nodes, table) = trio(Config::default()).await;
    cluster.write_singly(table, &rows(0..10)).await;
    for key in &cluster.keys("wal/").await[5..] {
        cluster.store.delete(key).await.unwrap();
    }
    pass(9).await;
    let _heirs = start_cold(&cluster, &nodes, table).await;
    assert_eq!(cluster.read(table).await, rows(0..10));
}
