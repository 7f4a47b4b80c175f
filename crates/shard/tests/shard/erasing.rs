//! Retention, row deletes and drops: hidden at once, freed soon, and ordered against writes.

use std::time::Duration;

use windlass_base::{ColumnId, ColumnKind};
use windlass_batch::{Cause, Verdict};
use windlass_catalog::{Change, RowFilter};
use windlass_gather::Error;
use windlass_shard::Config;

use crate::harness::{Cluster, Node, Table, WINDOWS, fleet, pass, points, scan, settle};

pub const SECOND: i64 = 1_000_000_000;

pub fn delete_device(table: Table, device: u32) -> Change {
    let rows = RowFilter { first: i64::MIN, last: i64::MAX, tags: vec![(ColumnId(0), device.to_string())] };
    Change::DeleteRows { database: table.database, table: table.id, rows, nonce: device.into() }
}

pub fn retain(table: Table, seconds: Option<u64>, now: i64) -> Change {
    let retention = seconds.map(Duration::from_secs);
    Change::SetRetention { database: table.database, table: None, retention, now }
}

pub fn stored_points(node: &Node) -> u64 {
    node.shards.segment_infos().iter().map(|segment| segment.points).sum()
}

#[tokio::test(start_paused = true)]
async fn a_delete_removes_earlier_writes_only_across_a_replay_and_a_rewrite() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1), (1, 2, 1), (2, 1, 1)]).await;
    a.shards.flush_all().await;
    cluster.write(table, &[(1, 3, 1)]).await;
    cluster.commit(delete_device(table, 1)).await;
    assert_eq!(cluster.read(table).await, [(2, 1, 1)]);
    cluster.write(table, &[(1, 2, 2)]).await;
    cluster.kill(&a).await;
    cluster.hand(table, &b).await;
    assert_eq!(cluster.read(table).await, [(1, 2, 2), (2, 1, 1)]);
    pass(45).await;
    assert_eq!(stored_points(&b), 1);
    b.shards.flush_all().await;
    assert_eq!(stored_points(&b), 2);
    assert_eq!(cluster.read(table).await, [(1, 2, 2), (2, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_put_a_delete_overtakes_comes_before_it() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    a.link.hold("put wal/");
    let verdict = cluster.append(table, &[(1, 1, 1)]);
    settle().await;
    cluster.commit(delete_device(table, 1)).await;
    a.link.release("put wal/");
    assert_eq!(verdict.await.unwrap(), Verdict::Saved);
    assert_eq!(cluster.read(table).await, []);
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_has_not_heard_of_a_delete_does_not_show_its_rows() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1), (2, 1, 1)]).await;
    cluster.deafen(&a).await;
    cluster.commit(delete_device(table, 1)).await;
    let answer = cluster.try_read(table);
    settle().await;
    cluster.undeafen(&a);
    assert_eq!(answer.await.unwrap().unwrap(), [(2, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_flush_that_began_before_a_delete_is_rewritten_after_it() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1), (2, 1, 1)]).await;
    a.link.hold("put shard/");
    pass(80).await;
    cluster.commit(delete_device(table, 1)).await;
    pass(60).await;
    a.link.release("put shard/");
    pass(5).await;
    assert_eq!(stored_points(&a), 1);
}

/// Rows may go a minute after they expire. They do within 30 s and a sixteenth of the retention, once they are a quarter of their segment.
#[tokio::test(start_paused = true)]
async fn expired_rows_are_freed_no_sooner_and_no_later_than_is_documented() {
    for retention in [410, 450] {
        let cluster = Cluster::new().await;
        let a = cluster.node("a").await;
        let (table, now) = (cluster.table("db", &a).await, a.env.wall_nanos());
        for age in (0..10).rev() {
            cluster.write(table, &fleet(now - age * 100 * SECOND, age)).await;
        }
        a.shards.flush_all().await;
        cluster.commit(retain(table, Some(retention), now)).await;
        pass(30).await;
        for second in 30..600 {
            let younger_than =
                |seconds| 100 * (0..10).filter(|age| age * 100 + second <= seconds).count() as u64;
            let (stored, most) =
                (stored_points(&a), younger_than(retention + 60 + retention / 16 + 30) * 4 / 3);
            assert!(
                (younger_than(retention + 58)..=most).contains(&stored),
                "{stored} points after {second} s"
            );
            pass(1).await;
        }
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_rows_is_freed_though_it_spans_little_of_its_segment() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let (table, now) = (cluster.table("db", &a).await, a.env.wall_nanos());
    cluster.commit(retain(table, Some(10_000), now)).await;
    let ages = (9400..9700).chain((0..100).map(|it| it * 20));
    cluster
        .write(table, &Vec::from_iter(ages.map(|age| (1, now - age * SECOND, a.env.random() as i64))))
        .await;
    pass(1500).await;
    assert_eq!(stored_points(&a), 100);
}

#[tokio::test(start_paused = true)]
async fn an_idle_shard_frees_rows_as_they_expire() {
    for window in WINDOWS {
        let cluster = Cluster::with_window(window).await;
        let a = cluster.node("a").await;
        let table = cluster.table("db", &a).await;
        let now = a.env.wall_nanos();
        for age in (0..10).rev() {
            cluster.write(table, &fleet(now - age * 100 * SECOND, age)).await;
        }
        a.shards.flush_all().await;
        // The sixth has expired for longer than clocks may differ, however soon the owner looks.
        cluster.commit(retain(table, Some(410), now)).await;
        assert_eq!(cluster.read(table).await.len(), 500);
        pass(90).await;
        assert_eq!(stored_points(&a), 500);
        pass(500).await;
        cluster.pass_window().await;
        assert_eq!(cluster.segment_keys().await, [""; 0]);
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_field_or_table_is_freed_and_a_query_never_sees_it_as_null() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let other = cluster.add_table("db", "other").await;
    for table in [table, other] {
        cluster.write(table, &fleet(1, 1)).await;
    }
    a.shards.flush_all().await;
    let query = cluster.reader().begin().await.unwrap();
    query.table(table.database, "t").await.unwrap();
    cluster
        .commit(Change::DropField { database: table.database, table: table.id, column: ColumnId(1) })
        .await;
    settle().await;
    assert_eq!(query.scan(table.database, scan(table)).await.err(), Some(Error::Replan));
    pass(60).await;
    assert_eq!(stored_points(&a), 100);
    cluster.commit(Change::DropTable { database: other.database, table: other.id }).await;
    pass(60).await;
    assert_eq!(cluster.segment_keys().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn lifting_a_retention_brings_nothing_back_but_lets_old_times_be_written() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let now = a.env.wall_nanos();
    cluster.write(table, &[(1, 1, 1), (1, now, 1)]).await;
    a.shards.flush_all().await;
    cluster.commit(retain(table, Some(3600), now)).await;
    cluster.write(table, &[(1, 1, 2)]).await;
    a.shards.flush_all().await;
    cluster.commit(retain(table, None, now)).await;
    cluster.write(table, &[(2, 1, 3)]).await;
    assert_eq!(cluster.read(table).await, [(1, now, 1), (2, 1, 3)]);
    pass(120).await;
    assert_eq!(stored_points(&a), 2);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_has_not_heard_of_a_drop_logs_no_old_id() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let stale = cluster.batch(table, &cluster.shard(table), &[(1, 1, 1)]);
    cluster.deafen(&a).await;
    cluster
        .commit(Change::DropField { database: table.database, table: table.id, column: ColumnId(1) })
        .await;
    let verdict = cluster.send(&stale);
    settle().await;
    cluster.undeafen(&a);
    assert_eq!(verdict.await.unwrap(), Verdict::Refused(Cause::Stale));
}

fn deletes_in_force(cluster: &Cluster, table: Table) -> usize {
    cluster.client.log.current().database(table.database).unwrap().delete_count()
}

#[tokio::test(start_paused = true)]
async fn routine_deletes_never_meet_the_limit_and_their_rows_stay_gone() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    for device in 0..1500 {
        cluster.write(table, &[(device, 1, 1), (9999, 1, 1)]).await;
        cluster.commit(delete_device(table, device)).await;
        settle().await;
    }
    pass(400).await;
    assert_eq!(deletes_in_force(&cluster, table), 0);
    cluster.kill(&a).await;
    cluster.hand(table, &b).await;
    assert_eq!(cluster.read(table).await, [(9999, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_delete_is_not_retired_while_an_earlier_write_is_on_its_way() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    a.link.hold("put wal/");
    let verdict = cluster.append(table, &[(1, 1, 1)]);
    settle().await;
    cluster.commit(delete_device(table, 1)).await;
    pass(400).await;
    a.link.release("put wal/");
    verdict.await.unwrap();
    pass(400).await;
    assert_eq!((deletes_in_force(&cluster, table), cluster.read(table).await), (0, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_was_kept_for_a_replan_is_not_scanned_after_a_retirement() {
    let config = Config { flush_interval: Duration::from_millis(400), ..Config::default() };
    let cluster = Cluster::with_config(config).await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    cluster.commit(delete_device(table, 1)).await;
    let query = cluster.reader().begin().await.unwrap();
    query.table(table.database, "t").await.unwrap();
    let columns = vec![("more".into(), ColumnKind::Float)];
    cluster.commit(Change::EnsureTable { database: "db".into(), table: "t".into(), columns }).await;
    cluster.write(table, &[(2, 1, 1)]).await;
    assert_eq!(query.scan(table.database, scan(table)).await.err(), Some(Error::Replan));
    pass(3).await;
    assert_eq!(deletes_in_force(&cluster, table), 0);
    let frames = loop {
        query.table(table.database, "t").await.unwrap();
        match query.scan(table.database, scan(table)).await {
            Err(Error::Replan) => {}
            frames => break frames.unwrap(),
        }
    };
    assert_eq!(points(frames).await.unwrap(), [(2, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn deleting_a_device_rewrites_only_the_segments_that_hold_it() {
    for window in WINDOWS {
        let cluster = Cluster::with_window(window).await;
        let a = cluster.node("a").await;
        let table = cluster.table("db", &a).await;
        for first in [0, 10] {
            cluster.write(table, &[(first, 1, 1), (first + 1, 1, 1)]).await;
            a.shards.flush_all().await;
        }
        let before = cluster.segment_keys().await;
        for (device, kept) in [(99, 2), (10, 1)] {
            cluster.commit(delete_device(table, device)).await;
            pass(60).await;
            cluster.pass_window().await;
            assert_eq!(cluster.segment_keys().await.iter().filter(|key| before.contains(key)).count(), kept);
        }
        pass(400).await;
        assert_eq!((deletes_in_force(&cluster, table), cluster.read(table).await.len()), (0, 3));
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_flushed_during_an_erasure_is_merged_between_its_rewrites() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    let flush = async |node: &Node, times: std::ops::Range<i64>| {
        for time in times {
            cluster.write(table, &fleet(time, 1)).await;
            node.shards.flush_all().await;
        }
    };
    flush(&a, 0..5).await;
    let folder = format!("shard/{}/{}/", table.database, cluster.shard(table).id);
    let old = format!("get {folder}{}-", cluster.shard(table).epoch);
    cluster.hand(table, &b).await;
    b.link.hold(&old);
    cluster.commit(delete_device(table, 1)).await;
    while b.link.count(&old) == 0 {
        pass(1).await;
    }
    flush(&b, 5..12).await;
    b.link.release(&old);
    pass(30).await;
    // Seven flushes, the first rewrite, and then one merge of everything.
    assert_eq!(b.link.count(&format!("put {folder}{}-", cluster.shard(table).epoch)), 9);
    assert_eq!(stored_points(&b), 12 * 100 - 5);
}

#[tokio::test(start_paused = true)]
async fn shards_whose_rewrites_are_stuck_hold_up_no_flush_and_no_other_shards_erasure() {
    let cluster = Cluster::new().await;
    let (a, mut tables) = (cluster.node("a").await, Vec::new());
    for name in ["first", "second", "third", "sound"] {
        tables.push(cluster.table(name, &a).await);
        cluster.write(tables[tables.len() - 1], &fleet(0, 1)).await;
    }
    a.shards.flush_all().await;
    let sound = tables.pop().unwrap();
    let puts = |table: Table| {
        let shard = cluster.shard(table);
        format!("put shard/{}/{}/{}-", table.database, shard.id, shard.epoch)
    };
    for &table in &tables {
        a.link.hold(&puts(table));
        cluster.commit(delete_device(table, 1)).await;
    }
    pass(30).await;
    cluster.write(sound, &fleet(1, 1)).await;
    let own = [cluster.shard(sound).id];
    let flush = a.shards.flush(&own, Duration::ZERO);
    tokio::time::timeout(Duration::from_secs(1), flush).await.expect("a flush waits for no turn");
    cluster.commit(delete_device(sound, 1)).await;
    pass(400).await;
    assert_eq!(stored_points(&a), 3 * 100 + 2 * 99);
    tables.iter().for_each(|&table| a.link.release(&puts(table)));
    pass(400).await;
    assert_eq!(stored_points(&a), 5 * 99);
}
