//! Selected columns, groups, aggregates and top lists as a scan's output.

use arrow::datatypes::DataType;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, ScalarFunction};
use datafusion::logical_expr::{Expr, SortExpr};
use windlass_base::{ColumnId, ColumnKind};
use windlass_scan::{Aggregate, Column, Function, Output, Scan, TimeBucket, TimeRange};

use super::filter::without_float_cast;
use super::grain::{DAY, HOUR, MINUTE, SECOND, common_grain};
use super::{FieldKeys, Pusher, Stored};
use crate::courses::{Rule, Want};
use crate::fetch::Followed;
use crate::functions::{Buckets, Selector, statistic_named};
use crate::mend::unaliased;
use crate::table::{TIME, TIME_TYPE, data_type};

/// 1970-01-05, a Monday.
const FIRST_MONDAY: i64 = 4 * DAY;
/// The longest top list that owners keep. For more, they send every row.
pub(crate) const MAX_TOP_ROWS: usize = 100_000;

/// How one column of a result is read out of a frame. The numbers are positions of vectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pick {
    /// The frame's own time: a row's, or the start of a bucket.
    Time,
    Vector(usize),
    /// A vector of integers that are times.
    Times(usize),
    /// A vector of counts, which is 0 for an aggregate over no rows.
    Count(usize),
    /// A vector of sums of floats.
    FloatSum(usize),
    /// A vector of sums of integers, which wrap, and one of the same sums as floats, which tell whether they have.
    IntegerSum {
        sum: usize,
        rough: usize,
    },
    Average {
        sum: usize,
        count: usize,
    },
    /// A selector's struct, from this vector and the times that follow it.
    Point(usize),
    /// A deviation or the like, from the parts of some moments that begin at the vector `first`.
    Statistic {
        first: usize,
        function: &'static str,
    },
    /// The pieces of the value that is followed in this place, which are in the vector that far from the end.
    Pieces(usize),
    /// The size of each set in a vector of distinct values.
    Distinct(usize),
}

impl Pick {
    pub fn data_type(self, kinds: &[ColumnKind]) -> DataType {
        match self {
            Self::Time | Self::Times(_) => TIME_TYPE,
            Self::Vector(index)
            | Self::Count(index)
            | Self::FloatSum(index)
            | Self::IntegerSum { sum: index, .. }
            | Self::Average { sum: index, .. } => data_type(kinds[index]),
            Self::Statistic { .. } => DataType::Float64,
            Self::Pieces(_) => DataType::Utf8,
            Self::Distinct(_) => DataType::Int64,
            Self::Point(index) => DataType::Struct(Selector::fields(&data_type(kinds[index]), &TIME_TYPE)),
        }
    }
}

/// One key of an `ORDER BY`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Order {
    pub by: Pick,
    pub descending: bool,
    pub nulls_first: bool,
}

/// A scan's output while expressions are being added to it.
pub(crate) struct Wanted<'a> {
    pusher: Pusher<'a>,
    output: Output,
    followed: Vec<Followed>,
}

impl<'a> Wanted<'a> {
    pub fn rows(pusher: Pusher<'a>) -> Self {
        Self { pusher, output: Output::Rows(Vec::new()), followed: Vec::new() }
    }

    pub fn grouped(pusher: Pusher<'a>, group_by: Vec<ColumnId>, bucket: Option<TimeBucket>) -> Self {
        Self {
            pusher,
            output: Output::Aggregate { group_by, bucket, aggregates: Vec::new() },
            followed: Vec::new(),
        }
    }

    /// One row for each value of `keys`, which must be tags and at most one time bucket.
    pub fn groups(pusher: Pusher<'a>, keys: &[Expr]) -> Option<Self> {
        let (mut group_by, mut bucket) = (Vec::new(), None);
        for key in keys {
            match pusher.tag(key) {
                Some(tag) if group_by.contains(&tag) => {}
                Some(tag) => group_by.push(tag),
                None if bucket.is_none() => bucket = Some(pusher.bucket(key)?),
                None => return None,
            }
        }
        Some(Self::grouped(pusher, group_by, bucket))
    }

    /// Groups within which each of `exprs` has one value, for rows in `range`. They may name `keys`.
    pub fn finer_groups<'e>(
        pusher: Pusher<'a>,
        exprs: impl Iterator<Item = &'e Expr>,
        keys: &FieldKeys,
        range: TimeRange,
    ) -> Option<Self> {
        let (mut group_by, mut width) = (Vec::new(), 0);
        for expr in exprs {
            if expr.is_volatile() || matches!(expr, Expr::GroupingSet(_)) {
                return None;
            }
            width = common_grain(width, pusher.grain(expr, range)?);
            let mut columns: Vec<_> = expr
                .column_refs()
                .into_iter()
                .filter(|column| column.name != TIME && keys.named(column).is_none())
                .collect();
            columns.sort();
            for column in columns {
                position_or_push(&mut group_by, pusher.tag(&Expr::Column(column.clone()))?);
            }
        }
        let mut wanted =
            Self::grouped(pusher, group_by, (width > 0).then_some(TimeBucket { width, origin: 0 }));
        // The count tells whether such groups are few enough to pay.
        for aggregate in keys.columns.iter().flat_map(|&key| [Aggregate::CountRows, Aggregate::Key(key)]) {
            wanted.state(aggregate)?;
        }
        Some(wanted)
    }

    /// What stands for a bare column in those groups: its own value, or for time the start of the bucket.
    pub fn key(&mut self, column: &Expr) -> Option<Pick> {
        match self.pusher.stored(column)? {
            Stored::Time => Some(Pick::Time),
            Stored::Column(_) => self.add(column),
        }
    }

    /// One row for each series, to which [`Self::end_row`] adds its first or last values.
    pub fn series(pusher: Pusher<'a>) -> Self {
        let group_by = pusher.table.columns().filter(|c| c.kind == ColumnKind::Tag).map(|c| c.id).collect();
        Self::grouped(pusher, group_by, None)
    }

    /// Adds a column or, if there are groups, a key or an aggregate.
    pub fn add(&mut self, expr: &Expr) -> Option<Pick> {
        let Output::Aggregate { group_by, bucket, .. } = &self.output else {
            return self.add_stored(self.pusher.stored(expr)?);
        };
        match expr {
            Expr::Alias(alias) => self.add(&alias.expr),
            Expr::AggregateFunction(call) => self.aggregate(call),
            Expr::ScalarFunction(call) if call.name() == "get_field" => self.half_of_point(call),
            _ => match self.pusher.tag(expr) {
                Some(tag) => group_by.iter().position(|&key| key == tag).map(Pick::Vector),
                None => (Some(self.pusher.bucket(expr)?) == *bucket).then_some(Pick::Time),
            },
        }
    }

    pub fn add_stored(&mut self, stored: Stored) -> Option<Pick> {
        let Output::Rows(columns) = &mut self.output else { return None };
        Some(match stored {
            Stored::Time => Pick::Time,
            Stored::Column(column) => Pick::Vector(position_or_push(columns, column)),
        })
    }

    /// Rows of the given columns. They must all differ, which spares a wide table the search for repeats.
    pub fn rows_of(pusher: Pusher<'a>, all: impl Iterator<Item = Stored>) -> (Self, Vec<Pick>) {
        let mut columns = Vec::new();
        let picks = all.map(|stored| match stored {
            Stored::Time => Pick::Time,
            Stored::Column(column) => {
                columns.push(column);
                Pick::Vector(columns.len() - 1)
            }
        });
        let picks = picks.collect();
        (Self { pusher, output: Output::Rows(columns), followed: Vec::new() }, picks)
    }

    /// Adds a column of each group's last row, or else of its first.
    pub fn end_row(&mut self, column: &Expr, last: bool) -> Option<Pick> {
        match self.pusher.stored(column)? {
            Stored::Time => {
                self.state(if last { Aggregate::MaxTime } else { Aggregate::MinTime }).map(Pick::Times)
            }
            Stored::Column(stored) => self.add(column).or_else(|| {
                let function = if last { Function::LastRow } else { Function::FirstRow };
                self.state(Aggregate::Of(function, stored)).map(Pick::Vector)
            }),
        }
    }

    /// The time of the row that [`Self::add`] took `value` from, which is a first or a last value.
    pub fn time_of(&mut self, value: Pick, last: bool) -> Option<Pick> {
        let Output::Aggregate { group_by, .. } = &self.output else { return None };
        match value {
            Pick::Vector(index) if index >= group_by.len() => Some(Pick::Times(index + 1)),
            _ => self.state(if last { Aggregate::MaxTime } else { Aggregate::MinTime }).map(Pick::Times),
        }
    }

    /// `scan`, with this output, and the values that it follows.
    pub fn finish(self, scan: Scan) -> (Scan, Vec<Followed>) {
        let mut scan = Scan { output: self.output, ..scan };
        self.pusher.list_formulas(&mut scan);
        (scan, self.followed)
    }

    fn aggregate(&mut self, call: &AggregateFunction) -> Option<Pick> {
        let (name, params) = (call.func.name(), &call.params);
        if params.filter.is_some() {
            return None;
        } else if params.distinct {
            let ("count", [value], Some(_)) = (name, &params.args[..], self.pusher.formulas) else {
                return None;
            };
            let column =
                self.pusher.column(value).filter(|it| it.is_number()).or_else(|| self.pusher.float(value))?;
            return self.state(Aggregate::Distinct(column)).map(Pick::Distinct);
        }
        if let ("first_value" | "last_value", [value]) = (name, &params.args[..]) {
            let skip_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
            return self.end_value(value, self.pusher.picks_latest(name, &params.order_by)?, skip_nulls);
        }
        if !params.order_by.is_empty() || params.null_treatment.is_some() {
            return None;
        }
        // Where the optimiser has found an expression twice, it has given each a name.
        let args: Vec<_> = params.args.iter().map(unaliased).collect();
        match args[..] {
            [value, time] if let Some(want) = Want::of(call) => {
                (self.pusher.stored(time)? == Stored::Time).then_some(())?;
                self.follow(want, value)
            }
            [first, .., last] | [first @ last] if let Some(function) = statistic_named(name) => {
                let moments = Aggregate::Moments(self.pusher.float(first)?, self.pusher.float(last)?);
                self.state(moments).map(|first| Pick::Statistic { first, function })
            }
            [Expr::Literal(value, _)] if name == "count" && !value.is_null() => {
                self.state(Aggregate::CountRows).map(Pick::Count)
            }
            [value] if self.pusher.stored(value) == Some(Stored::Time) => match name {
                "count" => self.state(Aggregate::CountRows).map(Pick::Count),
                "min" | "max" => self.end_row(value, name == "max"),
                _ => None,
            },
            [value] => self.summary(name, value),
            [value, time] if self.pusher.stored(time) == Some(Stored::Time) => {
                let function =
                    Selector::ALL.into_iter().find(|selector| selector.name() == name)?.at_owners();
                self.state(Aggregate::Of(function, self.pusher.column(value)?)).map(Pick::Point)
            }
            _ => None,
        }
    }

    fn follow(&mut self, want: Want, value: &Expr) -> Option<Pick> {
        let (in_pieces, bare) = (self.pusher.asks_for_pieces(), unaliased(without_float_cast(value)));
        let formula = || in_pieces.then(|| self.pusher.float(value))?;
        let followed = match self.pusher.column(bare).filter(|it| it.is_number()).or_else(formula) {
            Some(column) => Followed { want, column, state: None, in_pieces },
            None if matches!(want, Want::Course(_, measure) if measure.rule != Rule::Step) => return None,
            None => {
                let (column, test) = self.pusher.state(bare)?;
                Followed { want, column, state: Some(test), in_pieces: false }
            }
        };
        followed.aggregates().into_iter().try_for_each(|aggregate| self.state(aggregate).map(drop))?;
        Some(Pick::Pieces(position_or_push(&mut self.followed, followed)))
    }

    /// `count`, `sum`, `avg`, `min` or `max` of a column.
    fn summary(&mut self, name: &str, value: &Expr) -> Option<Pick> {
        let (column, as_float) = match self.pusher.column(without_float_cast(value)) {
            Some(column) => (column, matches!(value, Expr::Cast(_))),
            None if matches!(name, "count" | "sum" | "avg" | "min" | "max") => {
                (self.pusher.float(value)?, false)
            }
            None => return None,
        };
        self.summary_of(name, column, as_float)
    }

    pub fn summary_of(&mut self, name: &str, column: Column, as_float: bool) -> Option<Pick> {
        let mut state = |function| self.state(Aggregate::Of(function, column));
        match name {
            "avg" if column.is_number() => {
                Some(Pick::Average { sum: state(Function::FloatSum)?, count: state(Function::Count)? })
            }
            "sum" if column.kind == ColumnKind::Float || as_float && column.is_number() => {
                state(Function::FloatSum).map(Pick::FloatSum)
            }
            "sum" if column.is_number() => {
                Some(Pick::IntegerSum { sum: state(Function::Sum)?, rough: state(Function::FloatSum)? })
            }
            "count" if !as_float => state(Function::Count).map(Pick::Count),
            "min" if !as_float => state(Function::Min).map(Pick::Vector),
            "max" if !as_float => state(Function::Max).map(Pick::Vector),
            _ => None,
        }
    }

    fn end_value(&mut self, value: &Expr, last: bool, skip_nulls: bool) -> Option<Pick> {
        match self.pusher.column(value) {
            Some(column) if skip_nulls => self
                .state(Aggregate::Of(if last { Function::Last } else { Function::First }, column))
                .map(Pick::Vector),
            _ => self.end_row(value, last),
        }
    }

    /// `selector_last(v, time)['value']` or `['time']`.
    fn half_of_point(&mut self, call: &ScalarFunction) -> Option<Pick> {
        let [point, Expr::Literal(half, _)] = &call.args[..] else { return None };
        match (self.add(point)?, half.try_as_str()??) {
            (Pick::Point(index), "value") => Some(Pick::Vector(index)),
            (Pick::Point(index), "time") => Some(Pick::Times(index + 1)),
            _ => None,
        }
    }

    /// Adds an aggregate unless it is there already, and returns the position of its first vector.
    pub fn state(&mut self, aggregate: Aggregate) -> Option<usize> {
        let Output::Aggregate { group_by, aggregates, .. } = &mut self.output else { return None };
        let index = position_or_push(aggregates, aggregate);
        Some(group_by.len() + aggregates[..index].iter().map(Aggregate::vectors).sum::<usize>())
    }
}

pub(super) fn position_or_push<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|known| *known == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

impl Pusher<'_> {
    pub fn tag(&self, expr: &Expr) -> Option<ColumnId> {
        self.column(expr).filter(|column: &Column| column.kind == ColumnKind::Tag).map(|column| column.id)
    }

    /// Whether `first_value` or `last_value` with this order takes the latest row, or else the earliest.
    pub fn picks_latest(&self, function: &str, order: &[SortExpr]) -> Option<bool> {
        let [order] = order else { return None };
        (self.stored(&order.expr)? == Stored::Time).then_some(order.asc == (function == "last_value"))
    }

    /// The buckets whose starts `expr` computes from a row's time.
    fn bucket(&self, expr: &Expr) -> Option<TimeBucket> {
        let call = match expr {
            Expr::Alias(alias) => return self.bucket(&alias.expr),
            Expr::ScalarFunction(call) if self.stored(call.args.get(1)?) == Some(Stored::Time) => call,
            _ => return (self.stored(expr)? == Stored::Time).then_some(TimeBucket { width: 1, origin: 0 }),
        };
        match (call.name(), &call.args[..]) {
            ("date_bin", [width, _, rest @ ..]) if rest.len() <= 1 => {
                let origin = rest.first().map_or(Some(0), |origin| self.constants.time(origin))?;
                let width =
                    Buckets::new(&self.constants.interval(width)?, origin, None).ok()?.fixed_width()?;
                Some(TimeBucket { width, origin })
            }
            ("date_trunc", [Expr::Literal(unit, _), _]) => {
                let (width, origin) = match &*unit.try_as_str()??.to_ascii_lowercase() {
                    "second" => (SECOND, 0),
                    "minute" => (MINUTE, 0),
                    "hour" => (HOUR, 0),
                    "day" => (DAY, 0),
                    "week" => (7 * DAY, FIRST_MONDAY),
                    _ => return None,
                };
                Some(TimeBucket { width, origin })
            }
            _ => None,
        }
    }
}
