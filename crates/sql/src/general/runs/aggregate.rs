//! The first stage of an aggregate by tags, which looks a group up once for each run and not for each row.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupClustering;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, displayable};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Plan, evaluate, run_starts};
use crate::operator::Operator;

/// Past this the groups so far go to the final stage, which can spill.
const HELD_BYTES: usize = 4 << 20;

pub(super) fn by_runs(operator: &Plan) -> Result<Option<Plan>> {
    let Some(whole) = operator.downcast_ref::<AggregateExec>().filter(|it| suits(it)) else {
        return Ok(None);
    };
    let (keys, calls, filters) = (whole.group_expr(), whole.aggr_expr(), whole.filter_expr());
    let stage = |mode, keys, input| {
        AggregateExec::try_new(mode, keys, calls.to_vec(), filters.to_vec(), input, whole.input_schema())
    };
    let first = Arc::new(stage(AggregateMode::Partial, keys.clone(), whole.input().clone())?);
    let (detail, properties) = (displayable(&*first).one_line().to_string(), first.properties().clone());
    let run = move |rows| {
        let next = async |(stage, mut rows): (Arc<AggregateExec>, _)| {
            Ok(next_groups(&stage, &mut rows).await?.map(|groups| (groups, (stage, rows))))
        };
        stream::try_unfold((first.clone(), StreamExt::fuse(rows)), next).boxed()
    };
    let first = Operator::each_partition(
        "Runs",
        Arc::new(detail.trim_end().to_owned()),
        properties,
        whole.input(),
        run,
    );
    Ok(Some(match whole.mode() {
        AggregateMode::Partial => first,
        _ => Arc::new(stage(AggregateMode::Final, keys.as_final(), first)?),
    }))
}

/// Keys that are all text are mostly tags. The guards cannot see into this operator, so its values must be small.
fn suits(aggregate: &AggregateExec) -> bool {
    let (keys, schema) = (aggregate.group_expr(), aggregate.input().schema());
    let is_plain = |call: &Arc<AggregateFunctionExpr>| {
        let is_fixed = |kind: DataType| kind.is_primitive() || kind == DataType::Boolean;
        call.order_bys().is_empty()
            && call.expressions().iter().all(|it| it.data_type(&schema).is_ok_and(is_fixed))
    };
    matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::Single)
        && keys.is_single()
        && !keys.is_empty()
        && keys.expr().iter().all(|(key, _)| key.data_type(&schema).is_ok_and(|kind| kind == DataType::Utf8))
        && aggregate.aggr_expr().iter().all(is_plain)
        && aggregate.limit_options().is_none()
        && aggregate.input().output_ordering().is_none()
}

fn accumulator(call: &Arc<AggregateFunctionExpr>) -> Result<Box<dyn GroupsAccumulator>> {
    let call = call.clone();
    match call.groups_accumulator_supported() {
        true => call.create_groups_accumulator(),
        false => Ok(Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator()))),
    }
}

/// The states of the groups of the next rows, unless there are none.
async fn next_groups(
    stage: &AggregateExec,
    rows: &mut stream::Fuse<SendableRecordBatchStream>,
) -> Result<Option<RecordBatch>> {
    let (keys, calls) = (stage.group_expr(), stage.aggr_expr());
    let mut groups = new_group_values(keys.group_schema(&stage.input().schema())?, &GroupClustering::None)?;
    let mut states = calls.iter().map(accumulator).collect::<Result<Vec<_>>>()?;
    let (mut of_runs, mut of_rows) = (Vec::new(), Vec::new());
    while groups.size() + states.iter().map(|state| state.size()).sum::<usize>() < HELD_BYTES
        || groups.is_empty()
    {
        let Some(batch) = rows.try_next().await? else { break };
        if batch.num_rows() == 0 {
            continue;
        }
        let keys = evaluate(keys.expr().iter().map(|(key, _)| key), &batch)?;
        let starts = UInt32Array::from(run_starts(&keys)?);
        groups.intern(&take_arrays(&keys, &starts, None)?, &mut of_runs)?;
        let ends = starts.values()[1..].iter().map(|&start| start as usize).chain([batch.num_rows()]);
        of_rows.clear();
        ends.zip(&of_runs).for_each(|(end, &group)| of_rows.resize(end, group));
        for ((state, call), filter) in states.iter_mut().zip(calls).zip(stage.filter_expr()) {
            let (values, filter) = (evaluate(&call.expressions(), &batch)?, evaluate(filter, &batch)?);
            state.update_batch(&values, &of_rows, filter.first().map(AsArray::as_boolean), groups.len())?;
        }
    }
    if groups.is_empty() {
        return Ok(None);
    }
    let mut columns = groups.emit(EmitTo::All)?;
    for state in &mut states {
        columns.extend(state.state(EmitTo::All)?);
    }
    Ok(Some(RecordBatch::try_new(stage.schema(), columns)?))
}
