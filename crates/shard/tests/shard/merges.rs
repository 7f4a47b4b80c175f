//! Splitting shards many ways, and merging them.

use windlass_base::{ColumnId, Env, ShardId};
use windlass_blob::Bucket;
use windlass_catalog::{Change, Position, RowFilter};
use windlass_shard::manifest_key;

use crate::harness::{Cluster, Node, Table, WINDOWS, fleet, pass, points, scan, settle};

#[tokio::test(start_paused = true)]
async fn a_merge_shows_nothing_that_one_parent_had_overwritten_or_deleted() {
    for window in WINDOWS {
        let cluster = Cluster::with_window(window).await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        let table = cluster.table("db", &a).await;
        cluster.write(table, &fleet(1, 1)).await;
        a.shards.flush_all().await;
        cluster.reshard(table, &[&a, &b]).await;
        let high = cluster.shards(table).remove(1);
        let is_high = |point: &_| !cluster.batch(table, &high, &[*point]).rows.is_empty();
        let mut overwritten: Vec<_> = fleet(1, 2).into_iter().filter(is_high).collect();
        let deleted = overwritten.pop().unwrap().0;
        cluster.write(table, &overwritten).await;
        b.shards.compact_all().await.unwrap();
        // The lower shard has no row at this time to rewrite for, and goes on listing the first segment.
        cluster.write(table, &[(deleted, 9, 9)]).await;
        let rows = RowFilter { first: 9, last: 9, tags: vec![(ColumnId(0), deleted.to_string())] };
        cluster
            .commit(Change::DeleteRows { database: table.database, table: table.id, rows, nonce: 1 })
            .await;
        pass(600).await;
        let expected = cluster.read(table).await;
        assert_eq!(expected.iter().filter(|point| point.2 == 2).count(), overwritten.len());
        let begun_before = cluster.reader().begin().await.unwrap();
        cluster.reshard(table, &[&a]).await;
        settle().await;
        assert_eq!(cluster.read(table).await, expected);
        assert_eq!(
            points(begun_before.scan(table.database, scan(table)).await.unwrap()).await.unwrap(),
            expected
        );
        a.shards.compact_all().await.unwrap();
        pass(300).await;
        cluster.pass_window().await;
        assert_eq!((cluster.read(table).await, cluster.segment_keys().await.len()), (expected, 1));
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn any_mix_of_splits_merges_moves_and_flushes_keeps_the_last_write() {
    for seed in 0..40 {
        let cluster = Cluster::new().await;
        let env = Env::seeded(seed);
        let below = |bound: usize| env.random() as usize % bound;
        let nodes = [cluster.node("a").await, cluster.node("b").await, cluster.node("c").await];
        let table = cluster.table("db", &nodes[0]).await;
        let mut expected = fleet(1, 0);
        cluster.write(table, &expected).await;
        for step in 1..40 {
            let (node, first) = (&nodes[below(3)], below(90));
            expected[first..][..10].iter_mut().for_each(|point| point.2 = step);
            cluster.write(table, &expected[first..][..10]).await;
            match below(5) {
                0 => node.shards.flush_all().await,
                1 => node.shards.compact_all().await.unwrap(),
                2 => cluster.hand(table, node).await,
                _ => {
                    pass(3).await;
                    cluster.reshard(table, &Vec::from_iter((0..=below(5)).map(|_| &nodes[below(3)]))).await;
                }
            }
            assert_eq!(cluster.read(table).await, expected, "seed {seed}, step {step}");
        }
        pass(300).await;
        assert_eq!((cluster.read(table).await, cluster.keys("wal/").await), (expected, vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_merged_shard_that_was_never_claimed_can_be_split_again() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.reshard(table, &[&a, &a, &a]).await;
    cluster.write(table, &fleet(1, 1)).await;
    pass(3).await;
    b.link.hold("get shard/");
    cluster.reshard(table, &[&b]).await;
    pass(60).await;
    cluster.reshard(table, &[&a, &a]).await;
    assert_eq!(cluster.read(table).await, fleet(1, 1));
}

/// A database of two shards on `node`, and their parent, whose one segment both list.
async fn split_after_a_flush(cluster: &Cluster, node: &Node) -> (Table, ShardId) {
    let table = cluster.table("db", node).await;
    cluster.write(table, &fleet(1, 1)).await;
    node.shards.flush_all().await;
    let parent = cluster.shard(table).id;
    cluster.reshard(table, &[node, node]).await;
    pass(3).await;
    (table, parent)
}

/// Makes two new shards without asking what their parents have yet to delete, as releases before 0.7.0 did.
async fn forget(cluster: &Cluster, table: Table, ancestor: ShardId, owner: &Node) {
    let parents = cluster.shards(table).iter().map(|shard| (shard.id, shard.epoch)).collect();
    let children = vec![(Position::MIN, owner.id()), (Position::new(table.id, 1 << 62), owner.id())];
    cluster.commit(Change::Reshard { parents, forgotten: vec![ancestor], children }).await;
    pass(3).await;
}

#[tokio::test(start_paused = true)]
async fn the_segments_of_a_forgotten_shard_go_once_every_manifest_shows_that_they_may() {
    for window in WINDOWS {
        let cluster = Cluster::with_window(window).await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        let (table, ancestor) = split_after_a_flush(&cluster, &a).await;
        let left = cluster.segment_keys().await.remove(0);
        cluster.write(table, &fleet(1, 2)).await;
        a.shards.compact_all().await.unwrap();
        cluster.kill(&a).await;
        cluster.assign_all(&b).await;
        forget(&cluster, table, ancestor, &b).await;

        let bucket = Bucket::new(&cluster.env, cluster.store.clone());
        let key = manifest_key(table.database, cluster.shards(table)[1].id);
        let manifest = bucket.get(&key).await.unwrap().unwrap().body;
        bucket.delete(&key).await.unwrap();
        pass(300).await;
        assert!(cluster.segment_keys().await.contains(&left));

        bucket.put(&key, manifest).await.unwrap();
        pass(300).await;
        cluster.pass_window().await;
        assert!(!cluster.segment_keys().await.contains(&left));
        assert_eq!(cluster.read(table).await, fleet(1, 2));

        // As by an owner that wakes from a long pause.
        bucket.put(&left, "late".into()).await.unwrap();
        pass(4000).await;
        cluster.pass_window().await;
        assert!(!cluster.segment_keys().await.contains(&left));
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_listed_segment_stays_even_if_its_shard_was_forgotten() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let (table, ancestor) = split_after_a_flush(&cluster, &a).await;
    let listed = cluster.segment_keys().await;
    forget(&cluster, table, ancestor, &a).await;
    pass(300).await;
    assert_eq!((cluster.segment_keys().await, cluster.read(table).await), (listed, fleet(1, 1)));
}
