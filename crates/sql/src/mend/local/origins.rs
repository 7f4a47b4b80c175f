//! How a time came about, which its type does not show.

use std::cell::{OnceCell, RefCell};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, TableScan, TryCast};
use datafusion::sql::sqlparser::ast::{self, TimezoneInfo};
use windlass_base::HashSet;

use super::is_zoned;
use crate::assets::AssetSource;
use crate::functions::is_converted;
use crate::mend::bound::marked;
use crate::mend::lineage::Origin;
use crate::mend::meetings::Operand;
use crate::mend::members::item;
use crate::mend::times::FINER;
use crate::mend::type_of;
use crate::mend::zones::has_offset;
use crate::push::{Constants, DAY};
use crate::table::TIME_TYPE;

/// Names the casts to `timestamptz`, whose type has no zone.
const INSTANT: &str = "instant";
/// Names the cast by which a series of times says that it began at a date.
const DATED: &str = "dated";

/// The column of a series from `start`, as a value that shows how it came about.
pub(crate) fn of_series(column: Expr, kind: &DataType, start: &Expr) -> Option<Expr> {
    let (outer, is_plain) = (Outer::default(), matches!(kind, DataType::Timestamp(_, None)));
    let scope = Scope::new(&[], &outer);
    let is_dated =
        scope.is(Kind::Dated, start) && !scope.is(Kind::Utc, start) && !scope.is(Kind::Written, start);
    let name = if is_dated { Some(DATED) } else { scope.is(Kind::Instant, start).then_some(INSTANT) };
    let field = Field::new(name.filter(|_| is_plain)?, kind.clone(), true);
    Some(Expr::Cast(Cast::new_from_field(column.into(), field.into())))
}

/// A value that has come about as the column `name` of `scan` has, if its declared type says more than its field does.
pub(in crate::mend) fn as_declared(scan: &TableScan, name: &str) -> Option<Expr> {
    let instant = || Cast::new_from_field(Box::default(), Field::new(INSTANT, TIME_TYPE, true).into());
    AssetSource::of(scan)?.is_instant(name).then(|| Expr::Cast(instant()))
}

/// What a cast to `written` is planned with, if that is `timestamptz`.
pub(crate) fn instant_field(written: &ast::DataType) -> Option<FieldRef> {
    let ast::DataType::Timestamp(digits, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) = written else {
        return None;
    };
    let unit = match digits {
        Some(0) => TimeUnit::Second,
        Some(3) => TimeUnit::Millisecond,
        Some(6) => TimeUnit::Microsecond,
        None | Some(9) => TimeUnit::Nanosecond,
        Some(_) => return None,
    };
    Some(Field::new(INSTANT, DataType::Timestamp(unit, None), true).into())
}

/// A value is of a kind if any of its sources is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// A date, or a time without a zone that is made of one.
    Dated,
    /// A `TIMESTAMP '…'` without an offset, a bound one, or a time of a series from such a one.
    Written,
    /// Any other time without a zone, such as `time`. The next two are among these.
    Utc,
    /// `now()`, a `timestamptz`, or a count since 1970.
    Instant,
    /// What a zone's clock shows, as from `to_local_time`.
    Shown,
    /// An instant after `AT TIME ZONE`. It is in that zone, where PostgreSQL has only what the clock shows.
    Converted,
    /// A bucket of a zoned time that is counted from a midnight in UTC.
    Binned,
}

const KINDS: [Kind; 7] =
    [Kind::Dated, Kind::Written, Kind::Utc, Kind::Instant, Kind::Shown, Kind::Converted, Kind::Binned];

impl Kind {
    fn origin(self) -> Origin<'static> {
        let is_plain = |kind: &DataType| matches!(item(kind), DataType::Timestamp(_, None));
        let is_zoned = |kind: &DataType| is_zoned(item(kind));
        let is_part = |kind: &DataType| {
            matches!(item(kind), DataType::Timestamp(_, None) | DataType::Date32 | DataType::Time64(_))
        };
        let presumes = &|_: &Column, _: &Field| false;
        match self {
            Self::Dated => {
                Origin { holds: is_part, makes: |it, schema| is_source(it, schema, &[Self::Dated]), presumes }
            }
            Self::Written => Origin {
                holds: is_plain,
                makes: |it, schema| is_source(it, schema, &[Self::Written]),
                presumes,
            },
            Self::Utc => Origin {
                holds: is_part,
                makes: |it, schema| is_source(it, schema, &[Self::Utc, Self::Instant, Self::Shown]),
                presumes,
            },
            Self::Instant => Origin { holds: is_plain, makes: makes_instant, presumes },
            Self::Shown => Origin {
                holds: is_plain,
                makes: |it, schema| is_source(it, schema, &[Self::Shown]),
                presumes,
            },
            Self::Converted => Origin { holds: is_zoned, makes: makes_converted, presumes },
            Self::Binned => Origin { holds: is_zoned, makes: makes_binned, presumes },
        }
    }

    /// Of a table's column.
    fn of_stored(column: &Column, field: &Field) -> Option<Self> {
        let table = column.relation.as_ref().map_or("", |it| it.table());
        match field.data_type() {
            DataType::Date32 => Some(Self::Dated),
            DataType::Timestamp(_, None)
                if table.starts_with("generate_series(") || table.starts_with("range(") =>
            {
                Some(Self::Written)
            }
            DataType::Timestamp(_, None) => Some(Self::Utc),
            _ => None,
        }
    }
}

/// Whether `expr` is a source of one of `kinds`, or `None` if it only passes its operands on. It has no zone.
fn is_source(expr: &Expr, schema: &DFSchema, kinds: &[Kind]) -> Option<bool> {
    let is_passed_on = |operand: &Expr| {
        matches!(item(&type_of(operand, schema)), DataType::Timestamp(_, None) | DataType::Date32)
    };
    let kind = match (expr, item(&type_of(expr, schema))) {
        (_, DataType::Timestamp(..)) if marked(expr).is_some() => Kind::Written,
        (_, DataType::Date32) if is_epoch(expr) => Kind::Utc,
        (_, DataType::Date32) => Kind::Dated,
        (Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }), kind) => {
            match expr.as_literal().and_then(|it| it.try_as_str()?) {
                _ if field.name() == INSTANT => Kind::Instant,
                _ if field.name() == DATED => Kind::Dated,
                _ if is_passed_on(expr) => return None,
                _ if matches!(kind, DataType::Time64(_)) => return Some(false),
                Some(text) if !has_offset(text) => Kind::Written,
                _ => Kind::Utc,
            }
        }
        (Expr::ScalarFunction(call), kind) => match (call.name(), call.args.first()) {
            ("now", _) => Kind::Instant,
            ("to_local_time" | "timezone", _) => Kind::Shown,
            (name, Some(count))
                if (name.starts_with("to_timestamp") || name == "from_unixtime")
                    && type_of(count, schema).is_numeric() =>
            {
                Kind::Instant
            }
            _ if matches!(kind, DataType::Time64(_)) || call.args.iter().any(is_passed_on) => return None,
            _ => Kind::Utc,
        },
        (Expr::Literal(value, _), DataType::Timestamp(..)) if !value.is_null() => Kind::Utc,
        _ => return None,
    };
    Some(kinds.contains(&kind))
}

/// Seconds are counted from it in UTC, wherever the sum is shown.
pub(super) fn is_epoch(date: &Expr) -> bool {
    matches!(date, Expr::Cast(it) if it.expr.as_literal().and_then(|it| it.try_as_str()?) == Some("1970-01-01"))
}

fn makes_instant(expr: &Expr, schema: &DFSchema) -> Option<bool> {
    match expr {
        Expr::Cast(it) if it.field.name() != FINER => Some(it.field.name() == INSTANT),
        // PostgreSQL gives a bucket the type of its origin.
        Expr::ScalarFunction(call)
            if let (true, [_, _, origin]) = (call.name().starts_with("date_bin"), &call.args[..])
                && Kind::Instant.origin().gives(origin, schema, &|_| false) =>
        {
            Some(true)
        }
        _ => is_source(expr, schema, &[Kind::Instant]),
    }
}

fn makes_converted(expr: &Expr, _: &DFSchema) -> Option<bool> {
    match expr {
        Expr::ScalarFunction(call) if matches!(call.name(), "tz" | "timezone") => Some(is_converted(call)),
        _ => None,
    }
}

fn makes_binned(expr: &Expr, schema: &DFSchema) -> Option<bool> {
    let Expr::ScalarFunction(call) = expr else { return None };
    // Whichever day `now()` is on, a midnight stays one.
    let constants = Constants { now: 0 };
    let is_local = |origin: &Expr| {
        let (kind, width) = (type_of(origin, schema), constants.interval(&call.args[0]));
        let makes_days =
            matches!(width, Some(ScalarValue::IntervalMonthDayNano(Some(it))) if it.nanoseconds % DAY == 0);
        (kind.is_string() || is_zoned(&kind))
            && !(makes_days && constants.time(origin).is_some_and(|it| it % DAY == 0))
    };
    match call.name() {
        "date_bin" | "date_bin_gapfill" => Some(!call.args.get(2).is_some_and(is_local)),
        "date_trunc" | "date_bin_wallclock" | "date_bin_wallclock_gapfill" => Some(false),
        _ => None,
    }
}

/// The columns of a statement by their kinds, by which a subquery knows those of its outer row.
#[derive(Default)]
pub(crate) struct Outer([HashSet<Column>; KINDS.len()]);

impl Outer {
    pub fn of(plan: &LogicalPlan) -> Result<Self> {
        let (mut outer, mut named) = (Self::default(), HashSet::default());
        plan.apply_with_subqueries(|node| {
            node.apply_expressions(|expr| {
                expr.apply(|part| {
                    if let Expr::OuterReferenceColumn(field, column) = part
                        && let DataType::Timestamp(..) | DataType::Struct(_) = item(field.data_type())
                    {
                        named.insert(column.clone());
                    }
                    Ok(TreeNodeRecursion::Continue)
                })
            })
        })?;
        if named.is_empty() {
            return Ok(outer);
        }
        plan.apply_with_subqueries(|node| {
            crate::guard::check()?;
            if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_) | LogicalPlan::TableScan(_) =
                node
                && named.iter().any(|column| node.schema().has_column(column))
            {
                for (kind, columns) in KINDS.into_iter().zip(&mut outer.0) {
                    let presumes =
                        &|column: &Column, field: &Field| Kind::of_stored(column, field) == Some(kind);
                    columns.extend(Origin { presumes, ..kind.origin() }.columns(node));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(outer)
    }

    fn presumes(&self, kind: Kind, column: &Column, field: &Field) -> bool {
        match self.0.iter().any(|columns| columns.contains(column)) {
            true => self.0[kind as usize].contains(column),
            false => Kind::of_stored(column, field) == Some(kind),
        }
    }
}

/// The values that the expressions of one step can name.
pub(super) struct Scope<'a> {
    pub outer: &'a Outer,
    inputs: &'a [LogicalPlan],
    schema: OnceCell<DFSchema>,
    columns: [OnceCell<HashSet<Column>>; KINDS.len()],
    /// The columns that are to be had with their dates in a zone: see [`super::dates::with_columns_wanted`].
    pub wanted: RefCell<Vec<(Column, Arc<str>)>>,
    /// Whether its step can be given more columns.
    pub may_want: bool,
}

impl<'a> Scope<'a> {
    pub fn new(inputs: &'a [LogicalPlan], outer: &'a Outer) -> Self {
        let (schema, columns, wanted) = Default::default();
        Self { outer, inputs, schema, columns, wanted, may_want: true }
    }

    pub fn schema(&self) -> &DFSchema {
        match self.inputs {
            [only] => only.schema(),
            inputs => self.schema.get_or_init(|| merge_schema(&Vec::from_iter(inputs))),
        }
    }

    /// Runs `read` in the scope of an operand, which is another if that is one side of a union, a join or a subquery.
    pub fn of_operand<T>(&self, operand: &Operand, read: impl FnOnce(&Scope) -> T) -> T {
        match operand.side {
            Some(side) => {
                read(&Scope { may_want: false, ..Scope::new(std::slice::from_ref(side), self.outer) })
            }
            None => read(self),
        }
    }

    pub fn is(&self, kind: Kind, value: &Expr) -> bool {
        let presumes = &|column: &Column, field: &Field| self.outer.presumes(kind, column, field);
        let origin = Origin { presumes, ..kind.origin() };
        let all = || self.inputs.iter().flat_map(|input| origin.columns(input)).collect();
        let passed_on = |column: &Column| self.columns[kind as usize].get_or_init(all).contains(column);
        (origin.holds)(&type_of(value, self.schema())) && origin.gives(value, self.schema(), &passed_on)
    }

    /// Whether it has no source of another kind.
    pub fn is_written(&self, value: &Expr) -> bool {
        self.is(Kind::Written, value) && !self.is(Kind::Utc, value) && !self.is(Kind::Dated, value)
    }
}
