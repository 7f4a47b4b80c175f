//! Benchmarks of the catalog on real processes: schema storms, cold starts and replay.

mod cold;
mod estate;
mod growth;
mod history;
mod raced;
mod replay;
mod rig;
mod seed;
mod sparse;
mod storm;
mod traffic;

use anyhow::Result;
use clap::Parser;
use windlass_load::local::ClusterArgs;

use crate::rig::{Rig, RigArgs};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks of the catalog. They start a cluster on this machine if they need one, and fail on any wrong answer.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Add columns at one rate after another, beside ordinary writes and queries
    Storm {
        #[command(flatten)]
        rig: RigArgs,
        #[command(flatten)]
        storm: storm::Args,
    },
    /// Send the same new columns through many nodes at once, here or to a cluster on other machines
    Raced(raced::Args),
    /// Start nodes with empty disks during a storm, then replay the whole log
    Cold {
        #[command(flatten)]
        rig: RigArgs,
        #[command(flatten)]
        cold: cold::Args,
    },
    /// Compare a table of 10,000 sparse columns with a narrow one
    Sparse(ClusterArgs),
    /// Replay a whole log from a bucket in memory
    Replay(history::History),
    /// Simulate ever larger clusters in a storm, and time the coordinator and the relays
    Growth(growth::Args),
}

#[tokio::main]
async fn main() -> Result<()> {
    windlass_load::local::raise_file_limit()?;
    match Command::parse() {
        Command::Storm { rig, storm } => storm::run(&Rig::start(&rig, 0).await?, &storm).await,
        Command::Cold { rig, cold } => cold::run(&Rig::start(&rig, cold.newcomers()).await?, &cold).await,
        Command::Raced(args) => raced::run(args).await,
        Command::Sparse(cluster) => sparse::run(&cluster).await,
        Command::Replay(history) => replay::run(&history).await,
        Command::Growth(args) => tokio::task::spawn_blocking(move || growth::run(&args)).await?,
    }
}
