//! Takeovers, splits, and writes that a move overtakes.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::TableId;
use windlass_catalog::{Change, Position};
use windlass_sim::history::Place;
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{NodeId, Step};
use windlass_sim::{NEW_LEVEL, Sim};

use crate::{A, ADMIN, B, RECEIVER, SAVED, STREAM, Stage, TABLE, WRITER, play, settle};

/// While a batch is on its way, or its slot is, the shard goes to B and perhaps comes back. The receiver hears of neither.
#[test]
fn a_write_that_moves_overtake_is_saved() {
    for (has_arrived, owners) in [(false, &[B][..]), (false, &[B, A]), (true, &[B]), (true, &[B, A])] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let held = match has_arrived {
                true => it.hold_next_slot(Before).await,
                false => it.world.trap(RECEIVER, Before, STREAM, ""),
            };
            let write = it.send(RECEIVER, 1);
            held.sprung().await;
            let deaf = it.deafen(RECEIVER);
            for &owner in owners {
                it.move_to(owner).await;
                it.look().await;
            }
            drop(held);
            settle().await;
            drop(deaf);
            assert_eq!(write.await.unwrap(), SAVED);
            it.look().await;
        });
    }
}

/// The slot lands and the shard moves. The point is shown and overwritten before the receiver has its verdict.
#[test]
fn a_batch_that_a_move_overtook_is_not_saved_twice() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let verdict = it.world.trap(RECEIVER, After, STREAM, "");
        let write = it.send(RECEIVER, 1);
        verdict.sprung().await;
        it.move_to(B).await;
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
        it.save(ADMIN, 1).await;
        drop(verdict);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

/// The owner drains during a put. An overwrite and a flush then leave no trace of the first value.
#[test]
fn a_planned_move_leaves_no_write_in_doubt() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let put = it.hold_next_slot(After).await;
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        let overwrite = async {
            sleep(Duration::from_millis(500)).await;
            it.save(ADMIN, 1).await;
            for node in it.ready_nodes() {
                it.flush(node).await;
            }
        };
        let release = async {
            sleep(Duration::from_secs(1)).await;
            drop(put);
        };
        tokio::join!(it.drain(A), overwrite, release);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

/// B is told to flush while it has yet to fetch what A had not flushed, and then loses the shard.
#[test]
fn a_flush_covers_only_the_rows_that_were_fetched() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let _fetch = it.world.trap(B, Before, STREAM, "");
        it.move_to(B).await;
        it.save(RECEIVER, 1).await;
        let _ = timeout(Duration::from_secs(1), it.flush(B)).await;
        it.move_to(RECEIVER).await;
        it.look().await;
    });
}

/// B is slow to claim. A successor flushes and the slots are deleted, so that B would find nothing.
#[test]
fn a_new_owner_answers_only_if_its_claim_is_still_the_newest() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let claim = it.world.trap(B, After, Step::Put, "manifest");
        it.move_to(B).await;
        let query = it.ask(RECEIVER);
        settle().await;
        let deaf = [it.deafen(B), it.deafen(RECEIVER)];
        it.move_to(ADMIN).await;
        it.trim(ADMIN).await;
        drop(claim);
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(1));
    });
}

/// A has not heard of the move, takes a later write for a point that B has, and dies. It shows whole or not at all.
#[test]
fn a_write_to_an_owner_whose_tenure_has_ended_keeps_its_place_in_the_order() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let line = || vec![it.line(TABLE, Place { series: 0, time: 1 }, &["kw", "rpm"])];
        assert_eq!(it.write(A, line(), true).await, SAVED);
        let _deaf = it.deafen(A);
        it.move_to(B).await;
        it.save(RECEIVER, 1).await;
        assert_eq!(it.write(A, line(), true).await, SAVED);
        it.kill(A);
        it.move_to(RECEIVER).await;
        it.look().await;
    });
}

/// Has A flush three segments, each with rows on both sides of the cut that [`split`] makes.
async fn flush_thrice(sim: Sim, sweep_delay: Duration) -> Stage {
    sim.config.lock().shards.sweep_delay = sweep_delay;
    let it = Stage::streaming(sim).await;
    for time in 1..4 {
        let lines = (0..16).map(|series| it.line(TABLE, Place { series, time }, &["kw"])).collect();
        assert_eq!(it.write(RECEIVER, lines, true).await, SAVED);
        it.look().await;
        it.flush(A).await;
    }
    it
}

async fn split(it: &Stage, heirs: [NodeId; 2]) {
    let catalog = it.catalog();
    let (shard, at) = (catalog.shards().next().unwrap(), Position::new(TableId(1), 1 << 63));
    let owners = heirs.map(|heir| catalog.member_named(&Sim::name(heir)).unwrap().incarnation);
    it.commit(ADMIN, Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await.unwrap();
    settle().await;
}

async fn compact(it: &Stage, node: NodeId) {
    it.on(node, async |session| session.shards.compact_all().await).await;
}

/// A has not heard of the split. If its compaction could still be committed, it would delete segments that the heirs list.
#[test]
fn a_split_seals_the_parent() {
    play(async |sim| {
        // The past would keep a segment for a day after it was given up too soon.
        sim.config.lock().cluster.undo_window = Duration::ZERO;
        let it = flush_thrice(sim, Duration::ZERO).await;
        let swap = it.world.trap(A, Before, Step::Put, "manifest");
        let compactions =
            [B, RECEIVER, ADMIN, WRITER].map(|node| it.world.trap(node, Before, Step::Put, "-0-"));
        let overtake = async {
            swap.sprung().await;
            let deaf = it.deafen(A);
            split(&it, [B, B]).await;
            drop(swap);
            deaf
        };
        let ((), deaf) = tokio::join!(compact(&it, A), overtake);
        sleep(Duration::from_secs(30)).await;
        // It deletes nothing before it has read the tail for pins.
        drop(deaf);
        sleep(Duration::from_secs(30)).await;
        it.kill(B);
        drop(compactions);
        it.restart(B).await;
        it.look().await;
    });
}

/// One heir rewrites the segments that both have inherited, while the other cannot.
#[test]
fn an_inherited_segment_stays_until_every_heir_lets_go() {
    for (quick, slow) in [(A, B), (B, A)] {
        play(async |sim| {
            // The past would keep a segment for a day after it was given up too soon.
            sim.config.lock().cluster.undo_window = Duration::ZERO;
            let it = flush_thrice(sim, Duration::ZERO).await;
            let compactions = it.world.trap(slow, Before, Step::Put, "-0");
            split(&it, [A, B]).await;
            compact(&it, quick).await;
            sleep(Duration::from_secs(200)).await;
            it.kill(slow);
            drop(compactions);
            it.restart(slow).await;
            it.look().await;
        });
    }
}

/// Both heirs let go of what they inherited, and crash before they delete it. The steward merges them before they have swept.
#[test]
fn an_ancestor_is_not_forgotten_before_its_segments_are_deleted() {
    for undo_window in [0, 300].map(Duration::from_secs) {
        play(async |sim| {
            sim.config.lock().cluster.undo_window = undo_window;
            let it = flush_thrice(sim, Duration::from_secs(200)).await;
            let mut inherited = it.world.store.keys("shard/").await;
            inherited.retain(|key| !key.ends_with("manifest"));
            split(&it, [A, B]).await;
            for heir in [A, B] {
                compact(&it, heir).await;
                it.restart(heir).await;
            }
            it.until(|| it.catalog().shards().count() == 1).await;
            assert!(it.world.store.keys("shard/").await.contains(&inherited[0]));
            it.until_deleted(&inherited).await;
            it.look().await;
        });
    }
}

/// A has not heard of the split, and flushes what the heirs have yet to.
#[test]
fn a_flush_by_a_split_parent_lets_no_slot_go() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let deaf = it.deafen(A);
        split(&it, [B, B]).await;
        it.flush(A).await;
        sleep(Duration::from_secs(3)).await;
        drop(deaf);
        it.restart(B).await;
        it.look().await;
    });
}

/// B sleeps through its whole tenure, and wakes to claim a manifest that its successor already has.
#[test]
fn a_lower_epoch_never_claims_over_a_higher() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let claim = it.world.trap(B, Before, Step::Get, "manifest");
        it.move_to(B).await;
        let _deaf = it.deafen(B);
        it.move_to(RECEIVER).await;
        drop(claim);
        settle().await;
        it.flush(RECEIVER).await;
        it.save(ADMIN, 1).await;
        it.look().await;
    });
}

#[test]
fn a_node_that_wakes_is_not_ready_before_it_has_read_its_eviction() {
    play(async |sim| {
        sim.start_cluster(3, NEW_LEVEL).await;
        let (instance, name) = (sim.instance(2), Sim::name(2));
        let first = sim.catalog().member_named(&name).unwrap().incarnation;
        instance.process.pause();
        sim.until(|| sim.catalog().has_departed(first)).await;
        sleep(Duration::from_secs(2)).await;
        instance.process.resume();
        while !instance.node.is_ready() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_ne!(instance.node.session().unwrap().incarnation, first);
    });
}
