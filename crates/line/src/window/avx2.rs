//! The same answers in under half of the instructions, on most x86-64 processors since 2013.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::sync::LazyLock;

use super::{Vectors, Window};
use crate::number::{SHORT_BYTES, Short};

const LANES: usize = 16;

/// By where a number's whole part ends and where all of it does: the shuffle that moves its digits to the right end,
/// over the point. A place with its top bit set gives zero.
static ALIGNMENTS: [[[u8; LANES]; LANES]; LANES] = {
    let mut table = [[[0x80; LANES]; LANES]; LANES];
    let mut index = 0;
    while index < LANES * LANES {
        let (whole, end) = (index / LANES, index % LANES);
        let (mut from, mut to) = (end, LANES);
        while from > 0 {
            from -= 1;
            if from != whole {
                to -= 1;
                table[whole][end][to] = from as u8;
            }
        }
        index += 1;
    }
    table
};

/// Proof that the processor has these instructions.
#[derive(Clone, Copy)]
pub(crate) struct Avx2(());

impl Avx2 {
    #[inline(always)]
    pub fn detect() -> Option<Self> {
        static HAS_ALL: LazyLock<bool> = LazyLock::new(|| {
            is_x86_feature_detected!("avx2")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
        });
        HAS_ALL.then_some(Self(()))
    }

    /// Compiles `work`, which must be inlined, with them.
    #[inline(always)]
    pub fn run<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,bmi1,bmi2")]
        fn with_features<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        // SAFETY: the processor has them.
        unsafe { with_features(work) }
    }
}

impl Vectors for Avx2 {
    #[inline(always)]
    fn equal(self, a: &Window, b: &Window) -> u32 {
        // SAFETY: the processor has the instructions, and any bytes are a vector.
        unsafe {
            let [a, b] = [*a, *b].map(|window| transmute::<Window, __m256i>(window));
            _mm256_movemask_epi8(_mm256_cmpeq_epi8(a, b)) as u32
        }
    }

    #[inline(always)]
    fn tag_stops(self, text: &Window) -> u32 {
        // SAFETY: as above.
        unsafe {
            let text = transmute::<Window, __m256i>(*text);
            // Taken as signed, what is not ASCII is below the space too.
            let low = _mm256_cmpgt_epi8(_mm256_set1_epi8(b'!' as i8), text);
            let comma = _mm256_cmpeq_epi8(text, _mm256_set1_epi8(b',' as i8));
            let backslash = _mm256_cmpeq_epi8(text, _mm256_set1_epi8(b'\\' as i8));
            _mm256_movemask_epi8(_mm256_or_si256(low, _mm256_or_si256(comma, backslash))) as u32
        }
    }

    #[inline(always)]
    fn number(self, text: &[u8; SHORT_BYTES]) -> Option<Short> {
        let negative = text[0] == b'-';
        // SAFETY: as above.
        unsafe {
            let characters = transmute::<[u8; LANES], __m128i>(*text.first_chunk()?);
            let values = _mm_sub_epi8(characters, _mm_set1_epi8(b'0' as i8));
            let others =
                !(_mm_movemask_epi8(_mm_cmpeq_epi8(_mm_min_epu8(values, _mm_set1_epi8(9)), values)) as u32);
            let point = _mm_movemask_epi8(_mm_cmpeq_epi8(characters, _mm_set1_epi8(b'.' as i8))) as u32;
            let others = others ^ u32::from(negative);
            let first = others & others.wrapping_neg();
            let (whole, size) =
                (others.trailing_zeros() as usize, (others ^ (first & point)).trailing_zeros() as usize);
            if size >= LANES || whole == usize::from(negative) {
                return None;
            }
            // A minus sign becomes a leading zero.
            let digits = _mm_subs_epu8(characters, _mm_set1_epi8(b'0' as i8));
            let digits =
                _mm_shuffle_epi8(digits, transmute::<[u8; LANES], __m128i>(ALIGNMENTS[whole % LANES][size]));
            let pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10));
            let fours = _mm_madd_epi16(pairs, _mm_set1_epi32(1 << 16 | 100));
            let eights = _mm_madd_epi16(_mm_packus_epi32(fours, fours), _mm_set1_epi32(1 << 16 | 10_000));
            let halves = _mm_cvtsi128_si64(eights) as u64;
            let magnitude = (halves & 0xffff_ffff) * 100_000_000 + (halves >> 32);
            Some(Short { negative, magnitude, fraction: size - whole, size })
        }
    }
}
