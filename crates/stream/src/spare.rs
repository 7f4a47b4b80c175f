//! Copies of a stream's newest slots, which their writer keeps on its own machine.
//!
//! Until a [landmark](crate::slot::landmark) names a slot, only its writer knows that it has settled. If that crashes and
//! the store loses the slot, the stream seems to end sooner. So the node keeps a *spare* of it meanwhile, and puts that
//! again at its next start.
//!
//! That is safe whether or not the slot had settled: it is the writer's own create-only put, arriving late.

use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::timeout;
use windlass_base::StreamId;
use windlass_blob::{Bucket, Created, LANDMARKS, StoreError};
use windlass_catalog::Catalog;
use windlass_log::landmark::Landmarks;

use crate::slot::{Head, SlotId};
use crate::succession::is_open;
use crate::writer::MAX_IN_FLIGHT;

/// A generation needs spares of so many of its last slots. Of any before, the last one says that it had settled.
pub const SPARE_SLOTS: u64 = MAX_IN_FLIGHT as u64 + 1;
/// The longest that a slot waits for its spare, from the start of its put. A failing disk stops no write.
const SPARE_PATIENCE: Duration = Duration::from_millis(20);

/// Where a node keeps spares. They need only outlast its process, and may come back damaged. Calls take effect in order.
pub trait Spares: Debug + Send + Sync {
    /// Resolves once the spare would outlast a crash, or has been given up.
    fn keep(&self, id: SlotId, object: Bytes) -> BoxFuture<'static, ()>;

    /// Says that no slot before `end` needs its spare any longer.
    fn release(&self, generation: (StreamId, u64), end: u64);

    /// Those that the last process left, until they are [discarded](Self::discard_left).
    fn left(&self) -> Vec<(SlotId, Bytes)>;

    fn discard_left(&self);
}

/// Runs beside the put of a slot.
pub(crate) async fn keep(spares: Option<&dyn Spares>, id: SlotId, object: &Bytes) {
    if let Some(spares) = spares {
        let _ = timeout(SPARE_PATIENCE, spares.keep(id, object.clone())).await;
    }
}

/// Releases all the spares of a generation when it is dropped.
pub(crate) struct Held<'a>(pub Option<&'a dyn Spares>, pub (StreamId, u64));

impl Held<'_> {
    pub fn release(&self, end: u64) {
        self.0.inspect(|spares| spares.release(self.1, end));
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.release(u64::MAX);
    }
}

/// Puts those of `spares` that the open generations lack. The bucket must not have been restored since they were kept.
pub async fn put_back(
    bucket: &Bucket,
    catalog: &Catalog,
    mut spares: Vec<(SlotId, Bytes)>,
) -> Result<(), StoreError> {
    spares.sort_by_key(|(id, _)| id.slot);
    let landmarks = Landmarks::new(bucket, catalog.cluster());
    for (id, object) in spares {
        let is_needed = is_open(catalog, (id.stream, id.generation))
            && catalog.closure().is_none()
            && catalog.stream(id.stream).is_some_and(|it| {
                id.slot >= it.trimmed_to()
                    && !it.freed.iter().any(|&(from, end)| (from..end).contains(&id.slot))
            });
        let is_whole = || {
            Head::decode(catalog.cluster(), id, &object)
                .is_ok_and(|head| head.own.places().all(|(part, place)| part.rows_in(&object, place).is_ok()))
        };
        if is_needed && is_whole() && id.is_denied(bucket).await? {
            let put = async {
                // First, since any node may date the slot as soon as it is there.
                let is_marked = |(generation, _): (u64, u64)| generation == id.generation;
                landmarks.raise(&undated_key(id.stream), &(id.generation, id.slot), is_marked).await?;
                bucket.create(&id.key(), object).await
            };
            match put.await {
                Ok(Created::Won(_)) => {
                    tracing::warn!(key = id.key(), "put a slot that the store lacked from its spare")
                }
                Ok(Created::Lost(_)) => {}
                // A node must be able to start there, since it takes one to make room.
                Err(error) if error.is_full() => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}

/// Whether the slot may be a spare that was put back, so that the store's date of it is not when it was written.
pub async fn is_undated(landmarks: &Landmarks, id: SlotId) -> Result<bool, StoreError> {
    let first: Option<(u64, u64)> = landmarks.get(&undated_key(id.stream)).await?;
    Ok(first.is_some_and(|(generation, slot)| generation == id.generation && slot <= id.slot))
}

/// Names the generation and the first slot of a stream's last spares that were put back.
fn undated_key(stream: StreamId) -> String {
    format!("{LANDMARKS}undated-{stream}")
}
