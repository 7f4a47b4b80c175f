//! A running cluster, and the faults that can be done to it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use windlass_local::{Layout, Process, Role, Signal, http_client};

use crate::ports::Ports;
use crate::spawner::Owned;
use crate::usage::Meter;
use crate::{Options, Usage};

/// Generous, because tests share small machines. Nothing here measures time.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(5);

/// Processes are named `node1`, `node2`, … and `store1`, `store2`, …
pub struct Cluster {
    dir: PathBuf,
    token: String,
    client: reqwest::Client,
    state: Mutex<State>,
    /// Absent when attached to a cluster that somebody else runs.
    origin: Option<Origin>,
}

struct Origin {
    up: Process,
    temporary: Option<TempDir>,
    _ports: Option<Ports>,
}

struct State {
    file: windlass_local::Cluster,
    up: Option<Owned>,
    /// The processes started here and not by `up`.
    children: BTreeMap<String, Owned>,
    meters: BTreeMap<String, Meter>,
}

impl Cluster {
    /// Runs `windlass up` and returns once it has printed `ready`.
    pub async fn start(options: Options) -> Result<Self> {
        let temporary = options.dir.is_none().then(|| TempDir::with_prefix("windlass-")).transpose()?;
        let dir = options.dir.as_deref().or(temporary.as_ref().map(TempDir::path)).expect("one is set");
        let dir = std::path::absolute(dir)?;
        let size = (options.nodes + options.later_nodes).max(options.store_nodes);
        let ports = options.port.is_none().then(|| Ports::reserve(size)).transpose()?;
        let port = options.port.or(ports.as_ref().map(|ports| ports.first)).expect("one is set");
        let up = options.up(&dir, port);
        let running = run_up(&up).await?;
        let mut cluster = Self::attach(&dir)?;
        cluster.state.get_mut().up = Some(running);
        cluster.origin = Some(Origin { up, temporary, _ports: ports });
        Ok(cluster)
    }

    /// Drives a cluster that is already running in `dir`. Only processes restarted through this value end
    /// with it.
    pub fn attach(dir: &Path) -> Result<Self> {
        let file = windlass_local::Cluster::read(dir)?;
        let token = file.token.clone();
        let state = State { file, up: None, children: BTreeMap::new(), meters: BTreeMap::new() };
        Ok(Self { dir: dir.into(), token, client: http_client(), state: Mutex::new(state), origin: None })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    pub fn client(&self) -> &reqwest::Client {
        &self.client
    }

    pub fn processes(&self) -> Vec<Process> {
        self.state.lock().file.processes.clone()
    }

    pub fn process(&self, name: &str) -> Result<Process> {
        self.state.lock().file.process(name).cloned()
    }

    pub fn names(&self, role: Role) -> Vec<String> {
        self.state.lock().file.with_role(role).map(|process| process.name.clone()).collect()
    }

    /// The URLs of the database nodes, running or not.
    pub fn urls(&self) -> Vec<String> {
        self.state.lock().file.with_role(Role::Node).map(|node| node.url.clone()).collect()
    }

    /// Changes how a process is started from its next launch on, for example with [`Process::set_binary`].
    pub fn edit(&self, name: &str, change: impl FnOnce(&mut Process)) -> Result<()> {
        change(self.state.lock().file.process_mut(name)?);
        Ok(())
    }

    pub fn is_running(&self, name: &str) -> bool {
        self.state.lock().pid(name).is_some()
    }

    /// How the last run ended, if it was launched here and has ended.
    pub fn exit_status(&self, name: &str) -> Option<ExitStatus> {
        self.state.lock().children.get_mut(name)?.0.try_wait().ok()?
    }

    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        let mut state = self.state.lock();
        state.usage(name);
        let pid = state.pid(name).with_context(|| format!("{name} is not running"))?;
        Ok(nix::sys::signal::kill(Pid::from_raw(pid as i32), signal)?)
    }

    pub fn pause(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGSTOP)
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGCONT)
    }

    /// Sends SIGKILL and waits until the process is gone.
    pub async fn kill(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGKILL)?;
        self.wait_exit(name).await
    }

    /// Sends SIGTERM and waits for the exit. It is an error if the status is known and is not 0.
    pub async fn drain(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGTERM)?;
        self.wait_exit(name).await?;
        if let Some(status) = self.exit_status(name) {
            ensure!(status.success(), "{name} ended with {status}. {}", self.process(name)?.log_tail());
        }
        Ok(())
    }

    /// Waits until the process is gone, counting its CPU time to the end.
    pub async fn wait_exit(&self, name: &str) -> Result<()> {
        let (deadline, pid) = (Instant::now() + PATIENCE, self.state.lock().pid(name));
        // The pid file's lock is released a moment before the sockets are, so wait for the process itself.
        let lingers = || pid.is_some_and(|pid| Path::new(&format!("/proc/{pid}/fd/2")).exists());
        while self.is_running(name) || lingers() {
            self.usage(name);
            ensure!(Instant::now() < deadline, "{name} did not exit. {}", self.process(name)?.log_tail());
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Deletes the folder of a stopped process.
    pub fn wipe(&self, name: &str) -> Result<()> {
        ensure!(!self.is_running(name), "{name} is still running");
        let dir = self.process(name)?.dir;
        std::fs::remove_dir_all(&dir).with_context(|| format!("cannot delete {}", dir.display()))
    }

    /// Starts a stopped process and returns at once.
    pub fn spawn(&self, name: &str) -> Result<()> {
        self.spawn_as(name, Process::clone)
    }

    /// Starts every store process, so that they begin a new store if their folders are empty. Returns at once.
    pub fn found_store(&self) -> Result<()> {
        self.names(Role::Store).iter().try_for_each(|name| self.spawn_as(name, Process::founding))
    }

    fn spawn_as(&self, name: &str, this_time: fn(&Process) -> Process) -> Result<()> {
        let mut state = self.state.lock();
        ensure!(state.pid(name).is_none(), "{name} is already running");
        let process = state.file.process_mut(name)?;
        for (variable, value) in self.origin.iter().flat_map(|origin| &origin.up.env) {
            process.env.entry(variable.clone()).or_insert_with(|| value.clone());
        }
        let child = Owned::spawn(&this_time(process))?;
        process.pid = child.0.id();
        state.children.insert(name.into(), child);
        state.file.write(&self.dir)
    }

    /// Waits for `GET /ready`. If the process exits first, the error quotes its log.
    pub async fn wait_ready(&self, name: &str) -> Result<()> {
        let ready = self.process(name)?.wait_ready(&self.client, PATIENCE, || !self.is_running(name)).await;
        ready.map_err(|error| match self.exit_status(name) {
            Some(status) => anyhow::anyhow!("{error:#}\nIt ended with {status}."),
            None => error,
        })
    }

    /// Starts a stopped process and waits until it is ready.
    pub async fn launch(&self, name: &str) -> Result<()> {
        self.spawn(name)?;
        self.wait_ready(name).await
    }

    /// A planned restart: drains the process and launches it again.
    pub async fn restart(&self, name: &str) -> Result<()> {
        self.drain(name).await?;
        self.launch(name).await
    }

    /// A planned restart into another binary.
    pub async fn restart_with(&self, name: &str, binary: &Path) -> Result<()> {
        self.edit(name, |process| process.set_binary(binary))?;
        self.restart(name).await
    }

    /// Describes one more node, set up like the first, and returns its name. It is not started.
    pub fn define_node(&self) -> Result<String> {
        let file = &mut self.state.lock().file;
        let first = file.with_role(Role::Node).next().context("the cluster has no node to copy")?;
        let port =
            first.url.rsplit(':').next().and_then(|port| port.parse().ok()).context("no port in URL")?;
        let node = Layout::node_like(first, &self.dir, port, file.with_role(Role::Node).count() as u16);
        let name = node.name.clone();
        file.processes.push(node);
        Ok(name)
    }

    /// Describes a further ring of store processes, and returns their names. They are not started.
    pub fn define_stores(&self, count: u16) -> Result<Vec<String>> {
        let file = &mut self.state.lock().file;
        let last = file.with_role(Role::Store).last().context("the cluster has no store process to copy")?;
        let ring = Layout::ring_after(last, &self.dir, count).context("the store cannot grow")?;
        let names = ring.iter().map(|store| store.name.clone()).collect();
        file.processes.extend(ring);
        Ok(names)
    }

    /// Starts one more node, waits until it is ready and returns its name.
    pub async fn add_node(&self) -> Result<String> {
        let name = self.define_node()?;
        self.launch(&name).await?;
        Ok(name)
    }

    /// Usage over all runs of a process. A run that exits by itself counts up to the last call.
    pub fn usage(&self, name: &str) -> Usage {
        self.state.lock().usage(name)
    }

    pub fn total_usage(&self) -> Usage {
        self.processes().iter().map(|process| self.usage(&process.name)).sum()
    }

    /// Stops the whole cluster in good order, as Ctrl-C on `up` does. The data stays.
    pub async fn stop(&self) -> Result<()> {
        self.total_usage();
        let mut up = self.state.lock().up.take().context("`up` was not started here, or is stopped")?;
        nix::sys::signal::kill(Pid::from_raw(up.0.id() as i32), Signal::SIGTERM)?;
        let deadline = Instant::now() + PATIENCE;
        while !up.exited() {
            ensure!(Instant::now() < deadline, "`up` did not stop");
            self.total_usage();
            sleep(POLL).await;
        }
        let status = up.0.wait()?;
        ensure!(status.success(), "`up` ended with {status}. {}", self.origin()?.up.log_tail());
        Ok(())
    }

    /// Kills whatever still runs, all at once, and runs `up` again on the same folder and ports.
    pub async fn reopen(&self) -> Result<()> {
        let up = &self.origin()?.up;
        self.total_usage();
        self.state.lock().kill_all();
        for process in self.processes() {
            self.wait_exit(&process.name).await?;
        }
        let running = run_up(up).await?;
        let mut state = self.state.lock();
        state.up = Some(running);
        state.file = windlass_local::Cluster::read(&self.dir)?;
        Ok(())
    }

    fn origin(&self) -> Result<&Origin> {
        self.origin.as_ref().context("the cluster was not started here")
    }
}

impl State {
    fn pid(&mut self, name: &str) -> Option<u32> {
        let child = self.children.get_mut(name).and_then(|child| (!child.exited()).then(|| child.0.id()));
        child.or_else(|| self.file.process(name).ok()?.running_pid())
    }

    fn usage(&mut self, name: &str) -> Usage {
        let pid = self.pid(name);
        self.meters.entry(name.into()).or_default().read(pid)
    }

    fn kill_all(&mut self) {
        for process in &self.file.processes {
            process.signal(Signal::SIGKILL);
        }
        self.up = None;
        self.children.clear();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let Some(origin) = &mut self.origin else { return };
        let state = self.state.get_mut();
        state.kill_all();
        // A process that is still dying could write to the folder after it is deleted.
        let deadline = std::time::Instant::now() + PATIENCE;
        while state.file.processes.iter().any(|process| process.signal(Signal::SIGKILL))
            && std::time::Instant::now() < deadline
        {
            std::thread::sleep(POLL);
        }
        if let Some(dir) = origin.temporary.take_if(|_| std::thread::panicking()) {
            eprintln!("the cluster's logs are kept in {}", dir.keep().display());
        }
    }
}

async fn run_up(up: &Process) -> Result<Owned> {
    std::fs::create_dir_all(&up.dir)?;
    std::fs::write(&up.log, "")?;
    let mut running = Owned::spawn(up)?;
    let deadline = Instant::now() + PATIENCE;
    while !std::fs::read(&up.log)?.split(|byte| *byte == b'\n').any(|line| line.starts_with(b"ready")) {
        ensure!(!running.exited() && Instant::now() < deadline, "`up` did not get ready. {}", up.log_tail());
        sleep(POLL).await;
    }
    Ok(running)
}
