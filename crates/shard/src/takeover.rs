//! Taking shards over. A crash, a planned move and a split all come here.
//!
//! 1. Claim the manifest. The old owner can flush no more. If it had a WAL of its own, as before there were
//!    streams, the claim notes where that ends.
//! 2. Replay any such WALs into buffers that rank below the stream's rows.
//! 3. Check that the tenure still lasts. A successor may have flushed and let the old WALs be deleted
//!    while this node was reading them, and then the replay has missed acknowledged writes.
//! 4. Answer queries, follow the stream and start to flush. A flush before the replay was done would take
//!    WALs off the manifest whose writes are in no segment.
//!
//! A shard that lacks an object for step 1 or 2 waits there for it, and the others go on.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use crate::damage::LOOK_AGAIN;
use crate::flush;
use crate::owner::Owner;
use crate::replay::{self, Heir};
use crate::sweep::Inherited;
use crate::tenure::Tenure;
use crate::view::Phase;
use windlass_base::{StreamPosition, insist};
use windlass_files::wal::Survey;
use windlass_files::{Error, Fenced};
use windlass_manifest::Unflushed;

/// How long a claimed shard waits for others' claims, so as to share their replay.
const GATHER_CLAIMS: Duration = Duration::from_millis(300);
/// The same after a planned move, which leaves so few slots that reading them again costs little.
const GATHER_CLAIMS_BRIEFLY: Duration = Duration::from_millis(30);
/// About two seconds of a busy node's WAL.
const FEW_SLOTS: u64 = 64;

/// How much WAL the earlier tenures left to replay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplaySize {
    Nothing,
    /// As after a planned move.
    Slight,
    Large,
}

impl ReplaySize {
    fn of(earlier: &[Unflushed]) -> Self {
        let slots = |it: &Unflushed| it.until.map_or(0, |until| until.0.saturating_sub(it.from.0));
        match earlier.iter().map(slots).reduce(|a, b| a + b) {
            None => Self::Nothing,
            Some(..=FEW_SLOTS) => Self::Slight,
            Some(_) => Self::Large,
        }
    }
}

/// A tenure whose manifest bears its epoch. Only [`claim`] makes one.
struct Claimed {
    tenure: Arc<Tenure>,
    /// The earlier tenures' logs.
    earlier: Vec<Unflushed>,
}

/// One that has replayed those, and was seen to last afterwards. Only [`recover`] makes one, and only it can serve.
struct Recovered {
    tenure: Arc<Tenure>,
    replay_size: ReplaySize,
}

/// Takes over shards that were assigned together, and so mostly come from one earlier owner.
pub(crate) async fn run(owner: Arc<Owner>, tenures: Vec<Arc<Tenure>>) {
    let wals = Arc::new(Survey::new(owner.bucket.clone()));
    let spawn_claim =
        |tenure: Arc<Tenure>| tenure.env.spawn(claim(owner.clone(), tenure.clone(), wals.clone()));
    let claims: FuturesUnordered<_> = tenures.into_iter().map(spawn_claim).collect();
    let mut claims = claims.filter_map(|claimed| std::future::ready(claimed.ok().and_then(Result::ok)));
    while let Some(first) = claims.next().await {
        let patience = match ReplaySize::of(&first.earlier) {
            ReplaySize::Nothing => Duration::ZERO,
            ReplaySize::Slight => GATHER_CLAIMS_BRIEFLY,
            ReplaySize::Large => GATHER_CLAIMS,
        };
        let (mut group, deadline) = (vec![first], Instant::now() + patience);
        while let Ok(Some(next)) = timeout_at(deadline, claims.next()).await {
            group.push(next);
        }
        owner.env.spawn(recover(owner.clone(), group, wals.clone()));
    }
}

async fn claim(owner: Arc<Owner>, tenure: Arc<Tenure>, wals: Arc<Survey>) -> Result<Claimed, Fenced> {
    let shard = &tenure.shard;
    let (id, epoch) = (shard.id, shard.epoch);
    let claim = || async {
        let _turn = owner.turns.claims.acquire().await;
        match owner.manifests(shard.database).claim(&owner.log.current(), shard, &wals).await {
            Err(Error::Damage(damage)) => Ok(Err(damage)),
            claimed => claimed.map(Ok),
        }
    };
    let stored = loop {
        match insist(&owner.env, &format!("claim shard {id}"), claim).await {
            Ok(claimed) => break claimed.inspect_err(|_| tenure.end())?,
            Err(damage) => {
                // A successor, or the drop of the database, may have let the object go.
                let catalog = insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await;
                if !owner.holds_in(&catalog, tenure.id()) {
                    tenure.end();
                    return Err(Fenced);
                }
                tenure.damaged(&owner, damage);
            }
        }
        sleep(owner.env.jitter(LOOK_AGAIN)).await;
    };
    tenure.mended();
    let earlier = stored.manifest.logs.iter().filter(|log| log.epoch != epoch).cloned().collect();
    let places = stored.manifest.streamed.clone();
    tenure.claimed(&owner, stored).await;
    crate::follower::heir::bequeath(&owner, &tenure, &places);
    Ok(Claimed { tenure, earlier })
}

async fn recover(owner: Arc<Owner>, group: Vec<Claimed>, wals: Arc<Survey>) {
    // The earlier owners are fenced now, but may have destroyed rows by a later time than this node knows.
    owner.clock.outdate();
    let heir = |Claimed { tenure, earlier }| (Heir::new(tenure, &earlier), ReplaySize::of(&earlier));
    let (mut heirs, mut sizes): (Vec<_>, Vec<_>) = group.into_iter().map(heir).unzip();
    loop {
        let tenures: Vec<_> = heirs.iter().map(|heir| heir.tenure.clone()).collect();
        tokio::select! {
            biased;
            _ = futures::future::join_all(tenures.iter().map(|tenure| tenure.env.cancelled())) => return,
            () = replay::run(&owner, &wals, &mut heirs) => {}
        }
        // The log is a stricter test than the manifest: whoever claims or drops a shard does so after an
        // entry that ends this tenure. And one read of it serves the whole group.
        let catalog = match windlass_base::obeys("Answer only if the claim is still the newest") {
            true => insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await,
            false => owner.log.current(),
        };
        let group = std::iter::zip(std::mem::take(&mut heirs), std::mem::take(&mut sizes));
        for (mut heir, replay_size) in group.filter(|(heir, _)| owner.holds_in(&catalog, heir.tenure.id())) {
            let Some(damage) = heir.damage.take() else {
                serve(&owner, Recovered { tenure: heir.tenure, replay_size });
                continue;
            };
            heir.tenure.damaged(&owner, damage);
            heirs.push(heir);
            sizes.push(replay_size);
        }
        if heirs.is_empty() {
            return;
        }
        sleep(owner.env.jitter(LOOK_AGAIN)).await;
    }
}

fn serve(owner: &Arc<Owner>, Recovered { tenure, replay_size }: Recovered) {
    // A manifest that has never flushed may be an old copy, and lists nothing by which a sweep could tell.
    let has_flushed = tenure.contents.lock().places.flushed() > StreamPosition::default();
    tenure.mended();
    let has_history = has_flushed || replay_size != ReplaySize::Nothing || !tenure.segments().is_empty();
    owner.upkeep.enrol(tenure.clone(), has_history.then(|| Inherited::of(owner, &tenure)));
    tenure.advance(Phase::Serving);
    owner.metrics.takeover_seconds.observe(tenure.began.elapsed().as_secs_f64());
    tenure.env.spawn(flush::run(owner.clone(), tenure.clone(), replay_size));
    tenure.env.spawn(crate::stream::run(owner.clone(), tenure.clone()));
}
