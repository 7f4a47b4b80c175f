//! Choosing which side of a join to hold in memory.
//!
//! DataFusion holds the left side, and has no row counts to put the smaller one there. So both sides are read
//! in step until one ends, and the join is turned round if that is the right one. A side that has ended may
//! also turn out to suit [one of our own](runs::join).

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, displayable};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::physical::execute;
use super::room::Room;
use super::runs;
use crate::guard::{bytes, guard_operators};
use crate::operator::Operator;
use crate::session::Session;

/// The right side is read ahead by no more than a query's memory over this. If it is longer, the left is held.
const READ_AHEAD_SHARE: usize = 16;

type Plan = Arc<dyn ExecutionPlan>;

/// Replaces each join that could be turned round with an operator that decides once it has seen some rows.
pub(super) fn defer(plan: Plan, room: &Arc<Room>, session: &Arc<Session>) -> Result<Plan> {
    let replace = |join: Plan| {
        let inputs: Vec<Plan> = join.children().into_iter().cloned().collect();
        let is_one_stream = |plan: &Plan| plan.output_partitioning().partition_count() == 1;
        // A join keeps the order of its right side, and the operators above may count on that.
        if !inputs.iter().all(is_one_stream) || join.output_ordering().is_some() || turned(&join).is_none() {
            return Ok(Transformed::no(join));
        }
        let detail = Arc::new(displayable(&*join).one_line().to_string().trim_end().to_owned());
        let (properties, room, session) = (join.properties().clone(), room.clone(), session.clone());
        Ok(Transformed::yes(Operator::with_properties("Join", detail, properties, inputs, move |inputs| {
            stream::once(start(join.clone(), inputs, room.clone(), session.clone())).try_flatten().boxed()
        })))
    };
    Ok(plan.transform_up(replace)?.data)
}

/// A plan with the same result as `join`, that holds the other side.
fn turned(join: &Plan) -> Option<Plan> {
    if let Some(join) = join.downcast_ref::<HashJoinExec>() {
        let can_turn = join.join_type().supports_swap() && !join.null_aware;
        can_turn.then(|| join.swap_inputs(*join.partition_mode()).ok())?
    } else if let Some(join) = join.downcast_ref::<NestedLoopJoinExec>() {
        join.join_type().supports_swap().then(|| join.swap_inputs().ok())?
    } else {
        join.downcast_ref::<CrossJoinExec>()?.swap_inputs().ok()
    }
}

async fn start(
    join: Plan,
    inputs: Vec<SendableRecordBatchStream>,
    room: Arc<Room>,
    session: Arc<Session>,
) -> Result<SendableRecordBatchStream> {
    let mut sides: Vec<_> =
        inputs.into_iter().map(|rest| Side { head: Vec::new(), bytes: 0, rest: rest.fuse() }).collect();
    let memory = session.engine.limits.query_memory_bytes;
    let ended = loop {
        let behind = usize::from(sides[1].bytes < sides[0].bytes);
        room.make_for(sides[behind].bytes).await;
        if sides[1].bytes > memory / READ_AHEAD_SHARE {
            room.make_for(usize::MAX).await;
            break None;
        } else if !sides[behind].read().await? {
            break Some(behind);
        }
    };
    if let Some(held) = ended
        && let Some(ours) =
            runs::join(&join, [JoinSide::Left, JoinSide::Right][held], &sides[held].head, memory)?
    {
        return execute(guard_operators(ours(sides.swap_remove(1 - held).replay())?)?, &session);
    }
    // A recursive query runs its join many times, and each must begin with no rows held.
    let join =
        replace_children_if_necessary(join.reset_state()?, sides.into_iter().map(Side::replay).collect())?;
    let join = (ended == Some(1)).then(|| turned(&join)).flatten().unwrap_or(join);
    execute(guard_operators(join)?, &session)
}

/// One input of a join, part of which has been read.
struct Side {
    head: Vec<RecordBatch>,
    bytes: usize,
    rest: stream::Fuse<SendableRecordBatchStream>,
}

impl Side {
    /// Returns whether there was another batch.
    async fn read(&mut self) -> Result<bool> {
        let Some(batch) = self.rest.try_next().await? else { return Ok(false) };
        // Rows count even if they have no columns.
        self.bytes += batch.num_rows() + batch.columns().iter().map(|column| bytes(column)).sum::<usize>();
        self.head.push(batch);
        Ok(true)
    }

    fn replay(self) -> Plan {
        let schema = self.rest.get_ref().schema();
        let rows = Mutex::new(Some(stream::iter(self.head).map(Ok).chain(self.rest).boxed()));
        Operator::plan("Side", Arc::new(""), schema, Vec::new(), move |_| {
            rows.lock().take().expect("a join reads each side once")
        })
    }
}
