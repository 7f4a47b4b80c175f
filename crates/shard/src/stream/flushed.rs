//! How far the manifests say that their shards have flushed, for a stream's writer and the member that seals it.

use std::sync::Arc;
use std::time::Duration;

use windlass_blob::Bucket;
use windlass_files::manifests::Manifests;
use windlass_log::Log;
use windlass_stream::Flushed;

/// A manifest that cannot be read is passed over, or it would stop every shard of its stream.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) fn flushed_by_manifests(bucket: &Bucket, log: &Log) -> Flushed {
    let (bucket, cluster) = (bucket.with_patience(PATIENCE), log.current().cluster());
    Arc::new(move |database, shard| {
        let bucket = bucket.clone();
        Box::pin(async move {
            Manifests { bucket: &bucket, cluster, database }.read(shard).await.ok()??.manifest.progress()
        })
    })
}
