//! Telling a WAL that has lost its first objects from one that was trimmed.
//!
//! An owner deleted an object only once every tenure with a batch in it had flushed past it, or had ended. If all the tenures
//! that it ever had still wait for a slot, that slot was not trimmed. It could also be a put that was under way in a crash,
//! but only if it was the first since all of them had flushed, and at most seven others have followed.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use windlass_base::{Incarnation, Sequence, ShardId};
use windlass_catalog::{Catalog, SUPPORTED_LEVEL};
use windlass_files::layout::wal_key;
use windlass_files::wal::Survey;
use windlass_files::{Error, Files};
use windlass_log::stored::read_entries;
use windlass_log::{Halt, LogError};
use windlass_manifest::{Slot, Unflushed};

use crate::census::{Census, READS_AT_ONCE};

/// The slot from which a WAL must be whole, given the first that it has.
pub(super) async fn kept_from(
    census: &Census,
    (incarnation, logs): (Incarnation, &[(ShardId, Unflushed)]),
    first: Slot,
) -> Result<Slot, Error> {
    let awaited = logs.iter().map(|(_, log)| log.from).max().unwrap_or(first);
    if awaited >= first || census.catalog_fault.is_some() {
        return Ok(first);
    }
    let waiting = BTreeSet::from_iter(logs.iter().map(|(_, log)| (log.shard, log.epoch)));
    let mut catalog = Catalog::empty(census.catalog.cluster());
    let mut entries = read_entries(&census.bucket, Sequence(1), READS_AT_ONCE).boxed();
    while let Some(entry) = entries.try_next().await? {
        catalog = catalog.apply(&entry, SUPPORTED_LEVEL).map_err(|it| LogError::from(Halt::from(it)))?;
        if catalog.shards_of(incarnation).any(|it| !waiting.contains(&(it.id, it.epoch))) {
            return Ok(first);
        }
    }
    Ok(awaited)
}

/// Puts an empty object in the place of each such loss, at which a replay stops. Call this before a migration, whose
/// flushes destroy the proof.
pub async fn mark_lost_wal_objects(files: Files<'_>) -> Result<(), Error> {
    let census = Census::take_for_start(files.env, files.bucket).await?;
    for (incarnation, logs) in super::by_wal(&census) {
        let from = logs.iter().map(|(_, log)| log.from).min().unwrap_or(Slot::FIRST);
        let listed = Survey::new(files.bucket.clone()).slots(incarnation, from).await?;
        let Some(&(first, _)) = listed.first() else { continue };
        for slot in kept_from(&census, (incarnation, &logs), first).await?.0..first.0 {
            files.bucket.create(&wal_key(incarnation, Slot(slot)), Bytes::new()).await?;
        }
    }
    Ok(())
}
