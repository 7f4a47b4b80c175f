//! One process of a local cluster: starting it, waiting for it and stopping it.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
pub use nix::sys::signal::Signal;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{PidFile, port};

pub(crate) const PID_FILE_VARIABLE: &str = "WINDLASS_PID_FILE";
/// Every process of a fork has it.
pub(crate) const FORK_VARIABLE: &str = "WINDLASS_FORK";
const POLL: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const LOG_TAIL_BYTES: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A query node is started, stopped and rolled like any other. Only the file tells them apart.
    #[serde(alias = "query")]
    Node,
    Store,
}

/// What becomes of a started process when its starter dies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    /// On Linux it is killed when the starting *thread* ends, so that no orphan keeps a port.
    Bound,
    Detached,
}

/// An entry of `cluster.json`. Running `argv` with `env` starts the process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub url: String,
    /// Where a node takes PostgreSQL's protocol, as `HOST:PORT`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pg_address: Option<String>,
    pub pid: u32,
    pub argv: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub dir: PathBuf,
    pub log: PathBuf,
}

impl Process {
    /// The value that follows `flag` in `argv`.
    pub fn flag(&self, flag: &str) -> Option<&str> {
        self.argv.iter().skip_while(|word| *word != flag).nth(1).map(String::as_str)
    }

    /// Replaces the value that follows `flag` in `argv`, or appends both.
    pub fn set_flag(&mut self, flag: &str, value: impl ToString) {
        match self.argv.iter().position(|word| word == flag) {
            Some(at) if at + 1 < self.argv.len() => self.argv[at + 1] = value.to_string(),
            _ => self.argv.extend([flag.to_owned(), value.to_string()]),
        }
    }

    pub fn set_binary(&mut self, binary: &Path) {
        self.argv[0] = binary.display().to_string();
    }

    /// This store process as it is started to begin a new store, which `cluster.json` never has.
    pub fn founding(&self) -> Self {
        let mut first = self.clone();
        // A variable, which an earlier release passes over.
        first.env.insert("WINDLASS_STORE_FOUND".into(), "true".into());
        first
    }

    pub fn is_of_fork(&self) -> bool {
        self.env.contains_key(FORK_VARIABLE)
    }

    /// The ID of the process if it is running, whoever started it.
    pub fn running_pid(&self) -> Option<u32> {
        PidFile::holder(Path::new(self.env.get(PID_FILE_VARIABLE)?))
    }

    /// Starts the process with its output appended to its log, and notes its ID.
    pub fn spawn(&mut self, lifetime: Lifetime) -> Result<Child> {
        // A second copy of a running process has a better reason to fail, and gives it itself.
        if self.running_pid().is_none() {
            let addresses = ["--listen", "--peer-listen"].map(|flag| self.flag(flag)?.parse().ok());
            addresses.into_iter().flatten().try_for_each(port::wait_until_free)?;
        }
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot create {}", self.dir.display()))?;
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&self.log)
            .with_context(|| format!("cannot open {}", self.log.display()))?;
        let (program, arguments) = self.argv.split_first().context("argv is empty")?;
        let mut command = Command::new(program);
        // Those may be the source's settings, such as its segment store, or the address at which a node is called.
        for (name, _) in std::env::vars_os().filter(|_| self.is_of_fork()) {
            if name.to_str().is_some_and(|it| it.starts_with("WINDLASS_") && !it.starts_with("WINDLASS_LOG"))
            {
                command.env_remove(name);
            }
        }
        command.args(arguments).envs(&self.env).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Ctrl-C must reach only the starter, which stops the nodes before the store that they flush to.
        command.process_group(0);
        if lifetime == Lifetime::Bound {
            die_with_parent(&mut command);
        }
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        self.pid = child.id();
        Ok(child)
    }

    /// Sends `signal`. Returns whether the process was running.
    pub fn signal(&self, signal: Signal) -> bool {
        self.running_pid()
            .is_some_and(|pid| nix::sys::signal::kill(Pid::from_raw(pid as i32), signal).is_ok())
    }

    /// Sends SIGTERM and waits for the exit. After `patience` the process is killed, which is an error.
    pub async fn stop(&self, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        self.signal(Signal::SIGTERM);
        self.signal(Signal::SIGCONT);
        while self.running_pid().is_some() {
            if Instant::now() > deadline {
                self.signal(Signal::SIGKILL);
                bail!("{} did not stop within {patience:?} and was killed", self.name);
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Waits until `GET /ready` answers 200. Gives up as soon as `exited` returns true.
    pub async fn wait_ready(
        &self,
        client: &reqwest::Client,
        patience: Duration,
        mut exited: impl FnMut() -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + patience;
        loop {
            let answer = client.get(format!("{}/ready", self.url)).timeout(PROBE_TIMEOUT).send().await;
            let is_up = match answer {
                // A cordoned node never gets further.
                Ok(answer) => {
                    answer.status() == 200 || answer.text().await.is_ok_and(|it| it.contains("cordoned"))
                }
                Err(_) => false,
            };
            // Without the lock, the answer came from a stranger that has taken the port.
            let locked = || !self.env.contains_key(PID_FILE_VARIABLE) || self.running_pid().is_some();
            if exited() {
                bail!("{} exited. {}", self.name, self.log_tail());
            } else if is_up && locked() {
                return Ok(());
            } else if Instant::now() > deadline {
                bail!("{} was not ready within {patience:?}. {}", self.name, self.log_tail());
            }
            sleep(POLL).await;
        }
    }

    /// The end of the log, worded for an error message.
    pub fn log_tail(&self) -> String {
        let mut tail = Vec::new();
        let read = fs::File::open(&self.log).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.read_to_end(&mut tail)
        });
        match read {
            Ok(_) => format!("{} ends:\n{}", self.log.display(), String::from_utf8_lossy(&tail).trim_end()),
            Err(error) => format!("Cannot read {}: {error}", self.log.display()),
        }
    }
}

/// A client for loopback addresses, which no proxy setting should divert.
pub fn http_client() -> reqwest::Client {
    // Loading the system's certificates takes longer than a node takes to start.
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().expect("the settings are valid")
}

#[cfg(target_os = "linux")]
fn die_with_parent(command: &mut Command) {
    let request = || Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?);
    // SAFETY: between fork and exec the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(request) };
}

#[cfg(not(target_os = "linux"))]
fn die_with_parent(_: &mut Command) {}
