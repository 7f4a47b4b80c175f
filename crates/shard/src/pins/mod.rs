//! Keeping segments for those who read them without owning their shard. See [`windlass_catalog::Pin`].
//!
//! By the catalog's tail, whoever may read a segment owns one of its shard's heirs, has a pin, or has lost the right. So
//! the node that would delete it knows whom to [`outlast`].

mod outlast;
mod tickets;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_catalog::PinId;
use windlass_gather::message::{HEARTBEAT, Release, Reply};

pub(crate) use self::outlast::{outlast, outlast_database};
pub(crate) use self::tickets::{Ticket, Tickets};
use crate::owner::Owner;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const SCAN_POLL: Duration = Duration::from_millis(50);

/// Ends this node's pins once it neither follows their shards nor has a scan from when it did, or owned them.
pub(crate) async fn end_spent(owner: Arc<Owner>) {
    // For each, the first ticket that cannot need it.
    let mut spent = BTreeMap::<PinId, u64>::new();
    loop {
        owner.env.doze(LOOK_EVERY).await;
        let catalog = owner.log.current();
        owner.reconcile();
        let unused = catalog.pins_of(owner.me).map(|pin| pin.id).filter(|&id| !owner.followers.uses(id));
        let next = |id| spent.get(&id).copied().unwrap_or_else(|| owner.tickets.next());
        spent = unused.map(|id| (id, next(id))).collect();
        let is_free = |&(id, &before): &(&PinId, &u64)| {
            !owner.tickets.any(before, |shard| id.shard.is_none_or(|pinned| pinned == shard.id))
        };
        let ends: Vec<_> = spent.iter().filter(is_free).map(|(id, _)| id.end()).collect();
        if !ends.is_empty()
            && let Err(error) = owner.log.commit(ends).await
        {
            tracing::info!(%error, "cannot end this node's pins yet");
        }
    }
}

/// Moves this node's views past what a peer has unlisted, and says whether an earlier scan is still running.
pub(crate) async fn release(
    owner: &Arc<Owner>,
    Release { holder, sequence, writers, before }: Release,
) -> Reply {
    if holder != owner.me || owner.log.catch_up(sequence).await.is_err() {
        return Reply::Moved(owner.log.current().sequence());
    }
    let may_list = |shard: &windlass_catalog::Shard| {
        writers.iter().any(|writer| shard.id == *writer || shard.ancestors.contains(writer))
    };
    if before.is_none() {
        owner.reconcile();
        for tenure in owner.tenures().iter().filter(|tenure| may_list(&tenure.shard)) {
            tenure.env.run(tenure.shows_last_change()).await;
        }
        if windlass_base::obeys("A follower reads the manifest before it lets go") {
            owner.followers.renew(&may_list).await;
        }
    }
    let before = before.unwrap_or_else(|| owner.tickets.next());
    let scans_end = async {
        while owner.tickets.any(before, may_list) {
            sleep(SCAN_POLL).await;
        }
    };
    timeout(HEARTBEAT, scans_end).await.map_or(Reply::StillReading { before }, |()| Reply::Released)
}
