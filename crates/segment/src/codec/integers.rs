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

use windlass_base::{DecodeError, Reader, Writer, zigzag};

use super::bits::{self, MAX_PACKED_WIDTH, packed_bytes, width_for};

const WIDTH_MASK: u8 = 63;
const STEPPED: u8 = 64;
const EXTRAS: u8 = 128;
/// How many steps are looked at to find the typical one.
const SAMPLES: usize = 9;

/// Scratch space for encoding.
#[derive(Default)]
pub struct Encoder {
    steps: Vec<i64>,
}

/// The numbers from `base` that fit in `width` bits; the others are patches.
#[derive(Clone, Copy)]
struct Frame {
    base: i64,
    width: u32,
    patches: usize,
}

impl Encoder {
    /// Appends `values`, which is not empty.
    pub fn encode(&mut self, values: &[u64], out: &mut Vec<u8>) {
        let first = values[0] as i64;
        let steps = &mut self.steps;
        steps.clear();
        steps.extend(
            values.iter().zip(&values[1..]).map(|(before, after)| after.wrapping_sub(*before) as i64),
        );
        let factor = common_factor(steps);
        if factor == 0 {
            out.put_u8(0);
            return out.put_signed(first);
        }
        if factor != 1 {
            steps.iter_mut().for_each(|step| *step = step.wrapping_div(factor));
        }

        let (mut level, mut low, mut high, mut least, mut most) = (0i64, 0, 0, i64::MAX, i64::MIN);
        for &step in steps.iter() {
            level = level.wrapping_add(step);
            (low, high, least, most) = (low.min(level), high.max(level), least.min(step), most.max(step));
        }
        let (plain, stepped) = (Frame::spanning(low, high), fit(steps, least, most));
        if plain.bytes(values.len()) <= stepped.bytes(steps.len()) + 1 {
            put_header(out, plain, 0, factor);
            out.put_signed(first.wrapping_add(low.wrapping_mul(factor)));
            let mut level = low.wrapping_neg();
            let levels = (0..values.len()).map(|index| {
                let current = level;
                level = level.wrapping_add(steps.get(index).copied().unwrap_or(0));
                current as u64
            });
            bits::pack(levels, plain.width, out);
        } else {
            put_header(out, stepped, STEPPED, factor);
            out.put_signed(first);
            out.put_signed(stepped.base);
            put_steps(out, steps, stepped);
        }
    }
}

impl Frame {
    fn spanning(low: i64, high: i64) -> Self {
        Self { base: low, width: width_for(high.wrapping_sub(low) as u64), patches: 0 }
    }

    /// An estimate, taking a patch as three bytes.
    fn bytes(self, count: usize) -> usize {
        packed_bytes(count, self.width) + 3 * self.patches
    }

    #[inline]
    fn packed(self, step: i64) -> Option<u64> {
        let number = step.wrapping_sub(self.base) as u64;
        (number.checked_shr(self.width).unwrap_or(0) == 0).then_some(number)
    }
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

/// The cheapest frame for steps from `least` to `most`, leaving outliers to patches.
fn fit(steps: &[i64], least: i64, most: i64) -> Frame {
    let whole = Frame::spanning(least, most);
    if whole.width == 0 || steps.len() < 4 {
        return whole;
    }
    let mut samples: [i64; SAMPLES] =
        std::array::from_fn(|index| steps[index * (steps.len() - 1) / (SAMPLES - 1)]);
    samples.sort_unstable();
    let typical_spread = samples[SAMPLES - 2].wrapping_sub(samples[1]) as u64;
    if typical_spread > (most.wrapping_sub(least) as u64) / 3 {
        return whole;
    }

    let centre = samples[SAMPLES / 2];
    let distance = |step: i64| u64::BITS - zigzag(step.wrapping_sub(centre)).leading_zeros();
    let reach = cheapest_reach(steps.iter().map(|&step| distance(step)));
    // The sampled centre may be off, so steps one bit further out may fit in the same width.
    let (mut near, mut wider) = ((centre, centre), (centre, centre));
    for &step in steps {
        let within = |reach| if distance(step) <= reach { step } else { centre };
        near = (near.0.min(within(reach)), near.1.max(within(reach)));
        wider = (wider.0.min(within(reach + 1)), wider.1.max(within(reach + 1)));
    }
    let (near, wider) = (Frame::spanning(near.0, near.1), Frame::spanning(wider.0, wider.1));
    let frame = if wider.width == near.width { wider } else { near };
    if frame.width == whole.width {
        return whole;
    }
    Frame { patches: steps.iter().filter(|&&step| frame.packed(step).is_none()).count(), ..frame }
}

/// The width that costs least if numbers of more bits than it become patches.
fn cheapest_reach(lengths: impl ExactSizeIterator<Item = u32>) -> u32 {
    let (count, mut histogram) = (lengths.len(), [0usize; 65]);
    let longest = lengths.inspect(|&length| histogram[length as usize] += 1).max().unwrap_or(0) as usize;
    let (mut best, mut patch_bits) = ((usize::MAX, 0), 0);
    for width in (0..=longest).rev() {
        best = best.min((count * width + patch_bits, width));
        patch_bits += histogram[width] * 8 * (1 + width.div_ceil(7));
    }
    best.1 as u32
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

fn put_steps(out: &mut Vec<u8>, steps: &[i64], frame: Frame) {
    if frame.width > 0 {
        bits::pack(steps.iter().map(|&step| frame.packed(step).unwrap_or(0)), frame.width, out);
    }
    let outliers = steps.iter().enumerate().filter(|&(_, &step)| frame.packed(step).is_none());
    let mut next = 0;
    for (index, step) in outliers.take(frame.patches) {
        out.put_count(index - next);
        out.put_signed(step.wrapping_sub(frame.base));
        next = index + 1;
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
        Some(base) => numbers.iter_mut().for_each(|number| {
            value = value.wrapping_add(number.wrapping_add_signed(base).wrapping_mul(factor));
            *number = value;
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
