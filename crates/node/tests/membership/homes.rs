//! How many members are homes, and which of them log.

use std::collections::BTreeSet;
use std::time::Duration;

use windlass_ingest::Outcome;

use crate::fleet::{Fleet, seconds};

async fn with_homes(nodes: u64, databases: u64) -> Fleet {
    let mut fleet = Fleet::default();
    for node in 0..nodes {
        fleet.start(node, |_| {}).joined().await.unwrap();
    }
    seconds(1.0).await;
    for database in 0..databases {
        assert_eq!(fleet.write(0, database, "t v=1 1".into()).await, Outcome::Saved);
    }
    seconds(15.0).await;
    fleet
}

#[tokio::test(start_paused = true)]
async fn homes_that_are_full_get_company_however_few_points_they_take() {
    let fleet = with_homes(12, 60).await;
    let homes = || BTreeSet::from_iter(fleet.owners());
    // The load would fill this many event loops.
    let carry = async |loops: f64, time: u32| {
        for _ in 0..time {
            let share = Duration::from_secs_f64((loops / homes().len() as f64).min(1.0));
            homes().iter().for_each(|home| fleet.processes[home].host.add_loop_demand(share));
            seconds(1.0).await;
        }
        homes()
    };
    assert_eq!(carry(1.0, 20).await.len(), 3);
    let many = carry(4.3, 30).await;
    assert!(many.len() >= 9, "{many:?}");
    assert_eq!(carry(4.3, 200).await, many, "they stay for as long as the load does");
    assert!(carry(1.0, 100).await.len() <= 3 * 3 / 2);
}

#[tokio::test(start_paused = true)]
async fn a_roll_of_a_small_cluster_opens_no_stream() {
    let mut fleet = with_homes(6, 12).await;
    let streams = |fleet: &Fleet| Vec::from_iter(fleet.catalog().carrying_streams().map(|it| it.id));
    let before = streams(&fleet);
    for node in 0..6 {
        fleet.stop(node).await;
        fleet.start(node, |_| {}).joined().await.unwrap();
        seconds(10.0).await;
    }
    assert_eq!((before.len(), streams(&fleet)), (1, before));
}
