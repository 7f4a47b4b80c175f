//! Manifests, and the compactions that are planned from what they list.
#![no_main]

#[path = "../../crates/shard/src/layout.rs"]
mod layout;
#[path = "../../crates/shard/src/manifest.rs"]
mod manifest;

use anyhow::Error;
use manifest::{Listing, Manifest};
use windlass_base::{Epoch, ShardId};
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard};
use windlass_fuzz::{block_on, round_trip, seed};
use windlass_segment::{Effort, Segment, plan_compaction};

const SHARD: ShardId = ShardId(5);

async fn object(flushes: u64) -> bytes::Bytes {
    let (mut generator, mut shard) = (Generator::new(flushes), Shard::new(0));
    for _ in 0..flushes {
        shard.write(generator.batch());
        shard.flush().await;
    }
    let list = |segment: Segment| Listing { shard: SHARD, epoch: Epoch(1), summary: segment.summary };
    Manifest { segments: shard.segments.into_iter().map(list).collect(), ..Manifest::empty(SHARD) }
        .encode(CLUSTER)
}

libfuzzer_sys::fuzz_target!(init: seed((0..12).map(|flushes| block_on(object(flushes)))), |input: &[u8]| {
    round_trip(input, Listing::decode_all, |listings| Listing::encode_all(listings.iter()));
    let decode = |bytes: &[u8]| Manifest::decode(CLUSTER, SHARD, bytes);
    if let Some(manifest) = round_trip(input, decode, |manifest| manifest.encode(CLUSTER)) {
        let summaries: Vec<_> = manifest.segments.iter().map(|listing| &listing.summary).collect();
        plan_compaction(&summaries, Effort::Full);
    }
});
