//! Finding the buckets of each series that a rollup's segments are behind on.
//!
//! A bucket is *stale* if it has a row in a memtable or a row that its segment's mark calls pending. It is stale too if
//! a delete has cut it since the mark of a segment that has rows in it. Only times are read to find that out.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::{DecodeError, HashMap};
use windlass_scan::{Column, Comparison, Frame, Literal, Output, Predicate, Test, TimeRange};

use super::{Role, Rolled, RollupRules, TableReader};
use crate::erase::coalesce;
use crate::scan::view::{StoredChunk, View};
use crate::scan::walk::Sink;
use crate::{Delete, Execution, Segment, SegmentError, Snapshot};

const SEARCHES_AT_ONCE: usize = 8;

/// Some times of some series.
#[derive(Default)]
pub struct Windows(HashMap<Box<[u8]>, Vec<TimeRange>>);

impl Windows {
    /// They rise, and neither overlap nor adjoin.
    #[inline]
    pub fn of(&self, key: &[u8]) -> &[TimeRange] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of all series together.
    pub fn all(&self) -> Vec<TimeRange> {
        let mut all: Vec<_> = self.0.values().flatten().copied().collect();
        coalesce(&mut all);
        all
    }
}

/// The position of the first of some rising `windows` that does not end before `time`.
#[inline]
pub fn window_at(windows: &[TimeRange], time: i64) -> usize {
    windows.partition_point(|window| window.max < time)
}

#[inline]
pub fn reaches(windows: &[TimeRange], time: TimeRange) -> bool {
    windows.get(window_at(windows, time.min)).is_some_and(|window| window.min <= time.max)
}

/// Where to look for rows that make their buckets stale.
struct Search {
    segments: Vec<Segment>,
    memtables: Vec<Snapshot>,
    time: TimeRange,
    filters: Vec<Predicate>,
}

impl TableReader {
    /// The stale buckets among those in `buckets`, of which only rows in `rows` are looked for. `raw` has the marks.
    pub(super) async fn stale(
        &self,
        raw: &[Segment],
        memtables: Vec<Snapshot>,
        (buckets, rows): (TimeRange, TimeRange),
    ) -> Result<Windows, SegmentError> {
        let pending =
            |it: &Segment| Rolled::pending(it.rolled, it.summary.time, self.rules.since).intersect(rows);
        let sets = raw.chunk_by(|a, b| a.summary.id.set == b.summary.id.set).map(|set| {
            let segments: Vec<_> = set.iter().filter(|it| !pending(it).is_empty()).cloned().collect();
            let time = segments.iter().map(pending).fold(TimeRange::EMPTY, TimeRange::union);
            Search { segments, memtables: Vec::new(), time, filters: Vec::new() }
        });
        let cuts = self.erasures.deletes.iter().flat_map(|delete| {
            let cut = self.rules.cut_by(delete.time).filter(|bucket| buckets.covers(*bucket));
            cut.map(|bucket| Search::after_delete(delete, bucket, raw))
        });
        let in_memory = Search { segments: Vec::new(), memtables, time: rows, filters: Vec::new() };
        self.search(sets.chain(cuts).chain([in_memory]).collect()).await
    }

    /// The buckets with any of the rows that `deletes` name, whatever the marks say.
    pub(super) async fn named_by(
        &self,
        raw: &[Segment],
        deletes: &[Delete],
    ) -> Result<Windows, SegmentError> {
        self.search(deletes.iter().map(|it| Search::of_series(it, it.time, raw.to_vec())).collect()).await
    }

    async fn search(&self, mut searches: Vec<Search>) -> Result<Windows, SegmentError> {
        searches.retain(|search| !search.segments.is_empty() || !search.memtables.is_empty());

        let found = Arc::new(Mutex::new(Windows::default()));
        let start = |search: Search| {
            let mut scan =
                self.scan(search.time.intersect(self.erasures.unexpired()), Output::Rows(Vec::new()));
            scan.filters.extend(search.filters);
            // A row that has only dropped fields may come back.
            let mut erasures = self.erasures.clone();
            erasures.dropped_columns.clear();
            let role = Role::FindStale { rules: self.rules, time: scan.time, found: found.clone() };
            let planner =
                self.planner(scan, erasures, (search.segments, search.memtables), |it| it.role = role);
            Execution::of(planner).run_to_end()
        };
        let runs: Vec<_> = searches.into_iter().map(start).collect();
        stream::iter(runs).buffer_unordered(SEARCHES_AT_ONCE).try_collect::<()>().await?;
        let mut found = std::mem::take(&mut *found.lock());
        found.0.values_mut().for_each(coalesce);
        Ok(found)
    }
}

impl Search {
    fn after_delete(delete: &Delete, bucket: TimeRange, raw: &[Segment]) -> Self {
        let is_behind = |it: &&Segment| {
            it.summary.time.overlaps(bucket) && it.rolled.is_some_and(|mark| mark.sequence < delete.sequence)
        };
        Self::of_series(delete, bucket, raw.iter().filter(is_behind).cloned().collect())
    }

    /// Among the series that a delete names.
    fn of_series(delete: &Delete, time: TimeRange, segments: Vec<Segment>) -> Self {
        let equals = |(tag, value): &(_, String)| {
            Predicate::Test(Column::tag(*tag), Test::Compare(Comparison::Equal, Literal::Text(value.clone())))
        };
        Self { segments, memtables: Vec::new(), time, filters: delete.tags.iter().map(equals).collect() }
    }
}

/// Notes the bucket of each row in `time`.
pub struct StaleSink<'a> {
    rules: RollupRules,
    time: TimeRange,
    out: &'a Mutex<Windows>,
    found: Vec<(Box<[u8]>, Vec<TimeRange>)>,
}

impl<'a> StaleSink<'a> {
    pub fn new(rules: RollupRules, time: TimeRange, out: &'a Mutex<Windows>) -> Self {
        Self { rules, time, out, found: Vec::new() }
    }

    fn note(&mut self, key: &[u8], buckets: TimeRange) {
        match self.found.last_mut().filter(|(last, _)| **last == *key) {
            Some((_, ranges)) => match ranges.last_mut() {
                Some(last) if last.max.checked_add(1) == Some(buckets.min) => last.max = buckets.max,
                _ => ranges.push(buckets),
            },
            None => self.found.push((key.into(), vec![buckets])),
        }
    }
}

impl Sink for StaleSink<'_> {
    /// Evenly spaced rows that are no further apart than a bucket is wide leave none out.
    fn take_summary(&mut self, view: &mut View<'_>, at: StoredChunk, _: bool) -> Result<bool, DecodeError> {
        let chunk = view.chunk(at);
        let step = chunk.time.max.abs_diff(chunk.time.min) / u64::from(chunk.rows).saturating_sub(1).max(1);
        let is_dense = !chunk.irregular && step <= self.rules.width as u64;
        let is_enough = is_dense || self.rules.bucket_of(chunk.time.min).covers(chunk.time);
        if is_enough {
            self.note(view.key, self.rules.outward(chunk.time.intersect(self.time)));
        }
        Ok(is_enough)
    }

    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        let mut times = view.times();
        while let Some(&time) = times.first() {
            let bucket = self.rules.bucket_of(time);
            self.note(view.key, bucket);
            times = &times[times.partition_point(|&time| time <= bucket.max)..];
        }
        Ok(())
    }

    fn finish(self) -> Frame {
        let mut out = self.out.lock();
        self.found.into_iter().for_each(|(key, ranges)| out.0.entry(key).or_default().extend(ranges));
        Frame::default()
    }
}
