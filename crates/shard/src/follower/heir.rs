//! A follower that stands by to become the owner, and then hands its rows to the tenure.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use windlass_base::{ShardId, StreamPosition};
use windlass_catalog::ShardRange;
use windlass_catalog::records::HEIRS;

use super::keep_up::FETCH_EVERY;
use super::{Declined, Follower, State};
use crate::owner::Owner;
use crate::stream::{self, Goal, Stuck};
use crate::tenure::Tenure;
use crate::view::{Buffer, Phase};

pub(crate) fn stand_by(owner: &Arc<Owner>, shards: &[ShardId]) {
    let catalog = owner.log.current();
    let shards = shards.iter().filter_map(|&id| catalog.shard(id));
    for shard in shards.filter(|it| it.owner != Some(owner.me) && catalog.level() >= HEIRS.level()) {
        let is_new = !owner.followers.by_shard.read().contains_key(&shard.id);
        let follower = owner.followers.of(owner, shard);
        follower.is_named.store(true, Relaxed);
        follower.is_used.fetch_and(!is_new, Relaxed);
    }
}

/// See [`crate::Shards::follow_until_level`].
pub(crate) async fn follow_until_level(owner: &Arc<Owner>, shards: &[ShardId]) -> bool {
    let keep_standing = async {
        loop {
            stand_by(owner, shards);
            sleep(FETCH_EVERY).await;
        }
    };
    let outcome = tokio::select! {
        biased;
        never = keep_standing => never,
        outcome = get_level(owner, shards) => outcome,
    };
    outcome.inspect_err(|why| tracing::info!(%why, "cannot follow a shard before its move")).is_ok()
}

/// Rows come while it catches up. It is level once all those, of all the shards, take no longer than its pause between fetches.
async fn get_level(owner: &Owner, shards: &[ShardId]) -> Result<(), Declined> {
    let find = |id| owner.followers.by_shard.read().get(id).cloned().ok_or(Declined::Moved);
    let followers = shards.iter().map(find).collect::<Result<Vec<_>, _>>()?;
    loop {
        // The tenure can use only the rows of a view that began where the last flush ended.
        let views =
            try_join_all(Vec::from_iter(followers.iter().map(|it| it.view_after(it.request_renewal()))));
        let (views, began) = (views.await?, Instant::now());
        let rest = Vec::from_iter(views.iter().map(|view| stream::catch_up(owner, view, Goal::Query)));
        match try_join_all(rest).await {
            _ if views.iter().any(|it| it.has_ended()) => {}
            Ok(_) if began.elapsed() <= FETCH_EVERY => return Ok(()),
            Ok(_) | Err(Stuck::Outrun) => {}
            Err(stuck) => return Err(stuck.into()),
        }
    }
}

/// Whether this node is claiming the follower's shard, and will then want its rows.
pub(super) fn is_awaited(owner: &Owner, follower: &Follower) -> bool {
    owner.tenure_of(follower.shard.id).is_some_and(|tenure| tenure.phase() == Phase::Claiming)
}

/// Gives a tenure that has just claimed its manifest, which has flushed as far as `places`, the rows that this node holds
/// as a follower. If the follower began at those very places, they are what the tenure would fetch and apply.
pub(crate) fn bequeath(owner: &Owner, tenure: &Tenure, places: &[(ShardRange, StreamPosition)]) {
    let Some(follower) = owner.followers.by_shard.read().get(&tenure.shard.id).cloned() else { return };
    let Some(view) = follower.view().filter(|_| owner.log.current().level() >= HEIRS.level()) else { return };
    let (mut held, mut contents) = (view.contents.lock(), tenure.contents.lock());
    let began_there = held.progress.as_ref().is_some_and(|it| it.places == places);
    // These rows have been applied here with no harm, so only their flush is untried. That runs off the event loop, and can
    // end a process but not silence it. If it may have, the rows are screened as they are fetched again.
    let has_owner_gone = follower.shard.owner.is_none_or(|former| owner.log.current().has_departed(former));
    let is_suspect = contents.is_on_probation && has_owner_gone;
    if !began_there || view.has_ended() || held.poison.is_some() || is_suspect {
        return;
    }
    // A scan that finds the memtable gone must find the view ended.
    follower.state.send_replace(State::Closed(Declined::Moved));
    view.end();
    if let Some(Buffer { memtable, memory, began }) = held.live.take() {
        owner.metrics.inherited_bytes.inc_by(memory.bytes() as u64);
        contents.live =
            Some(Buffer { memtable, memory: tenure.memory.reserve_anyway(memory.bytes()), began });
        tenure.written.notify_one();
    }
    (contents.places, contents.stamp) = (held.places.clone(), contents.stamp.max(held.stamp));
}
