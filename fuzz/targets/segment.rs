//! A segment behind its summary. The first byte decides whether it is read whole, queried beside a memtable, or
//! merged with a sound one.
#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use windlass_base::Reader;
use windlass_batch::Rows;
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard};
use windlass_fuzz::{block_on, encoded, scan_all, seed, small_batch};
use windlass_segment::{Plan, Segment, SegmentFormat, Sizes, Summary, inspect};

static SOUND: LazyLock<Rows> = LazyLock::new(|| small_batch(&mut Generator::new(1)));

fn format(choice: u8) -> SegmentFormat {
    if choice & 4 == 0 { SegmentFormat::FIRST } else { SegmentFormat::SECOND }
}

async fn stored(seed: u64) -> Vec<u8> {
    let (mut generator, mut shard) = (Generator::new(seed), Shard::new(seed));
    if format(seed as u8) == SegmentFormat::SECOND {
        let sizes = Sizes { segment_bytes: 256 << (seed % 3), piece_bytes: 16, ..Sizes::default() };
        shard.engine = shard.engine.with_sizes(sizes).writing(SegmentFormat::SECOND);
    }
    (0..=seed % 3).for_each(|_| shard.write(small_batch(&mut generator)));
    shard.flush().await;
    let Some(Segment { summary, reader, .. }) = shard.segments.pop() else { return Vec::new() };
    let bytes = reader.read(std::slice::from_ref(&(0..summary.bytes))).await.unwrap();
    [&[seed as u8], &encoded(&summary, Summary::encode)[..], &bytes[0]].concat()
}

async fn check(input: &[u8]) -> Option<()> {
    let mut input = Reader::new(input);
    let choice = input.u8().ok()?;
    let mut generator = Generator::new(choice.into());
    let summary = Summary { format: format(choice), ..Summary::decode(&mut input).ok()? };
    _ = inspect(input.rest(), CLUSTER, summary.id);
    let mut shard = Shard::new(u64::MAX);
    shard.segments.push(Segment {
        rolled: None,
        summary,
        reader: Arc::new(Bytes::copy_from_slice(input.rest())),
        visible: None,
    });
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
