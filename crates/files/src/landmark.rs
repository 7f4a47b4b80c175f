//! Knowing an old copy of a manifest, for as long as its shard lasts.
//!
//! The catalog notes each flush, but a merge, a purge or a graft changes no place in a stream. So an owner names the manifest
//! in the shard's [landmark](windlass_log::landmark) after each of those, before anything relies on it, and after its claim.
//! A store may put both back. So the catalog has them too, as they were when the database's deletions were last retired.
//!
//! ```text
//! cluster/shards/DATABASE/SHARD           landmark | last lowering | site's term | epoch | counter | hash of the parts
//! cluster/shards/DATABASE/SHARD.rebuilt   landmark | the last entry before a repair
//! ```

use bytes::Bytes;
use futures::{StreamExt, stream};
use windlass_base::{DatabaseId, Epoch, Sequence, ShardId};
use windlass_blob::{RESTORED_KEY, SHARD_LANDMARKS, StoreError};
use windlass_catalog::records::{LASTING_MARKER, PURGED, REPRIEVE};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Change, Record, Scope, wire_struct};
use windlass_log::landmark::Landmarks;
use windlass_manifest::Manifest;

use crate::manifests::Manifests;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landmark {
    /// It counts only until the level falls or the sites change roles. An earlier release, or a standby, may then put any manifest.
    era: (Sequence, u32),
    /// A repair starts the counter anew, but under a later claim.
    place: (Epoch, u64),
    contents: u64,
}

wire_struct!(Landmark { era, place, contents });

/// The body of a database's [`PURGED`].
struct Purged {
    entry: Sequence,
    /// The mark of the bucket's last restore. Another may have put any manifest.
    restore: Option<Bytes>,
    shards: Vec<(ShardId, Landmark)>,
}

wire_struct!(Purged { entry, restore, shards });

/// So many fit into a value of the catalog.
const MOST_PURGED: usize = 1000;
const READS_AT_ONCE: usize = 16;

pub fn era(catalog: &Catalog) -> (Sequence, u32) {
    (catalog.lowering().map(|it| it.at).unwrap_or_default(), catalog.site_term())
}

pub(crate) fn folder(database: DatabaseId) -> String {
    format!("{SHARD_LANDMARKS}{database}/")
}

impl Landmark {
    fn of(manifest: &Manifest, catalog: &Catalog) -> Self {
        let place = (manifest.claimed.unwrap_or_default(), manifest.counter);
        Self { era: era(catalog), place, contents: manifest.contents() }
    }

    /// Whether the shard has had other parts since. A sealed manifest is its last.
    pub fn outdates(self, manifest: &Manifest) -> bool {
        !manifest.sealed
            && (manifest.claimed.unwrap_or_default(), manifest.counter) < self.place
            && manifest.contents() != self.contents
    }
}

impl Manifests<'_> {
    fn landmark_key(self, shard: ShardId) -> String {
        format!("{}{shard}", folder(self.database))
    }

    pub async fn landmark(self, shard: ShardId, catalog: &Catalog) -> Result<Option<Landmark>, StoreError> {
        if catalog.committed_level() < LASTING_MARKER.level() {
            return Ok(None);
        }
        let found: Option<Landmark> =
            Landmarks::new(self.bucket, self.cluster).get(&self.landmark_key(shard)).await?;
        Ok(found.filter(|it| it.era == era(catalog)))
    }

    /// Names a manifest that the store has had, if the level allows.
    pub async fn put_landmark(self, manifest: &Manifest, catalog: &Catalog) -> Result<(), StoreError> {
        if catalog.level() < LASTING_MARKER.level() {
            return Ok(());
        }
        let (own, key) = (Landmark::of(manifest, catalog), self.landmark_key(manifest.shard));
        let is_as_new = |found: Landmark| found.era == own.era && found.place >= own.place;
        match Landmarks::new(self.bucket, self.cluster).raise(&key, &own, is_as_new).await {
            // The change may be the one that makes room.
            Err(error) if error.is_full() => Ok(()),
            raised => raised,
        }
    }

    /// For a repair that has put a manifest which does not go on from the last. The next owner names it.
    pub async fn forget_landmark(self, shard: ShardId, catalog: &Catalog) -> Result<(), StoreError> {
        if catalog.committed_level() >= REPRIEVE.level() {
            Landmarks::new(self.bucket, self.cluster)
                .put(&self.rebuilt_key(shard), &catalog.sequence())
                .await?;
        }
        self.bucket.delete(&self.landmark_key(shard)).await
    }

    fn rebuilt_key(self, shard: ShardId) -> String {
        format!("{}.rebuilt", self.landmark_key(shard))
    }

    fn purged(self, catalog: &Catalog) -> Option<Purged> {
        let attachments = &catalog.database(self.database)?.attachments;
        Purged::decode(attachments.get(PURGED, Scope::Database(self.database), &[])?).ok()
    }

    /// The change that goes with a retirement of deletions, once the shards of `catalog` have been purged of them.
    pub async fn note_purges(self, catalog: &Catalog) -> Result<Option<Change>, StoreError> {
        // An older release's repair would not know of it.
        let Some(found) = catalog.database(self.database).filter(|_| catalog.level() >= REPRIEVE.level())
        else {
            return Ok(None);
        };
        let read =
            async |shard| Some((shard, Landmark::of(&self.read(shard).await.ok()??.manifest, catalog)));
        let reads = Vec::from_iter(found.shards().iter().take(MOST_PURGED).map(|it| read(it.id)));
        let shards =
            stream::iter(reads).buffered(READS_AT_ONCE).filter_map(std::future::ready).collect().await;
        let restore = self.bucket.get(RESTORED_KEY).await?.map(|it| it.body);
        let body = Purged { entry: catalog.sequence(), restore, shards }.encode().into();
        let (scope, key) = (Scope::Database(self.database), Bytes::new());
        Ok(Some(Change::Attach(Record { id: PURGED, skip_safe: true, tombstone: false, scope, key, body })))
    }

    /// Whether a manifest is from before a purge on which `catalog` relies.
    pub(crate) async fn is_unpurged(
        self,
        manifest: &Manifest,
        catalog: &Catalog,
    ) -> Result<bool, StoreError> {
        let outdates = |&(shard, it): &(_, Landmark)| {
            shard == manifest.shard && it.era == era(catalog) && it.outdates(manifest)
        };
        let Some(purged) = self.purged(catalog).filter(|it| it.shards.iter().any(outdates)) else {
            return Ok(false);
        };
        let rebuilt =
            Landmarks::new(self.bucket, self.cluster).get(&self.rebuilt_key(manifest.shard)).await?;
        Ok(rebuilt < Some(purged.entry)
            && self.bucket.get(RESTORED_KEY).await?.map(|it| it.body) == purged.restore)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_key_and_the_bytes_are_pinned() {
        let landmark = Landmark { era: (Sequence(1), 2), place: (Epoch(3), 4), contents: 5 };
        assert_eq!(folder(DatabaseId(7)), "cluster/shards/7/");
        assert_eq!(landmark.encode(), [1, 2, 3, 4, 5]);
        assert_eq!(Landmark::decode(&landmark.encode()), Ok(landmark));
        let purged =
            Purged { entry: Sequence(6), restore: Some("r".into()), shards: vec![(ShardId(8), landmark)] };
        assert_eq!(purged.encode(), [6, 1, 1, b'r', 1, 8, 1, 2, 3, 4, 5]);
    }
}
