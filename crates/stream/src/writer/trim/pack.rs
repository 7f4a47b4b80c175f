//! Packing settled slots into reels, before they are trimmed.
//!
//! It runs when the floor is about to pass what is packed, and then takes all that has settled. The floor lags by about
//! a flush interval, so a database gets about one reel in that time.
//!
//! A slot that is not packed stays, unless the store is full. So does the place of one that cannot be read, like those of a
//! stuck shard: readers and `verify` name it, and it is packed once it has been put back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout};
use windlass_base::{DatabaseId, Sequence};
use windlass_blob::StoreError;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Catalog, Stream};
use windlass_cuts::{Past, Piece, Reel, ReelId};

use crate::slot::{Head, SlotId};
use crate::writer::Writer;

const REEL_BYTES: usize = 8 << 20;
/// What a round holds in memory, at most, and what a piece takes there besides its rows.
const HELD_BYTES: usize = 64 << 20;
const PIECE_BYTES: usize = 160;
const READS_AT_ONCE: usize = 8;
const PUTS_AT_ONCE: usize = 4;
/// A round that takes longer is begun again.
const PATIENCE: Duration = Duration::from_secs(60);
/// A lost slot's place is kept for as long as a feed's cursor must last. No longer, since a standby cannot get past it, and
/// no erasure reaches the slots that stay beside it.
const LOST_KEPT_FOR: Duration = Duration::from_secs(360);
/// A round looks for so many lost slots again.
const LOST_AT_ONCE: usize = 32;
/// Of the slots before all that is packed, a new writer takes so many for lost. Earlier ones' reels have expired.
const LOST_BEFORE_ALL: u64 = 1024;

#[derive(Default)]
pub(super) struct Packer {
    /// All slots before this one are packed or `lost`, once it is known.
    next: Option<u64>,
    /// The one that was looked for longest ago comes first.
    lost: VecDeque<Lost>,
}

/// A slot that could not be read, and when that was first noticed.
#[derive(Clone, Copy)]
struct Lost {
    slot: u64,
    at: Instant,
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
    /// Returns whether the slots before `until` may be trimmed, but for the [`Self::lost`].
    pub async fn pack(&mut self, writer: &Writer, stream: &Stream, until: u64) -> bool {
        let (node, floor, catalog) = (&*writer.node, stream.trimmed_to(), writer.node.log.current());
        if !is_wanted(&catalog) {
            *self = Self::default();
            return true;
        }
        // A lowering waits for the floor, and then deletes the past.
        self.lost.retain(|it| it.at.elapsed() < LOST_KEPT_FOR && catalog.descent().is_none());
        let (known, end) = (self.next.unwrap_or(floor), writer.settled());
        // Slots that are about to leave the cache are packed early, unless the puts would cost more than the gets.
        let cached = writer.feed.lock().index.newest(node.config.cache_bytes as u64 / 2);
        let is_due =
            until > known || !node.bucket.kind().is_billed() && cached.is_some_and(|first| first > known);
        let round = async {
            if self.next.is_none() && (is_due || stream.floor < floor) {
                self.begin(writer, stream).await?;
            }
            if is_due {
                self.pack_until(writer, floor, end).await?;
            }
            self.look_for_lost(writer).await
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
        self.next.is_some_and(|next| until <= next)
    }

    /// The slots that are not packed, since they are missing or damaged.
    pub fn lost(&self) -> impl Iterator<Item = u64> {
        self.lost.iter().map(|it| it.slot)
    }

    fn note_lost(&mut self, slot: u64) {
        self.lost.push_back(Lost { slot, at: Instant::now() });
    }

    /// Finds out how far earlier writers have come, and what they had to pass over.
    async fn begin(&mut self, writer: &Writer, stream: &Stream) -> Result<(), StoreError> {
        let next = writer.past().packed_to(stream.id, stream.trimmed_to()).await?;
        if stream.floor < stream.trimmed_to() {
            let runs = writer.past().packed(stream.id).await?;
            let first = runs.first().map_or(u64::MAX, |run| run.start.saturating_sub(LOST_BEFORE_ALL));
            let is_packed = |slot: &u64| {
                runs[runs.partition_point(|run| run.end <= *slot)..].iter().any(|run| run.contains(slot))
            };
            let lost = stream.kept(stream.trimmed_to()).filter(|slot| *slot >= first && !is_packed(slot));
            lost.for_each(|slot| self.note_lost(slot));
        }
        self.next = Some(next);
        Ok(())
    }

    async fn look_for_lost(&mut self, writer: &Writer) -> Result<(), StoreError> {
        for _ in 0..self.lost.len().min(LOST_AT_ONCE) {
            let slot = self.lost[0].slot;
            self.lost.rotate_left(1);
            if let Some((stamp, pieces)) = writer.read_settled(slot).await? {
                let mut run = Run { first: slot, stamp, ..Run::default() };
                pieces.into_iter().for_each(|(database, piece)| run.hold(database, piece));
                run.finish(writer, slot + 1).await?;
                self.lost.pop_back();
            }
        }
        Ok(())
    }

    /// Says that a stream which is about to be closed has no slot from `end` on.
    pub async fn close(writer: &Writer, end: u64) -> bool {
        let catalog = writer.node.log.current();
        let put = writer.past().put_contents(writer.stream.id, end..u64::MAX, catalog.sequence(), Vec::new());
        !is_wanted(&catalog) || put.await.err().is_none_or(|error| error.is_full())
    }

    async fn pack_until(&mut self, writer: &Writer, floor: u64, end: u64) -> Result<(), StoreError> {
        let first = self.next.unwrap_or(floor).max(floor);
        let room = HELD_BYTES.min(writer.node.config.cache_bytes / 2);
        let (mut run, mut began) = (Run { first, ..Run::default() }, Instant::now());
        let mut slots =
            stream::iter(first..end).map(|slot| writer.read_settled(slot)).buffered(READS_AT_ONCE);
        for slot in first..end {
            let Some((stamp, pieces)) = slots.try_next().await?.flatten() else {
                // It is lost, or a successor has trimmed it.
                self.next = Some(run.restart(writer, slot, slot + 1).await?);
                self.note_lost(slot);
                continue;
            };
            // Otherwise a backlog that takes longer than a round would never be packed.
            if began.elapsed() > PATIENCE / 2 {
                (self.next, began) = (Some(run.restart(writer, slot, slot).await?), Instant::now());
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

    /// Finishes it at `end`, and begins another at `first`, which is returned.
    async fn restart(&mut self, writer: &Writer, end: u64, first: u64) -> Result<u64, StoreError> {
        std::mem::replace(self, Self { first, ..Self::default() }).finish(writer, end).await.map(|()| first)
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
