//! One of a rehearsal's two forks: a store and one node.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::Method;
use tokio::time::timeout;
use windlass_fork::Seed;
use windlass_local::{Layout, Process, Role, Storage};

use crate::client::Client;
use crate::up::fork::plant;
use crate::up::supervisor::Supervisor;

/// For a flush, a merge, a replay of the catalog or a lowering.
const PATIENCE: Duration = Duration::from_secs(900);

pub struct Twin {
    supervisor: Supervisor,
    pub client: Client,
}

impl Twin {
    pub fn plan(dir: &Path, port: u16, binary: &Path, serve_flags: &[String]) -> Result<Self> {
        std::fs::create_dir(dir)?;
        let layout = Layout {
            binary: binary.into(),
            dir: dir.into(),
            port,
            nodes: 1,
            query_nodes: 0,
            storage: Storage::Bundled { processes: 1, latency: None },
            zones: None,
            serve_flags: serve_flags.to_vec(),
            serve_variables: Vec::new(),
        };
        let cluster = layout.plan_fork(None, None, &std::env::current_exe()?);
        let client =
            Client::local(&cluster.with_role(Role::Node).next().expect("it has one").url, &cluster.token);
        Ok(Self { supervisor: Supervisor::new(dir, cluster), client })
    }

    fn node(&self) -> &Process {
        self.supervisor.cluster().with_role(Role::Node).next().expect("it has one")
    }

    pub async fn plant(&mut self, seed: &Seed) -> Result<()> {
        plant(&mut self.supervisor, seed).await
    }

    /// Its level rises only when it is told to.
    pub async fn start(&mut self, binary: &Path) -> Result<()> {
        self.supervisor.restart_nodes(binary).await?;
        self.order("/api/upgrade/hold").await
    }

    /// The end of its node's log, if that has ended.
    pub fn crash(&self) -> Option<String> {
        self.node().running_pid().is_none().then(|| self.node().log_tail())
    }

    pub async fn order(&self, path: &str) -> Result<()> {
        self.client.send(self.client.request(Method::POST, path).timeout(PATIENCE)).await.map(drop)
    }

    /// Runs a command on this fork alone. The inner error is what it has said as it failed.
    pub async fn command(&self, binary: &Path, words: &[&str]) -> Result<Result<String, String>> {
        let mut command = tokio::process::Command::new(binary);
        for (name, _) in std::env::vars_os().filter(|it| it.0.to_string_lossy().starts_with("WINDLASS_")) {
            command.env_remove(name);
        }
        command.env("WINDLASS_URL", &self.node().url).env("WINDLASS_TOKEN", &self.supervisor.cluster().token);
        let run = command
            .args(words)
            .current_dir(self.supervisor.dir())
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output();
        let Ok(output) = timeout(PATIENCE, run).await else {
            bail!("`{}` did not end within {PATIENCE:?}", words.join(" "))
        };
        let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        Ok(if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) })
    }

    /// What a release makes of the whole catalog.
    pub async fn replay(&self, binary: &Path) -> Result<Result<String, String>> {
        let said = self.command(binary, &["catalog", "verify", "--dir", "."]).await?;
        let digest =
            |text: String| Some(text.lines().find_map(|it| it.strip_prefix("digest"))?.trim().to_owned());
        said.map_or_else(
            |why| Ok(Err(why)),
            |text| digest(text).map(Ok).context("`catalog verify` gave no digest"),
        )
    }

    pub async fn kill(&mut self) {
        self.supervisor.kill().await;
    }
}

/// A release's binary.
pub struct Release {
    pub binary: PathBuf,
    pub version: String,
    pub level: u16,
}

impl Release {
    pub fn of(binary: &Path) -> Result<Self> {
        let binary = if binary.components().count() > 1 || binary.exists() {
            std::path::absolute(binary)?
        } else {
            binary.into()
        };
        let said = crate::upgrade::local::version_of(&binary)?;
        let levels = crate::upgrade::levels::Levels::of(&said)
            .with_context(|| format!("{} names no level", binary.display()))?;
        Ok(Self {
            binary,
            version: said.split_whitespace().next().unwrap_or_default().into(),
            level: levels.database,
        })
    }
}
