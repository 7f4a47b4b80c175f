//! Taking what is lost of a segment or a volume out of the manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{DatabaseId, Sequence, ShardId, TableId};
use windlass_blob::Version;
use windlass_catalog::records::CUTS;
use windlass_catalog::{LOWEST_LEVEL, Shard};
use windlass_cuts::keys::Kept;
use windlass_files::Error;
use windlass_files::volume::Met;
use windlass_manifest::{Edit, Manifest, Part};
use windlass_scan::TimeRange;
use windlass_segment::{Built, Delete, Engine, Erase, Keep};

use super::census::Census;
use super::copies::Copies;
use super::{backed_up, rebuild, segments};

/// The manifests that list `lost`, each with one shard that depends on it.
async fn holders(
    census: &Census,
    database: DatabaseId,
    lost: &Part,
) -> Result<BTreeMap<ShardId, Arc<Shard>>, Error> {
    Ok(BTreeMap::from_iter(dependents(census, database, lost).await?))
}

/// The same with every such shard. Heirs that have not been claimed share their parent's.
pub(super) async fn dependents(
    census: &Census,
    database: DatabaseId,
    lost: &Part,
) -> Result<Vec<(ShardId, Arc<Shard>)>, Error> {
    let mut holders = Vec::new();
    for (shard, manifest) in
        census.sound().filter(|(shard, _)| shard.database == database).collect::<Vec<_>>()
    {
        let mut is_listed = false;
        let mut note = |part: Part, _: Met| is_listed |= part.file() == lost.file();
        census.volumes(database).walk(manifest.parts.clone(), &mut note).await?;
        holders.extend(is_listed.then(|| (manifest.shard, shard.clone())));
    }
    Ok(holders)
}

/// What takes the place of a part that is unlisted.
pub(super) enum Remains<'a> {
    /// The tables that are intact in any of these copies of it.
    Damaged(Vec<Bytes>),
    /// The segments that a volume may have listed, or that a segment was rewritten into.
    StandIns(Option<&'a Copies<'a>>),
    /// Its [`known_rows`].
    Known,
}

/// How answers may differ once [`Remains::StandIns`] replace a part. In no way for a volume whose listing can still be
/// read, or for a segment that has none.
pub(super) async fn doubts_without(
    census: &Census,
    copies: Option<&Copies<'_>>,
    database: DatabaseId,
    lost: &Part,
) -> Result<Vec<String>, Error> {
    let mut doubts = BTreeSet::new();
    for (holder, shard) in holders(census, database, lost).await? {
        let Some(stored) = census.manifests(database).read(holder).await? else { continue };
        let parts = census.volumes(database).flatten(stored.manifest.parts).await?;
        for part in parts.iter().filter(|part| part.file() == lost.file()) {
            doubts.extend(rebuild::stand_ins(census, copies, &shard, part, &parts).await?.1);
        }
    }
    Ok(doubts.into_iter().collect())
}

/// The unlisted segments that a lost one may have been rewritten into, if its manifest is an old copy. A merge has the
/// rank of any one of its inputs. What the backup's manifest had left behind while it listed `lost` is none of them.
pub(super) async fn possible_rewrites(
    census: &Census,
    copies: &Copies<'_>,
    database: DatabaseId,
    lost: &Part,
) -> Result<Vec<Part>, Error> {
    let mut rewrites = Vec::new();
    for (holder, shard) in holders(census, database, lost).await? {
        let Some(stored) = census.manifests(database).read(holder).await? else { continue };
        let parts = census.volumes(database).flatten(stored.manifest.parts).await?;
        let has_rank = |rank| parts.iter().any(|it| it.rank == rank);
        let backed_up: BTreeSet<_> = copies.parts_of(census, &shard).await?.iter().map(Part::file).collect();
        for (part, _) in rebuild::unlisted_beside(census, &shard, lost, &parts, has_rank).await? {
            let is_leftover = backed_up.contains(&lost.file())
                && !backed_up.contains(&part.file())
                && copies.has(&part.file().key(database)).await?;
            if !is_leftover && rebuild::may_share_rows(&part.summary, &lost.summary) {
                rewrites.push(part);
            }
        }
    }
    Ok(rewrites)
}

/// Has every manifest list what remains of a part in its place.
pub(super) async fn unlist(
    census: &mut Census,
    database: DatabaseId,
    lost: &Part,
    remains: Remains<'_>,
) -> Result<(), Error> {
    loop {
        let holders = holders(census, database, lost).await?;
        if holders.is_empty() {
            return Ok(());
        }
        for (holder, shard) in holders {
            let Some(stored) = census.manifests(database).read(holder).await? else { continue };
            // Its owner makes the volumes anew.
            let parts = census.volumes(database).flatten(stored.manifest.parts.clone()).await?;
            let mut next = Manifest { parts: parts.clone(), ..stored.manifest.clone() };
            next.forget_marks();
            for part in next.parts.clone().iter().filter(|part| part.file() == lost.file()) {
                let outputs = match &remains {
                    Remains::StandIns(copies) => {
                        rebuild::stand_ins(census, *copies, &shard, part, &parts).await?.0
                    }
                    Remains::Known => known_rows(census, database, &next, part).await?,
                    Remains::Damaged(copies) => salvage(census, database, &next, part, copies).await?,
                };
                replace(&mut next, part, outputs);
                if part.summary.rollup.is_none() {
                    let rows = (part.summary.tables.clone(), part.summary.time);
                    void_rollups(census, &shard, &mut next, Some(rows)).await?;
                }
            }
            put_manifest(census, database, Some(stored.version), next).await?;
        }
        census.refresh().await?;
    }
}

/// Puts a manifest that may list segments which its shard had let go of, unless a rival has replaced the one at `base`.
pub(super) async fn put_manifest(
    census: &Census,
    database: DatabaseId,
    base: Option<Version>,
    mut manifest: Manifest,
) -> Result<(), Error> {
    rewrite_above_level(census, database, &mut manifest).await?;
    if census.catalog.committed_level() >= CUTS.level() {
        let mut listed = BTreeSet::new();
        let mut note = |part: Part, _| _ = listed.insert(part.file().key(database));
        census.volumes(database).walk(manifest.parts.clone(), &mut note).await?;
        // Otherwise they would go with the past.
        census.files().past().unmark(database, &listed).await?;
    }
    census.check_pairing().await?;
    census.manifests(database).write(base.as_ref(), manifest).await?;
    Ok(())
}

/// Keeps a manifest that is about to get later rows, for the cuts up to `until`.
pub(super) async fn keep_version(
    census: &Census,
    database: DatabaseId,
    manifest: &Manifest,
    until: Sequence,
) -> Result<(), Error> {
    if census.catalog.horizon().is_some() {
        let kept = Kept::Version { shard: manifest.shard, until, counter: manifest.counter };
        census.bucket.put(&kept.key(database), manifest.encode(census.catalog.cluster()).into()).await?;
    }
    Ok(())
}

/// Rewrites the segments from before a lowering, since the shard's next owner may be of a release that cannot read them.
async fn rewrite_above_level(
    census: &Census,
    database: DatabaseId,
    manifest: &mut Manifest,
) -> Result<(), Error> {
    let is_above = |part: &Part| part.level() > census.catalog.committed_level().max(LOWEST_LEVEL);
    if manifest.parts.iter().any(is_above) {
        manifest.parts = census.volumes(database).flatten(manifest.parts.clone()).await?;
    }
    rewrite_where(census, database, manifest, is_above).await
}

/// Has a manifest list, in the place of some segments, new ones of its own with the rows that it sees of them.
pub(super) async fn rewrite_where(
    census: &Census,
    database: DatabaseId,
    manifest: &mut Manifest,
    is_due: impl Fn(&Part) -> bool,
) -> Result<(), Error> {
    for part in manifest.parts.clone().iter().filter(|part| is_due(part) && part.volume.is_none()) {
        let Some(object) = intact(census, database, part).await? else { continue };
        let same_stamp = Erase { sequence: part.summary.stamp, of_table: Arc::new(|_| Default::default()) };
        let (engine, listed) = (engine(census).erasing(same_stamp), part.clone());
        let keep = Arc::new(move |table| listed.places(table));
        let outputs = rewrite(census, database, manifest, &engine, (part, object), keep).await?;
        replace(manifest, part, outputs);
    }
    Ok(())
}

/// A part's segment. One that is lost or damaged is a finding of its own.
async fn intact(census: &Census, database: DatabaseId, part: &Part) -> Result<Option<Bytes>, Error> {
    let Some(object) = census.bucket.segments().get(&part.file().key(database)).await? else {
        return Ok(None);
    };
    Ok(segments::fault_of(census, part, object.body.clone()).await.is_none().then_some(object.body))
}

/// Stores what an intact segment has of the tables, series and fields whose IDs the catalog has given out.
pub(super) async fn known_rows(
    census: &Census,
    database: DatabaseId,
    holder: &Manifest,
    part: &Part,
) -> Result<Vec<Part>, Error> {
    let object = intact(census, database, part).await?.filter(|_| part.summary.rollup.is_none());
    let Some(object) = object else { return Ok(Vec::new()) };
    let first_unknown = |table| census.schema(database, table).map(|it| it.next_column());
    let known = Arc::new(part.summary.erasures_from(&object, census.catalog.cluster(), first_unknown)?);
    let (listed, erased) = (part.clone(), known.clone());
    let of_table = Arc::new(move |table| erased.get(&table).cloned().unwrap_or_default());
    let engine = engine(census).erasing(Erase { sequence: part.summary.stamp, of_table });
    let keep = Arc::new(move |table| listed.places(table).filter(|_| known.contains_key(&table)));
    rewrite(census, database, holder, &engine, (part, object), keep).await
}

/// Stores each table of a part from the first of `copies` in which it is intact.
async fn salvage(
    census: &Census,
    database: DatabaseId,
    holder: &Manifest,
    part: &Part,
    copies: &[Bytes],
) -> Result<Vec<Part>, Error> {
    let (mut outputs, mut taken) = (Vec::new(), BTreeSet::new());
    for copy in copies {
        let mut tables = segments::intact_tables(census, part, copy);
        tables.retain(|&table| taken.insert(table));
        if !tables.is_empty() {
            let listed = part.clone();
            let keep = Arc::new(move |table| listed.places(table).filter(|_| tables.contains(&table)));
            // Under an old manifest, a deletion may have been retired although this has its rows.
            let engine = match backed_up::may_be_purged(census, database, part) {
                true => backed_up::erasing(
                    census,
                    database,
                    backed_up::retired(census, database, &part.summary).await?,
                ),
                false => engine(census),
            };
            outputs.extend(rewrite(census, database, holder, &engine, (part, copy.clone()), keep).await?);
        }
    }
    Ok(outputs)
}

/// Takes out of a manifest's rollups the buckets that may count `lost` rows, or with `None` any. A bucket is computed
/// again only if it still has a raw row, so the others would stay as they are. Those whose raw rows have been let go
/// are final, and are kept. The manifest must have no marks.
pub(super) async fn void_rollups(
    census: &Census,
    shard: &Shard,
    manifest: &mut Manifest,
    lost: Option<(RangeInclusive<TableId>, TimeRange)>,
) -> Result<(), Error> {
    let Some(database) = census.catalog.database(shard.database) else { return Ok(()) };
    let (tables, time) = lost.unwrap_or((TableId(0)..=TableId(u32::MAX), TimeRange::ALL));
    for part in manifest.parts.clone().iter().filter(|part| part.volume.is_none()) {
        let Some(rollup) = part.summary.rollup.and_then(|id| database.rollup(id)).cloned() else { continue };
        let end = rollup.bucket_start(time.max).saturating_add(rollup.width() - 1);
        let buckets = TimeRange { min: rollup.bucket_start(time.min), max: end.max(time.max) };
        if !buckets.overlaps(part.summary.time) {
            continue;
        }
        let Some(object) = intact(census, shard.database, part).await? else { continue };
        let (Erase { sequence, of_table }, tables) =
            (windlass_files::erase::erasures(&census.catalog, shard.database, i64::MIN), tables.clone());
        let of_table = move |table| {
            let mut erasures = of_table(table);
            let time = TimeRange { min: buckets.min.max(rollup.follows_from(table)), ..buckets };
            let void = Delete { sequence: Sequence(u64::MAX), time, tags: Vec::new() };
            erasures.deletes.extend((tables.contains(&table) && !time.is_empty()).then_some(void));
            erasures
        };
        let (engine, listed) =
            (engine(census).erasing(Erase { sequence, of_table: Arc::new(of_table) }), part.clone());
        let keep = Arc::new(move |table| listed.places(table));
        let outputs = rewrite(census, shard.database, manifest, &engine, (part, object), keep).await?;
        replace(manifest, part, outputs);
    }
    Ok(())
}

pub(super) fn engine(census: &Census) -> Engine {
    Engine::new(census.env.clone(), census.catalog.cluster(), 0)
        .writing(windlass_files::segment_format(&census.catalog))
}

/// Stores what `engine` keeps of a part, for `holder` to list.
pub(super) async fn rewrite(
    census: &Census,
    database: DatabaseId,
    holder: &Manifest,
    engine: &Engine,
    (part, bytes): (&Part, Bytes),
    keep: Keep,
) -> Result<Vec<Part>, Error> {
    let mut copy = engine.compact(vec![Built { bytes, summary: part.summary.clone() }.into()], keep);
    let mut outputs = Vec::new();
    while let Some(built) = copy.next().await? {
        outputs.push(store(census, database, holder, part, built).await?);
    }
    outputs.sort_by_key(|part| part.summary.id);
    Ok(outputs)
}

/// Stores a segment that `holder` is to list in the place of `part`.
pub(super) async fn store(
    census: &Census,
    database: DatabaseId,
    holder: &Manifest,
    part: &Part,
    Built { bytes, summary }: Built,
) -> Result<Part, Error> {
    // Under the epoch of the claim, no sweep takes it for garbage before a newer claim has come.
    let output = Part::new(holder.shard, holder.claimed.unwrap_or(part.epoch), part.rank, summary);
    census.bucket.segments().put(&output.file().key(database), bytes).await?;
    Ok(output)
}

fn replace(manifest: &mut Manifest, part: &Part, outputs: Vec<Part>) {
    manifest
        .apply(&Edit::Replace { inputs: vec![part.clone()], anchor: 0, outputs })
        .expect("it lists the part");
}
