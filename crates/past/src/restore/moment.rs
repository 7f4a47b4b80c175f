//! Which state of a database a time means.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{Catalog, Cut, LastWrite};
use windlass_cuts::{CUT_EVERY, Lull, PastError};
use windlass_files::Error;
use windlass_log::LogError;

use super::{Unrestored, dates, delays, earliest, keeping, sealed};
use crate::Keeper;

/// How long a restore waits for a cut after its time. The coordinator's clock may be some seconds behind.
const MOST_AHEAD: Duration = Duration::from_secs(8);
/// A cut may follow the one before it by this much, and a state may hold what was sent this much after its time.
pub(super) const MARGIN: i64 = 1_000_000_000;
/// A writer has noted that a cut was late within this of that cut.
pub(super) const NOTED_WITHIN: i64 = 2 * MARGIN;
/// A cluster that makes cuts seals a dead writer out well within this.
pub(super) const SEALED_WITHIN: i64 = 300 * MARGIN;

/// The catalog at the wall time `time`, and the entry below which the slots of the database `name` were stamped by then.
/// That is the catalog's last entry, or the next.
pub(super) async fn at(keeper: &Keeper, name: &str, time: i64) -> Result<(Arc<Catalog>, Cut), Unrestored> {
    let (catalog, past) = (cut_after(keeper, time).await?, keeper.past());
    let kept = catalog.horizon().into_iter().chain(catalog.setbacks()).map(|it| it.time).min();
    let first = kept.map_or(keeper.clock.for_cuts(), |kept| kept.max(earliest(keeper, &catalog)));
    let cut = past
        .cut_before(&catalog, time)
        .await?
        .filter(|_| time >= first)
        .ok_or(Unrestored::TooEarly(first))?;
    Box::pin(dates::check(past, catalog.horizon().unwrap_or(cut).sequence, cut)).await?;
    let lull = past.lull_after(&catalog, cut, time).await?;
    let last = lull.as_ref().map_or(cut, |it| it.last);
    let (then, _) = past.catalog_at(last.sequence, None).await?;
    Box::pin(delays::check_landing(keeper, &then, name, cut, time)).await?;
    let Some(lull) = lull else { return Ok((then, last)) };
    let Some(database) = then.database_meant(name).map(|it| it.id) else {
        let is_new =
            async { Ok(past.catalog_at(lull.next.sequence, None).await?.0.database_meant(name).is_some()) };
        Box::pin(check_for_late_orders(keeper, &then, name, (cut, &lull))).await?;
        Box::pin(check_for_late_cut(keeper, (cut, &lull), time, is_new)).await?;
        return Ok((then, last));
    };
    let (state, below, is_whole) =
        with_uncut_writes(keeper, then.clone(), database, (cut, &lull), time).await?;
    Box::pin(check_for_late_orders(keeper, &state, name, (cut, &lull))).await?;
    if !is_whole {
        let lacks_rows = has_rows(keeper, &then, database, below.sequence..lull.next.sequence);
        Box::pin(check_for_late_cut(keeper, (cut, &lull), time, lacks_rows)).await?;
        // In this order, since a note may be of another database's rows, and so offer an earlier time.
        Box::pin(delays::check_slots(keeper, &then, database, (below.sequence, &lull), time)).await?;
    }
    Ok((state, below))
}

/// A catalog with a cut that is later than `time`. Until then one for that time could still come, and a second restore
/// would get another state.
async fn cut_after(keeper: &Keeper, time: i64) -> Result<Arc<Catalog>, Error> {
    let (Keeper { clock, log, .. }, deadline) = (keeper, Instant::now() + MOST_AHEAD);
    clock.check_wall().await;
    if clock.for_cuts() > clock.for_tokens().saturating_add(Cut::SKEW) {
        return Err(PastError::Unproved(
            "the clocks have jumped back; if they are right, POST to /api/clock/confirm",
        )
        .into());
    }
    let mut catalog = keeping(keeper).await?;
    let mut pause = Duration::from_nanos(time.saturating_sub(clock.for_cuts()).try_into().unwrap_or(0) + 1);
    // One from the future was made before the clocks were set back.
    let is_later = |it: Cut| time < it.time && it.time <= clock.for_cuts().saturating_add(Cut::SKEW);
    while !catalog.last_cut().is_some_and(is_later) {
        if pause > MOST_AHEAD || pause == CUT_EVERY && Instant::now() > deadline {
            return Err(LogError::Unavailable("no cut has been made since that time yet".into()).into());
        }
        sleep(std::mem::replace(&mut pause, CUT_EVERY)).await;
        windlass_cuts::make(log, || clock.for_cuts()).await?;
        catalog = log.current();
    }
    Ok(catalog)
}

/// Refuses a state that lacks a change to the database `name` whose cut was overdue.
async fn check_for_late_orders(
    keeper: &Keeper,
    state: &Arc<Catalog>,
    name: &str,
    (cut, lull): (Cut, &Lull),
) -> Result<(), Unrestored> {
    let Some((since, last)) = lull.overdue.filter(|it| state.sequence() < it.1) else { return Ok(()) };
    let later = keeper.past().catalog_after(Some(state.clone()), last).await?;
    let [had, has] = [state, &later].map(|catalog| {
        catalog.database_meant(name).map(|it| (it.id, it.invalidated, Vec::from_iter(it.grafts())))
    });
    let since =
        keeper.log.current().cut_owed_since(cut.sequence).map_or(since, |rows| rows.max(cut.time).min(since));
    if had == has { Ok(()) } else { Err(Unrestored::Uncut([since.saturating_add(MARGIN), lull.end])) }
}

/// Refuses a state that lacks writes from the lull, if a living writer had acknowledged any well before `time`.
async fn check_for_late_cut(
    keeper: &Keeper,
    (cut, lull): (Cut, &Lull),
    time: i64,
    lacks_writes: impl Future<Output = Result<bool, Error>>,
) -> Result<(), Unrestored> {
    let last_whole = |now: Arc<Catalog>| {
        now.cut_owed_since(cut.sequence)
            .map(|since| if since == i64::MIN { cut.time } else { since }.saturating_add(MARGIN))
            .filter(|&it| it < time)
    };
    let age = keeper.clock.for_cuts().saturating_sub(lull.end).clamp(0, NOTED_WITHIN);
    let noted_by = Instant::now() + Duration::from_nanos((NOTED_WITHIN - age).unsigned_abs());
    if age == NOTED_WITHIN && last_whole(keeper.log.current()).is_none() || !lacks_writes.await? {
        return Ok(());
    }
    sleep_until(noted_by).await;
    match last_whole(keeper.log.fresh().await?) {
        Some(before) => Err(Unrestored::Uncut([before, lull.end])),
        None => Ok(()),
    }
}

/// Adds what a writer had acknowledged by `time`, if it died before it asked for the next cut. Also tells whether all the
/// database's writers had.
async fn with_uncut_writes(
    keeper: &Keeper,
    then: Arc<Catalog>,
    database: DatabaseId,
    (cut, &Lull { last, next, .. }): (Cut, &Lull),
    time: i64,
) -> Result<(Arc<Catalog>, Cut, bool), Error> {
    let mut ends = Vec::new();
    for id in Vec::from_iter(then.streams_of(database).map(|it| it.id)) {
        // A dead writer has been sealed out once its stream answers.
        _ = keeper.streams.settled_past(id).await;
        let now = keeper.log.fresh().await?;
        if let Some(stream) = now.stream(id) {
            ends.extend(sealed::unnoted(keeper, &now, stream).await?);
        }
    }
    let now = keeper.log.fresh().await?;
    ends.extend(now.last_writes());
    for (end, noticed) in Vec::from_iter(ends.iter().filter_map(|it| Some((it, it.unread_at()?)))) {
        let open =
            then.streams_of(database).find(|it| (it.id, it.current().number) == (end.stream, end.generation));
        if let Some(open) = open
            && (time..=next.time.saturating_add(SEALED_WITHIN)).contains(&noticed)
            && keeper.past().entry(next.sequence).await?.author.incarnation != open.writer()
        {
            let why = "a writer had died, and its last slot was lost before it was dated; restore to after its failover";
            return Err(PastError::Unproved(why).into());
        }
    }
    let had_ended = |it: &&LastWrite| {
        it.slot.is_none_or(|(_, [early, late])| late <= time || early < cut.time.saturating_add(MARGIN))
    };
    let ended = Vec::from_iter(ends.iter().filter(had_ended));
    let uncut =
        ended.iter().filter_map(|it| it.slot).filter(|it| (last.sequence..next.sequence).contains(&it.0));
    let Some((stamp, [_, late])) = uncut.max() else { return Ok((then, last, false)) };
    let then = keeper.past().catalog_after(Some(then), stamp).await?;
    // Until the next entry, a writer that lived gave its slots the same stamp.
    let are_silent = then
        .streams_of(database)
        .all(|open| ended.iter().any(|it| (it.stream, it.generation) == (open.id, open.current().number)));
    if !are_silent && keeper.past().entry(stamp.next()).await?.author.wall_time > time.saturating_add(MARGIN)
    {
        let why = "a writer had just died, and no cut parts its last writes from later ones; restore to after its failover";
        return Err(PastError::Unproved(why).into());
    }
    Ok((then, Cut { sequence: stamp.next(), time: late.min(time) }, are_silent))
}

/// Whether a database has rows that came too late for the cut with which a catalog ends, and have one of these stamps.
async fn has_rows(
    keeper: &Keeper,
    cut: &Catalog,
    database: DatabaseId,
    stamps: Range<Sequence>,
) -> Result<bool, Error> {
    Ok(!delays::first_slots(keeper, cut, database, stamps).await?.is_empty())
}
