//! The change feed: amid random faults, and where it must fail.

use std::time::Duration;

use tokio::time::sleep;
use windlass_feed::{Error, Line};
use windlass_sim::{FIRST_FED_SEED, NEW_LEVEL, OLD_LEVEL, Sim, run_seed};

use crate::{A, ADMIN, B, RECEIVER, Stage, TABLE, play};

/// A cursor, and after it the rows of the times 1 to 3, each in a slot of its own.
async fn scene(sim: Sim) -> (Stage, String) {
    sim.config.lock().cluster.undo_window = Duration::ZERO;
    let stage = Stage::new(sim, NEW_LEVEL).await;
    let cursor = stage.follow(B, TABLE.database, None, Duration::ZERO).await.unwrap().cursor().into();
    for time in 1..=3 {
        stage.save(RECEIVER, time).await;
    }
    (stage, cursor)
}

pub async fn times_after(stage: &Stage, cursor: &str) -> Result<Vec<i64>, Error> {
    let (mut times, mut cursor) = (Vec::new(), cursor.to_owned());
    loop {
        let page = stage.follow(A, TABLE.database, Some(cursor), Duration::ZERO).await?;
        times.extend(
            page.lines(0).filter_map(|line| if let Line::Row(row) = line { Some(row.time()) } else { None }),
        );
        if page.has_caught_up {
            return Ok(times);
        }
        cursor = page.cursor().into();
    }
}

#[test]
fn random_runs_with_consumers_keep_every_promise() {
    let mut fed = 0;
    for seed in (FIRST_FED_SEED..).take(16) {
        let report = run_seed(seed);
        assert_eq!(report.violations, [""; 0], "seed {seed}");
        fed += report.fed;
    }
    assert!(fed > 1000, "feeds delivered only {fed} rows");
}

#[test]
fn a_cursor_lasts_five_minutes_with_no_undo_window_and_is_later_refused() {
    play(async |sim| {
        let (stage, cursor) = scene(sim).await;
        sleep(Duration::from_mins(5)).await;
        assert_eq!(stage.slots().await, []);
        stage.nodes().into_iter().for_each(|node| stage.kill(node));
        stage.start_cluster(stage.nodes().len(), NEW_LEVEL).await;
        assert_eq!(times_after(&stage, &cursor).await, Ok(vec![1, 2, 3]));
        sleep(Duration::from_mins(10)).await;
        assert!(matches!(times_after(&stage, &cursor).await, Err(Error::Gone(_))));
    });
}

#[test]
fn a_lost_slot_or_reel_stops_the_feed_until_it_is_back() {
    for folder in ["wal/", "past/"] {
        play(async |sim| {
            sim.config.lock().shards.streams.cache_bytes = 1;
            let (stage, cursor) = scene(sim).await;
            let key = if folder == "wal/" {
                stage.named_slots().await.pop()
            } else {
                sleep(Duration::from_mins(3)).await;
                stage.world.store.keys(folder).await.into_iter().rfind(|key| key.contains("/rows/"))
            };
            let lost = stage.spoil(&key.unwrap(), false).await.unwrap();
            let failed = times_after(&stage, &cursor).await;
            assert!(matches!(&failed, Err(Error::Lost(why)) if why.contains(&lost.key)), "{failed:?}");
            stage.mend(lost).await;
            assert_eq!(times_after(&stage, &cursor).await, Ok(vec![1, 2, 3]));
        });
    }
}

/// No writer has it in memory, so its rows can get into no reel.
#[test]
fn a_slot_that_is_lost_after_its_flush_is_named_until_it_is_back_and_holds_no_other() {
    for (restarts, comes_back) in [(1, true), (2, true), (1, false)] {
        play(async |sim| {
            let (stage, cursor) = scene(sim).await;
            let lost = stage.spoil(&stage.named_slots().await.pop().unwrap(), false).await.unwrap();
            for node in stage.nodes() {
                stage.flush(node).await;
            }
            for _ in 0..restarts {
                stage.nodes().into_iter().for_each(|node| stage.kill(node));
                stage.start_cluster(stage.nodes().len(), NEW_LEVEL).await;
                for time in 4..=6 {
                    stage.save(RECEIVER, time).await;
                }
                sleep(Duration::from_mins(2)).await;
                let failed = times_after(&stage, &cursor).await;
                assert!(matches!(&failed, Err(Error::Lost(why)) if why.contains(&lost.key)), "{failed:?}");
                assert_eq!(stage.slots().await, []);
            }
            if comes_back {
                stage.mend(lost).await;
                sleep(Duration::from_secs(20)).await;
                assert_eq!(
                    times_after(&stage, &cursor).await,
                    Ok([vec![1, 2, 3], [4, 5, 6].repeat(restarts)].concat())
                );
            } else {
                sleep(Duration::from_mins(6)).await;
            }
            assert_eq!(stage.slots().await, []);
        });
    }
}

#[test]
fn a_cursor_outlasts_a_lowering_and_a_roll_back() {
    play(async |sim| {
        let (stage, cursor) = scene(sim).await;
        stage.lower(ADMIN).await;
        stage.save(RECEIVER, 4).await;
        stage.start_cluster(stage.nodes().len(), OLD_LEVEL).await;
        assert_eq!(times_after(&stage, &cursor).await, Ok(vec![1, 2, 3, 4]));
    });
}
