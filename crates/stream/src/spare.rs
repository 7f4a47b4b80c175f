//! Copies of a stream's newest slots, which their writer keeps on its own machine.
//!
//! Until a [landmark](crate::slot::landmark) names a slot, only its writer knows that it has settled. If that crashes and
//! the store loses the slot, the stream seems to end sooner. So the node keeps a *spare* of it meanwhile, and puts that
//! again at its next start.
//!
//! That is safe whether or not the slot had settled: it is the writer's own create-only put, arriving late.
//!
//! If a peer has sealed the stream there meanwhile, it cannot go back. A seal wins only an empty key, so a spare whose own put
//! [had won](Spares::note_won) then proves the loss, and is kept under [`SEALED_OVER`] for a repair.

use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use tokio::time::timeout;
use windlass_base::{Sequence, StreamId};
use windlass_blob::{Bucket, Created, LANDMARKS, StoreError};
use windlass_catalog::Catalog;
use windlass_log::LogError;
use windlass_log::landmark::Landmarks;
use windlass_log::stored::read_entries;

use crate::slot::{self, Head, SEAL_BYTES, SlotId};
use crate::succession::is_open;
use crate::writer::MAX_IN_FLIGHT;

/// A generation needs spares of so many of its last slots. Of any before, the last one says that it had settled.
pub const SPARE_SLOTS: u64 = MAX_IN_FLIGHT as u64 + 1;
/// A slot waits this long for its spare, from the start of its put, and as long again for the note that it has won. A failing
/// disk stops no write.
const SPARE_PATIENCE: Duration = Duration::from_millis(20);

/// A writer that was paused for longer may have won the key of a seal that had been trimmed.
const LONGEST_TELLING_PUT: Duration = Duration::from_secs(2);
const READS_AT_ONCE: usize = 32;

/// Before the key of a slot that was lost and then sealed over, that of its last copy.
pub const SEALED_OVER: &str = "cluster/sealed-over/";

/// Where a node keeps spares. They need only outlast its process, and may come back damaged. Calls take effect in order.
pub trait Spares: Debug + Send + Sync {
    /// Runs beside the put of the slot, and may be given up.
    fn keep(&self, id: SlotId, object: Bytes);

    /// Notes that the store has taken the slot. Resolves once that would outlast a crash, and so would the spare.
    fn note_won(&self, id: SlotId) -> BoxFuture<'static, ()>;

    /// Whether the last process has noted that.
    fn had_won(&self, id: SlotId) -> bool;

    /// Says that no slot before `end` needs its spare any longer.
    fn release(&self, generation: (StreamId, u64), end: u64);

    /// Those that the last process left, until they are [discarded](Self::discard_left).
    fn left(&self) -> Vec<(SlotId, Bytes)>;

    fn discard_left(&self);
}

/// Runs between the put of a slot, which `took` so long, and its acknowledgements.
pub(crate) async fn note_won(spares: Option<&dyn Spares>, id: SlotId, took: Duration) {
    if let Some(spares) = spares.filter(|_| took < LONGEST_TELLING_PUT) {
        let _ = timeout(SPARE_PATIENCE + SPARE_PATIENCE.saturating_sub(took), spares.note_won(id)).await;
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
        if is_needed && stamp_if_whole(catalog, id, &object).is_some() && id.is_denied(bucket).await? {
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

/// Keeps those of the `won` spares that a seal has cut off. Call this after [`put_back`].
pub async fn keep_sealed_over(
    bucket: &Bucket,
    catalog: &Catalog,
    mut won: Vec<(SlotId, Bytes)>,
) -> Result<(), StoreError> {
    won.sort_by_key(|(id, _)| (id.stream, id.generation, id.slot));
    for own in won.chunk_by(|a, b| (a.0.stream, a.0.generation) == (b.0.stream, b.0.generation)) {
        let Some(stamp) = own.iter().find_map(|(id, object)| stamp_if_whole(catalog, *id, object)) else {
            continue;
        };
        let Some(seal) = seal_among(bucket, catalog, own, stamp).await? else { continue };
        // A later slot may have won without having settled.
        let cut_off = own
            .iter()
            .skip_while(|it| it.0.slot < seal)
            .zip(seal..)
            .take_while(|(it, slot)| it.0.slot == *slot);
        for (id, object) in Vec::from_iter(cut_off.map(|it| it.0.clone())) {
            let key = id.key();
            tracing::error!(
                key,
                "the store lost this slot, and it was sealed over; queries lack its rows until `windlass repair` has run"
            );
            match bucket.put(&format!("{SEALED_OVER}{key}"), object).await {
                Err(error) if error.is_full() => tracing::error!(key, %error, "its spare is lost too"),
                put => put?,
            }
        }
    }
    Ok(())
}

/// Where the generation of some spares has been sealed, if that was after the entry `stamp`.
async fn seal_among(
    bucket: &Bucket,
    catalog: &Catalog,
    spares: &[(SlotId, Bytes)],
    stamp: Sequence,
) -> Result<Option<u64>, StoreError> {
    let SlotId { stream, generation, .. } = spares[0].0;
    if is_open(catalog, (stream, generation)) {
        for id in Vec::from_iter(
            spares.iter().map(|it| it.0).filter(|it| !catalog.has_left_behind(stream, generation, it.slot)),
        ) {
            if bucket.get_range(&id.key(), 0..SEAL_BYTES).await? == Some(slot::seal(catalog.cluster())) {
                return Ok(Some(id.slot));
            }
        }
        return Ok(None);
    }
    // The catalog forgets a generation once it is trimmed. One whose writer has crashed ends soon after its last slot.
    let mut entries = read_entries(bucket, stamp.next(), READS_AT_ONCE).boxed();
    while let Some(entry) = entries.next().await {
        let entry = match entry {
            Err(LogError::Unavailable(why)) => return Err(StoreError::Unavailable(why)),
            Err(_) => break,
            Ok(entry) => entry,
        };
        if let Some(next) = entry.generations_of(stream).find(|it| it.number > generation) {
            return Ok(next.follows_seal.then_some(next.first_slot));
        }
    }
    Ok(None)
}

fn stamp_if_whole(catalog: &Catalog, id: SlotId, object: &Bytes) -> Option<Sequence> {
    let head = Head::decode(catalog.cluster(), id, object).ok()?;
    head.own.places().all(|(part, place)| part.rows_in(object, place).is_ok()).then_some(head.own.stamp)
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
