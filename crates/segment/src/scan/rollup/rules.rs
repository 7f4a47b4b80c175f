//! What the catalog says of one rollup of one table, and what follows for its segments.

use windlass_base::{RollupId, Sequence};
use windlass_scan::{TimeBucket, TimeRange};

use super::columns::State;
use crate::{Delete, Erasures};

/// One rollup of one table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollupRules {
    pub id: RollupId,
    /// The catalog entry that created it.
    pub since: Sequence,
    /// Of a bucket. Buckets are counted from 1970.
    pub width: i64,
    /// It counts no earlier row.
    pub counts_from: i64,
    /// The start of a bucket. Earlier ones are final, and their raw rows may be gone in part.
    pub follows_from: i64,
    /// The start of a bucket. Earlier ones have expired.
    pub kept_from: i64,
    /// Whether the level lets its segments have the remainders of means.
    pub has_remainders: bool,
    /// Oldest first.
    pub seams: Vec<Seam>,
}

/// Divides a bucket into two, the second of which begins at `time`. The engine takes each for a bucket of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seam {
    /// The catalog entry that made it. Segments and marks from before that know only the whole.
    pub sequence: Sequence,
    pub time: i64,
}

/// How far the rows of a raw segment are in its shard's rollups. A new segment has no such mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rolled {
    /// It speaks for the rollups and the deletes of this catalog.
    pub sequence: Sequence,
    /// The times of the rows that may not be in them yet.
    pub pending: TimeRange,
}

impl Rolled {
    /// The times of a segment's rows, which span `time`, that a rollup created by the entry `since` may lack.
    pub fn pending(mark: Option<Self>, time: TimeRange, since: Sequence) -> TimeRange {
        let pending =
            mark.filter(|mark| mark.sequence >= since).map_or(time, |it| it.pending.intersect(time));
        if pending.is_empty() { TimeRange::EMPTY } else { pending }
    }

    /// The mark for the rows of several segments together, each given with its mark and its times.
    pub fn of_all(segments: impl Iterator<Item = (Option<Self>, TimeRange)> + Clone) -> Option<Self> {
        let sequence = segments.clone().filter_map(|(mark, _)| Some(mark?.sequence)).min()?;
        let pending = segments.map(|(mark, time)| Self::pending(mark, time, Sequence(0)));
        Some(Self { sequence, pending: pending.fold(TimeRange::EMPTY, TimeRange::union) })
    }
}

impl RollupRules {
    #[inline]
    pub fn bucket_of(&self, time: i64) -> TimeRange {
        self.bucket_among(&self.seams, time)
    }

    #[inline]
    fn bucket_among(&self, seams: &[Seam], time: i64) -> TimeRange {
        let narrow = |bucket: TimeRange, seam: &Seam| match seam.time {
            at if at <= time => TimeRange { min: bucket.min.max(at), ..bucket },
            at => TimeRange { max: bucket.max.min(at - 1), ..bucket },
        };
        seams.iter().fold(TimeBucket { width: self.width, origin: 0 }.containing(time), narrow)
    }

    /// For each seam, what it takes from the rollup's segments: the bucket that it has divided.
    pub(super) fn divided(&self) -> impl Iterator<Item = Delete> {
        self.seams.iter().enumerate().map(|(at, seam)| Delete {
            sequence: seam.sequence,
            time: self.bucket_among(&self.seams[..at], seam.time),
            tags: Vec::new(),
        })
    }

    /// The buckets that `time` reaches into.
    pub fn outward(&self, time: TimeRange) -> TimeRange {
        if time.is_empty() { time } else { self.bucket_of(time.min).union(self.bucket_of(time.max)) }
    }

    /// The buckets that `time` covers.
    pub(super) fn inward(&self, time: TimeRange) -> TimeRange {
        let (first, last) = (self.bucket_of(time.min), self.bucket_of(time.max));
        let min = if first.min == time.min { Some(first.min) } else { first.max.checked_add(1) };
        let max = if last.max == time.max { Some(last.max) } else { last.min.checked_sub(1) };
        min.zip(max).map_or(TimeRange::EMPTY, |(min, max)| TimeRange { min, max })
    }

    /// The buckets of which `time` covers only a part.
    pub fn cut_by(&self, time: TimeRange) -> impl Iterator<Item = TimeRange> + use<> {
        let (first, last) = (self.bucket_of(time.min), self.bucket_of(time.max));
        [Some(first), (last != first).then_some(last)]
            .into_iter()
            .flatten()
            .filter(move |it| !time.covers(*it))
    }

    /// The earliest time whose raw rows are all stored and count.
    pub(super) fn reads_from(&self) -> i64 {
        self.counts_from.max(self.follows_from).max(self.kept_from)
    }
}

impl Erasures {
    /// What these erasures of a table remove from the segments of one of its rollups. A delete removes each bucket
    /// that it reaches into, and what is left of a bucket that it cuts is rolled up again.
    pub(crate) fn for_rollup(&self, id: RollupId) -> Self {
        let Some(rules) = self.rollups.iter().find(|rules| rules.id == id) else {
            return Self { keep_from: i64::MAX, ..Self::default() };
        };
        let widened = |delete: &Delete| Delete { time: rules.outward(delete.time), ..delete.clone() };
        // The others are rolled up again from the raw rows.
        let sealed = TimeRange { min: i64::MIN, max: rules.follows_from.saturating_sub(1) };
        let final_buckets =
            |it: &Delete| Delete { time: rules.inward(it.time).intersect(sealed), ..it.clone() };
        let states = |&(field, sequence)| State::columns_of(field).map(move |column| (column, sequence));
        let mut deletes = Vec::from_iter(self.deletes.iter().map(widened).chain(rules.divided()));
        deletes.sort_by_key(|it| it.time.min);
        Self {
            keep_from: rules.kept_from,
            dropped_columns: self.dropped_columns.iter().flat_map(states).collect(),
            deletes,
            rollups: Vec::new(),
            only: self.only.as_ref().map(|only| only.iter().map(final_buckets).collect()),
        }
    }
}
