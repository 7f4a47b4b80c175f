//! Bugs that other systems have had, staged against ours.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{DatabaseId, TableId};
use windlass_blob::BackendError;
use windlass_catalog::SUPPORTED_LEVEL;
use windlass_sim::LONG_PAUSE;
use windlass_sim::history::Target;
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{Step, Tier};
use windlass_stream::slot::SlotId;

use crate::stage::SLEEPERS;
use crate::{A, ADMIN, B, RECEIVER, SAVED, Stage, TABLE, play, settle};

const PACKS: &str = "catalog/checkpoint/packs/";

/// InfluxDB 3.9.13 and SlateDB 766: a put landed but reported failure, and the retry found the key taken.
#[test]
fn a_put_that_finds_its_own_bytes_has_won() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        let before = it.catalog().sequence();
        let traps = ["catalog/log/", "wal/", "manifest"]
            .map(|key| it.world.trap(None, After, Step::Put, key).once().failing());
        it.add_columns(TABLE, 1).await;
        it.flush(A).await;
        for trap in &traps {
            trap.sprung().await;
        }
        it.save(RECEIVER, 1).await;
        assert_eq!(it.catalog().sequence(), before.next());
        it.look().await;
    });
}

/// object_store 852: "already exists" may mean that nothing is there.
#[test]
fn a_put_refused_for_an_overlap_is_sent_again() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        it.world.store.colliding.store(true, Relaxed);
        let calm = async {
            settle().await;
            it.world.store.colliding.store(false, Relaxed);
        };
        tokio::join!(it.add_columns(TABLE, 1), it.flush(A), calm);
        it.move_to(B).await;
        it.look().await;
    });
}

/// Iceberg 3717: a commit seemed to have failed, its files were deleted, and then it landed.
#[test]
fn nothing_is_deleted_while_a_commit_is_in_doubt() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        it.flush(A).await;
        it.save(RECEIVER, 1).await;
        it.flush(A).await;
        let swaps = it.world.trap(A, Before, Step::Put, "manifest").failing();
        let compact = it.on(A, async |session| session.shards.compact_all().await);
        let crash = async {
            swaps.sprung().await;
            sleep(LONG_PAUSE).await;
            it.kill(A);
        };
        tokio::join!(compact, crash);
        drop(swaps);
        settle().await;
        it.move_to(B).await;
        it.look().await;
    });
}

/// SlateDB 1622 and 352: clean-up removed a fence, and a stalled writer's acknowledged write was lost.
#[test]
fn a_node_paused_through_eviction_and_clean_up_does_no_harm() {
    for (sleeper, key) in SLEEPERS {
        play(async |sim| {
            let it = Stage::hasty(sim, windlass_catalog::SUPPORTED_LEVEL).await;
            let old_slots: Vec<_> = it.slots().await.iter().map(SlotId::key).collect();
            let (put, write) = it.fall_asleep(sleeper, key).await;
            it.save(RECEIVER, 0).await;
            tokio::join!(sleep(LONG_PAUSE), it.until_deleted(&old_slots));
            let stale_query = it.ask(sleeper);
            drop(put);
            it.instance(sleeper).process.resume();
            let _ = tokio::join!(write, stale_query);
            it.until(|| it.catalog().members().len() == 5).await;
            settle().await;
            it.look().await;
        });
    }
}

/// InfluxDB 3.11.7: a release refused to replay what an earlier one had written.
#[test]
fn tighter_limits_bind_new_columns_and_not_replay() {
    play(async |sim| {
        let it = Stage::new(sim, SUPPORTED_LEVEL).await;
        it.add_columns(TABLE, 5).await;
        it.config.lock().log.limits.columns_per_table = 3;
        it.nodes().into_iter().for_each(|node| it.kill(node));
        it.start_cluster(4, SUPPORTED_LEVEL).await;
        it.save(RECEIVER, 1).await;
        assert_eq!(it.read(B, TABLE).await.unwrap().fields.len(), 6);
    });
}

/// InfluxDB 3.11.7: a snapshot counted a WAL file that was still in the air as covered.
#[test]
fn a_flush_covers_only_a_settled_prefix_of_the_stream() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let put = it.hold_next_slot(Before).await;
        let first = it.send(RECEIVER, 1);
        put.sprung().await;
        let second = it.send(RECEIVER, 2);
        settle().await;
        it.flush(A).await;
        drop(put);
        assert_eq!([first.await.unwrap(), second.await.unwrap()], [SAVED; 2]);
        it.move_to(B).await;
        it.look().await;
    });
}

/// InfluxDB 3.12.2: IDs were used twice.
#[test]
fn ids_of_dropped_things_are_not_reused_after_a_checkpoint() {
    play(async |sim| {
        sim.config.lock().log.checkpoint_entries = 1;
        let it = Stage::new(sim, SUPPORTED_LEVEL).await;
        assert!(it.remove(ADMIN, TABLE, Target::Database).await);
        sleep(Duration::from_secs(30)).await;
        it.nodes().into_iter().for_each(|node| it.kill(node));
        it.start_cluster(4, SUPPORTED_LEVEL).await;
        it.save(RECEIVER, 1).await;
        let log = it.instance(RECEIVER).node.session().unwrap().log.clone();
        assert_eq!(log.table(DatabaseId(2), TABLE.name).await.unwrap().unwrap().id, TableId(2));
        it.look().await;
    });
}

/// Delta 4784: clean-up removed what a reader still needed.
#[test]
fn a_node_whose_checkpoint_is_deleted_under_it_moves_to_the_next() {
    play(async |sim| {
        sim.config.lock().log.checkpoint_entries = 2;
        let it = Stage::manual(sim).await;
        it.add_columns(TABLE, 4).await;
        sleep(Duration::from_secs(30)).await;
        it.restart(B).await;
        let (packs, load) = (it.world.store.keys(PACKS).await, it.world.trap(B, Before, Step::Get, PACKS));
        let _slow_reader = it.ask(B);
        load.sprung().await;
        while it.world.store.keys(PACKS).await.iter().any(|key| packs.contains(key)) {
            it.add_columns(TABLE, 2).await;
            sleep(Duration::from_secs(5)).await;
        }
        drop(load);
        it.read(B, TABLE).await.unwrap();
    });
}

/// A gateway in front of the store answers every other request itself.
#[test]
fn an_odd_reply_is_taken_for_no_missing_key_and_no_empty_folder() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        let (store, key) =
            (it.world.backend(Tier::Main, A), it.world.store.keys("catalog/log/").await.remove(0));
        it.world.weather().odd_reply = 0.5;
        for _ in 0..1_000 {
            assert!(!matches!(store.get(&key, None).await, Err(BackendError::NotFound)));
            assert!(!store.list("catalog/log/", None).await.is_ok_and(|listed| listed.is_empty()));
        }
        it.world.weather().odd_reply = 0.0;
    });
}
