//! Making the requests of a load until each has an answer, over restarts of the node and a slow link.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use reqwest::{RequestBuilder, StatusCode};
use serde_json::Value;
use windlass_line::{next_line, skip_line};

use super::Chunk;
use super::lines::newlines;
use crate::client::{ANSWER_TIMEOUT, Client, reason};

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

    /// Sends a chunk to the endpoint `path` until its outcome is certain, which is safe because every line has a timestamp.
    pub async fn write(&self, path: &str, chunk: Chunk) -> Result<(Chunk, Vec<Refusal>)> {
        let (mut start, mut refusals) = (0, Vec::new());
        while next_line(&chunk.text, start).is_some() {
            let (mut end, mut began) = (start, None::<Instant>);
            let request = || {
                if began.replace(Instant::now()).is_some_and(|last| last.elapsed() >= ANSWER_TIMEOUT)
                    && end - start > MIN_REQUEST_BYTES
                {
                    self.request_bytes.fetch_min(MIN_REQUEST_BYTES.max((end - start) / 2), Relaxed);
                }
                end = start + piece(&chunk.text[start..], self.request_bytes.load(Relaxed));
                let request = self.client.write_request(path, &chunk.database, chunk.text.slice(start..end));
                request.query(&[("precision", &chunk.precision)])
            };
            let Answer { status, message, body } = self.ask(request).await?;
            match status {
                StatusCode::NO_CONTENT => {}
                StatusCode::BAD_REQUEST if body["refused_lines"].is_u64() || body["data"].is_array() => {
                    refusals.push((newlines(&chunk.text[..start]), body))
                }
                _ => bail!("{message}"),
            }
            start = end;
        }
        Ok((chunk, refusals))
    }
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
