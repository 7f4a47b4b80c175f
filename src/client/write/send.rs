//! Sending the chunks of a load, and reporting on them.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::sync::mpsc::Receiver;
use windlass_base::ColumnKind;
use windlass_catalog::{AssetColumn, AssetSchema, policy_database};
use windlass_line::influx1;
use windlass_statements::type_named;

use super::retry::{Answer, Link, Refusal, Sent};
use super::table::{Keys, Known};
use super::{Batch, Chunk, Numbers, Rows, Step};
use crate::client::{ANSWER_TIMEOUT, Client, WRITE_PATH};

/// A chunk is compared only with the one before it.
const MAX_IN_FLIGHT: usize = 2;
const MAX_PRINTED_ERRORS: u64 = 100;
/// Without the parameter, its escapes would depend on the releases in the cluster.
const DEFAULT_POLICY_PATH: &str = "/write?escapes=v3";
const ROWS_PATH: &str = "/api/v3/rows";

pub struct Load {
    link: Arc<Link>,
    databases: BTreeSet<String>,
    lines: u64,
    bytes: u64,
    refused: u64,
    printed: u64,
    /// A field was refused for being an integer where it had been a float, or the reverse.
    has_mixed_numbers: bool,
}

/// The chunk with the escapes that every release reads.
fn respelt(mut chunk: Chunk) -> Chunk {
    if chunk.is_influx1 {
        let mut text = Vec::with_capacity(chunk.text.len());
        influx1::respell(&chunk.text, &mut text);
        chunk.text = text.into();
    }
    chunk
}

impl Load {
    pub fn new(client: Client) -> Self {
        let (link, databases) = (Arc::new(Link::new(client)), BTreeSet::new());
        Self { link, databases, lines: 0, bytes: 0, refused: 0, printed: 0, has_mixed_numbers: false }
    }

    pub async fn file(
        &mut self,
        name: &str,
        mut steps: Receiver<Result<Step>>,
        bar: &ProgressBar,
    ) -> Result<()> {
        let link = self.link.clone();
        let (mut sent, mut next_line) = (FuturesOrdered::new(), 1);
        let stopped = |error: anyhow::Error, next_line| match next_line {
            1 => error,
            line => error.context(format!("stopped at line {line}, with the lines before it done")),
        };
        let mut next = None::<Option<Result<Step>>>;
        loop {
            let may_start = |step: &mut Option<_>| match step {
                Some(Ok(Step::Write(Chunk { may_overtake: true, .. }))) => sent.len() < MAX_IN_FLIGHT,
                Some(Ok(Step::WriteTable(Batch { apart, .. }))) => sent.len() <= *apart,
                Some(Ok(Step::Refuse { .. })) => true,
                _ => sent.is_empty(),
            };
            let Some(step) = next.take_if(may_start) else {
                tokio::select! {
                    Some(answer) = sent.next() => {
                        let done: Sent = Result::map_err(answer, |it| stopped(it, next_line))?;
                        bar.suspend(|| done.refusals.iter().for_each(|refusal| self.report(name, &done.numbers, refusal)));
                        next_line = done.numbers.of(done.length);
                        self.lines += done.lines;
                        self.bytes += done.bytes as u64;
                        self.databases.insert(done.database);
                    }
                    step = steps.recv(), if next.is_none() => next = Some(step),
                }
                continue;
            };
            let Some(step) = step else { return Ok(()) };
            match step.map_err(|error| stopped(error, next_line))? {
                Step::Write(chunk) => sent.push_back(link.write(WRITE_PATH, respelt(chunk)).boxed()),
                Step::WriteTable(batch) => sent.push_back(link.write_table(batch).boxed()),
                Step::WriteToDefault(mut chunk) => {
                    let path = self.aim_at_default(&mut chunk).await.map_err(|it| stopped(it, next_line))?;
                    sent.push_back(link.write(path, respelt(chunk)).boxed());
                }
                Step::Refuse { line, reason, text } => {
                    (self.lines, self.refused) = (self.lines + 1, self.refused + 1);
                    if self.printed < MAX_PRINTED_ERRORS {
                        bar.suspend(|| self.print(name, line, &reason, &text));
                    }
                }
                Step::CreateTable { database, statement } => {
                    self.influxql(&format!("CREATE DATABASE {}", Client::quoted(&database))).await?;
                    self.define(&database, &statement).await?.map_err(anyhow::Error::msg)?;
                }
                Step::Expect(keys) => self.expect(keys).await?,
                Step::Load(rows) => self.rows(rows).await?,
                Step::Note(note) => bar.suspend(|| warn(format_args!("{name}: {}", visible(&note)))),
                Step::CreateDatabase { name, default_policy } => {
                    let [database, policy] = [&name, &default_policy].map(|name| Client::quoted(name));
                    let answer =
                        self.influxql(&format!("CREATE DATABASE {database} WITH NAME {policy}")).await?;
                    if let Some(error) =
                        answer.body["error"].as_str().or(answer.body["results"][0]["error"].as_str())
                    {
                        bar.suspend(|| {
                            warn(format_args!("{default_policy} was not made the default of {name}: {error}"))
                        });
                    }
                }
            }
        }
    }

    pub fn finish(self, took: Duration) -> Result<()> {
        let (saved, size) = (HumanCount(self.lines - self.refused), HumanBytes(self.bytes));
        let names = Vec::from_iter(self.databases).join(", ");
        let to = if names.is_empty() { names } else { format!(" to {names}") };
        println!("saved {saved} of {} lines ({size}){to} in {took:.1?}", HumanCount(self.lines));
        let advice = match self.has_mixed_numbers {
            true => {
                "; --floats NAME saves a field's integers as floats, in a table that has not got it as an integer"
            }
            false => "",
        };
        let refused = HumanCount(self.refused);
        ensure!(self.refused == 0, "refused lines: {refused}, of which {} are shown{advice}", self.printed);
        Ok(())
    }

    /// None if the table is yet to be made, or if the token may only write.
    pub async fn columns(&self, database: &str, table: &str) -> Result<Known> {
        let request = || {
            let request = self.link.client.request(Method::GET, "/api/v3/configure/table");
            request.query(&[("db", database), ("table", table)]).timeout(ANSWER_TIMEOUT)
        };
        let answer = self.link.ask(request).await?;
        let described = match answer.status {
            StatusCode::OK => answer.body,
            StatusCode::NOT_FOUND | StatusCode::FORBIDDEN => Value::Null,
            _ => bail!("{}", answer.message),
        };
        let column = |column: &Value| {
            let kind = match column["type"].as_str()? {
                "tag" => ColumnKind::Tag,
                "float64" => ColumnKind::Float,
                "int64" => ColumnKind::Integer,
                "uint64" => ColumnKind::Unsigned,
                "bool" => ColumnKind::Boolean,
                "utf8" => ColumnKind::String,
                _ => return None,
            };
            Some((column["name"].as_str()?.to_owned(), kind))
        };
        Ok(described[0]["columns"].as_array().into_iter().flatten().filter_map(column).collect())
    }

    /// That of a table without time, if there is one. The columns of its key are in the table's order.
    pub async fn keyed_schema(&self, database: &str, table: &str) -> Result<Option<AssetSchema>> {
        let request =
            || self.link.client.request(Method::GET, ROWS_PATH).query(&[("db", database), ("table", table)]);
        let described = self.link.ask(|| request().timeout(ANSWER_TIMEOUT)).await?.body;
        let Some(described) = described.as_array() else { return Ok(None) };
        let column = |it: &Value| {
            Some(AssetColumn {
                name: it["name"].as_str()?.into(),
                kind: type_named(it["type"].as_str()?)?,
                is_required: it["required"] == true,
            })
        };
        let columns = described.iter().map(column).collect::<Option<_>>();
        let key = (0..).zip(described).filter(|(_, it)| it["key"] == true).map(|(at, _)| at).collect();
        Ok(Some(AssetSchema {
            id: 0,
            columns: columns.context("the table has a type that this release lacks")?,
            key,
        }))
    }

    /// Sends a statement that is safe to repeat. The inner error is why it was refused.
    pub async fn define(&self, database: &str, statement: &str) -> Result<Result<(), String>> {
        let answer = self.sql(database, statement).await?;
        Ok(answer.status.is_success().then_some(()).ok_or(answer.message))
    }

    /// A token that may not read leaves that check to the cluster, piece by piece.
    async fn expect(&self, keys: Keys) -> Result<()> {
        let answer = self.sql(&keys.database, &keys.query()).await?;
        match answer.body.as_array() {
            Some(stored) => keys.check_among(stored),
            None if answer.status == StatusCode::FORBIDDEN => Ok(()),
            None => bail!("cannot read the table's keys: {}", answer.message),
        }
    }

    async fn sql(&self, database: &str, statement: &str) -> Result<Answer> {
        let request = || {
            self.link
                .client
                .request(Method::POST, "/api/v3/query_sql")
                .json(&json!({"db": database, "q": statement}))
        };
        self.link.ask(|| request().timeout(ANSWER_TIMEOUT)).await
    }

    pub async fn rows(&mut self, Rows { database, table, text, count }: Rows) -> Result<()> {
        let text = Bytes::from(text);
        let request =
            || self.link.client.write_request(ROWS_PATH, &database, text.clone()).query(&[("table", &table)]);
        let done = || format!("stopped with {} rows saved", HumanCount(self.lines));
        let answer = self.link.ask(request).await.with_context(done)?;
        ensure!(answer.status.is_success(), "{}: {}", done(), answer.message);
        (self.lines, self.bytes) = (self.lines + count, self.bytes + text.len() as u64);
        self.databases.insert(database);
        Ok(())
    }

    async fn influxql(&self, statement: &str) -> Result<Answer> {
        let request = || self.link.client.request(Method::POST, "/query").form(&[("q", statement)]);
        self.link.ask(|| request().timeout(ANSWER_TIMEOUT)).await
    }

    /// Gives the endpoint for a chunk that is for its database's default policy. `/write` finds that itself, but lists only
    /// one refused line, so it is left for a token that may not read.
    async fn aim_at_default(&self, chunk: &mut Chunk) -> Result<&'static str> {
        let statement = format!("SHOW RETENTION POLICIES ON {}", Client::quoted(&chunk.database));
        let shown = self.influxql(&statement).await?.body;
        let mut policies = shown["results"][0]["series"][0]["values"].as_array().into_iter().flatten();
        let Some(policy) = policies.find(|row| row[4] == true).and_then(|row| row[0].as_str()) else {
            let error = shown["results"][0]["error"].as_str().unwrap_or_default();
            return Ok(if error.starts_with("database not found") {
                WRITE_PATH
            } else {
                DEFAULT_POLICY_PATH
            });
        };
        chunk.database = policy_database(&chunk.database, policy);
        Ok(WRITE_PATH)
    }

    fn report(&mut self, name: &str, numbers: &Numbers, (before, refusal): &Refusal) {
        let listed = refusal["data"].as_array().map_or(std::slice::from_ref(&refusal["data"]), Vec::as_slice);
        self.refused += refusal["refused_lines"].as_u64().unwrap_or(listed.len() as u64);
        for line in listed {
            let number = numbers.of(before + line["line_number"].as_u64().unwrap_or(1) - 1);
            let [message, text] =
                ["error_message", "original_line"].map(|key| line[key].as_str().unwrap_or(""));
            self.has_mixed_numbers |= message.contains("integer") && message.contains("float");
            self.print(name, number, message, text);
        }
    }

    fn print(&mut self, name: &str, number: u64, message: &str, text: &str) {
        if self.printed < MAX_PRINTED_ERRORS {
            warn(format_args!("{name}:{number}: {}\n    {}", visible(message), visible(text)));
            self.printed += 1;
        }
    }
}

/// The load goes on even if nobody reads its messages any more.
fn warn(message: std::fmt::Arguments) {
    _ = writeln!(std::io::stderr(), "{message}");
}

/// Spells out control characters, which are often the very reason that a line was refused.
fn visible(text: &str) -> String {
    text.chars()
        .map(|each| if each.is_control() { each.escape_debug().to_string() } else { each.into() })
        .collect()
}
