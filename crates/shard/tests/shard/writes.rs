//! Duplicates, refusals and the cost of writing.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};
use windlass_batch::{Cause, Verdict};
use windlass_catalog::Change;
use windlass_shard::Config;

use crate::harness::{Cluster, fleet, pass, settle};
use crate::store::{GET_LATENCY, PUT_LATENCY};
use crate::streams::trio;

#[tokio::test(start_paused = true)]
async fn a_late_copy_does_not_undo_an_overwrite() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let [first, second] =
        [1, 2].map(|reading| cluster.batch(table, &cluster.shard(table), &[(1, 1, reading)]));
    for batch in [&first, &second, &first] {
        assert_eq!(cluster.send(batch).await.unwrap(), Verdict::Saved);
    }
    assert_eq!(cluster.read(table).await, [(1, 1, 2)]);
    assert_eq!(cluster.send_above(&second, second.id).await.unwrap(), Verdict::Saved);
    assert!(
        timeout(Duration::from_secs(2), cluster.send(&first)).await.is_err(),
        "a forgotten ID gets no verdict"
    );
    assert_eq!(cluster.read(table).await, [(1, 1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_refuses_cleanly_and_a_refused_batch_stays_refused() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let [in_flight, queued, unread] =
        [1, 2, 4].map(|device| cluster.batch(table, &cluster.shard(table), &[(device, 1, 1)]));
    let links = [&a.link, &cluster.client.link];
    links.iter().for_each(|link| link.hold("put wal/"));
    let verdict = cluster.send(&in_flight);
    pass(1).await;
    assert_eq!(cluster.send(&queued).await.unwrap(), Verdict::Refused(Cause::Store));
    links.iter().for_each(|link| link.hold(""));
    assert_eq!(cluster.send(&unread).await.unwrap(), Verdict::Refused(Cause::Store));
    pass(60).await;
    for link in links {
        link.release("");
        link.release("put wal/");
    }
    assert_eq!(verdict.await.unwrap(), Verdict::Saved);
    assert_eq!(cluster.send(&queued).await.unwrap(), Verdict::Refused(Cause::Store));
    cluster.write(table, &[(3, 1, 1)]).await;
    assert_eq!(cluster.read(table).await, [(1, 1, 1), (3, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn memory_is_bounded_while_flushes_are_stuck_and_comes_back_after() {
    let config = Config { unflushed_bytes: 400_000, ..Config::default() };
    let cluster = Cluster::with_config(config).await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let send = |time| cluster.append(table, &fleet(time, 1));
    for time in 0..100 {
        assert_eq!(send(time).await.unwrap(), Verdict::Saved, "early flushes make room");
    }
    a.link.hold("put shard/");
    let mut time = 100;
    while send(time).await.unwrap() == Verdict::Saved {
        // An owner applies what one turn of a fetch has, at most 64 KiB of rows, before it looks at its memory again.
        assert!(a.shards.loads()[0].unflushed_bytes <= 400_000 + (64 << 10) && time < 10_000);
        time += 1;
    }
    assert_eq!(send(time).await.unwrap(), Verdict::Refused(Cause::Overloaded));
    a.link.release("put shard/");
    pass(12).await;
    assert_eq!(send(time).await.unwrap(), Verdict::Saved);
    assert_eq!(cluster.read(table).await.len() as i64, 100 * (time + 1));
}

#[tokio::test(start_paused = true)]
async fn a_database_whose_flush_is_stuck_leaves_memory_in_which_another_goes_on() {
    let cluster = Cluster::with_config(Config { unflushed_bytes: 1 << 20, ..Config::default() }).await;
    let a = cluster.node("a").await;
    let (burst, steady) = (cluster.table("burst", &a).await, cluster.table("steady", &a).await);
    let segments = windlass_shard::manifest_key(burst.database, cluster.shard(burst).id);
    a.link.hold(&format!("put {}", segments.trim_end_matches("manifest")));
    let mut time = 0;
    while cluster.append(burst, &fleet(time, 1)).await.unwrap() == Verdict::Saved {
        time += 1;
        assert!(time < 10_000);
    }
    // Its queries take what they may, too.
    let _reading = cluster.try_read(burst);
    for time in 0..600 {
        assert_eq!(cluster.append(steady, &fleet(time, 1)).await.unwrap(), Verdict::Saved);
        settle().await;
    }
    assert_eq!(cluster.read(steady).await.len(), 60_000);
    assert_eq!(cluster.append(burst, &fleet(time, 1)).await.unwrap(), Verdict::Refused(Cause::Overloaded));
}

#[tokio::test(start_paused = true)]
async fn a_batch_gets_no_slot_once_a_later_one_shows_that_it_was_given_up() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let [first, given_up, later] =
        [1, 2, 3].map(|it| cluster.batch(table, &cluster.shard(table), &[(it, 1, 1)]));
    a.link.hold("put wal/");
    let first = cluster.send(&first);
    pass(1).await;
    let verdicts = [first, cluster.send(&given_up), cluster.send_above(&later, later.id)];
    settle().await;
    a.link.release("put wal/");
    let verdicts = futures::future::try_join_all(verdicts).await.unwrap();
    assert_eq!(verdicts, [Verdict::Saved, Verdict::Refused(Cause::Overloaded), Verdict::Saved]);
    assert_eq!(cluster.read(table).await, [(1, 1, 1), (3, 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_text_is_not_parsed_if_the_one_behind_it_shows_that_it_was_given_up() {
    use windlass_stream::{Batch, Content, Parsing, Sender};

    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let (seen, mut parsed) = tokio::sync::mpsc::unbounded_channel();
    for node in [&a, &cluster.client] {
        let seen = seen.clone();
        node.shards.streams().parse_with(std::sync::Arc::new(move |referred| {
            seen.send(referred.text).unwrap();
            Box::pin(async { Parsing { rows: Err(Cause::Stale), remark: None } })
        }));
    }
    let (catalog, streams) = (cluster.client.log.current(), cluster.client.shards.streams());
    let (stream, database) = (catalog.route(&cluster.shard(table)).unwrap().stream, table.database);
    let send = async |id, text: &str| {
        let (waited, premise, author, remark) = Default::default();
        let content = Content::Text { text: text.as_bytes(), inflated_bytes: text.len(), remark: &remark };
        let (batch, id) = (Batch { database, content }, windlass_batch::BatchId(id));
        let turn = streams.turn(&catalog, catalog.stream(stream).unwrap(), &batch, false).await;
        streams
            .append(&catalog, stream, batch, Sender { turn, id, low_water: id, waited, premise, author })
            .await
    };
    futures::join!(send(1, "given up"), send(2, "awaited"));
    assert_eq!(parsed.try_recv().unwrap(), "awaited");
    assert!(parsed.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_drop_overtakes_batches_before_and_after_their_put() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let [early, late] = [1, 2].map(|device| cluster.batch(table, &cluster.shard(table), &[(device, 1, 1)]));
    let other = cluster.add_table("db", "other").await;
    let untouched = cluster.batch(other, &cluster.shard(table), &[(3, 1, 1)]);
    a.link.hold("put wal/");
    let verdict = cluster.send(&early);
    settle().await;
    cluster.commit(Change::DropTable { database: table.database, table: table.id }).await;
    a.link.release("put wal/");
    assert_eq!(verdict.await.unwrap(), Verdict::Saved);
    assert_eq!(cluster.send(&late).await.unwrap(), Verdict::Refused(Cause::Stale));
    a.shards.flush_all().await;
    assert_eq!(a.shards.segment_infos(), []);
    assert_eq!(cluster.send(&untouched).await.unwrap(), Verdict::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_writer_reports_a_queue_when_its_store_stalls_and_not_when_it_is_far() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    for (millis, is_queue) in [(250, false), (1500, true)] {
        *a.link.put_latency.lock() = Duration::from_millis(millis);
        let write = async |number: u64| {
            tokio::time::sleep(Duration::from_millis(2 * number)).await;
            cluster.append(table, &[(1, (millis * 1000 + number) as i64, 1)]).await.unwrap()
        };
        let verdicts = join_all((0..1000).map(write)).await;
        assert!(is_queue || verdicts.iter().all(|&it| it == Verdict::Saved));
        assert_eq!(cluster.client.env.metrics().counter("stream_held_up_batches", "").get() > 0, is_queue);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_writer_waits_for_the_store_only() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    let start = Instant::now();
    for time in 0..100 {
        cluster.write(table, &[(1, time, 1)]).await;
    }
    assert!(start.elapsed() <= 100 * (PUT_LATENCY + 2 * GET_LATENCY), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn many_shards_share_puts_and_cost_nothing_when_idle() {
    let (cluster, [a, writer, b], first) = trio(Config::default()).await;
    let mut tables = vec![first];
    for index in 1..100 {
        tables.push(cluster.table(&format!("db{index}"), &a).await);
    }
    let write_all =
        async |time| join_all(tables.iter().map(async |&t| cluster.write(t, &[(1, time, 1)]).await)).await;
    a.shards.flush_all().await;
    b.shards.flush_all().await;
    let gets_before = b.link.count("get wal/");
    write_all(1).await;
    let puts = writer.link.count("put wal/");
    assert!(puts <= 3, "{puts}");

    cluster.kill(&a).await;
    cluster.assign_all(&b).await;
    let start = Instant::now();
    write_all(2).await;
    assert_eq!(cluster.read(tables[99]).await, [(1, 1, 1), (1, 2, 1)]);
    assert!(start.elapsed() < Duration::from_millis(100));
    assert_eq!(b.link.count("get wal/") - gets_before, 0, "the writer still has the rows");

    pass(1000).await;
    let requests = || -> usize {
        let count = |verb| {
            ["wal/", "shard/"].map(|root| [&writer, &b].map(|it| it.link.count(&format!("{verb} {root}"))))
        };
        ["get", "put", "list", "delete"].into_iter().flat_map(count).flatten().sum()
    };
    let before = requests();
    pass(1000).await;
    assert!(requests() - before <= 5, "only the writer's look for late puts, every four minutes");
}

#[tokio::test(start_paused = true)]
async fn the_count_of_series_starts_a_flush() {
    let cluster = Cluster::with_config(Config { flush_series: 101, ..Config::default() }).await;
    let table = cluster.table("db", &cluster.node("a").await).await;
    for time in 0..5 {
        cluster.write(table, &fleet(time, 1)).await;
    }
    pass(5).await;
    assert_eq!(cluster.segment_keys().await.len(), 0);
    cluster.write(table, &[(100, 0, 1)]).await;
    pass(5).await;
    assert_eq!(cluster.segment_keys().await.len(), 1);
}
