//! A stream's [landmark](windlass_log::landmark), which names its last slot with rows.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use windlass_base::StreamId;
use windlass_blob::{LANDMARKS, StoreError};
use windlass_catalog::Stream;
use windlass_log::landmark::Landmarks;

use crate::streams::Node;

/// The least time between two puts of it, and the same on a store that charges by the request.
const PUT_EVERY: Duration = Duration::from_millis(750);
const BILLED_PUT_EVERY: Duration = Duration::from_secs(2);

pub fn key(stream: StreamId) -> String {
    format!("{LANDMARKS}s{stream}")
}

/// The stream of such a key.
pub fn stream_of(key: &str) -> Option<StreamId> {
    key.strip_prefix(LANDMARKS)?.strip_prefix('s')?.parse().ok().map(StreamId)
}

/// A slot before which all have settled. Only the open generation's word counts, since the catalog has the ends of the others.
pub async fn end(landmarks: &Landmarks, stream: &Stream) -> Result<u64, StoreError> {
    let found: Option<(u64, u64)> = landmarks.get(&key(stream.id)).await?;
    Ok(found.filter(|&(generation, _)| generation == stream.current().number).map_or(0, |(_, end)| end))
}

pub async fn put(
    landmarks: &Landmarks,
    (stream, generation): (StreamId, u64),
    end: u64,
) -> Result<(), StoreError> {
    landmarks.put(&key(stream), &(generation, end)).await
}

/// Follows a writer. No acknowledgement waits for this.
pub(crate) async fn keep(node: &Node, id: (StreamId, u64), mut ends: watch::Receiver<u64>) {
    let (landmarks, mut named) = (Landmarks::new(&node.bucket, node.log.current().cluster()), 0);
    while let Ok(end) = ends.wait_for(|&end| end > named).await.map(|end| *end) {
        match put(&landmarks, id, end).await {
            Ok(()) => named = end,
            Err(error) => tracing::debug!(%error, "cannot put a stream's landmark yet"),
        }
        sleep(if node.bucket.kind().is_billed() { BILLED_PUT_EVERY } else { PUT_EVERY }).await;
    }
}
