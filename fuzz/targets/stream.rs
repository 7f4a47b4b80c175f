//! The messages of the write streams, and their slots, whose rows go into a memtable that is then read.
#![no_main]

use bytes::Bytes;
use windlass_base::{DatabaseId, Epoch, Incarnation, Sequence, StreamId};
use windlass_batch::Packed;
use windlass_catalog::ShardRange;
use windlass_catalog::wire::Wire;
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::{CLUSTER, Shard};
use windlass_fuzz::{block_on, scan_all, seed, small_batch};
use windlass_segment::WriteOrder;
use windlass_stream::Push;
use windlass_stream::message::{Reply, Request};
use windlass_stream::slot::{Head, Part, SlotId, SlotIndex};

const ID: SlotId = SlotId { stream: StreamId(2), generation: 3, slot: 300 };

fn slot(seed: u64) -> Bytes {
    let mut generator = Generator::new(seed);
    let rows = [small_batch(&mut generator), small_batch(&mut generator)];
    let rows = [rows[0].as_bytes().clone(), Packed::new(&rows[1]).as_bytes().clone()];
    let part = |rows: &Bytes| Part {
        database: DatabaseId(1),
        range: ShardRange::ALL,
        length: rows.len() as u32,
        checksum: crc32fast::hash(rows),
    };
    let (batches, parts) = (vec![(Incarnation(4), 5)], rows.iter().map(part).collect());
    let own = SlotIndex { slot: ID.slot, stamp: Sequence(200), settled: 299, rows_at: 0, batches, parts };
    let earlier = vec![SlotIndex { slot: ID.slot - 1, ..own.clone() }];
    let trail =
        Some(windlass_stream::slot::Trail { since: 1, ranges: vec![((DatabaseId(1), ShardRange::ALL), 2)] });
    let mut head =
        Head { stream: ID.stream, generation: ID.generation, salvaged: false, earlier, own, trail };
    Head::encode(&mut head, CLUSTER, rows.iter().map(|rows| &rows[..]))
}

libfuzzer_sys::fuzz_target!(init: seed((0..20).map(slot)), |input: &[u8]| {
    if let Ok(request) = Request::decode(input) {
        assert_eq!(Request::decode(&request.encode()), Ok(request));
    }
    if let Ok(reply) = Reply::decode(input) {
        assert_eq!(Reply::decode(&reply.encode()), Ok(reply));
    }
    if let Some(push) = Push::read(&Bytes::copy_from_slice(input)) {
        assert_eq!(Push::read(&push.to_bytes()), Some(push));
    }
    _ = str::from_utf8(input).map(SlotId::parse);
    let Ok(head) = Head::decode(CLUSTER, ID, input) else { return };
    let object = Bytes::copy_from_slice(input);
    block_on(async {
        let shard = Shard::new(0);
        let places = head.earlier.iter().chain([&head.own]).flat_map(SlotIndex::places);
        let parts = places.filter_map(|(part, place)| part.rows_in(&object, place).ok());
        // An owner trusts a frame by its checksum, which this package does not test.
        for (slot, rows) in (1..).zip(parts.filter_map(|rows| Packed::decode(rows.as_bytes().clone()).ok())) {
            let order = WriteOrder { epoch: Epoch(0), slot, position: 0 };
            shard.memtables[0].append_packed(order, Sequence(slot), &rows, |_| {});
        }
        scan_all(&shard).await;
    });
});
