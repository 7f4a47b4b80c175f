//! A whole cluster of production nodes, run from one seed.
//!
//! The nodes are [`windlass_node::Node`], exactly as the server runs them. Only what lies beneath them
//! is simulated ([`world`]): tasks, clocks, the network and the store. Clients record what they send
//! and get back ([`history`]), and [`check`] holds that record to the promises.
//!
//! [`run_seed`] plays a random scenario. [`run`] plays a script, for staging one particular race.
//!
//! A task is interrupted only where it awaits, so races between threads inside one poll are beyond
//! this. So are HTTP, SQL, the TCP transport and the bundled store, which have tests of their own.

pub mod check;
mod client;
mod cluster;
mod columns;
mod damage;
mod faults;
mod feed;
pub mod history;
mod past;
mod scenario;
mod trace;
mod workload;
pub mod world;
mod zones;

use std::time::Duration;

pub use client::select;
pub use cluster::{Instance, NEW_LEVEL, OLD_LEVEL, Sim};
pub use faults::LONG_PAUSE;
pub use scenario::{
    FIRST_COMBINED_LOWERED_SEED, FIRST_COMBINED_SEED, FIRST_FED_SEED, FIRST_FOLLOWED_SEED, FIRST_HOMED_SEED,
    FIRST_LOWERED_SEED, FIRST_PARTITIONED_SEED, FIRST_PLANNED_SEED, FIRST_REWOUND_SEED,
    FIRST_WINDOWLESS_SEED, FIRST_ZONED_SEED,
};
use tokio::runtime::{Builder, RngSeed};
pub use zones::Trouble;

/// A script that has not ended by then is waiting for something that will never happen.
const LONGEST_RUN: Duration = Duration::from_secs(1_200);

/// Metrics that show whether the rare paths were taken at all.
pub const COUNTERS: [&str; 10] = [
    "evictions",
    "stream_takeovers",
    "stream_stored_read_bytes",
    "write_retries",
    "compacted_bytes",
    "delete_retirements",
    "catalog_packs",
    "catalog_relayed_reads",
    "write_returned",
    "segment_moved_bytes",
];

/// How a run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub violations: Vec<String>,
    /// Of every request to the store or a peer. The same code and seed give the same digest.
    pub digest: u64,
    pub simulated: Duration,
    pub writes: usize,
    pub reads: usize,
    /// Tables that were restored to a past time, and checked.
    pub restored: usize,
    /// The scans that followers answered.
    pub followed: u64,
    /// The rows that feeds delivered.
    pub fed: u64,
    /// The totals of [`COUNTERS`].
    pub counts: [u64; COUNTERS.len()],
}

/// Plays the random scenario of `seed`.
pub fn run_seed(seed: u64) -> Report {
    run(seed, async |sim| scenario::play(sim, seed).await)
}

/// Plays `script` in a new world, then checks the history. `WINDLASS_SIM_LOG=info` prints what happens.
pub fn run(seed: u64, script: impl AsyncFnOnce(Sim)) -> Report {
    windlass_base::rules::allow_removal();
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()
        .expect("a runtime without I/O needs no resources");
    runtime.block_on(async {
        let (sim, _trace) = (Sim::new(seed), trace::install());
        let played = tokio::select! {
            biased;
            never = sim.check_freed_keys() => match never {},
            played = tokio::time::timeout(LONGEST_RUN, script(sim.clone())) => played,
        };
        if played.is_err() {
            sim.world.violate("the script is stuck");
        }
        sim.check_formats();
        sim.history.lock().wrong_clocks = sim.world.clocks.were_ever_wrong();
        let (history, mut violations) = (sim.history.lock(), sim.world.violations());
        violations.extend(check::check(&history));
        let (digest, simulated) = (sim.world.digest(), sim.world.elapsed());
        sim.dismantle();
        Report {
            violations,
            digest,
            simulated,
            writes: history.writes.len(),
            reads: history.reads.len(),
            restored: history.restored.len(),
            followed: sim.count("follower_scans"),
            fed: sim.count("feed_rows"),
            counts: COUNTERS.map(|counter| sim.count(counter)),
        }
    })
}
