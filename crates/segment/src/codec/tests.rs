use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::ColumnKind;
use windlass_scan::rank;

use super::run::{Encoder, Run};
use crate::cells::Cells;

/// Walks, steps and noise of any size and factor, with outliers, so that every sum may wrap.
fn integers(rng: &mut StdRng, count: usize) -> Vec<u64> {
    let number = |rng: &mut StdRng| (rng.random::<i64>() >> rng.random_range(0..64)) as u64;
    let (mut level, drift, shift) = (number(rng), number(rng), rng.random_range(0..64));
    let factor = [1, 1, 1000, 1 << 63, number(rng)][rng.random_range(0..5)];
    let (moves, outliers, walks) =
        ([0.05, 1.0][rng.random_range(0..2)], rng.random_range(0.0..0.2), rng.random());
    let next = |_| {
        let noise = if rng.random_bool(moves) { (rng.random::<i64>() >> shift) as u64 } else { 0 };
        let step = if rng.random_bool(outliers) { number(rng) } else { noise.wrapping_add(drift) };
        let value = level.wrapping_add(step.wrapping_mul(factor));
        level = if walks { value } else { level };
        value
    };
    (0..count).map(next).collect()
}

fn round_trip(cells: &Cells, rows: usize, encoder: &mut Encoder) -> usize {
    let (mut bytes, mut decoded) = (Vec::new(), Cells::new(cells.kind));
    encoder.encode(cells, 0..cells.words.len(), 0..rows as u32, &mut bytes);
    let run = Run { bytes: &bytes, rows };
    run.decode(0..rows as u32, &mut decoded).unwrap();
    assert_eq!((&decoded.rows, &decoded.words), (&cells.rows, &cells.words));
    let (statistics, words) = (run.statistics().unwrap(), || cells.words.iter().copied());
    let ends = words()
        .min_by_key(|&word| rank(cells.kind, word))
        .zip(words().max_by_key(|&word| rank(cells.kind, word)));
    assert!(
        statistics.count == cells.words.len() && (statistics.bounds.is_none() || statistics.bounds == ends)
    );
    bytes.len()
}

#[test]
fn every_run_decodes_to_the_very_bits_that_were_encoded() {
    let (mut rng, mut encoder) = (StdRng::seed_from_u64(1), Encoder::default());
    for round in 0..20_000 {
        let (rows, present) =
            (1 + (rng.random_range(0..1024) >> (round % 8)), [1.0, 0.97, 0.5, 0.02][round / 8 % 4]);
        let mut cells = Cells::new([ColumnKind::Integer, ColumnKind::Unsigned, ColumnKind::Float][round % 3]);
        cells.rows = (0..rows as u32).filter(|&row| row == 0 || rng.random_bool(present)).collect();
        cells.words = integers(&mut rng, cells.rows.len());
        if cells.kind == ColumnKind::Float && round % 5 != 0 {
            let (places, shift) = (rng.random_range(0..17), rng.random_range(0..60));
            for word in cells.words.iter_mut().filter(|_| rng.random_bool(0.99)) {
                *word = format!("{}e-{places}", *word as i64 >> shift).parse::<f64>().unwrap().to_bits();
            }
        }
        round_trip(&cells, rows, &mut encoder);
    }
}

#[test]
fn regular_signals_are_nearly_free() {
    let size = |value: fn(u32) -> f64| {
        let mut cells = Cells::new(ColumnKind::Float);
        (cells.rows, cells.words) = (0..200).map(|row| (row, value(row).to_bits())).unzip();
        round_trip(&cells, 200, &mut Encoder::default())
    };
    assert_eq!(size(|_| 21.5), 4);
    assert!(size(|row| f64::from(row * 25) / 100.0) <= 6);
    assert!(size(|row| if row < 77 { 0.3 } else { 912.4 }) <= 10);
    assert!(size(|row| if row == 77 { -0.0 } else { 0.1 }) <= 14);
}

#[test]
fn a_lone_value_has_the_bytes_that_any_run_of_it_has() {
    use windlass_batch::Value;
    let floats = [0.0, -0.0, 1.5, -123.456_789_012, std::f64::consts::PI, 1e300, 5e-324, 123_456_789_012.25];
    let decimals = [(0, 0), (-7, 3), (134_000_000, 7)];
    let cases = (floats.map(|it| (Value::Float(it), it.to_bits(), None)).into_iter())
        .chain(
            decimals
                .map(|(mantissa, scale)| (Value::Decimal { mantissa, scale }, mantissa as u64, Some(scale))),
        )
        .chain([0, -1, i64::MIN, i64::MAX].map(|it| (Value::Integer(it), it as u64, None)))
        .chain([0, u64::MAX].map(|it| (Value::Unsigned(it), it, None)))
        .chain([false, true].map(|it| (Value::Boolean(it), it.into(), None)));
    let mut encoder = super::run::Encoder::default();
    for (value, word, scale) in cases {
        let (mut cells, mut lone, mut usual) =
            (crate::cells::Cells::new(value.kind()), Vec::new(), Vec::new());
        (cells.rows, cells.words, cells.scale) = (vec![0], vec![word], scale);
        encoder.encode_lone(value, &mut lone);
        encoder.encode(&cells, 0..1, 0..1, &mut usual);
        assert_eq!(lone, usual, "{value:?}");
    }
}
