//! Fixed seeds of the random scenarios. `cargo run --release -p windlass-sim -- --seed N` replays one.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use windlass_blob::{Backend, Condition};
use windlass_catalog::SUPPORTED_LEVEL;
use windlass_sim::world::Tier;
use windlass_sim::{COUNTERS, FIRST_FOLLOWED_SEED, run_seed};

const SEEDS: u64 = 300;

#[test]
fn random_runs_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let totals = &COUNTERS.map(|_| AtomicU64::new(0));
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            scope.spawn(move || {
                for seed in (first..SEEDS).step_by(threads) {
                    let report = run_seed(seed);
                    assert_eq!(report.violations, [""; 0], "seed {seed}");
                    assert!(report.reads >= 10, "seed {seed} checked too little");
                    for (total, count) in totals.iter().zip(report.counts) {
                        total.fetch_add(count, Relaxed);
                    }
                }
            });
        }
    });
    for (counter, total) in COUNTERS.iter().zip(totals) {
        assert!(total.load(Relaxed) > 0, "no seed took the path of {counter}");
    }
}

#[test]
fn a_feed_may_give_a_line_that_got_504_after_a_later_one_of_another_time() {
    for seed in [94_632_679_213, 94_632_679_283] {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn random_runs_with_followers_keep_every_promise() {
    let mut followed = 0;
    for seed in (FIRST_FOLLOWED_SEED..).take(40) {
        let report = run_seed(seed);
        assert_eq!(report.violations, [""; 0], "seed {seed}");
        followed += report.followed;
    }
    assert!(followed > 400, "followers answered only {followed} scans");
}

#[test]
fn changes_of_order_keep_every_promise() {
    for seed in (windlass_sim::FIRST_PARTITIONED_SEED..).take(24) {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn every_planned_move_is_to_an_owner_that_has_caught_up() {
    for seed in (windlass_sim::FIRST_PLANNED_SEED..).take(16) {
        assert_eq!(run_seed(seed).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn zones_restores_and_feeds_together_keep_every_promise() {
    let (restored, fed) = restored_and_fed(windlass_sim::FIRST_COMBINED_SEED, 16);
    assert!(restored >= 16 && fed > 1000, "{restored} tables were restored, and {fed} rows delivered");
}

#[test]
fn lowering_beside_restores_and_feeds_keeps_every_promise() {
    let (restored, fed) = restored_and_fed(windlass_sim::FIRST_COMBINED_LOWERED_SEED, 48);
    assert!(restored > 0 && fed > 1000, "{restored} tables were restored, and {fed} rows delivered");
}

fn restored_and_fed(first_seed: u64, count: usize) -> (usize, u64) {
    let (mut restored, mut fed) = (0, 0);
    for seed in (first_seed..).take(count) {
        let report = run_seed(seed);
        assert_eq!(report.violations, [""; 0], "seed {seed}");
        (restored, fed) = (restored + report.restored, fed + report.fed);
    }
    (restored, fed)
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..16 {
        let elsewhere = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), elsewhere.join().unwrap(), "seed {seed}");
    }
}

/// The check of formats must find a segment's header, which is not at its start.
#[test]
fn the_check_of_formats_finds_a_header_inside_an_object() {
    let report = windlass_sim::run(0, async |sim| {
        let it = crate::Stage::manual(sim).await;
        assert!(it.world.store.newest_format().is_some());
        it.flush(crate::A).await;
        let keys = it.world.store.keys("shard/").await;
        let segment = keys.iter().find(|key| !key.ends_with("manifest")).unwrap();
        let mut bytes = it.world.store.objects.get(segment, None).await.unwrap().body.to_vec();
        let header = bytes.windows(4).position(|magic| magic == b"WLSG").unwrap();
        bytes[header + 4] = SUPPORTED_LEVEL.0 as u8 + 1;
        it.world.backend(Tier::Main, 0).put("copy", bytes.into(), Condition::Always).await.unwrap();
    });
    assert!(matches!(&report.violations[..], [only] if only.contains("P3: copy needs level")), "{report:?}");
}
