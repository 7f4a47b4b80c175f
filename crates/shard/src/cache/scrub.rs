//! Comparing what the cache holds with the store, at an operator's word. An owner that reads from its cache never meets
//! damage in the store, and its copy may be the only good one.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use windlass_blob::StoreError;

use super::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::volume;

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
            failure = segment.scrub(&owner, &tenure).await.err().or(failure);
        }
    }
    match failure {
        None => tracing::info!("the store has every segment that is in this node's cache"),
        Some(error) => tracing::warn!(%error, "could not compare all of the cache with the store"),
    }
}

impl StoredSegment {
    /// With those that it lists for `tenure`, if it is a volume.
    async fn scrub(&self, owner: &Owner, tenure: &Tenure) -> Result<(), StoreError> {
        if let Some(copy) = self.cached_copy().await {
            let stored = self.cache.bucket.segments().get(&self.key).await;
            if !stored.is_ok_and(|stored| stored.is_some_and(|it| it.body == copy)) {
                self.restore_alone(owner, tenure).await?;
            }
        }
        // What a lost volume lists is found by a repair.
        if self.part.volume.is_some()
            && let Ok(parts) = volume::contents(self.cache.cluster, self, &tenure.shard.region()).await
        {
            for part in parts {
                Box::pin(Self::new(self.cache.clone(), self.database, part).scrub(owner, tenure)).await?;
            }
        }
        Ok(())
    }
}
