//! A sort by some keys and then by time, which puts whole runs in order and does not compare their rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_arrays, take_record_batch};
use arrow::datatypes::TimestampNanosecondType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Plan, evaluate, run_starts};
use crate::guard::{bytes, claim};
use crate::operator::Operator;
use crate::table::TIME_TYPE;

/// With shorter runs, sorting them costs as much as sorting the rows.
const MIN_RUN_ROWS: usize = 3;
/// Shorter runs are copied, since a batch for each would cost more.
const MIN_SLICED_ROWS: usize = 256;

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
    let (schema, mut batches) = (rows.schema(), rows.try_collect::<Vec<_>>().await?);
    claim(2 * batches.iter().flat_map(RecordBatch::columns).map(|column| bytes(column)).sum::<usize>())?;
    batches.retain(|batch| batch.num_rows() > 0);
    let count: usize = batches.iter().map(RecordBatch::num_rows).sum();
    let runs = runs_in_order(&batches, &order, count / MIN_RUN_ROWS)?;
    if let Some(runs) = runs.as_ref().filter(|runs| runs.len() <= count / MIN_SLICED_ROWS) {
        let slice = |(batch, rows): &Run| Ok(batches[*batch].slice(rows.start as usize, rows.len()));
        return Ok(runs.iter().map(slice).collect());
    }
    let lengths = batches.iter().map(|batch| batch.num_rows() as u32);
    let firsts =
        Vec::from_iter(lengths.scan(0, |next, length| Some(std::mem::replace(next, *next + length))));
    let all = concat_batches(&schema, &{ batches })?;
    let places = match runs {
        Some(runs) => {
            let mut places = Vec::with_capacity(count);
            runs.into_iter().for_each(|(batch, rows)| {
                places.extend(firsts[batch] + rows.start..firsts[batch] + rows.end)
            });
            UInt32Array::from(places)
        }
        None => lexsort_to_indices(&sort_columns(&all, &order)?, None)?,
    };
    Ok(vec![Ok(take_record_batch(&all, &places)?)])
}

fn sort_columns(rows: &RecordBatch, order: &LexOrdering) -> Result<Vec<SortColumn>> {
    order.iter().map(|key| key.evaluate_to_sort_column(rows)).collect()
}

/// The position of a batch, and some of its rows.
type Run = (usize, Range<u32>);

/// Runs of `batches` that are sorted when put end to end, if they are `most_runs` at most and none overlaps another.
fn runs_in_order(batches: &[RecordBatch], order: &LexOrdering, most_runs: usize) -> Result<Option<Vec<Run>>> {
    let Some(schema) = batches.first().map(RecordBatch::schema) else { return Ok(Some(Vec::new())) };
    let field =
        |key: &PhysicalSortExpr| Ok(SortField::new_with_options(key.expr.data_type(&schema)?, key.options));
    let converter = RowConverter::new(order.iter().map(field).collect::<Result<_>>()?)?;
    // `ends` has the keys of the first and the last row of each run.
    let (mut runs, mut ends) = (Vec::new(), converter.empty_rows(0, 0));
    for (position, batch) in batches.iter().enumerate() {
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
        runs.extend(starts.windows(2).map(|pair| (position, pair[0]..pair[1])));
        let rows = UInt32Array::from_iter_values(starts.windows(2).flat_map(|pair| [pair[0], pair[1] - 1]));
        converter.append(&mut ends, &take_arrays(&keys, &rows, None)?)?;
    }
    let mut ranked = Vec::from_iter((0..runs.len()).map(|run| (ends.row(2 * run).data(), run)));
    ranked.sort_unstable();
    let are_apart = ranked.windows(2).all(|pair| ends.row(2 * pair[0].1 + 1).data() <= pair[1].0);
    Ok(are_apart.then(|| ranked.into_iter().map(|(_, run)| runs[run].clone()).collect()))
}
