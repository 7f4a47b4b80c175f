//! One node's connection to the shared store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use windlass_blob::{Backend, BackendError, Condition, Listed, MemoryBackend, Object, Version};

pub const PUT_LATENCY: Duration = Duration::from_millis(3);
pub const GET_LATENCY: Duration = Duration::from_millis(1);

/// Requests are named like `put wal/1/0000000000000001`, and are picked by a prefix of that.
pub struct Link {
    store: Arc<MemoryBackend>,
    held: watch::Sender<Vec<String>>,
    /// Requests that take effect and then report failure, once for each entry.
    replies_to_lose: Mutex<Vec<String>>,
    seen: Mutex<Vec<String>>,
    pub put_latency: Mutex<Duration>,
    /// Requests for which the store has no room.
    too_large: Mutex<Vec<String>>,
}

impl Link {
    pub fn new(store: Arc<MemoryBackend>) -> Self {
        Self {
            store,
            held: watch::Sender::default(),
            replies_to_lose: Mutex::default(),
            seen: Mutex::default(),
            put_latency: Mutex::new(PUT_LATENCY),
            too_large: Mutex::default(),
        }
    }

    /// Makes these requests wait, before they reach the store, until [`Self::release`].
    pub fn hold(&self, prefix: &str) {
        self.held.send_modify(|held| held.push(prefix.into()));
    }

    pub fn release(&self, prefix: &str) {
        self.held.send_modify(|held| held.retain(|other| other != prefix));
    }

    pub fn lose_reply(&self, prefix: &str) {
        self.replies_to_lose.lock().push(prefix.into());
    }

    /// From now on these requests, and no others, find the store full.
    pub fn fill(&self, prefixes: &[&str]) {
        *self.too_large.lock() = prefixes.iter().map(|&it| it.into()).collect();
    }

    pub fn count(&self, prefix: &str) -> usize {
        self.seen.lock().iter().filter(|request| request.starts_with(prefix)).count()
    }

    async fn pass<T>(
        &self,
        request: String,
        latency: Duration,
        work: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        self.seen.lock().push(request.clone());
        tokio::time::sleep(latency).await;
        let is_free = |held: &Vec<String>| !held.iter().any(|prefix| request.starts_with(prefix));
        self.held.subscribe().wait_for(is_free).await.map(drop).unwrap();
        if self.too_large.lock().iter().any(|prefix| request.starts_with(prefix)) {
            return Err(BackendError::Unavailable(format!("{request}: 507 Insufficient Storage")));
        }
        let result = work.await;
        match self.replies_to_lose.lock().extract_if(.., |prefix| request.starts_with(&*prefix)).next() {
            Some(_) => Err(BackendError::Unavailable("the reply was lost".into())),
            None => result,
        }
    }
}

#[async_trait]
impl Backend for Link {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.pass(format!("get {key}"), GET_LATENCY, self.store.get(key, range)).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let latency = *self.put_latency.lock();
        self.pass(format!("put {key}"), latency, self.store.put(key, body, condition)).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.pass(format!("delete {key}"), PUT_LATENCY, self.store.delete(key)).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.pass(format!("list {directory}"), GET_LATENCY, self.store.list(directory, after)).await
    }
}
