//! One shard under one epoch on this node.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use windlass_base::{Env, Epoch, Reservation, Sequence, ShardId};
use windlass_batch::{Batch, Rows};
use windlass_catalog::Shard;
use windlass_gather::SegmentInfo;
use windlass_segment::{Built, Engine, Keep, Memtable, Snapshot, Summary, WriteOrder};

use crate::cache::StoredSegment;
use crate::claim::Stored;
use crate::erase::erasures;
use crate::error::{Fenced, insist};
use crate::manifest::{Listing, Manifest};
use crate::meter::Meter;
use crate::owner::Owner;

/// How far a takeover has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// Writes and queries wait.
    Claiming,
    /// Writes are taken, and queries wait.
    Replaying,
    Serving,
    /// The shard has moved on.
    Ended,
}

pub(crate) struct Tenure {
    pub shard: Arc<Shard>,
    /// The scope of its background work, which ends with it.
    pub env: Env,
    pub began: Instant,
    phase: watch::Sender<Phase>,
    pub contents: Mutex<Contents>,
    /// The manifest as last written. Held across each change, so that only a rival can make one fail.
    manifest: tokio::sync::Mutex<Option<Stored>>,
    /// Held for the whole of a flush, and of a compaction.
    pub flushing: tokio::sync::Mutex<()>,
    pub compacting: tokio::sync::Mutex<()>,
    /// The live memtable got its first batch.
    pub written: Notify,
    /// The live memtable should be flushed now.
    pub urged: Notify,
    /// Its latest flush is for a planned move.
    pub leaving: AtomicBool,
    /// The bytes of segments that flushes have written. Each flush sends it.
    pub flushed: watch::Sender<u64>,
}

/// Everything that a query reads. A flush swaps its memtable for its segment under one lock.
pub(crate) struct Contents {
    /// Oldest first, as in the manifest.
    pub segments: Arc<[Arc<StoredSegment>]>,
    /// What the running flush is writing.
    pub frozen: Option<Buffer>,
    pub live: Option<Buffer>,
    /// The highest catalog stamp in any of these.
    pub stamp: Sequence,
    pub meter: Meter,
}

/// A memtable and its share of memory.
pub(crate) struct Buffer {
    pub memtable: Memtable,
    pub memory: Reservation,
}

/// A shard's data at one moment.
#[derive(Clone)]
pub(crate) struct Pin {
    pub shard: Arc<Shard>,
    pub segments: Arc<[Arc<StoredSegment>]>,
    pub memtables: Vec<Snapshot>,
    pub stamp: Sequence,
}

impl Tenure {
    pub fn new(env: &Env, shard: Arc<Shard>) -> Self {
        let (stamp, meter) = (Sequence(0), Meter::new());
        Self {
            shard,
            env: env.child(),
            began: Instant::now(),
            phase: watch::Sender::new(Phase::Claiming),
            contents: Mutex::new(Contents { segments: Arc::new([]), frozen: None, live: None, stamp, meter }),
            manifest: Default::default(),
            flushing: Default::default(),
            compacting: Default::default(),
            written: Notify::new(),
            urged: Notify::new(),
            leaving: AtomicBool::new(false),
            flushed: watch::Sender::new(0),
        }
    }

    pub fn id(&self) -> (ShardId, Epoch) {
        (self.shard.id, self.shard.epoch)
    }

    pub fn phase(&self) -> Phase {
        *self.phase.borrow()
    }

    pub fn has_ended(&self) -> bool {
        self.phase() == Phase::Ended
    }

    pub fn advance(&self, to: Phase) {
        self.phase.send_modify(|phase| *phase = to.max(*phase));
    }

    pub fn end(&self) {
        self.advance(Phase::Ended);
        self.env.cancel();
    }

    /// Waits until the takeover has come this far.
    pub async fn reached(&self, wanted: Phase) -> Result<(), Fenced> {
        if self.phase() < wanted {
            let _ = self.phase.subscribe().wait_for(|&phase| phase >= wanted).await;
        }
        if self.has_ended() { Err(Fenced) } else { Ok(()) }
    }

    pub async fn claimed(&self, owner: &Owner, stored: Stored) {
        self.contents.lock().show(owner, &self.shard, &stored.manifest);
        *self.manifest.lock().await = Some(stored);
        self.advance(Phase::Replaying);
    }

    /// Makes a durable batch of this tenure visible.
    pub fn apply(&self, owner: &Owner, order: WriteOrder, batch: &Batch) {
        let points = self.contents.lock().meter.record(&owner.env, Instant::now(), &batch.rows);
        owner.metrics.points.inc_by(points as u64);
        if self.restore(owner, order, batch.stamp, &batch.rows) >= owner.config.flush_bytes {
            self.urged.notify_one();
        }
    }

    /// Adds a batch of any tenure to the live memtable, and returns what that memtable takes in the WAL.
    pub fn restore(&self, owner: &Owner, order: WriteOrder, stamp: Sequence, rows: &Rows) -> usize {
        let mut contents = self.contents.lock();
        contents.stamp = contents.stamp.max(stamp);
        let live = contents.live.get_or_insert_with(|| {
            self.written.notify_one();
            Buffer { memtable: Memtable::default(), memory: owner.unflushed.reserve_anyway(0) }
        });
        live.memtable.append(order, stamp, rows);
        // Mostly far less than the batch was admitted with, but new series may take more.
        let added = live.memtable.bytes().saturating_sub(live.memory.bytes());
        live.memory.absorb(owner.unflushed.reserve_anyway(added));
        live.memtable.row_bytes()
    }

    /// The memory of the live memtable.
    pub fn live_bytes(&self) -> usize {
        self.contents.lock().live.as_ref().map_or(0, |live| live.memory.bytes())
    }

    /// What a successor would have to replay for the live memtable.
    pub fn live_wal_bytes(&self) -> usize {
        self.contents.lock().live.as_ref().map_or(0, |live| live.memtable.row_bytes())
    }

    pub fn segments(&self) -> Arc<[Arc<StoredSegment>]> {
        self.contents.lock().segments.clone()
    }

    /// The bytes of a segment that count as this shard's. Each split since it was written halves them, so
    /// that a sum over its heirs counts it once.
    pub fn share_of(&self, listing: &Listing) -> u64 {
        let splits = self.shard.ancestors.iter().rev().position(|&ancestor| ancestor == listing.shard);
        listing.summary.bytes.unbounded_shr(splits.map_or(0, |before_last| before_last as u32 + 1))
    }

    pub fn segment_infos(&self) -> Vec<SegmentInfo> {
        let info = |segment: &Arc<StoredSegment>| {
            let Summary { bytes, series, points, time, .. } = segment.listing.summary;
            SegmentInfo { shard: self.shard.id, key: segment.key.clone(), bytes, series, points, time }
        };
        self.segments().iter().map(info).collect()
    }

    pub fn pin(&self) -> Pin {
        let contents = self.contents.lock();
        Pin {
            shard: self.shard.clone(),
            segments: contents.segments.clone(),
            memtables: contents.buffers().map(|buffer| buffer.memtable.snapshot()).collect(),
            stamp: contents.stamp,
        }
    }

    /// The engine for a flush or a compaction, and what it keeps: this shard's range, less the tables that
    /// were dropped. Call this once the input is chosen, so that the catalog is at least as new.
    pub fn rewriter(&self, owner: &Owner) -> (Engine, Keep) {
        let (now, catalog, shard) = (owner.clock.for_destroying(), owner.log.current(), self.shard.clone());
        let engine = owner.engine.erasing(erasures(&catalog, shard.database, now));
        let keep = move |table| {
            shard.range.hashes_of(table).filter(|_| !catalog.is_table_dropped(shard.database, table))
        };
        (engine, Arc::new(keep))
    }

    /// Puts a segment in the store and the cache. It is garbage until a manifest lists it.
    pub async fn store(&self, owner: &Owner, built: Built) -> Listing {
        let Built { bytes, summary } = built.clone();
        let listing = Listing { shard: self.shard.id, epoch: self.shard.epoch, summary };
        let key = listing.file().key(self.shard.database);
        let put = insist(&self.env, "store a segment", || owner.bucket.put(&key, bytes.clone()));
        futures::join!(
            put,
            owner.cache.insert(&key, 0, bytes.clone()),
            crate::cache::warm::written(owner, self, built)
        );
        listing
    }

    /// Changes the manifest, and then what queries see, together with whatever `also` does.
    pub async fn commit(
        &self,
        owner: &Owner,
        change: impl FnOnce(&mut Manifest),
        also: impl FnOnce(&mut Contents),
    ) -> Result<(), Fenced> {
        let mut stored = self.manifest.lock().await;
        let stored = stored.as_mut().expect("only a claimed manifest is changed");
        let mut next = stored.manifest.clone();
        change(&mut next);
        if next != stored.manifest {
            let write = || owner.manifests(self.shard.database).write(Some(&stored.version), next.clone());
            let written = insist(&self.env, "write a manifest", write).await;
            *stored = written.ok_or(Fenced).inspect_err(|_| self.end())?;
        }
        let mut contents = self.contents.lock();
        contents.show(owner, &self.shard, &stored.manifest);
        also(&mut contents);
        Ok(())
    }
}

impl Contents {
    pub fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        self.frozen.iter().chain(&self.live)
    }

    /// Takes the manifest's list of segments. Those that stay keep their handles, whose counts tell
    /// whether a scan is still reading them.
    fn show(&mut self, owner: &Owner, shard: &Shard, manifest: &Manifest) {
        let known: windlass_base::HashMap<_, _> =
            self.segments.iter().map(|segment| (segment.listing.file(), segment)).collect();
        let handle = |listing: &Listing| match known.get(&listing.file()) {
            Some(&segment) => segment.clone(),
            None => Arc::new(StoredSegment::new(owner.cache.clone(), shard.database, listing.clone())),
        };
        self.segments = manifest.segments.iter().map(handle).collect();
        self.stamp = manifest.segments.iter().map(|listing| listing.summary.stamp).fold(self.stamp, Ord::max);
    }
}
