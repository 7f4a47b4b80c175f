//! Disks that really run out of room. Each is a small tmpfs in a namespace of its own, which needs no
//! privilege; where the system forbids that, these tests are skipped.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use futures::{StreamExt, stream};
use windlass_blob::s3::S3;
use windlass_blob::{Backend, BackendError, Condition};
use windlass_store::orders::REST;

use crate::cluster::{Cluster, eventually, logs};
use crate::in_turn::InTurn;
use crate::noise;
use crate::stalls::hold_up_disk;

const MIB: usize = 1 << 20;
const MIN_FREE_MIB: usize = 32;

/// A file system of 96 MiB, which lasts until this is dropped.
struct SmallDisk {
    holder: Child,
    path: PathBuf,
}

impl SmallDisk {
    fn new(at: PathBuf) -> Option<Self> {
        fs::create_dir(&at).unwrap();
        let script = r#"mount -t tmpfs -o size=96m tmpfs "$0" && echo mounted && exec cat"#;
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(&at);
        let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
        let mounted = BufReader::new(holder.stdout.take()?).lines().next().is_some();
        let path = format!("/proc/{}/root{}", holder.id(), at.display()).into();
        Some(Self { holder, path }).filter(|_| mounted)
    }

    /// Takes every free byte, as another program might.
    fn fill(&self) {
        let mut file = File::options().create(true).append(true).open(self.path.join("foreign")).unwrap();
        while file.write_all(&[1; 1 << 16]).is_ok() {}
    }

    /// Never takes more, or the store could go on for a moment by a reading from just then.
    fn fill_but_for(&self, bytes: usize) {
        let mut file = File::options().create(true).append(true).open(self.path.join("foreign")).unwrap();
        let free = || rustix::fs::statvfs(&self.path).map(|it| (it.f_bavail * it.f_frsize) as usize).unwrap();
        while let Some(excess @ 1..) = free().checked_sub(bytes) {
            file.write_all(&[1; 1 << 16][..excess.min(1 << 16)]).unwrap();
        }
    }

    fn relieve(&self) {
        fs::remove_file(self.path.join("foreign")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        drop(self.holder.stdin.take());
        _ = self.holder.wait();
    }
}

/// A store whose first `count` processes are on small disks.
async fn on_small_disks(count: usize) -> Option<(Cluster, Vec<SmallDisk>)> {
    let mut cluster = Cluster::new(3);
    let disks = (0..count).map(|at| SmallDisk::new(cluster.root.path().join(format!("disk-{at}"))));
    let Some(disks) = disks.collect::<Option<Vec<_>>>() else {
        crate::skip("cannot mount a tmpfs in a user namespace");
        return None;
    };
    for (process, disk) in cluster.processes.iter_mut().zip(&disks) {
        (process.dir, process.flags) =
            (disk.path.join("store"), vec![format!("--min-free={MIN_FREE_MIB}MiB")]);
    }
    for (process, zone) in cluster.processes.iter_mut().zip(["a", "b", "c"]) {
        process.flags.push(format!("--zone={zone}"));
    }
    cluster.start_all().await;
    for disk in &disks {
        eventually("there is a reserve", async || disk.path.join("store/reserve").exists()).await;
    }
    Some((cluster, disks))
}

fn key(n: u64) -> String {
    format!("wal/{}/{n}", n % 3)
}

async fn put(cluster: &Cluster, objects: std::ops::Range<u64>) {
    let bucket = cluster.bucket();
    for n in objects {
        bucket.put(&key(n), noise(n, MIB)).await.unwrap();
    }
}

async fn check(cluster: &Cluster, objects: impl IntoIterator<Item = u64>) {
    let bucket = cluster.bucket();
    for n in objects {
        assert!(
            bucket.get(&key(n)).await.unwrap().is_some_and(|it| it.body == noise(n, MIB)),
            "{n} was lost"
        );
    }
}

async fn delete(cluster: &Cluster, objects: impl IntoIterator<Item = u64>) {
    cluster.bucket().delete_all(&objects.into_iter().map(key).collect::<Vec<_>>()).await.unwrap();
}

/// A put is acknowledged before its third replica has it.
async fn until_each_holds(cluster: &Cluster, objects: usize) {
    for process in &cluster.processes {
        let held =
            || logs(&process.dir).filter_map(|log| log.metadata().ok()).map(|it| it.len()).sum::<u64>();
        eventually("every replica has every body", async || held() >= (objects * MIB) as u64).await;
    }
}

async fn until_refused(cluster: &Cluster) {
    let client = cluster.client();
    let refused = async || {
        let put = client.put("wal/0/refused", noise(0, 12 * MIB), Condition::Always).await;
        put.is_err_and(|error| error.to_string().contains("disk is full"))
    };
    eventually("puts are refused", refused).await;
}

#[tokio::test]
async fn a_store_that_is_loaded_until_full_makes_room_by_deletes() {
    let Some((cluster, _disks)) = on_small_disks(3).await else { return };
    let client = InTurn::at(&cluster);
    client.put("shard/0/manifest", "1".into(), Condition::Always).await.unwrap();
    let load = async |n| (n, client.put(&key(n), noise(n, MIB), Condition::Always).await);
    let outcomes: Vec<(u64, Result<_, BackendError>)> =
        stream::iter(0..150).map(load).buffered(6).collect().await;
    let saved: Vec<u64> = outcomes.iter().filter(|(_, put)| put.is_ok()).map(|(n, _)| *n).collect();
    assert!((30..96).contains(&saved.len()), "{} were saved", saved.len());
    until_refused(&cluster).await;
    // Puts stop once the leader's disk or any two are full. The disks differ by a body or so, so one may never be.
    let says_so = |at| cluster.log(at).contains("the disk is full");
    eventually("one says so", async || (0..3).any(says_so)).await;
    for at in 0..3 {
        let has_room = async || cluster.metric(at, "free_bytes").await >= (MIN_FREE_MIB * MIB) as f64;
        eventually("a process that is full says so", async || says_so(at) || has_room().await).await;
    }

    for vital in ["catalog/log/1", "cluster/heartbeat", "shard/0/manifest"] {
        cluster.bucket().put(vital, "2".into()).await.unwrap();
    }
    check(&cluster, saved.iter().copied()).await;
    delete(&cluster, (0..150).filter(|n| !saved[..5].contains(n))).await;
    put(&cluster, 200..220).await;
    check(&cluster, saved[..5].iter().copied().chain(200..220)).await;
}

/// Replicas that were behind take bodies until they are below half of `--min-free`.
#[tokio::test]
async fn small_puts_have_room_that_bodies_cannot_take() {
    let Some((cluster, disks)) = on_small_disks(3).await else { return };
    put(&cluster, 0..3).await;
    until_each_holds(&cluster, 3).await;
    disks.iter().for_each(|disk| disk.fill_but_for(MIN_FREE_MIB / 3 * MIB));
    for at in 0..3 {
        let quarter = (MIN_FREE_MIB / 4 * MIB) as f64;
        let has_seen = async || (quarter..2.0 * quarter).contains(&cluster.metric(at, "free_bytes").await);
        eventually("it has seen how much is left", has_seen).await;
    }
    until_refused(&cluster).await;
    cluster.bucket().put("catalog/log/1", noise(1, 1000)).await.unwrap();
}

#[tokio::test]
async fn with_every_disk_filled_by_a_stranger_deletes_and_restarts_still_work() {
    let Some((mut cluster, disks)) = on_small_disks(3).await else { return };
    put(&cluster, 0..45).await;
    until_each_holds(&cluster, 45).await;
    disks.iter().for_each(SmallDisk::fill);
    until_refused(&cluster).await;
    check(&cluster, 0..45).await;
    cluster.stop(0).await;
    cluster.start_all().await;
    cluster.kill(1).await;
    cluster.start_all().await;

    delete(&cluster, 3..45).await;
    put(&cluster, 100..103).await;
    check(&cluster, (0..3).chain(100..103)).await;
}

#[tokio::test]
async fn a_replica_with_no_room_for_its_last_bodies_is_ready_only_after_deletes() {
    let Some((mut cluster, disks)) = on_small_disks(3).await else { return };
    put(&cluster, 0..42).await;
    until_each_holds(&cluster, 42).await;
    disks[1].fill();
    put(&cluster, 42..45).await;
    // Once no other follower has room either, it would take bodies that are still on their way.
    eventually("it has declined them", async || cluster.metric(1, "wanted_chunks").await > 0.0).await;
    disks.iter().for_each(SmallDisk::fill);
    until_refused(&cluster).await;
    cluster.kill(1).await;
    cluster.start(1);
    eventually("it runs", async || cluster.page(1, "/health").await.is_some()).await;
    eventually("it knows what it lacks", async || cluster.metric(1, "wanted_chunks").await > 0.0).await;
    assert_eq!(cluster.page(1, "/ready").await.unwrap().0, 503);
    check(&cluster, 0..45).await;

    delete(&cluster, 0..42).await;
    cluster.ready(1).await;
    assert_eq!(cluster.metric(1, "wanted_chunks").await, 0.0);
    check(&cluster, 42..45).await;
}

#[tokio::test]
async fn with_even_the_reserve_gone_a_store_waits_and_returns_by_itself() {
    let Some((cluster, disks)) = on_small_disks(3).await else { return };
    put(&cluster, 0..6).await;
    let (client, long_keys) = (cluster.client(), vec![format!("wal/0/{}", "x".repeat(900)); 20]);
    let exhausted = async || {
        disks.iter().for_each(SmallDisk::fill);
        _ = tokio::time::timeout(std::time::Duration::from_millis(100), client.delete_many(&long_keys)).await;
        let waiting = stream::iter(0..3).filter(|at| {
            let cluster = &cluster;
            let at = *at;
            async move { cluster.metric(at, "waiting_for_room").await > 0.0 }
        });
        waiting.count().await >= 2
    };
    eventually("two of the disks have not a byte left", exhausted).await;
    disks.iter().for_each(SmallDisk::relieve);
    put(&cluster, 6..12).await;
    check(&cluster, 0..12).await;
}

#[tokio::test]
async fn one_full_replica_is_carried_hears_of_deletes_and_catches_up() {
    let Some((mut cluster, _disks)) = on_small_disks(1).await else { return };
    put(&cluster, 0..120).await;
    assert!(cluster.metric(0, "free_bytes").await < (32 * MIB) as f64);
    eventually("it stops leading", async || cluster.metric(0, "leader").await == 0.0).await;

    // These come after bodies that it has no room for.
    delete(&cluster, 0..110).await;
    eventually("it has room and leads again", async || cluster.metric(0, "leader").await == 2.0).await;
    eventually("repairs end", async || cluster.metric(0, "wanted_chunks").await == 0.0).await;
    cluster.kill(1).await;
    check(&cluster, 110..120).await;
}

#[tokio::test]
async fn a_full_replica_takes_no_bodies_beside_one_that_rests() {
    let Some((cluster, disks)) = on_small_disks(1).await else { return };
    disks[0].fill_but_for(8 * MIB);
    let resting = S3::new(&cluster.args([1])).unwrap();
    for n in 0..100 {
        let rests = async || resting.put(&format!("{REST}b"), "".into(), Condition::Always).await.is_ok();
        eventually("process 1 rests", rests).await;
        cluster.bucket().put(&key(n), noise(n, 100_000)).await.unwrap();
    }
    assert!(cluster.metric(0, "free_bytes").await > (6 * MIB) as f64);
}

#[tokio::test]
async fn a_full_replica_takes_no_bodies_beside_one_whose_disk_is_slow() {
    let Some((cluster, disks)) = on_small_disks(1).await else { return };
    let bucket = cluster.bucket();
    disks[0].fill_but_for(8 * MIB);
    let Some(_mend) = hold_up_disk(cluster.pid(1), Duration::from_millis(400)) else { return };
    // Only a leader is judged, and only by entries that both followers take.
    let mut probes = (0..).map(|n| format!("probe/{}/empty", n / 4));
    let is_slow = async || {
        bucket.put(&probes.next().unwrap(), "".into()).await.unwrap();
        cluster.metric(1, "disk_trouble").await == 1.0
    };
    eventually("the disk of process 1 counts as slow", is_slow).await;
    let put = async |n| bucket.put(&key(n), noise(n, 100_000)).await.unwrap();
    stream::iter(0..100).for_each_concurrent(8, put).await;
    assert!(cluster.metric(0, "free_bytes").await > (6 * MIB) as f64);
}

#[tokio::test]
async fn small_puts_leave_room_on_a_full_disk_beside_a_dead_process() {
    let Some((mut cluster, disks)) = on_small_disks(1).await else { return };
    cluster.kill(2).await;
    disks[0].fill_but_for(8 * MIB);
    eventually("process 0 leads nothing", async || cluster.metric(0, "leader").await == 0.0).await;
    let (client, mut keys) = (cluster.client(), Vec::new());
    let is_refused = async || {
        keys.push(format!("catalog/log/{}", keys.len()));
        let put = client.put(&keys[keys.len() - 1], noise(0, 100_000), Condition::Always).await;
        put.is_err_and(|error| error.to_string().contains("disk is full"))
    };
    eventually("small puts are refused", is_refused).await;
    assert!(keys.len() > 10 && cluster.metric(0, "free_bytes").await > (2 * MIB) as f64);
    cluster.bucket().delete_all(&keys).await.unwrap();
}
