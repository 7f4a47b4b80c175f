//! A cut as a standby keeps it.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ClusterId, StreamId, StreamPosition};
use windlass_blob::Bucket;
use windlass_catalog::{Catalog, Shard, wire_struct};
use windlass_manifest::Manifest;
use windlass_shard::{AsOf, ManifestCopy};

use crate::{Result, unavailable};

pub(crate) const REQUESTS_AT_ONCE: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub rows: AsOf,
    /// For each of its manifests, the oldest stream that may have rows which that lacks.
    pub oldest_streams: Vec<StreamId>,
    /// It has every write that was acknowledged before this wall time.
    pub as_of: i64,
}

wire_struct!(Cut { rows, oldest_streams, as_of });

impl Cut {
    /// `manifests` has one for each shard of `catalog`.
    pub fn new(
        catalog: &Catalog,
        ends: Vec<StreamPosition>,
        manifests: Vec<ManifestCopy>,
        as_of: i64,
    ) -> Self {
        let oldest =
            |shard| catalog.route(shard).map(|route| route.earlier.first().map_or(route.stream, |it| it.0));
        let oldest_streams = catalog.shards().map(|shard| oldest(shard).unwrap_or_default()).collect();
        Self { rows: AsOf { sequence: catalog.sequence(), ends, manifests }, oldest_streams, as_of }
    }
}

/// A manifest as a standby stores it.
pub(crate) fn copy_of(
    cluster: ClusterId,
    shard: &Shard,
    manifest: &Manifest,
) -> Result<(ManifestCopy, Bytes)> {
    if !manifest.logs.is_empty() {
        return Err(unavailable(format!(
            "shard {} has yet to flush the WAL of an earlier release",
            shard.id
        )));
    }
    let body = Bytes::from(manifest.encode(cluster));
    Ok((ManifestCopy::of(shard.database, shard.id, &body), body))
}

/// Puts objects whose keys only ever get these bytes.
pub(crate) async fn put_all(bucket: &Bucket, objects: Vec<(String, Bytes)>) -> Result<()> {
    let puts = stream::iter(objects).map(|(key, body)| async move { bucket.put(&key, body).await });
    Ok(puts.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?)
}
