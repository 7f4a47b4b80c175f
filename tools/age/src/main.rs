//! The `windlass-age` command: does a cluster that is a year old cost what one that is a day old does?
//!
//! Both clusters hold the same real last hour of the mix. Their earlier history is synthetic ([`history`]).

mod history;
mod measure;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use windlass_harness::Cluster;
use windlass_load::client::Nodes;
use windlass_load::local::{ClusterArgs, flush, raise_file_limit};
use windlass_load::mix::{MixArgs, Run, unix_now};

use crate::measure::{FIGURES, Sample};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many times its figure for a day a gated figure may be.
const GATE: f64 = 1.5;

/// Compares a cluster with a day of the mix behind it and one with a synthetic year. The exit status is 1 if a gate fails.
#[derive(Parser)]
#[command(version, mut_arg("nodes", |nodes| nodes.default_value("3")))]
struct Cli {
    /// 1 is 3 million points a second. The default gives each of three nodes the share that it has among 150
    #[arg(long, default_value_t = 0.02)]
    scale: f64,
    /// The age of the older cluster
    #[arg(long, default_value_t = 365)]
    days: u32,
    /// Real catalog commits for each day. The rest of the log is stood in for by the keys of its packs
    #[arg(long, default_value_t = 10)]
    commits_per_day: u32,
    /// How often each cluster is measured, in turn with the other
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// A cluster, and the mix that it holds.
struct Aged {
    cluster: Cluster,
    run: Arc<Run>,
    /// The database and the table that have a device whose only row is the oldest.
    retired: (String, String),
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let cli = Cli::parse();
    raise_file_limit()?;
    let origin = unix_now().as_secs() as i64;
    let clusters = [build(&cli, 0, 1, origin).await?, build(&cli, 1, cli.days, origin).await?];
    let mut samples = [Vec::new(), Vec::new()];
    for round in 0..cli.rounds {
        for (aged, samples) in clusters.iter().zip(&mut samples) {
            samples.push(measure::round(aged, round).await?);
        }
    }
    let medians =
        |samples: &[Sample], figure: usize| measure::median(samples.iter().map(|it| it[figure]).collect());
    let mut passed = true;
    println!("\nMedians of {} rounds. All history before the last hour is synthetic.\n", cli.rounds);
    println!("{:<46}{:>10}{:>10}{:>8}", "", "1 day", format!("{} days", cli.days), "ratio");
    for (figure, (name, is_gated)) in FIGURES.into_iter().enumerate() {
        let [young, old] = samples.each_ref().map(|samples| medians(samples, figure));
        let holds = old <= GATE * young;
        let verdict = if !is_gated {
            ""
        } else if holds {
            "  ok"
        } else {
            "  FAILED"
        };
        println!("{name:<46}{young:>10.2}{old:>10.2}{:>8.2}{verdict}", old / young);
        passed &= holds || !is_gated;
    }
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Starts cluster number `index`, and gives it a past of so many `days`.
async fn build(cli: &Cli, index: u16, days: u32, origin: i64) -> Result<Aged> {
    anyhow::ensure!(cli.cluster.minio.is_none(), "this measures the bundled store");
    let (mut options, _) = cli.cluster.options().await?;
    options.dir = options.dir.map(|dir| dir.join(index.to_string()));
    options.port = options.port.map(|port| port + 20 * index);
    // Loading an hour in seconds would split shards that the mix itself does not, and not alike in both clusters.
    options.serve_flags.extend(["--split-above".into(), "1000000000".into()]);
    let cluster = Cluster::start(options).await?;
    let mix = MixArgs {
        scale: cli.scale,
        seed: Some(1),
        origin: Some(origin),
        history: Duration::from_secs(3600),
        history_interval: Duration::from_secs(10),
        ..MixArgs::default()
    };
    let run = Run::new(mix, Nodes::new(cluster.urls(), cluster.token()))?;
    run.preload().await?;
    history::commit(&run.nodes, days * cli.commits_per_day).await?;
    flush(&run.nodes).await?;
    measure::kill_nodes(&cluster).await?;
    let retired = history::invent(&cluster, &run, days).await?;
    // The store's memory should be what it needs for its keys, and not what loading them has left.
    cluster.reopen().await?;
    Ok(Aged { cluster, run, retired })
}
