//! The messages of a running scan, pages as the asking node merges them, and the envelope of a request for help.
#![no_main]

use windlass_base::Reader;
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::Shard;
use windlass_fuzz::{block_on, encoded, round_trip, seed, small_batch};
use windlass_gather::Errands;
use windlass_gather::message::{Reply, Request};
use windlass_scan::{Frame, Merger, Scan};

async fn scan_and_page(seed: u64) -> Vec<u8> {
    let (mut generator, mut shard) = (Generator::new(seed), Shard::new(seed));
    shard.write(small_batch(&mut generator));
    let scan = generator.scan();
    [encoded(&scan, Scan::encode), encoded(&shard.scan(&scan).await.unwrap(), Frame::encode)].concat()
}

fn merge(mut input: Reader) -> Option<Frame> {
    let mut merger = Merger::new(&Scan::decode(&mut input).ok()?.output);
    while let Ok(frame) = Frame::decode(&mut input) {
        (0..2).try_for_each(|_| merger.push(&frame)).ok()?;
    }
    Some(merger.finish())
}

libfuzzer_sys::fuzz_target!(init: seed((0..100).map(|seed| block_on(scan_and_page(seed)))), |input: &[u8]| {
    round_trip(input, Request::decode, Request::encode);
    round_trip(input, Reply::decode, Reply::encode);
    merge(Reader::new(input));
    block_on(Errands::default().answer(None, input.to_vec().into(), async |_, _| Ok(Vec::new())));
});
