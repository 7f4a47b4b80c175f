//! Which slots of this node's own WAL somebody may still need.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use windlass_base::{Epoch, ShardId};

use crate::layout::Slot;

/// In how many steps the bound on the WAL's length is measured.
const MARKS: usize = 16;

/// The progress of the WAL, and for each tenure the slots that have its unflushed batches.
///
/// A hold begins before the put, and outlives its tenure: the next owner may replay a batch that was
/// never acknowledged here, and once a query has seen it, it has to stay.
pub(crate) struct Holds {
    next: Slot,
    settled: Slot,
    tenures: BTreeMap<(ShardId, Epoch), RangeInclusive<Slot>>,
    /// The slots at which each of the last steps of bytes ended, and the bytes since.
    marks: VecDeque<Slot>,
    unmarked_bytes: usize,
}

impl Holds {
    pub fn new() -> Self {
        let (next, settled, marks) = (Slot::FIRST, Slot::FIRST, VecDeque::from([Slot::FIRST]));
        Self { next, settled, tenures: BTreeMap::new(), marks, unmarked_bytes: 0 }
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

    /// Counts the bytes of the slot just settled. Returns, each once, the tenures that have come to hold
    /// more than `limit` bytes of the WAL, however few of those are their own.
    pub fn grow(&mut self, bytes: usize, limit: usize) -> Vec<(ShardId, Epoch)> {
        self.unmarked_bytes += bytes;
        if self.unmarked_bytes < limit / MARKS {
            return Vec::new();
        }
        self.unmarked_bytes = 0;
        self.marks.push_back(self.settled);
        if self.marks.len() <= MARKS {
            return Vec::new();
        }
        let oldest = self.marks.pop_front().expect("there are marks")..self.marks[0];
        self.tenures.iter().filter(|(_, held)| oldest.contains(held.start())).map(|(&id, _)| id).collect()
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
