//! Scan requests, as an owner runs them over segments and a memtable.
#![no_main]

use std::sync::LazyLock;

use windlass_base::Reader;
use windlass_fuzz::generate::{Generator, pushed};
use windlass_fuzz::shard::Shard;
use windlass_fuzz::{block_on, encoded, round_trip, seed, small_batch};
use windlass_scan::Scan;

static SHARD: LazyLock<Shard> = LazyLock::new(|| {
    block_on(async {
        let (mut generator, mut shard) = (Generator::new(1), Shard::new(1));
        for _ in 0..3 {
            shard.flush().await;
            (0..2).for_each(|_| shard.write(small_batch(&mut generator)));
        }
        shard
    })
});

fn scans() -> impl Iterator<Item = Scan> {
    let plain = (0..100).map(|seed| Generator::new(seed).scan());
    plain.clone().chain(plain.filter_map(|scan| pushed(&scan)))
}

libfuzzer_sys::fuzz_target!(
    init: seed(scans().map(|scan| encoded(&scan, Scan::encode))),
    |input: &[u8]| {
        let decode = |bytes: &[u8]| Scan::decode(&mut Reader::new(bytes));
        if let Some(scan) = round_trip(input, decode, |scan| encoded(scan, Scan::encode)) {
            let shard = &*SHARD;
            _ = block_on(shard.scan(&scan));
        }
    }
);
