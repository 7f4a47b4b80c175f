//! `/query`: several statements in, and one JSON document out.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use windlass_catalog::Change;
use windlass_sql::{Body, Error, Job, Named, Params, Request};

use crate::output::{Epoch, Json, Layout, encode};
use crate::read::Databases;
use crate::syntax::{Erase, Manage, Read, Statement};
use crate::{Failure, Host, InfluxQl, Outcome, Prepared, erase, into, invalid, manage, named_by};

/// An answer is held back up to this size, so that an error can still take a statement's place or set the status.
const HELD_BYTES: usize = 256 << 10;
/// How often a statement that erases is worked out, if its policies are dropped or its rows hidden meanwhile.
const MAX_ERASURE_PLANS: usize = 8;

/// The parameters of `/query`.
#[derive(Debug, Default, Deserialize)]
pub struct Parameters {
    q: Option<String>,
    db: Option<String>,
    rp: Option<String>,
    epoch: Option<String>,
    /// A JSON object.
    params: Option<String>,
}

impl Parameters {
    /// These, with any that they lack taken from `other`. Clients divide them between the URL and a form.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self {
            q: self.q.or(other.q),
            db: self.db.or(other.db),
            rp: self.rp.or(other.rp),
            epoch: self.epoch.or(other.epoch),
            params: self.params.or(other.params),
        }
    }
}

type Pieces = BoxStream<'static, windlass_sql::Result<Vec<u8>>>;

impl InfluxQl {
    /// The answer to `/query`. As in InfluxDB 1, a statement that can never run gets an `error` in its place, and ends
    /// the list. One that fails after some of its rows have been sent breaks the stream off.
    pub async fn json(self, host: Arc<dyn Host>, mut given: Parameters, is_post: bool) -> Outcome<Body> {
        let query = given.q.as_deref().ok_or_else(|| invalid("the parameter q is missing"))?;
        let params = given.params.take().map_or(Ok(Params::default()), |json| Params::from_json(&json))?;
        let statements = self.parse(given.db.as_deref().unwrap_or(""), query, params).await?;
        // Not every statement has a job that would note it, and a later one may run while the answer is going out.
        let database = given.db.clone().unwrap_or_default();
        self.source.note(&Request { database, sql: query.into(), ..Request::default() });
        if statements.iter().any(erases) {
            is_post.then_some(()).ok_or_else(|| invalid("a statement that can erase data needs POST"))?;
            host.check_operator()?;
        }
        if !statements.iter().all(only_reads) {
            host.check_awaited().await?;
        }
        let named = named_by(&statements, given.db.as_deref().unwrap_or(""), given.rp.as_deref());
        let (epoch, statements) =
            (given.epoch.as_deref().unwrap_or("").parse()?, statements.into_iter().enumerate());
        let text = b"{\"results\":[".to_vec();
        let mut answer = Answer {
            runner: Runner { influxql: self, host, given, named, epoch, effect: Effect::Nothing },
            statements,
            text,
            current: None,
        };
        if answer.fill().await? {
            return Ok(Body::Whole(answer.text.into()));
        }
        let head = Bytes::from(std::mem::take(&mut answer.text));
        let rest = stream::try_unfold(Some(answer), async |answer| {
            let Some(mut answer) = answer else { return Ok(None) };
            let is_done = answer.fill().await.map_err(|failure| Error::Unavailable(failure.message))?;
            Ok(Some((Bytes::from(std::mem::take(&mut answer.text)), (!is_done).then_some(answer))))
        });
        Ok(Body::Stream(stream::iter([Ok(head)]).chain(rest).boxed()))
    }
}

fn only_reads(statement: &Statement) -> bool {
    match statement {
        Statement::Read(Read::Select(select)) => select.into.is_none(),
        Statement::Read(_) => true,
        Statement::Erase(_) | Statement::Manage(_) => false,
    }
}

fn erases(statement: &Statement) -> bool {
    use Manage::{AlterPolicy, DropDatabase, DropPolicy};
    matches!(
        statement,
        Statement::Erase(_) | Statement::Manage(DropDatabase { .. } | DropPolicy { .. } | AlterPolicy(_))
    )
}

struct Answer {
    runner: Runner,
    /// Those that have not begun, each with its number.
    statements: std::iter::Enumerate<std::vec::IntoIter<Statement>>,
    /// What has not been sent.
    text: Vec<u8>,
    current: Option<Pieces>,
}

impl Answer {
    /// Writes until there is enough to send. Says whether the answer is complete.
    async fn fill(&mut self) -> Outcome<bool> {
        // Where the current statement's series begin, if none of them has been sent.
        let mut start = None;
        while self.text.len() < HELD_BYTES {
            let step = if let Some(pieces) = &mut self.current {
                pieces.try_next().await.map_err(Failure::from).map(|piece| match piece {
                    Some(piece) => self.text.extend(piece),
                    None => (self.current, _) = (None, self.text.push(b'}')),
                })
            } else if let Some((number, statement)) = self.statements.next() {
                self.text.extend(
                    format!("{}{{\"statement_id\":{number}", if number > 0 { "," } else { "" }).bytes(),
                );
                start = Some(self.text.len());
                self.runner.start(statement).await.map(|pieces| self.current = Some(pieces))
            } else {
                self.text.extend(b"]}\n");
                return Ok(true);
            };
            let effect = self.runner.effect;
            match (step, start) {
                (Err(Failure { status, message }), Some(start))
                    if effect == Effect::Wrote || matches!(status, 400 | 404 | 409) =>
                {
                    self.text.truncate(start);
                    self.text
                        .extend(format!(",\"error\":{}}}]}}\n", serde_json::Value::from(message)).bytes());
                    return Ok(true);
                }
                (Err(Failure { status: 503, message }), _) if effect == Effect::Erased => {
                    let message = format!("after earlier statements were carried out: {message}");
                    return Err(Failure { status: 504, message });
                }
                (step, _) => step?,
            }
        }
        Ok(false)
    }
}

/// The most that a request's statements have done so far. A 503 would say that they had done nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Nothing,
    /// The request can be sent again.
    Erased,
    /// Sent again, it might convert its rows twice. So no status may invite that, or hide what was written.
    Wrote,
}

struct Runner {
    influxql: InfluxQl,
    host: Arc<dyn Host>,
    given: Parameters,
    named: Vec<Named>,
    epoch: Epoch,
    effect: Effect,
}

impl Runner {
    async fn start(&mut self, statement: Statement) -> Outcome<Pieces> {
        let epoch = self.epoch;
        let as_json = move |prepared| encode(prepared, move |it| Json::new(it.layout().clone(), epoch));
        let mut effect = if erases(&statement) { Effect::Erased } else { Effect::Nothing };
        let prepared = match statement {
            Statement::Manage(statement) => manage::run(statement, &*self.host).await?,
            Statement::Erase(statement) => {
                let statement = Arc::new(statement);
                self.erase(statement.clone()).await?;
                crate::sought::note(&statement, self.database(), &*self.host).await?;
                Prepared::Fixed(Layout::default(), None)
            }
            Statement::Read(Read::Select(select)) if select.into.is_some() => {
                let (job, databases) = self.begin().await?;
                let written = into::write(select, job, databases, &*self.host).await?;
                effect = if written > 0 { Effect::Wrote } else { effect };
                into::result(written)
            }
            Statement::Read(read) => {
                let (job, databases) = self.begin().await?;
                let prepared = Prepared::new(read, databases, job.now());
                return Ok(job.stream(stream::once(prepared).map_ok(as_json).try_flatten().boxed()));
            }
        };
        self.effect = self.effect.max(effect);
        Ok(as_json(prepared))
    }

    fn database(&self) -> &str {
        self.given.db.as_deref().unwrap_or("")
    }

    async fn begin(&self) -> windlass_sql::Result<(Job, Databases)> {
        let query = self.given.q.as_deref().unwrap_or("");
        self.influxql.begin(self.database(), self.given.rp.as_deref(), query, &self.named).await
    }

    async fn erase(&self, statement: Arc<Erase>) -> Outcome<()> {
        let mut is_fenced = statement.keeps_terms;
        for attempt in 0..MAX_ERASURE_PLANS {
            let before = self.host.catalog().await?;
            let reach = erase::reach(&statement, self.database(), &before);
            // Only `DROP MEASUREMENT` voids every write under way. The others take what they find, and leave an empty table alone.
            if statement.keeps_terms {
                self.host.fence(&reach).await?;
            }
            let ((job, databases), planned) = (self.begin().await?, statement.clone());
            let is_relative = statement.condition.as_ref().is_some_and(erase::names_now);
            let now = if is_relative { self.host.present_time().await? } else { job.now() };
            // Drops that keep coming count as having come before this statement, or a long search would never end.
            let yields_to_drops = attempt > 0;
            let host = yields_to_drops.then(|| self.host.clone());
            let found = job
                .run(async move { erase::changes(&planned, &databases, now, host.as_deref()).await })
                .await;
            let after = self.host.catalog().await?;
            let is_outdated = reach.iter().any(|&id| after.invalidated_since(id, before.sequence()));
            let (mut changes, mut searched) = match found {
                // The search of a table that is dropped meanwhile fails as any query of it does.
                Err(Error::Unavailable(_)) if is_outdated => continue,
                found => found?,
            };
            if yields_to_drops {
                let stays = |database, table| !erase::is_dropped(&after, database, table);
                searched.retain(|&(database, table)| stays(database, table));
                changes.retain(|change| match *change {
                    Change::DeleteRows { database, table, .. } => stays(database, table),
                    _ => true,
                });
            }
            // Policies are looked up one by one, so a drop meanwhile may have hidden only some of them.
            let is_dropped =
                reach.iter().any(|&id| after.tables_invalidated_since(id, before.sequence(), []));
            // And a search may have missed rows that were hidden meanwhile, which an undo would bring back.
            let mut is_hidden = false;
            for (database, table) in searched {
                is_hidden |= erase::was_hidden_between(&before, &after, database, table)?;
            }
            if is_dropped || is_hidden {
                continue;
            }
            // Where it drops no table, it voids no write, though the table's first may be under way.
            let untouched = Vec::from_iter(&BTreeSet::from_iter(reach) - &erase::databases_of(&changes));
            if !untouched.is_empty() && !std::mem::replace(&mut is_fenced, true) {
                self.host.fence(&untouched).await?;
                continue;
            }
            // Until the commit, a table may pass its name to a successor, or be dropped and come back under another.
            match erase::commit(changes, before.sequence(), &*self.host).await {
                Err(Failure { status: 404, .. }) => {}
                outcome => return outcome,
            }
        }
        Err(Failure {
            status: 503,
            message: "nothing was deleted: others keep dropping its policies, measurements or fields, or shortening its periods".into(),
        })
    }
}
