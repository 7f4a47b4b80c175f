//! Rows, plain and packed. Those that are accepted must read the same before and after a flush.
#![no_main]

use bytes::Bytes;
use windlass_base::TableId;
use windlass_batch::{Form, Packed, Rows, RowsBuilder};
use windlass_fuzz::generate::Generator;
use windlass_fuzz::shard::Shard;
use windlass_fuzz::{block_on, scan_all, seed, small_batch};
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

/// What a stream's writer accepts must be well formed in plain form too.
fn unpack(packed: &Packed) -> Rows {
    let (mut cursor, mut rows) = (packed.cursor(), RowsBuilder::default());
    while let Some((row, _)) = cursor.next_row() {
        rows.push_row(row);
    }
    assert_eq!(rows.byte_len(), packed.plain_bytes());
    Rows::decode(rows.finish().as_bytes().clone()).unwrap()
}

fn sample(seed: u64) -> Bytes {
    let rows = small_batch(&mut Generator::new(seed));
    let form = [Form::Sorted, Form::Numbered, Form::Dense].get(seed as usize % 4);
    form.map_or_else(|| Packed::from(&rows), |&form| Packed::in_form(form, &rows)).as_bytes().clone()
}

libfuzzer_sys::fuzz_target!(
    init: seed((0..60).map(sample)),
    |input: &[u8]| {
        Packed::decode(Bytes::copy_from_slice(input)).ok().and_then(|rows| block_on(store(unpack(&rows))));
    }
);
