//! What queries may use.

use std::time::Duration;

/// Bounds on the queries that one node runs.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Working memory for all queries together. Past it the answer is 503.
    pub memory_bytes: usize,
    /// Working memory for one query. Past it the answer is 400.
    pub query_memory_bytes: usize,
    /// All the memory that the process may use.
    pub process_bytes: usize,
    /// From a query's arrival until its last row is taken.
    pub time: Duration,
    /// A piece of a plan that reads this many values is run in parts. Fewer take about as long as dividing them.
    pub values_for_parts: u64,
    /// Other nodes help with one that reads this many for each of this node's threads.
    pub values_for_help: u64,
    /// A query that takes this long is logged.
    pub slow: Duration,
    /// Queries that one database may run at once, and half of what all may. Past it the answer is 503.
    pub concurrent: usize,
}

impl Limits {
    /// Limits under which one query can take three quarters of `memory_bytes`.
    pub fn with_memory(memory_bytes: usize) -> Self {
        Self {
            memory_bytes,
            query_memory_bytes: memory_bytes / 4 * 3,
            process_bytes: usize::MAX,
            time: Duration::from_secs(120),
            values_for_parts: 200_000,
            values_for_help: 1_000_000,
            slow: Duration::from_secs(1),
            concurrent: 512,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::with_memory(512 << 20)
    }
}
