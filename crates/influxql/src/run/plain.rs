//! A `SELECT` without functions of several rows.
//!
//! Rows come from owners in no order, so they are held and sorted. A table that gives more than fits is counted, and
//! then read again in slices of series and of time. So a result of any size takes the same memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use windlass_quota::Quota;
use windlass_scan::{Aggregate, Output, TimeBucket, TimeRange};
use windlass_sql::Result;

use super::emit::Emitter;
use super::{BySeries, Run, in_order};
use crate::invalid;
use crate::output::Key;
use crate::read::{Collector, Filter, Table, Wanted, merge_twins, one_of};
use crate::time::Buckets;
use crate::value::{Text, Value, text};

/// The most that is held at once.
const MAX_SLICE_BYTES: usize = 24 << 20;
/// A slice takes at most one part in this many of the query's memory. Its vectors may have as much room again to spare, and
/// the frames that are being read need the rest.
const SLICES_IN_MEMORY: usize = 6;
/// What a text takes besides its bytes.
const TEXT_OVERHEAD: usize = 48;
/// Most series in a slice, since it is asked for by their tags.
const MAX_SLICE_SERIES: usize = 5_000;
/// Into how many buckets a slice's share of a long series is counted.
const BUCKETS_PER_SLICE: i128 = 64;
/// Under a `LIMIT`, how many rows too many a series holds before they are dropped.
const SLACK_ROWS: usize = 64;

#[derive(Default)]
struct Held {
    /// Each row's time and order.
    places: Vec<(i64, Text)>,
    values: Vec<Value>,
}

/// How the rows of a series are put in order.
#[derive(Clone, Copy)]
enum Ranking {
    ByTime {
        descending: bool,
    },
    /// They stay as they came, within each of these buckets.
    AsGiven(Option<Buckets>),
}

struct Rows {
    series: BySeries<Held>,
    order: Text,
    width: usize,
    keep: usize,
    ranking: Ranking,
    /// The series to take, and whether the current one is among them.
    only: Option<RangeInclusive<Key>>,
    is_taken: bool,
    bytes: usize,
    max_bytes: usize,
}

impl Collector for Rows {
    fn enter(&mut self, key: Key, order: Text) {
        self.is_taken = self.only.as_ref().is_none_or(|only| only.contains(&key));
        if self.is_taken {
            self.series.enter(key);
            self.order = order;
        }
    }

    fn add(&mut self, time: i64, row: &[Value]) -> Result<()> {
        if !self.is_taken {
            return Ok(());
        }
        let held = self.series.current();
        held.places.push((time, self.order.clone()));
        held.values.extend_from_slice(row);
        self.bytes += size(row);
        if held.places.len() > self.keep.saturating_mul(2).saturating_add(SLACK_ROWS) {
            let (mut kept, rows) = (Held::default(), held.ranked(self.ranking));
            for (rank, row) in rows.into_iter().enumerate() {
                let values = &held.values[row * self.width..][..self.width];
                if rank < self.keep {
                    kept.places.push(held.places[row].clone());
                    kept.values.extend_from_slice(values);
                } else {
                    self.bytes -= size(values);
                }
            }
            *held = kept;
        }
        if self.bytes > self.max_bytes { Err(invalid("the rows must be read in slices")) } else { Ok(()) }
    }
}

fn size(row: &[Value]) -> usize {
    let texts = row.iter().filter_map(Value::as_text).map(|text| text.len() + TEXT_OVERHEAD);
    (row.len() + 1) * size_of::<Value>() + texts.sum::<usize>()
}

fn slice_bytes() -> usize {
    Quota::current().map_or(MAX_SLICE_BYTES, |quota| MAX_SLICE_BYTES.min(quota.limit() / SLICES_IN_MEMORY))
}

impl Rows {
    /// How many it holds, if no more fitted.
    fn overflow(&self) -> Option<u64> {
        (self.bytes > self.max_bytes)
            .then(|| self.series.items.iter().map(|held| held.places.len() as u64).sum())
    }
}

impl Held {
    fn ranked(&self, ranking: Ranking) -> Vec<usize> {
        let mut rows: Vec<_> = (0..self.places.len()).collect();
        match ranking {
            Ranking::ByTime { descending: false } => {
                rows.sort_by(|&a, &b| self.places[a].cmp(&self.places[b]))
            }
            Ranking::ByTime { descending: true } => {
                rows.sort_by(|&a, &b| self.places[b].cmp(&self.places[a]))
            }
            Ranking::AsGiven(Some(buckets)) => rows.sort_by_key(|&row| buckets.start(self.places[row].0)),
            Ranking::AsGiven(None) => {}
        }
        rows
    }
}

/// Some series, which follow each other, over some time.
struct Slice {
    keys: Vec<Key>,
    range: TimeRange,
}

impl Slice {
    fn span(&self) -> RangeInclusive<Key> {
        self.keys[0].clone()..=self.keys[self.keys.len() - 1].clone()
    }

    fn can_be_cut(&self) -> bool {
        self.keys.len() > 1 || self.range.min < self.range.max
    }
}

impl Run<'_> {
    pub(super) async fn plain(self, emitter: &mut Emitter<'_>) -> Result<()> {
        let columns = &self.plan.plain;
        let wanted = Wanted { tags: self.tags, columns, required: columns.len(), is_ordered: true };
        let can_slice = self.tables.len() == 1 && self.plan.subqueries.is_empty();
        let mut rows = self.no_rows(None, if can_slice { slice_bytes() } else { usize::MAX });
        for (table, range) in
            merge_twins(self.tables, &self.plan.condition, self.range, &wanted, &mut rows).await?
        {
            let read = Self { range, ..self }.read_rows(table, &wanted, &mut rows).await;
            if let Some(fitting) = rows.overflow() {
                drop(rows);
                return self.in_slices(table, &wanted, fitting, emitter).await;
            }
            read?;
        }
        rows.series.keep(self.chosen);
        self.subqueries(self.range, &wanted, &mut rows).await?;
        self.emit(rows, emitter).await
    }

    fn no_rows(self, only: Option<RangeInclusive<Key>>, max_bytes: usize) -> Rows {
        let (width, keep, descending) = (self.plan.plain.len(), self.plan.rows.end(), self.plan.descending);
        Rows {
            series: BySeries::new(),
            order: text(""),
            width,
            keep,
            ranking: self
                .plan
                .unsorted_source()
                .map_or(Ranking::ByTime { descending }, |it| Ranking::AsGiven(it.buckets)),
            only,
            is_taken: false,
            bytes: 0,
            max_bytes,
        }
    }

    async fn read_rows(self, table: &Table, wanted: &Wanted<'_>, rows: &mut Rows) -> Result<()> {
        let filter = table.filter(&self.plan.condition, self.range).await?;
        let is_one_series = self.tags.iter().all(|tag| table.tag(tag).is_none());
        table.rows(&filter, wanted, is_one_series.then_some((rows.keep, self.plan.descending)), rows).await
    }

    async fn emit(self, rows: Rows, emitter: &mut Emitter<'_>) -> Result<()> {
        for (key, mut held) in rows.series.into_ordered(self.plan.descending) {
            if held.places.is_empty() {
                continue;
            }
            emitter.enter(key).await?;
            for row in held.ranked(rows.ranking) {
                emitter.rows += 1;
                if !self.plan.rows.contains(emitter.rows - 1) {
                    continue;
                }
                for (slot, value) in held.values[row * rows.width..][..rows.width].iter_mut().enumerate() {
                    emitter.set(slot, std::mem::take(value));
                }
                if emitter.push(held.places[row].0)? {
                    emitter.flush().await?;
                }
            }
        }
        Ok(())
    }

    /// `fitting` rows make a slice. One whose rows turn out to be longer is cut again.
    async fn in_slices(
        self,
        table: &Table,
        wanted: &Wanted<'_>,
        fitting: u64,
        emitter: &mut Emitter<'_>,
    ) -> Result<()> {
        let filter = table.filter(&self.plan.condition, self.range).await?;
        let counted = table.requiring(&filter, wanted);
        let last_first = |slices: Vec<Slice>, fitting| {
            in_order(slices.into_iter(), !self.plan.descending).map(move |slice| (slice, fitting))
        };
        let mut unread =
            Vec::from_iter(last_first(self.slices(table, &counted, None, fitting).await?, fitting));
        let mut complete = None;
        while let Some((slice, fitting)) = unread.pop() {
            let keys = slice.span();
            if complete.as_ref() == Some(&keys) {
                continue;
            }
            // The margin spares a second reading where rows are only a little longer than those before.
            let max_bytes =
                if fitting > 1 && slice.can_be_cut() { slice_bytes() / 4 * 5 } else { usize::MAX };
            let mut rows = self.no_rows(Some(keys.clone()), max_bytes);
            let read = table.rows(&self.narrowed(table, &filter, &slice), wanted, None, &mut rows).await;
            if let Some(held) = rows.overflow() {
                drop(rows);
                let fitting = (held.min(fitting) * 3 / 4).max(1);
                unread
                    .extend(last_first(self.slices(table, &counted, Some(&slice), fitting).await?, fitting));
                continue;
            }
            read?;
            rows.series.keep(self.chosen);
            let has_rows = rows.series.items.iter().any(|held| !held.places.is_empty());
            self.emit(rows, emitter).await?;
            complete = (has_rows && emitter.rows >= self.plan.rows.end()).then_some(keys);
        }
        Ok(())
    }

    /// With several tags, this lets through some series that are not in the slice.
    fn narrowed<'f>(self, table: &Table, filter: &Filter<'f>, slice: &Slice) -> Filter<'f> {
        let mut filter = Filter { range: slice.range, ..filter.clone() };
        filter.predicates.extend(self.tags.iter().enumerate().filter_map(|(index, tag)| {
            let values: BTreeSet<_> = slice.keys.iter().map(|key| key.tags[index].as_str()).collect();
            Some(one_of(table.tag(tag)?, values))
        }));
        filter
    }

    /// Cuts all the rows, or only those of `whole`.
    async fn slices(
        self,
        table: &Table,
        filter: &Filter<'_>,
        whole: Option<&Slice>,
        fitting: u64,
    ) -> Result<Vec<Slice>> {
        let filter = &whole.map_or_else(|| filter.clone(), |whole| self.narrowed(table, filter, whole));
        let (group_by, keys) = table.grouping(self.tags);
        let (at, aggregates) =
            (group_by.len(), vec![Aggregate::CountRows, Aggregate::MinTime, Aggregate::MaxTime]);
        let mut sizes = BTreeMap::<Key, (u64, TimeRange)>::new();
        let count = table.scan(filter, Output::Aggregate { group_by, bucket: None, aggregates }, |frame| {
            for row in 0..frame.len() {
                let [rows, min, max] = [0, 1, 2].map(|index| frame.vectors[at + index].words[row]);
                let size = sizes.entry(keys.key(frame, row)).or_default();
                *size = (size.0 + rows, size.1.union(TimeRange { min: min as i64, max: max as i64 }));
            }
            Ok(())
        });
        count.await?;
        if let Some(span) = whole.map(Slice::span) {
            sizes.retain(|key, _| span.contains(key));
        }
        let (mut slices, mut room) = (Vec::<Slice>::new(), 0);
        for (key, (rows, span)) in sizes {
            match slices.last_mut() {
                Some(last) if rows <= room && last.keys.len() < MAX_SLICE_SERIES => {
                    last.keys.push(key);
                    room -= rows;
                }
                _ if rows > fitting => {
                    let series = Slice { keys: vec![key], range: span };
                    slices.extend(self.by_time(table, filter, series, rows, fitting).await?);
                    room = 0;
                }
                _ => {
                    slices.push(Slice { keys: vec![key], range: filter.range });
                    room = fitting - rows;
                }
            }
        }
        Ok(slices)
    }

    /// Cuts one series of `rows` rows by time, and more finely where they are dense.
    async fn by_time(
        self,
        table: &Table,
        filter: &Filter<'_>,
        series: Slice,
        rows: u64,
        fitting: u64,
    ) -> Result<Vec<Slice>> {
        let (mut uncut, mut parts) = (vec![(series.range, rows)], Vec::<(TimeRange, u64)>::new());
        while let Some((range, rows)) = uncut.pop() {
            if rows <= fitting || range.min == range.max {
                match parts.last_mut() {
                    Some(last) if last.1 + rows <= fitting => *last = (last.0.union(range), last.1 + rows),
                    _ => parts.push((range, rows)),
                }
                continue;
            }
            let buckets = i128::from(rows.div_ceil(fitting)) * BUCKETS_PER_SLICE;
            let width = ((i128::from(range.max) - i128::from(range.min)) / buckets + 1) as i64;
            let (bucket, mut counts) = (TimeBucket { width, origin: range.min }, BTreeMap::<i64, u64>::new());
            let output = Output::Aggregate {
                group_by: Vec::new(),
                bucket: Some(bucket),
                aggregates: vec![Aggregate::CountRows],
            };
            let within = self.narrowed(table, filter, &Slice { keys: series.keys.clone(), range });
            let count = table.scan(&within, output, |frame| {
                frame
                    .time
                    .iter()
                    .zip(frame.vectors[0].words.iter())
                    .for_each(|(time, rows)| *counts.entry(*time).or_default() += rows);
                Ok(())
            });
            count.await?;
            uncut.extend(
                counts.into_iter().rev().map(|(time, rows)| (bucket.containing(time).intersect(range), rows)),
            );
        }
        Ok(parts.into_iter().map(|(range, _)| Slice { keys: series.keys.clone(), range }).collect())
    }
}
