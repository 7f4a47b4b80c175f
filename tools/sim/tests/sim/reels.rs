//! When trimmed rows are kept as reels, and in which form.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{Level, Seal};
use windlass_blob::Backend;
use windlass_catalog::Change;
use windlass_catalog::records::{CUTS, DENSE_ROWS};
use windlass_sim::history::Place;
use windlass_sim::world::{Moment, Step};
use windlass_sim::{FIRST_WINDOWLESS_SEED, NEW_LEVEL, OLD_LEVEL, Sim, run_seed};

use crate::feed::times_after;
use crate::{A, ADMIN, B, RECEIVER, SAVED, Stage, TABLE, play};

async fn without_a_window(sim: Sim, level: Level) -> Stage {
    sim.config.lock().cluster.undo_window = Duration::ZERO;
    let stage = Stage::new(sim, level).await;
    sleep(Duration::from_secs(3)).await;
    stage
}

/// The level that each reel states.
async fn reels(stage: &Stage) -> Vec<Level> {
    let (store, mut levels) = (&stage.world.store, Vec::new());
    for key in store.keys("past/").await.into_iter().filter(|key| key.contains("/rows/")) {
        let object = store.objects.get(&key, None).await.unwrap().body;
        levels.push(Seal::inspect(*b"WLRE", &object).unwrap().0.level);
    }
    levels
}

async fn new_cursor(stage: &Stage) -> String {
    stage.follow(B, TABLE.database, None, Duration::ZERO).await.unwrap().cursor().into()
}

#[test]
fn random_runs_without_an_undo_window_keep_every_promise() {
    for seed in (FIRST_WINDOWLESS_SEED..).take(16) {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn without_an_undo_window_rows_are_kept_only_from_the_first_cursor_on() {
    play(async |sim| {
        let stage = without_a_window(sim, NEW_LEVEL).await;
        stage.save(RECEIVER, 1).await;
        stage.trim(A).await;
        assert_eq!(reels(&stage).await, []);

        let cursor = new_cursor(&stage).await;
        stage.save(RECEIVER, 2).await;
        stage.trim(A).await;
        assert_eq!(times_after(&stage, &cursor).await, Ok(vec![2]));
    });
}

/// Each takes three requests if it is read by itself. With no cache to speak of, a table of contents has a reel for each slot.
#[test]
fn a_consumer_reads_small_reels_in_less_time_than_a_request_for_each_would_take() {
    const ROWS: i64 = 200;
    const ONE_WAY_MILLIS: u64 = 20;
    for reels_per_table in [1, 7, 100] {
        play(async |sim| {
            sim.config.lock().shards.streams.cache_bytes = 1;
            let stage = Stage::new(sim, NEW_LEVEL).await;
            let cursor = new_cursor(&stage).await;
            for time in 1..=ROWS {
                stage.save(RECEIVER, time).await;
                if time % reels_per_table == 0 || time == ROWS {
                    stage.trim(A).await;
                }
            }
            assert!(reels(&stage).await.len() >= ROWS as usize);
            stage.world.weather().store_latency = ONE_WAY_MILLIS..=ONE_WAY_MILLIS;
            let began = Instant::now();
            assert_eq!(times_after(&stage, &cursor).await, Ok(Vec::from_iter(1..=ROWS)));
            let took = began.elapsed();
            assert!(took < Duration::from_millis(2 * ONE_WAY_MILLIS) * ROWS as u32, "it took {took:?}");
        });
    }
}

#[test]
fn a_cursor_from_before_the_level_rose_keeps_the_rows_too() {
    play(async |sim| {
        let stage = without_a_window(sim, OLD_LEVEL).await;
        let cursor = new_cursor(&stage).await;
        stage.nodes().into_iter().for_each(|node| stage.kill(node));
        stage.start_cluster(stage.nodes().len(), NEW_LEVEL).await;
        stage.commit(ADMIN, Change::Raise { level: NEW_LEVEL, despite_hold: true }).await.unwrap();
        stage.save(RECEIVER, 1).await;
        sleep(Duration::from_mins(4)).await;
        assert_eq!(stage.slots().await, []);
        assert_eq!(times_after(&stage, &cursor).await, Ok(vec![1]));
    });
}

#[test]
fn an_offer_to_undo_has_the_rows_kept_whatever_the_coordinator_s_window() {
    play(async |sim| {
        let stage = without_a_window(sim, NEW_LEVEL).await;
        assert!(stage.catalog().may_forgo_rows());
        let (window, now) = (Duration::from_hours(1), stage.world.true_time());
        stage.commit(B, Change::offer_undo(window, now + window.as_nanos() as i64)).await.unwrap();
        stage.save(RECEIVER, 1).await;
        stage.trim(A).await;
        assert_eq!(reels(&stage).await.len(), 1);
    });
}

#[test]
fn a_lowering_writes_dense_reels_again_and_their_rows_keep_their_order() {
    play(async |sim| {
        let stage = Stage::new(sim, NEW_LEVEL).await;
        let cursor = new_cursor(&stage).await;
        let line = |time| stage.line(TABLE, Place { series: time as u32 % 7, time }, &["kw"]);
        assert_eq!(stage.write(RECEIVER, (1..50).map(line).collect(), true).await, SAVED);
        stage.trim(A).await;
        let times = times_after(&stage, &cursor).await.unwrap();
        assert_eq!((times.len(), reels(&stage).await.into_iter().max()), (49, Some(DENSE_ROWS.level())));

        stage.lower(ADMIN).await;
        assert_eq!(reels(&stage).await.into_iter().max(), Some(CUTS.level()));
        stage.start_cluster(stage.nodes().len(), OLD_LEVEL).await;
        assert_eq!(times_after(&stage, &cursor).await, Ok(times));
    });
}

#[test]
fn a_writer_that_sleeps_across_a_lowering_with_a_reel_in_the_air_spoils_no_cursor() {
    play(async |sim| {
        let stage = Stage::hasty(sim, NEW_LEVEL).await;
        let (cursor, others) = (new_cursor(&stage).await, [A, B, RECEIVER, ADMIN]);
        let line = |time| stage.line(TABLE, Place { series: time as u32 % 7, time }, &["kw"]);
        assert_eq!(stage.write(RECEIVER, (1..50).map(line).collect(), true).await, SAVED);
        let (times, writer) = (times_after(&stage, &cursor).await.unwrap(), stage.writers()[0]);
        let put = stage.world.trap(writer, Moment::Before, Step::Put, "/rows/");
        stage.flush(A).await;
        put.sprung().await;
        stage.instance(writer).process.pause();
        stage.lower(ADMIN).await;
        for node in others {
            stage.drain(node).await;
            stage.start_at(node, OLD_LEVEL);
            stage.until(|| stage.ready_nodes().contains(&node)).await;
        }
        drop(put);
        stage.instance(writer).process.resume();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(times_after(&stage, &cursor).await, Ok(times));
    });
}
