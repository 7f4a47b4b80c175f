//! The data and queries on which other databases were measured.

use windlass_base::{ColumnId, TableId};
use windlass_batch::{Fields, Rows, RowsBuilder, SeriesKey, Value};
use windlass_load::data::{PEER_FIELDS, PEER_INTERVAL_SECONDS, PEER_SITES, Rng, SECOND};
use windlass_scan::{Column, Function, Output, Scan, TimeRange};
use windlass_segment::{Effort, Engine};

use crate::measure::{self, Ledger};
use crate::scans::{self, DEVICE, float};
use crate::shard::Shard;

const TABLE: TableId = TableId(1);
const SITE: ColumnId = ColumnId(3);
const SAMPLES: i64 = 120;

const LINES_PER_BATCH: usize = 1000;
const ORIGIN: i64 = 1_800_000_000;

pub async fn run(engine: &Engine, devices: usize, samples_per_flush: i64) {
    let (mut shard, mut ledger, mut rng) = (Shard::on(engine.clone()), Ledger::default(), Rng::new(1, 0));
    let start = |device: usize| {
        let site = device % PEER_SITES;
        let tags =
            [format!("d{device}"), format!("m{}", device % 7), format!("r{}", site % 4), format!("s{site}")];
        let key = SeriesKey::encode((0..).map(ColumnId).zip(tags.iter().map(String::as_str)));
        (key, [0; PEER_FIELDS].map(|_| rng.below(100_000) as i32))
    };
    let mut walks: Vec<_> = (0..devices).map(start).collect();
    for sample in 0..SAMPLES {
        if sample % samples_per_flush == 0 {
            ledger.flush(&mut shard).await;
            ledger.compact(&mut shard, Effort::Routine).await;
        }
        for walks in walks.chunks_mut(LINES_PER_BATCH) {
            ledger.write(
                &mut shard,
                batch(walks, (ORIGIN + sample * PEER_INTERVAL_SECONDS) * SECOND, &mut rng),
            );
        }
    }
    ledger.report("fresh", std::slice::from_ref(&shard));
    run_scans(&shard, devices).await;
    ledger.flush(&mut shard).await;
    ledger.compact(&mut shard, Effort::Full).await;
    ledger.report("compacted", std::slice::from_ref(&shard));
    run_scans(&shard, devices).await;
}

fn batch(walks: &mut [(Vec<u8>, [i32; PEER_FIELDS])], time: i64, rng: &mut Rng) -> Rows {
    let (mut builder, mut fields) = (RowsBuilder::default(), Fields::default());
    for (key, digits) in walks {
        fields.clear();
        for (field, digits) in digits.iter_mut().enumerate() {
            *digits += rng.below(101) as i32 - 50;
            fields.set(float(field).id, Value::Decimal { mantissa: *digits, scale: 2 + field as u8 % 2 });
        }
        builder.push_fields(TABLE, key, time, &fields);
    }
    builder.finish()
}

async fn run_scans(shard: &Shard, devices: usize) {
    let mut rng = Rng::new(2, 0);
    let mut device = || scans::tag_is(DEVICE, &format!("d{}", rng.below(devices)));
    let scan = |filters, output| {
        (
            shard,
            Scan {
                table: TABLE,
                time: TimeRange::ALL,
                filters,
                output,
                formulas: Vec::new(),
                rollup: None,
                stripe: None,
            },
        )
    };
    let row = || (0..4).map(|tag| Column::tag(ColumnId(tag))).chain((0..PEER_FIELDS).map(float)).collect();
    measure::scans("latest reading", || scan(device(), scans::latest(row()))).await;
    measure::scans("one field of one device", || scan(device(), Output::Rows(vec![float(7)]))).await;
    measure::scans("per minute, a tenth", || scan(scans::tag_is(SITE, "s3"), scans::averages_per_minute(1)))
        .await;
    measure::scans("per minute, all", || scan(Vec::new(), scans::averages_per_minute(1))).await;
    measure::scans("maximum by device", || scan(Vec::new(), scans::by_device(Function::Max))).await;
    measure::scans("last value by device", || scan(Vec::new(), scans::by_device(Function::Last))).await;
    measure::scans("threshold", || {
        scan(scans::above(1000.0), Output::Rows(vec![Column::tag(DEVICE), float(0)]))
    })
    .await;
    measure::scans("every field of a tenth", || scan(scans::tag_is(SITE, "s3"), Output::Rows(row()))).await;
}
