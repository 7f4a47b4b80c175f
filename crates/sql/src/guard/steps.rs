//! The guard that stands between every two operators of a plan.

use std::fmt;

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{FutureExt, TryStreamExt, stream};

use super::needs::{JOIN_ROWS, Needs, is_join};
use super::{check, claim};
use crate::pool::give_way;

/// A batch is halved until its operator needs no more than this for it, or it is one row.
const STEP_BYTES: usize = 4 << 20;
/// Buffers that are no more than this too large are not worth a copy.
const SLACK_BYTES: usize = 256 << 10;
const NAME: &str = "Guard";

type Plan = Arc<dyn ExecutionPlan>;

/// Puts a guard before each operator of a finished plan, and one after the last.
pub(crate) fn guard_operators(plan: Plan) -> Result<Plan> {
    let guarded = plan.transform_up(|operator| {
        let (needs, mut sides) = (Arc::new(Needs::of(&*operator)?), [0, 1].into_iter().cycle());
        operator.map_children(|input| {
            let guard = Guard { input, side: sides.next().unwrap_or(0), needs: needs.clone() };
            Ok(Transformed::yes(Arc::new(guard) as Plan))
        })
    })?;
    let needs = Arc::new(Needs::of_output(guarded.data.schema().fields().len()));
    Ok(Arc::new(Guard { input: guarded.data, side: 0, needs }))
}

/// The size of batch that the operators of `plan` must keep to, if it is not the usual.
pub(crate) fn batch_rows(plan: &Plan) -> Result<Option<usize>> {
    Ok(plan.exists(|operator| Ok(is_join(&**operator)))?.then_some(JOIN_ROWS))
}

/// A printed plan, as if it had no guards.
pub(crate) fn without_guards(printed: &str) -> String {
    let lines = printed.lines().filter(|line| !line.trim_start().starts_with(NAME));
    let dedent = |line: &str| {
        let indent = line.len() - line.trim_start_matches(' ').len();
        format!("{}\n", &line[indent.min(indent / 2 + 1)..])
    };
    lines.map(dedent).collect()
}

#[derive(Clone)]
struct Guard {
    input: Plan,
    /// Which input of its operator this is, if that has two.
    side: usize,
    needs: Arc<Needs>,
}

/// Each piece makes its claim as it is taken, which is just before the operator works on it.
fn pieces(batch: RecordBatch, needs: Arc<Needs>, side: usize) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut left = vec![batch];
    std::iter::from_fn(move || {
        loop {
            let batch = left.pop()?;
            let (rows, bytes) = (batch.num_rows(), needs.of_batch(&batch));
            if bytes <= STEP_BYTES || rows <= 1 {
                let claimed =
                    check().and_then(|()| claim(bytes.saturating_add(needs.of_history(side, &batch))));
                let keep = |()| if needs.is_of_sort { by_itself(batch) } else { Ok(batch) };
                return Some(claimed.map_err(Into::into).and_then(keep));
            }
            left.extend([batch.slice(rows / 2, rows - rows / 2), batch.slice(0, rows / 2)]);
        }
    })
}

/// A copy of `batch` if it is a small slice of large buffers, as the groups of an aggregate are.
fn by_itself(batch: RecordBatch) -> Result<RecordBatch> {
    let own: usize = batch.columns().iter().map(|column| super::bytes(column)).sum();
    if batch.get_array_memory_size() <= 2 * own + SLACK_BYTES {
        return Ok(batch);
    }
    claim(own)?;
    Ok(take_record_batch(&batch, &UInt32Array::from_iter_values(0..batch.num_rows() as u32))?)
}

impl fmt::Debug for Guard {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(NAME)
    }
}

impl DisplayAs for Guard {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(NAME)
    }
}

impl ExecutionPlan for Guard {
    fn name(&self) -> &str {
        NAME
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut inputs: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: inputs.remove(0), ..Self::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (batches, needs, side) = (self.input.execute(partition, context)?, self.needs.clone(), self.side);
        let cut = batches.map_ok(move |batch| stream::iter(pieces(batch, needs.clone(), side)));
        // A batch in many pieces must not keep its query from seeing the deadline, or others from running.
        let cut = cut.try_flatten().and_then(|piece| give_way().map(|()| Ok(piece)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), cut)))
    }
}
