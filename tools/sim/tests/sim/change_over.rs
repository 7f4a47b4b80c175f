//! The change-over of a shard from its owner's WAL to a stream. Each test fails without its rule.

use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::{Change, Refusal, SUPPORTED_LEVEL};
use windlass_log::CommitError;
use windlass_peer::Service;
use windlass_sim::world::Moment::Before;
use windlass_sim::world::Step;
use windlass_sim::{LEVEL_WITHOUT_STREAMS, LONG_PAUSE, Sim};

use crate::{A, ADMIN, B, RECEIVER, SAVED, Stage, play, settle};

/// Longer than the last wave of switches waits.
const WAVES: Duration = Duration::from_millis(600);

impl Stage {
    /// Every node has the new binary, and the level has yet to rise.
    async fn rolled(sim: Sim) -> Self {
        sim.config.lock().cluster.failure_timeout = Duration::from_secs(120);
        let founder = 4;
        sim.start_at(founder, LEVEL_WITHOUT_STREAMS);
        sim.until(|| sim.ready_nodes() == [founder]).await;
        sim.commit(founder, Change::Hold).await.unwrap();
        sim.start(ADMIN);
        sim.until(|| sim.ready_nodes().contains(&ADMIN)).await;
        sim.drain(founder).await;
        Self::of(sim, SUPPORTED_LEVEL, &[A, B, RECEIVER]).await
    }

    async fn raise(&self) {
        self.commit(ADMIN, Change::Raise { level: SUPPORTED_LEVEL, despite_hold: true }).await.unwrap();
    }

    fn is_switched(&self) -> bool {
        let catalog = self.catalog();
        catalog.shards().all(|shard| catalog.route(shard).is_some())
    }
}

/// A receiver that has not heard sends a later write the old way, where it would rank below the stream's.
#[test]
fn a_switched_shard_refuses_batches_for_its_owners_wal() {
    play(async |sim| {
        let it = Stage::rolled(sim).await;
        let deaf = it.deafen(RECEIVER);
        it.raise().await;
        it.until(|| it.is_switched()).await;
        it.save(ADMIN, 1).await;
        it.look().await;
        let write = it.send(RECEIVER, 1);
        settle().await;
        drop(deaf);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

/// A flush after the switch lets go of the owner's WAL, so nothing may still be on its way there.
#[test]
fn a_switch_waits_for_the_owners_verdicts() {
    play(async |sim| {
        let it = Stage::rolled(sim).await;
        let put = it.world.trap(A, Before, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        it.raise().await;
        sleep(WAVES).await;
        assert!(!it.is_switched());
        it.flush(A).await;
        drop(put);
        assert_eq!(write.await.unwrap(), SAVED);
        it.until(|| it.is_switched()).await;
        it.restart(A).await;
        it.look().await;
    });
}

/// A's switch arrives when the shard is B's, which may still be taking batches the old way.
#[test]
fn only_a_shards_present_owner_switches_it() {
    play(async |sim| {
        let it = Stage::rolled(sim).await;
        let held = [A, B].map(|node| it.world.trap(node, Before, Step::Call(Service::Log), ""));
        let shard = it.catalog().shards().next().unwrap().clone();
        it.move_to(B).await;
        it.raise().await;
        let late = it.commit(ADMIN, Change::SwitchToStream { shard: shard.id, expected: shard.epoch }).await;
        assert!(matches!(late, Err(CommitError::Refused(Refusal::Moved(_)))), "{late:?}");
        drop(held);
        it.until(|| it.is_switched()).await;
        it.look().await;
    });
}

/// An owner of the old release sleeps through its eviction, the raise and the switch, with a put in the air.
#[test]
fn an_old_owner_that_sleeps_across_the_raise_does_no_harm() {
    for key in ["wal/", "shard/", "manifest"] {
        play(async |sim| {
            sim.config.lock().shards.flush_interval = Duration::from_secs(2);
            let it = Stage::new(sim, LEVEL_WITHOUT_STREAMS).await;
            for node in [B, RECEIVER, ADMIN] {
                it.drain(node).await;
                it.restart(node).await;
            }
            let put = it.world.trap(A, Before, Step::Put, key);
            let write = it.send(A, 1);
            put.sprung().await;
            it.instance(A).process.pause();
            it.until(|| it.catalog().members().len() == 3).await;
            it.raise().await;
            it.until(|| it.is_switched()).await;
            it.save(RECEIVER, 0).await;
            sleep(LONG_PAUSE).await;
            let (stale_write, stale_query) = (it.send(A, 2), it.ask(A));
            drop(put);
            it.instance(A).process.resume();
            assert_ne!(stale_write.await.unwrap(), SAVED);
            assert_eq!(stale_query.await.unwrap(), None);
            write.await.unwrap();
            it.look().await;
        });
    }
}
