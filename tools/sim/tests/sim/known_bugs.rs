//! Bugs that other systems have had, staged against ours.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{DatabaseId, TableId};
use windlass_catalog::{BASE_LEVEL, Change, Refusal, SUPPORTED_LEVEL};
use windlass_ingest::Outcome;
use windlass_log::CommitError;
use windlass_peer::Service;
use windlass_sim::history::{Place, Table, Target};
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::Step;
use windlass_sim::{LEVEL_WITHOUT_STREAMS, LONG_PAUSE, Sim};

use crate::{A, ADMIN, B, RECEIVER, Stage, TABLE, play, settle};

const RAISE: Change = Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false };
const PACKS: &str = "catalog/checkpoint/packs/";

/// Each line takes a log entry of its own.
async fn add_columns(sim: &Sim, table: Table, count: usize) {
    for _ in 0..count {
        let mut line = sim.line(table, Place { series: 1, time: 0 }, &[""]);
        line.fields[0].name = format!("new{}", line.id);
        assert_eq!(sim.write(ADMIN, vec![line], true).await, Some(Outcome::Saved));
    }
}

/// InfluxDB 3.9.13 and SlateDB 766: a put landed but reported failure, and the retry found the key taken.
#[test]
fn a_put_that_finds_its_own_bytes_has_won() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        let before = it.catalog().sequence();
        let traps = ["catalog/log/", "wal/", "manifest"]
            .map(|key| it.world.trap(None, After, Step::Put, key).once().failing());
        add_columns(&it, TABLE, 1).await;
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
        tokio::join!(add_columns(&it, TABLE, 1), it.flush(A), calm);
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
    for key in ["wal/", "shard/", "manifest"] {
        play(async |sim| {
            sim.config.lock().shards.flush_interval = Duration::from_secs(2);
            let it = Stage::new(sim, LEVEL_WITHOUT_STREAMS).await;
            let (old_wal, evicted) =
                (it.world.store.keys("wal/").await, it.instance(A).node.session().unwrap());
            let put = it.world.trap(A, Before, Step::Put, key);
            let write = it.send(A, 1);
            put.sprung().await;
            it.instance(A).process.pause();
            it.until(|| it.catalog().has_departed(evicted.incarnation)).await;
            it.save(RECEIVER, 0).await;
            tokio::join!(sleep(LONG_PAUSE), it.until_deleted(&old_wal));
            let stale_query = it.ask(A);
            drop(put);
            it.instance(A).process.resume();
            let _ = tokio::join!(write, stale_query);
            it.until(|| it.catalog().members().len() == 4).await;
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
        add_columns(&it, TABLE, 5).await;
        it.config.lock().log.limits.columns_per_table = 3;
        it.nodes().into_iter().for_each(|node| it.kill(node));
        it.start_cluster(4, SUPPORTED_LEVEL).await;
        it.save(RECEIVER, 1).await;
        assert_eq!(it.read(B, TABLE).await.unwrap().fields.len(), 6);
    });
}

/// InfluxDB 3.11.7: a snapshot counted a WAL file that was still in the air as covered.
#[test]
fn a_flush_covers_only_a_settled_prefix_of_the_wal() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let put = it.world.trap(A, Before, Step::Put, "wal/").once();
        let first = it.send(RECEIVER, 1);
        put.sprung().await;
        let second = it.send(RECEIVER, 2);
        settle().await;
        it.flush(A).await;
        drop(put);
        assert_eq!(
            [first.await.unwrap(), second.await.unwrap()],
            [Some(Outcome::Saved), Some(Outcome::Saved)]
        );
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

/// CockroachDB 24670: an old node joined just as the version rose.
#[test]
fn an_old_node_cannot_join_behind_a_raise() {
    play(async |sim| {
        let it = Stage::new(sim, BASE_LEVEL).await;
        for node in it.nodes() {
            it.drain(node).await;
            it.restart(node).await;
        }
        let join = it.world.trap(4, Before, Step::Call(Service::Log), "");
        it.start_at(4, BASE_LEVEL);
        join.sprung().await;
        it.commit(ADMIN, RAISE).await.unwrap();
        drop(join);
        let refusal = it.instance(4).node.fatal().await.to_string();
        assert!(
            [BASE_LEVEL, SUPPORTED_LEVEL].iter().all(|level| refusal.contains(&format!("level {level}")))
        );
        assert_eq!(it.catalog().members().len(), 4);
    });
}

/// Kafka 23196: dead members blocked the version that would have removed them.
#[test]
fn a_silent_old_node_blocks_the_raise_only_until_it_is_evicted() {
    play(async |sim| {
        let it = Stage::new(sim, BASE_LEVEL).await;
        for node in [B, RECEIVER, ADMIN] {
            it.drain(node).await;
            it.restart(node).await;
        }
        it.instance(A).process.pause();
        assert!(matches!(
            it.commit(ADMIN, RAISE).await,
            Err(CommitError::Refused(Refusal::RaiseBlocked { .. }))
        ));
        it.until(|| it.catalog().members().len() == 3).await;
        it.commit(ADMIN, RAISE).await.unwrap();
        it.instance(A).process.resume();
        it.instance(A).node.fatal().await;
        it.look().await;
    });
}

/// Kafka 14807 and etcd 20793: a snapshot lacked what the log had, and an old member's spread bad state.
/// Every snapshot of the restarted node is compared with those of the nodes that replayed the log.
#[test]
fn a_new_node_starts_from_an_old_nodes_checkpoint_with_the_same_catalog() {
    play(async |sim| {
        sim.config.lock().log.checkpoint_entries = 2;
        let it = Stage::new(sim, BASE_LEVEL).await;
        it.commit(ADMIN, Change::Hold).await.unwrap();
        add_columns(&it, Table { name: "doomed", ..TABLE }, 2).await;
        assert!(it.remove(ADMIN, Table { name: "doomed", ..TABLE }, Target::Table).await);
        it.drain(B).await;
        add_columns(&it, TABLE, 4).await;
        sleep(Duration::from_secs(30)).await;
        let _no_full_replay = it.world.trap(B, Before, Step::Get, "catalog/log/00000000000000000003");
        it.restart(B).await;
        assert_eq!(it.read(B, TABLE).await.unwrap().fields.len(), 5);
    });
}

/// Delta 4784: clean-up removed what a reader still needed.
#[test]
fn a_node_whose_checkpoint_is_deleted_under_it_moves_to_the_next() {
    play(async |sim| {
        sim.config.lock().log.checkpoint_entries = 2;
        let it = Stage::manual(sim).await;
        add_columns(&it, TABLE, 4).await;
        sleep(Duration::from_secs(30)).await;
        it.restart(B).await;
        let (packs, load) = (it.world.store.keys(PACKS).await, it.world.trap(B, Before, Step::Get, PACKS));
        let _slow_reader = it.ask(B);
        load.sprung().await;
        while it.world.store.keys(PACKS).await.iter().any(|key| packs.contains(key)) {
            add_columns(&it, TABLE, 2).await;
            sleep(Duration::from_secs(5)).await;
        }
        drop(load);
        it.read(B, TABLE).await.unwrap();
    });
}
