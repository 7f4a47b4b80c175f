//! A backup as a bucket that a node can run on. What the node writes goes to temporary files, so the backup itself
//! is only read.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use windlass_backup::Backup;
use windlass_base::Env;
use windlass_blob::{Backend, BackendError, Condition, Listed, Object, Version};

/// An object is read and checked whole, and a scan then asks for many parts of it.
const RECENT_BYTES: usize = 256 << 20;

#[derive(Clone)]
struct Entry {
    listed: Listed,
    modified: i64,
    /// `None` for an object that is as the backup has it.
    file: Option<Arc<TempPath>>,
}

pub struct Sandbox {
    backup: Backup,
    env: Env,
    entries: Mutex<BTreeMap<String, Entry>>,
    recent: Mutex<VecDeque<(Listed, Bytes)>>,
    puts: AtomicU64,
}

fn refused(error: impl Into<anyhow::Error>) -> BackendError {
    BackendError::Refused(format!("{:#}", error.into()))
}

impl Sandbox {
    pub fn new(env: &Env, backup: Backup) -> Self {
        // Heartbeats and the record of the time are about a cluster that is not here.
        let entries = backup.keys().filter(|key| !key.starts_with("cluster/")).map(|key| {
            let listed = Listed {
                key: key.into(),
                size: backup.size_of(key).unwrap_or(0),
                version: Version("0".into()),
            };
            (key.to_owned(), Entry { listed, modified: 0, file: None })
        });
        let entries = Mutex::new(entries.collect());
        Self { backup, env: env.clone(), entries, recent: Mutex::default(), puts: AtomicU64::new(1) }
    }

    async fn read(&self, Entry { listed, file, .. }: &Entry) -> Result<Bytes, BackendError> {
        if let Some((_, body)) = self.recent.lock().iter().find(|(read, _)| read == listed) {
            return Ok(body.clone());
        }
        let body = match file {
            Some(file) => tokio::fs::read(&**file).await.map_err(refused)?.into(),
            None => self.backup.read(&listed.key).await.map_err(refused)?,
        };
        let (mut recent, mut bytes) = (self.recent.lock(), 0);
        recent.push_front((listed.clone(), body.clone()));
        recent.retain(|(_, body)| {
            bytes += body.len().max(RECENT_BYTES >> 10);
            bytes <= RECENT_BYTES
        });
        Ok(body)
    }
}

#[async_trait]
impl Backend for Sandbox {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        let entry = self.entries.lock().get(key).cloned().ok_or(BackendError::NotFound)?;
        let object = Object {
            body: self.read(&entry).await?,
            version: entry.listed.version,
            modified: entry.modified,
        };
        object.cut_to(range)
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let mut file = NamedTempFile::new().map_err(refused)?;
        file.write_all(&body).map_err(refused)?;
        let mut entries = self.entries.lock();
        if !condition.holds_for(entries.get(key).map(|entry| &entry.listed.version)) {
            return Err(BackendError::Precondition);
        }
        let version = Version(self.puts.fetch_add(1, Ordering::Relaxed).to_string().into());
        let listed = Listed { key: key.into(), size: body.len() as u64, version: version.clone() };
        let file = Some(Arc::new(file.into_temp_path()));
        entries.insert(key.into(), Entry { listed, modified: self.env.wall_nanos(), file });
        Ok(version)
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.entries.lock().remove(key);
        Ok(())
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        Ok(windlass_blob::listed_in(&self.entries.lock(), directory, after)
            .map(|(_, it)| it.listed.clone())
            .collect())
    }

    fn notices_stalls(&self) -> bool {
        true
    }
}
