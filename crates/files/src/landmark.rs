//! Knowing an old copy of a manifest, for as long as its shard lasts.
//!
//! The catalog notes each flush, but a merge, a purge or a graft changes no place in a stream. So an owner names the manifest
//! in the shard's [landmark](windlass_log::landmark) after each of those, before anything relies on it, and after its claim.
//!
//! ```text
//! cluster/shards/DATABASE/SHARD   landmark | last lowering | site's term | epoch | counter | hash of the parts
//! ```

use windlass_base::{DatabaseId, Epoch, Sequence, ShardId};
use windlass_blob::{SHARD_LANDMARKS, StoreError};
use windlass_catalog::records::LASTING_MARKER;
use windlass_catalog::{Catalog, wire_struct};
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
    pub async fn forget_landmark(self, shard: ShardId) -> Result<(), StoreError> {
        self.bucket.delete(&self.landmark_key(shard)).await
    }
}

#[cfg(test)]
mod tests {
    use windlass_catalog::wire::Wire;

    use super::*;

    #[test]
    fn the_key_and_the_bytes_are_pinned() {
        let landmark = Landmark { era: (Sequence(1), 2), place: (Epoch(3), 4), contents: 5 };
        assert_eq!(folder(DatabaseId(7)), "cluster/shards/7/");
        assert_eq!(landmark.encode(), [1, 2, 3, 4, 5]);
        assert_eq!(Landmark::decode(&landmark.encode()), Ok(landmark));
    }
}
