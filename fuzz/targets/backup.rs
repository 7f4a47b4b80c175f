//! A backup's index, in today's form and in that of release 0.3.0, and the objects that pair a cluster with its segment
//! store.
#![no_main]

#[path = "../../crates/backup/src/index.rs"]
mod index;

use index::{Entry, Index};

fn seeds() -> Vec<bytes::Bytes> {
    let entry = Some(Entry { sum: 1, size: 2, stamp: 3, is_damaged: false });
    let whole = Index([("catalog/log/1".into(), entry)].into());
    let lacking = Index([("shard/1/1/manifest".into(), entry), ("wal/s1/1".into(), None)].into());
    vec![whole.encode(), lacking.encode(), format!("{:032x} catalog/log/1\n", 1).into()]
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    windlass_fuzz::round_trip(input, Index::decode, Index::encode);
    Index::decode_old(input);
    _ = windlass_blob::pairing::Pairing::decode(input);
    _ = windlass_blob::pairing::Mark::decode(input);
});
