//! Reading the log's objects without a node.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::Semaphore;
use windlass_base::{Env, Sequence};
use windlass_blob::{Backend, BackendError, Bucket, Condition, Listed, Object, Version};
use windlass_log::stored::{entry_key, history_key, read_entries};

const CONNECTIONS: usize = 8;

/// An empty store with few connections, which answers only for entry 1 and its pack.
struct Narrow(Semaphore);

#[async_trait]
impl Backend for Narrow {
    async fn get(&self, key: &str, _: Option<Range<u64>>) -> Result<Object, BackendError> {
        let _connection = self.0.acquire().await;
        if key != entry_key(Sequence(1)) && key != history_key(Sequence(1)) {
            pending::<()>().await;
        }
        tokio::time::sleep(Duration::from_millis(15)).await;
        Err(BackendError::NotFound)
    }

    async fn put(&self, _: &str, _: Bytes, _: Condition) -> Result<Version, BackendError> {
        pending().await
    }

    async fn delete(&self, _: &str) -> Result<(), BackendError> {
        pending().await
    }

    async fn list(&self, _: &str, _: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        pending().await
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_has_reached_the_tail_holds_no_connection() {
    let store = Arc::new(Narrow(Semaphore::new(CONNECTIONS)));
    let bucket = Bucket::new(&Env::seeded(0), store.clone());
    let mut entries = std::pin::pin!(read_entries(&bucket, Sequence(1), 4 * CONNECTIONS));
    assert!(entries.next().await.is_none());
    assert_eq!(store.0.available_permits(), CONNECTIONS);
}
