//! The share of memory that tables made in bulk may take on their way to the coordinator.
//!
//! Each node admits writes by its own memory, but all their new schema meets at one. So a node has a credit for it, which
//! only the end of the batch gives back, and what exceeds that is sent in pieces. The rest waits where it is counted.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use windlass_catalog::{Change, Intent};

use crate::message::Ask;

/// Up to this much new schema, a few tables' worth, takes no credit and waits for none that is larger.
const FEW_BYTES: usize = 4 << 10;
/// The members share this part of the memory for schemas. Decoded, it takes about all of it.
const CACHE_SHARE: usize = 4;
const CREDIT_BYTES: [usize; 2] = [32 << 10, 1 << 20];
/// The credit is counted in so many parts, since the members change.
const PARTS: usize = 256;

pub(crate) fn bytes_of(asks: &[Ask]) -> usize {
    asks.iter().map(|ask| ask.intent.len()).sum()
}

pub(crate) fn is_bulk(bytes: usize) -> bool {
    bytes > FEW_BYTES
}

/// About the bytes of these intents, if they only add tables and columns.
pub(crate) fn schema_bytes(intents: &[Intent]) -> Option<usize> {
    let bytes = |change: &Change| match change {
        Change::EnsureTable { table, columns, .. } => {
            Some(table.len() + columns.iter().map(|(name, _)| name.len()).sum::<usize>())
        }
        _ => None,
    };
    intents.iter().flat_map(|intent| &intent.changes).map(bytes).sum()
}

pub(crate) struct Credit(Arc<Semaphore>);

impl Default for Credit {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PARTS)))
    }
}

impl Credit {
    /// Waits until the first of `asks` may be sent, one at least, and returns how many.
    pub async fn take(
        &self,
        asks: &[Ask],
        cache_bytes: usize,
        members: usize,
    ) -> (usize, OwnedSemaphorePermit) {
        let whole = (cache_bytes / CACHE_SHARE / members.max(1)).clamp(CREDIT_BYTES[0], CREDIT_BYTES[1]);
        let mut bytes = 0;
        let fits = |ask: &&Ask| {
            bytes += ask.intent.len();
            bytes <= whole
        };
        let count = asks.iter().take_while(fits).count().max(1);
        let parts = (bytes_of(&asks[..count]) * PARTS).div_ceil(whole).min(PARTS);
        (count, self.0.clone().acquire_many_owned(parts as u32).await.expect("it is never closed"))
    }
}
