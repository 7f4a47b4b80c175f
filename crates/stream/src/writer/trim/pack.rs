//! Packing settled slots into reels, before they are trimmed.
//!
//! It runs when the floor is about to pass what is packed, and then takes all that has settled. The floor lags by about
//! a flush interval, so a database gets about one reel in that time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout};
use windlass_base::{DatabaseId, Sequence};
use windlass_blob::StoreError;
use windlass_catalog::records::CUTS;
use windlass_cuts::{Past, Piece, Reel, ReelId};

use crate::slot::{Head, SlotId};
use crate::writer::Writer;

const REEL_BYTES: usize = 8 << 20;
/// What a round holds in memory, at most, and what a piece takes there besides its rows.
const HELD_BYTES: usize = 64 << 20;
const PIECE_BYTES: usize = 160;
const READS_AT_ONCE: usize = 8;
const PUTS_AT_ONCE: usize = 4;
/// The floor waits for so many rounds in a row that fail or take this long, and for this long in all. Then it goes on,
/// with a gap in the past.
const PATIENCE: Duration = Duration::from_secs(60);
const MAX_FAILURES: u32 = 3;

#[derive(Default)]
pub(super) struct Packer {
    /// The first slot that is not packed, once that is known.
    next: Option<u64>,
    failures: u32,
    failing_since: Option<Instant>,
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
    /// Returns whether the slots before `until` may be trimmed. None from `floor` on has been.
    pub async fn pack(&mut self, writer: &Writer, floor: u64, until: u64) -> bool {
        let node = &*writer.node;
        if node.log.current().level() < CUTS.level() {
            *self = Self::default();
            return true;
        }
        let (known, end) = (self.next.unwrap_or(floor), writer.settled());
        // Slots that are about to leave the cache are packed early, unless the puts would cost more than the gets.
        let cached = writer.feed.lock().index.newest(node.config.cache_bytes as u64 / 2);
        if until <= known && (node.bucket.kind().is_billed() || cached.is_none_or(|first| first <= known)) {
            return true;
        }
        let (began, mut is_full) = (Instant::now(), false);
        let why = match timeout(PATIENCE, Box::pin(self.pack_until(writer, floor, end))).await {
            Ok(Ok(())) => {
                (self.failures, self.failing_since) = (0, None);
                return true;
            }
            Ok(Err(error)) => {
                // In an outage the floor cannot rise either.
                self.failures += u32::from(node.log.fresh().await.is_ok());
                is_full = error.is_full();
                error.to_string()
            }
            Err(elapsed) => {
                self.failures += 1;
                elapsed.to_string()
            }
        };
        let has_waited =
            self.failing_since.get_or_insert(began).elapsed() >= PATIENCE && self.failures >= MAX_FAILURES;
        if (is_full || has_waited) && until > self.next.unwrap_or(floor) {
            tracing::warn!(stream = %writer.stream.id, why, "slots are trimmed without being kept, so the past has a gap");
            *self = Self { next: Some(until), ..Self::default() };
        }
        until <= self.next.unwrap_or(floor)
    }

    /// Says that a stream which is about to be closed has no slot from `end` on.
    pub async fn close(writer: &Writer, end: u64) -> bool {
        let catalog = writer.node.log.current();
        let put = writer.past().put_contents(writer.stream.id, end..u64::MAX, catalog.sequence(), Vec::new());
        catalog.level() < CUTS.level() || put.await.err().is_none_or(|error| error.is_full())
    }

    async fn pack_until(&mut self, writer: &Writer, floor: u64, end: u64) -> Result<(), StoreError> {
        let first = match self.next {
            Some(next) => next.max(floor),
            None => *self.next.insert(writer.past().packed_to(writer.stream.id, floor).await?),
        };
        let room = HELD_BYTES.min(writer.node.config.cache_bytes / 2);
        let mut run = Run { first, ..Run::default() };
        let mut slots =
            stream::iter(first..end).map(|slot| writer.read_settled(slot)).buffered(READS_AT_ONCE);
        for slot in first..end {
            let Some((stamp, pieces)) = slots.try_next().await?.flatten() else {
                // It is lost, or a successor has trimmed it.
                std::mem::replace(&mut run, Run { first: slot + 1, ..Run::default() })
                    .finish(writer, slot)
                    .await?;
                self.next = Some(slot + 1);
                continue;
            };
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
            let (key, cluster) = (reel.key(), past.cluster);
            let object = node.env.compute(move || reel.encode(cluster)).await;
            node.metrics.reel_bytes.inc_by(object.len() as u64);
            past.put_reel(&key, object).await
        };
        stream::iter(Vec::from_iter(self.full.drain(..).map(put)))
            .buffer_unordered(PUTS_AT_ONCE)
            .try_collect()
            .await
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
        writer.past().put_contents(stream, self.first..end, self.stamp, self.reels).await
    }
}

/// A slot's stamp, and its parts.
type Settled = (Sequence, Vec<(DatabaseId, Piece)>);

impl Writer {
    fn past(&self) -> Past<'_> {
        Past { bucket: &self.node.bucket, cluster: self.node.log.current().cluster() }
    }

    /// `None` if the slot is missing or damaged.
    async fn read_settled(&self, slot: u64) -> Result<Option<Settled>, StoreError> {
        let id = SlotId::of(&self.stream, slot);
        let cached = self.node.cached.lock().get(id).cloned();
        let object = match cached {
            Some(object) => object,
            None => self.node.bucket.get(&id.key()).await?.map(|it| it.body).unwrap_or_default(),
        };
        // Cached slots never wait, and the writer's other work must get its turns.
        tokio::task::yield_now().await;
        let Ok(Head { own, .. }) = Head::decode(self.past().cluster, id, &object) else { return Ok(None) };
        let pieces = own.places().map(|(part, place)| {
            let bytes = object.get(place.start as usize..place.end as usize)?;
            // A small part would keep its whole slot in memory.
            let is_small = bytes.len() < object.len() / 2;
            let rows =
                part.rows(if is_small { Bytes::copy_from_slice(bytes) } else { object.slice_ref(bytes) });
            Some((part.database, Piece { slot, stamp: own.stamp, range: part.range, rows: rows.ok()? }))
        });
        Ok(pieces.collect::<Option<_>>().map(|pieces| (own.stamp, pieces)))
    }
}
