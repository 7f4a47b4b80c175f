//! A store in memory, for tests and the simulation.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::{Env, Hasher};

use crate::{Backend, BackendError, Condition, Listed, Object, Version};

/// A store that never fails. As on S3, a version is a hash of the content.
pub struct MemoryBackend {
    objects: Mutex<BTreeMap<String, Object>>,
    clock: Env,
}

impl MemoryBackend {
    /// An empty store that dates its objects by the wall clock of `clock`.
    pub fn new(clock: Env) -> Self {
        Self { objects: Mutex::default(), clock }
    }
}

impl Default for MemoryBackend {
    fn default() -> Self {
        Self::new(Env::seeded(0))
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.objects.lock().get(key).cloned().ok_or(BackendError::NotFound)?.cut_to(range)
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let mut objects = self.objects.lock();
        if !condition.holds_for(objects.get(key).map(|object| &object.version)) {
            return Err(BackendError::Precondition);
        }
        let version = Version(format!("{:x}", Hasher::default().hash_one(&body)).into());
        objects.insert(
            key.to_owned(),
            Object { body, version: version.clone(), modified: self.clock.wall_nanos() },
        );
        Ok(version)
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.objects.lock().remove(key);
        Ok(())
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        let objects = self.objects.lock();
        let listed = listed_in(&objects, directory, after).map(|(key, object)| Listed {
            key: key.clone(),
            size: object.body.len() as u64,
            version: object.version.clone(),
        });
        Ok(listed.collect())
    }
}

/// The entries of a map that [`Backend::list`] gives.
pub fn listed_in<'a, T>(
    entries: &'a BTreeMap<String, T>,
    directory: &'a str,
    after: Option<&'a str>,
) -> impl Iterator<Item = (&'a String, &'a T)> {
    entries
        .range(directory.max(after.unwrap_or_default()).to_owned()..)
        .take_while(move |(key, _)| key.starts_with(directory))
        .filter(move |(key, _)| Some(key.as_str()) != after)
}
