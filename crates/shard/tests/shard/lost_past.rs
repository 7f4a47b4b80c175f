//! Each object of a bucket with a past and a copy is lost or halved in turn. Every answer is right, or names that object.

use futures::TryStreamExt;
use windlass_blob::Backend;
use windlass_catalog::{Change, PastDeletes, RowFilter};
use windlass_cuts::keys::marked_segment;
use windlass_repair::{Replay, is_segment, needs};

use crate::erasing::{SECOND, delete_device, retain};
use crate::harness::{Cluster, Point, Table, fleet, pass};
use crate::rollups::Plant;

/// A cluster whose owner is gone, with its cache.
struct Scene {
    cluster: Cluster,
    table: Table,
    copy: Table,
    /// A time before the deletes, and the rows of then.
    at: i64,
    all: Vec<Point>,
}

impl Scene {
    async fn new() -> Self {
        let cluster = Cluster::new().await;
        let a = cluster.node("a").await;
        let table = cluster.table("db", &a).await;
        pass(2).await;
        for points in [&[(500, 0, 1)], &fleet(1, 1)[..]] {
            cluster.write(table, points).await;
            cluster.read(table).await;
            a.shards.flush_all().await;
        }
        cluster.write(table, &fleet(2, 2)).await;
        let (at, all) = (cluster.moment().await, cluster.read(table).await);
        let copy = cluster.try_restore("db", at, "copy").await.unwrap();
        cluster.assign_all(&a).await;
        // One has a segment unlisted, and the other has some rewritten.
        for device in [500, 3] {
            pass(120).await;
            cluster.commit(delete_device(table, device)).await;
        }
        pass(300).await;
        cluster.kill(&a).await;
        Self { cluster, table, copy, at, all }
    }

    async fn keys(&self) -> Vec<String> {
        let mut keys = [self.cluster.keys("past/").await, self.cluster.keys("shard/").await].concat();
        keys.retain(|key| !key.starts_with("past/catalog/"));
        keys
    }

    /// What the copy, a new one and the table without its last `deletes` hold.
    async fn answers(&self, deletes: &mut u32) -> [Result<Vec<Point>, String>; 3] {
        let cluster = &self.cluster;
        let read = async |table| cluster.try_read(table).await.unwrap().map_err(|why| why.to_string());
        let name = format!("copy{}", cluster.env.random());
        let restored = async { read(cluster.try_restore("db", self.at, &name).await?).await };
        let undeleted = async {
            while *deletes > 0 {
                cluster.try_undelete(self.table).await?;
                *deletes -= 1;
            }
            read(self.table).await
        };
        [read(self.copy).await, restored.await, undeleted.await]
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_right_or_names_the_object_and_is_right_once_that_is_back() {
    let (mut refusals, mut wrong) = (0, Vec::new());
    for case in 0..2 * Scene::new().await.keys().await.len() {
        let scene = Scene::new().await;
        let (cluster, key, mut deletes) = (&scene.cluster, &scene.keys().await[case / 2], 2);
        let intact = cluster.lose(key).await;
        if case % 2 == 1 {
            cluster.put(key, intact.slice(..intact.len() / 2)).await;
        }
        if is_segment(key) && cluster.verify().await.findings.iter().all(|it| it.damage.key != *key) {
            wrong.push(format!("verify passes {key}"));
        }
        let b = cluster.node("b").await;
        cluster.assign_all(&b).await;
        pass(2).await;
        // Of a version without a witness, and of a table of contents, only the place is known where one is missed.
        let names_it = |why: &str| {
            why.contains(key)
                || key.contains("/version/") && why.contains("its version from before")
                || key.starts_with("past/s1/") && why.contains("past/s1/")
        };
        for answer in scene.answers(&mut deletes).await {
            refusals += usize::from(answer.is_err());
            if !answer.as_ref().map_or_else(|why| names_it(why), |it| *it == scene.all) {
                wrong.push(format!("without {key}: {:?}", answer.map(|it| it.len())));
            }
        }
        cluster.put(key, intact).await;
        pass(20).await;
        // One that failed for want of a manifest is finished by the coordinator. The owner looks for that every 4.5 s at
        // most, and the coordinator for grafts every 22.5 s.
        let is_pending = || cluster.client.log.current().grafts().next().is_some();
        if is_pending() {
            pass(7).await;
            assert!(!is_pending(), "with {key} back, a graft is not finished");
        }
        let schema =
            cluster.client.log.table_by_id(scene.table.database, scene.table.id).await.unwrap().unwrap();
        for answer in scene.answers(&mut (schema.undoable_deletes().count() as u32)).await {
            if answer.as_ref() != Ok(&scene.all) {
                wrong.push(format!("with {key} back: {:?}", answer.map(|it| it.len())));
            }
        }
    }
    assert!(wrong.is_empty() && refusals > 20, "{refusals} refusals\n{}", wrong.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn a_restore_has_the_rows_of_a_trimmed_slot_as_soon_as_that_is_back() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    let table = cluster.table("db", &a).await;
    pass(2).await;
    cluster.write(table, &fleet(1, 1)).await;
    let key = cluster.keys("wal/").await.pop().unwrap();
    cluster.write(table, &fleet(2, 2)).await;
    let (at, all) = (cluster.moment().await, cluster.read(table).await);
    cluster.write(table, &fleet(3, 3)).await;
    cluster.read(table).await;
    a.shards.flush_all().await;
    let intact = cluster.lose(&key).await;
    cluster.kill(&a).await;
    let b = cluster.node("b").await;
    cluster.assign_all(&b).await;
    pass(120).await;
    assert!(cluster.try_restore("db", at, "short").await.is_err_and(|why| why.contains(&key)));
    cluster.put(&key, intact).await;
    let copy = cluster.try_restore("db", at, "copy").await.unwrap();
    assert!(!cluster.keys("wal/").await.contains(&key));
    cluster.assign_all(&b).await;
    assert_eq!(cluster.read(copy).await, all);
}

#[tokio::test(start_paused = true)]
async fn one_repair_mends_every_user_of_a_segment_or_lets_it_go() {
    for case in 0..2 * Scene::new().await.cluster.segment_keys().await.len() {
        let scene = Scene::new().await;
        let (cluster, has_backup) = (&scene.cluster, case % 2 == 0);
        let (key, backup) = (&cluster.segment_keys().await[case / 2], cluster.back_up().await);
        cluster.lose(key).await;
        let findings = cluster.verify().await.findings.len();
        let (outcomes, report) = cluster.repair(has_backup.then_some(&backup), !has_backup).await;
        assert!(
            findings > 0 && outcomes.len() >= findings && report.is_sound(),
            "{key}: {outcomes:?} {report:?}"
        );
        assert_eq!(cluster.store.get(key, None).await.is_ok(), has_backup);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_is_lost_before_it_is_packed_costs_only_its_own_past_until_a_repair() {
    for case in 0..4 {
        let (is_damaged, has_backup, cluster) = (case & 1 == 1, case & 2 == 2, Cluster::new().await);
        let a = cluster.node("a").await;
        let tables = [cluster.table("db", &a).await, cluster.table("other", &a).await];
        pass(2).await;
        let before = cluster.moment().await;
        cluster.write(tables[0], &fleet(1, 1)).await;
        let key = cluster.keys("wal/").await.pop().unwrap();
        cluster.write(tables[1], &fleet(1, 1)).await;
        let (at, backup) = (cluster.moment().await, cluster.back_up().await);
        let all = cluster.read(tables[0]).await;
        cluster.read(tables[1]).await;
        a.shards.flush_all().await;
        cluster.kill(&a).await;
        let intact = cluster.lose(&key).await;
        if is_damaged {
            cluster.put(&key, intact.slice(..intact.len() - 1)).await;
        }
        cluster.assign_all(&cluster.node("b").await).await;
        pass(60).await;
        let restored = async |source, at| {
            let copy = cluster.try_restore(source, at, &format!("copy{}", cluster.env.random())).await?;
            Ok::<_, String>(cluster.read(copy).await)
        };
        assert!(!cluster.keys("wal/").await.contains(&key));
        assert_eq!(needs(&cluster.env, &cluster.bucket(), Replay::Whole).await.unwrap().faults, [].into());
        assert_eq!(restored("other", at).await, Ok(all.clone()));
        assert_eq!(restored("db", before).await, Ok(Vec::new()));
        assert_eq!(
            Vec::from_iter(cluster.verify().await.findings.into_iter().map(|it| it.damage.key)),
            [&*key]
        );
        assert!(cluster.repair(has_backup.then_some(&backup), false).await.1.is_sound());
        match restored("db", at).await {
            Ok(rows) => assert!(has_backup && rows == all),
            Err(why) => assert!(!has_backup && why.contains(&key), "{why}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_undelete_without_a_later_reel_counts_as_done_and_is_offered_once_more() {
    let (plant, _nodes) = Plant::on(Cluster::new().await, None).await;
    let (cluster, table @ Table { database, id }) = (&plant.cluster, plant.table);
    let old = (plant.now() / SECOND / 100 - 5) * 100 * SECOND;
    cluster.commit(retain(table, Some(1000), plant.now())).await;
    let points = [(1, old, 1), (1, old + SECOND, 2), (1, old + 9000 * SECOND, 3)];
    cluster.write(table, &points).await;
    pass(200).await;
    let rows = RowFilter { first: old + SECOND, last: i64::MAX, tags: Vec::new() };
    cluster.commit(Change::DeleteRows { database, table: id, rows, nonce: 1 }).await;
    for _ in 0..2 {
        cluster.write(table, &[(2, points[2].1, 4)]).await;
        pass(600).await;
    }
    cluster.lose(&cluster.keys(&format!("past/{database}/rows/")).await.pop().unwrap()).await;
    for offers in [1, 0] {
        cluster.undelete(table).await.unwrap();
        assert_eq!(cluster.read(table).await[0], points[2]);
        let (log, mut deletes) = (&cluster.client.log, PastDeletes::default());
        assert_eq!(log.table_by_id(database, id).await.unwrap().unwrap().undoable_deletes().count(), offers);
        let (bucket, first) = (cluster.bucket(), windlass_base::Sequence(1));
        let entries: Vec<_> =
            windlass_log::stored::read_entries(&bucket, first, 8).try_collect().await.unwrap();
        entries.iter().for_each(|entry| deletes.take(entry).unwrap());
        assert_eq!(deletes.standing(database), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_without_its_manifest_may_need_all_that_its_lender_has_replaced() {
    let scene = Scene::new().await;
    let (cluster, shard) = (&scene.cluster, scene.cluster.shard(scene.copy));
    cluster.lose(&windlass_shard::manifest_key(shard.database, shard.id)).await;
    let needs = needs(&cluster.env, &cluster.bucket(), Replay::Whole).await.unwrap();
    let replaced = Vec::from_iter(cluster.keys("past/").await.iter().filter_map(|key| marked_segment(key)));
    for folders in [needs.unknown, needs.lent] {
        assert!(
            !replaced.is_empty() && replaced.iter().all(|key| folders.iter().any(|it| key.starts_with(it)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_under_an_old_manifest_brings_back_no_deleted_row() {
    for points in [vec![(3, 1, 1)], fleet(1, 1)] {
        let cluster = Cluster::with_window(0).await;
        let a = cluster.node("a").await;
        let table = cluster.table("db", &a).await;
        cluster.write(table, &points).await;
        pass(300).await;
        let (backup, key) =
            (cluster.back_up().await, windlass_shard::manifest_key(table.database, cluster.shard(table).id));
        cluster.commit(delete_device(table, 3)).await;
        pass(600).await;
        let left = cluster.read(table).await;
        cluster.kill(&a).await;
        for key in cluster.segment_keys().await {
            cluster.lose(&key).await;
        }
        cluster.put(&key, backup.get(&key).await.unwrap().unwrap().body).await;
        assert!(!cluster.repair(Some(&backup), false).await.1.is_sound());
        assert!(cluster.repair(Some(&backup), true).await.1.is_sound());
        cluster.assign_all(&cluster.node("b").await).await;
        assert_eq!(cluster.read(table).await, left);
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_graft_or_a_rewritten_loan_is_damage_that_a_repair_lifts() {
    for is_of_copy in [false, true] {
        let scene = Scene::new().await;
        let (cluster, table) = (&scene.cluster, if is_of_copy { scene.copy } else { scene.table });
        let b = cluster.node("b").await;
        cluster.assign_all(&b).await;
        pass(2).await;
        let (backup, key) =
            (cluster.back_up().await, windlass_shard::manifest_key(table.database, cluster.shard(table).id));
        if is_of_copy {
            cluster.commit(delete_device(table, 500)).await;
            pass(40).await;
        } else {
            cluster.try_undelete(table).await.unwrap();
        }
        let rows = cluster.read(table).await;
        cluster.kill(&b).await;
        cluster.put(&key, backup.get(&key).await.unwrap().unwrap().body).await;
        assert_eq!(
            Vec::from_iter(cluster.verify().await.findings.into_iter().map(|it| it.damage.key)),
            [key]
        );
        assert!(cluster.repair(Some(&backup), true).await.1.is_sound());
        cluster.assign_all(&cluster.node("c").await).await;
        assert_eq!(cluster.read(table).await, rows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_takes_only_the_figures_that_were_final_in_the_backup_and_not_deleted_since() {
    let (mut plant, nodes) = Plant::on(Cluster::with_window(0).await, None).await;
    let table = plant.table;
    plant.cluster.commit(retain(table, Some(1000), plant.now())).await;
    plant.write_some(500).await;
    pass(2000).await;
    let sealed = plant.readings.clone();
    plant.write_some(300).await;
    pass(300).await;
    let backup = plant.cluster.back_up().await;
    plant.write_some(600).await;
    pass(2000).await;
    assert!(plant.delete(3, i64::MIN, i64::MAX).await);
    pass(600).await;
    for node in &nodes {
        plant.cluster.kill(node).await;
    }
    for key in plant.cluster.segment_keys().await {
        plant.cluster.lose(&key).await;
    }
    assert!(plant.cluster.repair(Some(&backup), true).await.1.is_sound());
    plant.cluster.assign_all(&plant.cluster.node("c").await).await;
    plant.readings.retain(|at, _| sealed.contains_key(at));
    plant.check().await;
}
