//! A corner of the cluster's bucket for each run, which counts the puts of entries.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Backend, BackendError, Condition, Listed, Object, Version};
use windlass_harness::{Cluster, Role};

pub struct Corner {
    store: S3,
    prefix: String,
    pub puts: AtomicU64,
    pub wins: AtomicU64,
}

impl Corner {
    /// Under `catalog/`, so that it is on the catalog's replica group.
    pub fn new(cluster: &Cluster, name: String) -> Result<Self> {
        let stores: Vec<_> =
            cluster.processes().into_iter().filter(|process| process.role == Role::Store).collect();
        let (urls, keys) = (stores.iter().map(|store| store.url.clone()).collect(), &stores[0].env);
        let args = S3Args::new(urls, &keys["WINDLASS_STORE_ACCESS_KEY"], &keys["WINDLASS_STORE_SECRET_KEY"]);
        Ok(Self { store: S3::new(&args)?, prefix: format!("catalog/{name}"), puts: 0.into(), wins: 0.into() })
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }
}

#[async_trait]
impl Backend for Corner {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.store.get(&self.key(key), range).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let is_entry = key.contains("/log/");
        let result = self.store.put(&self.key(key), body, condition).await;
        self.puts.fetch_add(is_entry.into(), Relaxed);
        self.wins.fetch_add((is_entry && result.is_ok()).into(), Relaxed);
        result
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.store.delete(&self.key(key)).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        let listed =
            self.store.list(&self.key(directory), after.map(|after| self.key(after)).as_deref()).await?;
        Ok(listed
            .into_iter()
            .map(|found| Listed { key: found.key[self.prefix.len()..].into(), ..found })
            .collect())
    }
}
