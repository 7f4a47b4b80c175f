//! Manifests of all forms, and the compactions that are planned from what they list.
#![no_main]

use windlass_base::{ColumnId, Epoch, ShardId, StreamId, StreamPosition, TableId};
use windlass_catalog::{Group, Order, OrderId, Region, ShardRange};
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard};
use windlass_fuzz::{block_on, round_trip, seed};
use windlass_manifest::{FileId, Manifest, Part, Rank, Volume};
use windlass_segment::{Effort, Segment, SegmentFormat, plan_compaction};

const SHARD: ShardId = ShardId(5);

async fn object(flushes: u64) -> Vec<u8> {
    let (mut generator, mut shard) = (Generator::new(flushes), Shard::new(0));
    for _ in 0..flushes {
        shard.write(generator.batch());
        shard.flush().await;
    }
    let list = |segment: Segment| Part::new(SHARD, Epoch(1), Rank::NONE, segment.summary);
    let mut manifest =
        Manifest { parts: shard.segments.into_iter().map(list).collect(), ..Manifest::empty(SHARD) };
    if flushes.is_multiple_of(2) {
        manifest.range = Some(ShardRange::ALL);
        manifest.streamed = vec![(ShardRange::ALL, StreamPosition { stream: StreamId(1), slot: flushes })];
    }
    if flushes % 4 == 2 {
        let volume = Volume::of(manifest.parts.iter());
        (manifest.parts[0].volume, manifest.parts[0].summary.format) =
            (Some(volume.into()), SegmentFormat::VOLUME);
    }
    if flushes == 8 {
        let group = Group { tag: "site".into(), tables: vec![(TableId(1), ColumnId(0))] };
        let order = Order::new(OrderId(3), vec![group]).unwrap();
        let range = ShardRange { start: order.at(TableId(1), 1 << 63), end: None };
        manifest.parts[0].visible = Region::new(&order, range);
        manifest.ahead = vec![(Region::new(&order, range), manifest.streamed[0].1)];
    }
    manifest.encode(CLUSTER)
}

libfuzzer_sys::fuzz_target!(init: seed((0..12).map(|flushes| block_on(object(flushes)))), |input: &[u8]| {
    round_trip(input, Part::decode_all, |parts| Part::encode_all(parts.iter()));
    _ = str::from_utf8(input).map(FileId::parse);
    let decode = |bytes: &[u8]| Manifest::decode(CLUSTER, SHARD, bytes);
    if let Some(manifest) = round_trip(input, decode, |manifest| manifest.encode(CLUSTER)) {
        let region = &Region::new(&manifest.order, manifest.range.unwrap_or(ShardRange::ALL));
        manifest.parts.iter().for_each(|part| _ = (part.may_reach(region), part.bytes_in(region)));
        let summaries: Vec<_> = manifest.parts.iter().map(|part| &part.summary).collect();
        plan_compaction(&summaries, Effort::Full);
    }
});
