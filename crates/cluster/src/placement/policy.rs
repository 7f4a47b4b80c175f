//! What one home can carry, and the thresholds that follow from that.

use windlass_catalog::{Catalog, Member};
use windlass_shard::WATCHED_SHARE;

use crate::ClusterConfig;
use crate::loads::Loads;
use crate::strain::FULL;

/// The points a second that one core of a home parses, logs, applies and flushes, with their requests.
const POINTS_PER_CORE: f64 = 2.5e6;
/// One task cuts a home's slots and one thread serves its sockets, so more cores than this add little.
const USABLE_CORES: f64 = 5.0;
/// The share of a home that one shard may take. Its pieces take at most three quarters of that, and mostly half.
const SHARD_SHARE: f64 = 0.8;
/// A split takes a core for its flush and its replay. A home that has none beside its first must split long before it is
/// full, so that core counts for at most this much. A table with less is not worth a tag either.
const ON_FIRST_CORE: u64 = 250_000;
/// Applying and flushing so many new series a second takes about half of a core. One task applies a shard's rows, so more
/// cores than the second number do not help it.
const SERIES_PER_CORE: f64 = 3e5;
const CORES_PER_SHARD: f64 = 2.5;
/// A table is busy if a step of this size would split it.
const STEP: u64 = 10;

/// The settings, and what the steward takes every member to be like.
#[derive(Clone, Copy)]
pub(crate) struct Policy {
    pub config: ClusterConfig,
    pub cores: f64,
    pub is_store_billed: bool,
}

impl Policy {
    /// In points a second, as are the thresholds below.
    fn capacity(self) -> f64 {
        POINTS_PER_CORE * self.cores.min(USABLE_CORES)
    }

    pub fn homes_for(self, work: f64) -> usize {
        (work / self.capacity()).ceil() as usize
    }

    /// An owner with more work than this needs relief.
    pub fn limit(self) -> u64 {
        let whole = (self.capacity() * SHARD_SHARE) as u64;
        let further_cores = whole.saturating_sub((POINTS_PER_CORE * SHARD_SHARE) as u64);
        whole.min(ON_FIRST_CORE + further_cores * 5 / 4)
    }

    /// The share of a home's time that so much work should take.
    pub fn share_of(self, work: u64) -> f64 {
        FULL * work as f64 / self.limit().max(1) as f64
    }

    /// No shard is split for less work.
    pub fn floor(self) -> u64 {
        self.config.split_above.unwrap_or(self.limit())
    }

    /// No shard should have to flush more series a second.
    pub fn series_limit(self) -> u64 {
        (SERIES_PER_CORE * self.cores.min(CORES_PER_SHARD)) as u64
    }

    pub fn busy(self) -> u64 {
        (self.limit() / STEP).max(ON_FIRST_CORE)
    }

    /// The steward is told at once of a shard that leaps to more than this.
    pub fn surge_floor(self) -> u64 {
        self.floor().min(self.busy())
    }

    /// What a member is asked to sample above, so that the steward sees where to cut its hot shards, and the traffic of its busy ones.
    pub fn sample_floor(self, catalog: &Catalog, loads: &Loads, member: &Member) -> u64 {
        let dearness = catalog.shards_of(member.incarnation).map(|it| loads.dearness(it)).fold(1.0, f64::max);
        self.floor().min((self.busy() as f64 / WATCHED_SHARE / dearness) as u64)
    }
}
