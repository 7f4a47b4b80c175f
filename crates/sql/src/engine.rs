//! The way in: admission, parsing and the deadline.

use std::borrow::Cow;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use arrow::datatypes::SchemaRef;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::Statement;
use futures::{StreamExt, stream};

use parking_lot::Mutex;
use windlass_base::metrics::Counter;
use windlass_base::{Env, step_aside};
use windlass_catalog::Database;
use windlass_quota::Quota;

use crate::bindings::Bindings;
use crate::described::Described;
use crate::direct::Quick;
use crate::general::Spills;
use crate::help::Help;
use crate::parse::{Parsed, Tokens};
use crate::pool::Pool;
use crate::push::Constants;
use crate::route::Query;
use crate::running::{Named, Running};
use crate::session::{Admitted, Session};
use crate::spent::Spent;
use crate::tenants::Account;
use crate::{
    Answer, Begun, Body, Error, Format, Job, Limits, Origin, Params, Result, Route, Source, Tenants, View,
    count_schema, general, is_change,
};

/// A query up to this long, with its parameters, and this deep is parsed on the caller's thread, which has little time or stack.
const INLINE_SQL_BYTES: usize = 16 << 10;
pub(crate) const INLINE_DEPTH: usize = 200;
/// The rows of tables without time are cached, up to the memory of all queries over this.
const ASSET_CACHE_SHARE: usize = 2;

/// A query and what it runs against.
#[derive(Debug, Clone, Default)]
pub struct Request {
    pub database: String,
    pub sql: String,
    pub params: Params,
}

impl Request {
    /// Its table, if it has one of the forms that devices and dashboards send, which take one scan and little planning.
    /// Also gives its text with this `now` written in, which has one meaning whatever the clock of the node that runs it.
    pub fn as_one_scan(&self, now: i64) -> Option<(Cow<'_, str>, String)> {
        let quick = Quick::read(&self.sql)?;
        let sql = quick.at(&self.sql, now)?;
        Some((quick.table, sql))
    }
}

/// What a query would return, and what it needs.
#[derive(Debug, Clone)]
pub struct Description {
    /// An error here may be only for want of the values of parameters.
    pub schema: Result<SchemaRef>,
    /// The names of its parameters, in order of appearance.
    pub parameters: Vec<String>,
}

/// Runs queries. A process needs one; it is cheap to clone.
#[derive(Clone)]
pub struct Engine {
    pub(crate) shared: Arc<Shared>,
    route: Route,
    is_counted: bool,
    lets_writers_in: bool,
}

pub(crate) struct Shared {
    pub state: SessionState,
    pub running: Arc<Running>,
    pub env: Env,
    pub pool: Pool,
    pub spills: Mutex<Spills>,
    pub direct_queries: Counter,
    pub quick_queries: Counter,
    pub general_queries: Counter,
    pub spills_to_bins: Counter,
    pub help: Help,
    pub limits: Limits,
    pub tenants: Tenants,
    pub bindings: Bindings,
    pub spent: Spent,
    pub described: Described,
    pub asset_pages: windlass_assets::Cache,
}

impl Engine {
    pub fn new(env: &Env, limits: Limits) -> Self {
        let pool = Pool::default();
        let shared = Shared {
            help: Help::new(env, pool.threads),
            state: general::shared_state(),
            running: Arc::new(Running::new(env, limits)),
            env: env.clone(),
            pool,
            spills: Mutex::default(),
            direct_queries: env.metrics().counter("sql_direct_queries", "SQL queries that were one scan"),
            quick_queries: env
                .metrics()
                .counter("sql_quick_queries", "Those of them that needed no syntax tree"),
            general_queries: env.metrics().counter("sql_general_queries", "SQL queries that needed a plan"),
            spills_to_bins: env
                .metrics()
                .counter("sql_spills", "Sides of joins, sets of groups and courses that went on in a file"),
            limits,
            tenants: Tenants::new(limits.memory_bytes),
            bindings: Bindings::default(),
            spent: Spent::default(),
            described: Described::default(),
            asset_pages: windlass_assets::Cache::new(limits.memory_bytes / ASSET_CACHE_SHARE)
                .within(limits.process_bytes),
        };
        Self { shared: Arc::new(shared), route: Route::Best, is_counted: true, lets_writers_in: false }
    }

    pub fn env(&self) -> &Env {
        &self.shared.env
    }

    /// Lets large sorts and groups go on in `folder`, which is emptied first.
    pub fn spill_to(&self, folder: &Path) -> Result<()> {
        *self.shared.spills.lock() = Spills::in_folder(folder)?;
        Ok(())
    }

    /// Bounds the files that all queries have in that folder at once.
    pub fn limit_spills_to(&self, bytes: u64) -> Result<()> {
        Ok(self.shared.spills.lock().limit_to(bytes)?)
    }

    /// What each database has used of this node.
    pub fn usage(&self) -> &Tenants {
        &self.shared.tenants
    }

    /// The same engine, held to one route.
    #[must_use]
    pub fn with_route(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// The same engine, for queries that another node may yet run itself. They count in no database's usage until
    /// [`Tenants::answered`] is called.
    #[must_use]
    pub fn uncounted(&self) -> Self {
        Self { is_counted: false, ..self.clone() }
    }

    /// The same engine, for drivers, which ask for versions and types before they insert. A token that may only write
    /// gets the answers that need no table.
    #[must_use]
    pub fn for_drivers(&self) -> Self {
        Self { lets_writers_in: true, ..self.clone() }
    }

    fn is_of_writer(&self, source: &dyn Source, request: &Request) -> bool {
        self.lets_writers_in && source.only_writes(&request.database)
    }

    async fn open(&self, source: &dyn Source, admitted: &Arc<Admitted>) -> Result<Arc<Session>> {
        let Request { database, sql, .. } = &admitted.request;
        let may_only_write = is_change(sql) || self.is_of_writer(source, &admitted.request);
        let view = if may_only_write { source.enter(database) } else { source.open(database) };
        Ok(self.session(admitted, view.await?))
    }

    /// Starts a query. It sees every write that was acknowledged, on any node, before this call.
    pub async fn query(&self, source: &dyn Source, request: Request) -> Result<Answer> {
        Ok(self.begin(source, request, None).await?.into_rows())
    }

    /// [`Self::query`] and then [`Answer::encode`], which for a small result costs less.
    pub async fn respond(&self, source: &dyn Source, request: Request, format: Format) -> Result<Body> {
        match self.begin(source, request, Some(format)).await? {
            Begun::Rows(answer) => Box::pin(answer.encode(format)).await,
            Begun::Encoded(bytes) => Ok(Body::Whole(bytes)),
        }
    }

    async fn begin(&self, source: &dyn Source, request: Request, format: Option<Format>) -> Result<Begun> {
        source.check_clock().await?;
        let admitted = self.admit(source, request, format)?;
        let (request, pool) = (&admitted.request, &self.shared.pool);
        let is_of_writer = self.is_of_writer(source, request);
        let in_full = || async {
            let start =
                |parsed: Arc<Parsed>, view| Query { parsed, session: self.session(&admitted, view) }.run();
            let Some(parsed) = parse_if_small(request, &self.shared.state)?.filter(|_| !is_of_writer) else {
                let session = self.open(source, &admitted).await?;
                return pool.run(&admitted, Box::pin(async { large(session)?.run().await })).await;
            };
            // System tables look at the view while their rows are read, which is too late to try again.
            if parsed.may_read_system_tables() {
                return Box::pin(start(parsed, source.open(&request.database).await?)).await;
            }
            source.read(&request.database, &|view| Box::pin(start(parsed.clone(), view))).await
        };
        let may_be_quick = self.route == Route::Best && request.params.dialect.is_none() && !is_of_writer;
        let quick = may_be_quick.then(|| Quick::read(&request.sql)).flatten();
        // Neither a device's latest reading nor an operator's search for the culprit waits behind a flood.
        let is_of_flood = admitted.ticket.is_of_flood
            && !quick.as_ref().is_some_and(Quick::is_lookup)
            && !request.sql.to_ascii_lowercase().contains("system.");
        let mut turn = None;
        let work = async {
            if is_of_flood {
                turn = Some((admitted.tenant.flooding.clone().acquire_owned().await, step_aside().await));
            }
            match &quick {
                Some(quick) => {
                    let attempt = |view| run_quickly(quick, self.session(&admitted, view));
                    source.read(&request.database, &|view| Box::pin(attempt(view))).await
                }
                None => Box::pin(in_full()).await,
            }
        };
        let wanted = Wanted(admitted.memory.clone());
        let begun = admitted.within_limits(work).await?;
        admitted.is_answered.store(true, std::sync::atomic::Ordering::Relaxed);
        Ok(match begun {
            Begun::Rows(mut answer) => {
                // A slow download does not keep its turn.
                let mut batches = answer.batches;
                let next = move |context: &mut Context<'_>| {
                    let item = ready!(batches.poll_next_unpin(context));
                    _ = (turn.take(), &wanted);
                    Poll::Ready(item)
                };
                answer.batches = stream::poll_fn(next).boxed();
                Begun::Rows(answer)
            }
            encoded => encoded,
        })
    }

    /// Plans a query without running it. If `request` has no parameters, they are all taken as NULL.
    pub async fn describe(&self, source: &dyn Source, request: Request) -> Result<Description> {
        let admitted = self.admit(source, request, None)?;
        let work = async {
            let session = self.open(source, &admitted).await?;
            let describe = async move {
                let Request { sql, params, .. } = &session.admitted.request;
                let mut tokens = Tokens::new(sql, Some(params).filter(|given| !given.is_empty()))?;
                let parameters = std::mem::take(&mut tokens.placeholders);
                let planned = async {
                    if is_change(sql) {
                        return tokens.change().map(|_| count_schema());
                    }
                    let parsed = Parsed::new(tokens.parse(&session.engine.state)?)?;
                    Query { parsed, session: session.clone() }.schema().await
                };
                match planned.await {
                    Err(error @ Error::Invalid(_)) if params.is_empty() && !parameters.is_empty() => {
                        Ok(Description { schema: Err(error), parameters })
                    }
                    schema => Ok(Description { schema: Ok(schema?), parameters }),
                }
            };
            self.shared.pool.run(&admitted, Box::pin(describe)).await
        };
        let _wanted = Wanted(admitted.memory.clone());
        admitted.within_limits(work).await
    }

    /// Plans a query as far as its types, and gives those of the expressions that are [`crate::probed`], by their tags.
    pub async fn probe(&self, source: &dyn Source, request: Request) -> Result<Vec<crate::Probed>> {
        let admitted = self.admit(source, request, None)?;
        let work = async {
            let session = self.open(source, &admitted).await?;
            let types = async move { crate::probe::types(&large(session.clone())?.parsed, &session).await };
            self.shared.pool.run(&admitted, Box::pin(types)).await
        };
        let _wanted = Wanted(admitted.memory.clone());
        admitted.within_limits(work).await
    }

    /// Has `look` see a statement as it is written, within a query's limits. It opens no database.
    pub async fn inspect<T: Send + 'static>(
        &self,
        source: &dyn Source,
        request: Request,
        look: impl FnOnce(Statement) -> T + Send + 'static,
    ) -> Result<T> {
        let named = vec![(request.database.clone(), None)];
        let job = self.job(source, request, named)?;
        let admitted = job.admitted.clone();
        let seen = async move {
            let Request { sql, params, .. } = &admitted.request;
            Tokens::new(sql, Some(params))?.any_statement().map(look)
        };
        job.run(seen).await
    }

    /// Admits a query that the caller will plan and run. Its text is only listed, to those who may read all that is `named`.
    pub fn job(&self, source: &dyn Source, request: Request, named: Vec<Named>) -> Result<Job> {
        let witness = source.note(&request);
        let tenant = source.tenant(&request.database);
        let admitted = self.enter(source.origin(), tenant.as_deref(), request, named, None)?;
        _ = witness.map(|it| admitted.witness.set(it));
        Ok(Job { wanted: Wanted(admitted.memory.clone()), admitted, engine: self.shared.clone() })
    }

    fn admit(&self, source: &dyn Source, request: Request, format: Option<Format>) -> Result<Arc<Admitted>> {
        let witness = source.note(&request);
        let tenant = source.tenant(&request.database);
        let admitted = self.enter(source.origin(), tenant.as_deref(), request, Vec::new(), format)?;
        _ = witness.map(|it| admitted.witness.set(it));
        // So it is listed there even while it waits for its turn.
        tenant.inspect(|database| admitted.opens(database, &self.shared.tenants));
        Ok(admitted)
    }

    fn enter(
        &self,
        origin: Origin,
        tenant: Option<&Database>,
        request: Request,
        named: Vec<Named>,
        format: Option<Format>,
    ) -> Result<Arc<Admitted>> {
        let sender = origin.token.as_ref().map_or(&request.database, |token| &token.name);
        let tenant = self.shared.tenants.get(tenant.map_or_else(|| Account::other(sender), Account::of));
        let ticket = self.shared.running.admit(request, named, origin, tenant, self.is_counted)?;
        Ok(Arc::new(Admitted { constants: Constants { now: ticket.entry.started }, ticket, format }))
    }

    fn session(&self, admitted: &Arc<Admitted>, view: Box<dyn View>) -> Arc<Session> {
        Arc::new(Session::new(&self.shared, self.route, admitted, view, true))
    }
}

/// Parses the query in full after all if it does not suit its table, or that has just changed.
async fn run_quickly(quick: &Quick<'_>, session: Arc<Session>) -> Result<Begun> {
    let table = session.view.table(&quick.table).await?;
    if let Some(direct) = table.and_then(|table| quick.bind(&table, session.admitted.constants))
        && let Some(begun) = session.start_direct(direct).await?
    {
        session.engine.quick_queries.inc();
        return Ok(begun);
    }
    // Its tree is shallow, so it may be made on this thread.
    Box::pin(async { large(session)?.run().await }).await
}

/// Held for a query's caller. Once it is dropped, steps that do not yield end too.
pub(crate) struct Wanted(pub Quota);

impl Drop for Wanted {
    fn drop(&mut self) {
        self.0.abandon();
    }
}

fn parse_if_small(request: &Request, functions: &SessionState) -> Result<Option<Arc<Parsed>>> {
    if request.sql.len() > INLINE_SQL_BYTES || request.params.dialect.is_some() {
        return Ok(None);
    }
    let tokens = Tokens::new(&request.sql, Some(&request.params))?;
    (tokens.depth <= INLINE_DEPTH && tokens.bytes <= INLINE_SQL_BYTES)
        .then(|| Parsed::new(tokens.parse(functions)?))
        .transpose()
}

/// Parses a query of any size. Its tree must be made and dropped on the pool.
fn large(session: Arc<Session>) -> Result<Query> {
    let request = &session.admitted.request;
    let tokens = Tokens::new(&request.sql, Some(&request.params))?;
    Ok(Query { parsed: Parsed::new(tokens.parse(&session.engine.state)?)?, session })
}
