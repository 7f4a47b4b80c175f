//! How far the manifests say that a stream went, for the member that seals it.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use windlass_base::StreamId;
use windlass_blob::Bucket;
use windlass_catalog::Catalog;
use windlass_log::Log;
use windlass_stream::Flushed;

use crate::claim::Manifests;

const READS_AT_ONCE: usize = 64;
/// A manifest that cannot be read is passed over, or it would stop every shard of its stream.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) fn flushed_by_manifests(bucket: &Bucket, log: &Log) -> Flushed {
    let (bucket, log) = (bucket.with_patience(PATIENCE), log.clone());
    Arc::new(move |stream| Box::pin(furthest(bucket.clone(), log.current(), stream)))
}

async fn furthest(bucket: Bucket, catalog: Arc<Catalog>, stream: StreamId) -> u64 {
    let (manifested, mut shards) = (catalog.manifested(), Vec::new());
    for shard in catalog.shards().filter(|it| catalog.route(it).is_some_and(|route| route.uses(stream))) {
        // One that has no manifest yet will start from its parents' places.
        let parents = shard.ancestors.iter().filter(|_| !manifested.contains(shard.id));
        shards.extend(parents.chain([&shard.id]).map(|&id| (shard.database, id)));
    }
    let (bucket, cluster) = (&bucket, catalog.cluster());
    let place = |(database, shard)| async move {
        let stored = Manifests { bucket, cluster, database }.read(shard).await.ok()??;
        stored.manifest.streamed.iter().filter(|(_, at)| at.stream == stream).map(|(_, at)| at.slot).max()
    };
    let places = stream::iter(shards).map(place).buffer_unordered(READS_AT_ONCE);
    places.fold(0, |furthest, place| std::future::ready(furthest.max(place.unwrap_or(0)))).await
}
