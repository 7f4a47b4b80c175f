//! Finds a group's leader, wherever that is. `routing` finds the group of a key, so any process serves any key.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::command::{ChunkId, Operation, Outcome, Query, Refusal};
use crate::group::Group;
use crate::layout::{GroupId, Slot};
use crate::peer::message::{Ask, Reply, Request, ToGroup};
use crate::peer::{ASK_OTHERS_AFTER, CallError, Disk, Peers, Unfetched, piece_together};
use crate::replicas::Replicas;
use crate::snapshot::Snapshots;
use crate::state::routes::Route;

/// How long a request waits for a leader: enough to ride out an election.
pub const PATIENCE: Duration = Duration::from_millis(1500);
pub const FIRST_PAUSE: Duration = Duration::from_millis(1);
pub const LONGEST_PAUSE: Duration = Duration::from_millis(16);

pub struct Router {
    pub peers: Arc<Peers>,
    pub groups: Replicas,
    pub snapshots: Snapshots,
    /// By directory, each with the [era](Peers::era) in which it was asked for.
    pub(crate) routes: Mutex<HashMap<String, (u64, Arc<Route>)>>,
    pub(crate) root_route: Arc<Route>,
    /// Guesses for the groups that this process has no leader for first hand.
    leaders: Mutex<HashMap<GroupId, Slot>>,
    /// For those whose leader has kept a request waiting.
    searches: Mutex<HashMap<GroupId, Search>>,
}

/// The requests that wait for one group's leader share the questions about it.
#[derive(Default)]
struct Search {
    asked: Option<Instant>,
    /// The leader that was last found silent and replaced.
    replaced: watch::Sender<Option<Slot>>,
}

impl Search {
    fn take_turn(&mut self) -> bool {
        let is_due = self.asked.is_none_or(|at| at.elapsed() >= ASK_OTHERS_AFTER);
        self.asked = is_due.then(Instant::now).or(self.asked);
        is_due
    }
}

impl Router {
    pub fn new(peers: Arc<Peers>, groups: Replicas) -> Self {
        Self {
            peers,
            groups,
            snapshots: Snapshots::default(),
            routes: Mutex::default(),
            root_route: Arc::new(Route { version: 0, groups: vec![GroupId::ROOT] }),
            leaders: Mutex::default(),
            searches: Mutex::default(),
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
            if self.groups.get(group).is_some_and(|it| it.is_caught_up())
                && !self.peers.reach_majority(&replicas)
            {
                return Err(Refusal::NoMajority);
            }
            let next = replicas.iter().position(|slot| *slot == leader).map_or(0, |at| at + 1);
            match refusal {
                // Another request has found a better guess meanwhile.
                _ if self.groups.get(group).is_none() && self.leader(group) != Some(leader) => None,
                Refusal::NotLeader(Some(hint)) if replicas.contains(&hint) && self.peers.is_up(hint) => {
                    self.leaders.lock().insert(group, hint)
                }
                _ => self.leaders.lock().insert(group, replicas[next % replicas.len()]),
            };
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// The best guess at a group's leader. `None` only for a group of a ring we have not heard of yet.
    pub fn leader(&self, group: GroupId) -> Option<Slot> {
        let first_hand = self.groups.get(group).and_then(|group| group.leader());
        (first_hand.filter(|slot| self.peers.is_up(*slot)))
            .or_else(|| self.leaders.lock().get(&group).copied())
            .or_else(|| self.peers.replicas(group).first().copied())
    }

    async fn execute_at(&self, slot: Slot, group: GroupId, operation: Operation) -> Result<Outcome, Refusal> {
        if slot == self.peers.me {
            return self.groups.get(group).ok_or(Refusal::NotLeader(None))?.execute(operation).await;
        }
        let replica = self.groups.get(group);
        replica.iter().for_each(|replica| replica.need_leader());
        // In a moment it will have answered or been replaced. A write that it had been sent would be in doubt.
        if replica.as_ref().is_some_and(|replica| replica.silent_leader() == Some(slot)) {
            return Err(Refusal::NotLeader(None));
        }
        let replaced = async {
            match &replica {
                Some(group) => group.until_replaced(slot).await,
                None => Box::pin(self.until_replaced(group, slot)).await,
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.peers.call(slot, Request::Group(group, ToGroup::Execute(operation))) => reply,
            () = replaced => return Err(Refusal::Unknown),
        };
        match reply {
            Ok(Reply::Outcome(outcome)) => Ok(outcome),
            Ok(Reply::Refused(refusal)) => Err(refusal),
            Ok(Reply::Declined) | Err(CallError::NotSent(_)) => Err(Refusal::NotLeader(None)),
            Ok(_) | Err(CallError::NoReply(_)) => Err(Refusal::Unknown),
        }
    }

    /// As [`Group::until_replaced`], for a process that holds no replica of the group and so hears of no election.
    async fn until_replaced(&self, group: GroupId, leader: Slot) {
        sleep(ASK_OTHERS_AFTER).await;
        let mut replaced = self.searches.lock().entry(group).or_default().replaced.subscribe();
        let hear = async { while replaced.changed().await.is_ok() && *replaced.borrow() != Some(leader) {} };
        let ask = async {
            loop {
                let is_due = self.searches.lock().entry(group).or_default().take_turn();
                let pause = sleep(ASK_OTHERS_AFTER);
                if is_due && let Some(successor) = self.successor_of(group, leader).await {
                    self.leaders.lock().insert(group, successor);
                    self.searches.lock().entry(group).or_default().replaced.send_replace(Some(leader));
                }
                pause.await;
            }
        };
        tokio::select! { biased; () = hear => {}, () = ask => {} }
    }

    /// Another replica that serves a read, as only a confirmed leader does, while `leader` says nothing. One that has handed
    /// over is still there, and answers for itself.
    async fn successor_of(&self, group: GroupId, leader: Slot) -> Option<Slot> {
        let read = |slot| async move {
            let read = Request::Group(group, ToGroup::Execute(Operation::Read(Query::Position)));
            (slot, timeout(ASK_OTHERS_AFTER, self.peers.call(slot, read)).await.ok().and_then(Result::ok))
        };
        let replies = join_all(self.peers.replicas(group).into_iter().map(read)).await;
        let is_silent = replies.iter().all(|(slot, reply)| *slot != leader || reply.is_none());
        let successor = replies.iter().find(|(_, reply)| matches!(reply, Some(Reply::Outcome(_))));
        successor.map(|&(slot, _)| slot).filter(|_| is_silent)
    }

    /// Asks one replica, which may be this process's own.
    pub async fn ask(&self, slot: Slot, group: GroupId, ask: Ask) -> Option<Reply> {
        match slot == self.peers.me {
            true => Some(self.groups.get(group)?.tell(ask).await),
            false => self.peers.ask(slot, group, ask).await,
        }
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
            let bytes = match self.groups.get(group) {
                Some(group) => group.read(chunk, range.clone()).await,
                None => piece_together(range.clone(), |part| self.peers.fetch(group, chunk, part)).await,
            };
            // If the leader's copy is bad, the followers offer theirs only once they hear that it is committed.
            if bytes.is_ok() || Instant::now() >= deadline {
                return bytes;
            }
            sleep(LONGEST_PAUSE).await;
        }
    }

    /// Whether this process should get traffic.
    pub fn is_ready(&self) -> bool {
        let is_well =
            !self.peers.is_stopping() && self.peers.disk() != Disk::Hung && !self.peers.is_disputed();
        let caught_up = self.peers.health(self.peers.me).is_some_and(|health| health.caught_up);
        let serves = |group: &Arc<Group>| {
            self.peers.has_majority(group.id) && !group.doubts_map() && !group.must_drop_revived()
        };
        is_well && caught_up && self.groups.all().iter().all(serves) && !self.peers.is_retired(self.peers.me)
    }
}
