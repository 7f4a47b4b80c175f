//! A volume that is put back after its process has run without it, and so has replaced it.
//!
//! Such a disk joins anew if that can neither oust a running process nor destroy anything: its address must lead here,
//! and it must be merely old, which one that `--accept-loss` has given up is not. Any other exits, with its files as they are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;

use crate::group::Group;
use crate::peer::Peers;
use crate::peer::message::{Ask, Reply};
use crate::raft::{LogId, ORIGIN};
use crate::router::Router;

/// How long it waits for the others to greet it and to answer.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(200);

pub async fn run(router: Arc<Router>) -> anyhow::Result<()> {
    let peers = &router.peers;
    peers.until(|| peers.is_replaced()).await;
    let began = Instant::now();
    while peers.is_replaced() {
        let (roster, groups) = (peers.roster(), router.groups.all());
        let has_had_a_say = || groups.iter().any(|group| group.has_settled());
        if groups.is_empty() || has_had_a_say() || began.elapsed() > PATIENCE {
            peers.leave_to_successor();
        }
        let is_called = |group: &Arc<Group>| group.others().all(|slot| peers.calls_us(slot));
        if groups.iter().all(is_called)
            && !join_all(groups.iter().map(|group| is_merely_old(peers, group))).await.contains(&false)
            && !has_had_a_say()
        {
            tracing::warn!(
                "this process has run on another folder since it last had this one, which joins anew"
            );
            peers.join(&roster);
        } else {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
    peers.until(|| peers.is_replaced()).await;
    peers.leave_to_successor()
}

/// Whether another replica has all that this one has committed, and has gone past the rest with no accepted loss.
async fn is_merely_old(peers: &Peers, group: &Group) -> bool {
    let own = group.storage.account();
    for slot in group.others() {
        if let Some(Reply::Remains(state, _)) = peers.ask(slot, group.id, Ask::Remains).await {
            let has = |entry: LogId| entry == ORIGIN || state.includes(entry);
            let is_past = state.applied > own.had && state.applied.leader_id.era() == own.had.leader_id.era();
            if !own.forgetful && (has(own.had) || has(own.committed) && is_past) {
                return true;
            }
        }
    }
    false
}
