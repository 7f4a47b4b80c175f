//! Running compactions. Which segments to merge is [`plan_compaction`]'s choice.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_segment::{Effort, Plan, plan_compaction};

use crate::cache::StoredSegment;
use crate::manifest::{Listing, Manifest};
use crate::owner::Owner;
use crate::tenure::{Phase, Tenure};
use crate::{Error, sweep};

/// A shard that has not flushed for this many flush intervals is idle, and is compacted in full.
const IDLE_INTERVALS: u32 = 10;
/// How long a failed compaction rests.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Compacts a serving tenure after each flush, and once more when flushes stop.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let mut effort = Effort::Routine;
    // A shard that has only been lent, while its own node restarts, is gone again before this.
    let _ = timeout(owner.config.flush_interval, tenure.flushed.notified()).await;
    loop {
        if let Err(error) = compact(&owner, &tenure, effort).await {
            tracing::warn!(shard = %tenure.shard.id, %error, "a compaction failed and will be tried again");
            sleep(owner.env.jitter(RETRY_AFTER)).await;
            continue;
        }
        let idle = match effort {
            Effort::Routine => owner.config.flush_interval * IDLE_INTERVALS,
            Effort::Full => Duration::MAX,
        };
        effort = timeout(idle, tenure.flushed.notified()).await.map_or(Effort::Full, |()| Effort::Routine);
    }
}

pub(crate) fn plan(segments: &[Arc<StoredSegment>], effort: Effort) -> Option<Plan> {
    plan_compaction(&segments.iter().map(|segment| &segment.listing.summary).collect::<Vec<_>>(), effort)
}

/// Merges until there is no more to do, or the tenure ends. Must not be dropped before either.
pub(crate) async fn compact(owner: &Arc<Owner>, tenure: &Arc<Tenure>, effort: Effort) -> Result<(), Error> {
    let _alone = tenure.compacting.lock().await;
    while tenure.reached(Phase::Serving).await.is_ok() && plan(&tenure.segments(), effort).is_some() {
        let _turn = owner.compactions.acquire().await;
        // More may have been flushed during the wait, and one larger merge is cheaper than two.
        let segments = tenure.segments();
        let Some(plan) = plan(&segments, effort) else { break };
        let inputs: Vec<_> = plan.inputs.iter().map(|&index| segments[index].clone()).collect();
        drop(segments);
        let outputs = merge(owner, tenure, &inputs).await?;
        if tenure.commit(owner, |manifest| replace(manifest, &plan, outputs), |_| {}).await.is_ok() {
            owner.env.spawn(sweep::after_compaction(owner.clone(), tenure.clone(), inputs));
        }
    }
    Ok(())
}

async fn merge(owner: &Owner, tenure: &Tenure, inputs: &[Arc<StoredSegment>]) -> Result<Vec<Listing>, Error> {
    let segments = inputs.iter().map(StoredSegment::for_engine).collect();
    let mut compaction = owner.engine.compact(segments, tenure.keep(owner));
    let mut outputs = Vec::new();
    loop {
        match compaction.next().await {
            Ok(Some(built)) => {
                owner.metrics.compacted_bytes.inc_by(built.summary.bytes);
                outputs.push(tenure.store(owner, built).await);
            }
            Ok(None) => return Ok(outputs),
            Err(error) => {
                StoredSegment::distrust(inputs, &error).await;
                // No manifest was ever asked to list these.
                sweep::delete_segments(owner, tenure.shard.database, outputs.iter().map(Listing::file)).await;
                return Err(error.into());
            }
        }
    }
}

/// The plan's positions still hold, since a flush only appends.
fn replace(manifest: &mut Manifest, plan: &Plan, mut outputs: Vec<Listing>) {
    for (index, listing) in std::mem::take(&mut manifest.segments).into_iter().enumerate() {
        if index == plan.anchor {
            manifest.segments.append(&mut outputs);
        }
        if plan.inputs.binary_search(&index).is_err() {
            manifest.segments.push(listing);
        }
    }
    assert!(outputs.is_empty(), "a plan's anchor lies within the manifest");
}
