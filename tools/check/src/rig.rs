//! A cluster that things can be done to, and that can be healed again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use windlass_harness::{Cluster, Minio, Process, Role, Signal};
use windlass_load::local::ClusterArgs;

use crate::network::{Loss, Network};

/// What tells a node where its bucket is.
pub(crate) const STORE_FLAGS: [&str; 2] = ["--store", "--store-bucket"];
pub(crate) const STORE_KEYS: [&str; 2] = ["WINDLASS_STORE_ACCESS_KEY", "WINDLASS_STORE_SECRET_KEY"];
const MINIO: &str = "minio";
const READY_WITHIN: Duration = Duration::from_secs(60);

/// One thing that goes wrong, to processes named as in `cluster.json`.
#[derive(Clone, Debug, PartialEq)]
pub enum Harm {
    Kill(String),
    /// A kill that takes the process's disk with it.
    Destroy(String),
    Pause(String),
    /// Concerns the connections that the first opens to the second.
    Cut(String, String, Loss),
}

pub struct Rig {
    pub cluster: Arc<Cluster>,
    pub nodes: Vec<String>,
    /// The bundled store's processes but for those that were retired, or MinIO.
    pub stores: Vec<String>,
    pub segment_store: Option<Minio>,
    pub network: Option<Network>,
    pub args: ClusterArgs,
    minio: Option<Minio>,
    harms: Mutex<Vec<Harm>>,
}

impl Rig {
    pub async fn start(args: &ClusterArgs, network: Option<Network>) -> Result<Self> {
        let (options, minio) = args.options().await?;
        let cluster = Arc::new(Cluster::start(options).await?);
        let stores = if minio.is_some() { vec![MINIO.into()] } else { cluster.names(Role::Store) };
        let nodes = cluster.names(Role::Node);
        let rig = Self {
            cluster,
            nodes,
            stores,
            segment_store: None,
            network,
            args: args.clone(),
            minio,
            harms: Mutex::default(),
        };
        // Started by the checker, a process gets its group ID and its exit status can be read.
        rig.cluster.stop().await?;
        rig.cut(&[])?;
        for (number, process) in rig.cluster.processes().iter().enumerate() {
            let prefix = network.map(|network| network.prefix(number)).unwrap_or_default();
            rig.cluster.edit(&process.name, |process| drop(process.argv.splice(..0, prefix)))?;
        }
        rig.heal().await?;
        Ok(rig)
    }

    pub async fn grow_store(&mut self) -> Result<()> {
        let first = self.cluster.processes().len();
        for (number, name) in (first..).zip(self.cluster.define_stores(3)?) {
            let prefix = self.network.map(|network| network.prefix(number)).unwrap_or_default();
            self.cluster.edit(&name, |process| drop(process.argv.splice(..prefix.len(), prefix)))?;
            self.stores.push(name);
        }
        self.heal().await
    }

    pub fn has_grown(&self) -> bool {
        self.cluster.names(Role::Store).len() > self.args.store_nodes.into()
    }

    pub fn on_minio(&self) -> bool {
        self.minio.is_some()
    }

    pub fn zone_of(&self, name: &str) -> Option<String> {
        let process = self.cluster.process(name).ok()?;
        process.env.get("WINDLASS_ZONE").or(process.env.get("WINDLASS_STORE_ZONE")).cloned()
    }

    pub fn node_number(&self, name: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node == name)
    }

    /// Takes effect at the process's next start.
    pub fn set_binary(&self, name: &str, binary: &Path) -> Result<()> {
        self.cluster.edit(name, |process| process.argv[self.binary_position()] = binary.display().to_string())
    }

    pub fn binary(&self, name: &str) -> Result<PathBuf> {
        Ok(self.cluster.process(name)?.argv[self.binary_position()].as_str().into())
    }

    /// Runs a client command against a node, with that node's own binary. The error is what it printed.
    pub async fn command(&self, node: &str, arguments: &[&str]) -> Result<()> {
        let mut command = tokio::process::Command::new(self.binary(node)?);
        command
            .args(arguments)
            .env("WINDLASS_URL", self.cluster.process(node)?.url)
            .env("WINDLASS_TOKEN", self.cluster.token());
        run(&mut command).await
    }

    /// Runs a command that goes straight to the bucket of `node`, which may belong to another cluster.
    pub async fn bucket_command(&self, node: &Process, arguments: &[&str]) -> Result<()> {
        let ran = run(&mut self.on_bucket(node, arguments)?).await;
        ran.with_context(|| format!("`windlass {}` failed", arguments.join(" ")))
    }

    pub fn on_bucket(&self, node: &Process, arguments: &[&str]) -> Result<tokio::process::Command> {
        let mut command = tokio::process::Command::new(self.binary(&self.nodes[0])?);
        command.args(arguments).envs(&node.env).kill_on_drop(true);
        for flag in STORE_FLAGS {
            command.args([flag, node.flag(flag).unwrap_or_default()]);
        }
        Ok(command)
    }

    fn binary_position(&self) -> usize {
        self.network.map_or(0, |network| network.prefix(0).len())
    }

    /// Does all of it as nearly at once as it can.
    pub async fn inflict(&self, harms: &[Harm]) -> Result<()> {
        self.harms.lock().extend_from_slice(harms);
        if harms.iter().any(|harm| matches!(harm, Harm::Cut(..))) {
            self.cut(&self.harms.lock())?;
        }
        for harm in harms {
            match harm {
                Harm::Kill(name) | Harm::Destroy(name) => self.signal(name, Signal::SIGKILL),
                Harm::Pause(name) => self.signal(name, Signal::SIGSTOP),
                Harm::Cut(..) => {}
            }
        }
        for harm in harms {
            if let Harm::Kill(name) | Harm::Destroy(name) = harm {
                self.cluster.wait_exit(name).await?;
            }
            if let Harm::Destroy(name) = harm {
                self.cluster.wipe(name)?;
            }
        }
        Ok(())
    }

    /// The processes that have ended although nothing killed them.
    pub fn fallen(&self) -> Vec<Process> {
        let harms = self.harms.lock();
        let killed = |name: &str| {
            harms.iter().any(|harm| matches!(harm, Harm::Kill(n) | Harm::Destroy(n) if n == name))
        };
        let mut processes = self.cluster.processes();
        processes.retain(|process| !self.cluster.is_running(&process.name) && !killed(&process.name));
        processes
    }

    /// Ends all partitions and pauses, and starts nothing.
    pub fn release(&self) -> Result<()> {
        let harms = std::mem::take(&mut *self.harms.lock());
        self.cut(&[])?;
        for harm in harms {
            if let Harm::Pause(name) = harm {
                self.signal(&name, Signal::SIGCONT);
            }
        }
        Ok(())
    }

    /// Undoes all harm, starts whatever is not running, and waits until everything is ready.
    pub async fn heal(&self) -> Result<()> {
        self.release()?;
        let processes = self.cluster.processes();
        for process in processes.iter().filter(|process| !self.cluster.is_running(&process.name)) {
            self.cluster.spawn(&process.name)?;
        }
        let deadline = Instant::now() + READY_WITHIN;
        for process in processes.iter().filter(|it| it.role == Role::Node || self.stores.contains(&it.name)) {
            let ready = tokio::time::timeout_at(deadline, self.cluster.wait_ready(&process.name)).await;
            ready.with_context(|| {
                format!("{} is not ready after {READY_WITHIN:?}. {}", process.name, process.log_tail())
            })??;
        }
        Ok(())
    }

    /// Polls until `condition` holds and returns how long that took, or nothing once `limit` has passed.
    pub async fn until(limit: Duration, mut condition: impl AsyncFnMut() -> bool) -> Option<Duration> {
        let start = Instant::now();
        while !condition().await {
            if start.elapsed() > limit {
                return None;
            }
            sleep(Duration::from_millis(200)).await;
        }
        Some(start.elapsed())
    }

    /// A process that has already ended is reported by [`Self::fallen`], not here.
    fn signal(&self, name: &str, signal: Signal) {
        match &self.minio {
            Some(minio) if name == MINIO => {
                _ = nix::sys::signal::kill(Pid::from_raw(minio.pid() as i32), signal);
            }
            _ => drop(self.cluster.signal(name, signal)),
        }
    }

    fn cut(&self, harms: &[Harm]) -> Result<()> {
        let Some(network) = self.network else { return Ok(()) };
        let (processes, mut cuts) = (self.cluster.processes(), Vec::new());
        for harm in harms {
            let Harm::Cut(from, to, loss) = harm else { continue };
            // MinIO opens no connections.
            let Some(from) = processes.iter().position(|process| process.name == *from) else { continue };
            let addresses = match processes.iter().find(|process| process.name == *to) {
                Some(process) => vec![Some(process.url.as_str()), process.flag("--peer-listen")],
                None => vec![self.minio.as_ref().map(|minio| minio.s3.url.as_str())],
            };
            let ports = addresses.into_iter().filter_map(|address| address?.rsplit(':').next()?.parse().ok());
            cuts.extend(ports.map(|port| (from, port, *loss)));
        }
        network.set(processes.len(), &cuts)
    }
}

/// Runs a command to its end. The error is what it printed.
pub(crate) async fn run(command: &mut tokio::process::Command) -> Result<()> {
    let output = command.kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
