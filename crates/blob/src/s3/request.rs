//! Making one S3 request of one endpoint. `object_store` signs it; its own client is not used, since that takes
//! any 404 for a missing key and any 200 for a listing.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, IF_MATCH, IF_NONE_MATCH, RANGE};
use http::{HeaderValue, Method, StatusCode};
use md5::Md5;
use object_store::aws::AwsAuthorizer;
use object_store::client::HttpRequestBody;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::digest::Output;
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep_until, timeout};

use super::credentials::Credentials;
use super::endpoints::{Endpoints, STALL_TIMEOUT};
use super::fault::{Fault, describe};
use super::keys::{lane, lane_of_put, lane_of_range};
use super::response::Response;
use super::{CHECKSUM_HEADER, S3Args, STORE_HEADER};
use crate::{BackendError, Condition, Hedge};

/// What Signature V4 escapes in a query, and in a path.
const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

/// A body is hashed and sent in pieces of this size: other tasks run in between, and each piece is progress.
const PIECE_BYTES: usize = 512 << 10;

/// Memory for a response is taken up front to this size, and beyond it only as the bytes come.
const TRUSTED_LENGTH: u64 = 64 << 20;

/// A proxy may pass on the head of a reply that has broken off, and keep the connection open.
const FIRST_BYTE_PATIENCE: Duration = Duration::from_millis(500);

/// A request whose answer has not begun is sent again on another connection, as AWS advises, once it has taken this long and
/// so many times the usual. A write that waits for it then still has most of its time.
const COPY_AFTER: (Duration, u32) = (Duration::from_secs(1), 4);

/// A get is also sent again once the body of its answer has stood still for this long.
const BODY_COPY_AFTER: Duration = Duration::from_secs(2);

/// The buffers of a connection take a megabyte or more at once, and nothing shows how fast they drain. So each put of at least
/// this size that stalls doubles the time for the next ones, up to so many times. Each that ends in time halves it.
const BUFFERED_BYTES: usize = 128 << 10;
const MOST_DOUBLINGS: u32 = 4;

pub struct Request<'a> {
    method: Method,
    /// The key or directory that it is about.
    pub key: &'a str,
    /// Whether the caller wants to see a successful response that breaks off. Otherwise that is silence.
    pub may_be_cut_short: bool,
    /// The length of the range that it gets.
    ranged_bytes: Option<u64>,
    /// What follows the bucket's name in the URL.
    target: String,
    headers: Vec<(&'static str, String)>,
    body: Bytes,
}

impl<'a> Request<'a> {
    fn of_object(method: Method, key: &'a str, headers: Vec<(&'static str, String)>, body: Bytes) -> Self {
        let target = format!("/{}", utf8_percent_encode(key, IN_PATH));
        Self { method, key, may_be_cut_short: false, ranged_bytes: None, target, headers, body }
    }

    pub fn get(key: &'a str, range: Option<&Range<u64>>) -> Self {
        let ranged_bytes = range.map(|range| range.end - range.start);
        let range = range.map(|range| (RANGE.as_str(), format!("bytes={}-{}", range.start, range.end - 1)));
        Self { ranged_bytes, ..Self::of_object(Method::GET, key, range.into_iter().collect(), Bytes::new()) }
    }

    pub fn lane(&self) -> usize {
        match self.ranged_bytes {
            Some(bytes) => lane_of_range(self.key, bytes),
            None if self.method == Method::PUT => lane_of_put(self.key),
            None => lane(self.key),
        }
    }

    pub fn with_header(mut self, name: &'static str, value: String) -> Self {
        self.headers.push((name, value));
        self
    }

    pub fn put(key: &'a str, body: Bytes, checksum: u128, condition: &Condition) -> Self {
        let mut headers = vec![(CHECKSUM_HEADER, format!("{checksum:032x}"))];
        match condition {
            Condition::Always => {}
            Condition::Absent => headers.push((IF_NONE_MATCH.as_str(), "*".into())),
            Condition::Holds(version) => headers.push((IF_MATCH.as_str(), version.0.to_string())),
        }
        Self::of_object(Method::PUT, key, headers, body)
    }

    pub fn delete(keys: &'a [String]) -> Self {
        let mut body =
            r#"<Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Quiet>true</Quiet>"#.to_owned();
        for key in keys {
            _ = write!(body, "<Object><Key>{}</Key></Object>", quick_xml::escape::escape(key));
        }
        body += "</Delete>";
        let headers = vec![(CONTENT_TYPE.as_str(), "application/xml".into())];
        Self {
            method: Method::POST,
            key: &keys[0],
            may_be_cut_short: false,
            ranged_bytes: None,
            target: "?delete".into(),
            headers,
            body: body.into(),
        }
    }

    pub fn delete_one(key: &'a str) -> Self {
        Self::of_object(Method::DELETE, key, Vec::new(), Bytes::new())
    }

    pub fn list(directory: &'a str, after: Option<&str>, page: Option<&str>) -> Self {
        let mut target = "?list-type=2".to_owned();
        for (name, value) in
            [("prefix", Some(directory)), ("start-after", after), ("continuation-token", page)]
        {
            if let Some(value) = value.filter(|value| !value.is_empty()) {
                _ = write!(target, "&{name}={}", utf8_percent_encode(value, IN_QUERY));
            }
        }
        Self {
            method: Method::GET,
            key: directory,
            may_be_cut_short: false,
            ranged_bytes: None,
            target,
            headers: Vec::new(),
            body: Bytes::new(),
        }
    }
}

impl Request<'_> {
    /// A put that has a condition takes effect once, whichever copy is late. The time of a large one is its link's.
    fn may_be_copied(&self) -> bool {
        let is_condition = |(name, _): &(&str, _)| *name == IF_MATCH || *name == IF_NONE_MATCH;
        self.method == Method::GET || self.body.len() <= PIECE_BYTES && self.headers.iter().any(is_condition)
    }
}

/// Signs requests for one bucket, and sends them.
pub struct Sender {
    endpoints: Arc<Endpoints>,
    credentials: Credentials,
    /// For each endpoint, the credentials that it last took. They differ while the store's keys are rotated.
    choices: Vec<AtomicUsize>,
    bucket: String,
    region: String,
    hedge: Mutex<Hedge>,
    /// For the bodies of answers, by the time for which none of their bytes have come.
    body_hedge: Mutex<Hedge>,
    doublings: Mutex<u32>,
}

impl Sender {
    pub fn new(args: &S3Args, endpoints: Arc<Endpoints>) -> Result<Self, String> {
        let S3Args { bucket, region, .. } = args.clone();
        let is_plain = |name: &str| {
            name.starts_with(|first: char| first.is_ascii_alphanumeric())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        if !is_plain(&bucket) {
            return Err(format!(
                "--store-bucket takes the name of a whole bucket, with no folder, not {bucket:?}"
            ));
        }
        if !is_plain(&region) {
            return Err(format!("--store-region takes a name such as us-east-1, not {region:?}"));
        }
        let choices = (0..endpoints.count()).map(|_| AtomicUsize::new(0)).collect();
        Ok(Self {
            choices,
            credentials: Credentials::new(args)?,
            hedge: Mutex::new(Hedge::new(COPY_AFTER.0, COPY_AFTER.1)),
            body_hedge: Mutex::new(Hedge::new(BODY_COPY_AFTER, 0)),
            doublings: Mutex::default(),
            endpoints,
            bucket,
            region,
        })
    }

    /// Returns a whole response of our own store, whatever its status.
    pub async fn send(&self, at: usize, request: &Request<'_>) -> Result<Response, Fault> {
        let (first, count) = (self.choices[at].load(Ordering::Relaxed), self.credentials.choices());
        let mut response = self.send_with(first, at, request).await?;
        for choice in (first + 1..count).chain(0..first) {
            if response.status != StatusCode::FORBIDDEN {
                break;
            }
            self.endpoints.count_probe();
            response = self.send_with(choice, at, request).await?;
            self.choices[at].store(choice, Ordering::Relaxed);
        }
        Ok(response)
    }

    async fn send_with(&self, choice: usize, at: usize, request: &Request<'_>) -> Result<Response, Fault> {
        let received = Mutex::new(None);
        let first = self.send_once(choice, at, request, &received);
        if request.method != Method::GET || self.endpoints.is_bundled() {
            return first.await;
        }
        let copy = async {
            self.endpoints.count_probe();
            match Box::pin(self.send_once(choice, at, request, &Mutex::new(None))).await {
                Err(_) => std::future::pending().await,
                response => response,
            }
        };
        Hedge::run_while_still(&self.body_hedge, || *received.lock(), first, copy).await
    }

    /// Notes in `received` when the last bytes of the answer came.
    async fn send_once(
        &self,
        choice: usize,
        at: usize,
        request: &Request<'_>,
        received: &Mutex<Option<Instant>>,
    ) -> Result<Response, Fault> {
        let ((client, origin), is_buffered) =
            (self.endpoints.way_to(at), request.body.len() >= BUFFERED_BYTES);
        let moved = Arc::new(Mutex::new(Instant::now()));
        let signed = self.sign(choice, at, origin, request, &moved).await?;
        let exchange = async {
            let mut response = self.begin(client, signed, request).await.map_err(Fault::silence)?;
            self.endpoints.hear(at, request.key, response.headers()).await?;
            let mut body =
                Vec::with_capacity(response.content_length().unwrap_or(0).min(TRUSTED_LENGTH) as usize);
            let mut is_cut_short = false;
            loop {
                *received.lock() = Some(Instant::now());
                let is_range = response.status() == StatusCode::PARTIAL_CONTENT;
                let chunk = match request.may_be_cut_short && is_range && body.is_empty() {
                    true => timeout(FIRST_BYTE_PATIENCE, response.chunk()).await.ok(),
                    false => Some(response.chunk().await),
                };
                let Some(chunk) = chunk else {
                    is_cut_short = true;
                    break;
                };
                match chunk {
                    Ok(Some(piece)) => body.extend_from_slice(&piece),
                    Ok(None) => break,
                    Err(_) if request.may_be_cut_short && response.status().is_success() => {
                        is_cut_short = true;
                        break;
                    }
                    Err(error) => return Err(Fault::silence(error)),
                }
                *moved.lock() = Instant::now();
                self.endpoints.liveness.heard(at);
            }
            let headers = std::mem::take(response.headers_mut());
            let asked =
                format!("{} {}/{}{}", request.method, self.endpoints.url(at), self.bucket, request.target);
            Ok(Response { asked, status: response.status(), headers, body: body.into(), is_cut_short })
        };
        let stalled = async {
            let due = || {
                *moved.lock() + STALL_TIMEOUT * (1 << if is_buffered { *self.doublings.lock() } else { 0 })
            };
            while due() > Instant::now() {
                sleep_until(due()).await;
            }
        };
        let began = Instant::now();
        let response = tokio::select! {
            biased;
            response = exchange => Some(response),
            () = stalled => None,
        };
        if is_buffered {
            let mut doublings = self.doublings.lock();
            match response {
                None => *doublings = MOST_DOUBLINGS.min(*doublings + 1),
                Some(Ok(_)) if began.elapsed() < STALL_TIMEOUT / 2 => {
                    *doublings = doublings.saturating_sub(1)
                }
                Some(_) => {}
            }
        }
        response.unwrap_or_else(|| Err(self.endpoints.silence_of(at)))
    }

    /// Waits for the head of the answer. Only one copy's body is read, so a large object does not come twice.
    async fn begin(
        &self,
        client: &reqwest::Client,
        signed: reqwest::Request,
        request: &Request<'_>,
    ) -> reqwest::Result<reqwest::Response> {
        // A silent process of the bundled store is left for another, and much sooner.
        if self.endpoints.is_bundled() || !request.may_be_copied() {
            return client.execute(signed).await;
        }
        let is_copy = AtomicBool::new(false);
        let send = || {
            if is_copy.swap(true, Ordering::Relaxed) {
                self.endpoints.count_probe();
            }
            client.execute(signed.try_clone().expect("its body is in one piece"))
        };
        Hedge::run(&self.hedge, send).await
    }

    async fn sign(
        &self,
        choice: usize,
        at: usize,
        origin: &str,
        Request { method, target, headers, body, .. }: &Request<'_>,
        moved: &Arc<Mutex<Instant>>,
    ) -> Result<reqwest::Request, Fault> {
        let malformed = |error: &dyn std::error::Error| Fault::Store(BackendError::Refused(describe(error)));
        let url = format!("{origin}/{}{target}", self.bucket);
        let mut head = http::Request::builder().method(method).uri(url);
        for (name, value) in headers {
            head = head.header(*name, value);
        }
        // Every S3 store checks a body against the SHA-256 in its signature. Ours checks a cheaper sum.
        let is_hashed = method != Method::PUT || !self.endpoints.is_bundled();
        let digest = if is_hashed { Some(hash::<Sha256>(body).await) } else { None };
        // A bulk delete needs this, and so does a put under Object Lock. Some stores refuse the newer checksum headers.
        if is_hashed && [Method::PUT, Method::POST].contains(method) {
            head = head.header("content-md5", BASE64.encode(hash::<Md5>(body).await));
        }
        let mut head = head.body(HttpRequestBody::empty()).map_err(|error| malformed(&error))?;
        let keys = self.credentials.get(choice).await.map_err(Fault::unavailable)?;
        if [&keys.key_id].into_iter().chain(&keys.token).any(|text| HeaderValue::from_str(text).is_err()) {
            return Err(Fault::Unfit("the access key or session token holds a control character".into()));
        }
        AwsAuthorizer::new(&keys, "s3", &self.region)
            .with_sign_payload(is_hashed)
            .try_authorize(&mut head, digest.as_ref().map(|digest| &digest[..]))
            .map_err(|error| malformed(&error))?;
        if let Some(name) = self.endpoints.own_store.name() {
            head.headers_mut().insert(STORE_HEADER, name.to_string().try_into().expect("it is plain text"));
        }
        if method != Method::GET {
            head.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        }
        head.map(|_| self.watched(at, body, moved.clone())).try_into().map_err(|error| malformed(&error))
    }

    /// A body that notes in `moved` whenever the connection takes a piece of it.
    fn watched(&self, at: usize, body: &Bytes, moved: Arc<Mutex<Instant>>) -> reqwest::Body {
        *moved.lock() = Instant::now();
        if body.len() <= PIECE_BYTES {
            return body.clone().into();
        }
        let pieces: Vec<Bytes> = body.chunks(PIECE_BYTES).map(|piece| body.slice_ref(piece)).collect();
        let (endpoints, is_sole) = (self.endpoints.clone(), self.endpoints.count() == 1);
        reqwest::Body::wrap_stream(stream::iter(pieces).map(move |piece| {
            *moved.lock() = Instant::now();
            // A stopped process's kernel takes megabytes, which must not put off the move to another endpoint.
            if is_sole {
                endpoints.liveness.heard(at);
            }
            Ok::<_, std::convert::Infallible>(piece)
        }))
    }
}

async fn hash<D: Digest>(body: &[u8]) -> Output<D> {
    let mut hash = D::new();
    for piece in body.chunks(PIECE_BYTES) {
        hash.update(piece);
        if piece.len() == PIECE_BYTES {
            tokio::task::yield_now().await;
        }
    }
    hash.finalize()
}
