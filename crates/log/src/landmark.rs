//! Small objects that name the newest of something.
//!
//! The log and the streams end at their first missing key, so the loss of their last objects would pass for an earlier end.
//! A *landmark* lies under another prefix, and says how far one of them had come. It is put after what it names, so an old
//! one is still true, and one that is missing or damaged only leaves that end unchecked.
//!
//! Each speaks of its own bucket alone. A backup leaves them out, and one that an older release has copied is known by
//! the mark of the last restore, which it repeats. A restore puts new ones.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, OnceCell};
use windlass_base::{ClusterId, Level, Seal, Sequence};
use windlass_blob::{Bucket, Created, LANDMARKS, Object, StoreError, Swapped, Version};
use windlass_catalog::wire::Wire;

use crate::bookmark::last_restore;
use crate::{Log, LogError};

/// Names an entry by which every order that has been acknowledged was committed.
pub const LAST_ORDER: &str = "cluster/landmarks/order";
/// Says that the cluster has been moved to another store. It holds the wall time.
pub const MOVED: &str = "cluster/landmarks/moved";

const MAGIC: [u8; 4] = *b"WLLM";
/// How long the requests for a landmark may fail before it is taken to have rotted.
const ROT_PATIENCE: Duration = Duration::from_secs(2);

/// The landmarks of one bucket.
pub struct Landmarks {
    bucket: Bucket,
    cluster: ClusterId,
    restored: OnceCell<Option<Vec<u8>>>,
}

impl Landmarks {
    pub fn new(bucket: &Bucket, cluster: ClusterId) -> Self {
        Self { bucket: bucket.clone(), cluster, restored: OnceCell::new() }
    }

    /// Those that count once the restore of this name has finished.
    pub fn after_restore(bucket: &Bucket, cluster: ClusterId, name: &str) -> Self {
        Self { bucket: bucket.clone(), cluster, restored: Some(name.into()).into() }
    }

    pub async fn get<T: for<'a> Wire<'a>>(&self, key: &str) -> Result<Option<T>, StoreError> {
        self.decode(self.object(key).await?.as_ref()).await
    }

    async fn object(&self, key: &str) -> Result<Option<Object>, StoreError> {
        let hasty = self.bucket.with_patience(ROT_PATIENCE);
        // The mark's error comes again where that is needed.
        if let (Ok(object), _) = futures::join!(hasty.get(key), self.restored()) {
            return Ok(object);
        }
        // A store that lists, and still fails the get, has let the object rot.
        self.bucket.list(LANDMARKS, None).await?;
        Ok(hasty.get(key).await.unwrap_or_default())
    }

    /// Puts a value unless the one in place `is_as_new`.
    pub async fn raise<T: for<'a> Wire<'a> + Sync>(
        &self,
        key: &str,
        value: &T,
        is_as_new: impl Fn(T) -> bool,
    ) -> Result<(), StoreError> {
        let mut found = self.object(key).await?;
        while !self.decode(found.as_ref()).await?.is_some_and(&is_as_new) {
            match self.swap(key, found.as_ref().map(|it| &it.version), value).await? {
                Ok(_) => break,
                Err(other) => found = other,
            }
        }
        Ok(())
    }

    /// By compare-and-set, so that a slow node's put does not take back a later one. Gives the new version, or else the rival.
    async fn swap<T: for<'a> Wire<'a> + Sync>(
        &self,
        key: &str,
        base: Option<&Version>,
        value: &T,
    ) -> Result<Result<Option<Version>, Option<Object>>, StoreError> {
        let (body, hasty) = (self.encode(value).await?, self.bucket.with_patience(ROT_PATIENCE));
        let put = match base {
            Some(version) => hasty.swap(key, version, body.clone()).await,
            None => hasty.create(key, body.clone()).await.map(|created| match created {
                Created::Won(version) => Swapped::Won(version),
                Created::Lost(found) => Swapped::Lost(Some(found)),
            }),
        };
        match put {
            Ok(Swapped::Won(version)) => Ok(Ok(Some(version))),
            Ok(Swapped::Lost(found)) => Ok(Err(found)),
            // No condition holds for an object that has rotted.
            Err(_) => self.bucket.put(key, body).await.map(|()| Ok(None)),
        }
    }

    pub async fn put<T: for<'a> Wire<'a> + Sync>(&self, key: &str, value: &T) -> Result<(), StoreError> {
        self.bucket.put(key, self.encode(value).await?).await
    }

    fn seal(&self) -> Seal {
        Seal { magic: MAGIC, level: Level(0), cluster: self.cluster }
    }

    async fn restored(&self) -> Result<Option<&[u8]>, StoreError> {
        Ok(self.restored.get_or_try_init(|| last_restore(&self.bucket)).await?.as_deref())
    }

    async fn encode<T: for<'a> Wire<'a> + Sync>(&self, value: &T) -> Result<Bytes, StoreError> {
        let restored = self.restored().await?;
        Ok(self.seal().wrap(|out| (restored, &value.encode()[..]).put(out)).into())
    }

    async fn decode<T: for<'a> Wire<'a>>(&self, object: Option<&Object>) -> Result<Option<T>, StoreError> {
        let body = object.and_then(|it| self.seal().open(&it.body).ok());
        let Some((restored, value)) = body.and_then(|(_, body)| <(Option<&[u8]>, &[u8])>::decode(body).ok())
        else {
            return Ok(None);
        };
        Ok(if restored == self.restored().await? { T::decode(value).ok() } else { None })
    }
}

/// One log's dealings with [`LAST_ORDER`].
pub(crate) struct LastOrder {
    landmarks: Landmarks,
    /// What it last said, and under which version. Orders that wait here share the next put.
    known: Mutex<(Sequence, Option<Version>)>,
}

impl LastOrder {
    pub fn new(bucket: &Bucket, cluster: ClusterId) -> Self {
        Self { landmarks: Landmarks::new(bucket, cluster), known: Mutex::default() }
    }

    async fn raise(&self, log: &Log, entry: Sequence) -> Result<(), StoreError> {
        let mut known = self.known.lock().await;
        while known.0 < entry {
            let newest = log.current().sequence();
            *known = match self.landmarks.swap(LAST_ORDER, known.1.as_ref(), &newest).await? {
                Ok(version) => (newest, version),
                Err(found) => (
                    self.landmarks.decode(found.as_ref()).await?.unwrap_or_default(),
                    found.map(|it| it.version),
                ),
            };
        }
        Ok(())
    }
}

impl Log {
    /// Returns once the loss of an entry that this node has would be noticed.
    pub(crate) async fn vouch_for(&self, entry: Sequence) -> Result<(), LogError> {
        match self.0.last_order.raise(self, entry).await {
            // The order may be the one that makes room.
            Err(error) if error.is_full() => Ok(()),
            raised => Ok(raised?),
        }
    }
}
