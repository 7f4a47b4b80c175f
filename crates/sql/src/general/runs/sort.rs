//! A sort by some keys and then by time, which puts whole runs in order and does not compare their rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{LexicographicalComparator, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::TimestampNanosecondType;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Plan, run_starts};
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
    let all = concat_batches(&schema, &{ batches })?;
    if all.num_rows() == 0 {
        return Ok(Vec::new());
    }
    let keys = order.iter().map(|key| key.evaluate_to_sort_column(&all)).collect::<Result<Vec<_>>>()?;
    let (time, others) = keys.split_last().expect("an ordering has a key");
    let mut starts = run_starts(&others.iter().map(|key| key.values.clone()).collect::<Vec<_>>())?;
    let times = time.values.as_primitive::<TimestampNanosecondType>().values();
    starts.extend((1..times.len()).filter(|&row| times[row] < times[row - 1]).map(|row| row as u32));
    starts.sort();
    starts.dedup();
    let is_rising = time.options.is_none_or(|options| !options.descending) && time.values.null_count() == 0;
    if is_rising && starts.len() * MIN_RUN_ROWS <= all.num_rows() {
        let bounds: Vec<_> = starts.into_iter().map(|start| start as usize).chain([all.num_rows()]).collect();
        let mut runs: Vec<Range<usize>> = bounds.windows(2).map(|pair| pair[0]..pair[1]).collect();
        let rows = LexicographicalComparator::try_new(&keys)?;
        runs.sort_by(|one, other| rows.compare(one.start, other.start));
        if runs.windows(2).all(|pair| rows.compare(pair[0].end - 1, pair[1].start).is_le()) {
            return Ok(runs.into_iter().map(|run| Ok(all.slice(run.start, run.len()))).collect());
        }
    }
    Ok(vec![Ok(take_record_batch(&all, &lexsort_to_indices(&keys, None)?)?)])
}
