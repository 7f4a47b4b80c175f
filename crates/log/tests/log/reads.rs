//! Reads of the tail.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{ClusterId, Sequence};
use windlass_blob::{Backend, RESTORED_KEY};
use windlass_log::stored::entry_key;
use windlass_log::{Bookmark, CommitError, Halt, LogConfig, LogError};

use crate::fixture::{Cluster, GET, column};

fn is_wrong_bucket<T>(result: Result<T, LogError>) -> bool {
    matches!(result, Err(LogError::Halted(Halt::WrongBucket(_))))
}

#[tokio::test(start_paused = true)]
async fn a_read_that_began_before_the_call_does_not_serve_it() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(2).await;
    cluster.isolate(&nodes[1], &nodes);
    let reader = nodes[1].clone();
    cluster.env.spawn(async move { while reader.fresh().await.is_ok() {} });
    for round in 0..40 {
        sleep(Duration::from_millis(round)).await;
        let committed = nodes[0].commit(column("t", &format!("c{round}"))).await.unwrap().sequence();
        assert_eq!(nodes[1].fresh().await.unwrap().sequence(), committed);
    }
}

#[tokio::test(start_paused = true)]
async fn relays_bound_the_reads_of_a_large_cluster() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(150).await;
    let gets = cluster.store.gets.load(Relaxed);
    let readers = nodes.iter().map(|node| async {
        let (began, mut slowest) = (Instant::now(), Duration::ZERO);
        while began.elapsed() < Duration::from_secs(2) {
            sleep(cluster.env.jitter(Duration::from_millis(50))).await;
            let asked = Instant::now();
            node.fresh().await.unwrap();
            slowest = slowest.max(asked.elapsed());
        }
        slowest
    });
    let slowest = futures::future::join_all(readers).await.into_iter().max().unwrap();
    let per_second = (cluster.store.gets.load(Relaxed) - gets) / 2;
    assert!(per_second < 600 && slowest < 4 * GET, "{per_second} gets a second, {slowest:?} at worst");
}

#[tokio::test(start_paused = true)]
async fn a_node_reads_for_itself_when_its_relay_is_silent_or_stale() {
    let cluster = Cluster::new(LogConfig { direct_readers: 0, nearby_readers: 0, ..LogConfig::default() });
    let nodes = cluster.start(4).await;
    cluster.isolate(&nodes[3], &nodes);
    let committed = nodes[1].commit(column("t", "c")).await.unwrap().sequence();
    assert!(nodes[3].current().sequence() < committed);
    assert_eq!(nodes[3].fresh().await.unwrap().sequence(), committed);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_fell_far_behind_catches_up() {
    let cluster = Cluster::new(LogConfig::default());
    let reader = cluster.open("reader", LogConfig::default()).await.unwrap();
    let writer = cluster.join("writer").await;
    for index in 0..200 {
        writer.commit(column("t", &format!("c{index}"))).await.unwrap();
    }
    assert_eq!(reader.catch_up(writer.current().sequence()).await.unwrap(), writer.current());
}

#[tokio::test(start_paused = true)]
async fn an_emptied_bucket_is_not_read_as_nothing_new() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(2).await;
    cluster.store.delete_all("").await;
    let Err(CommitError::Log(error)) = nodes[0].commit(column("t", "c")).await else { panic!("committed") };
    assert!(is_wrong_bucket::<()>(Err(error)));
    assert!(is_wrong_bucket(nodes[1].fresh().await));
}

#[tokio::test(start_paused = true)]
async fn a_node_on_a_copy_of_a_running_clusters_bucket_cannot_finish_joining() {
    let cluster = Cluster::new(LogConfig::default());
    let _nodes = cluster.start(12).await;
    let copy = Cluster { hub: cluster.hub.clone(), ..Cluster::seeded(2, LogConfig::default()) };
    for key in cluster.store.keys("").await {
        let body = cluster.store.objects.get(&key, None).await.unwrap().body;
        copy.bucket().create(&key, body).await.unwrap();
    }
    let stray = copy.open("stray", LogConfig::default()).await.unwrap();
    let Err(CommitError::Log(error)) = stray.join("stray", "", "").await else { panic!("joined") };
    assert!(is_wrong_bucket::<()>(Err(error)));
}

#[tokio::test(start_paused = true)]
async fn a_log_with_an_entry_missing_is_neither_founded_anew_nor_continued() {
    for missing in [1, 3] {
        let cluster = Cluster::new(LogConfig::default());
        cluster.start(4).await.iter().for_each(|node| node.env.cancel());
        cluster.store.objects.delete(&entry_key(Sequence(missing))).await.unwrap();
        let opened = cluster.open("new", LogConfig::default()).await;
        assert!(matches!(opened, Err(LogError::Halted(Halt::WrongBucket(_) | Halt::Damaged(_)))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_newest_entry_that_goes_missing_is_put_back_as_it_was() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(2).await;
    let key = entry_key(Sequence(3));
    let intact = cluster.store.objects.get(&key, None).await.unwrap().body;
    cluster.store.objects.delete(&key).await.unwrap();
    assert_eq!(nodes[0].fresh().await.unwrap().sequence(), Sequence(3));
    assert_eq!(cluster.store.objects.get(&key, None).await.unwrap().body, intact);
    assert_eq!(cluster.join("new").await.current().members().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_put_back_to_an_earlier_state_is_noticed() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(2).await;
    // One missing entry is damage, which the nodes repair.
    for lost in [2, 3] {
        cluster.store.objects.delete(&entry_key(Sequence(lost))).await.unwrap();
    }
    assert!(is_wrong_bucket(nodes[0].fresh().await));
    // Nor does it help that somebody has written other entries since.
    cluster.join("another").await;
    cluster.join("new").await;
    assert!(is_wrong_bucket(nodes[1].fresh().await));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_knows_its_cluster_refuses_any_other_bucket() {
    let cluster = Cluster::new(LogConfig::default());
    let expecting = LogConfig { cluster: Some(ClusterId(7)), ..LogConfig::default() };
    assert!(is_wrong_bucket(cluster.open("a", expecting.clone()).await));
    assert!(cluster.store.keys("").await.is_empty());
    cluster.start(1).await;
    assert!(is_wrong_bucket(cluster.open("a", expecting).await));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_went_back_behind_a_bookmark_is_refused_unless_it_was_restored() {
    let cluster = Cluster::new(LogConfig::default());
    let node = cluster.join("n").await;
    let earlier = cluster.store.objects_of("").await;
    node.commit(column("t", "c")).await.unwrap();
    let noted = Bookmark::new(&cluster.bucket(), &node).await.unwrap().encode();
    let config = LogConfig { bookmark: Bookmark::decode(&noted), ..LogConfig::default() };
    node.env.cancel();
    cluster.open("n", config.clone()).await.unwrap().env.cancel();

    cluster.store.replace_all(earlier).await;
    assert!(is_wrong_bucket(cluster.open("n", config.clone()).await));
    // A node with no memory has made the log as long again.
    cluster.join("n").await.commit(column("t", "other")).await.unwrap();
    assert!(is_wrong_bucket(cluster.open("m", config.clone()).await));
    cluster.bucket().put(RESTORED_KEY, "mark".into()).await.unwrap();
    let moved = LogConfig { bookmark: Bookmark::decode(&noted).map(Bookmark::elsewhere), ..config.clone() };
    assert!(is_wrong_bucket(cluster.open("m", moved).await));
    assert!(cluster.open("m", config).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_foreign_key_among_the_entries_is_no_sign_of_a_hole() {
    let cluster = Cluster::new(LogConfig::default());
    let nodes = cluster.start(1).await;
    cluster.bucket().put("catalog/log/20", "stray".into()).await.unwrap();
    cluster.store.down.store(true, Relaxed);
    sleep(Duration::from_secs(10)).await;
    cluster.store.down.store(false, Relaxed);
    nodes[0].fresh().await.unwrap();
    cluster.join("new").await;
}
