//! What differs between one node's log and another's.

use windlass_base::{ClusterId, Level};
use windlass_catalog::{Limits, SUPPORTED_LEVEL};

use crate::Bookmark;

/// Settings for [`crate::Log::open`].
#[derive(Clone, Debug)]
pub struct LogConfig {
    /// The highest level this node supports, and the first level of a cluster that it founds.
    pub level: Level,
    /// The cluster that the bucket must hold, if the node knows.
    pub cluster: Option<ClusterId>,
    /// Whether to found a cluster in an empty bucket. Never done if `cluster` is set.
    pub create: bool,
    /// An entry that the log must have, unless its bucket has been restored since.
    pub bookmark: Option<Bookmark>,
    /// Whether it joins as a [query node](windlass_catalog::Catalog::is_query_node).
    pub query_node: bool,
    pub limits: Limits,
    /// Memory for table schemas.
    pub cache_bytes: usize,
    /// The coordinator writes a checkpoint after this many entries, or sooner if they are large.
    pub checkpoint_entries: usize,
    /// At least this many entries before the checkpoint's are left unpacked, for nodes that are starting.
    pub unpacked_entries: u64,
    /// In a cluster of more members than this, relays read the tail for the rest, and cache peers the checkpoint.
    pub direct_readers: usize,
    /// Up to this many members use their share of a nearby store before they ask a relay, which then takes
    /// longer than the store and saves no money.
    pub nearby_readers: usize,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            level: SUPPORTED_LEVEL,
            cluster: None,
            create: true,
            bookmark: None,
            query_node: false,
            limits: Limits::default(),
            cache_bytes: 256 << 20,
            checkpoint_entries: 128,
            unpacked_entries: 128,
            direct_readers: 8,
            nearby_readers: 256,
        }
    }
}
