//! A chart of a rollup whose range cuts a bucket, as Grafana's do: see [`chartable`].

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan};

use super::resolve::Rollups;
use super::scans::{Source, lower};
use crate::chartable;
use crate::courses::with_range;
use crate::functions::Buckets;
use crate::mend::{buckets_of_unit, is_epoch, unaliased};
use crate::push::Constants;

/// Changes only the aggregates whose rows are those of the result. Anything computed from several, or chosen among them,
/// would be wrong.
pub(super) fn fit(plan: LogicalPlan, rollups: &Rollups, constants: Constants) -> Result<LogicalPlan> {
    let visit = |node| {
        Ok(match node {
            LogicalPlan::Projection(_) | LogicalPlan::Sort(_) => Transformed::no(node),
            LogicalPlan::Limit(ref limit) if !ranks_by_figures(&limit.input, None) => Transformed::no(node),
            LogicalPlan::Aggregate(mut by) => {
                if let Some(rows) = fitted(&by, rollups, constants) {
                    by.input = Arc::new(rows);
                }
                Transformed::new(LogicalPlan::Aggregate(by), true, TreeNodeRecursion::Stop)
            }
            other => Transformed::new(other, false, TreeNodeRecursion::Stop),
        })
    };
    Ok(plan.transform_down(visit)?.data)
}

/// Whether the order of `plan`'s rows goes first by an aggregate. `key` is that of a sort above it.
fn ranks_by_figures(plan: &LogicalPlan, key: Option<Expr>) -> bool {
    match plan {
        LogicalPlan::Sort(sort) => {
            ranks_by_figures(&sort.input, key.or_else(|| Some(sort.expr.first()?.expr.clone())))
        }
        LogicalPlan::Projection(step) => {
            ranks_by_figures(&step.input, key.and_then(|it| lower(it, plan, &step.input)))
        }
        LogicalPlan::Aggregate(by) => {
            let mut columns = key.iter().flat_map(Expr::column_refs);
            columns.any(|it| by.schema.maybe_index_of_column(it) >= Some(by.group_expr.len()))
        }
        _ => key.is_some(),
    }
}

/// Grafana's buckets are seconds since 1970.
fn as_time(key: &Expr) -> &Expr {
    match unaliased(key) {
        Expr::ScalarFunction(call) if call.name() == "date_part" && is_epoch(&call.args[0]) => &call.args[1],
        other => other,
    }
}

fn fitted(by: &Aggregate, rollups: &Rollups, constants: Constants) -> Option<LogicalPlan> {
    let mut rows = &*by.input;
    while let LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) = rows {
        rows = rows.inputs()[0];
    }
    let LogicalPlan::TableScan(scan) = rows else { return None };
    let source: &dyn std::any::Any = &*scan.source;
    let source: &Source = source.downcast_ref()?;
    let rollup = rollups.get(&(source.table.database, source.rollup?))?;
    let key = |function: &str| {
        by.group_expr.iter().find_map(|key| match as_time(key) {
            Expr::ScalarFunction(call) if call.name().starts_with(function) => Some(call),
            _ => None,
        })
    };
    let call = key("date_bin").or_else(|| key("date_trunc"))?;
    let DataType::Timestamp(_, zone) = call.args[1].get_type(by.input.schema()).ok()? else { return None };
    let (width, origin) = if call.name() == "date_trunc" {
        let (width, origin) = buckets_of_unit(&constants.value(&call.args[0])?)?;
        (ScalarValue::IntervalMonthDayNano(Some(width)), origin)
    } else {
        (
            constants.interval(&call.args[0])?,
            call.args.get(2).map_or(Some(0), |origin| constants.time(origin))?,
        )
    };
    let zone = zone.filter(|_| call.name().contains("wallclock"));
    let buckets = Buckets::new(&width, origin, zone.as_deref()).ok()?;
    let around = |time| buckets.floor(time).and_then(|start| Some((start, buckets.next(start)?)));
    with_range(&by.input, &call.args[1], constants, &|range| {
        chartable(range, rollup, source.table.id, &around)
    })
}
