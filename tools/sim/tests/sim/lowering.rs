//! A lowering of the level, and nodes and requests that come late to it.

use std::time::Duration;

use tokio::time::timeout;
use windlass_base::Level;
use windlass_catalog::Change;
use windlass_sim::world::Moment::Before;
use windlass_sim::world::{NodeId, Step};
use windlass_sim::{FIRST_LOWERED_SEED, OLD_LEVEL, Sim, run_seed};

use crate::{A, ADMIN, RECEIVER, SAVED, Stage, play};

const HIGH: Level = windlass_sim::NEW_LEVEL;
/// A part of the key of each kind of object that a home puts.
const PUTS: [&str; 3] = ["wal/", "shard/", "manifest"];

impl Stage {
    async fn flushing_soon(sim: Sim, level: Level) -> Self {
        sim.config.lock().shards.flush_interval = Duration::from_secs(2);
        Self::new(sim, level).await
    }

    /// Whoever puts such an object, once the stream has followed its shard.
    async fn putter_of(&self, key: &str) -> NodeId {
        tokio::time::sleep(Duration::from_secs(5)).await;
        let catalog = self.catalog();
        let shard = catalog.shards().next().unwrap();
        let writer = catalog.stream(catalog.route(shard).unwrap().stream).unwrap().writer();
        let member = catalog.member(if key == "wal/" { writer } else { shard.owner.unwrap() }).unwrap();
        self.nodes().into_iter().find(|&node| Sim::name(node) == member.name).unwrap()
    }

    /// Returns one of the others.
    async fn roll_all_but(&self, sleeper: NodeId, level: Level) -> NodeId {
        let others = Vec::from_iter(self.nodes().into_iter().filter(|&node| node != sleeper));
        for &node in &others {
            self.drain(node).await;
            self.start_at(node, level);
            self.until(|| self.ready_nodes().contains(&node)).await;
        }
        others[0]
    }
}

/// It falls asleep with a put in the air, at either level, and wakes among nodes of the older release.
#[test]
fn a_node_that_sleeps_across_the_lowering_or_the_raise_too_does_no_harm_and_joins_again() {
    for (level, key) in [HIGH, OLD_LEVEL].into_iter().flat_map(|level| PUTS.map(|key| (level, key))) {
        play(async |sim| {
            let it = Stage::flushing_soon(sim, level).await;
            let sleeper = it.putter_of(key).await;
            let (put, write) = it.fall_asleep(sleeper, key).await;
            let other = it.roll_all_but(sleeper, HIGH).await;
            it.commit(other, Change::Raise { level: HIGH, despite_hold: false }).await.unwrap();
            it.save(other, 0).await;
            it.lower(other).await;
            it.roll_all_but(sleeper, OLD_LEVEL).await;
            it.save(other, 1).await;
            let (stale_write, stale_query) = (it.send(sleeper, 2), it.ask(sleeper));
            drop(put);
            it.instance(sleeper).process.resume();
            assert_ne!(stale_write.await.unwrap(), SAVED);
            assert_eq!(stale_query.await.unwrap(), None);
            write.await.unwrap();
            it.until(|| it.catalog().members().len() == 4).await;
            it.start_cluster(4, OLD_LEVEL).await;
            it.look().await;
        });
    }
}

#[test]
fn the_level_does_not_fall_under_a_query_that_was_planned_above_it() {
    play(async |sim| {
        let it = Stage::flushing_soon(sim, HIGH).await;
        let query = it.on(RECEIVER, async |session| session.reader.begin().await.unwrap()).await;
        assert!(timeout(Duration::from_secs(120), it.lower(ADMIN)).await.is_err());
        assert_eq!(
            it.catalog().left_to_undo()[..].iter().map(|it| &it.what).collect::<Vec<_>>(),
            ["requests that began earlier"]
        );
        drop(query);
        it.lower(ADMIN).await;
    });
}

#[test]
fn the_level_does_not_fall_under_a_flush_in_the_newer_form() {
    for key in ["shard/", "manifest"] {
        play(async |sim| {
            sim.config.lock().cluster.failure_timeout = Duration::from_secs(120);
            let it = Stage::flushing_soon(sim, HIGH).await;
            let put = it.world.trap(it.putter_of(key).await, Before, Step::Put, key);
            it.save(RECEIVER, 1).await;
            put.sprung().await;
            assert!(timeout(Duration::from_secs(20), it.lower(ADMIN)).await.is_err());
            drop(put);
            it.lower(ADMIN).await;
            it.start_cluster(4, OLD_LEVEL).await;
            assert_eq!(it.ask(A).await.unwrap(), Some(2));
        });
    }
}

#[test]
fn random_runs_that_lower_the_level_keep_every_promise() {
    for seed in FIRST_LOWERED_SEED..FIRST_LOWERED_SEED + 12 {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}
