//! Looking at 32 bytes of text at once. Each answer has a bit for each byte, the first lowest.

pub(crate) const WINDOW: usize = 32;

pub(crate) type Window = [u8; WINDOW];

/// The window at `at`, unless the text ends within it.
#[inline(always)]
pub(crate) fn at(text: &[u8], at: usize) -> Option<&Window> {
    text.get(at..)?.first_chunk()
}

#[inline(always)]
pub(crate) fn find(text: &Window, byte: u8) -> u32 {
    equal(text, &[byte; WINDOW])
}

#[inline(always)]
pub(crate) fn non_ascii(text: &Window) -> u32 {
    !find(&text.map(|byte| byte & 0x80), 0)
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn equal(a: &Window, b: &Window) -> u32 {
    use std::arch::x86_64::{_mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8};
    let half = |at: usize| {
        // SAFETY: every x86-64 processor has SSE2, and `at` is 0 or 16, which leaves 16 bytes to load.
        unsafe {
            let (a, b) = (_mm_loadu_si128(a[at..].as_ptr().cast()), _mm_loadu_si128(b[at..].as_ptr().cast()));
            _mm_movemask_epi8(_mm_cmpeq_epi8(a, b)) as u32
        }
    };
    half(0) | half(16) << 16
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) use equal_by_words as equal;

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
pub(crate) fn equal_by_words(a: &Window, b: &Window) -> u32 {
    const LOW_BITS: u64 = crate::text::EACH_BYTE * 0x7f;
    /// Multiplying by this moves the top bit of each byte to the top byte.
    const GATHER: u64 = 0x0002_0408_1020_4081;
    let word = |text: &Window, index: usize| u64::from_le_bytes(text.as_chunks().0[index]);
    (0..WINDOW / 8).fold(0, |found, index| {
        let different = word(a, index) ^ word(b, index);
        let same = !(((different & LOW_BITS) + LOW_BITS) | different | LOW_BITS);
        found | ((same.wrapping_mul(GATHER) >> 56) as u32) << (8 * index)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_comparisons_mark_exactly_the_equal_bytes() {
        for (place, byte) in (0..WINDOW).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
            let (same, mut other) = ([b'='; WINDOW], [b'='; WINDOW]);
            other[place] = byte;
            let expected = !(u32::from(byte != b'=') << place);
            assert_eq!((equal(&same, &other), equal_by_words(&same, &other)), (expected, expected));
            assert_eq!(non_ascii(&other), u32::from(byte >> 7) << place);
        }
    }
}
