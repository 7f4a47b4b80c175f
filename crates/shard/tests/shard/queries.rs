//! Scans across failovers, schema changes and pages.

use futures::{FutureExt, StreamExt};
use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::{Change, Position};
use windlass_gather::{Error, Frames, Query, Reader};
use windlass_scan::{Aggregate, Column, Datum, Function, Merger, Output, Scan};
use windlass_shard::Config;

use crate::harness::{Cluster, Point, fleet, pass, points, scan, settle};

fn add_tag(name: &str) -> Change {
    Change::EnsureTable {
        database: "db".into(),
        table: "t".into(),
        columns: vec![(name.into(), ColumnKind::Tag)],
    }
}

/// More than fits in a few pages.
fn many_points() -> Vec<Point> {
    (0..40).flat_map(|device| (0..10_000).map(move |time| (device, time, time))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_query_waits_for_a_failover_but_not_for_ever() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    cluster.hub.cut("client", "a");
    assert!(matches!(cluster.try_read(table).await.unwrap(), Err(Error::Unavailable(_))));
    let answer = cluster.try_read(table);
    pass(2).await;
    cluster.kill(&a).await;
    cluster.hand(table, &b).await;
    assert_eq!(answer.now_or_never().unwrap().unwrap().unwrap(), [(1, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn the_list_of_segments_follows_a_move_and_a_split() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    a.shards.flush_all().await;
    let query = cluster.reader().begin().await.unwrap();
    cluster.hand(table, &b).await;
    assert_eq!(query.segments(table.database).await.unwrap().len(), 1);
    cluster.reshard(table, &[&a, &b]).await;
    let listed = query.segments(table.database).await.unwrap();
    assert!(listed.iter().map(|it| it.shard).eq(cluster.shards(table).iter().map(|it| it.id)), "{listed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_newer_schema_makes_a_query_plan_again_once_even_in_a_storm() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let query = cluster.reader().begin().await.unwrap();
    let columns = async || query.table(table.database, "t").await.unwrap().unwrap().column_count();
    assert_eq!(columns().await, 2);
    cluster.commit(add_tag("site")).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    assert_eq!(columns().await, 2);
    assert_eq!(query.scan(table.database, scan(table)).await.err(), Some(Error::Replan));
    assert_eq!(columns().await, 3);
    cluster.commit(add_tag("region")).await;
    cluster.write(table, &[(2, 1, 1)]).await;
    assert_eq!(points(query.scan(table.database, scan(table)).await.unwrap()).await.unwrap(), [(1, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_change_to_another_table_does_not_make_a_query_plan_again() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let query = cluster.reader().begin().await.unwrap();
    query.table(table.database, "t").await.unwrap();
    cluster.write(cluster.add_table("db", "other").await, &[(1, 1, 1)]).await;
    assert_eq!(points(query.scan(table.database, scan(table)).await.unwrap()).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_table_dropped_under_a_query_is_an_error() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    let query = cluster.reader().begin().await.unwrap();
    cluster.commit(Change::DropTable { database: table.database, table: table.id }).await;
    settle().await;
    a.shards.flush_all().await;
    assert_eq!(query.scan(table.database, scan(table)).await.err(), Some(Error::Dropped));
}

#[tokio::test(start_paused = true)]
async fn a_long_scan_keeps_its_snapshot_through_a_compaction_and_a_move() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &many_points()).await;
    a.shards.flush_all().await;
    let frames = cluster.reader().begin().await.unwrap().scan(table.database, scan(table)).await.unwrap();
    cluster.write(table, &[(39, 9999, -1), (0, 0, -1)]).await;
    a.shards.compact_all().await.unwrap();
    pass(100).await;
    assert_eq!(cluster.segment_keys().await.len(), 3, "the inputs wait for the scan");
    cluster.hand(table, &b).await;
    assert!(points(frames).await.unwrap() == many_points());
    a.shards.finish_scans().await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_reaches_a_leaving_owner_goes_to_the_next() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &many_points()).await;
    let query = cluster.reader().begin().await.unwrap();
    a.shards.finish_scans().await;
    let leave = async {
        pass(1).await;
        cluster.hand(table, &b).await;
        cluster.kill(&a).await;
    };
    let (frames, ()) = tokio::join!(query.scan(table.database, scan(table)), leave);
    assert!(points(frames.unwrap()).await.unwrap() == many_points());
}

#[tokio::test(start_paused = true)]
async fn frames_that_are_handed_over_within_a_node_come_whole() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &many_points()).await;
    for asker in [&a, &b] {
        let reader = Reader::new(&asker.env, asker.network.clone(), asker.log.clone());
        let query = reader.taking_from(asker.shards.handover()).begin().await.unwrap();
        let open = || query.scan(table.database, scan(table));
        let (mut dropped, whole) = (open().await.unwrap(), open().await.unwrap());
        dropped.next().await.unwrap().unwrap();
        drop(dropped);
        assert!(points(whole).await.unwrap() == many_points());
    }
    a.shards.finish_scans().await;
}

#[tokio::test(start_paused = true)]
async fn an_unread_scan_keeps_a_flushed_memtable_only_while_writes_can_spare_the_memory() {
    // The last leaves no room for rows, so that those that wait cannot show by taking more.
    let cases = [(512, true, true), (8, true, false), (8, false, true), (7, false, false)];
    for (mebibytes, do_rows_come, is_spared) in cases {
        let config = Config { unflushed_bytes: mebibytes << 20, ..Config::default() };
        let cluster = Cluster::with_config(config).await;
        let a = cluster.node("a").await;
        let table = cluster.table("db", &a).await;
        cluster.write(table, &many_points()).await;
        let frames = cluster.reader().begin().await.unwrap().scan(table.database, scan(table)).await.unwrap();
        a.shards.flush_all().await;
        if do_rows_come {
            cluster.write(table, &[(0, -1, 1)]).await;
        }
        pass(10).await;
        match points(frames).await {
            Ok(points) => assert!(is_spared && points == many_points(), "{mebibytes} MiB"),
            Err(error) => assert!(!is_spared && matches!(error, Error::Unavailable(_)), "{mebibytes} MiB"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_is_cancelled_by_a_drop_and_fails_if_its_owner_dies() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    cluster.write(table, &many_points()).await;
    let query = cluster.reader().begin().await.unwrap();
    let frames = query.scan(table.database, scan(table)).await.unwrap();
    assert!(a.shards.finish_scans().now_or_never().is_none());
    drop(frames);
    settle().await;
    assert_eq!(a.shards.open_scans(), 0);

    let mut frames = query.scan(table.database, scan(table)).await.unwrap();
    assert!(frames.next().await.unwrap().is_ok());
    cluster.kill(&a).await;
    assert!(matches!(points(frames).await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_slow_scan_is_shared_and_counts_each_row_once() {
    let cluster = Cluster::with_config(Config { shared_scan_points: 1, ..Config::default() }).await;
    // The second is the writer, which `a` must reach.
    let (a, c, b) = (cluster.node("a").await, cluster.node("c").await, cluster.node("b").await);
    let table = cluster.table("db", &b).await;
    for time in 0..5 {
        cluster.write(table, &fleet(time * 1000, 1)).await;
        b.shards.flush_all().await;
    }
    cluster.hand(table, &a).await;
    cluster.write(table, &[(0, 0, 11), (0, -5, 100)]).await;
    cluster.hub.cut("a", "b");
    let sets = format!("get shard/{}/{}/", table.database, cluster.shard(table).id);
    a.link.hold(&sets);
    let sum = Aggregate::Of(Function::Sum, Column { id: ColumnId(1), kind: ColumnKind::Integer });
    let output = Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates: vec![sum] };
    let mut merger = Merger::new(&output);
    let query = cluster.reader().begin().await.unwrap();
    let release = async {
        pass(1).await;
        a.link.release(&sets);
    };
    let (frames, ()) = tokio::join!(query.scan(table.database, Scan { output, ..scan(table) }), release);
    for frame in frames.unwrap().collect::<Vec<_>>().await {
        merger.push(&frame.unwrap()).unwrap();
    }
    assert_eq!(merger.finish().vectors[0].get(0), Datum::Word(500 + 10 + 100));
    assert!(c.link.count(&sets) > 0, "c helped, and a did the part of b, which it cannot reach");
}

#[tokio::test(start_paused = true)]
async fn a_scan_beside_the_tail_read_is_done_again_if_its_node_was_behind() {
    let cluster = Cluster::new().await;
    let (a, b, asker) = (cluster.node("a").await, cluster.node("b").await, cluster.node("asker").await);
    let table = cluster.table("db", &a).await;
    let reader = Reader::new(&asker.env, asker.network.clone(), asker.log.clone());
    let attempt = |query: Query| async move {
        let columns = query.table(table.database, "t").await?.unwrap().column_count();
        Ok::<_, Error>((columns, points(query.scan(table.database, scan(table)).await?).await?))
    };
    let news_arrives = async || {
        settle().await;
        cluster.undeafen(&asker);
        cluster.undeafen(&a);
    };
    assert_eq!(reader.read(attempt).await, Ok(Ok((2, vec![]))));

    cluster.deafen(&a).await;
    cluster.deafen(&asker).await;
    cluster.hand(table, &b).await;
    cluster.write(table, &[(1, 1, 1)]).await;
    assert_eq!(tokio::join!(reader.read(attempt), news_arrives()).0, Ok(Ok((2, vec![(1, 1, 1)]))));

    cluster.deafen(&asker).await;
    cluster.commit(add_tag("site")).await;
    assert_eq!(tokio::join!(reader.read(attempt), news_arrives()).0, Ok(Ok((3, vec![(1, 1, 1)]))));

    let finds_new = |query: Query| async move { query.table(table.database, "new").await.unwrap().is_some() };
    assert_eq!(reader.read(finds_new).await, Ok(false));
    cluster.deafen(&asker).await;
    cluster.add_table("db", "new").await;
    assert_eq!(tokio::join!(reader.read(finds_new), news_arrives()).0, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn unread_scans_are_bounded_and_keep_out_only_their_like() {
    let cluster = Cluster::with_config(Config { working_bytes: 0, ..Config::default() }).await;
    let a = cluster.node("a").await;
    let (large, small) = (cluster.table("large", &a).await, cluster.table("small", &a).await);
    let longer: Vec<_> = (0..100).flat_map(|device| (0..10_000).map(move |time| (device, time, 0))).collect();
    cluster.write(large, &longer).await;
    cluster.write(small, &[(1, 1, 1)]).await;
    let other = cluster.table("other", &a).await;
    cluster.write(other, &longer).await;
    let mut unread = Vec::new();
    // One database gets three of the four seats.
    for _ in 0..3 {
        let query = cluster.reader().begin().await.unwrap();
        for _ in 0..2 {
            let mut frames = query.scan(large.database, scan(large)).await.unwrap();
            frames.next().await.unwrap().unwrap();
            unread.push(frames);
        }
    }
    assert!(matches!(cluster.try_read(large).await.unwrap(), Err(Error::Unavailable(_))));
    assert_eq!(cluster.read(small).await, [(1, 1, 1)]);
    assert_eq!(cluster.read(other).await.len(), longer.len());
    let waiting = cluster.try_read(large);
    pass(1).await;
    unread.truncate(4);
    assert_eq!(waiting.await.unwrap().unwrap().len(), longer.len());
}

#[tokio::test(start_paused = true)]
async fn scans_that_are_open_but_not_yet_read_hold_up_nobody() {
    let cluster = Cluster::with_config(Config { working_bytes: 0, ..Config::default() }).await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.split(&cluster.shard(table), Position::new(table.id, 1 << 63), [&a, &b]).await;
    let longer: Vec<_> = (0..100).flat_map(|device| (0..10_000).map(move |time| (device, time, 0))).collect();
    cluster.write(table, &longer).await;
    let mut opened = Vec::new();
    for _ in 0..12 {
        opened.push(cluster.reader().begin().await.unwrap().scan(table.database, scan(table)).await.unwrap());
    }
    let rows = |frames: Frames| frames.fold(0, async |rows, frame| rows + frame.unwrap().len());
    assert_eq!(futures::future::join_all(opened.into_iter().map(rows)).await, [longer.len(); 12]);
}
