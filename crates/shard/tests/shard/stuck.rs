//! A shard that cannot go on costs the others nothing: lost slots, a lost manifest, and rows that fell their owners.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use windlass_batch::{Cause, Verdict};
use windlass_blob::{Backend, Condition};
use windlass_catalog::Change;
use windlass_shard::{Config, Sandbox};
use windlass_stream::slot::SlotId;

use crate::harness::{Cluster, Node, Point, Site, Table, pass};
use crate::streams::{rows, trio};

impl Cluster {
    /// Kills `nodes`, so that nothing is left in any memory, and gives the tables to a new one.
    async fn replace(&self, nodes: &[&Node], name: &str, tables: &[Table]) -> Node {
        let heir = self.node(name).await;
        nodes.iter().for_each(|node| node.env.cancel());
        self.commit_all(nodes.iter().map(|node| Change::Evict { member: node.id() }).collect()).await;
        for &table in tables {
            self.hand(table, &heir).await;
        }
        heir
    }

    async fn failure_of(&self, table: Table) -> String {
        self.try_read(table).await.unwrap().unwrap_err().to_string()
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_of_lost_slots_stops_only_the_shards_that_it_held_and_keeps_no_other_slots() {
    for lost in [0..2, 61..64, 60..70, 70..72, 66..79] {
        let (cluster, [a, b, c], table) = trio(Config::default()).await;
        let (other, idle) = (cluster.table("other", &a).await, cluster.table("idle", &a).await);
        for slot in 0..80 {
            cluster.write(if lost.contains(&slot) { table } else { other }, &rows(slot..slot + 1)).await;
        }
        let mut bodies = Vec::new();
        for key in cluster.keys("wal/").await.drain(lost.start as usize..lost.end as usize) {
            bodies.push((key.clone(), cluster.store.get(&key, None).await.unwrap().body));
            cluster.store.delete(&key).await.unwrap();
        }
        let d = cluster.replace(&[&a, &b, &c], "d", &[table, other, idle]).await;
        assert_eq!(cluster.read(other).await.len(), 80 - bodies.len());
        assert!(cluster.failure_of(table).await.contains(&bodies[0].0));
        cluster.write_singly(other, &rows(100..400)).await;
        pass(200).await;
        assert!(cluster.keys("wal/").await.len() < 8, "{lost:?}");

        cluster.replace(&[&d], "e", &[table, other, idle]).await;
        assert_eq!((cluster.read(other).await.len(), cluster.read(idle).await), (380 - bodies.len(), vec![]));
        assert!(cluster.failure_of(table).await.contains(&bodies[0].0));
        for (key, body) in bodies {
            cluster.store.put(&key, body, Condition::Always).await.unwrap();
        }
        pass(10).await;
        assert_eq!(cluster.read(table).await, rows(lost));
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_without_its_manifest_keeps_only_its_own_slots() {
    let (cluster, [a, b, c], table) = trio(Config::default()).await;
    let other = cluster.table("other", &c).await;
    pass(10).await;
    for slot in 0..100 {
        cluster.write(if slot % 50 == 0 { table } else { other }, &rows(slot..slot + 1)).await;
    }
    let key = format!("shard/{}/{}/manifest", table.database, cluster.shard(table).id);
    let manifest = cluster.store.get(&key, None).await.unwrap().body;
    cluster.store.delete(&key).await.unwrap();
    let d = cluster.replace(&[&a], "d", &[table]).await;
    cluster.write_singly(other, &rows(100..300)).await;
    pass(200).await;
    assert_eq!(cluster.keys("wal/").await.len(), 7, "two slots, the two after each, and their summary");

    cluster.replace(&[&b, &c, &d], "e", &[table, other]).await;
    cluster.write(other, &rows(300..301)).await;
    cluster.store.put(&key, manifest, Condition::Always).await.unwrap();
    pass(200).await;
    assert_eq!(
        (cluster.read(table).await, cluster.read(other).await.len()),
        (vec![(1, 0, 0), (1, 50, 50)], 299)
    );
    assert_eq!(cluster.keys("wal/").await.len(), 1, "the seal");
}

#[tokio::test(start_paused = true)]
async fn a_shard_without_an_owner_does_not_keep_the_stream_growing() {
    for seed in 1..=20 {
        let mut config = Config::default();
        config.streams.kept_bytes = 1000;
        let cluster = Cluster::on(Site::seeded(seed), config).await;
        let [a, _b, c] = [cluster.node("a").await, cluster.node("b").await, cluster.node("c").await];
        let (table, other) = (cluster.table("db", &a).await, cluster.table("other", &c).await);
        cluster.write(table, &rows(0..1)).await;
        cluster.kill(&a).await;
        cluster.write_singly(other, &rows(0..200)).await;
        pass(200).await;
        // Its own slot, and the three that repeat that one's index.
        let kept =
            Vec::from_iter(cluster.keys("wal/").await.iter().map(|it| SlotId::parse(it).unwrap().slot));
        assert_eq!(kept, [0, 1, 2, 63], "seed {seed}");
        cluster.hand(table, &c).await;
        assert_eq!(cluster.read(table).await, rows(0..1));
        cluster.env.cancel();
    }
}

/// More than a single row takes.
const FATAL_BYTES: usize = 400;

fn large() -> Vec<Point> {
    (0..2000).map(|device| (device, 9, 9)).collect()
}

#[tokio::test(start_paused = true)]
async fn rows_that_panic_set_their_shard_aside_until_an_owner_can_apply_them() {
    let on_apply = |bytes| assert!(bytes < FATAL_BYTES, "a bug");
    let (mut cluster, [a, _b, c], table) = trio(Config { on_apply, ..Config::default() }).await;
    let other = cluster.table("other", &a).await;
    cluster.write(table, &rows(0..1)).await;
    cluster.write(table, &large()).await;
    let key = cluster.keys("wal/").await.remove(1);
    for owner in [&a, &c] {
        cluster.hand(table, owner).await;
        assert!(cluster.failure_of(table).await.contains(&format!("{key} holds rows")));
        pass(100).await;
        assert_eq!(cluster.append(table, &rows(2..3)).await.unwrap(), Verdict::Refused(Cause::Damaged));
        cluster.write(other, &rows(0..1)).await;
        assert_eq!(cluster.read(other).await, rows(0..1));
    }
    cluster.config = Config::default();
    cluster.replace(&[&c], "mended", &[table]).await;
    assert_eq!(cluster.read(table).await.len(), 2001);
}

#[derive(Debug)]
struct DiesOfLargeInput;

impl Sandbox for DiesOfLargeInput {
    fn run(&self, input: Bytes) -> BoxFuture<'_, Result<(), String>> {
        async move {
            windlass_shard::try_rows(&windlass_base::Env::seeded(1), input.clone()).await.unwrap();
            if input.len() < FATAL_BYTES { Ok(()) } else { Err("signal 9".into()) }
        }
        .boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn after_two_owners_have_died_the_rows_are_tried_in_a_sandbox() {
    let sandbox = Some(Arc::new(DiesOfLargeInput) as _);
    let (cluster, [a, _b, _c], table) = trio(Config { sandbox, ..Config::default() }).await;
    let other = cluster.table("other", &a).await;
    a.shards.flush_all().await;
    cluster.write_singly(table, &rows(0..3)).await;
    cluster.write(table, &large()).await;
    cluster.write(table, &rows(3..4)).await;
    cluster.write(other, &rows(0..1)).await;
    let key = cluster.keys("wal/").await.remove(3);
    let d = cluster.replace(&[&a], "d", &[table, other]).await;
    assert_eq!(cluster.read(table).await.len(), 2004, "one death is no reason");
    cluster.replace(&[&d], "e", &[table, other]).await;
    assert!(cluster.failure_of(table).await.contains(&format!("{key} holds rows")));
    assert_eq!(cluster.read(other).await, rows(0..1));
}

#[tokio::test(start_paused = true)]
async fn an_heir_keeps_its_rows_on_probation_unless_the_owner_has_died() {
    for dies in [false, true] {
        let sandbox = Some(Arc::new(DiesOfLargeInput) as _);
        let (cluster, [a, _b, c], table) = trio(Config { sandbox, ..Config::default() }).await;
        a.shards.flush_all().await;
        cluster.write(table, &large()).await;
        let d = cluster.replace(&[&a], "d", &[table]).await;
        assert_eq!(cluster.read(table).await.len(), 2000);
        c.shards.stand_by(&[cluster.shard(table).id]);
        pass(2).await;
        if dies {
            cluster.kill(&d).await;
        }
        cluster.hand(table, &c).await;
        match dies {
            true => assert!(cluster.failure_of(table).await.contains("holds rows")),
            false => assert_eq!(cluster.read(table).await.len(), 2000),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_shard_that_loses_all_its_objects_before_the_catalog_knows_of_them_loses_no_row() {
    let mut config = Config::default();
    config.streams.trim_interval = std::time::Duration::from_millis(50);
    let (cluster, [a, _b, _c], table) = trio(config).await;
    cluster.client.link.hold("get shard/");
    cluster.write(table, &rows(0..1)).await;
    a.shards.flush_all().await;
    pass(5).await;
    for key in cluster.keys("shard/").await {
        cluster.store.delete(&key).await.unwrap();
    }
    cluster.replace(&[&a], "d", &[table]).await;
    assert_eq!(cluster.read(table).await, rows(0..1));
}
