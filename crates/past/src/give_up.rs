//! Giving up, for a lowering, the part of the past that an older release would misread.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::Sequence;
use windlass_catalog::records::SEAM;
use windlass_catalog::{Catalog, Database, PastChange, RowDelete};
use windlass_cuts::ReelId;
use windlass_cuts::keys::{self, Kept};
use windlass_files::Error;

use crate::Keeper;

/// [`further`] gives up a flush interval at a time, and at least this.
const LEAST_STEP: Duration = Duration::from_secs(60);

/// The final deletions from before the horizon, in a database with a seam. A lowering may be waiting for them to go off the record.
fn awaited(catalog: &Catalog) -> impl Iterator<Item = (&Arc<Database>, Sequence)> {
    let is_waiting = catalog.is_undoing(SEAM) && catalog.have_members_descended();
    let seamed = catalog
        .databases()
        .filter(move |it| is_waiting && it.rollups().iter().any(|it| !it.seams().is_empty()));
    seamed.filter_map(|database| {
        let finals = database.finals().map(|it| it.delete).chain(database.echoes().map(|it| it.delete));
        Some((database, finals.map(|it| it.sequence).filter(|&it| !catalog.keeps(it)).max()?))
    })
}

/// Only a whole pass takes those off.
pub(crate) fn awaits_finals(catalog: &Catalog) -> bool {
    awaited(catalog).next().is_some()
}

/// For those that a whole pass has left, because the horizon is from before their retirement or needs a reel that began
/// before them. Nothing is given up for any other reason.
pub(crate) async fn further(keeper: &Keeper) -> Result<(), Error> {
    let catalog = keeper.log.fresh().await?;
    let Some(horizon) = catalog.horizon().filter(|_| awaits_finals(&catalog)) else { return Ok(()) };
    let (then, mut is_in_the_way) = (keeper.past().catalog_after(None, horizon.sequence).await?, false);
    for (database, last) in Vec::from_iter(awaited(&catalog)) {
        let reels = keeper.bucket.segments().list(&keys::reels(database.id)).await?;
        let is_needed = |reel: ReelId| {
            reel.stamp <= last && then.stream(reel.stream).is_some_and(|it| it.trimmed_to() < reel.end)
        };
        is_in_the_way |=
            then.database(database.id).is_some_and(|it| it.tables_deleted_from(last).next().is_some())
                || reels
                    .iter()
                    .any(|it| matches!(Kept::parse(&it.key), Some((_, Kept::Reel(reel))) if is_needed(reel)));
    }
    if !is_in_the_way {
        return Ok(());
    }
    let step = keeper.config.flush_interval.max(LEAST_STEP).as_nanos().try_into().unwrap_or(i64::MAX);
    let cut = keeper.past().cut_at(&catalog, horizon.time.saturating_add(step)).await?.unwrap_or(horizon);
    let last = Sequence(cut.sequence.0 - 1).max(horizon.sequence);
    through(keeper, &catalog, last, "the last reel with rows of a final delete").await
}

/// Moves the horizon past the entry `last`, which is that of `what`. It does nothing while a deletion from before that can
/// still be taken back.
pub(crate) async fn through(
    keeper: &Keeper,
    catalog: &Catalog,
    last: Sequence,
    what: &str,
) -> Result<(), Error> {
    let Some(cut) = keeper.past().cut_after(catalog, last).await? else { return Ok(()) };
    if may_undelete_before(keeper, catalog, cut.sequence).await? {
        return Ok(());
    }
    tracing::warn!("for the lowering, the past from before {what} is given up");
    let now = Some(keeper.clock.for_undoing());
    Ok(keeper.log.commit(PastChange::Horizon { cut, now }).await.map(drop)?)
}

/// Whether a deletion from before an entry can still be taken back.
pub(crate) async fn may_undelete_before(
    keeper: &Keeper,
    catalog: &Catalog,
    end: Sequence,
) -> Result<bool, Error> {
    let lapsed = keeper.lapsed_cut(catalog).await?.map_or(Sequence(0), |it| it.sequence);
    let is_offered = |entry| catalog.keeps(entry) && lapsed <= entry;
    for database in catalog.databases() {
        for table in Vec::from_iter(
            database.tables_with_rules().filter(|it| is_offered(it.1.invalidated)).map(|it| it.0),
        ) {
            let schema = keeper.log.table_by_id(database.id, table).await?;
            // Taking one back brings nothing once it has been repeated for good.
            let is_repeated = |it: &RowDelete| {
                let mut later = database
                    .finals()
                    .filter(|last| last.table == table && it.sequence < last.delete.sequence);
                later.any(|last| last.delete.rows.covers(&it.rows))
            };
            if schema.is_some_and(|it| {
                it.undoable_deletes()
                    .any(|it| is_offered(it.sequence) && it.sequence < end && !is_repeated(&it))
            }) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
