//! Each object in turn is damaged or removed. No answer may be wrong, the check must find it, and a repair must mend it.

mod recovery;

use std::sync::Arc;

use windlass_base::Env;
use windlass_blob::{Backend, Bucket};
use windlass_catalog::Position;
use windlass_log::landmark::Landmarks;
use windlass_log::stored::entry_key;
use windlass_repair::{Depth, Outcome, Repair, Report, Rivals, verify};
use windlass_shard::Config;
use windlass_stream::slot::landmark::Landmark;

use crate::harness::{Cluster, Node, Point, Table, add_table, fleet, pass};
use crate::past::Past;

/// A stopped cluster with flushed, overwritten, inherited and unflushed rows.
struct Scene {
    cluster: Cluster,
    /// Two of one database, and one of another. Each has its name and what it holds.
    tables: Vec<(Table, &'static str, Vec<Point>)>,
    backup: Bucket,
}

impl Cluster {
    pub fn bucket(&self) -> Bucket {
        Bucket::new(&self.client.env, Arc::clone(&self.store) as Arc<dyn Backend>)
    }

    pub async fn verify(&self) -> Report {
        verify(&self.client.env, &self.bucket(), Depth::Contents).await.unwrap()
    }

    pub async fn repair(&self, backup: Option<&Bucket>, accept_loss: bool) -> (Vec<Outcome>, Report) {
        let (env, bucket, mut outcomes) = (&self.client.env, &self.bucket(), Vec::new());
        let set_aside = &|_: Rivals| panic!("no value has been written twice");
        let repair = Repair { env, bucket, backup, depth: Depth::Contents, accept_loss, set_aside };
        let report = repair.run(|_, _, outcome| outcomes.push(outcome.clone())).await.unwrap();
        (outcomes, report)
    }

    pub async fn back_up(&self) -> Bucket {
        let backup = Bucket::in_memory(&self.client.env);
        for key in self.keys("").await {
            backup.put(&key, self.store.get(&key, None).await.unwrap().body).await.unwrap();
        }
        backup
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.cluster.env.cancel();
    }
}

impl Scene {
    async fn new(is_streamed: bool) -> Self {
        let (cluster, [t, u, other]) =
            if is_streamed { Self::streamed().await } else { Self::migrated().await };
        let late = (1..=8).map(|time| (99, time, time));
        let (flushed, all) = (fleet(0, 3), Vec::from_iter(fleet(0, 3).into_iter().chain(late)));
        let tables = vec![(t, "t", all.clone()), (u, "u", flushed), (other, "t", all)];
        Self { backup: cluster.back_up().await, cluster, tables }
    }

    async fn migrated() -> (Cluster, [Table; 3]) {
        let mut past = Past::new().await;
        let (t, u) = (past.table("db").await, add_table(&past.log, "db", "u").await);
        let other = past.table("other").await;
        for reading in 1..=3 {
            if reading == 3 {
                past.split_and_claim(t, Position::new(t.id, 1 << 63)).await;
            }
            for table in [t, u, other] {
                past.write(table, &fleet(0, reading)).await;
            }
            past.flush_all().await;
        }
        for time in 1..=8 {
            for table in [t, other] {
                past.write(table, &[(99, time, time)]).await;
            }
        }
        (past.migrate().await, [t, u, other])
    }

    async fn streamed() -> (Cluster, [Table; 3]) {
        let cluster = Cluster::new().await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        let (t, u) = (cluster.table("db", &a).await, cluster.add_table("db", "u").await);
        let other = cluster.table("other", &a).await;
        for reading in 1..=3 {
            if reading == 3 {
                cluster.split(&cluster.shard(t), Position::new(t.id, 1 << 63), [&a, &a]).await;
            }
            for table in [t, u, other] {
                cluster.write(table, &fleet(0, reading)).await;
            }
            a.shards.flush_all().await;
            pass(20).await;
        }
        for time in 1..=8 {
            for table in [t, other] {
                cluster.write(table, &[(99, time, time)]).await;
            }
        }
        cluster.kill(&a).await;
        cluster.kill(&b).await;
        (cluster, [t, u, other])
    }

    async fn restart(&self) -> Node {
        let node = self.cluster.node("c").await;
        self.cluster.assign_all(&node).await;
        pass(5).await;
        node
    }

    /// Returns how many of the tables answer. Those that do must be right.
    async fn answers(&self, context: &str) -> usize {
        let mut answered = 0;
        for (table, _, expected) in &self.tables {
            if let Ok(rows) = self.cluster.try_read(*table).await.unwrap() {
                assert_eq!(&rows, expected, "{context}");
                answered += 1;
            }
        }
        answered
    }
}

/// Nothing tells that an owner's WAL has lost its first unflushed object or one of its last eight, or a stream its last.
async fn can_be_missed(cluster: &Cluster, key: &str) -> bool {
    let Some((directory, _)) = key.rsplit_once('/').filter(|_| key.starts_with("wal/")) else { return false };
    let keys = cluster.keys(&format!("{directory}/")).await;
    let later = keys.iter().filter(|other| other.as_str() > key).count();
    if key.starts_with("wal/s") { later == 0 } else { later < 8 || later == keys.len() - 1 }
}

async fn damage_each_object(is_streamed: bool) {
    let (env, first) = (Env::seeded(is_streamed.into()), Scene::new(is_streamed).await);
    assert!(first.cluster.verify().await.is_sound());
    let keys = [first.cluster.keys("shard/").await, first.cluster.keys("wal/").await].concat();
    let mut found = 0;
    drop(first);
    for (key, is_lost) in keys.iter().flat_map(|key| [(key, true), (key, false)]) {
        let (scene, has_backup) = (Scene::new(is_streamed).await, env.random() % 2 == 0);
        let (cluster, context) = (&scene.cluster, format!("{key}, lost: {is_lost}, backup: {has_backup}"));
        println!("{context}");
        if is_lost && can_be_missed(cluster, key).await {
            continue;
        }
        let mut intact = cluster.segment_keys().await;
        intact.retain(|other| other != key);
        if is_lost {
            cluster.lose(key).await
        } else {
            cluster.flip(key, env.random() as usize >> 8).await
        };
        let _node = scene.restart().await;
        let answered = scene.answers(&context).await;
        pass(140).await;
        let (left, report) = (cluster.segment_keys().await, cluster.verify().await);
        assert!(intact.iter().all(|key| left.contains(key)), "{context}");
        if answered == scene.tables.len() && report.is_sound() {
            continue;
        }
        found += 1;
        assert!(answered > 0 || key.starts_with("wal/"), "{context}");
        assert_eq!(Vec::from_iter(report.findings.iter().map(|it| &it.damage.key)), [key], "{context}");

        let (outcomes, after) = cluster.repair(Some(&scene.backup).filter(|_| has_backup), false).await;
        let is_left = matches!(outcomes[..], [Outcome::Left(_)]);
        assert!(after.is_sound() != is_left && !(is_left && has_backup), "{context}: {outcomes:?}");
        if is_left {
            assert!(cluster.repair(None, true).await.1.is_sound(), "{context}");
        }
        pass(10).await;
        assert!(cluster.verify().await.is_sound(), "{context}");
        for (table, name, expected) in &scene.tables {
            let database = cluster.client.log.current().database(table.database).unwrap().name.to_string();
            let mut named = report.findings[0].holds.iter().filter(|rows| rows.database == database);
            let may_differ =
                is_left && named.any(|rows| rows.tables.as_ref().unwrap().iter().any(|it| it == name));
            let rows = cluster.read(*table).await;
            assert!(may_differ || rows == *expected, "{context}");
            cluster.write(*table, &[(0, 99, 0)]).await;
        }
    }
    assert!(found > 20, "{found}");
}

#[tokio::test(start_paused = true)]
async fn any_one_object_of_an_owners_wal_or_a_shard_is_found_and_mended() {
    damage_each_object(false).await;
}

#[tokio::test(start_paused = true)]
async fn any_one_object_of_a_stream_or_a_shard_is_found_and_mended() {
    damage_each_object(true).await;
}

#[tokio::test(start_paused = true)]
async fn giving_up_on_a_damaged_segment_keeps_its_other_tables_and_its_owner() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let (hit, spared) = (cluster.table("db", &a).await, cluster.add_table("db", "u").await);
    cluster.write(hit, &fleet(1, 1)).await;
    cluster.write(spared, &fleet(1, 1)).await;
    a.shards.flush_all().await;
    let segment = a.shards.segment_infos().remove(0);
    cluster.flip(&segment.key, segment.bytes as usize * 8 - 1).await;
    cluster.hand(hit, &b).await;
    cluster.write(hit, &fleet(2, 2)).await;
    assert_eq!(cluster.verify().await.findings[0].holds.len(), 1);
    assert_eq!(cluster.repair(None, true).await.0, [Outcome::GivenUp(Vec::new())]);
    b.shards.flush_all().await;
    assert_eq!((cluster.read(hit).await, cluster.read(spared).await), (fleet(2, 2), fleet(1, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_catalog_entry_comes_back_from_a_backup() {
    let cluster = Cluster::new().await;
    let a = cluster.node("a").await;
    cluster.table("db", &a).await;
    pass(600).await;
    let (backup, keys) = (cluster.back_up().await, cluster.keys("catalog/log/").await);
    cluster.lose(&keys[1]).await;
    cluster.flip(&keys[2], 0).await;
    let (outcomes, report) = cluster.repair(Some(&backup), false).await;
    assert_eq!((outcomes, report.is_sound()), (vec![Outcome::FromBackup; 2], true));
}

#[tokio::test(start_paused = true)]
async fn a_busy_cluster_is_never_taken_for_a_damaged_one() {
    let flush_interval = std::time::Duration::from_millis(30);
    let cluster =
        Cluster::with_config(Config { flush_interval, sweep_delay: flush_interval, ..Config::default() })
            .await;
    let nodes = [cluster.node("a").await, cluster.node("b").await];
    let table = cluster.table("db", &nodes[0]).await;
    let link = Arc::new(crate::store::Link::new(cluster.store.clone()));
    let (env, bucket) = (&cluster.client.env, Bucket::new(&cluster.client.env, link));
    let work = async {
        for step in 0..400 {
            cluster.write(table, &fleet(step, 1)).await;
            if step % 100 == 99 {
                pass(3).await;
                cluster.reshard(table, &[&nodes[0], &nodes[1]][..=step as usize / 100 % 2]).await;
            }
        }
    };
    let check = async {
        loop {
            let report = verify(env, &bucket, Depth::Contents).await.unwrap();
            assert!(report.is_sound(), "{report:?}");
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        () = check => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_folder_comes_back_from_a_backup_and_is_in_doubt_once_rows_have_followed() {
    for has_later_rows in [false, true] {
        let cluster = Cluster::new().await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        let table = cluster.table("db", &a).await;
        cluster.write(table, &fleet(1, 1)).await;
        a.shards.flush_all().await;
        pass(120).await;
        let backup = cluster.back_up().await;
        if has_later_rows {
            cluster.write(table, &fleet(2, 2)).await;
            a.shards.flush_all().await;
            pass(120).await;
        }
        cluster.kill(&a).await;
        let backup = if has_later_rows { backup } else { cluster.back_up().await };
        cluster.store.delete_many(&cluster.keys("shard/").await).await.unwrap();

        assert!(matches!(cluster.repair(None, false).await.0[..], [Outcome::Left(_)]));
        assert_eq!(cluster.repair(Some(&backup), false).await.1.is_sound(), !has_later_rows);
        assert!(cluster.repair(Some(&backup), true).await.1.is_sound());
        cluster.hand(table, &b).await;
        assert_eq!(cluster.read(table).await, fleet(1, 1));
    }
}

/// The past says that the stream has no slot from some number on, by a run that never ends.
#[tokio::test(start_paused = true)]
async fn a_stream_whose_closing_is_lost_with_the_end_of_the_log_goes_on_from_its_last_slot() {
    let cluster = Cluster::with_window(3600).await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    cluster.write(table, &fleet(1, 1)).await;
    a.shards.flush_all().await;
    pass(120).await;
    let (kept, bucket) = (cluster.client.log.fresh().await.unwrap(), &cluster.bucket());
    let (stream, past) =
        (kept.streams().next().unwrap(), windlass_cuts::Past { bucket, cluster: kept.cluster() });
    cluster.hand(table, &b).await;
    pass(5).await;
    let end = past.packed_to(stream.id, stream.floor).await.unwrap();
    past.put_contents(stream.id, end..u64::MAX, kept.sequence(), Vec::new()).await.unwrap();
    cluster.env.cancel();
    let mut lost = cluster.keys("catalog/log/").await;
    lost.retain(|key| *key > entry_key(kept.sequence()));
    cluster.store.delete_many(&lost).await.unwrap();

    let (env, set_aside) = (&Env::seeded(1), &|_: Rivals| panic!("no value has been written twice"));
    let bucket = &Bucket::new(env, cluster.store.clone());
    let repair = Repair { env, bucket, backup: None, depth: Depth::Contents, accept_loss: true, set_aside };
    let mut keys = Vec::new();
    let report = repair.run(|key, _, _| keys.push(key.to_owned())).await.unwrap();
    assert!(keys.contains(&lost[0]) && report.is_sound(), "{keys:?} {report:?}");
    let landmark = Landmark::of(&Landmarks::new(bucket, kept.cluster()), stream).await.unwrap();
    assert!((end..end + 10).contains(&landmark.end(bucket, 0).await));
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_a_manifest_stops_its_shard_and_costs_no_segment() {
    for has_backup in [false, true] {
        let cluster = Cluster::new().await;
        let (a, b) = (cluster.node("a").await, cluster.node("b").await);
        let (table, mut backups) = (cluster.table("db", &a).await, Vec::new());
        for time in [1, 2] {
            cluster.write(table, &[(1, time, time)]).await;
            a.shards.flush_all().await;
            pass(30).await;
            backups.push(cluster.back_up().await);
        }
        cluster.kill(&a).await;
        let (key, segments) = ("shard/1/1/manifest", cluster.segment_keys().await);
        cluster.bucket().put(key, backups[0].get(key).await.unwrap().unwrap().body).await.unwrap();
        cluster.hand(table, &b).await;
        pass(200).await;
        assert!(cluster.try_read(table).await.unwrap().is_err());
        assert_eq!(cluster.segment_keys().await, segments);
        assert!(matches!(cluster.repair(Some(&backups[0]), false).await.0[..], [Outcome::Left(_)]));

        assert!(cluster.repair(Some(&backups[1]).filter(|_| has_backup), !has_backup).await.1.is_sound());
        for _ in 0..2 {
            pass(30).await;
            assert_eq!(cluster.read(table).await, [(1, 1, 1), (1, 2, 2)]);
            assert!(cluster.verify().await.is_sound());
            cluster.hand(table, &b).await;
        }
        cluster.env.cancel();
    }
}
