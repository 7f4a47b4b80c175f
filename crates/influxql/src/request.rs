//! `/query`: several statements in, and one JSON document out.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use windlass_base::ColumnKind;
use windlass_sql::{Body, Error, Named};

use crate::output::{Epoch, Json, Layout, Points, Series, encode};
use crate::syntax::{Manage, Pattern, Read, Select, Statement, parse};
use crate::value::{Value, text};
use crate::{Failure, Host, InfluxQl, Outcome, Prepared, erase, invalid, manage, named_by};

/// An answer is held back up to this size, so that an error can still take a statement's place or set the status.
const HELD_BYTES: usize = 256 << 10;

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
    pub async fn json(self, host: Arc<dyn Host>, given: Parameters, is_post: bool) -> Outcome<Body> {
        let query = given.q.as_deref().ok_or_else(|| invalid("the parameter q is missing"))?;
        let params = given.params.as_deref().map_or(Ok(serde_json::Value::Null), serde_json::from_str);
        let statements =
            parse(query, &params.map_err(|error| invalid(format!("params is not JSON: {error}")))?)?;
        if statements.iter().any(erases) {
            is_post.then_some(()).ok_or_else(|| invalid("a statement that can erase data needs POST"))?;
            host.check_operator()?;
        }
        let named = named_by(&statements, given.db.as_deref().unwrap_or(""), given.rp.as_deref());
        let (epoch, statements) =
            (given.epoch.as_deref().unwrap_or("").parse()?, statements.into_iter().enumerate());
        let text = b"{\"results\":[".to_vec();
        let mut answer = Answer {
            runner: Runner { influxql: self, host, given, named, epoch },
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
            match (step, start) {
                (Err(Failure { status: 400 | 404 | 409, message }), Some(start)) => {
                    self.text.truncate(start);
                    self.text
                        .extend(format!(",\"error\":{}}}]}}\n", serde_json::Value::from(message)).bytes());
                    return Ok(true);
                }
                (step, _) => step?,
            }
        }
        Ok(false)
    }
}

struct Runner {
    influxql: InfluxQl,
    host: Arc<dyn Host>,
    given: Parameters,
    named: Vec<Named>,
    epoch: Epoch,
}

impl Runner {
    async fn start(&self, statement: Statement) -> Outcome<Pieces> {
        let [query, database] = [&self.given.q, &self.given.db].map(|part| part.as_deref().unwrap_or(""));
        let (begin, epoch) =
            (|| self.influxql.begin(database, self.given.rp.as_deref(), query, &self.named), self.epoch);
        let as_json = move |prepared| encode(prepared, move |it| Json::new(it.layout().clone(), epoch));
        let prepared = match statement {
            Statement::Manage(statement) => manage::run(statement, &*self.host).await?,
            Statement::Erase(statement) => {
                let (job, databases) = begin()?;
                let is_relative = statement.condition.as_ref().is_some_and(erase::names_now);
                let now = if is_relative { self.host.present_time().await? } else { job.now() };
                let changes =
                    job.run(async move { erase::changes(&statement, &databases, now).await }).await?;
                erase::commit(&changes, &*self.host).await?;
                Prepared::Fixed(Layout::default(), None)
            }
            Statement::Read(Read::Select(select)) if select.into.is_some() => {
                self.write_into(select, begin()?).await?
            }
            Statement::Read(read) => {
                let (job, databases) = begin()?;
                let prepared = Prepared::new(read, databases, job.now());
                return Ok(job.stream(stream::once(prepared).map_ok(as_json).try_flatten().boxed()));
            }
        };
        Ok(as_json(prepared))
    }

    async fn write_into(
        &self,
        mut select: Box<Select>,
        (job, databases): (windlass_sql::Job, crate::read::Databases),
    ) -> Outcome<Prepared> {
        let into = select.into.as_mut().map(std::mem::take).unwrap_or_default();
        let (database, policy) = databases.qualify(&into)?;
        let target = self.host.write_target(database, policy).await?;
        let measurement = if let Pattern::Name(name) = into.name { Some(name) } else { None };
        let as_points = move |prepared| {
            let measurement = measurement.clone();
            encode(prepared, move |it| Points::new(it.layout().clone(), measurement.clone()))
        };
        let prepared = Prepared::new(Read::Select(select), databases, job.now());
        let (mut pieces, mut written) =
            (job.stream(stream::once(prepared).map_ok(as_points).try_flatten().boxed()), 0);
        let all = async {
            while let Some((lines, count)) = pieces.try_next().await? {
                if count > 0 {
                    self.host.write(&target, lines.into()).await?;
                    written += count;
                }
            }
            Outcome::Ok(())
        };
        all.await.map_err(|Failure { status, message }| match written {
            0 => Failure { status, message },
            _ => Failure {
                status: if status == 503 { 504 } else { status },
                message: format!("after {written} rows were written: {message}"),
            },
        })?;
        let layout =
            Layout { time: Some(text("time")), ..Layout::untimed(&[("written", ColumnKind::Integer)]) };
        Ok(Prepared::Fixed(
            layout,
            Some(Series::untimed(text("result"), vec![vec![Value::Integer(written as i64)]])),
        ))
    }
}
