//! Keys and replicas that move: to new disks, off full ones, into other zones, and off a process that is retired.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use nix::sys::signal::Signal;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use windlass_blob::{Backend, Condition};
use windlass_store::orders;

use crate::cluster::{Cluster, bucket_at, copy_folder, eventually};
use crate::linearizability::{Recording, setting};
use crate::{check_samples, noise, put_samples};

const NESTED_OBJECTS: u64 = 240;

/// Objects that are all in subfolders of one directory.
fn nested(n: u64) -> (String, Bytes) {
    (format!("data/one/{}/{n}", n % 7), noise(n, if n.is_multiple_of(120) { 2_200_000 } else { 100_000 }))
}

async fn put_nested(cluster: &Cluster) {
    let bucket = cluster.bucket();
    for (key, body) in (0..NESTED_OBJECTS).map(nested) {
        bucket.put(&key, body).await.unwrap();
    }
}

async fn check_nested(cluster: &Cluster) {
    let bucket = cluster.bucket();
    for (key, body) in (0..NESTED_OBJECTS).map(nested) {
        assert!(bucket.get(&key).await.unwrap().is_some_and(|found| found.body == body), "{key} was lost");
    }
}

/// Lists that begin above the directory and inside it must each show every object once, whatever is moving.
async fn check_lists(cluster: &Cluster) {
    for prefix in ["data/", "data/one/"] {
        let listed = cluster.bucket().list(prefix, None).await.unwrap();
        assert_eq!(listed.len() as u64, NESTED_OBJECTS, "under {prefix}");
    }
}

async fn is_even(cluster: &Cluster) -> bool {
    let held = join_all((0..cluster.processes.len()).map(|at| cluster.metric(at, "live_bytes"))).await;
    let mean = held.iter().sum::<f64>() / held.len() as f64;
    held.iter().all(|bytes| (0.6 * mean..1.4 * mean).contains(bytes))
}

async fn order(cluster: &Cluster, key: &str) -> Result<(), String> {
    cluster.bucket().put(key, Bytes::new()).await.map_err(|error| error.to_string())
}

pub async fn retire(cluster: &Cluster, index: u16) {
    order(cluster, &format!("{}{index}", orders::RETIRE)).await.unwrap();
    let is_retired = async || {
        let status = cluster.bucket().get(orders::STATUS).await.unwrap().unwrap().body;
        orders::shows_retired(std::str::from_utf8(&status).unwrap(), index)
    };
    eventually("the process is retired", is_retired).await;
}

/// A `--min-free` with which the disk counts as nearly full, but takes puts.
fn nearly_all_that_is_free(cluster: &Cluster) -> String {
    let disk = rustix::fs::statvfs(cluster.root.path()).unwrap();
    format!("--min-free={}", disk.f_bavail * disk.f_frsize / 10 * 7)
}

#[tokio::test]
async fn one_directory_spreads_over_all_disks_and_moves_to_new_ones() {
    let mut cluster = Cluster::new(5);
    cluster.start_all().await;
    put_nested(&cluster).await;
    assert!(is_even(&cluster).await);
    cluster.add_ring(3);
    cluster.start_all().await;
    let is_done = async || {
        check_lists(&cluster).await;
        is_even(&cluster).await
    };
    eventually("the disks are even", is_done).await;
    check_nested(&cluster).await;
}

#[tokio::test]
async fn keys_that_moved_are_found_after_the_root_group_has_lost_the_moves() {
    lose_the_moves(false, false).await;
}

#[tokio::test]
async fn keys_that_moved_are_merged_if_both_of_their_groups_have_accepted_a_loss() {
    lose_the_moves(true, false).await;
}

#[tokio::test]
async fn a_merge_that_has_no_room_holds_up_only_its_own_directory() {
    lose_the_moves(true, true).await;
}

async fn lose_the_moves(target_has_lost_disks: bool, is_full: bool) {
    let mut cluster = Cluster::running(3).await;
    put_nested(&cluster).await;
    cluster.bucket().put("other/a/key", "other".into()).await.unwrap();
    cluster.at_rest().await;
    cluster.stop(2).await;
    let old = cluster.root.path().join("old");
    copy_folder(&cluster.processes[2].dir, &old);
    let first_peers = cluster.peers.clone();
    cluster.add_ring(3);
    cluster.start_all().await;
    eventually("keys have moved", async || cluster.metric(0, "objects").await < NESTED_OBJECTS as f64).await;
    let bucket = cluster.bucket();
    for (key, _) in (0..NESTED_OBJECTS).map(nested) {
        bucket.put(&key, "new".into()).await.unwrap();
    }
    let moved = NESTED_OBJECTS - cluster.metric(0, "objects").await as u64;
    if target_has_lost_disks {
        // Process 3 is to have every put, so that its groups begin an era but lose nothing.
        let is_even = async || {
            let held = join_all((3..6).map(|at| cluster.metric(at, "live_bytes"))).await;
            held.iter().all(|bytes| *bytes == held[0])
        };
        eventually("the new disks hold the same", is_even).await;
        for at in 4..6 {
            cluster.kill(at).await;
            fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
            cluster.processes[at].flags = vec!["--accept-loss".into()];
        }
    }
    for at in 0..3 {
        cluster.kill(at).await;
        fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
        cluster.processes[at].flags = vec!["--accept-loss".into()];
    }
    fs::rename(old, &cluster.processes[2].dir).unwrap();
    let extra = (0..NESTED_OBJECTS).filter(|_| is_full).map(|n| format!("data/one/extra/{n}"));
    if is_full {
        // Old copies are only dropped, which takes no room. So the first ring takes keys of its own, unaware of the second.
        cluster.kill(3).await;
        let peers = std::mem::replace(&mut cluster.peers, first_peers);
        (0..3).for_each(|at| cluster.start(at));
        join_all((0..3).map(|at| cluster.ready(at))).await;
        for key in extra.clone() {
            bucket_at(&cluster.args(0..3)).put(&key, "extra".into()).await.unwrap();
        }
        for at in 0..3 {
            cluster.kill(at).await;
        }
        cluster.peers = peers;
        cluster.start(3);
        for at in [0, 1, 2, 4, 5] {
            cluster.processes[at].flags.push("--min-free=1EB".into());
            cluster.start(at);
        }
        eventually("the merge waits", async || (0..3).any(|at| cluster.log(at).contains("no room to merge")))
            .await;
        assert_eq!(bucket.get("other/a/key").await.unwrap().unwrap().body, "other");
        bucket.delete("other/a/key").await.unwrap();
        assert!(cluster.client().get(&nested(0).0, None).await.is_err());
        for at in [0, 1, 2, 4, 5] {
            cluster.stop(at).await;
            cluster.processes[at].flags.pop();
        }
    }
    cluster.start_all().await;

    for key in extra {
        assert_eq!(bucket.get(&key).await.unwrap().unwrap().body, "extra");
        bucket.delete(&key).await.unwrap();
    }
    let (listed, mut new) = (bucket.list("data/", None).await.unwrap(), 0);
    assert_eq!(listed.len() as u64, NESTED_OBJECTS);
    for (key, body) in (0..NESTED_OBJECTS).map(nested) {
        let found = bucket.get(&key).await.unwrap().unwrap().body;
        assert!(found == body || found == "new", "{key}");
        new += u64::from(found == "new");
        bucket.delete(&key).await.unwrap();
    }
    assert!(moved > 0 && new >= moved, "{new} of the {moved} keys on intact disks have their last value");
    assert_eq!(bucket.list("data/", None).await.unwrap().len(), 0);
}

#[tokio::test]
async fn growing_a_full_store_lets_its_old_directories_take_puts() {
    let mut cluster = Cluster::running(3).await;
    put_nested(&cluster).await;
    put_samples(&cluster.bucket(), 0..12).await;
    for at in 0..3 {
        cluster.stop(at).await;
        cluster.processes[at].flags = vec!["--min-free=1EB".into()];
        cluster.start_all().await;
    }
    let client = cluster.client();
    let takes = async |key: &str| client.put(key, noise(0, 3 << 20), Condition::Always).await.is_ok();
    assert!(!takes("wal/1/new").await && !takes("data/one/1/1").await);
    cluster.add_ring(3);
    cluster.start_all().await;
    for key in ["wal/0/new", "wal/1/new", "wal/2/new", "data/one/new/1", "data/one/new/2"] {
        eventually("a put is taken", async || takes(key).await).await;
    }
    check_nested(&cluster).await;
    check_samples(&cluster.bucket(), 0..12).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_is_linearizable_while_keys_move_and_processes_fail() {
    let mut cluster = Cluster::new(3);
    cluster.add_ring(3);
    cluster.start_all().await;
    put_nested(&cluster).await;
    let directories = ["wal/0", "wal/1", "shard/0/a", "shard/0/b"];
    let recording = Recording::start(&cluster, directories, [0..1, 1..2, 2..3, 3..4, 4..5, 5..6, 0..6, 0..6]);
    let mut random = SmallRng::seed_from_u64(setting("WINDLASS_STORE_SEED", 1));
    for round in 0..setting("WINDLASS_STORE_FAULTS", 12) as usize / 2 {
        // The rings are nearly full in turn, so everything moves from one to the other.
        let (full, roomy) = if round % 2 == 0 { (2, 5) } else { (5, 2) };
        for (at, flags) in [(roomy, Vec::new()), (full, vec![nearly_all_that_is_free(&cluster)])] {
            cluster.stop(at).await;
            cluster.processes[at].flags = flags;
            cluster.start_all().await;
        }
        let objects = async |cluster: &Cluster| cluster.metric(full, "objects").await;
        let before = objects(&cluster).await;
        eventually("a move begins", async || objects(&cluster).await < before * 0.9).await;
        tokio::time::sleep(Duration::from_millis(random.random_range(0..100))).await;
        // Process 0 usually leads the root group, and so runs the moves.
        cluster.kill(if random.random() { 0 } else { random.random_range(0..6) }).await;
        check_lists(&cluster).await;
        cluster.start_all().await;
        let is_done = async || {
            check_lists(&cluster).await;
            objects(&cluster).await == 0.0
        };
        eventually("every key has left the ring", is_done).await;
    }
    recording.check(&cluster).await;
    check_nested(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn processes_are_retired_under_load_whether_alive_or_dead() {
    let mut cluster = Cluster::new(5);
    cluster.start_all().await;
    put_nested(&cluster).await;
    put_samples(&cluster.bucket(), 0..24).await;
    let directories = ["catalog/x", "wal/0", "wal/1", "shard/0/a"];
    let recording = Recording::start(&cluster, directories, [0..1, 1..2, 2..3, 3..4, 4..5, 0..3, 0..5, 0..5]);
    retire(&cluster, 0).await;
    let dir = cluster.processes[0].dir.clone();
    let is_empty = async || fs::read_dir(&dir).unwrap().all(|it| !it.unwrap().path().is_dir());
    eventually("it has deleted its groups", is_empty).await;
    assert!(cluster.page(0, "/ready").await.unwrap().1.starts_with("retired"));
    cluster.kill(0).await;

    cluster.kill(2).await;
    retire(&cluster, 2).await;
    let objection = cluster.bucket().get(&format!("{}3", orders::RETIRE)).await.unwrap().unwrap().body;
    assert!(objection.starts_with(b"that would leave fewer than three processes"), "{objection:?}");
    cluster.kill_all().await;
    for at in [1, 3, 4] {
        cluster.start(at);
    }
    for at in [1, 3, 4] {
        cluster.ready(at).await;
    }
    cluster.kill(1).await;
    recording.check(&cluster).await;
    check_nested(&cluster).await;
    check_samples(&cluster.bucket(), 0..24).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_is_linearizable_while_seats_pass_and_disks_are_spoiled() {
    let mut cluster = Cluster::new(5);
    cluster.start_all().await;
    put_nested(&cluster).await;
    let directories = ["catalog/x", "wal/0", "wal/1", "shard/0/a"];
    let recording = Recording::start(&cluster, directories, [0..1, 1..2, 2..3, 3..4, 4..5, 0..3, 0..5, 0..5]);
    let mut random = SmallRng::seed_from_u64(setting("WINDLASS_STORE_SEED", 1));
    let (mut staying, old) = (Vec::from_iter(0..5), cluster.root.path().join("old"));
    let status = async |cluster: &Cluster| {
        String::from_utf8(cluster.bucket().get(orders::STATUS).await.unwrap().unwrap().body.into()).unwrap()
    };
    let mut spoiled_amid_passes = 0;
    while staying.len() > 3 {
        let leaving = staying.swap_remove(random.random_range(0..staying.len()));
        let mut is_retired = false;
        while !is_retired {
            let victim = staying[random.random_range(0..staying.len())];
            let dir = cluster.processes[victim].dir.clone();
            cluster.signal(victim, Signal::SIGSTOP);
            tokio::time::sleep(Duration::from_millis(100)).await;
            copy_folder(&dir, &old);
            cluster.signal(victim, Signal::SIGCONT);
            order(&cluster, &format!("{}{leaving}", orders::RETIRE)).await.unwrap();
            let passes = async || {
                let status = status(&cluster).await;
                is_retired = orders::shows_retired(&status, leaving as u16);
                is_retired || status.contains("is copying")
            };
            eventually("a seat passes", passes).await;
            tokio::time::sleep(Duration::from_millis(random.random_range(0..100))).await;
            cluster.kill(victim).await;
            fs::remove_dir_all(&dir).unwrap();
            if random.random() { fs::rename(&old, &dir) } else { fs::remove_dir_all(&old) }.unwrap();
            spoiled_amid_passes += u32::from(!is_retired);
            cluster.start(victim);
            cluster.ready(victim).await;
        }
    }
    eprintln!("{spoiled_amid_passes} disks were spoiled just after a seat was seen passing");
    recording.check(&cluster).await;
    check_nested(&cluster).await;
}

fn give_zones(cluster: &mut Cluster) {
    for (process, zone) in cluster.processes.iter_mut().zip("aabbcc".chars()) {
        process.flags = vec![format!("--zone={zone}")];
    }
}

async fn survives_each_zone(cluster: &mut Cluster) {
    for zone in 0..3 {
        cluster.kill(2 * zone).await;
        cluster.kill(2 * zone + 1).await;
        put_samples(&cluster.bucket(), 0..12).await;
        check_nested(cluster).await;
        cluster.start_all().await;
    }
}

#[tokio::test]
async fn a_new_store_survives_any_zone_whatever_the_order_of_its_peers() {
    let mut cluster = Cluster::new(6);
    give_zones(&mut cluster);
    cluster.start_all().await;
    assert_eq!(cluster.metric(0, "crowded_groups").await, 0.0);
    put_nested(&cluster).await;
    for at in [1, 4] {
        cluster.kill(at).await;
        fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
        cluster.start_all().await;
    }
    survives_each_zone(&mut cluster).await;
}

#[tokio::test]
async fn a_store_that_is_given_zones_later_moves_its_replicas_apart() {
    let mut cluster = Cluster::new(6);
    cluster.start_all().await;
    put_nested(&cluster).await;
    give_zones(&mut cluster);
    cluster.kill_all().await;
    cluster.start_all().await;
    let is_apart = async || {
        let status = cluster.bucket().get(orders::STATUS).await.unwrap().unwrap().body;
        status.ends_with(b"The store is at level 3.\n")
    };
    eventually("no group has two replicas in a zone", is_apart).await;
    survives_each_zone(&mut cluster).await;
}

#[tokio::test]
async fn empty_directories_leave_the_map_and_can_be_used_again() {
    let mut cluster = Cluster::new(4);
    cluster.start_all().await;
    let keys: Vec<String> = (0..20).map(|n| format!("dir/{n}/{}x", ["", "sub/"][n % 2])).collect();
    let buckets = [0, 3].map(|at| bucket_at(&cluster.args([at])));
    for key in &keys {
        buckets[0].put(key, Bytes::new()).await.unwrap();
    }
    buckets[1].delete_all(&keys[2..]).await.unwrap();
    eventually("the map shrinks", async || cluster.metric(0, "directories").await == 2.0).await;
    // The second process still has the old routes, and the directories come back in another order.
    for key in keys[2..].iter().rev() {
        buckets[0].put(key, key.clone().into()).await.unwrap();
        assert_eq!(buckets[1].get(key).await.unwrap().unwrap().body, *key);
    }
    assert_eq!(buckets[1].list("dir/", None).await.unwrap().len(), keys.len());
}

/// With `WINDLASS_STORE_OLD_BINARY` set, the store begins on that release, and goes back to it once.
#[tokio::test]
async fn the_level_rises_only_by_order_and_then_keeps_older_binaries_out() {
    let old = std::env::var_os("WINDLASS_STORE_OLD_BINARY").map(std::path::PathBuf::from);
    let mut cluster = Cluster::new(3);
    for process in &mut cluster.processes {
        // A store that is founded over any file of a group does not know that it is new.
        fs::create_dir_all(process.dir.join("group-1")).unwrap();
        fs::write(process.dir.join("group-1/earlier"), "").unwrap();
        process.binary.clone_from(&old);
    }
    cluster.start_all().await;
    put_nested(&cluster).await;
    for (binary, round) in [None, old.clone(), None].into_iter().zip(0..) {
        for at in 0..3 {
            cluster.kill(at).await;
            cluster.processes[at].binary.clone_from(&binary);
            cluster.start_all().await;
            put_samples(&cluster.bucket(), 4 * round..4 * round + 4).await;
            assert_eq!(cluster.metric(at, "committed_level").await, 1.0);
        }
    }
    assert!(order(&cluster, &format!("{}2", orders::RETIRE)).await.unwrap_err().contains("at level 1"));
    cluster.kill(2).await;
    eventually("it is missed", async || {
        cluster.metric(0, "process_level").await == 2.0 * f64::from(windlass_store::LEVEL)
    })
    .await;
    let refusal = bucket_at(&cluster.args([0])).put(orders::RAISE, Bytes::new()).await.unwrap_err();
    assert!(refusal.to_string().contains("store process 2 is down"), "{refusal}");
    cluster.start_all().await;
    eventually("the order is taken", async || order(&cluster, orders::RAISE).await.is_ok()).await;

    cluster.add_ring(3);
    cluster.start_all().await;
    eventually("the old directory is spread", async || is_even(&cluster).await).await;
    check_nested(&cluster).await;
    check_samples(&cluster.bucket(), 0..12).await;
    for wipe in [false, true].into_iter().filter(|_| old.is_some()) {
        cluster.processes[1].binary.clone_from(&old);
        match wipe {
            true => fs::remove_dir_all(&cluster.processes[1].dir).unwrap(),
            false => cluster.stop(1).await,
        }
        cluster.start(1);
        assert!(!cluster.exited(1).await.success());
        assert!(cluster.log(1).trim_end().ends_with("level 1"), "{}", cluster.log(1));
    }
}

#[tokio::test]
async fn a_new_store_refuses_a_short_secret() {
    let mut cluster = Cluster::new(3);
    cluster.processes[1].replica_secret = "fifteen-letters".into();
    cluster.start(1);
    assert!(!cluster.exited(1).await.success());
    assert!(cluster.log(1).contains("a new store needs a --replica-secret of at least 16 characters"));

    // One that exists only warns, also in a process that replaces another.
    cluster.processes[1].replica_secret = cluster.processes[0].replica_secret.clone();
    cluster.start_all().await;
    cluster.kill_all().await;
    fs::remove_dir_all(&cluster.processes[0].dir).unwrap();
    cluster.processes.iter_mut().for_each(|process| process.replica_secret = "fifteen-letters".into());
    cluster.start_all().await;
    assert!(cluster.log(0).contains("--replica-secret has fewer than 16 characters"));
}
