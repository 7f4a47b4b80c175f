//! Reading and changing manifests in the store.
//!
//! Every change is a compare-and-set. A new owner *claims* a manifest by adding its tenure, after
//! which the old owner's next change fails: that is what stops a stale node from flushing. The first owner
//! of a shard that comes of a split or a merge *seals* its parents' manifests, to the same effect, and starts
//! from what they hold of its range.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use windlass_base::{ClusterId, DatabaseId, ShardId, obeys};
use windlass_blob::{Bucket, Created, StoreError, Swapped, Version};
use windlass_catalog::records::{CUTS, LASTING_MARKER};
use windlass_catalog::{Catalog, Shard};
use windlass_cuts::Past;
use windlass_manifest::{Edit, FileId, Inheritance, Manifest, Part};

use crate::Damage;
use crate::Error;
use crate::Fenced;
use crate::layout::{manifest_key, shard_directory};
use crate::wal::Survey;

/// A manifest, and the version under which the store holds it.
#[derive(Clone, Debug)]
pub struct Stored {
    pub manifest: Manifest,
    pub version: Version,
}

/// The manifests of one database.
#[derive(Clone, Copy)]
pub struct Manifests<'a> {
    pub bucket: &'a Bucket,
    pub cluster: ClusterId,
    pub database: DatabaseId,
}

impl Manifests<'_> {
    pub async fn read(self, shard: ShardId) -> Result<Option<Stored>, Error> {
        let key = manifest_key(self.database, shard);
        let Some(object) = self.bucket.get(&key).await? else { return Ok(None) };
        let manifest = Manifest::decode(self.cluster, shard, &object.body);
        let manifest = manifest.map_err(|error| Damage::unreadable(key, error))?;
        Ok(Some(Stored { manifest, version: object.version }))
    }

    /// As [`Self::read`], but `None` means that the shard never had one, and an old copy is damage. `catalog` must be
    /// older than the call.
    pub async fn read_newest(self, shard: ShardId, catalog: &Catalog) -> Result<Option<Stored>, Error> {
        match self.read_unless_new(shard, catalog).await? {
            Some(stored) if stored.manifest.is_outdated(catalog, self.database) => {
                let why = "it is an old copy, and its shard has flushed more rows since";
                Err(Damage::unreadable(manifest_key(self.database, shard), why).into())
            }
            stored => Ok(stored),
        }
    }

    /// As [`Self::read_newest`], and a copy from before a merge or a purge is damage too. Those change no place in a stream.
    pub async fn read_trusted(self, shard: ShardId, catalog: &Catalog) -> Result<Option<Stored>, Error> {
        if catalog.committed_level() < CUTS.level()
            || !obeys("A manifest that lists a replaced segment is an old copy")
        {
            return self.read_newest(shard, catalog).await;
        }
        self.unless_replaced(shard, catalog, || self.read_newest(shard, catalog)).await
    }

    /// What `read` gives of a shard's manifest, unless its landmark shows that to have been replaced.
    pub async fn unless_replaced<F: Future<Output = Result<Option<Stored>, Error>>>(
        self,
        shard: ShardId,
        catalog: &Catalog,
        read: impl Fn() -> F,
    ) -> Result<Option<Stored>, Error> {
        if catalog.committed_level() >= LASTING_MARKER.level() {
            let (stored, landmark) = futures::join!(read(), self.landmark(shard, catalog));
            let Some(stored) = stored? else { return Ok(None) };
            if self.is_unpurged(&stored.manifest, catalog).await? {
                return Err(self.rewritten(shard));
            }
            match landmark? {
                // Its owner may have changed it between the two reads.
                Some(landmark) if landmark.outdates(&stored.manifest) => {
                    return match read().await? {
                        Some(again) if landmark.outdates(&again.manifest) => Err(self.rewritten(shard)),
                        again => Ok(again),
                    };
                }
                Some(_) => return Ok(Some(stored)),
                None => {}
            }
        }
        self.unless_in_the_past(shard, read).await
    }

    fn rewritten(self, shard: ShardId) -> Error {
        let why = "it is an old copy, and its shard has rewritten segments since";
        Damage::unreadable(manifest_key(self.database, shard), why).into()
    }

    /// The same for a shard that has no landmark yet. It goes by the markers of replaced segments and the kept versions,
    /// which take listings, and last only for the undo window.
    async fn unless_in_the_past<F: Future<Output = Result<Option<Stored>, Error>>>(
        self,
        shard: ShardId,
        read: impl Fn() -> F,
    ) -> Result<Option<Stored>, Error> {
        let past = Past { bucket: self.bucket, cluster: self.cluster };
        let marked_by = |writer| past.marked(self.database, Some(writer));
        let mut suspect = None;
        loop {
            let (stored, own, versions) =
                futures::join!(read(), marked_by(shard), past.versions(self.database, shard));
            // A sealed one is the last, and its heirs replace what it lists.
            let stored = match stored? {
                Some(stored) if !stored.manifest.sealed => stored,
                other => return Ok(other),
            };
            let files = stored.manifest.parts.iter().map(Part::file).filter(|file| file.lender.is_none());
            let files = Vec::from_iter(files);
            let others = BTreeSet::from_iter(files.iter().map(|file| file.shard).filter(|&it| it != shard));
            let mut marked = own?;
            marked.extend(try_join_all(others.into_iter().map(marked_by)).await?.into_iter().flatten());
            if !files.iter().any(|file| marked.contains(&file.key(self.database)))
                && !self.is_followed_among(&stored.manifest, &versions?).await?
            {
                return Ok(Some(stored));
            }
            // Its owner may have changed it between the read and the listing.
            if suspect.replace(stored.version.clone()) == Some(stored.version) {
                return Err(self.rewritten(shard));
            }
        }
    }

    /// Whether a manifest is one of the kept `versions`, and its successor is too. That shows what no marker does: rows that
    /// were grafted, and shared segments that were rewritten. A repair starts the counter anew, so that alone proves nothing.
    async fn is_followed_among(
        self,
        manifest: &Manifest,
        versions: &[(u64, String)],
    ) -> Result<bool, StoreError> {
        let is_followed =
            |pair: &&[(u64, String)]| pair[0].0 == manifest.counter && pair[1].0 > manifest.counter;
        let Some(pair) = versions.windows(2).rfind(is_followed) else { return Ok(false) };
        let kept = self.bucket.get(&pair[0].1).await?;
        Ok(kept.is_some_and(|it| {
            Manifest::decode(self.cluster, manifest.shard, &it.body).is_ok_and(|it| it == *manifest)
        }))
    }

    async fn read_unless_new(self, shard: ShardId, catalog: &Catalog) -> Result<Option<Stored>, Error> {
        let lost = || Damage::missing(manifest_key(self.database, shard)).into();
        // Progress is noted only from a stored manifest, and none is deleted while its database lasts.
        if catalog.manifested().contains(shard) || catalog.progress(self.database, shard).is_some() {
            return self.read(shard).await?.ok_or_else(lost).map(Some);
        }
        // Only an owner that has stored the manifest writes segments.
        let directory = shard_directory(self.database, shard);
        let (stored, listed) = futures::join!(self.read(shard), self.bucket.list(&directory, None));
        match stored? {
            None if listed?.iter().any(|listed| FileId::parse(&listed.key).is_some()) => {
                // A rival may have made both after the first read.
                self.read(shard).await?.ok_or_else(lost).map(Some)
            }
            stored => Ok(stored),
        }
    }

    /// Puts the successor of the manifest at `base`, or a shard's first. `None` if a rival came first.
    /// After an error the call may be repeated.
    pub async fn write(
        self,
        base: Option<&Version>,
        mut next: Manifest,
    ) -> Result<Option<Stored>, StoreError> {
        next.counter += 1;
        let (key, body) = (manifest_key(self.database, next.shard), next.encode(self.cluster).into());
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

    /// Adds a tenure to a shard's manifest, and marks where the logs before it end.
    /// After an error the call may be repeated.
    pub async fn claim(
        self,
        catalog: &Catalog,
        shard: &Shard,
        wals: &Survey,
    ) -> Result<Result<Stored, Fenced>, Error> {
        loop {
            let (mut next, base) = match self.read_trusted(shard.id, catalog).await? {
                Some(Stored { manifest, version }) => (manifest, Some(version)),
                None => (self.inherit(shard, catalog).await?, None),
            };
            // A node that slept through its whole tenure must not put itself after its successor.
            let is_overtaken =
                obeys("A lower epoch never claims over a higher") && next.claimed > Some(shard.epoch);
            if next.sealed || is_overtaken {
                return Ok(Err(Fenced));
            }
            if let Some(version) = base.clone().filter(|_| next.claimed == Some(shard.epoch)) {
                return Ok(Ok(Stored { manifest: next, version }));
            }
            for earlier in next.logs.iter_mut().filter(|earlier| earlier.until.is_none()) {
                earlier.until = Some(wals.end(earlier.incarnation, earlier.from).await?);
            }
            next.set_range(shard);
            next.apply(&Edit::Claim { epoch: shard.epoch }).expect("a claim names no part");
            // A shard's first claim follows no owner's death.
            next.claims_since_flush -= u32::from(base.is_none());
            if let Some(stored) = self.write(base.as_ref(), next).await? {
                return Ok(Ok(stored));
            }
        }
    }

    /// What a shard starts from.
    async fn inherit(self, shard: &Shard, catalog: &Catalog) -> Result<Manifest, Error> {
        if shard.ancestors.is_empty() {
            return Ok(Manifest::empty(shard.id));
        }
        let mut inheritance = Inheritance::new(shard.id, &shard.order, shard.range);
        for (at, &ancestor) in shard.ancestors.iter().enumerate().rev() {
            if inheritance.wants(ancestor) {
                inheritance.offer(&self.seal(ancestor, &shard.ancestors[..at], catalog).await?);
            }
        }
        let key = manifest_key(self.database, shard.id);
        Ok(inheritance
            .finish()
            .ok_or_else(|| Damage::unreadable(key, "its parents' manifests do not cover its range"))?)
    }

    /// Ends the manifest of a shard that was split or merged. One that was never claimed gets a sealed copy of its
    /// parent's, or its owner could still make one that the children know nothing of.
    async fn seal(self, shard: ShardId, ancestors: &[ShardId], catalog: &Catalog) -> Result<Manifest, Error> {
        loop {
            let (manifest, base) = match (self.read_trusted(shard, catalog).await?, ancestors.split_last()) {
                (Some(Stored { manifest, version }), _) => (manifest, Some(version)),
                (None, None) => (Manifest::empty(shard), None),
                (None, Some((&parent, earlier))) => {
                    let parent = Box::pin(self.seal(parent, earlier, catalog)).await?;
                    (Manifest { shard, counter: 0, sealed: false, ..parent }, None)
                }
            };
            if manifest.sealed || !obeys("A split seals the parent") {
                return Ok(manifest);
            }
            if let Some(stored) = self.write(base.as_ref(), Manifest { sealed: true, ..manifest }).await? {
                return Ok(stored.manifest);
            }
        }
    }
}
