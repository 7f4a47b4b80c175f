//! What a backup must know of the objects that it copies: whether each is intact, and which a cluster needs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ClusterId, DatabaseId, Env, Seal};
use windlass_blob::Bucket;
use windlass_catalog::Catalog;
use windlass_files::layout::{
    WAL_ROOT, database_directory, database_of, manifest_key, parse_wal_key, shard_of_manifest,
};
use windlass_files::manifests::Manifests;
use windlass_files::wal::format::Identity;
use windlass_files::{Error, is_unborn};
use windlass_log::stored::is_sealed;
use windlass_log::{Halt, LogError};
use windlass_manifest::{FileId, Manifest};
use windlass_stream::slot::{self, SlotId};

use super::census::{Census, READS_AT_ONCE, Replay};
use super::{Depth, Object, Unfinished, check, history, is_segment, logs, slots};

#[derive(Debug, Default)]
pub struct Needs {
    /// The manifests, segments and WAL objects that a cluster may read.
    pub keys: BTreeSet<String>,
    /// The objects that it would not find, or not be able to use, each with what is wrong.
    pub faults: BTreeMap<String, String>,
    pub catalog_fault: Option<String>,
    /// The folders in which more may be needed than `keys` says, since an object that would tell is lost.
    pub unknown: BTreeSet<String>,
    /// Those of them in which that goes for replaced segments too, since a restored database may list them.
    pub lent: BTreeSet<String>,
    pub has_members: bool,
}

/// For a bucket that does not change. Segments are taken to be intact if they have their sizes.
pub async fn needs(env: &Env, bucket: &Bucket, replay: Replay) -> Result<Needs, Unfinished> {
    let unknown =
        |why: String| Needs { catalog_fault: Some(why), unknown: [String::new()].into(), ..Needs::default() };
    let census = match Census::take_by(env, bucket, replay).await {
        Err(Error::Log(LogError::Halted(why @ (Halt::Damaged(_) | Halt::WrongBucket(_))))) => {
            return Ok(Needs { lent: [String::new()].into(), ..unknown(why.to_string()) });
        }
        census => census?,
    };
    let report = check(&census, Depth::Listings, None).await?;
    let mut needs = report.catalog_fault.map(unknown).unwrap_or_default();
    (needs.keys, needs.has_members) = (report.needed, census.catalog.members().next().is_some());
    for shard in census.catalog.shards() {
        needs
            .keys
            .extend(shard.ancestors.iter().chain([&shard.id]).map(|&id| manifest_key(shard.database, id)));
    }
    // The databases of which it is not known what they list.
    let mut unread = BTreeSet::new();
    for finding in report.findings {
        match &finding.object {
            Object::Manifest(_) => {
                needs.unknown.insert(WAL_ROOT.into());
                unread.extend(database_of(&finding.damage.key));
            }
            Object::Segment(database, part) if part.volume.is_some() => _ = unread.insert(*database),
            _ => {}
        }
        needs.faults.insert(finding.damage.key.clone(), finding.to_string());
    }
    let borrowers = unread.iter().filter_map(|&id| census.catalog.database(id)?.borrower());
    let lenders = BTreeSet::from_iter(borrowers.flat_map(|it| it.lenders));
    needs.unknown.extend(unread.union(&lenders).copied().map(database_directory));
    // A backup has no markers, so a repair of such a lender would list what that had replaced.
    needs.lent.extend(lenders.difference(&unread).copied().map(database_directory));
    needs.lent.extend(census.is_behind.then(String::new));
    Ok(needs)
}

/// Those manifests in the cluster's own bucket that are old copies, each with why. A backup has nothing by which to tell.
pub async fn old_manifests(
    bucket: &Bucket,
    keys: Vec<String>,
) -> Result<BTreeMap<String, String>, Unfinished> {
    let Some(catalog) = &history::replayed(bucket).await? else { return Ok(BTreeMap::new()) };
    let judge = async |key: String| {
        let Some((database, shard)) = database_of(&key).zip(shard_of_manifest(&key)) else { return Ok(None) };
        let manifests = Manifests { bucket, cluster: catalog.cluster(), database };
        match manifests.unless_replaced(shard, catalog, || manifests.read(shard)).await {
            Err(Error::Damage(damage)) => Ok(Some((key.clone(), format!("{key} {}", damage.fault)))),
            read => read.map(|_| None),
        }
    };
    let faults: Vec<_> = stream::iter(keys).map(judge).buffer_unordered(READS_AT_ONCE).try_collect().await?;
    Ok(faults.into_iter().flatten().collect())
}

/// The folders of the databases that are dropped for good, as far as the log can be read.
pub async fn dropped_folders(bucket: &Bucket) -> Result<BTreeSet<String>, Unfinished> {
    let Some(catalog) = history::replayed(bucket).await? else { return Ok(BTreeSet::new()) };
    let known = (1..).map(DatabaseId).take_while(|&id| !is_unborn(&catalog, id));
    let folders = |id| [database_directory(id), format!("{}{id}/", windlass_assets::ROOT)];
    Ok(known.filter(|&id| catalog.is_database_dropped(id)).flat_map(folders).collect())
}

/// Whether an object is a slot that is not stamped below the last entry of `catalog`, or a seal that this does not know of.
pub fn is_after_cut(catalog: &Catalog, key: &str, object: &[u8]) -> bool {
    SlotId::parse(key).is_some_and(|id| match slot::Head::decode(catalog.cluster(), id, object) {
        _ if catalog.stream(id.stream).is_some_and(|it| id.generation < it.current().number) => false,
        Ok(head) => head.own.stamp >= catalog.sequence(),
        Err(_) => *object == slot::seal(catalog.cluster()),
    })
}

/// What an object's own checksums say against it. The packs of a checkpoint have theirs in its root, and so pass.
pub fn fault_in(cluster: ClusterId, key: &str, object: &Bytes) -> Option<String> {
    if let Some(file) = FileId::parse(key).filter(|_| is_segment(key)) {
        windlass_segment::inspect(object, cluster, file.segment).err().map(|it| it.to_string())
    } else if let Some(shard) = shard_of_manifest(key) {
        Manifest::decode(cluster, shard, object).err().map(|it| it.to_string())
    } else if let Some(id) = SlotId::parse(key).filter(|_| *object != slot::seal(cluster)) {
        slots::read(cluster, id, object).err().map(|it| it.to_string())
    } else if let Some((incarnation, slot)) = parse_wal_key(key) {
        (!logs::is_sound(Identity { cluster, incarnation, slot }, object))
            .then(|| "a checksum does not match".into())
    } else if let Some(place) = windlass_assets::Place::parse(key) {
        windlass_assets::fault_in(cluster, place, object)
    } else if is_sealed(key) {
        let magic = object.first_chunk();
        Seal::inspect(magic.copied().unwrap_or_default(), object).err().map(|it| it.to_string())
    } else {
        None
    }
}
