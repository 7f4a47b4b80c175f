//! Giving up, for a lowering, the part of the past that an older release would misread.

use windlass_base::Sequence;
use windlass_catalog::{Catalog, PastChange};
use windlass_files::Error;

use crate::Keeper;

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
