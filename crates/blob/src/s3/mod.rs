//! The [`Backend`] for anything that speaks S3: `windlass store`, MinIO or S3 itself.
//!
//! Each call is one attempt: only [`crate::Bucket`] knows how to repeat a conditional put. `endpoints` chooses
//! where it goes, `request` sends it and `response` says what came of it. Where the store offers them,
//! gets of the catalog's log take a shorter way, [`lookup`], and so do puts and deletes, [`writes`].

mod args;
mod credentials;
mod endpoints;
mod fault;
mod identity;
mod keys;
mod lane;
mod liveness;
pub mod lookup;
mod nameless;
pub mod ranges;
mod request;
mod response;
mod routes;
mod segment_args;
mod store_name;
mod way;
mod withheld;
pub mod writes;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};

use async_trait::async_trait;
use bytes::Bytes;
use windlass_base::metrics::Metrics;
use xxhash_rust::xxh3::xxh3_128;

pub use self::args::S3Args;
use self::endpoints::Endpoints;
pub use self::fault::Fault;
pub use self::identity::{CHALLENGE_HEADER, Identity, KeyPair};
use self::keys::CHECKPOINTS;
pub(crate) use self::keys::lane;
pub use self::keys::{CATALOG, MAX_KEY_BYTES, NEW_SNAPSHOT, SNAPSHOTS, directory};
use self::lookup::{Dialer, Lookups};
use self::request::{Request, Sender};
pub use self::response::Response;
pub use self::segment_args::SegmentStoreArgs;
pub use self::store_name::{STORE_HEADER, StoreName};
pub use self::way::KEYED_HEADER;
use self::withheld::Withheld;
use self::writes::Writes;
use self::writes::wire::{Outcome, Write};
use crate::{Backend, BackendError, Condition, Listed, Object, Page, StoreError, Version};

/// In a response from `windlass store`: the HOST:PORT of the process that leads the key's group.
pub const LEADER_HEADER: &str = "x-windlass-leader";
/// In answers of `windlass store`: about how many more bytes it takes before it refuses puts.
pub const ROOM_HEADER: &str = "x-windlass-room";

/// Metadata that holds a body's XXH3-128 in hex. `windlass store` checks it, which spares both ends a SHA-256.
pub const CHECKSUM_METADATA: &str = "xxh3";
const CHECKSUM_HEADER: &str = "x-amz-meta-xxh3";

/// What a get brings when the store has an object, and cannot give the bytes that were asked for: they lie past its end,
/// `windlass store` has no intact copy of them, or MinIO has none of an object of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Error,
    /// No bytes. This is for a reader that checks all it reads, and deals with an object that fails as with any damage.
    Empty,
}

/// An object that every cluster keeps for good.
const FIRST_ENTRY: &str = "catalog/log/00000000000000000001";

/// A put to this and a zone's name is an order to the one process of `windlass store` that gets it.
const REST: &str = ".store/rest/";
const REST_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

/// What a get has brought.
enum Got {
    Object(Object),
    Unreadable,
    Withheld,
}

pub struct S3 {
    unreadable: Unreadable,
    withheld: Withheld,
    endpoints: Arc<Endpoints>,
    sender: Sender,
    /// These two are only for a client that has keys of its own.
    lookups: Option<Lookups>,
    writes: Option<Writes>,
    /// Whether the last signed request was refused, as after a jump of our clock. Channels would go on working
    /// and hide that from [`crate::Bucket::silence`], so they are not used meanwhile.
    is_shut_out: AtomicBool,
    lacks_bulk_delete: AtomicBool,
    versioning_warning: Once,
}

impl S3 {
    /// Checks the flags. Nothing is sent until the first request.
    pub fn new(args: &S3Args) -> Result<Self, StoreError> {
        let endpoints = Arc::new(Endpoints::new(args).map_err(StoreError::Refused)?);
        let pairs = args.key_pairs();
        let identities =
            |protocol| (!pairs.is_empty()).then(|| Identity::all(protocol, &pairs, &args.bucket));
        Ok(Self {
            unreadable: Unreadable::Error,
            withheld: Withheld::default(),
            sender: Sender::new(args, endpoints.clone()).map_err(StoreError::Refused)?,
            writes: identities(writes::wire::PROTOCOL).map(|all| Writes::new(endpoints.clone(), all)),
            lookups: identities(lookup::wire::PROTOCOL)
                .map(|all| Lookups::new(Dialer { endpoints: endpoints.clone(), identities: all.into() })),
            is_shut_out: AtomicBool::new(false),
            lacks_bulk_delete: AtomicBool::new(false),
            versioning_warning: Once::new(),
            endpoints,
        })
    }

    #[must_use]
    pub fn where_unreadable_is(self, unreadable: Unreadable) -> Self {
        Self { unreadable, ..self }
    }

    /// What stands for an object that cannot be read. It has the true version, so that it can be replaced.
    async fn husk_of(&self, key: &str) -> Result<Option<Object>, BackendError> {
        let listed = self.list_page(key, None, None).await?.listed.into_iter().find(|it| it.key == key);
        Ok(listed.map(|it| Object { body: Bytes::new(), version: it.version, modified: 0 }))
    }

    /// Which `windlass store` this is, once it has answered. No other store has a name.
    pub fn store_name(&self) -> Option<StoreName> {
        self.endpoints.own_store.name()
    }

    async fn ask<T>(
        &self,
        request: Request<'_>,
        read: impl Fn(Response) -> Result<T, Fault>,
    ) -> Result<T, BackendError> {
        let was_unfit = AtomicBool::new(false);
        let (request, read, was_unfit) = (&request, &read, &was_unfit);
        let ask = |at| async move {
            let answer = self.sender.send(at, request).await.and_then(read);
            was_unfit.store(matches!(answer, Err(Fault::Unfit(_))), Ordering::Relaxed);
            answer
        };
        // Boxed, or every use of a channel would have to allocate and move the kilobytes of this future.
        let answer = Box::pin(self.endpoints.attempt(request.key, request.lane(), ask)).await;
        if !matches!(answer, Err(BackendError::Unavailable(_) | BackendError::Throttled(_))) {
            self.is_shut_out.store(was_unfit.load(Ordering::Relaxed), Ordering::Relaxed);
        }
        self.lookups.iter().filter(|_| self.endpoints.is_bundled()).for_each(Lookups::take_up_offer);
        answer
    }

    /// Makes a write on a channel. It is declined if it is to go as an S3 request.
    async fn write(&self, key: &str, write: &Write, body: &[u8]) -> Result<Outcome, BackendError> {
        let Some(writes) = self.writes.as_ref().filter(|_| self.may_use_channels()) else {
            return Ok(Outcome::Declined);
        };
        let send = |at| async move {
            match writes.send(at, key, write, body).await? {
                Outcome::Unavailable(reason) => {
                    Err(Fault::unavailable(format!("{}: {reason}", self.endpoints.url(at))))
                }
                outcome => Ok(outcome),
            }
        };
        self.endpoints.attempt(key, keys::lane_of_put(key), send).await
    }

    fn may_use_channels(&self) -> bool {
        self.endpoints.is_bundled() && !self.is_shut_out.load(Ordering::Relaxed)
    }

    fn warn_of_versioning(&self) {
        self.versioning_warning.call_once(|| {
            tracing::warn!(
                "the bucket keeps versions, so deleting frees nothing; turn versioning off, or add a lifecycle \
                 rule that expires noncurrent versions and delete markers"
            );
        });
    }
}

#[async_trait]
impl Backend for S3 {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Err(BackendError::Refused(format!("an empty range of {key} was asked for")));
        }
        keys::check(key)?;
        if let Some(lookups) = self.lookups.as_ref().filter(|_| self.may_use_channels())
            && key.starts_with(CATALOG)
            && !key.starts_with(CHECKPOINTS)
            && let Some(settled) = lookups.get(key, range.clone()).await
        {
            return settled;
        }
        let takes_husks = self.unreadable == Unreadable::Empty;
        // Only the catalog's objects are mended from other copies, with no loss, by a node that cannot go on without them.
        let is_mendable = takes_husks && key.starts_with(CATALOG) && !self.endpoints.is_bundled();
        let read = |response: Response| match is_mendable && response.is_withheld() {
            true => Ok(Got::Withheld),
            false if takes_husks && response.is_unreadable() => Ok(Got::Unreadable),
            false => response.into_object(range.as_ref()).map(Got::Object),
        };
        let mut request = Request::get(key, range.as_ref());
        request.may_be_cut_short = is_mendable && range.is_some();
        let withheld = || BackendError::Unavailable(format!("the store cannot read {key}"));
        match (self.ask(request, read).await?, range.clone()) {
            (Got::Object(object), None) => {
                self.withheld.forget(key);
                Ok(object)
            }
            (Got::Object(object), Some(_)) => Ok(object),
            (Got::Unreadable, _) => Box::pin(self.husk_of(key)).await?.ok_or(BackendError::NotFound),
            // A range that breaks off may be the link's fault. Only for the whole object does MinIO say.
            (Got::Withheld, Some(Range { start, end })) => {
                let whole = self.get(key, None).await?;
                let within = |at: u64| whole.body.len().min(at as usize);
                Ok(Object { body: whole.body.slice(within(start)..within(end)), ..whole })
            }
            (Got::Withheld, None) if self.withheld.again(key) && key != FIRST_ENTRY => {
                // With disks away it gives nothing else of their erasure set either, and that is an outage.
                if self.endpoints.lacks_disks().await {
                    self.withheld.forget(key);
                    return Err(withheld());
                }
                self.get(FIRST_ENTRY, None).await.map_err(|_| withheld())?;
                // One that has just ended looks the same so far.
                if let Got::Object(object) = self.ask(Request::get(key, None), read).await? {
                    self.withheld.forget(key);
                    return Ok(object);
                }
                Box::pin(self.husk_of(key)).await?.ok_or_else(withheld)
            }
            (Got::Withheld, None) => Err(withheld()),
        }
    }

    async fn glean(&self, wanted: &[ranges::Wanted]) -> Result<Vec<Option<Bytes>>, BackendError> {
        let Some(((key, range), header)) = wanted.first().zip(ranges::encode(wanted)) else {
            return Ok(Vec::new());
        };
        keys::check(key)?;
        let read = |response: Response| match response.status.is_success()
            && response.headers.contains_key(ranges::HEADER)
        {
            true => Ok(ranges::split(response.body)),
            false => response.into_object(Some(range)).map(|first| vec![Some(first.body)]),
        };
        self.ask(Request::get(key, Some(range)).with_header(ranges::HEADER, header), read).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        keys::check(key)?;
        let checksum = xxh3_128(&body);
        let write = Write::Put { key: key.to_owned(), condition: condition.clone(), checksum };
        match self.write(key, &write, &body).await? {
            Outcome::Stored(version) => return Ok(version),
            Outcome::ConditionFailed => return Err(BackendError::Precondition),
            _ => {}
        }
        let read = |response: Response| {
            if response.shows_versioning() {
                self.warn_of_versioning();
            }
            response.into_version()
        };
        self.ask(Request::put(key, body, checksum, &condition), read).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.delete_many(&[key.to_owned()]).await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<(), BackendError> {
        if keys.is_empty() {
            return Ok(());
        }
        keys.iter().try_for_each(|key| keys::check(key))?;
        if self.write(&keys[0], &Write::Delete { keys: keys.to_vec() }, &[]).await? == Outcome::Done {
            return Ok(());
        }
        let read = |response: Response| match response.is_not_implemented() && !self.endpoints.is_bundled() {
            true => Ok(false),
            false => response.into_deleted().map(|()| true),
        };
        if self.deletes_in_bulk() && self.ask(Request::delete(keys), read).await? {
            return Ok(());
        }
        for key in keys {
            self.ask(Request::delete_one(key), Response::into_deleted_one).await?;
            // Only now is it certain that the fault was not the store's as a whole.
            self.lacks_bulk_delete.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    fn deletes_in_bulk(&self) -> bool {
        !self.lacks_bulk_delete.load(Ordering::Relaxed)
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        let mut all = self.list_page(directory, after, None).await?;
        while let Some(next) = all.next {
            let page = self.list_page(directory, after, Some(&next)).await?;
            all.listed.extend(page.listed);
            all.next = page.next;
        }
        Ok(all.listed)
    }

    async fn list_page(
        &self,
        directory: &str,
        after: Option<&str>,
        page: Option<&str>,
    ) -> Result<Page, BackendError> {
        self.ask(Request::list(directory, after, page), |it| it.into_page(directory, after, page)).await
    }

    fn notices_stalls(&self) -> bool {
        true
    }

    fn is_bundled(&self) -> bool {
        self.endpoints.is_bundled()
    }

    async fn leave_slow_endpoints(&self, probes: usize) {
        self.endpoints.leave_the_slow(probes).await;
    }

    async fn spare_zone(&self, zone: &str) -> Option<bool> {
        if !self.endpoints.is_bundled() {
            return Some(true);
        }
        let key = format!("{REST}{zone}");
        let request = &Request::put(&key, Bytes::new(), xxh3_128(&[]), &Condition::Always);
        let ask = |at| tokio::time::timeout(REST_PATIENCE, self.sender.send(at, request));
        let answers = futures::future::join_all((0..self.endpoints.count()).map(ask)).await;
        let has_left =
            |it: Response| (it.status != reqwest::StatusCode::BAD_REQUEST).then(|| it.status.is_success());
        answers.into_iter().flatten().flatten().map(has_left).min().unwrap_or(Some(false))
    }

    fn room(&self) -> Option<u64> {
        self.endpoints.room()
    }

    fn count_in(&self, metrics: &Metrics) {
        let help = "Other requests sent to the blob store: probes, openings of channels, and second opinions";
        self.endpoints.probes.get_or_init(|| metrics.counter("blob_probes", help));
    }
}
