//! Deleting the segments of *forgotten* shards: those that no living shard has among its ancestors.
//!
//! [`crate::sweep`] never looks in their folders. Releases before 0.7.0 forgot a shard before its folder was empty, and
//! an owner that was paused may put a segment there at any later time.
//!
//! The segments that a restore writes belong to no shard at all, and only their markers lead to them. A backup and a standby
//! copy those that are listed, without the markers. They are found here too, and marked again.
//!
//! Nothing needs such a segment:
//!
//! - **A manifest** lists only what its own shard has written, or what a manifest that it started from has listed. So once
//!   no living shard's manifest names a shard that is not living, itself or for a volume, no later one can.
//! - **A repair or a backup** needs only the folders of living shards and their ancestors, and a shard that has left
//!   those never returns to them.
//! - **A scan** that began before is waited for, as for any segment of another tenure.
//!
//! The catalog is read after the listing, so it knows every shard that had written by then.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use windlass_base::{DatabaseId, ShardId};
use windlass_catalog::{Catalog, Shard};
use windlass_files::Error;
use windlass_files::layout::{FileId, database_directory, shard_directory};

use crate::keep;
use crate::owner::Owner;
use crate::sweep;

const LOOK_EVERY: Duration = Duration::from_secs(3600);

/// Looks after the whole of a shard's database, and returns when to look again. If that was never split, one look is enough.
pub(crate) async fn look(owner: &Owner, shard: &Shard) -> Result<Option<Duration>, Error> {
    let soon = owner.config.flush_interval;
    match find(owner, shard.database).await {
        Ok(Some(garbage)) if garbage.is_empty() => {
            Ok((!shard.ancestors.is_empty()).then_some(LOOK_EVERY + soon))
        }
        Ok(Some(garbage)) => {
            sweep::delete_unlisted(owner, shard, garbage, 0).await;
            Ok(Some(soon))
        }
        // Damage is its own shard's to report.
        Ok(None) | Err(Error::Damage(_)) => Ok(Some(soon)),
        Err(error) => Err(error),
    }
}

/// `None` while a shard has no manifest to tell by.
async fn find(owner: &Owner, database: DatabaseId) -> Result<Option<Vec<FileId>>, Error> {
    // Their folders hold all of the history.
    let spared = lineage(&owner.log.current(), database);
    let spared = spared.into_iter().map(|shard| shard_directory(database, shard)).collect();
    let (tiers, folder) = (owner.bucket.segments(), database_directory(database));
    let list = || async {
        let listed = tiers.list_outside(&folder, &spared).await;
        listed.map(|all| all.iter().filter_map(|it| FileId::parse(&it.key)).collect())
    };
    let unmarked = keep::unmarked(owner, database, None, list().await?).await?;
    let mut files = keep::left_over(unmarked, list()).await?;
    if files.is_empty() {
        return Ok(Some(files));
    }
    let catalog = owner.log.fresh().await?;
    let mut needed = lineage(&catalog, database);
    // A later ID than any that the catalog has for this database would mean that the log has lost its end.
    let newest = needed.last().copied();
    for shard in shards(&catalog, database) {
        let Some(stored) = owner.manifests(database).read_newest(shard.id, &catalog).await? else {
            return Ok(None);
        };
        needed.extend(stored.manifest.inherits_from());
    }
    files.retain(|file| Some(file.shard) < newest && !needed.contains(&file.shard));
    Ok(Some(files))
}

fn shards(catalog: &Catalog, database: DatabaseId) -> &[Arc<Shard>] {
    catalog.database(database).map_or(&[], |database| database.shards())
}

/// The living shards and their ancestors.
fn lineage(catalog: &Catalog, database: DatabaseId) -> BTreeSet<ShardId> {
    shards(catalog, database).iter().flat_map(|it| it.ancestors.iter().copied().chain([it.id])).collect()
}
