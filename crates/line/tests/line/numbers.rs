//! Every number reads as the standard library reads it, bit for bit.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{CLOCK, Database, Owned, cases};

fn value(database: &mut Database, text: &str) -> Option<Owned> {
    // Short values take another path when a comma or a space follows, and enough text.
    const BLANKS: &str = "                                                  ";
    let [last, inner, spaced] = ["", ",w=1", " 5"]
        .map(|rest| format!("m v={text}{rest}{}", if rest.is_empty() { "" } else { BLANKS }))
        .map(|line| database.read_line(line.as_bytes(), 0, CLOCK).ok()?.columns.remove("v"));
    assert_eq!((&last, &last), (&inner, &spaced), "{text}");
    last
}

fn check(database: &mut Database, text: &str) {
    let float = text.parse::<f64>().ok().filter(|float| float.is_finite());
    assert_eq!(value(database, text), float.map(|float| Owned::Float(float.to_bits())), "{text}");
    assert_eq!(value(database, &format!("{text}i")), text.parse().ok().map(Owned::Integer), "{text}i");
    assert_eq!(value(database, &format!("{text}u")), text.parse().ok().map(Owned::Unsigned), "{text}u");
}

fn digits(rng: &mut SmallRng) -> String {
    let longest = [3, 9, 24][rng.random_range(0..3)];
    let zeros = [0.0, 0.3, 0.9][rng.random_range(0..3)];
    let length = rng.random_range(1..=longest);
    (0..length).map(|_| if rng.random_bool(zeros) { '0' } else { rng.random_range('0'..='9') }).collect()
}

#[test]
fn a_float_needs_digits_on_one_side_of_its_point_only() {
    for text in [".5", "-.5", "1.", "-0.", "12345678.", "1.e3", ".5E-2"] {
        check(&mut Database::default(), text);
    }
}

#[test]
fn random_numbers_are_exact() {
    let (mut database, mut rng) = (Database::default(), SmallRng::seed_from_u64(1));
    for _ in 0..cases(100_000) {
        let mut text = format!("{}{}", ["", "-"][rng.random_range(0..2)], digits(&mut rng));
        if rng.random_bool(0.7) {
            text = format!("{text}.{}", digits(&mut rng));
        }
        if rng.random_bool(0.1) {
            text += &format!("{}{}", ["e", "E+", "e-"][rng.random_range(0..3)], rng.random_range(0..330));
        }
        check(&mut database, &text);
    }
}

#[test]
fn long_decimals_at_and_beside_the_middle_of_two_floats_are_exact() {
    let (mut database, mut rng) = (Database::default(), SmallRng::seed_from_u64(2));
    for _ in 0..cases(5_000) {
        // An odd number of 54 bits, over a power of two, has this many decimal places.
        let (odd, places) = (rng.random_range(1u64 << 53..1 << 54) | 1, rng.random_range(0..4));
        for digits in [0, 1, 2].map(|step| odd * 5u64.pow(places) + step - 1) {
            let mut text = digits.to_string();
            text.insert(text.len() - places as usize, '.');
            check(&mut database, text.trim_end_matches('.'));
        }
    }
}

#[test]
fn numbers_at_the_edges_of_each_form_are_exact() {
    let mut database = Database::default();
    for edge in [1, 1i128 << 27, 1 << 28, 1 << 31, 1 << 53, 1 << 63, 1 << 64, 10i128.pow(19)] {
        for number in [edge - 1, edge, edge + 1] {
            for places in 0..12 {
                let mut text = format!("{number:0width$}", width = places + 1);
                if places > 0 {
                    text.insert(text.len() - places, '.');
                }
                check(&mut database, &text);
                check(&mut database, &format!("-{text}"));
            }
        }
    }
    for text in ["-0e0", "4.9e-324", "1e-400", "1.7976931348623157e308", "1.8e308", "-1e999"] {
        check(&mut database, text);
    }
}

/// `read_line` checks that the encoder accepts no more than `Line::parse` does.
#[test]
fn every_short_text_of_number_characters_is_judged_alike_on_both_paths() {
    let (mut database, mut accepted) = (Database::default(), 0);
    let mut texts = vec![String::new()];
    for _ in 0..7 {
        texts =
            texts.iter().flat_map(|text| "-.07/".chars().map(move |next| format!("{text}{next}"))).collect();
        accepted += texts.iter().filter_map(|text| value(&mut database, text)).count();
    }
    // Of each length n: 2^n plain numbers and from two on, n 2^(n - 1) decimals, then the same after a minus sign.
    assert_eq!(accepted, 1_468);
}
