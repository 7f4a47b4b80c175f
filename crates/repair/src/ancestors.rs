//! Checking the manifests of shards that were split or merged, once their heirs have their own.
//!
//! No row depends on them. But they keep a stale owner from a claim, and the first claim of a merged shard may read them
//! on its way to its oldest parent.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, ShardId};
use windlass_files::layout::manifest_key;
use windlass_files::{Damage, Error};
use windlass_manifest::Manifest;

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Finding, Object};

pub(super) async fn check(census: &Census) -> Result<Vec<Finding>, Error> {
    let (mut are_spent, known) = (BTreeMap::new(), census.catalog.manifested());
    for heir in census.catalog.shards() {
        for &id in heir.ancestors.iter().filter(|&&id| known.contains(id)) {
            *are_spent.entry((heir.database, id)).or_insert(true) &= census.has_own_manifest(heir.id);
        }
    }
    are_spent.retain(|_, is_spent| *is_spent);
    let checks: Vec<_> =
        are_spent.into_keys().map(|(database, id)| check_one(census, database, id)).collect();
    let findings: Vec<_> = stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await?;
    Ok(findings.into_iter().flatten().collect())
}

async fn check_one(census: &Census, database: DatabaseId, id: ShardId) -> Result<Option<Finding>, Error> {
    let key = manifest_key(database, id);
    let damage = match census.read_object(&key).await? {
        Read::Gone => Damage::missing(key),
        Read::Withheld(why) => Damage::unreadable(key, why),
        Read::Found(body) => match Manifest::decode(census.catalog.cluster(), id, &body) {
            Ok(_) => return Ok(None),
            Err(why) => Damage::unreadable(key, why),
        },
    };
    Ok(Some(Finding { damage, holds: Vec::new(), object: Object::Ancestor(id) }))
}

/// What a shard gets that ends unclaimed. It fences, and every release passes over it in its search for parents.
pub(super) fn stand_in(census: &Census, id: ShardId) -> Bytes {
    Manifest { sealed: true, counter: 1, ..Manifest::empty(id) }.encode(census.catalog.cluster()).into()
}
