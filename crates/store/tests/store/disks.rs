//! Disks that come back empty, old, torn, damaged or full.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use windlass_blob::{Backend, BackendError, Condition};

use crate::cluster::{Cluster, bucket_at, copy_folder, eventually, files, logs};
use crate::{check_samples, noise, put_samples};

fn flip_middle_bit(path: &Path) {
    let bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    // In place, because the process may be appending to the file.
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[bytes[middle] ^ 4], middle as u64).unwrap();
}

/// Disk space, as `du` counts it.
fn size(dir: &Path) -> u64 {
    files(dir).iter().filter_map(|path| path.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

/// Commits objects on processes 0 and 1 alone, stops everything and spoils the disk of 0. On restart that
/// process campaigns first, and with 2 it makes a majority that has never seen those objects.
async fn survives(spoil: impl FnOnce(&Path, &Path)) {
    let mut cluster = Cluster::running(3).await;
    let (bucket, dir, old) =
        (cluster.bucket(), cluster.processes[0].dir.clone(), cluster.root.path().join("old"));
    put_samples(&bucket, 0..30).await;
    cluster.stop(0).await;
    copy_folder(&dir, &old);
    cluster.start_all().await;
    cluster.kill(2).await;
    put_samples(&bucket, 30..60).await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    spoil(&dir, &old);

    cluster.start(0);
    cluster.start(2);
    eventually("process 0 answers", async || cluster.page(0, "/health").await.is_some()).await;
    let unsure = cluster.client().get("catalog/log/32", None).await;
    assert!(matches!(unsure, Err(BackendError::Unavailable(_))), "two restarted replicas must not answer");
    cluster.start_all().await;
    check_samples(&bucket, 0..60).await;

    // The other two have made good copies of their own.
    for at in [0, 2] {
        eventually("repairs end", async || cluster.metric(at, "wanted_chunks").await == 0.0).await;
    }
    cluster.kill(1).await;
    check_samples(&bucket, 0..60).await;
}

#[tokio::test]
async fn an_empty_disk_loses_nothing() {
    survives(|dir, _| fs::remove_dir_all(dir).unwrap()).await;
}

#[tokio::test]
async fn an_old_disk_loses_nothing() {
    survives(|dir, old| fs::remove_dir_all(dir).and_then(|()| fs::rename(old, dir)).unwrap()).await;
}

#[tokio::test]
async fn two_of_three_serve_after_a_clean_stop_but_not_with_a_copy_from_an_earlier_one() {
    let mut cluster = Cluster::running(3).await;
    let (bucket, dir, old) =
        (cluster.bucket(), cluster.processes[0].dir.clone(), cluster.root.path().join("old"));
    put_samples(&bucket, 0..30).await;
    cluster.kill(2).await;
    cluster.stop(0).await;
    copy_folder(&dir, &old);
    cluster.start(0);
    cluster.ready(0).await;
    put_samples(&bucket, 30..60).await;
    check_samples(&bucket, 0..60).await;

    cluster.stop(0).await;
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(old, &dir)).unwrap();
    cluster.start(0);
    eventually("process 0 answers", async || cluster.page(0, "/health").await.is_some()).await;
    for _ in 0..3 {
        let unsure = cluster.client().get("catalog/log/32", None).await;
        assert!(matches!(unsure, Err(BackendError::Unavailable(_))), "an old copy must not have a say");
    }
    cluster.start_all().await;
    check_samples(&bucket, 0..60).await;
}

#[tokio::test]
async fn torn_logs_lose_nothing() {
    let tear = |path: PathBuf| {
        let file = fs::File::options().write(true).open(path).unwrap();
        let len = file.metadata().unwrap().len();
        file.set_len(len * 2 / 3).and_then(|()| file.set_len(len * 3 / 4)).unwrap();
    };
    survives(|dir, _| logs(dir).for_each(tear)).await;
}

#[tokio::test]
async fn a_flipped_bit_in_every_file_loses_nothing() {
    survives(|dir, _| {
        files(dir).iter().filter(|path| !path.ends_with("lock")).for_each(|path| flip_middle_bit(path))
    })
    .await;
}

#[tokio::test]
async fn a_damaged_body_is_never_served_and_is_repaired_from_a_peer() {
    let mut cluster = Cluster::running(3).await;
    let body = noise(1, 1 << 20);
    cluster.bucket().put("catalog/big", body.clone()).await.unwrap();
    let group = |at: usize| cluster.processes[at].dir.join("group-0");
    logs(&group(0)).for_each(|path| flip_middle_bit(&path));
    // Each process may answer from its own copy. The one with the damage comes last, so that it is still there.
    for at in [1, 2, 0] {
        let through = windlass_blob::s3::S3::new(&cluster.args([at])).unwrap();
        assert!(through.get("catalog/big", None).await.unwrap().body == body, "through process {at}");
    }
    eventually("the chunk is repaired", async || cluster.metric(0, "repaired_chunks").await == 1.0).await;

    // Nobody reads it here: the scrub finds it.
    let damaged = group(1);
    cluster.stop(1).await;
    logs(&damaged).for_each(|path| flip_middle_bit(&path));
    cluster.start_all().await;
    eventually("the scrub repairs it", async || cluster.metric(1, "repaired_chunks").await == 1.0).await;
}

#[tokio::test]
async fn a_lone_process_drops_a_torn_tail_but_refuses_a_damaged_log() {
    let mut cluster = Cluster::running(1).await;
    put_samples(&cluster.bucket(), 1..20).await;
    cluster.kill(0).await;
    let log = logs(&cluster.processes[0].dir.join("group-0")).next().unwrap();
    let whole = fs::read(&log).unwrap();
    fs::write(&log, [&whole, &whole[..25]].concat()).unwrap();
    cluster.start_all().await;
    check_samples(&cluster.bucket(), 1..20).await;
    cluster.kill(0).await;

    // A head, without which nothing is known of the entry. A damaged body would cost only its object.
    let mut damaged = fs::read(&log).unwrap();
    let key = memchr::memmem::find(&damaged, b"catalog/log/8").unwrap();
    damaged[key] ^= 1;
    fs::write(&log, damaged).unwrap();
    cluster.start(0);
    assert!(!cluster.exited(0).await.success());
    assert!(cluster.log(0).contains("there is no other replica"), "{}", cluster.log(0));
}

#[tokio::test]
async fn one_full_disk_is_carried_and_two_refuse_puts_but_not_deletes() {
    let mut cluster = Cluster::running(3).await;
    let (bucket, client) = (cluster.bucket(), cluster.client());
    let fill = async |cluster: &mut Cluster, at: usize, full: bool| {
        cluster.stop(at).await;
        cluster.processes[at].flags = if full { vec!["--min-free=1EB".into()] } else { Vec::new() };
        cluster.start_all().await;
    };
    fill(&mut cluster, 0, true).await;
    let before = size(&cluster.processes[0].dir);
    put_samples(&bucket, 0..30).await;
    assert!(size(&cluster.processes[0].dir) < before + 100_000, "a full replica takes no bodies");
    fill(&mut cluster, 0, false).await;

    fill(&mut cluster, 1, true).await;
    fill(&mut cluster, 2, true).await;
    let refused = async || matches!(client.put("wal/0/x", noise(0, 65), Condition::Always).await, Err(it) if it.to_string().contains("disk is full"));
    eventually("puts are refused", refused).await;
    bucket.delete("catalog/log/0").await.unwrap();
    assert_eq!(bucket.get("catalog/log/0").await.unwrap(), None);
    check_samples(&bucket, 1..30).await;
}

#[tokio::test]
async fn deleted_space_comes_back_and_a_replica_that_missed_it_all_catches_up() {
    const MIB: u64 = 1 << 20;
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    cluster.kill(2).await;
    let body = noise(0, MIB as usize);
    for n in 0..140 {
        bucket.put(&format!("wal/0/{n}"), body.clone()).await.unwrap();
    }
    assert!(size(&cluster.processes[0].dir) > 140 * MIB);
    // The survivors pin most of the files, so deleting files that are empty is not enough.
    let kept = [5, 40, 75];
    for n in (0..140).filter(|n| !kept.contains(n)) {
        bucket.delete(&format!("wal/0/{n}")).await.unwrap();
    }
    cluster.start_all().await;
    for process in &cluster.processes {
        eventually("space comes back", async || size(&process.dir) < 5 * MIB).await;
    }
    for at in 0..3 {
        cluster.kill(at).await;
    }
    cluster.start_all().await;
    for n in kept {
        assert!(bucket.get(&format!("wal/0/{n}")).await.unwrap().unwrap().body == body);
    }
    assert_eq!(bucket.list("wal/", None).await.unwrap().len(), kept.len());
    assert_eq!(cluster.metric(0, "repaired_chunks").await, 0.0, "the survivors were intact");
}

/// Beside slots, large puts take turns and space is freed in steps.
#[tokio::test]
async fn beside_slots_large_puts_are_stored_and_only_what_was_deleted_is_freed() {
    const MIB: u64 = 1 << 20;
    let mut cluster = Cluster::running(3).await;
    let (bucket, key) = (cluster.bucket(), |n: u64| format!("shard/{}/{n}", n % 2));
    let body = |n: u64| noise(n, [300 << 10, 3 << 19, 7 << 20][n as usize % 3]);
    let keep_putting_slots = async {
        for slot in 0.. {
            bucket.create(&format!("wal/s1/{slot}"), "rows".into()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let kept = [3, 4, 8, 31];
    let put_and_delete = async {
        join_all((0..48).map(async |n| bucket.put(&key(n), body(n)).await.unwrap())).await;
        bucket.delete_all(&Vec::from_iter((0..48).filter(|n| !kept.contains(n)).map(key))).await.unwrap();
        for process in &cluster.processes {
            eventually("space comes back", async || size(&process.dir) < 16 * MIB).await;
        }
    };
    tokio::select! { () = keep_putting_slots => {}, () = put_and_delete => {} }
    cluster.kill_all().await;
    cluster.start_all().await;
    for at in 0..3 {
        for n in kept {
            assert!(bucket_at(&cluster.args([at])).get(&key(n)).await.unwrap().unwrap().body == body(n));
        }
        assert_eq!(cluster.metric(at, "damaged_chunks").await, 0.0, "the survivors were intact");
    }
}

#[tokio::test]
async fn space_between_close_survivors_comes_back_by_copying_them() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    let body = noise(0, 16 << 10);
    for n in 0..512 {
        bucket.put(&format!("wal/0/{n}"), body.clone()).await.unwrap();
    }
    assert!(size(&cluster.processes[0].dir) > 8 << 20);
    for n in (0..512).filter(|n| n % 12 != 0) {
        bucket.delete(&format!("wal/0/{n}")).await.unwrap();
    }
    for process in &cluster.processes {
        eventually("space comes back", async || size(&process.dir) < 2 << 20).await;
    }
    for at in 0..3 {
        cluster.kill(at).await;
    }
    cluster.start_all().await;
    for n in (0..512).step_by(12) {
        assert!(bucket.get(&format!("wal/0/{n}")).await.unwrap().unwrap().body == body);
    }
    assert_eq!(cluster.metric(0, "repaired_chunks").await, 0.0, "the moved copies were durable");
}

/// A replica that was one of the two to hold a body must not drop it for a snapshot and fetch it again:
/// meanwhile the loss of one disk would lose it.
#[tokio::test]
async fn a_snapshot_does_not_discard_bodies_that_were_logged_but_not_applied() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    cluster.kill(2).await;
    bucket.put("catalog/kept", "x".into()).await.unwrap();
    cluster.start(2);
    cluster.ready(2).await;
    // Killed before any checkpoint, it will not know that the entry is committed.
    cluster.kill(1).await;
    let missed = async || cluster.metric(0, "process_level{index=\"1\"}").await == 0.0;
    eventually("the leader stops keeping its log for it", missed).await;
    // Puts that lose fill the log and leave nothing to fetch.
    for _ in 0..30 {
        bucket.create("catalog/kept", noise(0, 1 << 20)).await.unwrap();
    }
    cluster.start_all().await;
    assert!(cluster.metric(1, "snapshots_received").await >= 1.0);
    assert_eq!(cluster.metric(1, "repaired_chunks").await + cluster.metric(1, "wanted_chunks").await, 0.0);
}

#[tokio::test]
async fn a_leader_that_is_back_at_once_with_an_old_disk_is_succeeded_while_requests_wait() {
    let mut cluster = Cluster::running(3).await;
    let (dir, bucket) = (cluster.processes[0].dir.clone(), bucket_at(&cluster.args([1, 2])));
    cluster.signal(0, Signal::SIGSTOP);
    copy_folder(&dir, &dir.with_extension("old"));
    cluster.signal(0, Signal::SIGCONT);
    bucket.put("catalog/a", "new".into()).await.unwrap();
    eventually("process 0 leads", async || cluster.metric(0, "leader").await == 2.0).await;
    cluster.kill(0).await;
    fs::rename(&dir, dir.with_extension("lost")).unwrap();
    fs::rename(dir.with_extension("old"), &dir).unwrap();
    cluster.start(0);
    eventually("it answers", async || cluster.page(0, "/health").await.is_some()).await;
    let clients = [1, 2].map(|at| bucket_at(&cluster.args([at])));
    for found in futures::future::join_all(clients.iter().map(|it| it.get("catalog/a"))).await {
        assert_eq!(found.unwrap().unwrap().body, "new");
    }
    cluster.ready(0).await;
}
