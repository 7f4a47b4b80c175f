//! Processes that stop, restart, are replaced and are added.

use std::cell::Cell;
use std::time::Duration;

use nix::sys::signal::Signal;
use windlass_blob::s3::S3;
use windlass_blob::{Backend, BackendError, Condition};

use crate::cluster::{Cluster, bucket_at, copy_folder, eventually};
use crate::{check_samples, put_samples};

#[tokio::test]
async fn it_serves_with_any_one_of_three_down_and_refuses_with_two() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    for at in 0..3 {
        let done = 12 * at as u64;
        cluster.kill(at).await;
        put_samples(&bucket, done..done + 12).await;
        check_samples(&bucket, 0..done + 12).await;
        cluster.start_all().await;
    }
    cluster.signal(1, Signal::SIGSTOP);
    cluster.kill(2).await;
    let client = S3::new(&cluster.args([0])).unwrap();
    assert!(matches!(client.get("catalog/log/0", None).await, Err(BackendError::Unavailable(_))));
    assert!(matches!(
        client.put("catalog/x", "x".into(), Condition::Always).await,
        Err(BackendError::Unavailable(_))
    ));
    eventually("it is not ready", async || cluster.page(0, "/ready").await.unwrap().0 == 503).await;
    cluster.signal(1, Signal::SIGCONT);
    check_samples(&bucket, 0..36).await;
}

#[tokio::test]
async fn a_planned_restart_fails_no_request_sent_to_another_process() {
    let mut cluster = Cluster::running(3).await;
    for at in 0..3 {
        let (client, restarted) = (S3::new(&cluster.args([(at + 1) % 3])).unwrap(), Cell::new(false));
        let work = async |directory: &str| {
            let key = format!("{directory}/{at}");
            let mut version = client.put(&key, "0".into(), Condition::Absent).await.unwrap();
            for n in (1..).take_while(|_| !restarted.get()) {
                version = client.put(&key, n.to_string().into(), Condition::Holds(version)).await.unwrap();
                assert_eq!(client.get(&key, None).await.unwrap().body, n.to_string());
            }
        };
        let restart = async {
            cluster.stop(at).await;
            cluster.start_all().await;
            let usual = if at == 0 { 2.0 } else { 1.0 };
            eventually("it leads its groups again", async || cluster.metric(at, "leader").await == usual)
                .await;
            restarted.set(true);
        };
        tokio::join!(
            restart,
            futures::future::join_all(["catalog/log", "wal/0", "wal/1", "wal/2"].map(work))
        );
    }
}

#[tokio::test]
async fn a_dead_replica_is_replaced_at_a_new_address_and_cannot_come_back() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    put_samples(&bucket, 0..30).await;
    cluster.signal(0, Signal::SIGSTOP);
    // A machine's restart while another replica is gone stops the groups until that one is replaced.
    cluster.cut_power(1).await;
    cluster.start(1);
    let waits = async || {
        cluster.page(1, "/ready").await == Some((503, format!("waiting for {}\n", cluster.address(0))))
    };
    eventually("the restarted process waits for the dead one", waits).await;

    let new = cluster.add(0);
    cluster.peers = cluster.peers.replace(&cluster.address(0), &cluster.address(new));
    cluster.start(new);
    cluster.ready(new).await;
    cluster.ready(1).await;
    put_samples(&bucket, 30..40).await;

    cluster.signal(0, Signal::SIGCONT);
    assert!(!cluster.exited(0).await.success());
    assert!(cluster.log(0).contains("another process has taken --index 0"));
    cluster.kill(2).await;
    check_samples(&cluster.bucket(), 0..40).await;
}

#[tokio::test]
async fn a_copy_of_a_disk_at_a_new_address_replaces_its_original() {
    let mut cluster = Cluster::running(3).await;
    put_samples(&cluster.bucket(), 0..12).await;
    cluster.stop(0).await;
    let new = cluster.add(0);
    copy_folder(&cluster.processes[0].dir, &cluster.processes[new].dir);
    let before = cluster.peers.clone();
    cluster.peers = before.replace(&cluster.address(0), &cluster.address(new));
    cluster.start(new);
    cluster.ready(new).await;
    cluster.peers = before;
    cluster.start(0);
    assert!(!cluster.exited(0).await.success());
    assert!(cluster.log(0).contains("another process has taken --index 0"));
    check_samples(&bucket_at(&cluster.args([new])), 0..12).await;

    // The original stays replaced when `--peers` gives it another address.
    let third = cluster.add(0);
    copy_folder(&cluster.processes[0].dir, &cluster.processes[third].dir);
    cluster.peers = cluster.peers.replace(&cluster.address(0), &cluster.address(third));
    cluster.start(third);
    assert!(!cluster.exited(third).await.success());
    assert!(cluster.log(third).contains("another process has taken --index 0"));
    check_samples(&bucket_at(&cluster.args([new])), 0..12).await;
}

#[tokio::test]
async fn a_copy_of_a_whole_store_runs_at_new_addresses_and_leaves_the_original_alone() {
    let (mut original, mut copy) = (Cluster::running(3).await, Cluster::new(3));
    put_samples(&original.bucket(), 0..12).await;
    original.kill_all().await;
    (0..3).for_each(|at| copy_folder(&original.processes[at].dir, &copy.processes[at].dir));
    original.start_all().await;
    copy.start_all().await;
    copy.bucket().put("catalog/copy", "x".into()).await.unwrap();
    check_samples(&copy.bucket(), 0..12).await;
    assert!(original.bucket().get("catalog/copy").await.unwrap().is_none());
    original.kill_all().await;
}

#[tokio::test]
async fn a_store_that_moves_without_one_process_serves_the_groups_that_are_whole() {
    let (mut original, mut moved) = (Cluster::running(6).await, Cluster::new(6));
    original.bucket().put("catalog/key", "x".into()).await.unwrap();
    original.kill_all().await;
    for at in [0, 1, 2, 3, 5] {
        copy_folder(&original.processes[at].dir, &moved.processes[at].dir);
        moved.start(at);
    }
    let bucket = bucket_at(&moved.args([0]));
    eventually("the root group serves", async || matches!(bucket.get("catalog/key").await, Ok(Some(_))))
        .await;
}

#[tokio::test]
async fn a_store_grows_while_it_runs() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    put_samples(&bucket, 0..12).await;
    cluster.add_ring(3);
    cluster.start_all().await;
    let mut added = 0;
    let spreads = async || {
        added += 1;
        bucket.put(&format!("wal/1{added:04}/x"), "x".into()).await.unwrap();
        cluster.metric(4, "objects").await >= 3.0
    };
    eventually("new directories go to the new processes", spreads).await;
    // An old process, restarted with its old flags, still knows them.
    cluster.stop(0).await;
    cluster.peers.truncate(cluster.peers.find('+').unwrap());
    cluster.start_all().await;
    for at in [0, 5] {
        let bucket = bucket_at(&cluster.args([at]));
        check_samples(&bucket, 0..12).await;
        assert_eq!(bucket.list("", None).await.unwrap().len(), 12 + added);
    }
}

/// A ring that was added later greets every 200 ms, and is all that can tell these from a store whose disks are not mounted.
#[tokio::test]
async fn a_store_is_not_founded_before_another_ring_could_have_greeted_it() {
    let (mut cluster, began) = (Cluster::new(3), std::time::Instant::now());
    (0..3).for_each(|at| cluster.start(at));
    let roster = cluster.processes[0].dir.join("roster");
    eventually("it is founded", async || roster.exists()).await;
    assert!(began.elapsed() >= Duration::from_millis(600));
}

#[tokio::test]
async fn a_folder_of_another_slot_or_store_is_refused() {
    let (mut ours, mut theirs) = tokio::join!(Cluster::running(3), Cluster::running(3));
    theirs.stop(2).await;
    theirs.stop(1).await;
    ours.stop(2).await;
    ours.processes[2].dir = theirs.processes[1].dir.clone();
    ours.start(2);
    assert!(!ours.exited(2).await.success());
    assert!(ours.log(2).contains("holds the data of --index 1"));
    ours.processes[2].dir = theirs.processes[2].dir.clone();
    ours.start(2);
    eventually("it says why", async || ours.log(2).contains("belongs to another store")).await;
    assert_eq!(ours.page(2, "/ready").await.unwrap().0, 503);
}

#[tokio::test]
async fn a_leader_that_is_cut_off_gives_no_stale_read() {
    let mut cluster = Cluster::new(3);
    let cut = crate::relay::interpose(&mut cluster).await;
    cluster.start_all().await;
    cluster.bucket().put("catalog/x", "old".into()).await.unwrap();
    eventually("process 0 leads", async || cluster.metric(0, "leader{group=\"0\"}").await == 1.0).await;
    cut.send_replace(Some(0));
    bucket_at(&cluster.args([1])).put("catalog/x", "new".into()).await.unwrap();
    let read = S3::new(&cluster.args([0])).unwrap().get("catalog/x", None).await;
    assert!(matches!(read, Err(BackendError::Unavailable(_))), "{read:?}");
    cut.send_replace(None);
    assert_eq!(bucket_at(&cluster.args([0])).get("catalog/x").await.unwrap().unwrap().body, "new");
}

/// A later release raises the level by changing this number in the roster.
#[tokio::test]
async fn a_store_whose_level_was_raised_keeps_this_binary_out() {
    const LEVEL_AT: usize = 4 + 2 + 2 + 1 + 16;
    let mut cluster = Cluster::running(3).await;
    cluster.stop(0).await;
    let (path, raised) = (cluster.processes[0].dir.join("roster"), windlass_store::LEVEL + 1);
    let mut roster = std::fs::read(&path).unwrap();
    roster.truncate(roster.len() - 4);
    roster[LEVEL_AT..][..2].copy_from_slice(&raised.to_le_bytes());
    roster.extend(crc32fast::hash(&roster).to_le_bytes());
    std::fs::write(path, roster).unwrap();

    cluster.start(0);
    assert!(!cluster.exited(0).await.success());
    let reason = format!("the store is at level {raised}, and this binary has only level {}", raised - 1);
    assert!(cluster.log(0).contains(&reason), "{}", cluster.log(0));
}

#[tokio::test]
async fn a_replacement_that_comes_at_once_does_not_wait_for_calls_to_the_dead_to_time_out() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    put_samples(&bucket, 0..8).await;
    cluster.signal(0, Signal::SIGSTOP);
    // Leaves the leader of one of these groups with a call to process 0 in flight.
    let meanwhile = tokio::spawn(async move { put_samples(&bucket, 8..12).await });
    tokio::time::sleep(Duration::from_millis(150)).await;
    let new = cluster.add(0);
    cluster.peers = cluster.peers.replace(&cluster.address(0), &cluster.address(new));
    cluster.start(new);
    let before_the_time_out = Duration::from_secs(55);
    tokio::time::timeout(before_the_time_out, cluster.ready(new)).await.unwrap();
    meanwhile.await.unwrap();
}
