//! The SQL statements that change something: views, tables without time, and `INSERT` into a measurement.
//!
//! Each runs in two steps. It is *prepared* like a query, from one view of the cluster and within a query's limits, and
//! whatever can be wrong with it shows there, where it has changed nothing. Then its [`Effect`] is committed to the catalog
//! together with its deed, on the condition that what it changes is still as it saw. If not, it begins again.

mod cast;
mod define;
mod edit;
mod insert;
mod load;
mod places;
mod series;
mod spell;
mod target;
mod turns;
mod values;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
pub use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use bytes::Bytes;
pub use cast::to_column;
pub use datafusion::sql::sqlparser::ast::ObjectName;
use datafusion::sql::sqlparser::ast::Statement;
use futures::{FutureExt, StreamExt, stream};
pub use spell::{create_table, create_view, quoted, type_name, type_named};
use tokio::time::{Instant, timeout};
use windlass_base::Env;
use windlass_catalog::{Change, Database, Deed, Scope};
use windlass_sql::{Answer, Engine, Error, Job, Pass, Permit, Request, Result, Source, View, count_schema};

use crate::series::Points;
use crate::target::Target;
pub use crate::target::exact_name;
use crate::turns::{Contender, Queues};

/// How long a failure is held back in order to note it in the audit trail.
const SEQUEL_PATIENCE: Duration = Duration::from_millis(500);

/// One caller's way to the cluster.
#[async_trait]
pub trait Host: Source {
    /// As [`Source::enter`], once earlier orders have their outcomes.
    async fn begin(&self, database: &str) -> Result<Box<dyn View>>;

    /// Fails unless the statement's permit holds. Gives false if the changes were refused because something that they name has changed or gone.
    async fn commit(&self, changes: Vec<Change>, permit: Option<&Permit>) -> Result<bool>;

    /// Commits [`windlass_catalog::Catalog::notes_of_copy`].
    async fn note_copy(&self, sources: &BTreeSet<Scope>) -> Result<()>;

    /// The present, unless the clocks are in doubt.
    async fn present_time(&self) -> Result<i64>;

    /// Whether the database's limit on series would take all of these.
    async fn has_room(&self, database: &Database, series: &[windlass_limits::SeriesHash]) -> Result<bool>;

    /// Saves lines in this very database. Gives how many were refused, if any, and why the first was. The token's rate can hold
    /// back only a statement's first.
    async fn write(&self, database: &Database, lines: Bytes, is_first: bool)
    -> Result<Option<(u64, String)>>;
}

/// Runs statements. A node needs one; it is cheap to clone.
#[derive(Clone)]
pub struct Statements {
    engine: Engine,
    queues: Arc<Queues>,
}

/// A statement that has taken effect.
pub struct Done {
    /// As PostgreSQL names it, such as `INSERT` or `DROP VIEW`.
    pub command: &'static str,
    pub rows: u64,
    job: Job,
}

/// What one attempt at a statement works with.
struct Context {
    env: Env,
    host: Arc<dyn Host>,
    pass: Pass,
    contender: Arc<Contender>,
}

/// What a prepared statement has left to do.
struct Effect {
    command: &'static str,
    target: Target,
    rows: u64,
    changes: Vec<Change>,
    /// To be written once those are made.
    points: Option<Points>,
}

/// Why an attempt has no [`Effect`].
enum Stop {
    Failed(Error),
    /// It has waited for another statement, and so must look again.
    Waited,
    /// It will look again once it has asked for a turn with this change.
    Asks(Box<Change>),
}

type Step<T = Effect> = Result<T, Stop>;

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Stop {
    /// The engine must see a failure, in order to tell if a limit caused it.
    fn failure_first<T>(step: Step<T>) -> Result<Step<T>> {
        if let Err(Self::Failed(error)) = step { Err(error) } else { Ok(step) }
    }
}

fn invalid<T, E: From<Error>>(why: impl Into<String>) -> Result<T, E> {
    Err(Error::Invalid(why.into()).into())
}

impl Statements {
    pub fn new(engine: Engine) -> Self {
        Self { engine, queues: Arc::default() }
    }

    /// Runs a statement for which [`windlass_sql::is_change`] holds.
    pub async fn execute(&self, host: Arc<dyn Host>, request: Request) -> Result<Done> {
        self.execute_watched(host, request, &AtomicBool::default()).await
    }

    /// The same for a caller that may drop it. It has then changed nothing, unless `may_have_acted` is set.
    pub async fn execute_watched(
        &self,
        host: Arc<dyn Host>,
        request: Request,
        may_have_acted: &AtomicBool,
    ) -> Result<Done> {
        self.run(host, request, None, may_have_acted).await
    }

    /// Adds rows to a table without time, or sets the given columns of those that have their keys. Each line of `rows` is a
    /// JSON array: first of the columns' names, and then of each row's values.
    pub async fn load(
        &self,
        host: Arc<dyn Host>,
        database: String,
        table: String,
        rows: Bytes,
    ) -> Result<Done> {
        let request = Request { database, sql: format!("(a load of {table})"), ..Request::default() };
        self.run(host, request, Some((table, rows)), &AtomicBool::default()).await
    }

    /// The columns of the table that an `INSERT` on `database` calls `table`, if there is one.
    pub async fn columns_to_write(
        &self,
        host: Arc<dyn Host>,
        database: &str,
        table: &ObjectName,
    ) -> Result<Option<SchemaRef>> {
        let request = Request {
            database: database.into(),
            sql: "(the columns of a table)".into(),
            ..Request::default()
        };
        let job = self.engine.job(&*host, request, Vec::new())?;
        let (pass, contender) =
            (job.pass(host.enter(database).await?), Contender::new(self.queues.clone()).into());
        let context = Context { env: self.engine.env().clone(), host, pass, contender };
        Ok(context.written(table).await?.columns())
    }

    async fn run(
        &self,
        host: Arc<dyn Host>,
        request: Request,
        load: Option<(String, Bytes)>,
        may_have_acted: &AtomicBool,
    ) -> Result<Done> {
        let (env, database) = (self.engine.env(), request.database.clone());
        host.check_clock().await?;
        let job = self.engine.job(&*host, request, Vec::new())?;
        let contender = Arc::new(Contender::new(self.queues.clone()));
        loop {
            let (pass, began) = (job.pass(host.begin(&database).await?), Instant::now());
            let (reads_clock, read) = (pass.reads_clock(), pass.tables_read());
            let context =
                Context { env: env.clone(), host: host.clone(), pass, contender: contender.clone() };
            let mut effect = match job.run(context.prepare(load.clone()).map(Stop::failure_first)).await? {
                Ok(prepared) => prepared,
                Err(Stop::Asks(turn)) => {
                    // Whatever becomes of the turn, the statement has not taken effect.
                    host.commit(vec![*turn], job.permit()).await.map_err(|error| match error {
                        Error::Unknown(_) => Error::Unavailable("the catalog is not answering".into()),
                        other => other,
                    })?;
                    continue;
                }
                Err(_) => continue,
            };
            // What these replace is gone for good, so they do not go by clocks that are in doubt.
            if matches!(effect.command, "DELETE" | "UPDATE") && reads_clock.load(Relaxed) {
                host.present_time().await?;
            }
            if let Some(points) = &mut effect.points {
                points.check_limits(env, &*host, &effect.target.database).await?;
            }
            let deed = effect.deed(env, &*host);
            let Effect { command, target, rows, mut changes, points } = effect;
            if !changes.is_empty() || points.is_some() {
                changes.push(Change::Record(deed.clone()));
                may_have_acted.store(true, Relaxed);
                if !host.commit(changes, job.permit()).await? {
                    may_have_acted.store(false, Relaxed);
                    contender.lost_after(began.elapsed()).await;
                    continue;
                }
            }
            if let Some(points) = points
                && let Err(error) = points.write(env, &*host, &target.database).await
            {
                // Its deed comes first, so that no row is without one. This needs no permit, whose loss may be the cause.
                let (nonce, time, action) =
                    (env.random(), env.wall_nanos(), format!("{} failed", deed.action));
                let sequel = Change::Record(Deed { nonce, time, action, ..deed });
                _ = timeout(SEQUEL_PATIENCE, host.commit(vec![sequel], None)).await;
                return Err(error);
            }
            let is_target = |scope: &Scope, name: &str| {
                scope.database() == Some(target.database.id) && name == target.name
            };
            let sources =
                BTreeSet::from_iter(read.lock().iter().filter(|it| !is_target(it.0, it.1)).map(|it| *it.0));
            if matches!(command, "INSERT" | "UPDATE") && rows > 0 && !sources.is_empty() {
                host.note_copy(&sources).await?;
            }
            return Ok(Done { command, rows, job });
        }
    }
}

impl Context {
    async fn prepare(self, load: Option<(String, Bytes)>) -> Step {
        match load {
            Some((table, rows)) => self.load(table, &rows).await,
            None => match self.pass.statement()? {
                Statement::CreateView(view) => self.create_view(view).await,
                Statement::CreateTable(table) => self.create_table(table).await,
                drop @ Statement::Drop { .. } => self.drop(drop).await,
                Statement::Insert(insert) => self.insert(insert).await,
                Statement::Update(update) => self.update(update).await,
                Statement::Delete(delete) => self.delete(delete).await,
                Statement::Truncate(truncate) => self.truncate(truncate).await,
                _ => invalid(define::ONLY_TABLES_AND_VIEWS),
            },
        }
    }
}

impl Effect {
    /// It has none of the statement's text, since the log keeps deeds for good.
    fn deed(&self, env: &Env, host: &dyn Host) -> Deed {
        let origin = host.origin();
        Deed {
            nonce: env.random(),
            time: env.wall_nanos(),
            token: origin.token.map(|token| token.name.clone()).unwrap_or_default(),
            address: origin.address.map(|address| address.to_string()).unwrap_or_default(),
            action: self.command.to_lowercase(),
            database: self.target.database.name.to_string(),
            table: self.target.name.clone(),
            detail: if self.rows > 0 { format!("{} rows", self.rows) } else { String::new() },
        }
    }
}

impl Done {
    /// One row, with the count.
    pub fn into_answer(self) -> Answer {
        let count = Arc::new(Int64Array::from(vec![self.rows as i64]));
        let row = RecordBatch::try_new(count_schema(), vec![count]).map_err(Error::from);
        self.job.settled(count_schema(), stream::iter([row]).boxed())
    }
}
