//! The rows that a backup has only in owners' WALs and in its streams' slots, as segments that come after those of its manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use windlass_base::{Sequence, ShardId, StreamPosition};
use windlass_batch::Packed;
use windlass_blob::Bucket;
use windlass_catalog::{Region, Shard};
use windlass_files::layout::{parse_wal_key, wal_directory, wal_key};
use windlass_files::wal::format::{self, Identity};
use windlass_files::wal::has_landed;
use windlass_files::{Error, Places};
use windlass_log::LogError;
use windlass_manifest::{Manifest, Slot, Unflushed};
use windlass_segment::{Memtable, Segment, WriteOrder};
use windlass_stream::slot::{Head, SlotId, SlotIndex};
use windlass_stream::within;

use super::census::{Census, READS_AT_ONCE};
use super::copies::Copies;
use super::give_up::engine;
use super::slots::known_end;

const NO_CATALOG: &str = "the backup's catalog is damaged, so the rows of its streams are left out";
const ALONE: &str = "its copy is its writer's spare, which does not tell what the segments had before it";

/// What has been read of a backup's unflushed rows. Each piece is read when it is first needed.
#[derive(Default)]
pub(super) struct Replays {
    /// The slots that a restore of the backup would replay, in write order. `None` if its catalog cannot tell.
    settled: OnceCell<Option<Vec<SlotId>>>,
    by_shard: Mutex<BTreeMap<ShardId, Arc<Replayed>>>,
    /// Whether there is no backup, but only those slots.
    pub are_alone: bool,
}

impl Replays {
    pub fn of_slots_alone(slots: Vec<SlotId>) -> Self {
        Self { settled: Some(slots).into(), are_alone: true, ..Self::default() }
    }
}

/// The rows of one shard that the backup's manifest lacks.
#[derive(Default)]
pub(super) struct Replayed {
    /// One set for each object, oldest first. They are in memory.
    ///
    /// A flush takes whole objects, but may end at any. So each is kept apart, for a recovery to see which values it overwrote
    /// and which segments bear its trace. Each has its rows' stamp and their deleted rows, which the recovery leaves out.
    pub segments: Vec<Segment>,
    /// For each slot, its place and how many of those came before it.
    starts: Vec<(StreamPosition, usize)>,
    /// Why some may be missing, for the operator.
    pub gaps: Vec<String>,
}

impl Replayed {
    /// How many of the segments are from before a place.
    pub fn before(&self, place: StreamPosition) -> usize {
        self.starts.iter().find(|it| it.0 >= place).map_or(self.segments.len(), |it| it.1)
    }
}

pub(super) async fn of(census: &Census, copies: &Copies<'_>, shard: &Shard) -> Result<Arc<Replayed>, Error> {
    let Replays { settled: slots, by_shard, are_alone } = &copies.replays;
    let known = by_shard.lock().get(&shard.id).cloned();
    if known.is_some() || !copies.is_continued() && !are_alone {
        return Ok(known.unwrap_or_default());
    }
    let manifest = copies.contents_of(census, shard).await?.unwrap_or(Manifest::empty(shard.id));
    let mut replay =
        Replay { census, copies, shard, segments: Vec::new(), starts: Vec::new(), damaged: Vec::new() };
    for log in &manifest.logs {
        replay.wal(log).await?;
    }
    let mut gaps = Vec::from_iter(are_alone.then(|| ALONE.into()));
    match slots.get_or_try_init(|| settled(census, copies.bucket())).await? {
        Some(slots) => replay.slots(slots, &Places::from_manifest(shard.range, &manifest)).await?,
        None => gaps.push(NO_CATALOG.into()),
    }
    if let Some(first) = replay.damaged.first() {
        let count = replay.damaged.len();
        gaps.push(format!(
            "it may have had rows of {count} slots that are not intact in the backup, from {first} on"
        ));
    }
    let replayed = Arc::new(Replayed { segments: replay.segments, starts: replay.starts, gaps });
    by_shard.lock().insert(shard.id, replayed.clone());
    Ok(replayed)
}

/// The backup may also have slots that were trimmed, or that lie past a seal or a gap. Only its own catalog tells them apart.
async fn settled(census: &Census, backup: &Bucket) -> Result<Option<Vec<SlotId>>, Error> {
    let then = match Census::take(&census.env, backup).await {
        Err(Error::Log(LogError::Halted(_))) => return Ok(None),
        then => then?,
    };
    if then.is_behind {
        return Ok(None);
    }
    let mut slots = Vec::new();
    for stream in then.catalog.streams() {
        slots.extend(stream.kept(known_end(&then, stream).await?).map(|slot| SlotId::of(stream, slot)));
    }
    Ok(Some(slots))
}

struct Replay<'a> {
    census: &'a Census,
    copies: &'a Copies<'a>,
    shard: &'a Shard,
    segments: Vec<Segment>,
    starts: Vec<(StreamPosition, usize)>,
    /// The keys of the objects that may have had more rows of the shard than could be read.
    damaged: Vec<String>,
}

impl Replay<'_> {
    /// By the rule of the replay, but past any damage.
    async fn wal(&mut self, log: &Unflushed) -> Result<(), Error> {
        let Some(region) = log.visible.intersect(&self.shard.region()) else { return Ok(()) };
        let (cluster, incarnation) = (self.census.catalog.cluster(), log.incarnation);
        let listed = self.copies.bucket().list(&wal_directory(incarnation), None).await?;
        let slots =
            listed.iter().filter_map(|it| Some(parse_wal_key(&it.key)?.1)).filter(|&it| it >= log.from);
        let Some((first, last)) = slots.clone().min().zip(slots.max()) else { return Ok(()) };
        let (until, mut is_kept) = (log.until.unwrap_or(last.next()), false);
        let ids = (first.0..until.0).map(|slot| Identity { cluster, incarnation, slot: Slot(slot) });
        let mut objects = read(self.copies, ids.map(|id| (id, wal_key(incarnation, id.slot))).collect());
        while let Some((id, key, copy)) = objects.try_next().await? {
            let Some(copy) = copy else {
                self.damaged.extend((is_kept && has_landed(id.slot, until)).then_some(key));
                continue;
            };
            let index = format::decode_index(id, &copy);
            let own = index.iter().flatten().filter(|it| (it.shard, it.epoch) == (log.shard, log.epoch));
            let (own, mut is_whole) = (Vec::from_iter(own), index.is_ok());
            for entries in own.chunk_by(|a, b| a.stamp == b.stamp).collect::<Vec<_>>() {
                let intact = entries.iter().filter_map(|entry| entry.rows(&copy).ok());
                let rows = Vec::from_iter(intact.map(|rows| within(&(&rows).into(), &region)));
                is_whole &= rows.len() == entries.len();
                self.add(entries[0].stamp, rows).await;
            }
            is_kept |= !own.is_empty();
            self.damaged.extend((!is_whole).then_some(key));
        }
        Ok(())
    }

    async fn slots(&mut self, settled: &[SlotId], places: &Places) -> Result<(), Error> {
        let wanted = settled.iter().filter(|&&id| position(id) >= places.least());
        let mut objects = read(self.copies, wanted.map(|&id| (id, id.key())).collect());
        while let Some((id, key, copy)) = objects.try_next().await? {
            let copy = copy.unwrap_or_default();
            let index = self.index(id, &copy).await?;
            let (mut rows, mut is_whole) = (Vec::new(), index.is_some());
            let parts = index.iter().flat_map(SlotIndex::places);
            for (part, place) in parts.filter(|(part, _)| part.database == self.shard.database) {
                let unflushed = places.applied().iter().filter(|it| it.1 <= position(id));
                for &(range, _) in unflushed.filter(|it| it.0.overlaps(&part.range)) {
                    match part.rows_in(&copy, place.clone()) {
                        Ok(intact) => rows.push(within(
                            &places.unflushed(position(id), &intact),
                            &Region::new(&self.shard.order, range),
                        )),
                        Err(_) => is_whole = false,
                    }
                }
            }
            self.starts.push((position(id), self.segments.len()));
            self.add(index.unwrap_or_default().stamp, rows).await;
            self.damaged.extend((!is_whole).then_some(key));
        }
        Ok(())
    }

    /// A slot's index, from its own head or else from the next slot's.
    async fn index(&self, id: SlotId, copy: &Bytes) -> Result<Option<SlotIndex>, Error> {
        let (cluster, next) = (self.census.catalog.cluster(), SlotId { slot: id.slot + 1, ..id });
        if let Ok(head) = Head::decode(cluster, id, copy) {
            return Ok(Some(head.own));
        }
        let head = Head::decode(cluster, next, &self.copies.remains(&next.key()).await?.unwrap_or_default());
        Ok(head.into_iter().flat_map(|head| head.earlier).find(|index| index.slot == id.slot))
    }

    async fn add(&mut self, stamp: Sequence, rows: Vec<Packed>) {
        let memtable = Memtable::default();
        for rows in rows.iter().filter(|rows| !rows.is_empty()) {
            memtable.append_packed(WriteOrder::default(), stamp, rows, |_| {});
        }
        if !memtable.is_empty() {
            let mut flush = engine(self.census)
                .flush(vec![memtable.snapshot()], Arc::new(|_| Some(windlass_batch::Places::ALL)));
            while let Some(built) = flush.next().await {
                self.segments.push(built.into());
            }
        }
    }
}

/// The backup's copies of some objects, damaged or not, in order.
fn read<'a, Id: 'a>(
    copies: &'a Copies<'a>,
    objects: Vec<(Id, String)>,
) -> impl Stream<Item = Result<(Id, String, Option<Bytes>), Error>> + Unpin {
    let get =
        move |(id, key): (Id, String)| async move { copies.remains(&key).await.map(|copy| (id, key, copy)) };
    stream::iter(Vec::from_iter(objects.into_iter().map(get))).buffered(READS_AT_ONCE)
}

fn position(id: SlotId) -> StreamPosition {
    StreamPosition { stream: id.stream, slot: id.slot }
}
