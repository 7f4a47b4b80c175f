//! Using guides to read only what may hold a scan's series: which volumes, which segments of a set, and which pieces
//! of an index.

use std::sync::Arc;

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

/// What a scan looks for.
pub struct Sought<'a> {
    pub table: TableId,
    pub places: &'a Places,
    pub time: TimeRange,
    pub probes: &'a Probes,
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

    /// Indexes that share no series, and together have all of a segment's that are sought.
    pub(crate) async fn indexes(
        &self,
        segment: &Segment,
        sought: &Sought<'_>,
    ) -> Result<SmallVec<[Arc<TableIndex>; 1]>, SegmentError> {
        match self.cached_index(segment, sought.table) {
            Some(index) if index.time.overlaps(sought.time) => Ok(smallvec![index]),
            Some(_) => Ok(SmallVec::new()),
            None => {
                let root = self.root(segment).await?;
                match root.find(sought.table).filter(|entry| entry.time.overlaps(sought.time)) {
                    Some(entry) => Box::pin(self.read_indexes(segment, entry, sought)).await,
                    None => Ok(SmallVec::new()),
                }
            }
        }
    }

    async fn read_indexes(
        &self,
        segment: &Segment,
        entry: &TableEntry,
        sought: &Sought<'_>,
    ) -> Result<SmallVec<[Arc<TableIndex>; 1]>, SegmentError> {
        if let Some((pieces, guide)) = entry.pieces.as_deref().filter(|_| !sought.probes.is_empty()) {
            let places = self.places(segment, guide, sought).await?;
            if places.last().is_some_and(|&last| last as usize >= pieces.len()) {
                segment.reader.suspect();
                return Err(DecodeError("a guide names a piece that its index lacks").into());
            }
            if places.len() <= MAX_PIECES.min(pieces.len() / 2) {
                let reads = places.into_iter().map(|piece| self.piece(segment, entry, Some(piece)));
                return Ok(try_join_all(reads).await?.into());
            }
        }
        Ok(smallvec![self.piece(segment, entry, None).await?])
    }

    async fn places(
        &self,
        segment: &Segment,
        guide: &Guide,
        sought: &Sought<'_>,
    ) -> Result<Vec<u32>, SegmentError> {
        let lookup = guide.lookup(sought.table, sought.probes);
        let pages = segment.read(&lookup.pages).await?;
        let heavy = pages.iter().map(|page| page.len()).sum::<usize>() > INLINE_INDEX_BYTES;
        let places = self.run(heavy, move || lookup.places(&pages)).await;
        Ok(places.inspect_err(|_| segment.reader.suspect())?)
    }
}
