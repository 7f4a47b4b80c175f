//! Puts. A large body is replicated part by part while it arrives, and the last part carries the put
//! itself, so the object appears at once and memory does not follow its size.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures::TryFutureExt;
use s3s::dto::{ETagCondition, PutObjectInput};
use s3s::{S3Result, s3_error};
use windlass_blob::s3::CHECKSUM_METADATA;
use xxhash_rust::xxh3::xxh3_128;

use super::listing::fits_xml;
use super::parts::{Memories, Part, Parts};
use super::s3::parse_etag;
use super::turns::Turns;
use crate::body::{Body, MAX_BODY};
use crate::command::{Condition, Meta, Outcome, Refusal};
use crate::metrics::METRICS;
use crate::router::Router;
use crate::staged::Staged;

/// S3's limit for one put.
const MAX_OBJECT_BYTES: u64 = 5 << 30;

/// Replicates all parts but the last, and returns them and that last one.
async fn stage<'a>(
    source: &mut Parts<'a>,
    router: &Arc<Router>,
    turns: &Turns,
    key: &str,
) -> S3Result<(Option<Arc<Staged>>, Part<'a>)> {
    let mut part = source.next().await?;
    if source.is_at_end() {
        return Ok((None, part));
    }
    let staged = Staged::new(router, router.place(key).await?);
    while !source.is_at_end() {
        let (to, Part { body, memory }) = (&staged, part);
        // The next part may be waiting for this one's memory.
        let stage = async move {
            let _held = (memory, turns.take(key, body.data().len()).await);
            router.stage(key, to, body).await
        };
        (_, part) = tokio::try_join!(stage.err_into(), source.next())?;
    }
    Ok((Some(staged), part))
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

pub async fn put(
    router: &Arc<Router>,
    memory: &Memories,
    turns: &Turns,
    input: PutObjectInput,
) -> S3Result<Meta> {
    check_key(&input.key)?;
    let condition = condition(&input)?;
    let size = input
        .content_length
        .and_then(|len| u64::try_from(len).ok())
        .ok_or_else(|| s3_error!(MissingContentLength))?;
    if size > MAX_OBJECT_BYTES {
        return Err(s3_error!(EntityTooLarge, "an object holds at most {MAX_OBJECT_BYTES} bytes"));
    }
    let mut source = Parts::new(memory.for_key(&input.key), input.body, size);
    let staged = stage(&mut source, router, turns, &input.key).await;
    if staged.as_ref().is_err_and(|error| error.status_code().is_some_and(|it| it.is_server_error())) {
        // A client that is still sending would see a broken connection, and not the reason.
        source.skip_rest().await;
    }
    let (staged, Part { body, memory: _memory }) = staged?;
    let claimed = input.metadata.as_ref().and_then(|metadata| metadata.get(CHECKSUM_METADATA));
    let claimed = claimed.map(|claimed| u128::from_str_radix(claimed, 16).unwrap_or_default());
    let meta = describe(source.sum(), claimed, size)?;
    let _turn = turns.take(&input.key, body.data().len()).await;
    answer(router.put((&input.key, condition, meta), staged, body).await?, meta)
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
    answer(router.put((&key, condition, meta), None, Body::new(body)).await?, meta)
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
        edition: None,
    })
}

fn answer(outcome: Outcome, meta: Meta) -> S3Result<Meta> {
    match outcome {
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
