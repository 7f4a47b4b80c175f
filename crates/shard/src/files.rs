//! The shards' objects in the bucket, for work that needs no tenure.

use windlass_base::{ClusterId, DatabaseId, Env, insist};
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::Shard;
use windlass_manifest::Manifest;

use crate::Error;
use crate::claim::Manifests;
use crate::layout::database_directory;

#[derive(Clone, Copy)]
pub struct Files<'a> {
    pub env: &'a Env,
    pub bucket: &'a Bucket,
    pub cluster: ClusterId,
}

impl Files<'_> {
    /// `None` if it is missing or damaged. Such a shard lets go of nothing, and does not stop the cleaning of the rest.
    pub async fn sound_manifest(self, shard: &Shard) -> Result<Option<Manifest>, Error> {
        let manifests = Manifests { bucket: self.bucket, cluster: self.cluster, database: shard.database };
        match manifests.read(shard.id).await {
            Err(Error::Damage(_)) => Ok(None),
            read => Ok(read?.map(|stored| stored.manifest)),
        }
    }

    /// The keys of all a database's manifests and segments.
    pub async fn of_database(self, database: DatabaseId) -> Result<Vec<String>, StoreError> {
        let listed = self.bucket.segments().list(&database_directory(database)).await?;
        Ok(listed.into_iter().map(|listed| listed.key).collect())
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
