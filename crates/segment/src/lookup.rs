//! Using guides to read only what may hold a scan's series: which volumes, which segments of a set, and which pieces
//! of an index.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use smallvec::{SmallVec, smallvec};
use windlass_base::{DecodeError, TableId};
use windlass_batch::{PlaceBy, Places};
use windlass_scan::TimeRange;

use crate::engine::INLINE_INDEX_BYTES;
use crate::format::{Guide, Root, TableEntry, TableIndex};
use crate::tags::Probes;
use crate::{Engine, Segment, SegmentError, SegmentFormat, Summary};

/// A scan that needs more pieces of one index than this, or more than half of them, reads all of it at once.
const MAX_PIECES: usize = 32;
/// So few pieces of a larger index are not deferred, so that those of a few series stay in the cache.
const NEVER_DEFERRED_PIECES: usize = 2;

/// What a short series takes while a whole index is decoded: its stored bytes, and its place in lists that grow by doubling.
const DECODING_BYTES: usize = 128;

/// What a scan needs of one segment's index.
pub enum Indexes {
    /// They share no series.
    Decoded(SmallVec<[Arc<TableIndex>; 1]>),
    Deferred(Box<Deferred>),
}

/// Pieces of an index that are to be decoded a run of places at a time.
pub struct Deferred {
    pub segment: Segment,
    /// It has a spread.
    pub entry: TableEntry,
    /// Rising. There is at least one.
    pub pieces: Vec<u32>,
}

impl Deferred {
    /// Each piece's first place, and the number of its series.
    pub fn starts(&self) -> impl Iterator<Item = (u64, usize)> {
        let all = &self.entry.spread.as_ref().expect("only such are deferred").pieces;
        self.pieces.iter().map(|&piece| all[piece as usize]).map(|(place, series)| (place, series as usize))
    }

    pub fn pieces_in(&self, run: &RangeInclusive<u64>) -> &[u32] {
        let Range { start, end } = self.entry.pieces_in(run);
        let [start, end] = [start, end].map(|bound| self.pieces.partition_point(|&piece| piece < bound));
        &self.pieces[start..end]
    }

    /// Each run of adjacent pieces that has places of `run`, with its bytes.
    pub async fn read(&self, run: &RangeInclusive<u64>) -> Result<Vec<(Range<u32>, Bytes)>, SegmentError> {
        let runs = self.pieces_in(run).chunk_by(|a, b| a + 1 == *b);
        let runs: Vec<_> = runs.map(|run| run[0]..run[0] + run.len() as u32).collect();
        let ranges: Vec<_> = runs.iter().map(|run| self.entry.bytes_of(run)).collect();
        Ok(runs.into_iter().zip(self.segment.read(&ranges).await?).collect())
    }

    /// Takes what [`Self::read`] gave.
    pub fn decode(&self, runs: &[(Range<u32>, Bytes)]) -> Result<TableIndex, DecodeError> {
        let runs = runs.iter().map(|(pieces, bytes)| (pieces.clone(), &bytes[..]));
        TableIndex::decode_runs(runs, &self.entry).inspect_err(|_| self.segment.reader.suspect())
    }
}

/// What a scan looks for.
pub struct Sought<'a> {
    pub table: TableId,
    pub places: &'a Places,
    pub time: TimeRange,
    pub probes: &'a Probes,
    /// Whether it fails rather than take the process past its memory.
    pub may_fail: bool,
}

impl Sought<'_> {
    pub fn may_be_in(&self, summary: &Summary) -> bool {
        let run = self.places.run(PlaceBy::HASH);
        summary.may_hold(self.table, self.time)
            && summary.hashes.start() <= run.end()
            && run.start() <= summary.hashes.end()
    }

    /// Whether [`Engine::narrow`] can tell more about one of [`sets`] than its summaries do.
    pub fn needs_guide(&self, set: &[Segment]) -> bool {
        let mut reached = set.iter().filter(|segment| self.may_be_in(&segment.summary));
        match set[0].summary.format {
            SegmentFormat::FIRST => false,
            SegmentFormat::VOLUME => reached.next().is_some(),
            _ => !self.probes.is_empty() && reached.nth(1).is_some(),
        }
    }
}

/// The runs of a list whose segments are of one set and in its order. A volume is always alone.
pub fn sets(segments: &[Segment]) -> impl Iterator<Item = &[Segment]> {
    segments.chunk_by(|a, b| a.summary.id.set == b.summary.id.set && a.summary.id.part < b.summary.id.part)
}

impl Engine {
    /// The segments of a set, or those that a volume lists, which may hold what is sought.
    pub(crate) async fn narrow(
        &self,
        set: &[Segment],
        sought: &Sought<'_>,
    ) -> Result<Vec<Segment>, SegmentError> {
        let last = &set[set.len() - 1];
        let root = self.root(last).await?;
        if let Some(listing) = &root.listing {
            if !self.may_list(last, &root, sought).await? {
                return Ok(Vec::new());
            }
            return Ok(last.unpack(listing, &|summary| summary.tables.contains(&sought.table))?);
        }
        let mut found: Vec<_> = set.iter().filter(|segment| sought.may_be_in(&segment.summary)).collect();
        // Without the segment in which the table ends, each of the others is asked.
        if let Some((spanned, guide)) = root.find(sought.table).and_then(|entry| entry.span.as_deref()) {
            let places = self.places(last, guide, sought).await?;
            found.retain(|segment| {
                let back = last.summary.id.part - segment.summary.id.part;
                back >= *spanned || places.binary_search(&(spanned - 1 - back)).is_ok()
            });
        }
        Ok(found.into_iter().cloned().collect())
    }

    /// False if nothing that is sought is in the segments that a volume lists.
    pub(crate) async fn may_list(
        &self,
        volume: &Segment,
        root: &Root,
        sought: &Sought<'_>,
    ) -> Result<bool, SegmentError> {
        if !root.listed_time(sought.table).is_some_and(|time| time.overlaps(sought.time)) {
            return Ok(false);
        }
        match root.guide.as_ref().filter(|_| !sought.probes.is_empty()) {
            Some(guide) => Ok(!self.places(volume, guide, sought).await?.is_empty()),
            None => Ok(true),
        }
    }

    /// What has all of a segment's series that are sought. Only that of a set which `is_crowded` is deferred.
    pub(crate) async fn indexes(
        &self,
        segment: &Segment,
        sought: &Sought<'_>,
        is_crowded: bool,
    ) -> Result<Indexes, SegmentError> {
        match self.cached_index(segment, sought.table).filter(|_| !is_crowded) {
            Some(index) if index.time.overlaps(sought.time) => Ok(Indexes::Decoded(smallvec![index])),
            Some(_) => Ok(Indexes::Decoded(SmallVec::new())),
            None => {
                let root = self.root(segment).await?;
                match root.find(sought.table).filter(|entry| entry.time.overlaps(sought.time)) {
                    Some(entry) => {
                        Box::pin(self.read_indexes(segment, (&root, entry), sought, is_crowded)).await
                    }
                    None => Ok(Indexes::Decoded(SmallVec::new())),
                }
            }
        }
    }

    async fn read_indexes(
        &self,
        segment: &Segment,
        (root, entry): (&Root, &TableEntry),
        sought: &Sought<'_>,
        is_crowded: bool,
    ) -> Result<Indexes, SegmentError> {
        let (run, mut named) = (entry.pieces_of(sought.places), None);
        if run.is_empty() {
            return Ok(Indexes::Decoded(SmallVec::new()));
        }
        if let Some((pieces, guide)) = entry.pieces.as_deref().filter(|_| !sought.probes.is_empty()) {
            let mut places = self.places(segment, guide, sought).await?;
            if places.last().is_some_and(|&last| last as usize >= pieces.len()) {
                segment.reader.suspect();
                return Err(DecodeError("a guide names a piece that its index lacks").into());
            }
            places.retain(|piece| run.contains(piece));
            if places.len()
                <= (run.len() / 2).min(if is_crowded { NEVER_DEFERRED_PIECES } else { MAX_PIECES })
            {
                let reads =
                    places.into_iter().map(|piece| self.piece(segment, entry, Some(piece..piece + 1)));
                return Ok(Indexes::Decoded(try_join_all(reads).await?.into()));
            }
            named = Some(places);
        }
        if is_crowded && entry.spread.is_some() && entry.pieces.is_some() {
            let pieces = named.unwrap_or_else(|| run.collect());
            return Ok(Indexes::Deferred(Box::new(Deferred {
                segment: segment.clone(),
                entry: entry.clone(),
                pieces,
            })));
        }
        if sought.may_fail
            && segment.summary.format < SegmentFormat::THIRD
            && self.sizes.is_crowded(segment.summary.series)
            && let series = root.series_of(entry, &segment.summary)
            && series as usize * DECODING_BYTES > self.room_for_indexes()
            && !self.has_memory_for(series as usize * DECODING_BYTES)
        {
            return Err(SegmentError::TooManySeries);
        }
        let part = Some(run).filter(|run| *run != (0..entry.piece_count()));
        Ok(Indexes::Decoded(smallvec![self.piece(segment, entry, part).await?]))
    }

    async fn places(
        &self,
        segment: &Segment,
        guide: &Guide,
        sought: &Sought<'_>,
    ) -> Result<Vec<u32>, SegmentError> {
        let Some(table) = segment.summary.stored_id(sought.table) else { return Ok(Vec::new()) };
        let lookup = guide.lookup(table, sought.probes);
        let pages = segment.read(&lookup.pages).await?;
        let heavy = pages.iter().map(|page| page.len()).sum::<usize>() > INLINE_INDEX_BYTES;
        let places = self.run(heavy, move || lookup.places(&pages)).await;
        Ok(places.inspect_err(|_| segment.reader.suspect())?)
    }
}
