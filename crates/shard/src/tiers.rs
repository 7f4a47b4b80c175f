//! Getting segments into the segment store, where the cluster has one.
//!
//! A new segment goes straight there. If that is slow or away, it goes to the main bucket, so that no flush, split or
//! move waits for it. Each owner later carries across whatever its shards have in the main bucket, which is also how
//! a cluster's old segments get there. Once that backlog reaches its bound, flushes do wait. Memory then fills, and
//! writes get 503. Only a shard that [has to leave](must_leave) is flushed past the bound.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;
use windlass_base::metrics::{Counter, Gauge, Metrics};
use windlass_base::{Epoch, HashMap, HashSet, ShardId};
use windlass_blob::{Bucket, StoreError};
use windlass_files::Error;
use windlass_files::layout::{database_directory, shard_directory};
use windlass_manifest::{FileId, Part};

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::stream::Goal;
use crate::tenure::Tenure;
use crate::view::Phase;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Each is whole in memory.
const MOVES_AT_ONCE: usize = 4;

#[derive(PartialEq)]
enum Look {
    UnderWay,
    FoundNothing,
}

pub(crate) struct Backlog {
    /// For each tenure, the last look at the main bucket, unless it has put a segment there since.
    looks: Mutex<HashMap<(ShardId, Epoch), Look>>,
    bytes: Gauge,
    moved_bytes: Counter,
    silence: Gauge,
}

impl Backlog {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            looks: Mutex::default(),
            bytes: metrics
                .gauge("segment_backlog_bytes", "Bytes of segments that wait for the segment store"),
            moved_bytes: metrics
                .counter("segment_moved_bytes", "Bytes of segments moved to the segment store"),
            silence: metrics
                .gauge("segment_store_silence_seconds", "How long the segment store has given no answer"),
        }
    }

    /// The tenure may list more of the main bucket's segments now.
    pub fn look_again(&self, tenure: &Tenure) {
        self.looks.lock().remove(&tenure.id());
    }
}

/// Puts a new segment of `tenure` in one tier or the other. `bucket` is the owner's, with the caller's patience.
pub(crate) async fn put(
    owner: &Owner,
    bucket: &Bucket,
    tenure: &Tenure,
    key: &str,
    body: Bytes,
) -> Result<(), StoreError> {
    let (segments, backlog, bytes) = (bucket.segments(), &owner.backlog, body.len() as i64);
    if segments.offer(key, body.clone()).await {
        return Ok(());
    }
    if segments.are_tiered() && (backlog.bytes.get() + bytes) as u64 > owner.config.segment_backlog_bytes {
        let may_pass = async {
            while !must_leave(owner, tenure) {
                sleep(LOOK_EVERY / 8).await;
            }
        };
        tokio::select! {
            biased;
            () = may_pass => {}
            put = segments.put(key, body.clone()) => return put,
        }
    }
    put_in_main_bucket(owner, bucket, tenure, key, body).await
}

/// Whether this node is being emptied, or has run out of memory for a shard that it keeps for another. A move needs the flush,
/// and the next owner may have the segment store. Neither can happen again and again, as moves for balance can.
fn must_leave(owner: &Owner, tenure: &Tenure) -> bool {
    let catalog = owner.log.current();
    catalog.member(owner.me).is_some_and(|me| {
        let is_due_home = tenure.shard.home != me.name && tenure.haste.is_asked();
        !catalog.is_on_duty(me) || is_due_home && !owner.has_memory_for(tenure.shard.database, Goal::Upkeep)
    })
}

/// Puts a segment again that was lost or damaged. It may be the only copy, so the backlog's bound does not hold it up.
pub(crate) async fn put_again(
    owner: &Owner,
    tenure: &Tenure,
    key: String,
    body: Bytes,
) -> Result<(), StoreError> {
    match owner.bucket.segments().put(&key, body.clone()).await {
        Err(_) if owner.bucket.segments().are_tiered() => {
            put_in_main_bucket(owner, &owner.bucket, tenure, &key, body).await
        }
        put => put,
    }
}

async fn put_in_main_bucket(
    owner: &Owner,
    bucket: &Bucket,
    tenure: &Tenure,
    key: &str,
    body: Bytes,
) -> Result<(), StoreError> {
    let bytes = body.len() as i64;
    bucket.put(key, body).await?;
    if owner.bucket.segments().are_tiered() {
        owner.backlog.bytes.inc_by(bytes);
        owner.backlog.look_again(tenure);
    }
    Ok(())
}

/// Keeps carrying this node's segments across.
pub(crate) async fn run(owner: Arc<Owner>) {
    let (segments, mut last_error) = (owner.bucket.segments(), None);
    while segments.has_store() {
        sleep(owner.env.jitter(LOOK_EVERY)).await;
        if !segments.are_tiered() {
            continue;
        }
        let watch = async {
            loop {
                segments.probe().await;
                owner.backlog.silence.set(segments.silence().as_secs() as i64);
                sleep(LOOK_EVERY).await;
            }
        };
        let error = tokio::select! {
            biased;
            () = watch => None,
            passed = pass(&owner) => passed.err(),
        };
        if let (Some(error), None) = (&error, &last_error) {
            tracing::warn!(%error, "segments wait to be moved to the segment store, or to be deleted there");
        }
        last_error = error;
    }
}

async fn pass(owner: &Owner) -> Result<(), Error> {
    let (backlog, mut tenures) = (&owner.backlog, owner.tenures());
    {
        // Before the listings, so that a put which ends after them is seen by the next pass.
        let mut looks = backlog.looks.lock();
        let all: HashSet<_> = tenures.iter().map(|tenure| tenure.id()).collect();
        looks.retain(|id, look| all.contains(id) && *look == Look::FoundNothing);
        tenures.retain(|tenure| tenure.phase() >= Phase::Claimed && !looks.contains_key(&tenure.id()));
        looks.extend(tenures.iter().map(|tenure| (tenure.id(), Look::UnderWay)));
    }
    let (counted, mut found) = (backlog.bytes.get(), Vec::new());
    for tenure in &tenures {
        let mut files = in_main_bucket(owner, tenure).await?;
        files.extend(lent_in_main_bucket(owner, tenure).await?);
        found.push(files);
    }
    let files: HashMap<_, _> = found.iter().flatten().collect();
    backlog.bytes.inc_by(files.into_values().sum::<i64>() - counted);
    let caught_up = owner.bucket.segments().catch_up().await;
    // A store that only refuses deletes still takes segments.
    if let Err(error @ StoreError::Unavailable(_)) = caught_up {
        return Err(error.into());
    }
    for (tenure, files) in tenures.iter().zip(found) {
        let parts = listed_among(owner, tenure, &files).await?;
        // What it has written and does not list yet is looked for again.
        if parts.is_empty() && files.keys().all(|file| (file.shard, file.epoch) != tenure.id()) {
            backlog.looks.lock().entry(tenure.id()).and_modify(|look| *look = Look::FoundNothing);
        }
        let mut moves =
            stream::iter(parts).map(|part| carry(owner, tenure, part)).buffer_unordered(MOVES_AT_ONCE);
        while moves.try_next().await?.is_some() {}
    }
    Ok(caught_up?)
}

/// The segments of a shard and its ancestors that the main bucket has, with their sizes.
async fn in_main_bucket(owner: &Owner, tenure: &Tenure) -> Result<HashMap<FileId, i64>, StoreError> {
    let mut found = HashMap::default();
    for &writer in tenure.shard.ancestors.iter().chain([&tenure.shard.id]) {
        let mut objects = owner.bucket.list(&shard_directory(tenure.shard.database, writer), None).await?;
        // Besides the manifest there is seldom any.
        if objects.len() > 1 {
            let marked = crate::keep::marked(owner, tenure.shard.database, Some(writer)).await?;
            objects.retain(|it| !marked.contains(&it.key));
        }
        found.extend(objects.iter().filter_map(|it| Some((FileId::parse(&it.key)?, it.size as i64))));
    }
    Ok(found)
}

/// The same for those that a restored database shares. Their lender may no longer list them.
async fn lent_in_main_bucket(owner: &Owner, tenure: &Tenure) -> Result<Vec<(FileId, i64)>, Error> {
    let (database, mut lent, mut found) = (tenure.shard.database, HashMap::default(), Vec::new());
    let parts = tenure.segments().iter().map(|it| &it.part).filter(|it| it.has_loans()).cloned().collect();
    owner
        .volumes(database)
        .walk(parts, &mut |it, _| _ = lent.insert(it.file().key(database), it.file()))
        .await?;
    for lender in BTreeSet::from_iter(lent.values().filter_map(|file| file.lender)) {
        let objects = owner.bucket.list(&database_directory(lender), None).await?;
        found.extend(objects.iter().filter_map(|it| Some((*lent.get(&it.key)?, it.size as i64))));
    }
    Ok(found)
}

/// Those of `files` that a tenure lists, itself or in a volume. The rest are garbage, or another heir's.
async fn listed_among(
    owner: &Owner,
    tenure: &Tenure,
    files: &HashMap<FileId, i64>,
) -> Result<Vec<Part>, Error> {
    let own: Vec<Part> = tenure.segments().iter().map(|segment| segment.part.clone()).collect();
    let mut parts: Vec<Part> = own.iter().filter(|part| files.contains_key(&part.file())).cloned().collect();
    if parts.len() < files.len() {
        parts.clear();
        let mut keep = |part: Part, _| parts.extend(files.contains_key(&part.file()).then_some(part));
        owner.volumes(tenure.shard.database).walk(own, &mut keep).await?;
    }
    // Heirs that share segments then seldom carry the same one at once.
    parts.sort_by_cached_key(|_| owner.env.random());
    Ok(parts)
}

async fn carry(owner: &Owner, tenure: &Tenure, part: Part) -> Result<(), StoreError> {
    // The tenure's own handle keeps a compaction from deleting it until it has arrived.
    let listed = tenure.segments().iter().find(|it| it.part.file() == part.file()).cloned();
    let segment =
        listed.unwrap_or_else(|| StoredSegment::new(owner.cache.clone(), tenure.shard.database, part).into());
    if segment.damage().is_some() || tenure.has_ended() {
        return Ok(());
    }
    let body = match owner.bucket.get(&segment.key).await {
        Ok(None) => return Ok(()),
        Ok(Some(object)) if segment.check(object.body.clone()).await.is_ok() => object.body,
        Err(error @ StoreError::Unavailable(_)) => return Err(error),
        // A damaged copy stays where it is, and never replaces a good one.
        _ => return segment.examine().await.map(drop).or(Ok(())),
    };
    let bytes = body.len();
    owner.bucket.segments().put(&segment.key, body).await?;
    owner.backlog.bytes.dec_by(bytes as i64);
    owner.backlog.moved_bytes.inc_by(bytes as u64);
    Ok(())
}
