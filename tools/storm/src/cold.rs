//! How long a node with an empty disk takes to be of use, and how long a full replay takes.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_harness::{Cluster, Usage};
use windlass_load::client::{Body, Nodes, WRITE_TIMEOUT, rows};
use windlass_load::data::Rng;

use crate::estate::Estate;
use crate::replay;
use crate::rig::Rig;
use crate::traffic::{Mix, spread};

const POLL: Duration = Duration::from_millis(3);
const PATIENCE: Duration = Duration::from_secs(30);
/// Not a multiple of the time between checkpoints, so that starts meet tails of all lengths.
const BETWEEN_STARTS: Duration = Duration::from_millis(1700);

#[derive(clap::Args)]
#[group(id = "cold")]
#[command(next_help_heading = "Cold start")]
pub struct Args {
    /// New columns a second in the background
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    /// How many nodes start one after another
    #[arg(long, default_value_t = 9)]
    starts: u64,
    /// How many then start at once
    #[arg(long, default_value_t = 50)]
    crowd: u64,
    #[command(flatten)]
    mix: Mix,
}

impl Args {
    pub fn newcomers(&self) -> u16 {
        (self.starts + self.crowd) as u16
    }
}

struct Start {
    took: Duration,
    usage: Usage,
}

pub async fn run(rig: &Rig, args: &Args) -> Result<()> {
    let (tally, measured) = rig.traffic(args.mix).offer(args.rate, measure_starts(rig, args)).await;
    measured?;
    println!("storm meanwhile  {}", spread(&tally.adding));
    ensure!(tally.wrong.is_empty(), "{} wrong outcomes, such as: {}", tally.wrong.len(), tally.wrong[0]);
    try_join_all(rig.running_nodes().iter().map(|name| rig.cluster.kill(name))).await?;
    replay::measure(&rig.bucket).await
}

async fn measure_starts(rig: &Rig, args: &Args) -> Result<()> {
    one_at_a_time(&rig.cluster, &rig.estate, rig.seed, args.starts).await?;
    let numbers = (args.starts..).take(args.crowd as usize);
    let crowd = numbers.map(|number| start(&rig.cluster, &rig.estate, rig.seed, number));
    print("all at once", try_join_all(crowd).await?);
    Ok(())
}

/// Starts new nodes one after another, and prints how long they took.
pub async fn one_at_a_time(cluster: &Cluster, estate: &Estate, seed: u64, count: u64) -> Result<()> {
    let mut starts = Vec::new();
    for number in 0..count {
        sleep(BETWEEN_STARTS).await;
        starts.push(start(cluster, estate, seed, number).await?);
    }
    print("one at a time", starts);
    Ok(())
}

/// From the launch of a new node until it has acknowledged a write and read it back.
async fn start(cluster: &Cluster, estate: &Estate, seed: u64, number: u64) -> Result<Start> {
    let name = cluster.define_node()?;
    let node = Nodes::new(vec![cluster.process(&name)?.url], cluster.token());
    let index = Rng::new(seed, u64::MAX - number).below(estate.size.tables);
    let (database, table, field) = (estate.database(index), estate.table(index), estate.column(index, 1));
    let line = Body::plain(format!("{table},device={name} {field}={number}"));
    let sql =
        format!("SELECT \"{field}\" AS v FROM {table} WHERE device = '{name}' ORDER BY time DESC LIMIT 1");

    let began = Instant::now();
    cluster.spawn(&name)?;
    while let Err(failure) = node.write(0, &database, &line, WRITE_TIMEOUT).await {
        ensure!(began.elapsed() < PATIENCE && !failure.is_final(), "{name} takes no write: {failure:?}");
        sleep(POLL).await;
    }
    let answer = node.query(0, &database, &sql).await;
    let took = began.elapsed();
    let found = answer.as_ref().ok().and_then(|result| rows(result).ok()?.first()?.get("v")?.as_f64());
    ensure!(found == Some(number as f64), "{name} answered {answer:?}");
    Ok(Start { took, usage: cluster.usage(&name) })
}

fn print(what: &str, mut starts: Vec<Start>) {
    starts.sort_by_key(|start| start.took);
    let Some(largest) = starts.iter().map(|start| start.usage).max_by_key(|usage| usage.memory) else {
        return;
    };
    let [memory, own] = [largest.memory, largest.own_memory].map(|bytes| bytes / 1_000_000);
    let [least, median, most] =
        [0, starts.len() / 2, starts.len() - 1].map(|index| starts[index].took.as_millis());
    println!(
        "{what:<16} {} nodes: median {median} ms ({least} to {most}), at most {memory} MB, {own} of them not shared",
        starts.len()
    );
}
