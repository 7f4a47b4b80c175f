//! Binary values whose sender has not said what they are.
//!
//! An integer, a float and a time have one length. PostgreSQL would save the one's bits as the other, and ADBC's driver does
//! append a frame's columns so, whatever the table's types are. Only the values can show that.

use arrow::array::BinaryArray;
use windlass_base::{ColumnKind, HashSet};

use super::binary::{are_numerics, float, integer};

/// Whether the cells of a column of `kind`, or for none of the time, are likelier of another type.
pub(super) fn are_of_another_type(cells: &BinaryArray, kind: Option<ColumnKind>) -> bool {
    // Zero is the same in every type.
    let all_are = |odd: fn(&[u8]) -> bool| {
        let mut given = cells.iter().flatten().filter(|bytes| bytes.iter().any(|&byte| byte != 0)).peekable();
        given.peek().is_some() && given.all(odd)
    };
    let is_text = || {
        let mut widths = cells.iter().flatten().map(<[u8]>::len);
        widths.next().is_some_and(|first| widths.any(|it| it != first)) || all_are(is_like_text)
    };
    match kind {
        None => all_are(is_like_a_count) && !all_are(is_a_whole_second) || all_are(is_after_2050),
        Some(ColumnKind::Float) => all_are(is_like_an_integer) || are_like_hashes(cells) || is_text(),
        Some(ColumnKind::Integer) => !are_numerics(cells) && (all_are(is_like_a_float) || is_text()),
        Some(_) => false,
    }
}

/// As a float, an integer up to 500 million in four bytes or 3e18 in eight is all but zero. So is a time, and an
/// unsigned one just over 2^63.
fn is_like_an_integer(bytes: &[u8]) -> bool {
    let least = if bytes.len() == 4 { 1e-20 } else { 1e-100 };
    float(bytes).is_some_and(|it| it != 0.0 && it.abs() < least)
}

/// As floats, serial numbers or hashes of 64 bits are of any size. Real ones beyond 1e100 are a few marks, such as the greatest.
fn are_like_hashes(cells: &BinaryArray) -> bool {
    const MANY_SIZES: usize = 8;
    let huge = cells.iter().flatten().filter_map(float).filter(|it| it.is_finite() && it.abs() > 1e100);
    HashSet::from_iter(huge.map(|it| it.abs().log2() as u16)).len() >= MANY_SIZES
}

fn is_like_a_float(bytes: &[u8]) -> bool {
    float(bytes).is_some_and(|it| (1e-9..1e15).contains(&it.abs()))
}

/// A numeral, or a word of eight bytes. Too many numbers of four are words.
fn is_like_text(bytes: &[u8]) -> bool {
    let is_of_word = |byte: &u8| byte.is_ascii_alphanumeric() || b" .:-_".contains(byte);
    bytes.len() == 8 && bytes.iter().all(is_of_word)
        || str::from_utf8(bytes).is_ok_and(|text| text.len() > 2 && text.parse::<f64>().is_ok())
}

/// Seconds or milliseconds since 1970 would be odd fractions of a second in the first weeks of the year 2000.
fn is_like_a_count(bytes: &[u8]) -> bool {
    integer(bytes).is_some_and(|it| (0..4_102_444_800_000).contains(&it))
}

fn is_a_whole_second(bytes: &[u8]) -> bool {
    integer(bytes).is_some_and(|it| it % 1_000_000 == 0)
}

/// Microseconds since 1970 would lie 30 years ahead.
fn is_after_2050(bytes: &[u8]) -> bool {
    integer(bytes).is_some_and(|it| it > 1_577_836_800_000_000)
}
