//! Fitting the shards to a catalog that has lost a split, a merge or a new order.
//!
//! The IDs of those shards, orders and streams are unknown to it, so nothing may keep one. But their segments may be
//! all that is left of older rows. So each shard that the catalog has is made the heir of its own heirs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use windlass_base::{DatabaseId, Sequence, ShardId, StreamId};
use windlass_blob::{LANDMARKS, Swapped};
use windlass_catalog::records::SKIP_IDS;
use windlass_catalog::{Catalog, Reach, Region, Shard};
use windlass_cuts::keys::{self, Kept};
use windlass_files::layout::NO_SHARD;
use windlass_files::layout::{SHARD_ROOT, WAL_ROOT, database_of, manifest_key, shard_of};
use windlass_files::{Error, is_unborn, is_unborn_shard};
use windlass_manifest::{FileId, Inheritance, Manifest, Part};
use windlass_stream::slot::SlotId;
use windlass_stream::slot::landmark;

use crate::census::Census;
use crate::give_up;

/// In place of a manifest.
const TO_BE_REBUILT: &str = "to be rebuilt";

/// What the bucket has of the time of the lost entries.
pub(super) struct Remains {
    /// The shards that they made, in the databases that the catalog has.
    heirs: BTreeMap<DatabaseId, BTreeSet<ShardId>>,
    /// The objects that bear IDs which they gave out.
    unborn: Vec<String>,
    /// The newest entry under which anything was kept for the past. No later cut may find that.
    pub kept_until: Sequence,
}

impl Remains {
    pub async fn find(census: &Census) -> Result<Self, Error> {
        let (catalog, tiers) = (&census.catalog, census.bucket.segments());
        let mut found = Self { heirs: BTreeMap::new(), unborn: Vec::new(), kept_until: Sequence(0) };
        let is_unborn_stream = |id| catalog.stream(id).is_none() && !catalog.has_closed(id);
        // The past comes first, since only the other objects show a later run that there is work left.
        for key in tiers.list(keys::ROOT).await?.into_iter().map(|it| it.key) {
            let is_lost = match Kept::parse(&key) {
                Some((database, kept)) => {
                    found.kept_until = found.kept_until.max(kept.until().unwrap_or_default());
                    is_unborn(catalog, database)
                        || match kept {
                            Kept::Version { shard, .. } => is_unborn_shard(catalog, shard),
                            Kept::Marker { .. } => keys::marked_segment(&key)
                                .and_then(|it| shard_of(&it))
                                .is_some_and(|it| is_unborn_shard(catalog, it)),
                            Kept::Reel(reel) => is_unborn_stream(reel.stream),
                            Kept::Parts { .. } | Kept::Instead { .. } => false,
                        }
                }
                None => stream_of_folder(&key).is_some_and(is_unborn_stream),
            };
            found.unborn.extend(is_lost.then_some(key));
        }
        let is_lost_generation = |(stream, generation)| match catalog.stream(stream) {
            Some(stream) => stream.current().number < generation,
            None => is_unborn_stream(stream),
        };
        for folder in [LANDMARKS, WAL_ROOT] {
            let keys = census.bucket.list(folder, None).await?.into_iter().map(|it| it.key);
            found.unborn.extend(keys.filter(|key| generation_of(key).is_some_and(is_lost_generation)));
        }
        for key in tiers.list(SHARD_ROOT).await?.into_iter().map(|it| it.key) {
            let Some(database) = database_of(&key) else { continue };
            if is_unborn(catalog, database) {
                found.unborn.push(key);
            } else if let Some(heir) = shard_of(&key).filter(|&it| is_unborn_shard(catalog, it)) {
                found.heirs.entry(database).or_default().insert(heir);
                found.unborn.push(key);
            }
        }
        Ok(found)
    }

    /// The shards that may have had heirs.
    pub fn parents(&self, census: &Census) -> Vec<Arc<Shard>> {
        let sealed = census.sound().filter(|(shard, it)| it.shard == shard.id && it.sealed).map(|it| it.0);
        let unknown = census.unknown().map(|it| it.0).filter(|it| self.heirs.contains_key(&it.database));
        sealed.chain(unknown).cloned().collect()
    }

    /// Gives a shard all that its heirs had of its range. Its sealed manifest is kept for the cuts up to `last`.
    pub async fn take_back(&self, census: &Census, shard: &Shard, last: Sequence) -> Result<(), Error> {
        let (database, key) = (shard.database, manifest_key(shard.database, shard.id));
        let heirs = self.heirs.get(&database).cloned().unwrap_or_default();
        let own = census.files().sound_manifest(shard).await?;
        if let Some(own) = &own {
            give_up::keep_version(census, database, own, last).await?;
        }
        let Some(mut manifest) = inherit(census, shard, &heirs).await? else {
            return leave_to_a_rebuild(census, shard, &heirs).await;
        };
        let parts = census.volumes(database).flatten(manifest.parts).await?;
        let is_foreign = |part: &Part| {
            let is_own = [shard.id, NO_SHARD].contains(&part.shard) || shard.ancestors.contains(&part.shard);
            part.loans.is_empty() && (!is_own || known_bounds(shard, &part.visible) != part.visible)
        };
        let narrow = |part: Part| match is_foreign(&part) {
            true => Some(Part { visible: part.visible.intersect(&shard.region())?, ..part }),
            false => Some(part),
        };
        manifest.parts = parts.into_iter().filter_map(narrow).collect();
        manifest.forget_marks();
        give_up::rewrite_where(census, database, &mut manifest, is_foreign).await?;
        manifest.parts.iter_mut().for_each(|part| part.visible = known_bounds(shard, &part.visible));
        manifest.logs.iter_mut().for_each(|log| log.visible = known_bounds(shard, &log.visible));
        manifest.ahead.retain(|(region, _)| known_bounds(shard, region) == *region);
        manifest.counter = own.map_or(0, |it| it.counter);
        let base = census.bucket.get(&key).await?.map(|it| it.version);
        give_up::put_manifest(census, database, base, manifest).await
    }

    /// The IDs and generations to pass over, since a delete may land long after it was sent.
    pub fn reach(&self, catalog: &Catalog) -> Reach {
        let mut reach = Reach::default();
        for key in self.unborn.iter().filter(|_| catalog.level() >= SKIP_IDS.level()) {
            let generation = generation_of(key);
            reach.take_in(catalog, (database_of(key), shard_of(key), generation.map(|it| it.0)));
            generation.into_iter().for_each(|it| reach.take_in_generation(catalog, it));
        }
        reach
    }

    pub async fn delete(&self, census: &Census) -> Result<(), Error> {
        for keys in self.unborn.chunk_by(|a, b| a.starts_with(keys::ROOT) == b.starts_with(keys::ROOT)) {
            census.bucket.segments().delete_all(keys).await?;
        }
        Ok(())
    }
}

/// That of a slot or a landmark.
fn generation_of(key: &str) -> Option<(StreamId, u64)> {
    SlotId::parse(key).map(|id| (id.stream, id.generation)).or(landmark::parse(key))
}

fn stream_of_folder(key: &str) -> Option<StreamId> {
    key.strip_prefix(keys::ROOT)?.strip_prefix('s')?.split_once('/')?.0.parse().ok().map(StreamId)
}

/// A region without its bounds in the orders that came after a shard's.
fn known_bounds(shard: &Shard, region: &Region) -> Region {
    let later = region.ranges().iter().filter(|(order, _)| order.id() > shard.order.id());
    later.fold(region.clone(), |region, (order, _)| region.factor(order).1)
}

/// What the newest manifests have of a shard's range. `None` if one that may count is lost.
async fn inherit(
    census: &Census,
    shard: &Shard,
    heirs: &BTreeSet<ShardId>,
) -> Result<Option<Manifest>, Error> {
    let mut inheritance = Inheritance::new(shard.id, &shard.order, shard.range);
    // If an heir of another order was never claimed, its range is taken from all the shards of this one.
    let others = census.catalog.database(shard.database).into_iter().flat_map(|it| it.shards());
    let others = Vec::from_iter(others.map(|it| it.id).filter(|&id| id != shard.id));
    for id in Vec::from_iter(heirs.iter().rev().copied().chain([shard.id]).chain(others)) {
        if inheritance.is_complete() {
            break;
        }
        match census.manifests(shard.database).read_newest(id, &census.catalog).await {
            // Even the copy that an unclaimed shard has got counts, since none that is older is offered.
            Ok(Some(it)) if !heirs.contains(&id) => {
                _ = inheritance.offer(&Manifest { sealed: false, ..it.manifest })
            }
            Ok(Some(it)) => _ = inheritance.offer(&it.manifest),
            Ok(None) => {}
            Err(Error::Damage(_)) => return Ok(None),
            Err(error) => return Err(error),
        }
    }
    // The first form of manifest does not say which range it speaks for.
    Ok(inheritance.finish().filter(|it| it.range.is_some() || heirs.is_empty()))
}

/// Gives a shard its heirs' segments and no sound manifest, which a repair then makes anew from those.
async fn leave_to_a_rebuild(census: &Census, shard: &Shard, heirs: &BTreeSet<ShardId>) -> Result<(), Error> {
    for &heir in heirs {
        for listed in census.stored_by(shard.database, heir).await? {
            if let Some(file) = FileId::parse(&listed.key)
                && let Some(object) = census.bucket.segments().get(&listed.key).await?
            {
                let key = FileId { shard: shard.id, ..file }.key(shard.database);
                census.bucket.segments().put(&key, object.body).await?;
            }
        }
    }
    // A delete could land after the new one.
    let key = manifest_key(shard.database, shard.id);
    match census.bucket.get(&key).await? {
        Some(old) => match census.bucket.swap(&key, &old.version, TO_BE_REBUILT.into()).await? {
            Swapped::Won(_) => Ok(()),
            Swapped::Lost(_) => Err(super::overtaken(&key).into()),
        },
        None => Ok(()),
    }
}
