//! Runs many seeds of the simulation, or replays one.

use std::process::ExitCode;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use clap::Parser;
use parking_lot::Mutex;
use windlass_sim::{COUNTERS, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VIOLATIONS_SHOWN: usize = 2;

/// Runs the seeded simulation. Set WINDLASS_SIM_LOG to info, debug or trace to watch a seed.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
    /// Start no more seeds once this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Run each seed twice, and fail if the runs differ.
    #[arg(long)]
    twice: bool,
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failures: u64,
    simulated: Duration,
    writes: usize,
    reads: usize,
    counts: [u64; COUNTERS.len()],
}

fn main() -> ExitCode {
    let args = Args::parse();
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (next, totals, started) = (AtomicU64::new(0), Mutex::new(Totals::default()), Instant::now());
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| work(&args, &next, &totals));
        }
    });
    let Totals { seeds, failures, simulated, writes, reads, counts } = totals.into_inner();
    println!(
        "{seeds} seeds, {failures} failed; {writes} writes and {reads} answered queries in {:.1} simulated hours; {:.0?}",
        simulated.as_secs_f64() / 3_600.0,
        started.elapsed(),
    );
    let counts: Vec<_> = COUNTERS.iter().zip(counts).map(|(name, count)| format!("{name} {count}")).collect();
    println!("{}", counts.join(", "));
    ExitCode::from(u8::from(failures > 0))
}

fn work(args: &Args, next: &AtomicU64, totals: &Mutex<Totals>) {
    while totals.lock().failures < args.max_failures
        && let index = next.fetch_add(1, Relaxed)
        && index < args.count
    {
        let seed = args.seed + index;
        let mut report = run_seed(seed);
        if args.twice && run_seed(seed) != report {
            report.violations.push("a second run differed".into());
        }
        let mut totals = totals.lock();
        for violation in report.violations.iter().take(VIOLATIONS_SHOWN) {
            println!("seed {seed}: {violation}");
        }
        totals.seeds += 1;
        totals.failures += u64::from(!report.violations.is_empty());
        totals.simulated += report.simulated;
        totals.writes += report.writes;
        totals.reads += report.reads;
        totals.counts.iter_mut().zip(report.counts).for_each(|(total, count)| *total += count);
    }
}
