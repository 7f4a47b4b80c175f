//! Sharing the memory for unflushed rows among databases.
//!
//! A database may take three quarters of what the others leave. So however slowly one database's burst is flushed, the
//! others have room, and they flush within it. One that has its node to itself keeps no room for others.

use std::sync::Arc;

use windlass_base::DatabaseId;

use crate::owner::Owner;
use crate::stream::Goal;
use crate::tenure::Tenure;

/// The share of the memory that is kept for fetches on which a query waits.
const KEPT_FOR_QUERIES: usize = 8;
/// A database that has less than this share of the memory is not flushed for the sake of its own room.
const WORTH_A_FLUSH: usize = 64;

fn allowance(left: usize) -> usize {
    left - left / 4
}

impl Owner {
    /// Whether a database's tenures may apply more rows.
    pub fn has_memory_for(&self, database: DatabaseId, goal: Goal) -> bool {
        let (used, ceiling) = (self.unflushed.used(), self.ceiling(goal));
        let is_within_share = |own: Vec<_>| {
            let held = held_by(&own);
            held < self.allowance_beside(held, goal)
        };
        used < allowance(ceiling)
            || used < ceiling && self.tenures_among_others(database).is_none_or(is_within_share)
    }

    /// Flushes a database's largest memtable if those that are not being flushed take half of what it is allowed, and
    /// likewise for the whole node.
    pub fn relieve_memory(&self, database: DatabaseId) {
        if self.unflushed.used() >= allowance(self.ceiling(Goal::Upkeep)) / 2
            && let Some(own) = self.tenures_among_others(database)
        {
            let allowed = self.allowance_beside(held_by(&own), Goal::Upkeep);
            flush_largest(&own, (allowed / 2).max(self.unflushed.limit() / WORTH_A_FLUSH));
        }
        self.relieve_node();
    }

    pub fn relieve_node(&self) {
        let half = self.unflushed.limit() / 2;
        if self.unflushed.used() >= half {
            flush_largest(&self.tenures(), half);
        }
    }

    fn ceiling(&self, goal: Goal) -> usize {
        let limit = self.unflushed.limit();
        if goal == Goal::Upkeep { limit - limit / KEPT_FOR_QUERIES } else { limit }
    }

    /// For a database that has `held` bytes.
    fn allowance_beside(&self, held: usize, goal: Goal) -> usize {
        allowance(self.ceiling(goal).saturating_sub(self.unflushed.used().saturating_sub(held)))
    }

    /// `None` if this node has no others.
    fn tenures_among_others(&self, database: DatabaseId) -> Option<Vec<Arc<Tenure>>> {
        let catalog = self.log.current();
        let shards = catalog.database(database).into_iter().flat_map(|it| it.shards());
        let own = Vec::from_iter(shards.filter_map(|shard| self.tenure_of(shard.id)));
        (own.len() < self.tenure_count()).then_some(own)
    }
}

fn held_by(tenures: &[Arc<Tenure>]) -> usize {
    tenures.iter().map(|it| it.contents.lock().buffers().map(|it| it.memory.bytes()).sum::<usize>()).sum()
}

/// Does nothing unless they have `bytes` between them that are not being flushed.
fn flush_largest(tenures: &[Arc<Tenure>], bytes: usize) {
    let sizes = Vec::from_iter(tenures.iter().map(|tenure| (tenure.live_bytes(), tenure)));
    if sizes.iter().map(|&(bytes, _)| bytes).sum::<usize>() >= bytes
        && let Some((_, largest)) = sizes.iter().max_by_key(|&&(bytes, _)| bytes)
    {
        largest.flush_wanted.notify_one();
    }
}
