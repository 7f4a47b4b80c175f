//! The objects by which a restore keeps nodes off a bucket until it has finished.

use windlass_base::{ClusterId, Incarnation};

use crate::{Bucket, StoreError};

/// A restore puts this key first and deletes it last. It sorts after every entry of the catalog's log, so no
/// node of any release starts on a bucket that holds it. Its text has a line that ends in the restore's random name.
pub const RESTORE_MARKER: &str = "catalog/log/restoring";

/// A restore leaves its name here as it opens the bucket, to show that the bucket went back on purpose. No backup holds it.
pub const RESTORED_KEY: &str = "cluster/restored";

/// A restore leaves here the cluster's ID and the latest incarnation in the backup, as text. No backup holds it.
pub const INHERITED_KEY: &str = "cluster/inherited";

/// The folder of the objects that say how far this very bucket has come. No backup holds them.
pub const LANDMARKS: &str = "cluster/landmarks/";

/// The same for the manifests, of which there are too many to be listed with those.
pub const SHARD_LANDMARKS: &str = "cluster/shards/";

/// The restore that ends a move leaves its name here too. Its bucket is no copy, but takes the old one's place.
pub const MOVED_IN_KEY: &str = "cluster/landmarks/moved-in";

/// Whether a restore has filled the bucket, other than to end a move.
pub async fn is_restored_copy(bucket: &Bucket) -> Result<bool, StoreError> {
    let Some(restore) = bucket.get(RESTORED_KEY).await? else { return Ok(false) };
    Ok(bucket.get(MOVED_IN_KEY).await?.is_none_or(|it| it.body != restore.body))
}

/// Notes that the incarnations up to `last` ran on another bucket, where their nodes may still be running.
pub async fn note_inherited(
    bucket: &Bucket,
    cluster: ClusterId,
    last: Incarnation,
) -> Result<(), StoreError> {
    bucket.put(INHERITED_KEY, format!("{cluster} {}", last.0).into()).await
}

/// What [`note_inherited`] has noted for this cluster, if anything.
pub async fn last_inherited(bucket: &Bucket, cluster: ClusterId) -> Result<Option<Incarnation>, StoreError> {
    let number = |body: &[u8]| str::from_utf8(body).ok()?.strip_prefix(&format!("{cluster} "))?.parse().ok();
    Ok(bucket.get(INHERITED_KEY).await?.and_then(|it| number(&it.body)).map(Incarnation))
}

/// Whether a restore has begun and not finished. A put of the marker that was held up may land after its restore has
/// deleted it, and means nothing then.
pub async fn is_being_restored(bucket: &Bucket) -> Result<bool, StoreError> {
    let Some(marker) = bucket.get(RESTORE_MARKER).await? else { return Ok(false) };
    let Some(finished) = bucket.get(RESTORED_KEY).await?.filter(|it| !it.body.is_empty()) else {
        return Ok(true);
    };
    Ok(!marker.body.split(|&byte| byte == b'\n').any(|line| line.ends_with(&finished.body)))
}
