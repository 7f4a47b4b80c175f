//! The second and third formats side by side, with segments in memory: bytes a point, and the CPU time of each step.
//!
//! ```text
//! cargo run --release --example layouts -- SHAPE SERIES READINGS ROWS_PER_FLUSH [FORMAT]
//! ```
//!
//! | Shape | Series |
//! |---|---|
//! | `meters` | A serial number and a feeder; three fields; every 15 minutes, in step |
//! | `trackers` | A UUID, a city and a model; three fields and a state; at odd times, and a few far more often than the rest |
//! | `wide` | A serial number; 50 fields; each second |

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/segment/shard.rs"]
mod shard;

#[expect(dead_code, reason = "the benchmark uses the rest")]
#[path = "../benches/engine/measure.rs"]
mod measure;

use windlass_base::{ColumnId, ColumnKind, Env, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_scan::{Aggregate, Column, Comparison, Function, Literal, Output, Predicate, Scan, Test};
use windlass_segment::{Effort, Engine, SegmentFormat};

use self::measure::Ledger;
use self::shard::Shard;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TABLE: TableId = TableId(1);
const SECOND: u64 = 1_000_000_000;
const FIRST_FIELD: u32 = 3;

fn hash(a: u64, b: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&a.to_le_bytes(), b)
}

fn tags(shape: &str, series: u64) -> Vec<String> {
    let [a, b] = [1, 2].map(|seed| hash(series, seed));
    match shape {
        "meters" => vec![format!("M{series:09}"), format!("F{:06}", a % 20_000)],
        "trackers" => vec![
            format!(
                "{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}",
                a as u32,
                a >> 48,
                a >> 32 & 0xfff,
                b >> 48,
                b << 16 >> 16
            ),
            ["Oslo", "Lisbon", "Thessaloniki", "Graz", "Aix-en-Provence"][(a % 5) as usize].into(),
            format!("model-{}", b % 12),
        ],
        _ => vec![format!("WT{series:05}"), format!("S{}", series / 20)],
    }
}

fn push(rows: &mut RowsBuilder, shape: &str, series: u64, step: u64) {
    let (tags, noise) = (tags(shape, series), hash(series, step + 9));
    let key = SeriesKey::encode((0..).map(ColumnId).zip(tags.iter().map(String::as_str)));
    let decimal = |mantissa: u64, scale| Value::Decimal { mantissa: mantissa as i32, scale };
    let mut row = |time: u64, values: &[Value<'_>]| {
        let time = (1_800_000_000 * SECOND + time) as i64;
        rows.push(TABLE, &key, time, (FIRST_FIELD..).map(ColumnId).zip(values.iter().copied()));
    };
    match shape {
        "meters" => {
            let readings = [
                hash(series, 3) % 500_000 + step * 3 + (noise & 1),
                2250 + (noise >> 8 & 63),
                noise >> 16 & 255,
            ];
            row(step * 900 * SECOND, &readings.map(|it| decimal(it, 1)));
        }
        "trackers" => (0..if series.is_multiple_of(100) { 30 } else { 1 }).for_each(|part| {
            let noise = hash(noise, part);
            let degrees = |seed| decimal(hash(series, seed) % 9_000_000 + (noise >> (8 * seed) & 255), 5);
            let state = Value::String(["parked", "parked", "moving", "charging"][noise as usize & 3]);
            let time = (step * 900 + part * 30) * SECOND + noise % 29_000 * 1_000_000;
            row(time, &[degrees(4), degrees(5), Value::Integer((noise >> 50) as i64 % 101), state]);
        }),
        _ => {
            let value = |field: u64| {
                hash(series, field) % 900 + step / 16 + hash(noise, field) % (4 << (field % 4 * 2))
            };
            row(step * SECOND, &Vec::from_iter((0..50).map(|field| decimal(value(field), 1))));
        }
    }
}

async fn scans(shard: &Shard, shape: &str, series: u64) {
    let field = |at: u32| Column { id: ColumnId(FIRST_FIELD + at), kind: ColumnKind::Float };
    let scan = |group_by, aggregates| Scan {
        output: Output::Aggregate { group_by, bucket: None, aggregates },
        ..Scan::rows(TABLE, Vec::new())
    };
    let sum = scan(Vec::new(), vec![Aggregate::CountRows, Aggregate::Of(Function::Sum, field(0))]);
    let fields = 0..if shape == "wide" { 50 } else { 2 };
    let latest = scan(Vec::new(), fields.map(|at| Aggregate::Of(Function::LastRow, field(at))).collect());
    let each = scan(vec![ColumnId(0)], vec![Aggregate::Of(Function::Last, field(0))]);
    measure::scans("count and sum", || (shard, sum.clone())).await;
    measure::scans("latest of each", || (shard, each.clone())).await;
    for (name, tag, scan) in
        [("latest of one", 0, &latest), ("sum of one", 0, &sum), ("sum by second tag", 1, &sum)]
    {
        let mut picks = (0..).map(|pick| tags(shape, hash(pick, 0) % series).swap_remove(tag));
        measure::scans(name, || {
            let test = Test::Compare(Comparison::Equal, Literal::Text(picks.next().unwrap_or_default()));
            (
                shard,
                Scan {
                    filters: vec![Predicate::Test(Column::tag(ColumnId(tag as u32)), test)],
                    ..scan.clone()
                },
            )
        })
        .await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|it| !it.starts_with("--")).collect();
    let number = |at: usize| arguments.get(at).map(|text| text.parse::<u64>().expect("a number"));
    let shape = arguments.first().map_or("meters", String::as_str);
    let (series, readings) = (number(1).unwrap_or(1_000_000), number(2).unwrap_or(6));
    let batches_per_flush = number(3).unwrap_or(420_000) / 1000;
    for format in number(4).map_or(2..=3, |only| only..=only) {
        println!("format {format}");
        let engine =
            Engine::new(Env::system(), shard::CLUSTER, 256 << 20).writing(SegmentFormat(format as u8));
        let (mut shard, mut ledger) = (Shard::on(engine), Ledger::default());
        for batch in 1..=series * readings / 1000 {
            let mut rows = RowsBuilder::default();
            // Series report in no order.
            ((batch - 1) * 1000..batch * 1000)
                .for_each(|at| push(&mut rows, shape, at % series * 2_654_435_761 % series, at / series));
            ledger.write(&mut shard, rows.finish());
            if batch % batches_per_flush == 0 {
                ledger.flush(&mut shard).await;
                ledger.compact(&mut shard, Effort::Routine).await;
            }
        }
        ledger.flush(&mut shard).await;
        for (state, effort) in [("under load", Effort::Routine), ("compacted", Effort::Full)] {
            ledger.compact(&mut shard, effort).await;
            ledger.report(state, std::slice::from_ref(&shard));
            scans(&shard, shape, series).await;
        }
    }
}
