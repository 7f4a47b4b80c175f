//! Checking segments, and giving up on what is lost of one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, HashMap, TableId};
use windlass_manifest::{Edit, Manifest, Part};
use windlass_scan::TimeRange;
use windlass_segment::{Built, Engine, inspect, inspect_tables};

use super::census::{Census, READS_AT_ONCE};
use super::{Depth, Finding, Object, Report, Rows};
use crate::layout::database_directory;
use crate::{Damage, Error};

/// The parts that some shard reads, by database and key.
pub(super) async fn needed(census: &Census) -> Result<BTreeMap<DatabaseId, BTreeMap<String, Part>>, Error> {
    let mut by_database = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (shard, manifest) in census.sound() {
        let mut parts = Vec::new();
        census.volumes(shard.database).walk(manifest.parts.clone(), &mut |part, _| parts.push(part)).await?;
        let parts = parts.into_iter().filter(|part| part.may_reach(shard.range));
        let keyed = parts.map(|part| (part.file().key(shard.database), part));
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
        report.segment_bytes += parts.values().map(|part| part.summary.bytes).sum::<u64>();
        if depth == Depth::Listings {
            let listed = census.bucket.segments().list(&database_directory(database)).await?;
            let sizes: HashMap<_, _> = listed.into_iter().map(|it| (it.key, it.size)).collect();
            parts.retain(|key, part| sizes.get(key) != Some(&part.summary.bytes));
        }
        let checks: Vec<_> = parts.values().map(|part| check_one(census, database, part)).collect();
        let findings: Vec<_> = stream::iter(checks).buffered(READS_AT_ONCE).try_collect().await?;
        report.findings.extend(findings.into_iter().flatten());
    }
    Ok(())
}

async fn check_one(census: &Census, database: DatabaseId, part: &Part) -> Result<Option<Finding>, Error> {
    let key = part.file().key(database);
    let body = census.bucket.segments().get(&key).await?.map(|object| object.body);
    let damage = match &body {
        None => Damage::missing(key),
        Some(body) => match fault_of(census, part, body.clone()).await {
            Some(why) => Damage::unreadable(key, why),
            None => return Ok(None),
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
fn tables_in(
    census: &Census,
    part: &Part,
    object: Option<&Bytes>,
) -> Option<Vec<(TableId, TimeRange, bool)>> {
    inspect_tables(object?, census.catalog.cluster(), &part.summary).ok()
}

/// Has every manifest list, in place of a segment, a copy of those of its tables that are intact, and in place
/// of a volume the segments that it may have listed.
pub(super) async fn give_up(census: &mut Census, database: DatabaseId, lost: &Part) -> Result<(), Error> {
    let body = census.bucket.segments().get(&lost.file().key(database)).await?.map(|object| object.body);
    let tables = tables_in(census, lost, body.as_ref()).unwrap_or_default();
    let intact: Arc<BTreeSet<_>> =
        Arc::new(tables.iter().filter(|table| table.2).map(|table| table.0).collect());
    let engine = Engine::new(census.env.clone(), census.catalog.cluster(), 0)
        .writing(crate::compact::format(&census.catalog));
    loop {
        let (volumes, mut holders) = (census.volumes(database), BTreeMap::new());
        for (shard, manifest) in
            census.sound().filter(|(shard, _)| shard.database == database).collect::<Vec<_>>()
        {
            if volumes.flatten(manifest.parts.clone()).await?.iter().any(|part| part.file() == lost.file()) {
                holders.insert(manifest.shard, shard.clone());
            }
        }
        if holders.is_empty() {
            return Ok(());
        }
        for (holder, shard) in holders {
            let Some(stored) = census.manifests(database).read(holder).await? else { continue };
            // Its owner makes the volumes anew.
            let parts = volumes.flatten(stored.manifest.parts.clone()).await?;
            let mut next = Manifest { parts: parts.clone(), ..stored.manifest.clone() };
            next.forget_marks();
            for part in next.parts.clone().iter().filter(|part| part.file() == lost.file()) {
                let mut outputs = Vec::new();
                if let Some(bytes) = body.clone().filter(|_| !intact.is_empty()) {
                    let (intact, visible) = (intact.clone(), part.visible);
                    let keep =
                        Arc::new(move |table| visible.hashes_of(table).filter(|_| intact.contains(&table)));
                    let mut copy =
                        engine.compact(vec![Built { bytes, summary: part.summary.clone() }.into()], keep);
                    while let Some(Built { bytes, summary }) = copy.next().await? {
                        // Under the epoch of the claim, no sweep takes it for garbage before a newer claim has come.
                        let output =
                            Part::new(holder, next.claimed.unwrap_or(part.epoch), part.rank, summary);
                        census.bucket.segments().put(&output.file().key(database), bytes).await?;
                        outputs.push(output);
                    }
                }
                outputs.sort_by_key(|part| part.summary.id);
                if part.volume.is_some() {
                    outputs = super::rebuild::contents(census, &shard, part, &parts).await?;
                }
                next.apply(&Edit::Replace { inputs: vec![part.clone()], anchor: 0, outputs })
                    .expect("it lists the part");
            }
            census.manifests(database).write(Some(&stored.version), next).await?;
        }
        census.refresh().await?;
    }
}
