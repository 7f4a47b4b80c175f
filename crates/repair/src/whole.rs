//! The check at a node's start that the catalog has not lost its last entries.

use std::sync::Arc;

use futures::{StreamExt, stream};
use windlass_base::Sequence;
use windlass_blob::StoreError;
use windlass_catalog::{Catalog, Shard};
use windlass_files::layout::manifest_key;
use windlass_files::manifests::{Manifests, Stored};
use windlass_files::{Error, Files, PATIENCE, entry_shown_by};
use windlass_log::{Log, LogError};
use windlass_stream::newest_stamp;
use windlass_stream::slot::SlotId;

use crate::lost_end;

const READS_AT_ONCE: usize = 64;

/// What the manifests say of the log's end.
struct Witnesses {
    /// The newest entry that one names, and its key.
    newest: Option<(Sequence, String)>,
    has_damage: bool,
}

/// Halts a log that ends before an entry which other objects show to have existed. Call this before adding to a log of
/// which no running member knows the end.
pub async fn require_whole(files: Files<'_>, log: &Log) -> Result<(), LogError> {
    let catalog = log.current();
    let (by_slots, by_shards) =
        futures::try_join!(newest_stamp(files.bucket, files.cluster), newest_entry(files, &catalog))?;
    // A copy that a standby had begun may land after its promotion.
    let is_stray =
        |it: SlotId| catalog.site_term() > 0 && catalog.has_left_behind(it.stream, it.generation, it.slot);
    let by_slots = by_slots.filter(|(_, key)| !SlotId::parse(key).is_some_and(is_stray));
    match by_slots.max(by_shards) {
        Some((entry, witness)) => log.require(entry, &witness).await,
        None => Ok(()),
    }
}

/// The newest entry that the shards' objects or the last order show to have existed, with the key of one that does.
async fn newest_entry(files: Files<'_>, catalog: &Catalog) -> Result<Option<(Sequence, String)>, StoreError> {
    let unborn = files.of_unborn_database(catalog).await?.map(|key| (catalog.sequence().next(), key));
    let (in_wals, ordered) = futures::try_join!(files.newest_in_wals(), files.last_order())?;
    let Witnesses { newest, has_damage } = ask_manifests(files, catalog).await;
    let certain = unborn.max(in_wals).max(ordered).max(newest);
    if !has_damage || certain.as_ref().is_some_and(|(entry, _)| *entry > catalog.sequence()) {
        return Ok(certain);
    }
    match lost_end::misfiled_segment(files.env, files.bucket, catalog.sequence()).await {
        Ok(stray) => Ok(certain.max(stray)),
        // The node asks again. To join unchecked would give a lost table's ID, and so its rows, to the next new one.
        Err(error @ (Error::Store(_) | Error::Log(LogError::Unavailable(_)))) => {
            Err(StoreError::Unavailable(format!(
                "a manifest cannot be read, so the segments must show that the catalog is whole: {error}"
            )))
        }
        Err(error) => {
            tracing::warn!("cannot check the catalog's end: {error}");
            Ok(certain)
        }
    }
}

async fn ask_manifests(files: Files<'_>, catalog: &Catalog) -> Witnesses {
    let (mut newest, mut has_damage) = (None, false);
    let bucket = &files.bucket.with_patience(PATIENCE);
    let read = |shard: Arc<Shard>| async move {
        let manifests = Manifests { bucket, cluster: files.cluster, database: shard.database };
        (manifests.read_newest(shard.id, catalog).await, shard)
    };
    let shards: Vec<_> = catalog.shards().cloned().collect();
    let mut reads = stream::iter(shards).map(read).buffer_unordered(READS_AT_ONCE);
    while let Some((stored, shard)) = reads.next().await {
        match stored {
            Ok(None) => {}
            Ok(Some(Stored { manifest, .. })) => {
                let entry = entry_shown_by(catalog, &shard, &manifest);
                newest = newest.max(Some((entry, manifest_key(shard.database, shard.id))));
            }
            Err(_) => has_damage = true,
        }
    }
    Witnesses { newest, has_damage }
}
