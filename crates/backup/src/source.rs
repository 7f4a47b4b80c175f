//! The bucket that is backed up: a snapshot of it if it is a `windlass store`, and otherwise itself.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::OptionFuture;
use windlass_base::Env;
use windlass_blob::pairing::{self, SEGMENTS};
use windlass_blob::s3::{CATALOG, NEW_SNAPSHOT, S3, S3Args, SNAPSHOTS, StoreName, Unreadable, directory};
use windlass_blob::{Bucket, Listed, Object, StoreError};

use crate::look::{ASSETS, SHARDS, WAL};
use crate::{BackupArgs, is_left_out};

/// How long one endpoint is asked for a snapshot before the next is.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3);

/// A snapshot lapses once it has not been used for a minute.
const TOUCH_EVERY: Duration = Duration::from_secs(10);

/// Heartbeats and the like, of which any version will do.
pub const HINTS: &str = "cluster/";

/// What a cluster keeps of its past is no part of a backup.
pub const PAST: &str = "past/";

/// The folders of all that a backup holds, in the order of a listing.
const PRESENT: [&str; 5] = [ASSETS, CATALOG, HINTS, SHARDS, WAL];

pub type Listing = BTreeMap<String, Listed>;

#[derive(Clone)]
pub struct Source {
    /// With its segment store, and through every endpoint.
    whole: Bucket,
    store: Option<StoreName>,
    /// The same, or the one endpoint that has the snapshot.
    bucket: Bucket,
    /// The folder of a snapshot, or nothing.
    root: String,
    marked_segment: fn(&str) -> Option<String>,
    /// The folders of dropped databases, which the cluster takes a while to empty.
    dropped: Rc<BTreeSet<String>>,
    /// What lies in those, and the segments that their own databases have replaced, each as it was last listed.
    replaced: Rc<RefCell<BTreeMap<String, Option<Listed>>>>,
    lists_past: bool,
}

pub fn is_hint(key: &str) -> bool {
    key.starts_with(HINTS)
}

impl Source {
    /// The bucket itself, with its segment store.
    pub async fn open(args: &BackupArgs) -> Result<Self> {
        let client = Arc::new(S3::new(&args.store)?);
        let whole =
            args.segment_store.add_to(Bucket::new(&Env::system(), client.clone()), Unreadable::Error)?;
        pairing::attach(&whole).await?;
        // The backup names what is wrong with the catalog, and copies all while that cannot tell.
        let dropped = (args.contents.dropped_folders)(whole.clone()).await.unwrap_or_default();
        Ok(Self {
            dropped: dropped.into(),
            bucket: whole.clone(),
            whole,
            store: client.store_name(),
            root: String::new(),
            marked_segment: args.contents.marked_segment,
            replaced: Rc::default(),
            lists_past: true,
        })
    }

    /// The past has most of a bucket's keys. Without it, replaced segments are listed like any others.
    pub fn without_the_past(self) -> Self {
        Self { lists_past: false, ..self }
    }

    pub fn segment_store(&self) -> Option<&Bucket> {
        self.whole.segments().store()
    }

    pub fn main_bucket(&self) -> &Bucket {
        &self.whole
    }

    /// Fails if segments have begun to leave the bucket since it was opened.
    pub async fn check_untiered(&self) -> Result<()> {
        pairing::attach(&self.whole).await?;
        ensure!(
            self.segment_store().is_none(),
            "the cluster has just begun to use its segment store; run this again"
        );
        Ok(())
    }

    /// A snapshot of the main bucket, or else the same as `self`.
    pub async fn snapshot(&self, args: &S3Args) -> Result<Self> {
        let mut failure = None;
        for endpoint in &args.endpoints {
            // A snapshot is known only to the process that took it.
            let one = Arc::new(S3::new(&S3Args { endpoints: vec![endpoint.clone()], ..args.clone() })?);
            let at_one = Bucket::new(&Env::system(), one.clone());
            match at_one.with_patience(SNAPSHOT_PATIENCE).get(NEW_SNAPSHOT).await {
                Ok(_) if one.store_name().zip(self.store).is_some_and(|(one, whole)| one != whole) => {
                    failure = Some(StoreError::Refused(format!("{endpoint} is of another store")));
                }
                Ok(Some(name)) => {
                    let root = format!("{SNAPSHOTS}{}/", name.body.escape_ascii());
                    return Ok(Self { bucket: at_one, root, ..self.clone() });
                }
                Ok(None) => return Ok(self.clone()),
                Err(error) => failure = Some(error),
            }
        }
        Err(failure.context("--store names no endpoint")?.into())
    }

    pub fn is_snapshot(&self) -> bool {
        !self.root.is_empty()
    }

    pub async fn get(&self, key: &str) -> Result<Option<Object>, StoreError> {
        match (self.bucket.get(&format!("{}{key}", self.root)).await?, self.segment_store()) {
            (None, Some(far)) if key.starts_with(SEGMENTS) => far.get(key).await,
            (found, _) => Ok(found),
        }
    }

    /// Whether the store answers at all, which tells one bad object from an outage.
    pub async fn answers(&self) -> bool {
        let far = OptionFuture::from(self.segment_store().map(|far| far.get(pairing::MARK)));
        self.list(HINTS).await.is_ok() && far.await.is_none_or(|mark| mark.is_ok())
    }

    /// A snapshot lists the main bucket alone.
    pub async fn list(&self, directory: &str) -> Result<Listing, StoreError> {
        if directory.is_empty() && !self.lists_past {
            let mut all = Listing::new();
            for folder in PRESENT {
                all.extend(Box::pin(self.list(folder)).await?);
            }
            return Ok(all);
        }
        let listed = match directory.is_empty() || directory.starts_with(SEGMENTS) {
            true => self.bucket.segments().list(&format!("{}{directory}", self.root)).await?,
            false => self.bucket.list(&format!("{}{directory}", self.root), None).await?,
        };
        let named = listed.into_iter().map(|it| (it.key[self.root.len()..].to_owned(), it));
        Ok(self.sift(named.collect()))
    }

    /// Those in the segment store.
    pub async fn list_far(&self, far: &Bucket) -> Result<Listing, StoreError> {
        if self.lists_past {
            self.list(PAST).await?;
        }
        Ok(self.sift(far.list(SEGMENTS, None).await?.into_iter().map(|it| (it.key.clone(), it)).collect()))
    }

    fn sift(&self, mut listing: Listing) -> Listing {
        let mut replaced = self.replaced.borrow_mut();
        let dropped = listing.keys().filter(|key| self.dropped.contains(directory(key))).cloned();
        for key in listing.keys().filter_map(|key| (self.marked_segment)(key)).chain(dropped) {
            replaced.entry(key).or_default();
        }
        listing.retain(|key, listed| match replaced.get_mut(key) {
            Some(aside) => {
                *aside = Some(listed.clone());
                false
            }
            None => !is_left_out(key),
        });
        listing
    }

    /// The replaced and dropped objects that the listings have left out. A restored database may need some.
    pub fn set_aside(&self) -> Listing {
        self.replaced
            .borrow()
            .iter()
            .filter_map(|(key, listed)| Some((key.clone(), listed.clone()?)))
            .collect()
    }

    /// Does `work`, during which a snapshot does not lapse.
    pub async fn kept_during<T>(&self, work: impl Future<Output = T>) -> T {
        let touch = async {
            loop {
                tokio::time::sleep(TOUCH_EVERY).await;
                _ = self.list(HINTS).await;
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = touch => never,
        }
    }

    /// Gives the snapshot's space back. It would lapse in a minute anyway.
    pub async fn release(&self) {
        if let Some(name) = self.root.strip_suffix('/') {
            _ = self.bucket.with_patience(SNAPSHOT_PATIENCE).delete(name).await;
        }
    }
}
