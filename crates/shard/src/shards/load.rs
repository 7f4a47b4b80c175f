//! What a node says of its shards' loads, for placement.

use tokio::time::Instant;
use windlass_base::{Epoch, ShardId};

use super::Shards;
use super::profile::Profile;
use crate::meter::Samples;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::view::Phase;

/// How much work a shard is.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardLoad {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// Averaged over the last 20 seconds or so, or since its last steep rise. It starts from zero with each tenure.
    pub points_per_second: f64,
    pub scans_per_second: f64,
    /// Those that its next flush gains, if that has many.
    pub series_per_second: f64,
    /// The memory of its unflushed rows.
    pub unflushed_bytes: u64,
    pub stored_bytes: u64,
    pub samples: Samples,
    /// The ancestors whose objects it still needs, or has yet to delete. `None` unless it is serving and lacks no object.
    pub inherits_from: Option<Vec<ShardId>>,
    /// Only at the level of partitions.
    pub profile: Option<Profile>,
}

impl Shards {
    pub fn loads(&self) -> Vec<ShardLoad> {
        self.loads_sampled_above(0.0)
    }

    /// With samples only for the shards that take more points a second than this.
    pub fn loads_sampled_above(&self, floor: f64) -> Vec<ShardLoad> {
        self.tenures().iter().map(|tenure| load(&self.0, tenure, floor)).collect()
    }

    /// Waits until a shard's points a second leap to over `floor`.
    pub async fn surge_above(&self, floor: impl Fn() -> f64) {
        let is_hot =
            |tenure: &Tenure| tenure.contents.lock().meter.take_surge().is_some_and(|rate| rate > floor());
        while self.tenures().iter().filter(|tenure| is_hot(tenure)).count() == 0 {
            self.0.surged.notified().await;
        }
    }
}

fn load(owner: &Owner, tenure: &Tenure, sampled_above: f64) -> ShardLoad {
    let (now, segments) = (Instant::now(), tenure.segments());
    let is_sound = tenure.phase() == Phase::Serving
        && tenure.damage().is_none()
        && segments.iter().all(|segment| segment.damage().is_none());
    let inherits_from = is_sound.then(|| tenure.inherits_from()).flatten();
    let stored_bytes = segments.iter().map(|segment| segment.part.bytes_in(&tenure.shard.region())).sum();
    let profile = Profile::of(owner, tenure, stored_bytes, sampled_above);
    let contents = tenure.contents.lock();
    let points_per_second = contents.meter.points_per_second(now);
    let series_per_second = contents.meter.series_per_second(now);
    ShardLoad {
        shard: tenure.shard.id,
        epoch: tenure.shard.epoch,
        points_per_second,
        scans_per_second: contents.meter.scans_per_second(now),
        series_per_second,
        unflushed_bytes: contents.buffers().map(|buffer| buffer.memory.bytes() as u64).sum(),
        stored_bytes,
        samples: if points_per_second > sampled_above || series_per_second > 0.0 {
            contents.meter.samples()
        } else {
            Samples::default()
        },
        inherits_from,
        profile,
    }
}
