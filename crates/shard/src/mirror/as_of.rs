//! The shards as of a cut, as a standby's bucket holds them.

use bytes::Bytes;
use windlass_base::{ClusterId, DatabaseId, Sequence, ShardId, StreamId, StreamPosition};
use windlass_blob::Bucket;
use windlass_catalog::wire_struct;
use windlass_files::volume::{Met, Volumes};
use windlass_files::{Damage, Error};
use windlass_manifest::{Manifest, Part};
use windlass_scan::TimeRange;
use xxhash_rust::xxh3::xxh3_64;

/// The rows of a cut: those in its manifests, and those in the slots from there to its ends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AsOf {
    pub sequence: Sequence,
    /// For each open stream, in order, the first slot that is stamped `sequence` or later.
    pub ends: Vec<StreamPosition>,
    /// For each shard, in order, its own or else the one that its first claim would have made.
    pub manifests: Vec<ManifestCopy>,
}

/// Names one version of a manifest, which a standby stores under a key of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ManifestCopy {
    pub database: DatabaseId,
    pub shard: ShardId,
    pub hash: u64,
}

wire_struct!(AsOf { sequence, ends, manifests });
wire_struct!(ManifestCopy { database, shard, hash });

impl ManifestCopy {
    pub const DIRECTORY: &str = "site/manifests/";

    pub fn of(database: DatabaseId, shard: ShardId, body: &[u8]) -> Self {
        Self { database, shard, hash: xxh3_64(body) }
    }

    pub fn key(self) -> String {
        format!("{}{}-{:016x}", Self::DIRECTORY, self.shard, self.hash)
    }

    pub async fn body(self, bucket: &Bucket) -> Result<Bytes, Error> {
        Ok(bucket.get(&self.key()).await?.ok_or_else(|| Damage::missing(self.key()))?.body)
    }

    pub async fn read(self, bucket: &Bucket, cluster: ClusterId) -> Result<Manifest, Error> {
        self.decode(cluster, &self.body(bucket).await?)
    }

    pub fn decode(self, cluster: ClusterId, body: &[u8]) -> Result<Manifest, Error> {
        Ok(Manifest::decode(cluster, self.shard, body).map_err(|why| Damage::unreadable(self.key(), why))?)
    }

    /// The key and size of each of its `parts` and of all that they list, and whether every volume could be read.
    pub async fn objects(
        self,
        bucket: &Bucket,
        cluster: ClusterId,
        parts: Vec<Part>,
    ) -> Result<(Vec<(String, u64)>, bool), Error> {
        let (mut objects, mut is_whole) = (Vec::new(), true);
        let mut note = |part: Part, met| {
            objects.push((part.file().key(self.database), part.summary.bytes));
            is_whole &= met != Met::Unreadable;
        };
        Volumes { bucket, cluster, database: self.database, time: TimeRange::ALL }
            .walk(parts, &mut note)
            .await?;
        Ok((objects, is_whole))
    }
}

impl AsOf {
    pub fn end_of(&self, stream: StreamId) -> u64 {
        self.ends.binary_search_by_key(&stream, |it| it.stream).map_or(0, |at| self.ends[at].slot)
    }

    pub fn manifest_of(&self, shard: ShardId) -> Option<ManifestCopy> {
        self.manifests.binary_search_by_key(&shard, |it| it.shard).ok().map(|at| self.manifests[at])
    }

    /// As much of it as one shard is read from.
    #[must_use]
    pub fn narrowed_to(&self, shard: ShardId) -> Self {
        Self {
            sequence: self.sequence,
            ends: self.ends.clone(),
            manifests: Vec::from_iter(self.manifest_of(shard)),
        }
    }
}
