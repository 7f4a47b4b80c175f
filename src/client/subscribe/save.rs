//! Sending a batch until each of its messages is saved, or set aside in a table with the reason.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use reqwest::StatusCode;
use serde_json::Value;
use windlass_base::ColumnKind;
use windlass_line::{MAX_STRING_BYTES, skip_line};

use super::batch::{Batch, Entry};
use super::rows::{Cell, Fields, Table};
use crate::client::nodes::Nodes;
use crate::client::write::CHUNK_BYTES;
use crate::client::write::stamp::Stamp;
use crate::client::write::table::Known;
use crate::client::write::table::row::Form;
use crate::client::{WRITE_PATH, reason};

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// As much of a payload as a field holds in Base64.
const KEPT_BYTES: usize = MAX_STRING_BYTES / 4 * 3;

pub struct Saver {
    nodes: Nodes,
    database: String,
    rejects: (String, Table),
    client_id: String,
    stamp: Stamp,
    pub set_aside: usize,
}

enum Verdict {
    /// The other lines are saved. These are the first that were refused, by number, and there may be more.
    Refused { lines: Vec<(usize, String)>, has_more: bool },
    /// No line is saved.
    TooLarge(String),
}

impl Saver {
    pub fn new(nodes: Nodes, database: &str, rejects: &str, client_id: &str) -> Result<Self> {
        let rejects = (rejects.into(), Table::new(rejects, Known::new())?);
        let (database, client_id) = (database.into(), client_id.into());
        Ok(Self { nodes, database, rejects, client_id, stamp: Stamp::default(), set_aside: 0 })
    }

    /// Gives the offsets of lines that were refused, in their order. An error is one that no message is to blame for, such as
    /// a revoked token.
    pub async fn save(&mut self, batch: &mut Batch) -> Result<Vec<usize>> {
        let text = Bytes::from(std::mem::take(&mut batch.text));
        let starts = Vec::from_iter(batch.entries.iter().map(|entry| entry.lines.start));
        let refused = self.send(text, &starts).await?;
        refused.iter().for_each(|(offset, reason)| batch.blame(*offset, reason));
        self.put_aside(batch).await?;
        Ok(refused.into_iter().map(|it| it.0).collect())
    }

    async fn put_aside(&mut self, batch: &Batch) -> Result<()> {
        let bad = Vec::from_iter(batch.entries.iter().filter(|entry| entry.fault.is_some()));
        let Some(first) = bad.first() else { return Ok(()) };
        let (mut text, mut starts) = (Vec::new(), Vec::new());
        for entry in &bad {
            starts.push(text.len());
            self.describe(entry, &mut text)?;
        }
        // A database that is at a limit may have no room for them. They must not hold up the others even so.
        for (offset, reason) in self.send(text.into(), &starts).await? {
            let Entry { message, fault, .. } = bad[starts.partition_point(|it| *it <= offset) - 1];
            let (topic, payload) = (&message.topic, message.payload.escape_ascii());
            eprintln!(
                "{} refused a bad message ({reason}), so it is only here: {topic:?} {fault:?} {payload}",
                self.rejects.0
            );
        }
        self.set_aside += bad.len();
        let (topic, fault) = (&first.message.topic, first.fault.as_deref().unwrap_or_default());
        eprintln!(
            "set aside in {}: {}, such as one on {topic:?}: {}",
            self.rejects.0,
            bad.len(),
            fault.escape_debug()
        );
        Ok(())
    }

    fn describe(&mut self, Entry { message, fault, .. }: &Entry, out: &mut Vec<u8>) -> Result<()> {
        let (table, mut fields) = (&self.rejects.1, Fields::default());
        let mut add =
            |name, text: &str, kind| table.add(name, &Cell { text, form: Form::Exact, kind }, &mut fields);
        add("topic", &message.topic, ColumnKind::String)?;
        add("reason", &format!("{:.1000}", fault.as_deref().unwrap_or_default()), ColumnKind::String)?;
        add("bytes", &message.payload.len().to_string(), ColumnKind::Integer)?;
        let kept = &message.payload[..message.payload.len().min(KEPT_BYTES)];
        match str::from_utf8(kept) {
            Ok(text) => add("payload", text, ColumnKind::String)?,
            Err(_) => add("payload_base64", &BASE64_STANDARD.encode(kept), ColumnKind::String)?,
        }
        table.line(&[("client_id", &self.client_id)], &fields, self.stamp.next(message.arrived), out)
    }

    /// Saves `text`, whose messages begin at `starts`. Returns the offsets of lines that were refused, and why.
    ///
    /// Sending lines again is safe, since each has a time and their order is kept.
    async fn send(&mut self, text: Bytes, starts: &[usize]) -> Result<Vec<(usize, String)>> {
        let (mut refused, mut left) = (Vec::new(), Vec::<Range<usize>>::new());
        left.push(0..text.len());
        while let Some(Range { start, end }) = left.pop() {
            if start == end {
                continue;
            }
            let next_after = |offset| {
                starts.get(starts.partition_point(|it| *it <= offset)).map_or(end, |it| end.min(*it))
            };
            if end - start > 2 * CHUNK_BYTES
                && let Some(cut) = cut(&text, start..end, CHUNK_BYTES)
            {
                left.extend([cut..end, start..cut]);
                continue;
            }
            match self.request(text.slice(start..end)).await? {
                Verdict::Refused { lines, has_more } => {
                    let breaks = memchr::memchr_iter(b'\n', &text[start..end - 1]).map(|at| start + at + 1);
                    let offsets = Vec::from_iter([start].into_iter().chain(breaks));
                    let offset = |number: usize| offsets[number.clamp(1, offsets.len()) - 1];
                    let last = lines.iter().map(|(number, _)| offset(*number)).max().unwrap_or(start);
                    refused.extend(lines.into_iter().map(|(number, reason)| (offset(number), reason)));
                    left.extend(has_more.then(|| next_after(last)..end));
                }
                Verdict::TooLarge(reason) => match cut(&text, start..end, (end - start) / 2) {
                    Some(cut) => left.extend([cut..end, start..cut]),
                    None => refused.push((start, reason)),
                },
            }
        }
        refused.sort_by_key(|it| it.0);
        Ok(refused)
    }

    /// Asks one node after another, for as long as it takes.
    async fn request(&mut self, lines: Bytes) -> Result<Verdict> {
        for attempt in 0_u64.. {
            let client = &self.nodes.current;
            let request = client.write_request(WRITE_PATH, &self.database, lines.clone());
            let failure = match request.query(&[("precision", "ns")]).send().await {
                Err(error) => client.unreachable(error).to_string(),
                Ok(response) => match (response.status(), reason(response).await) {
                    (StatusCode::NO_CONTENT, _) => {
                        return Ok(Verdict::Refused { lines: Vec::new(), has_more: false });
                    }
                    (StatusCode::BAD_REQUEST, (message, body)) => return verdict(message, &body),
                    (StatusCode::PAYLOAD_TOO_LARGE, (message, _)) => return Ok(Verdict::TooLarge(message)),
                    (StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS, (message, _)) => message,
                    (status, (message, _)) if status.is_server_error() => message,
                    (_, (message, _)) => bail!(message),
                },
            };
            if attempt == 0 {
                eprintln!("{failure}; trying again");
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            self.nodes.turn().await;
        }
        unreachable!("the attempts never end")
    }
}

/// The start of a line that has about `bytes` of `lines` before it, unless those are only one.
fn cut(text: &[u8], lines: Range<usize>, bytes: usize) -> Option<usize> {
    let starts =
        std::iter::successors(Some(lines.start), |&at| (at < lines.end).then(|| skip_line(text, at)));
    let mut inner = starts.skip(1).take_while(|&at| at < lines.end);
    let first = inner.next()?;
    inner.take_while(|&at| at <= lines.start + bytes).last().or(Some(first))
}

/// A refusal that names no line is about the request, as for a database's name, and no message's fault.
fn verdict(message: String, body: &Value) -> Result<Verdict> {
    let Some(listed) = body["data"].as_array().filter(|it| !it.is_empty()) else { bail!(message) };
    let line = |it: &Value| {
        (
            it["line_number"].as_u64().unwrap_or(1) as usize,
            it["error_message"].as_str().unwrap_or(&message).into(),
        )
    };
    let has_more = body["refused_lines"].as_u64().is_none_or(|count| count > listed.len() as u64);
    Ok(Verdict::Refused { lines: listed.iter().map(line).collect(), has_more })
}
