//! A cluster on this machine, as the command line describes it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::time::{Instant, sleep};
use windlass_harness::{Cluster, Minio, Options, Role};

use crate::client::{Nodes, send};

pub const FLUSH_PATH: &str = "/api/node/flush";
pub const COMPACT_PATH: &str = "/api/node/compact";
const SETTLE_TIMEOUT: Duration = Duration::from_secs(1800);
const REPLICAS: usize = 3;

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArgs {
    /// The windlass binary [default: the one beside this program]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    #[arg(long, default_value_t = 6)]
    pub nodes: u16,
    /// Query nodes to start as well
    #[arg(long, default_value_t = 0)]
    pub query_nodes: u16,
    #[arg(long, default_value_t = 3)]
    pub store_nodes: u16,
    /// Deal the nodes and the store processes to this many zones
    #[arg(long)]
    pub zones: Option<u8>,
    /// Where data and logs are kept [default: a temporary folder that is deleted]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The first of the cluster's ports [default: free ones]
    #[arg(long)]
    pub port: Option<u16>,
    /// Slow the store to S3's latency: 50 ms a put, 15 ms a get
    #[arg(long)]
    pub s3_like: bool,
    /// Run on this MinIO binary in place of the bundled store
    #[arg(long, conflicts_with = "s3_like")]
    pub minio: Option<PathBuf>,
    /// Flags for every `windlass serve`, separated by spaces
    #[arg(long, allow_hyphen_values = true, default_value = "", hide_default_value = true)]
    pub serve_flags: String,
}

impl ClusterArgs {
    /// A cluster of `nodes` on the bundled store, in a temporary folder.
    pub fn new(binary: impl Into<PathBuf>, nodes: u16) -> Self {
        let (binary, serve_flags) = (Some(binary.into()), String::new());
        Self {
            binary,
            nodes,
            query_nodes: 0,
            store_nodes: 3,
            zones: None,
            dir: None,
            port: None,
            s3_like: false,
            minio: None,
            serve_flags,
        }
    }

    pub fn binary(&self) -> Result<PathBuf> {
        let beside = || Ok(std::env::current_exe()?.with_file_name("windlass"));
        let binary = self.binary.clone().map_or_else(beside, anyhow::Ok)?;
        binary.canonicalize().with_context(|| format!("no windlass binary at {}", binary.display()))
    }

    /// What to start. MinIO, if asked for, is already running and stops when dropped.
    pub async fn options(&self) -> Result<(Options, Option<Minio>)> {
        let minio = match &self.minio {
            Some(binary) => Some(Minio::start(binary).await?),
            None => None,
        };
        let options = Options {
            nodes: self.nodes,
            query_nodes: self.query_nodes,
            store_nodes: self.store_nodes,
            zones: self.zones,
            dir: self.dir.clone(),
            port: self.port,
            store_latency: self.s3_like.then_some((50, 15)),
            s3: minio.as_ref().map(|minio| minio.s3.clone()),
            serve_flags: self.serve_flags.split_whitespace().map(String::from).collect(),
            ..Options::new(self.binary()?)
        };
        Ok((options, minio))
    }
}

/// Has every node flush and compact all that it owns.
pub async fn settle(nodes: &Nodes) -> Result<()> {
    order_all(nodes, COMPACT_PATH).await.context("cannot flush and compact")
}

pub async fn flush(nodes: &Nodes) -> Result<()> {
    order_all(nodes, FLUSH_PATH).await.context("cannot flush")
}

async fn order_all(nodes: &Nodes, path: &str) -> Result<()> {
    let requests =
        (0..nodes.urls.len()).map(|node| send(nodes.post(node, path).timeout(SETTLE_TIMEOUT), 200));
    futures::future::try_join_all(requests).await?;
    Ok(())
}

/// Starts a cluster on the last `cores` cores that this tool may use, and keeps the tool to the others.
pub async fn start_confined(options: Options, cores: Option<usize>) -> Result<Cluster> {
    let Some(cores) = cores else { return Cluster::start(options).await };
    let allowed = sched_getaffinity(None)?;
    let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    ensure!(
        (1..allowed.len()).contains(&cores),
        "--cores must leave one of the {} to this tool",
        allowed.len()
    );
    let (own, clusters) = allowed.split_at(allowed.len() - cores);
    // Processes inherit the cores of the thread that starts them.
    confine_threads(clusters)?;
    let cluster = Cluster::start(options).await;
    confine_threads(own)?;
    cluster
}

fn confine_threads(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    for thread in own_threads()? {
        // It may have ended meanwhile.
        let _ = sched_setaffinity(Pid::from_raw(thread), &set);
    }
    Ok(())
}

pub(crate) fn own_threads() -> Result<Vec<i32>> {
    let threads = std::fs::read_dir("/proc/self/task")?;
    threads.map(|thread| Ok(thread?.file_name().to_string_lossy().parse()?)).collect()
}

/// A size, once it has not fallen by a hundredth for `pause`.
pub async fn shrunk(pause: Duration, size: impl Fn() -> Option<f64>) -> Option<f64> {
    let (mut least, mut since) = (size()?, Instant::now());
    while since.elapsed() < pause {
        sleep(Duration::from_secs(1)).await;
        let now = size()?;
        if now < least * 0.99 {
            (least, since) = (now, Instant::now());
        }
    }
    size()
}

/// Disk space that one replica of everything takes in the bundled store.
pub fn bytes_per_replica(cluster: &Cluster) -> Option<u64> {
    let stores: Vec<_> =
        cluster.processes().into_iter().filter(|process| process.role == Role::Store).collect();
    let bytes: u64 = stores.iter().map(|store| disk_usage(&store.dir)).sum();
    bytes.checked_div(stores.len().min(REPLICAS) as u64)
}

/// Bytes allocated under a path. Files that vanish meanwhile count as nothing.
pub fn disk_usage(path: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk_usage(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len().min(file.blocks() * 512)),
    }
}

/// A stall of one second leaves thousands of requests open, each on a connection of its own.
pub fn raise_file_limit() -> Result<()> {
    Ok(windlass_harness::make_room_for_files()?)
}
