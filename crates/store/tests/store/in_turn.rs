//! A client that makes one attempt at each request, and sends each to the next process.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use windlass_blob::s3::S3;
use windlass_blob::{Backend, BackendError, Condition, Listed, Object, Version};

use crate::cluster::Cluster;

/// A client with several addresses gives up on a process that stalls for a fifth of a second. These have one each, and wait.
pub struct InTurn {
    clients: Vec<S3>,
    requests: AtomicUsize,
}

impl InTurn {
    pub fn at(cluster: &Cluster) -> Arc<Self> {
        let clients = (0..cluster.processes.len()).map(|at| S3::new(&cluster.args([at])).unwrap()).collect();
        Arc::new(Self { clients, requests: AtomicUsize::new(0) })
    }

    fn next(&self) -> &S3 {
        &self.clients[self.requests.fetch_add(1, Ordering::Relaxed) % self.clients.len()]
    }
}

#[async_trait]
impl Backend for InTurn {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.next().get(key, range).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        self.next().put(key, body, condition).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.next().delete(key).await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<(), BackendError> {
        self.next().delete_many(keys).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.next().list(directory, after).await
    }
}
