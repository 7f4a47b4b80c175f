//! Numbers and booleans.
//!
//! Digits are read eight at a time in a machine word. A loop over bytes would mispredict a branch
//! whenever a value is longer or shorter than the last, which costs more than the arithmetic.

use windlass_batch::{MAX_SCALE, Value};

use crate::text::{EACH_BYTE, byte, word};

/// The most digits that cannot overflow a `u64`.
const MAX_EXACT_DIGITS: usize = 19;
const POWERS_OF_TEN: [u64; 9] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// Why some text is not a value.
#[derive(Clone, Copy, Debug)]
pub(crate) enum BadValue {
    Malformed,
    OutOfRange,
    Unclosed,
    TooLong,
    NotUtf8,
}

/// Appends the digits at `at` to `number`, wrapping on overflow. Returns it and the offset after them.
#[inline(always)]
fn digits(body: &[u8], mut at: usize, mut number: u64) -> (u64, usize) {
    loop {
        let values = word(body, at) ^ (EACH_BYTE * 0x30);
        let above_nine = (values.wrapping_add(EACH_BYTE * 0x76) | values) & (EACH_BYTE * 0x80);
        let count = above_nine.trailing_zeros() / 8;
        // With the digits at the word's far end, three multiplications fold them in pairs.
        let mut folded = values.unbounded_shl(64 - 8 * count);
        folded = (folded.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
        folded = (folded.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
        folded = folded.wrapping_mul(10_000 << 32 | 1) >> 32;
        number = number.wrapping_mul(POWERS_OF_TEN[count as usize]).wrapping_add(folded);
        at += count as usize;
        if count < 8 {
            return (number, at);
        }
    }
}

/// Digits with an optional minus sign.
struct Whole {
    negative: bool,
    /// Wrapped if there are too many digits.
    magnitude: u64,
    start: usize,
    end: usize,
}

impl Whole {
    #[inline(always)]
    fn read(body: &[u8], at: usize) -> Option<Self> {
        let negative = byte(body, at) == b'-';
        let start = at + usize::from(negative);
        let (magnitude, end) = digits(body, start, 0);
        (end > start).then_some(Self { negative, magnitude, start, end })
    }

    #[inline(always)]
    fn magnitude(&self, body: &[u8]) -> Option<u64> {
        if self.end - self.start <= MAX_EXACT_DIGITS {
            return Some(self.magnitude);
        }
        str::from_utf8(&body[self.start..self.end]).ok()?.parse().ok()
    }

    #[inline(always)]
    fn signed(&self, body: &[u8]) -> Option<i64> {
        let magnitude = i128::from(self.magnitude(body)?);
        i64::try_from(if self.negative { -magnitude } else { magnitude }).ok()
    }
}

/// Reads an integer without a suffix. The inner `None` means overflow.
#[inline]
pub(crate) fn integer(body: &[u8], at: usize) -> Option<(Option<i64>, usize)> {
    Whole::read(body, at).map(|whole| (whole.signed(body), whole.end))
}

/// Reads an unquoted field value. The caller checks that a delimiter follows it.
#[inline(always)]
pub(crate) fn unquoted(body: &[u8], at: usize) -> Result<(Value<'static>, usize), BadValue> {
    let Some(whole) = Whole::read(body, at) else { return boolean(body, at) };
    let (mantissa, end, scale) = match byte(body, whole.end) {
        b'.' => match digits(body, whole.end + 1, whole.magnitude) {
            (_, end) if end == whole.end + 1 => return Err(BadValue::Malformed),
            (mantissa, end) => (mantissa, end, end - whole.end - 1),
        },
        b'i' => return Ok((Value::Integer(whole.signed(body).ok_or(BadValue::OutOfRange)?), whole.end + 1)),
        b'u' => {
            let unsigned = whole.magnitude(body).filter(|_| !whole.negative);
            return Ok((Value::Unsigned(unsigned.ok_or(BadValue::OutOfRange)?), whole.end + 1));
        }
        _ => (whole.magnitude, whole.end, 0),
    };
    let plain = (end - whole.start <= MAX_EXACT_DIGITS) & (byte(body, end) | 0x20 != b'e');
    // A mantissa has no negative zero.
    if plain & ((mantissa != 0) | !whole.negative)
        && let Some(value) = decimal(whole.negative, mantissa, scale)
    {
        return Ok((value, end));
    }
    let (float, end) = float(body, at)?;
    Ok((Value::Float(float), end))
}

#[inline(always)]
fn decimal(negative: bool, mut mantissa: u64, mut scale: usize) -> Option<Value<'static>> {
    // `printf("%f")` pads to six places, and the padding should not push a value out of its cell.
    while (mantissa >= 1 << 27) | (scale > MAX_SCALE.into()) {
        if scale == 0 || !mantissa.is_multiple_of(10) {
            return None;
        }
        (mantissa, scale) = (mantissa / 10, scale - 1);
    }
    let mantissa = mantissa as i32;
    Some(Value::Decimal { mantissa: if negative { -mantissa } else { mantissa }, scale: scale as u8 })
}

/// The digits before any exponent are known to be well formed. An `e` without digits is left
/// unread, for the caller to trip over.
#[inline(never)]
fn float(body: &[u8], at: usize) -> Result<(f64, usize), BadValue> {
    let (float, length) =
        fast_float2::parse_partial::<f64, _>(&body[at..]).map_err(|_| BadValue::Malformed)?;
    if float.is_finite() { Ok((float, at + length)) } else { Err(BadValue::OutOfRange) }
}

#[inline(always)]
fn boolean(body: &[u8], at: usize) -> Result<(Value<'static>, usize), BadValue> {
    let (boolean, length) = match &word(body, at).to_le_bytes() {
        [b't' | b'T', b'r', b'u', b'e', ..] | [b'T', b'R', b'U', b'E', ..] => (true, 4),
        [b'f' | b'F', b'a', b'l', b's', b'e', ..] | [b'F', b'A', b'L', b'S', b'E', ..] => (false, 5),
        [b't' | b'T', ..] => (true, 1),
        [b'f' | b'F', ..] => (false, 1),
        _ => return Err(BadValue::Malformed),
    };
    Ok((Value::Boolean(boolean), at + length))
}
