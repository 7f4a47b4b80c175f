//! Moving a shard from its owner's WAL to a stream, once the level allows.
//!
//! The raise itself changes nothing. If it did, an owner that had not heard of it could take a write after the stream
//! had acknowledged another, and the older one would win. So the owner stops taking batches for good, waits for its
//! verdicts, and commits the switch on condition of its epoch. Its memtable stays.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::sleep;
use windlass_base::{insist, obeys};
use windlass_catalog::Change;
use windlass_catalog::records::STREAM_V1;

use crate::owner::Owner;
use crate::tenure::Tenure;

/// Owners switch one after another, this far apart. The first stream's load then grows no faster than it can be divided.
const OWNER_GAP: Duration = Duration::from_millis(300);

/// Returns once a tenure's shard is on a stream.
pub(super) async fn switch(owner: &Owner, tenure: &Tenure) {
    let _ = owner.log.subscribe_topology().wait_for(|catalog| catalog.level() >= STREAM_V1.level()).await;
    let catalog = owner.log.current();
    if catalog.route(&tenure.shard).is_some() {
        return;
    }
    let older = catalog.members().filter(|member| member.incarnation < owner.me).count();
    drop(catalog);
    sleep(OWNER_GAP * older as u32).await;
    tenure.follower.has_switched.store(true, SeqCst);
    if obeys("A switch waits for the owner's verdicts") {
        crate::write::verdicts_given(owner).await;
    }
    let (shard, expected) = tenure.id();
    insist(&tenure.env, "switch a shard to a stream", || {
        owner.log.commit(Change::SwitchToStream { shard, expected })
    })
    .await;
}
