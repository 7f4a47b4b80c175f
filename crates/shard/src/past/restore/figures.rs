//! The figures that a copy could not compute by itself.
//!
//! A deletion voids the buckets that it cuts, and they are computed anew from their raw rows. If a final retention has
//! erased those too, only the source's present rollup has what the deletion left.

use std::sync::Arc;

use windlass_base::{ColumnId, ColumnKind, Epoch, Sequence, TableId};
use windlass_catalog::{Catalog, Database, TableSchema};
use windlass_cuts::{Erased, PastError};
use windlass_manifest::{Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{Delete, Erase, Erasures, Keep, RollupRules};

use crate::erase::{delete, erasures};
use crate::owner::Owner;
use crate::past::lists;
use crate::volume::Volumes;
use crate::{Error, compact};

/// Adds segments with them to the `parts` that some `tables` of a database had `then`. Those were `found` so,
/// before any was rewritten for the copy.
pub(super) async fn add_cut_buckets(
    owner: &Owner,
    [cut, catalog]: [&Arc<Catalog>; 2],
    then: &Database,
    tables: &[Arc<TableSchema>],
    (found, parts): (&[Part], &mut Vec<Part>),
) -> Result<(), Error> {
    let Some(database) = catalog.database(then.id).filter(|it| it.final_expiries().next().is_some()) else {
        return Ok(());
    };
    let (erased, stored) = (Erased::new(catalog, then.id, Sequence(0)), erasures(catalog, then.id, i64::MIN));
    for schema in tables.iter().filter(|it| then.rollups_of(it.id).next().is_some()) {
        let table = schema.id;
        let (gone, stored) = (erased.in_store(table, cut.sequence()), (stored.of_table)(table));
        for (&rules, earlier) in stored.rollups.iter().filter_map(|it| Some((it, then.rollup(it.id)?))) {
            let freed = earlier.follows_from(table)..gone.before;
            let [unretired, mut buckets] = [&then.rules(table).deletes[..], gone.deletes].map(|deletes| {
                let buckets = deletes.iter().flat_map(|it| cut_buckets(rules, delete(it)));
                Vec::from_iter(buckets.filter(|it| freed.contains(&it.time.min)))
            });
            if !unretired.is_empty() {
                if is_unchanged(owner, [cut, catalog], schema).await? {
                    buckets.extend(unretired);
                } else if !are_computed_anew(owner, schema, rules, found, &unretired).await? {
                    let why = "a delete had just cut a rollup's bucket, whose raw rows a final retention has erased \
                               since; restore to before that delete, or to some minutes later";
                    return Err(PastError::Unproved(why).into());
                }
            }
            if !buckets.is_empty()
                && let Some(later) = later_fields(owner, schema).await?
            {
                let mut only = Erasures { only: Some(buckets), rollups: vec![rules], ..stored.clone() };
                only.dropped_columns.extend(later.into_iter().map(|id| (id, Sequence(u64::MAX))));
                take_from_the_present(owner, (catalog, database), table, only, parts).await?;
            }
        }
    }
    Ok(())
}

/// Whether a table's stored rows are known to have changed by nothing but what is final, from one catalog to the other.
/// The reels cannot tell what was written, since the retention has erased that too.
async fn is_unchanged(owner: &Owner, catalogs: [&Catalog; 2], then: &TableSchema) -> Result<bool, Error> {
    let mut flushed = [Vec::new(), Vec::new()];
    for (catalog, places) in catalogs.into_iter().zip(&mut flushed) {
        for shard in catalog.database(then.database).map_or(&[][..], |it| it.shards_of_table(then.id)) {
            places.extend(owner.files().manifest_at(catalog, shard).await?.streamed);
        }
    }
    let is_alike = |now: Arc<TableSchema>| {
        now.next_column() == then.next_column() && now.undoable_deletes().eq(then.undoable_deletes())
    };
    Ok(flushed[0] == flushed[1] && owner.log.table_by_id(then.database, then.id).await?.is_some_and(is_alike))
}

/// Whether `parts` have figures for the time of each bucket, and none from before the deletion that cut it.
async fn are_computed_anew(
    owner: &Owner,
    table: &TableSchema,
    rules: RollupRules,
    parts: &[Part],
    buckets: &[Delete],
) -> Result<bool, Error> {
    let time = buckets.iter().map(|it| it.time).fold(TimeRange::EMPTY, TimeRange::union);
    let mut parts = Volumes { time, ..owner.volumes(table.database) }.flatten(parts.to_vec()).await?;
    parts.retain(|it| it.summary.tables.contains(&table.id));
    Ok(buckets.iter().all(|bucket| {
        let own = || parts.iter().map(|it| &it.summary).filter(|it| it.time.overlaps(bucket.time));
        own().any(|it| it.rollup == Some(rules.id)) && own().all(|it| it.stamp >= bucket.sequence)
    }))
}

/// The fields that a table has got since, whose IDs a copy gives out again. `None` if it has got a tag, whose series could
/// not be left out.
async fn later_fields(owner: &Owner, then: &TableSchema) -> Result<Option<Vec<ColumnId>>, Error> {
    let Some(now) = owner.log.table_by_id(then.database, then.id).await? else { return Ok(None) };
    let has_tag = now.columns().any(|it| it.id >= then.next_column() && it.kind == ColumnKind::Tag);
    Ok((!has_tag).then(|| (then.next_column().0..now.next_column().0).map(ColumnId).collect()))
}

fn cut_buckets(rules: RollupRules, delete: Delete) -> impl Iterator<Item = Delete> {
    rules.cut_by(delete.time).map(move |time| Delete { time, ..delete.clone() })
}

/// `wanted` names one rollup, and its buckets.
async fn take_from_the_present(
    owner: &Owner,
    (catalog, database): (&Catalog, &Database),
    table: TableId,
    wanted: Erasures,
    parts: &mut Vec<Part>,
) -> Result<(), Error> {
    let time = wanted.only.iter().flatten().map(|it| it.time).fold(TimeRange::EMPTY, TimeRange::union);
    let (rollup, sequence) = (wanted.rollups[0].id, catalog.sequence());
    let engine = owner.engine.erasing(Erase { sequence, of_table: Arc::new(move |_| wanted.clone()) });
    let engine = engine.writing(compact::format(catalog));
    for shard in database.shards_of_table(table) {
        let (listed, shard) = (owner.files().manifest_at(catalog, shard).await?.parts, shard.clone());
        let keep: Keep = Arc::new(move |other| shard.places(other).filter(|_| other == table));
        for part in (Volumes { time, ..owner.volumes(database.id) }).flatten(listed).await? {
            let it = &part.summary;
            if it.rollup != Some(rollup) || !it.tables.contains(&table) || !it.time.overlaps(time) {
                continue;
            }
            let (_turn, segment) = (owner.turns.compactions.wait().await, owner.handle(database.id, part));
            let rank = parts.iter().map(|it| it.rank).fold(Rank::NONE, Rank::max).next(Epoch(0));
            let mut merge = engine.compact(vec![segment.for_engine()], keep.clone());
            loop {
                match merge.next().await {
                    Ok(Some(built)) => parts.push(lists::store(owner, database.id, built, rank).await?),
                    Ok(None) => break,
                    Err(error) => return Err(compact::explain(&[segment], error).await),
                }
            }
        }
    }
    Ok(())
}
