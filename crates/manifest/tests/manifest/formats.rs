//! The bytes of the second and third forms. Those of the first are pinned beside the WAL's, in `windlass-shard`.

use windlass_base::{
    ClusterId, ColumnId, Epoch, Incarnation, Level, RollupId, SEAL_HEADER_BYTES, Seal, SealError, Sequence,
    ShardId, StreamId, StreamPosition, TableId,
};
use windlass_catalog::records::{KEYED_MANIFEST, KEYED_SEGMENT, MANIFEST_V1, MANIFEST_V2, VOLUMES};
use windlass_catalog::{Group, LOWEST_LEVEL, Order, OrderId, Position, Region, ShardRange};
use windlass_manifest::{Manifest, Part, Rank, Slot, Tier, Unflushed, Volume};
use windlass_scan::TimeRange;
use windlass_segment::{Rolled, SegmentFormat, SegmentId, Summary};

const CLUSTER: ClusterId = ClusterId(0x0102);
const BODY: &str = "\
    050c0001043c031e011f0107080001043ccdab00000000000001a01f64010905000000000000000600000000000000010000\
    0000000000010000000000000001000000000000000100000000000000038407413d01070800020100000107080146020100\
    00010708090a";
const THIRD_BODY: &str = "\
    050c0001043c031e011f01070800020546cdab00000000000001a01f6401090500000000000000060000000000000001\
    00000000000000010000000000000001000000000000000100000000000000008407413d00800001010a01c03e064101\
    02020104043ccdab00000000000001a01f64010905000000000000000600000000000000010000000000000001000000\
    0000000001000000000000000100000000000000038407413d010708000201000000010708014602010000010708090a\
    00";
const ROLLUP_BODY: &str = "\
    050c0001043c031e011f0107080003043ccdab00000000000001a01f6401090500000000000000060000000000000001\
    00000000000000010000000000000001000000000000000100000000000000038407413d0107080002010102010b043c\
    cdab00000000000001a01f64010905000000000000000600000000000000010000000000000001000000000000000100\
    0000000000000100000000000000038407413d0107080002010103024200043ccdab00000000000001a01f6401090500\
    000000000000060000000000000001000000000000000100000000000000010000000000000001000000000000000384\
    07413d010708000201010304420101020000010708014602010000010708090a00";

fn seal(level: Level) -> Seal {
    Seal { magic: *b"WLMA", level, cluster: CLUSTER }
}

fn manifest() -> Manifest {
    let summary = Summary {
        renumbered: Default::default(),
        rollup: None,
        format: SegmentFormat::SECOND,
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
        logs: vec![Unflushed {
            shard,
            epoch,
            incarnation,
            from: Slot(30),
            until: Some(Slot(31)),
            visible: visible.into(),
        }],
        streamed: vec![(range, StreamPosition { stream: StreamId(9), slot: 10 })],
        order: Default::default(),
        ahead: Vec::new(),
        parts: vec![Part { visible: visible.into(), tier: Tier(1), ..part }],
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

fn with_a_volume() -> Manifest {
    let mut manifest = manifest();
    let listed = manifest.parts[0].clone();
    let summary = Summary { format: SegmentFormat::VOLUME, series: 0, ..listed.summary.clone() };
    let volume = Some(Volume::of([&listed, &listed].into_iter()).into());
    manifest.parts.insert(0, Part { volume, ..Part::new(ShardId(5), Epoch(70), Rank(61), summary) });
    manifest
}

#[test]
fn the_third_form_is_pinned_and_closed_to_older_releases() {
    let object = with_a_volume().encode(CLUSTER);
    assert_eq!(hex::encode(&object[SEAL_HEADER_BYTES..]), THIRD_BODY);
    assert_eq!(Manifest::decode(CLUSTER, ShardId(5), &object), Ok(with_a_volume()));
    let (needed, supported) = (VOLUMES.level(), MANIFEST_V2.level());
    assert_eq!(seal(supported).open(&object), Err(SealError::TooNew { needed, supported }));
}

#[test]
fn a_manifest_needs_the_level_of_all_that_its_volumes_list() {
    let group = Group { tag: "s".into(), tables: vec![(TableId(3), ColumnId(4))] };
    let order = Order::new(OrderId(2), vec![group]).unwrap();
    let (half, _) = ShardRange::whole(order.id()).split(order.at(TableId(3), 1 << 63)).unwrap();
    let old = manifest().parts.remove(0);
    let placed =
        Part { summary: Summary { format: SegmentFormat::THIRD, ..old.summary.clone() }, ..old.clone() };
    let keyed = Part { visible: Region::new(&order, half), ..old.clone() };
    let levels = [LOWEST_LEVEL, KEYED_SEGMENT.level(), KEYED_MANIFEST.level()];
    for (mut listed, level) in [old, placed, keyed].into_iter().zip(levels) {
        for _depth in 1..=2 {
            let mut manifest = with_a_volume();
            manifest.parts[0].volume = Some(Volume::of([&listed].into_iter()).into());
            let mut read = Manifest::decode(CLUSTER, ShardId(5), &manifest.encode(CLUSTER)).unwrap();
            assert_eq!((&read, read.level(), read.spent().is_keyed()), (&manifest, level, false));
            listed = read.parts.remove(0);
        }
    }
}

/// A rollup's segment, a raw one that it has all of, and one with rows that it lacks.
fn with_a_rollup() -> Manifest {
    let mut manifest = manifest();
    let part = manifest.parts[0].clone();
    let marked = |pending| Part { rolled: Some(Rolled { sequence: Sequence(66), pending }), ..part.clone() };
    manifest.parts = vec![part.clone(), marked(TimeRange::default()), marked(TimeRange { min: -1, max: 1 })];
    manifest.parts[0].summary.rollup = Some(RollupId(11));
    manifest
}

#[test]
fn a_rollup_and_its_marks_are_pinned() {
    let object = with_a_rollup().encode(CLUSTER);
    assert_eq!(hex::encode(&object[SEAL_HEADER_BYTES..]), ROLLUP_BODY);
    assert_eq!(Manifest::decode(CLUSTER, ShardId(5), &object), Ok(with_a_rollup()));
    change_each_byte(&object[SEAL_HEADER_BYTES..], VOLUMES.level());
}

#[test]
fn a_list_of_parts_keeps_what_the_first_form_lacks() {
    for parts in [vec![], manifest().parts, with_a_volume().parts, with_a_rollup().parts] {
        assert_eq!(Part::decode_all(&Part::encode_all(parts.iter())), Ok(parts));
    }
}

#[test]
fn any_changed_byte_gives_an_error_or_a_manifest_that_can_be_stored_again() {
    change_each_byte(&hex::decode(BODY).unwrap(), MANIFEST_V2.level());
    change_each_byte(&hex::decode(THIRD_BODY).unwrap(), VOLUMES.level());
}

fn change_each_byte(body: &[u8], level: Level) {
    for (at, byte) in (0..body.len()).flat_map(|at| [0, 1, 2, 0x7f, 0x80, 0xff].map(|byte| (at, byte))) {
        let object = seal(level).wrap(|out| {
            out.extend_from_slice(body);
            out[SEAL_HEADER_BYTES + at] = byte;
        });
        if let Ok(manifest) = Manifest::decode(CLUSTER, ShardId(5), &object) {
            assert_eq!(Manifest::decode(CLUSTER, ShardId(5), &manifest.encode(CLUSTER)), Ok(manifest));
        }
    }
}

#[test]
fn a_rebuilt_manifest_of_the_first_form_is_no_old_copy_unless_a_later_tenure_is_noted() {
    let shard = ShardId(5);
    let replaying = |epoch, from| {
        let (epoch, incarnation, visible) = (Epoch(epoch), Incarnation(3), ShardRange::ALL.into());
        let log = Unflushed { shard, epoch, incarnation, from: Slot(from), until: None, visible };
        Manifest { claimed: Some(epoch), logs: vec![log], ..Manifest::empty(shard) }
    };
    let note = |epoch| Manifest { parts: manifest().parts, ..replaying(epoch, 9) }.progress().unwrap();
    for epoch in [60, 70] {
        let mut rebuilt = replaying(epoch, 2);
        assert!(rebuilt.progress().unwrap().is_behind(&note(70)));
        rebuilt.mark_as_rebuilt(Epoch(70));
        let stored = Manifest::decode(CLUSTER, shard, &rebuilt.encode(CLUSTER)).unwrap();
        assert_eq!(stored.logs[0], replaying(epoch, 2).logs[0]);
        assert!(!stored.progress().unwrap().is_behind(&note(70)));
        assert!(stored.progress().unwrap().is_behind(&note(80)));
    }
}
