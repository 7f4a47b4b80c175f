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
use super::frame::{Frame, extremes};
use crate::cpu::vectorised;

const WIDTH_MASK: u8 = 63;
const STEPPED: u8 = 64;
const EXTRAS: u8 = 128;

/// Scratch space for encoding.
#[derive(Default)]
pub struct Encoder {
    steps: Vec<i64>,
    /// Each value less the first.
    levels: Vec<i64>,
}

impl Encoder {
    /// Appends `values`, which is not empty.
    pub fn encode(&mut self, values: &[u64], out: &mut Vec<u8>) {
        let first = values[0] as i64;
        let (steps, levels) =
            (scratch(&mut self.steps, values.len() - 1), scratch(&mut self.levels, values.len()));
        let varies = vectorised(|| {
            let mut changes = 0;
            for (step, (before, after)) in steps.iter_mut().zip(values.iter().zip(&values[1..])) {
                *step = after.wrapping_sub(*before) as i64;
                changes |= *step;
            }
            levels
                .iter_mut()
                .zip(values)
                .for_each(|(level, &value)| *level = (value as i64).wrapping_sub(first));
            changes != 0
        });
        if !varies {
            out.put_u8(0);
            return out.put_signed(first);
        }
        let factor = common_factor(steps);
        if factor != 1 {
            divide_exactly([steps, levels], factor);
        }

        let plain = Frame::spanning(vectorised(|| extremes(levels.iter().copied())), levels.len());
        let stepped = Frame::fitted(steps, vectorised(|| extremes(steps.iter().copied())));
        if plain.bytes <= stepped.bytes + 1 {
            put_header(out, plain, 0, factor);
            out.put_signed(first.wrapping_add(plain.base.wrapping_mul(factor)));
            put_numbers(out, levels, plain);
        } else {
            put_header(out, stepped, STEPPED, factor);
            out.put_signed(first);
            out.put_signed(stepped.base);
            put_numbers(out, steps, stepped);
        }
    }
}

/// `length` numbers of `buffer`, holding anything.
#[inline]
fn scratch(buffer: &mut Vec<i64>, length: usize) -> &mut [i64] {
    buffer.resize(buffer.len().max(length), 0);
    &mut buffer[..length]
}

/// The greatest common divisor of `steps`: 0 if all are 0. It is a thousand million for times in
/// whole seconds, and 2^29 for the bits of floats that began as 32-bit ones.
fn common_factor(steps: &[i64]) -> i64 {
    let (mut factor, mut previous) = (0u64, 0);
    for &step in steps {
        if step != previous && step != 0 {
            previous = step;
            let mut other = step.unsigned_abs();
            while factor != 0 {
                (other, factor) = (factor, other % factor);
            }
            factor = other;
            if factor == 1 {
                break;
            }
        }
    }
    factor as i64
}

/// Divides multiples of `factor` by it, with a shift and a multiplication by its inverse modulo 2^64.
fn divide_exactly(lists: [&mut [i64]; 2], factor: i64) {
    let shift = factor.trailing_zeros();
    let odd = (factor as u64 >> shift) as i64;
    // Newton's method: an odd number is its own inverse to 3 bits, and each round doubles that.
    let inverse = (0..5).fold(odd, |x, _| x.wrapping_mul(2i64.wrapping_sub(odd.wrapping_mul(x))));
    for numbers in lists {
        numbers.iter_mut().for_each(|number| *number = (*number >> shift).wrapping_mul(inverse));
    }
}

fn put_header(out: &mut Vec<u8>, frame: Frame, form: u8, factor: i64) {
    let extras = (frame.patches as u64) << 1 | u64::from(factor != 1);
    out.put_u8((frame.width as u8).min(WIDTH_MASK) | form | if extras != 0 { EXTRAS } else { 0 });
    if extras != 0 {
        out.put_varint(extras);
    }
    if factor != 1 {
        out.put_varint(factor as u64);
    }
}

fn put_numbers(out: &mut Vec<u8>, numbers: &[i64], frame: Frame) {
    bits::pack(numbers, frame.base, frame.width, out);
    if frame.patches == 0 {
        return;
    }
    let mut next = 0;
    for (start, block) in (0..).step_by(64).zip(numbers.chunks(64)) {
        let mark = |marks, (bit, &number): (usize, &i64)| marks | u64::from(!frame.holds(number)) << bit;
        let mut outliers = vectorised(|| block.iter().enumerate().fold(0, mark));
        while outliers != 0 {
            let index = start + outliers.trailing_zeros() as usize;
            out.put_count(index - next);
            out.put_signed(numbers[index].wrapping_sub(frame.base));
            (next, outliers) = (index + 1, outliers & (outliers - 1));
        }
    }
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
        None if factor == 1 => numbers.iter_mut().for_each(|number| *number = value.wrapping_add(*number)),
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
