//! Manifests that were replaced, and the markers of segments that were.
//!
//! Before an owner changes a manifest, it keeps the version that it has, labelled with its catalog's sequence. That
//! catalog shows that its tenure lasts, and is at least as new as all that the change adds or erases. So for a cut at or
//! below the label the change comes too late, and no entry up to the label relies on it. For any later cut it is in time.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, Sequence, ShardId, obeys};
use windlass_blob::StoreError;

use crate::keys::{self, Kept};
use crate::{Past, PastError};

const PUTS_AT_ONCE: usize = 16;

impl Past<'_> {
    /// A shard's manifest with no row stamped `below` or later, and with all that the entries up to that rely on. The
    /// entry must be committed. `None` if the shard has no manifest yet.
    ///
    /// The answer holds only if a catalog that is read afterwards still keeps that state.
    pub async fn manifest_at(
        self,
        database: DatabaseId,
        shard: ShardId,
        below: Sequence,
    ) -> Result<Option<Bytes>, PastError> {
        // In this order: if the present one is too new, the version before it has been kept by now.
        let present = self.bucket.get(&format!("shard/{database}/{shard}/manifest")).await?;
        let version = self.version_at(database, shard, below).await?;
        match version.filter(|_| obeys("A cut takes the version of a manifest from before it")) {
            Some(key) => Ok(Some(self.bucket.get(&key).await?.ok_or_else(|| PastError::missing(&key))?.body)),
            None => Ok(present.map(|it| it.body)),
        }
    }

    /// The counters and keys of a shard's versions, oldest first.
    pub async fn versions(
        self,
        database: DatabaseId,
        shard: ShardId,
    ) -> Result<Vec<(u64, String)>, StoreError> {
        let listed = self.bucket.list(&keys::versions(database, shard), None).await?;
        let versions = listed.into_iter().filter_map(|it| match Kept::parse(&it.key)? {
            (_, Kept::Version { counter, .. }) => Some((counter, it.key)),
            _ => None,
        });
        Ok(versions.collect())
    }

    /// The key of the first stored version that was replaced under the entry `below` or a later one.
    pub async fn version_at(
        self,
        database: DatabaseId,
        shard: ShardId,
        below: Sequence,
    ) -> Result<Option<String>, StoreError> {
        let folder = keys::versions(database, shard);
        let later = self.bucket.list_some(&folder, Some(&format!("{folder}{:020}", below.0))).await?;
        Ok(later.into_iter().next().map(|first| first.key))
    }

    /// Marks segments, given by their keys, which no state after `until` needs. They have about `bytes` together.
    pub async fn mark(
        self,
        database: DatabaseId,
        segments: &[String],
        until: Sequence,
        bytes: u64,
    ) -> Result<(), StoreError> {
        let (folder, bytes) = (format!("shard/{database}/"), bytes / segments.len().max(1) as u64);
        let own = segments.iter().filter_map(|key| key.strip_prefix(&folder));
        let keys: Vec<_> =
            own.map(|name| Kept::Marker { segment: name.into(), until, bytes }.key(database)).collect();
        let put = async |key: String| self.bucket.put(&key, Bytes::new()).await;
        stream::iter(Vec::from_iter(keys.into_iter().map(put)))
            .buffer_unordered(PUTS_AT_ONCE)
            .try_collect()
            .await
    }

    /// Takes the markers off those of a database's segments that a repair is about to list again.
    pub async fn unmark(self, database: DatabaseId, segments: &BTreeSet<String>) -> Result<(), StoreError> {
        let markers = self.bucket.list(&keys::markers(database), None).await?.into_iter().map(|it| it.key);
        let is_due = |key: &String| keys::marked_segment(key).is_some_and(|it| segments.contains(&it));
        self.bucket.delete_all(&Vec::from_iter(markers.filter(is_due))).await
    }

    /// The keys of the marked segments of a database, or of those that one shard wrote.
    pub async fn marked(
        self,
        database: DatabaseId,
        shard: Option<ShardId>,
    ) -> Result<BTreeSet<String>, StoreError> {
        let folder = keys::markers(database) + &shard.map(|shard| format!("{shard}/")).unwrap_or_default();
        Ok(self
            .bucket
            .list(&folder, None)
            .await?
            .iter()
            .filter_map(|it| keys::marked_segment(&it.key))
            .collect())
    }
}
