//! Objects that a store lists and gives as its own, and whose bytes lie elsewhere. A stored object hides one with its key.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use s3s::dto::GetObjectOutput;
use s3s::{Body, S3Result, s3_error};
use xxhash_rust::xxh3::xxh3_128;

use super::s3::{etag, modified};
use crate::command::Meta;

/// A set of objects that never change. It can only shrink.
#[async_trait::async_trait]
pub trait Underlay: Send + Sync + 'static {
    fn size_of(&self, key: &str) -> Option<u64>;

    /// Up to `limit` keys that start with `prefix` and sort after `after`, in order, each with its size.
    fn first_keys(&self, prefix: &str, after: &str, limit: usize) -> Vec<(String, u64)>;

    /// `None` if the object has gone from where it lay. An error is an outage.
    async fn read(&self, key: &str, range: Range<u64>) -> anyhow::Result<Option<Bytes>>;

    /// Takes these keys out of the set, durably.
    async fn forget(&self, keys: &[String]) -> io::Result<()>;
}

pub fn meta(key: &str, size: u64) -> Meta {
    Meta { etag: xxh3_128(key.as_bytes()), size, modified: 0, edition: None }
}

pub async fn get(
    underlay: &dyn Underlay,
    key: &str,
    range: Option<s3s::dto::Range>,
) -> S3Result<GetObjectOutput> {
    let meta = meta(key, underlay.size_of(key).ok_or_else(|| s3_error!(NoSuchKey))?);
    let wanted = range.map_or(Ok(0..meta.size), |range| range.check(meta.size))?;
    let read =
        underlay.read(key, wanted.clone()).await.map_err(|why| s3_error!(ServiceUnavailable, "{why:#}"))?;
    let body = read.ok_or_else(|| s3_error!(NoSuchKey))?;
    Ok(GetObjectOutput {
        content_length: Some(body.len() as i64),
        content_range: range.map(|_| format!("bytes {}-{}/{}", wanted.start, wanted.end - 1, meta.size)),
        body: Some(Body::from(body).into()),
        e_tag: Some(etag(&meta)),
        last_modified: Some(modified(&meta)),
        ..Default::default()
    })
}
