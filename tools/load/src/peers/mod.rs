//! The workload on which other databases were measured, run on each of several databases in turn.

mod queries;
pub mod shapes;
mod target;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use self::target::{Peer, Target};
use crate::client::Body;
use crate::data::{PEER_INTERVAL_SECONDS, PeerBatch, PeerData, SECOND};
use crate::local::ClusterArgs;
use crate::mix::{Latency, segment_bytes, unix_now};

const LONE_WRITES: i64 = 200;
/// A database that acknowledges once a second would otherwise take minutes.
const LONE_WRITES_LIMIT: Duration = Duration::from_secs(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
/// InfluxDB 3 Core allows 2,000, and the lone writer needs one.
const INFLUXDB3_TABLES: usize = 1999;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args, Clone, Debug)]
pub struct PeerArgs {
    /// The numbers of tables to run with; up to 10 share the devices evenly, more by Zipf's law
    #[arg(long, value_delimiter = ',', default_value = "10,80000")]
    pub tables: Vec<usize>,
    #[arg(long, default_value_t = 60_000)]
    pub devices: usize,
    /// Lines for each device
    #[arg(long, default_value_t = 120)]
    pub samples: usize,
    /// Writes in flight
    #[arg(long, default_value_t = 32)]
    pub connections: usize,
    /// Decides all data [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Also time the queries before compaction. Their CPU time then counts against the settled figure
    #[arg(long)]
    pub fresh_queries: bool,
    /// Take the stored bytes once they have not shrunk for this long. Replaced files may be kept for 90 s
    #[arg(long, default_value = "100s", value_parser = humantime::parse_duration)]
    pub shrink_pause: Duration,
    /// Also start and measure this VictoriaMetrics binary
    #[arg(long)]
    pub victoria_metrics: Option<PathBuf>,
    /// Also start and measure this InfluxDB 3 Core binary, on no more tables than it allows
    #[arg(long)]
    pub influxdb3: Option<PathBuf>,
    /// Flags for `influxdb3 serve`, separated by spaces
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    pub influxdb3_flags: String,
    /// Also measure a running database: name=N,url=U,dialect=sql|promql[,token=T][,pid=P][,dir=D]
    #[arg(long)]
    pub peer: Vec<Peer>,
    /// Measure only the others
    #[arg(long)]
    pub without_windlass: bool,
}

/// One database on one number of tables. A figure that could not be measured is absent.
#[derive(Serialize)]
pub struct Figures {
    pub name: String,
    pub tables: usize,
    pub figures: BTreeMap<String, f64>,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, {} tables", self.name, self.tables)?;
        self.figures.iter().try_for_each(|(name, value)| write!(f, "\n  {name:<58}{value:>10.3}"))
    }
}

/// Measures every database at every size, printing each result as it comes.
pub async fn run(cluster: &ClusterArgs, args: &PeerArgs) -> Result<Vec<Figures>> {
    let seed = args.seed.unwrap_or(u64::from(unix_now().subsec_nanos()));
    let origin = (unix_now().as_secs() as i64 - args.samples as i64 * PEER_INTERVAL_SECONDS) / 60 * 60 - 120;
    let mut all = Vec::new();
    for &tables in &args.tables {
        let mut add = async |target: Target, tables| {
            let data = Arc::new(PeerData::new(seed, args.devices, tables, origin));
            let name = target.name.clone();
            let figures =
                measure(Arc::new(target), &data, tables, args).await.with_context(|| name.clone())?;
            all.push(Figures { name, tables, figures });
            println!("{}", all[all.len() - 1]);
            anyhow::Ok(())
        };
        let database = format!("peers_{seed}_{tables}");
        if !args.without_windlass {
            add(Target::windlass(cluster, &database).await?, tables).await?;
        }
        if let Some(binary) = &args.victoria_metrics {
            add(Target::victoria_metrics(binary, &database).await?, tables).await?;
        }
        if let Some(binary) = &args.influxdb3 {
            let target = Target::influxdb3(binary, &args.influxdb3_flags, &database).await?;
            add(target, tables.min(INFLUXDB3_TABLES)).await?;
        }
        for peer in &args.peer {
            add(Target::running(peer, &database), tables).await?;
        }
    }
    Ok(all)
}

async fn measure(
    target: Arc<Target>,
    data: &Arc<PeerData>,
    tables: usize,
    args: &PeerArgs,
) -> Result<BTreeMap<String, f64>> {
    let mut figures = BTreeMap::new();
    let mut note =
        |name: &str, value: Option<f64>| figures.extend(value.map(|value| (name.to_owned(), value)));
    let (cpu_before, bytes_before, start) = (target.cpu_seconds(), target.stored_bytes(), Instant::now());
    let millions_per_cpu = |points: f64| Some(points / 1e6 / (target.cpu_seconds()? - cpu_before?));

    let turns = Arc::new(Semaphore::new(args.connections));
    let send =
        |batch| tokio::spawn(saturate(target.clone(), data.clone(), batch, args.samples, turns.clone()));
    let sent = futures::future::try_join_all(data.batches().into_iter().map(send)).await?;
    let points = sent.into_iter().sum::<Result<u64>>()? as f64;
    note("million points a second", Some(points / 1e6 / start.elapsed().as_secs_f64()));
    note("million points per CPU-second, to the last acknowledgement", millions_per_cpu(points));

    let with_queries = tables == queries::TABLES;
    if with_queries && args.fresh_queries {
        target.make_visible().await?;
        for (name, millis) in queries::time_all(&target, data, args.samples, 0).await? {
            note(&format!("query p50 ms, fresh: {name}"), Some(millis));
        }
    }
    target.settle().await?;
    let settled_cpu = target.cpu_seconds().zip(cpu_before).map(|(now, before)| now - before);
    note("million points per CPU-second, flushed and compacted", millions_per_cpu(points));
    if with_queries {
        for (name, millis) in queries::time_all(&target, data, args.samples, 1).await? {
            note(&format!("query p50 ms, settled: {name}"), Some(millis));
        }
    }
    note("lone writer p50 ms", Some(lone_writer(&target, data.origin).await?.millis(0.5)));
    let cpu_before_wait = target.cpu_seconds();
    let bytes = target.settled_bytes(args.shrink_pause).await.zip(bytes_before);
    let with_wait = || Some(points / 1e6 / (settled_cpu? + target.cpu_seconds()? - cpu_before_wait?));
    note("million points per CPU-second, until space is back", with_wait());
    note("stored bytes a point, in segments", segment_bytes(&target.nodes).await.map(|bytes| bytes / points));
    note("stored bytes a point, one replica", bytes.map(|(after, before)| (after - before) / points));
    Ok(figures)
}

async fn saturate(
    target: Arc<Target>,
    data: Arc<PeerData>,
    mut batch: PeerBatch,
    samples: usize,
    turns: Arc<Semaphore>,
) -> Result<u64> {
    let (mut points, mut size) = (0, 0);
    for _ in 0..samples {
        let mut lines = Vec::with_capacity(size + size / 16);
        points += data.write_next(&mut batch, &mut lines);
        size = lines.len();
        let _turn = turns.acquire().await?;
        insist(&target, &Body::plain(lines)).await?;
    }
    Ok(points)
}

/// Sends a body until it is saved.
async fn insist(target: &Target, body: &Body) -> Result<()> {
    let start = Instant::now();
    while let Err(failure) =
        target.nodes.write(target.nodes.pick(), &target.database, body, WRITE_TIMEOUT).await
    {
        anyhow::ensure!(!failure.is_final() && start.elapsed() < WRITE_TIMEOUT, failure);
        sleep(RETRY_PAUSE).await;
    }
    Ok(())
}

async fn lone_writer(target: &Target, origin: i64) -> Result<Latency> {
    let (mut latency, start) = (Latency::default(), Instant::now());
    for number in (0..LONE_WRITES).take_while(|_| start.elapsed() < LONE_WRITES_LIMIT) {
        let body = Body::plain(format!("lone,device=d0 value={number}.5 {}", (origin + number) * SECOND));
        let sent = Instant::now();
        target.nodes.write(target.nodes.pick(), &target.database, &body, WRITE_TIMEOUT).await?;
        latency.record(sent.elapsed());
    }
    Ok(latency)
}
