//! Reading and changing manifests in the store.
//!
//! Every change is a compare-and-set. A new owner *claims* a manifest by adding its tenure, after
//! which the old owner's next change fails: that is what stops a stale node from flushing. The owner
//! of a split's child *seals* the parent's manifest, to the same effect, and starts from a copy.

use windlass_base::{ClusterId, DatabaseId, ShardId};
use windlass_blob::{Bucket, Created, StoreError, Swapped, Version};
use windlass_catalog::Shard;

use crate::Error;
use crate::error::Fenced;
use crate::layout::manifest_key;
use crate::manifest::{Manifest, Unflushed};
use crate::wal::Survey;

/// A manifest, and the version under which the store holds it.
#[derive(Clone, Debug)]
pub(crate) struct Stored {
    pub manifest: Manifest,
    pub version: Version,
}

/// The manifests of one database.
#[derive(Clone, Copy)]
pub(crate) struct Manifests<'a> {
    pub bucket: &'a Bucket,
    pub cluster: ClusterId,
    pub database: DatabaseId,
}

impl Manifests<'_> {
    pub async fn read(self, shard: ShardId) -> Result<Option<Stored>, Error> {
        let Some(object) = self.bucket.get(&manifest_key(self.database, shard)).await? else {
            return Ok(None);
        };
        Ok(Some(Stored {
            manifest: Manifest::decode(self.cluster, shard, &object.body)?,
            version: object.version,
        }))
    }

    /// Puts the successor of the manifest at `base`, or a shard's first. `None` if a rival came first.
    /// After an error the call may be repeated.
    pub async fn write(
        self,
        base: Option<&Version>,
        mut next: Manifest,
    ) -> Result<Option<Stored>, StoreError> {
        next.counter += 1;
        let (key, body) = (manifest_key(self.database, next.shard), next.encode(self.cluster));
        let version = match base {
            Some(base) => match self.bucket.swap(&key, base, body).await? {
                Swapped::Won(version) => version,
                Swapped::Lost(_) => return Ok(None),
            },
            None => match self.bucket.create(&key, body).await? {
                Created::Won(version) => version,
                Created::Lost(_) => return Ok(None),
            },
        };
        Ok(Some(Stored { manifest: next, version }))
    }

    /// Adds a tenure to a shard's manifest, and marks where the one before ends. After an error the call may be repeated.
    pub async fn claim(
        self,
        shard: &Shard,
        tenure: Unflushed,
        wals: &Survey,
    ) -> Result<Result<Stored, Fenced>, Error> {
        loop {
            let (mut next, base) = self.read_or_inherit(shard.id, &shard.ancestors).await?;
            // A node that slept through its whole tenure must not put itself after its successor.
            if next.sealed
                || windlass_base::obeys("A lower epoch never claims over a higher")
                    && next.claimed() > Some(tenure.epoch)
            {
                return Ok(Err(Fenced));
            }
            if let Some(version) = base.clone().filter(|_| next.claimed() == Some(tenure.epoch)) {
                return Ok(Ok(Stored { manifest: next, version }));
            }
            for earlier in next.tenures.iter_mut().filter(|earlier| earlier.until.is_none()) {
                earlier.until = Some(wals.end(earlier.incarnation, earlier.from).await?);
            }
            next.tenures.push(tenure);
            if let Some(stored) = self.write(base.as_ref(), next).await? {
                return Ok(Ok(stored));
            }
        }
    }

    /// A shard's manifest and its version, or else what the shard starts from.
    async fn read_or_inherit(self, shard: ShardId, ancestors: &[ShardId]) -> Result<Base, Error> {
        if let Some(Stored { manifest, version }) = self.read(shard).await? {
            return Ok((manifest, Some(version)));
        }
        let Some((&parent, earlier)) = ancestors.split_last() else {
            return Ok((Manifest::empty(shard), None));
        };
        let parent = Box::pin(self.seal(parent, earlier)).await?;
        Ok((Manifest { shard, counter: 0, sealed: false, ..parent }, None))
    }

    /// Ends a split shard's manifest. One that was never claimed gets a sealed manifest too, or its
    /// owner could still make one that the children know nothing of.
    async fn seal(self, shard: ShardId, ancestors: &[ShardId]) -> Result<Manifest, Error> {
        loop {
            let (manifest, base) = self.read_or_inherit(shard, ancestors).await?;
            if manifest.sealed || !windlass_base::obeys("A split seals the parent") {
                return Ok(manifest);
            }
            if let Some(stored) = self.write(base.as_ref(), Manifest { sealed: true, ..manifest }).await? {
                return Ok(stored.manifest);
            }
        }
    }
}

type Base = (Manifest, Option<Version>);
