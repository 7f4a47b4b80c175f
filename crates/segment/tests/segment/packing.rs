//! Memtables keep rows as steps. Whatever the values and their order, they must give back the same.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnId, ColumnKind, Sequence, TableId};
use windlass_batch::{Form, Packed, Rows, RowsBuilder, SeriesKey, Value};
use windlass_scan::{Column, Literal, Output, Predicate, Scan, SortKey, Test, TimeRange, Top};
use windlass_segment::{Sizes, WriteOrder};

use crate::model::Model;
use crate::shard::Shard;

const TABLE: TableId = TableId(1);
const KINDS: [ColumnKind; 5] =
    [ColumnKind::Float, ColumnKind::Float, ColumnKind::Integer, ColumnKind::Unsigned, ColumnKind::String];
/// On both sides of what one byte, two bytes and a cell can hold.
const STEPS: [i64; 12] = [0, 1, 126, 127, 128, 129, 32_766, 32_767, 32_768, 32_769, 1 << 27, 1 << 28];

/// One device, whose habits the seed decides.
struct Device {
    rng: StdRng,
    levels: Vec<i64>,
    largest_step: usize,
    /// How often a field is left out, and a row is late or has other columns.
    omission: f64,
    disorder: f64,
    time: i64,
}

impl Device {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            levels: vec![0; [1, 2, 4, 7, 8, 9, 40][rng.random_range(0..7)]],
            largest_step: rng.random_range(1..STEPS.len()),
            omission: [0.0, 0.05, 0.7][rng.random_range(0..3)],
            disorder: [0.0, 0.02, 0.5][rng.random_range(0..3)],
            time: 0,
            rng,
        }
    }

    fn rows(&mut self, count: usize) -> Rows {
        let (rng, levels, mut builder) = (&mut self.rng, &mut self.levels, RowsBuilder::default());
        for _ in 0..count {
            self.time += 1;
            let time =
                if rng.random_bool(self.disorder) { rng.random_range(0..=self.time) } else { self.time };
            let first = if rng.random_bool(self.disorder) { rng.random_range(0..levels.len()) } else { 0 };
            let mut values = Vec::new();
            for (field, level) in levels.iter_mut().enumerate().skip(first) {
                *level += STEPS[rng.random_range(0..=self.largest_step)] * [1, -1][rng.random_range(0..2)];
                let value = match field % KINDS.len() {
                    0 => Value::Decimal { mantissa: *level as i32, scale: 2 },
                    1 if *level % 11 == 0 => Value::Float(*level as f64 / 3.0),
                    1 => Value::Decimal { mantissa: *level as i32, scale: (*level & 1) as u8 },
                    2 => Value::Integer(*level),
                    3 => Value::Unsigned(*level as u64),
                    _ => Value::String(&"a string of any length"[..*level as usize % 22]),
                };
                if field == first || !rng.random_bool(self.omission) {
                    values.push((ColumnId(field as u32), value));
                }
            }
            builder.push(TABLE, &[], time, values);
        }
        builder.finish()
    }
}

#[tokio::test]
async fn steps_of_any_size_in_any_order_are_read_back() {
    for seed in crate::seeds(60) {
        let (mut device, mut shard, mut model) = (Device::new(seed), Shard::new(seed), Model::default());
        let column = |field: usize| Column { id: ColumnId(field as u32), kind: KINDS[field % KINDS.len()] };
        let all = Scan::rows(TABLE, (0..device.levels.len()).map(column).collect());
        for count in [1, 1, 30, 600] {
            let (pinned, before, rows) = (shard.snapshots(), model.clone(), device.rows(count));
            model.write(&rows);
            shard.write(rows);
            before.check(&all, &shard.scan_at(&all, pinned).await.unwrap());
            let min = device.rng.random_range(0..=device.time);
            let some = Scan { time: TimeRange { min, max: min + 40 }, ..all.clone() };
            model.check(&some, &shard.scan(&some).await.unwrap());
        }
        model.check(&all, &shard.scan(&all).await.unwrap());
        shard.flush().await;
        model.check(&all, &shard.scan(&all).await.unwrap());
    }
}

/// A lone row is read without a walk if it is the last of its block, and has neither a rival nor a later row in view.
#[tokio::test]
async fn a_lone_row_is_read_back_whether_or_not_it_is_the_newest() {
    for seed in crate::seeds(60) {
        let (mut device, mut shard, mut model) = (Device::new(seed), Shard::new(seed), Model::default());
        let column = |field: usize| Column { id: ColumnId(field as u32), kind: KINDS[field % KINDS.len()] };
        // One that no row has, and one for the second time.
        let columns: Vec<_> = (0..=device.levels.len()).chain([0]).map(column).collect();
        let all = Scan::rows(TABLE, columns.clone());
        let top = |key| Output::Top(Top { columns: columns.clone(), key, descending: true, limit: 1 });
        let [latest, highest] = [SortKey::Time, SortKey::Column { index: 0, nulls_first: false }]
            .map(|key| Scan { output: top(key), ..all.clone() });
        for round in 0..40 {
            let (pinned, before, rows) = (shard.snapshots(), model.clone(), device.rows(1));
            model.write(&rows);
            shard.write(rows);
            before.check(&latest, &shard.scan_at(&latest, pinned).await.unwrap());
            let any = Scan { time: TimeRange::at(device.rng.random_range(0..=device.time)), ..all.clone() };
            for scan in [&latest, &highest, &any] {
                model.check(scan, &shard.scan(scan).await.unwrap());
            }
            if round == 35 {
                shard.flush().await;
            }
        }
    }
}

/// One reading of each of some meters. A few are late, have other fields, or have values that need a tail.
fn readings(rng: &mut StdRng, meters: &[usize], round: i64, fields: u32) -> Rows {
    let mut builder = RowsBuilder::default();
    for meter in meters {
        // Some keys begin others, and many agree in their first words.
        let (feeder, id) = (format!("a long name {}", meter % 3), meter.to_string());
        let key =
            SeriesKey::encode([(ColumnId(0), &*feeder), (ColumnId(1), &*id)].into_iter().take(2.min(*meter)));
        let time = if rng.random_bool(0.02) { rng.random_range(0..=round) } else { round };
        let columns = if rng.random_bool(0.02) { 3..4 } else { 2..2 + fields };
        let value = Value::Integer(rng.random::<i64>() >> if rng.random_bool(0.05) { 0 } else { 50 });
        builder.push(TABLE, &key, time, columns.map(|column| (ColumnId(column), value)));
    }
    builder.finish()
}

#[tokio::test]
async fn a_growing_fleet_of_narrow_series_is_read_back_in_whatever_order_it_reports() {
    for seed in crate::seeds(12) {
        let (mut rng, mut shard, mut model) =
            (StdRng::seed_from_u64(seed), Shard::new(seed), Model::default());
        let fields = (2..8).map(|id| Column { id: ColumnId(id), kind: ColumnKind::Integer });
        let all =
            Scan::rows(TABLE, [0, 1].map(|id| Column::tag(ColumnId(id))).into_iter().chain(fields).collect());
        for round in 0..150 {
            let mut meters =
                Vec::from_iter((0..2 + 3 * round as usize).take(120).filter(|_| rng.random_bool(0.98)));
            if rng.random_bool(0.3) {
                meters.extend([1; 5]);
                meters.shuffle(&mut rng);
            }
            let rows = readings(&mut rng, &meters, round, [1, 2, 6][seed as usize % 3]);
            let pinned = (round % 25 == 3).then(|| (shard.snapshots(), model.clone()));
            let packed =
                Packed::in_form([Form::Sorted, Form::Numbered, Form::Dense][seed as usize % 3], &rows);
            shard.memtables[0].append_packed(WriteOrder::default(), Sequence(1), &packed, |_| {});
            model.write(&rows);
            let Some((pinned, before)) = pinned else { continue };
            before.check(&all, &shard.scan_at(&all, pinned).await.unwrap());
            for (tag, value) in [(0, "a long name 2".into()), (1, meters[meters.len() - 1].to_string())] {
                let test = Predicate::Test(Column::tag(ColumnId(tag)), Test::In(vec![Literal::Text(value)]));
                let some = Scan { filters: vec![test], ..all.clone() };
                model.check(&some, &shard.scan(&some).await.unwrap());
            }
        }
        shard.flush().await;
        model.check(&all, &shard.scan(&all).await.unwrap());
    }
}

#[tokio::test]
async fn a_meter_with_one_reading_takes_under_256_bytes() {
    let mut shard = Shard::new(1);
    shard.write(readings(&mut StdRng::seed_from_u64(1), &Vec::from_iter(0..20_000), 0, 6));
    assert!((shard.memtables[0].row_bytes()..20_000 * 256).contains(&shard.memtables[0].bytes()));
}

#[tokio::test]
async fn the_last_of_many_copies_wins() {
    let (mut shard, mut model) = (Shard::new(1), Model::default());
    for copy in 0..100 {
        let mut builder = RowsBuilder::default();
        for time in (0..200).filter(|time| time % 7 != copy % 7) {
            builder.push(TABLE, &[], time, [(ColumnId(2), Value::Integer(copy * time))]);
        }
        let rows = builder.finish();
        model.write(&rows);
        shard.write(rows);
    }
    let scan = Scan::rows(TABLE, vec![Column { id: ColumnId(2), kind: KINDS[2] }]);
    model.check(&scan, &shard.scan(&scan).await.unwrap());
    shard.flush().await;
    model.check(&scan, &shard.scan(&scan).await.unwrap());
}

fn walks(devices: usize, samples: i64) -> Rows {
    let mut builder = RowsBuilder::default();
    for time in 0..samples {
        for device in 0..devices {
            let reading =
                |field| Value::Decimal { mantissa: (time * time * 7 % 90) as i32 + field, scale: 1 };
            let key = SeriesKey::encode([(ColumnId(0), &*device.to_string())]);
            builder.push(TABLE, &key, time, (1..50).map(|field| (ColumnId(field as u32), reading(field))));
        }
    }
    builder.finish()
}

#[tokio::test]
async fn a_memtable_of_slow_readings_takes_under_half_of_its_rows() {
    let mut shard = Shard::new(1);
    shard.write(walks(20, 60));
    assert!(shard.memtables[0].bytes() * 2 < shard.memtables[0].row_bytes());
}

#[tokio::test]
async fn requests_that_overtake_one_another_take_little_more_memory_and_a_resent_one_wins() {
    let request = |number: i64, copy: i64| {
        let mut builder = RowsBuilder::default();
        for time in 3 * number..3 * number + 3 {
            builder.push(
                TABLE,
                &[],
                time,
                (0..10).map(|field| (ColumnId(2 + 5 * field), Value::Integer(copy))),
            );
        }
        builder.finish()
    };
    let (mut rng, mut order) = (StdRng::seed_from_u64(1), Vec::from_iter(0..600));
    let (mut in_order, mut shard, mut model) = (Shard::new(1), Shard::new(1), Model::default());
    order.iter().for_each(|&number| in_order.write(request(number, 0)));
    order.sort_by_cached_key(|number| number + rng.random_range(0..10));
    for (index, &number) in order.iter().enumerate() {
        let resent = (index % 100 == 99).then(|| request(order[index - index / 100], 1));
        for rows in [request(number, 0)].into_iter().chain(resent) {
            model.write(&rows);
            shard.write(rows);
        }
    }
    assert!(shard.memtables[0].bytes() < in_order.memtables[0].bytes() * 9 / 8);
    let scan = Scan::rows(TABLE, vec![Column { id: ColumnId(2), kind: KINDS[2] }]);
    model.check(&scan, &shard.scan(&scan).await.unwrap());
    shard.flush().await;
    model.check(&scan, &shard.scan(&scan).await.unwrap());
}

#[tokio::test]
async fn a_large_flush_is_one_set_of_several_segments() {
    let (mut shard, mut model, rows) = (Shard::new(1), Model::default(), walks(20, 60));
    shard.engine =
        shard.engine.with_sizes(Sizes { segment_bytes: 8 << 10, slice_cost: 1 << 20, ..Sizes::default() });
    model.write(&rows);
    shard.write(rows);
    shard.flush().await;
    let ids: Vec<_> = shard.segments.iter().map(|segment| segment.summary.id).collect();
    assert!(ids.len() > 2 && ids.iter().zip(0..).all(|(id, part)| (id.set, id.part) == (ids[0].set, part)));
    let scan = Scan::rows(TABLE, vec![Column::tag(ColumnId(0)), Column { id: ColumnId(7), kind: KINDS[0] }]);
    model.check(&scan, &shard.scan(&scan).await.unwrap());
}
