//! A date that is compared with a time in a zone is that zone's midnight, as its text is. To Arrow it is UTC's.
//!
//! A time without a zone is in UTC, even if it is made of a date. So where a step compares zoned times with both, its dates
//! stay in UTC too. Otherwise a range from a date to `coalesce(valid_to, now())` would have its ends on two clocks.

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, TimestampNanosecondArray};
use arrow::datatypes::{DataType, Date32Type, TimeUnit};
use chrono::{DateTime, TimeZone};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};

use super::comparisons::compares;
use super::meetings::{self, Operand, Purpose};
use super::times::strictly;
use super::zones::instant_of;
use super::{apply, input_schema, kernel, subquery_of, type_of};
use crate::push::DAY;

pub(super) fn in_node(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (has_date, has_utc) = (Cell::new(false), Cell::new(false));
    let node = each_meeting(node, &|_, is_difference, operands| {
        for it in operands {
            match it.kind {
                DataType::Date32 if is_difference => has_utc.set(true),
                DataType::Date32 => has_date.set(true),
                DataType::Timestamp(_, None) if !is_near_now(it.value) => has_utc.set(true),
                _ => {}
            }
        }
        false
    })?;
    if !has_date.get() || has_utc.get() || bins_in_utc(&node.data)? {
        return Ok(node);
    }
    each_meeting(node.data, &|zone, _, operands| at_midnight(zone, operands))
}

/// Gives `meet` the operands of each comparison with a time in a zone, and of each difference, and that zone.
fn each_meeting(
    node: LogicalPlan,
    meet: &dyn Fn(&str, bool, Vec<Operand>) -> bool,
) -> Result<Transformed<LogicalPlan>> {
    let in_zone = |is_difference, operands: Vec<Operand>| {
        let zone = operands.iter().find_map(|it| zone_of(&it.kind));
        zone.is_some_and(|zone| meet(&zone, is_difference, operands))
    };
    let compared = |purpose, operands: Vec<Operand>| purpose == Purpose::Compared && in_zone(false, operands);
    let rule = |expr: &Expr, schema: &DFSchema| match expr {
        Expr::BinaryExpr(it)
            if it.op == Operator::Minus
                && matches!(type_of(&it.right, schema), DataType::Date32 | DataType::Timestamp(..)) =>
        {
            let mut it = it.clone();
            in_zone(true, [&mut *it.left, &mut it.right].map(|side| Operand::new(side, schema)).into());
            Ok(None)
        }
        Expr::BinaryExpr(it) if !compares(it.op) => Ok(None),
        Expr::ScalarFunction(_) | Expr::Alias(_) | Expr::Cast(_) => Ok(None),
        _ if subquery_of(expr).is_some() || has_zoned_operand(expr, schema) => {
            meetings::in_expr(expr, schema, &mut { compared })
        }
        _ => Ok(None),
    };
    meetings::between_inputs(node, &mut { compared })?.transform_data(|node| apply(node, &[rule]))
}

fn zone_of(kind: &DataType) -> Option<Arc<str>> {
    let DataType::Timestamp(_, zone) = kind else { return None };
    zone.clone().filter(|it| !["UTC", "+00:00"].contains(&&**it))
}

fn has_zoned_operand(expr: &Expr, schema: &DFSchema) -> bool {
    let mut found = false;
    _ = expr.apply_children(|operand| {
        found = found || zone_of(&type_of(operand, schema)).is_some();
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Whether `time` is `now()`, perhaps moved. That is the same by every clock.
fn is_near_now(time: &Expr) -> bool {
    match time {
        Expr::ScalarFunction(call) => call.name() == "now",
        Expr::BinaryExpr(it) => is_near_now(&it.left),
        _ => false,
    }
}

/// Whether `plan` has a `date_bin` of a time in a zone, whose days begin at UTC's midnight.
fn bins_in_utc(plan: &LogicalPlan) -> Result<bool> {
    let mut found = false;
    plan.apply_with_subqueries(|node| {
        let schema = input_schema(node);
        let is_such = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarFunction(call) if matches!(call.name(), "date_bin" | "date_bin_gapfill"))
                && has_zoned_operand(part, &schema))
        };
        node.apply_expressions(|expr| {
            found = found || expr.exists(is_such)?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(found)
}

/// Whether there was a date among `operands`.
fn at_midnight(zone: &str, mut operands: Vec<Operand>) -> bool {
    let Ok(clock) = zone.parse::<Tz>() else { return false };
    let run = move |dates: &[ArrayRef], kind: &DataType| {
        // A day beyond all times is as early or as late as can be.
        let start = |day| midnight(day, clock).unwrap_or(if day < 0 { i64::MIN } else { i64::MAX });
        let starts: TimestampNanosecondArray =
            strictly(&dates[0], &DataType::Date32)?.as_primitive::<Date32Type>().unary(start);
        Ok(Arc::new(starts.with_data_type(kind.clone())) as _)
    };
    let kind = DataType::Timestamp(TimeUnit::Nanosecond, Some(zone.into()));
    operands.retain(|it| it.kind == DataType::Date32);
    operands
        .iter_mut()
        .for_each(|it| it.wrap(|date| kernel("local_midnight", kind.clone(), run, vec![date])));
    !operands.is_empty()
}

/// The first instant of a day since 1970.
fn midnight(day: i32, zone: Tz) -> Option<i64> {
    let local = DateTime::from_timestamp_nanos(i64::from(day).checked_mul(DAY)?).naive_utc();
    instant_of(local, zone.offset_from_local_datetime(&local).earliest(), zone)
}
