//! "The latest row of each device", however it is written.
//!
//! The latest row of a group of series is the latest row of one of them. So under such a query the table can
//! be replaced by the last row of each series, which owners find without reading history, and the rest of the
//! plan is left as it is. Asking the owners for each column's last value by group would be wrong: where two
//! series of a group tie, it could mix their rows.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Expr, Filter, LogicalPlan, Operator, SortExpr};
use windlass_scan::Scan;

use super::extreme::Extreme;
use super::scans::{Read, ScanNode};
use crate::fetch::Fetch;
use crate::mend::unaliased;
use crate::push::{Stored, Wanted};

/// `DISTINCT ON (device) … ORDER BY device, time DESC`, which reaches here as `first_value` aggregates.
pub(super) fn under_aggregate(aggregate: &Aggregate, must_spill: bool) -> Option<LogicalPlan> {
    let read = Read::whole(&aggregate.input)?;
    let wants_last = |call: &Expr| {
        let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
        let (name, params) = (call.func.name(), &call.params);
        let plain = params.filter.is_none() && params.null_treatment.is_none();
        let order: Vec<_> =
            params.order_by.iter().filter(|key| !aggregate.group_expr.contains(&key.expr)).collect();
        (plain && matches!(name, "first_value" | "last_value"))
            .then(|| direction(&read, name, order.first()?))?
    };
    let last = wants_last(aggregate.aggr_expr.first()?)?;
    if !aggregate.aggr_expr.iter().all(|call| wants_last(call) == Some(last)) {
        return None;
    }
    let plan = || LogicalPlan::Aggregate(aggregate.clone());
    by_time_alone(aggregate, &read, last, must_spill)
        .or_else(|| end_rows(&read, &plan(), &aggregate.group_expr, last))
}

/// With nothing to break ties by, the fetch can choose each group's row itself. DataFusion would box every value.
fn by_time_alone(aggregate: &Aggregate, read: &Read, last: bool, must_spill: bool) -> Option<LogicalPlan> {
    let pusher = read.source.pusher();
    let tag = |key| read.in_table(key).filter(|key| pusher.tag(key).is_some());
    let keys: Vec<_> = aggregate.group_expr.iter().map(tag).collect::<Option<_>>()?;
    let mut wanted = Wanted::groups(pusher, &keys)?;
    let mut picks: Vec<_> = keys.iter().map(|key| wanted.add(key)).collect::<Option<_>>()?;
    for call in &aggregate.aggr_expr {
        let Expr::AggregateFunction(call) = unaliased(call) else { return None };
        let order = call.params.order_by.iter().filter(|key| !aggregate.group_expr.contains(&key.expr));
        let ([value], 1) = (&call.params.args[..], order.count()) else { return None };
        picks.push(wanted.end_row(&read.in_table(value)?, last)?);
    }
    let fetch = Fetch::new(read.source.table.clone(), read.scan()?, wanted, picks).of_end_rows();
    (!must_spill || !fetch.picks_among_series()).then(|| ScanNode::plan(fetch, &aggregate.schema))?
}

/// `row_number() OVER (PARTITION BY device ORDER BY time DESC) = 1`.
pub(super) fn under_row_number(filter: &Filter) -> Option<LogicalPlan> {
    let mut below = &*filter.input;
    let mut rank = split_conjunction(&filter.predicate).into_iter().find_map(kept_if_first)?;
    while let (LogicalPlan::Projection(step), Expr::Column(column)) = (below, rank) {
        rank = &step.expr[step.schema.maybe_index_of_column(column)?];
        rank = if let Expr::Alias(alias) = rank { &alias.expr } else { rank };
        below = &step.input;
    }
    let (LogicalPlan::Window(window), Expr::Column(column)) = (below, rank) else { return None };
    let [only] = &window.window_expr[..] else { return None };
    let Expr::WindowFunction(call) = only.clone().unalias() else { return None };
    let is_the_window = window.schema.maybe_index_of_column(column)? == window.input.schema().fields().len();
    if !is_the_window || !matches!(call.fun.name(), "row_number" | "rank" | "dense_rank") {
        return None;
    }
    let read = Read::whole(&window.input)?;
    let last = direction(&read, "first_value", call.params.order_by.first()?)?;
    end_rows(&read, &LogicalPlan::Filter(filter.clone()), &call.params.partition_by, last)
}

/// `time = (SELECT max(time) …)`, where both read the same rows. This becomes one scan, and so also cannot miss
/// its row because a point arrived between two.
pub(super) fn at_latest_time(filter: &Filter) -> Option<LogicalPlan> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = &filter.predicate else {
        return None;
    };
    let ((time, Expr::ScalarSubquery(inner)) | (Expr::ScalarSubquery(inner), time)) = (&**left, &**right)
    else {
        return None;
    };
    let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) = &*inner.subquery else {
        return None;
    };
    let ([], [Expr::AggregateFunction(call)]) = (&group_expr[..], &aggr_expr[..]) else { return None };
    let (read, inner) = (Read::whole(&filter.input)?, Read::whole(input)?);
    let is_time = |read: &Read, expr| {
        read.in_table(expr).and_then(|expr| read.source.pusher().stored(&expr)) == Some(Stored::Time)
    };
    let is_plain = matches!(call.func.name(), "min" | "max") && call.params.filter.is_none();
    if !is_plain
        || !is_time(&read, time)
        || !is_time(&inner, &call.params.args[0])
        || read.identity()? != inner.identity()?
    {
        return None;
    }
    let last = call.func.name() == "max";
    Extreme::plan(end_rows(&read, &filter.input, &[], last)?, time.try_as_col()?, last)
}

/// The `x` of `x = 1`, `x <= 1` or `x < 2`.
fn kept_if_first(term: &Expr) -> Option<&Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = term else { return None };
    let bound = u64::try_from(right.as_literal()?.clone()).ok()?;
    matches!((op, bound), (Operator::Eq | Operator::LtEq, 1) | (Operator::Lt, 2)).then_some(left)
}

fn direction(read: &Read, function: &str, order: &SortExpr) -> Option<bool> {
    read.source.pusher().picks_latest(function, &[order.with_expr(read.in_table(&order.expr)?)])
}

/// `plan` over the last or first row of each series, provided that `keys` never divide a series.
fn end_rows(read: &Read, plan: &LogicalPlan, keys: &[Expr], last: bool) -> Option<LogicalPlan> {
    let pusher = read.source.pusher();
    keys.iter().try_for_each(|key| pusher.tag(&read.in_table(key)?).map(drop))?;
    let fetch = end_of_each_series(read, read.scan()?, last)?;
    read.replace(plan, fetch.of_end_rows())
}

/// The columns of `read`, in the last or first row of each series that `scan` has.
pub(super) fn end_of_each_series(read: &Read, scan: Scan, last: bool) -> Option<Fetch> {
    let mut wanted = Wanted::series(read.source.pusher());
    let columns = read.table_scan.projected_schema.columns().into_iter().map(Expr::Column);
    let picks = columns.map(|column| wanted.end_row(&column, last)).collect::<Option<_>>()?;
    Some(Fetch::new(read.source.table.clone(), scan, wanted, picks))
}
