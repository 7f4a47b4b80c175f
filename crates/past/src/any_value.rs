//! Ending the [marks](AnyValueMark) of deletions by any value of a tag, once nothing shows those any more.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use windlass_base::Sequence;
use windlass_catalog::records::ANY_VALUE;
use windlass_catalog::{AnyValueMark, CURSOR_ENTRIES, Catalog};
use windlass_cuts::keys::{self, Kept};
use windlass_files::Error;
use windlass_log::stored::read_entries;

use crate::scrub::scrub_reel;
use crate::{Keeper, give_up};

const READS_AT_ONCE: usize = 32;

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
        Some(_) if catalog.scrubs_any_value() && !may_scrub_for_good(&catalog) => {}
        Some(_) => {
            scrub_reels(keeper, &catalog).await?;
            keeper.log.commit(Vec::from_iter(catalog.any_value_marks().map(AnyValueMark::forget))).await?;
        }
    }
    Ok(())
}

/// Whether a lowering waits for the marks, and no reel with older rows will be put any more.
fn may_scrub_for_good(catalog: &Catalog) -> bool {
    catalog.is_undoing(ANY_VALUE) && catalog.have_members_descended() && !catalog.has_reels_to_lower()
}

/// With the horizon past such a final deletion, only reels still have its rows. Once those are clean it may stay on record,
/// since it is then as good as the deletion of nothing that 0.8.1 takes it for. So no reel need go for its sake.
async fn scrub_reels(keeper: &Keeper, catalog: &Arc<Catalog>) -> Result<(), Error> {
    for database in Vec::from_iter(catalog.databases()) {
        let Some(last) = database.last_final_by_any_value() else { continue };
        for listed in keeper.bucket.segments().list(&keys::reels(database.id)).await? {
            if let Some((_, Kept::Reel(reel))) = Kept::parse(&listed.key)
                && reel.stamp < last
            {
                scrub_reel(keeper, catalog, database.id, reel).await?;
            }
        }
    }
    Ok(())
}

impl Keeper {
    /// Call this just before the level falls. The log keeps such deletions for cursors that outlast the past, so each of
    /// their databases gets [a fence](AnyValueMark::fence).
    pub async fn fence_cursors(&self) -> Result<(), Error> {
        let (catalog, mut unfenced) = (self.log.current(), BTreeSet::new());
        if !catalog.is_undoing(ANY_VALUE) {
            return Ok(());
        }
        let first = Sequence(catalog.sequence().0.saturating_sub(CURSOR_ENTRIES).max(1));
        let mut entries = read_entries(&self.bucket, first, READS_AT_ONCE).boxed();
        while let Some(entry) = entries.try_next().await? {
            AnyValueMark::follow_fences(&entry, &mut unfenced);
            tokio::task::consume_budget().await;
        }
        for database in unfenced.into_iter().filter(|&it| catalog.database(it).is_some()) {
            self.log.commit(AnyValueMark::fence(database)).await?;
        }
        Ok(())
    }
}
