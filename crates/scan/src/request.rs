//! The question: which rows of a table, and what to make of them.

use windlass_base::{ColumnId, ColumnKind, RollupId, TableId};

use std::cmp::Ordering;

use crate::{Formula, MAX_FORMULAS, Measure, Moments, Predicate, Stripe};

/// A read of one table.
#[derive(Clone, Debug, PartialEq)]
pub struct Scan {
    pub table: TableId,
    pub time: TimeRange,
    /// A row must pass all of these. They see rows after overwrites have been applied.
    pub filters: Vec<Predicate>,
    pub output: Output,
    /// What its filters and aggregates mean by [`Column::of_formula`].
    pub formulas: Vec<Formula>,
    /// Reads the rows that this rollup counts, expired ones too. The scan must pass [`Scan::fits_buckets_of`].
    pub rollup: Option<RollupId>,
    /// Reads only these series. Sent from the level of `HELP`.
    pub stripe: Option<Stripe>,
}

/// A tag or a field. Time is not a column: every [`crate::Frame`] carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Column {
    pub id: ColumnId,
    pub kind: ColumnKind,
}

/// Nanoseconds from `min` to `max`, both included. Empty if `min > max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeRange {
    pub min: i64,
    pub max: i64,
}

/// What a scan returns.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Every row, in no particular order. A frame has one vector for each column.
    Rows(Vec<Column>),
    /// The first rows in some order. Frames are shaped as for `Rows`.
    Top(Top),
    /// One row for each group that has rows; with no aggregates, the distinct groups.
    ///
    /// A frame's time is the start of the bucket, or 0 without one. Its vectors are the `group_by`
    /// tags and then, for each aggregate, its value followed by a time if [`Aggregate::has_time`].
    Aggregate { group_by: Vec<ColumnId>, bucket: Option<TimeBucket>, aggregates: Vec<Aggregate> },
}

/// `ORDER BY key LIMIT limit`. Ties are broken arbitrarily.
#[derive(Clone, Debug, PartialEq)]
pub struct Top {
    pub columns: Vec<Column>,
    pub key: SortKey,
    pub descending: bool,
    pub limit: u32,
}

/// What a [`Top`] sorts by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SortKey {
    Time,
    /// One of [`Top::columns`], by position.
    Column {
        index: u32,
        nulls_first: bool,
    },
}

/// Buckets of `width` nanoseconds, one of which starts at `origin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBucket {
    pub width: i64,
    pub origin: i64,
}

/// One value for each group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregate {
    /// `count(*)`, as an integer.
    CountRows,
    /// `min(time)`, as an integer.
    MinTime,
    /// `max(time)`, as an integer.
    MaxTime,
    Of(Function, Column),
    /// The [`Moments`] of two columns of floats, over the rows that have both, as a vector for each of its parts.
    /// Sent from the level of `PEER_V2`.
    Moments(Column, Column),
    /// The [`crate::Stretch`]es of a number, as text. With `by_point` each is one point, so that those of several series
    /// can be joined too. Sent from the level of `PEER_V3`.
    Course {
        column: Column,
        by_point: bool,
    },
    /// Divides each group by the value of a field or a formula, and gives that value. Floats are told apart by their bits.
    /// Sent from the level of `PUSHED_SCANS`, like those below.
    Key(Column),
    /// The [`crate::Distinct`] values of a number, as text.
    Distinct(Column),
    /// The [`crate::Sketch`] of a float, as text.
    Sketch(Column),
    /// The [`crate::Piece`]s of a number, as text. Unlike stretches, they know of dips, steps and gaps.
    Pieces(Column, Measure),
}

/// An aggregate of one column. Each skips NULLs, and is NULL if nothing is left, unless it says
/// otherwise. Floats are ordered as by [`f64::total_cmp`], but that the two zeros tie where a time can decide. Text is
/// ordered by its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    /// An integer, never NULL.
    Count,
    /// Of a number, in its own kind. Integers wrap, so an asker checks them against `FloatSum`.
    Sum,
    /// Of a number, as a float: the numerator of an average.
    FloatSum,
    Min,
    Max,
    /// The least value, with the earliest time at which it occurs.
    MinAt,
    /// The greatest value, with the earliest time at which it occurs.
    MaxAt,
    /// The earliest value, with its time. Among series that tie, the greatest value.
    First,
    /// The latest value, with its time. Among series that tie, the greatest value.
    Last,
    /// As `First`, but of the earliest row even if the column is NULL there.
    FirstRow,
    /// As `Last`, but of the latest row even if the column is NULL there.
    LastRow,
}

/// A scan that makes no sense, or a frame that does not answer its scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid scan: {0}")]
pub struct ScanInvalid(pub &'static str);

impl Scan {
    /// Every row of `table`.
    pub fn rows(table: TableId, columns: Vec<Column>) -> Self {
        Self {
            table,
            time: TimeRange::ALL,
            filters: Vec::new(),
            output: Output::Rows(columns),
            formulas: Vec::new(),
            rollup: None,
            stripe: None,
        }
    }

    /// Calls `visit` with each column whose values a filter or the output looks at.
    pub fn for_each_input(&self, visit: &mut impl FnMut(Column)) {
        self.filters.iter().for_each(|filter| filter.for_each_column(visit));
        match &self.output {
            Output::Rows(columns) | Output::Top(Top { columns, .. }) => {
                columns.iter().copied().for_each(visit)
            }
            Output::Aggregate { aggregates, .. } => {
                aggregates.iter().flat_map(Aggregate::inputs).for_each(visit)
            }
        }
    }

    /// Checks what the types cannot.
    pub fn validate(&self) -> Result<(), ScanInvalid> {
        self.filters.iter().try_for_each(|filter| filter.validate(0))?;
        let mut are_listed =
            self.formulas.len() <= MAX_FORMULAS && self.formulas.iter().all(Formula::is_sound);
        self.for_each_input(&mut |column| {
            are_listed &= column
                .formula()
                .is_none_or(|it| it < self.formulas.len() && column.kind == ColumnKind::Float);
        });
        if !are_listed {
            return Err(ScanInvalid("a formula is missing or makes no sense"));
        }
        match &self.output {
            _ if self.stripe.is_some_and(|it| it.first > it.last) => {
                Err(ScanInvalid("a stripe ends before it begins"))
            }
            Output::Top(Top { columns, key: SortKey::Column { index, .. }, .. })
                if *index as usize >= columns.len() =>
            {
                Err(ScanInvalid("the sort key is not among the columns"))
            }
            Output::Aggregate { bucket: Some(bucket), .. } if bucket.width <= 0 => {
                Err(ScanInvalid("a time bucket must have a positive width"))
            }
            Output::Aggregate { aggregates, .. } if aggregates.iter().any(Aggregate::sums_non_number) => {
                Err(ScanInvalid("only numbers can be summed"))
            }
            _ => Ok(()),
        }
    }
}

impl Output {
    /// Whether a partial result grows with the rows that it covers, so that nothing is gained by merging it.
    pub fn lists_points(&self) -> bool {
        let by_point = |aggregate: &Aggregate| matches!(aggregate, Aggregate::Course { by_point: true, .. });
        matches!(self, Self::Aggregate { aggregates, .. } if aggregates.iter().any(by_point))
    }

    /// Whether it groups by a field or a formula.
    pub fn has_keys(&self) -> bool {
        matches!(self, Self::Aggregate { aggregates, .. } if aggregates.iter().any(|it| matches!(it, Aggregate::Key(_))))
    }

    /// The kinds of a frame's vectors, in order.
    pub fn kinds(&self) -> Vec<ColumnKind> {
        match self {
            Self::Rows(columns) | Self::Top(Top { columns, .. }) => columns.iter().map(|c| c.kind).collect(),
            Self::Aggregate { group_by, aggregates, .. } => {
                let mut kinds = vec![ColumnKind::Tag; group_by.len()];
                for aggregate in aggregates {
                    let others = if aggregate.has_time() { ColumnKind::Integer } else { ColumnKind::Float };
                    kinds.push(aggregate.kind());
                    kinds.extend(std::iter::repeat_n(others, aggregate.vectors() - 1));
                }
                kinds
            }
        }
    }
}

impl Aggregate {
    /// The kind of the value.
    pub fn kind(&self) -> ColumnKind {
        match *self {
            Self::CountRows | Self::MinTime | Self::MaxTime | Self::Of(Function::Count, _) => {
                ColumnKind::Integer
            }
            Self::Of(Function::FloatSum, _) | Self::Moments(..) => ColumnKind::Float,
            Self::Course { .. } | Self::Distinct(_) | Self::Sketch(_) | Self::Pieces(..) => {
                ColumnKind::String
            }
            Self::Of(_, column) | Self::Key(column) => column.kind,
        }
    }

    /// Whether a vector of times follows the value.
    pub fn has_time(&self) -> bool {
        use Function::{First, FirstRow, Last, LastRow, MaxAt, MinAt};
        matches!(self, Self::Of(MinAt | MaxAt | First | Last | FirstRow | LastRow, _))
    }

    /// How many vectors of a frame it takes.
    pub fn vectors(&self) -> usize {
        if matches!(self, Self::Moments(..)) { Moments::PARTS } else { 1 + usize::from(self.has_time()) }
    }

    pub fn inputs(&self) -> impl Iterator<Item = Column> + use<> {
        let inputs = match *self {
            Self::Of(_, column)
            | Self::Course { column, .. }
            | Self::Key(column)
            | Self::Distinct(column)
            | Self::Sketch(column)
            | Self::Pieces(column, _) => [Some(column), None],
            Self::Moments(x, y) => [Some(x), Some(y)],
            Self::CountRows | Self::MinTime | Self::MaxTime => [None, None],
        };
        inputs.into_iter().flatten()
    }

    fn sums_non_number(&self) -> bool {
        match self {
            Self::Of(Function::Sum | Function::FloatSum, column)
            | Self::Course { column, .. }
            | Self::Distinct(column)
            | Self::Pieces(column, _) => !column.is_number(),
            Self::Moments(..) | Self::Sketch(_) => {
                self.inputs().any(|column| column.kind != ColumnKind::Float)
            }
            _ => false,
        }
    }
}

impl Function {
    /// Whether a point takes the place of another, given how its value and its time compare with that one's. Ties
    /// are broken by the other half of the point, so that the answer does not depend on the order of arrival.
    #[inline]
    pub fn prefers(self, value: Ordering, time: Ordering) -> bool {
        match self {
            Self::Min | Self::MinAt => value.then(time).is_lt(),
            Self::Max | Self::MaxAt => value.reverse().then(time).is_lt(),
            Self::First | Self::FirstRow => time.then(value.reverse()).is_lt(),
            Self::Last | Self::LastRow => time.then(value).is_gt(),
            Self::Count | Self::Sum | Self::FloatSum => false,
        }
    }
}

impl Column {
    pub fn tag(id: ColumnId) -> Self {
        Self { id, kind: ColumnKind::Tag }
    }

    pub fn is_number(self) -> bool {
        matches!(self.kind, ColumnKind::Float | ColumnKind::Integer | ColumnKind::Unsigned)
    }
}

impl Default for TimeRange {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl TimeRange {
    pub const ALL: Self = Self { min: i64::MIN, max: i64::MAX };
    /// The empty range that [`TimeRange::union`] starts from.
    pub const EMPTY: Self = Self { min: i64::MAX, max: i64::MIN };

    /// The range of one instant.
    #[inline]
    pub fn at(time: i64) -> Self {
        Self { min: time, max: time }
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.min > self.max
    }

    #[inline]
    pub fn contains(self, time: i64) -> bool {
        self.min <= time && time <= self.max
    }

    #[inline]
    pub fn covers(self, other: Self) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    #[inline]
    pub fn overlaps(self, other: Self) -> bool {
        !self.intersect(other).is_empty()
    }

    #[must_use]
    #[inline]
    pub fn intersect(self, other: Self) -> Self {
        Self { min: self.min.max(other.min), max: self.max.min(other.max) }
    }

    /// The least range that covers both.
    #[must_use]
    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self { min: self.min.min(other.min), max: self.max.max(other.max) }
    }
}

impl TimeBucket {
    /// The bucket that holds `time`, cut off at the ends of the range of timestamps.
    #[inline]
    pub fn containing(self, time: i64) -> TimeRange {
        let into = match time.checked_sub(self.origin) {
            Some(since) => since.rem_euclid(self.width),
            None => (i128::from(time) - i128::from(self.origin)).rem_euclid(self.width.into()) as i64,
        };
        TimeRange { min: time.saturating_sub(into), max: time.saturating_add(self.width - 1 - into) }
    }
}
