//! Writing a segment of the past again, without what has been erased for good.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::{Catalog, Database, FinalExpiry, Places, Region};
use windlass_cuts::Erased;
use windlass_files::erase::{delete, erasures};
use windlass_files::{Error, segment_format, volume};
use windlass_manifest::Part;
use windlass_segment::{Engine, Erase, Erasures, Keep, SegmentError};

use crate::Keeper;
use crate::lists::{self, StandIns};

/// Only the looks at them overlap. Rewrites take turns with the node's merges.
const PARTS_AT_ONCE: usize = 16;
/// A flush or a merge keeps no row that has expired more nanoseconds ago than this.
const KEPT_EXPIRED: i64 = 300_000_000_000;

/// The parts of a past state, with those rewritten whose erased rows a copy of these `tables` would keep in the store.
/// It carries out their deletions by itself.
pub(crate) async fn for_a_copy(
    keeper: &Keeper,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    tables: &[TableId],
    parts: Vec<Part>,
) -> Result<Vec<Part>, Error> {
    let Some(found) = catalog.database(database) else { return Ok(parts) };
    let may_be_left = |&entry: &Sequence| catalog.keeps(entry) || found.has_finals();
    let Some(erasure) = found.erased_below().filter(may_be_left) else { return Ok(parts) };
    let stand_ins = StandIns::of(keeper, database).await?;
    Cleaner { keeper, catalog, database, tables, erasure, before: erased_before(found), stand_ins }
        .all(parts)
        .await
}

struct Cleaner<'a> {
    keeper: &'a Keeper,
    catalog: &'a Arc<Catalog>,
    database: DatabaseId,
    tables: &'a [TableId],
    erasure: Sequence,
    before: i64,
    stand_ins: StandIns,
}

impl Cleaner<'_> {
    fn all(&self, parts: Vec<Part>) -> BoxFuture<'_, Result<Vec<Part>, Error>> {
        stream::iter(parts).map(|part| self.one(part)).buffered(PARTS_AT_ONCE).try_concat().boxed()
    }

    async fn one(&self, part: Part) -> Result<Vec<Part>, Error> {
        let Self { keeper, catalog, database, tables, erasure, before, ref stand_ins } = *self;
        let instead = match stand_ins.0.get(&StandIns::name(database, &part)) {
            // The graft puts them in its place.
            Some(&scrubbed) if scrubbed > erasure => None,
            Some(_) => Some(self.all(stand_ins.apply(keeper, database, vec![part.clone()]).await?).await?),
            None if !may_hold(&part, erasure, before) => None,
            None if part.volume.is_some() => {
                let within =
                    unless_unreadable(contents(keeper, database, part.clone()).await)?.unwrap_or_default();
                Some(self.all(within.clone()).await?).filter(|clean| *clean != within)
            }
            None => unless_unreadable(without_erased(keeper, catalog, database, tables, part.clone()).await)?
                .flatten(),
        };
        let rolled = part.rolled;
        Ok(instead.unwrap_or_else(|| vec![part]).into_iter().map(|it| Part { rolled, ..it }).collect())
    }
}

/// No final retention has erased a row from this time on.
pub(super) fn erased_before(database: &Database) -> i64 {
    database.final_expiries().map(|it| it.before).max().unwrap_or(i64::MIN)
}

/// Whether a part is stamped `below` an entry, or has raw rows `before` a time.
pub(super) fn may_hold(Part { summary, .. }: &Part, below: Sequence, before: i64) -> bool {
    summary.stamp < below || summary.rollup.is_none() && summary.time.min < before
}

/// The parts that a volume lists.
pub(super) async fn contents(keeper: &Keeper, database: DatabaseId, part: Part) -> Result<Vec<Part>, Error> {
    Ok(volume::contents(keeper.cluster, &keeper.handle(database, part), &Region::ALL).await?)
}

/// The parts that take a segment's place, with its stamp. `None` if it has no erased rows.
/// Nothing is deleted from the tables that are `spared`, which rise.
pub(super) async fn without_erased(
    keeper: &Keeper,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    spared: &[TableId],
    part: Part,
) -> Result<Option<Vec<Part>>, Error> {
    let carried = carried_over(keeper, catalog, database, &part).await?;
    let (engine, keep) = scrubber(keeper, catalog, database, spared.to_vec(), (&part, carried));
    let (visible, segment) =
        (part.visible.clone(), keeper.handle(database, Part { visible: Region::ALL, ..part }));
    let waste = engine.waste(&segment.for_engine(), &keep).await?;
    // A shared segment may have tables that the copy lacks, and whose rows the lender has erased.
    let has_foreign =
        !segment.part.loans.is_empty() && engine.has_vanished_tables(&segment.for_engine()).await?;
    if !waste.masked && waste.expired_bytes == 0 && !has_foreign {
        return Ok(None);
    }
    let _turn = keeper.turns.wait().await;
    let (mut merge, mut instead) = (engine.compact(vec![segment.for_engine()], keep), Vec::new());
    while let Some(built) = merge.next().await? {
        let stored = lists::store(keeper, database, built, segment.part.rank).await?;
        instead.push(Part { visible: visible.clone(), ..stored });
    }
    instead.sort_by_key(|part| part.summary.id);
    keeper.cache.remove(&segment.key).await;
    Ok(Some(instead))
}

/// Whoever needs a lost object is told of it then.
pub(super) fn unless_unreadable<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Segment(SegmentError::Gone | SegmentError::Damaged(_) | SegmentError::Refused(_))) => {
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// For each table, the time before which a segment's rows were erased by a retention that is older than the segment. No row
/// is destroyed within a minute of expiring, so flushes and merges carry the newest of them over.
async fn carried_over(
    keeper: &Keeper,
    catalog: &Catalog,
    id: DatabaseId,
    Part { summary, .. }: &Part,
) -> Result<impl Fn(TableId) -> i64 + use<>, Error> {
    let mut known = catalog.database(id).cloned();
    let may_have = |it: &FinalExpiry| it.sequence <= summary.stamp && summary.time.min < it.before;
    let older = Vec::from_iter(known.iter().flat_map(|it| it.final_expiries()).filter(may_have));
    // The period may have been lengthened since the segment was written.
    let is_near = |it: &FinalExpiry| it.before.saturating_sub(KEPT_EXPIRED) <= summary.time.min;
    if summary.rollup.is_none() && catalog.keeps(summary.stamp) && older.iter().any(is_near) {
        known = keeper.past().catalog_at(summary.stamp, None).await?.0.database(id).cloned();
    }
    let now = keeper.clock.for_tokens();
    Ok(move |table| {
        let bounds = older.iter().filter_map(|it| it.still_holds_before(known.as_ref()?, table, now));
        bounds.max().unwrap_or(i64::MIN)
    })
}

/// An engine that applies only what is final, and whose segments get `stamp`.
fn scrubber(
    keeper: &Keeper,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    spared: Vec<TableId>,
    (part, carried): (&Part, impl Fn(TableId) -> i64 + Send + Sync + 'static),
) -> (Engine, Keep) {
    let (stored, known) = (erasures(catalog, database, i64::MIN).of_table, catalog.clone());
    let stamp = part.summary.stamp;
    let erased = Erased::new(catalog, database, stamp);
    let erased = if part.summary.rollup.is_none() { erased.of_raw_rows() } else { erased };
    let of_table = move |table| {
        let (gone, mut stored) = (erased.in_store(table, stamp), stored(table));
        // A figure from before a seam stays whole, since a restore that is under way may not know of that.
        stored.rollups.iter_mut().for_each(|it| it.seams.retain(|seam| seam.sequence <= stamp));
        Erasures {
            keep_from: gone.before.max(carried(table)),
            deletes: gone
                .deletes
                .iter()
                .filter(|_| spared.binary_search(&table).is_err())
                .map(delete)
                .collect(),
            ..stored
        }
    };
    let engine = keeper.engine.erasing(Erase { sequence: stamp, of_table: Arc::new(of_table) });
    let keep = move |table| (!known.is_table_dropped(database, table)).then_some(Places::ALL);
    (engine.writing(segment_format(catalog)), Arc::new(keep))
}
