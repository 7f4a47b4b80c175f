//! The file `cluster.json`.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{Process, Role};

/// Every process of a local cluster, and the token that its clients need.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cluster {
    pub token: String,
    pub processes: Vec<Process>,
}

impl Cluster {
    /// Where the cluster kept in `dir` is described.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// The [`PidFile`](crate::PidFile) of the `up` that runs it.
    pub fn pid_of_up(dir: &Path) -> PathBuf {
        dir.join("up.pid")
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Replaces the file in one step. It holds every secret, so only its owner may read it.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        let draft = path.with_extension(format!("json.{}", std::process::id()));
        let mut shown = serde_json::to_value(self)?;
        for (at, _) in self.processes.iter().enumerate().filter(|(_, it)| it.flag("--role") == Some("query"))
        {
            shown["processes"][at]["role"] = "query".into();
        }
        let write = || {
            let mut file =
                OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(&serde_json::to_vec_pretty(&shown)?)?;
            file.sync_all()?;
            fs::rename(&draft, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.role == role)
    }

    pub fn process(&self, name: &str) -> Result<&Process> {
        self.processes.iter().find(|process| process.name == name).with_context(|| no_such(name))
    }

    pub fn process_mut(&mut self, name: &str) -> Result<&mut Process> {
        self.processes.iter_mut().find(|process| process.name == name).with_context(|| no_such(name))
    }
}

fn no_such(name: &str) -> String {
    format!("cluster.json lists no process named {name}")
}
