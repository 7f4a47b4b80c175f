//! The Brightwater mix, with a shard for each database and a sample each second throughout.

use std::ops::Range;

use windlass_base::{ColumnId, TableId};
use windlass_batch::{Fields, Rows, RowsBuilder, SeriesKey};
use windlass_load::data::{Fleet, Rng, SECOND, Sender, Shape};
use windlass_scan::{Aggregate, Column, Function, Output, Scan, TimeRange};
use windlass_segment::{Effort, Engine};

use crate::measure::{self, Ledger, written};
use crate::scans::{self, DEVICE, FIRST_FIELD, float};
use crate::shard::Shard;

const ORIGIN: i64 = 1_800_000_000;
const SITE: ColumnId = ColumnId(5);
const SAMPLES_PER_BATCH: i64 = 10;
const QUERIES_PER_SECOND: f64 = 500.0;

pub async fn run(engine: &Engine, scale: f64, minutes: i64) {
    let fleet = Fleet::new(Shape::brightwater(1, scale, ORIGIN));
    let keys: Vec<_> = fleet.devices.iter().map(|device| key(&device.series)).collect();
    let mut shards: Vec<_> = fleet.databases.iter().map(|_| Shard::on(engine.clone())).collect();
    let (mut ledger, end) = (Ledger::default(), minutes * 60 + 30);
    for first in (0..end).step_by(SAMPLES_PER_BATCH as usize) {
        for shard in shards.iter_mut().filter(|_| first % 60 == 0) {
            ledger.flush(shard).await;
            ledger.compact(shard, Effort::Routine).await;
        }
        for sender in &fleet.senders {
            ledger.write(
                &mut shards[sender.database],
                batch(&fleet, &keys, sender, first..first + SAMPLES_PER_BATCH),
            );
        }
    }
    ledger.report("under load", &shards);
    run_scans(&fleet, &shards, (ORIGIN + end) * SECOND).await;
    for shard in &mut shards {
        ledger.flush(shard).await;
        ledger.compact(shard, Effort::Full).await;
    }
    ledger.report("compacted", &shards);
}

fn key(series: &str) -> Vec<u8> {
    let tags = series.split(',').filter_map(|tag| tag.split_once('='));
    let id =
        |name| ["device", "model", "region", "rev", "vendor", "site"].iter().position(|&known| known == name);
    SeriesKey::encode(tags.map(|(name, value)| (ColumnId(id(name).expect("a known tag") as u32), value)))
}

fn batch(fleet: &Fleet, keys: &[Vec<u8>], sender: &Sender, samples: Range<i64>) -> Rows {
    let (mut builder, mut fields) = (RowsBuilder::default(), Fields::default());
    for sample in samples {
        for &device in &sender.devices {
            let line = fleet.line(device, sample);
            fields.clear();
            for (field, value) in
                (0..line.table.fields.len()).filter_map(|field| Some((field, line.value(field)?)))
            {
                fields.set(ColumnId(FIRST_FIELD + field as u32), written(value));
            }
            builder.push_fields(TableId(line.device.table as u32), &keys[device], line.time(), &fields);
        }
    }
    builder.finish()
}

async fn run_scans(fleet: &Fleet, shards: &[Shard], now: i64) {
    let mut rng = Rng::new(2, 0);
    let mut any = || rng.below(fleet.devices.len());
    let last = |minutes: i64| TimeRange { min: now - minutes * 60 * SECOND, max: i64::MAX };
    let scan = |table: usize, time, filters, output| {
        (
            &shards[fleet.tables[table].database],
            Scan {
                table: TableId(table as u32),
                time,
                filters,
                output,
                formulas: Vec::new(),
                rollup: None,
                stripe: None,
            },
        )
    };
    let of_device = |device: usize, time, output| {
        scan(fleet.devices[device].table, time, scans::tag_is(DEVICE, &fleet.devices[device].name), output)
    };
    let latest = |device: usize| {
        let lines = || (0..).map(|sample| fleet.line(device, sample));
        let column = |field| {
            let value = lines().find_map(|line| line.value(field)).expect("a field is sent in the end");
            Column { kind: written(value).kind(), ..float(field) }
        };
        let fields = fleet.tables[fleet.devices[device].table].fields.len();
        of_device(device, TimeRange::ALL, scans::latest((0..fields).map(column).collect()))
    };
    let of_site = |device: usize| {
        let site = scans::tag_is(SITE, &fleet.senders[fleet.devices[device].sender].site);
        scan(fleet.devices[device].table, last(60), site, scans::averages_per_minute(1))
    };
    let counts =
        || Output::Aggregate { group_by: vec![DEVICE], bucket: None, aggregates: vec![Aggregate::CountRows] };

    // Walks start evenly spread up to 100,000 in their last digit, so about a tenth of them pass.
    let threshold = (0..fleet.tables[0].devices.len())
        .filter_map(|index| fleet.line(fleet.tables[0].devices[index], 0).value(0)?.number())
        .fold(0.0, f64::max)
        * 0.9;

    let mut seconds = 0.5 * measure::scans("latest reading", || latest(any())).await;
    seconds += 0.3
        * measure::scans("a device, 2 fields, 6 hours", || {
            of_device(any(), last(360), scans::averages_per_minute(2))
        })
        .await;
    seconds += 0.15 * measure::scans("a site, an hour", || of_site(any())).await;
    seconds += 0.025
        * measure::scans("largest table: top, an hour", || {
            scan(0, last(60), Vec::new(), scans::by_device(Function::Max))
        })
        .await;
    seconds += 0.025
        * measure::scans("the same: threshold", || scan(0, last(60), scans::above(threshold), counts()))
            .await;
    println!("  {QUERIES_PER_SECOND} of these a second take {:.3} cores", seconds * QUERIES_PER_SECOND);
}
