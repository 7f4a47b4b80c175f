//! The landmarks of a bucket that is being restored.

use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_files::Error;
use windlass_log::landmark::{LAST_ORDER, Landmarks};
use windlass_stream::slot::landmark::Landmark;

use super::census::Census;
use super::slots::known_end;

/// Names in `bucket` the last entry, the last slots and the WALs of `backup`. Call this before the restore `name` opens it to nodes.
pub async fn mark_ends(env: &Env, backup: &Bucket, bucket: &Bucket, name: &str) -> Result<(), Error> {
    let census = Census::take(env, backup).await?;
    if census.is_behind {
        return Ok(());
    }
    let catalog = &census.catalog;
    let landmarks = Landmarks::after_restore(bucket, catalog.cluster(), name);
    for stream in catalog.streams() {
        let landmark = Landmark::new(catalog, known_end(&census, stream).await?);
        landmark.put(&landmarks, (stream.id, stream.current().number)).await?;
    }
    super::logs::ends::vouch(&census, &landmarks).await?;
    Ok(landmarks.put(LAST_ORDER, &catalog.sequence()).await?)
}
