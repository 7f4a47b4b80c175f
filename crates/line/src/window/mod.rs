//! Looking at 32 bytes of text at once. Each answer has a bit for each byte, the first lowest.

#[cfg(target_arch = "x86_64")]
mod avx2;

#[cfg(target_arch = "x86_64")]
pub(crate) use self::avx2::Avx2;
use crate::number::{self, SHORT_BYTES, Short};

pub(crate) const WINDOW: usize = 32;

pub(crate) type Window = [u8; WINDOW];

/// The instructions that the hottest loops are compiled for.
pub(crate) trait Vectors: Copy {
    fn equal(self, a: &Window, b: &Window) -> u32;

    /// The bytes that may end a tag's value or need a closer look: blanks, commas, backslashes and all but ASCII.
    fn tag_stops(self, text: &Window) -> u32;

    /// Gives up on a number of more than eight characters, not counting its sign.
    fn number(self, text: &[u8; SHORT_BYTES]) -> Option<Short>;
}

/// Those that every processor has.
#[derive(Clone, Copy)]
pub(crate) struct Baseline;

impl Vectors for Baseline {
    #[inline(always)]
    fn equal(self, a: &Window, b: &Window) -> u32 {
        equal(a, b)
    }

    #[inline(always)]
    fn tag_stops(self, text: &Window) -> u32 {
        find(&text.map(|byte| u8::from((byte as i8) < b'!' as i8 || byte == b',' || byte == b'\\')), 1)
    }

    #[inline(always)]
    fn number(self, text: &[u8; SHORT_BYTES]) -> Option<Short> {
        number::short(text)
    }
}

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
            #[cfg(target_arch = "x86_64")]
            if let Some(wide) = Avx2::detect() {
                assert_eq!(
                    (wide.equal(&same, &other), wide.tag_stops(&other)),
                    (expected, Baseline.tag_stops(&other))
                );
            }
        }
    }

    #[test]
    fn a_short_number_is_read_alike_by_every_processor() {
        const BYTES: &[u8; 8] = b"-.079i,\xb0";
        for case in 0..1 << 21 {
            let mut text = [b' '; SHORT_BYTES];
            (0..7).for_each(|place| text[place] = BYTES[case >> (3 * place) & 7]);
            let unsigned = text.strip_prefix(b"-").unwrap_or(&text);
            let digits = |text: &[u8]| text.iter().take_while(|byte| byte.is_ascii_digit()).count();
            let (whole, has_point) = (digits(unsigned), unsigned[digits(unsigned)] == b'.');
            let places = if has_point { digits(&unsigned[whole + 1..]) } else { 0 };
            let length = whole + usize::from(has_point) + places;
            let values = unsigned[..length].iter().filter(|byte| byte.is_ascii_digit());
            let magnitude = values.fold(0, |number, digit| number * 10 + u32::from(digit - b'0'));
            let negative = text[0] == b'-';
            let expected = (whole > 0).then_some(Short {
                negative,
                magnitude,
                fraction: length - whole,
                size: usize::from(negative) + length,
            });
            assert_eq!(Baseline.number(&text), expected);
            #[cfg(target_arch = "x86_64")]
            assert!(Avx2::detect().is_none_or(|wide| wide.number(&text) == expected));
        }
    }
}
