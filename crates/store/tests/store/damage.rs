//! Each kind of file is damaged or removed on one, two and three disks. The store may then refuse, but never gives
//! a wrong answer and never frees an intact body. Where a good copy of everything is left, it must serve it all.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use memchr::memmem;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use windlass_blob::{Backend, BackendError};

use crate::cluster::{Cluster, bucket_at, copy_folder, eventually, files};
use crate::in_turn::InTurn;
use crate::{check_samples, noise, put_samples, sample};

/// Longer than a replica waits before it frees the files that seem to hold nothing.
const TIME_TO_FREE: Duration = Duration::from_millis(2500);

/// What each key must hold, or `None` for one that was deleted.
type Contents = BTreeMap<String, Option<Bytes>>;

/// A store that was killed at rest. On each disk the older objects lie in packs, behind a checkpoint, and the
/// newer ones in the log. Some of those replace or delete older ones.
struct Scene {
    cluster: Cluster,
    contents: Contents,
    random: SmallRng,
}

impl Scene {
    async fn new(seed: u64) -> Self {
        loop {
            let scene = Self::attempt(seed).await;
            // A checkpoint may have come late, and passed the objects that are meant to be in the log alone.
            let checkpoints =
                files(scene.cluster.root.path()).into_iter().filter(|it| it.ends_with("checkpoint"));
            let passes = |bytes: Vec<u8>| (24..28).any(|n| memmem::find(&bytes, key(n).as_bytes()).is_some());
            if !checkpoints.map(|path| fs::read(path).unwrap()).any(passes) {
                return scene;
            }
        }
    }

    async fn attempt(seed: u64) -> Self {
        let seed =
            std::env::var("WINDLASS_STORE_SEED").map_or(seed, |text| seed + text.parse::<u64>().unwrap());
        let cluster = Cluster::running(3).await;
        let mut scene = Self { cluster, contents: Contents::new(), random: SmallRng::seed_from_u64(seed) };
        scene.write(0..24).await;
        for at in 0..3 {
            scene.cluster.stop(at).await;
            scene.cluster.start_all().await;
        }
        for at in 0..3 {
            scene.cluster.stop(at).await;
            fs::remove_dir_all(&scene.cluster.processes[at].dir).unwrap();
            scene.cluster.start_all().await;
        }
        scene.write(16..20).await;
        tokio::time::sleep(TIME_TO_FREE).await;
        scene.write(20..56).await;
        for n in 0..4 {
            scene.cluster.bucket().delete(&key(n)).await.unwrap();
            scene.contents.insert(key(n), None);
        }
        scene.cluster.at_rest().await;
        scene.cluster.kill_all().await;
        for process in &scene.cluster.processes {
            copy_folder(&process.dir, &process.dir.with_extension("whole"));
        }
        scene
    }

    async fn write(&mut self, objects: std::ops::Range<usize>) {
        let bucket = self.cluster.bucket();
        for n in objects {
            let body = noise(self.random.random(), [100, 3000, 50_000][n % 3]);
            bucket.put(&key(n), body.clone()).await.unwrap();
            self.contents.insert(key(n), Some(body));
        }
    }

    /// Puts every disk back as it was, and returns `count` of them.
    fn pick_disks(&mut self, count: usize) -> Vec<PathBuf> {
        let mut dirs: Vec<PathBuf> = self.cluster.processes.iter().map(|it| it.dir.clone()).collect();
        for dir in &dirs {
            _ = fs::remove_dir_all(dir);
            copy_folder(&dir.with_extension("whole"), dir);
        }
        dirs.shuffle(&mut self.random);
        dirs.split_off(3 - count)
    }

    fn keys_with_an_intact_body(&self) -> Vec<&String> {
        let disks = self.cluster.processes.iter().filter(|it| it.dir.exists()).flat_map(|it| files(&it.dir));
        let files: Vec<Vec<u8>> = disks.filter_map(|path| fs::read(path).ok()).collect();
        let is_there = |body: &Bytes| files.iter().any(|file| memmem::find(file, body).is_some());
        self.contents.iter().filter(|(_, body)| body.as_ref().is_some_and(is_there)).map(|it| it.0).collect()
    }

    /// Starts the store, checks every answer, kills it, and returns the keys that got an error.
    async fn refused_keys(&mut self, case: &str) -> Vec<String> {
        let intact: Vec<String> = self.keys_with_an_intact_body().into_iter().cloned().collect();
        (0..3).for_each(|at| self.cluster.start(at));
        let is_ready = self.cluster.ready_or_held_up().await;
        let (client, bucket) = (self.cluster.client(), self.cluster.bucket());
        let check = async |(key, body): (&String, &Option<Bytes>)| {
            let found = match client.get(key, None).await {
                Ok(found) => Some(found.body),
                Err(BackendError::NotFound) => None,
                Err(error) if is_ready && !error.to_string().contains("no replica has an intact copy") => {
                    bucket.get(key).await.map_err(|_| key.clone())?.map(|it| it.body)
                }
                Err(_) => return Err(key.clone()),
            };
            assert!(found == *body, "{case}: a wrong answer for {key}");
            Ok(())
        };
        let refused: Vec<String> =
            join_all(self.contents.iter().map(check)).await.into_iter().filter_map(Result::err).collect();
        if is_ready {
            let listed = bucket.list("", None).await.unwrap().into_iter().map(|it| it.key);
            let present = self.contents.iter().filter(|(_, body)| body.is_some()).map(|it| it.0.clone());
            assert!(listed.eq(present), "{case}: a wrong list");
        }
        if !refused.is_empty() {
            tokio::time::sleep(TIME_TO_FREE).await;
        }
        self.cluster.kill_all().await;
        let left = self.keys_with_an_intact_body();
        assert!(intact.iter().all(|key| left.contains(&key)), "{case}: an intact body was freed");
        refused
    }

    /// Does each harm to the files whose paths `is_target` picks, on one, two and three disks. Everything must
    /// still be served if at most `survives(harm)` disks are hit.
    async fn try_each(&mut self, is_target: fn(&str) -> bool, survives: fn(Harm) -> usize) {
        for harm in [Harm::Flip, Harm::Cut, Harm::Remove] {
            for count in 1..=3 {
                for dir in self.pick_disks(count) {
                    let name = |path: &Path| path.strip_prefix(&dir).unwrap().to_str().unwrap().to_owned();
                    let mut targets = files(&dir);
                    targets.retain(|path| is_target(&name(path)));
                    targets.sort();
                    assert!(!targets.is_empty());
                    targets.iter().for_each(|path| harm.apply(path, &mut self.random));
                }
                let case = format!("{harm:?} on {count} disks");
                let refused = self.refused_keys(&case).await;
                assert!(refused.is_empty() || count > survives(harm), "{case}: {refused:?} were refused");
            }
        }
    }

    /// Flips a bit `offset` bytes from the start of `text`, in each log that has it.
    fn flip_near(dir: &Path, text: &[u8], offset: isize) {
        let mut flipped = false;
        for path in crate::cluster::logs(dir) {
            let mut bytes = fs::read(&path).unwrap();
            if let Some(at) = memmem::find(&bytes, text) {
                bytes[at.strict_add_signed(offset)] ^= 1;
                flipped = fs::write(path, bytes).is_ok();
            }
        }
        assert!(flipped);
    }

    fn body(&self, n: usize) -> Bytes {
        self.contents[&key(n)].clone().unwrap()
    }

    fn accept_loss(&mut self) {
        self.cluster.processes.iter_mut().for_each(|it| it.flags = vec!["--accept-loss".into()]);
    }
}

fn key(n: usize) -> String {
    format!("{}/object-{n:02}", ["catalog/log", "wal/0", "wal/1", "wal/2"][n % 4])
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Flip,
    Cut,
    Remove,
}

impl Harm {
    fn apply(self, path: &Path, random: &mut SmallRng) {
        let mut bytes = fs::read(path).unwrap();
        let at = random.random_range(0..=bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0));
        match self {
            Self::Flip => bytes[at] ^= 1 << random.random_range(0..8),
            Self::Cut => bytes.truncate(at),
            Self::Remove => return fs::remove_file(path).unwrap(),
        }
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn one_copy_of_each_checkpoint_and_roster() {
    Scene::new(1).await.try_each(|name| name.ends_with("checkpoint") || name == "roster", |_| 3).await;
}

#[tokio::test]
async fn both_copies_of_each_checkpoint() {
    Scene::new(2).await.try_each(|name| name.contains("checkpoint"), |_| 2).await;
}

#[tokio::test]
async fn both_copies_of_the_roster() {
    let mut scene = Scene::new(3).await;
    scene.try_each(|name| name.starts_with("roster"), |_| 3).await;
    scene.cluster.start_all().await;
    eventually("the level is back", async || {
        scene.cluster.metric(1, "committed_level").await == f64::from(windlass_store::LEVEL)
    })
    .await;
}

#[tokio::test]
async fn marks() {
    Scene::new(4).await.try_each(|name| name.ends_with(".mark"), |_| 3).await;
}

#[tokio::test]
async fn logs() {
    let survives = |harm| if harm == Harm::Flip { 2 } else { 1 };
    Scene::new(5).await.try_each(|name| name.ends_with(".log"), survives).await;
}

#[tokio::test]
async fn packs() {
    Scene::new(6).await.try_each(|name| name.ends_with(".pack"), |_| 2).await;
}

#[tokio::test]
async fn all_the_files_of_one_group() {
    Scene::new(7).await.try_each(|name| name.starts_with("group-2/"), |_| 1).await;
}

#[tokio::test]
async fn a_log_is_mended_from_the_records_that_each_disk_has_left() {
    let mut scene = Scene::new(8).await;
    let dirs = scene.pick_disks(3);
    // These keys share a group. Each disk loses a head and a body, and a different block of one more.
    for (at, dir) in dirs.iter().enumerate() {
        Scene::flip_near(dir, key(24 + 4 * at).as_bytes(), 0);
        Scene::flip_near(dir, &scene.body(36 + 4 * ((at + 1) % 2)), 7);
        Scene::flip_near(dir, &scene.body(44), 17_000 * at as isize);
    }
    assert_eq!(scene.refused_keys("scattered damage").await, [""; 0]);
}

#[tokio::test]
async fn a_body_that_is_damaged_on_every_disk_costs_only_its_object() {
    let mut scene = Scene::new(9).await;
    for dir in scene.pick_disks(3) {
        Scene::flip_near(&dir, &scene.body(32), 20_000);
    }
    assert_eq!(scene.refused_keys("one body").await, [key(32)]);

    fs::remove_dir_all(&scene.cluster.processes[2].dir).unwrap();
    scene.cluster.start_all().await;
    assert_eq!(scene.cluster.metric(2, "lost_chunks").await, 1.0);
    let error = InTurn::at(&scene.cluster).get(&key(32), None).await.unwrap_err().to_string();
    assert!(error.contains(&format!("no replica has an intact copy of {}", key(32))), "{error}");
}

#[tokio::test]
async fn on_a_lone_process_a_damaged_body_is_an_error_and_the_rest_is_served() {
    let mut cluster = Cluster::running(1).await;
    put_samples(&cluster.bucket(), 1..12).await;
    let is_marked = async || cluster.metric(0, "marked").await == cluster.metric(0, "applied").await;
    eventually("the entries are marked", is_marked).await;
    cluster.kill(0).await;
    let (key, body) = sample(1);
    Scene::flip_near(&cluster.processes[0].dir, &body, 7);
    cluster.start_all().await;
    let error = cluster.bucket().get(&key).await.unwrap_err().to_string();
    assert!(error.contains(&format!("no replica has an intact copy of {key}")), "{error}");
    check_samples(&cluster.bucket(), 2..12).await;
}

#[tokio::test]
async fn a_large_object_with_one_bad_block_is_named_as_damaged_and_its_other_blocks_are_served() {
    let mut cluster = Cluster::running(3).await;
    let (bucket, body) = (cluster.bucket(), noise(1, 5 << 20));
    bucket.put("catalog/large", body.clone()).await.unwrap();
    cluster.at_rest().await;
    cluster.kill_all().await;
    cluster.processes.iter().for_each(|it| Scene::flip_near(&it.dir, &body[3 << 20..][..32], 0));
    cluster.start_all().await;
    let error = bucket.get("catalog/large").await.unwrap_err().to_string();
    assert!(error.contains("no replica has an intact copy of catalog/large"), "{error}");
    let after = (3 << 20) + (16 << 10);
    assert!(
        bucket.get_range("catalog/large", after as u64..5 << 20).await.unwrap().unwrap() == body[after..]
    );
}

#[tokio::test]
async fn a_head_that_is_damaged_on_every_disk_stops_its_group_until_the_loss_is_accepted() {
    let mut scene = Scene::new(10).await;
    for dir in scene.pick_disks(3) {
        Scene::flip_near(&dir, key(33).as_bytes(), 0);
    }
    let refused = scene.refused_keys("one head").await;
    assert!(refused.contains(&key(33)) && refused.iter().all(|key| key.starts_with("wal/0/")), "{refused:?}");

    scene.accept_loss();
    scene.contents.insert(key(33), None);
    assert_eq!(scene.refused_keys("accepted").await, [""; 0]);
}

#[tokio::test]
async fn two_empty_disks_wait_for_the_real_ones_or_for_the_loss_to_be_accepted() {
    let mut scene = Scene::new(11).await;
    let empty = scene.pick_disks(2);
    empty.iter().for_each(|dir| fs::remove_dir_all(dir).unwrap());
    assert_eq!(scene.refused_keys("not mounted").await.len(), scene.contents.len());
    for dir in &empty {
        fs::remove_dir_all(dir).unwrap();
        copy_folder(&dir.with_extension("whole"), dir);
    }
    assert_eq!(scene.refused_keys("mounted").await, [""; 0]);

    // The disk that is left is a replacement that was killed as soon as it was ready.
    let last = scene.cluster.processes.iter().position(|it| !empty.contains(&it.dir)).unwrap();
    fs::remove_dir_all(&scene.cluster.processes[last].dir).unwrap();
    scene.cluster.start_all().await;
    scene.cluster.kill_all().await;
    empty.iter().for_each(|dir| fs::remove_dir_all(dir).unwrap());
    scene.accept_loss();
    assert_eq!(scene.refused_keys("accepted").await, [""; 0]);
}

#[tokio::test]
async fn a_running_process_is_not_ready_beside_two_that_wait_for_their_disks() {
    let mut cluster = Cluster::running(3).await;
    put_samples(&cluster.bucket(), 1..5).await;
    for at in [0, 1] {
        cluster.kill(at).await;
        fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
    }
    [0, 1].into_iter().for_each(|at| cluster.start(at));
    let waiting = Some((503, format!("waiting for {}, {}\n", cluster.address(0), cluster.address(1))));
    let says_so = async || {
        cluster.metric(2, "process_level").await == 3.0 * f64::from(windlass_store::LEVEL)
            && cluster.page(2, "/ready").await == waiting
    };
    eventually("it names the two", says_so).await;
    let status =
        bucket_at(&cluster.args([2])).get(windlass_store::orders::STATUS).await.unwrap().unwrap().body;
    assert!(String::from_utf8_lossy(&status).contains("\twaiting\t"), "{status:?}");
}

#[tokio::test]
async fn a_ring_that_comes_back_empty_is_not_taken_for_a_new_one() {
    let mut cluster = Cluster::new(3);
    cluster.add_ring(3);
    cluster.start_all().await;
    for at in 0..3 {
        cluster.kill(at).await;
        fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
    }
    (0..3).for_each(|at| cluster.start(at));
    for at in 0..3 {
        let says_why =
            async || cluster.page(at, "/ready").await.is_some_and(|it| it.1.contains("--accept-loss"));
        eventually("it waits for its disk", says_why).await;
    }
}

#[tokio::test]
async fn files_that_are_removed_or_damaged_under_a_running_process_are_made_again() {
    let mut scene = Scene::new(12).await;
    scene.cluster.start_all().await;
    let dir = scene.cluster.processes[1].dir.join("group-0");
    files(&dir).iter().for_each(|path| fs::remove_file(path).unwrap());
    let repaired = async || {
        let objects = scene.cluster.metric(1, "objects{group=\"0\"}").await;
        // A scrub in the first seconds also finds the chunks of deleted objects, which are kept for as long.
        scene.cluster.metric(1, "repaired_chunks").await >= objects
            && scene.cluster.metric(1, "wanted_chunks").await == 0.0
            && dir.join("checkpoint.copy").exists()
    };
    eventually("every chunk is fetched again", repaired).await;
}

#[tokio::test]
async fn only_the_owner_may_read_the_files_even_those_of_an_earlier_release() {
    let mut scene = Scene::new(13).await;
    let dir = scene.cluster.processes[0].dir.clone();
    let is_private = |path: &PathBuf| path.metadata().map_or(true, |it| it.permissions().mode() & 0o077 == 0);
    assert!(is_private(&dir) && files(&dir).iter().all(is_private));
    files(&dir).iter().for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(0o644)).unwrap());
    scene.cluster.start_all().await;
    assert!(files(&dir).iter().all(is_private));
}

/// Files that pass every checksum, in a place that is not theirs.
mod misplaced {
    use super::*;

    /// Replaces the files of group 2 whose names `is_target` picks with those of `from`, a group's folder.
    fn plant(from: &Path, dir: &Path, is_target: fn(&str) -> bool) {
        let of_group = |folder: &Path| {
            let paths = files(folder).into_iter().chain([folder.with_extension("mark")]);
            paths.filter(|path| is_target(path.file_name().unwrap().to_str().unwrap())).collect::<Vec<_>>()
        };
        let to = dir.join("group-2");
        of_group(&to).iter().for_each(|path| fs::remove_file(path).unwrap());
        for path in of_group(from) {
            let is_mark = path == from.with_extension("mark");
            let place = if is_mark { to.with_extension("mark") } else { to.join(path.file_name().unwrap()) };
            fs::copy(path, place).unwrap();
        }
    }

    async fn try_each(seed: u64, is_target: fn(&str) -> bool, survives: usize) {
        let (mut scene, other) = tokio::join!(Scene::new(seed), Scene::new(seed + 100));
        for (source, count) in [("group", 1), ("process", 1), ("store", 1), ("group", 2), ("store", 3)] {
            for dir in scene.pick_disks(count) {
                let at = scene.cluster.processes.iter().position(|it| it.dir == dir).unwrap();
                let (process, group) = match source {
                    "group" => (&scene.cluster.processes[at], "group-1"),
                    "process" => (&scene.cluster.processes[(at + 1) % 3], "group-2"),
                    _ => (&other.cluster.processes[at], "group-2"),
                };
                plant(&process.dir.with_extension("whole").join(group), &dir, is_target);
            }
            let case = format!("files of another {source} on {count} disks");
            let refused = scene.refused_keys(&case).await;
            assert!(refused.is_empty() || count > survives, "{case}: {refused:?} were refused");
        }
        assert!(scene.cluster.log(0).contains("it belongs to another group, process or store"));
    }

    #[tokio::test]
    async fn one_copy_of_a_checkpoint() {
        try_each(14, |name| name == "checkpoint", 3).await;
    }

    #[tokio::test]
    async fn both_copies_of_a_checkpoint() {
        try_each(15, |name| name.starts_with("checkpoint"), 2).await;
    }

    #[tokio::test]
    async fn logs() {
        try_each(16, |name| name.ends_with(".log"), 1).await;
    }

    #[tokio::test]
    async fn a_whole_group_with_its_mark() {
        try_each(17, |_| true, 1).await;
    }

    #[tokio::test]
    async fn a_store_that_has_lost_every_roster_keeps_its_name_and_knows_its_disks() {
        let mut cluster = Cluster::running(3).await;
        let bucket = cluster.bucket();
        put_samples(&bucket, 1..5).await;
        cluster.kill_all().await;
        for process in &cluster.processes {
            ["roster", "roster.copy"].iter().for_each(|it| fs::remove_file(process.dir.join(it)).unwrap());
        }
        cluster.processes[0].index = 1;
        cluster.start(0);
        assert!(!cluster.exited(0).await.success() && cluster.log(0).contains("holds the data of --index 0"));
        cluster.processes[0].index = 0;
        cluster.start_all().await;
        check_samples(&bucket, 1..5).await;
    }
}
