//! Putting the dates in a value on a zone's clock, and leaving its instants as they are.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, TimestampNanosecondArray};
use arrow::datatypes::{DataType, Date32Type, Field, TimeUnit, TimestampNanosecondType};
use chrono::{DateTime, TimeZone};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::{Aggregate, Distinct, Expr, LogicalPlan, Projection, Subquery, Union, lit};

use super::origins::{Kind, Outer, Scope, is_epoch};
use crate::functions::tz;
use crate::mend::meetings::{self, Operand, Purpose};
use crate::mend::sets::columns_of;
use crate::mend::times::strictly;
use crate::mend::zones::instant_of;
use crate::mend::{aggregate_call, keeps_order, kernel, members, type_of, unaliased, with_arguments};
use crate::push::DAY;
use crate::table::TIME_TYPE;

pub(super) const ON_CLOCK: &str = "on_clock";

fn in_zone(zone: &str) -> DataType {
    DataType::Timestamp(TimeUnit::Nanosecond, Some(zone.into()))
}

/// The instant at which the clocks of `zone` show a date or a time.
pub(super) fn on_clock(shown: Expr, zone: &str) -> Expr {
    let run = |of: &[ArrayRef], kind: &DataType| {
        let DataType::Timestamp(_, Some(zone)) = kind else { unreachable!("it was given a zone") };
        let zone: Tz = zone.parse()?;
        // One that is beyond all times is as early or as late as can be.
        let at = |nanos: Option<i64>, is_past: bool| {
            nanos.and_then(|it| instant(it, zone)).unwrap_or(if is_past { i64::MIN } else { i64::MAX })
        };
        let instants: TimestampNanosecondArray = match of[0].data_type() {
            DataType::Timestamp(..) => strictly(&of[0], &TIME_TYPE)?
                .as_primitive::<TimestampNanosecondType>()
                .unary(|nanos| at(Some(nanos), nanos < 0)),
            _ => strictly(&of[0], &DataType::Date32)?
                .as_primitive::<Date32Type>()
                .unary(|day| at(i64::from(day).checked_mul(DAY), day < 0)),
        };
        Ok(Arc::new(instants.with_data_type(kind.clone())) as _)
    };
    kernel(ON_CLOCK, in_zone(zone), run, vec![shown])
}

/// A time that the clocks show twice is the second, as in PostgreSQL. But a day begins at its first midnight.
fn instant(shown: i64, zone: Tz) -> Option<i64> {
    let local = DateTime::from_timestamp_nanos(shown).naive_utc();
    let offsets = zone.offset_from_local_datetime(&local);
    instant_of(local, if shown % DAY == 0 { offsets.earliest() } else { offsets.latest() }, zone)
}

impl Scope<'_> {
    /// `value` with its dates in `zone`, if it has any.
    pub(super) fn with_local_dates(&self, value: &Expr, zone: &Arc<str>) -> Result<Option<Expr>> {
        crate::guard::check()?;
        match type_of(value, self.schema()) {
            DataType::Date32 if !is_epoch(value) => Ok(Some(on_clock(value.clone(), zone))),
            DataType::Timestamp(_, None) if self.is(Kind::Dated, value) => {
                match self.is(Kind::Utc, value) || self.is(Kind::Written, value) {
                    true => self.of_mixture(value, zone),
                    false => Ok(Some(on_clock(value.clone(), zone))),
                }
            }
            _ => Ok(None),
        }
    }

    /// For a value that is made of both dates and times, as `coalesce(valid_to, now())` is.
    fn of_mixture(&self, value: &Expr, zone: &Arc<str>) -> Result<Option<Expr>> {
        let kind_of = |part: &Expr| type_of(part, self.schema());
        let by_way_of = |time: &Expr| -> Result<Option<Expr>> {
            let Some(local) = self.with_local_dates(time, zone)? else { return Ok(None) };
            let swap = |it: Expr| Ok(Transformed::yes(if it == *time { local.clone() } else { it }));
            Ok(Some(value.clone().map_children(swap)?.data))
        };
        match value {
            Expr::Alias(it) => self.with_local_dates(&it.expr, zone),
            Expr::Cast(it) => self.with_local_dates(&it.expr, zone),
            // The time of day is then one in UTC.
            Expr::BinaryExpr(it)
                if [&it.left, &it.right].iter().any(|it| matches!(kind_of(it), DataType::Time64(_))) =>
            {
                Ok(None)
            }
            Expr::BinaryExpr(it) => {
                by_way_of(if let DataType::Timestamp(..) = kind_of(&it.left) { &it.left } else { &it.right })
            }
            _ if members::taken(value, self.schema()).is_some() => refuse(value),
            Expr::ScalarFunction(call) if meetings::first_choice(call.name()).is_none() => {
                call.args.get(keeps_order(call).unwrap_or(0)).map_or(Ok(None), by_way_of)
            }
            Expr::ScalarFunction(_) | Expr::Case(_) => {
                let mut outcome = Ok(());
                let read = meetings::in_expr(value, self.schema(), &mut |purpose, choices: Vec<Operand>| {
                    for choice in choices.into_iter().filter(|_| purpose == Purpose::Chosen) {
                        match self.with_local_dates(choice.value, zone) {
                            Ok(local) => local.into_iter().for_each(|local| *choice.value = local),
                            Err(error) => outcome = Err(error),
                        }
                    }
                    true
                });
                outcome.and(read)
            }
            Expr::ScalarSubquery(inner) => {
                let only = only_in_zone(&inner.subquery, 0, Vec::new(), "__local", zone, self.outer)?;
                Ok(Some(Expr::ScalarSubquery(Subquery { subquery: only.into(), ..inner.clone() })))
            }
            Expr::Column(column) if self.may_want => {
                let local = Column::new_unqualified(name_in_zone(column, zone));
                match self.schema().maybe_index_of_column(&local) {
                    Some(at) => Ok(Some(Expr::Column(self.schema().qualified_field(at).into()))),
                    None => {
                        self.wanted.borrow_mut().push((column.clone(), zone.clone()));
                        Ok(None)
                    }
                }
            }
            _ => refuse(value),
        }
    }
}

fn refuse<T>(value: &Expr) -> Result<T> {
    plan_err!(
        "{} may be a date or a time, which have different midnights beside a time in a zone: where it is made, write \
         the date as `day AT TIME ZONE 'ZONE'`, or as `day::timestamptz` for UTC",
        value.schema_name()
    )
}

fn name_in_zone(column: &Column, zone: &str) -> String {
    format!("__{} in {zone}", column.flat_name())
}

type Read<'r> = &'r dyn Fn(LogicalPlan, &Scope) -> Result<Transformed<LogicalPlan>>;

/// Has `read` rewrite the expressions of `node`. Where that meets a column which is made of both dates and times, only the
/// step that makes it can tell them apart. So that step adds a column with the dates in the zone, which `node` then reads.
pub(super) fn with_columns_wanted(
    node: LogicalPlan,
    outer: &Outer,
    read: Read,
) -> Result<Transformed<LogicalPlan>> {
    let inputs = |node: &LogicalPlan| Vec::from_iter(node.inputs().into_iter().cloned());
    let (before, mut widened) = (inputs(&node), node.clone());
    let scope = Scope::new(&before, outer);
    let done = read(node, &scope)?;
    let wanted = scope.wanted.take();
    if wanted.is_empty() {
        return Ok(done);
    }
    let own_columns = columns_of(&widened);
    for (column, zone) in wanted {
        widened = with_wider_input(widened, &column, &name_in_zone(&column, &zone), &zone, outer)?;
    }
    let after = inputs(&widened);
    let done = read(widened, &Scope::new(&after, outer))?.data.recompute_schema()?;
    Ok(Transformed::yes(match done.schema().fields().len() == own_columns.len() {
        true => done,
        false => LogicalPlan::Projection(Projection::try_new(own_columns, done.into())?),
    }))
}

/// `node`, with one more column in the input that has `column`.
fn with_wider_input(
    node: LogicalPlan,
    column: &Column,
    name: &str,
    zone: &Arc<str>,
    outer: &Outer,
) -> Result<LogicalPlan> {
    let widen = |input: LogicalPlan| match input.schema().maybe_index_of_column(column) {
        Some(at) if !input.schema().has_column_with_unqualified_name(name) => {
            widened(&input, at, name, zone, outer).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(input)),
    };
    node.map_children(widen)?.data.recompute_schema()
}

/// `plan` with one more column, `name`, which is its column `at` with the dates in `zone`.
fn widened(plan: &LogicalPlan, at: usize, name: &str, zone: &Arc<str>, outer: &Outer) -> Result<LogicalPlan> {
    let column = Column::from(plan.schema().qualified_field(at));
    match plan {
        LogicalPlan::Projection(select) => {
            let (input, local) = over(&select.input, &select.expr[at], zone, outer)?;
            let values = select.expr.iter().cloned().chain([local.alias(name)]).collect();
            Projection::try_new(values, input).map(LogicalPlan::Projection)
        }
        LogicalPlan::Aggregate(by) if !matches!(by.group_expr[..], [Expr::GroupingSet(_)]) => {
            let (mut keys, mut calls) = (by.group_expr.clone(), by.aggr_expr.clone());
            let call = at.checked_sub(keys.len()).map(|at| unaliased(&by.aggr_expr[at]));
            let (input, local) = match call.and_then(aggregate_call) {
                Some((_, [value])) => over(&by.input, value, zone, outer)?,
                Some(_) => return refuse(&Expr::Column(column)),
                None => over(&by.input, &keys[at], zone, outer)?,
            };
            match call {
                Some(call) => calls.push(with_arguments(call, vec![local]).alias(name)),
                None => keys.push(local.alias(name)),
            }
            Aggregate::try_new(input, keys, calls).map(LogicalPlan::Aggregate)
        }
        LogicalPlan::Union(union) => {
            let branch =
                |it: &Arc<LogicalPlan>| only_in_zone(it, at, columns_of(it), name, zone, outer).map(Arc::new);
            let added = DFSchema::from_unqualified_fields(
                vec![Field::new(name, in_zone(zone), true)].into(),
                union.schema.metadata().clone(),
            )?;
            let inputs = union.inputs.iter().map(branch).collect::<Result<_>>()?;
            Ok(LogicalPlan::Union(Union { inputs, schema: union.schema.join(&added)?.into() }))
        }
        LogicalPlan::SubqueryAlias(it) => {
            with_wider_input(plan.clone(), &it.input.schema().qualified_field(at).into(), name, zone, outer)
        }
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::AsOfJoin(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Distinct(Distinct::All(_))
            if plan.inputs().iter().any(|input| input.schema().has_column(&column)) =>
        {
            with_wider_input(plan.clone(), &column, name, zone, outer)
        }
        _ => refuse(&Expr::Column(column)),
    }
}

/// A projection of `kept` from `plan`, and then of its column `at` with the dates in `zone`.
fn only_in_zone(
    plan: &Arc<LogicalPlan>,
    at: usize,
    mut kept: Vec<Expr>,
    name: &str,
    zone: &Arc<str>,
    outer: &Outer,
) -> Result<LogicalPlan> {
    let (input, local) = over(plan, &Expr::Column(plan.schema().qualified_field(at).into()), zone, outer)?;
    kept.push(local.alias(name));
    Projection::try_new(kept, input).map(LogicalPlan::Projection)
}

/// `value` as a time in `zone`, with its dates there, and `input` with the columns that this takes.
fn over(
    input: &Arc<LogicalPlan>,
    value: &Expr,
    zone: &Arc<str>,
    outer: &Outer,
) -> Result<(Arc<LogicalPlan>, Expr)> {
    let mut input = input.clone();
    loop {
        let scope = Scope::new(std::slice::from_ref(&*input), outer);
        let local = scope.with_local_dates(value, zone)?.unwrap_or_else(|| value.clone());
        let Some((column, _)) = scope.wanted.take().pop() else {
            return Ok((input, tz().call(vec![local, lit(&**zone)])));
        };
        let at = input.schema().index_of_column(&column)?;
        input = widened(&input, at, &name_in_zone(&column, zone), zone, outer)?.into();
    }
}
