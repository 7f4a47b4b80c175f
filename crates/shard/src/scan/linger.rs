//! Memtables that have been flushed, and that slow scans are still reading.
//!
//! Such a memtable stays charged to the memory for unflushed rows, so the bound holds whatever readers do. Writes
//! come first, though: when these take a third of it while more rows come or wait, the scans that hold them are broken off.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::{DatabaseId, ShardId};

use super::Scans;
use crate::owner::Owner;
use crate::stream::Goal;
use crate::view::Buffer;

/// Most scans end within this, and none is broken off sooner.
const GRACE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
pub(super) const SHARE_OF_UNFLUSHED: usize = 3;

/// Frees a buffer that has left its shard, now or once no scan reads it.
pub(crate) async fn release(owner: &Arc<Owner>, database: DatabaseId, shard: ShardId, buffer: Buffer) {
    let (is_read, freeing) = (buffer.memtable.is_read(), free(owner.clone(), database, shard, buffer));
    if is_read { drop(owner.env.spawn(freeing)) } else { freeing.await }
}

async fn free(owner: Arc<Owner>, database: DatabaseId, shard: ShardId, buffer: Buffer) {
    let (left, lingering) = (Instant::now(), &owner.scans.lingering);
    let _counted = lingering.reserve_anyway(buffer.memory.bytes());
    // A memtable is free only once its last reader has gone, and it may have hundreds.
    let mut at_once = 1_usize;
    let (mut used, mut is_wanted) = (owner.unflushed.used(), false);
    while buffer.memtable.is_read() {
        let before = std::mem::replace(&mut used, owner.unflushed.used());
        is_wanted = is_wanted || used > before || !owner.has_memory_for(database, Goal::Upkeep);
        if is_wanted && left.elapsed() >= GRACE && lingering.used() > lingering.limit() {
            owner.scans.break_off(at_once, shard, left);
            at_once = at_once.saturating_mul(2);
        }
        sleep(POLL).await;
    }
    // Freeing a hundred megabytes in small pieces would hold up acknowledgements.
    owner.env.compute(move || drop(buffer)).await;
}

impl Scans {
    /// Of the scans that can hold what left `shard` at `left`, ends those whose askers have been away longest.
    fn break_off(&self, count: usize, shard: ShardId, left: Instant) {
        self.pins.lock().retain(|key, (_, since)| key.1 != shard || *since > left);
        let cursors = self.cursors.lock();
        let holders = cursors.iter().filter(|(_, cursor)| cursor.shard == shard && cursor.opened <= left);
        let mut idlest: Vec<_> = holders.map(|(id, cursor)| (*cursor.asked_at.lock(), *id)).collect();
        drop(cursors);
        idlest.sort_unstable_by_key(|&(asked_at, id)| (asked_at, id.0));
        for (_, id) in idlest.into_iter().take(count) {
            tracing::warn!(%shard, "breaking off a slow scan, because writes need the memory that it holds");
            self.close(id);
        }
    }
}
