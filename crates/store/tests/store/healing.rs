//! A store that goes on without a process: after a crash beside it, by a spare, and by order.

use std::fs;

use windlass_blob::s3::S3;
use windlass_blob::{Backend, BackendError, Condition};
use windlass_store::orders::{REST, RETIRE, STATUS, TRUST};

use crate::cluster::{Cluster, bucket_at, copy_folder, eventually};
use crate::relay::interpose;
use crate::{check_samples, put_samples};

/// With process 2 dead, and samples 0 to 29.
async fn two_of_three() -> Cluster {
    let mut cluster = Cluster::running(3).await;
    cluster.kill(2).await;
    // Its tickets are then from after the last survey.
    cluster.stop(0).await;
    restart(&mut cluster).await;
    put_samples(&cluster.bucket(), 0..30).await;
    cluster
}

async fn restart(cluster: &mut Cluster) {
    cluster.start(0);
    cluster.ready(0).await;
    eventually("each group has a memo", async || cluster.memos(0).len() == 4).await;
}

async fn start_in_vain(cluster: &mut Cluster) {
    cluster.start(0);
    let waiting = Some((503, format!("waiting for {}\n", cluster.address(2))));
    eventually("it waits", async || cluster.page(0, "/ready").await == waiting).await;
    let unsure = S3::new(&cluster.args([0])).unwrap().get("catalog/log/0", None).await;
    assert!(matches!(unsure, Err(BackendError::Unavailable(_))), "it must not have a say");
}

async fn order(cluster: &Cluster, at: usize, key: &str) -> Result<(), BackendError> {
    S3::new(&cluster.args([at])).unwrap().put(key, "".into(), Condition::Always).await.map(drop)
}

#[tokio::test]
async fn two_of_three_serve_after_each_crash_but_not_with_an_old_copy() {
    let mut cluster = two_of_three().await;
    let (bucket, dir, old) =
        (cluster.bucket(), cluster.processes[0].dir.clone(), cluster.root.path().join("old"));
    cluster.kill(0).await;
    copy_folder(&dir, &old);
    for from in [30, 40] {
        restart(&mut cluster).await;
        put_samples(&bucket, from..from + 10).await;
        cluster.kill(0).await;
    }
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(old, &dir)).unwrap();
    start_in_vain(&mut cluster).await;
    let refusal = order(&cluster, 0, &format!("{TRUST}0")).await.unwrap_err().to_string();
    assert!(refusal.contains("needs both of its peers"), "{refusal}");
    cluster.start_all().await;
    check_samples(&bucket, 0..50).await;
}

#[tokio::test]
async fn after_a_power_cut_two_of_three_serve_on_the_operators_word() {
    let mut cluster = two_of_three().await;
    cluster.cut_power(0).await;
    start_in_vain(&mut cluster).await;
    assert!(order(&cluster, 1, &format!("{TRUST}0")).await.is_err());
    order(&cluster, 0, &format!("{TRUST}0")).await.unwrap();
    put_samples(&cluster.bucket(), 30..40).await;
    check_samples(&cluster.bucket(), 0..40).await;
}

#[tokio::test]
async fn a_keeper_that_was_away_hears_of_a_trusted_run_that_has_ended() {
    let mut cluster = Cluster::new(3);
    let cut = interpose(&mut cluster).await;
    cluster.start_all().await;
    let (dir, old) = (cluster.processes[0].dir.clone(), cluster.root.path().join("old"));
    // Process 1 is the first of the others in the catalog's group, and so keeps the word.
    cluster.stop(0).await;
    copy_folder(&dir, &old);
    cut.send_replace(Some(1));
    cluster.start(0);
    eventually("it is trusted", async || order(&cluster, 0, &format!("{TRUST}0")).await.is_ok()).await;
    cluster.ready(0).await;
    cluster.cut_power(0).await;
    cut.send_replace(None);
    put_samples(&bucket_at(&cluster.args([1])), 0..12).await;
    cluster.kill(2).await;
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(old, &dir)).unwrap();
    cluster.start(0);
    eventually("it runs", async || cluster.page(0, "/health").await.is_some()).await;
    for _ in 0..3 {
        assert!(order(&cluster, 0, "catalog/key").await.is_err(), "it must not have a say");
    }
}

#[tokio::test]
async fn a_crashed_process_serves_beside_a_peer_that_the_third_has_surveyed_meanwhile() {
    let mut cluster = two_of_three().await;
    cluster.kill(0).await;
    cluster.start(2);
    cluster.ready(2).await;
    cluster.kill(2).await;
    restart(&mut cluster).await;
    check_samples(&cluster.bucket(), 0..30).await;
}

#[tokio::test]
async fn a_volume_takes_its_slot_back_only_beside_both_of_its_neighbours() {
    let mut cluster = Cluster::running(3).await;
    let (dir, volume) = (cluster.processes[1].dir.clone(), cluster.root.path().join("volume"));
    put_samples(&cluster.bucket(), 0..10).await;
    cluster.stop(1).await;
    fs::rename(&dir, &volume).unwrap();
    cluster.start_all().await;
    cluster.stop(2).await;
    put_samples(&cluster.bucket(), 10..20).await;
    cluster.stop(1).await;
    cluster.processes[1].dir = volume.clone();
    let roster = fs::read(volume.join("roster")).unwrap();
    cluster.start(1);
    assert!(!cluster.exited(1).await.success());
    assert_eq!(fs::read(volume.join("roster")).unwrap(), roster);

    cluster.processes[1].dir = dir;
    cluster.start_all().await;
    cluster.stop(1).await;
    cluster.processes[1].dir = volume;
    cluster.start_all().await;
    cluster.kill(0).await;
    check_samples(&cluster.bucket(), 0..20).await;
}

#[tokio::test]
async fn a_parting_word_outlasts_a_change_of_seating_that_leaves_its_group_alone() {
    let mut cluster = Cluster::new(3);
    cluster.add_ring(3);
    cluster.start_all().await;
    cluster.kill(5).await;
    cluster.stop(4).await;
    order(&cluster, 1, &format!("{RETIRE}2")).await.unwrap();
    cluster.start(4);
    cluster.ready(4).await;
}

#[tokio::test]
async fn a_dead_process_is_replaced_unasked_and_gets_seats_again_when_it_returns() {
    let mut cluster = Cluster::new(4);
    cluster.processes.iter_mut().for_each(|it| it.flags = vec!["--replace-after=2s".into()]);
    cluster.start_all().await;
    let bucket = bucket_at(&cluster.args([0]));
    let until_holds = async |is_enough: fn(usize) -> bool| {
        let is_so = async || {
            let status = String::from_utf8(bucket.get(STATUS).await.unwrap().unwrap().body.into()).unwrap();
            let groups = status.lines().nth(2).unwrap().split('\t').nth(5).unwrap().parse().unwrap();
            is_enough(groups) && !status.contains("copying")
        };
        eventually("the seats of process 1 have passed", is_so).await;
    };
    put_samples(&bucket, 0..30).await;
    cluster.kill(1).await;
    until_holds(|groups| groups == 0).await;
    cluster.kill(2).await;
    put_samples(&bucket, 30..60).await;
    check_samples(&bucket, 0..60).await;
    cluster.start_all().await;
    until_holds(|groups| groups >= 3).await;
    cluster.kill(3).await;
    check_samples(&bucket, 0..60).await;
}

#[tokio::test]
async fn a_zone_that_is_told_to_rest_leads_nothing_for_a_while() {
    let mut cluster = Cluster::new(3);
    for (process, zone) in cluster.processes.iter_mut().zip(["a", "b", "c"]) {
        process.flags = vec![format!("--zone={zone}")];
    }
    cluster.start_all().await;
    let leads = async || cluster.metric(0, "leader").await == 2.0;
    eventually("process 0 leads its groups", leads).await;
    order(&cluster, 0, &format!("{REST}b")).await.unwrap();
    eventually("it has handed over", async || order(&cluster, 0, &format!("{REST}a")).await.is_ok()).await;
    assert_eq!(cluster.metric(0, "leader").await, 0.0);
    put_samples(&cluster.bucket(), 0..12).await;
    eventually("it leads again", leads).await;
}
