//! Lists of 32-bit words, each in as few bytes as it needs.
//!
//! ```text
//! words   a control byte for each four | the low bytes of each word
//! ```
//!
//! Two bits give a word's size, so four are packed or unpacked by one shuffle, with no branch. A list is padded with
//! zeros to a multiple of four.

use windlass_base::{DecodeError, Reader};

use super::CUT_SHORT;

pub(super) type Word = [u8; 4];
/// Four words, little-endian.
pub(super) type Quad = [u8; QUAD_BYTES];
pub(super) const QUAD_BYTES: usize = 16;
pub(super) const QUAD_WORDS: usize = QUAD_BYTES / size_of::<Word>();

/// How words are made small. Each is zigzagged last.
pub(super) trait Coding {
    /// Whether a word is taken as its difference from the one in the same place of the list before.
    const IS_STEP: bool;
    /// So many low bits move to the top, where they cost nothing while they are zero.
    const LOW_BITS: i32;
    const TABLES: &'static Tables;
}

/// A cell of the same type as the one before takes only the change in its payload.
pub(super) enum CellSteps {}
/// The same, of words that are differences already.
pub(super) enum TakenSteps {}
pub(super) enum WholeCells {}
pub(super) enum TailSteps {}
/// Any words that are often near zero.
pub(super) enum SmallWords {}

const STEP_TABLES: &Tables = &Tables::new([0, 1, 2, 4]);

impl Coding for CellSteps {
    const IS_STEP: bool = true;
    const LOW_BITS: i32 = crate::cell::TYPE_BITS as i32;
    const TABLES: &'static Tables = STEP_TABLES;
}

impl Coding for TakenSteps {
    const IS_STEP: bool = false;
    const LOW_BITS: i32 = CellSteps::LOW_BITS;
    const TABLES: &'static Tables = STEP_TABLES;
}

impl Coding for WholeCells {
    const IS_STEP: bool = false;
    const LOW_BITS: i32 = 0;
    const TABLES: &'static Tables = &Tables::new([0, 2, 3, 4]);
}

impl Coding for TailSteps {
    const IS_STEP: bool = true;
    const LOW_BITS: i32 = 0;
    const TABLES: &'static Tables = STEP_TABLES;
}

impl Coding for SmallWords {
    const IS_STEP: bool = false;
    const LOW_BITS: i32 = 0;
    const TABLES: &'static Tables = STEP_TABLES;
}

pub(super) struct Tables {
    /// The bytes that a word may take.
    widths: [u8; 4],
    /// Half a control byte, by which of eight bytes are zero.
    controls: [u8; 256],
    /// These three are by control byte. In a shuffle, a place with its top bit set gives zero.
    sizes: [u8; 256],
    packs: [Quad; 256],
    unpacks: [Quad; 256],
}

impl Tables {
    const fn new(widths: [u8; 4]) -> Self {
        let shuffles = [[0x80; QUAD_BYTES]; 256];
        let mut tables =
            Self { widths, controls: [0; 256], sizes: [0; 256], packs: shuffles, unpacks: shuffles };
        let mut index = 0;
        while index < 256 {
            let low = Self::code(widths, !index as u8 & 15);
            tables.controls[index] = low | Self::code(widths, !index as u8 >> 4) << 2;
            let mut byte = 0;
            while byte < QUAD_BYTES {
                if byte % 4 < widths[index >> (byte / 4 * 2) & 3] as usize {
                    tables.packs[index][tables.sizes[index] as usize] = byte as u8;
                    tables.unpacks[index][byte] = tables.sizes[index];
                    tables.sizes[index] += 1;
                }
                byte += 1;
            }
            index += 1;
        }
        tables
    }

    /// The narrowest width for a word, given which of its bytes are not zero.
    const fn code(widths: [u8; 4], used: u8) -> u8 {
        let mut code = 0;
        while used >> widths[code] != 0 {
            code += 1;
        }
        code as u8
    }

    #[inline(always)]
    fn control(&self, zeros: u16) -> usize {
        let [low, high] = zeros.to_le_bytes().map(|half| self.controls[usize::from(half)]);
        usize::from(low | high << 4)
    }
}

/// Makes `quads` hold `bytes`, and then zeros.
#[inline(always)]
pub(super) fn load(quads: &mut Vec<Quad>, bytes: &[u8]) {
    quads.resize(bytes.len().div_ceil(QUAD_BYTES), [0; QUAD_BYTES]);
    if let Some(last) = quads.last_mut() {
        *last = [0; QUAD_BYTES];
    }
    quads.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
}

#[inline(always)]
fn make_small<C: Coding>(word: u32) -> u32 {
    let zigzag = (word >> C::LOW_BITS << 1) ^ (word as i32 >> 31) as u32;
    zigzag & u32::MAX >> C::LOW_BITS | word.unbounded_shl(32 - C::LOW_BITS as u32)
}

/// The bytes that a word takes, besides its share of a control byte.
#[inline(always)]
pub(super) fn size<C: Coding>(word: u32) -> u32 {
    let (small, [none, short, long, all]) = (make_small::<C>(word), C::TABLES.widths.map(u32::from));
    let beyond = |width: u32, next: u32| if small >> (8 * width) == 0 { 0 } else { next - width };
    beyond(none, short) + beyond(short, long) + beyond(long, all)
}

/// Moves a list to the end of `out`.
pub(super) fn put_list<C: Coding>(list: &mut Vec<Word>, out: &mut Vec<u8>) {
    list.resize(list.len().next_multiple_of(QUAD_WORDS), [0; 4]);
    let (quads, start) = (list.as_flattened().as_chunks().0, out.len());
    out.resize(start + room(quads.len()), 0);
    let size = pack::<C>(quads, quads, &mut out[start..]);
    out.truncate(start + size);
    list.clear();
}

/// Appends a list of `count` words to `out`.
pub(super) fn take_list<C: Coding>(
    input: &mut Reader<'_>,
    count: usize,
    out: &mut Vec<Word>,
) -> Result<(), DecodeError> {
    let (start, quads) = (out.len(), count.div_ceil(QUAD_WORDS));
    // Each quad has a control byte, so nothing is allocated out of proportion to the input.
    if quads > input.rest().len() {
        return Err(CUT_SHORT);
    }
    out.resize(start + quads * QUAD_WORDS, [0; 4]);
    let size = unpack::<C>(input.rest(), out[start..].as_flattened_mut().as_chunks_mut().0);
    out.truncate(start + count);
    input.raw(size.ok_or(CUT_SHORT)?).map(drop)
}

/// The most that [`pack`] writes.
pub(super) const fn room(quads: usize) -> usize {
    quads * (1 + QUAD_BYTES)
}

/// Writes `new`, which is as long as `old`, at the start of `out`. Returns the size.
#[inline(always)]
pub(super) fn pack<C: Coding>(old: &[Quad], new: &[Quad], out: &mut [u8]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("ssse3") {
        // SAFETY: the processor has just been found to have it.
        return unsafe { x86::pack::<C>(old, new, out) };
    }
    pack_by::<C>(old, new, out, portable::pack::<C>)
}

/// Turns `quads` from the list before into the one at the start of `input`, and returns its size. `None` unless
/// [`QUAD_BYTES`] follow that.
#[inline(always)]
pub(super) fn unpack<C: Coding>(input: &[u8], quads: &mut [Quad]) -> Option<usize> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("ssse3") {
        // SAFETY: as above.
        return unsafe { x86::unpack::<C>(input, quads) };
    }
    unpack_by::<C>(input, quads, portable::unpack::<C>)
}

#[inline(always)]
fn pack_by<C: Coding>(
    old: &[Quad],
    new: &[Quad],
    out: &mut [u8],
    quad: impl Fn(&Quad, &Quad) -> (usize, Quad),
) -> usize {
    let ((controls, data), mut at) = (out.split_at_mut(new.len()), 0);
    for ((old, new), place) in old.iter().zip(new).zip(controls) {
        let (control, packed) = quad(old, new);
        *place = control as u8;
        data[at..at + QUAD_BYTES].copy_from_slice(&packed);
        at += usize::from(C::TABLES.sizes[control]);
    }
    new.len() + at
}

#[inline(always)]
fn unpack_by<C: Coding>(
    input: &[u8],
    quads: &mut [Quad],
    quad: impl Fn(&Quad, &Quad, usize) -> Quad,
) -> Option<usize> {
    let mut at = quads.len();
    for (&control, held) in input.get(..at)?.iter().zip(quads) {
        *held = quad(held, input.get(at..)?.first_chunk()?, control.into());
        at += usize::from(C::TABLES.sizes[usize::from(control)]);
    }
    (at + QUAD_BYTES <= input.len()).then_some(at)
}

mod portable {
    use super::{Coding, QUAD_BYTES, Quad, make_small};

    fn combine(a: &Quad, b: &Quad, each: impl Fn(u32, u32) -> u32) -> Quad {
        let word = |quad: &Quad, lane: usize| u32::from_le_bytes(quad.as_chunks().0[lane]);
        let words: [_; 4] = std::array::from_fn(|lane| each(word(a, lane), word(b, lane)).to_le_bytes());
        *words.as_flattened().first_chunk().expect("four words are a quad")
    }

    fn shuffle(quad: &Quad, places: Quad) -> Quad {
        places.map(|place| quad.get(usize::from(place)).copied().unwrap_or(0))
    }

    pub fn pack<C: Coding>(old: &Quad, new: &Quad) -> (usize, Quad) {
        let small = combine(old, new, |old, new| {
            make_small::<C>(if C::IS_STEP { new.wrapping_sub(old) } else { new })
        });
        let zeros = (0..QUAD_BYTES).fold(0, |zeros, byte| zeros | u16::from(small[byte] == 0) << byte);
        let control = C::TABLES.control(zeros);
        (control, shuffle(&small, C::TABLES.packs[control]))
    }

    pub fn unpack<C: Coding>(old: &Quad, packed: &Quad, control: usize) -> Quad {
        combine(old, &shuffle(packed, C::TABLES.unpacks[control]), |old, small| {
            let signed = (small << C::LOW_BITS >> 1 >> C::LOW_BITS) ^ (small & 1).wrapping_neg();
            let word = signed << C::LOW_BITS | small.unbounded_shr(32 - C::LOW_BITS as u32);
            if C::IS_STEP { old.wrapping_add(word) } else { word }
        })
    }
}

/// The same as [`portable`], at a tenth of the cost.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Coding, Quad, pack_by, unpack_by};

    #[inline(always)]
    fn vector(quad: &Quad) -> __m128i {
        // SAFETY: both are 16 bytes, of which any are valid.
        unsafe { std::mem::transmute(*quad) }
    }

    #[inline(always)]
    fn bytes(vector: __m128i) -> Quad {
        // SAFETY: as above.
        unsafe { std::mem::transmute(vector) }
    }

    #[inline]
    #[target_feature(enable = "ssse3")]
    pub fn pack<C: Coding>(old: &[Quad], new: &[Quad], out: &mut [u8]) -> usize {
        let (low, high) = (_mm_cvtsi32_si128(C::LOW_BITS), _mm_cvtsi32_si128(32 - C::LOW_BITS));
        pack_by::<C>(old, new, out, |old, new| {
            let word = if C::IS_STEP { _mm_sub_epi32(vector(new), vector(old)) } else { vector(new) };
            let doubled = _mm_slli_epi32::<1>(_mm_sra_epi32(word, low));
            let zigzag = _mm_xor_si128(doubled, _mm_srai_epi32::<31>(word));
            let small = _mm_or_si128(zigzag, _mm_sll_epi32(word, high));
            let control =
                C::TABLES.control(_mm_movemask_epi8(_mm_cmpeq_epi8(small, _mm_setzero_si128())) as u16);
            (control, bytes(_mm_shuffle_epi8(small, vector(&C::TABLES.packs[control]))))
        })
    }

    #[inline]
    #[target_feature(enable = "ssse3")]
    pub fn unpack<C: Coding>(input: &[u8], quads: &mut [Quad]) -> Option<usize> {
        let (low, high) = (_mm_cvtsi32_si128(C::LOW_BITS), _mm_cvtsi32_si128(32 - C::LOW_BITS));
        unpack_by::<C>(input, quads, |old, packed, control| {
            let small = _mm_shuffle_epi8(vector(packed), vector(&C::TABLES.unpacks[control]));
            let sign = _mm_srai_epi32::<31>(_mm_slli_epi32::<31>(small));
            let signed = _mm_xor_si128(_mm_srli_epi32::<1>(small), sign);
            let (payload, rest) = (_mm_sll_epi32(signed, low), _mm_srl_epi32(small, high));
            // The lowest of the bits that were moved has come down into the payload's top.
            let stray = _mm_slli_epi32::<31>(rest);
            let word = _mm_or_si128(_mm_xor_si128(payload, stray), rest);
            bytes(if C::IS_STEP { _mm_add_epi32(vector(old), word) } else { word })
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn both_ways_agree<C: Coding>() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let [old, new] = [(); 2].map(|()| {
                let word = |_| {
                    (rng.random::<i32>() >> rng.random_range(0..32) << rng.random_range(0..6)).to_le_bytes()
                };
                (0..12).flat_map(word).collect::<Vec<_>>().as_chunks().0.to_vec()
            });
            let (mut quick, mut plain) = ([0; 2 * room(3)], [0; 2 * room(3)]);
            let size = pack::<C>(&old, &new, &mut quick);
            assert_eq!(
                (size, plain.len()),
                (pack_by::<C>(&old, &new, &mut plain, portable::pack::<C>), quick.len())
            );
            assert_eq!(quick, plain);
            let (mut first, mut second) = (old.clone(), old);
            assert_eq!(unpack::<C>(&quick, &mut first), Some(size));
            assert_eq!(unpack_by::<C>(&quick, &mut second, portable::unpack::<C>), Some(size));
            assert_eq!((&first, &second), (&new, &new));
        }
    }

    #[test]
    fn every_processor_writes_the_same_bytes_and_reads_them_back() {
        both_ways_agree::<CellSteps>();
        both_ways_agree::<WholeCells>();
        both_ways_agree::<TailSteps>();
    }
}
