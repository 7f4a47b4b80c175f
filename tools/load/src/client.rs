//! Requests to a list of nodes, spread as a load balancer would spread them.

use std::cell::RefCell;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use libdeflater::{CompressionLvl, Compressor};
use reqwest::{Method, RequestBuilder};
use tokio::sync::Semaphore;

use crate::data::hash;

/// Telegraf's time-out.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// A large cluster is probed less often, but still well within a draining node's grace time.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(15);
const LONGEST_PROBE_INTERVAL: Duration = Duration::from_millis(750);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const QUOTED_CHARACTERS: usize = 400;

/// One row of a JSON result. NULL cells are left out.
pub type Row = serde_json::Map<String, serde_json::Value>;

/// A request that did not succeed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// Absent if no answer came.
    pub status: Option<u16>,
    pub retry_after: Option<Duration>,
    pub detail: String,
}

impl Failure {
    /// Whether a client would drop the request instead of sending it again.
    pub fn is_final(&self) -> bool {
        self.status.is_some_and(|status| status < 500)
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let status = self.status.map_or("no answer".into(), |status| status.to_string());
        write!(f, "{status}: {:.QUOTED_CHARACTERS$}", self.detail)
    }
}

impl std::error::Error for Failure {}

/// The body of a write.
#[derive(Clone)]
pub struct Body {
    bytes: Bytes,
    gzipped: bool,
}

impl Body {
    pub fn plain(lines: impl Into<Bytes>) -> Self {
        Self { bytes: lines.into(), gzipped: false }
    }

    /// Compresses at level 6, as Telegraf does.
    pub fn gzip(lines: &[u8]) -> Self {
        thread_local!(static COMPRESSOR: RefCell<Compressor> = Compressor::new(CompressionLvl::default()).into());
        COMPRESSOR.with_borrow_mut(|compressor| {
            let mut bytes = vec![0; compressor.gzip_compress_bound(lines.len())];
            let length = compressor.gzip_compress(lines, &mut bytes).expect("the bound is large enough");
            bytes.truncate(length);
            Self { bytes: bytes.into(), gzipped: true }
        })
    }
}

pub struct Nodes {
    pub urls: Vec<String>,
    ready: Vec<AtomicBool>,
    token: String,
    http: reqwest::Client,
    /// For writes, and for queries.
    turns: [Semaphore; 2],
    picks: AtomicU64,
    /// A node has closed a connection after its answer to a write.
    is_sent_away: AtomicBool,
}

impl Nodes {
    pub fn new(urls: Vec<String>, token: &str) -> Self {
        let secure = urls.iter().any(|url| url.starts_with("https:"));
        Self {
            ready: urls.iter().map(|_| AtomicBool::new(true)).collect(),
            urls: urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            token: token.into(),
            http: if secure { reqwest::Client::new() } else { windlass_harness::http_client() },
            turns: [Semaphore::MAX_PERMITS; 2].map(Semaphore::new),
            picks: AtomicU64::new(0),
            is_sent_away: AtomicBool::new(false),
        }
    }

    /// The same nodes, over connections of their own.
    pub fn another_client(&self) -> Self {
        Self::new(self.urls.clone(), &self.token)
    }

    /// The same, with at most `open` writes and as many queries at once. Others wait. It keeps `idle` connections to each node.
    pub fn bounded_client(&self, open: usize, idle: usize) -> Self {
        let http = reqwest::Client::builder().pool_max_idle_per_host(idle);
        let is_secure = self.urls.iter().any(|url| url.starts_with("https:"));
        let http = if is_secure { http } else { http.no_proxy().tls_certs_only([]) };
        let http = http.build().expect("the settings are valid");
        Self { http, turns: [open; 2].map(Semaphore::new), ..self.another_client() }
    }

    /// Polls every node's `/ready` for as long as the future is polled.
    pub async fn watch_readiness(&self) {
        let interval = LONGEST_PROBE_INTERVAL.min(PROBE_INTERVAL_PER_NODE * self.urls.len().max(6) as u32);
        let watch = async |node: usize| loop {
            let answer = send(self.get(node, "/ready").timeout(PROBE_TIMEOUT), 200).await;
            self.ready[node].store(answer.is_ok(), Relaxed);
            tokio::time::sleep(interval).await;
        };
        futures::future::join_all((0..self.urls.len()).map(watch)).await;
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.ready[node].load(Relaxed)
    }

    /// A random node among those that were ready when last asked, or among all if none was.
    pub fn pick(&self) -> usize {
        let draw = hash(0, self.picks.fetch_add(1, Relaxed)) as usize;
        let ready: Vec<usize> = (0..self.urls.len()).filter(|&node| self.is_ready(node)).collect();
        if ready.is_empty() { draw % self.urls.len() } else { ready[draw % ready.len()] }
    }

    pub fn get(&self, node: usize, path: &str) -> RequestBuilder {
        self.request(node, Method::GET, path)
    }

    pub fn post(&self, node: usize, path: &str) -> RequestBuilder {
        self.request(node, Method::POST, path)
    }

    pub fn request(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.urls[node])).bearer_auth(&self.token)
    }

    pub async fn write(
        &self,
        node: usize,
        database: &str,
        body: &Body,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let _turn = self.turns[0].acquire().await;
        let mut request = self.post(node, &format!("/api/v2/write?bucket={database}")).timeout(timeout);
        if body.gzipped {
            request = request.header("content-encoding", "gzip");
        }
        let answer = request.body(body.bytes.clone()).send().await.map_err(lost)?;
        if answer.headers().get("connection").is_some_and(|value| value == "close") {
            self.is_sent_away.store(true, Relaxed);
        }
        judge(answer, 204).await.map(drop)
    }

    /// Whether an answer to a write has closed its connection since the last call.
    pub fn was_sent_away(&self) -> bool {
        self.is_sent_away.swap(false, Relaxed)
    }

    /// The JSON text of the result, to be decoded by [`rows`] once the clock is stopped.
    pub async fn query(&self, node: usize, database: &str, sql: &str) -> Result<Bytes, Failure> {
        self.query_within(QUERY_TIMEOUT, node, database, sql).await
    }

    pub async fn query_within(
        &self,
        time: Duration,
        node: usize,
        database: &str,
        sql: &str,
    ) -> Result<Bytes, Failure> {
        let _turn = self.turns[1].acquire().await;
        let body = serde_json::json!({ "db": database, "q": sql, "format": "json" });
        send(self.post(node, "/api/v3/query_sql").json(&body).timeout(time), 200).await
    }
}

pub fn rows(result: &[u8]) -> Result<Vec<Row>> {
    serde_json::from_slice(result).context("the result is not a JSON array of objects")
}

/// Sends a request and returns the answer's body if it has the `expected` status.
pub async fn send(request: RequestBuilder, expected: u16) -> Result<Bytes, Failure> {
    judge(request.send().await.map_err(lost)?, expected).await
}

fn lost(error: reqwest::Error) -> Failure {
    Failure { status: None, retry_after: None, detail: format!("{:#}", anyhow::Error::from(error)) }
}

async fn judge(answer: reqwest::Response, expected: u16) -> Result<Bytes, Failure> {
    let status = answer.status().as_u16();
    let retry_after = answer.headers().get("retry-after").and_then(|value| value.to_str().ok()?.parse().ok());
    let body = answer.bytes().await.map_err(lost)?;
    if status == expected {
        return Ok(body);
    }
    Err(Failure {
        status: Some(status),
        retry_after: retry_after.map(Duration::from_secs),
        detail: String::from_utf8_lossy(&body).into_owned(),
    })
}
