//! Reading a shard's rows from the slots in the store, with no writer to say where they are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::{Sequence, StreamId, StreamPosition};
use windlass_batch::Packed;
use windlass_catalog::{Catalog, Shard, ShardRange, Stream};
use windlass_files::{Damage, Error};
use windlass_stream::history;
use windlass_stream::slot::{self, Part, SlotId, SlotIndex};

use crate::owner::Owner;

const GETS_AT_ONCE: usize = 32;

type OfStream = tokio::sync::Mutex<BTreeMap<u64, SlotIndex>>;

/// The indexes that have been read, which all of a node's shards share.
#[derive(Default)]
pub(super) struct Indexes(Mutex<BTreeMap<StreamId, Arc<OfStream>>>);

/// All of one slot's rows that were sent for one range.
pub(super) struct Found {
    pub at: StreamPosition,
    pub stamp: Sequence,
    pub range: ShardRange,
    pub rows: Packed,
}

impl Indexes {
    /// What some settled slots may hold of a shard, in write order.
    pub async fn read(
        &self,
        owner: &Owner,
        stream: &Stream,
        slots: &[u64],
        shard: &Shard,
    ) -> Result<Vec<Found>, Error> {
        let parts = self.locate(owner, stream, slots, shard).await?;
        let places: Vec<_> = parts.iter().map(|(id, _, _, place)| (id.key(), place.clone())).collect();
        let gleaned = owner.bucket.glean(&places).await;
        let gets = parts.into_iter().zip(gleaned).map(|((id, stamp, part, place), gleaned)| async move {
            let bytes = match gleaned {
                None => owner.bucket.get_range(&id.key(), place.clone()).await?,
                gleaned => gleaned,
            };
            let rows = match bytes.map(|bytes| part.rows(bytes)) {
                Some(Ok(rows)) => Ok(rows),
                // Only a whole object comes with the store's checksum, so the range may have been spoiled on its way.
                _ => (owner.bucket.get(&id.key()).await?)
                    .map_or(Err(slot::Damage::Missing), |whole| part.rows_in(&whole.body, place)),
            };
            let rows = rows.map_err(|damage| Damage::of_slot(id.key(), damage))?;
            Ok(Found {
                at: StreamPosition { stream: id.stream, slot: id.slot },
                stamp,
                range: part.range,
                rows,
            })
        });
        stream::iter(Vec::from_iter(gets)).buffered(GETS_AT_ONCE).try_collect().await
    }

    async fn locate(
        &self,
        owner: &Owner,
        stream: &Stream,
        slots: &[u64],
        shard: &Shard,
    ) -> Result<Vec<(SlotId, Sequence, Part, Range<u64>)>, Error> {
        let known = self.0.lock().entry(stream.id).or_default().clone();
        let mut known = known.lock().await;
        let mut missing: BTreeSet<_> =
            slots.iter().copied().filter(|slot| !known.contains_key(slot)).collect();
        known.extend(history::load(&owner.bucket, owner.cluster, stream, &mut missing).await?);
        if let Some(&lost) = missing.first() {
            return Err(Damage::missing(SlotId::of(stream, lost).key()).into());
        }
        let mut parts = Vec::new();
        for index in slots.iter().map(|slot| &known[slot]) {
            let own = index
                .places()
                .filter(|(it, _)| it.database == shard.database && it.range.overlaps(&shard.range));
            let own = own.filter(|(_, place)| !place.is_empty());
            parts
                .extend(own.map(|(&part, place)| (SlotId::of(stream, index.slot), index.stamp, part, place)));
        }
        Ok(parts)
    }

    pub fn forget_trimmed(&self, catalog: &Catalog) {
        self.0.lock().retain(|&id, known| {
            let Some(stream) = catalog.stream(id) else { return false };
            if let Ok(mut known) = known.try_lock() {
                *known = known.split_off(&stream.floor);
            }
            true
        });
    }
}
