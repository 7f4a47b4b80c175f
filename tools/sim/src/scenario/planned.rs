//! The scenario of planned changes on nodes whose compute takes time. Every move must be to an owner that has caught up.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use windlass_catalog::Change;
use windlass_ingest::Outcome;

use super::Shape;
use crate::history::{Place, Table};
use crate::{NEW_LEVEL, Sim};

const DATABASES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
/// Each database gets one batch in this time, at most.
const BEAT: Duration = Duration::from_millis(500);
/// A new owner may replay so many. A follower fetches once a second, and the claim takes some requests.
const FEW_BATCHES: u64 = 3;
const STEPS: usize = 4;

/// Restarts and cordons nodes under steady writes, none of which may fail.
pub(super) async fn changes(sim: &Sim, shape: Shape) {
    let world = &sim.world;
    {
        // The smallest thresholds would have flushes follow each other, and leave nothing to replay.
        let (config, usual) = (&mut *sim.config.lock(), windlass_shard::Config::default());
        (config.shards.flush_interval, config.shards.flush_bytes) = (usual.flush_interval, usual.flush_bytes);
        (config.shards.streams.kept_bytes, config.cluster.split_above) = (usual.streams.kept_bytes, None);
    }
    shape.start(sim, world.range(2..=5), NEW_LEVEL).await;
    for name in DATABASES {
        sim.commit(0, Change::EnsureDatabase { name: name.into() }).await.expect("there is no fault");
    }
    let write = async |database, time| {
        let line = sim.line(Table { database, name: "t" }, Place { series: 0, time }, &["kw"]);
        let outcome = sim.write(world.pick(&sim.ready_nodes()), vec![line], true).await;
        if outcome != Some(Outcome::Saved) {
            world.violate(format_args!("P7: a write failed amid a planned change: {outcome:?}"));
        }
    };
    let load = async {
        for time in 0.. {
            tokio::join!(join_all(DATABASES.map(|it| write(it, time))), sleep(BEAT));
        }
    };
    let steps = async {
        sleep(BEAT * 10).await;
        world.weather().compute = world.millis(500..=3_000);
        let moves = Cell::new(0);
        tokio::select! {
            biased;
            () = count_moves(sim, &moves) => {}
            () = take_steps(sim, &moves) => {}
        }
    };
    tokio::select! { biased; () = load => {}, () = steps => {} }
    world.weather().compute = Duration::ZERO;
    for database in DATABASES {
        if let Err(error) = sim.read(world.pick(&sim.nodes()), Table { database, name: "t" }).await {
            world.violate(format_args!("P7: a query failed after a planned change: {error}"));
        }
    }
}

async fn count_moves(sim: &Sim, moves: &Cell<u64>) {
    let epochs = || BTreeMap::from_iter(sim.catalog().shards().map(|it| (it.id, it.epoch)));
    loop {
        let before = epochs();
        sim.until(|| epochs() != before).await;
        moves.update(|count| {
            count + epochs().iter().filter(|it| before.get(it.0) != Some(it.1)).count() as u64
        });
    }
}

async fn take_steps(sim: &Sim, moves: &Cell<u64>) {
    let (world, mut replayed) = (&sim.world, sim.count("replayed_batches"));
    let mut check = async |step: &str| {
        sleep(BEAT * 2).await;
        let (batches, moves) = (sim.count("replayed_batches") - replayed, moves.take());
        replayed += batches;
        if batches > moves * FEW_BATCHES {
            world.violate(format_args!("planned: {moves} moves of {step} left {batches} batches to replay"));
        }
    };
    let member = |node| sim.catalog().member_named(&Sim::name(node)).map(|it| it.incarnation);
    let has_shards = |node| member(node).is_some_and(|it| sim.catalog().shards_of(it).next().is_some());
    let cordon = async |node, is_on| {
        let order = Change::cordon(&Sim::name(node), is_on);
        sim.commit(sim.ready_nodes()[0], order).await.expect("there is no fault");
    };
    for _ in 0..STEPS {
        sleep(world.millis(0..=40_000)).await;
        let node = world.pick(&Vec::from_iter(sim.nodes().into_iter().filter(|&it| has_shards(it))));
        let [cordons, stops] = world.pick(&[[true, true], [true, false], [false, true]]);
        if cordons {
            cordon(node, true).await;
            sim.until(|| !has_shards(node)).await;
        }
        if stops {
            sim.drain(node).await;
        }
        check("a drain").await;
        sleep(world.millis(0..=20_000)).await;
        if cordons {
            cordon(node, false).await;
        }
        if stops {
            sim.start(node);
        }
        sim.until(|| sim.ready_nodes().contains(&node)).await;
        sim.until(|| sim.are_shards_home()).await;
        check("a homecoming").await;
    }
}
