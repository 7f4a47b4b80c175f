//! A backup, read as if it were a bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use windlass_backup::{Backup, Beside};
use windlass_blob::s3::S3Args;
use windlass_blob::{Backend, BackendError, Condition, Listed, Object, UNCHECKED, Version};

use crate::backup::CONTENTS;

pub struct BackupBackend {
    backup: Backup,
    /// Objects that it gives as if the backup had them.
    beside: Beside,
    /// Whether an object is said to be lost only if no later backup has removed it.
    is_for_repair: bool,
    /// The keys that have been read, each with why that failed, if it did.
    read: Mutex<BTreeMap<String, Option<String>>>,
}

impl BackupBackend {
    pub async fn open(name: &Path, own: &S3Args) -> Result<Arc<Self>> {
        Ok(Self::of(Backup::open(&crate::backup::place(name, own)?).await?))
    }

    pub async fn open_for_repair(name: &Path, own: &S3Args) -> Result<Arc<Self>> {
        let backup = Backup::open(&crate::backup::place(name, own)?).await?;
        Ok(Arc::new(Self { backup, beside: Beside::default(), is_for_repair: true, read: Mutex::default() }))
    }

    pub fn of(backup: Backup) -> Arc<Self> {
        Self::with(backup, Beside::default())
    }

    pub fn with(backup: Backup, beside: Beside) -> Arc<Self> {
        Arc::new(Self { backup, beside, is_for_repair: false, read: Mutex::default() })
    }

    pub fn backup(&self) -> &Backup {
        &self.backup
    }

    /// Reads what has not been read yet, and returns all that does not match the backup's index.
    pub async fn failures(&self) -> BTreeMap<String, String> {
        let unread: Vec<_> = self.backup.keys().filter(|key| !self.read.lock().contains_key(*key)).collect();
        for key in unread {
            let _ = self.get(key, None).await;
        }
        self.read.lock().iter().filter_map(|(key, why)| Some((key.clone(), why.clone()?))).collect()
    }
}

fn read_only() -> BackendError {
    BackendError::Refused("a backup is not changed".into())
}

#[async_trait]
impl Backend for BackupBackend {
    async fn get(&self, key: &str, mut range: Option<Range<u64>>) -> Result<Object, BackendError> {
        // An outage says nothing of whether there is a copy. The backup's own store has been asked patiently.
        let outage = |error: anyhow::Error| BackendError::Refused(format!("{error:#}"));
        let body = match key.strip_prefix(UNCHECKED) {
            Some(key) => self.backup.read_unchecked(key).await.map_err(outage)?,
            None if let Some(body) = self.beside.landmarks.get(key) => Some(body.clone()),
            None if self.backup.size_of(key).is_none() => None,
            None if let Some(lender) =
                self.beside.lender.as_ref().filter(|_| CONTENTS.is_only_listed(key)) =>
            {
                let range = range.take().unwrap_or(0..self.backup.size_of(key).unwrap_or(0));
                lender.segments().get_range(key, range).await.map_err(|it| outage(it.into()))?
            }
            None => {
                let body = self.backup.try_read(key).await.map_err(outage);
                let flat = body.clone().map_err(|error| error.to_string()).flatten();
                self.read.lock().insert(key.into(), flat.err());
                if self.is_for_repair && matches!(body, Ok(Err(_))) {
                    self.backup.check_not_replaced().await.map_err(outage)?;
                }
                body?.ok()
            }
        };
        let body = body.ok_or(BackendError::NotFound)?;
        let within = |at: u64| body.len().min(at as usize);
        let body = range.map_or(body.clone(), |range| body.slice(within(range.start)..within(range.end)));
        Ok(Object { body, version: Version("".into()), modified: 0 })
    }

    async fn put(&self, _: &str, _: Bytes, _: Condition) -> Result<Version, BackendError> {
        Err(read_only())
    }

    async fn delete(&self, _: &str) -> Result<(), BackendError> {
        Err(read_only())
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        let keys = self.backup.keys().chain(self.beside.landmarks.keys().map(String::as_str));
        let keys = BTreeSet::from_iter(keys.filter(|&key| key.starts_with(directory) && Some(key) > after));
        let listed = |key: &str| Listed {
            key: key.into(),
            size: self.backup.size_of(key).unwrap_or(0),
            version: Version("".into()),
        };
        Ok(keys.into_iter().map(listed).collect())
    }

    fn notices_stalls(&self) -> bool {
        true
    }
}
