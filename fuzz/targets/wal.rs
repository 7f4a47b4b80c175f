//! WAL objects, replayed into a memtable that is then read.
#![no_main]

#[path = "../../crates/files/src/wal/format.rs"]
mod format;
#[path = "../../crates/files/src/layout.rs"]
mod layout;

use anyhow::Error;
use windlass_base::{Epoch, Incarnation, Sequence, ShardId};
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard};
use windlass_fuzz::{block_on, scan_all, seed, small_batch};

const ID: format::Identity =
    format::Identity { cluster: CLUSTER, incarnation: Incarnation(3), slot: windlass_manifest::Slot(300) };

fn object(seed: u64) -> bytes::Bytes {
    let mut generator = Generator::new(seed);
    let batches = [1, 2].map(|shard| {
        let (shard, epoch, stamp, rows) =
            (ShardId(shard), Epoch(70), Sequence(200), small_batch(&mut generator));
        format::Logged { shard, epoch, stamp, rows }
    });
    format::encode(ID, &batches)
}

libfuzzer_sys::fuzz_target!(init: seed((0..20).map(object)), |input: &[u8]| {
    let Ok(entries) = format::decode_index(ID, input) else { return };
    let object = bytes::Bytes::copy_from_slice(input);
    block_on(async {
        let mut shard = Shard::new(0);
        entries.iter().filter_map(|entry| entry.rows(&object).ok()).for_each(|rows| shard.write(rows));
        scan_all(&shard).await;
    });
});
