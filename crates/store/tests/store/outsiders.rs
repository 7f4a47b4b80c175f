//! Requests through a process that holds no replica of their group, and so hears of no election.

use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::time::sleep;

use crate::cluster::{Cluster, bucket_at, eventually};
use crate::linearizability::Recording;
use crate::noise;

/// The catalog's group is on processes 0 to 2. This one reads its bodies from process 0 first.
const OUTSIDER: usize = 3;

#[tokio::test]
async fn a_put_and_a_get_go_round_a_stopped_leader_before_it_counts_as_down() {
    let cluster = Cluster::running(6).await;
    let (bucket, body) = (bucket_at(&cluster.args([OUTSIDER])), noise(1, 70_000));
    bucket.put("catalog/old", body.clone()).await.unwrap();
    let counts_as_up = async || cluster.metric(OUTSIDER, "process_level{index=\"0\"}").await > 0.0;
    // A crowded machine may need several tries. Without asking the other replicas, none can succeed.
    let is_in_time = async || {
        eventually("process 0 leads its groups", async || cluster.metric(0, "leader").await == 2.0).await;
        eventually("it counts as up", counts_as_up).await;
        bucket.put("catalog/new", "before".into()).await.unwrap();
        cluster.signal(0, Signal::SIGSTOP);
        bucket.put("catalog/new", "after".into()).await.unwrap();
        assert_eq!(bucket.get("catalog/old").await.unwrap().unwrap().body, body);
        let is_in_time = counts_as_up().await;
        cluster.signal(0, Signal::SIGCONT);
        if !is_in_time {
            // A leader that was just elected for another's silence is not replaced in the same way.
            sleep(Duration::from_secs(4)).await;
        }
        is_in_time
    };
    eventually("both are answered while the leader counts as up", is_in_time).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_is_linearizable_through_outsiders_while_leaders_stop_and_wake() {
    let cluster = Cluster::running(6).await;
    let directories = ["catalog/log", "catalog/log", "wal/0", "wal/1"];
    let recording = Recording::start(&cluster, directories, [3..4, 4..5, 5..6, 3..4, 0..1, 1..2, 3..6, 0..6]);
    // Some wake before they count as down, with requests that were given up.
    for (victim, millis) in [(0, 450), (1, 450), (0, 1200), (2, 300), (4, 450), (0, 450)] {
        sleep(Duration::from_millis(1500)).await;
        cluster.signal(victim, Signal::SIGSTOP);
        sleep(Duration::from_millis(millis)).await;
        cluster.signal(victim, Signal::SIGCONT);
    }
    sleep(Duration::from_millis(500)).await;
    recording.check(&cluster).await;
}
