//! Knowing whether an owner's WAL may have lost its end.
//!
//! Without its last objects a WAL looks as if its owner had died sooner, so only a backup of the stopped cluster can tell.
//! A repair or a restore that has found the WALs to be as in such a backup says so in a landmark, for the migration.

use windlass_base::{Incarnation, Sequence};
use windlass_blob::Bucket;
use windlass_files::wal::Survey;
use windlass_files::{Error, Files};
use windlass_log::landmark::Landmarks;
use windlass_manifest::Slot;

use crate::census::Census;

/// Holds the log's last entry, which any start changes, and the number of objects, which any loss does.
const VOUCHED: &str = "cluster/landmarks/wal-ends";
/// While any node runs, one of them rewrites this.
const HEARTBEAT: &str = "cluster/heartbeat";

/// The objects in `bucket` that the census's shards may have to replay.
async fn unflushed(census: &Census, bucket: &Bucket) -> Result<Vec<(Incarnation, Slot)>, Error> {
    let (survey, mut objects) = (Survey::new(bucket.clone()), Vec::new());
    for (incarnation, logs) in super::by_wal(census) {
        let from = logs.iter().map(|(_, log)| log.from).min().unwrap_or(Slot::FIRST);
        let slots = survey.slots(incarnation, from).await?.into_iter().map(|(slot, _)| slot);
        objects.extend(slots.filter(|&slot| slot >= from).map(|slot| (incarnation, slot)));
    }
    Ok(objects)
}

/// What a landmark must say of the WALs, or `None` if no row can be in one alone.
async fn state(census: &Census) -> Result<Option<(Sequence, u64)>, Error> {
    let (catalog, objects) = (&census.catalog, unflushed(census, &census.bucket).await?);
    // The lost object may have been the only one.
    let was_open = catalog.members().next().is_some()
        && census
            .sound()
            .any(|(shard, manifest)| !manifest.logs.is_empty() && catalog.route(shard).is_none());
    Ok((was_open || !objects.is_empty()).then(|| (catalog.sequence(), objects.len() as u64)))
}

/// Says that the census's WALs are whole.
pub(crate) async fn vouch(census: &Census, landmarks: &Landmarks) -> Result<(), Error> {
    if let Some(state) = state(census).await? {
        landmarks.put(VOUCHED, &state).await?;
    }
    Ok(())
}

/// The same if they are as in `backup`, and no node has run since that was taken.
pub(crate) async fn vouch_by(census: &Census, backup: &Bucket) -> Result<(), Error> {
    if census.is_behind || state(census).await?.is_none() {
        return Ok(());
    }
    let beats = census.bucket.get(HEARTBEAT).await?.zip(backup.get(HEARTBEAT).await?);
    if beats.is_some_and(|(own, copied)| own.body == copied.body)
        && unflushed(census, &census.bucket).await? == unflushed(census, backup).await?
    {
        vouch(census, &census.landmarks).await?;
    }
    Ok(())
}

/// Whether a stopped cluster may have rows in a WAL alone, and no backup has shown that to be whole.
pub async fn has_unvouched_wals(files: Files<'_>) -> Result<bool, Error> {
    let census = Census::take_for_start(files.env, files.bucket).await?;
    let Some(state) = state(&census).await? else { return Ok(false) };
    Ok(census.landmarks.get(VOUCHED).await? != Some(state))
}
