//! Finds the group that holds a key, and that group's leader. Any process serves any key.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use windlass_blob::s3::{CATALOG, directory};

use crate::command::{ChunkId, Command, Meta, Operation, Outcome, Query, Refusal};
use crate::group::Group;
use crate::layout::{GroupId, Slot};
use crate::peer::message::{Reply, Request, ToGroup};
use crate::peer::{CallError, Disk, Peers, Unfetched, piece_together};
use crate::snapshot::Snapshots;

/// How long a request waits for a leader: enough to ride out an election.
const PATIENCE: Duration = Duration::from_millis(1500);
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(16);

/// The cache of the directory map starts afresh at this size.
const MAX_CACHED_DIRECTORIES: usize = 100_000;

pub struct Router {
    pub peers: Arc<Peers>,
    pub groups: BTreeMap<GroupId, Arc<Group>>,
    pub snapshots: Snapshots,
    /// Never stale, since a directory never moves.
    directories: Mutex<HashMap<String, GroupId>>,
    /// Guesses for the groups that this process has no leader for first hand.
    leaders: Mutex<HashMap<GroupId, Slot>>,
}

impl Router {
    pub fn new(peers: Arc<Peers>, groups: BTreeMap<GroupId, Arc<Group>>) -> Self {
        Self {
            peers,
            groups,
            snapshots: Snapshots::default(),
            directories: Mutex::default(),
            leaders: Mutex::default(),
        }
    }

    /// Runs an operation on a group's leader, wherever that is.
    pub async fn execute(&self, group: GroupId, operation: Operation) -> Result<Outcome, Refusal> {
        let deadline = Instant::now() + PATIENCE;
        let mut pause = FIRST_PAUSE;
        loop {
            let leader = self.leader(group).ok_or(Refusal::NoMajority)?;
            let refusal = match self.execute_at(leader, group, operation.clone()).await {
                Err(Refusal::Unknown) if operation.is_repeatable() => Refusal::NotLeader(None),
                Err(refusal @ (Refusal::NotLeader(_) | Refusal::NoMajority)) => refusal,
                settled => return settled,
            };
            if Instant::now() >= deadline {
                return Err(refusal);
            }
            // A process that is cut off says so at once, so that the client can try another.
            let replicas = self.peers.replicas(group);
            if self.groups.get(&group).is_some_and(|it| it.is_caught_up())
                && !self.peers.reach_majority(&replicas)
            {
                return Err(Refusal::NoMajority);
            }
            let next = replicas.iter().cycle().skip_while(|slot| **slot != leader).nth(1);
            match refusal {
                Refusal::NotLeader(Some(hint)) if replicas.contains(&hint) && self.peers.is_up(hint) => {
                    self.leaders.lock().insert(group, hint)
                }
                _ => self.leaders.lock().insert(group, *next.expect("the leader is a replica")),
            };
            tokio::time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// The best guess at a group's leader. `None` only for a group of a ring we have not heard of yet.
    pub fn leader(&self, group: GroupId) -> Option<Slot> {
        let first_hand = self.groups.get(&group).and_then(|group| group.leader());
        (first_hand.filter(|slot| self.peers.is_up(*slot)))
            .or_else(|| self.leaders.lock().get(&group).copied())
            .or_else(|| self.peers.replicas(group).first().copied())
    }

    async fn execute_at(&self, slot: Slot, group: GroupId, operation: Operation) -> Result<Outcome, Refusal> {
        if slot == self.peers.me {
            return self.groups[&group].execute(operation).await;
        }
        match self.peers.call(slot, Request::Group(group, ToGroup::Execute(operation))).await {
            Ok(Reply::Outcome(outcome)) => Ok(outcome),
            Ok(Reply::Refused(refusal)) => Err(refusal),
            Ok(Reply::Declined) | Err(CallError::NotSent(_)) => Err(Refusal::NotLeader(None)),
            Ok(_) | Err(CallError::NoReply(_)) => Err(Refusal::Unknown),
        }
    }

    /// The group of a key, if that is known without asking.
    pub fn cached_group(&self, key: &str) -> Option<GroupId> {
        if key.starts_with(CATALOG) {
            return Some(GroupId::CATALOG);
        }
        self.directories.lock().get(directory(key)).copied()
    }

    /// The group of a key, or `None` if nothing was ever put in its directory.
    pub async fn find_group(&self, key: &str) -> Result<Option<GroupId>, Refusal> {
        self.resolve(key, |directory| Operation::Read(Query::Directory { directory })).await
    }

    /// The group of a key. A new directory goes to a group whose usual leader is well.
    pub async fn place(&self, key: &str) -> Result<GroupId, Refusal> {
        if let Some(group) = self.find_group(key).await? {
            return Ok(group);
        }
        let place = |directory| {
            let mut slots: Vec<Slot> = self.peers.roster().layout.slots().collect();
            let well = |slot: &Slot| self.peers.is_ready(*slot) && self.peers.can_lead(*slot);
            if slots.iter().any(well) {
                slots.retain(well);
            }
            let candidates = slots.into_iter().map(GroupId::led_by).collect();
            Operation::Write(Command::Place { directory, candidates }.into())
        };
        self.resolve(key, place).await?.ok_or(Refusal::NoMajority)
    }

    async fn resolve(
        &self,
        key: &str,
        ask: impl FnOnce(String) -> Operation,
    ) -> Result<Option<GroupId>, Refusal> {
        if let Some(group) = self.cached_group(key) {
            return Ok(Some(group));
        }
        let Outcome::Placed(group) = self.execute(GroupId::CATALOG, ask(directory(key).to_owned())).await?
        else {
            return Ok(None);
        };
        let mut directories = self.directories.lock();
        if directories.len() >= MAX_CACHED_DIRECTORIES {
            directories.clear();
        }
        directories.insert(directory(key).to_owned(), group);
        Ok(Some(group))
    }

    /// The first `limit` keys after `after` that start with `prefix`, of each group that may have one.
    pub async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<(String, Meta)>, Refusal> {
        let within_one_directory = prefix.starts_with(CATALOG) || prefix.matches('/').count() >= 2;
        let groups: Vec<GroupId> = if within_one_directory {
            self.find_group(prefix).await?.into_iter().collect()
        } else {
            let Outcome::Groups(groups) =
                self.execute(GroupId::CATALOG, Operation::Read(Query::Groups)).await?
            else {
                return Err(Refusal::Unknown);
            };
            groups.into_iter().chain(CATALOG.starts_with(prefix).then_some(GroupId::CATALOG)).collect()
        };
        let query = Query::List { prefix: prefix.to_owned(), after: after.to_owned(), limit: limit as u32 };
        let mut keys = Vec::new();
        for outcome in
            try_join_all(groups.iter().map(|group| self.execute(*group, Operation::Read(query.clone()))))
                .await?
        {
            let Outcome::Keys(more) = outcome else { return Err(Refusal::Unknown) };
            keys.extend(more);
        }

        Ok(keys)
    }

    /// Reads part of a chunk. Chunks never change, so any replica's copy will do.
    pub async fn read(
        &self,
        group: GroupId,
        chunk: ChunkId,
        range: Range<usize>,
    ) -> Result<Bytes, Unfetched> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let bytes = match self.groups.get(&group) {
                Some(group) => group.read(chunk, range.clone()).await,
                None => piece_together(range.clone(), |part| self.peers.fetch(group, chunk, part)).await,
            };
            // If the leader's copy is bad, the followers offer theirs only once they hear that it is committed.
            if bytes.is_ok() || Instant::now() >= deadline {
                return bytes;
            }
            tokio::time::sleep(LONGEST_PAUSE).await;
        }
    }

    /// Whether this process should get traffic.
    pub fn is_ready(&self) -> bool {
        let in_touch = |group: &Arc<Group>| self.peers.reach_majority(&group.storage.replicas);
        let is_well = !self.peers.is_stopping() && self.peers.disk() != Disk::Hung;
        let caught_up = self.peers.health(self.peers.me).is_some_and(|health| health.caught_up);
        is_well && caught_up && self.groups.values().all(in_touch)
    }
}
