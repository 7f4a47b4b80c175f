//! Which processes hold which Raft groups.
//!
//! Processes are numbered by *slot* and arranged in *rings* of three or more. Each process leads one
//! group, whose other replicas are the next two in its ring. The root group is one more, on the
//! first three slots. A store grows by a new ring, which changes no existing group.
//! `seating` has the exceptions.

use std::fmt;
use std::ops::Range;

use anyhow::ensure;
use bytes::Bytes;

use crate::codec::{Codec, Encoder, Malformed, codec};

/// The keys with this prefix are in the root group, never move, and can be read by lookups.
pub const ROOT_PREFIX: &str = "catalog/";

/// The keys with this prefix are dated by a clock alone, so that a client can read the store's time by writing one.
pub const CLOCK_PREFIX: &str = "cluster/";

const REPLICAS: u16 = 3;
const MAX_PROCESSES: usize = 1024;

/// A process's position in `--peers`. It outlives any one machine or disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u16);
codec!(struct Slot { 0 });

impl Slot {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub u16);
codec!(struct GroupId { 0 });

impl GroupId {
    /// Holds the keys under [`ROOT_PREFIX`], and what the store knows of itself.
    pub const ROOT: Self = Self(0);

    pub fn led_by(slot: Slot) -> Self {
        Self(slot.0 + 1)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The sizes of the rings, oldest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout(Vec<u16>);

impl Codec for Layout {
    fn put(&self, out: &mut Encoder) {
        self.0.put(out);
    }

    fn get(input: &mut Bytes) -> Result<Self, Malformed> {
        let rings = Vec::<u16>::get(input)?;
        let processes: usize = rings.iter().copied().map(usize::from).sum();
        if processes <= MAX_PROCESSES { Ok(Self(rings)) } else { Err(Malformed("layout")) }
    }
}

impl Layout {
    /// Parses `A,B,C+D,E,F` into the layout and each slot's address.
    pub fn parse(peers: &str) -> anyhow::Result<(Self, Vec<String>)> {
        let rings: Vec<Vec<&str>> =
            peers.split('+').map(|ring| ring.split(',').map(str::trim).collect()).collect();
        let addresses: Vec<String> = rings.iter().flatten().map(|address| address.to_string()).collect();
        ensure!(addresses.len() <= MAX_PROCESSES, "--peers lists more than {MAX_PROCESSES} processes");
        for (at, address) in addresses.iter().enumerate() {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            ensure!(port.is_some() && !address.contains('/'), "{address:?} in --peers is not HOST:PORT");
            ensure!(!addresses[..at].contains(address), "--peers lists {address} twice");
        }
        ensure!(
            addresses.len() == 1 || rings.iter().all(|ring| ring.len() >= REPLICAS.into()),
            "--peers needs three or more processes, and three or more after each `+`"
        );
        Ok((Self(rings.iter().map(|ring| ring.len() as u16).collect()), addresses))
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.0.iter().sum()).map(Slot)
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        [GroupId::ROOT].into_iter().chain(self.slots().map(GroupId::led_by))
    }

    /// A group's replicas, its usual leader first. Empty if the group is not in this layout.
    pub fn replicas(&self, group: GroupId) -> Vec<Slot> {
        let first = group.0.saturating_sub(1);
        let Some(ring) = self.ring_of(first) else { return Vec::new() };
        let size = ring.end - ring.start;
        (0..REPLICAS.min(size)).map(|step| Slot(ring.start + (first - ring.start + step) % size)).collect()
    }

    /// Whether one of the two layouts is the other, possibly grown.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0) || other.0.starts_with(&self.0)
    }

    /// Keeps only the rings of the first `processes` slots.
    pub fn shorten_to(&mut self, processes: usize) {
        let mut start = 0;
        self.0.retain(|size| {
            start += usize::from(*size);
            start - usize::from(*size) < processes
        });
    }

    pub fn is_in_first_ring(&self, slot: Slot) -> bool {
        self.0.first().is_some_and(|size| slot.0 < *size)
    }

    fn ring_of(&self, slot: u16) -> Option<Range<u16>> {
        let mut rings = self.0.iter().scan(0, |end, size| {
            *end += size;
            Some(*end - size..*end)
        });
        rings.find(|ring| ring.contains(&slot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_process_holds_three_data_groups_and_growth_moves_none() {
        let (old, _) = Layout::parse("a:1,b:1,c:1,d:1").unwrap();
        let (new, _) = Layout::parse("a:1,b:1,c:1,d:1+e:1,f:1,g:1").unwrap();
        assert!(old.agrees_with(&new));
        for group in old.groups() {
            assert_eq!(old.replicas(group), new.replicas(group));
        }
        for slot in new.slots() {
            assert_eq!(new.groups().skip(1).filter(|group| new.replicas(*group).contains(&slot)).count(), 3);
        }
        assert_eq!(new.replicas(GroupId(7)), [Slot(6), Slot(4), Slot(5)]);
    }

    #[test]
    fn a_layout_with_too_many_processes_does_not_decode() {
        let bytes = crate::codec::encode(&Layout(vec![3, u16::MAX]));
        assert_eq!(crate::codec::decode::<Layout>(bytes.into()), Err(Malformed("layout")));
    }

    #[test]
    fn unsafe_or_mistyped_lists_are_refused() {
        for peers in ["a:1,b:1", "a:1,b:1,c:1+d:1", "a:1,a:1,b:1", "a,b,c", "http://a:1", ""] {
            assert!(Layout::parse(peers).is_err(), "{peers}");
        }
    }
}
