//! A window over sorted rows that hands each partition whole to its functions, as soon as the next begins.
//!
//! DataFusion's first copies all the rows into one batch, which no cache holds, and compares every row's key.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat, concat_batches, take};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_plan::windows::{WindowAggExec, WindowUDFExpr};
use datafusion::physical_plan::{ExecutionPlan, displayable};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Plan, evaluate, run_starts};
use crate::guard::{bytes, claim};
use crate::operator::Operator;

/// The guards cannot see into this operator, so it takes only functions of numbers and times.
pub(super) fn by_partition(operator: &Plan) -> Option<Plan> {
    let window = operator.downcast_ref::<WindowAggExec>()?;
    let (calls, input) = (window.window_expr().to_vec(), window.input().schema());
    let is_plain = |call: &Arc<dyn WindowExpr>| {
        call.as_any().is::<StandardWindowExpr>()
            && call.partition_by() == calls[0].partition_by()
            && call.expressions().iter().all(|it| it.data_type(&input).is_ok_and(|kind| kind.is_primitive()))
    };
    if !calls.iter().all(is_plain) || calls[0].partition_by().is_empty() {
        return None;
    }
    let detail = Arc::new(displayable(window).one_line().to_string().trim_end().to_owned());
    let schema = window.schema();
    let run = move |rows: SendableRecordBatchStream| {
        let mut window = Window { calls: calls.clone(), schema: schema.clone(), waiting: Vec::new() };
        let to_the_end = rows.map_ok(Some).chain(stream::iter([Ok(None)]));
        to_the_end.map(move |rows| window.push(rows?)).try_filter_map(async |done| Ok(done)).boxed()
    };
    Some(Operator::each_partition("Partitions", detail, window.properties().clone(), window.input(), run))
}

struct Window {
    calls: Vec<Arc<dyn WindowExpr>>,
    schema: SchemaRef,
    /// The rows so far of a partition that may go on. None is empty.
    waiting: Vec<RecordBatch>,
}

impl Window {
    /// Gives the partitions that have ended. `rows` is `None` at the end.
    fn push(&mut self, rows: Option<RecordBatch>) -> Result<Option<RecordBatch>> {
        let Some(rows) = rows else { return self.finish(Vec::new(), &[]) };
        if rows.num_rows() == 0 {
            return Ok(None);
        }
        let mut starts = self.starts(&rows)?;
        let edge = self.waiting.last().map(|last| [last.slice(last.num_rows() - 1, 1), rows.slice(0, 1)]);
        let edge = edge.map(|edge| self.starts(&concat_batches(rows.schema_ref(), &edge)?)).transpose()?;
        if edge.is_none_or(|starts| starts.len() == 1) {
            starts.remove(0);
        }
        let Some(last) = starts.pop().map(|last| last as usize) else {
            self.waiting.push(rows);
            return Ok(None);
        };
        let before: usize = self.waiting.iter().map(RecordBatch::num_rows).sum();
        self.waiting.push(rows.slice(0, last));
        let starts: Vec<_> = starts.into_iter().map(|start| before + start as usize).collect();
        self.finish(vec![rows.slice(last, rows.num_rows() - last)], &starts)
    }

    fn starts(&self, rows: &RecordBatch) -> Result<Vec<u32>> {
        run_starts(&evaluate(self.calls[0].partition_by(), rows)?)
    }

    /// Computes the rows that wait, in which further partitions begin at `starts`, and lets `next` wait.
    fn finish(&mut self, next: Vec<RecordBatch>, starts: &[usize]) -> Result<Option<RecordBatch>> {
        let ended = std::mem::replace(&mut self.waiting, next);
        let Some(input) = ended.first().map(RecordBatch::schema) else { return Ok(None) };
        let rows: usize = ended.iter().map(RecordBatch::num_rows).sum();
        let held: usize = ended.iter().flat_map(RecordBatch::columns).map(|column| bytes(column)).sum();
        claim(held)?;
        let all = concat_batches(&input, &{ ended })?;
        let bounds: Vec<_> = [0].into_iter().chain(starts.iter().copied()).chain([rows]).collect();
        let results = of_partitions(&self.calls, &all, &bounds)?;
        Ok(Some(RecordBatch::try_new(self.schema.clone(), [all.columns(), &results].concat())?))
    }
}

/// The result of each call, for the partitions of `rows` that lie between `bounds`.
pub(super) fn of_partitions(
    calls: &[Arc<dyn WindowExpr>],
    rows: &RecordBatch,
    bounds: &[usize],
) -> Result<Vec<ArrayRef>> {
    let of_call = |call: &Arc<dyn WindowExpr>| {
        claim(2 * rows.num_rows() * size_of::<u64>())?;
        if let Some(shifted) = shifted(&**call, rows, bounds)? {
            return Ok(shifted);
        }
        let results = bounds.windows(2).map(|pair| call.evaluate(&rows.slice(pair[0], pair[1] - pair[0])));
        let results = results.collect::<Result<Vec<ArrayRef>>>()?;
        Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    };
    calls.iter().map(of_call).collect()
}

/// The result of `lag` or `lead`, for all the partitions between `bounds` at once. A call for each costs as much as 100 rows.
fn shifted(call: &dyn WindowExpr, rows: &RecordBatch, bounds: &[usize]) -> Result<Option<ArrayRef>> {
    let Some(back) = rows_back(call) else { return Ok(None) };
    // A row that is alone has the default, which goes after the values.
    let values = concat(&[&call.evaluate_args(rows)?[0], &call.evaluate(&rows.slice(0, 1))?])?;
    let mut sources = Vec::with_capacity(rows.num_rows());
    for partition in bounds.windows(2).map(|pair| pair[0] as i64..pair[1] as i64) {
        let source = |row: i64| Some(row.saturating_sub(back)).filter(|it| partition.contains(it));
        sources.extend(partition.clone().map(|row| source(row).unwrap_or(rows.num_rows() as i64) as u32));
    }
    Ok(Some(take(&values, &UInt32Array::from(sources), None)?))
}

/// How far before each row `call` finds its value, if that is all that it does.
fn rows_back(call: &dyn WindowExpr) -> Option<i64> {
    let function = call.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
    let function = function.as_any().downcast_ref::<WindowUDFExpr>().filter(|it| !it.ignore_nulls())?;
    let distance = match function.args().get(1).map(|it| it.downcast_ref::<Literal>().map(Literal::value)) {
        None => 1,
        Some(Some(ScalarValue::Int64(Some(distance)))) => *distance,
        Some(_) => return None,
    };
    match (function.fun().name(), function.is_reversed()) {
        ("lag", false) | ("lead", true) => Some(distance),
        ("lag", true) | ("lead", false) => distance.checked_neg(),
        _ => None,
    }
}
