//! What scans can ask from the level of `PUSHED_SCANS`.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use windlass_base::{ColumnKind, TableId};
use windlass_scan::{
    Aggregate, Column, Distinct, Formula, Measure, Operation, Output, Piece, Rule, Scan, Sketch, Step,
    TimeRange, rank_of_float,
};

use crate::{FLOAT, TAG, decoded, encoded};

pub fn scan() -> Scan {
    let pieces = [(Rule::Rise, None), (Rule::Line, Some(5)), (Rule::Step, None)];
    let pieces = pieces.map(|(rule, max_gap)| Aggregate::Pieces(FLOAT, Measure { rule, max_gap }));
    let others =
        [Aggregate::Key(Column::of_formula(0)), Aggregate::Distinct(FLOAT), Aggregate::Sketch(FLOAT)];
    let steps = [Operation::Round, Operation::Truncate, Operation::Root].map(Step::Apply);
    Scan {
        time: TimeRange::at(0),
        output: Output::Aggregate {
            group_by: vec![TAG.id],
            bucket: None,
            aggregates: [others, pieces].concat(),
        },
        formulas: vec![Formula([&[Step::Field(FLOAT)][..], &steps].concat())],
        ..Scan::rows(TableId(7), Vec::new())
    }
}

fn set_of(values: &[f64]) -> String {
    let mut set = Distinct::default();
    set.add(ColumnKind::Float, &Vec::from_iter(values.iter().map(|it| it.to_bits())));
    set.to_text()
}

fn sketch_of(values: &[f64]) -> Sketch {
    let mut sketch = Sketch::default();
    sketch.add(values.iter().copied());
    sketch
}

#[test]
fn a_scan_and_its_states_have_these_bytes() {
    let (bytes, values) = (encoded(&scan(), Scan::encode), [1.25, -0.001, 1e-9]);
    let mut piece = String::new();
    Piece { first: (1, 2.0), last: (4, 3.0), amount: 0.5, nanos: 2 }.put(&mut piece);
    let wide = sketch_of(&Vec::from_iter((0..1025).map(f64::from))).into_text();
    let texts = [set_of(&values), sketch_of(&values).into_text(), wide[..1].into(), piece];
    assert_eq!(
        (&*hex::encode(&bytes), &*texts.map(hex::encode).join(" ")),
        (
            "07000000000000000000000000000000000003010400ac0201020a020b020c020100000606ffffffff0f0107ac020108ac020109ac0201000009ac020101010509ac02010200",
            "5a6d49686f604b5178034040400867527657505f7466541040404040404040404040027e7f7f7f7f7f7f7f7f0f4040404040404040404008 \
             00435865436d485b676f42044040404040404040747f0b435865436d485b676f42040100524248467b66456461750701006b65527657505f7462070100 \
             2c 0103024240017c1f02"
        )
    );
    assert_eq!(decoded(&bytes, Scan::decode), Ok(scan()));
}

/// Readings of each precision and size, and the floats that are spelled in several ways.
fn readings(rng: &mut StdRng) -> Vec<f64> {
    let (count, spread) = (rng.random_range(0..6000), 10i64.pow(rng.random_range(1..17)));
    let odd = [0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::MIN, 5e-324];
    let reading = |_| match rng.random_range(0..50) {
        at if at < odd.len() => odd[at],
        at => rng.random_range(-spread..spread) as f64 / 10f64.powi(at as i32 % 5),
    };
    (0..count).map(reading).collect()
}

#[test]
fn sets_and_sketches_do_not_depend_on_how_values_are_divided() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..100 {
        let mut values = readings(&mut rng);
        let whole = (set_of(&values), sketch_of(&values).into_text());
        assert_eq!(
            Distinct::count(&whole.0),
            BTreeSet::from_iter(values.iter().copied().map(rank_of_float)).len() as u64
        );
        values.shuffle(&mut rng);
        let (mut set, mut sketch) = (Distinct::default(), Sketch::default());
        for part in values.chunks(rng.random_range(1..3000)) {
            set.merge(&set_of(part));
            sketch.merge(&sketch_of(part).into_text());
        }
        assert_eq!((set.to_text(), sketch.into_text()), whole);
    }
}

#[test]
fn a_sketch_is_exact_for_few_values_and_close_for_many() {
    let mut rng = StdRng::seed_from_u64(2);
    for (distinct, offset, width) in
        [(1000, -3.0, 0.0), (300_000, 0.0, 32.0), (300_000, 1e9, 32.0), (300_000, -1500.0, 32.0)]
    {
        let mut values = Vec::from_iter(
            (0..50_000).map(|_| offset + f64::from(rng.random_range(-distinct / 4..distinct).max(0)) / 100.0),
        );
        let (count, at) = sketch_of(&values).finish();
        values.sort_by(f64::total_cmp);
        assert_eq!((count, at(0), at(count - 1)), (50_000, values[0], values[49_999]));
        // None is off by more than a bin is wide, and most by far less.
        let errors =
            Vec::from_iter((0..).zip(&values).step_by(100).map(|(place, value)| (at(place) - value).abs()));
        assert!(errors.iter().all(|&error| error <= width), "{errors:?}");
        assert!(errors.iter().sum::<f64>() / errors.len() as f64 <= width / 32.0, "{errors:?}");
    }
}

#[test]
fn any_text_can_be_merged() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..300 {
        let mut text = sketch_of(&readings(&mut rng)).into_text().into_bytes();
        for at in [0, rng.random_range(0..12), rng.random_range(0..text.len())] {
            text[at] = rng.random_range(0..128);
        }
        let (text, mut set, mut sketch) =
            (String::from_utf8(text).unwrap(), Distinct::default(), sketch_of(&[1.0]));
        set.merge(&text);
        sketch.merge(&text);
        let (count, at) = sketch.finish();
        assert!(count >= 1 && rank_of_float(at(count - 1)) >= rank_of_float(1.0));
        assert!(Distinct::count(&set.to_text()) <= Distinct::count(&text));
    }
}

#[test]
fn steps_that_are_summed_side_by_side_give_the_piece_of_their_points() {
    let mut rng = StdRng::seed_from_u64(4);
    for count in 0..100 {
        let times = Vec::from_iter((0..count).map(|at| (4 * at + rng.random_range(0..4)) * 1_000_000_000));
        let points = Vec::from_iter(times.iter().map(|&time| (time, f64::from(rng.random_range(-5..40)))));
        let floats = Vec::from_iter(points.iter().map(|point| point.1.to_bits()));
        for rule in [Rule::Rise, Rule::Line, Rule::Step] {
            for measure in [None, Some(4_000_000_000)].map(|max_gap| Measure { rule, max_gap }) {
                assert_eq!(measure.of_words(&times, &floats), measure.of_points(&points));
            }
        }
    }
}
