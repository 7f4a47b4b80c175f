//! Keys that differ from the one before only in the hexadecimal digits of one value, as those of devices with random IDs do.
//!
//! ```text
//! place    whether the digits are capitals (0 or 1) | offset | length, unless it lies where the last did
//! digits   two to a byte, the first in the low half
//! ```
//!
//! This is a kind of [patch](super::patch), for the third form. What is no digit in the old value stays, such as the dashes of
//! a UUID. No value begins at offset 0, so the place cannot be taken for that of another patch.

use std::ops::Range;

use windlass_base::{Reader, Writer};

const DIGITS: [&[u8; 16]; 2] = [b"0123456789abcdef", b"0123456789ABCDEF"];
const NO_DIGIT: u8 = 0xff;
/// A longer value is hardly an ID.
const MAX_BYTES: usize = 128;

static VALUES: [[u8; 256]; 2] = {
    let (mut values, mut at) = ([[NO_DIGIT; 256]; 2], 0);
    while at < 32 {
        values[at / 16][DIGITS[at / 16][at % 16] as usize] = at as u8 % 16;
        at += 1;
    }
    values
};

/// Where the digits of a key are.
pub(super) struct Digits {
    case: usize,
    /// No run is empty.
    runs: Vec<Range<usize>>,
    count: usize,
}

impl Digits {
    /// Whether a patch's first number begins a place of digits.
    #[inline(always)]
    pub fn is_code(code: usize) -> bool {
        code < DIGITS.len()
    }

    /// Those in a `place` within one value of `key`.
    fn of(case: usize, key: &[u8], place: Range<usize>) -> Self {
        let (is_digit, mut at) = (|byte: &u8| VALUES[case][usize::from(*byte)] != NO_DIGIT, place.start);
        let runs = key[place].split(|byte| !is_digit(byte)).map(|run| {
            at += run.len() + 1;
            at - 1 - run.len()..at - 1
        });
        let runs = Vec::from_iter(runs.filter(|run| !run.is_empty()));
        Self { case, count: runs.iter().map(Range::len).sum(), runs }
    }

    /// Writes a place and its digits, if those in the `value` of `old` are all that turns it into `new`.
    pub fn put_new(value: Range<usize>, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> Option<Self> {
        let start = out.len();
        (0..DIGITS.len()).filter(|_| value.len() <= MAX_BYTES).find_map(|case| {
            [case, value.start, value.len()].into_iter().for_each(|number| out.put_count(number));
            let digits = Some(Self::of(case, old, value.clone())).filter(|it| it.put(old, new, out));
            out.truncate(if digits.is_some() { out.len() } else { start });
            digits
        })
    }

    /// Writes the digits of `new`, if it is `old` in all else.
    #[inline(always)]
    pub fn put(&self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> bool {
        let (mut halves, mut count, mut end) = ([0; MAX_BYTES + 1], 0, 0);
        for run in &self.runs {
            if old.len() != new.len() || old[end..run.start] != new[end..run.start] {
                return false;
            }
            for (half, &byte) in halves[count..].iter_mut().zip(&new[run.clone()]) {
                *half = VALUES[self.case][usize::from(byte)];
            }
            (count, end) = (count + run.len(), run.end);
        }
        let fits = old[end..] == new[end..] && !halves[..count].contains(&NO_DIGIT);
        if fits {
            out.extend(halves.as_chunks().0[..count.div_ceil(2)].iter().map(|[low, high]| low | high << 4));
        }
        fits
    }

    /// Reads the rest of a place whose first number was `case`. `is_in_value` checks it.
    pub fn take_place(
        case: usize,
        input: &mut Reader<'_>,
        key: &[u8],
        is_in_value: impl FnOnce(Range<usize>) -> bool,
    ) -> Option<Self> {
        let (start, length) =
            (usize::from(input.varint::<u16>().ok()?), usize::from(input.varint::<u16>().ok()?));
        let place = start..start + length;
        ((1..=MAX_BYTES).contains(&length) && is_in_value(place.clone())).then(|| Self::of(case, key, place))
    }

    #[inline(always)]
    pub fn apply(&self, input: &mut Reader<'_>, key: &mut [u8]) -> Option<()> {
        let (mut letters, digits) = ([[0; 2]; MAX_BYTES / 2], DIGITS[self.case]);
        for (pair, byte) in letters.iter_mut().zip(input.raw(self.count.div_ceil(2)).ok()?) {
            *pair = [byte & 15, byte >> 4].map(|half| digits[usize::from(half)]);
        }
        let mut letters = letters.as_flattened();
        for run in &self.runs {
            key[run.clone()].copy_from_slice(letters.split_off(..run.len())?);
        }
        Some(())
    }
}
