//! A database under measurement: how to reach it, what it has used, and how to make it finish its work.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use windlass_harness::{Cluster, Minio, Usage};

use crate::client::{Nodes, send};
use crate::local::{ClusterArgs, bytes_per_replica, disk_usage, settle, shrunk};

const PATIENCE: Duration = Duration::from_secs(600);
/// The others delete what they replace at once, so they need no more than this of `--shrink-pause`.
const PEER_SHRINK_PAUSE: Duration = Duration::from_secs(20);
/// A database that uses less of a core than this has finished its background work.
const IDLE_CORES: f64 = 0.2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    /// `/api/v3/query_sql`, as Windlass and InfluxDB 3 serve it.
    Sql,
    /// VictoriaMetrics' Prometheus API.
    PromQl,
}

/// A database that somebody else runs.
#[derive(Clone, Debug)]
pub struct Peer {
    name: String,
    url: String,
    dialect: Dialect,
    token: String,
    pid: Option<u32>,
    dir: Option<PathBuf>,
}

impl FromStr for Peer {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let get = |key: &str| text.split(',').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='));
        let dialect = match get("dialect") {
            Some("sql") => Dialect::Sql,
            Some("promql") => Dialect::PromQl,
            _ => bail!("dialect= must be sql or promql"),
        };
        Ok(Self {
            name: get("name").context("name= is missing")?.into(),
            url: get("url").context("url= is missing")?.into(),
            dialect,
            token: get("token").unwrap_or("none").into(),
            pid: get("pid").map(str::parse).transpose().context("pid= is not a number")?,
            dir: get("dir").map(PathBuf::from),
        })
    }
}

enum Processes {
    Windlass { cluster: Box<Cluster>, _minio: Option<Box<Minio>> },
    Other { pid: Option<u32>, dir: Option<PathBuf>, _owned: Option<Box<(tokio::process::Child, TempDir)>> },
}

pub(super) struct Target {
    pub name: String,
    pub nodes: Nodes,
    pub dialect: Dialect,
    pub database: String,
    processes: Processes,
}

impl Target {
    pub async fn windlass(args: &ClusterArgs, database: &str) -> Result<Self> {
        let (mut options, minio) = args.options().await?;
        options.dir = options.dir.map(|dir| dir.join(database));
        let cluster = Box::new(Cluster::start(options).await?);
        let nodes = Nodes::new(cluster.urls(), cluster.token());
        let processes = Processes::Windlass { cluster, _minio: minio.map(Box::new) };
        Ok(Self {
            name: "windlass".into(),
            nodes,
            dialect: Dialect::Sql,
            database: database.into(),
            processes,
        })
    }

    pub async fn victoria_metrics(binary: &Path, database: &str) -> Result<Self> {
        let flags = |dir: &str, address: &str| {
            vec![format!("-storageDataPath={dir}"), format!("-httpListenAddr={address}")]
        };
        Self::start("victoria-metrics", Dialect::PromQl, binary, flags, database).await
    }

    pub async fn influxdb3(binary: &Path, extra_flags: &str, database: &str) -> Result<Self> {
        let flags = |dir: &str, address: &str| {
            let fixed = "serve --node-id n --object-store file --without-auth --disable-telemetry-upload";
            // Without this, a build on stock DataFusion fails every aggregate.
            let lenient =
                "--datafusion-config=datafusion.execution.skip_physical_aggregate_schema_check:true";
            let words = fixed.split(' ').chain([lenient, "--data-dir", dir, "--http-bind", address]);
            words.chain(extra_flags.split_whitespace()).map(String::from).collect()
        };
        Self::start("influxdb3", Dialect::Sql, binary, flags, database).await
    }

    /// Starts another database on an empty folder and a free port, which `flags` is given.
    async fn start(
        name: &str,
        dialect: Dialect,
        binary: &Path,
        flags: impl FnOnce(&str, &str) -> Vec<String>,
        database: &str,
    ) -> Result<Self> {
        let dir = TempDir::with_prefix(name)?;
        let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let child = tokio::process::Command::new(binary)
            .args(flags(&dir.path().to_string_lossy(), &address.to_string()))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run {}", binary.display()))?;
        let (nodes, start) = (Nodes::new(vec![format!("http://{address}")], "none"), Instant::now());
        while send(nodes.get(0, "/health"), 200).await.is_err() {
            ensure!(start.elapsed() < Duration::from_secs(30), "{name} did not start");
            sleep(Duration::from_millis(50)).await;
        }
        let processes = Processes::Other {
            pid: child.id(),
            dir: Some(dir.path().into()),
            _owned: Some(Box::new((child, dir))),
        };
        Ok(Self { name: name.into(), nodes, dialect, database: database.into(), processes })
    }

    pub fn running(peer: &Peer, database: &str) -> Self {
        Self {
            name: peer.name.clone(),
            nodes: Nodes::new(vec![peer.url.clone()], &peer.token),
            dialect: peer.dialect,
            database: database.into(),
            processes: Processes::Other { pid: peer.pid, dir: peer.dir.clone(), _owned: None },
        }
    }

    pub fn cpu_seconds(&self) -> Option<f64> {
        let usage = match &self.processes {
            Processes::Windlass { cluster, .. } => cluster.total_usage(),
            Processes::Other { pid, .. } => Usage::of((*pid)?)?,
        };
        Some(usage.cpu.as_secs_f64())
    }

    pub fn stored_bytes(&self) -> Option<f64> {
        let bytes = match &self.processes {
            Processes::Windlass { cluster, .. } => bytes_per_replica(cluster)?,
            Processes::Other { dir, .. } => disk_usage(dir.as_ref()?),
        };
        Some(bytes as f64)
    }

    /// The stored bytes once they have not shrunk for `pause`.
    pub async fn settled_bytes(&self, pause: Duration) -> Option<f64> {
        let is_ours = matches!(self.processes, Processes::Windlass { .. });
        shrunk(if is_ours { pause } else { pause.min(PEER_SHRINK_PAUSE) }, || self.stored_bytes()).await
    }

    /// VictoriaMetrics acknowledges writes some seconds before queries see them.
    pub async fn make_visible(&self) -> Result<()> {
        if self.dialect == Dialect::PromQl {
            send(self.nodes.get(0, "/internal/force_flush").timeout(PATIENCE), 200).await?;
        }
        Ok(())
    }

    /// Asks for a flush and a full compaction where there is a way to, then waits until the database is idle.
    pub async fn settle(&self) -> Result<()> {
        if matches!(self.processes, Processes::Windlass { .. }) {
            settle(&self.nodes).await?;
        } else if self.dialect == Dialect::PromQl {
            self.make_visible().await?;
            self.wait_idle().await;
            send(self.nodes.get(0, "/internal/force_merge"), 200).await?;
        }
        self.wait_idle().await;
        Ok(())
    }

    async fn wait_idle(&self) {
        let start = Instant::now();
        while let Some(before) = self.cpu_seconds().filter(|_| start.elapsed() < PATIENCE) {
            sleep(Duration::from_secs(2)).await;
            if self.cpu_seconds().is_none_or(|after| after - before < 2.0 * IDLE_CORES) {
                return;
            }
        }
    }
}
