//! Deleting the pages that tables without time no longer have.

use std::sync::Arc;

use tokio::time::sleep;
use windlass_assets::{KEPT_FOR, Sweeper};
use windlass_catalog::records::ASSET_TABLE;

use crate::Chores;

const PASSES_WHILE_KEPT: u32 = 5;

pub(crate) async fn run(chores: Arc<Chores>) {
    let mut sweeper = Sweeper::new(chores.bucket.clone());
    loop {
        sleep(KEPT_FOR / PASSES_WHILE_KEPT).await;
        let catalog = chores.log.current();
        // The level may fall right after the last table's drop.
        let highest = catalog
            .lowering()
            .map_or(catalog.committed_level(), |last| last.highest.max(catalog.committed_level()));
        if highest >= ASSET_TABLE.level()
            && catalog.coordinator() == Some(chores.log.incarnation())
            && let Ok(catalog) = chores.log.fresh().await
            && !catalog.is_being_copied()
            && let Err(error) = sweeper.sweep(&catalog).await
        {
            tracing::warn!(%error, "cannot clean up after tables without time yet");
        }
    }
}
