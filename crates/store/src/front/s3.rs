//! The S3 operations. s3s parses requests and checks their signatures.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use http::header::{CONNECTION, IF_MATCH, IF_NONE_MATCH};
use http::{HeaderMap, HeaderValue, StatusCode};
use s3s::dto::{
    DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETag,
    ETagCondition, GetObjectInput, GetObjectOutput, HeadBucketInput, HeadBucketOutput, HeadObjectInput,
    HeadObjectOutput, ListObjectsV2Input, ListObjectsV2Output, PutObjectInput, PutObjectOutput, Timestamp,
};
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use windlass_blob::Version;
use xxhash_rust::xxh3::xxh3_128;

use super::parts::Memories;
use super::turns::Turns;
use super::{Underlay, download, listing, underlay, upload};
use crate::command::{Meta, Refusal};
use crate::orders;
use crate::router::Router;
use crate::snapshot::{self, Snapshot};

pub const MAX_KEYS_PER_DELETE: usize = 1000;

#[derive(Clone)]
pub struct Api {
    router: Arc<Router>,
    bucket: String,
    pub memory: Arc<Memories>,
    pub turns: Arc<Turns>,
    /// False while the store stands in for S3, which has neither those nor gets of many ranges.
    takes_snapshots: bool,
    underlay: Option<Arc<dyn Underlay>>,
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> Self {
        let (code, status) = match refusal {
            Refusal::NotLeader(_) | Refusal::NoMajority | Refusal::Moving => {
                (S3ErrorCode::ServiceUnavailable, StatusCode::SERVICE_UNAVAILABLE)
            }
            Refusal::Full => (S3ErrorCode::Custom("StorageFull".into()), StatusCode::INSUFFICIENT_STORAGE),
            Refusal::Unknown => (S3ErrorCode::InternalError, StatusCode::INTERNAL_SERVER_ERROR),
        };
        let mut error = S3Error::with_message(code, refusal.to_string());
        error.set_status_code(status);
        error
    }
}

/// The suffix is the one S3 gives multipart uploads. It tells clients that this is not an MD5.
pub fn etag(meta: &Meta) -> ETag {
    ETag::Strong(format!("{:032x}-1", meta.etag))
}

pub fn parse_etag(etag: &ETag) -> Option<u128> {
    u128::from_str_radix(etag.as_strong()?.strip_suffix("-1")?, 16).ok()
}

/// An ETag as the client's library has it from a header.
pub fn version(meta: &Meta) -> Version {
    Version(format!("\"{}\"", etag(meta).value()).into())
}

pub fn parse_version(version: &Version) -> Option<u128> {
    parse_etag(&ETag::Strong(version.0.trim_matches('"').into()))
}

pub fn modified(meta: &Meta) -> Timestamp {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(meta.modified)).into()
}

/// Behind a load balancer, a request for a snapshot may come to any process. The client is to try again, and on
/// a new connection, since many balancers choose once for each.
fn check_holder(router: &Router, path: &str) -> S3Result<()> {
    if snapshot::holder(path).is_none_or(|holder| holder == router.peers.me) {
        return Ok(());
    }
    let mut error = s3_error!(ServiceUnavailable, "another process holds this snapshot");
    error.set_headers(HeaderMap::from_iter([(CONNECTION, HeaderValue::from_static("close"))]));
    Err(error)
}

pub fn open_snapshot<'a>(router: &Router, path: &'a str) -> S3Result<(Arc<Snapshot>, &'a str)> {
    check_holder(router, path)?;
    router
        .snapshots
        .open(path)
        .ok_or_else(|| s3_error!(InvalidArgument, "this process has no such snapshot, or no longer"))
}

impl Api {
    pub fn new(
        router: Arc<Router>,
        bucket: String,
        takes_snapshots: bool,
        underlay: Option<Arc<dyn Underlay>>,
    ) -> Self {
        let turns = Arc::new(Turns::new(router.peers.wal.clone()));
        Self { router, bucket, takes_snapshots, underlay, memory: Arc::default(), turns }
    }

    /// The underlay, if it has this key and no stored object hides it.
    async fn lender_of(&self, key: &str) -> S3Result<Option<&dyn Underlay>> {
        let Some(underlay) = self.underlay.as_deref().filter(|it| it.size_of(key).is_some()) else {
            return Ok(None);
        };
        Ok(self.router.look_up(key).await?.is_none().then_some(underlay))
    }

    fn check_bucket(&self, bucket: &str) -> S3Result<()> {
        if bucket == self.bucket {
            Ok(())
        } else {
            Err(s3_error!(NoSuchBucket, "there is no bucket {bucket:?}"))
        }
    }

    pub async fn delete(&self, keys: impl Iterator<Item = &String>) -> S3Result<()> {
        let keys: Vec<String> = keys.cloned().collect();
        for key in &keys {
            check_holder(&self.router, key)?;
            self.router.snapshots.release(key);
        }
        if let Some(underlay) = &self.underlay {
            underlay.forget(&keys).await.map_err(|error| s3_error!(InternalError, "{error}"))?;
        }
        Ok(self.router.delete(keys).await?)
    }
}

/// `null` is S3's name for the one version that an object has in a bucket without versions.
fn check_version(version: &Option<String>) -> S3Result<()> {
    match version.as_deref() {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(NotImplemented, "objects have no versions")),
    }
}

/// The answer to a get of something that is not stored.
fn made_up(text: String) -> S3Response<GetObjectOutput> {
    S3Response::new(GetObjectOutput {
        content_length: Some(text.len() as i64),
        e_tag: Some(ETag::Strong(format!("{:032x}", xxh3_128(text.as_bytes())))),
        last_modified: Some(SystemTime::now().into()),
        body: Some(s3s::Body::from(text).into()),
        ..Default::default()
    })
}

#[async_trait::async_trait]
impl S3 for Api {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> S3Result<S3Response<PutObjectOutput>> {
        self.check_bucket(&request.input.bucket)?;
        if request.input.key.starts_with(snapshot::FOLDER) {
            return Err(s3_error!(InvalidArgument, "{} is reserved for snapshots", snapshot::FOLDER));
        }
        if request.input.key.starts_with(orders::FOLDER) {
            let obeyed = orders::obey(&self.router, &request.input.key).await;
            obeyed.map_err(|error| {
                error.downcast::<Refusal>().map_or_else(|it| s3_error!(InvalidRequest, "{it}"), Into::into)
            })?;
            let e_tag = Some(ETag::Strong("done".into()));
            return Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }));
        }
        if request.input.write_offset_bytes.is_some() {
            return Err(s3_error!(NotImplemented, "objects cannot be appended to"));
        }
        if [IF_MATCH, IF_NONE_MATCH]
            .iter()
            .any(|name| request.headers.get(name).is_some_and(HeaderValue::is_empty))
        {
            return Err(s3_error!(InvalidArgument, "a condition must not be empty"));
        }
        let mut input = request.input;
        if self.lender_of(&input.key).await?.is_some() {
            // The condition is judged here, and the put then requires that no stored object has come between.
            let holds = |it: &ETagCondition| {
                it.as_etag().is_none_or(|it| parse_etag(it) == Some(underlay::meta(&input.key, 0).etag))
            };
            if input.if_none_match.is_some() || !input.if_match.as_ref().is_none_or(holds) {
                return Err(s3_error!(PreconditionFailed));
            }
            input.if_none_match = input.if_match.take().map(|_| ETagCondition::Any);
        }
        let meta = upload::put(&self.router, &self.memory, &self.turns, input).await?;
        Ok(S3Response::new(PutObjectOutput { e_tag: Some(etag(&meta)), ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        self.check_bucket(&request.input.bucket)?;
        check_version(&request.input.version_id)?;
        if request.input.key == snapshot::TAKE {
            if !self.takes_snapshots {
                return Err(s3_error!(NoSuchKey));
            }
            return Ok(made_up(self.router.snapshots.take(&self.router).await?));
        }
        if request.input.key.starts_with(orders::FOLDER) {
            return Ok(made_up(orders::read(&self.router, &request.input.key).await?));
        }
        if let Some(ranges) =
            request.headers.get(windlass_blob::s3::ranges::HEADER).filter(|_| self.takes_snapshots)
        {
            return super::ranges::get(&self.router, ranges).await;
        }
        if let Some(lender) = self.lender_of(&request.input.key).await? {
            return underlay::get(lender, &request.input.key, request.input.range).await.map(S3Response::new);
        }
        download::get(&self.router, request.input).await.map(S3Response::new)
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let input = request.input;
        self.check_bucket(&input.bucket)?;
        check_version(&input.version_id)?;
        let meta = match self.lender_of(&input.key).await?.and_then(|it| it.size_of(&input.key)) {
            Some(size) => underlay::meta(&input.key, size),
            None => {
                download::find(&self.router, &input.key, &input.if_match, &input.if_none_match).await?.1.meta
            }
        };
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(meta.size as i64),
            e_tag: Some(etag(&meta)),
            last_modified: Some(modified(&meta)),
            ..Default::default()
        }))
    }

    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.check_bucket(&request.input.bucket).map(|()| S3Response::new(HeadBucketOutput::default()))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        self.check_bucket(&request.input.bucket)?;
        listing::list(&self.router, self.underlay.as_deref(), request.input).await.map(S3Response::new)
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        self.check_bucket(&request.input.bucket)?;
        check_version(&request.input.version_id)?;
        let DeleteObjectInput { if_match, if_match_size, if_match_last_modified_time, .. } = &request.input;
        if if_match.is_some() || if_match_size.is_some() || if_match_last_modified_time.is_some() {
            return Err(s3_error!(NotImplemented, "deletes cannot be conditional"));
        }
        self.delete([&request.input.key].into_iter()).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        self.check_bucket(&request.input.bucket)?;
        let objects = request.input.delete.objects;
        if objects.len() > MAX_KEYS_PER_DELETE {
            return Err(s3_error!(MalformedXML, "one request deletes at most {MAX_KEYS_PER_DELETE} keys"));
        }
        objects.iter().try_for_each(|object| check_version(&object.version_id))?;
        if objects.iter().any(|it| it.e_tag.is_some() || it.size.is_some() || it.last_modified_time.is_some())
        {
            return Err(s3_error!(NotImplemented, "deletes cannot be conditional"));
        }
        self.delete(objects.iter().map(|object| &object.key).collect::<Vec<_>>().into_iter()).await?;
        let deleted = objects
            .into_iter()
            .filter(|it| listing::fits_xml(&it.key))
            .map(|object| DeletedObject { key: Some(object.key), ..Default::default() });
        let deleted = (request.input.delete.quiet != Some(true)).then(|| deleted.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }
}
