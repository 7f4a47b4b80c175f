//! Fixed seeds of the random scenarios. `cargo run --release -p windlass-sim -- --seed N` replays one.

use windlass_sim::run_seed;

const SEEDS: u64 = 300;

#[test]
fn random_runs_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            scope.spawn(move || {
                for seed in (first..SEEDS).step_by(threads) {
                    let report = run_seed(seed);
                    assert_eq!(report.violations, [""; 0], "seed {seed}");
                    assert!(report.reads >= 10, "seed {seed} checked too little");
                }
            });
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..16 {
        let elsewhere = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), elsewhere.join().unwrap(), "seed {seed}");
    }
}
