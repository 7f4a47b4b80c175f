//! A store in memory, for tests and the simulation.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::Hasher;

use crate::{Backend, BackendError, Condition, Listed, Object, Version};

/// A store that never fails. As on S3, a version is a hash of the content.
#[derive(Debug, Default)]
pub struct MemoryBackend(Mutex<BTreeMap<String, Object>>);

#[async_trait]
impl Backend for MemoryBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        let mut object = self.0.lock().get(key).cloned().ok_or(BackendError::NotFound)?;
        if let Some(range) = range {
            let end = range.end.min(object.body.len() as u64);
            if range.start >= end {
                return Err(BackendError::Refused(format!("{range:?} is outside {key}")));
            }
            object.body = object.body.slice(range.start as usize..end as usize);
        }
        Ok(object)
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let mut objects = self.0.lock();
        let current = objects.get(key).map(|object| &object.version);
        let holds = match &condition {
            Condition::Always => true,
            Condition::Absent => current.is_none(),
            Condition::Holds(version) => current == Some(version),
        };
        if !holds {
            return Err(BackendError::Precondition);
        }
        let version = Version(format!("{:x}", Hasher::default().hash_one(&body)).into());
        objects.insert(key.to_owned(), Object { body, version: version.clone() });
        Ok(version)
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.0.lock().remove(key);
        Ok(())
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        let objects = self.0.lock();
        let listed = objects
            .range(directory.max(after.unwrap_or_default()).to_owned()..)
            .take_while(|(key, _)| key.starts_with(directory))
            .filter(|(key, _)| Some(key.as_str()) != after)
            .map(|(key, object)| Listed { key: key.clone(), size: object.body.len() as u64 });
        Ok(listed.collect())
    }
}
