//! Taking the figures of a rollup's lost segment from a backup that is older than it.
//!
//! Only those are taken that were final by then. A later bucket may have got more rows, so its figures may be partial.

use std::sync::Arc;

use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_files::Error;
use windlass_manifest::{Manifest, Part};
use windlass_scan::TimeRange;
use windlass_segment::Delete;

use super::backed_up::{erasing, retired};
use super::census::Census;
use super::copies::Copies;
use super::rebuild::may_share_rows;
use super::{give_up, segments};

pub(super) const TAKEN: &str =
    "the backup has figures of that time, of which those are taken that were final by then";

/// The parts of a backup that tell the figures of `lost`, in order. Without all of them, an overwritten one could show.
pub(super) async fn sources(
    census: &Census,
    copies: &Copies<'_>,
    database: DatabaseId,
    lost: &Part,
    backed_up: &[Part],
) -> Result<Vec<Part>, Error> {
    let sources =
        Vec::from_iter(backed_up.iter().filter(|it| may_share_rows(&it.summary, &lost.summary)).cloned());
    if !first_open(census, copies, database, lost).await?.iter().any(|it| it.1 > lost.summary.time.min) {
        return Ok(Vec::new());
    }
    for part in &sources {
        let Some(copy) = copies.get(&part.file().key(database)).await?.filter(|_| part.volume.is_none())
        else {
            return Ok(Vec::new());
        };
        if segments::fault_of(census, part, copy).await.is_some() {
            return Ok(Vec::new());
        }
    }
    Ok(sources)
}

/// For each table that `lost` may have had, the first bucket that was not final in the backup.
async fn first_open(
    census: &Census,
    copies: &Copies<'_>,
    database: DatabaseId,
    lost: &Part,
) -> Result<Vec<(TableId, i64)>, Error> {
    let then = copies.catalog(&census.env).await?;
    let rollup = then.and_then(|it| it.database(database)?.rollup(lost.summary.rollup?));
    let tables = census.tables_of(database).unwrap_or_default().iter().map(|it| it.id);
    let tables = tables.filter(|id| lost.summary.tables.contains(id));
    Ok(tables.filter_map(|id| Some((id, rollup?.follows_from(id)))).collect())
}

/// Stores the final figures of [`sources`] that were not deleted since, for `holder` to list.
pub(super) async fn store(
    census: &Census,
    copies: &Copies<'_>,
    (database, holder): (DatabaseId, &Manifest),
    lost: &Part,
    sources: &[Part],
) -> Result<Vec<Part>, Error> {
    let (tables, mut outputs) = (first_open(census, copies, database, lost).await?, Vec::new());
    let rollup = census.catalog.database(database).and_then(|it| it.rollup(lost.summary.rollup?));
    let (Some(rollup), time) = (rollup, lost.summary.time) else { return Ok(outputs) };
    let outside = |&(table, open): &(TableId, i64)| {
        let before = time.min.checked_sub(1).map(|max| TimeRange { min: i64::MIN, max });
        let after = TimeRange { min: open.min(time.max.saturating_add(rollup.width())), max: i64::MAX };
        before
            .into_iter()
            .chain([after])
            .map(move |time| (table, Delete { sequence: Sequence(u64::MAX), time, tags: Vec::new() }))
    };
    for part in sources {
        let key = part.file().key(database);
        let copy = copies.get(&key).await?.ok_or_else(|| windlass_files::Damage::missing(key))?;
        let mut deletes = retired(census, database, &part.summary).await?;
        deletes.extend(tables.iter().flat_map(outside));
        let (parts, tables) = ([part.clone(), lost.clone()], tables.clone());
        let keep = move |table| {
            tables.binary_search_by_key(&table, |it| it.0).ok()?;
            parts[0].places(table)?.and(&parts[1].places(table)?)
        };
        let (engine, ranked) = (erasing(census, database, deletes), Part { rank: lost.rank, ..part.clone() });
        outputs.extend(
            give_up::rewrite(census, database, holder, &engine, (&ranked, copy), Arc::new(keep)).await?,
        );
    }
    Ok(outputs)
}
