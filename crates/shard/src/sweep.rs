//! Deleting segments.
//!
//! A segment is deleted only if no manifest lists it or ever can. That is known in three cases:
//!
//! - A compare-and-set that this node **won** removed it from the shard that wrote it.
//! - Its epoch is below this node's claim and the claimed manifest does not list it. Its writer is
//!   fenced. This collects what a crash left behind, before or after a compare-and-set.
//! - Its shard was split or merged, and every shard that descends from it has a manifest without it.
//!
//! A manifest lists all that its volumes do. An unlisted segment still waits for this node's scans, and for the other
//! readers that [`crate::pins`] name.
//!
//! While [the past](windlass_past) is kept, a segment is only marked here, and its janitor deletes it.
//!
//! A deletion that is missed costs only space, and the next takeover's sweep makes up for it. That looks only in the
//! folders of the shard and its ancestors, so none is forgotten while it is [`Unswept`]. [`crate::forgotten`] has the other folders.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use windlass_base::{DatabaseId, HashSet, ShardId};
use windlass_blob::StoreError;
use windlass_catalog::Shard;
use windlass_files::layout::{FileId, shard_directory};
use windlass_files::manifests::Stored;
use windlass_files::volume::{Met, Volumes};
use windlass_files::{Error, Files};

use crate::cache::StoredSegment;
use crate::keep;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{damage, pins};
use windlass_base::insist;
use windlass_manifest::Part;
use windlass_scan::TimeRange;

/// How often replaced segments are checked for scans that still read them.
const SCAN_POLL: Duration = Duration::from_millis(500);
/// Sweeping a shard with volumes reads them all, so it waits this many flush intervals for the shard to stay.
const LONG_HISTORY_INTERVALS: u32 = 10;

/// The ancestors in whose folders a tenure may yet have something to delete, once for each sweep that is due.
#[derive(Clone)]
pub(crate) struct Unswept(Arc<Mutex<Vec<ShardId>>>);

impl Unswept {
    /// [`after_takeover`] is due for all.
    pub fn new(shard: &Shard) -> Self {
        Self(Arc::new(Mutex::new(shard.ancestors.to_vec())))
    }

    /// Call this before `inputs` are unlisted. [`after_compaction`] is then due for them.
    pub fn expect(&self, shard: &Shard, inputs: &[Arc<StoredSegment>]) {
        let has_input = |ancestor: &&ShardId| inputs.iter().any(|it| it.part.shard == **ancestor);
        self.0.lock().extend(shard.ancestors.iter().filter(has_input));
    }

    fn note_sweep(&self, ancestor: ShardId) {
        let mut due = self.0.lock();
        if let Some(at) = due.iter().position(|&it| it == ancestor) {
            due.swap_remove(at);
        }
    }

    pub fn all(&self) -> Vec<ShardId> {
        self.0.lock().clone()
    }
}

/// Deletes the inputs of a committed compaction, once no scan reads them.
pub(crate) async fn after_compaction(
    owner: Arc<Owner>,
    shard: Arc<Shard>,
    unswept: Unswept,
    inputs: Vec<Arc<StoredSegment>>,
) {
    while inputs.iter().any(|input| Arc::strong_count(input) > 1) {
        sleep(SCAN_POLL).await;
    }
    let (own, inherited): (Vec<_>, Vec<_>) =
        inputs.iter().map(|input| input.part.file()).partition(|file| file.shard == shard.id);
    let bytes = inputs.iter().map(|input| input.part.summary.bytes).sum();
    delete_unlisted(&owner, &shard, own, bytes).await;
    // Only the volumes of their time can list them.
    let time = inputs.iter().fold(TimeRange::EMPTY, |time, input| time.union(input.part.summary.time));
    let volumes = Volumes { time, ..owner.volumes(shard.database) };
    let mut finds = Vec::new();
    for &ancestor in &shard.ancestors {
        let files: Vec<_> = inherited.iter().filter(|file| file.shard == ancestor).copied().collect();
        if !files.is_empty() {
            finds.extend(garbage_of(&owner, volumes, ancestor, files).await);
        }
    }
    sweep_ancestors(&owner, &shard, &unswept, finds).await;
}

/// A scan that holds a volume reads its parts without their handles, and one that holds those does not hold the volume.
/// So after a volume is made or opened, its successors among the `listed` count as read while scans hold the `former`.
pub(crate) fn hand_over_scans(
    owner: &Owner,
    tenure: &Tenure,
    former: Vec<Weak<StoredSegment>>,
    listed: &[Part],
) {
    let listed: HashSet<_> = listed.iter().map(Part::file).collect();
    let held: Vec<_> =
        tenure.segments().iter().filter(|it| listed.contains(&it.part.file())).cloned().collect();
    owner.env.spawn(async move {
        while former.iter().any(|handle| handle.strong_count() > 0) {
            sleep(SCAN_POLL).await;
        }
        drop(held);
    });
}

/// What a tenure began with. What it unlists later is left to [`after_compaction`], which waits for its scans.
pub(crate) struct Inherited {
    listed: HashSet<FileId>,
    /// The shard has stayed long enough by then to be worth a sweep.
    settled_at: Instant,
}

impl Inherited {
    pub fn of(owner: &Owner, tenure: &Tenure) -> Self {
        let segments = tenure.segments();
        let is_long = segments.iter().any(|segment| segment.part.volume.is_some());
        let intervals = if is_long { LONG_HISTORY_INTERVALS } else { 1 };
        Self {
            listed: segments.iter().map(|segment| segment.part.file()).collect(),
            settled_at: Instant::now() + owner.env.jitter(owner.config.flush_interval * intervals),
        }
    }
}

/// Deletes what earlier owners left unlisted.
pub(crate) async fn after_takeover(
    owner: &Owner,
    tenure: &Tenure,
    Inherited { listed, settled_at }: &Inherited,
) {
    let (shard, ancestors) = (&tenure.shard, ancestors_with_segments(owner, tenure).await);
    sleep_until(*settled_at).await;
    let before = tenure.segments();
    let stored = insist(&owner.env, "list segments", || list(owner, shard.database, shard.id)).await;
    // The manifest may then be an old copy, and what it does not list may be all that is left of those rows.
    if damage::lacks_any(&before, shard.id, &stored).await {
        return;
    }
    let earlier: Vec<_> =
        stored.into_iter().filter(|it| it.epoch < shard.epoch && !listed.contains(it)).collect();
    let earlier = unmarked(owner, shard.database, shard.id, earlier).await;
    let (volumes, parts) =
        (owner.volumes(shard.database), || before.iter().map(|it| it.part.clone()).collect());
    let garbage = insist(&owner.env, "read volumes", || unlisted(volumes, earlier.clone(), parts())).await;
    drop(before);
    let garbage = left_over(owner, shard.database, shard.id, garbage).await;
    delete_unlisted(owner, shard, garbage, 0).await;
    let mut finds = Vec::new();
    for ancestor in ancestors {
        let files = insist(&owner.env, "list segments", || list(owner, shard.database, ancestor)).await;
        let files = unmarked(owner, shard.database, ancestor, files).await;
        if let Some((_, garbage)) = garbage_of(owner, volumes, ancestor, files).await {
            finds.push((ancestor, left_over(owner, shard.database, ancestor, garbage).await));
        }
    }
    sweep_ancestors(owner, shard, &tenure.unswept, finds).await;
}

/// An ancestor without segments counts as swept from now on, so that a shard which is soon split or merged again does not
/// pass it on.
async fn ancestors_with_segments(owner: &Owner, tenure: &Tenure) -> Vec<ShardId> {
    let (shard, mut found) = (&tenure.shard, Vec::new());
    for &ancestor in &shard.ancestors {
        let files = insist(&owner.env, "list segments", || list(owner, shard.database, ancestor)).await;
        match unmarked(owner, shard.database, ancestor, files).await.is_empty() {
            true => tenure.unswept.note_sweep(ancestor),
            false => found.push(ancestor),
        }
    }
    found
}

/// An ancestor, and the segments in its folder that no heir lists.
type Find = (ShardId, Vec<FileId>);

async fn garbage_of(
    owner: &Owner,
    volumes: Volumes<'_>,
    ancestor: ShardId,
    files: Vec<FileId>,
) -> Option<Find> {
    let find = || released(owner, volumes, ancestor, files.clone());
    Some((ancestor, insist(&owner.env, "sweep a split shard", find).await?))
}

async fn sweep_ancestors(owner: &Owner, shard: &Shard, unswept: &Unswept, finds: Vec<Find>) {
    for (ancestor, garbage) in finds {
        delete_unlisted(owner, shard, garbage, 0).await;
        unswept.note_sweep(ancestor);
    }
}

/// Those of a split shard's `files` that none of its heirs lists. An heir that has since been split itself
/// has a sealed manifest, which lists all that its own heirs do. `None` if an heir has no sound manifest to tell by.
async fn released(
    owner: &Owner,
    volumes: Volumes<'_>,
    ancestor: ShardId,
    mut files: Vec<FileId>,
) -> Result<Option<Vec<FileId>>, Error> {
    let heirs: Vec<_> = owner.log.current().heirs_of(ancestor).map(|heir| heir.id).collect();
    let asked = if windlass_base::obeys("An inherited segment stays until every heir lets go") {
        heirs.len()
    } else {
        1
    };
    for heir in heirs.into_iter().take(asked) {
        if files.is_empty() {
            break;
        }
        let stored = match owner.manifests(volumes.database).read(heir).await {
            Ok(None) | Err(Error::Damage(_)) => return Ok(None),
            // What a repair puts in place of a lost ancestor's only fences, and its heirs may list anything.
            Ok(Some(Stored { manifest: it, .. })) if it.sealed && it.counter <= 1 && it.parts.is_empty() => {
                return Ok(None);
            }
            Ok(Some(stored)) => stored,
            Err(error) => return Err(error),
        };
        files = unlisted(volumes, files, stored.manifest.parts).await?;
    }
    Ok(Some(files))
}

/// Those of `files` that are not among `parts` or in their volumes. None, if a volume is gone or damaged.
async fn unlisted(volumes: Volumes<'_>, files: Vec<FileId>, parts: Vec<Part>) -> Result<Vec<FileId>, Error> {
    let mut files: BTreeSet<_> = files.into_iter().collect();
    let mut strike = |part: Part, met| match met {
        Met::Unreadable => files.clear(),
        Met::Segment | Met::Opened => _ = files.remove(&part.file()),
    };
    volumes.walk(parts, &mut strike).await?;
    Ok(files.into_iter().collect())
}

/// A list that has those of `segments` which `writer` wrote and the store holds. With volumes among them, its directory
/// is far longer than they are, so each is asked for instead.
pub(crate) async fn present(
    owner: &Owner,
    database: DatabaseId,
    writer: ShardId,
    segments: &[Arc<StoredSegment>],
) -> Result<Vec<FileId>, Error> {
    if segments.iter().all(|segment| segment.part.volume.is_none()) {
        return Ok(list(owner, database, writer).await?);
    }
    let mut found = Vec::new();
    for segment in segments.iter().filter(|segment| segment.part.shard == writer) {
        let first_byte = owner.bucket.segments().get_range(&segment.key, 0..1).await?;
        found.extend(first_byte.map(|_| segment.part.file()));
    }
    Ok(found)
}

async fn list(owner: &Owner, database: DatabaseId, shard: ShardId) -> Result<Vec<FileId>, StoreError> {
    let listed = owner.bucket.segments().list(&shard_directory(database, shard)).await?;
    Ok(listed.iter().filter_map(|it| FileId::parse(&it.key)).collect())
}

async fn unmarked(owner: &Owner, database: DatabaseId, writer: ShardId, files: Vec<FileId>) -> Vec<FileId> {
    insist(&owner.env, "list markers", || keep::unmarked(owner, database, Some(writer), files.clone())).await
}

async fn left_over(owner: &Owner, database: DatabaseId, writer: ShardId, files: Vec<FileId>) -> Vec<FileId> {
    insist(&owner.env, "list segments", || keep::left_over(files.clone(), list(owner, database, writer)))
        .await
}

/// Deletes segments that a manifest may once have listed, and that no scan of this node's `shard` reads. Only the inputs
/// of compactions can pile up, so only their `bytes` are given.
pub(crate) async fn delete_unlisted(owner: &Owner, shard: &Shard, files: Vec<FileId>, bytes: u64) {
    Box::pin(pins::outlast(owner, shard.id, &files, bytes)).await;
    if !Box::pin(keep::segments(owner, shard.database, &files, bytes)).await {
        delete(owner, shard.database, files).await;
    }
}

/// Deletes segments that no manifest was ever asked to list. It does not wait, since its caller holds a part of the budget.
pub(crate) fn discard(owner: &Owner, database: DatabaseId, parts: &[Part]) {
    owner.env.spawn(delete(owner, database, parts.iter().map(Part::file).collect()));
}

fn delete(owner: &Owner, database: DatabaseId, files: Vec<FileId>) -> impl Future<Output = ()> + use<> {
    let (env, bucket, cache, cluster) =
        (owner.env.clone(), owner.bucket.clone(), owner.cache.clone(), owner.cluster);
    async move {
        let keys: Vec<_> = files.iter().map(|file| file.key(database)).collect();
        for key in &keys {
            cache.remove(key).await;
        }
        Files { env: &env, bucket: &bucket, cluster }.delete_from_both_tiers(keys).await;
    }
}
