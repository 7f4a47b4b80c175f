//! The few requests that Windlass makes of a store.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use windlass_base::metrics::Metrics;

/// An object's ETag. It may be a hash of the content, so an object that is swapped must carry a counter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub Arc<str>);

/// An object, or the part of it that was asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub body: Bytes,
    pub version: Version,
    /// When it was put, by the store's clock, in nanoseconds since 1970. S3 rounds it down to a second.
    pub modified: i64,
}

impl Object {
    /// What a get of `range` brings of a whole object.
    pub fn cut_to(self, range: Option<Range<u64>>) -> Result<Self, BackendError> {
        let Some(range) = range else { return Ok(self) };
        let end = range.end.min(self.body.len() as u64);
        if range.start >= end {
            return Err(BackendError::Refused(format!(
                "{range:?} is outside an object of {} bytes",
                self.body.len()
            )));
        }
        Ok(Self { body: self.body.slice(range.start as usize..end as usize), ..self })
    }
}

/// One entry of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub key: String,
    pub size: u64,
    pub version: Version,
}

/// As much of a listing as one request brings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub listed: Vec<Listed>,
    /// What to ask for the next page with, unless this is the last.
    pub next: Option<String>,
}

/// When a put may take effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    Always,
    /// Only if the key is absent.
    Absent,
    /// Only if the key holds this version. MinIO also accepts an absent key, so never rely on that refusal.
    Holds(Version),
}

impl Condition {
    /// Whether a put may replace a key that holds `current`.
    pub fn holds_for(&self, current: Option<&Version>) -> bool {
        match self {
            Self::Always => true,
            Self::Absent => current.is_none(),
            Self::Holds(version) => current == Some(version),
        }
    }
}

/// Why one attempt failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    #[error("no such key")]
    NotFound,
    /// This attempt did nothing: its condition failed, or it overlapped a rival.
    #[error("the condition of the put does not hold")]
    Precondition,
    /// A put or delete may have been applied, or may yet be.
    #[error("{0}")]
    Unavailable(String),
    /// As [`Self::Unavailable`], and the store wants fewer requests.
    #[error("{0}")]
    Throttled(String),
    /// Trying again cannot help: wrong credentials, a missing bucket or a range past the end.
    #[error("{0}")]
    Refused(String),
}

/// One attempt at a request to a store whose keys are each linearizable.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Reads an object or a non-empty range of it. A range is cut at the object's end.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError>;

    /// One request for many non-empty ranges, if [`Self::is_bundled`]. It may leave any out, and they may be out of date.
    async fn glean(&self, _wanted: &[(String, Range<u64>)]) -> Result<Vec<Option<Bytes>>, BackendError> {
        Ok(Vec::new())
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError>;

    /// Deletes a key; an absent key is no error.
    async fn delete(&self, key: &str) -> Result<(), BackendError>;

    /// Deletes up to 1,000 keys, in no particular order. After an error any of them may be gone.
    async fn delete_many(&self, keys: &[String]) -> Result<(), BackendError> {
        for key in keys {
            self.delete(key).await?;
        }
        Ok(())
    }

    /// False once [`Self::delete_many`] is known to take a request for each key.
    fn deletes_in_bulk(&self) -> bool {
        true
    }

    /// Lists, in key order, the keys at any depth under `directory` (which ends in `/`, or is empty) that
    /// sort after the whole key `after`. Every key present throughout the call is listed.
    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError>;

    /// One request's worth of [`Self::list`]: the first, or the one that an earlier [`Page::next`] names.
    async fn list_page(
        &self,
        directory: &str,
        after: Option<&str>,
        _page: Option<&str>,
    ) -> Result<Page, BackendError> {
        Ok(Page { listed: self.list(directory, after).await?, next: None })
    }

    /// Whether an attempt ends by itself once it stops making progress, and so needs no limit on its time.
    fn notices_stalls(&self) -> bool {
        false
    }

    /// Whether the store has said that it is `windlass store`, with what that adds to S3 turned on.
    fn is_bundled(&self) -> bool {
        false
    }

    /// See [`crate::Bucket::leave_slow_endpoints`].
    async fn leave_slow_endpoints(&self, _probes: usize) {}

    /// See [`crate::Bucket::spare_zone`].
    async fn spare_zone(&self, _zone: &str) -> Option<bool> {
        Some(true)
    }

    /// About how many more bytes the store can take, as its last answer said. Only `windlass store` does.
    fn room(&self) -> Option<u64> {
        None
    }

    /// Gives the backend somewhere to count the requests that it makes of its own accord.
    fn count_in(&self, _metrics: &Metrics) {}
}
