//! What queries may use, and the accounting of their memory.

use std::fmt;
use std::time::Duration;

use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use windlass_base::{Budget, Reservation};

use crate::Error;

/// Bounds on the queries that one node runs.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Working memory for all queries together. Past it the answer is 503.
    pub memory_bytes: usize,
    /// Working memory for one query. Past it the answer is 400.
    pub query_memory_bytes: usize,
    /// From a query's arrival until its last row is taken.
    pub time: Duration,
    /// Queries running at once. Past it the answer is 503.
    pub concurrent: usize,
}

impl Limits {
    /// Limits under which one query can take three quarters of `memory_bytes`.
    pub fn with_memory(memory_bytes: usize) -> Self {
        Self {
            memory_bytes,
            query_memory_bytes: memory_bytes / 4 * 3,
            time: Duration::from_secs(120),
            concurrent: 512,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::with_memory(512 << 20)
    }
}

/// One query's share of the node's memory for queries.
pub(crate) struct QueryMemory {
    node: Budget,
    limit: usize,
    held: Mutex<Reservation>,
}

impl QueryMemory {
    pub fn new(node: &Budget, limit: usize) -> Self {
        Self { node: node.clone(), limit, held: Mutex::new(node.reserve_anyway(0)) }
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "query"
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.held.lock().absorb(self.node.reserve_anyway(more));
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        let mut held = self.held.lock();
        let left = held.bytes() - less;
        *held = self.node.reserve_anyway(0);
        held.absorb(self.node.reserve_anyway(left));
    }

    fn try_grow(&self, _: &MemoryReservation, more: usize) -> datafusion::common::Result<()> {
        let mut held = self.held.lock();
        if held.bytes().saturating_add(more) > self.limit {
            let advice = "narrow the time range, select fewer columns, or add a LIMIT";
            let message =
                format!("the query needs more than its {} MiB of memory: {advice}", self.limit >> 20);
            return Err(Error::Invalid(message).into());
        }
        if !held.try_grow(more) {
            return Err(
                Error::Unavailable("other queries are using all of this node's query memory".into()).into()
            );
        }
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.held.lock().bytes()
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit)
    }
}

impl fmt::Debug for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} of {} bytes", self.reserved(), self.limit)
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}
