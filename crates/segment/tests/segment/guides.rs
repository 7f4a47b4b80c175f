//! A lookup by any tag reads a few small pieces, however many series and segments there are.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, Env, TableId};
use windlass_batch::{RowsBuilder, SeriesKey, Value};
use windlass_scan::{Aggregate, Column, Function, Literal, Output, Predicate, Scan, SortKey, Test, Top};
use windlass_segment::{Built, Engine, Plan, RangeReader, SegmentError, SegmentFormat, Sizes, inspect};

use crate::model::Model;
use crate::shard::{CLUSTER, Shard};

const TABLE: TableId = TableId(4);
const SITE: ColumnId = ColumnId(0);
const DEVICE: ColumnId = ColumnId(1);
const READING: Column = Column { id: ColumnId(2), kind: ColumnKind::Integer };

struct Counted(Arc<dyn RangeReader>, Arc<[AtomicU64; 2]>);

#[async_trait]
impl RangeReader for Counted {
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        self.1[0].fetch_add(1, Relaxed);
        self.1[1].fetch_add(ranges.iter().map(|range| range.end - range.start).sum(), Relaxed);
        self.0.read(ranges).await
    }
}

fn engine(sizes: Sizes) -> Engine {
    Engine::new(Env::seeded(1), CLUSTER, 1 << 20).with_sizes(sizes).writing(SegmentFormat::SECOND)
}

/// One flush for each reading. The device is the second tag, so the order of keys does not help to find it.
async fn fleet(devices: i64, readings: i64, sizes: Sizes) -> (Shard, Model) {
    let (mut shard, mut model) = (Shard::on(engine(sizes)), Model::default());
    for time in 0..readings {
        let mut rows = RowsBuilder::default();
        for device in 0..devices {
            let (site, name) = (format!("s{}", device % 50), format!("d{device}"));
            let key = SeriesKey::encode([(SITE, site.as_str()), (DEVICE, name.as_str())]);
            rows.push(TABLE, &key, time, [(READING.id, Value::Integer(device * 7 + time))]);
        }
        let rows = rows.finish();
        model.write(&rows);
        shard.write(rows);
        shard.flush().await;
    }
    (shard, model)
}

fn scan(tags: &[(ColumnId, &[&str])]) -> Scan {
    let filter = |&(tag, values): &(ColumnId, &[&str])| {
        Predicate::Test(
            Column::tag(tag),
            Test::In(values.iter().map(|&it| Literal::Text(it.into())).collect()),
        )
    };
    Scan {
        filters: tags.iter().map(filter).collect(),
        ..Scan::rows(TABLE, vec![Column::tag(DEVICE), READING])
    }
}

/// The rows, the reads and their bytes, with nothing cached.
async fn cost(shard: &Shard, model: &Model, scan: &Scan) -> (usize, u64, u64) {
    let (mut cold, counts) = (Shard::on(engine(Sizes::default())), Arc::<[AtomicU64; 2]>::default());
    cold.segments.clone_from(&shard.segments);
    cold.segments.iter_mut().for_each(|it| it.reader = Arc::new(Counted(it.reader.clone(), counts.clone())));
    let frame = cold.scan(scan).await.unwrap();
    model.check(scan, &frame);
    (frame.len(), counts[0].load(Relaxed), counts[1].load(Relaxed))
}

#[tokio::test]
async fn a_lookup_reads_one_piece_of_one_segment_of_each_set() {
    let sizes = Sizes { segment_bytes: 32 << 10, piece_bytes: 1 << 10, ..Sizes::default() };
    let (mut shard, model) = fleet(20_000, 2, sizes).await;
    assert!(shard.segments.len() >= 16);
    for sets in [2, 1] {
        let (rows, reads, bytes) = cost(&shard, &model, &scan(&[(DEVICE, &["d12345"])])).await;
        assert!(rows == 2 && reads <= 6 * sets && bytes < 8000 * sets, "{reads} reads of {bytes} bytes");
        let (rows, reads, _) = cost(&shard, &model, &scan(&[(DEVICE, &["retired"])])).await;
        assert_eq!((rows, reads), (0, 2 * sets));
        let (rows, _, bytes) = cost(&shard, &model, &scan(&[(SITE, &["s17"])])).await;
        assert!(rows == 800 && bytes < shard.bytes() / 10);
        let both = scan(&[(SITE, &["s1", "s3", "s9"]), (DEVICE, &["d1", "d2", "d19953", "d7"])]);
        assert_eq!(cost(&shard, &model, &both).await.0, 4);
        shard.merge(&Plan { inputs: (0..shard.segments.len()).collect(), anchor: 0 }).await.unwrap();
    }
}

#[tokio::test]
async fn a_set_that_has_lost_segments_to_a_rewrite_is_still_searched_whole() {
    let sizes = Sizes { segment_bytes: 2 << 10, piece_bytes: 1 << 8, ..Sizes::default() };
    let (mut shard, model) = fleet(1000, 1, sizes).await;
    for anchor in [2, shard.segments.len() - 1] {
        shard.merge(&Plan { inputs: vec![anchor], anchor }).await.unwrap();
        for device in (0..1000).step_by(37) {
            assert_eq!(cost(&shard, &model, &scan(&[(DEVICE, &[&format!("d{device}")])])).await.0, 1);
        }
    }
}

#[tokio::test]
async fn a_long_history_is_scanned_a_window_at_a_time() {
    let (shard, model) = fleet(40, 150, Sizes::default()).await;
    let small = Sizes { slice_cost: 64, ..Sizes::default() };
    let (mut cold, counts) = (Shard::on(engine(small)), Arc::<[AtomicU64; 2]>::default());
    cold.segments = shard.segments;
    cold.segments.iter_mut().for_each(|it| it.reader = Arc::new(Counted(it.reader.clone(), counts.clone())));
    let mut execution = cold.engine.scan(scan(&[]), 0..=u64::MAX, cold.segments.clone(), Vec::new());
    execution.next().await.unwrap();
    assert!(counts[0].load(Relaxed) <= 60);

    let by_device = |function| Output::Aggregate {
        group_by: vec![DEVICE],
        bucket: None,
        aggregates: vec![Aggregate::Of(function, READING)],
    };
    let top = |descending| {
        Output::Top(Top { columns: vec![READING], key: SortKey::Time, descending, limit: 2_000_000 })
    };
    let outputs = [Function::First, Function::Last, Function::Sum].map(by_device);
    for output in outputs.into_iter().chain([top(true), top(false), scan(&[]).output]) {
        let scan = Scan { output, ..scan(&[]) };
        model.check(&scan, &cold.scan(&scan).await.unwrap());
    }
}

async fn objects(shard: &Shard) -> Vec<Built> {
    let mut objects = Vec::new();
    for segment in &shard.segments {
        let bytes = segment.reader.read(std::slice::from_ref(&(0..segment.summary.bytes))).await.unwrap();
        objects.push(Built { bytes: bytes[0].clone(), summary: segment.summary.clone() });
    }
    objects
}

/// Two segments, the first of two pieces, and a volume of both.
async fn tiny() -> Vec<Built> {
    let (shard, _) = fleet(3, 1, Sizes { segment_bytes: 24, piece_bytes: 1, ..Sizes::default() }).await;
    let volume = shard.engine.bind(&shard.segments, Bytes::from_static(b"parts")).await.unwrap();
    objects(&shard).await.into_iter().chain([volume]).collect()
}

/// All but the seals, whose level depends on the registry's row.
#[tokio::test]
async fn the_second_format_has_these_bytes() {
    let without_seal = |Built { bytes, summary }: &Built| {
        let root = bytes.len() - summary.root_bytes as usize;
        format!(
            "{} {}",
            hex::encode(&bytes[..root]),
            hex::encode(&bytes[root + windlass_base::SEAL_HEADER_BYTES..])
        )
    };
    let pinned = [
        "060f0000fdc7730f060f000efaeacbe8010008000273300102643001040001010000011200011016521e05010008\
         000273310102643101040001010000011208011068113d519b959a910500c6fa8dd50601b49ff40a01b582f89802\
         0077e56c75 \
         611830d3641a68f9000104105100000101080010021b1b46011b38000000",
        "060f001c0100080002733201026432010400010100011201080400f3a414ecfee2c4e602019db2d5aa0200c6fa8d\
         d50600b49ff40a00e0bbb68c0101d5c6c18c0100917ee341 \
         611830d3641a68f90101040046000001020500021f012735000000",
        "fee2c4e602009db2d5aa0200c6fa8dd50600b49ff40a00e0bbb68c0100d5c6c18c01002d96f4db \
         4a690dcc25d1f4b00000030305706172747304030001270504010400003b000000",
    ];
    assert_eq!(tiny().await.iter().map(without_seal).collect::<Vec<_>>(), pinned);
}

#[tokio::test]
async fn every_byte_of_the_second_format_is_checked() {
    for Built { bytes, summary } in tiny().await {
        assert_eq!(inspect(&bytes, CLUSTER, summary.id).unwrap().format, summary.format);
        for at in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 1;
            assert!(inspect(&damaged, CLUSTER, summary.id).is_err());
        }
    }
}
