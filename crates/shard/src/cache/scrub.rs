//! Comparing what the cache holds with the store, at an operator's word. An owner that reads from its cache never meets
//! damage in the store, and its copy may be the only good one.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use windlass_blob::StoreError;
use windlass_files::volume;

use super::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::tiers;

/// One pass runs at a time, and at most one more waits for it.
pub(crate) async fn scrub(owner: Arc<Owner>) {
    if owner.cache.is_scrub_due.swap(true, SeqCst) {
        return;
    }
    let _alone = owner.cache.scrubbing.lock().await;
    owner.cache.is_scrub_due.store(false, SeqCst);
    let mut failure = None;
    for tenure in owner.tenures() {
        // These handles keep the segments from being deleted.
        for segment in tenure.segments().iter().take_while(|_| !tenure.has_ended()) {
            failure = compare(segment, &owner, &tenure).await.err().or(failure);
        }
    }
    match failure {
        None => tracing::info!("the store has every segment that is in this node's cache"),
        Some(error) => tracing::warn!(%error, "could not compare all of the cache with the store"),
    }
}

/// With those that it lists for `tenure`, if it is a volume.
async fn compare(segment: &StoredSegment, owner: &Owner, tenure: &Tenure) -> Result<(), StoreError> {
    if let Some(copy) = segment.cached_copy().await {
        let stored = owner.bucket.segments().get(&segment.key).await;
        if !stored.is_ok_and(|stored| stored.is_some_and(|it| it.body == copy)) {
            segment.restore_alone(|key, copy| tiers::put_again(owner, tenure, key, copy)).await?;
        }
    }
    // What a lost volume lists is found by a repair.
    if segment.part.volume.is_some()
        && let Ok(parts) = volume::contents(owner.cluster, segment, &tenure.shard.region()).await
    {
        for part in parts {
            Box::pin(compare(
                &StoredSegment::new(owner.cache.clone(), tenure.shard.database, part),
                owner,
                tenure,
            ))
            .await?;
        }
    }
    Ok(())
}
