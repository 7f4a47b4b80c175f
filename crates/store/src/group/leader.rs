//! What a replica does as the leader: writes and linearizable reads.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use windlass_blob::s3::lookup::wire::{Role, Standing};

use super::Group;
use crate::command::{Operation, Outcome, Proposal, Query, Refusal};
use crate::layout::Slot;
use crate::metrics::METRICS;
use crate::peer::message::{Reply, ToGroup};
use crate::raft::Ballot;
use crate::state::State;

const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// A round asks one follower, and the other as well if the first has not agreed by then.
const ASK_SECOND_AFTER: Duration = Duration::from_millis(10);

/// The longest that writes are held up for a snapshot, at each of its two steps.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// This group's part in a snapshot of the store.
pub struct Paused {
    state: State,
    resume: Option<oneshot::Sender<()>>,
}

/// The latest finished round of asking a follower whether this replica still leads.
#[derive(Default)]
pub struct Round {
    number: u64,
    confirmed: Option<Ballot>,
    /// The follower that answered, which is asked first next time.
    confirmer: Option<Slot>,
}

impl Group {
    pub async fn execute(&self, operation: Operation) -> Result<Outcome, Refusal> {
        // Its sender may hold no replica, and have come here because the leader is silent.
        if self.silent_leader().is_some() {
            self.need_leader();
        }
        match operation {
            _ if self.must_wait_for_map(&operation) => Err(Refusal::NoMajority),
            _ if self.storage.applied.lock().state.gate.hides_key_of(&operation) => Ok(Outcome::Moved),
            _ if self.has_old_route(&operation) => self.leading().map(|_| Outcome::Moved),
            Operation::Write(proposal) => self.write(proposal).await,
            Operation::Read(query) => self.query(&query).await,
            Operation::Pause => self.pause().await,
            Operation::Resume => {
                let _resumed_on_drop = self.paused.lock().as_mut().and_then(|paused| paused.resume.take());
                self.query(&Query::Position).await
            }
            Operation::Recall(index) => {
                let paused = self.paused.lock().take_if(|paused| paused.state.applied.index == index);
                Ok(paused.map_or(Outcome::Missing, |paused| Outcome::State(paused.state.into())))
            }
        }
    }

    async fn pause(&self) -> Result<Outcome, Refusal> {
        self.leading()?;
        let no_writes = timeout(LONGEST_PAUSE, self.writing.clone().write_owned()).await;
        let (resume, resumed) = oneshot::channel();
        tokio::spawn(async move {
            _ = timeout(LONGEST_PAUSE, resumed).await;
            drop(no_writes);
        });
        let state = self.storage.applied.lock().state.clone();
        let position = state.query(&Query::Position);
        *self.paused.lock() = Some(Paused { state, resume: Some(resume) });
        Ok(position)
    }

    /// The ballot that this replica leads under, once it has applied an entry of that ballot. From then on
    /// its state holds every write that was ever acknowledged, since only leaders acknowledge, after applying.
    pub fn leading(&self) -> Result<Ballot, Refusal> {
        if self.peers.is_disputed() {
            return Err(Refusal::NoMajority);
        }
        let current = |ballot: &Ballot| self.storage.applied.lock().state.applied.leader_id == *ballot;
        self.as_leader().filter(current).ok_or_else(|| Refusal::NotLeader(self.leader()))
    }

    /// The ballot that this replica has won, even if its state is not yet fit to answer from.
    pub(super) fn as_leader(&self) -> Option<Ballot> {
        self.storage.log.lock().ballot()
    }

    pub async fn write(&self, proposal: Proposal) -> Result<Outcome, Refusal> {
        let _writing = self.writing.read().await;
        let (ballot, replicas) = (self.leading()?, self.replicas());
        if !self.peers.reach_majority(&replicas) || self.must_wait_for_rosters(ballot, &proposal.command) {
            return Err(Refusal::NoMajority);
        }
        if !self.has_room_for(&proposal) {
            METRICS.full_refusals.inc();
            return Err(Refusal::Full);
        }
        self.peers.wal.note(&proposal);
        let (began, proposed) = (Instant::now(), self.storage.propose(proposal));
        let outcome = proposed.ok_or(Refusal::NotLeader(None))?;
        self.feeds.note_proposal(replicas.len() == 1);
        let overdue = async {
            sleep(self.feeds.overdue_after()).await;
            self.feeds.hurry.notify_one();
            sleep(WRITE_TIMEOUT).await;
        };
        // Another replica may still commit the entry, so every failure from here on is an unknown outcome.
        tokio::select! {
            biased;
            outcome = outcome => {
                self.feeds.note_write_time(began.elapsed());
                outcome.map_err(|_| Refusal::Unknown)
            }
            () = self.peers.lose_majority(&replicas) => Err(Refusal::Unknown),
            () = self.abandon_writes.notified() => Err(Refusal::Unknown),
            () = overdue => Err(Refusal::Unknown),
        }
    }

    /// A later leader needs two of the three votes. If, after the query arrived, neither this replica nor
    /// one other had voted past our ballot, there was no later leader. No clock is involved.
    async fn query(&self, query: &Query) -> Result<Outcome, Refusal> {
        let ballot = self.leading()?;
        let begun_before = self.rounds_begun.load(Ordering::SeqCst);
        let mut round = self.last_round.lock().await;
        // All the queries that queued up behind one round share the next.
        if round.number <= begun_before {
            let number = self.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
            let confirmer = self.find_confirmer(ballot, round.confirmer).await;
            *round = Round { number, confirmed: confirmer.map(|_| ballot), confirmer };
            METRICS.read_rounds.inc();
        }
        if round.confirmed != Some(ballot) {
            return Err(Refusal::NoMajority);
        }
        drop(round);
        Ok(self.storage.applied.lock().state.query(query))
    }

    /// What a client needs to make that same argument itself, from this replica's word and another's.
    pub fn public_standing(&self) -> Standing {
        let replicas = &self.replicas();
        // Looked at before the vote, which recovery may still be about to raise.
        let recovered = self.takes_part();
        let (mut role, ballot) = match self.leading() {
            Ok(ballot) => (if replicas.len() == 1 { Role::Sole } else { Role::Leader }, ballot),
            Err(_) => (if recovered { Role::Voter } else { Role::Recovering }, self.storage.vote().leader_id),
        };
        if *self.outlived.lock() == Some(ballot) {
            role = Role::Recovering;
        }
        let (members, slot) = (self.peers.members_digest(replicas), self.peers.me.0);
        Standing { members, slot, ballot: (ballot.term, ballot.node_id.0), role }
    }

    async fn find_confirmer(&self, ballot: Ballot, usual: Option<Slot>) -> Option<Slot> {
        let Some(first) = usual.or_else(|| self.others().next()).filter(|slot| *slot != self.peers.me) else {
            return Some(self.peers.me);
        };
        let ask = |slot: Slot| async move {
            if slot != first && self.peers.is_up(first) {
                sleep(ASK_SECOND_AFTER).await;
            }
            let reply = self.call(slot, ToGroup::Confirm).await;
            matches!(reply, Ok(Reply::Standing { vote, .. }) if vote.leader_id <= ballot).then_some(slot)
        };
        let mut answers: FuturesUnordered<_> = self.others().map(ask).collect();
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    /// How far a follower's log is known to match, if this replica leads.
    pub(super) fn matched(&self, follower: Slot) -> Option<u64> {
        self.storage.log.lock().matched(follower)
    }
}
