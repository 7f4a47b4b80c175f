//! Which segments of other databases a copy needs.
//!
//! A copy never gains a loan once it is whole. So what it needs now, it needed at any time since.

use std::collections::BTreeSet;

use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{Catalog, Database};
use windlass_cuts::keys::{self, Kept};
use windlass_manifest::Part;

use super::lists::{List, StandIns};
use crate::Error;
use crate::layout::database_directory;
use crate::owner::Owner;

/// The keys that its manifests list.
pub(super) async fn listed(
    owner: &Owner,
    catalog: &Catalog,
    copy: &Database,
) -> Result<BTreeSet<String>, Error> {
    let mut parts = Vec::new();
    for shard in copy.shards().iter().filter(|_| copy.borrower().is_some()) {
        parts.extend(owner.files().manifest_below(catalog, shard, Sequence(u64::MAX)).await?.parts);
    }
    foreign_keys(owner, copy.id, parts).await
}

/// Those, and the ones that its past does.
pub(super) async fn needed(
    owner: &Owner,
    catalog: &Catalog,
    copy: &Database,
) -> Result<BTreeSet<String>, Error> {
    // In this order: what a manifest has let go of, its last version has.
    let mut keys = listed(owner, catalog, copy).await?;
    let past = owner.bucket.list(&keys::of_database(copy.id), None).await?;
    let past = Vec::from_iter(past.iter().filter_map(|it| Some(Kept::parse(&it.key)?.1)));
    let (whole_since, mut parts, mut done) =
        (copy.borrower().and_then(|it| it.whole_since), Vec::new(), None);
    for kept in &past {
        match *kept {
            Kept::Version { shard, until, .. } if done != Some(shard) => {
                done = whole_since.is_some_and(|since| since <= until).then_some(shard);
            }
            Kept::Parts { .. } => {}
            _ => continue,
        }
        let listed = List::parts(owner, copy.id, kept).await?;
        done = done.filter(|_| !listed.is_empty());
        parts.extend(listed.into_iter().filter(Part::has_loans));
    }
    // A graft that is under way may not know of the stand-ins.
    if catalog.grafts().all(|(_, graft)| graft.source != copy.id) {
        parts = StandIns::among(past.into_iter()).apply(owner, copy.id, parts).await?;
    }
    keys.append(&mut foreign_keys(owner, copy.id, parts).await?);
    Ok(keys)
}

async fn foreign_keys(
    owner: &Owner,
    copy: DatabaseId,
    mut parts: Vec<Part>,
) -> Result<BTreeSet<String>, Error> {
    parts.retain(Part::has_loans);
    let (mut keys, own) = (owner.files().keys_of_parts(copy, parts).await?, database_directory(copy));
    keys.retain(|key| !key.starts_with(&own));
    Ok(keys)
}
