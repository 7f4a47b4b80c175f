//! What a sensor reads at a given sample, in constant time.
//!
//! A random walk's value is the sum of all its steps so far, which a checker cannot afford to add up for
//! every point. [`Walks`] keeps running sums of two long sequences of random digits, one of base 7 and one
//! of base 15. A series enters each at its own offset and takes `15 * a + b` as its step, which is uniform
//! on -52..=52 and independent of its other steps. There are 2^32 pairs of offsets, so series share no runs
//! of steps that a compressor could match.

use super::random::{Rng, below, hash, unit};

const WALK_BITS: u32 = 16;
const WALK_LENGTH: usize = 1 << WALK_BITS;
const LARGEST_STEP: i64 = 52;
/// Keeps counters positive throughout the history, whose samples are negative.
const COUNTER_START: i64 = 50_000_000;
const STATES: [&str; 6] = ["running", "idle", "curtailed", "grid fault", "maintenance", "starting up"];

/// How a field behaves over time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Signal {
    Walk {
        decimals: u8,
    },
    Step {
        decimals: u8,
    },
    Constant {
        decimals: u8,
    },
    /// A walk with noise in every bit of the mantissa.
    Precise,
    Integer,
    Counter,
    Flag,
    State,
}

impl Signal {
    /// The signal at `position` in `[0, 1)` of the mix. The first two fields of every table are walks, so
    /// the shares here are those that bring the whole to 70, 10, 15 and 5 percent.
    pub(super) fn at(position: f64, decimals: u8) -> Self {
        match position {
            ..0.480 => Self::Walk { decimals },
            ..0.605 => Self::Step { decimals },
            ..0.688 => Self::Constant { decimals },
            ..0.792 => Self::Precise,
            ..0.870 => Self::Integer,
            ..0.948 => Self::Counter,
            ..0.979 => Self::Flag,
            _ => Self::State,
        }
    }

    pub fn is_numeric(self) -> bool {
        !matches!(self, Self::Flag | Self::State)
    }
}

/// One field value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value {
    /// The float `digits / 10^decimals`.
    Decimal {
        digits: i64,
        decimals: u8,
    },
    Float(f64),
    Integer(i64),
    Boolean(bool),
    Text(&'static str),
}

impl Value {
    /// The value as a float, if it is a number. One division of exact operands rounds as parsing does.
    #[inline]
    pub fn number(self) -> Option<f64> {
        match self {
            Self::Decimal { digits, decimals } => {
                Some(digits as f64 / [1.0, 1e1, 1e2, 1e3][decimals as usize])
            }
            Self::Float(value) => Some(value),
            Self::Integer(value) => Some(value as f64),
            Self::Boolean(_) | Self::Text(_) => None,
        }
    }

    /// Whether a cell of a JSON query result is exactly this value, in the right type.
    pub fn matches(self, cell: &serde_json::Value) -> bool {
        match self {
            Self::Decimal { .. } | Self::Float(_) => cell.is_f64() && cell.as_f64() == self.number(),
            Self::Integer(value) => cell.as_i64() == Some(value),
            Self::Boolean(value) => cell.as_bool() == Some(value),
            Self::Text(value) => cell.as_str() == Some(value),
        }
    }

    /// Appends the value in line protocol.
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Decimal { digits, decimals } => write_decimal(digits, decimals as usize, out),
            Self::Float(value) => out.extend_from_slice(ryu::Buffer::new().format_finite(value).as_bytes()),
            Self::Integer(value) => {
                out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
                out.push(b'i');
            }
            Self::Boolean(value) => out.extend_from_slice(if value { b"true" } else { b"false" }),
            Self::Text(value) => {
                out.push(b'"');
                out.extend_from_slice(value.as_bytes());
                out.push(b'"');
            }
        }
    }
}

#[inline]
fn write_decimal(digits: i64, decimals: usize, out: &mut Vec<u8>) {
    if digits < 0 {
        out.push(b'-');
    }
    let mut buffer = itoa::Buffer::new();
    let text = buffer.format(digits.unsigned_abs()).as_bytes();
    out.extend(std::iter::repeat_n(b'0', (decimals + 1).saturating_sub(text.len())));
    out.extend_from_slice(text);
    out.insert(out.len() - decimals, b'.');
}

/// The running sums behind every walk.
pub(super) struct Walks {
    coarse: Vec<i32>,
    fine: Vec<i32>,
}

impl Walks {
    pub(super) fn new(rng: &mut Rng) -> Self {
        let mut sums = |base: usize| {
            let mut sums = vec![0; WALK_LENGTH + 1];
            for index in 0..WALK_LENGTH {
                sums[index + 1] = sums[index] + rng.below(base) as i32 - base as i32 / 2;
            }
            sums
        };
        Self { coarse: sums(7), fine: sums(15) }
    }

    #[inline]
    fn walk(&self, series: u64, sample: i64) -> i64 {
        let sum = |sums: &[i32], offset: u64| {
            let index = sample + offset as i64 % WALK_LENGTH as i64;
            (index >> WALK_BITS) * i64::from(sums[WALK_LENGTH])
                + i64::from(sums[index as usize % WALK_LENGTH])
        };
        15 * sum(&self.coarse, series & 0xffff) + sum(&self.fine, (series >> 16) & 0xffff)
    }

    /// The reading of the series whose key is the hash `series`.
    #[inline]
    pub(super) fn value(&self, signal: Signal, series: u64, sample: i64) -> Value {
        let base = below(series, 100_000) as i64;
        // A draw that holds for between 10 and 265 samples.
        let held = || hash(series, sample.div_euclid(10 + (series & 0xff) as i64) as u64);
        match signal {
            Signal::Walk { decimals } => {
                Value::Decimal { digits: base + self.walk(series, sample), decimals }
            }
            Signal::Step { decimals } => {
                Value::Decimal { digits: base + below(held(), 2000) as i64, decimals }
            }
            Signal::Constant { decimals } => Value::Decimal { digits: base, decimals },
            Signal::Precise => {
                let noise = unit(hash(series, sample as u64));
                Value::Float(((base + self.walk(series, sample)) as f64 + noise) / 100.0)
            }
            Signal::Integer => Value::Integer(base + self.walk(series, sample)),
            Signal::Counter => {
                Value::Integer(COUNTER_START + base + self.walk(series, sample) + LARGEST_STEP * sample)
            }
            Signal::Flag => Value::Boolean(held() & 1 == 1),
            Signal::State => Value::Text(STATES[below(held(), STATES.len() as u64) as usize]),
        }
    }
}
