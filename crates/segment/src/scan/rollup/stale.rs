//! Finding the buckets of each series that a rollup's segments are behind on.
//!
//! A bucket is *stale* if it has a row in a memtable or a row that its segment's mark calls pending. It is stale too if
//! a delete has cut it, or a seam divided it, since the mark of a segment that has rows in it. Only times are read to find that out.
//!
//! The stale buckets of a whole table may not fit in memory. So its series are taken in [`Passes`], a run of places each.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use windlass_base::DecodeError;
use windlass_batch::Places;
use windlass_scan::{Column, Comparison, Frame, Literal, Output, Predicate, Test, TimeRange};

use super::windows::{Gathering, Windows};
use super::{Role, Rolled, RollupRules, TableReader};
use crate::scan::view::{StoredChunk, View};
use crate::scan::walk::Sink;
use crate::{Delete, Execution, Segment, SegmentError, Snapshot};

/// The searches of one table, and how far among its series they have come.
pub(super) struct Passes {
    searches: Vec<Search>,
    /// The first place that no pass has had, unless all are done.
    start: Option<u64>,
    /// How many places the next one tries to take.
    width: u64,
}

/// Where to look for rows that make their buckets stale.
#[derive(Clone)]
struct Search {
    segments: Vec<Segment>,
    memtables: Vec<Snapshot>,
    time: TimeRange,
    filters: Vec<Predicate>,
}

impl TableReader {
    /// The stale buckets among those in `buckets`, of which only rows in `rows` are looked for. `raw` has the marks.
    pub(super) fn stale(
        &self,
        raw: &[Segment],
        memtables: Vec<Snapshot>,
        (buckets, rows): (TimeRange, TimeRange),
    ) -> Passes {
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
        let divided = self.rules.divided().filter(|it| it.time.overlaps(buckets));
        let divided = divided.map(|it| Search::after_delete(&it, it.time.intersect(buckets), raw));
        let in_memory = Search { segments: Vec::new(), memtables, time: rows, filters: Vec::new() };
        self.passes(sets.chain(cuts).chain(divided).chain([in_memory]))
    }

    /// The buckets with any of the rows that `deletes` name, whatever the marks say.
    pub(super) fn named_by(&self, raw: &[Segment], deletes: &[Delete]) -> Passes {
        self.passes(deletes.iter().map(|it| Search::of_series(it, it.time, raw.to_vec())))
    }

    fn passes(&self, searches: impl Iterator<Item = Search>) -> Passes {
        let searches = searches.filter(|it| !it.segments.is_empty() || !it.memtables.is_empty()).collect();
        Passes { searches, start: Some(*self.places.run(self.places.by()).start()), width: u64::MAX }
    }

    /// What `searches` find, and whether that is all. If they `may_give_up`, they do once it is overfull.
    async fn search(
        &self,
        searches: &[Search],
        may_give_up: bool,
    ) -> Result<(Gathering, bool), SegmentError> {
        let found = &Arc::new(Mutex::new(Gathering::new(self.engine.sizes.room_for_series())));
        let at_once = self.engine.jobs_at_once();
        let start = |search: Search| {
            let mut scan =
                self.scan(search.time.intersect(self.erasures.unexpired()), Output::Rows(Vec::new()));
            scan.filters.extend(search.filters);
            // A row that has only dropped fields may come back.
            let mut erasures = self.erasures.clone();
            erasures.dropped_columns.clear();
            let role = Role::FindStale { rules: self.rules.clone(), time: scan.time, found: found.clone() };
            let mut planner =
                self.planner(scan, erasures, (search.segments, search.memtables), |it| it.role = role);
            planner.room /= searches.len().min(at_once);
            async move {
                let mut execution = Execution::of(planner);
                while !(may_give_up && found.lock().is_overfull()) {
                    if execution.next_slice().await?.is_none() {
                        return Ok(true);
                    }
                }
                Ok::<_, SegmentError>(false)
            }
        };
        let runs: Vec<_> = searches.iter().cloned().map(start).collect();
        let ended: Vec<_> = stream::iter(runs).buffer_unordered(at_once).try_collect().await?;
        let found = std::mem::take(&mut *found.lock());
        Ok((found, !ended.contains(&false)))
    }
}

impl Passes {
    pub fn are_done(&self) -> bool {
        self.start.is_none()
    }

    /// A reader of the next of the series of `table`, and their stale buckets.
    pub async fn next(
        &mut self,
        table: &TableReader,
    ) -> Result<Option<(TableReader, Windows)>, SegmentError> {
        let (Some(start), by) = (self.start, table.places.by()) else { return Ok(None) };
        let last = *table.places.run(by).end();
        let mut run = start..=start.saturating_add(self.width).min(last);
        loop {
            // Only places that have no series leave nothing.
            let places = table.places.clone().and(&Places::new(by, run.clone()));
            let reader =
                TableReader { places: places.unwrap_or_else(|| table.places.clone()), ..table.clone() };
            let (found, is_complete) = reader.search(&self.searches, start < *run.end()).await?;
            if is_complete {
                (self.start, self.width) =
                    ((*run.end() < last).then(|| run.end() + 1), found.next_width(&run));
                return Ok(Some((reader, found.finish())));
            }
            run = start..=found.earlier_end(by, &run);
        }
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
            let test = match value.as_str() {
                windlass_batch::SeriesKey::ANY_VALUE => Test::IsNotNull,
                _ => Test::Compare(Comparison::Equal, Literal::Text(value.clone())),
            };
            Predicate::Test(Column::tag(*tag), test)
        };
        Self { segments, memtables: Vec::new(), time, filters: delete.tags.iter().map(equals).collect() }
    }
}

/// Notes the bucket of each row in `time`.
pub struct StaleSink<'a> {
    rules: &'a RollupRules,
    time: TimeRange,
    out: &'a Mutex<Gathering>,
    found: Vec<(Box<[u8]>, Vec<TimeRange>)>,
}

impl<'a> StaleSink<'a> {
    pub fn new(rules: &'a RollupRules, time: TimeRange, out: &'a Mutex<Gathering>) -> Self {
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
        self.found.into_iter().for_each(|(key, ranges)| out.add(key, ranges));
        Frame::default()
    }
}
