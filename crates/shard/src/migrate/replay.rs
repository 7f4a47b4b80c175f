//! Reading earlier owners' WALs.
//!
//! A sound WAL has gaps. Its front is deleted, perhaps after a late copy of an old slot has landed, and its last
//! slots may never have been put. But a WAL is kept from the first batch on that is not flushed, and no slot is put
//! until the one [`windlass_files::wal::MAX_UNSETTLED`] before it has landed. So a gap between those two points is a lost object.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, future, stream};
use tokio::sync::Semaphore;
use windlass_base::{Epoch, Incarnation, Sequence, insist, obeys};
use windlass_files::layout::wal_key;
use windlass_files::wal::format::{self, Entry, Identity};
use windlass_files::wal::{Survey, has_landed};
use windlass_files::{Damage, Fenced};
use windlass_manifest::{Edit, Slot, Unflushed};
use windlass_segment::WriteOrder;

use crate::flush;
use crate::owner::Owner;
use crate::stream::poison;
use crate::tenure::Tenure;
use crate::view::Buffer;

/// How many objects of one WAL are fetched at once.
const GETS_AT_ONCE: usize = 32;
/// Fetched objects take up to this share of the memory for unflushed rows, on top of it.
const SHARE_FOR_FETCHES: usize = 8;
/// Less than this is not worth a segment, however short memory is.
const MIN_SPILL_BYTES: usize = 1 << 20;
/// Batches come in write order, so they need no other.
const REPLAYED: WriteOrder = WriteOrder { epoch: Epoch(0), slot: 0, position: 0 };

/// A tenure, and what it has yet to replay.
pub(crate) struct Heir {
    pub tenure: Arc<Tenure>,
    /// The first begins at the next slot to read.
    left: VecDeque<Unflushed>,
    /// Whether the first log's WAL is known to be kept from there on.
    is_kept: bool,
    /// What it has replayed and not flushed.
    rows: Option<Buffer>,
    /// A flush has failed, and its rows are gone from memory. The tenure was fenced, or they are poison.
    is_spoiled: bool,
    /// What stopped it.
    pub damage: Option<Damage>,
}

/// Bounds the bytes of WAL objects that all of a node's replays hold.
pub(crate) struct Fetches {
    kibibytes: Semaphore,
    limit: u32,
}

impl Fetches {
    pub fn new(unflushed_bytes: usize) -> Self {
        let limit = ((unflushed_bytes / SHARE_FOR_FETCHES) >> 10).clamp(1, 1 << 20);
        Self { kibibytes: Semaphore::new(limit), limit: limit as u32 }
    }

    async fn reserve(&self, bytes: u64) -> impl Sized {
        self.kibibytes.acquire_many((bytes >> 10).min(self.limit.into()) as u32).await
    }
}

impl Heir {
    pub fn new(tenure: Arc<Tenure>, logs: Vec<Unflushed>) -> Self {
        Self { tenure, left: logs.into(), is_kept: false, rows: None, is_spoiled: false, damage: None }
    }

    /// Lists the rows that it has replayed in place of the part of its logs that they came from.
    pub async fn flush(&mut self, owner: &Owner) -> Result<(), Fenced> {
        if self.has_stopped() {
            return Err(Fenced);
        }
        let (tenure, rows) = (&self.tenure, self.rows.take());
        let memtables = Vec::from_iter(rows.iter().map(|it| it.memtable.snapshot()));
        let stamp = memtables.first().map_or(Sequence(0), |it| it.stamp());
        insist(&owner.env, "catch up with the catalog", || owner.log.catch_up(stamp)).await;
        let _turn = owner.turns.flushes.acquire().await;
        let parts = poison::guard_flush(owner, tenure, flush::write(owner, tenure, memtables)).await?;
        let edit = Edit::Replayed { parts, rest: self.left.iter().cloned().collect() };
        tenure.commit(owner, edit, |_| {}).await.map(drop)
    }

    pub fn has_stopped(&self) -> bool {
        self.is_spoiled || self.tenure.has_ended()
    }

    pub fn slots_left(&self) -> u64 {
        self.left.iter().map(|it| it.until.map_or(0, |until| until.0.saturating_sub(it.from.0))).sum()
    }

    fn bytes(&self) -> usize {
        self.rows.as_ref().map_or(0, |it| it.memory.bytes())
    }

    /// The log to read next.
    fn log(&self) -> Option<&Unflushed> {
        self.left.front().filter(|_| self.damage.is_none() && !self.has_stopped())
    }

    fn wants(&self, slot: Slot) -> bool {
        self.log().is_some_and(|log| (log.from..end(log)).contains(&slot))
    }

    fn stop_at(&mut self, slot: Slot, damage: Damage) {
        (self.left[0].from, self.damage) = (slot, Some(damage));
    }

    /// Applies all its batches of one object, or none.
    fn apply(&mut self, owner: &Owner, slot: Slot, index: &[Entry], object: &Bytes) {
        let log = self.left[0].clone();
        let own = index.iter().filter(|entry| (entry.shard, entry.epoch) == (log.shard, log.epoch));
        let batches = own.map(|entry| entry.rows(object).map(|rows| (entry.stamp, rows)));
        let batches: Vec<_> = match batches.collect() {
            Ok(batches) => batches,
            Err(error) => {
                return self.stop_at(slot, Damage::unreadable(wal_key(log.incarnation, slot), error));
            }
        };
        for (stamp, rows) in batches {
            owner.metrics.replayed_bytes.inc_by(rows.as_bytes().len() as u64);
            let (rows, memory) =
                (windlass_stream::within(&(&rows).into(), &log.visible), &self.tenure.memory);
            self.rows.get_or_insert_with(|| Buffer::new(memory)).append(
                memory,
                REPLAYED,
                stamp,
                &rows,
                |_| {},
            );
            self.is_kept = true;
        }
        self.left[0].from = slot.next();
    }
}

fn end(log: &Unflushed) -> Slot {
    let until = log.until.expect("a claim ends the logs before it");
    if obeys("A claim marks where earlier WALs end") { until } else { Slot(u64::MAX) }
}

/// Adds to each heir what its predecessors left unflushed, or as much as comes before an object that is missing or
/// damaged. However many shards a dead node had, each of its objects is read once.
pub(crate) async fn run(owner: &Owner, wals: &Survey, heirs: &mut [Heir]) {
    loop {
        let mut by_wal = BTreeMap::<Incarnation, Vec<&mut Heir>>::new();
        for heir in &mut *heirs {
            if let Some(log) = heir.log() {
                by_wal.entry(log.incarnation).or_default().push(heir);
            }
        }
        if by_wal.is_empty() {
            return;
        }
        let replay = |(incarnation, heirs)| Replay { owner, incarnation, heirs }.run(wals);
        future::join_all(by_wal.into_iter().map(replay)).await;
    }
}

/// One pass over one WAL, for the heirs whose next log is in it.
struct Replay<'a> {
    owner: &'a Owner,
    incarnation: Incarnation,
    heirs: Vec<&'a mut Heir>,
}

impl Replay<'_> {
    async fn run(mut self, wals: &Survey) {
        let Self { owner, incarnation, .. } = self;
        let ranges = self.heirs.iter().filter_map(|heir| heir.log()).map(|log| log.from..end(log));
        let ranges = ranges.filter(|slots| !slots.is_empty());
        if let Some(span) = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) {
            let listed = insist(&owner.env, "list a WAL", || wals.slots(incarnation, span.start)).await;
            let slots: Vec<_> = listed.into_iter().filter(|(slot, _)| span.contains(slot)).collect();
            // Memory is reserved in the order of the slots, so that later ones cannot keep an earlier one out.
            let reserve = |(slot, bytes)| async move { (slot, owner.replay_fetches.reserve(bytes).await) };
            let fetch = |(slot, memory)| async move { (slot, get(owner, incarnation, slot).await, memory) };
            let mut objects = stream::iter(slots).then(reserve).map(fetch).buffered(GETS_AT_ONCE).boxed();
            let mut next = span.start;
            while self.heirs.iter().any(|heir| heir.log().is_some())
                && let Some((slot, object, _memory)) = objects.next().await
            {
                let Some(object) = object else { continue };
                self.cross_gap(next, slot).await;
                self.apply(slot, &object);
                self.spill().await;
                next = slot.next();
            }
            self.cross_gap(next, span.end).await;
        }
        for heir in self.heirs.iter_mut().filter(|heir| heir.log().is_some()) {
            heir.left.pop_front();
            heir.is_kept = false;
        }
    }

    fn apply(&mut self, slot: Slot, object: &Bytes) {
        let Self { owner, incarnation, .. } = *self;
        let index = format::decode_index(Identity { cluster: owner.cluster, incarnation, slot }, object);
        for heir in self.heirs.iter_mut().filter(|heir| heir.wants(slot)) {
            match &index {
                Ok(index) => heir.apply(owner, slot, index, object),
                Err(error) => heir.stop_at(slot, Damage::unreadable(wal_key(incarnation, slot), error)),
            }
        }
    }

    /// Deals with slots that were not found. A lost one may have held any heir's rows.
    async fn cross_gap(&mut self, from: Slot, to: Slot) {
        let Self { owner, incarnation, .. } = *self;
        for slot in (from.0..to.0).map(Slot) {
            if !self.heirs.iter().any(|heir| heir.is_kept) {
                return;
            }
            let must_exist = |log: &Unflushed| log.until.is_some_and(|until| has_landed(slot, until));
            let lacks = |heir: &Heir| heir.log().is_some_and(must_exist);
            if !self.heirs.iter().any(|heir| lacks(heir)) {
                return;
            }
            if !self.heirs.iter().any(|heir| heir.wants(slot) && lacks(heir)) {
                continue;
            }
            // It may have landed while the listing was made.
            if let Some(object) = get(owner, incarnation, slot).await {
                self.apply(slot, &object);
                continue;
            }
            // A heir's successor may have flushed, and let the WAL go.
            let catalog = insist(&owner.env, "read the catalog tail", || owner.log.fresh()).await;
            for heir in &mut self.heirs {
                heir.is_kept &= owner.holds_in(&catalog, heir.tenure.id());
            }
            if self.heirs.iter().any(|heir| heir.is_kept) {
                for heir in self.heirs.iter_mut().filter(|heir| heir.wants(slot) && lacks(heir)) {
                    heir.is_kept = true;
                    heir.stop_at(slot, Damage::missing(wal_key(incarnation, slot)));
                }
            }
        }
    }

    /// The first node back after a power cut replays what all the others held, which need not fit in its memory.
    async fn spill(&mut self) {
        let memory = &self.owner.unflushed;
        if memory.used() < memory.limit() / 4 * 3 {
            return;
        }
        let going = self.heirs.iter_mut().filter(|heir| !heir.has_stopped());
        if let Some(heir) = going.max_by_key(|heir| heir.bytes()).filter(|it| it.bytes() >= MIN_SPILL_BYTES) {
            heir.is_spoiled |= heir.flush(self.owner).await.is_err();
        }
        self.owner.relieve_node();
    }
}

async fn get(owner: &Owner, incarnation: Incarnation, slot: Slot) -> Option<Bytes> {
    let key = wal_key(incarnation, slot);
    insist(&owner.env, &format!("replay {key}"), || owner.bucket.get(&key)).await.map(|object| object.body)
}
