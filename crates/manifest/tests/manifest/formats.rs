//! The bytes of the second form. Those of the first are pinned beside the WAL's, in `windlass-shard`.

use windlass_base::{
    ClusterId, Epoch, Incarnation, Level, SEAL_HEADER_BYTES, Seal, SealError, Sequence, ShardId, StreamId,
    StreamPosition, TableId,
};
use windlass_catalog::records::{MANIFEST_V1, MANIFEST_V2};
use windlass_catalog::{Position, ShardRange};
use windlass_manifest::{Manifest, Part, Rank, SegmentFormat, Slot, Tier, Unflushed};
use windlass_scan::TimeRange;
use windlass_segment::{SegmentId, Summary};

const CLUSTER: ClusterId = ClusterId(0x0102);
const BODY: &str = "\
    050c0001043c031e011f0107080001043ccdab00000000000001a01f64010905000000000000000600000000000000010000\
    0000000000010000000000000001000000000000000100000000000000038407413d01070800020100000107080146020100\
    00010708090a";

fn seal(level: Level) -> Seal {
    Seal { magic: *b"WLMA", level, cluster: CLUSTER }
}

fn manifest() -> Manifest {
    let summary = Summary {
        id: SegmentId { set: 0xabcd, part: 1 },
        bytes: 4000,
        root_bytes: 100,
        tables: TableId(1)..=TableId(9),
        hashes: 5..=6,
        time: TimeRange::at(1),
        bulk: TimeRange::at(1),
        series: 3,
        points: 900,
        stamp: Sequence(65),
    };
    let (range, visible) = ShardRange::ALL.split(Position::new(TableId(7), 8)).unwrap();
    let (shard, epoch, incarnation) = (ShardId(4), Epoch(60), Incarnation(3));
    let part = Part::new(shard, epoch, Rank(61), summary);
    Manifest {
        shard: ShardId(5),
        counter: 12,
        sealed: false,
        range: Some(range),
        claimed: Some(Epoch(70)),
        claims_since_flush: 2,
        logs: vec![Unflushed { shard, epoch, incarnation, from: Slot(30), until: Some(Slot(31)), visible }],
        streamed: vec![(range, StreamPosition { stream: StreamId(9), slot: 10 })],
        parts: vec![Part { visible, format: SegmentFormat(2), tier: Tier(1), ..part }],
    }
}

#[test]
fn the_second_form_is_pinned_and_closed_to_older_releases() {
    let object = manifest().encode(CLUSTER);
    assert_eq!(hex::encode(&object[SEAL_HEADER_BYTES..]), BODY);
    assert_eq!(Manifest::decode(CLUSTER, ShardId(5), &object), Ok(manifest()));
    let (needed, supported) = (MANIFEST_V2.level(), MANIFEST_V1.level());
    assert_eq!(seal(supported).open(&object), Err(SealError::TooNew { needed, supported }));
}

#[test]
fn a_list_of_parts_keeps_what_the_first_form_lacks() {
    for parts in [vec![], manifest().parts] {
        assert_eq!(Part::decode_all(&Part::encode_all(parts.iter())), Ok(parts));
    }
}

#[test]
fn any_changed_byte_gives_an_error_or_a_manifest_that_can_be_stored_again() {
    let body = hex::decode(BODY).unwrap();
    for (at, byte) in (0..body.len()).flat_map(|at| [0, 1, 2, 0x7f, 0x80, 0xff].map(|byte| (at, byte))) {
        let object = seal(MANIFEST_V2.level()).wrap(|out| {
            out.extend_from_slice(&body);
            out[SEAL_HEADER_BYTES + at] = byte;
        });
        if let Ok(manifest) = Manifest::decode(CLUSTER, ShardId(5), &object) {
            assert_eq!(Manifest::decode(CLUSTER, ShardId(5), &manifest.encode(CLUSTER)), Ok(manifest));
        }
    }
}
