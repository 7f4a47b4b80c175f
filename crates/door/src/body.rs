//! Reading request bodies within a size limit and a memory budget.
//!
//! Memory is reserved before it is allocated, and as the bytes arrive, so a slow sender holds only about
//! what it has sent. A spent budget means 503, which every writer retries.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use futures::FutureExt;
use http::StatusCode;
use http_body::Body;
use http_body_util::BodyExt;
use tokio::time::timeout;
use windlass_base::{Aside, Budget, Reservation, step_aside};
use windlass_ingest::gzip;
use windlass_line::influx1;

use crate::error::{Error, Result};

/// For the whole body. It allows 10 MiB at 1 Mbit/s.
pub const READ_TIMEOUT: Duration = Duration::from_secs(90);
/// What a request costs besides its body: buffers, headers and its task.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;
/// This much text is inflated and parsed in about a millisecond. More would hold up the event loop.
pub const LARGE_BYTES: usize = 512 << 10;

#[derive(Clone)]
pub struct Limits {
    /// Before inflating and after.
    pub max_bytes: usize,
    pub budget: Budget,
}

/// One database's part of the memory that all have for the bodies of their writes.
pub struct Share {
    pub all: Budget,
    /// It only counts.
    pub own: Budget,
}

impl Share {
    /// A database may add a body while it holds less than twice what is free. So however many flood the node,
    /// there is room for one that does not.
    fn grow(&self, held: &mut Option<[Reservation; 2]>, more: usize) -> bool {
        let [all, own] = held.get_or_insert_with(|| [self.all.reserve_anyway(0), self.own.reserve_anyway(0)]);
        let free = self.all.limit().saturating_sub(self.all.used());
        self.own.used() - own.bytes() <= 2 * free && all.try_grow(more) && own.try_grow(more)
    }
}

/// Why a body was not read.
#[derive(Debug)]
pub enum Unread {
    NoMemory,
    Refused(Error),
}

impl From<Error> for Unread {
    fn from(refusal: Error) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Unread> for Error {
    fn from(unread: Unread) -> Self {
        match unread {
            Unread::NoMemory => {
                Self::unavailable("this node has no memory free for more requests; send it again shortly")
            }
            Unread::Refused(refusal) => refusal,
        }
    }
}

/// A buffer that is charged to the budget for as long as anything refers to it.
struct Charged {
    bytes: Vec<u8>,
    reservation: Reservation,
    shared: Option<[Reservation; 2]>,
}

impl Charged {
    fn new(budget: &Budget) -> Result<Self, Unread> {
        let reservation = budget.try_reserve(REQUEST_OVERHEAD_BYTES).ok_or(Unread::NoMemory)?;
        Ok(Self { bytes: Vec::new(), reservation, shared: None })
    }

    fn grow_to(&mut self, capacity: usize, share: Option<&Share>) -> Result<(), Unread> {
        self.charge(capacity - self.bytes.capacity(), share)?;
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }

    fn charge(&mut self, more: usize, share: Option<&Share>) -> Result<(), Unread> {
        let overhead = if self.shared.is_none() { REQUEST_OVERHEAD_BYTES } else { 0 };
        if !(share.is_none_or(|share| share.grow(&mut self.shared, more + overhead))
            && self.reservation.try_grow(more))
        {
            return Err(Unread::NoMemory);
        }
        Ok(())
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A whole body as it was sent.
pub struct Received {
    sent: Charged,
    is_gzipped: bool,
    /// So that the task does not go back to the event loop only to leave it again.
    _aside: Option<Aside>,
}

/// Memory for what a load has decoded.
pub(crate) struct Held(Charged);

impl Limits {
    /// The most that [`Self::hold`] could give a load that has the node to itself.
    pub(crate) fn most_to_hold(share: &Share) -> usize {
        share.all.limit().saturating_sub(REQUEST_OVERHEAD_BYTES)
    }

    /// Makes `held` at least `bytes`.
    pub(crate) fn hold(&self, held: &mut Option<Held>, bytes: usize, share: &Share) -> Result<(), Unread> {
        let Held(charged) = match held {
            Some(held) => held,
            None => held.insert(Held(Charged::new(&self.budget)?)),
        };
        let more @ 1.. = bytes.saturating_sub(charged.reservation.bytes()) else { return Ok(()) };
        // From both budgets or from neither, since a load may ask again.
        let taken = self.budget.try_reserve(more).ok_or(Unread::NoMemory)?;
        let shared = charged.shared.as_ref().map_or(0, |[all, _]| all.bytes());
        if !share.grow(&mut charged.shared, bytes + REQUEST_OVERHEAD_BYTES - shared) {
            return Err(Unread::NoMemory);
        }
        charged.reservation.absorb(taken);
        Ok(())
    }

    /// Reads the whole body, and inflates it if need be.
    pub async fn read(&self, is_gzipped: bool, body: impl Source) -> Result<Bytes> {
        Ok(self.open(self.receive(is_gzipped, body, None).await?)?)
    }

    pub async fn receive(
        &self,
        is_gzipped: bool,
        body: impl Source,
        share: Option<&Share>,
    ) -> Result<Received, Unread> {
        let late = |_| Error::unavailable(format!("the body did not arrive within {READ_TIMEOUT:?}"));
        let mut collect = std::pin::pin!(self.collect(body, share));
        // A small body comes with its head, and needs no timer.
        let (sent, _aside) = match collect.as_mut().now_or_never() {
            Some(sent) => sent?,
            None => timeout(READ_TIMEOUT, collect).await.map_err(late)??,
        };
        Ok(Received { sent, is_gzipped, _aside })
    }

    /// About what [`Self::open`] will give.
    pub fn text_bytes(&self, Received { sent, is_gzipped, .. }: &Received) -> usize {
        // The trailer tells only of the last member, and of nothing if the sender lies.
        let inflated = || gzip::size_hint(&sent.bytes).max(sent.bytes.len() * 2).min(self.max_bytes);
        if *is_gzipped { inflated() } else { sent.bytes.len() }
    }

    pub fn as_sent<'a>(&self, Received { sent, is_gzipped, .. }: &'a Received) -> windlass_ingest::Sent<'a> {
        windlass_ingest::Sent { bytes: &sent.bytes, is_gzipped: *is_gzipped, max_text_bytes: self.max_bytes }
    }

    pub fn open(&self, received: Received) -> Result<Bytes, Unread> {
        self.text(received).map(Bytes::from_owner)
    }

    /// As [`Self::open`], for a body with InfluxDB 1's escapes.
    pub fn open_respelt(&self, received: Received) -> Result<Bytes, Unread> {
        let mut text = self.text(received)?;
        let Some(length) = influx1::respelt_bytes(&text.bytes) else { return Ok(Bytes::from_owner(text)) };
        let mut respelt = Charged::new(&self.budget)?;
        respelt.grow_to(length, None)?;
        influx1::respell(&text.bytes, &mut respelt.bytes);
        respelt.shared = text.shared.take();
        Ok(Bytes::from_owner(respelt))
    }

    fn text(&self, Received { sent, is_gzipped, .. }: Received) -> Result<Charged, Unread> {
        if is_gzipped { self.inflate(&sent.bytes) } else { Ok(sent) }
    }

    async fn collect(
        &self,
        mut body: impl Source,
        share: Option<&Share>,
    ) -> Result<(Charged, Option<Aside>), Unread> {
        if body.size_hint().lower() > self.max_bytes as u64 {
            return Err(self.too_large());
        }
        let mut received = Charged::new(&self.budget)?;
        let declared = body.size_hint().exact().map(|length| length as usize);
        let mut aside = None;
        while let Some(frame) = body.frame().await {
            // Not a 400: the sender of a body that was cut short should send it again.
            let frame =
                frame.map_err(|error| Error::unavailable(format!("the body was cut short: {error}")))?;
            let Ok(chunk) = frame.into_data() else { continue };
            let length = received.bytes.len() + chunk.len();
            if length > self.max_bytes {
                return Err(self.too_large());
            }
            // Pages that are touched for the first time can take milliseconds.
            if aside.is_none() && declared.unwrap_or(length) >= LARGE_BYTES {
                aside = Some(step_aside().await);
            }
            if length > received.bytes.capacity() {
                let capacity = (length * 4).min(declared.unwrap_or(self.max_bytes)).max(length);
                received.grow_to(capacity, share)?;
            }
            received.bytes.extend_from_slice(&chunk);
        }
        Ok((received, aside))
    }

    fn inflate(&self, mut input: &[u8]) -> Result<Charged, Unread> {
        let mut output = Charged::new(&self.budget)?;
        output.grow_to(gzip::size_hint(input).min(self.max_bytes), None)?;
        while !input.is_empty() {
            match gzip::inflate_member(input, &mut output.bytes) {
                Ok(rest) => input = rest,
                Err(gzip::Failure::Damaged) => {
                    return Err(
                        Error::invalid("the body is labelled gzip, but is not gzip or is damaged").into()
                    );
                }
                Err(gzip::Failure::NeedsRoom) if output.bytes.capacity() >= self.max_bytes => {
                    return Err(self.too_large());
                }
                Err(gzip::Failure::NeedsRoom) => {
                    let capacity = ((output.bytes.capacity() + input.len()) * 4).min(self.max_bytes);
                    output.grow_to(capacity, None)?;
                }
            }
        }
        Ok(output)
    }

    fn too_large(&self) -> Unread {
        let limit = ByteSize(self.max_bytes as u64);
        let message =
            format!("the body is larger than {limit}, before or after decompression: send it in parts");
        Error::new(StatusCode::PAYLOAD_TOO_LARGE, message).into()
    }
}

/// Any body of a request.
pub trait Source: Body<Data = Bytes, Error: Display> + Unpin {}

impl<B: Body<Data = Bytes, Error: Display> + Unpin> Source for B {}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use http_body::Frame;
    use http_body_util::{Full, StreamBody};

    use super::*;

    fn gzipped(text: &[u8]) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(text).unwrap();
        encoder.finish().unwrap()
    }

    /// Sends `bytes` in small chunks, with no length declared.
    async fn read(limits: &Limits, encoding: &str, bytes: &[u8]) -> Result<Bytes, u16> {
        let chunks: Vec<_> = bytes
            .chunks(1000)
            .map(|chunk| Ok::<_, std::io::Error>(Frame::data(Bytes::copy_from_slice(chunk))))
            .collect();
        let body = StreamBody::new(futures::stream::iter(chunks));
        limits.read(encoding == "gzip", body).await.map_err(|error| error.status.as_u16())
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
    }

    #[tokio::test]
    async fn a_database_that_floods_the_node_leaves_memory_for_another() {
        let (limits, all) = (limits(1 << 20, 64 << 20), Budget::new(16 << 20));
        let [flood, other] = [(); 2].map(|()| Share { all: all.clone(), own: Budget::new(usize::MAX) });
        let receive =
            async |share| limits.receive(false, Full::<Bytes>::from(vec![b'x'; 1 << 20]), Some(share)).await;
        let mut held = Vec::new();
        while let Ok(body) = receive(&flood).await {
            held.push(body);
        }
        assert_eq!(held.len(), 11);
        assert!(receive(&other).await.is_ok());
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
