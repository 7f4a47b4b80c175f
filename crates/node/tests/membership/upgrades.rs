use std::time::Duration;

use windlass_base::Level;
use windlass_catalog::{Change, DescentStep, LOWEST_LEVEL, SUPPORTED_LEVEL};
use windlass_cluster::{OLDEST_RELEASE, Outlook, UpgradeStatus};
use windlass_node::NodeConfig;

use crate::fleet::{Fleet, seconds};

const OLD: Level = OLDEST_RELEASE.1;
const NEW: Level = SUPPORTED_LEVEL;

fn old(config: &mut NodeConfig) {
    config.log.level = OLD;
}

fn new(config: &mut NodeConfig) {
    config.log.level = NEW;
    config.cluster.soak = Duration::from_secs(20);
}

/// Three old nodes, of which the first `upgraded` have been restarted on the new binary.
async fn fleet(upgraded: u64) -> Fleet {
    let mut fleet = Fleet::default();
    for node in 0..3 {
        fleet.start(node, old).joined().await.unwrap();
    }
    for node in 0..upgraded {
        fleet.stop(node).await;
        fleet.start(node, new).joined().await.unwrap();
    }
    fleet
}

fn outlook(fleet: &Fleet) -> Outlook {
    let log = &fleet.processes[&0].node.session().unwrap().log;
    UpgradeStatus::of(log, &log.current(), Duration::from_secs(20)).outlook
}

#[tokio::test(start_paused = true)]
async fn the_level_rises_after_the_soak_and_then_turns_old_binaries_away() {
    let mut fleet = fleet(3).await;
    seconds(15.0).await;
    assert!(matches!(outlook(&fleet), Outlook::RisesAt(_)));
    seconds(10.0).await;
    assert_eq!(fleet.catalog().level(), NEW);
    let refusal = fleet.start(7, old).fatal().await.to_string();
    assert!(refusal.contains(&OLD.to_string()) && refusal.contains(&NEW.to_string()));
}

#[tokio::test(start_paused = true)]
async fn a_hold_or_one_old_member_keeps_the_level() {
    let (held, mixed) = (fleet(3).await, fleet(2).await);
    held.processes[&0].node.session().unwrap().log.commit(Change::Hold).await.unwrap();
    seconds(60.0).await;
    assert_eq!((outlook(&held), outlook(&mixed)), (Outlook::Held, Outlook::Mixed));
}

#[tokio::test(start_paused = true)]
async fn a_canary_that_outlived_the_fleet_waits_for_an_operator() {
    let mut fleet = fleet(1).await;
    (1..3).for_each(|node| fleet.kill(node));
    seconds(60.0).await;
    assert_eq!(outlook(&fleet), Outlook::AwaitingOperator { absent: vec!["1".into(), "2".into()] });
    assert!(fleet.start(1, old).joined().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_crashed_on_the_new_release_stops_the_soak_until_it_is_back() {
    let mut fleet = fleet(3).await;
    fleet.kill(2);
    seconds(60.0).await;
    assert_eq!(outlook(&fleet), Outlook::Crashed { absent: vec!["2".into()] });
    fleet.start(2, new).joined().await.unwrap();
    seconds(30.0).await;
    assert_eq!(fleet.catalog().level(), NEW);
}

#[tokio::test(start_paused = true)]
async fn the_soak_counts_from_when_the_last_old_node_went() {
    let mut fleet = fleet(2).await;
    seconds(60.0).await;
    fleet.stop(2).await;
    seconds(15.0).await;
    fleet.start(2, old).joined().await.unwrap();
    fleet.kill(2);
    seconds(18.0).await;
    assert_eq!(fleet.catalog().level(), OLD);
    seconds(10.0).await;
    assert_eq!(fleet.catalog().level(), NEW);
}

#[tokio::test(start_paused = true)]
async fn a_release_whose_nodes_keep_restarting_is_never_committed() {
    let mut fleet = fleet(3).await;
    for _ in 0..5 {
        seconds(12.0).await;
        fleet.kill(2);
        fleet.start(2, new).joined().await.unwrap();
    }
    assert_eq!(fleet.catalog().level(), OLD);
}

#[tokio::test(start_paused = true)]
async fn a_lowering_below_the_oldest_level_is_abandoned_by_whichever_member_hears_of_it() {
    let fleet = fleet(1).await;
    let log = &fleet.processes[&2].node.session().unwrap().log;
    let begun = log.commit(DescentStep::Begin { to: LOWEST_LEVEL }).await.unwrap();
    assert_eq!(begun.level(), LOWEST_LEVEL);
    seconds(1.0).await;
    let catalog = fleet.catalog();
    assert_eq!((catalog.level(), catalog.descent(), catalog.lowering()), (OLD, None, None));
}
