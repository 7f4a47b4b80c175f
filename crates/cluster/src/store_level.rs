//! The bundled store's own level, which it tells of under keys that it does not store.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use windlass_blob::{Bucket, StoreError, StoreKind};

/// This release's store processes work only beside those of a store at this level.
pub(crate) const NEEDED: u16 = 3;

const STATUS: &str = ".store/status";
const RAISE: &str = ".store/raise";
/// A process that has just started takes its peers for down until it has heard them.
const TRIES: u32 = 20;
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// The level of a bundled store that is below [`NEEDED`].
pub(crate) async fn if_too_low(bucket: &Bucket) -> Result<Option<u16>, StoreError> {
    if bucket.kind() != StoreKind::Bundled {
        return Ok(None);
    }
    Ok(level_in(&text_at(bucket, STATUS).await?).filter(|&level| level < NEEDED))
}

/// Raises the store to [`NEEDED`], or says why it cannot be.
pub(crate) async fn raise(bucket: &Bucket) -> Result<Result<(), String>, StoreError> {
    let mut objection = String::new();
    for _ in 0..TRIES {
        objection = text_at(bucket, RAISE).await?;
        if objection.is_empty() {
            bucket.put(RAISE, Bytes::new()).await?;
        }
        if if_too_low(bucket).await?.is_none() {
            return Ok(Ok(()));
        }
        sleep(RETRY_AFTER).await;
    }
    Ok(Err(if objection.is_empty() { "upgrade its processes first".into() } else { objection }))
}

async fn text_at(bucket: &Bucket, key: &str) -> Result<String, StoreError> {
    Ok(bucket.get(key).await?.map_or(String::new(), |it| String::from_utf8_lossy(&it.body).into()))
}

fn level_in(status: &str) -> Option<u16> {
    status
        .lines()
        .find_map(|line| line.strip_prefix("The store is at level ")?.strip_suffix('.')?.parse().ok())
}
