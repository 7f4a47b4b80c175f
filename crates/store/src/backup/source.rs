//! The bucket that is backed up: a snapshot of it if it is a `windlass store`, and otherwise itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use windlass_base::Env;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Bucket, Listed, Object, StoreError};

use super::is_trial;
use crate::snapshot;

/// How long one endpoint is asked for a snapshot before the next is.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3);

/// Heartbeats and the like, of which any version will do.
const HINTS: &str = "cluster/";

pub type Listing = BTreeMap<String, Listed>;

pub struct Source {
    bucket: Bucket,
    /// The folder of a snapshot, or nothing.
    root: String,
}

pub fn is_hint(key: &str) -> bool {
    key.starts_with(HINTS)
}

impl Source {
    pub async fn open(args: &S3Args) -> Result<Self> {
        let whole = Arc::new(S3::new(args)?);
        let bucket = Bucket::new(&Env::system(), whole.clone());
        bucket.list(HINTS, None).await?;
        let mut failure = None;
        for endpoint in &args.endpoints {
            // A snapshot is known only to the process that took it.
            let one = Arc::new(S3::new(&S3Args { endpoints: vec![endpoint.clone()], ..args.clone() })?);
            let at_one = Bucket::new(&Env::system(), one.clone());
            match at_one.with_patience(SNAPSHOT_PATIENCE).get(snapshot::TAKE).await {
                Ok(_)
                    if one.store_name().zip(whole.store_name()).is_some_and(|(one, whole)| one != whole) =>
                {
                    failure = Some(StoreError::Refused(format!("{endpoint} is of another store")));
                }
                Ok(Some(name)) => {
                    let root = format!("{}{}/", snapshot::FOLDER, name.body.escape_ascii());
                    return Ok(Self { bucket: at_one, root });
                }
                Ok(None) => return Ok(Self { bucket, root: String::new() }),
                Err(error) => failure = Some(error),
            }
        }
        Err(failure.context("--store names no endpoint")?.into())
    }

    pub fn is_snapshot(&self) -> bool {
        !self.root.is_empty()
    }

    pub async fn get(&self, key: &str) -> Result<Option<Object>, StoreError> {
        self.bucket.get(&format!("{}{key}", self.root)).await
    }

    /// Whether the store answers at all, which tells one bad object from an outage.
    pub async fn answers(&self) -> bool {
        self.list(HINTS).await.is_ok()
    }

    pub async fn list(&self, directory: &str) -> Result<Listing> {
        let listed = self.bucket.list(&format!("{}{directory}", self.root), None).await?.into_iter();
        let named = listed.map(|it| (it.key[self.root.len()..].to_owned(), it));
        Ok(named.filter(|(key, _)| !is_trial(key)).collect())
    }

    /// Gives the snapshot's space back. It would lapse in a minute anyway.
    pub async fn release(&self) {
        if let Some(name) = self.root.strip_suffix('/') {
            _ = self.bucket.with_patience(SNAPSHOT_PATIENCE).delete(name).await;
        }
    }
}
