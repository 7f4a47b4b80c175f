//! Making cuts.
//!
//! Whoever knows that the state has changed since the last cut asks for the next: a writer that has settled rows, an
//! owner that has rolled some up, or the coordinator after any other entry. So no member is asked anything, none is needed,
//! and an idle cluster makes none.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use windlass_base::{Env, Sequence};
use windlass_catalog::records::CUTS;
use windlass_catalog::{Catalog, Change, Cut, PastChange};
use windlass_log::{CommitError, Log};

/// The least time between two cuts. With a commit's time, a write is then in one within a second.
pub const CUT_EVERY: Duration = Duration::from_millis(750);
/// Writers wait up to this much longer, so that most of them hear of the first one's cut and ask for none.
const SPREAD: Duration = Duration::from_millis(120);
/// Rows that are in no cut after this long have been held up, by a pause or by the catalog.
const OVERDUE: Duration = Duration::from_millis(1250);
/// A cut that takes this long to land may hold rows that were sent over a second after its date.
const HELD_UP: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Makes a cut that holds every write acknowledged before the call, unless another has just been made. So one that is held
/// up on its way never follows a newer one.
pub async fn make(log: &Log, now: impl Fn() -> i64) -> Result<(), CommitError> {
    let after = log.fresh().await?.sequence();
    let asked = Instant::now();
    let made = log.commit(PastChange::Cut { time: now(), after }).await?.last_cut();
    if let Some(cut) = made.filter(|_| asked.elapsed() >= HELD_UP) {
        note_landing(log.clone(), cut, now()).await;
    }
    Ok(())
}

/// For a cut that this member has waited for until the wall time `now`.
async fn note_landing(log: Log, cut: Cut, now: i64) {
    if now.saturating_sub(cut.time) > HELD_UP.as_nanos() as i64 {
        note(log, move |catalog| catalog.note_landing(cut.sequence, now)).await;
    }
}

/// Runs on every member. `written` has the highest stamp among the slots with rows that this one has settled.
pub async fn keep_cutting<F: Future<Output = i64>>(
    env: Env,
    log: Log,
    mut written: watch::Receiver<Sequence>,
    now: impl Fn() -> F,
) {
    let (mut entries, mut topology) = (log.subscribe(), log.subscribe_topology());
    let (mut seen, mut asked) = ((None, Instant::now()), None::<Instant>);
    while topology.wait_for(|catalog| catalog.committed_level() >= CUTS.level()).await.is_ok() {
        let (catalog, written_at) = (entries.borrow_and_update().clone(), *written.borrow_and_update());
        let last = catalog.last_cut().map(|cut| cut.sequence);
        if seen.0 != last {
            if let Some(cut) =
                catalog.last_cut().filter(|_| asked.take().is_some_and(|it| it.elapsed() >= HELD_UP))
            {
                env.spawn(note_landing(log.clone(), cut, now().await));
            }
            seen = (last, Instant::now() + CUT_EVERY + SPREAD.mul_f64(env.random() as f64 / u64::MAX as f64));
        }
        let me = log.incarnation();
        let coordinates = catalog.coordinator() == Some(me);
        let has_changed =
            last.is_some_and(|last| written_at >= last) || coordinates && Some(catalog.sequence()) > last;
        let is_due = has_changed && (catalog.horizon().is_some() || catalog.level() >= CUTS.level());
        // Most members of a large cluster need not wake for each entry.
        let may_be_due = is_due || coordinates || catalog.streams().any(|it| it.writer() == me);
        drop(catalog);
        tokio::select! {
            biased;
            () = sleep_until(seen.1), if is_due => {
                let (time, after) = (now().await, last.unwrap_or_default());
                asked.get_or_insert_with(Instant::now);
                if let Err(error) = log.commit(PastChange::Cut { time, after }).await {
                    tracing::debug!(%error, "cannot make a cut yet");
                    let has_come = entries.wait_for(|it| it.last_cut().map(|cut| cut.sequence) != last);
                    _ = timeout(env.jitter(CUT_EVERY), async { has_come.await.is_ok() }).await;
                }
            }
            Ok(()) = entries.changed(), if may_be_due => {}
            Ok(()) = written.changed(), if !is_due => {}
            _ = topology.changed() => {}
        }
    }
}

/// Runs beside [`keep_cutting`], and notes since when this member has had rows that a cut was late for.
pub async fn note_late_cuts<F: Future<Output = i64>>(
    env: Env,
    log: Log,
    mut written: watch::Receiver<Sequence>,
    now: impl Fn() -> F,
) {
    let mut entries = log.subscribe();
    loop {
        let (stamp, last) = (*written.borrow_and_update(), log.current().last_cut());
        if let Some(last) = last.filter(|it| it.sequence <= stamp) {
            let owed_since = Instant::now();
            let mut next_cut = async || entries.wait_for(|it| it.last_cut() != Some(last)).await.is_ok();
            _ = timeout(OVERDUE, next_cut()).await;
            if owed_since.elapsed() >= OVERDUE {
                let since = now().await.saturating_sub(owed_since.elapsed().as_nanos() as i64);
                env.spawn(note(log.clone(), move |catalog| catalog.note_late_cut(last.sequence, since)));
            }
            if !next_cut().await {
                return;
            }
        } else if written.changed().await.is_err() {
            return;
        }
    }
}

/// It outlasts an outage of the catalog, whoever's cut ends that.
async fn note(log: Log, news: impl Fn(&Catalog) -> Option<Change>) {
    let missing = || news(&log.current()).filter(|_| log.halt().is_none());
    while let Some(note) = missing()
        && let Err(CommitError::Log(error)) = log.commit(note).await
    {
        tracing::debug!(%error, "cannot note a late cut yet");
        sleep(RETRY_PAUSE).await;
    }
}
