//! A stream's [landmark](windlass_log::landmark), which names its last slot with rows, and the entry under which that was cut.
//!
//! Each generation has its own, so that a writer which wakes from a pause cannot take its successor's back.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::sleep;
use windlass_base::{ClusterId, Sequence, StreamId};
use windlass_blob::{Bucket, LANDMARKS, StoreError};
use windlass_catalog::{Catalog, Stream};
use windlass_log::landmark::Landmarks;
use windlass_log::stored::read_one;

use crate::spare::Held;
use crate::streams::Node;

/// The least time between two puts of it, and the same on a store that charges by the request.
const PUT_EVERY: Duration = Duration::from_millis(750);
const BILLED_PUT_EVERY: Duration = Duration::from_secs(2);

/// The end of a closed stream's last table of contents. It is no slot, and only a repair by 0.9.0 or 0.8.1 has named it as one.
pub const NO_END: u64 = u64::MAX;

/// The slot after the last with rows, and the stamp of that.
pub type End = (u64, Sequence);

/// A stream, and the number of one of its generations.
type Id = (StreamId, u64);

#[derive(Clone, Copy, Default)]
pub struct Landmark {
    /// The sequence and the hash of an entry by which its generation had been opened.
    history: (Sequence, u64),
    end: End,
}

pub fn key((stream, generation): Id) -> String {
    format!("{LANDMARKS}s{stream}-{generation}")
}

pub fn parse(key: &str) -> Option<Id> {
    let (stream, generation) = key.strip_prefix(LANDMARKS)?.strip_prefix('s')?.split_once('-')?;
    Some((StreamId(stream.parse().ok()?), generation.parse().ok()?))
}

impl Landmark {
    /// Says that the slots before `end` have settled, as of `catalog`.
    pub fn new(catalog: &Catalog, end: u64) -> Self {
        Self { history: (catalog.sequence(), catalog.hash()), end: (end, catalog.sequence()) }
    }

    /// That of the open generation, since the catalog has the ends of the others. One that is not there names no slot.
    pub async fn of(landmarks: &Landmarks, stream: &Stream) -> Result<Self, StoreError> {
        Ok(Self::at(landmarks, &key((stream.id, stream.current().number))).await?.unwrap_or_default())
    }

    async fn at(landmarks: &Landmarks, key: &str) -> Result<Option<Self>, StoreError> {
        Ok(landmarks.get(key).await?.map(|(history, end)| Self { history, end }))
    }

    pub async fn put(self, landmarks: &Landmarks, id: Id) -> Result<(), StoreError> {
        landmarks.put(&key(id), &(self.history, self.end)).await
    }

    /// A slot before which all have settled, given that those before `known` have.
    pub async fn end(self, bucket: &Bucket, known: u64) -> u64 {
        if self.end.0 <= known {
            return known;
        }
        // The number of a generation is given out again once a repair has given up the entry that opened it.
        match read_one(bucket, self.history.0).await {
            Ok(Some(entry)) if entry.hash() != self.history.1 => known,
            _ => self.end.0,
        }
    }
}

/// The newest entry that any names, with its key. Unlike the slots, they outlast a flush.
pub(crate) async fn newest_stamp(
    bucket: &Bucket,
    cluster: ClusterId,
) -> Result<Option<(Sequence, String)>, StoreError> {
    let landmarks = &Landmarks::new(bucket, cluster);
    let keys = bucket.list(LANDMARKS, None).await?.into_iter().map(|it| it.key);
    let read = |key: String| async move {
        Ok::<_, StoreError>(Landmark::at(landmarks, &key).await?.map(|it| (it.end.1, key)))
    };
    Ok(try_join_all(keys.filter(|key| parse(key).is_some()).map(read)).await?.into_iter().flatten().max())
}

/// Follows a writer. No acknowledgement waits for this: the slots have [spares](crate::spare) until they are named.
pub(crate) async fn keep(node: &Node, id: Id, mut ends: watch::Receiver<End>) {
    let landmarks = Landmarks::new(&node.bucket, node.log.current().cluster());
    let (first, mut named) = (Landmark::new(&node.log.current(), 0), 0);
    let spares = Held(node.config.spares.as_deref(), id);
    while let Ok(end) = ends.wait_for(|&end| end.0 > named).await.map(|end| *end) {
        match (Landmark { end, ..first }).put(&landmarks, id).await {
            Ok(()) => {
                named = end.0;
                spares.release(named);
            }
            Err(error) => tracing::debug!(%error, "cannot put a stream's landmark yet"),
        }
        sleep(if node.bucket.kind().is_billed() { BILLED_PUT_EVERY } else { PUT_EVERY }).await;
    }
}
