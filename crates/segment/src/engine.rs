//! The entry point, and the cache of decoded indexes.

use std::ops::Range;
use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use windlass_base::{ClusterId, Env, Hasher, RollupId, Sequence, TableId, Turns};
use windlass_batch::Places;
use windlass_scan::{Scan, TimeRange};

use crate::format::{Layout, PIECE_BYTES, Root, TableEntry, TableIndex};
use crate::rewrite::SEGMENT_BYTES;
use crate::scan::SLICE_COST;
use crate::{
    Compaction, Erase, Execution, Flush, Segment, SegmentError, SegmentFormat, SegmentId, Snapshot, Waste,
};

/// An index larger than this is decoded on a compute thread.
pub(crate) const INLINE_INDEX_BYTES: usize = 64 << 10;
/// An index larger than this, which is some hundreds of series, is worth decoding before a scan asks.
const PREPARED_INDEX_BYTES: u64 = 8 << 10;
/// One in pieces that is larger than this is left to be read a piece at a time.
const MAX_PREPARED_PIECES_BYTES: u64 = 256 << 10;
/// One segment may bring in unasked indexes whose stored size is the cache's over this. Decoded, they are about
/// six times as large.
const PREPARED_SHARE: u64 = 32;
/// Few, since each takes an equal share of the budget and must have room for the largest index.
const CACHE_SHARDS: usize = 2;
const TYPICAL_INDEX_BYTES: usize = 8 << 10;
/// One of each of six inputs, and three copies each of the two that are being written, finished and stored.
const SEGMENTS_IN_A_MERGE: usize = 12;

/// For each table, the series to keep; `None` drops the table.
pub type Keep = Arc<dyn Fn(TableId) -> Option<Places> + Send + Sync>;

/// Flushes, compacts and scans. A node has one; clones share its cache.
///
/// Its methods hand anything heavy to [`Env::compute`] themselves.
#[derive(Clone)]
pub struct Engine {
    pub(crate) env: Env,
    pub(crate) sizes: Sizes,
    /// The most text that a query may read of one row.
    pub(crate) row_bytes: usize,
    process_bytes: usize,
    /// The size at which it starts another segment, if that is less than `sizes` say.
    output_bytes: usize,
    format: SegmentFormat,
    pub(crate) cluster: ClusterId,
    pub(crate) erase: Option<Erase>,
    /// The rollup whose segments it writes, if not raw ones.
    layer: Option<RollupId>,
    turns: Option<(Turns, u64)>,
    cache: Arc<Cache<CacheKey, Decoded, ByHeapBytes, Hasher>>,
}

/// How work is divided. No answer depends on these; tests shrink them to reach every seam.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The size at which a flush or a compaction starts another segment.
    pub segment_bytes: usize,
    /// The number of values, roughly, that a scan decodes as one job.
    pub slice_cost: usize,
    /// The size at which an index starts another piece.
    pub piece_bytes: usize,
}

impl Sizes {
    /// Whether a set has too many series for a scan to hold the keys of, which is 131,072.
    pub(crate) fn is_crowded(self, series: u64) -> bool {
        series > self.slice_cost as u64 / 2
    }

    /// The bytes that a scan may hold of indexes, or of what else it keeps for each series, which is 32 MiB.
    pub(crate) fn room_for_series(self) -> usize {
        self.slice_cost * 128
    }

    /// What a piece of long keys takes when it is decoded. Others take less.
    pub(crate) fn decoded_piece_bytes(self) -> usize {
        self.piece_bytes * 8
    }
}

impl Default for Sizes {
    fn default() -> Self {
        Self { segment_bytes: SEGMENT_BYTES, slice_cost: SLICE_COST, piece_bytes: PIECE_BYTES }
    }
}

/// Without a table, the root. Without pieces, all of the table's index.
type CacheKey = (SegmentId, Option<(TableId, Option<(u32, u32)>)>);

#[derive(Clone)]
enum Decoded {
    Root(Arc<Root>),
    Table(Arc<TableIndex>),
}

#[derive(Clone)]
struct ByHeapBytes;

impl<K> Weighter<K, Decoded> for ByHeapBytes {
    fn weight(&self, _: &K, decoded: &Decoded) -> u64 {
        const ENTRY_BYTES: usize = 128;
        let bytes = match decoded {
            Decoded::Root(root) => root.heap_bytes(),
            Decoded::Table(index) => index.heap_bytes(),
        };
        (ENTRY_BYTES + bytes) as u64
    }
}

impl Engine {
    /// `index_cache_bytes` bounds the decoded indexes that are kept between scans.
    pub fn new(env: Env, cluster: ClusterId, index_cache_bytes: usize) -> Self {
        let options = OptionsBuilder::new()
            .shards(CACHE_SHARDS)
            .weight_capacity(index_cache_bytes as u64)
            .estimated_items_capacity((index_cache_bytes / TYPICAL_INDEX_BYTES).max(1))
            .build()
            .expect("both capacities are given");
        let cache = Cache::with_options(options, ByHeapBytes, Hasher::default(), DefaultLifecycle::default());
        let (sizes, format) = (Sizes::default(), SegmentFormat::FIRST);
        Self {
            env,
            sizes,
            row_bytes: usize::MAX,
            process_bytes: usize::MAX,
            output_bytes: usize::MAX,
            format,
            cluster,
            erase: None,
            layer: None,
            turns: None,
            cache: Arc::new(cache),
        }
    }

    pub fn env(&self) -> &Env {
        &self.env
    }

    #[must_use]
    pub fn with_sizes(self, sizes: Sizes) -> Self {
        Self { sizes, ..self }
    }

    /// The same engine, whose scans fail rather than decode more than `bytes` of text in one row.
    #[must_use]
    pub fn with_rows_of(self, bytes: usize) -> Self {
        Self { row_bytes: bytes, ..self }
    }

    /// The same engine, in a process that may use this much in all.
    #[must_use]
    pub fn within(self, process_bytes: usize) -> Self {
        Self { process_bytes, ..self }
    }

    /// The same engine, whose segments are so small that a routine merge of them holds no more than `bytes`.
    #[must_use]
    pub fn with_merges_of(self, bytes: usize) -> Self {
        Self { output_bytes: (bytes / SEGMENTS_IN_A_MERGE).max(SEGMENT_BYTES / 4), ..self }
    }

    pub(crate) fn has_memory_for(&self, bytes: usize) -> bool {
        windlass_base::resident_bytes() as usize + bytes <= self.process_bytes
    }

    /// The same engine, whose flushes and compactions write `format` in place of the first.
    #[must_use]
    pub fn writing(self, format: SegmentFormat) -> Self {
        Self { format, ..self }
    }

    pub(crate) fn layout(&self) -> Layout {
        let sizes = Sizes { segment_bytes: self.sizes.segment_bytes.min(self.output_bytes), ..self.sizes };
        Layout { rollup: self.layer, format: self.format, sizes, has_totals: false }
    }

    /// An engine, with the same cache, whose scans hide what `erase` removes and whose flushes and
    /// compactions leave it out. Once a table has a delete, no other may flush or compact it.
    #[must_use]
    pub fn erasing(&self, erase: Erase) -> Self {
        Self { erase: Some(erase), ..self.clone() }
    }

    /// The engine that rewrites the segments of a rollup, or with `None` raw ones.
    pub(crate) fn for_layer(&self, layer: Option<RollupId>) -> Self {
        let erase = match (self.erase.clone(), layer) {
            (Some(Erase { sequence, of_table }), Some(rollup)) => {
                Some(Erase { sequence, of_table: Arc::new(move |table| of_table(table).for_rollup(rollup)) })
            }
            (erase, _) => erase,
        };
        Self { erase, layer, ..self.clone() }
    }

    /// The same engine, which takes one of `turns` for each job that it gives to a compute thread.
    #[must_use]
    pub fn taking_turns(self, turns: Turns, tenant: u64) -> Self {
        Self { turns: Some((turns, tenant)), ..self }
    }

    /// The stamp of a segment made of data stamped up to `newest`. `None` if the catalog behind the
    /// erasures is older than that, since the segment would then claim deletes that it has missed.
    pub(crate) fn output_stamp(&self, newest: Sequence) -> Option<Sequence> {
        Some(self.erase.as_ref().map_or(newest, |erase| erase.sequence)).filter(|&stamp| stamp >= newest)
    }

    /// What compacting `segment` would remove. Reads its root, and the indexes of tables that are expiring
    /// or have deletes.
    pub async fn waste(&self, segment: &Segment, keep: &Keep) -> Result<Waste, SegmentError> {
        if segment.summary.is_volume() {
            return Err(SegmentError::Unavailable("a volume is judged by its segments".into()));
        }
        let (root, keep) = (self.root(segment).await?, segment.narrow(keep));
        let erase = self.for_layer(segment.summary.rollup).erase;
        let (mut waste, expiring, deleted) = Waste::of(&segment.summary, &root, &keep, erase.as_ref());
        for table in expiring {
            let index = self.index(segment, table.table, TimeRange::ALL).await?;
            waste.expired_bytes += index.map_or(0, |index| table.expired_bytes(&index.chunks));
        }
        for (table, erasures) in deleted {
            if !waste.masked
                && let Some(index) = self.index(segment, table, TimeRange::ALL).await?
            {
                waste.masked = self.env.compute(move || erasures.may_delete_from(&index)).await;
            }
        }
        Ok(waste)
    }

    /// Writes `memtables`, which are oldest first, as one set of segments.
    pub fn flush(&self, memtables: Vec<Snapshot>, keep: Keep) -> Flush {
        Flush::new(self, memtables, keep)
    }

    /// Runs `scan`, which passes [`Scan::validate`], over the series in `places`.
    ///
    /// `segments` are oldest first, and the memtables' writes come after all of theirs.
    pub fn scan(
        &self,
        scan: Scan,
        places: impl Into<Places>,
        segments: Vec<Segment>,
        memtables: Vec<Snapshot>,
    ) -> Execution {
        Execution::new(self.clone(), scan, places.into(), segments, memtables)
    }

    /// Merges `segments`, which are oldest first. See [`crate::plan_compaction`] for which may be.
    pub fn compact(&self, segments: Vec<Segment>, keep: Keep) -> Compaction {
        let layer = segments.first().and_then(|segment| segment.summary.rollup);
        assert!(segments.iter().all(|it| it.summary.rollup == layer), "a merge takes segments of one kind");
        Compaction::new(&self.for_layer(layer), segments, keep)
    }

    /// Decodes the indexes that would hold up the first scans of the `keep` tables in `segment`. Returns where
    /// those tables lie in it.
    pub async fn prepare(&self, segment: &Segment, keep: &Keep) -> Result<Range<u64>, SegmentError> {
        let root = self.root(segment).await?;
        let kept: Vec<_> = root
            .tables
            .iter()
            .filter(|entry| keep(entry.table).is_some_and(|kept| !entry.pieces_of(&kept).is_empty()))
            .collect();
        let mut room = self.cache.capacity() / PREPARED_SHARE;
        for entry in kept.iter().filter(|entry| !entry.pages.is_empty()) {
            let bytes = entry.index.end - entry.index.start;
            if (PREPARED_INDEX_BYTES..room).contains(&bytes)
                && (entry.pieces.is_none() || bytes <= MAX_PREPARED_PIECES_BYTES)
                && let Some(index) = self.index(segment, entry.table, TimeRange::ALL).await?
            {
                room -= bytes;
                self.env.compute(move || _ = index.postings()).await;
            }
        }
        Ok(kept.first().zip(kept.last()).map_or(0..0, |(first, last)| first.pages.start..last.index.end))
    }

    /// Makes room in the cache, once the `keep` tables will no longer be read from these segments.
    pub fn forget(&self, segments: &[SegmentId], keep: &Keep) {
        self.cache.retain(|(id, table), _| {
            !segments.contains(id) || table.is_some_and(|(table, _)| keep(table).is_none())
        });
    }

    /// The index of `table` in `segment`, unless it has no rows in `time` there.
    pub(crate) async fn index(
        &self,
        segment: &Segment,
        table: TableId,
        time: TimeRange,
    ) -> Result<Option<Arc<TableIndex>>, SegmentError> {
        let root = self.root(segment).await?;
        let Some(entry) = root.find(table).filter(|entry| entry.time.overlaps(time)) else { return Ok(None) };
        self.piece(segment, entry, None).await.map(Some)
    }

    /// All of a table's index, if it is decoded already.
    pub(crate) fn cached_index(&self, segment: &Segment, table: TableId) -> Option<Arc<TableIndex>> {
        match self.cache.get(&(segment.summary.decoded_id(), Some((table, None))))? {
            Decoded::Table(index) => Some(index),
            Decoded::Root(_) => unreachable!("a key with a table holds an index"),
        }
    }

    /// Decodes some pieces of an index, or with `None` all of it.
    pub(crate) async fn read_index(
        &self,
        segment: &Segment,
        entry: &TableEntry,
        pieces: Option<Range<u32>>,
    ) -> Result<TableIndex, SegmentError> {
        let (pieces, entry) = (pieces.unwrap_or(0..entry.piece_count()), entry.clone());
        let bytes = segment.read_one(entry.bytes_of(&pieces)).await?;
        let heavy = bytes.len() > INLINE_INDEX_BYTES || pieces.len() > INLINE_INDEX_BYTES / PIECE_BYTES;
        let decode = move || TableIndex::decode_runs([(pieces, &bytes[..])], &entry);
        Ok(self.run(heavy, decode).await.inspect_err(|_| segment.reader.suspect())?)
    }

    /// One of [`TableEntry::portions_of`]. Only a whole index is worth a place in the cache.
    pub(crate) async fn portion(
        &self,
        segment: &Segment,
        entry: &TableEntry,
        pieces: Range<u32>,
    ) -> Result<Arc<TableIndex>, SegmentError> {
        match pieces == (0..entry.piece_count()) {
            true => self.piece(segment, entry, None).await,
            false => self.read_index(segment, entry, Some(pieces)).await.map(Arc::new),
        }
    }

    /// The bytes of indexes that a scan may hold where time does not part them. It is more than the cache could keep for the next scan.
    pub(crate) fn room_for_indexes(&self) -> usize {
        (self.cache.capacity() as usize).max(self.sizes.room_for_series()).saturating_mul(2)
    }

    /// [`Self::read_index`], through the cache.
    pub(crate) async fn piece(
        &self,
        segment: &Segment,
        entry: &TableEntry,
        pieces: Option<Range<u32>>,
    ) -> Result<Arc<TableIndex>, SegmentError> {
        let key =
            (segment.summary.decoded_id(), Some((entry.table, pieces.as_ref().map(|it| (it.start, it.end)))));
        let load = async {
            Ok::<_, SegmentError>(Decoded::Table(Arc::new(self.read_index(segment, entry, pieces).await?)))
        };
        // Scans that miss together share one read.
        match self.cache.get_or_insert_async(&key, load).await? {
            Decoded::Table(index) => Ok(index),
            Decoded::Root(_) => unreachable!("a key with a table holds an index"),
        }
    }

    pub(crate) async fn root(&self, segment: &Segment) -> Result<Arc<Root>, SegmentError> {
        let load = async {
            let bytes = segment.read_one(Root::range(&segment.summary)).await?;
            let root = Root::decode(&bytes, self.cluster, &segment.summary);
            root.map(|root| Decoded::Root(Arc::new(root))).inspect_err(|_| segment.reader.suspect())
        };
        match self.cache.get_or_insert_async(&(segment.summary.decoded_id(), None), load).await? {
            Decoded::Root(root) => Ok(root),
            Decoded::Table(_) => unreachable!("a key without a table holds a root"),
        }
    }

    /// Runs `work` here if it is light, since a hop to another thread would cost as much.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        heavy: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if !heavy {
            return work();
        }
        let Some((turns, tenant)) = &self.turns else { return self.env.compute(work).await };
        let turn = turns.take(*tenant).await;
        if !turn.is_of_backlog {
            return self.env.compute(move || (work(), turn).0).await;
        }
        // Its database has more work than there are threads, which must not slow the others' requests.
        self.env.compute_behind(move || (work(), turn).0).await
    }
}
