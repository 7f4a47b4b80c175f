//! The queries that this node is running.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::Env;
use windlass_base::metrics::{Gauge, Histogram};
use windlass_quota::Quota;

use crate::{Error, Request, Result};

#[derive(Clone)]
pub(crate) struct Entry {
    pub request: Arc<Request>,
    /// By the wall clock, in nanoseconds.
    pub started: i64,
    pub memory: Quota,
}

pub(crate) struct Running {
    limit: usize,
    /// The last ID given out, and the queries by ID.
    entries: Mutex<(u64, BTreeMap<u64, Entry>)>,
    count: Gauge,
    seconds: Histogram,
}

/// A query's place among those running, given up on drop.
pub(crate) struct Ticket {
    running: Arc<Running>,
    id: u64,
    since: Instant,
}

impl Running {
    pub fn new(env: &Env, limit: usize) -> Self {
        Self {
            limit,
            entries: Mutex::default(),
            count: env.metrics().gauge("sql_queries_running", "SQL queries that this node is running"),
            seconds: env.metrics().seconds("sql_query_seconds", "Time that SQL queries ran for"),
        }
    }

    pub fn admit(self: &Arc<Self>, entry: Entry) -> Result<Ticket> {
        let (last_id, entries) = &mut *self.entries.lock();
        if entries.len() >= self.limit {
            return Err(Error::Unavailable(format!(
                "this node is already running its limit of {} queries",
                self.limit
            )));
        }
        *last_id += 1;
        entries.insert(*last_id, entry);
        self.count.inc();
        Ok(Ticket { running: self.clone(), id: *last_id, since: Instant::now() })
    }

    pub fn list(&self) -> Vec<(u64, Entry)> {
        self.entries.lock().1.iter().map(|(id, entry)| (*id, entry.clone())).collect()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.running.entries.lock().1.remove(&self.id);
        self.running.count.dec();
        self.running.seconds.observe(self.since.elapsed().as_secs_f64());
    }
}
