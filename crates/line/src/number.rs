//! Numbers and booleans.
//!
//! Digits are read eight at a time in a machine word. A loop over bytes would mispredict a branch
//! whenever a value is longer or shorter than the last, which costs more than the arithmetic.

use windlass_batch::{MAX_SCALE, Value};

use crate::text::{EACH_BYTE, byte, word};

/// The most digits that cannot overflow a `u64`.
pub(crate) const MAX_EXACT_DIGITS: usize = 19;
const POWERS_OF_TEN: [u64; MAX_EXACT_DIGITS] = {
    let (mut powers, mut exponent) = ([1; MAX_EXACT_DIGITS], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};
/// Room for a [`Short`], a suffix and a delimiter.
pub(crate) const SHORT_BYTES: usize = 17;

/// Why some text is not a value.
#[derive(Clone, Copy, Debug)]
pub(crate) enum BadValue {
    Malformed,
    OutOfRange,
    Unclosed,
    TooLong,
    NotUtf8,
}

/// Each byte of `text` as a digit's value, and the high bit of each byte that is not a digit.
#[inline(always)]
fn classify(text: u64) -> (u64, u64) {
    let values = text ^ (EACH_BYTE * 0x30);
    (values, (values.wrapping_add(EACH_BYTE * 0x76) | values) & (EACH_BYTE * 0x80))
}

/// The number that the first `count` digit values spell. Three multiplications join them in pairs.
#[inline(always)]
fn fold(values: u64, count: u32) -> u64 {
    let values = values.unbounded_shl(64 - 8 * count);
    let pairs = (values.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// Appends the digits at `at` to `number`, wrapping on overflow. Returns it and the offset after them.
#[inline(always)]
fn digits(body: &[u8], mut at: usize, mut number: u64) -> (u64, usize) {
    loop {
        let (values, others) = classify(word(body, at));
        let count = others.trailing_zeros() / 8;
        number = number.wrapping_mul(POWERS_OF_TEN[count as usize]).wrapping_add(fold(values, count));
        at += count as usize;
        if count < 8 {
            return (number, at);
        }
    }
}

/// An optional minus sign, digits, and perhaps a point and more digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Short {
    pub negative: bool,
    /// Of all the digits, which are at most eight.
    pub magnitude: u32,
    /// The bytes from the point on.
    pub fraction: usize,
    /// In bytes.
    pub size: usize,
}

/// Reads a number of up to eight characters, not counting its sign, from a single word.
#[inline(always)]
pub(crate) fn short(text: &[u8; SHORT_BYTES]) -> Option<Short> {
    let negative = text[0] == b'-';
    let sign = usize::from(negative);
    let text: &[u8; 9] = text[sign..].first_chunk()?;
    let (values, others) = classify(u64::from_le_bytes(*text.first_chunk()?));
    let whole = others.trailing_zeros() / 8;
    let (digits, end) = match text[whole as usize] {
        b'.' if whole < 8 => {
            let end = (others & others.wrapping_sub(1)).trailing_zeros() / 8;
            // The whole part moves up over the point.
            let through_point = others ^ others.wrapping_sub(1);
            ((values << 8 & through_point) | (values & !through_point), end)
        }
        _ => (values, whole),
    };
    let (magnitude, size) = (fold(digits, end) as u32, sign + end as usize);
    let is_all = end < 8 || !matches!(text[8], b'.' | b'0'..=b'9');
    (whole > 0 && is_all).then_some(Short { negative, magnitude, fraction: (end - whole) as usize, size })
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
    let Some(whole) = Whole::read(body, at) else { return without_whole_part(body, at) };
    let (mantissa, end, scale) = match byte(body, whole.end) {
        b'.' => {
            let (mantissa, end) = digits(body, whole.end + 1, whole.magnitude);
            (mantissa, end, end - whole.end - 1)
        }
        b'i' => return Ok((Value::Integer(whole.signed(body).ok_or(BadValue::OutOfRange)?), whole.end + 1)),
        b'u' => {
            let unsigned = whole.magnitude(body).filter(|_| !whole.negative);
            return Ok((Value::Unsigned(unsigned.ok_or(BadValue::OutOfRange)?), whole.end + 1));
        }
        _ => (whole.magnitude, whole.end, 0),
    };
    let plain = (end - whole.start <= MAX_EXACT_DIGITS) & (byte(body, end) | 0x20 != b'e');
    if plain && let Some(value) = of_digits(whole.negative, mantissa, scale) {
        return Ok((value, end));
    }
    let (float, end) = float(body, at)?;
    Ok((Value::Float(float), end))
}

/// The float with these digits, of which there are at most [`MAX_EXACT_DIGITS`] and not all after the point. `None` for -0.
#[inline(always)]
pub(crate) fn of_digits(negative: bool, mantissa: u64, scale: usize) -> Option<Value<'static>> {
    ((mantissa != 0) | !negative).then_some(())?;
    decimal(negative, mantissa, scale).or_else(|| {
        let float = quotient(mantissa, scale);
        Some(Value::Float(if negative { -float } else { float }))
    })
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

/// The float nearest to `mantissa / 10^scale`, for a mantissa that is not 0 and a scale below 19.
#[inline]
fn quotient(mantissa: u64, scale: usize) -> f64 {
    let divisor = POWERS_OF_TEN[scale];
    let (up, down) = (mantissa.leading_zeros(), divisor.leading_zeros());
    let (dividend, divisor) = (u128::from(mantissa << up) << 62, u128::from(divisor << down));
    // That has 62 or 63 bits. A float keeps 53, so the lowest can say that there was a remainder, and break a tie.
    let whole = dividend / divisor;
    let rounded = (whole as i64 | i64::from(whole * divisor != dividend)) as f64;
    rounded * f64::from_bits(u64::from(1023 + down - up - 62) << 52)
}

/// The digits before any exponent are known to be well formed. An `e` without digits is left
/// unread, for the caller to trip over.
#[inline(never)]
fn float(body: &[u8], at: usize) -> Result<(f64, usize), BadValue> {
    let (float, length) =
        fast_float2::parse_partial::<f64, _>(&body[at..]).map_err(|_| BadValue::Malformed)?;
    if float.is_finite() { Ok((float, at + length)) } else { Err(BadValue::OutOfRange) }
}

/// A boolean, or a float such as `.5`.
#[inline(always)]
fn without_whole_part(body: &[u8], at: usize) -> Result<(Value<'static>, usize), BadValue> {
    match byte(body, at + usize::from(byte(body, at) == b'-')) {
        b'.' => float(body, at).map(|(float, end)| (Value::Float(float), end)),
        _ => boolean(word(body, at))
            .map(|(boolean, length)| (Value::Boolean(boolean), at + length))
            .ok_or(BadValue::Malformed),
    }
}

/// The boolean that a word of text starts with, and its length.
#[inline(always)]
pub(crate) fn boolean(text: u64) -> Option<(bool, usize)> {
    Some(match &text.to_le_bytes() {
        [b't' | b'T', b'r', b'u', b'e', ..] | [b'T', b'R', b'U', b'E', ..] => (true, 4),
        [b'f' | b'F', b'a', b'l', b's', b'e', ..] | [b'F', b'A', b'L', b'S', b'E', ..] => (false, 5),
        [b't' | b'T', ..] => (true, 1),
        [b'f' | b'F', ..] => (false, 1),
        _ => return None,
    })
}
