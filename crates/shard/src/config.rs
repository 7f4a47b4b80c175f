//! What an operator may tune.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::Sandbox;

/// The settings of one node's shards. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Config {
    /// Memory for rows that are not yet in a segment. Flushes start early before half of this is taken, and
    /// a database that has its share leaves its rows in their streams.
    pub unflushed_bytes: usize,
    /// Bytes of decoded segment indexes.
    pub index_cache_bytes: usize,
    /// Bytes of segments kept in memory when there is no disk cache, or it cannot be written.
    pub memory_cache_bytes: usize,
    /// Bytes that compactions may hold, and as many again for large scans.
    pub working_bytes: usize,
    /// The most text that a query may read of one row.
    pub row_bytes: usize,
    /// All the memory that the process may use.
    pub process_bytes: usize,
    /// A folder for copies of segments. Nothing is lost with it.
    pub cache_dir: Option<PathBuf>,
    /// How much of the disk that folder may take.
    pub disk_cache_bytes: u64,
    /// Bytes of segments that may wait in the main bucket for the segment store. Beyond them, flushes wait too.
    pub segment_backlog_bytes: u64,
    pub streams: windlass_stream::Config,
    /// About how long a write stays unflushed. Each flush comes up to a quarter sooner or later.
    pub flush_interval: Duration,
    /// A shard with this many bytes of unflushed rows flushes early, which bounds its replay after a crash.
    pub flush_bytes: usize,
    /// So does one with this many series among them. A series' first row takes several times as long as another.
    pub flush_series: usize,
    /// Bytes of this node's replaced segments that pins may keep in the store. Beyond them, it ends the pins in its way.
    pub pinned_bytes: usize,
    /// How far back the past reaches, and the most bytes that it may take in the store.
    pub undo_window: Duration,
    pub past_bytes: u64,
    /// How long after a takeover the earlier owners are left to their own deletions.
    pub sweep_delay: Duration,
    /// A scan that has run for this long is shared with other nodes, whatever its pace, if the segments that it may read
    /// hold this many points. One that names values of a tag counts as holding none.
    pub scan_stalls_after: Duration,
    pub shared_scan_points: u64,
    /// For checking answers: scans are cut into slices of so many values, whatever the memory.
    pub slice_cost: Option<usize>,
    pub binding: windlass_segment::Binding,
    /// Where rows are tried that may have felled a shard's earlier owners.
    pub sandbox: Option<Arc<dyn Sandbox>>,
    /// Sees the size of each piece of a slot as it is applied. A test makes it panic, as a bug would.
    pub on_apply: fn(usize),
}

impl Config {
    /// The defaults for shards that may use `bytes` of memory in all.
    pub fn with_memory(bytes: usize) -> Self {
        Self {
            unflushed_bytes: bytes / 2,
            index_cache_bytes: bytes / 8,
            memory_cache_bytes: bytes / 8,
            working_bytes: bytes / 4,
            row_bytes: bytes / 5,
            process_bytes: usize::MAX,
            cache_dir: None,
            disk_cache_bytes: 8 << 30,
            segment_backlog_bytes: 1 << 30,
            streams: windlass_stream::Config::with_memory(bytes / 8),
            flush_interval: Duration::from_secs(60),
            flush_bytes: 512 << 20,
            flush_series: 4 << 20,
            pinned_bytes: 16 << 30,
            undo_window: Duration::from_secs(24 * 3600),
            past_bytes: u64::MAX,
            sweep_delay: Duration::from_secs(30),
            scan_stalls_after: Duration::from_millis(500),
            slice_cost: None,
            shared_scan_points: 1 << 30,
            binding: Default::default(),
            sandbox: None,
            on_apply: |_| {},
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self::with_memory(1 << 30)
    }
}
