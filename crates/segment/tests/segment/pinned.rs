//! The stored bytes, which every later version must read.

use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, Reader, RollupId, Sequence, TableId};
use windlass_batch::{Rows, RowsBuilder, SeriesKey, Value};
use windlass_scan::{Aggregate, Column, Function, Output, Scan, TimeBucket};
use windlass_segment::{Built, Erasures, Plan, RollupRules, Segment, SegmentFormat, Summary};

use crate::model::Model;
use crate::shard::{Shard, open_rollup};

const SECOND: i64 = 1_000_000_000;
const KINDS: [ColumnKind; 14] = {
    use ColumnKind::{Boolean, Float, Integer, String, Tag, Unsigned};
    [
        Tag, Float, Float, Float, Float, Integer, Integer, Unsigned, Boolean, String, String, Integer,
        Integer, Float,
    ]
};

/// Rows that take every form of every encoding. `fixtures/level-1.segment` holds them: never edit.
fn fixture_rows() -> Rows {
    let (mut builder, long) = (RowsBuilder::default(), "bearing temperature high; ".repeat(40));
    for (table, device, rows) in [(3, "a", 1), (3, "ab", 70), (9, "x", 1500), (9, "y", 300)] {
        for row in 0..rows {
            let noise = (row as u64 + 1)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(29)
                .wrapping_mul(row as u64 | 1);
            let note = format!("{long}{row}");
            let values = [
                Some(Value::Decimal { mantissa: (row * 9 + noise as i64 % 50) as i32, scale: 2 }),
                Some(Value::Float(if row % 60 == 7 { -0.0 } else { (row / 20) as f64 * 0.5 })),
                Some(Value::Float(noise as f64 / 3e17)),
                (row % 50 != 3).then_some(Value::Float(21.5)),
                Some(Value::Integer(row * 1000 + if row > 40 { 1 << 40 } else { 0 })),
                (noise & 64 == 0).then_some(Value::Integer(noise as i64 % 9)),
                (row < 20).then_some(Value::Unsigned(noise)),
                Some(Value::Boolean(row / 30 % 2 == 0)),
                Some(Value::String(["idle", "läuft", ""][row as usize / 25 % 3])),
                (device == "y").then_some(Value::String(&note)),
                (row % 333 == 5).then_some(Value::Integer(i64::MIN + row)),
                None,
                (device == "y" && row > 200).then_some(Value::Float(f64::from(row as f32 / 7.0))),
            ];
            let late = if row < 3 { 86_400 * (row + 1) } else { 0 };
            let time = (1_800_000_000 + row - late) * SECOND
                + if device == "y" { noise as i64 % 9 * 1000 } else { 0 };
            let values = (1..).map(ColumnId).zip(values).filter_map(|(id, value)| Some((id, value?)));
            builder.push(TableId(table), &SeriesKey::encode([(ColumnId(0), device)]), time, values);
        }
    }
    builder.finish()
}

#[tokio::test]
async fn a_segment_of_the_first_release_is_read_and_merged() {
    let mut reader = Reader::new(include_bytes!("fixtures/level-1.segment"));
    let summary = Summary::decode(&mut reader).unwrap();
    let (mut shard, mut model) = (Shard::new(2), Model::default());
    shard.segments.push(Segment::from(Built { summary, bytes: Bytes::from_static(reader.rest()) }));
    model.write(&fixture_rows());
    let columns: Vec<_> = (0..).map(ColumnId).zip(KINDS).map(|(id, kind)| Column { id, kind }).collect();
    for _ in 0..2 {
        for table in [TableId(3), TableId(9)] {
            let mut outputs = vec![Output::Rows(columns.clone())];
            for &column in columns.iter().filter(|column| column.is_number()) {
                let aggregates = [Function::Count, Function::Min, Function::Max, Function::Sum]
                    .map(|f| Aggregate::Of(f, column));
                outputs.push(Output::Aggregate {
                    group_by: vec![ColumnId(0)],
                    bucket: None,
                    aggregates: aggregates.into(),
                });
            }
            for scan in outputs.into_iter().map(|output| Scan { output, ..Scan::rows(table, Vec::new()) }) {
                model.check(&scan, &shard.scan(&scan).await.unwrap());
            }
        }
        shard.merge(&Plan { inputs: vec![0], anchor: 0 }).await.unwrap();
    }
}

/// `fixtures/rollup.segment` has the ten-minute figures of the same rows, which are gone.
#[tokio::test]
async fn a_rollup_of_its_first_release_is_read_and_follows_drops() {
    let rules = open_rollup(RollupId(1), 600 * SECOND);
    let mut reader = Reader::new(include_bytes!("fixtures/rollup.segment"));
    let listed = Summary::decode(&mut reader).unwrap();
    let summary = Summary { format: SegmentFormat::SECOND, rollup: Some(rules.id), ..listed };
    let (mut shard, mut model) = (Shard::new(2), Model::default());
    shard.segments.push(Segment::from(Built { summary, bytes: Bytes::from_static(reader.rest()) }));
    model.write(&fixture_rows());
    let fields = (0..).map(ColumnId).zip(KINDS).map(|(id, kind)| Column { id, kind }).skip(1);
    let mut aggregates = vec![Aggregate::CountRows, Aggregate::MinTime, Aggregate::MaxTime];
    for field in fields {
        let functions =
            [Function::Count, Function::MinAt, Function::MaxAt, Function::First, Function::LastRow];
        aggregates.extend(functions.map(|function| Aggregate::Of(function, field)));
        aggregates.extend(field.is_number().then_some(Aggregate::Of(Function::FloatSum, field)));
    }
    let bucket = Some(TimeBucket { width: rules.width, origin: 0 });
    let output = Output::Aggregate { group_by: vec![ColumnId(0)], bucket, aggregates };
    for dropped in [&[][..], &[1, 2, 3, 4, 5, 8, 9, 10]] {
        let dropped_columns = dropped.iter().map(|&id| (ColumnId(id), Sequence(1))).collect();
        let erasures = Erasures { dropped_columns, ..Erasures::default() };
        let rollups = vec![RollupRules { follows_from: 1_900_000_200 * SECOND, ..rules.clone() }];
        shard.erase_in_every_table(Erasures { rollups, ..erasures.clone() });
        for table in [TableId(3), TableId(9)] {
            model.erase(table, &erasures);
            let scan =
                Scan { output: output.clone(), rollup: Some(rules.id), ..Scan::rows(table, Vec::new()) };
            model.check(&scan, &shard.scan(&scan).await.unwrap());
        }
    }
}

/// The example in `crates/segment/README.md`.
#[tokio::test]
async fn a_small_segment_has_these_bytes() {
    let (mut shard, mut builder) = (Shard::new(1), RowsBuilder::default());
    for (time, mantissa) in [(100, 215), (110, 217), (120, 216), (130, 219)] {
        let key = SeriesKey::encode([(ColumnId(0), "t1")]);
        builder.push(TableId(5), &key, time, [(ColumnId(1), Value::Decimal { mantissa, scale: 1 })]);
    }
    shard.write(builder.finish());
    let Built { bytes, summary } =
        shard.engine.flush(shard.snapshots(), shard.keep.clone()).next().await.unwrap();
    let mut listed = Vec::new();
    summary.encode(&mut listed);
    let segment = [
        "0c 01 03 ae03 5008",
        "01 00 04 00027431 01 10 c801 1e",
        "01 01",
        "00",
        "01 09 01 0e",
        "0700 8268d013",
        "574c5347 0100 07000000000000000000000000000000 231b4685",
        "611830d3641a68f9 00 01 05 00 20 c801 8402 2f000000",
    ];
    assert_eq!(hex::encode(bytes), segment.concat().replace(' ', ""));
    let summary = [
        "611830d3641a68f9 00 4f 2f 05 05 dd8e533d3f04d414 dd8e533d3f04d414",
        "6400000000000000 8200000000000000 6400000000000000 8200000000000000 01 04 01",
    ];
    assert_eq!(hex::encode(listed), summary.concat().replace(' ', ""));
}
