//! Operators that gain from how rows arrive: in runs of one series, each in order of time.
//!
//! DataFusion cannot be promised that order, since a series can come in several runs and the runs in any order. These
//! operators find the runs in each batch, and are right, though no faster, whatever they find.

mod aggregate;
mod as_of;
mod candidates;
mod keys;
mod lookup;
mod pairs;
mod sides;
mod sort;
mod spans;
mod whole;
mod window;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::{Stream, TryStreamExt, stream};

pub(super) use self::as_of::{AsOf, hold_right_sides};
use self::lookup::Lookup;
use self::pairs::Pairs;
use self::sides::Sides;
use crate::session::Session;

type Plan = Arc<dyn ExecutionPlan>;

/// The most that a join adds to one batch.
const ADDED_BYTES: usize = 2 << 20;

/// The keys of a [`Lookup`] take no more than a query's memory over this. DataFusion's table is slower and smaller.
const LOOKUP_SHARE: usize = 16;
/// Likewise for the index of [`Pairs`], without which a join may take hours.
const PAIRS_SHARE: usize = 8;

/// Gives a plan with the result of a join, which runs once, for a plan of its streamed side.
type Joining = Box<dyn FnOnce(Plan) -> Result<Plan>>;

/// Our own way to run `join`, if there is one, with `rows` as the whole of its `held` side.
pub(super) fn join(
    join: &Plan,
    held: JoinSide,
    rows: &[RecordBatch],
    memory: usize,
) -> Result<Option<Joining>> {
    let has_rows = rows.iter().any(|batch| batch.num_rows() > 0);
    let Some(sides) = Sides::of(join, held).filter(|_| has_rows) else { return Ok(None) };
    if let Some(lookup) = Lookup::new(&sides, rows, memory / LOOKUP_SHARE)? {
        return Ok(Some(Box::new(move |streamed| lookup.plan(&sides, streamed))));
    }
    let pairs = Pairs::new(&sides, rows, memory / PAIRS_SHARE)?;
    Ok(pairs.map(|pairs| Box::new(|streamed| Ok(pairs.plan(streamed))) as _))
}

/// `fits` says that all the rows of the plan can be held at once.
pub(super) fn exploit(plan: Plan, fits: bool, session: &Arc<Session>) -> Result<Plan> {
    let replace = |operator: Plan| {
        let better = match aggregate::by_runs(&operator)? {
            None if fits => sort::by_runs(&operator).or_else(|| {
                let whole = whole_window(&operator);
                window::by_partition(whole.as_ref().unwrap_or(&operator)).or(whole)
            }),
            None => whole::by_columns(&operator, session),
            other => other,
        };
        Ok(better.map_or(Transformed::no(operator), Transformed::yes))
    };
    Ok(plan.transform_up(replace)?.data)
}

/// Given all its rows, `lag` shifts an array, where it otherwise handles each value by itself.
fn whole_window(operator: &Plan) -> Option<Plan> {
    let window = operator.downcast_ref::<BoundedWindowAggExec>()?;
    let (calls, is_sorted) = (window.window_expr(), window.input_order_mode == InputOrderMode::Sorted);
    let applies = is_sorted && calls.iter().all(|call| call.as_any().is::<StandardWindowExpr>());
    let whole =
        applies.then(|| WindowAggExec::try_new(calls.to_vec(), window.input().clone(), false).ok())??;
    Some(Arc::new(whole))
}

/// `rows` in batches to each of which a join may add `row_bytes` a row. None is empty.
fn with_room_for(
    row_bytes: usize,
    rows: SendableRecordBatchStream,
) -> impl Stream<Item = Result<RecordBatch>> {
    let step = ADDED_BYTES.div_ceil(row_bytes.max(1));
    let cut = move |rows: RecordBatch| {
        let starts = (0..rows.num_rows()).step_by(step);
        stream::iter(starts.map(move |start| Ok(rows.slice(start, step.min(rows.num_rows() - start)))))
    };
    rows.map_ok(cut).try_flatten()
}

fn evaluate<'e>(
    exprs: impl IntoIterator<Item = &'e Arc<dyn PhysicalExpr>>,
    batch: &RecordBatch,
) -> Result<Vec<ArrayRef>> {
    exprs.into_iter().map(|expr| expr.evaluate(batch)?.into_array(batch.num_rows())).collect()
}

/// The rows, rising from 0, before which some of `keys` may change.
fn run_starts(keys: &[ArrayRef]) -> Result<Vec<u32>> {
    let mut starts = vec![0];
    for key in keys {
        match key.as_string_opt().filter(|texts| texts.null_count() == 0) {
            Some(texts) => text_changes(texts, 0, texts.len() - 1, &mut starts),
            None => {
                let runs = arrow::compute::partition(std::slice::from_ref(key))?.ranges();
                starts.extend(runs.into_iter().skip(1).map(|run| run.start as u32));
            }
        }
    }
    starts.sort();
    starts.dedup();
    Ok(starts)
}

/// Adds the rows after `first`, up to `last`, that differ from the one before. Equal strings make bytes that equal
/// themselves moved on by one string, so one comparison clears a whole run.
fn text_changes(texts: &StringArray, first: usize, last: usize, changes: &mut Vec<u32>) {
    let offsets = &texts.value_offsets()[first..last + 2];
    let (bytes, width) = (
        &texts.value_data()[offsets[0] as usize..offsets[last + 1 - first] as usize],
        offsets[1] - offsets[0],
    );
    let is_one_run = bytes[width as usize..] == bytes[..bytes.len() - width as usize]
        && offsets
            .iter()
            .zip(&offsets[1..])
            .fold(true, |so_far, (start, end)| so_far & (end - start == width));
    if is_one_run {
        return;
    } else if last - first == 1 {
        return changes.push(last as u32);
    }
    text_changes(texts, first, first.midpoint(last), changes);
    text_changes(texts, first.midpoint(last), last, changes);
}
