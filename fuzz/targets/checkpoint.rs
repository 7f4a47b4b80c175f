//! A checkpoint's root, its blocks as stored, and the records inside a block.
#![no_main]

use windlass_base::{Sequence, TableId};
use windlass_catalog::checkpoint::{Block, BlockRef, Root};
use windlass_catalog::wire::{Reader, Wire};
use windlass_catalog::{Part, PartState, SUPPORTED_LEVEL};
use windlass_fuzz::history::histories;
use windlass_fuzz::model::CLUSTER;
use windlass_fuzz::pinned::checkpoint;

fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (root, pack) in histories().iter().map(|history| checkpoint(&history.model)) {
        let place = Root::decode(&root, SUPPORTED_LEVEL).unwrap().runs[0].blocks[0];
        let block = Block::decode(CLUSTER, &place, &pack).unwrap();
        seeds.extend(block.iter().map(|(part, records)| [&part.encode(), records].concat()));
        seeds.extend([root, [place.encode(), pack].concat()]);
    }
    seeds
}

fn root(input: &[u8]) -> Option<()> {
    let root = Root::decode(input, SUPPORTED_LEVEL).ok()?;
    for database in root.catalog.databases() {
        for (table, hash) in [(0, 0), (1, 1 << 63), (u32::MAX, u64::MAX)] {
            let at = database.order().at(TableId(table), hash);
            assert!(database.shard_at(at).range.holds(at));
        }
    }
    let again = Root::decode(&root.encode(), SUPPORTED_LEVEL).unwrap();
    assert_eq!(again.catalog.digest(), root.catalog.digest());
    Some(())
}

fn block(mut input: Reader) -> Option<()> {
    let place = BlockRef::take(&mut input).ok()?;
    Block::decode(CLUSTER, &place, input.rest())
        .ok()?
        .iter()
        .try_for_each(|(part, records)| apply(part, records))
}

fn apply(part: Part, records: &[u8]) -> Option<()> {
    PartState::empty(part).apply([records], Sequence(1)).ok()
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    root(input);
    block(Reader::new(input));
    let mut reader = Reader::new(input);
    Part::take(&mut reader).ok().and_then(|part| apply(part, reader.rest()));
});
