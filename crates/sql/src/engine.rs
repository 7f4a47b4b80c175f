//! The life of a query: admission, the choice of route, planning again, and the deadline.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::sql::sqlparser::ast::Statement;
use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::time::{Instant, timeout_at};
use windlass_base::metrics::Counter;
use windlass_base::{Budget, Env};

use crate::answer::Batches;
use crate::direct::{self, Direct, Simple};
use crate::general::{self, Names, Physical, Plain};
use crate::limits::QueryMemory;
use crate::parse::{Survey, Tokens};
use crate::pool::Pool;
use crate::push::Constants;
use crate::running::{Entry, Running};
use crate::session::Session;
use crate::{Answer, Error, Frames, Limits, Params, Result, Source, explain};

/// A query up to this long and this deep is parsed on the caller's thread, whose time and stack are precious.
const INLINE_SQL_BYTES: usize = 16 << 10;
const INLINE_DEPTH: usize = 200;
/// A direct query whose scan returns no more than this is finished on the caller's thread too.
const INLINE_FRAME_BYTES: usize = 256 << 10;
/// A scan can call for a new plan only the first time that it reads a table, so few are ever needed.
const MAX_PLANS: usize = 16;

/// A query and what it runs against.
#[derive(Debug, Clone, Default)]
pub struct Request {
    pub database: String,
    pub sql: String,
    pub params: Params,
}

/// How much of the engine's cleverness to use. Every route gives the same answer; the slower ones are there to
/// check and measure the faster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Route {
    /// Direct if possible, and otherwise general.
    #[default]
    Best,
    /// DataFusion's planner, with push-down.
    General,
    /// DataFusion alone, over every row of each table.
    Unassisted,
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
    env: Env,
    limits: Limits,
    memory: Budget,
    pool: Pool,
    direct_queries: Counter,
    general_queries: Counter,
}

type Rows = (SchemaRef, Batches);

impl Engine {
    pub fn new(env: &Env, limits: Limits) -> Self {
        let shared = Shared {
            state: general::shared_state(),
            running: Arc::new(Running::new(env, limits.concurrent)),
            env: env.clone(),
            limits,
            memory: Budget::new(limits.memory_bytes),
            pool: Pool::default(),
            direct_queries: env.metrics().counter("sql_direct_queries", "SQL queries that were one scan"),
            general_queries: env.metrics().counter("sql_general_queries", "SQL queries that needed a plan"),
        };
        Self { shared: Arc::new(shared), route: Route::Best }
    }

    /// The same engine, held to one route.
    #[must_use]
    pub fn with_route(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// Starts a query. It sees every write that was acknowledged, on any node, before this call.
    pub async fn query(&self, source: &dyn Source, request: Request) -> Result<Answer> {
        let (request, deadline) = (Arc::new(request), Instant::now() + self.shared.limits.time);
        let work = async {
            let session = self.begin(source, &request, deadline).await?;
            if request.sql.len() <= INLINE_SQL_BYTES {
                let tokens = Tokens::new(&request.sql, Some(&request.params))?;
                if tokens.depth <= INLINE_DEPTH {
                    return self.clone().run(tokens.parse()?, session).await;
                }
            }
            let engine = self.clone();
            let run = async move {
                engine.run(Tokens::new(&request.sql, Some(&request.params))?.parse()?, session).await
            };
            self.shared.pool.run(run).await
        };
        let (schema, batches) = timeout_at(deadline, work).await.map_err(|_| self.late())??;
        Ok(Answer { schema, batches, env: self.shared.env.clone() })
    }

    /// Plans a query without running it. If `request` has no parameters, they are all taken as NULL.
    pub async fn describe(&self, source: &dyn Source, request: Request) -> Result<Description> {
        let (request, deadline) = (Arc::new(request), Instant::now() + self.shared.limits.time);
        let work = async {
            let (session, engine) = (self.begin(source, &request, deadline).await?, self.clone());
            let describe = async move {
                let mut tokens =
                    Tokens::new(&request.sql, Some(&request.params).filter(|p| **p != Params::default()))?;
                let parameters = std::mem::take(&mut tokens.placeholders);
                Ok(Description { schema: engine.schema_of(&tokens.parse()?, &session).await?, parameters })
            };
            self.shared.pool.run(describe).await
        };
        timeout_at(deadline, work).await.map_err(|_| self.late())?
    }

    async fn begin(
        &self,
        source: &dyn Source,
        request: &Arc<Request>,
        deadline: Instant,
    ) -> Result<Arc<Session>> {
        let Shared { env, running, memory, limits, .. } = &*self.shared;
        let memory: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(memory, limits.query_memory_bytes));
        let now = env.wall_nanos();
        Ok(Arc::new(Session {
            _ticket: running.admit(Entry {
                request: request.clone(),
                started: now,
                memory: memory.clone(),
            })?,
            view: source.open(&request.database).await?,
            engine: self.shared.clone(),
            request: request.clone(),
            constants: Constants { now },
            memory,
            deadline,
        }))
    }

    async fn schema_of(&self, statement: &Statement, session: &Arc<Session>) -> Result<SchemaRef> {
        if let Statement::Explain { .. } = statement {
            return Ok(explain::schema());
        }
        let survey = Survey::of(statement)?;
        Ok(match self.bind(statement, &survey, session).await? {
            Some(mut direct) => direct.schemas().0,
            None => Plain::new(general::plan(statement, &survey, session, true).await?.schema().inner()).0,
        })
    }

    async fn run(self, statement: Statement, session: Arc<Session>) -> Result<Rows> {
        let survey = Survey::of(&statement)?;
        for _ in 0..MAX_PLANS {
            let Some(direct) = self.bind(&statement, &survey, &session).await? else {
                self.shared.general_queries.inc();
                return self.shared.pool.run(self.clone().run_general(statement, survey, session)).await;
            };
            if let Some(frames) = session.view.scan(&direct.fetch.scan).await? {
                self.shared.direct_queries.inc();
                return self.run_direct(direct, frames, session).await;
            }
        }
        Err(unsettled())
    }

    pub(crate) async fn bind(
        &self,
        statement: &Statement,
        survey: &Survey,
        session: &Arc<Session>,
    ) -> Result<Option<Direct>> {
        let Some(query) = Simple::of(statement).filter(|_| self.route == Route::Best) else {
            return Ok(None);
        };
        let table = session.view.table(&query.table).await?;
        Ok(table.and_then(|table| direct::bind(&query, survey, &table, &Names::new(session))))
    }

    /// Handing a result to other threads costs more than finishing a small one, so this looks at the size first.
    async fn run_direct(
        &self,
        mut direct: Direct,
        mut frames: Frames,
        session: Arc<Session>,
    ) -> Result<Rows> {
        let (mut head, mut bytes) = (Vec::new(), 0);
        let is_small = loop {
            let Some(frame) = frames.try_next().await? else { break true };
            bytes += frame.bytes();
            head.push(Ok(frame));
            if bytes > INLINE_FRAME_BYTES {
                break false;
            }
        };
        let (schemas, head) = (direct.schemas(), stream::iter(head));
        let schema = schemas.0.clone();
        if is_small {
            let batches: Vec<_> = direct.run(schemas, head.boxed(), session).try_collect().await?;
            return Ok((schema, stream::iter(batches).map(Ok).boxed()));
        }
        let batches = direct.run(schemas, head.chain(frames).boxed(), session.clone());
        Ok((schema, self.stream(batches, session)))
    }

    async fn run_general(self, statement: Statement, survey: Survey, session: Arc<Session>) -> Result<Rows> {
        if let Statement::Explain { statement, analyze, .. } = &statement {
            let report = explain::report(&self, statement, *analyze, &survey, &session).await?;
            return Ok((report.schema(), stream::iter([Ok(report)]).boxed()));
        }
        let (physical, batches) = self.start_general(&statement, &survey, &session).await?;
        let plain = Plain::new(&physical.plan.schema());
        let schema = plain.0.clone();
        let batches = batches.and_then(move |batch| future::ready(plain.convert(&batch)));
        Ok((schema, self.stream(batches.boxed(), session)))
    }

    pub(crate) async fn plan_general(
        &self,
        statement: &Statement,
        survey: &Survey,
        session: &Arc<Session>,
    ) -> Result<Physical> {
        let plan = general::plan(statement, survey, session, self.route != Route::Unassisted).await?;
        Ok(Physical::new(&plan, session).await?)
    }

    pub(crate) async fn start_general(
        &self,
        statement: &Statement,
        survey: &Survey,
        session: &Arc<Session>,
    ) -> Result<(Physical, Batches)> {
        for _ in 0..MAX_PLANS {
            let physical = self.plan_general(statement, survey, session).await?;
            if let Some(batches) = physical.start(session).await? {
                return Ok((physical, batches));
            }
        }
        Err(unsettled())
    }

    /// The query counts as running, and keeps its snapshots, until its last batch is computed.
    fn stream(&self, batches: Batches, session: Arc<Session>) -> Batches {
        let deadline = session.deadline;
        let batches = batches.inspect(move |_| {
            let _running = &session;
        });
        self.shared.pool.stream(batches.boxed(), deadline, self.late())
    }

    fn late(&self) -> Error {
        Error::Invalid(format!("the query ran for longer than its limit of {:?}", self.shared.limits.time))
    }
}

pub(crate) fn unsettled() -> Error {
    Error::Unavailable("the schema kept changing while the query was planned".into())
}
