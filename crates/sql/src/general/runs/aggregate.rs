//! The first stage of an aggregate, which finds the groups of rows by [`Keys`].

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_arrays};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::{ExecutionPlan, displayable};
use futures::{StreamExt, TryStreamExt, stream};

use super::keys::Keys;
use super::{Plan, evaluate};
use crate::general::stages;
use crate::guard::bytes;
use crate::operator::Operator;

/// Past this the groups so far go to the final stage, which can spill.
const HELD_BYTES: usize = 4 << 20;
/// What an array takes beside its values.
const BATCH_OVERHEAD: usize = 256;

pub(super) fn by_runs(operator: &Plan) -> Result<Option<Plan>> {
    let Some(whole) = operator.downcast_ref::<AggregateExec>().filter(|it| suits(it)) else {
        return Ok(None);
    };
    let first = stages::first(operator)?.expect("it is an aggregate");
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
        _ => stages::last(whole, first)?,
    }))
}

/// The guards cannot see into this operator, so its values must be small.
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
        && keys.expr().iter().all(|(key, _)| key.data_type(&schema).is_ok_and(|kind| Keys::can_hold(&kind)))
        && aggregate.aggr_expr().iter().all(is_plain)
        && aggregate.limit_options().is_none()
}

fn accumulator(call: &Arc<AggregateFunctionExpr>) -> Result<Box<dyn GroupsAccumulator>> {
    let call = call.clone();
    match call.groups_accumulator_supported() {
        true => call.create_groups_accumulator(),
        false => Ok(Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator()))),
    }
}

/// The states of the groups of the next rows, unless there are none. They are in order of arrival, so they keep
/// any order that the rows have by their keys.
async fn next_groups(
    stage: &AggregateExec,
    rows: &mut stream::Fuse<SendableRecordBatchStream>,
) -> Result<Option<RecordBatch>> {
    let (keys, calls) = (stage.group_expr(), stage.aggr_expr());
    let (mut groups, key_schema) = (Keys::default(), keys.group_schema(&stage.input().schema())?);
    let mut states = calls.iter().map(accumulator).collect::<Result<Vec<_>>>()?;
    let (mut of_rows, mut firsts, mut first_bytes) = (Vec::new(), Vec::new(), 0);
    while groups.bytes() + first_bytes + states.iter().map(|state| state.size()).sum::<usize>() < HELD_BYTES
        || firsts.is_empty()
    {
        let Some(batch) = rows.try_next().await? else { break };
        if batch.num_rows() == 0 {
            continue;
        }
        let keys = evaluate(keys.expr().iter().map(|(key, _)| key), &batch)?;
        let mut next = groups.len();
        groups.number::<true>(&keys, &mut of_rows)?;
        if groups.len() > next {
            let is_new = |&row: &u32| (of_rows[row as usize] == next).then(|| next += 1).is_some();
            let new = UInt32Array::from_iter_values(
                (0..batch.num_rows() as u32).filter(is_new).collect::<Vec<_>>(),
            );
            let new = take_arrays(&keys, &new, None)?;
            first_bytes += new.iter().map(|column| BATCH_OVERHEAD + bytes(column)).sum::<usize>();
            firsts.push(RecordBatch::try_new(key_schema.clone(), new)?);
        }
        for ((state, call), filter) in states.iter_mut().zip(calls).zip(stage.filter_expr()) {
            let (values, filter) = (evaluate(&call.expressions(), &batch)?, evaluate(filter, &batch)?);
            state.update_batch(&values, &of_rows, filter.first().map(AsArray::as_boolean), groups.len())?;
        }
    }
    if firsts.is_empty() {
        return Ok(None);
    }
    let mut columns = concat_batches(&key_schema, &firsts)?.columns().to_vec();
    for state in &mut states {
        columns.extend(state.state(EmitTo::All)?);
    }
    Ok(Some(RecordBatch::try_new(stage.schema(), columns)?))
}
