//! A date that is compared with a time in a zone is that zone's midnight, as its text is. To Arrow it is UTC's.
//!
//! A time without a zone is in UTC, even if it is made of a date. So where a step compares zoned times with both, its dates
//! stay in UTC too. Otherwise a range from a date to `coalesce(valid_to, now())` would have its ends on two clocks.
//! A period's ends can be in different steps. So steps that test just one end from a column of dates share their clock.

use std::cell::{Cell, LazyCell};
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, TimestampNanosecondArray};
use arrow::datatypes::{DataType, Date32Type, TimeUnit};
use chrono::{DateTime, TimeZone};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};

use super::comparisons::compares;
use super::lineage::{Lineage, Origin};
use super::meetings::{self, Operand, Purpose};
use super::times::strictly;
use super::zones::instant_of;
use super::{apply, input_schema, kernel, subquery_of, type_of};
use crate::push::DAY;

/// Dates, and the times without a zone that are made of them. A bound date has been read in its zone by now.
const OF_DATE: Origin = Origin {
    holds: |kind| matches!(kind, DataType::Date32 | DataType::Timestamp(_, None)),
    makes: |expr, schema| (type_of(expr, schema) == DataType::Date32).then_some(true),
    presumes: &|_, field| *field.data_type() == DataType::Date32,
};

/// How a time in a zone meets other values.
#[derive(Clone, Copy, PartialEq)]
enum Meeting {
    Difference,
    /// They are ends of a range.
    Ends,
    Equality,
    /// One is picked, as by `greatest`.
    Choice,
}

/// By which clocks the steps of one query have read such lone ends.
#[derive(Default)]
pub(super) struct Clocks {
    has_local: Cell<bool>,
    has_utc: Cell<bool>,
    /// An earlier pass has found both.
    keeps_to_utc: bool,
}

/// What `plan` gives, once all such dates are on one clock.
pub(super) fn on_one_clock(plan: impl Fn(&Clocks) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    let clocks = Clocks::default();
    let first = plan(&clocks)?;
    if clocks.has_local.get() && clocks.has_utc.get() {
        plan(&Clocks { keeps_to_utc: true, ..clocks })
    } else {
        Ok(first)
    }
}

impl Clocks {
    pub fn in_node(&self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Values(_) = node {
            return Ok(Transformed::no(node));
        }
        let [has_date, has_utc] = <[Cell<bool>; 2]>::default();
        // The ends that are made of a column of dates.
        let ends = Cell::new(0);
        let inputs = Vec::from_iter(node.inputs().into_iter().cloned());
        let dated = LazyCell::new(|| {
            let inputs = Vec::from_iter(&inputs);
            (Lineage::new(OF_DATE, &inputs), merge_schema(&inputs))
        });
        each_meeting(node.clone(), &|zone, meeting, operands| {
            for it in &operands {
                if meeting == Meeting::Ends && it.value.any_column_refs() && dated.0.gives(it.value, &dated.1)
                {
                    ends.update(|count| count + 1);
                }
                match it.kind {
                    DataType::Date32 if meeting == Meeting::Difference => has_utc.set(true),
                    DataType::Date32 => has_date.set(true),
                    DataType::Timestamp(_, None) if meeting != Meeting::Choice && !is_near_now(it.value) => {
                        has_utc.set(true);
                    }
                    _ => {}
                }
            }
            // What this choice meets must see that it is in the zone.
            meeting == Meeting::Choice && at_midnight(zone, operands)
        })?;
        let picks_rows =
            matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_));
        let has_half_a_range = picks_rows && ends.get() == 1;
        self.has_utc.update(|so_far| so_far || has_half_a_range && has_utc.get());
        if !has_date.get() || has_utc.get() || bins_in_utc(&node)? {
            return Ok(Transformed::no(node));
        }
        self.has_local.update(|so_far| so_far || has_half_a_range);
        each_meeting(node, &|zone, meeting, operands| {
            !(self.keeps_to_utc && has_half_a_range && meeting == Meeting::Ends)
                && at_midnight(zone, operands)
        })
    }
}

/// Gives `meet` the operands of each comparison, choice or difference with a time in a zone, and that zone.
fn each_meeting(
    node: LogicalPlan,
    meet: &dyn Fn(&str, Meeting, Vec<Operand>) -> bool,
) -> Result<Transformed<LogicalPlan>> {
    let in_zone = |meeting, operands: Vec<Operand>| {
        let zone = operands.iter().find_map(|it| zone_of(&it.kind));
        zone.is_some_and(|zone| meet(&zone, meeting, operands))
    };
    let compared = |are_ends| {
        move |purpose, operands: Vec<Operand>| match purpose {
            Purpose::Chosen => in_zone(Meeting::Choice, operands),
            Purpose::Compared => in_zone(if are_ends { Meeting::Ends } else { Meeting::Equality }, operands),
        }
    };
    let rule = |expr: &Expr, schema: &DFSchema| match expr {
        Expr::BinaryExpr(it)
            if it.op == Operator::Minus
                && matches!(type_of(&it.right, schema), DataType::Date32 | DataType::Timestamp(..)) =>
        {
            let mut it = it.clone();
            in_zone(
                Meeting::Difference,
                [&mut *it.left, &mut it.right].map(|side| Operand::new(side, schema)).into(),
            );
            Ok(None)
        }
        Expr::BinaryExpr(it) if !compares(it.op) => Ok(None),
        Expr::ScalarFunction(call) if meetings::first_choice(call.name()).is_none() => Ok(None),
        Expr::Alias(_) | Expr::Cast(_) => Ok(None),
        _ if subquery_of(expr).is_some() || has_zoned_operand(expr, schema) => {
            use Operator::{Gt, GtEq, Lt, LtEq};
            let are_ends = matches!(
                expr,
                Expr::Between(_) | Expr::BinaryExpr(BinaryExpr { op: Lt | LtEq | Gt | GtEq, .. })
            );
            meetings::in_expr(expr, schema, &mut compared(are_ends))
        }
        _ => Ok(None),
    };
    let has_nearest = matches!(node, LogicalPlan::AsOfJoin(_));
    let mut as_keys =
        |purpose, keys: Vec<Operand>| purpose == Purpose::Compared && compared(has_nearest)(purpose, keys);
    meetings::between_inputs(node, &mut as_keys)?.transform_data(|node| apply(node, &[rule]))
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
