//! The queries that this node is running.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use windlass_base::Env;
use windlass_base::metrics::{Gauge, Histogram};
use windlass_quota::Quota;

use crate::tenants::Tenant;
use crate::{Error, Limits, Origin, Request, Result};

/// A database with fewer queries than this is let in past the node's limit, up to twice that.
const FEW_QUERIES: u64 = 16;
/// So many queries of one database at once are a flood.
const FLOOD: u64 = 32;
/// How much of a query's text is logged, or listed for the whole cluster.
const SHOWN_BYTES: usize = 2000;

/// One query.
pub(crate) struct Entry {
    /// Unique in the cluster, but for chance.
    pub id: u64,
    pub request: Request,
    pub origin: Origin,
    pub tenant: Arc<Tenant>,
    /// By the wall clock, in nanoseconds.
    pub started: i64,
    pub since: Instant,
    pub memory: Quota,
    time_limit: Duration,
    /// Why it was ended from outside.
    ended: OnceLock<Error>,
    ending: Notify,
}

impl Entry {
    pub fn end(&self, why: Error) {
        _ = self.ended.set(why);
        self.memory.abandon();
        self.ending.notify_waiters();
    }

    /// Runs `work` until the query's time is up, or it is ended.
    pub async fn within_limits<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let late =
            || Error::Invalid(format!("the query ran for longer than its limit of {:?}", self.time_limit));
        let (ending, deadline) = (self.ending.notified(), self.since + self.time_limit);
        let outcome = tokio::select! {
            biased;
            () = ending => None,
            outcome = work, if self.ended.get().is_none() => Some(outcome),
            () = std::future::ready(()), if self.ended.get().is_some() => None,
            () = async { sleep_until(deadline).await } => None,
        };
        match (outcome, self.ended.get()) {
            (_, Some(why)) => Err(why.clone()),
            (Some(Err(_)) | None, None) if Instant::now() >= deadline => Err(late()),
            (outcome, None) => outcome.unwrap_or_else(|| Err(late())),
        }
    }

    pub fn short_text(&self) -> &str {
        &self.request.sql[..self.request.sql.floor_char_boundary(SHOWN_BYTES)]
    }
}

pub(crate) struct Running {
    env: Env,
    limits: Limits,
    /// It starts at random, short enough to type and for JavaScript to hold.
    next_id: AtomicU64,
    entries: Mutex<BTreeMap<u64, Arc<Entry>>>,
    count: Gauge,
    seconds: Histogram,
}

/// A query's place among those running, given up on drop.
pub(crate) struct Ticket {
    running: Arc<Running>,
    pub entry: Arc<Entry>,
    /// Its database has so many that it must not run beside the others' short queries.
    pub is_of_flood: bool,
}

impl Running {
    pub fn new(env: &Env, limits: Limits) -> Self {
        Self {
            env: env.clone(),
            limits,
            next_id: (env.random() >> 24).into(),
            entries: Mutex::default(),
            count: env.metrics().gauge("sql_queries_running", "SQL queries that this node is running"),
            seconds: env.metrics().seconds("sql_query_seconds", "Time that SQL queries ran for"),
        }
    }

    pub fn admit(self: &Arc<Self>, request: Request, origin: Origin, tenant: Arc<Tenant>) -> Result<Ticket> {
        let (mut entries, Limits { concurrent, time, .. }) = (self.entries.lock(), self.limits);
        let has_few = || tenant.usage(|usage| usage.running_queries) < FEW_QUERIES.min(concurrent as u64);
        if entries.len() >= concurrent && (entries.len() >= 2 * concurrent || !has_few()) {
            tenant.usage(|usage| usage.refused_queries += 1);
            return Err(Error::Unavailable(format!(
                "this node is already running its limit of {concurrent} queries"
            )));
        }
        let is_of_flood =
            entries.len() as u64 >= FLOOD && tenant.usage(|usage| usage.running_queries) >= FLOOD;
        if is_of_flood {
            self.env.give_way();
        }
        let id = self.next_id.fetch_add(1, Relaxed);
        let memory = tenant.memory.quota(self.limits.query_memory_bytes);
        memory.want_until(std::time::Instant::now() + time);
        tenant.began_query();
        let (started, since, (ended, ending)) = (self.env.wall_nanos(), Instant::now(), Default::default());
        let entry =
            Entry { id, request, origin, tenant, started, since, memory, time_limit: time, ended, ending };
        let entry = entries.entry(id).or_insert(Arc::new(entry)).clone();
        self.count.inc();
        Ok(Ticket { running: self.clone(), entry, is_of_flood })
    }

    /// Oldest first.
    pub fn list(&self) -> Vec<Arc<Entry>> {
        self.entries.lock().values().cloned().collect()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (Self { running, entry, .. }, took) = (&*self, self.entry.since.elapsed());
        running.entries.lock().remove(&entry.id);
        running.count.dec();
        running.seconds.observe(took.as_secs_f64());
        entry.tenant.usage(|usage| {
            usage.running_queries -= 1;
            usage.query_seconds += took.as_secs_f64();
        });
        if took >= running.limits.slow {
            tracing::warn!(
                id = entry.id,
                database = ?entry.request.database,
                token = ?entry.origin.token_name(),
                address = entry.origin.address.map(tracing::field::display),
                seconds = took.as_millis() as f64 / 1e3,
                ended = entry.ended.get().map(tracing::field::display),
                query = ?entry.short_text(),
                "slow query"
            );
        }
    }
}
