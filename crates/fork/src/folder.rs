//! The files by which a cluster of `up` is a fork.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::Origin;

const ORIGIN: &str = "origin.json";
const PLANTED: &str = "planted";

/// Only its owner can read it.
#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    /// That of the cluster which is kept in `dir`.
    pub fn of(dir: &Path) -> Self {
        Self(dir.join("fork"))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    /// Whether a fork has been begun here.
    pub fn is_begun(&self) -> bool {
        self.path(ORIGIN).exists()
    }

    /// When the source was as the fork began, once that is whole.
    pub fn as_of(&self) -> Option<String> {
        fs::read_to_string(self.path(PLANTED)).ok()
    }

    pub fn finish(&self, as_of: &str) -> Result<()> {
        self.write(PLANTED, as_of.as_bytes())
    }

    pub fn set_origin(&self, origin: &Origin) -> Result<()> {
        self.write(ORIGIN, &serde_json::to_vec_pretty(origin)?)
    }

    pub(crate) fn origin(&self) -> Result<Origin> {
        serde_json::from_str(&self.read(ORIGIN)?)
            .with_context(|| format!("{} is damaged", self.path(ORIGIN).display()))
    }

    pub(crate) fn read(&self, name: &str) -> Result<String> {
        fs::read_to_string(self.path(name))
            .with_context(|| format!("cannot read {}", self.path(name).display()))
    }

    /// Replaces a file in one step, durably.
    pub(crate) fn write(&self, name: &str, body: &[u8]) -> Result<()> {
        let (draft, path) = (self.path("draft"), self.path(name));
        let write = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(body)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.0)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
