//! Random histories in which a rollup is as far behind as can be, with every scan checked against the model.

use std::sync::Arc;

use rand::RngExt;
use windlass_base::{ColumnId, ColumnKind, RollupId, Sequence, TableId};
use windlass_batch::{SeriesKey, Value};
use windlass_scan::{Aggregate, Column, Function, Output, Scan, TimeBucket, TimeRange};
use windlass_segment::{Erase, Erasures, Plan, Rolled, RollupRules, SegmentFormat, Sizes};

use crate::generate::Generator;
use crate::model::{Model, in_a_stripe};
use crate::shard::{Shard, open_rollup};

const TABLE: TableId = TableId(1);
const ROLLUP: RollupId = RollupId(3);
const STEPS: usize = 50;

struct History {
    generator: Generator,
    shard: Shard,
    model: Model,
    erasures: Erasures,
    rules: RollupRules,
    /// No write comes for an earlier time, and no delete cuts an earlier bucket.
    closed: i64,
}

impl History {
    fn new(seed: u64) -> Self {
        let (mut generator, mut shard) = (Generator::new(seed), Shard::new(seed));
        let sizes = Sizes {
            segment_bytes: 1 << generator.rng.random_range(10..18),
            slice_cost: 1 << generator.rng.random_range(6..17),
            piece_bytes: 1 << (seed % 8),
        };
        shard.engine = shard.engine.with_sizes(sizes).writing(SegmentFormat::SECOND);
        let rules = open_rollup(ROLLUP, [3_000, 50_000, 1_300_000][seed as usize % 3]);
        Self {
            generator,
            shard,
            model: Model::default(),
            erasures: Erasures::default(),
            rules,
            closed: i64::MIN,
        }
    }

    fn publish(&mut self) {
        let erasures =
            Erasures { keep_from: self.closed, rollups: vec![self.rules.clone()], ..self.erasures.clone() };
        let of_table =
            Arc::new(move |table| if table == TABLE { erasures.clone() } else { Erasures::default() });
        self.shard.engine =
            self.shard.engine.erasing(Erase { sequence: Sequence(self.shard.slot), of_table });
    }

    fn bucket_of(&self, time: i64) -> TimeRange {
        TimeBucket { width: self.rules.width, origin: 0 }.containing(time)
    }

    fn write(&mut self) {
        let mut rows = windlass_batch::RowsBuilder::default();
        let batch = self.generator.batch();
        batch.iter().filter(|row| row.time() >= self.closed).for_each(|row| rows.push_row(row));
        let rows = rows.finish();
        self.model.write(&rows);
        self.model.erase(TABLE, &self.erasures);
        self.shard.write(rows);
    }

    fn erase(&mut self) {
        self.shard.slot += 1;
        let deletes = self.erasures.deletes.len();
        self.generator.erasure(Sequence(self.shard.slot), &mut self.erasures);
        self.erasures.keep_from = i64::MIN;
        if let Some(mut delete) = self.erasures.deletes.split_off(deletes).pop() {
            let (first, last) = (self.bucket_of(delete.time.min), self.bucket_of(delete.time.max));
            delete.time.min = if first.min < self.closed { first.min } else { delete.time.min };
            delete.time.max = if last.min < self.closed { last.max } else { delete.time.max };
            self.model.delete(TABLE, &delete);
            self.erasures.deletes.push(delete);
        }
        self.model.erase(TABLE, &self.erasures);
    }

    /// Merges the last few segments of the rollup, or raw ones.
    async fn merge(&mut self, rollup: Option<RollupId>) {
        let segments = &self.shard.segments;
        let mut inputs: Vec<_> =
            (0..segments.len()).filter(|&at| segments[at].summary.rollup == rollup).collect();
        let from = self.generator.rng.random_range(0..=inputs.len());
        inputs.drain(..from);
        let Some(&anchor) = inputs.last() else { return };
        let mark = Rolled::of_all(inputs.iter().map(|&at| (segments[at].rolled, segments[at].summary.time)));
        let before: Vec<_> = segments.iter().map(|segment| segment.summary.id).collect();
        self.shard.merge(&Plan { inputs, anchor }).await.unwrap();
        self.shard
            .segments
            .iter_mut()
            .filter(|it| !before.contains(&it.summary.id))
            .for_each(|it| it.rolled = mark);
    }

    async fn roll_up(&mut self, before: i64) {
        let raw: Vec<_> =
            self.shard.segments.iter().filter(|it| it.summary.rollup.is_none()).cloned().collect();
        let last_change = self.erasures.deletes.last().map_or(Sequence(0), |delete| delete.sequence);
        let mut roll = self.shard.engine.roll_up(ROLLUP, raw, self.shard.keep.clone(), before, last_change);
        for segment in self.shard.segments.iter_mut().filter(|it| it.summary.rollup.is_none()) {
            let pending = Rolled::pending(segment.rolled, segment.summary.time, Sequence(0));
            let pending = pending.intersect(TimeRange { min: before, max: i64::MAX });
            segment.rolled = Some(Rolled { sequence: Sequence(self.shard.slot), pending });
        }
        while let Some(built) = roll.next().await.unwrap() {
            self.shard.segments.push(built.into());
        }
    }

    fn some_time(&mut self) -> i64 {
        let times: Vec<_> =
            self.model.rows.keys().map(|key| key.2).filter(|time| time.unsigned_abs() < 1 << 60).collect();
        times.get(self.generator.rng.random_range(0..times.len().max(1))).copied().unwrap_or(0)
    }

    async fn seal(&mut self) {
        let time = self.some_time();
        let closed = self.closed.max(self.bucket_of(time / 2).min);
        self.shard.flush().await;
        self.roll_up(closed).await;
        (self.closed, self.rules.follows_from) = (closed, closed);
    }

    /// A scan that the rollup has the answer to.
    fn scan(&mut self) -> Scan {
        loop {
            let mut scan = Scan { table: TABLE, ..self.generator.scan() };
            if let Output::Aggregate { bucket: Some(bucket), .. } = &mut scan.output {
                *bucket =
                    TimeBucket { width: self.rules.width * self.generator.rng.random_range(1..5), origin: 0 };
            }
            if scan.fits_buckets_of(self.rules.width).is_ok() {
                return scan;
            }
        }
    }

    async fn check(&mut self) {
        let raw = self.scan();
        let shown =
            Scan { time: raw.time.intersect(TimeRange { min: self.closed, max: i64::MAX }), ..raw.clone() };
        self.model.check(&shown, &self.shard.scan(&raw).await.unwrap());
        let pick = self.model.rows.len();
        self.model
            .check(&in_a_stripe(&shown, pick), &self.shard.scan(&in_a_stripe(&raw, pick)).await.unwrap());
        let time = TimeRange { min: self.bucket_of(raw.time.min).min, max: self.bucket_of(raw.time.max).max };
        let rolled_up = Scan { time, rollup: Some(ROLLUP), ..raw };
        self.model.check(&rolled_up, &self.shard.scan(&rolled_up).await.unwrap());
    }

    /// Returns whether the rollup ever had a segment.
    async fn run(&mut self) -> bool {
        let mut has_rolled_up = false;
        for _ in 0..STEPS {
            match self.generator.rng.random_range(0..20) {
                0..3 => self.write(),
                3..8 => {
                    self.write();
                    self.publish();
                    self.shard.flush().await;
                }
                8..11 => self.erase(),
                11 | 12 => self.merge(None).await,
                13 => self.merge(Some(ROLLUP)).await,
                14 => self.seal().await,
                15 | 16 => self.roll_up(i64::MAX).await,
                _ => {
                    let before = self.some_time();
                    self.roll_up(before).await
                }
            }
            self.publish();
            self.check().await;
            has_rolled_up |= self.shard.segments.iter().any(|it| it.summary.rollup.is_some());
        }
        has_rolled_up
    }
}

#[tokio::test]
async fn a_rollup_agrees_with_a_naive_model_however_far_behind_it_is() {
    let mut has_rolled_up = false;
    for seed in crate::seeds(12) {
        let mut history = History::new(seed);
        history.publish();
        has_rolled_up |= history.run().await;
    }
    assert!(has_rolled_up);
}

/// Whole chunks of those are taken from their statistics, unless a sum has wrapped or a bucket has a lone value.
#[tokio::test]
async fn long_series_agree_with_the_model() {
    let mut history = History::new(0);
    history.shard.engine = history.shard.engine.with_sizes(Sizes::default());
    let mut rows = windlass_batch::RowsBuilder::default();
    for (device, size, step) in [("small", 1, 1000), ("huge", i64::MAX / 100, 1000), ("slow", 1, 2000)] {
        let key = SeriesKey::encode([(ColumnId(0), device)]);
        for row in 0..7000 {
            let values = [Value::Float((row % 89) as f64 / 7.0), Value::Integer(row % 97 * size)];
            rows.push(TABLE, &key, row * step, (1..).map(ColumnId).zip(values));
        }
    }
    let rows = rows.finish();
    history.model.write(&rows);
    history.shard.write(rows);
    history.publish();
    history.shard.flush().await;
    history.roll_up(i64::MAX).await;
    let fields = [(1, ColumnKind::Float), (2, ColumnKind::Integer)]
        .map(|(id, kind)| Column { id: ColumnId(id), kind });
    let functions = [Function::Count, Function::Sum, Function::FloatSum, Function::Min, Function::Max];
    let aggregates = fields.into_iter().flat_map(|field| functions.map(|it| Aggregate::Of(it, field)));
    for aggregate in aggregates.chain([Aggregate::CountRows]) {
        let output =
            Output::Aggregate { group_by: vec![ColumnId(0)], bucket: None, aggregates: vec![aggregate] };
        let scan = Scan { output, rollup: Some(ROLLUP), ..Scan::rows(TABLE, Vec::new()) };
        history.model.check(&scan, &history.shard.scan(&scan).await.unwrap());
    }
}

/// The room holds the stale buckets of a few series, and not all those of the longest.
#[tokio::test]
async fn series_whose_stale_buckets_take_many_passes_agree_with_the_model() {
    for format in [SegmentFormat::FIRST, SegmentFormat::SECOND, SegmentFormat::THIRD] {
        let mut history = History::new(0);
        let sizes = Sizes { segment_bytes: 16 << 10, slice_cost: 64, piece_bytes: 256 };
        history.shard.engine = history.shard.engine.with_sizes(sizes).writing(format);
        let (field, width) = (Column { id: ColumnId(1), kind: ColumnKind::Integer }, history.rules.width);
        let aggregates = vec![Aggregate::CountRows, Aggregate::Of(Function::Sum, field)];
        let bucket = Some(TimeBucket { width, origin: 0 });
        let output = Output::Aggregate { group_by: vec![ColumnId(0)], bucket, aggregates };
        let scan = Scan { output, rollup: Some(ROLLUP), ..Scan::rows(TABLE, Vec::new()) };
        // The later rows lie in some of the earlier ones' buckets, and between others.
        for step in [2, 5] {
            let mut rows = windlass_batch::RowsBuilder::default();
            for device in 0..300 {
                let key = SeriesKey::encode([(ColumnId(0), &*device.to_string())]);
                for row in 0..if device % 100 == 0 { 400 } else { device % 20 } {
                    rows.push(
                        TABLE,
                        &key,
                        row * step * width + step,
                        [(field.id, Value::Integer(device + row))],
                    );
                }
            }
            let rows = rows.finish();
            history.model.write(&rows);
            history.shard.write(rows);
            history.publish();
            history.model.check(&scan, &history.shard.scan(&scan).await.unwrap());
            history.shard.flush().await;
            history.model.check(&scan, &history.shard.scan(&scan).await.unwrap());
            history.roll_up(i64::MAX).await;
        }
        history.shard.segments.retain(|it| it.summary.rollup.is_some());
        history.model.check(&scan, &history.shard.scan(&scan).await.unwrap());
    }
}
