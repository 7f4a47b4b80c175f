//! What a column holds.

use std::fmt;

use crate::DecodeError;

/// The kind of a column, fixed by the first line that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum ColumnKind {
    Tag = 0,
    Float = 1,
    Integer = 2,
    Unsigned = 3,
    Boolean = 4,
    String = 5,
}

impl ColumnKind {
    /// Every kind, in the order of its code.
    pub const ALL: [Self; 6] =
        [Self::Tag, Self::Float, Self::Integer, Self::Unsigned, Self::Boolean, Self::String];

    /// The byte that stands for this kind in every stored and wire format.
    #[inline]
    pub const fn code(self) -> u8 {
        self as u8
    }

    /// The inverse of [`Self::code`].
    #[inline]
    pub fn from_code(code: u8) -> Result<Self, DecodeError> {
        Self::ALL.get(usize::from(code)).copied().ok_or(DecodeError("unknown column kind"))
    }
}

impl fmt::Display for ColumnKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Tag => "tag",
            Self::Float => "float",
            Self::Integer => "integer",
            Self::Unsigned => "unsigned",
            Self::Boolean => "boolean",
            Self::String => "string",
        })
    }
}
