//! Storms of new columns, and what they do to everything else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_base::Sequence;
use windlass_catalog::PartState;
use windlass_harness::{Process, Role};
use windlass_log::stored::read_entries;

use crate::rig::{Metrics, Rig, nodes_of};
use crate::traffic::{Mix, Tally, Traffic, spread};

/// Long enough for the paused node to be evicted.
const PAUSE: Duration = Duration::from_secs(5);
const MAX_COMPARISONS: usize = 20;

#[derive(clap::Args)]
#[group(id = "storm")]
#[command(next_help_heading = "Storm")]
pub struct Args {
    /// New columns a second, for one stretch after another
    #[arg(long, value_delimiter = ',', default_value = "5000")]
    rates: Vec<f64>,
    /// How long each lasts
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long ordinary traffic runs first, once to warm up and once to be measured
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    calm: Duration,
    /// Add two short stretches at the first rate, in which the coordinator is killed and then paused
    #[arg(long)]
    faults: bool,
    /// Add a stretch at the first rate, in which this many nodes restart one after another, the oldest first
    #[arg(long)]
    roll: Option<usize>,
    #[command(flatten)]
    mix: Mix,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
}

pub async fn run(rig: &Rig, args: &Args) -> Result<()> {
    let traffic = rig.traffic(args.mix);
    let watcher = traffic.clone();
    tokio::spawn(async move { watcher.nodes.watch_readiness().await });
    traffic.offer(0.0, sleep(args.calm)).await;
    println!("calm");
    let calm = stretch(rig, &traffic, 0.0, lasting(args.calm)).await?;
    let mut added = 0;
    for &rate in &args.rates {
        println!("{rate} new columns a second for {:?}", args.duration);
        let tally = stretch(rig, &traffic, rate, lasting(args.duration)).await?;
        println!(
            "  plain p99        {:.2} times the calm one",
            tally.plain.millis(0.99) / calm.plain.millis(0.99)
        );
        added += tally.columns;
    }
    for fault in [Fault::Kill, Fault::Pause].into_iter().filter(|_| args.faults) {
        println!("{} new columns a second; the coordinator's fate: {fault:?}", args.rates[0]);
        added += stretch(rig, &traffic, args.rates[0], strike(rig, fault)).await?.columns;
    }
    if let Some(count) = args.roll {
        println!("{} new columns a second while {count} nodes restart", args.rates[0]);
        added += stretch(rig, &traffic, args.rates[0], roll(rig, count)).await?.columns;
    }
    check_agreement(rig, added).await
}

/// What the cluster had done by some moment.
struct Reading {
    at: Instant,
    sequence: Sequence,
    metrics: Metrics,
    cpu: BTreeMap<String, Duration>,
}

impl Reading {
    async fn take(rig: &Rig) -> Result<Self> {
        let cpu = |process: Process| (process.name.clone(), rig.cluster.usage(&process.name).cpu);
        let (sequence, metrics) = (sequence(rig).await?, Metrics::read(&nodes_of(&rig.cluster)).await);
        Ok(Self {
            at: Instant::now(),
            sequence,
            metrics,
            cpu: rig.cluster.processes().into_iter().map(cpu).collect(),
        })
    }

    fn seconds(&self, before: &Self) -> f64 {
        (self.at - before.at).as_secs_f64()
    }

    fn rate(&self, before: &Self, counter: &str) -> f64 {
        self.metrics.growth(&before.metrics, counter).iter().sum::<f64>().abs() / self.seconds(before)
    }

    fn cores(&self, before: &Self, process: &str) -> f64 {
        (self.cpu[process] - before.cpu[process]).as_secs_f64() / self.seconds(before)
    }
}

/// Offers one stretch of traffic and prints its figures.
async fn stretch(
    rig: &Rig,
    traffic: &Arc<Traffic>,
    rate: f64,
    during: impl Future<Output = Result<()>>,
) -> Result<Tally> {
    let before = Reading::take(rig).await?;
    let (tally, outcome) = traffic.offer(rate, during).await;
    outcome?;
    if rate > 0.0 {
        println!(
            "  added            {:.0} columns a second",
            tally.columns as f64 / before.at.elapsed().as_secs_f64()
        );
        println!("  adding writes    {}", spread(&tally.adding));
    }
    println!("  plain writes     {}\n  queries          {}", spread(&tally.plain), spread(&tally.queries));
    let after = Reading::take(rig).await?;
    if rate > 0.0 {
        print_entries(rig, &before, &after).await?;
    }
    print_costs(rig, &before, &after).await?;
    print_per_node(&before, &after);
    let batches = after.rate(&before, "catalog_resends_total") * after.seconds(&before);
    println!("  resends          {} requests, {batches:.0} batches", tally.resends);
    ensure!(tally.wrong.is_empty(), "{} wrong outcomes, such as: {}", tally.wrong.len(), tally.wrong[0]);
    Ok(tally)
}

async fn print_entries(rig: &Rig, before: &Reading, after: &Reading) -> Result<()> {
    let ratio = |over: &str, under: &str| after.rate(before, over) / after.rate(before, under);
    let [draft, put] = ["draft", "put"].map(|step| {
        1e3 * ratio(&format!("catalog_{step}_seconds_sum"), &format!("catalog_{step}_seconds_count"))
    });
    println!("  an entry         {draft:.1} ms to draft, {put:.1} ms to put");
    let [load, verdict] =
        ["load", "verdict"].map(|step| waits(before, after, &format!("catalog_{step}_seconds")));
    println!("  a schema load    {load}\n  a verdict        {verdict}");
    let (entries, gap) = entries_and_longest_gap(rig, before.sequence.next()).await?;
    let (rate, puts) =
        (entries as f64 / after.seconds(before), ratio("catalog_puts_total", "catalog_commits_total"));
    println!(
        "  entries          {rate:.1} a second, {puts:.3} puts each, longest gap {} ms",
        gap.as_millis()
    );
    Ok(())
}

/// The mean of one of the nodes' histograms, and how much of it lies past some of its buckets.
fn waits(before: &Reading, after: &Reading, histogram: &str) -> String {
    let part = |suffix: &str| {
        after.rate(before, &format!("{histogram}_{suffix}"))
            / after.rate(before, &format!("{histogram}_count"))
    };
    let over = [64, 128, 256, 512].map(|millis| {
        let within = part(&format!("bucket{{le=\"{}\"}}", f64::from(millis) / 1e3));
        format!("{:.1}% over {millis}", 100.0 * (1.0 - within))
    });
    format!("mean {:.1} ms; {}", 1e3 * part("sum"), over.join(", "))
}

async fn print_costs(rig: &Rig, before: &Reading, after: &Reading) -> Result<()> {
    let counters =
        ["blob_gets", "blob_puts", "catalog_tail_reads", "catalog_relayed_reads", "catalog_schema_loads"];
    let [gets, puts, direct, relayed, loads] =
        counters.map(|name| after.rate(before, &format!("{name}_total")));
    println!(
        "  each second      {gets:.0} gets, {puts:.0} puts, {direct:.0} tail reads of the store and {relayed:.0} of \
         relays, {loads:.0} schema loads"
    );
    let cores =
        |role| rig.cluster.names(role).iter().map(|name| after.cores(before, name)).collect::<Vec<_>>();
    let (mut nodes, store) = (cores(Role::Node), cores(Role::Store).iter().sum::<f64>());
    nodes.sort_by(f64::total_cmp);
    let (all, median, busiest) = (nodes.iter().sum::<f64>(), nodes[nodes.len() / 2], nodes[nodes.len() - 1]);
    let coordinator = after.cores(before, &rig.coordinator().await?);
    println!(
        "  cores            nodes {all:.1} (median {median:.3}, coordinator {coordinator:.3}, busiest {busiest:.3}), \
         store {store:.1}"
    );
    let mut memory: Vec<_> =
        rig.running_nodes().iter().map(|name| rig.cluster.usage(name).memory / 1_000_000).collect();
    memory.sort_unstable();
    println!(
        "  memory           median node {} MB, largest {} MB",
        memory[memory.len() / 2],
        memory[memory.len() - 1]
    );
    Ok(())
}

/// What must not grow in step with the cluster.
fn print_per_node(before: &Reading, after: &Reading) {
    let median_and_most = |mut values: Vec<f64>, scale: f64| {
        values.sort_by(f64::total_cmp);
        let at = |index| values.get(index).map_or(f64::NAN, |value| value / scale);
        format!("{:.0} / {:.0}", at(values.len() / 2), at(values.len().saturating_sub(1)))
    };
    let counters = ["peer_probe_calls", "peer_log_calls", "catalog_tail_reads", "catalog_relayed_reads"];
    let [probes, log, direct, relayed] = counters.map(|name| {
        median_and_most(
            after.metrics.growth(&before.metrics, &format!("{name}_total")),
            after.seconds(before),
        )
    });
    println!(
        "  median / busiest {} connections in; each second {probes} probes, {log} pushes and commits, {direct} tail \
         reads of the store and {relayed} of relays",
        median_and_most(after.metrics.each("peer_connections_in"), 1.0)
    );
}

/// Unlike a bare sleep, it counts from when the stretch begins.
async fn lasting(duration: Duration) -> Result<()> {
    sleep(duration).await;
    Ok(())
}

async fn roll(rig: &Rig, count: usize) -> Result<()> {
    for name in rig.cluster.names(Role::Node).iter().take(count) {
        rig.cluster.restart(name).await?;
    }
    Ok(())
}

/// Removes the coordinator in the middle of a stretch, and waits until it is a member again.
async fn strike(rig: &Rig, fault: Fault) -> Result<()> {
    sleep(PAUSE).await;
    let name = &rig.coordinator().await?;
    match fault {
        Fault::Kill => rig.cluster.kill(name).await?,
        Fault::Pause => rig.cluster.pause(name)?,
    }
    sleep(PAUSE).await;
    match fault {
        Fault::Kill => rig.cluster.spawn(name)?,
        Fault::Pause => rig.cluster.resume(name)?,
    }
    sleep(PAUSE).await;
    rig.cluster.wait_ready(name).await
}

async fn sequence(rig: &Rig) -> Result<Sequence> {
    rig.status("node1").await?["sequence"].as_u64().map(Sequence).context("no sequence is given")
}

/// Every node has this machine's clock, so the times in entries can be compared.
async fn entries_and_longest_gap(rig: &Rig, first: Sequence) -> Result<(usize, Duration)> {
    let entries = read_entries(&rig.bucket, first, 64);
    let times: Vec<_> = entries.map_ok(|entry| entry.author.wall_time).try_collect().await?;
    let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
    Ok((times.len(), Duration::from_nanos(gap.max(0) as u64)))
}

/// Checks that all nodes hold one catalog, and that a full replay has every column exactly once.
async fn check_agreement(rig: &Rig, added: u64) -> Result<()> {
    let names = rig.running_nodes();
    for attempt in 1.. {
        let all = try_join_all(names.iter().map(|name| rig.status(name))).await?;
        // A shard may have moved between two of the answers.
        if all.iter().all(|status| status["sequence"] == all[0]["sequence"]) {
            ensure!(
                all.iter().all(|status| status["digest"] == all[0]["digest"]),
                "the nodes' digests differ"
            );
            break;
        }
        ensure!(attempt < MAX_COMPARISONS, "the nodes never stood at one sequence");
    }
    let audit = windlass_log::audit(&rig.bucket).await?;
    let tables = audit.whole.parts.into_iter().filter(|(part, _)| part.table.is_some());
    let tables = tables.filter_map(|(_, state)| PartState::into_table(state));
    let columns: u64 = tables.map(|table| table.column_count() as u64).sum();
    let expected = (rig.estate.width() * rig.estate.size.tables) as u64 + added;
    ensure!(columns == expected, "the catalog has {columns} columns, not {expected}");
    println!(
        "all {} nodes have one digest; a full replay equals the checkpoint and has {columns} columns",
        names.len()
    );
    Ok(())
}
