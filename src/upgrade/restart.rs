//! The two ways in which a roll restarts a process.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::process::Command;
use windlass_local::{Cluster, Lifetime, Process, Role, http_client};
use windlass_server::api::{ClusterView, NodeView};

use super::levels::Levels;
use crate::client::Client;

pub enum Restarter {
    /// The operator's shell command.
    Command(String),
    Local(Local),
}

impl Restarter {
    pub async fn restart(&self, node: &NodeView) -> Result<()> {
        let command = match self {
            Self::Local(local) => return local.restart(&node.name).await,
            Self::Command(command) => command,
        };
        let url = reqwest::Url::parse(&node.url).with_context(|| format!("{} has a bad URL", node.name))?;
        // Variables, not substitution: a node chooses its own name, and must not choose what runs here.
        let variables = [
            ("NODE_NAME", &*node.name),
            ("NODE_URL", &node.url),
            ("NODE_HOST", url.host_str().unwrap_or("")),
        ];
        let mut shell = Command::new("sh");
        let status = shell
            .args(["-c", command])
            .envs(variables)
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .status()
            .await?;
        ensure!(status.success(), "the command for {} ended with {status}", node.name);
        Ok(())
    }
}

/// A cluster started with `up`.
pub struct Local {
    dir: PathBuf,
    cluster: Mutex<Cluster>,
    binary: Option<PathBuf>,
    levels: Option<Levels>,
    patience: Duration,
}

impl Local {
    pub fn open(dir: &Path, binary: Option<&Path>, patience: Duration) -> Result<Self> {
        let cluster =
            Cluster::read(dir).context("no cluster started with `up` was found: pass --dir, or --exec")?;
        let binary = binary.map(std::path::absolute).transpose()?;
        let mut levels = None;
        if let Some(binary) = &binary {
            // Found out before any node is stopped.
            let version = std::process::Command::new(binary).arg("--version").output();
            let version = version.with_context(|| format!("cannot run {}", binary.display()))?.stdout;
            let version = version.strip_prefix(b"windlass ");
            let version =
                version.with_context(|| format!("{} is not a windlass binary", binary.display()))?;
            levels = Levels::of(&String::from_utf8_lossy(version));
        }
        Ok(Self { dir: dir.into(), cluster: Mutex::new(cluster), binary, levels, patience })
    }

    /// Fails if the cluster's level, or its store's, keeps the binary out.
    pub async fn check_levels(&self, view: &ClusterView) -> Result<()> {
        let Some(levels) = self.levels else { return Ok(()) };
        let stores: Vec<_> = self.cluster.lock().with_role(Role::Store).cloned().collect();
        let store_level = async |store: &Process| {
            let metrics =
                http_client().get(format!("{}/metrics", store.url)).send().await.ok()?.text().await.ok()?;
            let line = metrics.lines().find(|line| line.starts_with("windlass_store_committed_level"))?;
            line.rsplit(' ').next()?.parse().ok()
        };
        let store = join_all(stores.iter().map(store_level)).await.into_iter().flatten().max().unwrap_or(1);
        levels.reach(Levels { database: view.committed_level, store })
    }

    pub fn client(&self) -> Result<Client> {
        let cluster = self.cluster.lock();
        let node = cluster.with_role(Role::Node).find(|node| node.running_pid().is_some());
        Ok(Client::local(&node.context("no node is running")?.url, &cluster.token))
    }

    pub fn names(&self, role: Role) -> Vec<String> {
        self.cluster.lock().with_role(role).map(|process| process.name.clone()).collect()
    }

    /// Starts what an earlier roll, or a crash, left down: `up` does not. A node that was forgotten stays down.
    pub async fn start_stopped(&self, view: &ClusterView) -> Result<()> {
        let expected: Vec<_> = view
            .nodes
            .iter()
            .map(|node| &node.name)
            .chain(view.absent.iter().map(|node| &node.name))
            .collect();
        let mut stopped = self.cluster.lock().processes.clone();
        stopped.retain(|process| {
            process.running_pid().is_none()
                && (process.role == Role::Store || expected.contains(&&process.name))
        });
        let start = async |process: &Process| {
            self.restart(&process.name)
                .await
                .map(|()| println!("{}: was down, and is ready again", process.name))
        };
        join_all(stopped.iter().map(start)).await.into_iter().collect()
    }

    /// Stopping a store process while another is behind would stop the store.
    pub async fn wait_for_store(&self) -> Result<()> {
        let stores: Vec<_> = self.cluster.lock().with_role(Role::Store).cloned().collect();
        for store in stores {
            store.wait_ready(&http_client(), self.patience, || store.running_pid().is_none()).await?;
        }
        Ok(())
    }

    /// Drains the process, starts it again and waits until it is ready.
    pub async fn restart(&self, name: &str) -> Result<()> {
        let mut process = self.cluster.lock().process(name)?.clone();
        process.stop(self.patience).await?;
        if let Some(binary) = &self.binary {
            process.set_binary(binary);
        }
        let mut child = process.spawn(Lifetime::Detached)?;
        {
            let mut cluster = self.cluster.lock();
            *cluster.process_mut(name)? = process.clone();
            cluster.write(&self.dir)?;
        }
        process.wait_ready(&http_client(), self.patience, || !matches!(child.try_wait(), Ok(None))).await
    }
}
