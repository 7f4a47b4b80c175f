//! Which group holds which keys. The root group's state has this map.
//!
//! A directory's keys fall into [`SLICES`]. Those that lie directly in it are slice 0, and so stay together: they
//! are listed at the cost of one group, and a client learns where to send them. Those in its subfolders are shared
//! among the other slices by a hash. Each slice is on one group, and can move to another.

use std::num::NonZeroU64;
use std::ops::Bound;

use imbl::OrdMap;
use windlass_blob::s3::directory;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::codec;
use crate::command::Outcome;
use crate::layout::GroupId;

pub const SLICES: usize = 128;

pub fn slice_of(key: &str) -> usize {
    let is_nested = key[directory(key).len()..].contains('/');
    if is_nested { 1 + (xxh3_64(key.as_bytes()) % (SLICES as u64 - 1)) as usize } else { 0 }
}

/// Some slices of one directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub directory: String,
    /// One bit for each.
    pub slices: u128,
}
codec!(struct Part { directory, slices });

impl Part {
    pub fn has_slice(&self, slice: usize) -> bool {
        self.slices >> slice & 1 == 1
    }

    pub fn holds(&self, key: &str) -> bool {
        directory(key) == self.directory && self.has_slice(slice_of(key))
    }

    pub fn may_hold_keys_under(&self, prefix: &str) -> bool {
        self.directory.starts_with(prefix) || directory(prefix) == self.directory
    }
}

/// A version of the map, in an order that outlasts the root group's losses. A slice is on one group at a time, so of
/// two groups' values of a key, the one that a later edition routed is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Edition {
    era: u64,
    version: NonZeroU64,
}
codec!(struct Edition { era, version });

impl Edition {
    /// `None` for version 0, which is that of keys that never move.
    pub fn new(era: u64, version: u64) -> Option<Self> {
        Some(Self { era, version: NonZeroU64::new(version)? })
    }
}

/// Where a directory was when the root group had applied entry `version`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub version: u64,
    /// One group for all its slices, or one for each.
    pub groups: Vec<GroupId>,
}
codec!(struct Route { version, groups });

impl Route {
    pub fn group_of_slice(&self, slice: usize) -> GroupId {
        self.groups[slice % self.groups.len()]
    }

    pub fn group_of(&self, key: &str) -> GroupId {
        self.group_of_slice(slice_of(key))
    }

    /// The groups that hold any of `slices`, each once.
    pub fn groups_of(&self, slices: u128) -> Vec<GroupId> {
        let held =
            (0..SLICES).filter(|slice| slices >> slice & 1 == 1).map(|slice| self.group_of_slice(slice));
        held.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }
}

/// The one move that is under way. `balance::transfer` explains the steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    /// The index of the entry that began it.
    pub id: u64,
    pub part: Part,
    pub from: Vec<GroupId>,
    /// `None` takes a directory that is empty off the map.
    pub to: Option<GroupId>,
    pub verdict: Verdict,
}
codec!(struct Move { id, part, from, to, verdict });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Open,
    /// The map changed at this version.
    Done(u64),
    Dropped,
}
codec!(enum Verdict { 1 => Open, 2 => Done(version), 3 => Dropped });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MapStep {
    /// Places a new directory with its slices shared among `candidates`.
    Spread {
        directory: String,
        candidates: Vec<GroupId>,
    },
    Begin {
        part: Part,
        to: Option<GroupId>,
    },
    /// Only the first verdict on a move counts.
    Decide {
        id: u64,
        is_done: bool,
    },
    /// Every group has acted on the verdict.
    Forget {
        id: u64,
    },
}
codec!(enum MapStep {
    1 => Spread { directory, candidates },
    2 => Begin { part, to },
    3 => Decide { id, is_done },
    4 => Forget { id },
});

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Map {
    /// The group of each directory's slice 0, and of the others unless it is in `spread`.
    pub(super) homes: OrdMap<String, GroupId>,
    /// For each group that has been given keys, the index of the entry that gave it its newest directory.
    pub(super) last_placed: OrdMap<GroupId, u64>,
    pub(super) spread: OrdMap<String, Vec<GroupId>>,
    pub moving: Option<Move>,
}

impl Map {
    pub fn route(&self, directory: &str, version: u64) -> Option<Route> {
        let groups =
            self.spread.get(directory).cloned().or_else(|| Some(vec![*self.homes.get(directory)?]))?;
        Some(Route { version, groups })
    }

    /// Whether `group` has ever been given keys.
    pub fn has_used(&self, group: GroupId) -> bool {
        self.last_placed.contains_key(&group)
    }

    pub fn directories(&self) -> impl ExactSizeIterator<Item = &String> {
        self.homes.keys()
    }

    /// Picks the candidate with the fewest directories under the same top folder among the new one's neighbours
    /// in name order, so that each kind is spread evenly whatever the others do.
    pub(super) fn place(&mut self, directory: &str, candidates: &[GroupId], index: u64) -> Option<GroupId> {
        if let Some(group) = self.homes.get(directory) {
            return Some(*group);
        }
        let kind = directory.split_inclusive('/').next().unwrap_or_default();
        let earlier = self.homes.range::<_, str>((Bound::Included(kind), Bound::Excluded(directory)));
        let recent: Vec<GroupId> =
            earlier.rev().take(candidates.len().saturating_sub(1)).map(|(_, group)| *group).collect();
        let load = |group: &&GroupId| {
            (recent.iter().filter(|used| used == group).count(), self.last_placed.get(*group).copied())
        };
        let group = *candidates.iter().min_by_key(load)?;
        self.homes.insert(directory.to_owned(), group);
        self.last_placed.insert(group, index);
        Some(group)
    }

    pub fn apply(&mut self, step: &MapStep, index: u64) -> Outcome {
        match step {
            MapStep::Spread { directory, candidates } => {
                if !self.homes.contains_key(directory)
                    && let Some(home) = self.place(directory, candidates, index)
                {
                    let in_turn = candidates.iter().cycle().skip_while(|group| **group != home);
                    self.assign(directory, in_turn.copied().take(SLICES).collect());
                }
                return Outcome::Done;
            }
            MapStep::Begin { part, to } if self.moving.is_none() => {
                let from = self.route(&part.directory, index).map(|route| route.groups_of(part.slices));
                let is_sound = |from: &Vec<GroupId>| match to {
                    Some(to) => !from.is_empty() && !from.contains(to),
                    None => part.slices == u128::MAX,
                };
                let begun =
                    |from| Move { id: index, part: part.clone(), from, to: *to, verdict: Verdict::Open };
                self.moving = from.filter(is_sound).map(begun);
            }
            MapStep::Begin { .. } => return Outcome::ConditionFailed,
            MapStep::Decide { id, is_done } => {
                if let Some(moving) = self.moving.take_if(|it| it.id == *id && it.verdict == Verdict::Open) {
                    let verdict = if *is_done { self.carry_out(&moving, index) } else { Verdict::Dropped };
                    self.moving = Some(Move { verdict, ..moving });
                }
            }
            MapStep::Forget { id } => {
                drop(self.moving.take_if(|it| it.id == *id && it.verdict != Verdict::Open))
            }
        }
        self.moving.clone().map_or(Outcome::Missing, Outcome::Move)
    }

    fn carry_out(&mut self, Move { part, to, .. }: &Move, index: u64) -> Verdict {
        let route = self.route(&part.directory, index).expect("only a move takes a directory away");
        match *to {
            Some(to) => {
                let group = |slice| if part.has_slice(slice) { to } else { route.group_of_slice(slice) };
                self.assign(&part.directory, (0..SLICES).map(group).collect());
            }
            None => {
                self.homes.remove(&part.directory);
                self.spread.remove(&part.directory);
            }
        }
        Verdict::Done(index)
    }

    fn assign(&mut self, directory: &str, groups: Vec<GroupId>) {
        for group in &groups {
            self.last_placed.entry(*group).or_insert(0);
        }
        self.homes.insert(directory.to_owned(), groups[0]);
        match groups.iter().all(|group| *group == groups[0]) {
            true => self.spread.remove(directory),
            false => self.spread.insert(directory.to_owned(), groups),
        };
    }
}
