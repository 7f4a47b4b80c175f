//! The rules of `docs/reference/times.md`, applied to each step of a plan once, from the leaves up.
//!
//! A value is read by the time that it is compared with, and by how it came about, which [`origins`] follows. [`dates`]
//! puts it on a zone's clock, and [`ranges`] keeps both ends of a range on one.

mod dates;
mod origins;
mod ranges;

use std::cell::RefCell;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DataFusionError, Result, plan_err};
use datafusion::functions::datetime::to_local_time;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};

use self::dates::{on_clock, with_columns_wanted};
use self::origins::{Kind, Scope};
pub(super) use self::origins::{Outer, as_declared};
pub(crate) use self::origins::{instant_field, of_series};
use super::comparisons::compares;
use super::meetings::{self, Operand, Purpose};
use super::{apply, subquery_of, type_of, with_arguments};
use crate::functions::converted;

pub(super) fn in_node(node: LogicalPlan, outer: &Outer) -> Result<Transformed<LogicalPlan>> {
    let read = with_columns_wanted(node, outer, &|node, scope| {
        let failure = RefCell::new(None);
        let between =
            &mut |purpose, operands: Vec<Operand>| or_fail(meet(purpose, operands, scope), &failure);
        let node = meetings::between_inputs(node, between)?;
        failure.take().map_or(Ok(()), Err)?;
        node.transform_data(|node| apply(node, &[|expr: &Expr, _: &DFSchema| in_expr(expr, scope)]))?
            .transform_data(|node| ranges::in_conditions(node, scope))
    })?;
    ranges::check_steps(&read.data, outer)?;
    Ok(read)
}

/// For an expression without columns.
pub(super) fn in_constant(expr: &Expr, _: &DFSchema) -> Result<Option<Expr>> {
    match expr {
        Expr::Literal(..) => Ok(None),
        _ => in_expr(expr, &Scope::new(&[], &Outer::default())),
    }
}

fn in_expr(expr: &Expr, scope: &Scope) -> Result<Option<Expr>> {
    let schema = scope.schema();
    match expr {
        Expr::ScalarFunction(call) if let ("timezone", [zone, time]) = (call.name(), &call.args[..]) => {
            Ok(at_time_zone(expr, zone, time, scope))
        }
        // The planner makes these in `VALUES`.
        Expr::Cast(it) => Ok(zone_of(it.field.data_type())
            .filter(|_| type_of(&it.expr, schema) == DataType::Date32)
            .map(|zone| on_clock((*it.expr).clone(), &zone))),
        Expr::BinaryExpr(it) if it.op == Operator::Minus && is_dated_type(&type_of(&it.right, schema)) => {
            let mut it = it.clone();
            let sides = [&mut *it.left, &mut it.right].map(|side| Operand::new(side, schema));
            Ok(meet(Purpose::Compared, sides.into(), scope)?.then_some(Expr::BinaryExpr(it)))
        }
        Expr::BinaryExpr(it) if !compares(it.op) => Ok(None),
        Expr::ScalarFunction(call) if meetings::first_choice(call.name()).is_none() => Ok(None),
        Expr::Alias(_) => Ok(None),
        _ if subquery_of(expr).is_some() || has_local_operand(expr, schema) => {
            let failure = RefCell::new(None);
            let read = meetings::in_expr(expr, schema, &mut |purpose, operands| {
                or_fail(meet(purpose, operands, scope), &failure)
            });
            failure.take().map_or(read, Err)
        }
        _ => Ok(None),
    }
}

/// `call` is `time AT TIME ZONE zone`. The planner goes by the type alone, in which instants have no zone.
fn at_time_zone(call: &Expr, zone: &Expr, time: &Expr, scope: &Scope) -> Option<Expr> {
    if scope.is(Kind::Converted, time) {
        Some(with_arguments(call, vec![zone.clone(), to_local_time().call(vec![time.clone()])]))
    } else {
        scope.is(Kind::Instant, time).then(|| converted(time.clone(), zone.clone()))
    }
}

/// The rule for values that meet. Says whether it has changed any.
fn meet(purpose: Purpose, mut operands: Vec<Operand>, scope: &Scope) -> Result<bool> {
    let has = |is_such: fn(&DataType) -> bool| operands.iter().any(|it| is_such(&it.kind));
    // The number would count days from 1970.
    if has(|it| *it == DataType::Date32) && has(DataType::is_numeric) {
        return plan_err!(
            "a date cannot be compared with a number: put a date in quotes, as in '2025-03-01'"
        );
    }
    if !has(is_zoned) {
        return Ok(false);
    }
    let is = |kind, it: &Operand| scope.of_operand(it, |scope| scope.is(kind, it.value));
    let zoned = || operands.iter().filter(|it| is_zoned(&it.kind));
    let zones = || zoned().map(|it| zone_of(&it.kind));
    let are_converted = zoned().all(|it| is(Kind::Converted, it));
    let has_two_zones = zones().zip(zones().skip(1)).any(|(one, next)| one != next);
    if are_converted && (has_two_zones || operands.iter().any(|it| is(Kind::Shown, it))) {
        let zoned = operands.iter_mut().filter(|it| is_zoned(&it.kind));
        zoned.for_each(|it| it.wrap(|time| to_local_time().call(vec![time])));
        return Ok(true);
    }
    let Some(zone) = zones().flatten().next().filter(|_| !zoned().any(|it| is(Kind::Binned, it))) else {
        return Ok(false);
    };
    let mut has_changed = false;
    for (at, it) in operands.iter_mut().enumerate().filter(|(_, it)| !is_zoned(&it.kind)) {
        let read = scope.of_operand(it, |scope| match are_converted && scope.is_written(it.value) {
            true => Ok(Some(on_clock(it.value.clone(), &zone))),
            false => scope.with_local_dates(it.value, &zone),
        })?;
        match read {
            Some(local) => (*it.value, has_changed) = (local, true),
            // The others are compared with this one, which is in UTC.
            None if at == 0 && purpose == Purpose::Compared => break,
            None => {}
        }
    }
    Ok(has_changed)
}

fn or_fail(has_changed: Result<bool>, failure: &RefCell<Option<DataFusionError>>) -> bool {
    has_changed.map_err(|error| failure.replace(Some(error))).unwrap_or(false)
}

fn is_dated_type(kind: &DataType) -> bool {
    matches!(kind, DataType::Date32 | DataType::Timestamp(..))
}

fn is_zoned(kind: &DataType) -> bool {
    matches!(kind, DataType::Timestamp(_, Some(_)))
}

/// Unless it is UTC.
fn zone_of(kind: &DataType) -> Option<Arc<str>> {
    let DataType::Timestamp(_, zone) = kind else { return None };
    zone.clone().filter(|it| !["UTC", "+00:00"].contains(&&**it))
}

/// Whether it has a date or a time in a zone.
fn has_local_operand(expr: &Expr, schema: &DFSchema) -> bool {
    let mut found = false;
    _ = expr.apply_children(|operand| {
        found =
            found || matches!(type_of(operand, schema), DataType::Date32 | DataType::Timestamp(_, Some(_)));
        Ok(TreeNodeRecursion::Continue)
    });
    found
}
