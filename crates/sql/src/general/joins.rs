//! Choosing which side of a join to hold in memory.
//!
//! DataFusion holds the left side, and has no row counts to put the smaller one there. So both sides are read in step
//! until one ends, and the join is turned round if that is the right one. A side that has ended may also turn out to suit
//! [one of our own](runs::join). Long sides wait in [bins](crate::bins), and if neither fits, they are joined a few bins at a time.

use std::ops::Range;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::config::ConfigOptions;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, displayable};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::physical::execute;
use super::room::Room;
use super::runs;
use crate::bins::{Size, Stash, passes};
use crate::guard::guard_operators;
use crate::operator::{Batches, Operator};
use crate::session::Session;

/// A side that passes a query's memory over this goes on in a file. On a node without a folder, the left is then held.
const READ_AHEAD_SHARE: usize = 16;
/// A held side may take this many fifths of the memory that its query has left.
const HELD_FIFTHS: usize = 3;
const PURPOSE: &str = "joining";

type Plan = Arc<dyn ExecutionPlan>;

/// Makes one stream of a union that is a join's right side, before any operator counts on the join having several.
#[derive(Debug)]
pub(super) struct OneStreamEach;

impl PhysicalOptimizerRule for OneStreamEach {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let merge = |join: Plan| match &join.children()[..] {
            &[left, right] if !is_one_stream(right) && turned(&join).is_some() => {
                let inputs = vec![left.clone(), Operator::merging(right.clone())];
                replace_children_if_necessary(join.clone(), inputs).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(join)),
        };
        Ok(plan.transform_up(merge)?.data)
    }

    fn name(&self) -> &str {
        "one_stream_each"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn is_one_stream(plan: &Plan) -> bool {
    plan.output_partitioning().partition_count() == 1
}

/// Replaces each join that could be turned round with an operator that decides once it has seen some rows.
pub(super) fn defer(plan: Plan, room: &Arc<Room>, session: &Arc<Session>) -> Result<Plan> {
    let replace = |join: Plan| {
        let inputs: Vec<Plan> = join.children().into_iter().cloned().collect();
        if !inputs.iter().all(is_one_stream) || turned(&join).is_none() {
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
        let can_turn =
            join.join_type().supports_swap() && (!join.null_aware || *join.join_type() == JoinType::LeftAnti);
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
    // For `NOT IN`, a NULL on one side bears on every row of the other.
    let on =
        join.downcast_ref::<HashJoinExec>().filter(|it| !it.null_aware).map_or(&[][..], HashJoinExec::on);
    let keys: [Vec<_>; 2] = <(_, _)>::from_iter(on.iter().cloned()).into();
    let side =
        |(rest, keys): (SendableRecordBatchStream, _)| Side { head: Stash::new(keys), rest: rest.fuse() };
    let mut sides = Vec::from_iter(inputs.into_iter().zip(keys).map(side));
    let memory = session.engine.limits.working_bytes();
    let may_hold = || {
        let left = memory.saturating_sub(session.admitted.memory.used());
        (left / 5 * HELD_FIFTHS / (1 + room.others)).max(memory / READ_AHEAD_SHARE)
    };

    // A join keeps the order of its right side, and the operators above may count on that. Sorting again is the last resort.
    let is_ordered = join.output_ordering().is_some();
    let most = if session.can_spill() { may_hold() } else { usize::MAX };
    while is_ordered && sides[0].head.size.indexed() <= most {
        room.make_for(sides[0].head.size.bytes).await;
        if !sides[0].read().await? {
            return run(holding(0, &join, sides.into_iter().map(Side::into_rows).collect())?, &session);
        }
    }
    let ended = loop {
        let behind = usize::from(sides[1].head.size.bytes < sides[0].head.size.bytes);
        let head = &mut sides[behind].head;
        room.make_for(head.size.bytes).await;
        if !head.has_spilled() && head.size.bytes > memory / READ_AHEAD_SHARE {
            room.make_for(usize::MAX).await;
            if !session.can_spill() {
                return run(holding(0, &join, sides.into_iter().map(Side::into_rows).collect())?, &session);
            }
            sides.iter_mut().try_for_each(|side| side.head.spill(&session, PURPOSE))?;
        }
        if !sides[behind].read().await? {
            break behind;
        }
    };

    // A limit is on all the passes together, and on the rows in their order.
    let whole = join.fetch().and_then(|_| join.with_fetch(None)).unwrap_or_else(|| join.clone());
    let (held, most) = (&sides[ended].head, may_hold());
    let mut plan = if !held.has_spilled()
        && let Some(ours) = runs::join(&join, [JoinSide::Left, JoinSide::Right][ended], &held.held, memory)?
    {
        ours(replay(&join, 1 - ended, sides.swap_remove(1 - ended).into_rows()))?
    } else if !held.has_spilled() || held.size.indexed() <= most || on.is_empty() {
        holding(ended, &whole, sides.into_iter().map(Side::into_rows).collect())?
    } else {
        while sides[1 - ended].read().await? {}
        sides.iter_mut().try_for_each(|side| side.head.spill(&session, PURPOSE))?;
        in_passes(whole, sides, most / 2, session.clone())
    };
    if let Some(order) = join.output_ordering() {
        // It must not take the order that the join had for granted.
        plan = Arc::new(SortExec::new(order.clone(), Operator::merging(plan)));
    }
    if join.fetch().is_some() {
        plan = Arc::new(GlobalLimitExec::new(plan, 0, join.fetch()));
    }
    run(plan, &session)
}

fn run(plan: Plan, session: &Session) -> Result<SendableRecordBatchStream> {
    execute(guard_operators(plan)?, session)
}

/// `join` over the rows of these `sides`.
fn holding(held: usize, join: &Plan, sides: Vec<Batches>) -> Result<Plan> {
    let sides = sides.into_iter().enumerate().map(|(side, rows)| replay(join, side, rows)).collect();
    // A recursive query runs its join many times, and each must begin with no rows held.
    let join = replace_children_if_necessary(join.clone().reset_state()?, sides)?;
    Ok((held == 1).then(|| turned(&join)).flatten().unwrap_or(join))
}

/// Each pass holds its own smaller side, of `most` bytes or less. `sides` are all in bins.
fn in_passes(join: Plan, sides: Vec<Side>, most: usize, session: Arc<Session>) -> Plan {
    let heads = Vec::from_iter(sides.into_iter().map(|side| side.head));
    let sizes =
        |heads: &[Stash], bins: Range<usize>| [0, 1].map(|it| Size::indexed(heads[it].size_of(bins.clone())));
    let (passes, schema) =
        (passes(most, |bins| sizes(&heads, bins).into_iter().fold(usize::MAX, usize::min)), join.schema());
    let pass = move |bins: Range<usize>| {
        let ([left, right], rows) =
            (sizes(&heads, bins.clone()), heads.iter().map(|it| it.read(bins.clone())));
        run(holding(usize::from(right < left), &join, rows.collect())?, &session)
    };
    let rows = Mutex::new(Some(stream::iter(passes).map(pass).try_flatten().boxed()));
    Operator::plan("Passes", Arc::new(""), schema, Vec::new(), move |_| {
        rows.lock().take().expect("it runs once")
    })
}

/// A plan that gives `rows` in the place of one side of `join`.
fn replay(join: &Plan, side: usize, rows: Batches) -> Plan {
    let (properties, rows) = (join.children()[side].properties().clone(), Mutex::new(Some(rows)));
    Operator::with_properties("Side", Arc::new(""), properties, Vec::new(), move |_| {
        rows.lock().take().expect("a join reads each side once")
    })
}

/// One input of a join, part of which has been read.
struct Side {
    head: Stash,
    rest: stream::Fuse<SendableRecordBatchStream>,
}

impl Side {
    /// Returns whether there was another batch.
    async fn read(&mut self) -> Result<bool> {
        let Some(batch) = self.rest.try_next().await? else { return Ok(false) };
        self.head.push(batch).map(|()| true)
    }

    fn into_rows(self) -> Batches {
        self.head.into_rows().chain(self.rest).boxed()
    }
}
