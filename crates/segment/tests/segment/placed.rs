//! The third format: what it saves, and its bytes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, Env, Reader, TableId};
use windlass_batch::{PlaceBy, Places, Rows, RowsBuilder, SeriesKey, Value};
use windlass_scan::{Aggregate, Column, Comparison, Function, Literal, Output, Predicate, Scan, Test};
use windlass_segment::{
    Built, Effort, Engine, RangeReader, SegmentError, SegmentFormat, Sizes, Summary, inspect,
};

use crate::model::Model;
use crate::shard::{CLUSTER, Shard};

const TABLE: TableId = TableId(1);
const ID: ColumnId = ColumnId(0);

fn noise(a: u64, b: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&a.to_le_bytes(), b)
}

fn field(at: u32) -> Column {
    Column { id: ColumnId(3 + at), kind: ColumnKind::Float }
}

fn meters(rows: &mut RowsBuilder, series: Range<u64>, steps: Range<u64>, fields: u32) {
    for (meter, step) in series.flat_map(|meter| steps.clone().map(move |step| (meter, step))) {
        let tags = [format!("M{meter:09}"), format!("F{:04}", noise(meter, 0) % 40)];
        let key = SeriesKey::encode((0..).map(ColumnId).zip(tags.iter().map(String::as_str)));
        let value = |at: u32| {
            let mantissa =
                (noise(meter, at.into()) % 1000 + noise(meter << 20 | step, at.into()) % 60) as i32;
            (field(at).id, Value::Decimal { mantissa, scale: 1 })
        };
        rows.push(TABLE, &key, step as i64 * 900_000_000_000, (0..fields).map(value));
    }
}

fn only(series: Range<u64>, steps: Range<u64>, fields: u32) -> Rows {
    let mut rows = RowsBuilder::default();
    meters(&mut rows, series, steps, fields);
    rows.finish()
}

/// Each batch is a set.
async fn stored(format: SegmentFormat, sizes: Sizes, batches: &[Rows]) -> (Shard, Model) {
    let engine = Engine::new(Env::seeded(1), CLUSTER, 64 << 20).with_sizes(sizes).writing(format);
    let (mut shard, mut model) = (Shard::on(engine), Model::default());
    shard.keep = Arc::new(|_| Some(Places::new(PlaceBy(Some(ID)), 0..=u64::MAX)));
    for rows in batches {
        model.write(rows);
        shard.write(rows.clone());
        shard.flush().await;
    }
    (shard, model)
}

fn aggregate(group_by: &[ColumnId], function: Function, fields: u32) -> Scan {
    let aggregates = (0..fields).map(|at| Aggregate::Of(function, field(at))).collect();
    Scan {
        output: Output::Aggregate { group_by: group_by.into(), bucket: None, aggregates },
        ..Scan::rows(TABLE, Vec::new())
    }
}

fn of_tag(tag: u32, value: &str, scan: Scan) -> Scan {
    let test = Test::Compare(Comparison::Equal, Literal::Text(value.into()));
    Scan { filters: vec![Predicate::Test(Column::tag(ColumnId(tag)), test)], ..scan }
}

struct Counted(Arc<dyn RangeReader>, Arc<AtomicU64>);

#[async_trait]
impl RangeReader for Counted {
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        self.1.fetch_add(ranges.iter().map(|range| range.end - range.start).sum(), Relaxed);
        self.0.read(ranges).await
    }
}

fn count_reads(shard: &mut Shard) -> Arc<AtomicU64> {
    let bytes = Arc::<AtomicU64>::default();
    shard.segments.iter_mut().for_each(|it| it.reader = Arc::new(Counted(it.reader.clone(), bytes.clone())));
    bytes
}

#[tokio::test]
async fn many_short_series_take_half_the_space() {
    for readings in [1, 6] {
        let rows = [only(0..4000, 0..readings, 3)];
        let old = stored(SegmentFormat::SECOND, Sizes::default(), &rows).await.0.bytes();
        let new = stored(SegmentFormat::THIRD, Sizes::default(), &rows).await.0.bytes();
        assert!(new * 2 < old, "{new} bytes, and {old} before");
    }
}

#[tokio::test]
async fn the_pieces_of_a_split_shard_together_read_what_it_did() {
    let sizes = Sizes { segment_bytes: 64 << 10, piece_bytes: 1 << 10, ..Sizes::default() };
    let mut totals = Vec::new();
    for count in [1, 6] {
        let (mut shard, _) = stored(SegmentFormat::THIRD, sizes, &[only(0..5000, 0..8, 1)]).await;
        let (bytes, mut rows) = (count_reads(&mut shard), 0);
        for piece in 0..count {
            let [start, end] = [piece, piece + 1].map(|it: u128| ((it << 64) / count) as u64);
            shard.places = Places::new(PlaceBy(Some(ID)), start..=end.wrapping_sub(1));
            rows += shard.scan(&Scan::rows(TABLE, vec![field(0)])).await.unwrap().len();
        }
        assert_eq!(rows, 40_000);
        totals.push(bytes.load(Relaxed));
    }
    assert!(totals[1] * 5 < totals[0] * 6, "{totals:?}");
}

#[tokio::test]
async fn a_segment_is_read_once_however_many_passes_sort_it_anew() {
    let (mut shard, model) = stored(SegmentFormat::THIRD, Sizes::default(), &[only(0..5000, 0..2, 1)]).await;
    shard.engine = shard.engine.clone().with_sizes(Sizes { segment_bytes: 16 << 10, ..Sizes::default() });
    shard.keep = Arc::new(|_| Some(Places::ALL));
    let (size, bytes) = (shard.bytes(), count_reads(&mut shard));
    shard.merge(&windlass_segment::Plan { inputs: vec![0], anchor: 0 }).await.unwrap();
    assert!((size..size * 2).contains(&bytes.load(Relaxed)), "{bytes:?} of {size}");
    let scan = Scan::rows(TABLE, vec![Column::tag(ID), field(0)]);
    model.check(&scan, &shard.scan(&scan).await.unwrap());
}

#[tokio::test]
async fn the_newest_row_of_a_long_series_takes_no_page() {
    let (mut shard, model) = stored(SegmentFormat::THIRD, Sizes::default(), &[only(0..3, 0..1500, 20)]).await;
    let (bytes, latest) = (count_reads(&mut shard), aggregate(&[], Function::LastRow, 20));
    for (turn, meter) in ["M000000000", "M000000002"].into_iter().enumerate() {
        let scan = of_tag(0, meter, latest.clone());
        model.check(&scan, &shard.scan(&scan).await.unwrap());
        assert_eq!(bytes.swap(0, Relaxed) > 0, turn == 0);
    }
}

#[tokio::test]
async fn crowded_sets_are_read_in_bands_beside_a_memtable() {
    let sizes = Sizes { segment_bytes: 16 << 10, slice_cost: 1 << 10, piece_bytes: 1 << 9 };
    let sets = [only(0..1500, 0..3, 2), only(700..2000, 2..4, 1), only(0..100, 3..5, 2)];
    let (mut shard, mut model) = stored(SegmentFormat::THIRD, sizes, &sets).await;
    model.write(&only(1900..2100, 3..6, 2));
    shard.write(only(1900..2100, 3..6, 2));
    let bands = shard.engine.env().metrics().counter("scan_bands", "");
    let count = aggregate(&[], Function::Count, 2);
    for scan in [count.clone(), aggregate(&[ID], Function::Last, 2), of_tag(1, "F0007", count)] {
        let before = bands.get();
        model.check(&scan, &shard.scan(&scan).await.unwrap());
        assert!(bands.get() > before + 3);
    }
}

/// Rows that take every form that the third format adds. `fixtures/level-78.segment` holds them.
fn fixture_rows() -> Rows {
    let mut rows = RowsBuilder::default();
    meters(&mut rows, 0..200, 0..3, 3);
    meters(&mut rows, 200..201, 0..600, 4);
    for (series, step) in (0..40u64).flat_map(|series| (0..3).map(move |step| (series, step))) {
        let path = format!("{}/hall/{series}/{}", "plant".repeat(series as usize % 4), "line/".repeat(30));
        let tags = [Some(&*path), ["north", "", "läuft"].get(series as usize % 4).copied()];
        let key = SeriesKey::encode((0..).map(ColumnId).zip(tags).filter_map(|(id, it)| Some((id, it?))));
        let values = [
            Some(Value::String("idle")),
            (noise(series, step) & 3 > 0).then_some(Value::Integer(step as i64 * 50)),
        ];
        let values = (3..).map(ColumnId).zip(values).filter_map(|(id, it)| Some((id, it?)));
        rows.push(TableId(2), &key, (step * 1000 + noise(series, step) % 90 * 10) as i64, values);
    }
    rows.finish()
}

#[tokio::test]
async fn the_third_format_is_pinned() {
    let sizes = Sizes { piece_bytes: 1 << 10, ..Sizes::default() };
    let (mut shard, model) = stored(SegmentFormat::THIRD, sizes, &[fixture_rows()]).await;
    let (written, mut file) = (shard.segments.remove(0), Vec::new());
    written.summary.encode(&mut file);
    file.extend(&written.reader.read(std::slice::from_ref(&(0..written.summary.bytes))).await.unwrap()[0]);
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/segment/fixtures/level-78.segment");
    assert!(std::fs::read(path).unwrap() == file);

    let mut reader = Reader::new(&file);
    let summary = Summary { format: SegmentFormat::THIRD, ..Summary::decode(&mut reader).unwrap() };
    let inspected = inspect(reader.rest(), CLUSTER, summary.id).unwrap();
    assert_eq!(Summary { bulk: summary.bulk, stamp: summary.stamp, ..inspected }, summary);
    shard.segments.push(Built { bytes: Bytes::copy_from_slice(reader.rest()), summary }.into());
    let tags = [ID, ColumnId(1)].map(Column::tag);
    let others = [(3, ColumnKind::String), (4, ColumnKind::Integer)]
        .map(|(id, kind)| Column { id: ColumnId(id), kind });
    let all = Scan::rows(TABLE, tags.into_iter().chain((0..4).map(field)).collect());
    let latest = of_tag(0, "M000000200", aggregate(&[], Function::LastRow, 4));
    let scans =
        [of_tag(1, "F0007", all.clone()), all, latest, Scan::rows(TableId(2), [tags, others].concat())];
    // As a lowering would write it again.
    for format in [SegmentFormat::THIRD, SegmentFormat::SECOND] {
        assert!(shard.segments.iter().all(|segment| segment.summary.format == format));
        for scan in &scans {
            model.check(scan, &shard.scan(scan).await.unwrap());
        }
        shard.engine = shard.engine.writing(SegmentFormat::SECOND);
        shard.write(only(0..1, 0..1, 1));
        shard.flush().await;
        shard.compact(Effort::Full).await;
    }
}
