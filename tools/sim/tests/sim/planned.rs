//! Planned changes on nodes that are short of cores. Throughout, every shard must have an owner that has caught up.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use windlass_base::Level;
use windlass_catalog::Change;
use windlass_sim::history::{Place, Table};
use windlass_sim::world::{Moment, NodeId, Step};
use windlass_sim::{NEW_LEVEL, OLD_LEVEL, Sim};

use crate::{SAVED, play};

const NODES: usize = 3;
const DATABASES: [&str; NODES] = ["a", "b", "c"];
/// Each shard gets a batch this often, at most.
const BEAT: Duration = Duration::from_millis(500);
/// The rows of so long are unflushed when a change begins.
const UNFLUSHED: Duration = Duration::from_secs(40);
/// The flush of so few rows is two compute jobs.
const FLUSH: Duration = Duration::from_secs(12);
/// A follower fetches once a second.
const A_MOMENT: Duration = Duration::from_millis(1500);

/// Plays `script` while one shard on each node takes writes, none of which may fail.
fn under_load(level: Level, script: impl AsyncFn(&Sim)) {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_secs(3600);
        sim.start_cluster(NODES, level).await;
        for name in DATABASES {
            sim.commit(0, Change::EnsureDatabase { name: name.into() }).await.unwrap();
        }
        let write = async |database, time| {
            let line = sim.line(Table { database, name: "t" }, Place { series: 0, time }, &["kw"]);
            assert_eq!(sim.write(sim.ready_nodes()[0], vec![line], true).await, SAVED);
        };
        let load = async {
            for time in 0.. {
                tokio::join!(join_all(DATABASES.map(|it| write(it, time))), sleep(BEAT));
            }
        };
        let change = async {
            sleep(UNFLUSHED).await;
            assert_eq!([0, 1, 2].map(|node| owned(&sim, node)), [1; NODES]);
            script(&sim).await;
        };
        tokio::select! { biased; () = load => {}, () = change => {} }
        sim.world.weather().compute = Duration::ZERO;
        for database in DATABASES {
            sim.read(sim.ready_nodes()[0], Table { database, name: "t" }).await.unwrap();
        }
    });
}

fn owned(sim: &Sim, node: NodeId) -> usize {
    let catalog = sim.catalog();
    catalog.member_named(&Sim::name(node)).map_or(0, |it| catalog.shards_of(it.incarnation).count())
}

/// How far behind their streams the owners that `step` makes were when they began, all together.
async fn lag_of(sim: &Sim, step: impl Future<Output = ()>) -> Duration {
    let before = sim.count("replayed_batches");
    step.await;
    sleep(A_MOMENT).await;
    BEAT * (sim.count("replayed_batches") - before) as u32
}

/// The greatest lag of any step.
async fn roll(sim: &Sim, level: Level) -> Duration {
    let mut lags = Vec::new();
    for node in 0..NODES {
        let restart = async {
            sim.start_at(node, level);
            sim.until(|| sim.ready_nodes().contains(&node) && sim.are_shards_home()).await;
        };
        lags.push(lag_of(sim, sim.drain(node)).await);
        sleep(UNFLUSHED / 2).await;
        lags.push(lag_of(sim, restart).await);
    }
    lags.into_iter().max().unwrap()
}

async fn cordon(sim: &Sim, node: NodeId) {
    sim.commit(0, Change::cordon(&Sim::name(node), true)).await.unwrap();
}

#[test]
fn the_next_owner_of_a_node_that_crashed_is_behind_by_all_that_was_unflushed() {
    under_load(NEW_LEVEL, async |sim| {
        let crash = async {
            sim.kill(2);
            sleep(Duration::from_secs(5)).await;
        };
        assert!(lag_of(sim, crash).await >= UNFLUSHED - A_MOMENT);
    });
}

#[test]
fn a_roll_gives_each_shard_to_an_owner_that_has_caught_up() {
    under_load(NEW_LEVEL, async |sim| {
        sim.world.weather().compute = FLUSH / 2;
        let lag = roll(sim, NEW_LEVEL).await;
        assert!(lag <= A_MOMENT, "{lag:?}");
    });
}

#[test]
fn a_roll_at_an_old_level_leaves_no_more_to_replay_than_came_during_the_flush() {
    under_load(OLD_LEVEL, async |sim| {
        sim.world.weather().compute = FLUSH / 2;
        let lag = roll(sim, OLD_LEVEL).await;
        assert!((FLUSH - A_MOMENT..=FLUSH + A_MOMENT).contains(&lag), "{lag:?}");
    });
}

#[test]
fn a_shard_whose_flush_never_ends_moves_once_it_is_followed() {
    under_load(NEW_LEVEL, async |sim| {
        let _segments = sim.world.trap(2, Moment::Before, Step::Put, "shard/");
        let emptying = async {
            cordon(sim, 2).await;
            sim.until(|| owned(sim, 2) == 0).await;
        };
        let lag = lag_of(sim, emptying).await;
        assert!(lag <= A_MOMENT, "{lag:?}");
    });
}

#[test]
fn no_timeout_moves_a_shard_that_is_neither_flushed_nor_followed() {
    for level in [OLD_LEVEL, NEW_LEVEL] {
        under_load(level, async |sim| {
            let segments = sim.world.trap(2, Moment::Before, Step::Put, "shard/");
            let manifests = [0, 1].map(|node| sim.world.trap(node, Moment::Before, Step::Get, "manifest"));
            cordon(sim, 2).await;
            sleep(Duration::from_secs(200)).await;
            assert_eq!(owned(sim, 2), 1);
            drop((segments, manifests));
            let lag = lag_of(sim, sim.until(|| owned(sim, 2) == 0)).await;
            assert!(lag <= A_MOMENT, "{lag:?}");
        });
    }
}

#[test]
fn a_next_owner_that_never_catches_up_is_passed_over() {
    for stuck in [0, 1] {
        under_load(NEW_LEVEL, async |sim| {
            let _segments = sim.world.trap(2, Moment::Before, Step::Put, "shard/");
            let _manifests = sim.world.trap(stuck, Moment::Before, Step::Get, "manifest");
            cordon(sim, 2).await;
            let lag = lag_of(sim, sim.until(|| owned(sim, 2) == 0)).await;
            assert!(lag <= A_MOMENT && owned(sim, stuck) == 1, "{lag:?}");
        });
    }
}
