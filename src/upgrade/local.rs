//! Restarting the processes of a cluster started with `up`.

mod stores;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::S3;
use windlass_local::{Cluster, Lifetime, PidFile, Process, Role, http_client};
use windlass_server::api::ClusterView;
use windlass_store::orders;

use self::stores::Store;
use super::binaries::Binaries;
use super::levels::Levels;
use super::restart::{POLL, Patience, Release};
use crate::bucket::local_store;
use crate::client::Client;

/// How long the store is given to say which of its processes are retired.
const STATUS_PATIENCE: Duration = Duration::from_secs(3);
/// A release that is being turned back may hang, so it gets only this long to drain.
const UNDO_DRAIN: Duration = Duration::from_secs(20);

pub struct Local {
    dir: PathBuf,
    cluster: Mutex<Cluster>,
    binary: Option<PathBuf>,
    binaries: Mutex<Binaries>,
    stores: Vec<Store>,
    /// The process of `up`, if it ran when this command began.
    up: Option<u32>,
    started: Mutex<Vec<Child>>,
}

/// What a binary's `--version` says after the program's name.
pub(super) fn version_of(binary: &Path) -> Result<String> {
    let said = std::process::Command::new(binary).arg("--version").output();
    let said = said.with_context(|| format!("cannot run {}", binary.display()))?.stdout;
    let version = said.strip_prefix(b"windlass ");
    let version = version.with_context(|| format!("{} is not a windlass binary", binary.display()))?;
    Ok(String::from_utf8_lossy(version).into_owned())
}

/// Fails if a binary of this version cannot take the part of `process` at the `committed` levels.
fn check_level(version: &str, process: &Process, committed: Levels) -> Result<()> {
    let binding = match process.role {
        Role::Node => Levels { store: 0, ..committed },
        Role::Store => Levels { database: 0, ..committed },
    };
    Levels::of(version).map_or(Ok(()), |levels| levels.reach(binding))
}

impl Local {
    pub fn open(dir: &Path, binary: Option<&Path>) -> Result<Self> {
        let cluster =
            Cluster::read(dir).context("no cluster started with `up` was found: pass --dir, or --exec")?;
        let (dir, binary) = (std::path::absolute(dir)?, binary.map(std::path::absolute).transpose()?);
        let stores = cluster.with_role(Role::Store).cloned().map(Store::new).collect();
        Ok(Self {
            binaries: Mutex::new(Binaries::open(&dir)),
            up: PidFile::holder(&Cluster::pid_of_up(&dir)),
            started: Mutex::default(),
            dir,
            cluster: Mutex::new(cluster),
            binary,
            stores,
        })
    }

    /// Fails if a level keeps out a binary that is to be run, and else notes what to turn back to.
    /// Returns the release that the nodes will run, if that is one.
    pub async fn prepare(&self, view: &ClusterView) -> Result<Option<String>> {
        let committed = Levels { database: view.committed_level, store: self.store_level().await };
        let processes = [self.all(Role::Node), self.serving_stores().await].concat();
        let (mut versions, mut releases) = (BTreeMap::new(), BTreeSet::new());
        let mut due = Vec::new();
        for process in processes {
            let version = match versions.entry(self.binary_of(&process, Release::New)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let version = version_of(unknown.key())?;
                    unknown.insert(version)
                }
            };
            check_level(version, &process, committed)?;
            if process.role == Role::Node {
                releases.insert(Levels::of(version).and(version.split_whitespace().next().map(String::from)));
            }
            due.push((process, version.clone()));
        }
        self.binaries.lock().note(&due, |process, earlier| {
            version_of(earlier).is_ok_and(|version| check_level(&version, process, committed).is_ok())
        })?;
        Ok(releases.pop_first().flatten().filter(|_| releases.is_empty()))
    }

    async fn store_level(&self) -> u16 {
        let level = async |store: &Process| {
            let metrics =
                http_client().get(format!("{}/metrics", store.url)).send().await.ok()?.text().await.ok()?;
            let line = metrics.lines().find(|line| line.starts_with("windlass_store_committed_level"))?;
            line.rsplit(' ').next()?.parse().ok()
        };
        join_all(self.all(Role::Store).iter().map(level)).await.into_iter().flatten().max().unwrap_or(1)
    }

    fn binary_of(&self, process: &Process, release: Release) -> PathBuf {
        match release {
            Release::New => self.binary.clone().unwrap_or_else(|| self.binaries.lock().installed(process)),
            Release::Earlier => self.binaries.lock().earlier(process),
        }
    }

    /// The store's processes, but for those that it says are retired. They never get ready again.
    async fn serving_stores(&self) -> Vec<Process> {
        let mut stores = self.all(Role::Store);
        // No roll changes the release of a fork's store.
        stores.retain(|store| !store.is_of_fork());
        let status = async {
            let bucket = Bucket::new(&Env::system(), Arc::new(S3::new(&local_store(&self.dir).ok()?).ok()?));
            timeout(STATUS_PATIENCE, bucket.get(orders::STATUS)).await.ok()?.ok()?
        };
        // No store retires its last three.
        if stores.len() > 3
            && let Some(status) = status.await
        {
            let status = String::from_utf8_lossy(&status.body);
            let index = |store: &Process| store.flag("--index")?.parse().ok();
            stores.retain(|store| !index(store).is_some_and(|index| orders::shows_retired(&status, index)));
        }
        stores
    }

    pub fn has_up_ended(&self) -> bool {
        self.up.is_some() && PidFile::holder(&Cluster::pid_of_up(&self.dir)) != self.up
    }

    /// Fails if `up` has ended, and with it the cluster. What this command started meanwhile must not outlive that.
    pub fn end_with_up(&self) -> Result<()> {
        if !self.has_up_ended() {
            return Ok(());
        }
        for mut child in self.started.lock().drain(..) {
            // Both fail only if it is gone already.
            _ = child.kill();
            _ = child.wait();
        }
        bail!(
            "`windlass up` has ended, so the roll has too; start the cluster, and run it again with --resume"
        )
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
        let (stores, nodes) = (self.serving_stores().await, self.all(Role::Node));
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

    /// Drains the process, starts it again and waits until it is ready.
    pub async fn restart(&self, name: &str, release: Release, patience: Patience) -> Result<()> {
        let process = self.cluster.lock().process(name)?.clone();
        let binary = self.binary_of(&process, release);
        self.binaries.lock().set_on_trial(|it| it == name, true)?;
        let drain = if release == Release::New { patience.whole } else { UNDO_DRAIN };
        if let Err(killed) = process.stop(drain).await {
            println!("{killed}");
            while process.running_pid().is_some() {
                sleep(POLL).await;
            }
        }
        self.launch(name, &binary, patience.start).await?;
        self.binaries.lock().set_on_trial(|it| it == name, release == Release::New)
    }

    async fn launch(&self, name: &str, binary: &Path, patience: Duration) -> Result<()> {
        let mut process = self.cluster.lock().process(name)?.clone();
        ensure!(binary.components().count() == 1 || binary.exists(), "{} is gone", binary.display());
        process.set_binary(binary);
        let index = {
            let mut started = self.started.lock();
            started.push(process.spawn(Lifetime::Detached)?);
            started.len() - 1
        };
        {
            let mut cluster = self.cluster.lock();
            *cluster.process_mut(name)? = process.clone();
            cluster.write(&self.dir)?;
        }
        let has_exited = || !matches!(self.started.lock()[index].try_wait(), Ok(None));
        self.unless_retired(&process, process.wait_ready(&http_client(), patience, has_exited)).await
    }
}
