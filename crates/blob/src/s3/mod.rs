//! The [`Backend`] for anything that speaks S3: `windlass store`, MinIO or S3 itself.
//!
//! Each call is one attempt at one endpoint, with the library's retries off: only [`crate::Bucket`] knows how
//! to repeat a conditional put. What this adds is the choice of endpoint, and leaving a silent one early.
//! Gets of the catalog's log take a shorter way, [`lookup`], where the store offers it.

mod args;
mod liveness;
pub mod lookup;
mod routes;
mod transport;

use std::fmt::Write;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, GetOptions, ObjectStore, PutMode, PutOptions, RetryConfig, UpdateVersion,
};
use parking_lot::Mutex;
use reqwest::{StatusCode, Url};
use tokio::sync::Semaphore;

pub use self::args::S3Args;
use self::liveness::Liveness;
use self::lookup::wire::Identity;
use self::lookup::{Dialer, Lookups};
use self::routes::Routes;
use self::transport::{Seen, Transport, observe};
use crate::{Backend, BackendError, Condition, Listed, Object, StoreError, Version};

/// In a response from `windlass store`: the HOST:PORT of the process that leads the key's group.
pub const LEADER_HEADER: &str = "x-windlass-leader";

/// Metadata that holds a body's XXH3-128 in hex. Bodies are not signed, which would take SHA-256, but this
/// header is, and `windlass store` checks it.
pub const CHECKSUM_METADATA: &str = "xxh3";

/// `windlass store` keeps the keys with this prefix in a group of their own.
pub const CATALOG: &str = "catalog/";
/// Small puts with these prefixes are taken by a store that is nearly full. Without them no node could start,
/// and no table be dropped.
pub const VITAL: [&str; 2] = [CATALOG, "cluster/"];
const CHECKPOINTS: &str = "catalog/checkpoint/";

/// Requests in flight to one endpoint, in each lane. Each is a connection, and when the store slows down every
/// node fills its lanes, so this bounds the store's load and descriptors.
const LANE_WIDTH: usize = 16;

/// The same where one endpoint stands for a whole service, such as S3.
const SOLE_LANE_WIDTH: usize = 128;

/// Every acknowledgement waits for the WAL and the catalog's tail, so those do not queue behind each other,
/// behind the schema loads of a cold node, or behind segments. Keys with none of these prefixes share a lane.
const LANES: [&str; 3] = [CHECKPOINTS, CATALOG, "wal/"];

/// Manifests are tiny, and a takeover claims a hundred at once while writes and queries wait.
const MANIFEST_LANE: usize = LANES.len() + 1;

fn lane(key: &str) -> usize {
    if key.ends_with("/manifest") {
        return MANIFEST_LANE;
    }
    LANES.iter().position(|prefix| key.starts_with(prefix)).unwrap_or(LANES.len())
}

/// The unit that `windlass store` places on a group: up to two folders of a key.
///
/// ```
/// # use windlass_blob::s3::directory;
/// assert_eq!(["wal/7/12", "shard/3/a/b", "hint/x", "x"].map(directory), ["wal/7/", "shard/3/", "hint/", ""]);
/// ```
pub fn directory(key: &str) -> &str {
    &key[..key.match_indices('/').take(2).last().map_or(0, |(at, _)| at + 1)]
}

struct Endpoint {
    url: String,
    address: String,
    store: AmazonS3,
    lanes: [Semaphore; MANIFEST_LANE + 1],
}

pub struct S3 {
    endpoints: Vec<Endpoint>,
    routes: Arc<Mutex<Routes>>,
    /// Only for a client that has keys of its own.
    lookups: Option<Lookups>,
    liveness: Liveness,
    transport: Transport,
}

impl S3 {
    /// Checks the flags. Nothing is sent until the first request.
    pub fn new(args: &S3Args) -> Result<Self, StoreError> {
        Self::build(args).map_err(StoreError::Refused)
    }

    fn build(args: &S3Args) -> Result<Self, String> {
        // Without keys the library would fall back on the instance metadata service.
        let builder =
            match (&args.access_key, &args.secret_key, args.instance_credentials) {
                (Some(access), Some(secret), false) => {
                    AmazonS3Builder::new().with_access_key_id(access).with_secret_access_key(secret)
                }
                (None, None, true) => AmazonS3Builder::from_env(),
                _ => return Err(
                    "give either --store-access-key and --store-secret-key, or --store-instance-credentials"
                        .into(),
                ),
            };
        let transport = Transport::new(args)?;
        let builder = builder
            .with_bucket_name(&args.bucket)
            .with_region(&args.region)
            .with_allow_http(true)
            .with_unsigned_payload(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(transport.clone());
        let width = if args.endpoints.len() == 1 { SOLE_LANE_WIDTH } else { LANE_WIDTH };
        let endpoint = |text: &String| {
            let url = Url::parse(text)
                .ok()
                .filter(|url| matches!(url.scheme(), "http" | "https") && url.path() == "/");
            let address = url
                .as_ref()
                .and_then(|url| Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?)));
            let (url, address) =
                url.zip(address).ok_or(format!("--store takes http(s)://HOST:PORT, not {text:?}"))?;
            let url = url.origin().ascii_serialization();
            let store = builder.clone().with_endpoint(&url).build().map_err(|error| describe(&error))?;
            Ok(Endpoint {
                url,
                address,
                store,
                lanes: std::array::from_fn(|lane| {
                    Semaphore::new(if lane == MANIFEST_LANE { SOLE_LANE_WIDTH } else { width })
                }),
            })
        };
        let endpoints = args.endpoints.iter().map(endpoint).collect::<Result<Vec<_>, String>>()?;
        if endpoints.is_empty() {
            return Err("--store names no endpoint".into());
        }
        // Random, or every node that starts would send its first requests to the same process.
        let first = RandomState::new().hash_one(()) as usize % endpoints.len();
        let routes = Arc::new(Mutex::new(Routes::new(endpoints.len(), first)));
        let dialer = args.access_key.as_ref().zip(args.secret_key.as_ref()).map(|(access, secret)| Dialer {
            client: transport.0.clone(),
            urls: endpoints.iter().map(|it| it.url.clone()).collect(),
            identity: Identity::new(access, secret, &args.bucket),
            routes: routes.clone(),
        });
        Ok(Self {
            routes,
            lookups: dialer.map(Lookups::new),
            liveness: Liveness::new(endpoints.len()),
            endpoints,
            transport,
        })
    }

    async fn attempt<'a, T, F>(
        &'a self,
        key: &str,
        request: impl FnOnce(&'a AmazonS3) -> F,
    ) -> Result<T, BackendError>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let chosen = self.routes.lock().choose(key);
        let endpoint = &self.endpoints[chosen];
        let send = async {
            let _room = endpoint.lanes[lane(key)].acquire().await;
            request(&endpoint.store).await
        };
        let probe = |at: usize| {
            self.transport.0.head(format!("{}/health", self.endpoints[at].url)).send().map(|it| it.is_ok())
        };
        let (result, seen) = tokio::select! {
            biased;
            (result, seen) = observe(send) => (result.map_err(|error| classify(&error, seen.status)), seen),
            () = self.liveness.silence(chosen, probe), if self.endpoints.len() > 1 => {
                (Err(BackendError::Unavailable(format!("{} does not answer", endpoint.url))), Seen::default())
            }
        };
        self.lookups.iter().filter(|_| seen.offers_lookups).for_each(Lookups::take_up_offer);
        let mut routes = self.routes.lock();
        match (&result, seen.status) {
            (Err(BackendError::Unavailable(_)), None) => routes.failed(chosen),
            (Err(BackendError::Unavailable(_)), Some(_)) => routes.refused(key, chosen),
            _ => {}
        }
        if seen.status.is_some() {
            self.liveness.heard(chosen);
        }
        // Every node wants the same checkpoint at once. Any process reads it out, so the leader is spared.
        if let Some(leader) = self.endpoints.iter().position(|it| Some(&it.address) == seen.leader.as_ref())
            && !key.starts_with(CHECKPOINTS)
        {
            routes.advise(key, leader);
        }
        result
    }
}

/// An error with its causes, each once.
fn describe(error: &dyn std::error::Error) -> String {
    let mut text = error.to_string();
    for cause in std::iter::successors(error.source(), |cause| cause.source()).map(ToString::to_string) {
        if !text.contains(&cause) {
            _ = write!(text, ": {cause}");
        }
    }
    text
}

fn classify(error: &object_store::Error, status: Option<StatusCode>) -> BackendError {
    let mentions = |code: &str| error.to_string().contains(&format!("<Code>{code}</Code>"));
    match status.map(|status| status.as_u16()) {
        Some(404) if mentions("NoSuchBucket") => BackendError::Refused(describe(error)),
        Some(404) if matches!(error, object_store::Error::NotFound { .. }) => BackendError::NotFound,
        Some(404) if matches!(error, object_store::Error::Precondition { .. }) => BackendError::Precondition,
        Some(304 | 409 | 412) => BackendError::Precondition,
        Some(400)
            if ["RequestTimeout", "BadDigest", "IncompleteBody", "ExpiredToken"]
                .into_iter()
                .any(mentions) =>
        {
            BackendError::Unavailable(describe(error))
        }
        Some(408 | 429) => BackendError::Unavailable(describe(error)),
        Some(300..=499 | 501) => BackendError::Refused(describe(error)),
        _ => BackendError::Unavailable(describe(error)),
    }
}

fn path(key: &str) -> Result<Path, BackendError> {
    Path::parse(key).map_err(|error| BackendError::Refused(error.to_string()))
}

fn version(etag: Option<String>) -> Result<Version, BackendError> {
    etag.map(|etag| Version(etag.into()))
        .ok_or_else(|| BackendError::Refused("the store gives no ETags".into()))
}

#[async_trait]
impl Backend for S3 {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Err(BackendError::Refused(format!("an empty range of {key} was asked for")));
        }
        let path = &path(key)?;
        if let Some(lookups) = &self.lookups
            && key.starts_with(CATALOG)
            && !key.starts_with(CHECKPOINTS)
            && let Some(settled) = lookups.get(path.as_ref(), range.clone()).await
        {
            return settled;
        }
        let get = |store| async move {
            let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
            let found = AmazonS3::get_opts(store, path, options).await?;
            let etag = found.meta.e_tag.clone();
            let modified = found.meta.last_modified.timestamp_millis().saturating_mul(1_000_000);
            Ok((found.bytes().await?, etag, modified))
        };
        // Boxed, or every lookup would have to allocate and move the kilobytes of this future.
        let (body, etag, modified) = Box::pin(self.attempt(key, get)).await?;
        Ok(Object { body, version: version(etag)?, modified })
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let mode = match condition {
            Condition::Always => PutMode::Overwrite,
            Condition::Absent => PutMode::Create,
            Condition::Holds(held) => {
                PutMode::Update(UpdateVersion { e_tag: Some(held.0.to_string()), version: None })
            }
        };
        let checksum = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&body));
        let attributes = Attributes::from_iter([(Attribute::Metadata(CHECKSUM_METADATA.into()), checksum)]);
        let (path, options) = (path(key)?, PutOptions { mode, attributes, ..PutOptions::default() });
        version(self.attempt(key, |store| store.put_opts(&path, body.into(), options)).await?.e_tag)
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.delete_many(&[key.to_owned()]).await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<(), BackendError> {
        let Some(first) = keys.first() else { return Ok(()) };
        let paths = keys.iter().map(|key| path(key)).collect::<Result<Vec<_>, _>>()?;
        let delete = |store: &AmazonS3| {
            store.delete_stream(stream::iter(paths).map(Ok).boxed()).try_collect::<Vec<_>>()
        };
        self.attempt(first, delete).await.map(drop)
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        let (prefix, after) = (path(directory)?, after.map(path).transpose()?);
        let list = |store: &AmazonS3| match &after {
            Some(after) => store.list_with_offset(Some(&prefix), after).try_collect::<Vec<_>>(),
            None => store.list(Some(&prefix)).try_collect(),
        };
        let found = self.attempt(directory, list).await?;
        let mut listed: Vec<_> =
            found.into_iter().map(|it| Listed { key: it.location.into(), size: it.size }).collect();
        listed.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(listed)
    }
}
