//! Many fields at once, where a line has them in the order of its table, on processors with AVX-512.
//!
//! One field after another is a chain: each begins where the last was found to end. Here the text is taken 64 bytes at a
//! time, whatever it holds, and its bytes are dealt to two streams. The names must equal the layout's spellings, which lie
//! in the same order. The values are then read eight at a time. `journal/parser.md` has the measurements.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::sync::LazyLock;

use memchr::memrchr;
use windlass_base::{ColumnId, ColumnKind};
use windlass_batch::{Cell, Fields, Value};

use crate::layout::{MAX_STRETCH, Stretch};
use crate::number;

const CHUNK: usize = 64;
const LANES: usize = 8;
/// The values of one call end with the chunk that takes them past this.
const VALUE_BYTES: usize = 2048;

/// Proof that the processor has the instructions, and the room that they work in.
#[derive(Debug)]
pub(crate) struct Stretcher {
    /// Each is followed by a comma.
    values: [u8; VALUE_BYTES + 3 * CHUNK],
    cells: [[u8; 4]; MAX_STRETCH + LANES],
    /// The values that are no short numbers: the place in `cells` of each, and above that its offset in `values`.
    others: [u32; MAX_STRETCH + LANES],
}

/// The fields at the start of a text.
#[derive(Clone, Copy, Default)]
pub(crate) struct Read {
    pub count: usize,
    /// With the comma or space after the last.
    pub bytes: usize,
}

impl Stretcher {
    fn is_possible() -> bool {
        macro_rules! has {
            ($($feature:tt)*) => { true $(& is_x86_feature_detected!($feature))* };
        }
        static HAS_ALL: LazyLock<bool> = LazyLock::new(|| {
            has!("avx512f" "avx512bw" "avx512cd" "avx512vl" "avx512vbmi" "avx512vbmi2")
                && has!("bmi1" "bmi2" "lzcnt" "popcnt" "pclmulqdq")
        });
        *HAS_ALL
    }

    pub fn new() -> Option<Box<Self>> {
        // SAFETY: it is all integers.
        Self::is_possible().then(|| unsafe { Box::new_zeroed().assume_init() })
    }

    /// Sets the fields that `text` begins with, as far as they are those of `stretch` and are whole. `None` if
    /// one of them has a bad value.
    pub fn read(&mut self, text: &[u8], stretch: Stretch<'_>, fields: &mut Fields) -> Option<Read> {
        // SAFETY: `self` exists, so the processor has the features.
        unsafe { self.read_with_features(text, stretch, fields) }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512cd,avx512vl,avx512vbmi,avx512vbmi2")]
    #[target_feature(enable = "bmi1,bmi2,lzcnt,popcnt,pclmulqdq")]
    fn read_with_features(&mut self, text: &[u8], stretch: Stretch<'_>, fields: &mut Fields) -> Option<Read> {
        let read = self.deal(text, stretch);
        let Some(others) = self.read_short_values(read.count, stretch.kinds) else {
            return Some(Read::default());
        };
        if read.count == 0 || !fields.try_append(stretch.first, &self.cells[..read.count], others) {
            return Some(Read::default());
        }
        for &other in &self.others[..others] {
            let (place, start) = (other & 0xffff, (other >> 16) as usize);
            let text = &self.values[start..];
            let (value, end) = text
                .first_chunk()
                .and_then(|it| long_decimal(it))
                .or_else(|| number::unquoted(text, 0).ok())?;
            let is_right = text[end] == b',' && value.kind() as u8 == stretch.kinds[place as usize];
            (is_right && fields.set(ColumnId(stretch.first.0 + place), value)).then_some(())?;
        }
        Some(read)
    }

    /// Checks the names, and fills `self.values`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt,pclmulqdq")]
    fn deal(&mut self, text: &[u8], stretch: Stretch<'_>) -> Read {
        let (mut count, mut at, mut spelt, mut kept, mut carry) = (0, 0, 0, 0, 0);
        loop {
            let chunk = load(text, at);
            let commas = find(chunk, b',');
            let marks = commas | find(chunk, b'=');
            let odd = prefix_xor(marks) ^ carry;
            // From after an `=` through the next comma. A stray one of either spoils a name or a value.
            let in_value = odd ^ marks;
            let wrong = _mm512_cmpneq_epi8_mask(gather(!in_value, chunk), load(stretch.spellings, spelt));
            let stops = _pdep_u64(wrong, !in_value) | _mm512_cmple_epu8_mask(chunk, splat(b' '));
            self.values[kept..][..CHUNK].copy_from_slice(&bytes(gather(in_value, chunk)));
            if stops != 0 || kept > VALUE_BYTES {
                let stop = (stops | 1 << 63).trailing_zeros();
                count += _bzhi_u64(commas, stop).count_ones() as usize;
                let (kept, at) = (kept + _bzhi_u64(in_value, stop).count_ones() as usize, at + stop as usize);
                if in_value >> stop & 1 == 1 && text.get(at) == Some(&b' ') {
                    self.values[kept] = b',';
                    return Read { count: count + 1, bytes: at + 1 };
                }
                return Read { count, bytes: memrchr(b',', &text[..at]).map_or(0, |last| last + 1) };
            }
            (spelt, kept) = (spelt + in_value.count_zeros() as usize, kept + in_value.count_ones() as usize);
            (count, at, carry) =
                (count + commas.count_ones() as usize, at + CHUNK, (odd as i64 >> 63) as u64);
        }
    }

    /// Fills `self.cells` and `self.others`, and returns the number of those. `None` if a value is longer than a chunk.
    #[inline]
    #[target_feature(
        enable = "avx512f,avx512bw,avx512cd,avx512vl,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt"
    )]
    fn read_short_values(&mut self, count: usize, kinds: &[u8]) -> Option<usize> {
        let (places, lane_of) =
            (vector(std::array::from_fn(|it| it as u8)), vector(std::array::from_fn(|it| it as u8 / 8)));
        let from_end = vector(std::array::from_fn(|it| (it as u8 % 8).wrapping_sub(8)));
        let wide = |word: u64| _mm512_set1_epi64(word as i64);
        let [integer, decimal] = [true, false].map(|it| wide(Cell::number(it, false, 0, 0).bits().into()));
        let (mut done, mut at, mut others) = (0, 0, 0);
        while done < count {
            let text = vector(*self.values[at..].first_chunk()?);
            let commas = _pdep_u64(0xff >> LANES.saturating_sub(count - done), find(text, b','));
            if commas == 0 {
                return None;
            }
            // From here on each value has a lane of eight bytes. These are places in `text`, alike in all bytes of a lane.
            let listed = gather(commas, places);
            let end = _mm512_permutexvar_epi8(lane_of, listed);
            let start = _mm512_alignr_epi64::<7>(_mm512_add_epi8(end, splat(1)), splat(0));
            let minus = find(_mm512_permutexvar_epi8(start, text), b'-');
            let suffix = find(_mm512_permutexvar_epi8(_mm512_sub_epi8(end, splat(1)), text), b'i');
            let first = _mm512_mask_add_epi8(start, minus, start, splat(1));
            let end = _mm512_mask_sub_epi8(end, suffix, end, splat(1));
            let place = _mm512_add_epi8(end, from_end);
            let characters =
                _mm512_mask_permutexvar_epi8(splat(b'0'), _mm512_cmpge_epi8_mask(place, first), place, text);

            let digits = _mm512_sub_epi8(characters, splat(b'0'));
            let (is_digit, is_point) = (_mm512_cmplt_epu8_mask(digits, splat(10)), find(characters, b'.'));
            let is_leading_point = _mm512_mask_cmpeq_epi8_mask(is_point, place, first);
            let is_length_wrong =
                _mm512_cmpge_epu8_mask(_mm512_sub_epi8(_mm512_sub_epi8(end, first), splat(1)), splat(8));
            let faults = _mm512_movm_epi8(!(is_digit | is_point) | is_leading_point | is_length_wrong);
            let point = _mm512_maskz_mov_epi8(is_point, splat(1));
            let has_point = _mm512_test_epi64_mask(point, point);
            let before_point = _mm512_maskz_sub_epi64(has_point, point, wide(1));
            // The whole part moves up over the point.
            let digits = _mm512_maskz_mov_epi8(is_digit, digits);
            let whole = _mm512_slli_epi64::<8>(_mm512_and_si512(before_point, digits));
            let digits = _mm512_or_si512(whole, _mm512_andnot_si512(before_point, digits));
            let pairs = _mm512_maddubs_epi16(digits, _mm512_set1_epi16(1 << 8 | 10));
            let fours = _mm512_madd_epi16(pairs, _mm512_set1_epi32(1 << 16 | 100));
            let magnitude =
                _mm512_add_epi64(_mm512_mul_epu32(fours, wide(10_000)), _mm512_srli_epi64::<32>(fours));

            let [negative, is_integer] =
                [minus, suffix].map(|bytes| _pext_u64(bytes, crate::text::EACH_BYTE) as u8);
            let kind = _mm512_mask_mov_epi64(
                wide(ColumnKind::Float as u64),
                is_integer,
                wide(ColumnKind::Integer as u64),
            );
            let wanted = _mm512_cvtepu8_epi64(_mm512_castsi512_si128(load(kinds, done)));
            let is_short = _mm512_mask_cmpeq_epi64_mask(_mm512_testn_epi64_mask(faults, faults), kind, wanted)
                & _mm512_testn_epi64_mask(point, before_point)
                & !(has_point & is_integer)
                // A mantissa has no negative zero.
                & !_mm512_mask_testn_epi64_mask(negative, magnitude, magnitude);
            let scale = _mm512_maskz_srli_epi64::<3>(has_point, _mm512_lzcnt_epi64(point));
            let payload = _mm512_mask_sub_epi64(magnitude, negative, wide(0), magnitude);
            let kind = _mm512_mask_mov_epi64(_mm512_add_epi64(decimal, scale), is_integer, integer);
            let cells = _mm512_or_si512(_mm512_slli_epi64::<{ Cell::TYPE_BITS }>(payload), kind);
            // SAFETY: any bytes are valid in both.
            let cells = unsafe {
                transmute::<__m256i, [[u8; 4]; LANES]>(_mm512_maskz_cvtepi64_epi32(is_short, cells))
            };
            self.cells[done..][..LANES].copy_from_slice(&cells);

            let taken = commas.count_ones();
            let is_other = !is_short & _bzhi_u32(0xff, taken) as u8;
            let start = _mm256_slli_epi32::<16>(_mm512_cvtepi64_epi32(_mm512_srli_epi64::<56>(start)));
            let lanes = _mm256_add_epi32(
                _mm256_set1_epi32((at << 16 | done) as i32),
                _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
            );
            let all = _mm256_add_epi32(lanes, start);
            let found = _mm256_mask_compress_epi32(all, is_other, all);
            // SAFETY: as above.
            self.others[others..][..LANES]
                .copy_from_slice(&unsafe { transmute::<__m256i, [u32; LANES]>(found) });
            others += is_other.count_ones() as usize;
            (done, at) = (done + taken as usize, at + CHUNK - commas.leading_zeros() as usize);
        }
        Some(others)
    }
}

/// A number with a point and no exponent that ends at a comma, and its length.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")]
fn long_decimal(text: &[u8; 32]) -> Option<(Value<'static>, usize)> {
    // SAFETY: any bytes are valid in both.
    let [characters, places] =
        [*text, std::array::from_fn(|it| it as u8)].map(|it| unsafe { transmute::<[u8; 32], __m256i>(it) });
    let (negative, digits) = (text[0] == b'-', _mm256_sub_epi8(characters, _mm256_set1_epi8(b'0' as i8)));
    let is_digit = _mm256_cmplt_epu8_mask(digits, _mm256_set1_epi8(10));
    let others = !is_digit ^ u32::from(negative);
    let (point, size) = (others.trailing_zeros() as usize, _blsr_u32(others).trailing_zeros() as usize);
    let count = size.checked_sub(1 + usize::from(negative))?;
    if count > number::MAX_EXACT_DIGITS
        || point == usize::from(negative)
        || [text[point], text[size]] != *b".,"
    {
        return None;
    }
    let places = _mm256_sub_epi8(places, _mm256_set1_epi8(32 - count as i8));
    let digits = _mm256_mask_compress_epi8(digits, is_digit, digits);
    let digits = _mm256_maskz_permutexvar_epi8(!_mm256_movepi8_mask(places), places, digits);
    let pairs = _mm256_maddubs_epi16(digits, _mm256_set1_epi16(1 << 8 | 10));
    let fours = _mm256_cvtepi32_epi16(_mm256_madd_epi16(pairs, _mm256_set1_epi32(1 << 16 | 100)));
    // SAFETY: as above.
    let [_, high, middle, low] =
        unsafe { transmute::<__m128i, [u32; 4]>(_mm_madd_epi16(fours, _mm_set1_epi32(1 << 16 | 10_000))) }
            .map(u64::from);
    Some((
        number::of_digits(negative, (high * 100_000_000 + middle) * 100_000_000 + low, size - point - 1)?,
        size,
    ))
}

/// The chunk at `at`, with zeros where the slice has ended.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,bmi2")]
fn load(from: &[u8], at: usize) -> __m512i {
    let rest = from.get(at..).unwrap_or_default();
    match rest.first_chunk() {
        Some(&chunk) => vector(chunk),
        // SAFETY: only the bytes of the mask are read, and those are the slice's.
        None => unsafe {
            _mm512_maskz_loadu_epi8(_bzhi_u64(u64::MAX, rest.len() as u32), rest.as_ptr().cast())
        },
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(byte: u8) -> __m512i {
    _mm512_set1_epi8(byte as i8)
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn find(chunk: __m512i, byte: u8) -> u64 {
    _mm512_cmpeq_epi8_mask(chunk, splat(byte))
}

/// Moves the `wanted` bytes to the front, and leaves the rest as it is. On AMD's processors, the form that zeroes the rest
/// waits for whatever was last in its register, which would chain each round of a loop to the one before.
#[inline]
#[target_feature(enable = "avx512vbmi2")]
fn gather(wanted: u64, chunk: __m512i) -> __m512i {
    _mm512_mask_compress_epi8(chunk, wanted, chunk)
}

/// Each bit is set if an odd number of those up to it are.
#[inline]
#[target_feature(enable = "pclmulqdq")]
fn prefix_xor(bits: u64) -> u64 {
    _mm_cvtsi128_si64(_mm_clmulepi64_si128::<0>(_mm_cvtsi64_si128(bits as i64), _mm_set1_epi8(-1))) as u64
}

#[inline(always)]
fn vector(bytes: [u8; CHUNK]) -> __m512i {
    // SAFETY: any bytes are valid in both.
    unsafe { transmute(bytes) }
}

#[inline(always)]
fn bytes(vector: __m512i) -> [u8; CHUNK] {
    // SAFETY: as above.
    unsafe { transmute(vector) }
}
