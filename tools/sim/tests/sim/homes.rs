//! Streams that follow their shards' owners.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::{Catalog, Change, Shard};
use windlass_sim::history::{Place, Table};
use windlass_sim::{FIRST_HOMED_SEED, NEW_LEVEL, OLD_LEVEL, Sim, run_seed};

use crate::{SAVED, play};

const NODES: usize = 9;
const DATABASES: [&str; NODES] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

/// The names of the owners, once each writes the one stream that carries its shards.
async fn settled_homes(sim: &Sim, time: i64) -> BTreeSet<String> {
    sleep(Duration::from_secs(15)).await;
    let nodes = sim.ready_nodes();
    for table in DATABASES.map(|database| Table { database, name: "t" }) {
        let line = sim.line(table, Place { series: 0, time }, &["kw"]);
        assert_eq!(sim.write(nodes[0], vec![line], true).await, SAVED);
        sim.read(nodes[1], table).await.unwrap();
    }
    let catalog = sim.catalog();
    let writer = |shard: &Shard| catalog.stream(catalog.route(shard).unwrap().stream).unwrap().writer();
    assert!(catalog.shards().all(|shard| shard.owner == Some(writer(shard))));
    let owners = owners(&catalog);
    assert_eq!(catalog.carrying_streams().count(), owners.len());
    owners
}

fn owners(catalog: &Catalog) -> BTreeSet<String> {
    catalog.shards().map(|shard| catalog.member(shard.owner.unwrap()).unwrap().name.clone()).collect()
}

#[test]
fn a_roll_leaves_shards_on_homes_and_a_spare_stands_in_for_one_that_is_away() {
    play(async |sim| {
        sim.start_cluster(NODES, OLD_LEVEL).await;
        for name in DATABASES {
            sim.commit(0, Change::EnsureDatabase { name: name.into() }).await.unwrap();
        }
        for node in 0..NODES {
            sim.drain(node).await;
            sim.start_at(node, NEW_LEVEL);
            sim.until(|| sim.ready_nodes().contains(&node)).await;
        }
        sim.commit(0, Change::Raise { level: NEW_LEVEL, despite_hold: true }).await.unwrap();
        let homes = settled_homes(&sim, 0).await;
        assert_eq!(homes.len(), 3);

        let away = (0..NODES).find(|&node| homes.contains(&Sim::name(node))).unwrap();
        sim.kill(away);
        let meanwhile = settled_homes(&sim, 1).await;
        assert_eq!((meanwhile.len(), (&meanwhile & &homes).len()), (3, 2));
        sim.start(away);
        assert_eq!(settled_homes(&sim, 2).await, homes);

        let generations = || sim.catalog().carrying_streams().map(|it| *it.current()).collect::<Vec<_>>();
        let before = generations();
        sleep(Duration::from_secs(150)).await;
        assert_eq!(generations(), before, "nothing moves in a calm cluster");
        assert!(sim.catalog().streams().len() <= 4, "the streams that were left are closed");
    });
}

#[test]
fn random_runs_with_homes_keep_every_promise() {
    for seed in FIRST_HOMED_SEED..FIRST_HOMED_SEED + 32 {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}
