//! Checking the segments that only the past has, which an undelete or a restore to an earlier time may need.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, ShardId};
use windlass_cuts::keys::{self, Kept};
use windlass_files::layout::{NO_SHARD, database_directory, stand_in_name};
use windlass_files::{Damage, Error};
use windlass_manifest::{FileId, Manifest, Part};

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Depth, Finding, Object, Report, fault_in};

const GIVEN_UP: &str = "cluster/landmarks/segments-given-up";
/// Each takes some listings in turn, and most have nothing to read.
const DATABASES_AT_ONCE: usize = 16;

pub(super) const COST: &str = "only the past has it, so no query is affected, but an undelete or a restore to an earlier time that needs it fails";

/// Call this once `report` has all that the present needs.
pub(super) async fn check(
    census: &Census,
    depth: Depth,
    only: Option<&BTreeSet<String>>,
    report: &mut Report,
) -> Result<(), Error> {
    if census.catalog.horizon().is_none() || census.is_behind {
        return Ok(());
    }
    report.findings.extend(super::gaps::check(census).await?);
    let folders = census.files().past().folders().await?;
    let databases = folders.iter().filter_map(|it| keys::database_of(it));
    let databases = Vec::from_iter(databases.filter(|&id| census.catalog.database(id).is_some()));
    let lists = Vec::from_iter(databases.iter().map(|&it| unchecked(census, it, depth, only, report)));
    let lists: Vec<_> = stream::iter(lists).buffered(DATABASES_AT_ONCE).try_collect().await?;
    for (database, segments) in databases.into_iter().zip(lists) {
        let checks = Vec::from_iter(segments.into_iter().map(|key| damage_of(census, key)));
        let found: Vec<_> = stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await?;
        let holds = Vec::from_iter(census.rows(database, |_| true, None));
        let finding = |damage| Finding { damage, holds: holds.clone(), object: Object::Kept(database) };
        report.findings.extend(found.into_iter().flatten().map(finding));
    }
    Ok(())
}

/// The segments of a database's past that have yet to be read.
async fn unchecked(
    census: &Census,
    database: DatabaseId,
    depth: Depth,
    only: Option<&BTreeSet<String>>,
    report: &Report,
) -> Result<BTreeSet<String>, Error> {
    let folder = database_directory(database);
    let is_asked = only.is_none_or(|it| it.iter().any(|key| key.starts_with(&folder)));
    // What a damaged manifest lists is not among the needed.
    let listed = match is_asked && census.lost_manifests().is_empty() {
        true => listed_by_versions(census, database).await?,
        false => BTreeSet::new(),
    };
    let mut segments = lasting(census, database, listed).await?;
    segments.retain(|key| {
        !report.needed.contains(key)
            && only.is_none_or(|it| it.contains(key))
            && !census.intact.lock().contains(key)
    });
    if depth == Depth::Listings && !segments.is_empty() {
        let listed = census.bucket.segments().list(&folder).await?;
        listed.iter().filter(|it| it.size > 0).for_each(|it| _ = segments.remove(&it.key));
    }
    Ok(segments)
}

/// The segments that are marked or among `listed`, and have neither expired nor been scrubbed.
async fn lasting(
    census: &Census,
    database: DatabaseId,
    listed: BTreeSet<String>,
) -> Result<BTreeSet<String>, Error> {
    let mut kept = BTreeMap::new();
    for folder in [keys::markers(database), keys::stand_ins(database)] {
        let found = census.bucket.list(&folder, None).await?;
        kept.extend(found.into_iter().filter_map(|it| Kept::parse(&it.key).map(|(_, kept)| (it.key, kept))));
    }
    let stand_ins: BTreeSet<_> = kept
        .values()
        .filter_map(|it| if let Kept::Instead { name, .. } = it { Some(*name) } else { None })
        .collect();
    let lasting = kept.into_iter().filter_map(|(key, kept)| match kept {
        // A sweep gives no size, and may mark what another heir of a split has deleted before the past began.
        Kept::Marker { until, bytes: 1.., .. } if census.catalog.keeps(until) => keys::marked_segment(&key),
        _ => None,
    });
    let all = listed.into_iter().chain(lasting);
    Ok(all.filter(|key| !stand_ins.contains(&stand_in_name(key))).collect())
}

/// The database's own segments that a kept manifest lists, and that are not given up. One has no marker between its
/// replacement and its marking, which a crash or a split draws out.
async fn listed_by_versions(census: &Census, database: DatabaseId) -> Result<BTreeSet<String>, Error> {
    let read = async |(key, shard): (String, ShardId)| {
        let Read::Found(body) = census.read_object(&key).await? else { return Ok(Vec::new()) };
        // A damaged one is a finding of its own.
        Ok::<_, Error>(
            Manifest::decode(census.catalog.cluster(), shard, &body).map(|it| it.parts).unwrap_or_default(),
        )
    };
    let listed = census.bucket.list(&format!("{}version/", keys::of_database(database)), None).await?;
    let versions = listed.into_iter().filter_map(|it| match Kept::parse(&it.key)?.1 {
        Kept::Version { shard, until, .. } if census.catalog.keeps(until) => Some((it.key, shard)),
        _ => None,
    });
    let (mut reads, mut segments) =
        (stream::iter(Vec::from_iter(versions.map(read))).buffered(READS_AT_ONCE), BTreeSet::new());
    while let Some(parts) = reads.try_next().await? {
        segments
            .extend(parts.iter().map(Part::file).filter(|it| it.lender.is_none()).map(|it| it.key(database)));
    }
    if !segments.is_empty() {
        given_up(census).await?.iter().for_each(|key| _ = segments.remove(key));
    }
    Ok(segments)
}

async fn given_up(census: &Census) -> Result<Vec<String>, Error> {
    Ok(census.landmarks.get(GIVEN_UP).await?.unwrap_or_default())
}

/// Notes the segments that a repair has done without, since kept manifests go on listing them.
pub(super) async fn give_up(census: &Census, mut keys: Vec<String>) -> Result<(), Error> {
    if !keys.is_empty() && census.catalog.horizon().is_some() {
        keys.extend(given_up(census).await?);
        census.landmarks.put(GIVEN_UP, &keys).await?;
    }
    Ok(())
}

async fn damage_of(census: &Census, key: String) -> Result<Option<Damage>, Error> {
    let (cluster, name) = (census.catalog.cluster(), key.clone());
    let fault = match census.read_object(&key).await? {
        // A restore marks its segments before it puts them, and may have failed in between.
        Read::Gone if FileId::parse(&key).is_none_or(|it| it.shard == NO_SHARD) => return Ok(None),
        Read::Gone => return Ok(Some(Damage::missing(key))),
        Read::Withheld(why) => Some(why.to_string()),
        Read::Found(body) => census.env.compute(move || fault_in(cluster, &name, &body)).await,
    };
    census.intact.lock().extend(fault.is_none().then(|| key.clone()));
    Ok(fault.map(|why| Damage::unreadable(key, why)))
}
