//! Reading request bodies within a size limit and a memory budget.
//!
//! Memory is reserved before it is allocated, and as the bytes arrive, so a slow sender holds only about
//! what it has sent. A spent budget means 503, which every writer retries.

mod gzip;

use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use bytesize::ByteSize;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::time::timeout;
use windlass_base::{Budget, Reservation};

use crate::error::{ApiError, ApiResult};

/// For the whole body. It allows 10 MiB at 1 Mbit/s.
const READ_TIMEOUT: Duration = Duration::from_secs(90);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// What a request costs besides its body: buffers, headers and its task.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;
/// This much inflates in about a millisecond. More would hold up the other requests on the thread.
const INLINE_INFLATE_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub(crate) struct Limits {
    /// Before inflating and after.
    pub max_bytes: usize,
    pub budget: Budget,
}

/// A buffer that is charged to the budget for as long as anything refers to it. That can be longer than its
/// request lasts, if the client hangs up while another thread is parsing.
struct Charged {
    bytes: Vec<u8>,
    reservation: Reservation,
}

impl Charged {
    fn new(budget: &Budget) -> ApiResult<Self> {
        Ok(Self {
            bytes: Vec::new(),
            reservation: budget.try_reserve(REQUEST_OVERHEAD_BYTES).ok_or_else(overloaded)?,
        })
    }

    fn grow_to(&mut self, capacity: usize) -> ApiResult<()> {
        if !self.reservation.try_grow(capacity - self.bytes.capacity()) {
            return Err(overloaded());
        }
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Limits {
    /// Reads the whole body, and inflates it if the headers say so.
    pub async fn read(&self, headers: &HeaderMap, body: &mut Body) -> ApiResult<Bytes> {
        let encoding =
            headers.get(header::CONTENT_ENCODING).map(|value| value.as_bytes().to_ascii_lowercase());
        let gzipped = match encoding.as_deref() {
            None | Some(b"" | b"identity") => false,
            Some(b"gzip" | b"x-gzip") => true,
            Some(other) => {
                let message = format!("Content-Encoding {} is not supported: use gzip", other.escape_ascii());
                return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
            }
        };
        let sent = timeout(READ_TIMEOUT, self.collect(body)).await.map_err(|_| {
            ApiError::unavailable(format!("the body did not arrive within {READ_TIMEOUT:?}"))
        })??;
        if !gzipped {
            Ok(sent)
        } else if gzip::size_hint(&sent).max(sent.len() * 4) <= INLINE_INFLATE_BYTES {
            self.inflate(&sent)
        } else {
            let limits = self.clone();
            tokio::task::spawn_blocking(move || limits.inflate(&sent))
                .await
                .expect("inflating does not panic")
        }
    }

    async fn collect(&self, body: &mut Body) -> ApiResult<Bytes> {
        if body.size_hint().lower() > self.max_bytes as u64 {
            return Err(self.too_large());
        }
        let mut received = Charged::new(&self.budget)?;
        let declared = body.size_hint().exact().map(|length| length as usize);
        while let Some(frame) = body.frame().await {
            // Not a 400: the sender of a body that was cut short should send it again.
            let frame =
                frame.map_err(|error| ApiError::unavailable(format!("the body was cut short: {error}")))?;
            let Ok(chunk) = frame.into_data() else { continue };
            let length = received.bytes.len() + chunk.len();
            if length > self.max_bytes {
                return Err(self.too_large());
            }
            if length > received.bytes.capacity() {
                let capacity = (length * 4).min(declared.unwrap_or(self.max_bytes)).max(length);
                received.grow_to(capacity)?;
            }
            received.bytes.extend_from_slice(&chunk);
        }
        Ok(Bytes::from_owner(received))
    }

    fn inflate(&self, mut input: &[u8]) -> ApiResult<Bytes> {
        let mut output = Charged::new(&self.budget)?;
        output.grow_to(gzip::size_hint(input).min(self.max_bytes))?;
        while !input.is_empty() {
            match gzip::inflate_member(input, &mut output.bytes) {
                Ok(rest) => input = rest,
                Err(gzip::Failure::Damaged) => {
                    return Err(ApiError::invalid(
                        "the body is labelled gzip, but is not gzip or is damaged",
                    ));
                }
                Err(gzip::Failure::NeedsRoom) if output.bytes.capacity() >= self.max_bytes => {
                    return Err(self.too_large());
                }
                Err(gzip::Failure::NeedsRoom) => {
                    let capacity = ((output.bytes.capacity() + input.len()) * 4).min(self.max_bytes);
                    output.grow_to(capacity)?;
                }
            }
        }
        Ok(Bytes::from_owner(output))
    }

    fn too_large(&self) -> ApiError {
        let limit = ByteSize(self.max_bytes as u64);
        let message =
            format!("the body is larger than {limit}, before or after decompression: send it in parts");
        ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message)
    }
}

fn overloaded() -> ApiError {
    ApiError::unavailable("this node has no memory free for more requests; send it again shortly")
}

/// Reads and drops the rest of a refused body. Most clients send all of it before they read the answer, and
/// would see a reset connection and never the reason.
pub(crate) async fn discard(mut body: Body) {
    let _ = timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn gzipped(text: &[u8]) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(text).unwrap();
        encoder.finish().unwrap()
    }

    /// Sends `bytes` in small chunks, with no length declared.
    async fn read(limits: &Limits, encoding: &str, bytes: &[u8]) -> Result<Bytes, u16> {
        let headers = HeaderMap::from_iter([(header::CONTENT_ENCODING, encoding.parse().unwrap())]);
        let chunks: Vec<_> =
            bytes.chunks(1000).map(|chunk| Ok::<_, std::io::Error>(chunk.to_vec())).collect();
        let mut body = Body::from_stream(futures::stream::iter(chunks));
        limits.read(&headers, &mut body).await.map_err(|error| error.status.as_u16())
    }

    fn limits(max_bytes: usize, budget: usize) -> Limits {
        Limits { max_bytes, budget: Budget::new(budget) }
    }

    #[tokio::test]
    async fn every_member_of_a_gzip_body_is_read() {
        let parts = [b"a v=1\n".to_vec(), b"b v=2\n".repeat(50_000), Vec::new(), b"a v=1\n".to_vec()];
        let body: Vec<u8> = parts.iter().flat_map(|part| gzipped(part)).collect();
        assert_eq!(read(&limits(1 << 20, 8 << 20), "gzip", &body).await.unwrap(), parts.concat());
    }

    #[tokio::test]
    async fn the_limit_holds_before_and_after_inflating() {
        let limits = limits(3 << 20, 16 << 20);
        let (fits, over) = (vec![b'x'; 3 << 20], vec![b'x'; (3 << 20) + 1]);
        assert_eq!(read(&limits, "identity", &fits).await.unwrap(), fits);
        assert_eq!(read(&limits, "gzip", &gzipped(&fits)).await.unwrap(), fits);
        assert_eq!(read(&limits, "identity", &over).await.unwrap_err(), 413);
        assert_eq!(read(&limits, "gzip", &gzipped(&over)).await.unwrap_err(), 413);
        assert_eq!(limits.budget.used(), 0);
    }

    #[tokio::test]
    async fn damaged_gzip_is_refused_and_never_read_in_part() {
        let (limits, good) = (limits(1 << 20, 8 << 20), gzipped(&b"a v=1\n".repeat(100)));
        for length in 1..good.len() {
            assert_eq!(read(&limits, "gzip", &good[..length]).await.unwrap_err(), 400);
        }
        assert_eq!(read(&limits, "gzip", &[&good[..], b"junk"].concat()).await.unwrap_err(), 400);
        assert_eq!(read(&limits, "br", &good).await.unwrap_err(), 415);
    }

    #[tokio::test]
    async fn a_spent_budget_gives_503_until_it_is_returned() {
        let (limits, body) = (limits(1 << 20, 1 << 20), gzipped(&vec![b'x'; 600_000]));
        let held = read(&limits, "gzip", &body).await.unwrap();
        assert_eq!(read(&limits, "gzip", &body).await.unwrap_err(), 503);
        drop(held);
        assert!(read(&limits, "gzip", &body).await.is_ok());
    }
}
