//! Telling a past that this bucket holds from one that only its catalog names, as after the restore of a backup.

use futures::future::try_join_all;
use windlass_base::Sequence;
use windlass_catalog::PastChange;
use windlass_cuts::keys;
use windlass_files::Error;

use crate::Keeper;

/// Makes sure that there is a horizon, and that this bucket has kept all from there on. Any node may, at any time.
pub(crate) async fn begin(keeper: &Keeper) -> Result<(), Error> {
    let Keeper { bucket, log, clock, .. } = keeper;
    let marks = || try_join_all(keys::BEGUN.map(|key| bucket.get(key)));
    if marks().await?.iter().all(Option::is_some) && log.current().horizon().is_some() {
        return Ok(());
    }
    // Each later coordinator needs the catalog at the horizon, and would otherwise replay the log from its first entry.
    if let Err(error) = Box::pin(keeper.past().tend_anchors(&log.current(), Sequence(0))).await {
        tracing::warn!(%error, "cannot keep a copy of the catalog for the past yet");
    }
    windlass_cuts::make(log, || clock.for_cuts()).await?;
    // The cut comes first, since a rival may have begun a past that is long by now.
    if let Some(cut) = log.current().last_cut()
        && marks().await?.iter().all(Option::is_none)
    {
        log.commit(PastChange::Horizon { cut, now: None }).await?;
        tracing::info!("this bucket holds no past, so one begins now");
    }
    Ok(try_join_all(keys::BEGUN.map(|key| bucket.put(key, Default::default()))).await.map(drop)?)
}
