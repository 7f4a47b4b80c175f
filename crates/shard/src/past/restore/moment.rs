//! Which state of a database a time means.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{Catalog, Cut, LastWrite};
use windlass_cuts::{CUT_EVERY, Lull, PastError};
use windlass_log::LogError;

use super::{Unrestored, dates, earliest, keeping, sealed};
use crate::Error;
use crate::owner::Owner;
use crate::past::logged::Logged;

/// How long a restore waits for a cut after its time. The coordinator's clock may be some seconds behind.
const MOST_AHEAD: Duration = Duration::from_secs(8);
/// A cut may follow the one before it by this much, and a state may hold what was sent this much after its time.
const MARGIN: i64 = 1_000_000_000;
/// A cluster that makes cuts seals a dead writer out well within this.
const SEALED_WITHIN: i64 = 300 * MARGIN;

/// The catalog at the wall time `time`, and the entry below which the slots of the database `name` were stamped by then.
/// That is the catalog's last entry, or the next.
pub(super) async fn at(owner: &Owner, name: &str, time: i64) -> Result<(Arc<Catalog>, Cut), Unrestored> {
    let (catalog, past) = (cut_after(owner, time).await?, owner.past());
    let kept = catalog.horizon().into_iter().chain(catalog.setbacks()).map(|it| it.time).min();
    let first = kept.map_or(owner.clock.for_cuts(), |kept| kept.max(earliest(owner, &catalog)));
    let cut = past
        .cut_before(&catalog, time)
        .await?
        .filter(|_| time >= first)
        .ok_or(Unrestored::TooEarly(first))?;
    Box::pin(dates::check(past, catalog.horizon().unwrap_or(cut).sequence, cut)).await?;
    let lull = past.lull_after(&catalog, cut, time).await?;
    let last = lull.as_ref().map_or(cut, |it| it.last);
    let (then, _) = past.catalog_at(last.sequence, None).await?;
    match lull.zip(then.database_meant(name).map(|it| it.id)) {
        Some((lull, database)) => Ok(with_uncut_writes(owner, then, database, (cut, lull), time).await?),
        None => Ok((then, last)),
    }
}

/// A catalog with a cut that is later than `time`. Until then one for that time could still come, and a second restore
/// would get another state.
async fn cut_after(owner: &Owner, time: i64) -> Result<Arc<Catalog>, Error> {
    let (Owner { clock, log, .. }, deadline) = (owner, Instant::now() + MOST_AHEAD);
    clock.check_wall().await;
    if clock.for_cuts() > clock.for_tokens().saturating_add(Cut::SKEW) {
        return Err(PastError::Unproved(
            "the clocks have jumped back; if they are right, POST to /api/clock/confirm",
        )
        .into());
    }
    let mut catalog = keeping(owner).await?;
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

/// Adds what a writer had acknowledged by `time`, if it died before it asked for the next cut.
async fn with_uncut_writes(
    owner: &Owner,
    then: Arc<Catalog>,
    database: DatabaseId,
    (cut, Lull { last, next }): (Cut, Lull),
    time: i64,
) -> Result<(Arc<Catalog>, Cut), Error> {
    let mut ends = Vec::new();
    for id in Vec::from_iter(then.streams_of(database).map(|it| it.id)) {
        // A dead writer has been sealed out once its stream answers.
        _ = owner.streams.settled_past(id).await;
        let now = owner.log.fresh().await?;
        if let Some(stream) = now.stream(id) {
            ends.extend(sealed::unnoted(owner, &now, stream).await?);
        }
    }
    let now = owner.log.fresh().await?;
    ends.extend(now.last_writes());
    for (end, noticed) in Vec::from_iter(ends.iter().filter_map(|it| Some((it, it.unread_at()?)))) {
        let open =
            then.streams_of(database).find(|it| (it.id, it.current().number) == (end.stream, end.generation));
        if let Some(open) = open
            && (time..=next.time.saturating_add(SEALED_WITHIN)).contains(&noticed)
            && owner.past().entry(next.sequence).await?.author.incarnation != open.writer()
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
    let Some((stamp, [_, late])) = uncut.max() else {
        if now.cut_owed_since(cut.sequence).is_some_and(|since| since.saturating_add(MARGIN) < time)
            && has_rows(owner, &then, database, Sequence(next.sequence.0 - 1)).await?
        {
            let why =
                "a writer was paused before a cut had its last writes; restore to before or after that pause";
            return Err(PastError::Unproved(why).into());
        }
        return Ok((then, last));
    };
    let (at_cut, then) = (then.clone(), owner.past().catalog_after(Some(then), stamp).await?);
    // That release restores to the last cut, and two restores to one time must agree.
    if owner.log.current().roster().any(|it| it.version == "0.8.0") {
        if then.invalidated_since(database, last.sequence)
            || has_rows(owner, &at_cut, database, stamp).await?
        {
            let why = "a writer had just died, and a node of release 0.8.0 would restore that time without its last \
                       writes; restore once no node runs that, or to after the failover";
            return Err(PastError::Unproved(why).into());
        }
        return Ok((at_cut, last));
    }
    // Until the next entry, a writer that lived gave its slots the same stamp.
    let are_silent = then
        .streams_of(database)
        .all(|open| ended.iter().any(|it| (it.stream, it.generation) == (open.id, open.current().number)));
    if !are_silent && owner.past().entry(stamp.next()).await?.author.wall_time > time.saturating_add(MARGIN) {
        let why = "a writer had just died, and no cut parts its last writes from later ones; restore to after its failover";
        return Err(PastError::Unproved(why).into());
    }
    Ok((then, Cut { sequence: stamp.next(), time: late.min(time) }))
}

/// Whether a database has rows that came too late for the cut with which a catalog ends, and are stamped up to `stamp`.
async fn has_rows(
    owner: &Owner,
    cut: &Catalog,
    database: DatabaseId,
    stamp: Sequence,
) -> Result<bool, Error> {
    for (stream, from) in Vec::from_iter(cut.streams_of(database).map(|it| (it.id, it.trimmed_to()))) {
        let mut logged = Logged::open(owner, cut, (database, stream, from), stamp.next()).await?;
        while let Some(pieces) = logged.next().await? {
            if pieces.iter().any(|it| it.stamp >= cut.sequence()) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
