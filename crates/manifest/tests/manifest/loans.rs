//! Parts that are lent to a copy, and on to a copy of that.

use windlass_base::{ClusterId, DatabaseId, Epoch, Reader, ShardId, TableId};
use windlass_catalog::records::CUTS;
use windlass_catalog::{Position, Region, ShardRange};
use windlass_manifest::{Manifest, Part, Rank, Volume};
use windlass_segment::{Renumbering, SegmentFormat, Summary};

const CLUSTER: ClusterId = ClusterId(7);
const SHARD: ShardId = ShardId(5);

/// Of tables 1 to 9, of which those from 4 on count.
fn own() -> Part {
    let blank = Summary::decode(&mut Reader::new(&[0; 64])).unwrap();
    let summary = Summary { tables: TableId(1)..=TableId(9), hashes: 0..=u64::MAX, ..blank };
    let visible = Region::from(ShardRange { start: Position::new(TableId(4), 0), end: None });
    Part { visible, ..Part::new(ShardId(2), Epoch(3), Rank(1), summary) }
}

fn lend(part: Part, lender: u32, first: u32, tables: &[u32]) -> Option<Part> {
    let tables = Vec::from_iter(tables.iter().copied().map(TableId));
    part.lent(DatabaseId(lender), &Renumbering::new(TableId(first), &tables).unwrap())
}

#[test]
fn a_part_keeps_its_key_and_its_bounds_through_two_loans_and_its_bytes_are_pinned() {
    assert_eq!(lend(own(), 1, 20, &[10]), None);
    let part = lend(lend(own(), 1, 20, &[2, 4, 7, 12]).unwrap(), 6, 30, &[20, 22, 23]).unwrap();
    assert_eq!(part.file().key(DatabaseId(8)), own().file().key(DatabaseId(1)));
    assert_eq!(part.summary.tables, TableId(30)..=TableId(31));
    assert_eq!([29, 30, 31].map(|table| part.places(TableId(table)).is_some()), [false, false, true]);
    let manifest =
        Manifest { range: Some(ShardRange::ALL), parts: vec![part, own()], ..Manifest::empty(SHARD) };
    assert_eq!(manifest.level(), CUTS.level());
    let pinned = "574c4d415a0007000000000000000000000000000000eed3081d00021404020203051e031402010500000002020300000000\
        000000000000001e1f0000000000000000ffffffffffffffff00000000000000000000000000000000000000000000000000\
        000000000000000000000100010001050a02011401040000061e000203000000000000000000000001090000000000000000\
        ffffffffffffffff000000000000000000000000000000000000000000000000000000000000000000000001010400000100\
        000000000000000000";
    assert_eq!(hex::encode(manifest.encode(CLUSTER)), pinned);
    assert_eq!(Manifest::decode(CLUSTER, SHARD, &manifest.encode(CLUSTER)), Ok(manifest));
}

#[test]
fn a_list_with_loans_is_not_taken_for_one_that_names_no_order_itself() {
    let mut keyed =
        Part { volume: Some(Volume { is_keyed: true, ..Volume::of([&own()].into_iter()) }.into()), ..own() };
    keyed.summary.format = SegmentFormat::VOLUME;
    for parts in [vec![keyed], vec![lend(own(), 1, 20, &[4]).unwrap()]] {
        assert_eq!(Part::decode_all(&Part::encode_all(parts.iter())), Ok(parts));
    }
}
