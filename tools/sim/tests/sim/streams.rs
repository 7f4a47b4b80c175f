//! One race for each rule of the streams' seals and floors, and of the owners that follow them. Each test fails without its rule.

use std::time::Duration;

use tokio::time::sleep;
use windlass_base::ShardId;
use windlass_peer::Service;
use windlass_sim::history::{Place, Table, Target};
use windlass_sim::world::Moment::Before;
use windlass_sim::world::Step;

use crate::{A, ADMIN, B, RECEIVER, SAVED, STREAM, Stage, TABLE, WRITER, play, settle};

/// The writer's put lands after its generation has ended, at once or once all around the seal has been trimmed.
#[test]
fn a_seal_stops_a_writer_that_has_not_heard() {
    for trimmed in [false, true] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let put = it.hold_next_slot(Before).await;
            let write = it.send(WRITER, 1);
            put.sprung().await;
            let deaf = it.deafen(WRITER);
            it.depose().await;
            if trimmed {
                it.save(RECEIVER, 2).await;
                it.trim(A).await;
                settle().await;
            }
            drop(put);
            settle().await;
            drop(deaf);
            it.world.wires.mend(it.links(WRITER));
            assert!(write.await.unwrap().is_some());
            it.look().await;
        });
    }
}

/// A later slot has landed beyond one that has not. Neither has settled, so the generation ends before both.
#[test]
fn a_seal_goes_in_the_first_hole() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let put = it.hold_next_slot(Before).await;
        let first = it.send(RECEIVER, 1);
        put.sprung().await;
        let second = it.send(B, 2);
        settle().await;
        assert_eq!(it.slots().await.len(), 2);
        it.depose().await;
        assert_eq!([first.await.unwrap(), second.await.unwrap()], [SAVED; 2]);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(3));
    });
}

/// The store loses a slot that later ones call settled. Queries fail until it is back, and nothing after it is cut off.
#[test]
fn a_lost_or_garbled_slot_is_damage_and_no_end() {
    for garble in [false, true] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            for time in 1..5 {
                it.save(RECEIVER, time).await;
            }
            let spoiled = it.spoil(&it.slots().await[1].key(), garble).await.unwrap();
            let generation = it.stream().current().number;
            it.restart_all().await;
            it.until(|| it.stream().current().number > generation).await;
            sleep(Duration::from_secs(10)).await;
            it.ask(ADMIN).await.unwrap();
            it.mend(spoiled).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(it.ask(ADMIN).await.unwrap(), Some(5));
        });
    }
}

/// The writer cannot commit a floor. If it deleted all the same, the next sealer would end the stream too early.
/// Its two slots with rows stay, and the blank one after them.
#[test]
fn slots_are_deleted_only_below_the_committed_floor() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.save(RECEIVER, 1).await;
        it.look().await;
        let _commits = [(Step::Call(Service::Log), ""), (Step::Put, "catalog/log/")]
            .map(|(step, target)| it.world.trap(WRITER, Before, step, target).failing());
        // A peer that took the stream would raise the floor, and so hide an early deletion.
        let _seals = [A, B, RECEIVER, ADMIN].map(|node| it.world.trap(node, Before, Step::List, "wal/s"));
        it.flush(A).await;
        let stored = it.slots().await;
        for _ in 0..150 {
            settle().await;
            assert!(it.slots().await.starts_with(&stored) || it.stream().floor > 0);
        }
        assert_eq!(it.slots().await.len(), if it.stream().floor == 0 { 3 } else { 0 });
    });
}

/// A sealer stalls before its listing. The writer lives on and trims, and the hole that the sealer finds is no end.
/// It was asked to seal as a stuck writer of 0.8.1 asks, since a writer that is sidelined would end its own generation.
#[test]
fn no_generation_ends_below_the_floor() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let (listing, stream) = (it.world.trap(B, Before, Step::List, "wal/s"), it.stream());
        let sealing = it.ask_to_relieve(B);
        listing.sprung().await;
        it.save(WRITER, 1).await;
        it.save(WRITER, 2).await;
        it.trim(A).await;
        drop(listing);
        sealing.await.unwrap();
        assert_eq!(it.stream().current(), stream.current());
        it.save(RECEIVER, 3).await;
        it.look().await;
    });
}

#[test]
fn the_floor_waits_for_flushes() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.look().await;
        sleep(Duration::from_secs(1)).await;
        it.restart_all().await;
        it.look().await;
    });
}

/// A asks for rows that B, its successor, has since flushed and let go. A must not pass over them and answer.
#[test]
fn only_a_tenure_that_lasts_passes_over_a_floor() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        // Or the trim would wait for this, and A would meanwhile turn to the asker for a way to the writer.
        it.until(|| it.catalog().manifested().contains(ShardId(1))).await;
        let fetch = it.world.trap(A, Before, STREAM, "");
        it.save(RECEIVER, 1).await;
        // An asker that hears of the move does not wait for A's answer.
        let query = it.ask(RECEIVER);
        settle().await;
        let [deaf_owner, deaf] = [A, RECEIVER].map(|node| it.deafen(node));
        it.move_to(B).await;
        it.trim(B).await;
        drop((fetch, deaf_owner));
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(2));
    });
}

/// The same while a shard that cannot be flushed holds the floor. The writer then says nothing of the rows that are gone.
#[test]
fn only_a_tenure_that_lasts_passes_over_freed_slots() {
    play(async |sim| {
        sim.config.lock().shards.streams.kept_bytes = 1;
        let it = Stage::streaming(sim).await;
        it.look().await;
        let _stuck = it.world.trap(None, Before, Step::Put, "shard/2/");
        let line = it.line(Table { database: "stuck", name: "t" }, Place { series: 0, time: 0 }, &["kw"]);
        assert_eq!(it.write(RECEIVER, vec![line], true).await, SAVED);
        let fetch = it.world.trap(A, Before, STREAM, "");
        for time in 1..6 {
            it.save(RECEIVER, time).await;
        }
        let query = it.ask(RECEIVER);
        settle().await;
        let deaf = [A, RECEIVER].map(|node| it.deafen(node));
        it.move_to(B).await;
        it.flush(B).await;
        it.until(|| it.stream().trimmed_to() == 7).await;
        assert_eq!(it.stream().floor, 1);
        // The writer has them in memory until it hears of its own commit.
        settle().await;
        drop(fetch);
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(6));
    });
}

/// The writer has not heard of a deletion that was acknowledged before the write was sent.
#[test]
fn a_deletion_takes_no_later_write() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let deaf = it.deafen(WRITER);
        let delete_and_write = async {
            assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
            it.save(RECEIVER, 1).await;
        };
        let hear = async {
            sleep(Duration::from_millis(400)).await;
            drop(deaf);
        };
        tokio::join!(delete_and_write, hear);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(1));
    });
}

/// The owner has not heard of a column, and a query that was planned without it gets a row that has it.
#[test]
fn an_owner_catches_up_with_a_slots_stamp() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let scan = it.world.trap(RECEIVER, Before, Step::Call(Service::Scan), "").once();
        let query = it.ask(RECEIVER);
        scan.sprung().await;
        let deaf = it.deafen(A);
        let line = it.line(TABLE, Place { series: 0, time: 1 }, &["kw", "new"]);
        assert_eq!(it.write(ADMIN, vec![line], true).await, SAVED);
        let stamp = it.catalog().sequence();
        drop(scan);
        settle().await;
        assert!(
            !query.is_finished() || it.instance(A).node.session().unwrap().log.current().sequence() >= stamp
        );
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(2));
    });
}

#[test]
fn a_scan_by_the_writer_needs_no_fetch() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.look().await;
        let _fetches = it.world.trap(A, Before, STREAM, "");
        for time in 1..4 {
            it.save(RECEIVER, time).await;
            assert_eq!(it.ask(WRITER).await.unwrap(), Some(1 + time as usize));
        }
    });
}

/// The scan that carries a row is overtaken by the next, which takes it that the owner has that row.
#[test]
fn a_push_that_leaves_a_gap_is_passed_over() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.look().await;
        it.save(RECEIVER, 1).await;
        let scan = it.world.trap(WRITER, Before, Step::Call(Service::Scan), "").once();
        let overtaken = it.ask(WRITER);
        scan.sprung().await;
        it.save(RECEIVER, 2).await;
        assert_eq!(it.ask(WRITER).await.unwrap(), Some(3));
        drop(scan);
        assert_eq!(overtaken.await.unwrap(), Some(3));
    });
}

/// A slot that was cut before a deletion is still in the air. It must not land once the deletion is forgotten.
#[test]
fn a_deletion_is_not_retired_past_a_slot_in_flight() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_millis(200);
        let it = Stage::streaming(sim).await;
        let put = it.world.trap(WRITER, Before, Step::Put, "wal/s");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
        write.await.unwrap();
        drop(put);
        it.until(|| it.count("delete_retirements") > 0).await;
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(0));
    });
}

/// The same, while no seal can take that slot's place either.
#[test]
fn a_deletion_waits_for_a_slot_that_nobody_can_seal() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_millis(200);
        let it = Stage::streaming(sim).await;
        let put = it.world.trap(WRITER, Before, Step::Put, "wal/s");
        let seals = [A, B, RECEIVER, ADMIN].map(|node| it.world.trap(node, Before, Step::Put, "wal/s"));
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(it.count("delete_retirements"), 0);
        drop(put);
        settle().await;
        drop(seals);
        write.await.unwrap();
        it.until(|| it.count("delete_retirements") > 0).await;
        it.look().await;
    });
}
