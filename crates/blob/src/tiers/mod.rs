//! Two tiers: segments in a bucket of their own, the *segment store*, and everything else in the main bucket.
//!
//! A segment has the same key in both, and nothing records where it is. It only ever goes from the main bucket to
//! the segment store, by a put and then a delete. So whoever looks in that order finds it, and a move needs no
//! commit. [`pairing`] sees to it that every node looks in the same segment store.

pub mod pairing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Bucket, Listed, Object, StoreError};

/// The segment store counts as away once it has given no answer for this long.
const AWAY_AFTER: Duration = Duration::from_secs(2);
/// After this long, reads fail at once. Each would otherwise wait out its patience, one after another.
const NO_READS_AFTER: Duration = Duration::from_secs(10);
/// While it does not answer.
const PROBE_EVERY: Duration = Duration::from_secs(10);
/// A put that has a way out waits that long, and a second more for each this many bytes.
const SLOWEST_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// Deletes that wait for the segment store. Further ones are left to the sweep after a shard's next takeover.
const MAX_POSTPONED_DELETES: usize = 100_000;

/// What this process knows of the segment store that it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// The cluster keeps nothing there, and cannot begin to without this process's word.
    Unused,
    /// The cluster has a segment store, and ours has not yet shown that it is that one.
    Unproven,
    /// It bears the cluster's mark, so others may begin to fill it.
    Offered,
    InUse,
}

pub(crate) struct SegmentStore {
    bucket: Bucket,
    /// For messages.
    place: String,
    standing: Mutex<Standing>,
    /// The ID of the mark that it last showed as the chosen one.
    proven: Mutex<Option<u64>>,
    postponed_deletes: Mutex<Vec<String>>,
    probed_at: Mutex<Option<Instant>>,
}

impl SegmentStore {
    pub fn new(bucket: Bucket, place: String) -> Self {
        Self {
            bucket,
            place,
            standing: Mutex::new(Standing::Unused),
            proven: Mutex::default(),
            postponed_deletes: Mutex::default(),
            probed_at: Mutex::default(),
        }
    }

    fn reach(&self, standing: Standing) {
        let mut own = self.standing.lock();
        *own = standing.max(*own);
    }

    fn blame(&self, error: StoreError) -> StoreError {
        let (StoreError::Unavailable(why) | StoreError::Refused(why)) = &error;
        let why = format!("the segment store {}: {why}", self.place);
        if matches!(error, StoreError::Refused(_)) {
            StoreError::Refused(why)
        } else {
            StoreError::Unavailable(why)
        }
    }
}

/// A cluster's segments, in whichever tier each is. Without a segment store this is the main bucket.
#[derive(Clone, Copy)]
pub struct Segments<'a> {
    pub(crate) main: &'a Bucket,
    pub(crate) store: Option<&'a Arc<SegmentStore>>,
}

impl<'a> Segments<'a> {
    fn standing(self) -> Standing {
        self.store.map_or(Standing::Unused, |store| *store.standing.lock())
    }

    /// Makes a request of the segment store, unless that can hold nothing.
    pub(crate) async fn ask<T, F>(
        self,
        request: impl FnOnce(&'a Bucket) -> F,
    ) -> Result<Option<T>, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let Some(store) = self.store else { return Ok(None) };
        match self.standing() {
            Standing::Unused => Ok(None),
            Standing::Unproven => Err(store.blame(StoreError::Unavailable("it has not answered yet".into()))),
            _ => Box::pin(request(&store.bucket)).await.map(Some).map_err(|error| store.blame(error)),
        }
    }

    async fn read<T, F>(self, get: impl FnOnce(&'a Bucket) -> F) -> Result<Option<T>, StoreError>
    where
        F: Future<Output = Result<Option<T>, StoreError>>,
    {
        match self.store.filter(|_| self.are_tiered() && self.silence() > NO_READS_AFTER) {
            Some(store) => Err(store.blame(StoreError::Unavailable("it does not answer".into()))),
            None => Ok(self.ask(get).await?.flatten()),
        }
    }

    /// Asks the segment store a small question, unless that has been done lately. One long transfer looks like silence too.
    pub async fn probe(self) {
        let Some(store) = self.store.filter(|_| self.silence() > AWAY_AFTER / 2) else { return };
        if store.probed_at.lock().is_none_or(|at| at.elapsed() > PROBE_EVERY) {
            *store.probed_at.lock() = Some(Instant::now());
            if let Ok(Ok(_)) = timeout(AWAY_AFTER, self.ask(|store| store.get(pairing::MARK))).await {
                *store.probed_at.lock() = None;
            }
        }
    }

    /// Whether this process was given a segment store.
    pub fn has_store(self) -> bool {
        self.store.is_some()
    }

    /// Whether segments belong in a segment store.
    pub fn are_tiered(self) -> bool {
        matches!(self.standing(), Standing::Unproven | Standing::InUse)
    }

    pub async fn get(self, key: &str) -> Result<Option<Object>, StoreError> {
        match self.main.get(key).await? {
            None => self.read(|store| store.get(key)).await,
            found => Ok(found),
        }
    }

    /// See [`Bucket::get_range`].
    pub async fn get_range(self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        match self.main.get_range(key, range.clone()).await? {
            None => self.read(|store| store.get_range(key, range)).await,
            found => Ok(found),
        }
    }

    /// What both tiers have in a directory, in key order.
    pub async fn list(self, directory: &str) -> Result<Vec<Listed>, StoreError> {
        let near = self.main.list(directory, None).await?;
        Ok(united(near, self.ask(|store| store.list(directory, None)).await?))
    }

    /// The same for [`Bucket::list_outside`].
    pub async fn list_outside(
        self,
        directory: &str,
        spared: &BTreeSet<String>,
    ) -> Result<Vec<Listed>, StoreError> {
        let near = self.main.list_outside(directory, spared).await?;
        Ok(united(near, self.ask(|store| store.list_outside(directory, spared)).await?))
    }

    /// Puts a segment where it belongs, in place of any other copy.
    pub async fn put(self, key: &str, body: Bytes) -> Result<(), StoreError> {
        if !self.are_tiered() {
            return self.main.put(key, body).await;
        }
        self.put_far(|store| store.put(key, body)).await?;
        self.main.delete(key).await
    }

    /// Fails unless the segment store is still the cluster's once it has the segment. One that was given up for lost
    /// may come back.
    async fn put_far<T, F>(self, put: impl FnOnce(&'a Bucket) -> F) -> Result<(), StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        self.ask(put).await?;
        match self.store {
            Some(store) => store.confirm(self.main).await,
            None => Ok(()),
        }
    }

    /// Puts a new segment in the segment store, and returns false if that did not take it promptly.
    pub async fn offer(self, key: &str, body: Bytes) -> bool {
        self.is_taken(body.len(), self.put_far(|store| store.put(key, body))).await
    }

    /// Puts an object where segments go, or in the main bucket if that is slow. One that has the key already stays.
    pub async fn put_once(self, key: &str, body: Bytes) -> Result<(), StoreError> {
        if self.is_taken(body.len(), self.put_far(|store| store.create(key, body.clone()))).await {
            return Ok(());
        }
        // It may be this process that was slow, and a copy in the main bucket would hide the other.
        if self.are_tiered() && matches!(self.unless_away(self.get_range(key, 0..1)).await, Some(Ok(Some(_))))
        {
            return Ok(());
        }
        self.main.create(key, body).await.map(drop)
    }

    async fn is_taken(self, bytes: usize, put: impl Future<Output = Result<(), StoreError>>) -> bool {
        let patience = AWAY_AFTER + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
        self.are_tiered() && !self.is_away() && matches!(timeout(patience, put).await, Ok(Ok(())))
    }

    /// Does `work`, unless the segment store has been failing for a while, or comes to.
    pub async fn unless_away<T>(self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        while !self.is_away() {
            if let Ok(done) = timeout(AWAY_AFTER / 4, &mut work).await {
                return Some(done);
            }
        }
        None
    }

    fn is_away(self) -> bool {
        self.store.is_some_and(|store| store.bucket.silence() > AWAY_AFTER)
    }

    /// Deletes from both tiers. What the segment store does not take now waits for [`Self::catch_up`].
    pub async fn delete_all(self, keys: &[String]) -> Result<(), StoreError> {
        self.try_to_delete(keys).await.map(drop)
    }

    /// The same, and returns whether they are gone. Only this process knows of those that wait.
    pub async fn try_to_delete(self, keys: &[String]) -> Result<bool, StoreError> {
        self.main.delete_all(keys).await?;
        if let Some(store) = self.store
            && (self.is_away() || self.ask(|store| store.delete_all(keys)).await.is_err())
        {
            let mut postponed = store.postponed_deletes.lock();
            let room = MAX_POSTPONED_DELETES.saturating_sub(postponed.len());
            postponed.extend(keys.iter().take(room).cloned());
            return Ok(false);
        }
        Ok(true)
    }

    /// Finds out whether a segment store that was away is back, and makes the deletes that have waited for it. Only one
    /// task may call this.
    pub async fn catch_up(self) -> Result<(), StoreError> {
        let Some(store) = self.store else { return Ok(()) };
        if self.is_away() {
            self.ask(|store| store.get(pairing::MARK)).await?;
        }
        let keys = store.postponed_deletes.lock().clone();
        self.ask(|store| store.delete_all(&keys)).await?;
        store.postponed_deletes.lock().drain(..keys.len());
        Ok(())
    }

    /// How long this process has been asking the segment store without getting any answer.
    pub fn silence(self) -> Duration {
        self.store.map_or(Duration::ZERO, |store| store.bucket.silence())
    }

    /// The bucket that this process was given as a segment store, whatever it holds.
    pub fn given_store(self) -> Option<&'a Bucket> {
        self.store.map(|store| &store.bucket)
    }

    /// The segment store by itself, if the cluster's segments are there.
    pub fn store(self) -> Option<&'a Bucket> {
        self.store.filter(|_| self.standing() >= Standing::Offered).map(|store| &store.bucket)
    }
}

fn united(near: Vec<Listed>, far: Option<Vec<Listed>>) -> Vec<Listed> {
    let Some(far) = far else { return near };
    let by_key: BTreeMap<_, _> = far.into_iter().chain(near).map(|it| (it.key.clone(), it)).collect();
    by_key.into_values().collect()
}
