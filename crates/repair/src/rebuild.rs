//! Making a lost manifest anew from the objects that it listed.
//!
//! A segment's key gives its rank, and its bytes give nearly all of its summary. What they do not give is filled in so
//! that no row is lost, and each way in which an answer could then differ is a *doubt*. There is always one, since
//! nothing but the manifest said how many segments there were.

use std::collections::{BTreeMap, BTreeSet};

use windlass_base::{DatabaseId, Epoch, Sequence, ShardId, TableId};
use windlass_blob::Listed;
use windlass_catalog::records::MANIFEST_V2;
use windlass_catalog::{Progress, Region, Shard};
use windlass_files::Error;
use windlass_files::layout::{WAL_ROOT, parse_wal_key, shard_directory};
use windlass_files::wal::format::{self, Identity};
use windlass_manifest::{FileId, Manifest, Part, Rank, Unflushed};
use windlass_segment::{SegmentFormat, Summary, inspect};

use super::backed_up::retired;
use super::census::Census;
use super::copies::Copies;

const MAY_LACK: &str = "segments that were lost together with it cannot be noticed, so rows may be missing";
pub(super) const MAY_SHOW_DELETED: &str =
    "rows that were deleted may show again, and would have to be deleted again";
const MAY_LACK_LOANS: &str =
    "it is of a restored database, and only a backup of it can tell which segments of its source it listed";
const MAY_BE_LENDERS: &str = "its segments are looked for among its source's, so rows of that time may show which \
                              the source had deleted before the restore, or was sent after it";
const MAY_SHOW_OVERWRITTEN: &str =
    "the order of some segments is guessed, so a value that was overwritten may show again";
const MAY_BE_REWRITTEN: &str = "its manifest seems to be an old copy, so the unlisted segments of its rank take its place; \
                                they may lack some of its rows, or have deleted ones";

pub(super) struct Rebuilt {
    pub manifest: Manifest,
    pub doubts: Vec<String>,
    /// The segments that it lists and only the backup has, by their keys there and in the bucket.
    pub fetches: Vec<(String, String)>,
    /// Those that only the backup has and it does not list, since rows of theirs may have been deleted, or newer ones
    /// may have both earlier and later values.
    pub overtaken: Vec<Part>,
}

/// A backup's manifest knows the order and the stamps of the parts that it lists, and names those that are gone.
pub(super) async fn rebuild(
    census: &Census,
    shard: &Shard,
    copies: Option<&Copies<'_>>,
) -> Result<Rebuilt, Error> {
    let lineage = [&shard.ancestors[..], &[shard.id]].concat();
    let mut known = match copies {
        Some(copies) => copies.parts_of(census, shard).await?,
        None => Vec::new(),
    };
    known.retain(|part| part.volume.is_none());
    let (mut found, mut doubts) = find_parts(census, shard, &known, |_| true).await?;
    if known.is_empty() && census.catalog.database(shard.database).is_some_and(|it| it.borrower().is_some()) {
        doubts.push(MAY_LACK_LOANS.into());
    }
    let (mut fetches, mut overtaken) = (Vec::new(), Vec::new());
    if let Some(copies) = copies.filter(|it| it.is_of_same_history()) {
        let stored: BTreeSet<_> = found.iter().map(|(part, _)| part.file()).collect();
        let listed: BTreeSet<_> = known.iter().map(Part::file).collect();
        let newer: Vec<_> =
            found.iter().map(|it| it.0.clone()).filter(|it| !listed.contains(&it.file())).collect();
        for part in known.iter_mut().filter(|part| !stored.contains(&part.file())) {
            let from = part.file().key(shard.database);
            let merges = newer.iter().filter(|it| may_share_rows(&it.summary, &part.summary));
            let is_purged = !retired(census, shard.database, &part.summary).await?.is_empty();
            let is_overtaken =
                part.summary.rollup.is_none() && (is_purged || merges.clone().next().is_some());
            if copies.remains(&from).await?.is_none() {
                let is_stored = census.has_lent(shard.database, part.file()).await?;
                if !is_stored || is_overtaken {
                    let why = if is_stored {
                        "it may have been rewritten, and the backup lacks it"
                    } else {
                        "neither the bucket nor the backup has it"
                    };
                    doubts.push(format!("{from} is left out, since {why}"));
                    continue;
                }
            }
            if is_overtaken {
                overtaken.push(part.clone());
                continue;
            }
            // The figures of a bucket cannot be chosen one by one. They go below their merge, which may have a lower rank.
            let ranks = merges.filter(|it| it.summary.time.covers(part.summary.time)).map(|it| it.rank);
            part.rank = ranks.fold(part.rank, Rank::min);
            fetches.push((from, part.file().key(shard.database)));
            found.push((Part { rolled: None, ..part.clone() }, i64::MIN));
        }
    }
    if !fetches.is_empty() {
        doubts.push(format!(
            "{} segments come from the backup, so a row that was deleted or overwritten since may show again",
            fetches.len()
        ));
    }
    let parts = put_in_order(census, shard, found, &known, &mut doubts);
    let mut manifest = Manifest { parts, ..Manifest::empty(shard.id) };
    let mut logs = find_logs(census, &lineage).await?;
    // What is noted as flushed need not be replayed, if these are the very segments that it went into.
    let noted = census.catalog.progress(shard.database, shard.id);
    if let Some(Progress { claimed, wal: Some(flushed @ 1..), contents, .. }) = noted
        && contents == Some(manifest.contents())
    {
        logs.retain(|log| log.epoch >= claimed);
        logs.iter_mut()
            .filter(|log| log.epoch == claimed)
            .for_each(|log| log.from.0 = log.from.0.max(flushed));
    }
    let newest = manifest.parts.iter().map(|part| part.epoch).max();
    let route = census.catalog.route(shard);
    let is_streamed = route.is_some() && newest.is_some();
    if logs.iter().any(|log| is_streamed || Some(log.epoch) < newest)
        || route.is_some_and(|it| !it.earlier.is_empty())
    {
        doubts.push(
            "a WAL is replayed that may have been flushed, so a value that was overwritten may show again"
                .into(),
        );
    }
    // Its stream is replayed from the floor, and a deletion that has been retired no longer covers those slots.
    let mut rules = census.catalog.database(shard.database).into_iter().flat_map(|it| it.tables_with_rules());
    let has_erased = rules.any(|(table, it)| it.invalidated > Sequence(0) && shard.places(table).is_some());
    if route.is_some() && has_erased && !doubts.iter().any(|it| it == MAY_SHOW_DELETED) {
        doubts.push(MAY_SHOW_DELETED.into());
    }
    // It has no place in the stream. With a claim, it would be taken for an old copy.
    let is_noted = noted.as_ref().is_some_and(|it| !it.places.is_empty());
    manifest.claimed = logs.last().map(|log| log.epoch).filter(|_| !is_noted);
    manifest.logs = logs;
    if let Some(noted) = noted.filter(|_| manifest.is_outdated(&census.catalog, shard.database)) {
        manifest.mark_as_rebuilt(noted.claimed);
    }
    // The bucket may be one that an old release is to open again.
    let is_new = |part: &Part| part.rank > Rank::NONE || part.summary.format != SegmentFormat::FIRST;
    if census.catalog.level() >= MANIFEST_V2.level() || manifest.parts.iter().any(is_new) {
        manifest.set_range(shard);
    }
    Ok(Rebuilt { manifest, doubts, fetches, overtaken })
}

/// The segments in the folders of a shard and its ancestors, each with when it was stored, and the doubts so far.
async fn find_parts(
    census: &Census,
    shard: &Shard,
    known: &[Part],
    is_wanted: impl Fn(&FileId) -> bool,
) -> Result<(Vec<(Part, i64)>, Vec<String>), Error> {
    let mut stored = Vec::new();
    for &writer in shard.ancestors.iter().chain([&shard.id]) {
        stored.extend(census.stored_by(shard.database, writer).await?);
    }
    read_parts(census, stored, known, is_wanted).await
}

async fn read_parts(
    census: &Census,
    stored: Vec<Listed>,
    known: &[Part],
    is_wanted: impl Fn(&FileId) -> bool,
) -> Result<(Vec<(Part, i64)>, Vec<String>), Error> {
    let (cluster, mut parts, mut doubts) = (census.catalog.cluster(), Vec::new(), vec![MAY_LACK.to_owned()]);
    for listed in stored {
        let Some(file) = FileId::parse(&listed.key).filter(&is_wanted) else { continue };
        // If it is damaged, that is found once it is listed.
        if known.iter().any(|it| it.file() == file) {
            let listings = known.iter().filter(|it| it.file() == file);
            parts.extend(listings.map(|it| (Part { rolled: None, ..it.clone() }, i64::MIN)));
            continue;
        }
        let Some(object) = census.bucket.segments().get(&listed.key).await? else { continue };
        match census.env.compute(move || inspect(&object.body, cluster, file.segment)).await {
            Ok(summary) if summary.is_volume() => {}
            Ok(summary) => {
                let summary = Summary { stamp: Sequence(file.epoch.0), rollup: file.rollup, ..summary };
                parts.push((Part::new(file.shard, file.epoch, file.rank, summary), object.modified))
            }
            Err(error) => doubts.push(format!("{} is left out, since {error}", listed.key)),
        }
    }
    Ok((parts, doubts))
}

/// Gives the parts their order and their stamps.
fn put_in_order(
    census: &Census,
    shard: &Shard,
    mut parts: Vec<(Part, i64)>,
    known: &[Part],
    doubts: &mut Vec<String>,
) -> Vec<Part> {
    let place = |part: &Part| known.iter().position(|it| it.file() == part.file());
    parts.retain(|(part, _)| part.may_reach(&shard.region()));
    let mut written = BTreeMap::new();
    parts.iter().for_each(|(part, at)| _ = written.entry(part.summary.id.set).or_insert(*at));
    let mut parts: Vec<_> = parts.into_iter().map(|(part, _)| part).collect();
    parts.sort_by_cached_key(|it| {
        (it.rank, place(it).unwrap_or(usize::MAX), it.epoch, written[&it.summary.id.set], it.summary.id)
    });

    // A merge may take the rank of its first input, and so lie below a later one that is still stored.
    let may_be_merge_of = |a: &Part, b: &Part| a.epoch > b.epoch && a.summary.time.covers(b.summary.time);
    let is_unordered = |a: &Part, b: &Part| {
        (a.rank == b.rank || may_be_merge_of(a, b))
            && may_share_rows(&a.summary, &b.summary)
            && place(a).and(place(b)).is_none()
    };
    if parts.iter().enumerate().any(|(index, b)| parts[..index].iter().any(|a| is_unordered(a, b))) {
        doubts.push(MAY_SHOW_OVERWRITTEN.into());
    }
    if erased_since(census, shard, &mut parts, |part| place(part).is_some()) {
        doubts.push(MAY_SHOW_DELETED.into());
    }
    parts
}

/// The unlisted segments that may hold the rows of a lost volume or segment, in order, and the doubts. `listed` are the
/// parts of its manifest.
pub(super) async fn stand_ins(
    census: &Census,
    copies: Option<&Copies<'_>>,
    shard: &Shard,
    lost: &Part,
    listed: &[Part],
) -> Result<(Vec<Part>, Vec<String>), Error> {
    match lost.volume {
        Some(_) => contents(census, copies, shard, lost, listed).await,
        None => rewrites(census, shard, lost, listed).await,
    }
}

/// What a merge or a purge may have made of a segment, if the manifest is a copy from before that. Outputs take the
/// rank of the part whose place they take. With no such segment there is no doubt.
async fn rewrites(
    census: &Census,
    shard: &Shard,
    lost: &Part,
    listed: &[Part],
) -> Result<(Vec<Part>, Vec<String>), Error> {
    let mut parts = unlisted_beside(census, shard, lost, listed, |rank| rank == lost.rank).await?;
    // A merge may have only its other inputs' rows left. What shares rows with another part of the rank may be an input.
    let shares = |a: &Part, b: &Part| may_share_rows(&a.summary, &b.summary);
    let is_apart = |part: &Part| !listed.iter().any(|it| it.rank == lost.rank && shares(part, it));
    let apart: BTreeSet<_> = (parts.iter().map(|it| it.0.summary.id.set))
        .filter(|&set| {
            lost.rank > Rank::NONE && parts.iter().all(|(it, _)| it.summary.id.set != set || is_apart(it))
        })
        .collect();
    let sharing = parts.iter().filter(|(part, _)| shares(part, lost) || apart.contains(&part.summary.id.set));
    let sets: BTreeSet<_> = sharing.map(|(part, _)| part.summary.id.set).collect();
    parts.retain(|(part, _)| sets.contains(&part.summary.id.set));
    let mut doubts = Vec::new();
    let parts = put_in_order(census, shard, parts, &[], &mut doubts);
    doubts.extend((!parts.is_empty()).then(|| MAY_BE_REWRITTEN.into()));
    Ok((parts, doubts))
}

/// The unlisted segments of some ranks that the shard may have written after `lost`, each with when it was stored.
pub(super) async fn unlisted_beside(
    census: &Census,
    shard: &Shard,
    lost: &Part,
    listed: &[Part],
    has_rank: impl Fn(Rank) -> bool,
) -> Result<Vec<(Part, i64)>, Error> {
    let listed: BTreeSet<_> = listed.iter().map(|it| it.summary.id.set).collect();
    let is_wanted = |file: &FileId| {
        (file.shard, file.rollup) == (shard.id, lost.summary.rollup)
            && has_rank(file.rank)
            && file.epoch >= lost.epoch
            && !listed.contains(&file.segment.set)
    };
    Ok(find_parts(census, shard, &[], is_wanted).await?.0)
}

/// The segments that a lost volume may have listed.
async fn contents(
    census: &Census,
    copies: Option<&Copies<'_>>,
    shard: &Shard,
    volume: &Part,
    listed: &[Part],
) -> Result<(Vec<Part>, Vec<String>), Error> {
    let files: BTreeSet<_> = listed.iter().map(Part::file).collect();
    let may_be_in_it = |part: &Part| {
        !files.contains(&part.file())
            && part.rank <= volume.rank
            && part.summary.rollup == volume.summary.rollup
            && volume.summary.time.covers(part.summary.time)
            && if part.has_loans() {
                volume.has_loans()
            } else {
                volume.writers().any(|writer| writer == part.shard)
            }
    };
    let (mut parts, mut doubts) = match volume.file().lender {
        Some(lender) => in_lenders_folders(census, lender, volume).await?,
        None => find_parts(census, shard, &[], |_| true).await?,
    };
    parts.retain(|(part, _)| may_be_in_it(part));
    let known = match copies.filter(|it| it.is_of_same_history()) {
        Some(copies) => copies.parts_of(census, shard).await?,
        None => Vec::new(),
    };
    let stored = Vec::from_iter(parts.iter().map(|it| &it.0).chain(listed).cloned());
    let newer = Vec::from_iter(stored.iter().filter(|part| known.iter().all(|it| it.file() != part.file())));
    let mut taken = Vec::new();
    for part in
        known.iter().filter(|part| may_be_in_it(part) && stored.iter().all(|it| it.file() != part.file()))
    {
        // Beneath its merge it does no harm, but above that it would hide later values.
        let is_merged =
            newer.iter().any(|it| may_share_rows(&it.summary, &part.summary) && it.rank <= part.rank);
        // Once it is listed, one that is missing is mended from the backup, without the rows that were deleted since.
        let is_missing =
            census.bucket.segments().get_range(&part.file().key(shard.database), 0..1).await?.is_none();
        if !is_merged && (is_missing || retired(census, shard.database, &part.summary).await?.is_empty()) {
            taken.push(Part { rolled: None, ..part.clone() });
        }
    }
    if volume.has_loans() && volume.loans.is_empty() && known.is_empty() {
        doubts.push(MAY_LACK_LOANS.into());
    }
    parts.extend(taken.iter().map(|part| (part.clone(), i64::MIN)));
    let parts = put_in_order(census, shard, parts, &taken, &mut doubts);
    Ok((parts.into_iter().map(|part| Part { visible: volume.visible.clone(), ..part }).collect(), doubts))
}

/// The segments of the shards that wrote a borrowed volume, lent as that was. The lender may have replaced any of them since.
async fn in_lenders_folders(
    census: &Census,
    lender: DatabaseId,
    volume: &Part,
) -> Result<(Vec<(Part, i64)>, Vec<String>), Error> {
    let mut stored = Vec::new();
    for writer in BTreeSet::from_iter(Part { loans: Vec::new(), ..volume.clone() }.writers()) {
        stored.extend(census.bucket.segments().list(&shard_directory(lender, writer)).await?);
    }
    let (parts, mut doubts) =
        read_parts(census, stored, &[], |it| it.epoch <= volume.epoch && it.rank <= volume.rank).await?;
    doubts.push(MAY_BE_LENDERS.into());
    Ok((parts.into_iter().filter_map(|(part, at)| Some((volume.lend_along(part)?, at))).collect(), doubts))
}

pub(super) fn may_share_rows(a: &Summary, b: &Summary) -> bool {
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
    let last_erasure = |table| {
        let deletes = database.rules(table).deletes.iter().map(|it| it.sequence);
        deletes.chain(database.expiries(table).map(|expiry| expiry.0)).max()
    };
    let mut is_in_doubt = false;
    for part in parts {
        let (stamp, tables) = (part.summary.stamp, part.summary.tables.clone());
        // This shard may have rewritten an inherited segment, which is kept only for another.
        is_in_doubt |= part.shard != shard.id
            && database
                .tables_with_rules()
                .any(|(table, it)| tables.contains(&table) && it.invalidated > stamp);
        let mut tables = (tables.start().0..=tables.end().0).map(TableId);
        if !has_stamp(part) && tables.any(|table| last_erasure(table) > Some(stamp)) {
            (part.summary.stamp, is_in_doubt) = (census.catalog.sequence(), true);
        }
    }
    is_in_doubt
}

/// The tenures of these shards that have batches in some owner's WAL, by rising epoch.
pub(super) async fn find_logs(census: &Census, lineage: &[ShardId]) -> Result<Vec<Unflushed>, Error> {
    let mut logs = BTreeMap::<(Epoch, ShardId), Unflushed>::new();
    for listed in census.bucket.list(WAL_ROOT, None).await? {
        let Some((incarnation, slot)) = parse_wal_key(&listed.key) else { continue };
        let Some(object) = census.bucket.get(&listed.key).await? else { continue };
        let index = format::decode_index(
            Identity { cluster: census.catalog.cluster(), incarnation, slot },
            &object.body,
        );
        for entry in index.iter().flatten().filter(|entry| lineage.contains(&entry.shard)) {
            let (shard, epoch, visible) = (entry.shard, entry.epoch, Region::ALL);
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
