//! What makes a shard heavy besides its writes, and where it would be cut for that.

use windlass_base::{Env, HashMap};
use windlass_catalog::records::PARTITION;
use windlass_catalog::{Position, Shard, wire_struct};
use windlass_manifest::Part;

use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::traffic::Traffic;

/// A small scan takes its owner about as long as applying and flushing this many points.
pub const POINTS_PER_SCAN: u64 = 1_000;
/// No shard is split for its size while it has at most this many series, and this many bytes.
pub const SPLIT_SERIES: u64 = 2_000_000;
pub const SPLIT_BYTES: u64 = 16 << 30;
/// The traffic of a database's only shard is sent once it has this share of the load above which the steward wants samples.
pub const WATCHED_SHARE: f64 = 0.25;
/// A database's shards together send about this many samples of each kind, and each at least the second number.
const SENT_SAMPLES: usize = 1024;
const MIN_SENT_SAMPLES: usize = 24;
const STORED_SAMPLES: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    /// About how many series its fullest set of segments has.
    pub series: u64,
    /// Where its stored bytes lie. Only for a shard that may be large enough to split.
    pub stored: Vec<Position>,
    /// Only for a shard that is busy, or one of several.
    pub traffic: Traffic,
}

wire_struct!(Profile { series, stored, traffic });

impl Profile {
    /// `None` below the level of partitions, unless the shard has yet to be cut by hash again.
    pub(super) fn of(owner: &Owner, tenure: &Tenure, stored_bytes: u64, sampled_above: f64) -> Option<Self> {
        let (catalog, shard, segments) = (owner.log.current(), &tenure.shard, tenure.segments());
        let is_wanted = catalog.level() >= PARTITION.level() || !shard.order.groups().is_empty();
        let shards = catalog.database(shard.database).filter(|_| is_wanted)?.shards().len();
        let (raw, region) = (segments.iter().filter(|it| it.part.summary.rollup.is_none()), shard.region());
        let parts = Vec::from_iter(raw.map(|it| (&it.part, it.part.bytes_in(&region))));
        let series = series(&parts);
        let is_large = series > SPLIT_SERIES || stored_bytes > SPLIT_BYTES;
        let stored = if is_large { stored(&owner.env, shard, &parts) } else { Vec::new() };

        let (meter, now) = (&tenure.contents.lock().meter, tokio::time::Instant::now());
        let work = meter.points_per_second(now) + meter.scans_per_second(now) * POINTS_PER_SCAN as f64;
        let is_watched = shards > 1 || work > sampled_above * WATCHED_SHARE;
        let count = if is_watched { (SENT_SAMPLES / shards).max(MIN_SENT_SAMPLES) } else { 0 };
        let Traffic { rows, scans } = &meter.sampler.traffic;
        let (rows, scans) =
            (rows.iter().take(count).cloned().collect(), scans.iter().take(count).cloned().collect());
        Some(Self { series, stored, traffic: Traffic { rows, scans } })
    }
}

/// A set has each of its series once. Each part comes with its bytes in the shard.
fn series(parts: &[(&Part, u64)]) -> u64 {
    let mut by_set = HashMap::<u64, f64>::default();
    for &(Part { summary, .. }, bytes) in parts.iter().filter(|it| it.0.volume.is_none()) {
        *by_set.entry(summary.id.set).or_default() +=
            summary.series as f64 * bytes as f64 / summary.bytes.max(1) as f64;
    }
    by_set.into_values().fold(0.0, f64::max) as u64
}

/// Draws from segments by their bytes. Only a segment's first and last table are known to have rows, and a table that is
/// worth cutting fills many segments.
fn stored(env: &Env, shard: &Shard, parts: &[(&Part, u64)]) -> Vec<Position> {
    let stride = (parts.iter().map(|it| it.1).sum::<u64>() / STORED_SAMPLES as u64).max(1);
    let (mut positions, mut before) = (Vec::new(), 0);
    for &(Part { summary, .. }, bytes) in parts {
        for draw in before / stride..(before + bytes) / stride {
            let table = *if draw % 2 == 0 { summary.tables.start() } else { summary.tables.end() };
            let Some(run) = shard.places(table).map(|places| places.run(places.by())) else { continue };
            positions
                .push(shard.order.at(table, run.start() + env.random() % (run.end() - run.start()).max(1)));
        }
        before += bytes;
    }
    positions
}
