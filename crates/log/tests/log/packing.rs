//! Old entries are packed and their keys freed, while nodes stall at the worst moments.

use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{Seal, Sequence, Writer};
use windlass_catalog::records::{PACKED_LOG, RETIRE_DELETES};
use windlass_catalog::{Change, Departure, SUPPORTED_LEVEL};
use windlass_log::stored::{PACK_DIRECTORY, ROOT_KEY, entry_key, history_key};
use windlass_log::{Halt, LogConfig, LogError, audit};

use crate::fixture::{Cluster, Node, column, table};

const LOG: &str = "catalog/log/";

/// Commits so many entries, and gives the coordinator time to pack them.
async fn grow(node: &Node, entries: usize) {
    for _ in 0..entries {
        node.commit(column("t", &format!("c{}", node.current().sequence()))).await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
}

#[tokio::test(start_paused = true)]
async fn objects_do_not_follow_commits_and_the_history_stays_whole() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(3).await;
    grow(&nodes[1], 1500).await;
    nodes[0].commit(Change::Drain { member: nodes[0].incarnation() }).await.unwrap();
    nodes[0].commit(Change::Leave { member: nodes[0].incarnation() }).await.unwrap();
    grow(&nodes[1], 1500).await;
    assert!(cluster.store.keys("catalog/").await.len() < 600);
    assert_eq!(audit(&cluster.bucket()).await.unwrap().whole.catalog, *nodes[1].current());

    // With no checkpoint, a node has only the packs to go by.
    nodes.iter().for_each(|node| node.env.cancel());
    cluster.store.delete_all(PACK_DIRECTORY).await;
    cluster.bucket().delete(ROOT_KEY).await.unwrap();
    let cold = cluster.join("cold").await;
    assert_eq!(table(&cold, "t").await.unwrap().column_count(), 3000);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_freed_that_a_silent_member_may_need_even_after_its_eviction() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(2).await;
    grow(&nodes[0], 600).await;
    let stalled_at = nodes[1].current().sequence().0;
    nodes[1].env.cancel();
    grow(&nodes[0], 600).await;
    let evicted = nodes[0].commit(Change::Evict { member: nodes[1].incarnation() }).await.unwrap();
    grow(&nodes[0], 1000).await;
    let keys = cluster.store.keys(LOG).await;
    assert!((stalled_at..=evicted.sequence().0).all(|it| keys.contains(&entry_key(Sequence(it)))));
    assert!(!keys.contains(&entry_key(Sequence(evicted.sequence().0 + 200))));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stalled_before_its_join_neither_takes_a_freed_key_for_the_tail_nor_wins_it() {
    for joins in [false, true] {
        let cluster = Cluster::new(LogConfig::default());
        let nodes = cluster.start(1).await;
        grow(&nodes[0], 200).await;
        let (at, start) = (nodes[0].current().sequence(), cluster.store.objects_of("").await);
        grow(&nodes[0], 800).await;
        assert!(!cluster.store.keys(LOG).await.contains(&entry_key(at.next())));

        // It is opened on the bucket as that was, and wakes to the bucket as it is.
        let now = cluster.store.objects_of("").await;
        nodes[0].env.cancel();
        cluster.store.replace_all(start).await;
        let late = cluster.open("late", LogConfig::default()).await.unwrap();
        cluster.store.replace_all(now).await;
        let tail = nodes[0].current().sequence();
        if joins {
            late.suspect([nodes[0].incarnation()]);
            late.join("late", "", "").await.unwrap();
        }
        assert_eq!(late.fresh().await.unwrap().sequence().0, tail.0 + u64::from(joins));
        assert_eq!(audit(&cluster.bucket()).await.unwrap().whole.catalog, *late.current());
    }
}

#[tokio::test(start_paused = true)]
async fn the_raise_and_all_before_it_stay_for_a_node_of_an_older_release() {
    let cluster = Cluster::new(LogConfig::default());
    let old =
        cluster.join_with("old", LogConfig { level: RETIRE_DELETES.level(), ..LogConfig::default() }).await;
    grow(&old, 510).await;
    let new = cluster.join("new").await;
    new.commit(Change::Evict { member: old.incarnation() }).await.unwrap();
    let raised = new.commit(Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false }).await.unwrap();
    grow(&new, 1000).await;
    let keys = cluster.store.keys(LOG).await;
    assert!((1..=raised.sequence().0).all(|it| keys.contains(&entry_key(Sequence(it)))) && keys.len() < 1200);
    assert!(matches!(old.fresh().await, Err(LogError::Halted(Halt::Departed(Departure::Evicted)))));
}

/// A cluster of one new node that still has the level of release 0.3.0.
async fn before_the_raise(cluster: &Cluster) -> Node {
    let old =
        cluster.join_with("old", LogConfig { level: RETIRE_DELETES.level(), ..LogConfig::default() }).await;
    let new = cluster.join("new").await;
    old.commit(Change::Drain { member: old.incarnation() }).await.unwrap();
    old.commit(Change::Leave { member: old.incarnation() }).await.unwrap();
    new
}

#[tokio::test(start_paused = true)]
async fn a_round_with_nothing_to_pack_frees_nothing_from_before_the_raise_later() {
    let cluster = Cluster::new(LogConfig::default());
    let node = before_the_raise(&cluster).await;
    grow(&node, 410).await;
    let raised = node.commit(Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false }).await.unwrap();
    grow(&node, 0).await;
    grow(&node, 1000).await;
    let keys = cluster.store.keys(LOG).await;
    assert!((1..=raised.sequence().0).all(|it| keys.contains(&entry_key(Sequence(it)))) && keys.len() < 1000);
}

#[tokio::test(start_paused = true)]
async fn a_starting_node_goes_by_a_pack_that_an_earlier_release_made_before_the_raise() {
    let cluster = Cluster::new(LogConfig::default());
    let node = before_the_raise(&cluster).await;
    grow(&node, 130).await;
    let start = cluster.store.objects_of("").await;
    grow(&node, 130).await;
    node.env.cancel();
    let mut now = cluster.store.objects_of("").await;
    let freed: Vec<_> = (129..=256).map(|it| entry_key(Sequence(it))).collect();
    let seal = Seal { magic: *b"WHIS", level: PACKED_LOG.level(), cluster: node.current().cluster() };
    let entries: Vec<_> = now.extract_if(.., |(key, _)| freed.contains(key)).collect();
    let pack = seal.wrap(|out| entries.iter().for_each(|(_, entry)| out.put_bytes(entry)));
    now.push((history_key(Sequence(129)), pack.into()));

    cluster.store.replace_all(start).await;
    let late = cluster.open("late", LogConfig::default()).await.unwrap();
    cluster.store.replace_all(now).await;
    assert_eq!(late.fresh().await.unwrap().sequence(), node.current().sequence());
}
