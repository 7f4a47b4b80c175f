//! Sending the chunks of a load, and reporting on them.

use std::collections::BTreeSet;
use std::io::Write;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use reqwest::{Method, StatusCode};
use serde_json::Value;
use tokio::sync::mpsc::Receiver;
use windlass_base::ColumnKind;

use super::lines::newlines;
use super::table::Known;
use super::{Chunk, Step};
use crate::client::{Client, reason};

/// A chunk is compared only with the one before it.
const MAX_IN_FLIGHT: usize = 2;
const ATTEMPTS: u32 = 30;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MAX_PRINTED_ERRORS: u64 = 100;

pub struct Load {
    client: Client,
    databases: BTreeSet<String>,
    lines: u64,
    bytes: u64,
    refused: u64,
    printed: u64,
    /// A field was refused for being an integer where it had been a float, or the reverse.
    has_mixed_numbers: bool,
}

impl Load {
    pub fn new(client: Client) -> Self {
        let databases = BTreeSet::new();
        Self { client, databases, lines: 0, bytes: 0, refused: 0, printed: 0, has_mixed_numbers: false }
    }

    pub async fn file(
        &mut self,
        name: &str,
        mut steps: Receiver<Result<Step>>,
        bar: &ProgressBar,
    ) -> Result<()> {
        let (client, mut sent, mut next_line) = (self.client.clone(), FuturesOrdered::new(), 1);
        let stopped = |error: anyhow::Error, next_line| match next_line {
            1 => error,
            line => error.context(format!("stopped at line {line}, with the lines before it done")),
        };
        let mut next = None::<Option<Result<Step>>>;
        loop {
            let may_start = |step: &mut Option<_>| match step {
                Some(Ok(Step::Write(Chunk { may_overtake: true, .. }))) => sent.len() < MAX_IN_FLIGHT,
                Some(Ok(Step::Refuse { .. })) => true,
                _ => sent.is_empty(),
            };
            let Some(step) = next.take_if(may_start) else {
                tokio::select! {
                    Some(answer) = sent.next() => {
                        let (chunk, refusal): (Chunk, _) = Result::map_err(answer, |it| stopped(it, next_line))?;
                        bar.suspend(|| self.report(name, &chunk, &refusal));
                        next_line = chunk.numbers.of(newlines(&chunk.text));
                        self.lines += chunk.lines;
                        self.bytes += chunk.text.len() as u64;
                        self.databases.insert(chunk.database);
                    }
                    step = steps.recv(), if next.is_none() => next = Some(step),
                }
                continue;
            };
            let Some(step) = step else { return Ok(()) };
            match step.map_err(|error| stopped(error, next_line))? {
                Step::Write(chunk) => sent.push_back(send(&client, chunk, self.lines == 0)),
                Step::Refuse { line, reason, text } => {
                    (self.lines, self.refused) = (self.lines + 1, self.refused + 1);
                    if self.printed < MAX_PRINTED_ERRORS {
                        bar.suspend(|| self.print(name, line, &reason, &text));
                    }
                }
                Step::Note(note) => bar.suspend(|| warn(format_args!("{name}: {}", visible(&note)))),
                Step::CreateDatabase { name, default_policy } => {
                    if let Err(error) = self.create_database(&name, &default_policy).await {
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
        let request = self
            .client
            .request(Method::GET, "/api/v3/configure/table")
            .query(&[("db", database), ("table", table)]);
        let response = request.send().await.map_err(|error| self.client.unreachable(error))?;
        let described: Value = match response.status() {
            StatusCode::OK => response.json().await?,
            StatusCode::NOT_FOUND | StatusCode::FORBIDDEN => Value::Null,
            _ => bail!("{}", reason(response).await.0),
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

    async fn create_database(&self, name: &str, policy: &str) -> Result<()> {
        let [name, policy] = [name, policy].map(Client::quoted);
        self.client.carry_out(&format!("CREATE DATABASE {name} WITH NAME {policy}")).await
    }

    fn report(&mut self, name: &str, chunk: &Chunk, refusal: &Value) {
        let listed = refusal["data"].as_array().map_or(&[][..], Vec::as_slice);
        self.refused += refusal["refused_lines"].as_u64().unwrap_or(listed.len() as u64);
        for line in listed {
            let number = chunk.numbers.of(line["line_number"].as_u64().unwrap_or(1) - 1);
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

/// Sends a chunk until its outcome is certain, which is safe because every line has a timestamp. Adds the
/// answer that lists its refused lines, or null.
async fn send(client: &Client, chunk: Chunk, is_first: bool) -> Result<(Chunk, Value)> {
    for attempt in 1.. {
        let request = client.write_request(&chunk.database, chunk.text.clone());
        let error = match request.query(&[("precision", &chunk.precision)]).send().await {
            Ok(response) if response.status() == StatusCode::NO_CONTENT => return Ok((chunk, Value::Null)),
            Ok(response) => match (response.status(), reason(response).await) {
                (StatusCode::BAD_REQUEST, (_, body)) if body["data"].is_array() => return Ok((chunk, body)),
                (status, (message, _)) if !status.is_server_error() => bail!("{message}"),
                (_, (message, _)) => anyhow::Error::msg(message),
            },
            // A node that was never there is a wrong URL, not a restart.
            Err(error) if error.is_connect() && is_first => {
                return Err(client.unreachable(error));
            }
            Err(error) => client.unreachable(error),
        };
        if attempt == ATTEMPTS {
            return Err(error);
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    unreachable!("the last attempt returns")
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
