//! Bringing the segments from before a change of order into the new one, where a merge waits for that.
//!
//! A merge that took them all at once would have room for few series of each, and so would read each many times. It would also
//! come with the load that caused the change. So they are rewritten about one at a time, and only by a node with time to spare.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_catalog::OrderId;
use windlass_files::Error;
use windlass_segment::{Effort, Plan, RESORTED_AT_ONCE};

use super::{held_bytes, plan, run};
use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;

pub(super) fn is_unsorted(segment: &StoredSegment, order: OrderId) -> bool {
    order.is_later_than(segment.part.shard)
}

/// Whether a merge would sort more anew than one step here does.
pub(super) fn is_dear(segments: &[Arc<StoredSegment>], plan: &Plan, order: OrderId) -> bool {
    let unsorted = plan.inputs.iter().map(|&at| &segments[at]).filter(|it| is_unsorted(it, order));
    unsorted.map(|it| it.part.summary.bytes).sum::<u64>() > RESORTED_AT_ONCE
}

/// The newest unsorted inputs of the next merge, if that is dear. They adjoin, so none moves past another segment.
fn plan_step(
    segments: &[Arc<StoredSegment>],
    effort: Effort,
    held_bytes: u64,
    order: OrderId,
) -> Option<Plan> {
    let merge = plan(segments, effort, held_bytes, |_| false).filter(|it| is_dear(segments, it, order))?;
    let is_wanted = |at: &usize| merge.inputs.contains(at) && is_unsorted(&segments[*at], order);
    let (anchor, mut bytes) = ((0..segments.len()).rfind(is_wanted)?, 0);
    let fits = |at: &usize| {
        bytes += segments[*at].part.summary.bytes;
        *at == anchor || is_wanted(at) && bytes <= RESORTED_AT_ONCE
    };
    let first = (0..=anchor).rev().take_while(fits).last()?;
    Some(Plan { inputs: (first..=anchor).collect(), anchor })
}

/// Whether a routine merge waits for a step.
pub(crate) fn is_due(owner: &Owner, tenure: &Tenure) -> bool {
    let (segments, order) = (tenure.segments(), tenure.shard.order.id());
    segments.iter().any(|it| is_unsorted(it, order))
        && plan_step(&segments, Effort::Routine, held_bytes(&owner.config), order).is_some()
}

/// Takes one step for a merge of this `effort`, if that needs any. Returns whether it did.
pub(crate) async fn step(owner: &Arc<Owner>, tenure: &Arc<Tenure>, effort: Effort) -> Result<bool, Error> {
    let plan =
        |segments: &[_]| plan_step(segments, effort, held_bytes(&owner.config), tenure.shard.order.id());
    Ok(run(owner, tenure, plan, u64::MAX).await?.is_some())
}

/// The same for routine merges, unless the node must rest or is busy. Returns how long to wait before the next call, if one is needed.
pub(crate) async fn paced_step(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Result<Option<Duration>, Error> {
    if !is_due(owner, tenure) {
        return Ok(None);
    }
    let budget = &owner.upkeep.budget;
    let _turn = match budget.spare_time(&owner.env) {
        Ok(turn) => turn,
        Err(wait) => return Ok(Some(owner.env.jitter(wait))),
    };
    let began = Instant::now();
    let stepped = step(owner, tenure, Effort::Routine).await;
    budget.charge(began.elapsed());
    owner.upkeep.changed(tenure);
    Ok(stepped?.then_some(Duration::ZERO))
}
