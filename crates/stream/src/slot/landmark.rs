//! A stream's [landmark](windlass_log::landmark), which names its last slot with rows, and the entry under which that was cut.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::sleep;
use windlass_base::{ClusterId, Sequence, StreamId};
use windlass_blob::{Bucket, LANDMARKS, StoreError};
use windlass_catalog::Stream;
use windlass_log::landmark::Landmarks;

use crate::streams::Node;

/// The least time between two puts of it, and the same on a store that charges by the request.
const PUT_EVERY: Duration = Duration::from_millis(750);
const BILLED_PUT_EVERY: Duration = Duration::from_secs(2);

/// The slot after the last with rows, and the stamp of that.
pub type End = (u64, Sequence);

pub fn key(stream: StreamId) -> String {
    format!("{LANDMARKS}s{stream}")
}

/// The stream of such a key.
pub fn stream_of(key: &str) -> Option<StreamId> {
    key.strip_prefix(LANDMARKS)?.strip_prefix('s')?.parse().ok().map(StreamId)
}

/// A slot before which all have settled. Only the open generation's word counts, since the catalog has the ends of the others.
pub async fn end(landmarks: &Landmarks, stream: &Stream) -> Result<u64, StoreError> {
    let found: Option<(u64, End)> = landmarks.get(&key(stream.id)).await?;
    Ok(found.filter(|&(generation, _)| generation == stream.current().number).map_or(0, |(_, end)| end.0))
}

/// The newest entry that any names, with its key. Unlike the slots, they outlast a flush.
pub(crate) async fn newest_stamp(
    bucket: &Bucket,
    cluster: ClusterId,
) -> Result<Option<(Sequence, String)>, StoreError> {
    let landmarks = &Landmarks::new(bucket, cluster);
    let keys = bucket.list(LANDMARKS, None).await?.into_iter().map(|it| it.key);
    let read = |key: String| async move {
        let found: Option<(u64, End)> = landmarks.get(&key).await?;
        Ok::<_, StoreError>(found.map(|(_, (_, stamp))| (stamp, key)))
    };
    Ok(try_join_all(keys.filter(|key| stream_of(key).is_some()).map(read)).await?.into_iter().flatten().max())
}

pub async fn put(
    landmarks: &Landmarks,
    (stream, generation): (StreamId, u64),
    end: End,
) -> Result<(), StoreError> {
    landmarks.put(&key(stream), &(generation, end)).await
}

/// Follows a writer. No acknowledgement waits for this.
pub(crate) async fn keep(node: &Node, id: (StreamId, u64), mut ends: watch::Receiver<End>) {
    let (landmarks, mut named) = (Landmarks::new(&node.bucket, node.log.current().cluster()), 0);
    while let Ok(end) = ends.wait_for(|&end| end.0 > named).await.map(|end| *end) {
        match put(&landmarks, id, end).await {
            Ok(()) => named = end.0,
            Err(error) => tracing::debug!(%error, "cannot put a stream's landmark yet"),
        }
        sleep(if node.bucket.kind().is_billed() { BILLED_PUT_EVERY } else { PUT_EVERY }).await;
    }
}
