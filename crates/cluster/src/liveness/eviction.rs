//! Putting members out of the cluster, this node included.

use std::sync::Arc;

use tokio::time::timeout;
use windlass_catalog::{Change, Member};

use super::Liveness;

/// If more than this many are silent together, none is evicted without a second inquiry.
pub(super) const MANY_SILENT: usize = 12;

impl Liveness {
    /// All in one intent, so that when two sides of a partition evict each other, one wins outright.
    pub(super) async fn evict(&self, members: &[Arc<Member>], reason: &str) {
        self.evict_past(members, members.iter(), reason).await;
    }

    pub(super) async fn evict_past(
        &self,
        members: &[Arc<Member>],
        unreachable: impl Iterator<Item = &Arc<Member>>,
        reason: &str,
    ) {
        if members.is_empty() {
            return;
        }
        for member in members {
            tracing::warn!(node = member.name, incarnation = %member.incarnation, reason, "evicting a node");
        }
        let evictions = members.iter().map(|member| Change::Evict { member: member.incarnation }).collect();
        self.commit(evictions, unreachable).await;
    }

    pub(super) async fn resign(&self, reason: &str) {
        tracing::warn!(reason, "this node gives up its membership");
        self.commit(vec![Change::Evict { member: self.me }], self.others(&self.log.current())).await;
    }

    /// Commits without waiting for any of `unreachable` to coordinate. A verdict goes stale, so it is not
    /// pressed for long: the next round decides afresh.
    async fn commit(&self, changes: Vec<Change>, unreachable: impl Iterator<Item = &Arc<Member>>) {
        self.log.suspect(unreachable.map(|member| member.incarnation));
        let outcome = timeout(self.node.timing.dead_cluster_wait(), self.log.commit(changes)).await;
        self.log.suspect([]);
        if let Ok(Err(error)) = outcome {
            tracing::info!(%error, "an eviction was not committed");
        }
    }
}
