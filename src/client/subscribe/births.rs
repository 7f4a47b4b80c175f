//! The file in which Sparkplug's births wait from a stop to the next start.
//!
//! It holds for the first message that was not acknowledged then, and for no later one. So it is removed before any other is
//! acknowledged, and a crash leaves none.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

pub struct BirthsFile {
    path: PathBuf,
    may_exist: bool,
}

impl BirthsFile {
    /// Fails now if the stop could not write it.
    pub fn at(path: PathBuf) -> Result<Self> {
        let file = Self { path, may_exist: true };
        file.draft()
            .with_context(|| format!("cannot write {}: name another with --births", file.path.display()))?;
        Ok(file)
    }

    fn draft(&self) -> std::io::Result<NamedTempFile> {
        NamedTempFile::new_in(self.path.parent().unwrap_or(Path::new("")))
    }

    pub fn read<T: DeserializeOwned + Default>(&self) -> Result<T> {
        let read = || match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
            bytes => anyhow::Ok(serde_json::from_slice(&bytes?)?),
        };
        read().with_context(|| format!("cannot read Sparkplug's births from {}", self.path.display()))
    }

    pub fn remove(&mut self) -> Result<()> {
        match std::mem::take(&mut self.may_exist).then(|| std::fs::remove_file(&self.path)) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => {
                Err(error).with_context(|| format!("cannot remove {}", self.path.display()))
            }
            _ => Ok(()),
        }
    }

    pub fn write(&self, births: &impl Serialize) -> Result<()> {
        let write = || {
            let mut file = self.draft()?;
            file.write_all(&serde_json::to_vec(births)?)?;
            file.as_file().sync_data()?;
            anyhow::Ok(file.persist(&self.path).map(drop)?)
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))
    }
}
