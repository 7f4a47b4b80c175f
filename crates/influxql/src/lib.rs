//! InfluxQL, with the answers of InfluxDB 1.6.
//!
//! 1. `syntax` parses a request into statements.
//! 2. `plan` resolves a `SELECT` against the schemas of its tables.
//! 3. `read` turns conditions into scans, and `run` has the owners of shards reduce what they can. It computes the
//!    rest one series at a time, as InfluxQL defines it: each call makes its own points, and then they make rows.
//! 4. `output` encodes the series as they come.
//!
//! No SQL is involved. A statement runs as a [`Job`] of the SQL engine, so it shares that engine's limits and threads.

mod erase;
mod formula;
mod index_names;
mod into;
mod manage;
mod output;
mod plan;
mod read;
mod request;
mod run;
mod show;
mod sought;
mod syntax;
mod time;
mod value;

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
pub use request::Parameters;
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Change, Refusal, Scope, SoughtRows, policy_database};
use windlass_sql::{Answer, Engine, Error, Job, Named, Params, Request, Result, Source};

use crate::output::{Batches, Layout, Series, Sink, encode};
use crate::plan::Plan;
use crate::read::{Databases, Replans};
use crate::show::Listed;
use crate::syntax::{Read, Select, Statement};

/// What InfluxQL reads with.
#[derive(Clone)]
pub struct InfluxQl {
    pub engine: Engine,
    pub source: Arc<dyn Source>,
}

/// Why a request failed, with the HTTP status that says what to do about it.
#[derive(Debug)]
pub struct Failure {
    pub status: u16,
    pub message: String,
}

pub type Outcome<T> = std::result::Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { status: error.status(), message: error.to_string() }
    }
}

impl From<&Refusal> for Failure {
    fn from(refusal: &Refusal) -> Self {
        Self {
            status: if matches!(refusal, Refusal::Gated(_)) { 503 } else { 400 },
            message: refusal.to_string(),
        }
    }
}

/// What the statements that do more than read need of a node, on behalf of one caller.
#[async_trait]
pub trait Host: Send + Sync {
    fn check_write(&self, catalog: &Catalog, database: &str) -> Outcome<()>;

    fn check_operator(&self) -> Outcome<()>;

    /// Called before the first statement of a request that does more than read. Fails if its client may have given up.
    async fn check_awaited(&self) -> Outcome<()>;

    /// As of now.
    async fn catalog(&self) -> Outcome<Arc<Catalog>>;

    /// Returns once every write to these databases whose client had gone by [`Self::catalog`] shows, or never will.
    async fn fence(&self, databases: &[DatabaseId]) -> Outcome<()>;

    /// Makes all of the changes, or none.
    async fn commit(&self, changes: Vec<Change>) -> Outcome<()>;

    /// As [`Catalog::may_lack_stranded_rows`].
    fn may_lack_stranded_rows(&self) -> bool;

    /// Notes what the last statement was to erase.
    async fn note_sought(&self, rows: Vec<SoughtRows>) -> Outcome<()>;

    /// Commits [`Catalog::notes_of_copy`].
    async fn note_copy(&self, sources: &BTreeSet<Scope>) -> Outcome<()>;

    /// The present, in nanoseconds since 1970, whatever this node's own clock says.
    async fn present_time(&self) -> Outcome<i64>;

    /// A time that has certainly passed, for a change of retention.
    async fn settled_time(&self) -> Outcome<i64>;

    /// Drops whichever there are of a database, its policies and the grants on them.
    async fn drop_database(&self, name: &str) -> Outcome<()>;

    /// The database that a write to this one and this policy goes to, if the caller may make it.
    async fn write_target(&self, database: &str, policy: Option<&str>) -> Outcome<WriteTarget>;

    /// Saves line protocol with times in nanoseconds, but for the rows that it says were refused.
    async fn write(&self, target: &WriteTarget, lines: Bytes) -> Outcome<Option<RefusedRows>>;
}

/// Where all the writes of a statement go.
pub struct WriteTarget {
    pub name: String,
    /// What had that name when the statement began.
    pub id: Option<DatabaseId>,
    /// Whether it is a policy that was not named. It then gives way to the next default if it is dropped.
    pub is_default: bool,
}

pub struct RefusedRows {
    pub count: u64,
    /// Of the first.
    pub reason: String,
}

impl InfluxQl {
    /// One statement's result as a single table, which is how InfluxDB 3's clients get it.
    pub async fn table(&self, database: &str, query: &str, params: Params) -> Result<Answer> {
        let statements = self.parse(database, query, params).await?;
        let named = named_by(&statements, database, None);
        let read = match <[_; 1]>::try_from(statements) {
            Ok([Statement::Read(Read::Select(select))]) if select.into.is_some() => {
                Err("send SELECT INTO to /query")
            }
            Ok([Statement::Read(read)]) => Ok(read),
            Ok(_) => Err("send this statement to /query"),
            Err(_) => Err("send one InfluxQL statement at a time"),
        };
        let (job, databases) = self.begin(database, None, query, &named).await?;
        let prepared = job.run(Prepared::new(read.map_err(invalid)?, databases, job.now())).await?;
        let tables = prepared.tables();
        let batches = encode(prepared, |prepared| Batches::new(prepared.layout().clone()));
        // Until the first batch, the statement may be planned again with other columns.
        let (first, rest) = job.run(batches.into_future().map(Ok)).await?;
        let first = first.expect("there is always a last piece")?;
        Ok(job.answer(first.schema(), stream::iter([Ok(first)]).chain(rest).boxed(), tables))
    }

    async fn parse(&self, database: &str, query: &str, params: Params) -> Result<Vec<Statement>> {
        if !syntax::may_compile_slowly(query) {
            return syntax::parse(query, &params);
        }
        // Who may see its text is not known until it is parsed, so it is listed without.
        let ((job, _), query) = (self.begin(database, None, "", &[]).await?, query.to_owned());
        job.run(async move { syntax::parse(&query, &params) }).await
    }

    async fn begin(
        &self,
        database: &str,
        policy: Option<&str>,
        query: &str,
        named: &[Named],
    ) -> Result<(Job, Databases)> {
        let listed =
            policy.filter(|it| !it.is_empty()).map_or(database.into(), |it| policy_database(database, it));
        let request = Request { database: listed, sql: query.into(), ..Request::default() };
        self.source.check_clock().await?;
        let job = self.engine.job(&*self.source, request, named.to_vec())?;
        let databases = Databases::new(&job, self.source.clone(), database, policy);
        Ok((job, databases))
    }
}

/// All that a request's text may speak of, given its `db` and `rp`.
fn named_by(statements: &[Statement], database: &str, policy: Option<&str>) -> Vec<Named> {
    let policy = policy.filter(|policy| !policy.is_empty());
    let names = statements.iter().flat_map(Statement::names);
    let distinct: BTreeSet<_> = names.map(|(db, rp)| (db.unwrap_or(database), rp.or(policy))).collect();
    distinct.into_iter().map(|(db, rp)| (db.into(), rp.map(String::from))).collect()
}

/// A statement whose columns are known, and whose rows are yet to be read.
enum Prepared {
    Select { plan: Box<Plan>, select: Box<Select>, databases: Databases, now: i64 },
    Show(Box<Listed>),
    Fixed(Layout, Option<Series>),
}

impl Prepared {
    async fn new(read: Read, databases: Databases, now: i64) -> Result<Self> {
        Ok(match read {
            Read::Select(select) => {
                databases.replans.allow();
                Self::select(select, databases, now).await?
            }
            Read::Show(show) => Self::Show(Listed::new(show, &databases, now).await?.into()),
            Read::Databases => manage::databases(&databases).await?,
            Read::Policies { database } => manage::policies(database, &databases).await?,
        })
    }

    async fn select(select: Box<Select>, databases: Databases, now: i64) -> Result<Self> {
        Ok(Self::Select { plan: Plan::new(&select, &databases, now).await?.into(), select, databases, now })
    }

    fn replans(&self) -> Replans {
        let Self::Select { databases, .. } = self else { return Replans::default() };
        databases.replans.clone()
    }

    fn layout(&self) -> &Layout {
        match self {
            Self::Select { plan, .. } => &plan.layout,
            Self::Show(listed) => &listed.layout,
            Self::Fixed(layout, _) => layout,
        }
    }

    fn tables(&self) -> Vec<Arc<windlass_catalog::TableSchema>> {
        let Self::Select { plan, .. } = self else { return Vec::new() };
        plan.schemas()
    }

    /// Gives the plan to run instead, if this one has met a newer schema. What `sink` has taken is then void.
    async fn run(self, sink: &mut dyn Sink) -> Result<Option<Self>> {
        match self {
            Self::Select { plan, select, databases, now } => match run::select(&plan, now, sink).await {
                Err(error) if databases.replans.take(&error) => {
                    return Self::select(select, databases, now).await.map(Some);
                }
                ran => ran?,
            },
            Self::Show(listed) => listed.run(sink).await?,
            Self::Fixed(_, Some(series)) => sink.take(&series).await?,
            Self::Fixed(_, None) => {}
        }
        Ok(None)
    }
}

fn invalid(message: impl Into<String>) -> Error {
    Error::Invalid(message.into())
}
