//! Every setting of a node.

use windlass_catalog::Part;
use windlass_cluster::ClusterConfig;
use windlass_ingest::ReceiverConfig;
use windlass_log::LogConfig;

/// Who a node is, and the settings of its parts.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Stays the same across restarts, so that the node gets its shards back.
    pub name: String,
    /// Where clients reach the node.
    pub url: String,
    pub version: String,
    pub zone: Option<String>,
    /// The schemas that its last run had in memory, to be loaded before it takes requests.
    pub familiar: Vec<Part>,
    pub log: LogConfig,
    pub cluster: ClusterConfig,
    pub shards: windlass_shard::Config,
    pub receiver: ReceiverConfig,
    pub site: windlass_standby::SiteConfig,
    /// Memory for the rows that change feeds have fetched.
    pub feed_bytes: usize,
}

impl NodeConfig {
    /// The defaults for a node whose parts may use `memory_bytes` in all.
    pub fn new(name: String, url: String, version: String, memory_bytes: usize) -> Self {
        let eighth = memory_bytes / 8;
        Self {
            name,
            url,
            version,
            zone: None,
            familiar: Vec::new(),
            site: Default::default(),
            log: LogConfig { cache_bytes: eighth, ..LogConfig::default() },
            cluster: ClusterConfig::default(),
            shards: windlass_shard::Config::with_memory(5 * eighth),
            feed_bytes: eighth / 2,
            receiver: ReceiverConfig {
                layout_cache_bytes: eighth,
                rows_bytes: eighth,
                ..ReceiverConfig::default()
            },
        }
    }
}
