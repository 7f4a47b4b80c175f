//! What a node's shards report. Nothing here has a series for each shard or table.

use windlass_base::metrics::{Counter, Gauge, Histogram, Metrics};

pub(crate) struct ShardMetrics {
    pub points: Counter,
    pub replayed_bytes: Counter,
    pub takeover_seconds: Histogram,
    pub flushed_bytes: Counter,
    pub compacted_bytes: Counter,
    pub rolled_up_bytes: Counter,
    pub scans: Counter,
    pub follower_scans: Counter,
    pub follower_renewals: Counter,
    pub inherited_bytes: Counter,
    pub replayed_batches: Counter,
    pub ended_pins: Counter,
    pub followed_shards: Gauge,
    pub followed_bytes: Gauge,
    pub pinned_bytes: Gauge,
    pub shards: Gauge,
    pub unflushed_bytes: Gauge,
    pub compaction_backlog: Gauge,
    pub segments: Gauge,
    pub outdated_segments: Gauge,
    pub segment_bytes: Gauge,
    pub cache_bytes: Gauge,
    pub damaged_objects: Gauge,
}

impl ShardMetrics {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            points: metrics.counter("shard_points", "Points saved in this node's shards"),
            replayed_bytes: metrics.counter("wal_replayed_bytes", "Bytes replayed from earlier owners' WALs"),
            takeover_seconds: metrics
                .seconds("takeover_seconds", "Time from assignment to answering queries"),
            flushed_bytes: metrics.counter("flushed_bytes", "Bytes of segments written by flushes"),
            compacted_bytes: metrics.counter("compacted_bytes", "Bytes of segments written by compactions"),
            rolled_up_bytes: metrics.counter("rolled_up_bytes", "Bytes of segments written for rollups"),
            scans: metrics.counter("shard_scans", "Scans of one shard that this node began"),
            follower_scans: metrics.counter("follower_scans", "Scans that this node began as a follower"),
            follower_renewals: metrics.counter("follower_renewals", "Manifests that its followers read"),
            inherited_bytes: metrics
                .counter("inherited_bytes", "Bytes of rows that its followers handed to its tenures"),
            replayed_batches: metrics
                .counter("replayed_batches", "Batches that its tenures applied before they had caught up"),
            ended_pins: metrics.counter("ended_pins", "Pins of others that this node ended"),
            followed_shards: metrics.gauge("followed_shards", "Shards that this node follows"),
            followed_bytes: metrics
                .gauge("followed_bytes", "Bytes of unflushed rows that its followers hold"),
            pinned_bytes: metrics.gauge(
                "pinned_bytes",
                "Bytes of replaced segments and untrimmed slots that others may still read",
            ),
            shards: metrics.gauge("shards", "Shards that this node owns"),
            unflushed_bytes: metrics.gauge("unflushed_bytes", "Bytes of writes that are in no segment yet"),
            compaction_backlog: metrics.gauge("compaction_backlog", "Bytes of segments waiting to be merged"),
            segments: metrics.gauge("segments", "Segments of this node's shards"),
            outdated_segments: metrics
                .gauge("outdated_segments", "Segments of an older format that are still to be rewritten"),
            segment_bytes: metrics.gauge("segment_bytes", "Bytes of the segments of this node's shards"),
            damaged_objects: metrics.gauge(
                "damaged_objects",
                "Objects that this node's shards need, and found missing or damaged",
            ),
            cache_bytes: metrics
                .gauge("segment_cache_bytes", "Bytes of segments cached on disk or in memory"),
        }
    }
}
