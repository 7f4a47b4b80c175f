//! The raced storm: a firmware release reaches a fleet, and many nodes are sent the same new columns at once.
//!
//! It speaks only HTTP, so it runs against a cluster on other machines too.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use windlass_harness::{Cluster, Options};
use windlass_load::client::{Body, Nodes, WRITE_TIMEOUT, send};
use windlass_load::local::ClusterArgs;

use crate::cold;
use crate::estate::{Estate, Size};
use crate::rig::Metrics;
use crate::traffic::{Mix, Race, Tally, Traffic, spread};

const TABLES_PER_REQUEST: usize = 100;
const SETUP_REQUESTS: usize = 16;
const SETUP_ATTEMPTS: usize = 20;
const CHECKED_TABLES: usize = 50;

#[derive(clap::Args)]
#[group(id = "raced")]
#[command(next_help_heading = "Raced storm")]
pub struct Args {
    /// The nodes of a running cluster. Without them one is started on this machine
    #[arg(long, value_delimiter = ',', requires = "token")]
    urls: Vec<String>,
    #[arg(long, env = "WINDLASS_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Distinct new columns a second, for one stretch after another
    #[arg(long, value_delimiter = ',', default_value = "5000")]
    rates: Vec<f64>,
    /// How long each lasts
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long ordinary traffic runs first, once to warm up and once to be measured
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    calm: Duration,
    /// New columns in each group, which is one request to each of its racers
    #[arg(long, default_value_t = 5)]
    group: usize,
    #[command(flatten)]
    race: Race,
    /// One-line writes a second to the databases that the storm spares
    #[arg(long, default_value_t = 200.0)]
    plain_writes: f64,
    /// Start this many nodes with empty disks in a last stretch at the first rate, one after another
    #[arg(long, default_value_t = 0, conflicts_with = "urls")]
    cold: u16,
    /// The tables exist already, from an earlier run or from another load machine
    #[arg(long)]
    no_setup: bool,
    /// Names the new columns. Each run against one cluster, and each load machine, needs its own
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let (mut local, mut urls, mut token) = (None, args.urls.clone(), args.token.clone().unwrap_or_default());
    if urls.is_empty() {
        let (options, minio) = args.cluster.options().await?;
        let cluster = Cluster::start(Options { later_nodes: args.cold, ..options }).await?;
        (urls, token) = (cluster.urls(), cluster.token().into());
        local = Some((cluster, minio));
    }
    // Every load machine must find the tables in the same databases.
    let estate = Arc::new(Estate::new(args.size.clone(), 1));
    let mix = Mix { columns_per_write: args.group, plain_writes: args.plain_writes, queries: 0.0 };
    let traffic = Traffic::new(Nodes::new(urls, &token), estate.clone(), args.seed, mix, Some(args.race));
    let watcher = traffic.clone();
    tokio::spawn(async move { watcher.nodes.watch_readiness().await });
    if !args.no_setup {
        create_tables(&traffic.nodes, &estate).await?;
    }
    traffic.offer(0.0, sleep(args.calm)).await;
    println!("calm");
    let calm = stretch(&traffic, 0.0, args.calm).await?;
    for &rate in &args.rates {
        println!(
            "{rate} raced columns a second for {:?} on {} nodes",
            args.duration,
            traffic.nodes.urls.len()
        );
        let tally = stretch(&traffic, rate, args.duration).await?;
        println!(
            "  plain p99        {:.2} times the calm one",
            tally.plain.millis(0.99) / calm.plain.millis(0.99)
        );
        check_columns(&traffic.nodes, &estate, &tally).await?;
    }
    if let Some((cluster, _)) = local.as_ref().filter(|_| args.cold > 0) {
        let starts = cold::one_at_a_time(cluster, &estate, args.seed, args.cold.into());
        traffic.offer(args.rates[0], starts).await.1?;
    }
    Ok(())
}

async fn create_tables(nodes: &Nodes, estate: &Estate) -> Result<()> {
    let mut tables: Vec<_> = (0..estate.size.tables).map(|table| (estate.database(table), table)).collect();
    tables.sort();
    let requests = tables.chunk_by(|a, b| a.0 == b.0).flat_map(|tables| tables.chunks(TABLES_PER_REQUEST));
    let create = async |tables: &[(String, usize)]| {
        let mut lines = String::new();
        for &(_, table) in tables {
            let fields: Vec<_> =
                (1..estate.width()).map(|index| estate.column(table, index) + "=1.5").collect();
            writeln!(lines, "{},device=d0 {}", estate.table(table), fields.join(","))?;
        }
        let body = Body::plain(lines);
        for _ in 1..SETUP_ATTEMPTS {
            if nodes.write(nodes.pick(), &tables[0].0, &body, WRITE_TIMEOUT).await.is_ok() {
                return Ok(());
            }
            sleep(Duration::from_millis(500)).await;
        }
        nodes
            .write(nodes.pick(), &tables[0].0, &body, WRITE_TIMEOUT)
            .await
            .context("cannot create the tables")
    };
    stream::iter(requests).map(create).buffer_unordered(SETUP_REQUESTS).try_collect().await
}

/// Offers one stretch of traffic and prints its figures.
async fn stretch(traffic: &Arc<Traffic>, rate: f64, duration: Duration) -> Result<Tally> {
    let (before, began) = (Metrics::read(&traffic.nodes).await, Instant::now());
    let (tally, ()) = traffic.offer(rate, sleep(duration)).await;
    let (seconds, after) = (began.elapsed().as_secs_f64(), Metrics::read(&traffic.nodes).await);
    if rate > 0.0 {
        let [columns, requests] = [tally.columns, tally.adding.count()].map(|count| count as f64 / seconds);
        println!("  goodput          {columns:.0} columns and {requests:.0} requests a second");
        println!("  adding writes    {}", spread(&tally.adding));
    }
    println!("  plain writes     {}", spread(&tally.plain));
    println!("  failed attempts  {}, and {} writes given up", tally.resends, tally.abandoned);
    tally.failures.iter().for_each(|failure| println!("    {failure}"));
    let total = |counter| after.growth(&before, counter).iter().sum::<f64>().abs();
    let [evictions, resends, shed] =
        ["evictions_total", "catalog_resends_total", "catalog_shed_total"].map(total);
    println!("  in the cluster   {evictions} evictions, {resends} batches sent again, {shed} turned away");
    let rates = [
        ("cores", "cpu_seconds_total"),
        ("entries", "catalog_commits_total"),
        ("batches judged", "catalog_batches_total"),
        ("log calls", "peer_log_calls_total"),
        ("tail calls", "peer_tail_calls_total"),
        ("schema loads", "catalog_schema_loads_total"),
        ("block calls", "peer_block_calls_total"),
    ];
    for (what, counter) in rates {
        let mut each: Vec<_> = after.growth(&before, counter).iter().map(|it| it / seconds).collect();
        each.sort_by(f64::total_cmp);
        if let (Some(median), Some(most)) = (each.get(each.len() / 2), each.last()) {
            let all = each.iter().sum::<f64>();
            println!("  {what:<16} {all:.2} a second; median node {median:.3}, busiest {most:.3}");
        }
    }
    ensure!(tally.wrong.is_empty(), "{} wrong outcomes, such as: {}", tally.wrong.len(), tally.wrong[0]);
    Ok(tally)
}

/// Checks on some node that acknowledged columns exist.
async fn check_columns(nodes: &Nodes, estate: &Estate, tally: &Tally) -> Result<()> {
    for (table, column) in tally.added.iter().step_by(tally.added.len().div_ceil(CHECKED_TABLES).max(1)) {
        let path =
            format!("/api/v3/configure/table?db={}&table={}", estate.database(*table), estate.table(*table));
        let described = send(nodes.get(nodes.pick(), &path), 200).await?;
        let count = String::from_utf8_lossy(&described).matches(&format!("\"{column}\"")).count();
        ensure!(count == 1, "table {table} has {count} columns named {column}");
    }
    Ok(())
}
