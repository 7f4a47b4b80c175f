//! A segment behind its summary. The first byte decides whether it is read whole, queried beside a memtable, or
//! merged with a sound one, and whether it is a rollup's.
#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use windlass_base::{ColumnId, Reader, RollupId, Sequence};
use windlass_batch::Rows;
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard, open_rollup};
use windlass_fuzz::{block_on, encoded, scan_all, seed, small_batch};
use windlass_scan::{Scan, TimeRange};
use windlass_segment::{Erasures, Plan, RollupRules, Segment, SegmentFormat, Sizes, Summary, inspect};

static SOUND: LazyLock<Rows> = LazyLock::new(|| small_batch(&mut Generator::new(1)));

fn format(choice: u8) -> SegmentFormat {
    if choice & 4 == 0 { SegmentFormat::FIRST } else { SegmentFormat::SECOND }
}

fn rules(choice: u8) -> Option<RollupRules> {
    (choice & 12 == 12).then(|| open_rollup(RollupId(1), 50_000))
}

async fn stored(seed: u64) -> Vec<u8> {
    let (mut generator, mut shard) = (Generator::new(seed), Shard::new(seed));
    if format(seed as u8) == SegmentFormat::SECOND {
        let sizes = Sizes { segment_bytes: 256 << (seed % 3), piece_bytes: 16, ..Sizes::default() };
        shard.engine = shard.engine.with_sizes(sizes).writing(SegmentFormat::SECOND);
    }
    (0..=seed % 3).for_each(|_| shard.write(small_batch(&mut generator)));
    shard.flush().await;
    if let Some(rules) = rules(seed as u8) {
        shard.erase_in_every_table(Erasures { rollups: vec![rules], ..Erasures::default() });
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
        shard.erase_in_every_table(Erasures { dropped_columns, rollups: vec![rules], ..Erasures::default() });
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

libfuzzer_sys::fuzz_target!(init: seed((0..64).map(|seed| block_on(stored(seed)))), |input: &[u8]| {
    block_on(check(input));
});
