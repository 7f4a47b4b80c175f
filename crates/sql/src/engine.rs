//! The way in: admission, parsing and the deadline.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::MemoryPool;
use tokio::time::{Instant, timeout_at};
use windlass_base::metrics::Counter;
use windlass_base::{Budget, Env};

use crate::limits::QueryMemory;
use crate::parse::Tokens;
use crate::pool::Pool;
use crate::push::Constants;
use crate::route::Query;
use crate::running::{Entry, Running};
use crate::session::Session;
use crate::{Answer, Error, Limits, Params, Result, Route, Source, general};

/// A query up to this long and this deep is parsed on the caller's thread, which has little time or stack.
const INLINE_SQL_BYTES: usize = 16 << 10;
const INLINE_DEPTH: usize = 200;

/// A query and what it runs against.
#[derive(Debug, Clone, Default)]
pub struct Request {
    pub database: String,
    pub sql: String,
    pub params: Params,
}

/// What a query would return, and what it needs.
#[derive(Debug, Clone)]
pub struct Description {
    pub schema: SchemaRef,
    /// The names of its parameters, in order of appearance.
    pub parameters: Vec<String>,
}

/// Runs queries. A process needs one; it is cheap to clone.
#[derive(Clone)]
pub struct Engine {
    shared: Arc<Shared>,
    route: Route,
}

pub(crate) struct Shared {
    pub state: SessionState,
    pub running: Arc<Running>,
    pub env: Env,
    pub pool: Pool,
    pub direct_queries: Counter,
    pub general_queries: Counter,
    limits: Limits,
    memory: Budget,
}

impl Shared {
    pub fn late(&self) -> Error {
        Error::Invalid(format!("the query ran for longer than its limit of {:?}", self.limits.time))
    }
}

impl Engine {
    pub fn new(env: &Env, limits: Limits) -> Self {
        let shared = Shared {
            state: general::shared_state(),
            running: Arc::new(Running::new(env, limits.concurrent)),
            env: env.clone(),
            pool: Pool::default(),
            direct_queries: env.metrics().counter("sql_direct_queries", "SQL queries that were one scan"),
            general_queries: env.metrics().counter("sql_general_queries", "SQL queries that needed a plan"),
            limits,
            memory: Budget::new(limits.memory_bytes),
        };
        Self { shared: Arc::new(shared), route: Route::Best }
    }

    pub fn env(&self) -> &Env {
        &self.shared.env
    }

    /// The same engine, held to one route.
    #[must_use]
    pub fn with_route(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// Starts a query. It sees every write that was acknowledged, on any node, before this call.
    pub async fn query(&self, source: &dyn Source, request: Request) -> Result<Answer> {
        let tokens = |request: &Request| Tokens::new(&request.sql, Some(&request.params));
        let run = async |session: Arc<Session>| {
            if session.request.sql.len() <= INLINE_SQL_BYTES {
                let tokens = tokens(&session.request)?;
                if tokens.depth <= INLINE_DEPTH {
                    return Query::new(tokens.parse()?, session)?.run().await;
                }
            }
            let run = async move { Query::new(tokens(&session.request)?.parse()?, session)?.run().await };
            self.shared.pool.run(Box::pin(run)).await
        };
        self.within_limits(source, request, run).await
    }

    /// Plans a query without running it. If `request` has no parameters, they are all taken as NULL.
    pub async fn describe(&self, source: &dyn Source, request: Request) -> Result<Description> {
        let describe = async |session: Arc<Session>| {
            let Request { sql, params, .. } = &*session.request;
            let mut tokens = Tokens::new(sql, Some(params).filter(|params| **params != Params::default()))?;
            let parameters = std::mem::take(&mut tokens.placeholders);
            Ok(Description { schema: Query::new(tokens.parse()?, session)?.schema().await?, parameters })
        };
        self.within_limits(source, request, |session| self.shared.pool.run(describe(session))).await
    }

    async fn within_limits<T, F: Future<Output = Result<T>>>(
        &self,
        source: &dyn Source,
        request: Request,
        work: impl FnOnce(Arc<Session>) -> F,
    ) -> Result<T> {
        let Shared { env, running, memory, limits, .. } = &*self.shared;
        let (request, now, deadline) = (Arc::new(request), env.wall_nanos(), Instant::now() + limits.time);
        let memory: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(memory, limits.query_memory_bytes));
        let _ticket =
            running.admit(Entry { request: request.clone(), started: now, memory: memory.clone() })?;
        let work = async {
            let (view, engine) = (source.open(&request.database).await?, self.shared.clone());
            let (route, constants) = (self.route, Constants { now });
            work(Arc::new(Session { _ticket, engine, request, view, route, constants, memory, deadline }))
                .await
        };
        timeout_at(deadline, work).await.map_err(|_| self.shared.late())?
    }
}
