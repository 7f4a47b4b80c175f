//! Tells this process's groups that have accepted a loss how far the root group's log has got. `group::fence` says why.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::revived;
use crate::beat::next_beat;
use crate::layout::GroupId;
use crate::peer::message::{Ask, Reply};
use crate::raft::ORIGIN;
use crate::router::Router;

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub async fn run(router: Arc<Router>) -> anyhow::Result<()> {
    loop {
        let wanting: Vec<_> =
            router.groups.all().into_iter().filter_map(|group| Some((group.wants_fence()?, group))).collect();
        if !wanting.is_empty()
            && let Some(index) = committed_by_root(&router).await
        {
            wanting.iter().for_each(|(era, group)| group.set_fence(*era, index));
        }
        for group in router.groups.all().into_iter().filter(|group| group.must_drop_revived()) {
            if revived::drop_own(&router, &group).await.is_ok() {
                group.set_may_hold_revived(false).await?;
            }
        }
        next_beat(LOOK_EVERY).await;
    }
}

/// Any majority will do, so that one broken link to the root group's leader holds up no keys.
async fn committed_by_root(router: &Router) -> Option<u64> {
    let replicas = router.peers.replicas(GroupId::ROOT);
    let committed = async |slot| match router.ask(slot, GroupId::ROOT, Ask::Account).await? {
        Reply::Account(account) if !account.forgetful && account.committed > ORIGIN => {
            Some(account.committed)
        }
        _ => None,
    };
    let mut answers: FuturesUnordered<_> = replicas.iter().copied().map(committed).collect();
    let mut heard = Vec::new();
    while 2 * heard.len() <= replicas.len() {
        heard.extend(answers.next().await?);
    }
    heard.into_iter().max().map(|entry| entry.index)
}
