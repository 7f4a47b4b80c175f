//! Putting objects over a link that is too slow for many at once.
//!
//! The buffers of a connection then hold more than its share of the link carries before a put counts as stalled.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use tokio::sync::RwLock;
use windlass_blob::StoreError;

/// Smaller ones always go side by side.
const LARGE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Uplink {
    is_slow: AtomicBool,
    turns: RwLock<()>,
}

impl Uplink {
    /// Once a large put has got no answer, it and all later ones go alone.
    pub async fn send<T>(&self, bytes: usize, put: impl AsyncFn() -> Result<T>) -> Result<T> {
        if bytes < LARGE_BYTES {
            return put().await;
        }
        if !self.is_slow.load(Relaxed) {
            let _beside_others = self.turns.read().await;
            let is_silence = |it: &StoreError| matches!(it, StoreError::Unavailable(_)) && !it.is_full();
            match put().await {
                Err(error) if error.downcast_ref().is_some_and(is_silence) => {
                    self.is_slow.store(true, Relaxed)
                }
                outcome => return outcome,
            }
        }
        let _alone = self.turns.write().await;
        put().await
    }
}
