//! Giving up, for a lowering, the part of the past that an older release would misread.

use std::time::Duration;

use windlass_base::Sequence;
use windlass_catalog::records::SEAM;
use windlass_catalog::{Catalog, Database, PastChange};
use windlass_files::Error;

use crate::Keeper;

/// [`further`] gives up a flush interval at a time, and at least this.
const LEAST_STEP: Duration = Duration::from_secs(60);

/// Whether a lowering may be waiting for final deletions beside a seam to go off the record. Only a whole pass does that.
pub(crate) fn awaits_finals(catalog: &Catalog) -> bool {
    let is_awaited = |database: &Database| {
        let mut finals = database.finals().map(|it| it.delete).chain(database.echoes().map(|it| it.delete));
        database.rollups().iter().any(|it| !it.seams().is_empty())
            && finals.any(|it| !catalog.keeps(it.sequence))
    };
    catalog.is_undoing(SEAM)
        && catalog.have_members_descended()
        && catalog.databases().any(|it| is_awaited(it))
}

/// For those that a whole pass has left. They stay while the horizon is from before their retirement, or needs a reel that
/// began before them.
pub(crate) async fn further(keeper: &Keeper) -> Result<(), Error> {
    let catalog = keeper.log.fresh().await?;
    let Some(horizon) = catalog.horizon().filter(|_| awaits_finals(&catalog)) else { return Ok(()) };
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
    let lapsed = keeper.lapsed_cut(catalog).await?.map_or(Sequence(0), |it| it.sequence);
    let Some(cut) = keeper.past().cut_after(catalog, last).await? else { return Ok(()) };
    let is_offered = |entry| catalog.keeps(entry) && lapsed <= entry;
    for database in catalog.databases() {
        for table in Vec::from_iter(
            database.tables_with_rules().filter(|it| is_offered(it.1.invalidated)).map(|it| it.0),
        ) {
            let schema = keeper.log.table_by_id(database.id, table).await?;
            if schema.is_some_and(|it| {
                it.undoable_deletes().any(|it| is_offered(it.sequence) && it.sequence < cut.sequence)
            }) {
                return Ok(());
            }
        }
    }
    tracing::warn!("for the lowering, the past from before {what} is given up");
    let now = Some(keeper.clock.for_undoing());
    Ok(keeper.log.commit(PastChange::Horizon { cut, now }).await.map(drop)?)
}
