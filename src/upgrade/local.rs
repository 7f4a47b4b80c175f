//! Restarting the processes of a cluster started with `up`, and remembering what they ran.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_local::{Cluster, Lifetime, Process, Role, http_client};
use windlass_server::api::ClusterView;

use super::levels::Levels;
use super::restart::{POLL, Patience, Release};
use crate::client::Client;

/// In the cluster's folder: the binary that each process ran before the roll, and copies of those since replaced.
const EARLIER: &str = "earlier";
const LIST: &str = "binaries.json";
/// A release that is being turned back may hang, so it gets only this long to drain.
const UNDO_DRAIN: Duration = Duration::from_secs(20);

pub struct Local {
    dir: PathBuf,
    cluster: Mutex<Cluster>,
    binary: Option<PathBuf>,
    /// That binary's release.
    pub version: Option<String>,
    levels: Option<Levels>,
    binaries: BTreeMap<String, Binaries>,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Binaries {
    /// Where the process's binary is installed.
    path: PathBuf,
    /// What it ran before the roll: the same, or a copy if another has been installed there.
    earlier: PathBuf,
}

impl Local {
    pub fn open(dir: &Path, binary: Option<&Path>) -> Result<Self> {
        let cluster =
            Cluster::read(dir).context("no cluster started with `up` was found: pass --dir, or --exec")?;
        let binary = binary.map(std::path::absolute).transpose()?;
        let (mut release, mut levels) = (None, None);
        if let Some(binary) = &binary {
            // Found out before any node is stopped.
            let version = std::process::Command::new(binary).arg("--version").output();
            let version = version.with_context(|| format!("cannot run {}", binary.display()))?.stdout;
            let version = version.strip_prefix(b"windlass ");
            let version =
                version.with_context(|| format!("{} is not a windlass binary", binary.display()))?;
            let version = String::from_utf8_lossy(version);
            (release, levels) = (version.split_whitespace().next().map(String::from), Levels::of(&version));
        }
        let dir = std::path::absolute(dir)?;
        let list = std::fs::read(dir.join(EARLIER).join(LIST)).ok();
        let binaries = list.and_then(|list| serde_json::from_slice(&list).ok()).unwrap_or_default();
        Ok(Self { dir, cluster: Mutex::new(cluster), binary, version: release, levels, binaries })
    }

    /// Notes what each process runs now, as what a bad verdict goes back to. One that the last roll left on trial
    /// keeps its note.
    pub fn note_binaries(&mut self, still_on_trial: &[String]) -> Result<()> {
        let folder = self.dir.join(EARLIER);
        std::fs::create_dir_all(&folder)?;
        for process in &self.cluster.get_mut().processes {
            let (runs, noted) = (PathBuf::from(&process.argv[0]), self.binaries.get(&process.name));
            if noted.is_none() || !still_on_trial.contains(&process.name) {
                let path = noted.filter(|_| runs.starts_with(&folder)).map_or(&runs, |it| &it.path).clone();
                let earlier = copy_if_replaced(process, &folder)?.unwrap_or(runs);
                self.binaries.insert(process.name.clone(), Binaries { path, earlier });
            }
        }
        for file in std::fs::read_dir(&folder)? {
            let path = file?.path();
            if self.binaries.values().all(|it| it.earlier != path) {
                std::fs::remove_file(path)?;
            }
        }
        Ok(std::fs::write(folder.join(LIST), serde_json::to_vec_pretty(&self.binaries)?)?)
    }

    /// Fails if the cluster's level, or its store's, keeps the binary out.
    pub async fn check_levels(&self, view: &ClusterView) -> Result<()> {
        let Some(levels) = self.levels else { return Ok(()) };
        let store_level = async |store: &Process| {
            let metrics =
                http_client().get(format!("{}/metrics", store.url)).send().await.ok()?.text().await.ok()?;
            let line = metrics.lines().find(|line| line.starts_with("windlass_store_committed_level"))?;
            line.rsplit(' ').next()?.parse().ok()
        };
        let store = join_all(self.all(Role::Store).iter().map(store_level)).await.into_iter().flatten().max();
        levels.reach(Levels { database: view.committed_level, store: store.unwrap_or(1) })
    }

    pub fn has_node_at(&self, url: &str) -> bool {
        self.all(Role::Node).iter().any(|node| node.url == url)
    }

    fn all(&self, role: Role) -> Vec<Process> {
        self.cluster.lock().with_role(role).cloned().collect()
    }

    /// Starts what a roll cannot begin without: the store's processes, and a node to ask. `up` restarts neither.
    pub async fn start_essentials(&self, patience: Patience) -> Result<Client> {
        let is_down = |process: &Process| process.running_pid().is_none();
        let start = async |process: &Process| {
            // Its own binary may be the reason why it is down.
            if self.launch(&process.name, Path::new(&process.argv[0]), patience.whole).await.is_err() {
                self.restart(&process.name, Release::New, patience).await?;
            }
            println!("{}: was down, and is ready again", process.name);
            anyhow::Ok(())
        };
        let (stores, nodes) = (self.all(Role::Store), self.all(Role::Node));
        join_all(stores.iter().filter(|it| is_down(it)).map(start))
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        let node =
            nodes.iter().find(|node| !is_down(node)).or(nodes.first()).context("the cluster has no node")?;
        if is_down(node) {
            start(node).await?;
        }
        Ok(Client::local(&node.url, &self.cluster.lock().token))
    }

    /// Restarts the store's processes in turn. If one fails, those that were restarted go back.
    pub async fn restart_stores(&self, patience: Patience) -> Result<()> {
        let stores = self.all(Role::Store);
        let restart = async |store: &Process, release| {
            // Stopping a store process while another is behind would stop the store.
            for other in stores.iter().filter(|other| other.name != store.name) {
                other.wait_ready(&http_client(), patience.whole, || other.running_pid().is_none()).await?;
            }
            let began = Instant::now();
            // It may have much to catch up on.
            self.restart(&store.name, release, Patience { start: patience.whole, ..patience }).await?;
            println!("{}: ready again after {:.1?}", store.name, began.elapsed());
            anyhow::Ok(())
        };
        for (index, store) in stores.iter().enumerate() {
            if let Err(error) = restart(store, Release::New).await {
                for store in stores[..=index].iter().rev() {
                    restart(store, Release::Earlier).await.with_context(|| format!("{error:#}"))?;
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// Drains the process, starts it again and waits until it is ready.
    pub async fn restart(&self, name: &str, release: Release, patience: Patience) -> Result<()> {
        let process = self.cluster.lock().process(name)?.clone();
        let (runs, noted) = (PathBuf::from(&process.argv[0]), self.binaries.get(name));
        let binary = match release {
            Release::New => self
                .binary
                .as_ref()
                .or(noted.map(|it| &it.path).filter(|_| runs.starts_with(self.dir.join(EARLIER)))),
            Release::Earlier => noted.map(|it| &it.earlier),
        };
        let drain = if release == Release::New { patience.whole } else { UNDO_DRAIN };
        if let Err(killed) = process.stop(drain).await {
            println!("{killed}");
            while process.running_pid().is_some() {
                sleep(POLL).await;
            }
        }
        self.launch(name, binary.unwrap_or(&runs), patience.start).await
    }

    async fn launch(&self, name: &str, binary: &Path, patience: Duration) -> Result<()> {
        let mut process = self.cluster.lock().process(name)?.clone();
        ensure!(binary.components().count() == 1 || binary.exists(), "{} is gone", binary.display());
        process.set_binary(binary);
        let mut child = process.spawn(Lifetime::Detached)?;
        {
            let mut cluster = self.cluster.lock();
            *cluster.process_mut(name)? = process.clone();
            cluster.write(&self.dir)?;
        }
        process.wait_ready(&http_client(), patience, || !matches!(child.try_wait(), Ok(None))).await
    }
}

/// If a new binary has been installed over the one that a process runs, saves the old one, which Linux still has.
fn copy_if_replaced(process: &Process, folder: &Path) -> Result<Option<PathBuf>> {
    let Some(running) = process.running_pid().map(|pid| PathBuf::from(format!("/proc/{pid}/exe"))) else {
        return Ok(None);
    };
    let installed = std::fs::canonicalize(&process.argv[0]).unwrap_or_default();
    let is_replaced = |link: PathBuf| link.as_os_str() == &*format!("{} (deleted)", installed.display());
    if !std::fs::read_link(&running).is_ok_and(is_replaced) {
        return Ok(None);
    }
    let file = std::fs::metadata(&running)?;
    let copy = folder.join(format!("windlass-{}-{}", file.ino(), file.mtime()));
    if !std::fs::metadata(&copy).is_ok_and(|copy| copy.len() == file.len()) {
        std::fs::copy(&running, &copy)
            .with_context(|| format!("cannot keep the earlier binary as {}", copy.display()))?;
    }
    Ok(Some(copy))
}
