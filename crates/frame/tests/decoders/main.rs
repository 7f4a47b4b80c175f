//! Each decoder, on damaged and hostile bodies, under a cap on memory.

mod bodies;

use std::sync::Arc;

use arrow::array::*;
use arrow::ipc::CompressionType;
use parquet::basic::Compression;
use rand::prelude::*;

use crate::bodies::*;

#[test]
fn every_format_gives_the_same_rows_however_its_bytes_are_cut() {
    let first = load(None, &stream(&batch(), None), usize::MAX);
    assert!(matches!(first, End::Rows(ROWS, _)), "{first:?}");
    for (format, body) in bodies() {
        for step in [1, 7, usize::MAX] {
            assert_eq!(load(format.as_ref(), &body, step), first, "{format:?}");
        }
    }
}

#[test]
fn a_stream_or_a_file_that_is_cut_short_is_refused() {
    for (_, body) in bodies().into_iter().filter(|it| it.0.is_none()) {
        for length in 0..body.len() {
            assert!(
                matches!(load(None, &body[..length], 100), End::Refused(_)),
                "{length} of {}",
                body.len()
            );
        }
    }
}

/// `WINDLASS_FUZZ_CASES` makes it longer.
#[test]
fn a_damaged_body_is_loaded_or_refused_within_its_memory() {
    const SIZES: [&[u8]; 6] = [
        &[0],
        &[0xff; 4],
        &[0xff, 0xff, 0xff, 0x7f],
        &[0, 0, 0, 0x40],
        &[0xfe, 0xff, 0xff, 0xff, 7],
        b"\"\\\n",
    ];
    let cases = std::env::var("WINDLASS_FUZZ_CASES").map_or(1500, |it| it.parse().unwrap());
    let (mut random, mut ends) = (StdRng::seed_from_u64(1), [0; 3]);
    for (format, body) in bodies() {
        for _ in 0..cases {
            let mut body = body.clone();
            for _ in 0..random.random_range(1..4) {
                let (at, byte) = (random.random_range(0..body.len()), [random.random()]);
                let part = if random.random() { &byte } else { *SIZES.choose(&mut random).unwrap() };
                body[at..].iter_mut().zip(part).for_each(|(old, new)| *old = *new);
            }
            match load(format.as_ref(), &body, 1000) {
                End::Rows(..) => ends[0] += 1,
                End::Refused(_) => ends[1] += 1,
                End::OverCap => ends[2] += 1,
                End::Panicked => assert!(format.is_none(), "{body:?}"),
            }
        }
    }
    assert!(ends.iter().all(|&count| count > 0), "{ends:?}");
}

#[test]
fn a_small_body_of_huge_values_meets_the_cap() {
    let text = "x".repeat(4 * CAP);
    let columns: [(_, ArrayRef); 2] = [
        ("time", Arc::new(Int64Array::from(vec![1, 2, 3, 4]))),
        ("s", Arc::new(StringArray::from(vec![&*text, "", "", ""]))),
    ];
    let rows = RecordBatch::try_from_iter(columns).unwrap();
    for body in
        [stream(&rows, Some(CompressionType::ZSTD)), file(&rows, Compression::ZSTD(Default::default()))]
    {
        assert!(body.len() < 64 << 10);
        assert_eq!(load(None, &body, 1000), End::OverCap);
    }
}

#[test]
fn a_schema_of_any_depth_overflows_no_stack() {
    for depth in [10_000u32, 1_000_000] {
        // In Thrift: a version, and a list of required groups that each have one child, down to an integer.
        let count = [0, 7, 14].map(|shift| (depth >> shift) as u8 & 0x7f | 0x80);
        let mut footer = [&[0x15, 2, 0x19, 0xfc], &count[..2 + usize::from(depth >= 1 << 14)]].concat();
        *footer.last_mut().unwrap() &= 0x7f;
        footer.extend([0x35, 0, 0x18, 1, b'g', 0x15, 2, 0].repeat(depth as usize - 1));
        footer.extend([0x15, 2, 0x25, 0, 0x18, 1, b'v', 0, 0]);
        let body = [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
        let End::Refused(why) = load(None, &body, usize::MAX) else { panic!("it was not refused") };
        assert!(why.contains(if depth > 10_000 { "limit" } else { "structures" }), "{why}");
    }
}

#[test]
fn numbers_become_the_same_rows_many_at_a_time_as_one_by_one() {
    let mut random = StdRng::seed_from_u64(1);
    let odd =
        [-0.0, 0.1 + 0.2, 1e-7, 134_217_726.0, 134_217_727.0, -134_217_728.0, 13_421_772.7, 1e300, f64::NAN];
    for _ in 0..200 {
        let (rows, power) = (random.random_range(1..400), 10f64.powi(random.random_range(0..4)));
        let mut number = || match random.random_ratio(1, 300) {
            true => *odd.choose(&mut random).unwrap(),
            false => f64::from(random.random_range(-99_999..99_999)) / power,
        };
        let floats: ArrayRef = Arc::new(Float64Array::from_iter_values((0..rows).map(|_| number())));
        let integers: ArrayRef = Arc::new(Int64Array::from_iter_values((0..rows).map(|_| number() as i64)));
        let times: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows));
        // A column that has a NULL takes the slow way.
        let nulls = new_null_array(floats.data_type(), rows as usize);
        let columns = [("time", times), ("kw", floats), ("i", integers), ("n", nulls)];
        let [fast, slow] = [3, 4].map(|count| {
            let body = stream_of(&[RecordBatch::try_from_iter(columns[..count].to_vec()).unwrap()], None);
            load_in_frames_of(CAP / 16, None, &body, usize::MAX)
        });
        assert!(matches!(fast, End::Rows(..)) && fast == slow);
    }
}
