//! A segment behind its summary. The first byte decides whether it is read whole, queried beside a memtable, or
//! merged with a sound one, and whether it is a rollup's.
#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use windlass_base::{ColumnId, Reader, RollupId, Sequence, TableId};
use windlass_batch::{Rows, RowsBuilder, SeriesKey, Value};
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard, open_rollup};
use windlass_fuzz::{block_on, encoded, scan_all, seed, small_batch};
use windlass_scan::{Scan, TimeRange};
use windlass_segment::{Erasures, Plan, RollupRules, Segment, SegmentFormat, Sizes, Summary, inspect};

static SOUND: LazyLock<Rows> = LazyLock::new(|| small_batch(&mut Generator::new(1)));

fn format(choice: u8) -> SegmentFormat {
    match (choice & 4, choice & 64) {
        (0, 0) => SegmentFormat::FIRST,
        (_, 0) => SegmentFormat::SECOND,
        _ => SegmentFormat::THIRD,
    }
}

fn rules(choice: u8) -> Option<RollupRules> {
    (choice & 12 == 12).then(|| open_rollup(RollupId(1), 50_000))
}

/// Rows that make rosters and folded pages, and for some seeds a tip.
fn alike_series(seed: u64) -> Rows {
    let mut rows = RowsBuilder::default();
    for series in 0..24 {
        let key = SeriesKey::encode([(ColumnId(0), &*format!("d{series:03}")), (ColumnId(2), "idle")]);
        for time in 0..if series == 0 && seed.is_multiple_of(5) { 512 } else { 1 + seed as i64 % 3 } {
            let values = [4, 11, 16, 23].map(|id| (ColumnId(id), Value::Integer(series * time)));
            rows.push(TableId(1), &key, time * 1000, values);
        }
    }
    rows.finish()
}

async fn stored(seed: u64) -> Vec<u8> {
    let (mut generator, mut shard) = (Generator::new(seed), Shard::new(seed));
    if format(seed as u8) == SegmentFormat::SECOND {
        let sizes = Sizes { segment_bytes: 256 << (seed % 3), piece_bytes: 16, ..Sizes::default() };
        shard.engine = shard.engine.with_sizes(sizes).writing(SegmentFormat::SECOND);
    }
    if format(seed as u8) == SegmentFormat::THIRD {
        let sizes = Sizes { piece_bytes: 128 << (seed % 3), ..Sizes::default() };
        shard.engine = shard.engine.with_sizes(sizes).writing(SegmentFormat::THIRD);
        shard.write(alike_series(seed));
    }
    (0..=seed % 3).for_each(|_| shard.write(small_batch(&mut generator)));
    shard.flush().await;
    if let Some(rules) = rules(seed as u8) {
        shard.erase_in_every_table(Erasures { rollups: vec![rules.clone()], ..Erasures::default() });
        let (raw, keep) = (shard.segments.clone(), shard.keep.clone());
        let built = shard.engine.roll_up(rules.id, raw, keep, i64::MAX, Sequence(0)).next().await.unwrap();
        shard.segments.extend(built.map(Segment::from));
    }
    let Some(Segment { summary, reader, .. }) = shard.segments.pop() else { return Vec::new() };
    let bytes = reader.read(std::slice::from_ref(&(0..summary.bytes))).await.unwrap();
    [&[seed as u8], &encoded(&summary, Summary::encode)[..], &bytes[0]].concat()
}

async fn check(input: &[u8]) -> Option<()> {
    let mut input = Reader::new(input);
    let choice = input.u8().ok()?;
    let mut generator = Generator::new(choice.into());
    let rollup = rules(choice).map(|rules| rules.id);
    let summary = Summary { format: format(choice), rollup, ..Summary::decode(&mut input).ok()? };
    _ = inspect(input.rest(), CLUSTER, summary.id);
    let mut shard = Shard::new(u64::MAX);
    shard.segments.push(Segment {
        rolled: None,
        summary,
        reader: Arc::new(Bytes::copy_from_slice(input.rest())),
        visible: None,
    });
    if let Some(rules) = rules(choice) {
        let dropped_columns = vec![(ColumnId(u32::from(choice >> 4)), Sequence(1))];
        shard.erase_in_every_table(Erasures {
            dropped_columns,
            rollups: vec![rules.clone()],
            ..Erasures::default()
        });
        let scan = || Scan { rollup, time: TimeRange::ALL, ..generator.scan() };
        let scan = std::iter::repeat_with(scan).find(|scan| scan.fits_buckets_of(rules.width).is_ok())?;
        return shard.scan(&scan).await.ok().map(drop);
    }
    if choice % 4 == 0 {
        scan_all(&shard).await;
        return Some(());
    }
    shard.write(SOUND.clone());
    if choice % 4 < 3 {
        return shard.scan(&generator.scan()).await.ok().map(drop);
    }
    shard.flush().await;
    shard.merge(&Plan { inputs: (0..shard.segments.len()).collect(), anchor: 0 }).await.ok()
}

libfuzzer_sys::fuzz_target!(init: seed((0..128).map(|seed| block_on(stored(seed)))), |input: &[u8]| {
    block_on(check(input));
});
