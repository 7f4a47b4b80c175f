//! The files in which `rejoin` keeps rows.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::client::write::OWN_HEADING;

/// A file that `windlass write` loads. It is made with its first rows.
pub struct RowFile {
    path: PathBuf,
    file: Option<File>,
    length: u64,
}

impl RowFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, file: None, length: 0 }
    }

    /// Returns where the lines are, with the comment that names their database.
    pub fn append(&mut self, database: &str, lines: &str) -> Result<Range<u64>> {
        if lines.is_empty() {
            return Ok(self.length..self.length);
        }
        let heading = if self.length == 0 { format!("{OWN_HEADING}\n") } else { String::new() };
        let exact = match database.trim() == database {
            true => String::new(),
            false => format!("# CONTEXT-DATABASE-JSON: {}\n", serde_json::Value::from(database)),
        };
        let start = self.length;
        self.write(format!("{heading}# CONTEXT-DATABASE: {database}\n{exact}{lines}").as_bytes())?;
        Ok(start..self.length)
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let mut write = || {
            let open =
                || OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(&self.path);
            let file = self.file.take().map_or_else(open, Ok)?;
            self.file.insert(file).write_all(bytes)
        };
        write().with_context(|| format!("cannot write {}", self.path.display()))?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    pub fn read(&self, place: Range<u64>) -> Result<String> {
        let mut text = vec![0; (place.end - place.start) as usize];
        self.file.as_ref().context("nothing was written")?.read_exact_at(&mut text, place.start)?;
        Ok(String::from_utf8(text)?)
    }

    /// Makes it durable. `None` if it has no rows.
    pub fn finish(&self) -> Result<Option<&Path>> {
        let Some(file) = &self.file else { return Ok(None) };
        file.sync_all()?;
        File::open(self.path.parent().context("it is in no folder")?)?.sync_all()?;
        Ok(Some(&self.path))
    }
}
