//! A follower's own task, which alone reads its manifests and replaces its view.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::obeys;
use windlass_catalog::Catalog;
use windlass_catalog::records::FOLLOWERS;
use windlass_manifest::Manifest;

use super::{Declined, Follower, State};
use crate::owner::Owner;
use crate::stream::{self, Goal, Stuck};
use crate::view::{Phase, View};

/// How often it fetches when no scan does. The writer then still has the rows in memory.
pub(crate) const FETCH_EVERY: Duration = Duration::from_secs(1);
/// It ends after this long without a scan, and sooner once followers have three quarters of their memory.
const IDLE: Duration = Duration::from_secs(120);
const IDLE_WHEN_SHORT: Duration = Duration::from_secs(5);
/// An heir goes on for this long after it was last named, which outlasts a change of steward.
const STANDS_FOR: Duration = Duration::from_secs(15);
/// How long the shard's scans are declined after its follower has given up.
const REST: Duration = Duration::from_secs(3);
/// Each try at a shard that does not fit costs its writer a whole memtable.
const REST_WHEN_FULL: Duration = Duration::from_secs(60);

pub(super) async fn run(owner: Arc<Owner>, follower: Arc<Follower>) {
    let Err(why) = follow(&owner, &follower).await;
    tracing::debug!(shard = %follower.shard.id, %why, "a shard is no longer followed");
    follower.replace(&owner, State::Closed(why.clone()));
    match why {
        Declined::Idle => {}
        Declined::Full => sleep(REST_WHEN_FULL).await,
        _ => sleep(REST).await,
    }
    owner.followers.by_shard.write().remove(&follower.shard.id);
}

async fn follow(owner: &Arc<Owner>, follower: &Follower) -> Result<Infallible, Declined> {
    let underway = owner.log.underway();
    owner.log.commit(follower.pin.change()).await.map_err(failed)?;
    let keep_up = async {
        let mut requests = follower.requests.subscribe();
        loop {
            let served = *requests.borrow_and_update();
            let view = Box::pin(renew(owner, follower)).await?;
            follower.replace(owner, State::Open(view.clone(), served));
            tokio::select! {
                biased;
                _ = requests.changed() => {}
                outdated = Box::pin(fetch_until_outdated(owner, &view)) => outdated?,
            }
        }
    };
    tokio::select! {
        biased;
        why = unwanted(owner, follower, &underway) => Err(why),
        failure = keep_up => failure,
    }
}

async fn unwanted(owner: &Owner, follower: &Follower, underway: &windlass_log::Underway) -> Declined {
    let (mut used, memory) = (None, &owner.followers.memory);
    let mut named = None;
    loop {
        owner.env.doze(FETCH_EVERY).await;
        // A lowering waits for all that began before it, also if the level will still have followers.
        if owner.log.is_set_apart(underway) {
            return Declined::Lowered;
        }
        if follower.is_used.swap(false, Relaxed) {
            used = Some(Instant::now());
        }
        if follower.is_named.swap(false, Relaxed) {
            named = Some(Instant::now());
        }
        let is_within = |at: Option<Instant>, time| at.is_some_and(|at| at.elapsed() <= time);
        if is_within(named, STANDS_FOR) && super::heir::is_awaited(owner, follower) {
            continue;
        }
        let (catalog, is_short) = (owner.log.current(), memory.used() > memory.limit() / 4 * 3);
        if catalog.shard(follower.shard.id).is_none_or(|shard| shard.owner == Some(owner.me)) {
            return Declined::Moved;
        } else if catalog.level() < FOLLOWERS.level() {
            return Declined::Lowered;
        } else if !catalog.has_pin(follower.pin.id) {
            return Declined::Unpinned(follower.pin.id);
        } else if !is_within(named, STANDS_FOR)
            && !is_within(used, if is_short { IDLE_WHEN_SHORT } else { IDLE })
        {
            return Declined::Idle;
        }
    }
}

/// A view of the newest manifest that has caught up. If the owner has flushed that is a new one, and the old one answers
/// scans meanwhile.
async fn renew(owner: &Owner, follower: &Follower) -> Result<Arc<View>, Declined> {
    let mut last = follower.view();
    loop {
        let basis = owner.log.current();
        let manifest = read_manifest(owner, follower, &basis).await?;
        let has_its_places = |view: &Arc<View>| {
            view.contents.lock().progress.as_ref().is_some_and(|known| known.places == manifest.streamed)
        };
        let view = last.filter(has_its_places).unwrap_or_else(|| {
            let view = View::for_follower(owner, follower.shard.clone(), follower.view().as_deref());
            view.start_from(owner, &manifest);
            view.advance(Phase::Serving);
            Arc::new(view)
        });
        {
            let mut contents = view.contents.lock();
            contents.show(owner, &view.shard, &manifest);
            contents.basis = Some(basis);
        }
        match stream::catch_up(owner, &view, Goal::Query).await {
            Ok(_) => return Ok(view),
            Err(Stuck::Outrun) => last = Some(view),
            Err(stuck) => return Err(stuck.into()),
        }
    }
}

async fn read_manifest(owner: &Owner, follower: &Follower, basis: &Catalog) -> Result<Manifest, Declined> {
    // Otherwise the floor may have risen on an heir's flush.
    let shard = basis.shard(follower.shard.id).ok_or(Declined::Moved)?;
    owner.metrics.follower_renewals.inc();
    let manifests = owner.manifests(shard.database);
    // One that is no earlier than a trusted one needs no listing.
    let stored = match follower.trusted.load(Relaxed) {
        0 => None,
        trusted => (manifests.read_newest(shard.id, basis).await.map_err(failed)?)
            .filter(|it| it.manifest.counter >= trusted),
    };
    let stored = match stored {
        None => manifests.read_trusted(shard.id, basis).await.map_err(failed)?,
        later => later,
    };
    follower.trusted.store(stored.as_ref().map_or(0, |it| it.manifest.counter), Relaxed);
    // Only an owner makes a new shard's manifest, or replays an old WAL.
    let is_whole = |it: &Manifest| it.claimed.is_some() && it.logs.is_empty() && basis.route(shard).is_some();
    let manifest = stored.map(|stored| stored.manifest).filter(is_whole).ok_or(Declined::NotReady)?;
    let shown = follower.view().and_then(|view| view.contents.lock().progress.as_ref()?.contents);
    if shown != Some(manifest.contents())
        && obeys("A follower knows the catalog that its segments were written under")
    {
        // The owner may have left rows out by a later catalog, or a later time, than this node knows.
        owner.log.fresh().await.map_err(failed)?;
        owner.clock.outdate();
    }
    Ok(manifest)
}

/// The stream's writer notes a flush in the catalog before it trims. Nothing tells of a rollup or a repair, so the
/// manifest is also read once in each flush interval.
async fn fetch_until_outdated(owner: &Owner, view: &View) -> Result<(), Declined> {
    let until = Instant::now() + owner.env.jitter(owner.config.flush_interval);
    let is_behind = || {
        let noted = owner.log.current().progress(view.shard.database, view.shard.id);
        view.contents.lock().progress.as_ref().zip(noted).is_some_and(|(own, noted)| own.is_behind(&noted))
    };
    loop {
        owner.env.doze(FETCH_EVERY).await;
        if Instant::now() >= until || is_behind() {
            return Ok(());
        }
        match stream::catch_up(owner, view, Goal::Query).await {
            Ok(_) => {}
            Err(Stuck::Outrun) => return Ok(()),
            Err(stuck) => return Err(stuck.into()),
        }
    }
}

impl Follower {
    /// Ends the view that it had, unless `state` has it too.
    fn replace(&self, owner: &Arc<Owner>, state: State) {
        if let State::Open(former, _) = self.state.send_replace(state)
            && self.view().is_none_or(|view| !Arc::ptr_eq(&view, &former))
        {
            former.end();
            if let Some(buffer) = former.contents.lock().live.take() {
                let (owner, env, database, shard) =
                    (owner.clone(), &owner.env, self.shard.database, self.shard.id);
                env.spawn(async move { crate::scan::release(&owner, database, shard, buffer).await });
            }
        }
    }
}

fn failed(error: impl ToString) -> Declined {
    Declined::Failed(error.to_string())
}
