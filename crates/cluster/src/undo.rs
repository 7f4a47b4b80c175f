//! Making drops and shortened retentions final, once the time to undo them has run out.

use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{Env, Incarnation};
use windlass_catalog::Intent;
use windlass_log::Log;
use windlass_shard::Shards;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The most that one entry makes final, since every node applies it at once.
const MAX_AT_ONCE: usize = 256;

/// Runs on every member, and acts on the steward.
pub(crate) async fn finalize_overdue(env: Env, log: Log, me: Incarnation, shards: Shards) {
    loop {
        sleep(LOOK_EVERY).await;
        let (catalog, own_time) = (log.current(), env.wall_nanos());
        // It cannot be taken back, so this node's clock alone does not decide it.
        if catalog.is_steward(me)
            && catalog.overdue(own_time).next().is_some()
            && shards.settled_time().await.is_ok()
        {
            let overdue: Vec<_> =
                catalog.overdue(shards.clock().for_undoing()).take(MAX_AT_ONCE).map(Intent::from).collect();
            let count = overdue.len();
            match log.commit_all(overdue).await {
                Ok(_) if count == 0 => {}
                Ok(_) => tracing::info!(count, "made drops or shortened retentions final"),
                Err(error) => tracing::info!(count, %error, "could not make drops final yet"),
            }
        }
    }
}
