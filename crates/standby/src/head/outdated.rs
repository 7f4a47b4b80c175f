//! Telling a spare from before a time when only release 0.8.0 ran, which keeps none. All times are the store's.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Sequence;
use windlass_blob::Bucket;
use windlass_log::stored::entry_key;
use windlass_shard::ManifestCopy;

use crate::Result;
use crate::cut::REQUESTS_AT_ONCE;

/// The entries of a cut are put about a round later than the spare of the cut before.
const SLACK: Duration = Duration::from_secs(5);

/// Only a standby, or a site that is about to be one, puts copies of manifests.
pub(super) async fn has_been_standby_since(bucket: &Bucket, time: i64) -> Result<bool> {
    let listed = bucket.list(ManifestCopy::DIRECTORY, None).await?;
    let asks = Vec::from_iter(listed.iter().map(|it| is_newer(bucket, &it.key, time)));
    stream::iter(asks).buffer_unordered(REQUESTS_AT_ONCE).try_any(std::future::ready).await
}

/// Whether the site has shown a later cut than that of the entry `shown`.
pub(super) async fn has_followed_since(bucket: &Bucket, shown: Sequence, time: i64) -> Result<bool> {
    match bucket.list("catalog/log/", Some(&entry_key(shown))).await?.last() {
        Some(last) => is_newer(bucket, &last.key, time + SLACK.as_nanos() as i64).await,
        None => Ok(false),
    }
}

async fn is_newer(bucket: &Bucket, key: &str, time: i64) -> Result<bool> {
    Ok(bucket.get(key).await?.is_some_and(|it| it.modified > time))
}
