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
    /// Parts, passes and spills are sized for a query's memory over this.
    pub working_share: usize,
    /// To learn whether a tag has very many values, one series in so many is counted.
    pub sampled_one_in: u32,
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
            working_share: 1,
            sampled_one_in: 1 << 8,
            slow: Duration::from_secs(1),
            concurrent: 512,
        }
    }

    /// For checking answers: a few thousand series are divided, shuffled, spilled and lent as millions are.
    pub fn with_low_thresholds(self) -> Self {
        const WORKING_BYTES: usize = 4 << 20;
        let working_share = self.query_memory_bytes.div_ceil(WORKING_BYTES);
        Self { values_for_parts: 500, values_for_help: 0, working_share, sampled_one_in: 4, ..self }
    }

    /// What a query counts on when it chooses to divide or to spill.
    pub(crate) fn working_bytes(&self) -> usize {
        self.query_memory_bytes / self.working_share
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::with_memory(512 << 20)
    }
}
