//! Answering scans at a standby site, each as of the cut that its query names.
//!
//! A *replica* is one version of a shard's manifest, and a memtable of the rows after it. A scan opens it and takes it as
//! far as its own cut. A cut holds the slots that are stamped below its sequence, so the replica can still answer for any
//! earlier cut with that manifest: it keeps a snapshot for each stamp.

mod as_of;
mod slots;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::{Sequence, ShardId, StreamPosition};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Shard};
use windlass_gather::message::{Open, Reply};
use windlass_segment::{Snapshot, WriteOrder};
use windlass_stream::within;

pub use self::as_of::{AsOf, ManifestCopy};
use self::slots::{Found, Indexes};
use crate::Error;
use crate::owner::Owner;
use crate::scan::burden::Burden;
use crate::view::{ShardSnapshot, View};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A replica ends after this long without a scan, and sooner once its shard has been scanned by another manifest.
const IDLE: Duration = Duration::from_secs(60);
const IDLE_WHEN_REPLACED: Duration = Duration::from_secs(3);
/// A scan that is dropped loses no more than the reading of this many slots.
const SLOTS_PER_STEP: usize = 256;

/// A shard, and the hash of the manifest that it is read from.
type Key = (ShardId, u64);
type Shared = Arc<tokio::sync::Mutex<Option<Replica>>>;

#[derive(Default)]
pub(crate) struct Replicas {
    /// Each with the time of its last scan.
    open: Mutex<BTreeMap<Key, (Shared, Instant)>>,
    indexes: Indexes,
}

struct Replica {
    view: View,
    /// Every slot before this has been applied.
    next: StreamPosition,
    /// For each stamp, in order, the memtable with all rows up to it.
    snapshots: Vec<(Sequence, Snapshot)>,
}

/// The shard as of the cut that `open` names, and that cut's catalog. This may be dropped and begun again.
pub(crate) async fn snapshot(owner: &Owner, open: &Open) -> Result<(ShardSnapshot, Arc<Catalog>), Reply> {
    let cut =
        AsOf::decode(&open.pushed).map_err(|_| Reply::Retry("this node is of a standby site".into()))?;
    let catalog = owner.log.catalog_at(cut.sequence).map(|it| owner.log.veiled(it));
    let catalog = catalog.ok_or_else(|| Reply::Retry("this node no longer has that cut".into()))?;
    if catalog.is_shard_dropped(open.shard) {
        return Err(Reply::Dropped);
    }
    let found = catalog.shard(open.shard).zip(cut.manifest_of(open.shard));
    let (shard, manifest) = found.ok_or_else(|| Reply::Failed("a scan's cut lacks its shard".into()))?;
    let shared = owner.replicas.of((shard.id, manifest.hash));
    let mut replica = shared.lock().await;
    let replica = match &mut *replica {
        Some(replica) => replica,
        unopened => unopened.insert(Replica::open(owner, shard, manifest).await.map_err(refusal)?),
    };
    while replica.step(owner, &catalog, &cut).await.map_err(refusal)? {
        if !owner.replicas.make_room(owner) {
            return Err(Reply::Retry("this node has no memory left for unflushed rows".into()));
        }
    }
    owner.metrics.follower_scans.inc();
    let before = replica.snapshots.partition_point(|&(stamp, _)| stamp < cut.sequence);
    let memtables = Vec::from_iter(replica.snapshots[..before].last().map(|(_, it)| it.clone()));
    let (shard, segments) = (shard.clone(), replica.view.segments());
    Ok((
        ShardSnapshot {
            shard,
            segments,
            memtables,
            stamp: cut.sequence,
            burden: Arc::new(Burden::new(true)),
        },
        catalog,
    ))
}

fn refusal(error: Error) -> Reply {
    Reply::Retry(error.to_string())
}

impl Replica {
    async fn open(owner: &Owner, shard: &Arc<Shard>, manifest: ManifestCopy) -> Result<Self, Error> {
        let manifest = manifest.read(&owner.bucket, owner.cluster).await?;
        owner.metrics.follower_renewals.inc();
        let view = View::for_follower(owner, shard.clone(), None);
        view.start_from(owner, &manifest);
        let next = view.contents.lock().places.least();
        Ok(Self { view, next, snapshots: Vec::new() })
    }

    /// Applies some more of the cut's slots, and returns whether there were any.
    async fn step(&mut self, owner: &Owner, catalog: &Catalog, cut: &AsOf) -> Result<bool, Error> {
        let Some(route) = catalog.route(&self.view.shard) else { return Ok(false) };
        for (id, until) in route.earlier.iter().copied().chain([(route.stream, u64::MAX)]) {
            let Some(stream) = catalog.stream(id).filter(|_| id >= self.next.stream) else { continue };
            let first = stream.floor.max(if id == self.next.stream { self.next.slot } else { 0 });
            let kept = (first..until.min(cut.end_of(id))).filter(|&slot| !stream.is_trimmed(slot));
            let slots: Vec<_> = kept.take(SLOTS_PER_STEP).collect();
            if let Some(&last) = slots.last() {
                for found in owner.replicas.indexes.read(owner, stream, &slots, &self.view.shard).await? {
                    self.apply(owner, found);
                }
                self.next = StreamPosition { stream: id, slot: last + 1 };
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The view's places stay those of the manifest, so they say which of the rows it lacks.
    fn apply(&mut self, owner: &Owner, Found { at, stamp, range, rows }: Found) {
        let (view, contents) = (&self.view, &mut *self.view.contents.lock());
        for (own, _) in Vec::from_iter(contents.places.applied().iter().copied().filter(|it| it.1 <= at)) {
            let region = || windlass_catalog::Region::new(&view.shard.order, own);
            let rows = if own.covers(&range) { rows.clone() } else { within(&rows, &region()) };
            let rows = contents.places.unflushed(at, &rows);
            if !rows.is_empty() {
                view.add(owner, contents, WriteOrder::default(), stamp, &rows, false);
            }
        }
        self.snapshots.pop_if(|last| last.0 == stamp);
        self.snapshots.extend(contents.live.as_ref().map(|live| (stamp, live.memtable.snapshot())));
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.view.end();
    }
}

impl Replicas {
    fn of(&self, key: Key) -> Shared {
        let mut open = self.open.lock();
        let (shared, used) = open.entry(key).or_insert_with(|| (Shared::default(), Instant::now()));
        *used = Instant::now();
        shared.clone()
    }

    /// Ends the replicas that no scan is opening, the longest idle first, until the rest fit. Returns whether they do.
    fn make_room(&self, owner: &Owner) -> bool {
        let (memory, mut open) = (&owner.followers.memory, self.open.lock());
        while memory.used() > memory.limit() {
            let unused = open.iter().filter(|(_, (shared, _))| Arc::strong_count(shared) == 1);
            let Some(key) = unused.min_by_key(|(_, (_, used))| *used).map(|(key, _)| *key) else {
                return false;
            };
            open.remove(&key);
        }
        true
    }
}

/// Lets go of what no scan has needed for a while.
pub(crate) async fn tend(owner: Arc<Owner>) {
    loop {
        owner.env.doze(LOOK_EVERY).await;
        owner.replicas.indexes.forget_trimmed(&owner.log.current());
        let (mut open, mut latest) = (owner.replicas.open.lock(), BTreeMap::new());
        for ((shard, _), &(_, used)) in &*open {
            latest.entry(*shard).and_modify(|at| *at = used.max(*at)).or_insert(used);
        }
        open.retain(|(shard, _), (_, used)| {
            used.elapsed() < if *used < latest[shard] { IDLE_WHEN_REPLACED } else { IDLE }
        });
    }
}
