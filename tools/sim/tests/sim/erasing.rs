//! The rules of retention and of retiring deletions. The history's checks do the asserting.

use std::time::Duration;

use tokio::time::sleep;
use windlass_peer::Service;
use windlass_sim::history::Target;
use windlass_sim::world::{Moment, START_NANOS, Step};

use crate::{A, ADMIN, B, RECEIVER, Stage, TABLE, play, settle};

const YEAR: i64 = 365 * 24 * 3_600_000_000_000;

async fn retain(it: &Stage, node: usize, period: Option<Duration>) {
    assert!(it.retain(node, TABLE, false, period).await);
}

#[test]
fn a_node_that_starts_with_its_clock_ahead_loses_nothing_even_if_the_store_shares_it() {
    for store_error in [0, YEAR] {
        play(async |sim| {
            let it = Stage::manual(sim).await;
            it.save(RECEIVER, START_NANOS).await;
            retain(&it, ADMIN, Some(Duration::from_hours(1))).await;
            it.world.clocks.set(None, store_error);
            it.world.clocks.set(B, YEAR);
            it.restart(B).await;
            it.move_to(B).await;
            it.look().await;
            sleep(Duration::from_secs(90)).await;
            retain(&it, B, None).await;
            it.look().await;
        });
    }
}

#[test]
fn an_owner_whose_clock_is_behind_brings_nothing_back() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        it.save(RECEIVER, START_NANOS - YEAR / 2).await;
        it.flush(A).await;
        retain(&it, ADMIN, Some(Duration::from_hours(1))).await;
        it.world.clocks.set(B, -YEAR);
        it.restart(B).await;
        it.move_to(B).await;
        it.look().await;
    });
}

#[test]
fn an_owner_that_is_deaf_to_a_longer_retention_destroys_nothing_by_the_old_one() {
    [windlass_sim::OLD_LEVEL, windlass_catalog::SUPPORTED_LEVEL]
        .into_iter()
        .for_each(deafen_to_a_longer_retention);
}

fn deafen_to_a_longer_retention(level: windlass_base::Level) {
    play(async move |sim| {
        sim.config.lock().cluster.failure_timeout = Duration::from_secs(3600);
        let it = Stage::new(sim, level).await;
        it.save(RECEIVER, START_NANOS).await;
        retain(&it, ADMIN, Some(it.world.elapsed() + Duration::from_secs(5))).await;
        it.flush(A).await;
        // The owner commits after a flush, and the reply to any commit brings the entries that it lacks.
        sleep(Duration::from_secs(2)).await;
        let deaf = (it.deafen(A), it.world.trap(A, Moment::Before, Step::Call(Service::Log), ""));
        let known = || it.instance(A).node.session().unwrap().log.current().sequence();
        let before = known();
        retain(&it, ADMIN, None).await;
        sleep(Duration::from_secs(200)).await;
        assert_eq!(known(), before, "the owner has heard of the longer retention");
        drop(deaf);
        it.look().await;
    });
}

#[test]
fn a_scan_that_reaches_a_deaf_owner_late_hides_nothing_that_a_longer_retention_saved() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        it.save(RECEIVER, START_NANOS).await;
        retain(&it, ADMIN, Some(it.world.elapsed() + Duration::from_millis(600))).await;
        it.look().await;
        let (deaf, scan) =
            (it.deafen(A), it.world.trap(RECEIVER, Moment::Before, Step::Call(Service::Scan), ""));
        let query = it.ask(RECEIVER);
        settle().await;
        retain(&it, ADMIN, None).await;
        sleep(Duration::from_millis(1500)).await;
        drop(scan);
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(1));
    });
}

async fn delete_all(it: &Stage) {
    assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
}

#[test]
fn a_retired_deletion_stays_done_through_a_replay() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_secs(1);
        let it = Stage::manual(sim).await;
        delete_all(&it).await;
        it.until(|| it.count("delete_retirements") > 0).await;
        it.restart(A).await;
        it.look().await;
    });
}

#[test]
fn a_write_that_a_deletion_overtook_does_not_surface_after_the_retirement() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_millis(200);
        let it = Stage::streaming(sim).await;
        let check = it.hold_next_slot(Moment::After).await;
        let write = it.send(RECEIVER, 1);
        check.sprung().await;
        delete_all(&it).await;
        assert_eq!(it.count("delete_retirements"), 0);
        write.await.unwrap();
        drop(check);
        it.until(|| it.count("delete_retirements") > 0).await;
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(0));
    });
}
