//! Packing settled slots into reels, before they are trimmed.
//!
//! It runs when the floor is about to pass what is packed, and then takes all that has settled. The floor lags by about
//! a flush interval, so a database gets about one reel in that time.
//!
//! A slot that is not packed stays, unless the store is full. One that cannot be read leaves a [gap](super::lost).

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout};
use windlass_base::{DatabaseId, Sequence};
use windlass_blob::StoreError;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Catalog, Stream};
use windlass_cuts::{Past, Piece, Reel, ReelId};

use super::lost::Lost;
use crate::gaps::Remains;
use crate::slot::SlotId;
use crate::slot::landmark::NO_END;
use crate::writer::Writer;

const REEL_BYTES: usize = 8 << 20;
/// What a round holds in memory, at most, and what a piece takes there besides its rows.
const HELD_BYTES: usize = 64 << 20;
const PIECE_BYTES: usize = 160;
const READS_AT_ONCE: usize = 8;
const PUTS_AT_ONCE: usize = 4;
/// A round that takes longer is begun again.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Packer {
    /// All slots before this one are packed or `lost`, once it is known.
    next: Option<u64>,
    pub lost: Lost,
}

/// Consecutive slots, which get one table of contents.
#[derive(Default)]
struct Run {
    first: u64,
    stamp: Sequence,
    held: BTreeMap<DatabaseId, (usize, Vec<Piece>)>,
    held_bytes: usize,
    /// Reels that wait to be put, and those that were.
    full: Vec<Reel>,
    reels: Vec<(DatabaseId, ReelId)>,
}

impl Packer {
    /// Returns whether the slots before `until` may be trimmed.
    pub async fn pack(&mut self, writer: &Writer, stream: &Stream, until: u64) -> bool {
        let _underway = writer.node.log.underway();
        let (node, floor, catalog) = (&*writer.node, stream.trimmed_to(), writer.node.log.current());
        if !is_wanted(&catalog) {
            *self = Self::default();
            return true;
        }
        let (known, end) = (self.next.unwrap_or(floor), writer.settled());
        // Slots that are about to leave the cache are packed early, unless the puts would cost more than the gets.
        let cached = writer.feed.lock().index.newest(node.config.cache_bytes as u64 / 2);
        let is_due =
            until > known || !node.bucket.kind().is_billed() && cached.is_some_and(|first| first > known);
        let round = async {
            self.lost.refresh(writer).await?;
            if is_due {
                if self.next.is_none() {
                    self.next = Some(writer.past().packed_to(stream.id, floor).await?);
                }
                self.pack_until(writer, floor, end).await?;
            }
            self.lost.look_for(writer, stream).await
        };
        match timeout(PATIENCE, Box::pin(round)).await {
            Ok(Ok(())) => return true,
            Ok(Err(error)) if error.is_full() && self.next.is_none_or(|next| next < until) => {
                tracing::warn!(stream = %stream.id, %error, "slots are trimmed without being kept, so the past has a gap");
                self.next = Some(until);
            }
            Ok(Err(error)) => {
                tracing::warn!(stream = %stream.id, %error, "cannot keep slots for the past yet")
            }
            Err(_) => tracing::warn!(stream = %stream.id, "keeping slots for the past takes long"),
        }
        self.lost.is_known() && self.next.is_some_and(|next| until <= next)
    }

    /// For a round that is to trim without packing. The next that packs looks anew how far that has come.
    pub fn forgo(&mut self) {
        *self = Self::default();
    }

    /// Says that a stream which is about to be closed has no slot from `end` on.
    pub async fn close(writer: &Writer, end: u64) -> bool {
        let catalog = writer.node.log.current();
        let put = writer.past().put_contents(writer.stream.id, end..NO_END, catalog.sequence(), Vec::new());
        !is_wanted(&catalog) || put.await.err().is_none_or(|error| error.is_full())
    }

    async fn pack_until(&mut self, writer: &Writer, floor: u64, end: u64) -> Result<(), StoreError> {
        let first = self.next.unwrap_or(floor).max(floor);
        let room = HELD_BYTES.min(writer.node.config.cache_bytes / 2);
        let (mut run, mut began) = (Run { first, ..Run::default() }, Instant::now());
        let mut slots =
            stream::iter(first..end).map(|slot| writer.read_settled(slot)).buffered(READS_AT_ONCE);
        for slot in first..end {
            let Remains { stamp, pieces, .. } = match slots.try_next().await?.flatten() {
                Some(whole) if whole.lacking.is_empty() => whole,
                remains => {
                    let stamp = run.stamp;
                    self.next = Some(run.restart(writer, slot).await?);
                    self.lost.record(writer, slot, remains, stamp).await?;
                    (self.next, run.first, run.stamp) = (Some(slot + 1), slot + 1, stamp);
                    continue;
                }
            };
            // Otherwise a backlog that takes longer than a round would never be packed.
            if began.elapsed() > PATIENCE / 2 {
                (self.next, began) = (Some(run.restart(writer, slot).await?), Instant::now());
            }
            run.stamp = stamp;
            pieces.into_iter().for_each(|(database, piece)| run.hold(database, piece));
            run.wind_until(writer, room / 2);
            if run.full.len() >= PUTS_AT_ONCE.min(room / 2 / REEL_BYTES).max(1) {
                run.put_full(writer).await?;
            }
        }
        run.finish(writer, end).await?;
        self.next = Some(end.max(first));
        Ok(())
    }
}

/// The past lasts until a lowering gives it up.
fn is_wanted(catalog: &Catalog) -> bool {
    catalog.level() >= CUTS.level() || catalog.horizon().is_some()
}

impl Run {
    fn hold(&mut self, database: DatabaseId, piece: Piece) {
        let (held, bytes) =
            (self.held.entry(database).or_default(), piece.rows.as_bytes().len() + PIECE_BYTES);
        (held.0, self.held_bytes) = (held.0 + bytes, self.held_bytes + bytes);
        held.1.push(piece);
    }

    /// Makes reels of the largest, until none would fill one and all take at most `bytes`.
    fn wind_until(&mut self, writer: &Writer, bytes: usize) {
        while self.held_bytes > bytes.min(REEL_BYTES)
            && let Some((&database, &(size, _))) = self.held.iter().max_by_key(|(_, held)| held.0)
            && (size >= REEL_BYTES || self.held_bytes > bytes)
        {
            self.held_bytes -= size;
            let (_, pieces) = self.held.remove(&database).unwrap_or_default();
            self.full.extend(Reel::of(database, writer.stream.id, pieces));
        }
    }

    async fn put_full(&mut self, writer: &Writer) -> Result<(), StoreError> {
        let (past, node) = (writer.past(), &*writer.node);
        self.reels.extend(self.full.iter().map(|reel| (reel.database, reel.id)));
        let put = async |reel: Reel| {
            let (key, cluster, level) = (reel.key(), past.cluster, node.log.current().level());
            let object = node.env.compute(move || reel.encode(cluster, level)).await;
            node.metrics.reel_bytes.inc_by(object.len() as u64);
            // If this writer is paused here, a successor's reel may have been scrubbed or lowered since.
            past.bucket.segments().put_once(&key, object).await
        };
        stream::iter(Vec::from_iter(self.full.drain(..).map(put)))
            .buffer_unordered(PUTS_AT_ONCE)
            .try_collect()
            .await
    }

    /// Finishes it at `end`, which is returned, and begins another there.
    async fn restart(&mut self, writer: &Writer, end: u64) -> Result<u64, StoreError> {
        std::mem::replace(self, Self { first: end, ..Self::default() })
            .finish(writer, end)
            .await
            .map(|()| end)
    }

    async fn finish(mut self, writer: &Writer, end: u64) -> Result<(), StoreError> {
        if end <= self.first {
            return Ok(());
        }
        let (stream, held) = (writer.stream.id, std::mem::take(&mut self.held));
        self.full.extend(
            held.into_iter().filter_map(|(database, (_, pieces))| Reel::of(database, stream, pieces)),
        );
        self.put_full(writer).await?;
        // A lowering does not wait for a writer that was evicted, and has rewritten only the reels that were there.
        if !self.reels.is_empty() && !writer.node.log.fresh().await.is_ok_and(|it| writer.is_open_in(&it)) {
            return Err(StoreError::Unavailable("a successor may have packed these slots".into()));
        }
        writer.past().put_contents(stream, self.first..end, self.stamp, self.reels).await
    }
}

impl Writer {
    pub(super) fn past(&self) -> Past<'_> {
        Past { bucket: &self.node.bucket, cluster: self.node.log.current().cluster() }
    }

    /// `None` if the slot is missing, or its head is damaged.
    async fn read_settled(&self, slot: u64) -> Result<Option<Remains>, StoreError> {
        let id = SlotId::of(&self.stream, slot);
        let cached = self.node.cached.lock().get(id).cloned();
        let object = match cached {
            Some(object) => object,
            // Reads pause while reels are put, and would keep the places that new slots need.
            None => {
                let bucket = self.node.bucket.clone();
                let got = self.env.drive(async move { bucket.get(&id.key()).await }).await?;
                got.map(|it| it.body).unwrap_or_default()
            }
        };
        // Cached slots never wait, and the writer's other work must get its turns.
        tokio::task::yield_now().await;
        Ok(Remains::of(self.past().cluster, id, &object))
    }
}
