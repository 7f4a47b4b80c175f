//! Replacing a primary's lost or rotten segments by a standby's copies.
//!
//! A switch cannot read all of a large bucket first. The site that has handed over still has what may have rotted here.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use windlass_catalog::records::REPRIEVE;
use windlass_repair::fault_in;
use windlass_shard::Shards;

use super::Primary;
use crate::Result;
use crate::message::{Request, contents};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// After a look that has mended nothing.
const REST: Duration = Duration::from_secs(20);
const FETCH_PATIENCE: Duration = Duration::from_secs(60);

impl Primary {
    pub(super) async fn keep_mending(&self, shards: Shards) {
        let mut catalogs = self.log.subscribe_topology();
        while catalogs
            .wait_for(|it| it.standbys().next().is_some() && it.level() >= REPRIEVE.level())
            .await
            .is_ok()
        {
            let keys = shards.damaged_segments();
            let mut is_of_use = keys.is_empty();
            for key in keys {
                is_of_use |= self.mend(&key, &shards).await == Ok(true);
            }
            sleep(if is_of_use { LOOK_EVERY } else { REST }).await;
        }
    }

    /// A segment's key only ever has the same bytes.
    async fn mend(&self, key: &str, shards: &Shards) -> Result<bool> {
        let catalog = self.log.current();
        for standby in Vec::from_iter(catalog.standbys().filter(|it| !it.nodes.is_empty())) {
            let node = &standby.nodes[self.env.random() as usize % standby.nodes.len()];
            let Ok(Some(body)) = self.fetch(&node.info.peer_address, key).await else { continue };
            let (cluster, owned, copy) = (catalog.cluster(), key.to_owned(), body.clone());
            let is_sound = self.env.compute(move || fault_in(cluster, &owned, &copy)).await.is_none();
            // It may have been dropped and deleted meanwhile.
            if is_sound && shards.damaged_segments().iter().any(|it| it == key) {
                self.site.bucket.segments().put(key, body).await?;
                tracing::warn!(key, "a damaged segment was replaced by the standby's copy");
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn fetch(&self, from: &str, key: &str) -> Result<Option<Bytes>> {
        let reply = self.site.call(from, &Request::Segment(key.into()), FETCH_PATIENCE).await?;
        Ok(contents!(reply, Objects)?.pop().flatten())
    }
}
