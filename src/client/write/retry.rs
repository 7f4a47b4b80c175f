//! Making the requests of a load until each has an answer, over restarts of the node and a slow link.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use reqwest::{RequestBuilder, StatusCode};
use serde_json::Value;
use windlass_line::{next_line, skip_line};
use windlass_sql::in_pieces;

use super::lines::newlines;
use super::{Batch, CHUNK_BYTES, Chunk, Numbers};
use crate::client::{ANSWER_TIMEOUT, Client, reason};

const TABLE_PATH: &str = "/api/v3/write_table";
const ATTEMPTS: u32 = 30;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Requests are not made smaller than this, which passes a link of 20 kbit/s.
const MIN_REQUEST_BYTES: usize = 64 << 10;

pub struct Answer {
    pub status: StatusCode,
    /// Why it was refused, if it was.
    pub message: String,
    /// Null unless it is JSON.
    pub body: Value,
}

/// An answer that lists refused lines, and how many lines of the chunk came before its request.
pub type Refusal = (u64, Value);

/// A chunk or a batch whose outcome is certain.
pub struct Sent {
    pub database: String,
    pub numbers: Numbers,
    /// How many of those it has, and how many of them are of data.
    pub length: u64,
    pub lines: u64,
    pub bytes: usize,
    pub refusals: Vec<Refusal>,
}

pub struct Link {
    pub client: Client,
    has_answered: AtomicBool,
    /// Halved whenever a write takes long and fails, since a node gives any body the same time to arrive.
    request_bytes: AtomicUsize,
}

impl Link {
    pub fn new(client: Client) -> Self {
        Self { client, has_answered: false.into(), request_bytes: usize::MAX.into() }
    }

    /// Makes a request that is safe to repeat, until the node carries it out or refuses it for good.
    pub async fn ask(&self, mut request: impl FnMut() -> RequestBuilder) -> Result<Answer> {
        for attempt in 1.. {
            let error = match self.attempt(request()).await {
                Ok(answer) if answer.status.is_server_error() => anyhow::Error::msg(answer.message),
                Ok(answer) => return Ok(answer),
                // A node that was never there is a wrong URL, not a restart.
                Err(error) if error.is_connect() && !self.has_answered.load(Relaxed) => {
                    return Err(self.client.unreachable(error));
                }
                Err(error) => self.client.unreachable(error),
            };
            if attempt == ATTEMPTS {
                return Err(error);
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        unreachable!("the last attempt returns")
    }

    async fn attempt(&self, request: RequestBuilder) -> reqwest::Result<Answer> {
        let response = request.send().await?;
        self.has_answered.store(true, Relaxed);
        let status = response.status();
        let (message, body) = match status {
            StatusCode::OK => (
                format!("the server answered {status}"),
                serde_json::from_slice(&response.bytes().await?).unwrap_or_default(),
            ),
            _ => reason(response).await,
        };
        Ok(Answer { status, message, body })
    }

    /// The size of the next attempt at a write. `last` is when the one before began, and its size.
    fn next_size(&self, last: Option<(Instant, usize)>) -> usize {
        if let Some((_, bytes)) =
            last.filter(|it| it.0.elapsed() >= ANSWER_TIMEOUT && it.1 > MIN_REQUEST_BYTES)
        {
            self.request_bytes.fetch_min(MIN_REQUEST_BYTES.max(bytes / 2), Relaxed);
        }
        self.request_bytes.load(Relaxed)
    }

    /// Sends a chunk to the endpoint `path` until its outcome is certain, which is safe because every line has a timestamp.
    pub async fn write(&self, path: &str, chunk: Chunk) -> Result<Sent> {
        let (Chunk { database, precision, text, numbers, lines, .. }, mut start, mut refusals) =
            (chunk, 0, Vec::new());
        while next_line(&text, start).is_some() {
            let (mut end, mut last) = (start, None);
            let request = || {
                end = start + piece(&text[start..], self.next_size(last));
                last = Some((Instant::now(), end - start));
                self.client
                    .write_request(path, &database, text.slice(start..end))
                    .query(&[("precision", &precision)])
            };
            let Answer { status, message, body } = self.ask(request).await?;
            match status {
                StatusCode::NO_CONTENT => {}
                StatusCode::BAD_REQUEST if body["refused_lines"].is_u64() || body["data"].is_array() => {
                    refusals.push((newlines(&text[..start]), body))
                }
                _ => bail!("{message}"),
            }
            start = end;
        }
        Ok(Sent { database, numbers, length: newlines(&text), lines, bytes: text.len(), refusals })
    }

    /// The same for a batch.
    pub async fn write_table(
        &self,
        Batch { database, table, rows, tags, numbers, .. }: Batch,
    ) -> Result<Sent> {
        let (tags, mut start, mut bytes, mut refusals) = (names_of(&rows, tags), 0, 0, Vec::new());
        while start < rows.num_rows() {
            let (mut piece, mut last) = (rows.slice(start, rows.num_rows() - start), None);
            let request = || {
                piece = in_pieces(piece.clone(), self.next_size(last)).next().expect("it has rows");
                let body = stream_of(&piece).expect("plain columns can be written to memory");
                last = Some((Instant::now(), body.len()));
                let request = self.client.write_request(TABLE_PATH, &database, body);
                request.query(&[("table", &*table), ("tags", &tags), ("overwrite", "true")])
            };
            let Answer { status, message, body } = self.ask(request).await?;
            let judged =
                body["saved_rows"].as_u64().zip(body["refused_lines"].as_u64()).map(|it| it.0 + it.1);
            match status {
                StatusCode::NO_CONTENT => {}
                StatusCode::BAD_REQUEST if judged == Some(piece.num_rows() as u64) => {
                    refusals.push((start as u64, body))
                }
                _ => bail!("{message}"),
            }
            (start, bytes) = (start + piece.num_rows(), bytes + last.map_or(0, |it| it.1));
        }
        Ok(Sent { database, numbers, length: start as u64, lines: start as u64, bytes, refusals })
    }
}

/// The request's parameter `tags`. One with a comma was not named by the flag, so the table has it.
pub(super) fn names_of(rows: &RecordBatch, tags: usize) -> String {
    let names = rows.schema_ref().fields()[1..][..tags].iter().map(|it| it.name().as_str());
    Vec::from_iter(names.filter(|it| !it.contains(','))).join(",")
}

pub(super) fn stream_of(rows: &RecordBatch) -> Result<Bytes> {
    let mut stream = StreamWriter::try_new(Vec::with_capacity(CHUNK_BYTES), rows.schema_ref())?;
    stream.write(rows)?;
    Ok(stream.into_inner()?.into())
}

/// The length of the first whole lines of `text` that make up about `bytes`, and at least one that holds a point.
fn piece(text: &[u8], bytes: usize) -> usize {
    let mut end = if text.len() <= bytes { text.len() } else { 0 };
    while let Some(start) = next_line(text, end).filter(|_| end < bytes) {
        end = skip_line(text, start);
    }
    end
}

#[test]
fn a_piece_ends_between_points() {
    let text = b"\n\nt s=\"a\nb\" 1\n\nt v=2 2\nt v=3 3\n";
    assert_eq!([1, 8, 15, 24, 100].map(|bytes| piece(text, bytes)), [14, 14, 23, 31, 31]);
}
