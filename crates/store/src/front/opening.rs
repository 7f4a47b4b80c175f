//! Turning an HTTP connection into a channel.

use std::io;

use http::header::{CONNECTION, UPGRADE};
use http::{HeaderValue, Request, Response, StatusCode};
use hyper::body::Incoming;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use s3s::Body;
use windlass_blob::s3::CHALLENGE_HEADER;

use super::status;
use crate::peer::link::Stream;

/// A channel that has been agreed to, and whose client has yet to prove itself.
pub struct Opening {
    pub protocol: &'static str,
    upgrade: OnUpgrade,
    challenge: String,
}

impl Opening {
    /// Answers a request to open a channel of `protocol`.
    pub fn agree(request: Request<Incoming>, protocol: &'static str) -> (Response<Body>, Option<Self>) {
        if request.headers().get(UPGRADE).is_none_or(|asked| asked != protocol) {
            return (status::text(StatusCode::BAD_REQUEST, format!("upgrade to {protocol}\n")), None);
        }
        let challenge = format!("{:032x}", rand::random::<u128>());
        let response = Response::builder()
            .status(StatusCode::SWITCHING_PROTOCOLS)
            .header(CONNECTION, HeaderValue::from_static("upgrade"))
            .header(UPGRADE, protocol)
            .header(CHALLENGE_HEADER, &challenge);
        let opening = Self { protocol, upgrade: hyper::upgrade::on(request), challenge };
        (response.body(Body::empty()).expect("the headers are valid"), Some(opening))
    }

    /// The bare connection, and the challenge that its client was given.
    pub async fn complete(self) -> io::Result<(Stream, String)> {
        let upgraded = self.upgrade.await.map_err(io::Error::other)?;
        let parts = upgraded.downcast::<TokioIo<Stream>>().expect("every connection is served as one");
        if !parts.read_buf.is_empty() {
            return Err(io::Error::other("it spoke before it had the challenge"));
        }
        Ok((parts.io.into_inner(), self.challenge))
    }
}
