//! Objects that are missing or damaged, and what a shard does without them.
//!
//! | Object | The shard |
//! |---|---|
//! | Its manifest, or a WAL object that it must replay | Takes no write and answers no query, and looks again |
//! | A segment | Takes writes, fails the scans that need the segment, and compacts around it |
//!
//! Nothing is given up here: that takes an operator's order, which `windlass_repair` carries out.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use tokio::time::sleep;

use windlass_base::{HashSet, ShardId};
use windlass_manifest::FileId;
use windlass_segment::RangeReader;

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{Shards, sweep, tiers};

/// How often a missing or damaged object is looked at again.
pub(crate) const LOOK_AGAIN: Duration = Duration::from_secs(3);
const LOOKS_PER_MESSAGE: u32 = 20;

impl Shards {
    /// The keys of this node's segments that were found missing or damaged.
    pub fn damaged_segments(&self) -> Vec<String> {
        let of_one = |tenure: &Arc<Tenure>| {
            Vec::from_iter(
                tenure.segments().iter().filter(|it| it.damage().is_some()).map(|it| it.key.clone()),
            )
        };
        self.0.tenures().iter().flat_map(of_one).collect()
    }
}

/// Keeps looking at the segments that were found missing or damaged, until they are back or no longer listed.
pub(crate) async fn watch(owner: Arc<Owner>) {
    for look in (0..LOOKS_PER_MESSAGE).cycle() {
        sleep(LOOK_AGAIN).await;
        for tenure in owner.tenures() {
            if tenure.segments().iter().any(|segment| segment.damage().is_some()) {
                // As a task of the tenure, since a commit must not be dropped half way while that lasts.
                let _ = tenure.env.spawn(look_again(owner.clone(), tenure.clone(), look == 0)).await;
            }
        }
    }
}

/// Writes again, from memory and from the cache, a shard's manifest and those of its segments that are gone.
pub(crate) async fn look_for_losses(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    let segments = tenure.segments();
    let own = segments.iter().filter(|segment| segment.part.loans.is_empty());
    let mut writers: Vec<_> = own.map(|segment| segment.part.shard).collect();
    writers.sort_unstable();
    writers.dedup();
    for writer in writers {
        if let Ok(stored) = sweep::present(&owner, tenure.shard.database, writer, &segments).await {
            lacks_any(&segments, writer, &stored).await;
        }
    }
    drop(segments);
    look_again(owner, tenure, true).await;
}

/// Examines those of `segments` that `writer` wrote and that are not among the `stored`. The handles must be older than
/// that listing. They keep their segments from being deleted, so one that is not there was lost.
pub(crate) async fn lacks_any(segments: &[Arc<StoredSegment>], writer: ShardId, stored: &[FileId]) -> bool {
    let stored: HashSet<_> = stored.iter().collect();
    let written = segments.iter().filter(|segment| segment.part.shard == writer);
    written.filter(|segment| !stored.contains(&segment.part.file())).for_each(|segment| segment.suspect());
    StoredSegment::examine_suspects(segments).await.is_some()
}

async fn look_again(owner: Arc<Owner>, tenure: Arc<Tenure>, is_loud: bool) {
    if tenure.reload(&owner).await.is_err() {
        return;
    }
    let mut mended = false;
    for segment in tenure.segments().iter().filter(|segment| segment.damage().is_some()) {
        // While the store is away there is nothing to learn.
        let put = |key, copy| tiers::put_again(&owner, &tenure, key, copy);
        let Ok(damage) = segment.restore(put).and_then(|()| segment.examine()).await else {
            return;
        };
        match damage {
            Some(damage) if is_loud => tracing::error!("a segment cannot be read: {}", damage.with_advice()),
            Some(_) => {}
            None => mended = true,
        }
    }
    if mended {
        // Compaction and reclaiming have passed it by.
        owner.upkeep.changed(&tenure);
    }
}
