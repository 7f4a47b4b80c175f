//! What a node needs in order to answer a shard's scans: its segments, its unflushed rows, and its place in its streams.
//!
//! A view writes nothing to the store. That is left to the owner's [`Tenure`](crate::tenure::Tenure).

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use windlass_base::{Budget, Env, Reservation, Sequence};
use windlass_batch::{Packed, Row};
use windlass_catalog::{Catalog, Progress, Shard};
use windlass_files::{Damage, Fenced, Places};
use windlass_gather::SegmentInfo;
use windlass_manifest::{Manifest, Part};
use windlass_segment::{Memtable, Snapshot, Summary, WriteOrder};

use crate::cache::StoredSegment;
use crate::meter::Meter;
use crate::owner::Owner;
use crate::scan::burden::Burden;
use crate::stream::{Fetching, poison};

/// How far a takeover has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// Queries wait. A tenure that lacks its manifest or a WAL object stays here, or comes back.
    Claiming,
    /// Queries wait for a read of the catalog's tail, and for a migration if one is due.
    Claimed,
    Serving,
    /// The shard has moved on.
    Ended,
}

pub(crate) struct View {
    pub shard: Arc<Shard>,
    /// The scope of its background work, which ends with it.
    pub env: Env,
    phase: watch::Sender<Phase>,
    /// The object for want of which it has stopped.
    damage: watch::Sender<Option<Damage>>,
    pub contents: Mutex<Contents>,
    pub fetching: Fetching,
    burden: Arc<Burden>,
    /// What its memtables are charged to.
    pub memory: Budget,
    /// It is a [follower's](crate::follower).
    pub follows: bool,
    /// The live memtable got its first batch.
    pub written: Notify,
    /// The live memtable should be flushed now.
    pub flush_wanted: Notify,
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
    /// How far all of these go in the shard's streams.
    pub places: Places,
    /// What the stored manifest says of itself.
    pub progress: Option<Progress>,
    /// For a follower, the catalog from before it read that manifest.
    pub basis: Option<Arc<Catalog>>,
    /// Its rows may be what felled its earlier owners.
    pub is_on_probation: bool,
    /// Some rows could not be applied or flushed. Nothing more is, and the memtables may be half changed.
    pub poison: Option<Damage>,
}

/// A memtable and its share of memory.
pub(crate) struct Buffer {
    pub memtable: Memtable,
    pub memory: Reservation,
    pub began: Instant,
}

/// A shard's data at one moment.
#[derive(Clone)]
pub(crate) struct ShardSnapshot {
    pub shard: Arc<Shard>,
    pub segments: Arc<[Arc<StoredSegment>]>,
    pub memtables: Vec<Snapshot>,
    pub stamp: Sequence,
    pub burden: Arc<Burden>,
}

impl View {
    pub fn new(env: &Env, shard: Arc<Shard>, memory: Budget) -> Self {
        Self {
            shard,
            env: env.child(),
            phase: watch::Sender::new(Phase::Claiming),
            damage: watch::Sender::new(None),
            contents: Mutex::new(Contents {
                segments: Arc::new([]),
                frozen: None,
                live: None,
                stamp: Sequence(0),
                meter: Meter::new(),
                places: Places::default(),
                progress: None,
                basis: None,
                is_on_probation: false,
                poison: None,
            }),
            fetching: Fetching::default(),
            burden: Arc::new(Burden::new(false)),
            memory,
            follows: false,
            written: Notify::new(),
            flush_wanted: Notify::new(),
        }
    }

    pub fn for_follower(owner: &Owner, shard: Arc<Shard>, last: Option<&Self>) -> Self {
        let burden = last.map_or_else(|| Arc::new(Burden::new(true)), |last| last.burden.clone());
        Self { follows: true, burden, ..Self::new(&owner.env, shard, owner.followers.memory.clone()) }
    }

    /// Takes a manifest's segments, and its places as those from which to follow the stream.
    pub fn start_from(&self, owner: &Owner, manifest: &Manifest) {
        let mut contents = self.contents.lock();
        contents.places = Places::from_manifest(self.shard.range, manifest);
        contents.show(owner, &self.shard, manifest);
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

    pub fn damage(&self) -> Option<Damage> {
        self.damage.borrow().clone()
    }

    /// Sets the shard aside, until [`Self::mended`].
    pub fn damaged(&self, owner: &Owner, damage: Damage) {
        self.phase.send_if_modified(|phase| {
            *phase == Phase::Claimed && {
                *phase = Phase::Claiming;
                true
            }
        });
        if self.damage.send_replace(Some(damage.clone())).as_ref() != Some(&damage) {
            tracing::error!(shard = %self.shard.id, "a shard cannot be served: {}", damage.with_advice());
            owner.set_aside.send_replace(());
        }
    }

    pub fn mended(&self) {
        self.damage.send_replace(None);
    }

    /// Waits until it answers queries or has ended, unless it lacks an object.
    pub async fn settled(&self) -> Result<(), Damage> {
        let mut damage = self.damage.subscribe();
        tokio::select! {
            biased;
            _ = self.reached(Phase::Serving) => Ok(()),
            Ok(damage) = damage.wait_for(Option::is_some) => damage.clone().map_or(Ok(()), Err),
        }
    }

    /// Adds rows to the live memtable. Those that are `new`, and not applied again after a takeover, count as load.
    pub fn add(
        &self,
        owner: &Owner,
        contents: &mut Contents,
        order: WriteOrder,
        stamp: Sequence,
        rows: &Packed,
        new: bool,
    ) {
        contents.stamp = contents.stamp.max(stamp);
        let live = contents.live.get_or_insert_with(|| self.new_buffer());
        self.burden.note_rows(rows.plain_bytes());
        let (mut points, series) = (0, live.memtable.series_count());
        live.append(&self.memory, order, stamp, rows, |row| {
            points += if new { contents.meter.see(&owner.env, &self.shard.order, row) } else { 0 }
        });
        if new {
            contents.meter.count(Instant::now(), points);
            contents.meter.count_series(series..live.memtable.series_count(), points);
            owner.metrics.points.inc_by(points as u64);
            if contents.meter.has_surged {
                owner.surged.notify_one();
            }
        }
        if live.memtable.row_bytes() >= owner.config.flush_bytes
            || live.memtable.series_count() >= owner.config.flush_series
        {
            self.flush_wanted.notify_one();
        }
    }

    fn new_buffer(&self) -> Buffer {
        self.written.notify_one();
        Buffer::new(&self.memory)
    }

    pub fn segments(&self) -> Arc<[Arc<StoredSegment>]> {
        self.contents.lock().segments.clone()
    }

    pub fn segment_infos(&self) -> Vec<SegmentInfo> {
        let info = |segment: &Arc<StoredSegment>| {
            let Summary { points, time, rollup, .. } = segment.part.summary;
            let (bytes, series) = (segment.part.stored_bytes(), segment.part.series());
            let format = segment.part.formats().next().map_or(0, |(oldest, _)| oldest.0);
            let (shard, key, segments) = (self.shard.id, segment.key.clone(), segment.part.segments());
            SegmentInfo { shard, key, bytes, series, points, time, format, segments, rollup }
        };
        self.segments().iter().map(info).collect()
    }

    pub fn snapshot(&self) -> ShardSnapshot {
        let mut contents = self.contents.lock();
        contents.meter.record_scan(Instant::now());
        ShardSnapshot {
            shard: self.shard.clone(),
            segments: contents.segments.clone(),
            memtables: contents.buffers().map(|buffer| buffer.memtable.snapshot()).collect(),
            stamp: contents.stamp,
            burden: self.burden.clone(),
        }
    }
}

impl Buffer {
    pub fn new(budget: &Budget) -> Self {
        Self { memtable: Memtable::default(), memory: budget.reserve_anyway(0), began: Instant::now() }
    }

    pub fn append(
        &mut self,
        budget: &Budget,
        order: WriteOrder,
        stamp: Sequence,
        rows: &Packed,
        inspect: impl FnMut(Row<'_>),
    ) {
        self.memtable.append_packed(order, stamp, rows, inspect);
        // Mostly far less than the batch was admitted with, but new series may take more.
        let added = self.memtable.bytes().saturating_sub(self.memory.bytes());
        self.memory.absorb(budget.reserve_anyway(added));
    }
}

impl Contents {
    /// Oldest first.
    pub fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        self.frozen.iter().chain(&self.live)
    }

    pub fn unfrozen(&self) -> Option<&Buffer> {
        self.live.as_ref().filter(|_| self.poison.is_none())
    }

    /// Takes the manifest's list of parts. Those that stay keep their handles, whose counts tell
    /// whether a scan is still reading them.
    pub fn show(&mut self, owner: &Owner, shard: &Shard, manifest: &Manifest) {
        let known: windlass_base::HashMap<_, _> =
            self.segments.iter().map(|segment| (segment.part.name(), segment)).collect();
        let handle = |part: &Part| match known.get(&part.name()) {
            Some(&segment) if segment.part == *part => segment.clone(),
            former => {
                let new = Arc::new(StoredSegment::new(owner.cache.clone(), shard.database, part.clone()));
                former.inspect(|former| _ = former.successor.set(new.clone()));
                new
            }
        };
        self.progress = manifest.progress();
        self.is_on_probation = manifest.claims_since_flush >= poison::SUSPICIOUS_CLAIMS;
        self.segments = manifest.parts.iter().map(handle).collect();
        self.stamp = manifest.parts.iter().map(Part::newest_stamp).fold(self.stamp, Ord::max);
    }
}
