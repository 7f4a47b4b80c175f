//! Each database's share of this node, and what it has used.

use std::ops::AddAssign;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use windlass_base::{DatabaseId, HashMap};
use windlass_catalog::Database;
use windlass_quota::Pool;

/// Databases come and go, so past this many the idler half are forgotten.
const MAX_TENANTS: usize = 16_384;
/// No database has a longer name.
const MAX_NAME_BYTES: usize = 1024;
/// How many planned queries of one database may be on their way to a first row. More would only hold memory while
/// they waited for threads and for seats at the owners.
const STARTING_AT_ONCE: usize = 16;
/// The same for all the queries of a flood. More would fill the owners' cursors, and be sent again and again.
const FLOODING_AT_ONCE: usize = 16;
const RECENT: Duration = Duration::from_secs(60);

/// Whose share a request takes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Account {
    /// By its ID, since a name passes to the next tenant. Nodes before release 0.6.0 ask by the name.
    Database(DatabaseId, Arc<str>),
    /// For queries that name no database which their sender may read. It is in no report.
    Other(Box<str>),
}

impl Account {
    pub fn of(database: &Database) -> Self {
        Self::Database(database.id, database.name.clone())
    }

    pub fn other(name: &str) -> Self {
        Self::Other(name[..name.floor_char_boundary(MAX_NAME_BYTES)].into())
    }
}

pub(crate) struct Tenant {
    /// Its place in fair queues.
    pub key: u64,
    pub memory: Pool,
    pub starting: Arc<Semaphore>,
    pub flooding: Arc<Semaphore>,
    /// How many running queries take its share. Its usage counts those that read it.
    pub admitted: AtomicU64,
    used: Mutex<(Usage, Instant)>,
}

/// What one database has used of one node since that started, or of all nodes.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(default)]
pub struct Usage {
    pub queries: u64,
    pub refused_queries: u64,
    pub query_seconds: f64,
    pub running_queries: u64,
    pub query_memory_bytes: u64,
    pub writes: u64,
    pub refused_writes: u64,
    pub written_bytes: u64,
    pub write_wait_seconds: f64,
    pub write_cpu_seconds: f64,
    /// Means over about the last minute.
    pub queries_per_second: f64,
    pub written_bytes_per_second: f64,
}

/// What one write has cost the node that received it.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteUsage {
    pub bytes: u64,
    pub refused: bool,
    pub waited: Duration,
    pub cpu: Duration,
}

impl Usage {
    pub(crate) fn count_query(&mut self) {
        self.queries += 1;
        self.queries_per_second += 1.0 / RECENT.as_secs_f64();
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.queries += other.queries;
        self.refused_queries += other.refused_queries;
        self.query_seconds += other.query_seconds;
        self.running_queries += other.running_queries;
        self.query_memory_bytes += other.query_memory_bytes;
        self.writes += other.writes;
        self.refused_writes += other.refused_writes;
        self.written_bytes += other.written_bytes;
        self.write_wait_seconds += other.write_wait_seconds;
        self.write_cpu_seconds += other.write_cpu_seconds;
        self.queries_per_second += other.queries_per_second;
        self.written_bytes_per_second += other.written_bytes_per_second;
    }
}

impl Tenant {
    /// Reads or changes its figures, once the recent ones have faded by the time since the last call.
    pub fn usage<T>(&self, access: impl FnOnce(&mut Usage) -> T) -> T {
        let ((usage, since), now) = (&mut *self.used.lock(), Instant::now());
        let kept = (-now.duration_since(std::mem::replace(since, now)).div_duration_f64(RECENT)).exp();
        usage.queries_per_second *= kept;
        usage.written_bytes_per_second *= kept;
        access(usage)
    }

    pub fn starting_now(&self) -> usize {
        STARTING_AT_ONCE - self.starting.available_permits()
    }
}

/// The databases that this node has had requests for.
pub struct Tenants {
    memory: Pool,
    last_key: AtomicU64,
    by_account: RwLock<HashMap<Account, Arc<Tenant>>>,
}

impl Tenants {
    pub(crate) fn new(memory_bytes: usize) -> Self {
        Self { memory: Pool::new(memory_bytes), last_key: 0.into(), by_account: RwLock::default() }
    }

    /// What all the node's queries hold.
    pub(crate) fn memory_used(&self) -> usize {
        self.memory.used()
    }

    pub(crate) fn get(&self, account: Account) -> Arc<Tenant> {
        if let Some(tenant) = self.by_account.read().get(&account) {
            return tenant.clone();
        }
        let mut by_account = self.by_account.write();
        if by_account.len() >= MAX_TENANTS {
            let mut times: Vec<_> = by_account.values().map(|tenant| tenant.used.lock().1).collect();
            let middle = *times.select_nth_unstable(MAX_TENANTS / 2).1;
            by_account.retain(|_, tenant| Arc::strong_count(tenant) > 1 || tenant.used.lock().1 > middle);
        }
        let new = || Tenant {
            key: self.last_key.fetch_add(1, Relaxed),
            memory: self.memory.for_tenant(),
            flooding: Arc::new(Semaphore::new(FLOODING_AT_ONCE)),
            starting: Arc::new(Semaphore::new(STARTING_AT_ONCE)),
            admitted: 0.into(),
            used: Mutex::new((Usage::default(), Instant::now())),
        };
        by_account.entry(account).or_insert_with(|| Arc::new(new())).clone()
    }

    /// Counts a query that an [uncounted](crate::Engine::uncounted) engine has answered.
    pub fn answered(&self, database: &Database, took: Duration) {
        self.get(Account::of(database)).usage(|usage| {
            usage.count_query();
            usage.query_seconds += took.as_secs_f64();
        });
    }

    /// Begins all figures anew.
    pub fn forget(&self) {
        self.by_account.write().clear();
    }

    /// Counts a write.
    pub fn wrote(&self, database: &Database, write: WriteUsage) {
        self.get(Account::of(database)).usage(|usage| {
            usage.writes += 1;
            usage.refused_writes += u64::from(write.refused);
            usage.written_bytes += write.bytes;
            usage.written_bytes_per_second += write.bytes as f64 / RECENT.as_secs_f64();
            usage.write_wait_seconds += write.waited.as_secs_f64();
            usage.write_cpu_seconds += write.cpu.as_secs_f64();
        });
    }

    pub(crate) fn all(&self) -> Vec<(DatabaseId, Arc<str>, Usage)> {
        let of = |tenant: &Tenant| {
            let query_memory_bytes = tenant.memory.used_by_tenant() as u64;
            Usage { query_memory_bytes, ..tenant.usage(|usage| usage.clone()) }
        };
        let row = |(account, tenant): (&Account, &Arc<Tenant>)| match account {
            Account::Database(id, name) => Some((*id, name.clone(), of(tenant))),
            Account::Other(_) => None,
        };
        self.by_account.read().iter().filter_map(row).collect()
    }
}
