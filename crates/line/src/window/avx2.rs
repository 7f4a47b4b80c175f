//! The same answers in under half of the instructions, on most x86-64 processors since 2013.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::sync::LazyLock;

use super::{Vectors, Window};
use crate::number::{SHORT_BYTES, Short};

const LANES: usize = 16;
const DIGITS: usize = 8;

/// By the length of a number's whole part, and that of its point and fraction: the shuffle that moves its digits to the
/// right end of eight bytes. A place with its top bit set gives zero.
static ALIGNMENTS: [[[u8; DIGITS]; LANES]; LANES] = {
    let mut table = [[[0x80; DIGITS]; LANES]; LANES];
    let mut index = 0;
    while index < LANES * LANES {
        let (whole, fraction) = (index / LANES, index % LANES);
        let (mut from, mut to) = (whole + fraction, DIGITS);
        while from > 0 && to > 0 {
            from -= 1;
            if from != whole {
                to -= 1;
                table[whole][fraction][to] = from as u8;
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
            let (sign, fraction) = (usize::from(negative), size - whole);
            if size - sign > DIGITS || whole == sign {
                return None;
            }
            // A minus sign becomes a leading zero.
            let digits = _mm_subs_epu8(characters, _mm_set1_epi8(b'0' as i8));
            let alignment = i64::from_le_bytes(ALIGNMENTS[whole % LANES][fraction % LANES]);
            let digits = _mm_shuffle_epi8(digits, _mm_cvtsi64_si128(alignment));
            let pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10));
            let fours = _mm_madd_epi16(pairs, _mm_set1_epi32(1 << 16 | 100));
            let eight = _mm_madd_epi16(_mm_packus_epi32(fours, fours), _mm_set1_epi32(1 << 16 | 10_000));
            Some(Short { negative, magnitude: _mm_cvtsi128_si32(eight) as u32, fraction, size })
        }
    }
}
