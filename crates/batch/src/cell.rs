//! One field value in four bytes.
//!
//! Sensors print short decimals, and a cell keeps them as printed: a mantissa and a count of
//! decimal places. The parser is spared the conversion to binary, the WAL is half the size, and
//! the flush gets the scaled integers that it compresses. Whatever does not fit lives in the row's
//! tail, and the cell holds its offset.

use windlass_base::ColumnKind;

/// The most decimal places that a cell can hold.
pub const MAX_SCALE: u8 = 7;

pub(crate) const TYPE_BITS: u32 = 4;
const TYPE_MASK: u32 = (1 << TYPE_BITS) - 1;
const PAYLOAD_BITS: u32 = u32::BITS - TYPE_BITS;
const POWERS_OF_TEN: [f64; MAX_SCALE as usize + 1] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7];

const ABSENT: u32 = 0;
const BOOLEAN: u32 = 1;
const INTEGER: u32 = 2;
const UNSIGNED: u32 = 3;
const TAIL_FLOAT: u32 = 4;
const TAIL_INTEGER: u32 = 5;
const TAIL_UNSIGNED: u32 = 6;
const TAIL_STRING: u32 = 7;
/// The eight types from here up are decimals, by scale.
const DECIMAL: u32 = 8;

/// A field's value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    /// The float nearest to `mantissa / 10^scale`, with `scale` at most [`MAX_SCALE`]. Never -0.0.
    /// One float column may mix scales, and mix this with [`Value::Float`].
    Decimal {
        mantissa: i32,
        scale: u8,
    },
    Float(f64),
    Integer(i64),
    Unsigned(u64),
    Boolean(bool),
    String(&'a str),
}

impl Value<'_> {
    /// The kind of column that holds this value.
    #[inline]
    pub fn kind(self) -> ColumnKind {
        match self {
            Self::Decimal { .. } | Self::Float(_) => ColumnKind::Float,
            Self::Integer(_) => ColumnKind::Integer,
            Self::Unsigned(_) => ColumnKind::Unsigned,
            Self::Boolean(_) => ColumnKind::Boolean,
            Self::String(_) => ColumnKind::String,
        }
    }

    /// The value of a float in either form; `None` for other kinds.
    #[inline]
    pub fn as_f64(self) -> Option<f64> {
        match self {
            Self::Decimal { mantissa, scale } => Some(Self::decimal_to_f64(mantissa, scale)),
            Self::Float(float) => Some(float),
            _ => None,
        }
    }

    /// Both operands are exact in binary and division rounds correctly, so this is bit for bit what
    /// parsing the decimal's text gives. Multiplying by a reciprocal would not be.
    #[inline]
    pub fn decimal_to_f64(mantissa: i32, scale: u8) -> f64 {
        f64::from(mantissa) / POWERS_OF_TEN[usize::from(scale)]
    }
}

/// An encoded value, or the absence of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell(pub(crate) u32);

impl Cell {
    pub const ABSENT: Self = Self(ABSENT);
    /// The payload lies above these.
    pub const TYPE_BITS: u32 = TYPE_BITS;

    #[inline]
    pub fn is_absent(self) -> bool {
        self == Self::ABSENT
    }

    /// The mantissa and scale, if this is a short decimal: the common case, without the tail.
    #[inline]
    pub fn decimal(self) -> Option<(i32, u8)> {
        (self.0 & DECIMAL != 0).then(|| (self.signed(), (self.0 & u32::from(MAX_SCALE)) as u8))
    }

    /// Whether this is a signed integer that needs no tail.
    #[inline]
    pub fn is_short_integer(self) -> bool {
        self.0 & TYPE_MASK == INTEGER
    }

    /// The kind of column that holds this cell; `None` if it is absent.
    #[inline]
    pub fn kind(self) -> Option<ColumnKind> {
        match self.0 & TYPE_MASK {
            ABSENT => None,
            BOOLEAN => Some(ColumnKind::Boolean),
            INTEGER | TAIL_INTEGER => Some(ColumnKind::Integer),
            UNSIGNED | TAIL_UNSIGNED => Some(ColumnKind::Unsigned),
            TAIL_STRING => Some(ColumnKind::String),
            _ => Some(ColumnKind::Float),
        }
    }

    /// By how much the payload exceeds `earlier`'s, wrapping, and whether the two have one type.
    #[inline(always)]
    pub fn step_from(self, earlier: Self) -> (i32, bool) {
        let difference = Self(self.0.wrapping_sub(earlier.0));
        (difference.signed(), difference.0 & TYPE_MASK == 0)
    }

    /// Undoes [`Self::step_from`], for cells of one type.
    #[inline(always)]
    #[must_use]
    pub fn step_back(self, step: i32) -> Self {
        Self(self.0.wrapping_sub((step as u32) << TYPE_BITS))
    }

    #[inline(always)]
    pub fn from_bytes(bytes: [u8; 4]) -> Self {
        Self(u32::from_le_bytes(bytes))
    }

    #[inline(always)]
    pub fn bits(self) -> u32 {
        self.0
    }

    #[inline(always)]
    pub fn boolean(boolean: bool) -> Self {
        Self::new(BOOLEAN, boolean.into())
    }

    /// A signed integer, or a decimal with so many `places`, of at most eight characters. It has no branch on which.
    #[inline(always)]
    pub fn number(is_integer: bool, negative: bool, magnitude: u32, places: usize) -> Self {
        let kind = std::hint::select_unpredictable(is_integer, INTEGER, DECIMAL + places as u32);
        let payload = (magnitude ^ u32::from(negative).wrapping_neg()).wrapping_add(negative.into());
        debug_assert!(magnitude < 1 << (PAYLOAD_BITS - 1) && places <= MAX_SCALE.into());
        Self::new(kind, payload)
    }

    /// Encodes `value` if it needs no tail.
    #[inline(always)]
    fn short(value: Value<'_>) -> Option<Self> {
        const SIGNED: std::ops::Range<i64> = -(1 << (PAYLOAD_BITS - 1))..1 << (PAYLOAD_BITS - 1);
        Some(match value {
            Value::Decimal { mantissa, scale } if SIGNED.contains(&mantissa.into()) => {
                assert!(scale <= MAX_SCALE, "a decimal has {scale} places");
                Self::new(DECIMAL + u32::from(scale), mantissa as u32)
            }
            Value::Integer(integer) if SIGNED.contains(&integer) => Self::new(INTEGER, integer as u32),
            Value::Unsigned(unsigned) if unsigned < 1 << PAYLOAD_BITS => Self::new(UNSIGNED, unsigned as u32),
            Value::Boolean(boolean) => Self::boolean(boolean),
            _ => return None,
        })
    }

    /// Encodes `value`, appending to `tail` if it does not fit.
    #[inline(always)]
    pub(crate) fn encode(value: Value<'_>, tail: &mut Vec<u8>) -> Self {
        if let Some(cell) = Self::short(value) {
            return cell;
        }
        match value {
            Value::Decimal { mantissa, scale } => {
                Self::spill(TAIL_FLOAT, &Value::decimal_to_f64(mantissa, scale).to_le_bytes(), tail)
            }
            Value::Float(float) => Self::spill(TAIL_FLOAT, &float.to_le_bytes(), tail),
            Value::Integer(integer) => Self::spill(TAIL_INTEGER, &integer.to_le_bytes(), tail),
            Value::Unsigned(unsigned) => Self::spill(TAIL_UNSIGNED, &unsigned.to_le_bytes(), tail),
            Value::Boolean(_) => unreachable!("a boolean is short"),
            Value::String(text) => {
                let cell = Self::spill(TAIL_STRING, &(text.len() as u32).to_le_bytes(), tail);
                tail.extend_from_slice(text.as_bytes());
                cell
            }
        }
    }

    /// Gives `None` for an absent value, and for one that `tail` does not hold.
    #[inline(always)]
    pub fn decode(self, tail: &[u8]) -> Option<Value<'_>> {
        if let Some((mantissa, scale)) = self.decimal() {
            return Some(Value::Decimal { mantissa, scale });
        }
        let spilled = || tail.get(self.unsigned() as usize..);
        let wide = || spilled()?.first_chunk::<8>().copied();
        Some(match self.0 & (DECIMAL - 1) {
            ABSENT => return None,
            BOOLEAN => Value::Boolean(self.unsigned() != 0),
            INTEGER => Value::Integer(self.signed().into()),
            UNSIGNED => Value::Unsigned(self.unsigned().into()),
            TAIL_FLOAT => Value::Float(f64::from_le_bytes(wide()?)),
            TAIL_INTEGER => Value::Integer(i64::from_le_bytes(wide()?)),
            TAIL_UNSIGNED => Value::Unsigned(u64::from_le_bytes(wide()?)),
            _ => {
                let (length, rest) = spilled()?.split_first_chunk::<4>()?;
                Value::String(str::from_utf8(rest.get(..u32::from_le_bytes(*length) as usize)?).ok()?)
            }
        })
    }

    /// Whether all `cells` are absent or decode. One pass without branches settles every type but
    /// strings, so that checking a batch costs the owner a fraction of a nanosecond a point.
    #[inline(always)]
    pub(crate) fn all_valid(cells: &[[u8; 4]], tail: &[u8]) -> bool {
        let cells = cells.iter().copied().map(Self::from_bytes);
        let kind = |cell: Self| cell.0 & TYPE_MASK;
        let is_short =
            |cell: Self| (kind(cell) & !3 != TAIL_FLOAT) & ((kind(cell) != ABSENT) | cell.is_absent());
        if tail.is_empty() {
            return cells.fold(true, |all, cell| all & is_short(cell));
        }
        let tail_length = tail.len().min(u32::MAX as usize) as u32;
        let (mut bad, mut strings) = (false, false);
        for cell in cells.clone() {
            let wide = (TAIL_FLOAT..TAIL_STRING).contains(&kind(cell));
            bad |= wide & (cell.unsigned() + 8 > tail_length);
            bad |= (kind(cell) == ABSENT) & !cell.is_absent();
            strings |= kind(cell) == TAIL_STRING;
        }
        !bad && (!strings
            || cells.filter(|&cell| kind(cell) == TAIL_STRING).all(|c| c.decode(tail).is_some()))
    }

    #[inline(always)]
    fn new(kind: u32, payload: u32) -> Self {
        Self(payload << TYPE_BITS | kind)
    }

    #[inline]
    fn spill(kind: u32, bytes: &[u8], tail: &mut Vec<u8>) -> Self {
        assert!(tail.len() < 1 << PAYLOAD_BITS, "a row's tail outgrew its offsets");
        let cell = Self::new(kind, tail.len() as u32);
        tail.extend_from_slice(bytes);
        cell
    }

    /// The payload of a short decimal or a short signed integer.
    #[inline(always)]
    pub fn signed(self) -> i32 {
        self.0 as i32 >> TYPE_BITS
    }

    #[inline(always)]
    fn unsigned(self) -> u32 {
        self.0 >> TYPE_BITS
    }
}
