//! Keeping what an owner would otherwise overwrite or delete.

use std::collections::BTreeSet;

use windlass_base::{DatabaseId, ShardId, insist, obeys};
use windlass_blob::StoreError;
use windlass_catalog::PastChange;
use windlass_catalog::records::CUTS;
use windlass_cuts::keys::Kept;
use windlass_files::{Error, Fenced};
use windlass_manifest::{Edit, FileId, Manifest};

use crate::owner::Owner;
use crate::tenure::Tenure;

/// Call this before `replaced` is, and after all that the change adds or erases has been decided.
pub(crate) async fn version(
    owner: &Owner,
    tenure: &Tenure,
    replaced: &Manifest,
    edit: &Edit,
) -> Result<(), Fenced> {
    let catalog = owner.log.current();
    if catalog.horizon().is_none() {
        return Ok(());
    } else if !owner.holds_in(&catalog, tenure.id()) {
        // Floors may have risen on a successor's flushes, which this version lacks.
        tenure.end();
        return Err(Fenced);
    }
    let kept = Kept::Version { shard: replaced.shard, until: catalog.sequence(), counter: replaced.counter };
    let (key, body) = (kept.key(tenure.shard.database), bytes::Bytes::from(replaced.encode(owner.cluster)));
    let only_unlists = matches!(edit, Edit::Replace { outputs, .. } if outputs.is_empty());
    let keep = || async {
        let mut put = owner.bucket.put(&key, body.clone()).await;
        if put.is_ok() && only_unlists {
            put = windlass_past::witness::put(&owner.keeper, tenure.shard.database, &kept).await;
        }
        match put {
            // A full store still lets a manifest be replaced, which may be what frees its space.
            Err(error) if error.is_full() => {
                owner.log.commit(PastChange::Restart { time: owner.clock.for_cuts() }).await?;
                tracing::warn!("the store is full, so the past has been given up");
                Ok::<_, Error>(())
            }
            put => Ok(put?),
        }
    };
    insist(&tenure.env, "keep a manifest's last version", keep).await;
    Ok(())
}

/// Marks unlisted segments, if the past or a copy may need them, and returns whether it did. The catalog's tail must
/// have been read since they were unlisted.
pub(crate) async fn segments(owner: &Owner, database: DatabaseId, files: &[FileId], bytes: u64) -> bool {
    let catalog = owner.log.current();
    let is_wanted = catalog.horizon().is_some() || catalog.borrowers_of(database).next().is_some();
    if !is_wanted || !obeys("A replaced segment is kept for the past") {
        return false;
    }
    let keys: Vec<_> = files.iter().map(|file| file.key(database)).collect();
    for key in &keys {
        owner.cache.remove(key).await;
    }
    let mark = || owner.past().mark(database, &keys, catalog.sequence(), bytes);
    insist(&owner.env, "mark replaced segments", mark).await;
    true
}

/// Those of some listed segments that have no marker. The janitor deletes a segment and then its marker, so one that has none
/// is a leftover only if a later listing still has it.
pub(crate) async fn unmarked(
    owner: &Owner,
    database: DatabaseId,
    writer: Option<ShardId>,
    mut files: Vec<FileId>,
) -> Result<Vec<FileId>, StoreError> {
    if !files.is_empty() {
        let marked = marked(owner, database, writer).await?;
        files.retain(|it| !marked.contains(&it.key(database)));
    }
    Ok(files)
}

/// Those of some [`unmarked`] segments that a new listing has.
pub(crate) async fn left_over(
    mut files: Vec<FileId>,
    list: impl Future<Output = Result<Vec<FileId>, StoreError>>,
) -> Result<Vec<FileId>, StoreError> {
    if !files.is_empty() {
        let listed = BTreeSet::from_iter(list.await?);
        files.retain(|it| listed.contains(it));
    }
    Ok(files)
}

/// The keys of the segments that are only the janitor's business.
pub(crate) async fn marked(
    owner: &Owner,
    database: DatabaseId,
    writer: Option<ShardId>,
) -> Result<BTreeSet<String>, StoreError> {
    match owner.log.current().committed_level() >= CUTS.level() {
        true => owner.past().marked(database, writer).await,
        false => Ok(BTreeSet::new()),
    }
}
