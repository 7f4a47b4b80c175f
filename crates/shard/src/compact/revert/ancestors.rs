//! Replacing the sealed manifests that name an order by a tag, or another database's segments.
//!
//! They are kept for good, as fences. An older release's `verify` and `backup` read them, and so may the first claim of a
//! merged shard on its way to its oldest parent.

use windlass_base::DatabaseId;
use windlass_catalog::records::CUTS;
use windlass_cuts::keys::Kept;
use windlass_files::Error;
use windlass_files::layout::{database_directory, shard_directory, shard_of_manifest};
use windlass_files::manifests::Stored;

use super::{ceiling, is_stored_below_ceiling};
use crate::owner::Owner;

/// Returns whether none is left, and no living shard can leave another.
pub(super) async fn replace(owner: &Owner, database: DatabaseId) -> Result<bool, Error> {
    let (catalog, manifests) = (owner.log.current(), owner.manifests(database));
    let found = catalog.database(database).filter(|_| catalog.level() < CUTS.level());
    let (Some(living), manifested) = (found.map(|it| it.shards()), catalog.manifested()) else {
        return Ok(true);
    };
    // Until then some shard may yet start from an ancestor. This stays true, however old the catalog is.
    if !living.iter().all(|shard| manifested.contains(shard.id)) {
        return Ok(false);
    }
    for shard in living {
        if !is_stored_below_ceiling(owner, shard).await? {
            return Ok(false);
        }
    }
    let spared = living.iter().map(|shard| shard_directory(database, shard.id)).collect();
    let listed = owner.bucket.list_outside(&database_directory(database), &spared).await?;
    let newest = living.iter().map(|shard| shard.id).max();
    for former in listed.iter().filter_map(|it| shard_of_manifest(&it.key)).filter(|&id| Some(id) < newest) {
        match manifests.read(former).await {
            Ok(Some(Stored { manifest, version })) if manifest.form_level() > ceiling(&catalog) => {
                if catalog.horizon().is_some() {
                    let kept =
                        Kept::Version { shard: former, until: catalog.sequence(), counter: manifest.counter };
                    owner.bucket.put(&kept.key(database), manifest.encode(owner.cluster).into()).await?;
                }
                if manifests.write(Some(&version), manifest.spent()).await?.is_none() {
                    return Ok(false);
                }
            }
            // A repair by any release replaces a damaged one.
            Ok(_) | Err(Error::Damage(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}
