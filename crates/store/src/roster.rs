//! Who the store's processes are. Each keeps a copy on disk, and they exchange copies all the time.
//!
//! A process that starts on an empty disk, or at a new address, takes a later *generation* of its slot, and its neighbours
//! store that before they answer its recovery. From then on they ignore the generation before, so a
//! machine that was given up for dead and then wakes cannot vote beside its replacement.

use anyhow::ensure;
use bytes::Bytes;

use crate::LEVEL;
use crate::codec::{Codec, Encoder, Malformed, codec};
use crate::layout::{GroupId, Layout, Slot};
use crate::seating::Seating;

/// Rises with each disk or address that fills a slot. Zero is a process that has not been given a number yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(pub u32);
codec!(struct Generation { 0 });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub generation: Generation,
    /// Empty if it is not known.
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
    pub seating: Seating,
}

/// Leaves out the seating, so that a binary of level 1 can read the level, and say why it must stop.
impl Codec for Roster {
    fn put(&self, out: &mut Encoder) {
        (self.store, self.level).put(out);
        self.layout.put(out);
        self.members.put(out);
    }

    fn get(input: &mut Bytes) -> Result<Self, Malformed> {
        let ((store, level), (layout, members)) = Codec::get(input)?;
        Ok(Self { store, level, layout, members, seating: Seating::default() })
    }
}

/// The file `roster`. From level 2 on it ends with the seating.
#[derive(Debug)]
pub struct Stored(pub Slot, pub Roster);

impl Codec for Stored {
    fn put(&self, out: &mut Encoder) {
        self.0.put(out);
        self.1.put(out);
        if self.1.level > 1 {
            self.1.seating.put(out);
        }
    }

    fn get(input: &mut Bytes) -> Result<Self, Malformed> {
        let (slot, roster) = Codec::get(input)?;
        let seating = if input.is_empty() { Seating::default() } else { Codec::get(input)? };
        Ok(Self(slot, Roster { seating, ..roster }))
    }
}

impl Roster {
    pub fn new(layout: Layout, addresses: Vec<String>) -> Self {
        let members = addresses.into_iter().map(|address| Member { generation: Generation(0), address });
        Self { store: None, level: 1, layout, members: members.collect(), seating: Seating::default() }
    }

    pub fn replicas(&self, group: GroupId) -> Vec<Slot> {
        self.seating.replicas(&self.layout, group)
    }

    pub fn groups_on(&self, slot: Slot) -> Vec<GroupId> {
        self.seating.groups_on(&self.layout, slot)
    }

    /// The processes that have not been retired.
    pub fn serving(&self) -> impl Iterator<Item = Slot> {
        self.layout.slots().filter(|slot| !self.seating.is_retired(&self.layout, *slot))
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
        // A roster in which nobody has joined has its seats from a log, which an accepted loss may have given up.
        let is_preferred = match (self.end_of_joined() > 0, other.end_of_joined() > 0) {
            (ours, theirs) if ours != theirs && self.seating.era() != other.seating.era() => theirs,
            _ => other.seating.version > self.seating.version,
        };
        if is_preferred {
            self.seating = other.seating.clone();
        }
        for (ours, theirs) in self.members.iter_mut().zip(&other.members) {
            if theirs.generation > ours.generation {
                *ours = theirs.clone();
            } else if ours.address.is_empty() {
                ours.address.clone_from(&theirs.address);
            }
        }
        if other.members.len() > self.members.len() {
            self.layout = other.layout.clone();
            self.members.extend_from_slice(&other.members[self.members.len()..]);
        }
        Ok(())
    }

    /// Forgets the last rings while none of their processes has joined, but keeps the first `kept` processes. A ring is
    /// there for good, and one that was only named in some `--peers` may never start.
    pub fn drop_unstarted_rings(&mut self, kept: usize) {
        self.layout.shorten_to(kept.max(self.end_of_joined()));
        self.members.truncate(self.layout.slots().count());
    }

    /// The index after that of the last process that has joined.
    pub fn end_of_joined(&self) -> usize {
        self.members.iter().rposition(|it| it.generation > Generation(0)).map_or(0, |at| at + 1)
    }

    /// Whether any process that `group` began on is known to have joined.
    pub fn has_started(&self, group: GroupId) -> bool {
        self.layout.replicas(group).into_iter().any(|slot| self.generation(slot) > Generation(0))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seats_from_a_log_give_way_to_those_of_another_era_that_a_member_has() {
        let roster = |generation, version| {
            let (layout, addresses) = Layout::parse("a:1,b:1,c:1").unwrap();
            let mut roster = Roster::new(layout, addresses);
            (roster.members[1].generation, roster.seating.version) = (Generation(generation), version);
            roster
        };
        let (early, late) = (Seating::first_version_of(7), Seating::first_version_of(9));
        for (one, other, kept) in [
            (roster(0, late), roster(1, early), early),
            (roster(0, early + 1), roster(1, early), early + 1),
            (roster(0, late), roster(0, early), late),
            (roster(1, late), roster(1, early), late),
        ] {
            for (mut ours, theirs) in [(one.clone(), other.clone()), (other, one)] {
                ours.merge(&theirs).unwrap();
                assert_eq!(ours.seating.version, kept);
            }
        }
    }
}
