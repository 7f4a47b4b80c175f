//! The shards' objects in the bucket, for work that needs no tenure.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use windlass_base::{ClusterId, DatabaseId, Env, Sequence, ShardId, StreamPosition, insist};
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::{Catalog, Shard};
use windlass_cuts::Past;
use windlass_log::landmark::{LAST_ORDER, Landmarks};
use windlass_manifest::Manifest;

use crate::Error;
use crate::layout::{FileId, WAL_ROOT, database_directory, parse_wal_key, shard_of_manifest};
use crate::manifests::Manifests;
use crate::wal::MAX_UNSETTLED;
use crate::wal::format::Identity;
use crate::wal::trim::read_index;

/// This many of the next IDs of databases are looked for. Each database has a folder from its first claim until its drop.
const NEXT_DATABASES: usize = 16;
const READS_AT_ONCE: usize = 64;
/// A manifest that cannot be read is not waited for, or it would keep every node from starting.
pub const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Files<'a> {
    pub env: &'a Env,
    pub bucket: &'a Bucket,
    pub cluster: ClusterId,
}

impl<'a> Files<'a> {
    pub fn past(self) -> Past<'a> {
        Past { bucket: self.bucket, cluster: self.cluster }
    }

    pub fn manifests(self, database: DatabaseId) -> Manifests<'a> {
        Manifests { bucket: self.bucket, cluster: self.cluster, database }
    }

    /// `None` if it is missing or damaged. Such a shard lets go of nothing, and does not stop the cleaning of the rest.
    pub async fn sound_manifest(self, shard: &Shard) -> Result<Option<Manifest>, Error> {
        match self.manifests(shard.database).read(shard.id).await {
            Err(Error::Damage(_)) => Ok(None),
            read => Ok(read?.map(|stored| stored.manifest)),
        }
    }

    /// The keys of all a database's manifests, their landmarks, and its segments.
    pub async fn of_database(self, database: DatabaseId) -> Result<Vec<String>, StoreError> {
        let mut listed = self.bucket.segments().list(&database_directory(database)).await?;
        listed.extend(self.bucket.list(&crate::landmark::folder(database), None).await?);
        Ok(listed.into_iter().map(|listed| listed.key).collect())
    }

    /// The entry that the landmark of the orders names, with its key.
    pub async fn last_order(self) -> Result<Option<(Sequence, String)>, StoreError> {
        let entry = Landmarks::new(self.bucket, self.cluster).get(LAST_ORDER).await?;
        Ok(entry.map(|entry| (entry, LAST_ORDER.into())))
    }

    /// The newest entry under which a batch in the last objects of an owner's WAL was resolved, with its object's key.
    pub async fn newest_in_wals(self) -> Result<Option<(Sequence, String)>, StoreError> {
        let mut wals = BTreeMap::<_, Vec<_>>::new();
        for listed in self.bucket.list(WAL_ROOT, None).await? {
            if let Some((incarnation, slot)) = parse_wal_key(&listed.key) {
                let id = Identity { cluster: self.cluster, incarnation, slot };
                wals.entry(incarnation).or_default().push((id, listed.key));
            }
        }
        let bucket = &self.bucket.with_patience(PATIENCE);
        // One that cannot be read is damage of its own.
        let read = |(id, key)| async move {
            let index = read_index(Files { bucket, ..self }, id).await.ok()?;
            Some((index.iter().map(|entry| entry.stamp).max()?, key))
        };
        let last = wals.into_values().flat_map(|wal| wal.into_iter().rev().take(MAX_UNSETTLED as usize));
        let reads: Vec<_> = last.map(read).collect();
        let stamps: Vec<_> = stream::iter(reads).buffer_unordered(READS_AT_ONCE).collect().await;
        Ok(stamps.into_iter().flatten().max())
    }

    /// The key of a manifest or a segment of a database that `catalog` has never had. Unless the log has grown since,
    /// it has lost its end, and the next new database would show those rows.
    pub async fn of_unborn_database(self, catalog: &Catalog) -> Result<Option<String>, StoreError> {
        let next = (1..).map(DatabaseId).filter(|&id| is_unborn(catalog, id)).take(NEXT_DATABASES);
        let list = |id| async move { self.bucket.list(&database_directory(id), None).await };
        let mut keys = try_join_all(next.map(list)).await?.into_iter().flatten().map(|it| it.key);
        Ok(keys.find(|key| shard_of_manifest(key).is_some() || FileId::parse(key).is_some()))
    }

    /// Waits out an outage of the store.
    pub async fn delete(self, keys: Vec<String>) {
        insist(self.env, "delete objects", || self.bucket.delete_all(&keys)).await;
    }

    /// The same for keys that may be segments'.
    pub async fn delete_from_both_tiers(self, keys: Vec<String>) {
        insist(self.env, "delete segments", || self.bucket.segments().delete_all(&keys)).await;
    }
}

pub fn is_unborn(catalog: &Catalog, database: DatabaseId) -> bool {
    catalog.database(database).is_none() && !catalog.is_database_dropped(database)
}

pub fn is_unborn_shard(catalog: &Catalog, shard: ShardId) -> bool {
    catalog.heirs_of(shard).next().is_none() && !catalog.is_shard_dropped(shard)
}

/// Whether a place is in a stream to which `catalog` has not sent a shard yet.
pub fn is_off_route(catalog: &Catalog, shard: &Shard, place: StreamPosition) -> bool {
    place.stream > catalog.route(shard).map(|route| route.stream).unwrap_or_default()
}

/// Whether a manifest shows that its shard was split, merged or given another stream by an entry that `catalog` lacks.
pub fn is_reshaped(catalog: &Catalog, shard: &Shard, manifest: &Manifest) -> bool {
    manifest.shard == shard.id
        && (manifest.sealed
            || manifest.streamed.iter().any(|&(_, place)| is_off_route(catalog, shard, place)))
}

/// The newest entry that a manifest on which `shard` depends shows to have existed.
pub fn entry_shown_by(catalog: &Catalog, shard: &Shard, manifest: &Manifest) -> Sequence {
    let reshaping = is_reshaped(catalog, shard, manifest).then(|| catalog.sequence().next());
    manifest.newest_entry().max(reshaping.unwrap_or_default())
}
