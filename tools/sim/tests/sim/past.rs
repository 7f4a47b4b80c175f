//! Cuts, and restores to past times.

use windlass_sim::{FIRST_REWOUND_SEED, run_seed};

#[test]
fn random_runs_with_restores_keep_every_promise() {
    let seeds = std::env::var("WINDLASS_TEST_SEEDS").map_or(8, |count| count.parse().unwrap());
    let (mut restored, mut failures) = (0, Vec::new());
    for seed in (FIRST_REWOUND_SEED..).take(seeds) {
        let report = run_seed(seed);
        failures.extend(report.violations.first().map(|it| format!("seed {seed}: {it}")));
        restored += report.restored;
    }
    assert!(failures.is_empty() && restored >= seeds, "{restored} tables were restored: {failures:#?}");
}
