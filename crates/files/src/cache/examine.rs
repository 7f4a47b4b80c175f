//! Finding out which segment made a read fail, and whether the fault is in the cache or in the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Damage, Fault};
use bytes::Bytes;
use windlass_blob::StoreError;
use windlass_segment::inspect;

use super::{StoredSegment, missing};

impl StoredSegment {
    /// What was wrong with it when it was last examined.
    pub fn damage(&self) -> Option<Damage> {
        self.damage.lock().clone()
    }

    /// [`Self::examine_suspects`] for a scan, which should try again until the manifest has been read anew. A repair may
    /// have replaced the segment.
    pub async fn blame(segments: &[Arc<Self>]) -> Option<Damage> {
        let damage = Self::examine_suspects(segments).await?;
        let is_listed = segments.iter().any(|it| {
            it.damage().is_some_and(|own| own.key == damage.key) && it.is_still_listed.load(Relaxed)
        });
        (is_listed || damage.fault == Fault::Missing).then_some(damage)
    }

    /// After a failed read of `segments`, examines those that may be to blame. If none is, the read may be tried again.
    pub async fn examine_suspects(segments: &[Arc<Self>]) -> Option<Damage> {
        let mut found = None;
        for segment in segments.iter().filter(|segment| segment.suspected.swap(false, Relaxed)) {
            let damage = match segment.damage() {
                None => segment.examine().await.ok().flatten(),
                known => known,
            };
            found = found.or(damage);
        }
        found
    }

    /// Checks the store's copy, and drops a cached one that is not whole and sound. A volume answers for the part
    /// within it that was last suspected.
    pub async fn examine(&self) -> Result<Option<Damage>, StoreError> {
        let mut damage = None;
        if let Some(culprit) = self.culprit() {
            damage = culprit.examine_alone().await?;
            self.culprit.lock().take_if(|part| damage.is_none() && *part == culprit.part);
        }
        if damage.is_none() {
            damage = self.examine_alone().await?;
        }
        *self.damage.lock() = damage.clone();
        Ok(damage)
    }

    fn culprit(&self) -> Option<Self> {
        Some(Self::new(self.cache.clone(), self.database, self.culprit.lock().clone()?))
    }

    async fn examine_alone(&self) -> Result<Option<Damage>, StoreError> {
        let _alone = self.cache.examining.lock().await;
        let damage = match self.cache.bucket.segments().get(&self.key).await? {
            Some(object) => self.check(object.body).await.err(),
            None => Some(Damage::missing(&self.key)),
        };
        if self.cached_copy().await.is_none() {
            self.cache.remove(&self.key).await;
        }
        Ok(damage)
    }

    /// Puts the cache's copy in the store, if it has a good one. Only for a segment that its manifest still lists.
    pub async fn restore<F: Future<Output = Result<(), StoreError>>>(
        &self,
        put: impl FnOnce(String, Bytes) -> F,
    ) -> Result<(), StoreError> {
        self.is_still_listed.store(true, Relaxed);
        self.culprit().as_ref().unwrap_or(self).restore_alone(put).await
    }

    pub async fn restore_alone<F: Future<Output = Result<(), StoreError>>>(
        &self,
        put: impl FnOnce(String, Bytes) -> F,
    ) -> Result<(), StoreError> {
        let _alone = self.cache.examining.lock().await;
        if let Some(copy) = self.cached_copy().await {
            put(self.key.clone(), copy).await?;
            tracing::warn!(key = self.key, "a lost or damaged segment was written again from the cache");
        }
        Ok(())
    }

    pub async fn cached_copy(&self) -> Option<Bytes> {
        let mut reads = self.look_up(std::slice::from_ref(&(0..self.part.summary.bytes)), 0);
        if missing(&reads).next().is_some() {
            self.read_device(&mut reads).await;
        }
        let copy = reads.pop()?.1?;
        self.check(copy.clone()).await.ok().map(|()| copy)
    }

    pub async fn check(&self, object: Bytes) -> Result<(), Damage> {
        let (cluster, id) = (self.cache.cluster, self.part.summary.id);
        let inspected = self.cache.env.compute(move || inspect(&object, cluster, id)).await;
        inspected.map(drop).map_err(|error| Damage::unreadable(&self.key, error))
    }
}
