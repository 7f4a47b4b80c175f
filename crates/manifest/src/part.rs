//! A segment, as one shard sees it.

use std::sync::Arc;

use windlass_base::{DatabaseId, Epoch, RollupId, Sequence, ShardId, TableId};
use windlass_catalog::{PlaceBy, Position, Region, ShardRange};
use windlass_scan::TimeRange;
use windlass_segment::{Rolled, SegmentId, Summary};

use crate::Volume;

/// One segment, or a range of it. After a merge a manifest may list one segment twice, for different ranges.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    /// The tenure that wrote it.
    pub shard: ShardId,
    pub epoch: Epoch,
    pub rank: Rank,
    pub summary: Summary,
    /// Its rows count only within this region, and within the shard's range. Only a merge or a new order narrows it.
    pub visible: Region,
    pub tier: Tier,
    /// If the segment is a volume.
    pub volume: Option<Arc<Volume>>,
    /// How far its rows are in the shard's rollups. In a volume's listing this means nothing: the volume's counts.
    pub rolled: Option<Rolled>,
    /// Oldest first. With any, the segment lies in the first lender's folder.
    pub loans: Vec<crate::Loan>,
}

/// A segment's place in the write order. It is in the segment's key, so that a lost manifest can be rebuilt.
///
/// A flush takes the next rank, and a compaction's outputs that of the part whose place they take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank(pub u64);

impl Rank {
    /// Of segments that were flushed under the first form of manifest.
    pub const NONE: Self = Self(0);
    /// The bits that count flushes: three decades of one a minute.
    const FLUSH_BITS: u32 = 24;

    /// The rank of a tenure's next flush, if this is the highest so far. A later tenure's are all higher, so a
    /// segment that a fenced owner leaves behind ranks below its successor's.
    #[must_use]
    pub fn next(self, epoch: Epoch) -> Self {
        Self((self.0 + 1).max(epoch.0 << Self::FLUSH_BITS))
    }
}

/// The bucket that holds a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tier(pub u8);

impl Tier {
    /// The one with the catalog and the WAL.
    pub const MAIN: Self = Self(0);
}

impl Part {
    /// The whole of a segment.
    pub fn new(shard: ShardId, epoch: Epoch, rank: Rank, summary: Summary) -> Self {
        Self {
            shard,
            epoch,
            rank,
            summary,
            visible: Region::ALL,
            tier: Tier::MAIN,
            volume: None,
            rolled: None,
            loans: Vec::new(),
        }
    }

    pub fn file(&self) -> FileId {
        FileId {
            shard: self.shard,
            epoch: self.epoch,
            segment: self.summary.id,
            rank: self.rank,
            rollup: self.summary.rollup,
            lender: self.loans.first().map(|first| first.lender),
        }
    }

    /// Tells a shard's parts apart. It is no key.
    pub fn name(&self) -> (FileId, Region) {
        let mut file = self.file();
        file.segment.set ^= self.loans_hash();
        (file, self.visible.clone())
    }

    /// The times of its rows that a rollup created by the entry `since` may lack.
    pub fn pending(&self, since: Sequence) -> TimeRange {
        Rolled::pending(self.rolled, self.summary.time, since)
    }

    /// The mark that all the rows of `parts` have.
    pub(crate) fn common_mark<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> Option<Rolled> {
        Rolled::of_all(parts.map(|part| (part.rolled, part.summary.time)))
    }

    /// False if it certainly has no row in `region`.
    pub fn may_reach(&self, region: &Region) -> bool {
        let Some(region) = region.intersect(&self.visible) else { return false };
        let (Summary { tables, hashes, .. }, grouped) = (&self.summary, region.grouped_tables());
        let first = region.ungrouped().map(|range| range.start.table.max(*tables.start()));
        let others = first.into_iter().flat_map(|first| first.0..=tables.end().0).map(TableId);
        // Of the tables in no group only a range's first and last are cut, so the second stands for all later ones.
        let others = others.filter(|table| grouped.binary_search(table).is_err()).take(2);
        let candidates = others.chain(grouped.iter().copied().filter(|table| tables.contains(table)));
        let mut kept = candidates.filter_map(|table| Some(region.places(table)?.run(PlaceBy::HASH)));
        kept.any(|kept| kept.start() <= hashes.end() && hashes.start() <= kept.end())
    }

    /// An estimate of its bytes in `region`. Over regions that cover the segment once, these add up to its size.
    pub fn bytes_in(&self, region: &Region) -> u64 {
        let Some(region) = region.intersect(&self.visible) else { return 0 };
        let ungrouped = region.ungrouped();
        let mut bytes = ungrouped.map_or(0, |range| self.bytes_by_hash(range));
        for table in region.grouped_tables().into_iter().filter(|it| self.summary.tables.contains(it)) {
            let whole =
                ShardRange { start: Position::new(table, 0), end: Some(Position::new(table, u64::MAX)) };
            let counted = ungrouped.and_then(|it| it.intersect(whole)).map_or(0, |it| self.bytes_by_hash(it));
            let share = region.places(table).map_or(0.0, |places| {
                places.runs().map(|(_, run)| (run.end() - run.start()) as f64 / u64::MAX as f64).product()
            });
            bytes = bytes
                .saturating_sub(counted)
                .saturating_add((self.bytes_by_hash(whole) as f64 * share) as u64);
        }
        bytes
    }

    fn bytes_by_hash(&self, range: ShardRange) -> u64 {
        let below_end = range.end.map_or(self.stored_bytes(), |end| self.bytes_below(end));
        below_end.saturating_sub(self.bytes_below(range.start))
    }

    /// Takes the tables to be of one size, and the series to lie evenly between the least and greatest hash.
    fn bytes_below(&self, position: Position) -> u64 {
        let Summary { tables, hashes, .. } = &self.summary;
        let hash_span = hashes.end().saturating_sub(*hashes.start()) as f64 + 1.0;
        let into_table = (position.hash.saturating_sub(*hashes.start()) as f64 / hash_span).min(1.0);
        let whole_tables = f64::from(position.table.0) - f64::from(tables.start().0);
        let table_span = f64::from(tables.end().0.saturating_sub(tables.start().0)) + 1.0;
        (self.stored_bytes() as f64 * ((whole_tables + into_table) / table_span).clamp(0.0, 1.0)) as u64
    }
}

/// Names a segment within its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    /// The shard that wrote it, which after a split or merge is an ancestor of those that read it.
    pub shard: ShardId,
    /// Tells a sweep whether its writer can still list it in a manifest.
    pub epoch: Epoch,
    pub segment: SegmentId,
    pub rank: Rank,
    /// In the key, so that a rebuilt manifest does not take a rollup's figures for rows.
    pub rollup: Option<RollupId>,
    /// The database in whose folder it lies, if that is another.
    pub lender: Option<DatabaseId>,
}

impl FileId {
    pub fn key(self, database: DatabaseId) -> String {
        let Self { shard, epoch, segment: SegmentId { set, part }, rank, rollup, lender } = self;
        let database = lender.unwrap_or(database);
        match rank {
            Rank(rank) if let Some(rollup) = rollup => {
                format!(
                    "shard/{database}/{shard}/{epoch}-{set:016x}-{part}-{rank:x}-{rollup:x}",
                    rollup = rollup.0
                )
            }
            Rank::NONE => format!("shard/{database}/{shard}/{epoch}-{set:016x}-{part}"),
            Rank(rank) => format!("shard/{database}/{shard}/{epoch}-{set:016x}-{part}-{rank:x}"),
        }
    }

    /// `None` for a key that is not a segment's.
    pub fn parse(key: &str) -> Option<Self> {
        let mut folders = key.rsplit('/');
        let mut words = folders.next()?.split('-');
        let hex = |word| u64::from_str_radix(word, 16).ok();
        let file = Self {
            shard: ShardId(folders.next()?.parse().ok()?),
            epoch: Epoch(words.next()?.parse().ok()?),
            segment: SegmentId { set: hex(words.next()?)?, part: words.next()?.parse().ok()? },
            rank: Rank(words.next().map_or(Some(0), hex)?),
            rollup: words.next().map_or(Some(None), |word| Some(Some(RollupId(hex(word)?))))?,
            lender: None,
        };
        words.next().is_none().then_some(file)
    }
}
