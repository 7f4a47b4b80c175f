//! Starts the processes of a local cluster, reports their deaths, and stops them in a safe order.

use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use windlass_local::{Cluster, Lifetime, Process, Role, Signal, http_client};
use windlass_store::orders::RETIRED;

use crate::serve::noted_cluster;

const START_PATIENCE: Duration = Duration::from_secs(120);
/// For each role. A node that cannot flush in this time is killed, and its WAL is replayed at the next start.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const NOTE_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(10);

pub struct Supervisor {
    dir: PathBuf,
    cluster: Cluster,
    /// Those that have not been seen to exit.
    children: Vec<(Process, Child)>,
}

impl Supervisor {
    pub fn new(dir: &Path, cluster: Cluster) -> Self {
        Self { dir: dir.into(), cluster, children: Vec::new() }
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Returns when all are ready.
    pub async fn start_stores(&mut self) -> Result<()> {
        // The secrets are on disk before any data depends on them.
        self.cluster.write(&self.dir)?;
        // Every folder of the store is here, so if all are empty, no other process can have its data.
        let is_new = !self.cluster.with_role(Role::Store).any(|it| windlass_store::has_joined(&it.dir));
        self.start(Role::Store, is_new).await
    }

    /// The same, once the store runs.
    pub async fn start_nodes(&mut self) -> Result<()> {
        self.start(Role::Node, false).await?;
        self.note_cluster_id().await
    }

    /// Stops the nodes that run, and starts all with `binary`.
    pub async fn restart_nodes(&mut self, binary: &Path) -> Result<()> {
        self.end(Role::Node, Signal::SIGINT).await;
        self.end(Role::Node, Signal::SIGKILL).await;
        for (_, mut child) in self.children.extract_if(.., |it| it.0.role == Role::Node) {
            child.wait()?;
        }
        self.cluster
            .processes
            .iter_mut()
            .filter(|it| it.role == Role::Node)
            .for_each(|it| it.set_binary(binary));
        self.start_nodes().await
    }

    async fn start(&mut self, role: Role, is_founding: bool) -> Result<()> {
        for process in self.cluster.processes.iter_mut().filter(|process| process.role == role) {
            let mut started = if is_founding { process.founding() } else { process.clone() };
            let child = started.spawn(Lifetime::Bound)?;
            process.pid = started.pid;
            self.children.push((process.clone(), child));
        }
        self.cluster.write(&self.dir)?;
        // One process can wait for ever on another that has died, so any exit ends the wait.
        let waiting: Vec<_> = self.cluster.with_role(role).cloned().collect();
        tokio::select! {
            ready = all_ready(&waiting) => ready,
            exit = self.next_exit() => bail!("{}", exit?),
        }
    }

    /// A node that is restarted from cluster.json then founds no second cluster, even if every folder is empty.
    async fn note_cluster_id(&mut self) -> Result<()> {
        let node = self.cluster.with_role(Role::Node).next().context("the cluster has no node")?;
        // From its folder, since the flags for the nodes may have replaced the token. It is noted as the node gets ready.
        let deadline = Instant::now() + NOTE_PATIENCE;
        let id = loop {
            match noted_cluster(&node.dir) {
                Some(id) => break id.to_string(),
                None if Instant::now() < deadline => sleep(POLL).await,
                None => {
                    eprintln!("{} has not noted the cluster's ID, so cluster.json lacks it", node.name);
                    return Ok(());
                }
            }
        };
        for node in self.cluster.processes.iter_mut().filter(|process| process.role == Role::Node) {
            node.env.insert("WINDLASS_CLUSTER_ID".into(), id.clone());
        }
        self.cluster.write(&self.dir)
    }

    /// Says so whenever a process ends. It is not restarted.
    pub async fn report_exits(&mut self) -> Result<()> {
        loop {
            eprintln!("{}", self.next_exit().await?);
        }
    }

    async fn next_exit(&mut self) -> Result<String> {
        let mut exits = signal(SignalKind::child())?;
        loop {
            for index in 0..self.children.len() {
                if let Some(status) = self.children[index].1.try_wait()? {
                    let (process, _) = self.children.swap_remove(index);
                    return Ok(match status.code() {
                        Some(0) => format!("{} has stopped", process.name),
                        Some(_) => format!("{} has failed ({status}). {}", process.name, process.log_tail()),
                        None => format!("{} has ended ({status})", process.name),
                    });
                }
            }
            exits.recv().await;
        }
    }

    /// Stops the nodes first, because they flush to the store.
    pub async fn stop(&mut self) {
        // Others may have restarted processes or added some.
        if let Ok(current) = Cluster::read(&self.dir) {
            self.cluster = current;
        }
        // SIGINT skips a node's grace time: no load balancer is waiting to turn elsewhere.
        self.end(Role::Node, Signal::SIGINT).await;
        self.end(Role::Store, Signal::SIGTERM).await;
    }

    /// Kills whatever is left.
    pub async fn kill(&mut self) {
        for (_, mut child) in self.children.drain(..) {
            // Both fail only if the child is already gone.
            let _ = child.kill();
            let _ = child.wait();
        }
        self.end(Role::Node, Signal::SIGKILL).await;
        self.end(Role::Store, Signal::SIGKILL).await;
    }

    async fn end(&self, role: Role, signal: Signal) {
        for process in self.cluster.with_role(role) {
            process.signal(signal);
            process.signal(Signal::SIGCONT);
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        while self.cluster.with_role(role).any(|process| process.running_pid().is_some())
            && Instant::now() < deadline
        {
            sleep(POLL).await;
        }
    }
}

async fn all_ready(processes: &[Process]) -> Result<()> {
    let client = http_client();
    for process in processes {
        tokio::select! {
            ready = process.wait_ready(&client, START_PATIENCE, || false) => ready?,
            () = until_retired(&client, process) => {}
        }
    }
    Ok(())
}

/// A store process that has been retired never gets ready, and nothing depends on it. Nor does a superseded site's node.
async fn until_retired(client: &reqwest::Client, store: &Process) {
    let reason = async || client.get(format!("{}/ready", store.url)).send().await?.text().await;
    while !reason()
        .await
        .is_ok_and(|text| text.starts_with(RETIRED) || text.contains(windlass_node::SUPERSEDED))
    {
        sleep(POLL).await;
    }
}
