//! The queries that this node is running.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::TaskTracker;
use windlass_base::metrics::{Gauge, Histogram};
use windlass_base::{DatabaseId, Env, has_place};
use windlass_catalog::{Catalog, Database};
use windlass_quota::{Quota, call_outside};

use crate::home::databases_mentioned;
use crate::sample::Sample;
use crate::seat::{Claim, Usher};
use crate::tenants::{Account, Tenant, Tenants};
use crate::{Error, Limits, Origin, Permit, Request, Result, Witness};

/// So many queries of one database at once are a flood.
const FLOOD: u64 = 32;
/// How much of a query's text is logged, or listed for the whole cluster.
const SHOWN_BYTES: usize = 2000;

/// A database and a retention policy, as a query's text names them.
pub type Named = (String, Option<String>);

/// A database that a query reads, or that a statement changes or runs on.
struct Opened {
    id: DatabaseId,
    name: Arc<str>,
    tenant: Arc<Tenant>,
}

/// One query.
pub(crate) struct Entry {
    /// Unique in the cluster, but for chance.
    pub id: u64,
    pub request: Request,
    pub origin: Origin,
    /// Whose share it takes.
    pub tenant: Arc<Tenant>,
    /// Whether it adds to the totals of the databases that it reads.
    is_counted: bool,
    /// Whether it is a part of another node's query, which is listed and logged there.
    pub is_part: AtomicBool,
    /// `None` once it has ended.
    opened: Mutex<Option<Vec<Opened>>>,
    /// Its text may be that of a whole request, whose other statements read these.
    named: Vec<Named>,
    /// True while nobody knows whether its token still holds. The nodes' own token always does.
    doubt: Option<watch::Receiver<bool>>,
    /// In nanoseconds since 1970. It is the query's `now()`.
    pub started: i64,
    pub since: Instant,
    pub memory: Quota,
    /// The tasks that its operators have spawned. It is closed, so it can be waited for whenever they have ended.
    pub tasks: TaskTracker,
    time_limit: Duration,
    seat: Option<Claim>,
    /// Why it was ended from outside.
    ended: OnceLock<Error>,
    ending: Notify,
    pub witness: OnceLock<Witness>,
    /// Whether it is a query of SQL that has begun to answer.
    pub is_answered: AtomicBool,
}

impl Entry {
    /// [`Self::opens`] the database that `name` means, if the sender may read it. The query then ends if that grant does.
    pub fn opens_to_read(&self, catalog: &Catalog, name: &str, tenants: &Tenants) -> Result<()> {
        self.origin.token.iter().try_for_each(|permit| permit.read(catalog, name))?;
        catalog.database_meant(name).inspect(|database| self.opens(database, tenants));
        Ok(())
    }

    /// Files the query under a database, and counts it in that one's usage.
    pub fn opens(&self, database: &Database, tenants: &Tenants) {
        let mut opened = self.opened.lock();
        if let Some(opened) = opened.as_mut().filter(|all| all.iter().all(|it| it.id != database.id)) {
            let tenant = tenants.get(Account::of(database));
            tenant.usage(|usage| {
                usage.running_queries += 1;
                if self.is_counted {
                    usage.count_query();
                }
            });
            if let Some(witness) = self.witness.get().filter(|_| *database.name != self.request.database) {
                call_outside(|| witness(&self.request, &database.name));
            }
            opened.push(Opened { id: database.id, name: database.name.clone(), tenant });
        }
    }

    pub fn reads(&self, database: DatabaseId) -> bool {
        self.opened.lock().iter().flatten().any(|it| it.id == database)
    }

    /// A query's text can hold data, so it is shown only to those who may read all that it reads or names.
    pub fn is_shown_to(&self, viewer: &Origin, catalog: &Catalog) -> bool {
        let (may_read, hash) =
            (viewer.may_read(catalog), |it: &Origin| it.token.as_ref().map(|token| token.hash));
        hash(&self.origin) == hash(viewer)
            || self.opened.lock().iter().flatten().all(|it| may_read(&it.name))
                && databases_mentioned(&self.request.sql)
                    .iter()
                    .all(|it| catalog.database_meant(it).is_none() || may_read(it))
                && self.named.iter().all(|(name, policy)| may_read(&catalog.resolve(name, policy.as_deref())))
    }

    /// Waits while its token is in doubt. Results are handed out only after this.
    pub async fn vouched_for(&self) {
        if let Some(doubt) = self.doubt.as_ref().filter(|doubt| *doubt.borrow()) {
            _ = doubt.clone().wait_for(|is_in_doubt| !is_in_doubt).await;
        }
    }

    pub fn end(&self, why: Error) {
        _ = self.ended.set(why);
        self.memory.abandon();
        self.ending.notify_waiters();
    }

    /// Runs `work` until the query's time is up, or it is ended.
    pub async fn within_limits<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        if let Some(seat) = &self.seat {
            seat.granted().await?;
        }
        let late =
            || Error::Invalid(format!("the query ran for longer than its limit of {:?}", self.time_limit));
        let work = work.and_then(|outcome| self.vouched_for().map(|()| Ok(outcome)));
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
        let text = &self.request.sql[..self.request.sql.floor_char_boundary(SHOWN_BYTES)];
        &text[..crate::start_of_password(text).unwrap_or(text.len())]
    }
}

pub(crate) struct Running {
    env: Env,
    limits: Limits,
    /// It starts at random, short enough to type and for JavaScript to hold.
    next_id: AtomicU64,
    entries: Mutex<BTreeMap<u64, Arc<Entry>>>,
    pub doubt: watch::Sender<bool>,
    pub usher: Usher,
    pub sample: Sample,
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
            doubt: watch::Sender::new(false),
            usher: Usher::default(),
            sample: Sample::default(),
            count: env.metrics().gauge("sql_queries_running", "SQL queries that this node is running"),
            seconds: env.metrics().seconds("sql_query_seconds", "Time that SQL queries ran for"),
        }
    }

    pub fn admit(
        self: &Arc<Self>,
        mut request: Request,
        named: Vec<Named>,
        mut origin: Origin,
        tenant: Arc<Tenant>,
        is_counted: bool,
    ) -> Result<Ticket> {
        origin.token = origin.token.map(Permit::into_statements);
        let memory = tenant.memory.quota(self.limits.query_memory_bytes);
        if !request.params.is_empty() {
            // They last as long as the query, so the copy that it keeps is one that it is charged for.
            request.params = memory.run(|| request.params.clone())?;
        }
        let seat = self.usher.claim(&origin);
        let (mut entries, Limits { concurrent, time, .. }) = (self.entries.lock(), self.limits);
        if !has_place(concurrent, entries.len(), || tenant.admitted.load(Relaxed) as usize) {
            tenant.usage(|usage| usage.refused_queries += u64::from(is_counted));
            return Err(Error::Unavailable(format!(
                "this node is already running its limit of {concurrent} queries"
            )));
        }
        let is_of_flood = entries.len() as u64 >= FLOOD && tenant.admitted.load(Relaxed) >= FLOOD;
        if is_of_flood {
            self.env.give_way();
        }
        let id = self.next_id.fetch_add(1, Relaxed);
        memory.want_until(std::time::Instant::now() + time);
        tenant.admitted.fetch_add(1, Relaxed);
        let (opened, doubt) =
            (Mutex::new(Some(Vec::new())), origin.token.as_ref().map(|_| self.doubt.subscribe()));
        let (started, since, (ended, ending)) =
            (self.env.present_nanos(), Instant::now(), Default::default());
        let tasks = TaskTracker::new();
        tasks.close();
        let entry = Entry {
            id,
            request,
            origin,
            tenant,
            is_counted,
            is_part: false.into(),
            opened,
            named,
            doubt,
            started,
            since,
            memory,
            tasks,
            time_limit: time,
            seat,
            ended,
            ending,
            witness: OnceLock::new(),
            is_answered: false.into(),
        };
        let entry = entries.entry(id).or_insert(Arc::new(entry)).clone();
        self.count.inc();
        Ok(Ticket { running: self.clone(), entry, is_of_flood })
    }

    /// Oldest first.
    pub fn list(&self) -> Vec<Arc<Entry>> {
        self.entries.lock().values().filter(|it| !it.is_part.load(Relaxed)).cloned().collect()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (Self { running, entry, .. }, took) = (&*self, self.entry.since.elapsed());
        running.entries.lock().remove(&entry.id);
        running.count.dec();
        entry.seat.iter().for_each(Claim::give_up);
        running.seconds.observe(took.as_secs_f64());
        entry.tenant.admitted.fetch_sub(1, Relaxed);
        for Opened { tenant, .. } in entry.opened.lock().take().into_iter().flatten() {
            tenant.usage(|usage| {
                usage.running_queries -= 1;
                usage.query_seconds += if entry.is_counted { took.as_secs_f64() } else { 0.0 };
            });
        }
        if entry.is_answered.load(Relaxed) && entry.ended.get().is_none() {
            call_outside(|| running.sample.note(&entry.request, entry.origin.token_name(), took));
        }
        if took >= running.limits.slow && !entry.is_part.load(Relaxed) {
            // A late query may be refused memory at any moment, and the log is shared.
            call_outside(|| {
                tracing::warn!(
                    id = entry.id,
                    database = ?entry.request.database,
                    token = ?entry.origin.token_name(),
                    address = entry.origin.address.map(tracing::field::display),
                    seconds = took.as_millis() as f64 / 1e3,
                    ended = entry.ended.get().map(tracing::field::display),
                    query = ?entry.short_text(),
                    "slow query"
                )
            });
        }
    }
}
