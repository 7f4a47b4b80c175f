//! Times that a cut does not stand for, since the store held something up.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{DatabaseId, Sequence, StreamId};
use windlass_catalog::{Catalog, Cut, Entry};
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
    if let Some(stored) = date_of(keeper, &entry_key(cut.sequence)).await? {
        // Whoever noted it may only have heard of it late.
        let stored = at_latest(keeper, stored);
        if stored <= time.saturating_add(MARGIN) {
            return Ok(());
        }
        // If it has only just come, its note may be on its way.
        let age = keeper.clock.for_cuts().saturating_sub(stored).clamp(0, NOTED_WITHIN);
        sleep(Duration::from_nanos((NOTED_WITHIN - age).unsigned_abs())).await;
    }
    let now = keeper.log.fresh().await?;
    let noted = match now.cut_landed_by(cut.sequence) {
        None => unnoted_landing(keeper, &now, cut).await?,
        noted => noted,
    };
    let Some(noted) = noted else { return Ok(()) };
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

/// When a cut was stored, if that was late and its author has ended, perhaps before it could note that. The entry before tells
/// how the store's dates stand to the nodes'.
async fn unnoted_landing(keeper: &Keeper, now: &Catalog, cut: Cut) -> Result<Option<i64>, Error> {
    let dated = async |sequence| {
        let object = keeper.bucket.get(&entry_key(sequence)).await?;
        Ok::<_, Error>(object.and_then(|it| Some((Entry::decode(it.body).ok()?.author, it.modified))))
    };
    let (own, before) = futures::try_join!(dated(cut.sequence), dated(Sequence(cut.sequence.0 - 1)))?;
    let Some(((author, stored), (earlier, then))) = own.zip(before) else { return Ok(None) };
    let delay =
        stored.saturating_sub(author.wall_time).saturating_sub(then.saturating_sub(earlier.wall_time));
    // Each of the two dates may be rounded down to a second.
    let is_late = delay > 2 * MARGIN && now.has_departed(author.incarnation);
    Ok(is_late.then(|| author.wall_time.saturating_add(delay).saturating_add(MARGIN)))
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
        // The store's clock may be behind, and the cut may have been stored after its date. Neither passes for a wait.
        let waited = ended.saturating_sub(stored);
        let whole_until =
            lull.end.saturating_sub(waited).max(at_latest(keeper, stored)).saturating_add(MARGIN);
        if waited > NOTED_WITHIN && whole_until < time {
            return Err(Unrestored::Uncut([whole_until, lull.end]));
        }
    }
    Ok(())
}

/// A date of the store's, which may give them in whole seconds, by this node's clock.
fn at_latest(keeper: &Keeper, date: i64) -> i64 {
    keeper.clock.of_the_store(date).saturating_add(if date % MARGIN == 0 { MARGIN } else { 0 })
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
