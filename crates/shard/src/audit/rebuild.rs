//! Making a lost manifest anew from the objects that it listed.
//!
//! A segment's key gives its rank, and its bytes give nearly all of its summary. What they do not give is filled in so
//! that no row is lost, and each way in which an answer could then differ is a *doubt*.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use windlass_base::{Epoch, Sequence, ShardId};
use windlass_catalog::{Shard, ShardRange};
use windlass_manifest::{FileId, Manifest, Part, Rank, Unflushed};
use windlass_segment::{SegmentFormat, Summary, inspect};

use super::census::Census;
use crate::Error;
use crate::claim::upgrade;
use crate::layout::{WAL_ROOT, parse_wal_key, shard_directory};
use crate::wal::format::{self, Identity};

pub(super) struct Rebuilt {
    pub manifest: Manifest,
    pub doubts: Vec<String>,
}

/// `older` is a copy of the manifest from a backup, which knows the order and the stamps of the parts that it lists.
pub(super) async fn rebuild(census: &Census, shard: &Shard, older: Option<Bytes>) -> Result<Rebuilt, Error> {
    let cluster = census.catalog.cluster();
    let older = older.and_then(|object| Manifest::decode(cluster, shard.id, &object).ok());
    let known = census.volumes(shard.database).flatten(older.map(|it| it.parts).unwrap_or_default()).await?;
    let place = |part: &Part| known.iter().position(|it| it.file() == part.file());
    let (mut doubts, mut parts) = (Vec::new(), Vec::new());
    let lineage = [&shard.ancestors[..], &[shard.id]].concat();
    for &writer in &lineage {
        for listed in census.bucket.segments().list(&shard_directory(shard.database, writer)).await? {
            let Some(file) = FileId::parse(&listed.key) else { continue };
            let Some(object) = census.bucket.segments().get(&listed.key).await? else { continue };
            let summary = known.iter().find(|it| it.file() == file).map(|it| it.summary.clone());
            let inspected = census.env.compute(move || inspect(&object.body, cluster, file.segment)).await;
            match summary.map_or(
                inspected.map(|it| Summary { stamp: Sequence(file.epoch.0), rollup: file.rollup, ..it }),
                Ok,
            ) {
                Ok(summary) if summary.is_volume() => {}
                Ok(summary) => {
                    parts.push((Part::new(writer, file.epoch, file.rank, summary), object.modified))
                }
                Err(error) => doubts.push(format!("{} is left out, since {error}", listed.key)),
            }
        }
    }
    parts.retain(|(part, _)| part.may_reach(shard.range));
    let mut written = BTreeMap::new();
    parts.iter().for_each(|(part, at)| _ = written.entry(part.summary.id.set).or_insert(*at));
    let mut parts: Vec<_> = parts.into_iter().map(|(part, _)| part).collect();
    parts.sort_by_cached_key(|it| {
        (it.rank, place(it).unwrap_or(usize::MAX), it.epoch, written[&it.summary.id.set], it.summary.id)
    });

    let is_unordered =
        |a: &Part, b: &Part| may_share_rows(&a.summary, &b.summary) && place(a).and(place(b)).is_none();
    let mut ties = parts.chunk_by(|a, b| a.rank == b.rank);
    if ties.any(|tied| {
        tied.iter().enumerate().any(|(index, a)| tied[..index].iter().any(|b| is_unordered(a, b)))
    }) {
        doubts.push(
            "the order of some segments is guessed, so a value that was overwritten may show again".into(),
        );
    }
    if erased_since(census, shard, &mut parts, |part| place(part).is_some()) {
        doubts.push("rows that were deleted may show again, and would have to be deleted again".into());
    }
    let logs = find_logs(census, &lineage).await?;
    let newest = parts.iter().map(|part| part.epoch).max();
    let is_streamed = census.catalog.route(shard).is_some() && newest.is_some();
    if logs.iter().any(|log| is_streamed || Some(log.epoch) < newest) {
        doubts.push(
            "a WAL is replayed that may have been flushed, so a value that was overwritten may show again"
                .into(),
        );
    }
    let mut manifest =
        Manifest { claimed: logs.last().map(|log| log.epoch), logs, parts, ..Manifest::empty(shard.id) };
    upgrade(&mut manifest, shard, &census.catalog);
    if manifest.parts.iter().any(|part| part.rank > Rank::NONE || part.summary.format != SegmentFormat::FIRST)
    {
        manifest.range = Some(shard.range);
    }
    Ok(Rebuilt { manifest, doubts })
}

/// The segments that a lost volume may have listed, in order. `listed` are the other parts of its manifest.
pub(super) async fn contents(
    census: &Census,
    shard: &Shard,
    volume: &Part,
    listed: &[Part],
) -> Result<Vec<Part>, Error> {
    let listed: BTreeSet<_> = listed.iter().map(Part::file).collect();
    let mut parts = rebuild(census, shard, None).await?.manifest.parts;
    parts.retain(|part| {
        !listed.contains(&part.file())
            && part.rank <= volume.rank
            && part.summary.rollup == volume.summary.rollup
            && volume.summary.time.covers(part.summary.time)
            && volume.writers().any(|writer| writer == part.shard)
    });
    Ok(parts.into_iter().map(|part| Part { visible: volume.visible, ..part }).collect())
}

fn may_share_rows(a: &Summary, b: &Summary) -> bool {
    let tables_overlap = a.tables.start() <= b.tables.end() && b.tables.start() <= a.tables.end();
    a.id.set != b.id.set && a.rollup == b.rollup && tables_overlap && a.time.overlaps(b.time)
}

/// Whether deleted rows may be among the parts. Where it is not known whether a deletion came before a segment or
/// after, its stamp is raised so that the deletion spares it.
fn erased_since(
    census: &Census,
    shard: &Shard,
    parts: &mut [Part],
    has_stamp: impl Fn(&Part) -> bool,
) -> bool {
    let Some(database) = census.catalog.database(shard.database) else { return false };
    let mut is_in_doubt = false;
    for part in parts {
        let changed = database.tables_with_rules().filter(|(table, _)| part.summary.tables.contains(table));
        let mut changed = changed.filter(|(_, rules)| rules.invalidated > part.summary.stamp).peekable();
        // This shard may have rewritten an inherited segment, which is kept only for another.
        is_in_doubt |= part.shard != shard.id && changed.peek().is_some();
        let expiries = database.expiries(*part.summary.tables.start()).map(|expiry| expiry.0);
        let mut deletions =
            changed.flat_map(|(_, rules)| rules.deletes.iter().map(|it| it.sequence)).chain(expiries);
        if !has_stamp(part) && deletions.any(|sequence| sequence > part.summary.stamp) {
            (part.summary.stamp, is_in_doubt) = (census.catalog.sequence(), true);
        }
    }
    is_in_doubt
}

/// The tenures of these shards that have batches in some owner's WAL, by rising epoch.
async fn find_logs(census: &Census, lineage: &[ShardId]) -> Result<Vec<Unflushed>, Error> {
    let mut logs = BTreeMap::<(Epoch, ShardId), Unflushed>::new();
    for listed in census.bucket.list(WAL_ROOT, None).await? {
        let Some((incarnation, slot)) = parse_wal_key(&listed.key) else { continue };
        let Some(object) = census.bucket.get(&listed.key).await? else { continue };
        let index = format::decode_index(
            Identity { cluster: census.catalog.cluster(), incarnation, slot },
            &object.body,
        );
        for entry in index.iter().flatten().filter(|entry| lineage.contains(&entry.shard)) {
            let (shard, epoch, visible) = (entry.shard, entry.epoch, ShardRange::ALL);
            logs.entry((epoch, shard)).or_insert(Unflushed {
                shard,
                epoch,
                incarnation,
                from: slot,
                until: None,
                visible,
            });
        }
    }
    Ok(logs.into_values().collect())
}
