//! Checking segments.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, HashMap, TableId};
use windlass_files::layout::database_directory;
use windlass_files::volume::Met;
use windlass_files::{Damage, Error};
use windlass_manifest::Part;
use windlass_scan::TimeRange;
use windlass_segment::{inspect, inspect_tables};

use super::census::{Census, READS_AT_ONCE};
use super::reading::Read;
use super::{Depth, Finding, Object, Report, Rows};

/// The parts that some shard reads, by database and key.
async fn needed(census: &Census) -> Result<BTreeMap<DatabaseId, BTreeMap<String, (Part, Met)>>, Error> {
    let mut by_database = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (shard, manifest) in census.sound() {
        let mut parts = Vec::new();
        census
            .volumes(shard.database)
            .walk(manifest.parts.clone(), &mut |part, met| parts.push((part, met)))
            .await?;
        let parts = parts.into_iter().filter(|(part, _)| part.may_reach(&shard.region()));
        let keyed = parts.map(|(part, met)| (part.file().key(shard.database), (part, met)));
        by_database.entry(shard.database).or_default().extend(keyed);
    }
    Ok(by_database)
}

pub(super) async fn check(
    census: &Census,
    depth: Depth,
    only: Option<&BTreeSet<String>>,
    report: &mut Report,
) -> Result<(), Error> {
    let mut by_database = needed(census).await?;
    for parts in by_database.values_mut() {
        parts.retain(|key, _| only.is_none_or(|only| only.contains(key)));
    }
    for (database, mut parts) in by_database.into_iter().filter(|(_, parts)| !parts.is_empty()) {
        report.segments += parts.len();
        report.segment_bytes += parts.values().map(|(part, _)| part.summary.bytes).sum::<u64>();
        report.needed.extend(parts.keys().cloned());
        parts.retain(|key, (_, met)| *met == Met::Unreadable || !census.intact.lock().contains(key));
        if depth == Depth::Listings {
            let mut sizes = HashMap::default();
            for folder in BTreeSet::from_iter(parts.values().map(|it| it.0.file().lender.unwrap_or(database)))
            {
                let listed = census.bucket.segments().list(&database_directory(folder)).await?;
                sizes.extend(listed.into_iter().map(|it| (it.key, it.size)));
            }
            parts.retain(|key, (part, met)| {
                *met == Met::Unreadable || sizes.get(key) != Some(&part.summary.bytes)
            });
        }
        let checks: Vec<_> = parts.values().map(|(part, _)| check_one(census, database, part)).collect();
        let findings: Vec<_> = stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await?;
        report.findings.extend(findings.into_iter().flatten());
    }
    Ok(())
}

async fn check_one(census: &Census, database: DatabaseId, part: &Part) -> Result<Option<Finding>, Error> {
    let key = part.file().key(database);
    let (damage, body) = match census.read_object(&key).await? {
        Read::Gone => (Damage::missing(key), None),
        Read::Withheld(why) => (Damage::unreadable(key, why), None),
        Read::Found(body) => match fault_of(census, part, body.clone()).await {
            Some(why) => (Damage::unreadable(key, why), Some(body)),
            None => {
                census.intact.lock().insert(key);
                return Ok(None);
            }
        },
    };
    let holds = match tables_in(census, part, body.as_ref()).filter(|_| part.volume.is_none()) {
        Some(tables) => {
            let lost = tables.into_iter().filter(|table| !table.2);
            lost.filter_map(|(id, time, _)| census.rows(database, |table| table == id, Some(time))).collect()
        }
        None => Vec::<Rows>::from_iter(census.rows(
            database,
            |it| part.summary.tables.contains(&it),
            Some(part.summary.time),
        )),
    };
    Ok(Some(Finding { damage, holds, object: Object::Segment(database, Box::new(part.clone())) }))
}

/// What is wrong with `object` as the segment of `part`.
pub(super) async fn fault_of(census: &Census, part: &Part, object: Bytes) -> Option<String> {
    let (cluster, id) = (census.catalog.cluster(), part.summary.id);
    census.env.compute(move || inspect(&object, cluster, id).err().map(|error| error.to_string())).await
}

/// The tables of a damaged segment, their times, and whether each is intact. `None` if that cannot be told.
pub(super) fn tables_in(
    census: &Census,
    part: &Part,
    object: Option<&Bytes>,
) -> Option<Vec<(TableId, TimeRange, bool)>> {
    inspect_tables(object?, census.catalog.cluster(), &part.summary).ok()
}

/// The tables that can be read in what is left of a segment.
pub(super) fn intact_tables(census: &Census, part: &Part, object: &Bytes) -> BTreeSet<TableId> {
    tables_in(census, part, Some(object)).into_iter().flatten().filter(|it| it.2).map(|it| it.0).collect()
}
