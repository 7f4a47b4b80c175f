//! Sequences of 64-bit integers, whose length the reader knows.
//!
//! ```text
//! header   width (6 bits; 63 means 64) | stepped | extras
//! extras   varint: patch count << 1 | has factor;  then the factor
//! offset   signed
//! base     signed, if stepped
//! packed   a number for each value, or for each after the first if stepped
//! patches  (varint gap, signed number), replacing packed numbers that did not fit
//! ```
//!
//! Plain, value `i` is `offset + factor × packed[i]`. Stepped, the first value is `offset` and each
//! later one adds `factor × (base + packed[i])`. All arithmetic wraps. A constant is plain with
//! width 0, a steady counter is stepped with width 0, and a signal that changes now and then is
//! stepped with width 0 and a patch for each change, so none of them needs a form of its own.

use windlass_base::{DecodeError, Reader, Writer};

use super::bits::{self, MAX_PACKED_WIDTH, packed_bytes};
use super::factor;
use super::frame::Frame;
use crate::cpu::vectorised;

const WIDTH_MASK: u8 = 63;
const STEPPED: u8 = 64;
const EXTRAS: u8 = 128;

/// Scratch space for encoding.
#[derive(Default)]
pub struct Encoder {
    steps: Vec<u64>,
    /// Each value less the first, over the factor.
    levels: Vec<u64>,
}

/// What one pass over the values finds.
struct Survey {
    /// Every bit that is set in any step.
    step_bits: u64,
    /// The extremes of the steps, and of the values less the first.
    steps: (i64, i64),
    levels: (i64, i64),
}

impl Encoder {
    /// Appends `values`, which is not empty.
    pub fn encode(&mut self, values: &[u64], out: &mut Vec<u8>) {
        if self.steps.len() < values.len() {
            self.steps.resize(values.len(), 0);
        }
        let (first, steps) = (values[0] as i64, &mut self.steps[..values.len() - 1]);
        let (mut values, mut found) = (values, survey(values, steps));
        if found.step_bits == 0 {
            return put_constant(first as u64, out);
        }
        let factor = factor::common(steps, found.step_bits);
        if factor != 1 {
            self.levels.clear();
            self.levels.extend(
                values.iter().map(|value| value.wrapping_sub(first as u64)).map(factor::divider(factor)),
            );
            values = &self.levels;
            found = survey(values, steps);
        }

        let (plain, stepped) =
            (Frame::spanning(found.levels, values.len()), Frame::fitted(steps, found.steps));
        if plain.bytes <= stepped.bytes + 1 {
            put_header(out, plain, 0, factor);
            out.put_signed(first.wrapping_add(plain.base.wrapping_mul(factor as i64)));
            bits::pack(values, values[0].wrapping_add_signed(plain.base), plain.width, out);
        } else {
            put_header(out, stepped, STEPPED, factor);
            out.put_signed(first);
            out.put_signed(stepped.base);
            bits::pack(steps, stepped.base as u64, stepped.width, out);
            if stepped.patches > 0 {
                put_patches(out, steps, stepped);
            }
        }
    }
}

/// Appends any number of values that are all the same.
#[inline]
pub fn put_constant(value: u64, out: &mut Vec<u8>) {
    out.put_u8(0);
    out.put_signed(value as i64);
}

/// Also fills `steps`.
#[inline]
fn survey(values: &[u64], steps: &mut [u64]) -> Survey {
    vectorised(values.len(), move || {
        let (first, mut found) =
            (values[0], Survey { step_bits: 0, steps: (i64::MAX, i64::MIN), levels: (0, 0) });
        let widen = |(low, high): (i64, i64), number: u64| (low.min(number as i64), high.max(number as i64));
        for (step, (before, after)) in steps.iter_mut().zip(values.iter().zip(&values[1..])) {
            *step = after.wrapping_sub(*before);
            found.step_bits |= *step;
            (found.steps, found.levels) =
                (widen(found.steps, *step), widen(found.levels, after.wrapping_sub(first)));
        }
        found
    })
}

#[inline(always)]
fn put_header(out: &mut Vec<u8>, frame: Frame, form: u8, factor: u64) {
    let extras = (frame.patches as u64) << 1 | u64::from(factor != 1);
    out.put_u8((frame.width as u8).min(WIDTH_MASK) | form | if extras != 0 { EXTRAS } else { 0 });
    if extras != 0 {
        out.put_varint(extras);
    }
    if factor != 1 {
        out.put_varint(factor);
    }
}

fn put_patches(out: &mut Vec<u8>, numbers: &[u64], frame: Frame) {
    let mut next = 0;
    for (start, block) in (0..).step_by(64).zip(numbers.chunks(64)) {
        let mark = |marks, (bit, &number): (usize, &u64)| marks | u64::from(!frame.holds(number)) << bit;
        let mut outliers = vectorised(block.len(), || block.iter().enumerate().fold(0, mark));
        while outliers != 0 {
            let index = start + outliers.trailing_zeros() as usize;
            out.put_count(index - next);
            out.put_signed((numbers[index] as i64).wrapping_sub(frame.base));
            (next, outliers) = (index + 1, outliers & (outliers - 1));
        }
    }
}

/// Encoded integers, taken apart after the header and the count of patches.
pub struct Parts<'a> {
    pub head_bytes: usize,
    pub factor: Option<u64>,
    pub offset: u64,
    pub base: Option<u64>,
    pub rest: &'a [u8],
}

#[inline]
pub fn parts(bytes: &[u8]) -> Result<Parts<'_>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let header = reader.u8()?;
    let extras: u64 = if header & EXTRAS != 0 { reader.varint()? } else { 0 };
    Ok(Parts {
        head_bytes: bytes.len() - reader.rest().len(),
        factor: (extras & 1 != 0).then(|| reader.varint()).transpose()?,
        offset: reader.signed()? as u64,
        base: (header & STEPPED != 0).then(|| reader.signed()).transpose()?.map(|base| base as u64),
        rest: reader.rest(),
    })
}

/// Appends `count` values to `out`. The caller bounds `count`, which is not 0.
#[inline]
pub fn decode(reader: &mut Reader<'_>, count: usize, out: &mut Vec<u64>) -> Result<(), DecodeError> {
    let header = reader.u8()?;
    let width = match u32::from(header & WIDTH_MASK) {
        width @ ..=MAX_PACKED_WIDTH => width,
        63 => u64::BITS,
        _ => return Err(DecodeError("unknown bit width")),
    };
    let extras: u64 = if header & EXTRAS != 0 { reader.varint()? } else { 0 };
    let factor: u64 = if extras & 1 != 0 { reader.varint()? } else { 1 };
    let mut value = reader.signed()? as u64;
    let base = (header & STEPPED != 0).then(|| reader.signed()).transpose()?;
    out.extend(base.map(|_| value));

    let (start, count, bytes) = (out.len(), count - usize::from(base.is_some()), reader.rest());
    reader.raw(packed_bytes(count, width))?;
    bits::unpack(bytes, width, count, out);
    let numbers = &mut out[start..];
    patch(reader, extras >> 1, numbers, |reader| reader.signed().map(|number| number as u64))?;
    match base {
        Some(base) if factor == 1 => numbers.iter_mut().for_each(|number| {
            value = value.wrapping_add(number.wrapping_add_signed(base));
            *number = value;
        }),
        Some(base) => numbers.iter_mut().for_each(|number| {
            value = value.wrapping_add(number.wrapping_add_signed(base).wrapping_mul(factor));
            *number = value;
        }),
        None if factor == 1 => vectorised(count, move || {
            for number in numbers {
                *number = value.wrapping_add(*number);
            }
        }),
        None => {
            numbers.iter_mut().for_each(|number| *number = value.wrapping_add(number.wrapping_mul(factor)))
        }
    }
    Ok(())
}

/// Overwrites `count` of `numbers`, each named by its distance from the one before.
#[inline]
pub fn patch(
    reader: &mut Reader<'_>,
    count: u64,
    mut numbers: &mut [u64],
    read: impl Fn(&mut Reader<'_>) -> Result<u64, DecodeError>,
) -> Result<(), DecodeError> {
    for _ in 0..count {
        let rest = numbers.get_mut(reader.varint()?..).and_then(<[u64]>::split_first_mut);
        let (number, rest) = rest.ok_or(DecodeError("a patch lies past its run"))?;
        (*number, numbers) = (read(reader)?, rest);
    }
    Ok(())
}
