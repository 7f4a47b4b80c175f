//! Fetching a view's rows and applying them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{MutexGuard, Notify};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use windlass_base::{StreamId, StreamPosition, obeys};
use windlass_catalog::Catalog;
use windlass_files::{Damage, Fault, STREAMED};
use windlass_stream::{Piece, Push, Run, Setback, Want};

use super::{poison, switch};
use crate::damage::LOOK_AGAIN;
use crate::follower::FETCH_EVERY;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::view::{Contents, View};

/// Other tasks get a turn after this many bytes of rows: half a millisecond with cold caches.
const BYTES_PER_TURN: usize = 64 << 10;
/// After this many bytes, more have surely come meanwhile, and are fetched without waiting to be told.
const BUSY_BYTES: usize = 1 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// Between looks at a stream whose writer is about to end its generation. Each reply brings news of the catalog.
const END_PAUSE: Duration = Duration::from_millis(3);

/// One view's fetching.
#[derive(Default)]
pub(crate) struct Fetching {
    /// Held from a fetch until its rows are applied.
    turn: tokio::sync::Mutex<()>,
    /// Catch-ups are numbered as they begin, and one serves every caller that came before it began.
    begun: AtomicU64,
    done: AtomicU64,
    /// `done` has risen.
    served: Notify,
    /// It has caught up once, so all rows from now on are new ones.
    is_current: AtomicBool,
    /// It has once found little to catch up with.
    has_kept_up: AtomicBool,
    /// Rows are waiting.
    pub poked: Notify,
}

/// Why a view is catching up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Goal {
    /// To have every write that was acknowledged before the call.
    Query,
    /// The same, with nobody waiting.
    Upkeep,
    /// To have every write that is stamped below this node's catalog, acknowledged or not.
    Purge,
}

/// Why a view cannot catch up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Stuck {
    Moved,
    Damaged(Damage),
    /// A follower must read the manifest before it goes on.
    Outrun,
    /// A follower has no room for more rows.
    Full,
}

impl Fetching {
    fn try_turn(&self) -> Option<MutexGuard<'_, ()>> {
        self.turn.try_lock().ok()
    }

    async fn has_served(&self, wanted: u64) {
        loop {
            let served = self.served.notified();
            if self.done.load(SeqCst) >= wanted {
                return;
            }
            served.await;
        }
    }
}

/// Keeps a serving tenure up with its stream, once it has one.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>) {
    Box::pin(switch::switch(&owner, &tenure)).await;
    loop {
        let began = Instant::now();
        let caught_up = Box::pin(catch_up(&owner, &tenure, Goal::Upkeep)).await;
        if caught_up.as_ref().is_ok_and(|&bytes| bytes < BUSY_BYTES || began.elapsed() <= FETCH_EVERY) {
            tenure.is_level.store(true, SeqCst);
        }
        if caught_up.is_ok() && tenure.damage().is_some_and(|it| !matches!(it.fault, Fault::Poison(_))) {
            tenure.mended();
        }
        match caught_up {
            Ok(BUSY_BYTES..) => {}
            Ok(_) => tenure.fetching.poked.notified().await,
            Err(Stuck::Moved | Stuck::Outrun | Stuck::Full) => return,
            Err(Stuck::Damaged(damage)) => {
                tenure.damaged(&owner, damage);
                sleep(owner.env.jitter(LOOK_AGAIN)).await;
            }
        }
    }
}

/// Applies a serving view's rows as far as `goal` asks, and returns their bytes. This has no time limit, and may be
/// dropped at any time.
///
/// The writer that is asked may have been replaced. A query finds that out by its own read of the catalog's tail,
/// and this node's catalog is at least as new as the query's.
pub(crate) async fn catch_up(owner: &Owner, view: &View, goal: Goal) -> Result<usize, Stuck> {
    catch_up_from(owner, view, goal, &Bytes::new()).await
}

/// The same, where what the writer has `pushed` for the caller, if anything, may stand in for the first fetch.
pub(crate) async fn catch_up_from(
    owner: &Owner,
    view: &View,
    goal: Goal,
    pushed: &Bytes,
) -> Result<usize, Stuck> {
    let (fetching, shard) = (&view.fetching, &view.shard);
    // A shard that has just been replaced or dropped may have no route either, but its stream has rows for it.
    let has_no_stream_yet = |catalog: &Catalog| {
        catalog.route(shard).is_none() && owner.holds_in(catalog, (shard.id, shard.epoch))
    };
    if !view.follows && has_no_stream_yet(&owner.log.current()) {
        return Ok(0);
    }
    if goal == Goal::Upkeep {
        wait_for_memory(owner, view, goal).await?;
    }
    let wanted = fetching.begun.load(SeqCst) + 1;
    // All whom one catch-up has served go on together, and do not hand the turn from one to the next.
    let _turn = tokio::select! {
        biased;
        turn = fetching.turn.lock() => turn,
        () = fetching.has_served(wanted), if goal != Goal::Purge => return Ok(0),
    };
    if goal != Goal::Purge && fetching.done.load(SeqCst) >= wanted {
        return Ok(0);
    }
    let (number, mut mark, mut bytes) = (fetching.begun.fetch_add(1, SeqCst) + 1, None, 0);
    let (mut push, mut is_own, mut has_rows) = (Push::read(pushed), false, false);
    while mark.is_none_or(|mark| view.contents.lock().places.least() < mark) {
        // A shard with nothing to apply needs no memory, however much of it the others have taken.
        if has_rows || view.has_ended() {
            wait_for_memory(owner, view, Goal::Query).await?;
        }
        let catalog = owner.log.current();
        let (stream, wants) = next_wants(owner, &catalog, view)?;
        let is_last = catalog.route(&view.shard).is_some_and(|route| route.stream == stream);
        // A follower's manifest may be newer than this catalog, and have come to a stream that was opened since.
        let stream = catalog.stream(stream).ok_or(Stuck::Moved)?;
        let barrier = goal == Goal::Purge && mark.is_none();
        let fetched = match push.take().filter(|push| push.serves(stream, &wants)) {
            Some(push) => {
                is_own |= is_last;
                owner.streams.take_push(stream, &wants, push).await
            }
            None if view.follows => owner.streams.follow(&catalog, stream, &wants).await,
            None => {
                let flushed = view.contents.lock().places.flushed_ahead();
                // Rows that go into the memory that is kept for queries are fetched as by a follower, so that they still
                // count as waiting. The writer then refuses writes before that memory is spent and queries wait for a flush.
                match barrier || !flushed.is_empty() || has_memory(owner, view, Goal::Upkeep) {
                    true => owner.streams.fetch_unflushed(&catalog, stream, &wants, barrier, &flushed).await,
                    false => owner.streams.follow(&catalog, stream, &wants).await,
                }
            }
        };
        let Ok(fetched) = fetched else { continue };
        has_rows = fetched.runs.iter().flatten().any(|run| !run.pieces.is_empty());
        if has_rows && !has_memory(owner, view, Goal::Query) {
            continue;
        }
        if !has_rows && owner.log.current().route(&view.shard).is_some_and(|it| it.awaits_end_of(stream.id)) {
            sleep(owner.env.jitter(END_PAUSE)).await;
        }
        mark = mark.or(is_last.then_some(StreamPosition { stream: stream.id, slot: fetched.settled }));
        for (want, run) in wants.iter().zip(fetched.runs) {
            match run {
                Ok(run) => bytes += apply(owner, view, stream.id, want, run).await.map_err(Stuck::Damaged)?,
                Err(Setback::Passing(_)) => sleep(owner.env.jitter(RETRY_PAUSE)).await,
                Err(Setback::Damaged { key, damage }) => {
                    // Before a query says so, since the writer is to refuse this shard's writes from then on.
                    let damage = Damage::of_slot(key, damage);
                    view.damaged(owner, damage.clone());
                    fetching.poked.notify_one();
                    return Err(Stuck::Damaged(damage));
                }
            }
        }
    }
    // A pushed mark may be older than another caller.
    if !is_own {
        fetching.done.store(number, SeqCst);
        fetching.served.notify_waiters();
    }
    fetching.is_current.store(true, SeqCst);
    if bytes < BUSY_BYTES && !fetching.has_kept_up.swap(true, SeqCst) {
        view.contents.lock().meter.is_catching_up = false;
    }
    Ok(bytes)
}

/// Fetches once for several serving tenures. Those that need more, or another stream, go on by themselves.
pub(super) async fn fetch_together(owner: Arc<Owner>, stream: StreamId, tenures: Vec<Arc<Tenure>>) {
    let (catalog, mut joined, mut wants) = (owner.log.current(), Vec::new(), Vec::new());
    for tenure in &tenures {
        let turn = tenure.fetching.try_turn().filter(|_| has_memory(&owner, tenure, Goal::Upkeep));
        match turn.map(|turn| (turn, next_wants(&owner, &catalog, tenure))) {
            Some((turn, Ok((next, own)))) if next == stream && own.len() == 1 => {
                joined.push((tenure, turn));
                wants.extend(own);
            }
            _ => tenure.fetching.poked.notify_one(),
        }
    }
    let Some(stream) = catalog.stream(stream).filter(|_| !wants.is_empty()) else { return };
    let Ok(fetched) = owner.streams.fetch(&catalog, stream, &wants, false).await else {
        return joined.iter().for_each(|(tenure, _)| tenure.fetching.poked.notify_one());
    };
    for (((tenure, _turn), want), run) in joined.into_iter().zip(&wants).zip(fetched.runs) {
        let is_last = catalog.route(&tenure.shard).is_some_and(|route| route.stream == stream.id);
        if !(is_last && run.as_ref().is_ok_and(|run| run.through >= fetched.settled)) {
            tenure.fetching.poked.notify_one();
        }
        if let Ok(run) = run {
            let _ = apply(&owner, tenure, stream.id, want, run).await;
        }
    }
}

/// The stream in which a tenure is furthest behind, and what it wants from there. The caller has the turn.
fn next_wants(owner: &Owner, catalog: &Catalog, view: &View) -> Result<(StreamId, Vec<Want>), Stuck> {
    let lasts = match view.follows {
        true => catalog.shard(view.shard.id).is_some(),
        false => {
            owner.holds_in(catalog, (view.shard.id, view.shard.epoch))
                || !obeys("Only a tenure that lasts passes over a floor")
        }
    };
    let route = catalog.route(&view.shard).filter(|_| lasts).ok_or(Stuck::Moved)?;
    let Contents { places, poison, basis, .. } = &mut *view.contents.lock();
    poison.clone().map_or(Ok(()), |poison| Err(Stuck::Damaged(poison)))?;
    match basis
        .as_deref()
        .filter(|_| obeys("A follower passes over no slot that was trimmed after its manifest"))
    {
        None => places.skip_trimmed(catalog, route),
        // The shard may have been through a stream that the catalog has forgotten.
        Some(basis) if basis.route(&view.shard) != Some(route) => return Err(Stuck::Outrun),
        Some(basis) => {
            places.skip_trimmed(basis, route);
            if places.are_outrun(basis, catalog, route) {
                return Err(Stuck::Outrun);
            }
        }
    }
    let (stream, database) = (places.least().stream, view.shard.database);
    let behind = places.applied().iter().filter(|(_, position)| position.stream == stream);
    Ok((stream, behind.map(|&(range, position)| Want { database, range, from: position.slot }).collect()))
}

/// Each slot is applied together with the move past it, so a flush or a cancellation never cuts one in two.
async fn apply(owner: &Owner, view: &View, stream: StreamId, want: &Want, run: Run) -> Result<usize, Damage> {
    poison::screen(owner, view, stream, &run.pieces).await;
    let (is_current, mut bytes, mut turn_ends) = (view.fetching.is_current.load(SeqCst), 0, BYTES_PER_TURN);
    let advance = |contents: &mut Contents, pieces: &[Piece], to| {
        for Piece { slot, stamp, fresh, rows } in pieces {
            let rows = &contents.places.unflushed(StreamPosition { stream, slot: *slot }, rows);
            if rows.is_empty() {
                continue;
            }
            contents.meter.is_catching_up |= !is_current;
            owner.metrics.replayed_batches.inc_by(u64::from(!is_current && !view.follows));
            (owner.config.on_apply)(rows.as_bytes().len());
            view.add(owner, contents, STREAMED, *stamp, rows, !view.follows && (is_current || *fresh));
        }
        contents.places.advance(want.range, to);
        if contents.buffers().next().is_none() {
            contents.places.note_empty();
        }
    };
    for pieces in run.pieces.chunk_by(|a, b| a.slot == b.slot) {
        let [at, next] = [0, 1].map(|step| StreamPosition { stream, slot: pieces[0].slot + step });
        poison::guard_apply(owner, view, at, |contents| advance(contents, pieces, next))?;
        bytes += pieces.iter().map(|piece| piece.rows.plain_bytes()).sum::<usize>();
        if bytes > turn_ends {
            turn_ends = bytes + BYTES_PER_TURN;
            // However many shards are replayed, requests wait for a few of their turns only, and so get what time they need.
            let turn = if is_current { None } else { owner.turns.replays.acquire().await.ok() };
            yield_now().await;
            drop(turn);
            // Packed rows may take twenty times their size here, so room at the fetch says little.
            if wait_for_memory(owner, view, Goal::Query).await.is_err() {
                return Ok(bytes);
            }
        }
    }
    let end = StreamPosition { stream, slot: run.through };
    poison::guard_apply(owner, view, end, |contents| advance(contents, &[], end))?;
    owner.relieve_memory(view.shard.database);
    Ok(bytes)
}

/// Followers have only what the node's own shards leave.
fn has_memory(owner: &Owner, view: &View, goal: Goal) -> bool {
    let (limit, followed) = (owner.unflushed.limit(), &owner.followers.memory);
    if view.follows {
        return followed.used() < followed.limit().min(limit.saturating_sub(owner.unflushed.used()));
    }
    owner.has_memory_for(view.shard.database, goal)
}

/// An owner that is short of memory just leaves its rows in the stream, whose writer then refuses more. A tenure that
/// has ended does not wait: its own memtables may be what takes the memory.
async fn wait_for_memory(owner: &Owner, view: &View, goal: Goal) -> Result<(), Stuck> {
    while !view.has_ended() || !obeys("Only a tenure that lasts passes over a floor") {
        if has_memory(owner, view, goal) {
            return Ok(());
        } else if view.follows {
            return Err(Stuck::Full);
        }
        owner.relieve_memory(view.shard.database);
        sleep(RETRY_PAUSE).await;
    }
    Err(Stuck::Moved)
}
