use windlass_base::{DatabaseId, Env, TableId};
use windlass_catalog::{Change, Part};
use windlass_ingest::Outcome;
use windlass_node::NodeConfig;

use crate::fleet::{Fleet, seconds};

#[tokio::test(start_paused = true)]
async fn a_rolling_restart_leaves_placement_as_it_found_it() {
    let mut fleet = Fleet::of(4, 13).await;
    let before = fleet.owners();
    for node in 0..4 {
        fleet.stop(node).await;
        assert!(!fleet.owners().contains(&node));
        seconds(7.0).await;
        fleet.start(node, |_| {}).joined().await.unwrap();
        seconds(0.5).await;
        assert_eq!(fleet.owners(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn shards_come_home_without_waiting_for_another_owners_flush_or_for_a_move_that_is_outdated() {
    let mut fleet = Fleet::of(4, 24).await;
    let before = fleet.owners();
    fleet.stop(1).await;
    seconds(7.0).await;
    for database in 0..24 {
        assert_eq!(fleet.write(0, database, "t v=2 2".into()).await, Outcome::Saved);
    }
    let away = |fleet: &Fleet| {
        Vec::from_iter(fleet.owners().into_iter().zip(&before).filter(|it| it.0 != *it.1).map(|it| it.0))
    };
    fleet.slow_store(3, 300);
    let log = fleet.start(1, |_| {}).joined().await.unwrap().log.clone();
    seconds(0.2).await;
    assert_eq!((away(&fleet), windlass_cluster::shards_due_home(&fleet.catalog())), (vec![3, 3], 2));

    let catalog = fleet.catalog();
    let [slow, other] = ["3", "2"].map(|name| catalog.member_named(name).unwrap().incarnation);
    let shard = catalog.shards_of(slow).find(|it| it.home == "1").unwrap();
    log.commit(Change::Assign { shard: shard.id, expected: shard.epoch, owner: other, home: None })
        .await
        .unwrap();
    while away(&fleet).len() == 2 {
        seconds(0.01).await;
    }
    assert_eq!(away(&fleet), [2], "the move that was still valid came first");
    seconds(1.0).await;
    assert_eq!(fleet.owners(), before);
}

#[tokio::test(start_paused = true)]
async fn a_new_node_gets_its_share() {
    let mut fleet = Fleet::of(2, 30).await;
    fleet.start(2, |_| {}).joined().await.unwrap();
    seconds(1.0).await;
    let share = fleet.owners().into_iter().filter(|owner| *owner == 2).count();
    assert!((7..=10).contains(&share), "{share}");
}

#[tokio::test(start_paused = true)]
async fn one_hot_table_spreads_over_every_node_and_then_stays_put() {
    let mut fleet = Fleet::default();
    for node in 0..3 {
        fleet.start(node, |config| config.cluster.split_above = Some(1_000)).joined().await.unwrap();
    }
    let mut settled = Vec::new();
    for second in 0..180 {
        let lines = (0..10_000).map(|device| format!("t,id={device} v=1 {second}\n")).collect();
        assert_eq!(fleet.write(second % 3, 0, lines).await, Outcome::Saved);
        seconds(1.0).await;
        if second == 120 {
            settled = fleet.owners();
        }
    }
    assert!((0..3).all(|node| settled.contains(&node)), "{settled:?}");
    assert_eq!(fleet.owners(), settled);
}

#[tokio::test(start_paused = true)]
async fn a_hot_shard_splits_while_its_home_is_away() {
    let mut fleet = Fleet::default();
    for node in 0..4 {
        fleet.start(node, |config| config.cluster.split_above = Some(1_000)).joined().await.unwrap();
    }
    assert_eq!(fleet.write(0, 0, "t v=1 1".into()).await, Outcome::Saved);
    let home = fleet.owners()[0];
    fleet.stop(home).await;
    for second in 0..15 {
        let lines = (0..10_000).map(|device| format!("t,id={device} v=1 {second}\n")).collect();
        assert_eq!(fleet.write((home + 1) % 4, 0, lines).await, Outcome::Saved);
        seconds(1.0).await;
    }
    assert!(fleet.owners().len() > 1);
}

#[tokio::test(start_paused = true)]
async fn uneven_traffic_is_spread_over_the_homes_within_25_seconds() {
    spread_uneven_traffic(1, 3).await;
}

#[tokio::test(start_paused = true)]
async fn uneven_traffic_is_spread_over_thirty_homes_within_25_seconds() {
    spread_uneven_traffic(30, 30).await;
}

/// Each second, database `n` of 60 gets 1,500/n lines.
async fn spread_uneven_traffic(least_streams: usize, least_homes: usize) {
    const NODES: u64 = 30;
    let mut fleet = Fleet::default();
    for node in 0..NODES {
        let adjust = |config: &mut NodeConfig| {
            config.cluster.split_above = Some(200);
            config.cluster.least_streams = least_streams;
        };
        fleet.start(node, adjust).joined().await.unwrap();
    }
    // Wide rows give the meters enough samples to find a median.
    let fields: String = (0..50).map(|n| format!("f{n}=1,")).collect();
    let padding = "x".repeat(2000);
    let mut saved = Vec::new();
    for second in 0..25 {
        let lines =
            |count| (0..count).map(|id| format!("t,id={id} {fields}v=\"{padding}\" {second}\n")).collect();
        let writes = (1..=60).map(|n| fleet.write((second + n) % NODES, n, lines(1500 / n)));
        let (outcomes, ()) = tokio::join!(futures::future::join_all(writes), seconds(1.0));
        assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Saved));
        if second >= 23 {
            saved.push(fleet.points_saved().await);
        }
    }
    let late: Vec<u64> = saved[1].iter().zip(&saved[0]).map(|(after, before)| after - before).collect();
    let (most, all) = (late.iter().max().unwrap(), late.iter().sum::<u64>());
    let homes = fleet.catalog().homes().unwrap().members.len().max(least_homes) as u64;
    assert!(most * homes * 10 < all * 13, "a node has over 1.3 times its share: {late:?}");
}

/// Each tenth of a second, `lines` lines of 50 points.
async fn steady(fleet: &Fleet, table: &str, lines: usize, tenths: std::ops::Range<u64>) {
    let fields: Vec<_> = (0..50).map(|n| format!("f{n}=1.5")).collect();
    for tenth in tenths {
        let lines = (0..lines).map(|id| format!("{table},id={id} {} {tenth}\n", fields.join(","))).collect();
        let (outcome, ()) = tokio::join!(fleet.write(0, 0, lines), seconds(0.1));
        assert_eq!(outcome, Outcome::Saved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_on_one_table_spreads_in_one_split_and_merges_again_when_it_has_cooled() {
    let mut fleet = Fleet::default();
    for node in 0..8 {
        fleet.start(node, |config| config.cluster.split_above = Some(40_000)).joined().await.unwrap();
    }
    steady(&fleet, "t", 70, 0..210).await;
    assert_eq!(fleet.owners().len(), 1);
    for cycle in 1..=3 {
        steady(&fleet, "t", 700, cycle * 1000..cycle * 1000 + 15).await;
        let before = fleet.points_saved().await;
        steady(&fleet, "t", 700, cycle * 1000 + 15..cycle * 1000 + 25).await;
        let shares: Vec<_> =
            fleet.points_saved().await.iter().zip(before).map(|(after, before)| after - before).collect();
        assert!(shares.iter().max().unwrap() * 4 < shares.iter().sum(), "{shares:?}");
        seconds(180.0).await;
        assert_eq!(fleet.owners().len(), 1);
        fleet.processes[&(fleet.owners()[0])].node.session().unwrap().shards.compact_all().await.unwrap();
        seconds(10.0).await;
    }
    let catalog = fleet.processes[&0].node.session().unwrap().log.current();
    assert!(catalog.shards().all(|shard| shard.ancestors.len() < 24), "ancestors are forgotten");
}

/// Stops node 1 of 4, and returns how many shards it had at each step and the bytes that the others replayed.
async fn drain(version: &str) -> (Vec<usize>, u64) {
    let mut fleet = Fleet::default();
    for node in 0..4 {
        let version = if node == 1 { version } else { "test" };
        fleet.start(node, |config| config.version = version.into()).joined().await.unwrap();
    }
    for database in 0..120 {
        assert_eq!(fleet.write(0, database, "t v=1 1".into()).await, Outcome::Saved);
    }
    seconds(1.0).await;
    let node = fleet.processes[&1].node.clone();
    let mut draining = Env::seeded(0).spawn(async move { node.hand_over().await });
    let mut owned = Vec::new();
    while draining.try_recv().is_err() {
        owned.push(fleet.owners().into_iter().filter(|owner| *owner == 1).count());
        seconds(0.001).await;
    }
    owned.dedup();
    seconds(1.0).await;
    assert!(!fleet.owners().contains(&1));
    (owned, (0..4).map(|node| fleet.counter(node, "wal_replayed_bytes")).sum())
}

#[tokio::test(start_paused = true)]
async fn a_drain_moves_flushed_shards_to_one_member_at_a_time() {
    for version in ["test", "another"] {
        let (owned, replayed) = drain(version).await;
        assert_eq!((&owned[..3], replayed), (&[30, 20, 10][..], 0), "{version}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_dies_while_it_drains_has_the_rest_of_its_shards_rescued() {
    let mut fleet = Fleet::of(4, 120).await;
    let node = fleet.processes[&1].node.clone();
    Env::seeded(0).spawn(async move { node.hand_over().await });
    while fleet.owners().into_iter().filter(|owner| *owner == 1).count() > 20 {
        seconds(0.001).await;
    }
    fleet.kill(1);
    seconds(3.0).await;
    fleet.assert_settled(&[0, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn restarting_the_steward_under_load_gives_no_shard_a_new_home() {
    let mut fleet = Fleet::of(4, 12).await;
    let before = fleet.owners();
    let fields: Vec<_> = (0..100).map(|field| format!("f{field}=1i")).collect();
    for second in 0..45 {
        let line = |device| format!("t,id={device} {} {second}\n", fields.join(","));
        let write = |database| fleet.write(1, database, (0..50).map(line).collect());
        for database in 0..12 {
            assert_eq!(write(database).await, Outcome::Saved);
        }
        if second == 20 {
            fleet.stop(0).await;
        } else if second == 24 {
            fleet.start(0, |_| {}).joined().await.unwrap();
        }
        seconds(1.0).await;
    }
    assert_eq!(fleet.owners(), before);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_joins_with_the_schemas_that_it_was_using() {
    let mut fleet = Fleet::of(2, 20).await;
    let mut familiar = fleet.processes[&0].node.session().unwrap().log.loaded_parts();
    familiar.push(Part::table(DatabaseId(999), TableId(999)));
    fleet.stop(0).await;
    fleet.start(0, |config| config.familiar = familiar).joined().await.unwrap();
    let loads = fleet.counter(0, "catalog_schema_loads");
    for database in 0..20 {
        assert_eq!(fleet.write(0, database, "t v=2 2".into()).await, Outcome::Saved);
    }
    assert_eq!(fleet.counter(0, "catalog_schema_loads"), loads);
}
