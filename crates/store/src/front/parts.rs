//! Cutting a request's body into parts, within the memory that all puts share.
//!
//! Memory is reserved for one part at a time. While others wait for it, a part that fills slowly is ended early, and the
//! next is sized by the client's pace. So a slow client holds little, and for no longer than [`TURN`].

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use s3s::dto::StreamingBlob;
use s3s::{S3Result, s3_error};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};
use xxhash_rust::xxh3::Xxh3Default;

use crate::body::{Body, MAX_BODY};
use crate::wal;

/// Memory for bodies on their way in. Further puts wait, unread.
const MAX_BUFFERED_BYTES: usize = 192 << 20;
/// The WAL has its own, since other puts hold theirs while they wait for their turns.
const MAX_BUFFERED_WAL_BYTES: usize = 64 << 20;

/// This much is not counted, and so never waits. It is less than the buffer that each connection may have anyway.
const UNCOUNTED_BYTES: usize = 64 << 10;

const TURN: Duration = Duration::from_secs(1);

/// A client that sends nothing for this long is given up.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Memories {
    wal: Memory,
    rest: Memory,
}

impl Default for Memories {
    fn default() -> Self {
        let [wal, rest] = [MAX_BUFFERED_WAL_BYTES, MAX_BUFFERED_BYTES].map(|it| Memory(Semaphore::new(it)));
        Self { wal, rest }
    }
}

impl Memories {
    pub fn for_key(&self, key: &str) -> &Memory {
        if wal::has_key(key) { &self.wal } else { &self.rest }
    }
}

pub struct Memory(Semaphore);

impl Memory {
    /// Waits for the memory to take in a part of this size.
    pub async fn reserve(&self, len: usize) -> SemaphorePermit<'_> {
        let counted = if len > UNCOUNTED_BYTES { len } else { 0 };
        self.0.acquire_many(counted as u32).await.expect("it is never closed")
    }

    fn is_short(&self) -> bool {
        self.0.available_permits() < MAX_BODY
    }
}

pub struct Part<'a> {
    pub body: Body,
    pub memory: SemaphorePermit<'a>,
}

pub struct Parts<'a> {
    memory: &'a Memory,
    stream: Option<StreamingBlob>,
    unread: Bytes,
    remaining: u64,
    /// The most that the next part holds.
    part_bytes: usize,
    hash: Xxh3Default,
}

impl<'a> Parts<'a> {
    pub fn new(memory: &'a Memory, stream: Option<StreamingBlob>, size: u64) -> Self {
        let (unread, hash) = (Bytes::new(), Xxh3Default::new());
        Self { memory, stream, unread, remaining: size, part_bytes: MAX_BODY, hash }
    }

    pub fn is_at_end(&self) -> bool {
        self.remaining == 0
    }

    /// The XXH3-128 of the parts so far.
    pub fn sum(&self) -> u128 {
        self.hash.digest128()
    }

    pub async fn skip_rest(&mut self) {
        while let Ok(Some(_)) = self.more().await {}
    }

    async fn more(&mut self) -> S3Result<Option<Bytes>> {
        let Some(stream) = &mut self.stream else { return Ok(None) };
        let next = timeout(STALL_TIMEOUT, stream.next()).await.map_err(|_| s3_error!(RequestTimeout))?;
        next.transpose().map_err(|error| s3_error!(IncompleteBody, "{error}"))
    }

    async fn refill(&mut self) -> S3Result<()> {
        while self.unread.is_empty() {
            self.unread = self.more().await?.ok_or_else(|| s3_error!(IncompleteBody))?;
        }
        Ok(())
    }

    pub async fn next(&mut self) -> S3Result<Part<'a>> {
        let len = self.remaining.min(self.part_bytes as u64) as usize;
        if len > 0 {
            self.refill().await?;
        }
        let memory = self.memory.reserve(len).await;
        let data = self.fill(len, memory.num_permits() > 0).await?;
        self.remaining -= data.len() as u64;
        self.part_bytes = (2 * data.len()).clamp(UNCOUNTED_BYTES, MAX_BODY);
        // A signed payload is checked when its stream ends.
        while self.remaining == 0
            && let Some(extra) = self.more().await?
        {
            if !extra.is_empty() {
                return Err(s3_error!(IncompleteBody, "the body is longer than Content-Length"));
            }
        }
        self.hash.update(&data);
        Ok(Part { body: Body::new(data), memory })
    }

    /// Takes `len` bytes, or as many as came in this part's turn.
    async fn fill(&mut self, len: usize, is_counted: bool) -> S3Result<Bytes> {
        // Always a copy: the log keeps the part for a while, and a slice would pin the connection's buffer.
        let mut data = BytesMut::with_capacity(len);
        let (mut heard, mut turn_ends) = (Instant::now(), Instant::now() + TURN);
        loop {
            data.extend_from_slice(&self.unread.split_to(self.unread.len().min(len - data.len())));
            if data.len() == len {
                return Ok(data.freeze());
            }
            match timeout_at(turn_ends, self.refill()).await {
                Ok(refilled) => heard = refilled.map(|()| Instant::now())?,
                Err(_) if heard.elapsed() >= STALL_TIMEOUT => return Err(s3_error!(RequestTimeout)),
                Err(_) if is_counted && self.memory.is_short() => return Ok(Bytes::copy_from_slice(&data)),
                Err(_) => turn_ends = Instant::now() + TURN,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures::future::join_all;
    use futures::stream;
    use tokio::time::sleep;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    /// Takes in a body that comes as `pieces` of 8 KiB, two a second, and returns how many parts it had.
    async fn trickle(memory: &Memory, pieces: usize) -> usize {
        let whole: Bytes = (0..pieces << 13).map(|at| (at / 251) as u8).collect();
        let sent = whole.clone();
        let body = stream::iter(0..pieces).then(move |at| {
            let piece = sent.slice(at << 13..(at + 1) << 13);
            async move { (sleep(TURN / 2).await, io::Result::Ok(piece)).1 }
        });
        let mut parts = Parts::new(memory, Some(StreamingBlob::wrap(body)), whole.len() as u64);
        let (mut taken, mut count) = (Vec::new(), 0);
        while !parts.is_at_end() {
            taken.extend_from_slice(parts.next().await.unwrap().body.data());
            count += 1;
        }
        assert!(taken == whole && parts.sum() == xxh3_128(&whole));
        count
    }

    #[tokio::test(start_paused = true)]
    async fn slow_bodies_are_cut_short_only_when_another_put_waits() {
        assert_eq!(trickle(&Memories::default().rest, 300).await, 2);
        let memory = Memory(Semaphore::new(4 * MAX_BODY));
        let others = async {
            sleep(TURN).await;
            assert!(memory.is_short());
            drop(timeout(Duration::ZERO, memory.reserve(UNCOUNTED_BYTES)).await.unwrap());
            for _ in 0..20 {
                drop(timeout(4 * TURN, memory.reserve(MAX_BODY)).await.unwrap());
                sleep(5 * TURN).await;
            }
        };
        tokio::join!(join_all((0..10).map(|_| trickle(&memory, 300))), others);
    }
}
