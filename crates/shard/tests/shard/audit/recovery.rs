//! Segments are lost after those of a backup have been merged, rewritten and split into them.

mod unflushed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use windlass_base::{ColumnId, Env};
use windlass_blob::{Backend, Bucket, Condition};
use windlass_catalog::{Change, RowFilter, Shard};
use windlass_repair::{Depth, Outcome, Repair, Rivals};
use windlass_shard::Config;

use crate::harness::{Cluster, Node, Point, Site, Table, fleet, pass};

/// `WINDLASS_SEEDS` asks for more.
const SEEDS: u64 = 30;
const ONCE_FAILED: [u64; 1] = [391];

/// The reading of each device and time.
type Readings = BTreeMap<(u32, i64), i64>;

struct Scene {
    cluster: Cluster,
    owner: Node,
    table: Table,
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.cluster.env.cancel();
    }
}

fn readings(points: impl IntoIterator<Item = Point>) -> Readings {
    points.into_iter().map(|(device, time, reading)| ((device, time), reading)).collect()
}

impl Scene {
    async fn new() -> Self {
        let cluster = Cluster::streamed(Config::default()).await;
        let owner = cluster.node("a").await;
        Self { table: cluster.table("db", &owner).await, cluster, owner }
    }

    /// Another cluster, on a copy of the bucket.
    async fn twin(&self) -> Self {
        let site = Site::new();
        for key in self.cluster.keys("").await {
            let body = self.cluster.store.get(&key, None).await.unwrap().body;
            site.store.put(&key, body, Condition::Always).await.unwrap();
        }
        let cluster = Cluster::on(site, Config::default()).await;
        Self { owner: cluster.node("a").await, cluster, table: self.table }
    }

    async fn flush(&self, points: &[Point]) {
        self.cluster.write(self.table, points).await;
        self.owner.shards.flush_all().await;
        pass(3).await;
    }

    /// Stops the owner once nothing but the listed segments has the rows, and returns their keys in order of listing.
    async fn stop(&self) -> Vec<String> {
        pass(300).await;
        let keys = self.owner.shards.segment_infos().into_iter().map(|it| it.key).collect();
        self.cluster.kill(&self.owner).await;
        keys
    }

    /// What shows after a repair, what that has set aside, and its doubts.
    async fn repair(&self, backup: Option<&Bucket>) -> (Readings, Readings, Vec<String>) {
        let (cluster, aside, mut doubts) = (&self.cluster, Mutex::new(Vec::new()), Vec::new());
        let set_aside = &|Rivals { rivals, .. }: Rivals| {
            aside
                .lock()
                .extend(rivals.iter().map(|it| (it.tags[0].1.parse().unwrap(), it.time, it.word as i64)));
            Ok("the file".into())
        };
        let (env, bucket) = (&cluster.client.env, &cluster.bucket());
        let repair = Repair { env, bucket, backup, depth: Depth::Contents, accept_loss: true, set_aside };
        let report = repair.run(|_, _, outcome| {
            if let Outcome::GivenUp(some) = outcome {
                doubts.extend(some.clone());
            }
        });
        assert!(report.await.unwrap().is_sound());
        let (heir, log) = (cluster.node("b").await, &cluster.client.log);
        let assign = |it: &Arc<Shard>| Change::Assign {
            shard: it.id,
            expected: it.epoch,
            owner: heir.id(),
            home: None,
        };
        cluster.commit_all(log.current().shards().map(assign).collect()).await;
        pass(5).await;
        (readings(cluster.read(self.table).await), readings(aside.into_inner()), doubts)
    }
}

/// Writes, merges, deletes and splits at random, with a backup halfway, and then loses some segments and maybe a manifest. Each write has a higher
/// reading than the last. Returns the backup, and its readings that have not been deleted since. If `is_busy`, some are unflushed in it.
async fn play(scene: &Scene, seed: u64, is_busy: bool) -> (Bucket, Readings) {
    let (Scene { cluster, owner, table }, env) = (scene, Env::seeded(seed));
    let below = |bound: u64| env.random() % bound;
    let (mut backup, mut backed_up, backup_at) = (None, Readings::new(), 2 + below(8) as i64);
    for step in 0..backup_at + 1 + below(3).pow(2) as i64 * 3 {
        if step == backup_at {
            pass(300).await;
            for _ in 0..if is_busy { 1 + below(4) } else { 0 } {
                let (first, device) = (below(200) as i64, below(2) as u32);
                let times = first..=first + below(60) as i64;
                cluster.write(*table, &Vec::from_iter(times.map(|time| (device, time, step)))).await;
            }
            (backup, backed_up) = (Some(cluster.back_up().await), readings(cluster.read(*table).await));
        }
        let (first, device) = (below(2) as i64 * 100, below(2) as u32);
        let mut delete = async || {
            let (last, tags) = (first + below(20) as i64, vec![(ColumnId(0), device.to_string())]);
            let rows = RowFilter { first, last, tags };
            let (database, nonce) = (table.database, step as u64);
            cluster.commit(Change::DeleteRows { database, table: table.id, rows, nonce }).await;
            backed_up.retain(|&(of, time), _| of != device || !(first..=last).contains(&time));
            pass(120).await;
        };
        match below(12) {
            _ if step == backup_at && below(2) == 0 => delete().await,
            0 => delete().await,
            1 if below(3) == 0 => owner.shards.compact_all().await.unwrap(),
            2 if below(2) == 0 => {
                cluster.reshard(*table, &[owner, owner][..=below(2) as usize]).await;
                pass(10).await;
            }
            _ => {}
        }
        // Sizes so uneven that merges pass some segments over. The large ones have times of their own, which do not compress.
        let mut points: Vec<_> =
            (first..first + 1 + below(120) as i64).map(|time| (device, time, step)).collect();
        let noise = if below(4) == 0 { 2000 } else { 0 };
        points.extend((0..noise).map(|_| (100 + below(300) as u32, first + below(100) as i64, step)));
        scene.flush(&points).await;
    }
    let (keys, manifest) = (scene.stop().await, format!("/{}/manifest", cluster.shard(*table).id));
    for key in BTreeSet::from_iter((0..=below(2)).map(|_| &keys[below(keys.len() as u64) as usize])) {
        cluster.lose(key).await;
    }
    if below(4) == 0 {
        for key in cluster.keys("shard/").await.iter().filter(|key| key.ends_with(&manifest)) {
            cluster.lose(key).await;
        }
    }
    (backup.expect("it comes before the end"), backed_up)
}

#[tokio::test(start_paused = true)]
async fn each_point_gets_the_latest_value_that_the_backup_or_an_intact_segment_has() {
    play_seeds(false).await;
}

#[tokio::test(start_paused = true)]
async fn so_it_does_from_the_backup_of_a_busy_cluster() {
    play_seeds(true).await;
}

async fn play_seeds(is_busy: bool) {
    let (mut gained, mut disputed) = (0, 0);
    for seed in
        (0..std::env::var("WINDLASS_SEEDS").map_or(SEEDS, |it| it.parse().unwrap())).chain(ONCE_FAILED)
    {
        let scene = Scene::new().await;
        let (backup, backed_up) = play(&scene, seed, is_busy).await;
        let (intact, ..) = scene.twin().await.repair(None).await;
        let (shown, aside, doubts) = scene.repair(Some(&backup)).await;
        let mut expected = intact.clone();
        for (point, reading) in backed_up {
            expected.insert(point, intact.get(&point).map_or(reading, |&other| reading.max(other)));
        }
        let wrong = expected.iter().find(|(point, reading)| shown.get(point) < Some(reading));
        assert_eq!(wrong.map(|it| (it, shown.get(it.0), aside.get(it.0))), None, "seed {seed}");
        assert_eq!(shown.keys().find(|point| !expected.contains_key(point)), None, "seed {seed}");
        assert_eq!(aside.is_empty(), !doubts.iter().any(|it| it.contains("the file")), "seed {seed}");
        gained += usize::from(!doubts.is_empty());
        disputed += usize::from(!aside.is_empty());
    }
    println!("{gained} seeds gained from the backup, and {disputed} had rivals");
    assert!(gained >= SEEDS as usize / 4 && disputed > 0, "{gained} {disputed}");
}

/// The first reading is written again after the backup and merged, and a later segment of the same times is lost.
#[tokio::test(start_paused = true)]
async fn of_two_values_whose_order_is_unknown_the_likelier_shows_and_the_other_is_set_aside() {
    for (reverted, shows, is_aside) in [(50, 1, 2), (100, 2, 1)] {
        let scene = Scene::new().await;
        scene.flush(&fleet(0, 1)).await;
        scene.flush(&fleet(0, 2)).await;
        pass(300).await;
        let backup = scene.cluster.back_up().await;
        scene.flush(&fleet(0, 1)[..reverted]).await;
        scene.owner.shards.compact_all().await.unwrap();
        scene.flush(&[fleet(-1, 9), fleet(1, 9)].concat()).await;
        scene.cluster.lose(&scene.stop().await[1]).await;
        let (shown, aside, doubts) = scene.repair(Some(&backup)).await;
        let expected =
            fleet(0, shows).into_iter().take(reverted).chain(fleet(0, 2).into_iter().skip(reverted));
        assert_eq!(
            (shown, aside),
            (readings(expected), readings(fleet(0, is_aside).into_iter().take(reverted)))
        );
        assert!(doubts.iter().any(|it| it.starts_with(&format!("{reverted} points"))), "{doubts:?}");
    }
}
