//! One round of measurements on one cluster.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_base::Env;
use windlass_harness::{Cluster, Role};
use windlass_load::client::{Body, WRITE_TIMEOUT, rows};
use windlass_load::data::{Device, HEADLINE_FIELD};
use windlass_load::local::flush;

use crate::Aged;
use crate::history::{RETIRED, bucket_of};

/// Each with whether it is gated.
pub const FIGURES: [(&str, bool); 9] = [
    ("Cold start, until all shards answer, ms", true),
    ("Takeover after a kill, the same, ms", true),
    ("Flush of a second's rows, ms", true),
    ("A device's latest reading, ms", true),
    ("A site's last hour, ms", true),
    ("Memory of a node, MB", true),
    ("Memory of a store process, MB", true),
    ("A retired device's last row, cold, ms", false),
    ("Largest manifest, kB", false),
];
pub type Sample = [f64; FIGURES.len()];

const QUERIES: usize = 200;
const FLUSHES: i64 = 9;
const POLL: Duration = Duration::from_millis(5);
const PATIENCE: Duration = Duration::from_secs(60);
/// For the nodes to share out the shards, and to merge and fetch what they would after a takeover.
const SETTLING: Duration = Duration::from_secs(8);

pub async fn round(aged: &Aged, round: u16) -> Result<Sample> {
    let (cluster, names) = (&aged.cluster, aged.cluster.names(Role::Node));
    kill_nodes(cluster).await?;
    names.iter().try_for_each(|name| cluster.wipe(name))?;
    let began = Instant::now();
    names.iter().try_for_each(|name| cluster.spawn(name))?;
    answered(aged).await?;
    let cold_start = since(began);
    try_join_all(names.iter().map(|name| cluster.wait_ready(name))).await?;
    let (database, table) = &aged.retired;
    let retired = timed(aged, database, &latest(table, RETIRED)).await?;
    sleep(SETTLING).await;

    let (mut flushes, mut latests, mut hours) = (Vec::new(), Vec::new(), Vec::new());
    for sample in i64::from(round) * FLUSHES..i64::from(round + 1) * FLUSHES {
        write_second(aged, sample).await?;
        let began = Instant::now();
        flush(&aged.run.nodes).await?;
        flushes.push(since(began));
    }
    let fleet = &aged.run.fleet;
    for device in fleet.devices.iter().cycle().step_by(7).take(QUERIES) {
        let (database, table) = place_of(aged, device);
        latests.push(timed(aged, database, &latest(table, &device.name)).await?);
        hours.push(timed(aged, database, &last_hour(aged, device)).await?);
    }
    let memory = |role| {
        let names = cluster.names(role);
        names.iter().map(|name| cluster.usage(name).own_memory as f64 / 1e6).sum::<f64>() / names.len() as f64
    };
    let (node, store) = (memory(Role::Node), memory(Role::Store));
    let (takeover, manifest) = (takeover(aged).await?, largest_manifest(cluster).await?);
    Ok([
        cold_start,
        takeover,
        median(flushes),
        median(latests),
        median(hours),
        node,
        store,
        retired,
        manifest,
    ])
}

pub async fn kill_nodes(cluster: &Cluster) -> Result<()> {
    let running = cluster.names(Role::Node).into_iter().filter(|name| cluster.is_running(name));
    try_join_all(running.map(async |name| cluster.kill(&name).await)).await.map(drop)
}

/// Kills the owner of the longest history.
async fn takeover(aged: &Aged) -> Result<f64> {
    let owners = rows(&aged.run.nodes.query(0, &aged.retired.0, "SELECT owner FROM system.shards").await?)?;
    let owner = owners.first().and_then(|row| row["owner"].as_str()).context("a shard has no owner")?;
    let began = Instant::now();
    aged.cluster.kill(owner).await?;
    answered(aged).await?;
    Ok(since(began))
}

/// Waits until a node can list every database's segments, for which all shards must be serving.
async fn answered(aged: &Aged) -> Result<()> {
    let names = aged.cluster.names(Role::Node);
    let node = names.iter().position(|name| aged.cluster.is_running(name)).context("no node is running")?;
    let (nodes, deadline) = (&aged.run.nodes, Instant::now() + PATIENCE);
    let answer = async |database: &String| {
        while let Err(failure) = nodes.query(node, database, "SELECT count(*) FROM system.segments").await {
            ensure!(Instant::now() < deadline, "{database} does not answer: {failure}");
            sleep(POLL).await;
        }
        Ok(())
    };
    try_join_all(aged.run.fleet.databases.iter().map(answer)).await.map(drop)
}

async fn write_second(aged: &Aged, sample: i64) -> Result<()> {
    let fleet = &aged.run.fleet;
    let mut bodies = vec![Vec::new(); fleet.databases.len()];
    fleet
        .senders
        .iter()
        .for_each(|it| _ = fleet.write_batch(it, sample..sample + 1, &mut bodies[it.database]));
    for (database, lines) in fleet.databases.iter().zip(bodies).filter(|(_, lines)| !lines.is_empty()) {
        aged.run.nodes.write(0, database, &Body::plain(lines), WRITE_TIMEOUT).await?;
    }
    Ok(())
}

async fn largest_manifest(cluster: &Cluster) -> Result<f64> {
    let bucket = bucket_of(&Env::system(), cluster)?;
    let mut largest = 0;
    for shard in windlass_log::audit(&bucket).await?.whole.catalog.shards() {
        let stored = bucket.get(&crate::history::manifest_key(shard)).await?;
        largest = largest.max(stored.map_or(0, |it| it.body.len()));
    }
    Ok(largest as f64 / 1e3)
}

fn place_of<'a>(aged: &'a Aged, device: &Device) -> (&'a str, &'a str) {
    let table = &aged.run.fleet.tables[device.table];
    (&aged.run.fleet.databases[table.database], &table.name)
}

fn latest(table: &str, device: &str) -> String {
    format!("SELECT * FROM \"{table}\" WHERE device = '{device}' ORDER BY time DESC LIMIT 1")
}

fn last_hour(aged: &Aged, device: &Device) -> String {
    let fleet = &aged.run.fleet;
    let (table, site) = (&fleet.tables[device.table], &fleet.senders[device.sender].site);
    format!(
        "SELECT date_bin(interval '1 minute', time) AS time, avg(\"{}\") FROM \"{}\" \
         WHERE site = '{site}' AND time >= to_timestamp({}) GROUP BY 1 ORDER BY 1",
        table.fields[HEADLINE_FIELD].name,
        table.name,
        fleet.shape.origin - 3600
    )
}

/// The milliseconds of a query that must give rows.
async fn timed(aged: &Aged, database: &str, sql: &str) -> Result<f64> {
    let began = Instant::now();
    let answer = aged.run.nodes.query(0, database, sql).await?;
    let took = since(began);
    ensure!(!rows(&answer)?.is_empty(), "{sql} gave no row");
    Ok(took)
}

fn since(began: Instant) -> f64 {
    began.elapsed().as_secs_f64() * 1e3
}

pub fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
