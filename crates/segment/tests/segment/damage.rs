//! Damaged segments. Checksums must catch the damage; and when they are made to match, as a faulty
//! writer's would, the decoders must still not panic or run away.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use windlass_base::{Env, Reader, SEAL_HEADER_BYTES, Seal, TableId};
use windlass_scan::Scan;
use windlass_segment::{Engine, Plan, Segment, SegmentFormat, Summary};

use crate::generate::{Generator, TABLES, column};
use crate::model::cells;
use crate::shard::{CLUSTER, Shard};

const MUTATIONS: usize = 150;

/// Each seed with the first format, and those that make many series with the third too.
fn cases(seeds: u64) -> impl Iterator<Item = (u64, SegmentFormat)> {
    let formats = |seed| {
        [SegmentFormat::FIRST, SegmentFormat::THIRD].into_iter().take(if seed % 4 == 3 { 2 } else { 1 })
    };
    crate::seeds(seeds).flat_map(move |seed| formats(seed).map(move |format| (seed, format)))
}

/// Two segments, and the bytes of the first.
async fn segments(generator: &mut Generator, format: SegmentFormat) -> (Vec<Segment>, Vec<u8>) {
    let mut shard = Shard::new(0);
    shard.engine = shard.engine.writing(format);
    for batches in [2, 1] {
        (0..batches).for_each(|_| shard.write(generator.batch()));
        shard.flush().await;
    }
    let whole = 0..shard.segments[0].summary.bytes;
    let bytes = shard.segments[0].reader.read(&[whole]).await.unwrap()[0].to_vec();
    (shard.segments, bytes)
}

fn with_first(segments: &[Segment], bytes: Vec<u8>) -> Shard {
    let mut shard = Shard::on(Engine::new(Env::seeded(1), CLUSTER, 0).writing(segments[1].summary.format));
    shard.segments = segments.to_vec();
    shard.segments[0].reader = Arc::new(Bytes::from(bytes));
    shard
}

/// Each table's index, and the root.
fn checksummed_parts(bytes: &[u8], format: SegmentFormat) -> (Vec<Range<usize>>, Range<usize>) {
    let root = bytes.len() - u32::from_le_bytes(*bytes.last_chunk().unwrap()) as usize..bytes.len();
    let mut reader = Reader::new(&bytes[root.start + SEAL_HEADER_BYTES + 8 + 1..]);
    let mut end = 0;
    let indexes = reader.list(|reader| {
        let [_, pages, index, _, _] = [(); 5].map(|()| reader.varint::<usize>().unwrap());
        if format == SegmentFormat::THIRD {
            reader.varint::<u32>()?;
        }
        end += pages + index;
        Ok(end - index..end)
    });
    (indexes.unwrap(), root)
}

fn mutate(bytes: &mut [u8], rng: &mut StdRng) {
    for _ in 0..rng.random_range(1..4) {
        // The ends hold most of the structure.
        let near = rng.random_range(0..bytes.len().min(200));
        let at = [near, bytes.len() - 1 - near, rng.random_range(0..bytes.len())][rng.random_range(0..3)];
        match rng.random_range(0..5) {
            0 => bytes[at] = rng.random(),
            1 => bytes[at] = bytes[at].wrapping_add([1, 255][rng.random_range(0..2)]),
            2 => bytes[at..].iter_mut().take(rng.random_range(1..10)).for_each(|byte| *byte = 0xff),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
    }
}

fn everything(table: u32) -> Scan {
    Scan::rows(TableId(table), (0..16).map(column).collect())
}

const BOTH: fn() -> Plan = || Plan { inputs: vec![0, 1], anchor: 0 };

#[tokio::test]
async fn damage_gives_an_error_and_never_another_answer() {
    for (seed, format) in cases(4) {
        let mut generator = Generator::new(seed);
        let (segments, bytes) = segments(&mut generator, format).await;
        let (intact, scans) = (with_first(&segments, bytes.clone()), (0..TABLES).map(everything));
        for _ in 0..MUTATIONS / 5 {
            let mut damaged = bytes.clone();
            damaged[generator.rng.random_range(0..bytes.len())] ^= 1 << generator.rng.random_range(0..8);
            let (mut shard, mut errors) = (with_first(&segments, damaged), 0);
            for scan in scans.clone() {
                match shard.scan(&scan).await {
                    Ok(frame) => assert!(cells(&frame) == cells(&intact.scan(&scan).await.unwrap())),
                    Err(_) => errors += 1,
                }
            }
            assert!(errors > 0 && shard.merge(&BOTH()).await.is_err());
        }
    }
}

#[tokio::test]
async fn decoders_survive_damage_under_a_matching_checksum() {
    let (mut accepted, mut refused) = (0, 0);
    for (seed, format) in cases(12) {
        let mut generator = Generator::new(seed);
        let (segments, bytes) = segments(&mut generator, format).await;
        let (indexes, root) = checksummed_parts(&bytes, format);
        for _ in 0..MUTATIONS {
            let mut damaged = bytes.clone();
            if generator.rng.random_bool(0.1) {
                let (seal, body) = Seal::inspect(*b"WLSG", &bytes[root.clone()]).unwrap();
                let mut body = body.to_vec();
                mutate(&mut body, &mut generator.rng);
                damaged.splice(root.clone(), seal.wrap(|out| out.extend(body)));
            } else {
                let index = indexes[generator.rng.random_range(0..indexes.len())].clone();
                let (body, checksum) = damaged[index].split_last_chunk_mut().unwrap();
                mutate(body, &mut generator.rng);
                *checksum = crc32fast::hash(body).to_le_bytes();
            }
            let mut shard = with_first(&segments, damaged);
            for scan in [generator.scan(), generator.scan(), everything(1)] {
                _ = shard.scan(&scan).await;
            }
            *(if shard.merge(&BOTH()).await.is_ok() { &mut accepted } else { &mut refused }) += 1;
        }
    }
    assert!(accepted > 0 && refused > 0, "the mutations reach both sides of the decoders' checks");
}

#[tokio::test]
async fn a_damaged_summary_is_refused_or_harmless() {
    let mut generator = Generator::new(2);
    let (segments, bytes) = segments(&mut generator, SegmentFormat::FIRST).await;
    let mut encoded = Vec::new();
    segments[0].summary.encode(&mut encoded);
    assert_eq!(Summary::decode(&mut Reader::new(&encoded)).as_ref(), Ok(&segments[0].summary));
    for _ in 0..MUTATIONS {
        let mut damaged = encoded.clone();
        mutate(&mut damaged, &mut generator.rng);
        if let Ok(summary) = Summary::decode(&mut Reader::new(&damaged)) {
            let mut shard = with_first(&segments, bytes.clone());
            shard.segments[0].summary = summary;
            _ = shard.scan(&everything(1)).await;
            _ = shard.merge(&BOTH()).await;
        }
    }
}
