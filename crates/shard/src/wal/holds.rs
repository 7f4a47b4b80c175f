//! Which slots of this node's own WAL somebody may still need.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use windlass_base::{Epoch, ShardId};

use crate::layout::Slot;

/// The progress of the WAL, and for each tenure the slots that have its unflushed batches.
///
/// A hold begins before the put, and outlives its tenure: the next owner may replay a batch that was
/// never acknowledged here, and once a query has seen it, it has to stay.
pub(crate) struct Holds {
    next: Slot,
    settled: Slot,
    tenures: BTreeMap<(ShardId, Epoch), RangeInclusive<Slot>>,
}

impl Holds {
    pub fn new() -> Self {
        Self { next: Slot::FIRST, settled: Slot::FIRST, tenures: BTreeMap::new() }
    }

    /// The slot that the next object gets.
    pub fn next(&self) -> Slot {
        self.next
    }

    /// The first slot that has not been applied to the memtables.
    pub fn settled(&self) -> Slot {
        self.settled
    }

    /// Gives out a slot for the batches of these tenures.
    pub fn open(&mut self, tenures: impl Iterator<Item = (ShardId, Epoch)>) -> Slot {
        let slot = self.next;
        self.next = slot.next();
        for tenure in tenures {
            let held = self.tenures.entry(tenure).or_insert(slot..=slot);
            *held = *held.start()..=slot;
        }
        slot
    }

    pub fn settle(&mut self, slot: Slot) {
        assert_eq!(slot, self.settled, "WAL slots settle in order");
        self.settled = slot.next();
    }

    /// A manifest now says that the tenure needs nothing before `watermark`.
    pub fn flushed(&mut self, tenure: (ShardId, Epoch), watermark: Slot) {
        let Some(held) = self.tenures.remove(&tenure) else { return };
        if watermark <= *held.end() {
            self.tenures.insert(tenure, watermark.max(*held.start())..=*held.end());
        }
    }

    /// Later owners have flushed all of the tenure, or its database is gone.
    pub fn release(&mut self, tenure: (ShardId, Epoch)) {
        self.tenures.remove(&tenure);
    }

    pub fn tenures(&self) -> impl Iterator<Item = (ShardId, Epoch)> {
        self.tenures.keys().copied()
    }

    /// The first slot that must be kept.
    pub fn floor(&self) -> Slot {
        self.tenures.values().map(|held| *held.start()).fold(self.settled, Slot::min)
    }
}
