//! Deleting WAL objects.
//!
//! A WAL goes once every tenure in it is *released*: flushed by all the shard's heirs, or dropped. The coordinator sees
//! to that. Two nodes at once do no harm, nor does one with an old catalog.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use windlass_base::{Epoch, HashSet, Incarnation, ShardId};
use windlass_blob::LANDMARKS;
use windlass_catalog::Catalog;
use windlass_stream::slot::{SEAL_BYTES, SlotId, landmark};

use crate::layout::{Slot, WAL_ROOT, parse_wal_key, wal_key};
use crate::wal::format::{self, Identity};
use crate::{Error, Files};

/// Enough of a WAL object to hold its index, nearly always.
const HEAD_BYTES: u64 = 4096;
const READS_AT_ONCE: usize = 8;

/// Whether no replay will read this tenure's batches again. The catalog must know of the tenure.
async fn is_released(
    files: Files<'_>,
    catalog: &Catalog,
    (shard, epoch): (ShardId, Epoch),
) -> Result<bool, Error> {
    let heirs: Vec<_> = catalog.heirs_of(shard).cloned().collect();
    for heir in &heirs {
        let stored = files.sound_manifest(heir).await?;
        if !stored.is_some_and(|manifest| manifest.is_past(epoch)) {
            return Ok(false);
        }
    }
    Ok(!heirs.is_empty() || catalog.is_shard_dropped(shard))
}

/// Deletes what is released of the WALs of departed members, the late slots of closed streams, and spent landmarks.
/// Returns whether they are all gone.
pub async fn delete_departed_wals(files: Files<'_>, catalog: &Catalog) -> Result<bool, Error> {
    let mut wals = BTreeMap::<Incarnation, Vec<Slot>>::new();
    let listed = files.bucket.list(WAL_ROOT, None).await?;
    let is_closed = |id| catalog.stream(id).is_none() && catalog.streams().any(|newer| newer.id > id);
    let slots = listed.iter().filter(|it| it.size != SEAL_BYTES);
    let late = slots.filter(|it| SlotId::parse(&it.key).is_some_and(|slot| is_closed(slot.stream)));
    let landmarks = files.bucket.list(LANDMARKS, None).await?;
    // The last one stays, since it names an entry too.
    let marked = BTreeSet::from_iter(landmarks.iter().filter_map(|it| landmark::parse(&it.key)));
    let is_spent = |(id, generation)| {
        let last = catalog.stream(id).and_then(|it| marked.range(..=(id, it.current().number)).next_back());
        is_closed(id) || last.is_some_and(|&last| (id, generation) < last)
    };
    let spent = landmarks.iter().filter(|it| landmark::parse(&it.key).is_some_and(is_spent));
    files.delete(late.chain(spent).map(|it| it.key.clone()).collect()).await;
    for listed in listed {
        if let Some((incarnation, slot)) =
            parse_wal_key(&listed.key).filter(|key| catalog.has_departed(key.0))
        {
            wals.entry(incarnation).or_default().push(slot);
        }
    }
    let mut all_gone = true;
    for (incarnation, slots) in wals {
        if is_wal_released(files, catalog, incarnation, &slots).await? {
            files.delete(slots.iter().map(|&slot| wal_key(incarnation, slot)).collect()).await;
        } else {
            all_gone = false;
        }
    }
    Ok(all_gone)
}

async fn is_wal_released(
    files: Files<'_>,
    catalog: &Catalog,
    incarnation: Incarnation,
    slots: &[Slot],
) -> Result<bool, Error> {
    let mut asked = HashSet::default();
    // The newest objects are the likeliest to be needed, so a pass that must give up does so early.
    let newest_first: Vec<_> = slots.iter().rev().copied().collect();
    let read = |slot| read_index(files, Identity { cluster: files.cluster, incarnation, slot });
    let mut indexes = stream::iter(newest_first).map(read).buffered(READS_AT_ONCE);
    while let Some(index) = indexes.next().await {
        let index = match index {
            Err(Error::Decode(_) | Error::Seal(_)) => {
                return is_named_by_none(files, catalog, incarnation).await;
            }
            index => index?,
        };
        for tenure in index.iter().map(|entry| (entry.shard, entry.epoch)).collect::<Vec<_>>() {
            if asked.insert(tenure) && !is_released(files, catalog, tenure).await? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// For a WAL with an object whose tenures cannot be told. This reads every manifest.
async fn is_named_by_none(
    files: Files<'_>,
    catalog: &Catalog,
    incarnation: Incarnation,
) -> Result<bool, Error> {
    for shard in catalog.shards().cloned().collect::<Vec<_>>() {
        let stored = files.sound_manifest(&shard).await?;
        if stored.is_none_or(|manifest| manifest.logs.iter().any(|log| log.incarnation == incarnation)) {
            return Ok(false);
        }
    }
    Ok(true)
}

pub async fn read_index(files: Files<'_>, id: Identity) -> Result<Vec<format::Entry>, Error> {
    let key = wal_key(id.incarnation, id.slot);
    let mut head = files.bucket.get_range(&key, 0..HEAD_BYTES).await?;
    if let Some(length) = head.as_deref().map(format::head_length).transpose()?
        && length as u64 > HEAD_BYTES
    {
        head = files.bucket.get_range(&key, 0..length as u64).await?;
    }
    head.map_or(Ok(Vec::new()), |head| format::decode_index(id, &head))
}
