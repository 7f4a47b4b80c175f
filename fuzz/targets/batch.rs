//! Write requests and replies. Rows that are accepted must read the same before and after a flush.
#![no_main]

use bytes::Bytes;
use windlass_base::TableId;
use windlass_batch::{Rows, WriteReply, WriteRequest};
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::Shard;
use windlass_fuzz::{block_on, round_trip, scan_all, seed, small_batch};
use windlass_scan::{Aggregate, Output, Scan};

async fn count(shard: &Shard, table: TableId) -> String {
    let output =
        Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates: vec![Aggregate::CountRows] };
    format!("{:?}", shard.scan(&Scan { output, ..Scan::rows(table, Vec::new()) }).await.unwrap())
}

async fn store(rows: Rows) -> Option<()> {
    let (table, mut shard) = (rows.iter().next()?.table(), Shard::new(0));
    shard.write(rows);
    let before = count(&shard, table).await;
    shard.flush().await;
    assert_eq!(count(&shard, table).await, before);
    scan_all(&shard).await;
    Some(())
}

libfuzzer_sys::fuzz_target!(
    init: seed((0..30).map(|seed| small_batch(&mut Generator::new(seed)).as_bytes().clone())),
    |input: &[u8]| {
        round_trip(input, |bytes| WriteRequest::decode(&Bytes::copy_from_slice(bytes)), WriteRequest::encode);
        round_trip(input, WriteReply::decode, WriteReply::encode);
        Rows::decode(Bytes::copy_from_slice(input)).ok().and_then(|rows| block_on(store(rows)));
    }
);
