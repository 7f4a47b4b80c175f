//! Using a backup's segments after the bucket has deleted some of their rows.
//!
//! The catalog forgets a deletion once no listed segment is subject to it. The log does not, so it tells exactly which rows of
//! an older segment must stay gone.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use windlass_base::{DatabaseId, TableId};
use windlass_files::{Error, erase};
use windlass_log::stored::read_entries;
use windlass_manifest::Part;
use windlass_segment::{Built, Delete, Engine, Erase, Summary};

use super::census::{Census, READS_AT_ONCE};
use super::give_up::engine;

/// Whether anything has been erased from a segment's tables since it was written. This reads nothing.
pub(super) fn may_be_purged(census: &Census, database: DatabaseId, Part { summary, .. }: &Part) -> bool {
    let mut rules = census.catalog.database(database).into_iter().flat_map(|it| it.tables_with_rules());
    rules.any(|(table, it)| summary.tables.contains(&table) && it.invalidated > summary.stamp)
}

/// The retired deletions that may cover rows of a segment.
pub(super) async fn retired(
    census: &Census,
    database: DatabaseId,
    summary: &Summary,
) -> Result<Vec<(TableId, Delete)>, Error> {
    let mut past = census.past_deletes.lock().await;
    let mut entries = read_entries(&census.bucket, past.sequence.next(), READS_AT_ONCE).boxed();
    while past.sequence < census.catalog.sequence()
        && let Some(entry) = entries.try_next().await?
    {
        past.take(&entry)?;
    }
    let deletes = past.retired(database).map(|it| (it.0, erase::delete(&it.1)));
    let may_cover = |(table, delete): &(TableId, Delete)| {
        summary.tables.contains(table)
            && delete.sequence > summary.stamp
            && (summary.rollup.is_some() || delete.time.overlaps(summary.time))
    };
    Ok(deletes.filter(may_cover).collect())
}

/// It leaves out what the catalog has erased, and the rows of `retired`.
pub(super) fn erasing(census: &Census, database: DatabaseId, retired: Vec<(TableId, Delete)>) -> Engine {
    erasing_but(census, database, i64::MIN, retired, Vec::new())
}

/// For rows that no undelete has seen: it leaves out those of the deletions that stand, retired or not, and may cover `rows`.
/// So it does those that had expired at the time `now`.
pub(super) async fn erasing_for_good(
    census: &Census,
    database: DatabaseId,
    rows: &Summary,
    now: i64,
) -> Result<Engine, Error> {
    let retired = retired(census, database, rows).await?;
    let past = census.past_deletes.lock().await;
    let rules = census.catalog.database(database).into_iter().flat_map(|it| it.tables_with_rules());
    let pending = rules.flat_map(|(table, it)| it.deletes.iter().map(move |delete| (table, delete.clone())));
    let undone = pending.filter(|it| !past.standing(database).contains(it));
    Ok(erasing_but(
        census,
        database,
        now,
        retired,
        undone.map(|(table, it)| (table, erase::delete(&it))).collect(),
    ))
}

fn erasing_but(
    census: &Census,
    database: DatabaseId,
    now: i64,
    retired: Vec<(TableId, Delete)>,
    undone: Vec<(TableId, Delete)>,
) -> Engine {
    let Erase { sequence, of_table } = erase::erasures(&census.catalog, database, now);
    let of_table = move |table| {
        let mut erasures = of_table(table);
        erasures.deletes.retain(|delete| !undone.iter().any(|it| it.0 == table && it.1 == *delete));
        erasures.deletes.extend(retired.iter().filter(|it| it.0 == table).map(|it| it.1.clone()));
        erasures
    };
    engine(census).erasing(Erase { sequence, of_table: Arc::new(of_table) })
}

/// Whether listing a segment would show rows that a retired deletion took.
pub(super) async fn has_deleted_rows(
    census: &Census,
    database: DatabaseId,
    part: &Part,
    bytes: &Bytes,
) -> Result<bool, Error> {
    let retired = retired(census, database, &part.summary).await?;
    if retired.is_empty() {
        return Ok(false);
    }
    let mut points = [0; 2];
    for (points, retired) in points.iter_mut().zip([Vec::new(), retired]) {
        let (segment, listed) = (Built { bytes: bytes.clone(), summary: part.summary.clone() }, part.clone());
        let keep = Arc::new(move |table| listed.places(table));
        let mut kept = erasing(census, database, retired).compact(vec![segment.into()], keep);
        while let Some(built) = kept.next().await? {
            *points += built.summary.points;
        }
    }
    Ok(points[0] != points[1])
}
