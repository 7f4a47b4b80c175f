//! A segment is lost whose rows were still unflushed when the backup was taken.

use windlass_base::{ColumnId, Level};
use windlass_blob::Bucket;
use windlass_catalog::{Change, RowFilter};

use super::{Readings, Scene, readings};
use crate::harness::{fleet, pass};
use crate::past::Past;

#[tokio::test(start_paused = true)]
async fn they_come_back_unless_deleted_or_overwritten_since() {
    for (is_split, loses_manifest) in [(false, false), (false, true), (true, false), (true, true)] {
        let scene = Scene::new().await;
        let Scene { cluster, owner, table } = &scene;
        let delete = |device: u32| {
            let rows = RowFilter { first: 1, last: 1, tags: vec![(ColumnId(0), device.to_string())] };
            Change::DeleteRows { database: table.database, table: table.id, rows, nonce: device.into() }
        };
        scene.flush(&fleet(0, 1)).await;
        cluster.write(*table, &[fleet(0, 2), fleet(1, 2)].concat()).await;
        cluster.write(*table, &fleet(0, 3)[..50]).await;
        let backup = cluster.back_up().await;
        assert_eq!(owner.shards.segment_infos().len(), 1, "those are not flushed");
        if is_split {
            cluster.reshard(*table, &[owner, owner]).await;
            pass(10).await;
        }
        cluster.commit(delete(7)).await;
        pass(300).await;
        let mut lost = owner.shards.segment_infos();
        lost.retain(|it| it.time.max == 1);
        assert!(!lost.is_empty());
        scene.flush(&fleet(0, 4)[..10]).await;
        let expected = readings(cluster.read(*table).await);
        assert_eq!(expected.len(), 199);
        let listed = scene.stop().await;
        for segment in lost {
            assert!(listed.contains(&segment.key));
            cluster.lose(&segment.key).await;
        }
        for shard in cluster.shards(*table).iter().filter(|_| loses_manifest) {
            cluster.lose(&format!("shard/{}/{}/manifest", shard.database, shard.id)).await;
        }
        let (shown, aside, _) = scene.repair(Some(&backup)).await;
        assert_eq!((shown, aside), (expected, Readings::new()), "{is_split} {loses_manifest}");
    }
}

/// Flips a bit in the byte that lies `back` from the end of an object, or else in its first.
async fn spoil(backup: &Bucket, key: &str, back: usize) {
    let mut body = backup.get(key).await.unwrap().unwrap().body.to_vec();
    let at = body.len().saturating_sub(back);
    body[at] ^= 1;
    backup.put(key, body.into()).await.unwrap();
}

/// The backup's manifest is from before a flush that took only the first of two overwrites, whose slot may be damaged.
#[tokio::test(start_paused = true)]
async fn a_value_that_a_later_slot_overwrote_does_not_pass_for_a_later_write() {
    for damage in [None, Some(1), Some(usize::MAX)] {
        let scene = Scene::new().await;
        let Scene { cluster, owner, table } = &scene;
        scene.flush(&fleet(0, 1)).await;
        cluster.write(*table, &fleet(0, 2)).await;
        let (backup, slot) = (cluster.back_up().await, cluster.keys("wal/").await.pop().unwrap());
        assert_eq!(readings(cluster.read(*table).await), readings(fleet(0, 2)));
        owner.shards.flush_all().await;
        cluster.write(*table, &fleet(0, 3)).await;
        // A backup has the entries by which its slots are stamped.
        for key in [cluster.keys("wal/").await, cluster.keys("catalog/log/").await].concat() {
            backup.put(&key, cluster.bucket().get(&key).await.unwrap().unwrap().body).await.unwrap();
        }
        if let Some(back) = damage {
            spoil(&backup, &slot, back).await;
        }
        scene.flush(&fleet(1, 3)).await;
        let keys = scene.stop().await;
        assert_eq!(keys.len(), 3);
        cluster.lose(&keys[2]).await;
        let (shown, aside, doubts) = scene.repair(Some(&backup)).await;
        // Without the slot's rows nothing explains the intact value, which is then the likelier. Its head has a copy.
        let is_gap = damage == Some(1);
        let (likelier, other) = if is_gap { (2, 3) } else { (3, 2) };
        assert_eq!((shown, aside), (readings(fleet(0, likelier)), readings(fleet(0, other))), "{damage:?}");
        assert_eq!(doubts.iter().any(|it| it.contains(&slot)), is_gap);
    }
}

#[tokio::test(start_paused = true)]
async fn they_come_back_from_the_wals_of_old_owners() {
    for (level, is_damaged) in [(32, false), (54, false), (32, true)] {
        let mut past = Past::at(Level(level)).await;
        let (table, other) = (past.table("db").await, past.table("other").await);
        past.write(table, &fleet(0, 1)).await;
        past.flush_all().await;
        past.write_together(&[(table, &fleet(0, 2)), (other, &fleet(0, 9))]).await;
        let key = past.write(table, &fleet(1, 2)).await;
        past.restart().await;
        past.write(table, &fleet(0, 3)[..50]).await;
        let cluster = past.migrate().await;
        let backup = cluster.back_up().await;
        let scene = Scene { owner: cluster.node("a").await, cluster, table };
        scene.cluster.assign_all(&scene.owner).await;
        pass(300).await;
        let mut lost = scene.owner.shards.segment_infos();
        lost.retain(|it| it.time.max == 1);
        scene.flush(&fleet(0, 4)[..10]).await;
        let mut expected = readings(scene.cluster.read(table).await);
        assert_eq!((lost.len(), expected.len()), (1, 200));
        assert!(scene.stop().await.contains(&lost[0].key));
        scene.cluster.lose(&lost[0].key).await;
        if is_damaged {
            spoil(&backup, &key, 1).await;
            expected.retain(|&(_, time), _| time == 0);
        }
        let (shown, _, doubts) = scene.repair(Some(&backup)).await;
        assert_eq!(shown, expected, "{level} {is_damaged}");
        assert_eq!(doubts.iter().any(|it| it.contains(&key)), is_damaged);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_the_backup_has_damaged_costs_only_its_rows_and_is_named() {
    let scene = Scene::new().await;
    scene.cluster.write(scene.table, &fleet(0, 1)).await;
    let key = scene.cluster.keys("wal/").await.pop().unwrap();
    scene.cluster.write(scene.table, &fleet(1, 1)).await;
    let backup = scene.cluster.back_up().await;
    spoil(&backup, &key, 1).await;
    scene.flush(&fleet(2, 1)).await;
    scene.cluster.lose(&scene.stop().await[0]).await;
    let (shown, _, doubts) = scene.repair(Some(&backup)).await;
    assert_eq!(shown, readings(fleet(1, 1)));
    assert!(doubts.iter().any(|it| it.contains(&key)), "{doubts:?}");
}
