//! A date that meets a time in a zone is that zone's midnight, as its text is. To Arrow it is UTC's.
//!
//! A time that is made of dates alone, such as `day + interval '6 hours'`, is on that zone's clock too. Otherwise a range
//! from a date to such a time would have its ends on two clocks.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, TimestampNanosecondArray};
use arrow::datatypes::{DataType, Field, Int64Type, TimeUnit};
use chrono::{DateTime, TimeZone};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use windlass_base::HashSet;

use super::comparisons::compares;
use super::lineage::{Lineage, Origin};
use super::meetings::{self, Operand};
use super::times::strictly;
use super::zones::instant_of;
use super::{apply, kernel, subquery_of, type_of};
use crate::push::{DAY, SECOND};

fn is_date(kind: &DataType) -> bool {
    matches!(kind, DataType::Date32 | DataType::Date64)
}

fn has_no_zone(kind: &DataType) -> bool {
    is_date(kind) || matches!(kind, DataType::Timestamp(_, None))
}

/// Values by way of a date.
const OF_DATE: Origin = Origin {
    holds: has_no_zone,
    makes: |expr, schema| is_date(&type_of(expr, schema)).then_some(true),
    presumes: &|_, field| is_date(field.data_type()),
};

/// Values by way of a time that was never a date, and so is in UTC. Those in lists and structs are not followed.
const OF_TIME: Origin = Origin {
    holds: |kind| matches!(kind, DataType::Timestamp(_, None)) || kind.is_nested(),
    makes: |expr, schema| {
        (type_of(expr, schema).is_nested() || !has_operand(expr, schema, has_no_zone)).then_some(true)
    },
    presumes: &|_, field| !is_date(field.data_type()),
};

fn has_operand(expr: &Expr, schema: &DFSchema, is_such: fn(&DataType) -> bool) -> bool {
    let mut found = false;
    _ = expr.apply_children(|operand| {
        found = found || is_such(&type_of(operand, schema));
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// The columns of a statement that are made of dates alone, by which a subquery knows those of its outer row.
pub(super) fn columns_in(plan: &LogicalPlan) -> HashSet<Column> {
    let mut columns = [HashSet::default(), HashSet::default()];
    _ = plan.apply_with_subqueries(|node| {
        crate::guard::check()?;
        columns
            .iter_mut()
            .zip([OF_DATE, OF_TIME])
            .for_each(|(such, origin)| such.extend(origin.columns(node)));
        Ok(TreeNodeRecursion::Continue)
    });
    columns[0].difference(&columns[1]).cloned().collect()
}

/// `outer` gives [`columns_in`] the statement.
pub(super) fn in_node(
    node: LogicalPlan,
    outer: &LazyCell<HashSet<Column>, impl FnOnce() -> HashSet<Column>>,
) -> Result<Transformed<LogicalPlan>> {
    let is_dated = &|column: &Column, field: &Field| {
        is_date(field.data_type()) || has_no_zone(field.data_type()) && outer.contains(column)
    };
    let is_timed = &|column: &Column, field: &Field| !is_dated(column, field);
    let follow = |inputs: &[&LogicalPlan]| {
        [Origin { presumes: is_dated, ..OF_DATE }, Origin { presumes: is_timed, ..OF_TIME }]
            .map(|origin| Lineage::new(origin, inputs))
    };
    let own = follow(&node.inputs());
    let is_local = |it: &Operand, schema: &DFSchema| {
        let by = |[dates, times]: &[Lineage; 2], schema| {
            dates.gives(it.value, schema) && !times.gives(it.value, schema)
        };
        is_date(&it.kind)
            || has_no_zone(&it.kind)
                && it.side.map_or_else(|| by(&own, schema), |side| by(&follow(&[side]), side.schema()))
    };
    let rule = |expr: &Expr, schema: &DFSchema| {
        let meet = &mut |_, operands: Vec<Operand>| meet(operands, &|it| is_local(it, schema));
        let has_zone = || has_operand(expr, schema, |kind| matches!(kind, DataType::Timestamp(_, Some(_))));
        match expr {
            Expr::BinaryExpr(it) if it.op == Operator::Minus && is_moment(&type_of(&it.right, schema)) => {
                let mut it = it.clone();
                let sides = [&mut *it.left, &mut it.right].map(|side| Operand::new(side, schema));
                Ok(meet(meetings::Purpose::Compared, sides.into()).then_some(Expr::BinaryExpr(it)))
            }
            Expr::BinaryExpr(it) if !compares(it.op) => Ok(None),
            Expr::ScalarFunction(call) if meetings::first_choice(call.name()).is_none() => Ok(None),
            Expr::Alias(_) | Expr::Cast(_) => Ok(None),
            _ if subquery_of(expr).is_some() || has_zone() => meetings::in_expr(expr, schema, meet),
            _ => Ok(None),
        }
    };
    meetings::between_inputs(node, &mut |_, operands| meet(operands, &|it| is_local(it, &DFSchema::empty())))?
        .transform_data(|node| apply(node, &[rule]))
}

fn is_moment(kind: &DataType) -> bool {
    is_date(kind) || matches!(kind, DataType::Timestamp(..))
}

/// The rule. The first time that is not `is_local` gives the zone.
fn meet(operands: Vec<Operand>, is_local: &dyn Fn(&Operand) -> bool) -> bool {
    let zone_of = |it: &Operand| match &it.kind {
        DataType::Timestamp(_, Some(zone)) if !["UTC", "+00:00"].contains(&&**zone) => Some(zone.clone()),
        _ => None,
    };
    if operands.iter().all(|it| zone_of(it).is_none()) {
        return false;
    }
    let (mut local, others): (Vec<_>, Vec<_>) = operands.into_iter().partition(is_local);
    let zone = others.iter().find(|it| is_moment(&it.kind)).and_then(zone_of);
    let Some(clock) = zone.as_ref().and_then(|it| it.parse::<Tz>().ok()) else { return false };
    let run = move |of: &[ArrayRef], kind: &DataType| {
        let unit = match of[0].data_type() {
            DataType::Date32 => DAY,
            DataType::Timestamp(TimeUnit::Second, _) => SECOND,
            DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Date64 => 1_000_000,
            DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000,
            _ => 1,
        };
        // A day beyond all times is as early or as late as can be.
        let read = |ticks: i64| {
            ticks.checked_mul(unit).and_then(|it| first_shown(it, clock)).unwrap_or(if ticks < 0 {
                i64::MIN
            } else {
                i64::MAX
            })
        };
        let times: TimestampNanosecondArray =
            strictly(&of[0], &DataType::Int64)?.as_primitive::<Int64Type>().unary(read);
        Ok(Arc::new(times.with_data_type(kind.clone())) as _)
    };
    let kind = DataType::Timestamp(TimeUnit::Nanosecond, zone);
    local.iter_mut().for_each(|it| it.wrap(|day| kernel("local_day", kind.clone(), run, vec![day])));
    !local.is_empty()
}

/// The first instant at which a zone's clocks show so many nanoseconds since 1970.
fn first_shown(nanos: i64, zone: Tz) -> Option<i64> {
    let local = DateTime::from_timestamp_nanos(nanos).naive_utc();
    instant_of(local, zone.offset_from_local_datetime(&local).earliest(), zone)
}
