//! The coordinator's say in how rows are kept: it tells the writers whether there is an undo window, and for a lowering it
//! writes the reels again in a form that the older release reads.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::Level;
use windlass_blob::Listed;
use windlass_catalog::Catalog;
use windlass_cuts::PastError;
use windlass_cuts::keys::{self, Kept};
use windlass_files::Error;

use crate::Keeper;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LISTS_AT_ONCE: usize = 4;
/// Most reels are small, and the memory for merges bounds the others.
const REWRITES_AT_ONCE: usize = 64;
/// A reel's rewriting holds about so many times its size.
const COPIES: u64 = 6;

pub(crate) async fn tend(keeper: &Keeper) {
    loop {
        let catalog = keeper.log.current();
        if let Some(note) = catalog.note_undo_window(super::janitor::window(keeper, &catalog).is_zero())
            && let Err(error) = keeper.log.commit(note).await
        {
            tracing::info!(%error, "cannot note yet whether there is an undo window");
        }
        if is_time_to_lower(&catalog)
            && let Err(error) = Box::pin(lower(keeper, &catalog)).await
        {
            tracing::warn!(%error, "cannot write the reels again for the lowering yet");
        }
        keeper.env.doze(LOOK_EVERY).await;
    }
}

/// No newer reel is on its way any more. A standby may have copies of those that an undelete reads, until that has ended.
fn is_time_to_lower(catalog: &Catalog) -> bool {
    catalog.has_reels_to_lower() && catalog.have_members_descended() && catalog.grafts().next().is_none()
}

async fn lower(keeper: &Keeper, catalog: &Catalog) -> Result<(), Error> {
    tracing::info!("for the lowering, the past's rows are being written again");
    let folders = Vec::from_iter(catalog.databases().map(|it| keys::reels(it.id)));
    let listings = stream::iter(folders).map(|folder| list(keeper, folder)).buffered(LISTS_AT_ONCE);
    let listed = listings.map_ok(|listed| stream::iter(listed).map(Ok)).try_flatten();
    let rewrites = listed.map_ok(|listed| lower_one(keeper, catalog.level(), listed));
    let mut done = pin!(rewrites.try_buffer_unordered(REWRITES_AT_ONCE));
    while done.try_next().await?.is_some() {
        if !keeper.log.current().has_reels_to_lower() {
            return Ok(());
        }
    }
    match catalog.note_lowered_reels() {
        Some(note) if keeper.log.fresh().await?.grafts().next().is_none() => {
            Ok(keeper.log.commit(note).await.map(drop)?)
        }
        _ => Ok(()),
    }
}

async fn list(keeper: &Keeper, folder: String) -> Result<Vec<Listed>, PastError> {
    Ok(keeper.bucket.segments().list(&folder).await?)
}

/// If that brings back erased rows or an expired reel, the scrub or the janitor finds it by its new version.
async fn lower_one(keeper: &Keeper, level: Level, listed: Listed) -> Result<(), PastError> {
    let Some((database, Kept::Reel(id))) = Kept::parse(&listed.key) else { return Ok(()) };
    let _memory = keeper.turns.reserve_bytes(COPIES * listed.size).await;
    let (past, cluster) = (keeper.past(), keeper.cluster);
    let reel = match past.reel(database, id).await {
        Ok(Some(reel)) if reel.level() > level => reel,
        Ok(_) | Err(PastError::Lost { .. }) => return Ok(()),
        Err(error) => return Err(error),
    };
    let object = keeper.env.compute(move || reel.encode(cluster, level)).await;
    Ok(keeper.bucket.segments().put(&listed.key, object).await?)
}
