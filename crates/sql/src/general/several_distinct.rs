//! Aggregates of distinct values that the optimiser and the owners have left, such as two counts, or one beside a mean.
//!
//! Each would hold a set for each group, and a set cannot spill. So the values become keys, in one pass over the rows:
//!
//! ```text
//! Aggregate by site:              Aggregate by site: count(id), count(feeder), that avg(kw) of (site)
//!   count(DISTINCT id),      ->     Aggregate by (site, id), (site, feeder), (site): avg(kw)
//!   count(DISTINCT feeder),
//!   avg(kw)
//! ```
//!
//! A value is NULL in the groups of the other sets, and so counts only in its own.

use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder, grouping_set, ident,
    lit, when,
};

use super::orders::goes_by_arrival;
use super::parts::collects;
use crate::mend::{as_key, columns_of, unaliased};

/// Each value adds a set, and a column to all the sets.
const MAX_VALUES: usize = 16;
/// The number of a set has a bit for each key and value.
const MAX_KEYS: usize = u64::BITS as usize - MAX_VALUES;

pub(super) fn as_groups(aggregate: &Aggregate) -> Option<LogicalPlan> {
    let (schema, keys) = (aggregate.input.schema(), &aggregate.group_expr);
    let (mut values, mut has_others) = (Vec::new(), false);
    for call in &aggregate.aggr_expr {
        match distinct_value(call) {
            Some((_, value)) if values.contains(&value) => {}
            Some((_, value)) => values.push(value),
            // It would keep its values once for each set, or lose their order.
            None if collects(call) || goes_by_arrival(call) => return None,
            None => has_others = true,
        }
    }
    let is_plain = |key: &Expr| {
        !matches!(key, Expr::GroupingSet(_))
            && key.get_type(schema).is_ok_and(|it| !it.is_nested() && !it.is_null())
    };
    let applies = (1..=MAX_VALUES).contains(&values.len())
        && keys.len() <= MAX_KEYS
        && keys.iter().chain(&values).all(is_plain);
    let plan = applies.then(|| in_sets(aggregate, &values, has_others).ok())??;
    plan.schema().logically_equivalent_names_and_types(&aggregate.schema).then_some(plan)
}

/// The call and what it takes of each row, if it takes each value once and passes over NULL.
fn distinct_value(call: &Expr) -> Option<(&AggregateFunction, Expr)> {
    let Expr::AggregateFunction(call) = unaliased(call) else { return None };
    let params = &call.params;
    let ("count" | "sum" | "avg", [value], true, []) =
        (call.func.name(), &params.args[..], params.distinct, &params.order_by[..])
    else {
        return None;
    };
    let value = unaliased(value).clone();
    match &params.filter {
        Some(filter) => Some((call, when((**filter).clone(), value).end().ok()?)),
        None => Some((call, value)),
    }
}

fn in_sets(aggregate: &Aggregate, values: &[Expr], has_others: bool) -> Result<LogicalPlan> {
    let Aggregate { input, group_expr, aggr_expr, schema, .. } = aggregate;
    let (key, result) =
        (|at: usize| format!("__distinct_key_{at}"), |at: usize| format!("__distinct_call_{at}"));
    let keys = Vec::from_iter((0..group_expr.len()).map(|at| ident(key(at))));
    let value = |at: usize| ident(key(keys.len() + at));

    let all_keys = group_expr.iter().chain(values).enumerate();
    let named = all_keys.map(|(at, it)| as_key(unaliased(it).clone(), input.schema()).alias(key(at)));
    let rows = LogicalPlanBuilder::from(input.clone()).project(columns_of(input).into_iter().chain(named))?;
    let sets = (0..values.len()).map(|at| [&keys[..], &[value(at)]].concat());
    let mut sets = Vec::from_iter(sets.chain(has_others.then(|| keys.clone())));
    let others = aggr_expr.iter().enumerate().filter(|(_, call)| distinct_value(call).is_none());
    let groups = rows.aggregate(
        if sets.len() == 1 { sets.remove(0) } else { vec![grouping_set(sets)] },
        others.map(|(at, call)| unaliased(call).clone().alias(result(at))),
    )?;

    let (mut calls, mut outputs) = (Vec::new(), keys.clone());
    for (at, call) in aggr_expr.iter().enumerate() {
        let own = ident(result(at));
        if let Some((call, taken)) = distinct_value(call) {
            let place = values.iter().position(|it| *it == taken).expect("it is among the values");
            calls.push(call.func.call(vec![value(place)]).alias(result(at)));
            outputs.push(own);
            continue;
        }
        // A set's number has a bit for each key that it lacks, and the values are the last keys.
        let set = ident(Aggregate::INTERNAL_GROUPING_ID);
        let of_whole =
            ScalarValue::from((1u64 << values.len()) - 1).cast_to(&set.get_type(groups.schema())?)?;
        calls.push(
            first_value(own.clone(), Vec::new()).filter(set.eq(lit(of_whole))).build()?.alias(result(at)),
        );
        outputs.push(match unaliased(call) {
            Expr::AggregateFunction(call)
                if let of_no_rows = call.func.default_value(&own.get_type(groups.schema())?)?
                    && !of_no_rows.is_null() =>
            {
                when(own.clone().is_null(), lit(of_no_rows)).otherwise(own)?
            }
            _ => own,
        });
    }
    let outputs =
        outputs.into_iter().zip(schema.columns()).map(|(it, to)| it.alias_qualified(to.relation, to.name));
    groups.aggregate(keys, calls)?.project(outputs)?.build()
}
