//! Aggregates that owners cannot finish, but can still do most of.
//!
//! Owners group only by tags and fixed buckets of one table. A query may group by `upper(site)` or by local
//! days, filter tags with a regular expression, or read a `UNION ALL`. If its keys and leftover filters are
//! constant within such a group, the owners aggregate by the tags that they mention and by the widest bucket
//! that they never divide, and DataFusion combines those rows in place of the raw ones:
//!
//! ```text
//! Aggregate: avg(kw) by upper(site)       Projection: sum / count
//!   Filter: id ~ '^WT'               ->     Aggregate: sum(sum), sum(count) by upper(site)
//!     Table                                   Filter: id ~ '^WT'
//!                                               Scan: sum(kw), count(kw) by site, id
//! ```
//!
//! A change of unit, as in `avg(kw * 1000)`, is likewise applied to the owners' sums.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::ScalarValue::Float64;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::functions_aggregate::expr_fn::sum;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Operator, Union, binary_expr, cast, lit, when,
};

use windlass_scan::Moments;

use super::scans::{Read, ScanNode, lower};
use crate::fetch::Fetch;
use crate::functions::{finisher, merging_moments};
use crate::push::{Pick, Wanted};

/// Enough for any change of unit. A constant beyond these is likely there to keep a sum in range.
const SCALES: RangeInclusive<f64> = 1e-30..=1e30;

pub(super) fn split(aggregate: &Aggregate) -> Option<LogicalPlan> {
    let keys = aggregate.group_expr.len();
    let exprs: Vec<_> =
        aggregate.group_expr.iter().chain(&aggregate.aggr_expr).map(|e| e.clone().unalias()).collect();
    let mut branches = Vec::new();
    collect(&aggregate.input, exprs.clone(), keys, exprs.len(), &mut branches)?;
    let input = match branches.len() {
        1 => Arc::unwrap_or_clone(branches.pop()?),
        _ => LogicalPlan::Union(Union::try_new(branches).ok()?),
    };
    let mut states = (keys..).map(|index| numbered("part", index));
    let combined: Vec<_> =
        exprs[keys..].iter().map(|call| combine(call, &mut states)).collect::<Option<_>>()?;
    let key_columns = || (0..keys).map(|index| numbered("part", index));
    let named = |(index, call): (usize, &Expr)| call.clone().alias(format!("total{index}"));
    let totals: Vec<_> = combined.iter().flatten().enumerate().map(named).collect();

    let mut total_columns = (0..).map(|index| numbered("total", index));
    let results =
        exprs[keys..].iter().map(|call| finish(call, &mut total_columns)).collect::<Option<Vec<_>>>()?;
    let outputs = key_columns().chain(results).zip(aggregate.schema.iter());
    let outputs = outputs.map(|(value, (table, field))| value.alias_qualified(table.cloned(), field.name()));
    let plan = LogicalPlanBuilder::new(input)
        .aggregate(key_columns(), totals)
        .ok()?
        .project(outputs)
        .ok()?
        .build()
        .ok()?;
    plan.schema().logically_equivalent_names_and_types(&aggregate.schema).then_some(plan)
}

fn numbered(prefix: &str, index: usize) -> Expr {
    Expr::Column(Column::new_unqualified(format!("{prefix}{index}")))
}

/// Follows `exprs` down to each table. They are `keys` keys, then aggregates up to `outputs`, then filters.
fn collect(
    plan: &LogicalPlan,
    mut exprs: Vec<Expr>,
    keys: usize,
    outputs: usize,
    found: &mut Vec<Arc<LogicalPlan>>,
) -> Option<()> {
    match plan {
        LogicalPlan::TableScan(_) => {
            let branch =
                branch(&Read::whole(plan)?, &exprs[..keys], &exprs[keys..outputs], &exprs[outputs..])?;
            found.push(Arc::new(branch));
            return Some(());
        }
        LogicalPlan::Filter(filter) => exprs.push(filter.predicate.clone()),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {}
        _ => return None,
    }
    plan.inputs().into_iter().try_for_each(|input| {
        let lowered = exprs.iter().map(|expr| lower(expr.clone(), plan, input)).collect::<Option<_>>()?;
        collect(input, lowered, keys, outputs, found)
    })
}

/// One table's rows for the final aggregate: the keys, and then each aggregate's partial state.
fn branch(read: &Read, keys: &[Expr], aggregates: &[Expr], filters: &[Expr]) -> Option<LogicalPlan> {
    let scan = read.scan()?;
    let mut wanted = Wanted::finer_groups(read.source.pusher(), keys.iter().chain(filters), scan.time)?;
    let mut picks = Vec::new();
    let mut column = |pick: Pick| {
        picks.push(pick);
        numbered("scan", picks.len() - 1)
    };
    let mut over_groups = |expr: &Expr| {
        let swap = |expr: Expr| {
            Ok(wanted.key(&expr).map_or(Transformed::no(expr), |pick| Transformed::yes(column(pick))))
        };
        expr.clone().transform_up(swap).ok().map(|swapped| swapped.data)
    };
    let mut outputs: Vec<_> = keys.iter().map(&mut over_groups).collect::<Option<_>>()?;
    let filters: Vec<_> = filters.iter().map(&mut over_groups).collect::<Option<_>>()?;
    for call in aggregates {
        let (first, scaled) = (outputs.len(), without_scale(call));
        match wanted.add(scaled.as_ref().map_or(call, |(call, ..)| call))? {
            Pick::Average { sum, count } => {
                outputs.extend([Pick::Vector(sum), Pick::Count(count)].map(&mut column))
            }
            Pick::Point(value) => {
                outputs.extend([Pick::Vector(value), Pick::Times(value + 1)].map(&mut column))
            }
            Pick::Moments(first) => {
                outputs.extend((first..first + Moments::PARTS).map(Pick::Vector).map(&mut column))
            }
            whole => outputs.push(column(whole)),
        }
        if let Some((_, operator, scale)) = scaled {
            outputs[first] = binary_expr(outputs[first].clone(), operator, lit(scale));
        }
    }
    let fetch = Fetch::new(read.source.table.clone(), scan, wanted, picks).unmerged();
    let kinds = fetch.kinds();
    let fields = fetch
        .picks
        .iter()
        .enumerate()
        .map(|(index, pick)| Field::new(format!("scan{index}"), pick.data_type(&kinds), true));
    let schema = Arc::new(DFSchema::try_from(Schema::new(fields.collect::<Vec<_>>())).ok()?);
    let mut plan = LogicalPlanBuilder::new(ScanNode::plan(fetch, &schema)?);
    if let Some(filter) = conjunction(filters) {
        plan = plan.filter(filter).ok()?;
    }
    let outputs = outputs.into_iter().enumerate().map(|(index, value)| value.alias(format!("part{index}")));
    plan.project(outputs).ok()?.build().ok()
}

/// `sum` or `avg` of a float times or over a constant, as the bare aggregate and what to do to its sums.
///
/// That rounds differently, but no worse than another order of adding. An offset is left alone, because it may be
/// there to keep digits that a sum of the bare values would lose. So is a constant that shrinks a float field, whose
/// bare sum could overflow; integers, which arrive here cast, cannot.
pub(super) fn without_scale(call: &Expr) -> Option<(Expr, Operator, f64)> {
    let Expr::AggregateFunction(call) = call else { return None };
    let ("sum" | "avg", [Expr::BinaryExpr(product)]) = (call.func.name(), &call.params.args[..]) else {
        return None;
    };
    let (value, scale) = match (&*product.left, product.op, &*product.right) {
        (value, Operator::Multiply | Operator::Divide, Expr::Literal(Float64(Some(scale)), _))
        | (Expr::Literal(Float64(Some(scale)), _), Operator::Multiply, value) => (value, *scale),
        _ => return None,
    };
    let shrinks = if product.op == Operator::Divide { scale.abs() > 1.0 } else { scale.abs() < 1.0 };
    if shrinks && !matches!(value, Expr::Cast(_)) {
        return None;
    }
    let mut bare = call.clone();
    bare.params.args = vec![value.clone()];
    SCALES.contains(&scale.abs()).then_some((Expr::AggregateFunction(bare), product.op, scale))
}

/// The aggregates that combine `call`'s partial states, which are the next of `states`.
fn combine(call: &Expr, states: &mut impl Iterator<Item = Expr>) -> Option<Vec<Expr>> {
    let Expr::AggregateFunction(call) = call else { return None };
    Some(match call.func.name() {
        "count" => vec![sum(states.next()?)],
        "avg" => states.take(2).map(sum).collect(),
        "first_value" | "last_value" => return None,
        name if finisher(name).is_some() => {
            vec![merging_moments(name).call(states.take(Moments::PARTS).collect())]
        }
        _ => vec![call.func.call(states.take(call.params.args.len()).collect())],
    })
}

/// `call`'s value, from what [`combine`] gave, which are the next of `totals`.
fn finish(call: &Expr, totals: &mut impl Iterator<Item = Expr>) -> Option<Expr> {
    let (Expr::AggregateFunction(call), total) = (call, totals.next()?) else { return None };
    match call.func.name() {
        "count" => when(total.clone().is_null(), lit(0i64)).otherwise(total).ok(),
        "avg" => Some(total / cast(totals.next()?, DataType::Float64)),
        _ => Some(total),
    }
}
