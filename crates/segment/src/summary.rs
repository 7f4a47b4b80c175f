//! What a manifest knows about a segment: enough to prune scans and plan compactions unopened.

use std::ops::RangeInclusive;

use bytes::Bytes;
use windlass_base::{DecodeError, Level, Reader, RollupId, Sequence, TableId, Writer};
use windlass_scan::TimeRange;

/// Far more than any segment, and little enough that sums of sizes cannot overflow.
const MAX_BYTES: u64 = 1 << 40;

/// A finished segment, ready to be stored.
#[derive(Clone, Debug)]
pub struct Built {
    pub bytes: Bytes,
    pub summary: Summary,
}

/// Names a segment's content, on every node and for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct SegmentId {
    /// Random. The segments of one *set* were written together and divide its series among them.
    pub set: u64,
    /// The position in the set, in the order of tables and series.
    pub part: u32,
}

/// The layout of a segment's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentFormat(pub u8);

impl Default for SegmentFormat {
    fn default() -> Self {
        Self::FIRST
    }
}

impl SegmentFormat {
    pub const FIRST: Self = Self(1);
    /// Large indexes are in pieces, and have guides.
    pub const SECOND: Self = Self(2);
    /// Series are in the order of their places, and what is short is laid out across them.
    pub const THIRD: Self = Self(3);
    /// It holds no rows, but stands for a list of segments.
    pub const VOLUME: Self = Self(128);

    /// The level that a reader needs. `windlass-shard` checks this against the registry as it is compiled.
    pub const fn level(self) -> Level {
        match self {
            Self::FIRST => Level(1),
            Self::THIRD => Level(78),
            _ => Level(60),
        }
    }
}

/// The description of one segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub id: SegmentId,
    /// Left out by [`Self::encode`]: a manifest stores it apart, if it is not the first.
    pub format: SegmentFormat,
    /// The rollup whose figures it holds, in place of raw rows. A manifest stores that apart too.
    pub rollup: Option<RollupId>,
    /// How its tables came by the IDs that `tables` has, if it is lent. A manifest stores that apart too.
    pub renumbered: crate::Renumberings,
    /// The size of the object.
    pub bytes: u64,
    /// The size of the directory of tables, which ends the object.
    pub root_bytes: u32,
    /// The first and last table.
    pub tables: RangeInclusive<TableId>,
    /// The least and greatest series hash, over all tables.
    pub hashes: RangeInclusive<u64>,
    /// The times of all rows.
    pub time: TimeRange,
    /// The times of most rows. A few late ones stretch `time`, but not this.
    pub bulk: TimeRange,
    pub series: u64,
    pub points: u64,
    /// No row was written under a later catalog than this, and every delete up to it has been applied.
    pub stamp: Sequence,
}

impl Summary {
    /// False if the segment has nothing for a scan of `table` in `time`.
    pub fn may_hold(&self, table: TableId, time: TimeRange) -> bool {
        self.tables.contains(&table) && self.time.overlaps(time)
    }

    pub fn is_volume(&self) -> bool {
        self.format == SegmentFormat::VOLUME
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64(self.id.set);
        out.put_varint(self.id.part);
        out.put_varint(self.bytes);
        out.put_varint(self.root_bytes);
        out.put_varint(*self.tables.start());
        out.put_varint(*self.tables.end());
        out.put_u64(*self.hashes.start());
        out.put_u64(*self.hashes.end());
        for range in [self.time, self.bulk] {
            out.put_i64(range.min);
            out.put_i64(range.max);
        }
        out.put_varint(self.series);
        out.put_varint(self.points);
        out.put_varint(self.stamp);
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let summary = Self {
            id: SegmentId { set: reader.u64()?, part: reader.varint()? },
            format: SegmentFormat::FIRST,
            rollup: None,
            renumbered: Default::default(),
            bytes: reader.varint()?,
            root_bytes: reader.varint()?,
            tables: reader.varint()?..=reader.varint()?,
            hashes: reader.u64()?..=reader.u64()?,
            time: TimeRange { min: reader.i64()?, max: reader.i64()? },
            bulk: TimeRange { min: reader.i64()?, max: reader.i64()? },
            series: reader.varint()?,
            points: reader.varint()?,
            stamp: reader.varint()?,
        };
        let sound =
            summary.series.max(summary.root_bytes.into()) <= summary.bytes && summary.bytes <= MAX_BYTES;
        sound.then_some(summary).ok_or(DecodeError("a segment's sizes are impossible"))
    }
}
