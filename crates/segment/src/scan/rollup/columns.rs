//! The columns of a rollup's segments, which `crates/segment/README.md` lists too.
//!
//! Such a segment has the table IDs and series keys of the raw rows, and one row at the start of each bucket. When a
//! bucket is rolled up again, its new row overwrites the old one column by column. So which columns a field gets
//! depends only on whether it has one value or more, and without a delete that number never falls.

use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{Column, Stretch};

/// Each field has room for this many columns, and so have the rows as a whole.
const COLUMNS_PER_FIELD: u32 = 16;
/// A spread is stored without this many low bits, which leaves it eleven digits.
const SPREAD_SHIFT: u32 = 16;
/// An area is left to be estimated if that comes this close.
const ESTIMATE_TOLERANCE: f64 = 1e-13;

/// No table has that many columns.
pub const NO_FIELD: ColumnId = ColumnId(u32::MAX / COLUMNS_PER_FIELD / 2);

/// The number of rows.
pub const ROWS: Column = Column { id: ColumnId(0), kind: ColumnKind::Integer };
/// The time of the first row and of the last, less the bucket's start.
pub const EARLIEST: Column = Column { id: ColumnId(1), kind: ColumnKind::Integer };
pub const LATEST: Column = Column { id: ColumnId(2), kind: ColumnKind::Integer };
/// See [`super::shapes`].
pub const SHAPES: Column = Column { id: ColumnId(3), kind: ColumnKind::String };

/// One figure of one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// The time of the first value, less that of the first row.
    FirstAt = 0,
    /// The value, if there is just one. It is out of date if any of the following is there.
    Only = 1,
    Count = 2,
    First = 3,
    Last = 4,
    Min = 5,
    Max = 6,
    /// The time of the last row, less that of the last value.
    LastAt = 7,
    /// Less the time of the first row.
    MinAt = 8,
    MaxAt = 9,
    /// This and the following are only for numbers. A sum of integers wraps.
    Sum = 10,
    /// What must be added to a sum of integers, in units of 2^64.
    Wraps = 11,
    /// See [`pack_spread`].
    Spread = 12,
    Resets = 13,
    /// See [`pack_area`].
    Area = 14,
    /// See [`super::mean::Centred::remainder`]. Most buckets need none.
    Remainder = 15,
}

impl State {
    #[inline]
    pub fn of(self, field: Column) -> Column {
        let kind = match self {
            Self::Only | Self::First | Self::Last | Self::Min | Self::Max | Self::Sum => field.kind,
            Self::Resets | Self::Area | Self::Remainder => ColumnKind::Float,
            _ => ColumnKind::Integer,
        };
        Column { id: ColumnId(first_column(field.id).saturating_add(self as u32)), kind }
    }

    pub fn columns_of(field: ColumnId) -> impl Iterator<Item = ColumnId> {
        (0..COLUMNS_PER_FIELD).map(move |state| ColumnId(first_column(field).saturating_add(state)))
    }
}

#[inline]
fn first_column(field: ColumnId) -> u32 {
    field.0.saturating_add(1).saturating_mul(COLUMNS_PER_FIELD)
}

/// The sum of the squares of the distances from the mean, as the high bits of its float.
pub fn pack_spread(spread: f64) -> u64 {
    (spread.abs().to_bits() + (1 << (SPREAD_SHIFT - 1))) >> SPREAD_SHIFT
}

pub fn unpack_spread(word: u64) -> f64 {
    f64::from_bits(word << SPREAD_SHIFT)
}

/// Zero stands for the area that evenly spaced points have, so a true zero is stored as -0.0.
pub fn pack_area(course: Stretch, count: u64, sum: f64) -> f64 {
    match course.area {
        area if (even_area(course, count, sum) - area).abs() <= area.abs() * ESTIMATE_TOLERANCE => 0.0,
        0.0 => -0.0,
        area => area,
    }
}

/// `course` has the stored float as its area.
pub fn unpack_area(course: Stretch, count: u64, sum: f64) -> f64 {
    if course.area.to_bits() == 0 { even_area(course, count, sum) } else { course.area + 0.0 }
}

fn even_area(course: Stretch, count: u64, sum: f64) -> f64 {
    (sum - course.first.1.midpoint(course.last.1))
        * (course.seconds() / count.saturating_sub(1).max(1) as f64)
}
