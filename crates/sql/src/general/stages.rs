//! The two stages of an aggregate: one makes states of some rows, and the other makes results of all the states.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;

type Plan = Arc<dyn ExecutionPlan>;

/// That of `plan`, if it is an aggregate.
pub(super) fn first(plan: &Plan) -> Result<Option<Arc<AggregateExec>>> {
    match plan.downcast_ref::<AggregateExec>() {
        Some(whole) if *whole.mode() == AggregateMode::Final => first(whole.input()),
        Some(whole) => {
            stage(whole, AggregateMode::Partial, whole.input().clone()).map(|it| Some(Arc::new(it)))
        }
        None if plan.is::<CoalescePartitionsExec>() => first(plan.children()[0]),
        None => Ok(None),
    }
}

/// That which follows `first`, over all of `states`.
pub(super) fn last(first: &AggregateExec, states: Plan) -> Result<Plan> {
    Ok(Arc::new(stage(first, AggregateMode::Final, states)?))
}

fn stage(like: &AggregateExec, mode: AggregateMode, input: Plan) -> Result<AggregateExec> {
    let keys =
        if mode == AggregateMode::Final { like.group_expr().as_final() } else { like.group_expr().clone() };
    let (calls, filters) = (like.aggr_expr().to_vec(), like.filter_expr().to_vec());
    AggregateExec::try_new(mode, keys, calls, filters, input, like.input_schema())
}
