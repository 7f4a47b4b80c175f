//! A request's body as it arrives, and what becomes of the part that nobody reads.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::{HeaderMap, Version, header};
use tokio::time::timeout;
use windlass_base::{Env, step_aside};
use windlass_door::body::{LARGE_BYTES, READ_TIMEOUT};
use windlass_door::{Error, StatusCode};

use crate::listener::Connection;

/// A large body is read in pieces of this size. Each wakes two threads, which costs as much as copying 100 KB.
const GULP_BYTES: u64 = 256 << 10;
/// More than HTTP and TLS can have taken from the socket and not yet handed on.
const READ_AHEAD_BYTES: u64 = 384 << 10;

pub(crate) fn is_gzipped(headers: &HeaderMap) -> Result<bool, Error> {
    let encoding = headers.get(header::CONTENT_ENCODING).map_or(&[][..], |value| value.as_bytes());
    let is_any = |names: [&str; 2]| names.iter().any(|name| encoding.eq_ignore_ascii_case(name.as_bytes()));
    let is_gzipped = is_any(["gzip", "x-gzip"]);
    if !is_gzipped && !is_any(["", "identity"]) {
        let message = format!("Content-Encoding {} is not supported: use gzip", encoding.escape_ascii());
        return Err(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
    }
    Ok(is_gzipped)
}

/// Most clients send all of a body before they read the answer. If the node stopped reading, they would see a
/// broken pipe and never the reason for a refusal. So when this is dropped, the rest is read and thrown away
/// while the answer goes out.
pub(crate) struct Sent {
    /// Until it has ended.
    rest: Option<(Incoming, Arc<Connection>)>,
    env: Env,
    /// A client that expects `100 Continue` sends nothing until the body is first read.
    is_coming: bool,
    /// A gRPC client may keep its stream open until it has an answer.
    is_grpc: bool,
    /// The connection wakes for whole gulps only.
    is_gulping: bool,
}

impl Sent {
    pub fn new(env: &Env, headers: &HeaderMap, body: Incoming, connection: &Arc<Connection>) -> Self {
        let content_type = headers.get(header::CONTENT_TYPE);
        Self {
            rest: (!body.is_end_stream()).then(|| (body, connection.clone())),
            env: env.clone(),
            is_coming: !headers.contains_key(header::EXPECT),
            is_grpc: content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")),
            is_gulping: false,
        }
    }

    fn gulp(&mut self, wanted: bool) {
        if let Some((_, connection)) = self.rest.as_ref().filter(|_| self.is_gulping != wanted) {
            connection.wake_at(if wanted { GULP_BYTES } else { 1 });
            self.is_gulping = wanted;
        }
    }

    /// About how many bytes the kernel holds if this is left unread. `None` if it must not be: the requests of
    /// HTTP/2 share their connection's window.
    pub fn can_wait(&self, version: Version) -> Option<usize> {
        const UNDECLARED_BYTES: usize = 64 << 10;
        const SOCKET_BYTES: u64 = 6 << 20;
        let declared = self.size_hint().exact().map(|bytes| bytes.min(SOCKET_BYTES) as usize);
        (version < Version::HTTP_2).then_some(declared.unwrap_or(UNDECLARED_BYTES))
    }

    fn end(&mut self) -> Option<Incoming> {
        self.gulp(false);
        let (body, connection) = self.rest.take()?;
        connection.body_ended();
        Some(body)
    }
}

impl Body for Sent {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.is_coming = true;
        let left = self.size_hint().lower();
        self.gulp(left >= GULP_BYTES + READ_AHEAD_BYTES);
        let Some((body, _)) = &mut self.rest else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) || body.is_end_stream() {
            self.end();
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        self.rest.as_ref().map_or(SizeHint::with_exact(0), |(body, _)| body.size_hint())
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        if let Some(body) = self.end().filter(|_| self.is_coming && !self.is_grpc) {
            self.env.detach(discard(body));
        }
    }
}

async fn discard(mut body: Incoming) {
    const LONGEST_SILENCE: Duration = Duration::from_secs(10);
    let is_large = body.size_hint().lower() >= LARGE_BYTES as u64;
    let _aside = if is_large { Some(step_aside().await) } else { None };
    let read = async { while let Ok(Some(Ok(_))) = timeout(LONGEST_SILENCE, body.frame()).await {} };
    let _ = timeout(READ_TIMEOUT, read).await;
}

#[test]
fn gzip_is_the_only_encoding() {
    let sent_as =
        |name: &str| is_gzipped(&HeaderMap::from_iter([(header::CONTENT_ENCODING, name.parse().unwrap())]));
    assert!(sent_as("X-Gzip").unwrap() && !sent_as("identity").unwrap());
    assert_eq!(sent_as("br").unwrap_err().status, 415);
}
