//! A shard's manifest as it was below some entry, and the objects that one needs.

use std::collections::BTreeSet;

use windlass_base::{DatabaseId, Sequence, ShardId};
use windlass_catalog::{Catalog, Shard};
use windlass_cuts::PastError;
use windlass_manifest::{Inheritance, Manifest, Part};
use windlass_scan::TimeRange;

use crate::layout::manifest_key;
use crate::volume::{Met, Volumes};
use crate::{Error, Files};

impl Files<'_> {
    /// A shard's manifest at the cut with which `catalog` ends, as an owner would have claimed it then.
    pub async fn manifest_at(self, catalog: &Catalog, shard: &Shard) -> Result<Manifest, PastError> {
        self.manifest_below(catalog, shard, catalog.sequence()).await
    }

    /// `catalog` ends with the entry `below`, or just before it.
    pub async fn manifest_below(
        self,
        catalog: &Catalog,
        shard: &Shard,
        below: Sequence,
    ) -> Result<Manifest, PastError> {
        let mut manifest = match self.version_below(catalog, shard.database, shard.id, below).await? {
            Some(own) => own,
            None if shard.ancestors.is_empty() => Manifest::empty(shard.id),
            None => Box::pin(self.inherited_below(catalog, shard, below)).await?.0,
        };
        // Claims and seals change no rows, so no version is kept for them.
        (manifest.sealed, manifest.claimed) = (false, manifest.claimed.min(Some(shard.epoch)));
        manifest.set_range(shard);
        Ok(manifest)
    }

    /// The stored versions that [`Self::manifest_below`] is made of: the shard's own, or its parents' if nobody has claimed it.
    pub async fn versions_below(
        self,
        catalog: &Catalog,
        shard: &Shard,
        below: Sequence,
    ) -> Result<Vec<Manifest>, PastError> {
        Ok(match self.version_below(catalog, shard.database, shard.id, below).await? {
            Some(own) => vec![own],
            None => Box::pin(self.inherited_below(catalog, shard, below)).await?.1,
        })
    }

    /// As a first claim would put it together, with the manifests that it starts from.
    async fn inherited_below(
        self,
        catalog: &Catalog,
        shard: &Shard,
        below: Sequence,
    ) -> Result<(Manifest, Vec<Manifest>), PastError> {
        let (mut inheritance, mut has_any) = (Inheritance::new(shard.id, &shard.order, shard.range), false);
        let mut parents = Vec::new();
        for &ancestor in shard.ancestors.iter().rev() {
            if inheritance.wants(ancestor)
                && let Some(manifest) = self.version_below(catalog, shard.database, ancestor, below).await?
            {
                parents.extend(inheritance.offer(&manifest).then_some(manifest));
                has_any = true;
            }
        }
        let uncovered =
            || PastError::lost(&manifest_key(shard.database, shard.id), "its parents do not cover it");
        let whole =
            if has_any { inheritance.finish().ok_or_else(uncovered)? } else { Manifest::empty(shard.id) };
        Ok((whole, parents))
    }

    /// `None` unless the shard has ever been claimed.
    async fn version_below(
        self,
        catalog: &Catalog,
        database: DatabaseId,
        shard: ShardId,
        below: Sequence,
    ) -> Result<Option<Manifest>, PastError> {
        let lost = |why: &dyn ToString| PastError::lost(&manifest_key(database, shard), why.to_string());
        let Some(object) = self.past().manifest_at(database, shard, below).await? else {
            return if catalog.manifested().contains(shard) { Err(lost(&"it is missing")) } else { Ok(None) };
        };
        let manifest = match Manifest::decode(self.cluster, shard, &object) {
            Ok(manifest) => manifest,
            Err(why) => {
                let version = self.past().version_at(database, shard, below).await?;
                return Err(version.map_or_else(|| lost(&why), |key| PastError::lost(&key, &why)));
            }
        };
        let is_too_new = manifest.parts.iter().any(|part| part.newest_stamp() >= below);
        if is_too_new || manifest.is_outdated(catalog, database) {
            return Err(lost(&format!("its version from before entry {below} is missing")));
        }
        let is_copy = manifest.sealed && manifest.counter <= 1;
        if is_copy && catalog.shard(shard).is_some() && catalog.manifested().contains(shard) {
            return Err(lost(&"it was lost, and a repair has put an empty one in its place"));
        }
        // One that ended unclaimed has only a copy of its parent's.
        Ok(Some(manifest).filter(|_| !is_copy))
    }

    /// The key of every segment and volume that a manifest of `database` needs.
    pub async fn keys_of(self, database: DatabaseId, manifest: &Manifest) -> Result<BTreeSet<String>, Error> {
        self.keys_of_parts(database, manifest.parts.clone()).await
    }

    pub async fn keys_of_parts(
        self,
        database: DatabaseId,
        parts: Vec<Part>,
    ) -> Result<BTreeSet<String>, Error> {
        let (mut keys, mut unreadable) = (BTreeSet::new(), None);
        let mut visit = |part: Part, met| match met {
            Met::Unreadable => unreadable = Some(part.file().key(database)),
            Met::Segment | Met::Opened => _ = keys.insert(part.file().key(database)),
        };
        Volumes { bucket: self.bucket, cluster: self.cluster, database, time: TimeRange::ALL }
            .walk(parts, &mut visit)
            .await?;
        unreadable
            .map_or(Ok(keys), |key| Err(PastError::lost(&key, "the volume is missing or damaged").into()))
    }
}
