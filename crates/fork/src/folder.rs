//! The files by which a cluster of `up` is a fork.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::{Lineage, Origin};

const BEGUN: &str = "begun";
const LINEAGE: &str = "lineage.json";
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
        self.was_empty() || self.path(ORIGIN).exists()
    }

    /// Call this before anything else is put in the cluster's folder, which must be empty.
    pub fn begin(&self) -> Result<()> {
        self.write(BEGUN, &[])
    }

    /// Whether the cluster's folder had nothing else when the fork began. Release 0.9.0 did not look.
    pub fn was_empty(&self) -> bool {
        self.path(BEGUN).exists()
    }

    /// When the source was as the fork began, once that is whole.
    pub fn as_of(&self) -> Option<String> {
        fs::read_to_string(self.path(PLANTED)).ok()
    }

    pub fn finish(&self, as_of: &str) -> Result<()> {
        self.write(PLANTED, as_of.as_bytes())
    }

    pub(crate) fn set_origin(&self, origin: &Origin) -> Result<()> {
        self.write(ORIGIN, &serde_json::to_vec_pretty(origin)?)
    }

    pub(crate) fn origin(&self) -> Result<Origin> {
        self.parse(ORIGIN)
    }

    pub(crate) fn set_lineage(&self, lineage: &Lineage) -> Result<()> {
        self.write(LINEAGE, &serde_json::to_vec_pretty(lineage)?)
    }

    /// `None` for a fork that 0.9.0 has begun.
    pub fn lineage(&self) -> Result<Option<Lineage>> {
        self.path(LINEAGE).exists().then(|| self.parse(LINEAGE)).transpose()
    }

    /// Takes the source's new keys or address. The bucket there must be the one that the fork began from.
    pub async fn follow(&self, origin: &Origin) -> Result<()> {
        let known = self.origin()?;
        let is_source = match self.lineage()? {
            Some(lineage) => match lineage.is_of(origin).await {
                // Nothing changes, and the fork says so itself once it needs its source.
                Err(_) if known.is_same_as(origin)? => return Ok(()),
                asked => asked.context("cannot tell whether that is this fork's source")?,
            },
            None => known.has_address_of(origin),
        };
        ensure!(is_source, "this folder holds a fork of another cluster; delete it, or give another --dir");
        self.set_origin(origin)
    }

    fn parse<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        serde_json::from_str(&self.read(name)?)
            .with_context(|| format!("{} is damaged", self.path(name).display()))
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
