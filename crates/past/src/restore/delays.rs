//! Times that a cut does not stand for, since the store held something up.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{DatabaseId, Sequence, StreamId};
use windlass_catalog::{Catalog, Cut};
use windlass_cuts::Lull;
use windlass_files::Error;
use windlass_log::stored::entry_key;
use windlass_stream::slot::SlotId;

use super::Unrestored;
use super::moment::{MARGIN, NOTED_WITHIN, SEALED_WITHIN};
use crate::Keeper;
use crate::logged::Logged;

/// Refuses a cut that was stored well after `time`, if it may have rows of the database `name` that were sent meanwhile.
/// `then` has that cut.
pub(super) async fn check_landing(
    keeper: &Keeper,
    then: &Catalog,
    name: &str,
    cut: Cut,
    time: i64,
) -> Result<(), Unrestored> {
    let Some(database) = then.database_meant(name) else { return Ok(()) };
    // If it has only just come, its note may be on its way.
    if let Some(stored) =
        date_of(keeper, &entry_key(cut.sequence)).await?.map(|it| keeper.clock.of_the_store(it))
        && stored.saturating_sub(time) > MARGIN / 2
    {
        let age = keeper.clock.for_cuts().saturating_sub(stored).clamp(0, NOTED_WITHIN);
        sleep(Duration::from_nanos((NOTED_WITHIN - age).unsigned_abs())).await;
    }
    let now = keeper.log.fresh().await?;
    let Some(noted) = now.cut_landed_by(cut.sequence) else { return Ok(()) };
    let landed =
        keeper.past().cut_after(&now, cut.sequence).await?.map_or(noted, |next| next.time.min(noted));
    // A slot that is stamped lower was on its way before the cut was.
    let last_stamp = Sequence(cut.sequence.0 - 1)..cut.sequence;
    if landed <= time.saturating_add(MARGIN)
        || first_slots(keeper, then, database.id, last_stamp).await?.is_empty()
    {
        return Ok(());
    }
    // It may have been asked for late, too.
    let earlier = keeper.past().cut_at(&now, cut.time - 1).await?;
    let owed =
        earlier.and_then(|it| Some(now.cut_owed_since(it.sequence)?.max(it.time).saturating_add(MARGIN)));
    Err(Unrestored::Uncut([owed.unwrap_or(i64::MAX).min(cut.time - 1), landed]))
}

/// Refuses a state that lacks rows which the store has had since well before `time`. Their writer notes that too, but may
/// not have been able to yet. Until it is, it trims no slot.
pub(super) async fn check_slots(
    keeper: &Keeper,
    then: &Catalog,
    database: DatabaseId,
    (below, lull): (Sequence, &Lull),
    time: i64,
) -> Result<(), Unrestored> {
    if keeper.clock.for_cuts().saturating_sub(lull.end) > SEALED_WITHIN {
        return Ok(());
    }
    let Some(ended) = date_of(keeper, &entry_key(lull.next.sequence)).await? else { return Ok(()) };
    // The state itself needs none of those slots.
    for (stream, slot) in
        first_slots(keeper, then, database, below..lull.next.sequence).await.unwrap_or_default()
    {
        let Some(key) = keeper.log.current().stream(stream).map(|it| SlotId::of(it, slot).key()) else {
            continue;
        };
        let Some(stored) = date_of(keeper, &key).await? else { continue };
        // Only the store's own dates are compared, and it may give them in whole seconds.
        let waited = ended.saturating_sub(stored) - if stored % MARGIN == 0 { MARGIN } else { 0 };
        let whole_until = lull.end.saturating_sub(waited).saturating_add(MARGIN);
        if waited > NOTED_WITHIN && whole_until < time {
            return Err(Unrestored::Uncut([whole_until, lull.end]));
        }
    }
    Ok(())
}

async fn date_of(keeper: &Keeper, key: &str) -> Result<Option<i64>, Error> {
    Ok(keeper.bucket.get(key).await?.map(|it| it.modified))
}

/// For each stream, the first slot that a catalog has not trimmed, and that has a database's rows with one of these stamps.
pub(super) async fn first_slots(
    keeper: &Keeper,
    catalog: &Catalog,
    database: DatabaseId,
    stamps: Range<Sequence>,
) -> Result<Vec<(StreamId, u64)>, Error> {
    let mut found = Vec::new();
    for (stream, from) in Vec::from_iter(catalog.streams_of(database).map(|it| (it.id, it.trimmed_to()))) {
        let mut logged = Logged::open(keeper, catalog, (database, stream, from), stamps.end).await?;
        while let Some(pieces) = logged.next().await? {
            if let Some(first) = pieces.iter().find(|it| it.stamp >= stamps.start) {
                found.push((stream, first.slot));
                break;
            }
        }
    }
    Ok(found)
}
