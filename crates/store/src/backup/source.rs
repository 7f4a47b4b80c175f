//! Finding a set of objects that the bucket could have held had every node crashed at once.
//!
//! `windlass store` gives one as a snapshot. On S3 it is found by listing: the catalog, manifests and segments
//! must be the same in two listings, and so did not change in between. The WAL never rests, but while those
//! stand still it only grows, and any whole beginning of it will do.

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

const WAL: &str = "wal/";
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

    async fn list(&self, directory: &str) -> Result<Listing> {
        let listed = self.bucket.list(&format!("{}{directory}", self.root), None).await?.into_iter();
        let named = listed.map(|it| (it.key[self.root.len()..].to_owned(), it));
        Ok(named.filter(|(key, _)| !is_trial(key)).collect())
    }

    /// What the bucket holds, and whether that is as a crash could have left it.
    pub async fn survey(&self) -> Result<(Listing, bool)> {
        let mut first = self.list("").await?;
        if self.is_snapshot() {
            return Ok((first, true));
        }
        // A listing may pass a WAL object just before it lands, and then show a later one that counts on it.
        let folder = |key: &str| key[..key.rfind('/').unwrap_or_default()].to_owned();
        let ends: BTreeMap<String, String> = first.keys().map(|key| (folder(key), key.clone())).collect();
        for (key, listed) in self.list(WAL).await? {
            if ends.get(&folder(&key)).is_some_and(|end| key < *end) {
                first.entry(key).or_insert(listed);
            }
        }
        let second = self.list("").await?;
        let must_rest = |(key, _): &(&String, &Listed)| !key.starts_with(WAL) && !is_hint(key);
        let is_still = first.iter().filter(must_rest).eq(second.iter().filter(must_rest));
        Ok((first, is_still))
    }

    /// Gives the snapshot's space back. It would lapse in a minute anyway.
    pub async fn release(&self) {
        if let Some(name) = self.root.strip_suffix('/') {
            _ = self.bucket.with_patience(SNAPSHOT_PATIENCE).delete(name).await;
        }
    }
}
