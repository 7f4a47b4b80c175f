//! Ending the [marks](AnyValueMark) of deletions by any value of a tag, once nothing shows those any more.

use windlass_catalog::AnyValueMark;
use windlass_catalog::records::ANY_VALUE;
use windlass_files::Error;

use crate::{Keeper, give_up};

pub(crate) async fn tend_marks(keeper: &Keeper) -> Result<(), Error> {
    let catalog = keeper.log.current();
    let Some(mark) = catalog.any_value_marks().max_by_key(|it| it.entry) else { return Ok(()) };
    if catalog.may_delete_any_value() {
        return Ok(());
    }
    match mark.retired_by {
        None => {
            _ = keeper
                .log
                .commit(AnyValueMark { retired_by: Some(catalog.sequence()), ..mark }.note())
                .await?
        }
        Some(entry) if catalog.keeps(entry) => {
            if catalog.is_undoing(ANY_VALUE) {
                give_up::through(keeper, &catalog, entry, "the last delete by any value of a tag").await?;
            }
        }
        Some(_) if catalog.scrubs_any_value() => {}
        Some(_) => {
            _ = keeper.log.commit(Vec::from_iter(catalog.any_value_marks().map(AnyValueMark::forget))).await?
        }
    }
    Ok(())
}
