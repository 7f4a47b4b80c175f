//! A group's replicated state: keys and the chunks they consist of, but no contents.
//!
//! This is a pure state machine. Its maps are persistent, so a snapshot is a constant-time clone.

mod conditions;
mod dating;
mod encoding;
pub mod gate;
#[cfg(test)]
mod races;
pub mod receipts;
pub mod routes;

use std::ops::Bound;

use imbl::OrdMap;

use self::gate::Gate;
use self::receipts::Receipts;
use self::routes::{Map, Route};
use crate::command::{Chunk, ChunkId, Command, Condition, Meta, Object, Outcome, Proposal, Query};
use crate::disk::replay::EntryHead;
use crate::layout::Slot;
use crate::raft::{Ballot, LogId, ORIGIN};
use crate::seating::Seating;

const MAX_BALLOTS: usize = 1024;

/// No process has this slot, so no disk can have another entry in its name.
const NOBODY: Slot = Slot(u16::MAX);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub applied: LogId,
    objects: OrdMap<String, Object>,
    /// Lengths of the parts that wait for their put.
    staged: OrdMap<ChunkId, u32>,
    pub gate: Gate,
    pub receipts: Receipts,
    /// Only the root group uses these two.
    pub map: Map,
    pub seating: Seating,
    /// In the root group, the store's. In any other it stays 1 until a command of level 3 or later comes.
    pub level: u16,
    /// The index of the first entry of each recent leader.
    ballots: OrdMap<u64, Ballot>,
}

impl Default for State {
    fn default() -> Self {
        Self {
            applied: ORIGIN,
            objects: OrdMap::new(),
            staged: OrdMap::new(),
            gate: Gate::default(),
            receipts: Receipts::default(),
            map: Map::default(),
            seating: Seating::default(),
            level: 1,
            ballots: OrdMap::new(),
        }
    }
}

impl State {
    /// Applies an entry, and adds to `freed` the chunks that nothing refers to any more.
    pub fn apply(&mut self, id: LogId, proposal: Option<&Proposal>, freed: &mut Vec<ChunkId>) -> Outcome {
        let len = proposal.map_or(0, |proposal| proposal.body.data().len() as u32);
        self.apply_command(id, proposal.map(|proposal| &proposal.command), len, freed)
    }

    /// The same for an entry whose body is not at hand.
    pub fn apply_head(&mut self, head: &EntryHead, freed: &mut Vec<ChunkId>) -> Outcome {
        self.apply_command(head.id, head.command.as_ref(), head.len, freed)
    }

    /// Takes the entries up to `id` for blank ones.
    pub fn skip_to(&mut self, id: LogId) {
        if id.leader_id != self.applied.leader_id {
            self.ballots.insert(id.index, id.leader_id);
            if self.ballots.len() > MAX_BALLOTS {
                self.ballots = self.ballots.without_min().1;
            }
        }
        self.applied = id;
    }

    /// Adds a blank entry, which says that some before it were left out. A disk that still has those would otherwise seem to
    /// have this very state, and would be sent only later entries.
    pub fn note_gaps(&mut self) {
        let LogId { leader_id, index } = self.applied;
        self.skip_to(LogId { leader_id: Ballot { node_id: NOBODY, ..leader_id }, index: index + 1 });
    }

    pub fn has_noted_gaps_after(&self, index: u64) -> bool {
        self.ballots.range(index + 1..).any(|(_, ballot)| ballot.node_id == NOBODY)
    }

    fn apply_command(
        &mut self,
        id: LogId,
        command: Option<&Command>,
        len: u32,
        freed: &mut Vec<ChunkId>,
    ) -> Outcome {
        assert_eq!(id.index, self.applied.index + 1, "entries apply in order");
        self.skip_to(id);
        self.level = command.map(Command::level).filter(|level| *level > 2).unwrap_or(1).max(self.level);
        match command.map(Command::unrouted) {
            None => Outcome::Done,
            Some((version, command)) if self.gate.admits(version, command) => {
                self.execute(command, len, freed)
            }
            Some(_) => self.turn_away(len, freed),
        }
    }

    /// Leaves the state as it is, with any staged parts, for the command to be sent again.
    fn turn_away(&self, len: u32, freed: &mut Vec<ChunkId>) -> Outcome {
        freed.extend((len > 0).then_some(ChunkId(self.applied.index)));
        Outcome::Moved
    }

    fn execute(&mut self, command: &Command, len: u32, freed: &mut Vec<ChunkId>) -> Outcome {
        let own = Chunk { id: ChunkId(self.applied.index), len };
        match command {
            Command::Stage => {
                self.staged.insert(own.id, own.len);
                Outcome::Staged(own.id)
            }
            Command::Put { key, condition, meta, parts } => {
                let staged = |id: &ChunkId| self.staged.remove(id).map(|len| Chunk { id: *id, len });
                let chunks = parts.iter().filter_map(staged).chain((own.len > 0).then_some(own)).collect();
                self.put(key, *condition, Object { meta: *meta, chunks }, freed)
            }
            Command::Delete { keys } => {
                let removed = keys.iter().filter_map(|key| self.objects.remove(key));
                freed.extend(removed.flat_map(|object| object.chunks).map(|chunk| chunk.id));
                Outcome::Done
            }
            Command::Abandon { before } => {
                while let Some(id) = self.oldest_staged().filter(|id| id < before) {
                    self.staged.remove(&id);
                    freed.push(id);
                }
                Outcome::Done
            }
            Command::Place { .. } if let Some(level) = command.raises_to() => {
                self.level = self.level.max(level);
                Outcome::Done
            }
            Command::Place { directory, candidates } => {
                self.map.place(directory, candidates, own.id.0).map_or(Outcome::Missing, Outcome::Placed)
            }
            Command::Map(step) => self.map.apply(step, own.id.0),
            Command::Gate(ticket, step) => self.apply_step(*ticket, step, len, freed),
            Command::Seat(seating) => {
                if seating.version > self.seating.version {
                    self.seating = seating.clone();
                }
                if self.seating == *seating { Outcome::Done } else { Outcome::ConditionFailed }
            }
            Command::Routed(..) => self.turn_away(len, freed),
        }
    }

    fn put(&mut self, key: &str, condition: Condition, object: Object, freed: &mut Vec<ChunkId>) -> Outcome {
        let whole = object.chunks.iter().map(|chunk| u64::from(chunk.len)).sum::<u64>() == object.meta.size;
        let outcome = if whole { self.judge(key, condition) } else { Outcome::Expired };
        let dropped = match outcome {
            Outcome::Done => self.objects.insert(key.to_owned(), object),
            _ => Some(object),
        };
        freed.extend(dropped.iter().flat_map(|object| &object.chunks).map(|chunk| chunk.id));
        outcome
    }

    pub fn query(&self, query: &Query) -> Outcome {
        let (version, query) =
            if let Query::Routed(version, query) = query { (*version, &**query) } else { (0, query) };
        let groups = || self.map.last_placed.keys().copied().collect();
        match query {
            _ if !self.gate.admits_query(version, query) => Outcome::Moved,
            Query::Object { key } => self.object(key).cloned().map_or(Outcome::Missing, Outcome::Object),
            Query::List { prefix, after, limit } => Outcome::Keys(self.list(prefix, after, *limit as usize)),
            // A process that has not yet heard of level 2 asks again, by which time it has.
            Query::Directory { directory } if self.map.spread.contains_key(directory) => Outcome::Moved,
            Query::Directory { directory } => {
                self.map.homes.get(directory).copied().map_or(Outcome::Missing, Outcome::Placed)
            }
            Query::Groups => Outcome::Groups(groups()),
            Query::Position => Outcome::Position(self.applied.index),
            Query::Route { directory } => {
                self.map.route(directory, self.applied.index).map_or(Outcome::Missing, Outcome::Route)
            }
            Query::Everywhere => Outcome::Route(Route { version: self.applied.index, groups: groups() }),
            Query::Page { part, after } => self.page_of(part, after),
            Query::Seating => Outcome::Seating(self.seating.clone()),
            Query::Receipts(part) => Outcome::Receipts(self.receipts.within(part)),
            Query::Routed(..) => Outcome::Moved,
        }
    }

    pub fn object(&self, key: &str) -> Option<&Object> {
        self.objects.get(key).filter(|_| !self.gate.hides(key))
    }

    pub fn list(&self, prefix: &str, after: &str, limit: usize) -> Vec<(String, Meta)> {
        let shown = self.objects_under(prefix, after).filter(|(key, _)| !self.gate.hides(key));
        shown.take(limit).map(|(key, object)| (key.clone(), object.meta)).collect()
    }

    /// The objects after `after` whose keys start with `prefix`, hidden ones included.
    pub fn objects_under(&self, prefix: &str, after: &str) -> impl Iterator<Item = (&String, &Object)> {
        let start = if after >= prefix { Bound::Excluded(after) } else { Bound::Included(prefix) };
        self.objects
            .range::<_, str>((start, Bound::Unbounded))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// Every chunk that a replica in this state must hold.
    pub fn chunks(&self) -> impl Iterator<Item = Chunk> {
        let staged = self.staged.iter().map(|(id, len)| Chunk { id: *id, len: *len });
        self.objects.values().flat_map(|object| object.chunks.iter().copied()).chain(staged)
    }

    /// The keys of the objects that any of `chunks` belongs to.
    pub fn keys_of(&self, chunks: &[ChunkId]) -> Vec<String> {
        let holds = |object: &Object| object.chunks.iter().any(|chunk| chunks.contains(&chunk.id));
        self.objects.iter().filter(|(_, object)| holds(object)).map(|(key, _)| key.clone()).collect()
    }

    /// Whether this very entry, and not a rival at its index, is known to have gone into this state.
    pub fn includes(&self, id: LogId) -> bool {
        self.entry_at(id.index) == Some(id)
    }

    /// The entry that went into this state at `index`, unless that was too many leaders ago.
    pub fn entry_at(&self, index: u64) -> Option<LogId> {
        let (_, ballot) = self.ballots.get_prev(&index).filter(|_| index <= self.applied.index)?;
        Some(LogId { leader_id: *ballot, index })
    }

    /// The index of the first entry since a loss was last accepted, if one was. It is a later one after very many leaders.
    pub fn era_began(&self) -> Option<u64> {
        let era = self.applied.leader_id.era();
        self.ballots.iter().find(|(_, ballot)| era > 0 && ballot.era() == era).map(|(index, _)| *index)
    }

    /// Every state has been through era 0. Any other is forgotten after very many leaders.
    pub fn has_been_through(&self, era: u64) -> bool {
        era == 0 || self.ballots.values().any(|ballot| ballot.era() == era)
    }

    /// For the root group: whether a loss has been accepted since the map was last made to follow the keys.
    pub fn doubts_map(&self) -> bool {
        let era = self.applied.leader_id.era();
        era > 0 && self.seating.version < Seating::first_sound_version_of(era)
    }

    pub fn oldest_staged(&self) -> Option<ChunkId> {
        self.staged.get_min().map(|(id, _)| *id)
    }

    pub fn object_count(&self) -> usize {
        self.objects.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::body::Body;
    use crate::layout::GroupId;

    fn apply(state: &mut State, command: Command, body: &'static [u8]) -> (Outcome, Vec<u64>) {
        let id = LogId { index: state.applied.index + 1, ..ORIGIN };
        let mut freed = Vec::new();
        let outcome = state.apply(id, Some(&Proposal { command, body: Body::new(body.into()) }), &mut freed);
        (outcome, freed.iter().map(|chunk| chunk.0).collect())
    }

    fn put(condition: Condition, size: u64, parts: &[u64]) -> Command {
        let parts = parts.iter().copied().map(ChunkId).collect();
        Command::Put {
            key: "k".into(),
            condition,
            meta: Meta { etag: 7, size, modified: 0, edition: None },
            parts,
        }
    }

    #[test]
    fn a_chunk_is_freed_when_its_put_loses_is_replaced_or_never_comes() {
        let state = &mut State::default();
        apply(state, Command::Stage, b"ab");
        assert_eq!(apply(state, put(Condition::Absent, 3, &[1]), b"c"), (Outcome::Done, vec![]));
        apply(state, Command::Stage, b"de");
        assert_eq!(
            apply(state, put(Condition::Absent, 3, &[3]), b"f"),
            (Outcome::ConditionFailed, vec![3, 4])
        );
        assert_eq!(apply(state, put(Condition::Matches(7), 1, &[]), b"g"), (Outcome::Done, vec![1, 2]));
        apply(state, Command::Stage, b"hi");
        assert_eq!(apply(state, Command::Abandon { before: ChunkId(7) }, b""), (Outcome::Done, vec![6]));
        assert_eq!(apply(state, put(Condition::Always, 3, &[6]), b"j"), (Outcome::Expired, vec![8]));
        assert_eq!(state.chunks().collect::<Vec<_>>(), [Chunk { id: ChunkId(5), len: 1 }]);
    }

    #[test]
    fn each_kind_of_directory_is_spread_evenly_and_stays_put() {
        let state = &mut State::default();
        let mut place = |directory: String| {
            apply(state, Command::Place { directory, candidates: (1..=3).map(GroupId).collect() }, b"").0
        };
        let mut wal = Vec::new();
        for n in 0..6 {
            wal.push(place(format!("wal/{n}/")));
            place(format!("shard/{n}a/"));
            place(format!("shard/{n}b/"));
        }
        for group in 1..=3 {
            assert_eq!(wal.iter().filter(|outcome| **outcome == Outcome::Placed(GroupId(group))).count(), 2);
        }
        assert_eq!(place("wal/1/".into()), wal[1]);
    }
}
