//! Keeping a [`Scrub`] going for each database that has had a final erasure, and the work that a lowering waits for.

use std::collections::BTreeMap;

use tokio::time::Instant;
use windlass_base::DatabaseId;
use windlass_catalog::records::{SEAM, SETTLEMENT};
use windlass_files::is_unborn;

use super::{LOOK_EVERY, REELS_KEPT_FOR, SCRUBS_PER_INTERVAL, Scrubbed, pass_every};
use crate::scrub::{Scrub, unrecorded};
use crate::{Keeper, any_value, settle};

/// A scrub goes on looking until it has found nothing for this many flush intervals.
const SCRUB_INTERVALS: u32 = 20;

/// Beside the janitor, since a scrub may take hours, and a disk that runs short cannot wait.
pub(super) async fn keep_scrubbing(keeper: &Keeper, scrubbed: &Scrubbed) {
    let (interval, mut scrubs) =
        (keeper.config.flush_interval, BTreeMap::<DatabaseId, (Scrub, Instant)>::new());
    let (mut last, mut dropped) = (keeper.log.current(), BTreeMap::<DatabaseId, [Instant; 2]>::new());
    let (mut settlements, mut last_seamed, mut last_ordered) = (BTreeMap::new(), None, None);
    let look_every = (interval / SCRUBS_PER_INTERVAL).min(5 * LOOK_EVERY);
    loop {
        keeper.env.doze(look_every).await;
        let (catalog, now) = (keeper.log.current(), Instant::now());
        let before = std::mem::replace(&mut last, catalog.clone());
        // A database may have come and gone since the last look.
        let known = (1..).map(DatabaseId).take_while(|&id| !is_unborn(&catalog, id));
        for gone in known.filter(|&id| catalog.is_database_dropped(id) && !before.is_database_dropped(id)) {
            let lenders =
                before.database(gone).and_then(|it| it.borrower()).into_iter().flat_map(|it| it.lenders);
            dropped.extend(lenders.chain([gone]).map(|id| (id, [now; 2])));
        }
        // A dropped database's folder is cleaned at doubling intervals, since its last reels are yet to come.
        dropped.retain(|&id, [since, due]| {
            if *due <= now {
                scrubbed.lock().entry(id).or_default();
                *due = now + (now - *since).max(look_every);
            }
            now - *since < (interval * SCRUB_INTERVALS).max(REELS_KEPT_FOR)
        });
        // Reels may be older than the horizon, as after a switch of sites, so no erasure is too old.
        scrubs.retain(|&id, _| catalog.horizon().is_some() && catalog.database(id).is_some());
        settlements.retain(|id, _| scrubs.contains_key(id));
        if catalog.is_undoing(SETTLEMENT)
            && let Err(error) = Box::pin(settle::unsettle(keeper)).await
        {
            tracing::warn!(%error, "cannot give up the figures of final retentions yet");
        }
        if catalog.is_undoing(SEAM)
            && let Err(error) = Box::pin(settle::unseam(keeper, &mut last_seamed)).await
        {
            tracing::warn!(%error, "cannot give up the seams of final retentions yet");
        }
        if let Err(error) = Box::pin(any_value::tend_marks(keeper, &mut last_ordered)).await {
            tracing::warn!(%error, "cannot note yet that the deletes by any value of a tag have passed");
        }
        let kept = catalog.databases().filter(|_| catalog.horizon().is_some());
        for (database, due) in kept.filter_map(|it| Some((it, Scrub::new(&catalog, it)?))) {
            if scrubs.get(&database.id).is_none_or(|it| !it.0.is_as_good_as(&due)) {
                scrubs.remove(&database.id);
            }
            let (scrub, again) = scrubs.entry(database.id).or_insert((due, Instant::now()));
            if let Err(error) =
                Box::pin(settle::settle(keeper, database.id, settlements.entry(database.id).or_default()))
                    .await
            {
                tracing::warn!(database = %database.id, %error, "cannot keep the figures of erased rows yet");
            }
            // The next look tries again.
            _ = scrub.look_for_unread(keeper, database.id).await;
            if scrub.busy_at.elapsed() > (interval * SCRUB_INTERVALS).max(REELS_KEPT_FOR)
                && Instant::now() < *again
            {
                continue;
            }
            // What this puts on record calls for another scrub.
            let recorded = unrecorded::shortenings(keeper, database.id).await;
            match scrub.go_on(keeper, &catalog, database).await.and(recorded) {
                Ok(_) => _ = scrubbed.lock().insert(database.id, scrub.garbage.clone()),
                Err(error) => {
                    tracing::warn!(database = %database.id, %error, "cannot take erased rows out of the past yet")
                }
            }
            *again = Instant::now() + pass_every(keeper, &catalog);
        }
    }
}
