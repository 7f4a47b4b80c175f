//! Who the store's processes are. Each keeps a copy on disk, and they exchange copies all the time.
//!
//! A process that starts on an empty disk takes the next *generation* of its slot, and its neighbours
//! store that before they answer its recovery. From then on they ignore the generation before, so a
//! machine that was given up for dead and then wakes cannot vote beside its replacement.

use anyhow::ensure;

use crate::LEVEL;
use crate::codec::codec;
use crate::layout::{Layout, Slot};

/// Counts the disks that have filled a slot. Zero is a process that has not been given a number yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(pub u32);
codec!(struct Generation { 0 });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub generation: Generation,
    pub address: String,
}
codec!(struct Member { generation, address });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    /// Drawn at random by slot 0 of a new store.
    pub store: Option<u128>,
    /// The committed level: nothing newer is written or sent, and no older binary runs.
    pub level: u16,
    pub layout: Layout,
    pub members: Vec<Member>,
}
codec!(struct Roster { store, level, layout, members });

impl Roster {
    pub fn new(layout: Layout, addresses: Vec<String>) -> Self {
        let members = addresses.into_iter().map(|address| Member { generation: Generation(0), address });
        Self { store: None, level: 1, layout, members: members.collect() }
    }

    pub fn generation(&self, slot: Slot) -> Generation {
        self.members.get(slot.index()).map_or(Generation(0), |member| member.generation)
    }

    /// Takes over whatever `other` knows that is newer.
    pub fn merge(&mut self, other: &Self) -> anyhow::Result<()> {
        ensure!(self.store.zip(other.store).is_none_or(|(a, b)| a == b), "it belongs to another store");
        ensure!(
            self.layout.agrees_with(&other.layout) && other.layout.slots().count() == other.members.len(),
            "it has a different number of processes in --peers; to grow a store, add `+` and three or more"
        );
        self.store = self.store.or(other.store);
        self.level = self.level.max(other.level);
        for (ours, theirs) in self.members.iter_mut().zip(&other.members) {
            if theirs.generation > ours.generation {
                *ours = theirs.clone();
            }
        }
        if other.members.len() > self.members.len() {
            self.layout = other.layout.clone();
            self.members.extend_from_slice(&other.members[self.members.len()..]);
        }
        Ok(())
    }

    pub fn check_level(&self) -> anyhow::Result<()> {
        ensure!(
            self.level <= LEVEL,
            "the store is at level {}, and this binary has only level {LEVEL}",
            self.level
        );
        Ok(())
    }
}
