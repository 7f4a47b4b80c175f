//! Listings of earlier owners' WALs, shared by the shards of one takeover.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use windlass_base::{HashMap, Incarnation};
use windlass_blob::{Bucket, StoreError};

use crate::layout::{Slot, parse_wal_key, wal_directory, wal_key};

/// Made after the assignments were seen, so that each listing has every slot acknowledged before them.
pub struct Survey {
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

    /// A listing has no checksum, and a slot that it misses near the end would pass for one that never landed. So there
    /// are two, and the store is asked for each slot on which they differ.
    async fn list(&self, incarnation: Incarnation, from: Slot) -> Result<Listing, StoreError> {
        let (folder, before) =
            (wal_directory(incarnation), wal_key(incarnation, Slot(from.0.saturating_sub(1))));
        let list = || async {
            let listed = self.bucket.list(&folder, Some(&before)).await?;
            let slots = listed.iter().filter_map(|it| Some((parse_wal_key(&it.key)?.1, it.size)));
            Ok::<BTreeSet<_>, StoreError>(slots.collect())
        };
        let (first, second) = futures::try_join!(list(), list())?;
        let get = |&(slot, _): &(Slot, u64)| async move {
            let object = self.bucket.get(&wal_key(incarnation, slot)).await?;
            Ok::<_, StoreError>(object.map(|object| (slot, object.body.len() as u64)))
        };
        let found = try_join_all(first.symmetric_difference(&second).map(get)).await?;
        let mut slots = &first & &second;
        slots.extend(found.into_iter().flatten());
        Ok(Listing { from, slots: slots.into_iter().collect() })
    }
}
