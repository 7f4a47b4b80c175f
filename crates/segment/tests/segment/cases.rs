//! Particular behaviours, and the costs that the format promises.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::{ClusterId, ColumnId, ColumnKind, Env, SealError, TableId};
use windlass_batch::{Rows, RowsBuilder, SeriesKey, Value};
use windlass_scan::{
    Aggregate, Column, Comparison, Datum, Function, Literal, Output, Predicate, Scan, SortKey, Test,
    TimeRange, Top,
};
use windlass_segment::{Effort, Engine, Plan, RangeReader, SegmentError, Sizes};

use crate::model::Model;
use crate::shard::Shard;

const TABLE: TableId = TableId(1);
const SECOND: i64 = 1_000_000_000;
const FIELD: Column = Column { id: ColumnId(1), kind: ColumnKind::Float };

fn key(device: u32) -> Vec<u8> {
    SeriesKey::encode([(ColumnId(0), &*format!("device-{device}"))])
}

/// Random walks of two decimals, one row a second.
fn walks(devices: u32, fields: u32, seconds: Range<i64>) -> Rows {
    let (mut builder, mut rng) = (RowsBuilder::default(), StdRng::seed_from_u64(seconds.start as u64));
    for key in (0..devices).map(key) {
        let mut digits = vec![50_000; fields as usize];
        for second in seconds.clone() {
            digits.iter_mut().for_each(|digits| *digits += rng.random_range(-50..=50));
            let values = (1..)
                .zip(&digits)
                .map(|(id, &mantissa)| (ColumnId(id), Value::Decimal { mantissa, scale: 2 }));
            builder.push(TABLE, &key, second * SECOND, values);
        }
    }
    builder.finish()
}

fn one_point(second: i64, value: f64) -> Rows {
    let mut builder = RowsBuilder::default();
    builder.push(TABLE, &key(0), second * SECOND, [(FIELD.id, Value::Float(value))]);
    builder.finish()
}

async fn shard_of(flushes: impl IntoIterator<Item = Rows>) -> Shard {
    let mut shard = Shard::new(1);
    for rows in flushes {
        shard.write(rows);
        shard.flush().await;
    }
    shard
}

fn device_filter(device: u32) -> Vec<Predicate> {
    let name = Literal::Text(format!("device-{device}"));
    vec![Predicate::Test(Column::tag(ColumnId(0)), Test::Compare(Comparison::Equal, name))]
}

/// Counts the bytes read through it.
struct Counted(Arc<dyn RangeReader>, Arc<AtomicU64>);

#[async_trait]
impl RangeReader for Counted {
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        self.1.fetch_add(ranges.iter().map(|range| range.end - range.start).sum(), Ordering::Relaxed);
        self.0.read(ranges).await
    }
}

struct Gone;

#[async_trait]
impl RangeReader for Gone {
    async fn read(&self, _: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        Err(SegmentError::Gone)
    }
}

#[tokio::test]
async fn a_random_walk_takes_about_a_byte_a_point() {
    let shard = shard_of([walks(100, 50, 0..120)]).await;
    assert_eq!(shard.segments[0].summary.points, 600_000);
    assert!(shard.bytes() < 600_000, "{} bytes", shard.bytes());
}

#[tokio::test]
async fn a_table_of_sparse_columns_costs_by_its_points() {
    let mut builder = RowsBuilder::default();
    for point in 0..20_000 {
        let value = (ColumnId(1 + point * 7919 % 10_000), Value::Integer(point.into()));
        builder.push(TABLE, &key(point % 10), i64::from(point) * SECOND, [value]);
    }
    let rows = builder.finish();
    let mut shard = shard_of([rows.clone(), rows]).await;
    shard.compact(Effort::Full).await;
    assert_eq!(shard.segments[0].summary.points, 20_000);
    assert!(shard.bytes() < 20 * 20_000, "{} bytes", shard.bytes());
}

#[tokio::test]
async fn a_wide_row_may_lie_anywhere_among_the_column_ids() {
    for first in [(1 << 16) - 300, u32::MAX - 700] {
        // The builder would allocate by ID too, so the row's runs are moved afterwards.
        let mut bytes = walks(1, 600, 0..1).as_bytes().to_vec();
        let run_count = bytes[18].into();
        for run in bytes[20 + key(0).len()..].as_chunks_mut::<8>().0.iter_mut().take(run_count) {
            *run = (u64::from_le_bytes(*run) + u64::from(first - 1)).to_le_bytes();
        }
        let rows = Rows::decode(bytes.into()).unwrap();
        let (mut model, shard) = (Model::default(), shard_of([rows.clone()]).await);
        model.write(&rows);
        let scan =
            Scan::rows(TABLE, (first..first + 600).map(|id| Column { id: ColumnId(id), ..FIELD }).collect());
        model.check(&scan, &shard.scan(&scan).await.unwrap());
        assert_eq!(shard.segments[0].summary.points, 600);
    }
}

#[tokio::test]
async fn a_tiny_table_costs_a_few_dozen_bytes() {
    let mut builder = RowsBuilder::default();
    for table in 0..1000 {
        builder.push(TableId(table), &key(0), 1_700_000_000 * SECOND, [(FIELD.id, Value::Float(21.5))]);
    }
    assert!(shard_of([builder.finish()]).await.bytes() < 1000 * 52);
}

#[tokio::test]
async fn statistics_do_not_let_an_overwritten_value_pass_a_filter() {
    let shard = shard_of([one_point(5, 9000.0), walks(1, 1, 0..500)]).await;
    let filters = vec![Predicate::Test(FIELD, Test::Compare(Comparison::Greater, Literal::Float(8000.0)))];
    assert!(shard.scan(&Scan { filters, ..Scan::rows(TABLE, vec![FIELD]) }).await.unwrap().is_empty());
}

#[tokio::test]
async fn the_latest_reading_opens_no_older_segment() {
    let mut shard = shard_of([walks(20, 1, 0..60), one_point(60, 1.5)]).await;
    shard.segments[0].reader = Arc::new(Gone);
    let output = Output::Top(Top { columns: vec![FIELD], key: SortKey::Time, descending: true, limit: 1 });
    let latest = shard
        .scan(&Scan {
            table: TABLE,
            time: TimeRange::ALL,
            filters: device_filter(0),
            output,
            formulas: Vec::new(),
            rollup: None,
            stripe: None,
        })
        .await
        .unwrap();
    assert_eq!((latest.time[0], latest.vectors[0].get(0)), (60 * SECOND, Datum::Word(1.5f64.to_bits())));
}

#[tokio::test]
async fn one_field_of_one_device_reads_one_page() {
    let mut shard = shard_of([walks(200, 20, 0..120)]).await;
    let scan = Scan { filters: device_filter(77), ..Scan::rows(TABLE, vec![FIELD]) };
    shard.scan(&scan).await.unwrap();
    let bytes = Arc::new(AtomicU64::new(0));
    shard.segments[0].reader = Arc::new(Counted(shard.segments[0].reader.clone(), bytes.clone()));
    assert_eq!(shard.scan(&scan).await.unwrap().len(), 120);
    assert!(bytes.load(Ordering::Relaxed) < 5000);
}

#[tokio::test]
async fn frames_of_long_strings_stay_small() {
    let (mut shard, mut builder) = (Shard::new(1), RowsBuilder::default());
    for second in 0..100 {
        let text = format!("{second:02} ").repeat(100_000);
        builder.push(TABLE, &key(0), second * SECOND, [(FIELD.id, Value::String(&text))]);
    }
    shard.write(builder.finish());
    for _ in 0..2 {
        let scan = Scan::rows(TABLE, vec![Column { kind: ColumnKind::String, ..FIELD }]);
        let (mut execution, mut rows) =
            (shard.engine.scan(scan, 0..=u64::MAX, shard.segments.clone(), shard.snapshots()), 0);
        while let Some(frame) = execution.next().await.unwrap() {
            assert!(frame.bytes() < 5 << 20, "{} bytes", frame.bytes());
            rows += frame.len();
        }
        assert_eq!(rows, 100);
        shard.flush().await;
    }
}

#[tokio::test]
async fn the_last_value_of_each_device_reads_no_old_page() {
    let mut shard = shard_of([walks(100, 2, 0..600), walks(100, 2, 600..660)]).await;
    let aggregates = vec![Aggregate::Of(Function::Last, FIELD)];
    let scan = Scan {
        output: Output::Aggregate { group_by: vec![ColumnId(0)], bucket: None, aggregates },
        ..Scan::rows(TABLE, Vec::new())
    };
    let first = shard.scan(&scan).await.unwrap();
    assert_eq!(*first.vectors[2].words, [659 * SECOND as u64; 100]);
    shard.segments[0].reader = Arc::new(Gone);
    assert_eq!(shard.scan(&scan).await, Ok(first));
}

#[tokio::test]
async fn a_scan_that_loses_a_segment_keeps_failing() {
    let mut shard = shard_of([one_point(1, 1.0), one_point(2, 2.0)]).await;
    shard.segments[1].reader = Arc::new(Gone);
    let mut execution =
        shard.engine.scan(Scan::rows(TABLE, vec![FIELD]), shard.places, shard.segments, Vec::new());
    for _ in 0..2 {
        assert_eq!(execution.next().await, Err(SegmentError::Gone));
        assert!(!execution.is_finished());
    }
}

#[tokio::test]
async fn a_segment_of_another_cluster_or_name_is_refused() {
    let (mut shard, scan) = (shard_of([one_point(1, 1.0)]).await, Scan::rows(TABLE, vec![FIELD]));
    shard.segments[0].summary.id.part += 1;
    assert!(matches!(shard.scan(&scan).await, Err(SegmentError::Damaged(_))));
    shard.engine = Engine::new(Env::seeded(1), ClusterId(8), 1 << 20);
    assert!(matches!(shard.scan(&scan).await, Err(SegmentError::Refused(SealError::WrongCluster { .. }))));
}

#[tokio::test]
async fn compaction_leaves_out_dropped_tables() {
    let mut shard = shard_of([one_point(1, 1.0), one_point(2, 2.0)]).await;
    shard.keep = Arc::new(|_| None);
    shard.compact(Effort::Full).await;
    assert!(shard.segments.is_empty());
}

const TEXT_FIELDS: u32 = 40;

fn page(field: u32, version: i64) -> String {
    format!("{field}.{version}").repeat(20_000)
}

/// One row that gains a long string with each flush, between two rows that have none.
async fn shard_with_a_large_row() -> (Shard, Scan) {
    let mut shard = Shard::new(1);
    shard.engine =
        shard.engine.with_sizes(Sizes { segment_bytes: 200_000, slice_cost: 1 << 12, ..Sizes::default() });
    for (field, version) in (2..2 + TEXT_FIELDS).map(|field| (field, 0)).chain([(2, 1)]) {
        let mut builder = RowsBuilder::default();
        builder.push(TABLE, &key(0), SECOND, [(ColumnId(field), Value::String(&page(field, version)))]);
        shard.write(builder.finish());
        shard.write(one_point(2 * i64::from(field % 2), 1.0));
        shard.flush().await;
    }
    let columns = (2..2 + TEXT_FIELDS).map(|id| Column { id: ColumnId(id), kind: ColumnKind::String });
    (shard, Scan::rows(TABLE, columns.chain([FIELD]).collect()))
}

#[tokio::test]
async fn a_row_of_more_text_than_a_merge_decodes_at_once_is_merged_whole() {
    let (mut shard, scan) = shard_with_a_large_row().await;
    let all = Plan { inputs: (0..shard.segments.len()).collect(), anchor: 0 };
    shard.merge(&all).await.unwrap();
    let rows = shard.scan(&scan).await.unwrap();
    assert_eq!(rows.time, [0, SECOND, 2 * SECOND]);
    for (field, vector) in (2..2 + TEXT_FIELDS).zip(&rows.vectors) {
        let text = page(field, (field == 2).into());
        assert!([0, 1, 2].map(|row| vector.get(row)) == [Datum::Null, Datum::Text(&text), Datum::Null]);
    }
    assert_eq!(*rows.vectors[TEXT_FIELDS as usize].valid, [true, false, true]);
    assert_eq!(shard.segments.iter().map(|it| it.summary.points).sum::<u64>(), u64::from(TEXT_FIELDS) + 2);
}

#[tokio::test]
async fn a_row_that_is_too_large_is_refused_only_to_scans_that_read_too_much_of_it() {
    let (mut shard, scan) = shard_with_a_large_row().await;
    shard.engine = shard.engine.with_rows_of(1 << 20);
    assert_eq!(shard.scan(&scan).await, Err(SegmentError::RowTooLarge(1 << 20)));
    let Output::Rows(columns) = scan.output else { unreachable!() };
    assert_eq!(shard.scan(&Scan::rows(TABLE, columns[..5].to_vec())).await.unwrap().len(), 3);
}

#[tokio::test]
async fn top_lists_and_groups_of_long_strings_are_passed_on_in_parts() {
    let (mut shard, mut builder) = (Shard::new(1), RowsBuilder::default());
    shard.engine = shard.engine.with_sizes(Sizes { slice_cost: 1 << 12, ..Sizes::default() });
    let text = Column { id: ColumnId(1), kind: ColumnKind::String };
    for device in 0..100 {
        builder.push(TABLE, &key(device), device.into(), [(text.id, Value::String(&page(device, 0)))]);
    }
    shard.write(builder.finish());
    shard.flush().await;
    let top = Output::Top(Top { columns: vec![text], key: SortKey::Time, descending: true, limit: 90 });
    let aggregates = vec![Aggregate::Of(Function::Max, text)];
    for (output, rows) in
        [(top, 90), (Output::Aggregate { group_by: vec![ColumnId(0)], bucket: None, aggregates }, 100)]
    {
        let scan = Scan { output, ..Scan::rows(TABLE, Vec::new()) };
        let mut frames = shard.engine.scan(scan.clone(), 0..=u64::MAX, shard.segments.clone(), Vec::new());
        while let Some(frame) = frames.next().await.unwrap() {
            assert!(frame.bytes() < 1 << 20, "{}", frame.bytes());
        }
        assert_eq!(shard.scan(&scan).await.unwrap().len(), rows);
    }
}

#[test]
fn a_sorted_list_accepts_what_it_did_before() {
    let floats = [7.0, -0.0, 3.5, -2.0, 7.0, 100.0, 5.0, 6.0, -9.0, 1.0];
    let list: Vec<_> = floats.map(Literal::Float).into();
    for test in [Test::In(list.clone()), Test::NotIn(list)] {
        let mut predicate = Predicate::Test(FIELD, test.clone());
        predicate.sort_lists();
        let Predicate::Test(_, sorted @ Test::Sorted { .. }) = predicate else { panic!("it is not sorted") };
        assert!(!sorted.accepts(Datum::Null));
        let words: Vec<_> = (-20..210).map(|half| (f64::from(half) / 2.0).to_bits()).collect();
        for (at, &min) in words.iter().enumerate() {
            assert_eq!(sorted.accepts(Datum::Word(min)), test.accepts(Datum::Word(min)));
            words[at..].iter().for_each(|&max| {
                assert_eq!(sorted.accepts_between(min, max), test.accepts_between(min, max))
            });
        }
    }
}
