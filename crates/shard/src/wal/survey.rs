//! Listings of earlier owners' WALs, shared by the shards of one takeover.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use windlass_base::{HashMap, Incarnation};
use windlass_blob::{Bucket, StoreError};

use crate::layout::{Slot, parse_wal_key, wal_directory, wal_key};

/// Made after the assignments were seen, so that each listing has every slot acknowledged before them.
pub(crate) struct Survey {
    bucket: Bucket,
    listings: Mutex<HashMap<Incarnation, Arc<OnceCell<Listing>>>>,
}

struct Listing {
    from: Slot,
    /// Each with its size.
    slots: Vec<(Slot, u64)>,
}

impl Survey {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, listings: Mutex::default() }
    }

    /// A slot above all that was acknowledged before the takeover, and no higher than any that is given
    /// out from now on. `from` is any slot that a manifest names for this WAL.
    pub async fn end(&self, incarnation: Incarnation, from: Slot) -> Result<Slot, StoreError> {
        let cell = self.listings.lock().entry(incarnation).or_default().clone();
        let listing = cell.get_or_try_init(|| self.list(incarnation, from)).await?;
        Ok(listing.slots.last().map_or(listing.from, |(last, _)| last.next()))
    }

    /// The slots that exist and their sizes, among them all from `from` on.
    pub async fn slots(&self, incarnation: Incarnation, from: Slot) -> Result<Vec<(Slot, u64)>, StoreError> {
        let cell = self.listings.lock().get(&incarnation).cloned().unwrap_or_default();
        match cell.get().filter(|listing| listing.from <= from) {
            Some(listing) => Ok(listing.slots.clone()),
            None => Ok(self.list(incarnation, from).await?.slots),
        }
    }

    async fn list(&self, incarnation: Incarnation, from: Slot) -> Result<Listing, StoreError> {
        let before = wal_key(incarnation, Slot(from.0.saturating_sub(1)));
        let listed = self.bucket.list(&wal_directory(incarnation), Some(&before)).await?;
        Ok(Listing {
            from,
            slots: listed
                .iter()
                .filter_map(|listed| Some((parse_wal_key(&listed.key)?.1, listed.size)))
                .collect(),
        })
    }
}
