//! Values, and what operators make of them.

use std::cmp::Ordering;
use std::sync::Arc;

use windlass_base::ColumnKind;
use windlass_sql::{Error, Result};

use crate::invalid;

/// One pointer wide, which keeps a [`Value`] to 16 bytes.
pub(crate) type Text = Arc<String>;

pub(crate) fn text(text: &str) -> Text {
    Arc::new(text.into())
}

#[derive(Debug, Default, Clone)]
pub(crate) enum Value {
    #[default]
    Null,
    Float(f64),
    Integer(i64),
    Unsigned(u64),
    Boolean(bool),
    Text(Text),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operator {
    Or,
    And,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    Matches,
    NotMatches,
    Add,
    Subtract,
    Multiply,
    /// Gives a float, also of two integers.
    Divide,
    /// What `/` means in a condition: two integers give an integer.
    Quotient,
    Remainder,
    BitAnd,
    BitOr,
    BitXor,
}

impl Operator {
    pub fn is_comparison(self) -> bool {
        self.accepts(Ordering::Equal).is_some()
    }

    /// For a comparison, whether it holds of operands in this order.
    fn accepts(self, order: Ordering) -> Option<bool> {
        Some(match self {
            Self::Equal => order.is_eq(),
            Self::NotEqual => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::LessOrEqual => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::GreaterOrEqual => order.is_ge(),
            _ => return None,
        })
    }

    /// The comparison that means the same with its operands exchanged.
    pub fn mirrored(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::Greater => Self::Less,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::GreaterOrEqual => Self::LessOrEqual,
            other => other,
        }
    }

    /// A comparison with null, or of unlike kinds, is false. Arithmetic on them is null, as is a division by zero.
    pub fn apply(self, left: &Value, right: &Value) -> Result<Value> {
        use Value::{Boolean, Float, Null};
        if self.is_comparison() {
            let has_order = !matches!(left, Boolean(_)) || matches!(self, Self::Equal | Self::NotEqual);
            let order = left.compare(right).filter(|_| has_order);
            return Ok(Boolean(order.and_then(|order| self.accepts(order)) == Some(true)));
        }
        let is_true = |value: &Value| matches!(value, Boolean(true));
        match (self, left, right) {
            (Self::And, ..) | (Self::BitAnd, Boolean(_), Boolean(_)) => {
                return Ok(Boolean(is_true(left) && is_true(right)));
            }
            (Self::Or, ..) | (Self::BitOr, Boolean(_), Boolean(_)) => {
                return Ok(Boolean(is_true(left) || is_true(right)));
            }
            (Self::BitXor, Boolean(left), Boolean(right)) => return Ok(Boolean(left != right)),
            _ => {}
        }
        if let (Some(a), Some(b), false) = (left.whole(), right.whole(), self == Self::Divide) {
            let whole = match self {
                Self::Add => a + b,
                Self::Subtract => a - b,
                Self::Multiply => a.checked_mul(b).ok_or_else(overflow)?,
                Self::Quotient if b != 0 => a / b,
                Self::Remainder if b != 0 => a % b,
                Self::BitAnd => a & b,
                Self::BitOr => a | b,
                Self::BitXor => a ^ b,
                _ => return Ok(Null),
            };
            return Value::from_whole(whole);
        }
        let (Some(a), Some(b)) = (left.float(), right.float()) else { return Ok(Null) };
        Ok(match self {
            Self::Add => Float(a + b),
            Self::Subtract => Float(a - b),
            Self::Multiply => Float(a * b),
            Self::Divide | Self::Quotient if b != 0.0 => Float(a / b),
            Self::Remainder if b != 0.0 => Float(a % b),
            _ => Null,
        })
    }
}

pub(crate) fn overflow() -> Error {
    invalid("an integer result does not fit in 64 bits: read the field as a float, with ::float")
}

impl Value {
    /// An integer of whichever kind holds it. So the difference of two unsigned values may be negative.
    pub fn from_whole(whole: i128) -> Result<Self> {
        i64::try_from(whole)
            .map(Self::Integer)
            .or(u64::try_from(whole).map(Self::Unsigned))
            .map_err(|_| overflow())
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    pub fn kind(&self) -> Option<ColumnKind> {
        Some(match self {
            Self::Null => return None,
            Self::Float(_) => ColumnKind::Float,
            Self::Integer(_) => ColumnKind::Integer,
            Self::Unsigned(_) => ColumnKind::Unsigned,
            Self::Boolean(_) => ColumnKind::Boolean,
            Self::Text(_) => ColumnKind::String,
        })
    }

    #[inline]
    pub fn whole(&self) -> Option<i128> {
        match *self {
            Self::Integer(integer) => Some(integer.into()),
            Self::Unsigned(unsigned) => Some(unsigned.into()),
            _ => None,
        }
    }

    #[inline]
    pub fn float(&self) -> Option<f64> {
        match *self {
            Self::Float(float) => Some(float),
            Self::Integer(integer) => Some(integer as f64),
            Self::Unsigned(unsigned) => Some(unsigned as f64),
            _ => None,
        }
    }

    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    /// A number as one of `kind`, without its fraction if need be. Anything else stays as it is.
    #[inline]
    pub fn cast(self, kind: ColumnKind) -> Result<Self> {
        let whole = |value: &Self| value.whole().or(value.float().map(|float| float as i128));
        Ok(match kind {
            ColumnKind::Float => self.float().map_or(self, Self::Float),
            ColumnKind::Integer if let Some(whole) = whole(&self) => {
                Self::Integer(whole.try_into().map_err(|_| overflow())?)
            }
            ColumnKind::Unsigned if let Some(whole) = whole(&self) => {
                Self::Unsigned(whole.try_into().map_err(|_| overflow())?)
            }
            _ => self,
        })
    }

    /// The order of two values of like kinds.
    #[inline]
    fn compare(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Float(left), Self::Float(right)) => left.partial_cmp(right),
            (Self::Text(left), Self::Text(right)) => Some(left.cmp(right)),
            (Self::Boolean(left), Self::Boolean(right)) => Some(left.cmp(right)),
            _ => match (self.whole(), other.whole()) {
                (Some(left), Some(right)) => Some(left.cmp(&right)),
                _ => self.float()?.partial_cmp(&other.float()?),
            },
        }
    }
}

/// For sorting. Stored values are never NaN, and one that is computed becomes null before anything sorts it.
impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.compare(other).unwrap_or_else(|| self.kind().cmp(&other.kind()))
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

pub(crate) fn is_number(kind: ColumnKind) -> bool {
    matches!(kind, ColumnKind::Float | ColumnKind::Integer | ColumnKind::Unsigned)
}

/// A kind's name in InfluxQL.
pub(crate) fn kind_name(kind: ColumnKind) -> &'static str {
    match kind {
        ColumnKind::Tag => "tag",
        ColumnKind::Float => "float",
        ColumnKind::Integer => "integer",
        ColumnKind::Unsigned => "unsigned",
        ColumnKind::Boolean => "boolean",
        ColumnKind::String => "string",
    }
}

#[test]
fn integer_arithmetic_is_exact_or_an_error() {
    use Value::{Integer, Unsigned};
    assert_eq!(Operator::Subtract.apply(&Unsigned(10), &Unsigned(160)), Ok(Integer(-150)));
    assert_eq!(Operator::Add.apply(&Integer(i64::MAX), &Integer(1)), Ok(Unsigned(1 << 63)));
    assert!(Operator::Multiply.apply(&Unsigned(u64::MAX), &Unsigned(u64::MAX)).is_err());
    assert!(Operator::Subtract.apply(&Integer(i64::MIN), &Integer(1)).is_err());
    assert!(Value::Float(1e30).cast(ColumnKind::Integer).is_err());
}
