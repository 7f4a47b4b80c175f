//! The source's buckets, and a client for them that can only get objects.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use windlass_base::Env;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Backend, BackendError, Bucket};

#[derive(Serialize, Deserialize)]
#[serde(remote = "S3Args")]
struct Stored {
    endpoints: Vec<String>,
    bucket: String,
    region: String,
    access_key: Option<String>,
    secret_key: Option<String>,
    session_token: Option<String>,
    instance_credentials: bool,
    ca: Option<PathBuf>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Tier(#[serde(with = "Stored")] S3Args);

/// The main bucket, and then the segment store if there is one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Origin(Vec<Tier>);

impl Origin {
    pub fn new(main: S3Args, segment_store: Option<S3Args>) -> Self {
        let tier =
            |it: S3Args| Tier(S3Args { ca: it.ca.map(|it| std::path::absolute(&it).unwrap_or(it)), ..it });
        Self([main].into_iter().chain(segment_store).map(tier).collect())
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> Result<bool> {
        Ok(serde_json::to_value(self)? == serde_json::to_value(other)?)
    }

    pub(crate) fn has_address_of(&self, other: &Self) -> bool {
        let address = |it: &Self| it.0.first().map(|main| (main.0.endpoints.clone(), main.0.bucket.clone()));
        address(self) == address(other)
    }

    pub(crate) fn main_bucket(&self) -> Result<Bucket> {
        let main = self.0.first().context("the fork's origin names no bucket")?;
        Ok(Bucket::new(&Env::system(), Arc::new(S3::new(&main.0)?)))
    }

    pub(crate) fn connect(&self) -> Result<Lender> {
        Ok(Lender::new(self.0.iter().map(|it| Ok(Arc::new(S3::new(&it.0)?) as _)).collect::<Result<_>>()?))
    }
}

/// It gives out none of its clients, so nothing that holds it can put or delete.
pub(crate) struct Lender(Vec<Arc<dyn Backend>>);

impl Lender {
    pub fn new(tiers: Vec<Arc<dyn Backend>>) -> Self {
        Self(tiers)
    }

    /// One attempt, since the fork's nodes make their own further ones. A segment only ever moves to a later tier.
    pub async fn get(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        for tier in &self.0 {
            match tier.get(key, Some(range.clone())).await {
                Err(BackendError::NotFound) => {}
                found => return found.map(|it| Some(it.body)),
            }
        }
        Ok(None)
    }
}
