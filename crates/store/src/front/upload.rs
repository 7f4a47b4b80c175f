//! Puts. A large body is replicated part by part while it arrives, and the last part carries the put
//! itself, so the object appears at once and memory does not follow its size.

use std::time::{Duration, SystemTime};

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use s3s::dto::{ETagCondition, PutObjectInput, StreamingBlob};
use s3s::{S3Result, s3_error};
use tokio::sync::{Semaphore, SemaphorePermit};
use windlass_blob::s3::CHECKSUM_METADATA;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::listing::fits_xml;
use super::s3::parse_etag;
use crate::body::{Body, MAX_BODY};
use crate::command::{ChunkId, Command, Condition, Meta, Outcome, Proposal, Refusal};
use crate::layout::GroupId;
use crate::metrics::METRICS;
use crate::router::Router;

/// S3's limit for one put.
const MAX_OBJECT_BYTES: u64 = 5 << 30;

/// Memory for bodies on their way in. Further puts wait, unread.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

/// A client that sends nothing for this long gives up its share of that memory.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Uploads {
    memory: Semaphore,
}

impl Default for Uploads {
    fn default() -> Self {
        Self { memory: Semaphore::new(MAX_BUFFERED_BYTES) }
    }
}

/// Cuts a request body into parts.
struct Parts {
    stream: Option<StreamingBlob>,
    unread: Bytes,
    remaining: u64,
    hash: Xxh3Default,
}

impl Parts {
    async fn more(&mut self) -> S3Result<Option<Bytes>> {
        let Some(stream) = &mut self.stream else { return Ok(None) };
        let next = tokio::time::timeout(STALL_TIMEOUT, stream.next())
            .await
            .map_err(|_| s3_error!(RequestTimeout))?;
        next.transpose().map_err(|error| s3_error!(IncompleteBody, "{error}"))
    }

    async fn next(&mut self) -> S3Result<Body> {
        let len = self.remaining.min(MAX_BODY as u64) as usize;
        // Always a copy: the log keeps the part for a while, and a slice would pin the connection's buffer.
        let mut part = BytesMut::with_capacity(len);
        while part.len() < len {
            if self.unread.is_empty() {
                self.unread = self.more().await?.ok_or_else(|| s3_error!(IncompleteBody))?;
            }
            part.extend_from_slice(&self.unread.split_to(self.unread.len().min(len - part.len())));
        }
        self.remaining -= len as u64;
        // A signed payload is checked when its stream ends.
        while self.remaining == 0
            && let Some(extra) = self.more().await?
        {
            if !extra.is_empty() {
                return Err(s3_error!(IncompleteBody, "the body is longer than Content-Length"));
            }
        }
        self.hash.update(&part);
        Ok(Body::new(part.freeze()))
    }

    /// Replicates all parts but the last, and returns where they went, their names, and that last part.
    async fn stage(&mut self, router: &Router, key: &str) -> S3Result<(GroupId, Vec<ChunkId>, Body)> {
        let mut body = self.next().await?;
        let group = router.place(key).await?;
        let mut parts = Vec::new();
        while self.remaining > 0 {
            let stage = router.stage(key, group, body);
            let (staged, next) = tokio::join!(stage, self.next());
            let Outcome::Staged(part) = staged? else { return Err(Refusal::Unknown.into()) };
            parts.push(part);
            body = next?;
        }
        Ok((group, parts, body))
    }
}

/// One such key would fail every list that covers it, unless the client asks for encoded keys, which a backup does not.
fn check_key(key: &str) -> S3Result<()> {
    match fits_xml(key) {
        true => Ok(()),
        false => Err(s3_error!(InvalidArgument, "the key {key:?} has a character that XML cannot carry")),
    }
}

fn condition(input: &PutObjectInput) -> S3Result<Condition> {
    match (&input.if_none_match, &input.if_match) {
        (None, None) => Ok(Condition::Always),
        (Some(ETagCondition::Any), None) => Ok(Condition::Absent),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Present),
        (None, Some(ETagCondition::ETag(etag))) => {
            parse_etag(etag).map(Condition::Matches).ok_or_else(|| s3_error!(PreconditionFailed))
        }
        _ => Err(s3_error!(NotImplemented, "a put takes either If-None-Match: * or If-Match")),
    }
}

impl Uploads {
    /// Waits for the memory to take in a body of this size.
    pub async fn reserve(&self, size: u64) -> SemaphorePermit<'_> {
        self.memory.acquire_many(size.min(2 * MAX_BODY as u64) as u32).await.expect("it is never closed")
    }

    pub async fn put(&self, router: &Router, input: PutObjectInput) -> S3Result<Meta> {
        check_key(&input.key)?;
        let condition = condition(&input)?;
        let size = input
            .content_length
            .and_then(|len| u64::try_from(len).ok())
            .ok_or_else(|| s3_error!(MissingContentLength))?;
        if size > MAX_OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge, "an object holds at most {MAX_OBJECT_BYTES} bytes"));
        }
        let _memory = self.reserve(size).await;
        let mut source =
            Parts { stream: input.body, unread: Bytes::new(), remaining: size, hash: Xxh3Default::new() };
        let staged = source.stage(router, &input.key).await;
        if staged.as_ref().is_err_and(|error| error.status_code().is_some_and(|it| it.is_server_error())) {
            // A client that is still sending would see a broken connection, and not the reason.
            while let Ok(Some(_)) = source.more().await {}
        }
        let (group, parts, body) = staged?;
        let claimed = input.metadata.as_ref().and_then(|metadata| metadata.get(CHECKSUM_METADATA));
        let claimed = claimed.map(|claimed| u128::from_str_radix(claimed, 16).unwrap_or_default());
        let meta = describe(source.hash.digest128(), claimed, size)?;
        let command = Command::Put { key: input.key, condition, meta, parts };
        commit(router, group, Proposal { command, body }, meta).await
    }
}

/// Puts a body that is here already, and fits one log entry.
pub async fn put_whole(
    router: &Router,
    key: String,
    condition: Condition,
    claimed: u128,
    body: Bytes,
) -> S3Result<Meta> {
    const { assert!(windlass_blob::s3::writes::wire::MAX_BODY_BYTES <= MAX_BODY) };
    check_key(&key)?;
    let meta = describe(xxh3_128(&body), Some(claimed), body.len() as u64)?;
    let (body, group) = (Body::new(body), router.place(&key).await?);
    let command = Command::Put { key, condition, meta, parts: Vec::new() };
    commit(router, group, Proposal { command, body }, meta).await
}

/// What is kept about a body whose XXH3-128 is `sum`, if that is the one that its sender claimed.
fn describe(sum: u128, claimed: Option<u128>, size: u64) -> S3Result<Meta> {
    if claimed.is_some_and(|claimed| claimed != sum) {
        return Err(s3_error!(BadDigest, "the body does not match x-amz-meta-{CHECKSUM_METADATA}"));
    }
    Ok(Meta {
        etag: sum,
        size,
        modified: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
    })
}

async fn commit(router: &Router, group: GroupId, put: Proposal, meta: Meta) -> S3Result<Meta> {
    match router.put(group, put).await? {
        Outcome::Done => {
            METRICS.put_bytes.inc_by(meta.size);
            Ok(meta)
        }
        Outcome::Missing => Err(s3_error!(NoSuchKey)),
        Outcome::ConditionFailed => Err(s3_error!(PreconditionFailed)),
        Outcome::Expired => Err(s3_error!(RequestTimeout, "the upload took too long")),
        _ => Err(Refusal::Unknown.into()),
    }
}
