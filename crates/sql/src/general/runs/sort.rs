//! A sort by some keys and then by time, which puts whole runs in order and does not compare their rows.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{
    LexicographicalComparator, SortColumn, concat_batches, lexsort_to_indices, take_record_batch,
};
use arrow::datatypes::TimestampNanosecondType;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Plan, evaluate, run_starts};
use crate::guard::{bytes, claim};
use crate::operator::Operator;
use crate::table::TIME_TYPE;

/// With shorter runs, moving them costs more than sorting the rows.
const MIN_RUN_ROWS: usize = 16;

pub(super) fn by_runs(operator: &Plan) -> Option<Plan> {
    let sort = operator.downcast_ref::<SortExec>()?;
    let (order, input) = (sort.expr().clone(), sort.input());
    let ends_with_time = order.last()?.expr.data_type(&input.schema()).ok()? == TIME_TYPE;
    if !ends_with_time || sort.fetch().is_some() || input.output_partitioning().partition_count() > 1 {
        return None;
    }
    let (detail, properties) = (Arc::new(order.to_string()), sort.properties().clone());
    let run =
        move |rows| stream::once(sorted(rows, order.clone())).map_ok(stream::iter).try_flatten().boxed();
    Some(Operator::each_partition("SortRuns", detail, properties, input, run))
}

async fn sorted(rows: SendableRecordBatchStream, order: LexOrdering) -> Result<Vec<Result<RecordBatch>>> {
    let (schema, batches) = (rows.schema(), rows.try_collect::<Vec<_>>().await?);
    claim(2 * batches.iter().flat_map(RecordBatch::columns).map(|column| bytes(column)).sum::<usize>())?;
    if let Some(runs) = runs_in_order(&batches, &order)? {
        return Ok(runs.into_iter().map(Ok).collect());
    }
    let all = concat_batches(&schema, &{ batches })?;
    Ok(vec![Ok(take_record_batch(&all, &lexsort_to_indices(&sort_columns(&all, &order)?, None)?)?)])
}

fn sort_columns(rows: &RecordBatch, order: &LexOrdering) -> Result<Vec<SortColumn>> {
    order.iter().map(|key| key.evaluate_to_sort_column(rows)).collect()
}

/// Slices of `batches` that are sorted when put end to end, if they are long and none overlaps another.
fn runs_in_order(batches: &[RecordBatch], order: &LexOrdering) -> Result<Option<Vec<RecordBatch>>> {
    // `ends` has the first and the last row of each run.
    let (mut runs, mut ends) = (Vec::new(), Vec::new());
    let batches = batches.iter().filter(|batch| batch.num_rows() > 0);
    let most_runs = batches.clone().map(RecordBatch::num_rows).sum::<usize>() / MIN_RUN_ROWS;
    for batch in batches {
        let keys = evaluate(order.iter().map(|key| &key.expr), batch)?;
        let (time, others) = keys.split_last().expect("an ordering has a key");
        let (mut starts, times) =
            (run_starts(others)?, time.as_primitive::<TimestampNanosecondType>().values());
        starts.extend((1..).zip(times.windows(2)).filter(|(_, pair)| pair[1] < pair[0]).map(|(row, _)| row));
        starts.push(batch.num_rows() as u32);
        starts.sort();
        starts.dedup();
        if time.null_count() > 0
            || order[others.len()].options.descending
            || runs.len() + starts.len() - 1 > most_runs
        {
            return Ok(None);
        }
        runs.extend(
            starts.windows(2).map(|pair| batch.slice(pair[0] as usize, (pair[1] - pair[0]) as usize)),
        );
        let rows = UInt32Array::from_iter_values(starts.windows(2).flat_map(|pair| [pair[0], pair[1] - 1]));
        ends.push(take_record_batch(batch, &rows)?);
    }
    let Some(schema) = ends.first().map(RecordBatch::schema) else { return Ok(Some(runs)) };
    let ends = LexicographicalComparator::try_new(&sort_columns(&concat_batches(&schema, &ends)?, order)?)?;
    let mut runs: Vec<_> = runs.into_iter().enumerate().collect();
    runs.sort_by(|one, other| ends.compare(2 * one.0, 2 * other.0));
    let are_apart = runs.windows(2).all(|pair| ends.compare(2 * pair[0].0 + 1, 2 * pair[1].0).is_le());
    Ok(are_apart.then(|| runs.into_iter().map(|run| run.1).collect()))
}
