//! A replica's log and vote, and Raft's rules for them. There is no I/O or time here: each change is queued for the
//! disk, and the caller waits for the [`Position`] that it is given before it tells anyone.
//!
//! | Rule | Where |
//! |---|---|
//! | A vote never falls, and goes only to a log that is no shorter | [`Log::grant`] |
//! | A follower takes entries only after one that it has, and drops only what they contradict | [`Log::accept`] |
//! | An entry is committed once two disks have it or a later one of the leader's own ballot | [`Log::note_match`] |

use std::collections::VecDeque;

use tokio::sync::oneshot;

use crate::body::Body;
use crate::command::{Outcome, Proposal};
use crate::disk::Position;
use crate::disk::extent::Extent;
use crate::disk::record::Head;
use crate::disk::writer::LogWriter;
use crate::layout::Slot;
use crate::raft::{Append, Ballot, Entry, LogId, ORIGIN, Vote, VoteRequest};

/// A message to a follower ends with the entry that takes it past this size.
const MAX_APPEND_BYTES: usize = 4 << 20;

pub struct Log {
    pub writer: LogWriter,
    vote: Vote,
    /// Where the vote's record ends.
    vote_end: Position,
    /// The entry just before `entries`. It has been applied.
    pub purged: LogId,
    pub entries: VecDeque<(Entry, Extent)>,
    /// Entries up to this index may be applied once they are on this disk.
    committed: u64,
    /// A leader has contradicted a committed entry, so this disk is from before `--accept-loss`. Only a snapshot helps.
    has_diverged: bool,
    /// False during recovery, while a seat passes and while a snapshot is stored. Nothing is then voted or taken.
    pub takes_part: bool,
    /// Present only while `vote` is this replica's own, and has won.
    lead: Option<Lead>,
}

#[derive(Default)]
struct Lead {
    /// How far each follower's disk is known to agree.
    matched: Vec<(Slot, u64)>,
    is_alone: bool,
    /// Who waits for the outcome of each entry, in order.
    proposers: VecDeque<(u64, oneshot::Sender<Outcome>)>,
}

/// Why a follower did not take a message.
#[derive(Debug, PartialEq, Eq)]
pub enum Rejected {
    HigherVote(Vote),
    /// It lacks this entry.
    Conflict(LogId),
}

impl Log {
    pub fn new(writer: LogWriter, vote: Vote, applied: LogId, entries: VecDeque<(Entry, Extent)>) -> Self {
        let (vote_end, committed) = (writer.tail(), applied.index);
        Self {
            writer,
            vote,
            vote_end,
            purged: applied,
            entries,
            committed,
            has_diverged: false,
            takes_part: false,
            lead: None,
        }
    }

    pub fn vote(&self) -> Vote {
        self.vote
    }

    pub fn last(&self) -> LogId {
        self.entries.back().map_or(self.purged, |(entry, _)| entry.log_id)
    }

    /// How many of the entries in memory come before `index`.
    pub fn count_before(&self, index: u64) -> usize {
        self.entries.len().min(index.saturating_sub(self.purged.index + 1) as usize)
    }

    fn at(&self, index: u64) -> Option<&(Entry, Extent)> {
        self.entries.get(index.checked_sub(self.purged.index + 1)? as usize)
    }

    fn id_at(&self, index: u64) -> Option<LogId> {
        if index == self.purged.index { Some(self.purged) } else { Some(self.at(index)?.0.log_id) }
    }

    /// Whether the log has this entry of a leader that it follows. Every such leader has what was committed here,
    /// unless a loss has been accepted since. Its entries from then on have later ballots than any here.
    pub fn has(&self, id: LogId) -> bool {
        let is_purged = id.index < self.purged.index && id < self.purged;
        !self.has_diverged && (is_purged || self.id_at(id.index) == Some(id))
    }

    /// The position that must be durable before the vote, and the entries up to `index`, are.
    pub fn end_of(&self, index: u64) -> Position {
        self.at(index).map_or(self.vote_end, |(_, extent)| extent.end().max(self.vote_end))
    }

    /// Records a vote, which ends any lead.
    pub fn set_vote(&mut self, vote: Vote) -> Position {
        (self.vote, self.lead) = (vote, None);
        self.repeat_vote()
    }

    pub fn repeat_vote(&mut self) -> Position {
        self.vote_end = self.writer.push(&Head::Vote(self.vote), &Body::default()).end();
        self.submit();
        self.vote_end
    }

    /// Has what was appended written.
    pub fn submit(&mut self) {
        self.writer.submit((self.vote.leader_id, self.last()));
    }

    /// Takes note of a ballot that another replica has voted for.
    pub fn yield_to(&mut self, leader_id: Ballot) {
        if leader_id > self.vote.leader_id {
            self.set_vote(Vote { leader_id, committed: false });
        }
    }

    /// Follows the sender of entries or of a snapshot, unless this replica has voted past it.
    pub fn follow(&mut self, vote: Vote) -> Result<(), Rejected> {
        if vote < self.vote {
            return Err(Rejected::HigherVote(self.vote));
        } else if vote > self.vote {
            self.set_vote(vote);
        }
        Ok(())
    }

    pub fn would_grant(&self, request: &VoteRequest) -> bool {
        request.vote.leader_id > self.vote.leader_id && request.last.unwrap_or(ORIGIN) >= self.last()
    }

    pub fn grant(&mut self, request: &VoteRequest) -> Option<Position> {
        self.would_grant(request).then(|| self.set_vote(Vote { committed: false, ..request.vote }))
    }

    pub fn append(&mut self, entry: Entry) {
        let previous = self.last();
        assert_eq!(entry.log_id.index, previous.index + 1, "the log has no gaps");
        let (command, blank) = (entry.proposal.as_ref().map(|it| it.command.clone()), Body::default());
        let body = entry.proposal.as_ref().map_or(&blank, |it| &it.body);
        let extent = self.writer.push(&Head::Entry { previous, id: entry.log_id, command }, body);
        self.entries.push_back((entry, extent));
    }

    /// As a follower, takes a message, and returns the last entry in which the two logs now agree.
    pub fn accept(&mut self, request: Append) -> Result<Option<LogId>, Rejected> {
        self.follow(request.vote)?;
        let mut named = request.previous.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        self.has_diverged |= named.any(|id| id.index <= self.committed && !self.has(id));
        let previous = request.previous.unwrap_or(ORIGIN);
        if !self.has(previous) {
            return Err(Rejected::Conflict(previous));
        }
        let matched = request.entries.last().map(|entry| entry.log_id).or(request.previous);
        for entry in request.entries {
            if !self.has(entry.log_id) {
                self.entries.truncate(self.count_before(entry.log_id.index));
                self.append(entry);
            }
        }
        self.submit();
        let index = |id: Option<LogId>| id.map_or(0, |id| id.index);
        self.commit(index(request.committed).min(index(matched)));
        Ok(matched)
    }

    fn commit(&mut self, index: u64) {
        self.committed = self.committed.max(index);
    }

    /// Takes a leader's word that all up to `id` is committed. Returns true if this log does not reach that, and so now
    /// begins after it. The leader's state must then take the place of this replica's.
    pub fn skip_to(&mut self, id: LogId) -> bool {
        let is_short = !self.has(id);
        if is_short {
            self.restart_from(id);
        }
        self.commit(id.index);
        is_short
    }

    /// Starts again from a state that holds all up to `applied`.
    pub fn restart_from(&mut self, applied: LogId) {
        (self.purged, self.committed, self.entries) = (applied, applied.index, VecDeque::new());
        self.has_diverged = false;
    }

    /// Frees the memory of entries that have been applied. On disk they stay until a checkpoint has passed them.
    pub fn purge(&mut self, upto: u64) {
        if let Some(id) = self.id_at(upto) {
            self.entries.drain(..self.count_before(upto + 1));
            self.purged = id;
        }
    }

    /// Begins to lead, if the vote is still the one that was won.
    pub fn begin_to_lead(&mut self, leader_id: Ballot, is_alone: bool) -> bool {
        let has_won = self.takes_part && self.vote == Vote { leader_id, committed: false };
        if has_won {
            self.set_vote(Vote { leader_id, committed: true });
            self.lead = Some(Lead { is_alone, ..Lead::default() });
            self.propose(None);
        }
        has_won
    }

    /// The ballot that this replica leads under.
    pub fn ballot(&self) -> Option<Ballot> {
        self.lead.as_ref().map(|_| self.vote.leader_id)
    }

    /// As the leader, adds an entry. The channel closes if the lead ends before it has been applied.
    pub fn propose(&mut self, proposal: Option<Proposal>) -> Option<oneshot::Receiver<Outcome>> {
        let log_id = LogId { leader_id: self.vote.leader_id, index: self.last().index + 1 };
        let (lead, (outcome, awaited)) = (self.lead.as_mut()?, oneshot::channel());
        lead.proposers.push_back((log_id.index, outcome));
        if lead.is_alone {
            self.commit(log_id.index);
        }
        self.append(Entry { log_id, proposal });
        self.submit();
        Some(awaited)
    }

    /// As the leader, the message for a follower that is thought to have all up to `previous`. `None` if the entries after
    /// that are no longer in memory.
    pub fn message_after(&self, previous: u64, with_entries: bool) -> Option<Append> {
        let (previous_id, mut bytes) = (self.id_at(previous)?, 0);
        let rest = self.entries.range(self.count_before(previous + 1)..).map(|(entry, _)| entry);
        let fits = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.body_len();
            with_entries && before < MAX_APPEND_BYTES
        };
        let entries = rest.take_while(fits).cloned().collect();
        Some(Append { vote: self.vote, previous: Some(previous_id), committed: None, entries })
    }

    /// As the leader under `ballot`, notes how far a follower's disk agrees. That falls if it has lost its disk.
    /// This replica's own disk is the second, since nothing is applied or announced before that has it too.
    pub fn note_match(&mut self, ballot: Ballot, follower: Slot, index: u64) {
        let is_own = self.id_at(index).is_some_and(|id| id.leader_id == ballot);
        let Some(lead) = self.lead.as_mut().filter(|_| self.vote.leader_id == ballot) else { return };
        lead.matched.retain(|(slot, _)| *slot != follower);
        lead.matched.push((follower, index));
        if is_own {
            self.commit(index);
        }
    }

    pub fn matched(&self, follower: Slot) -> Option<u64> {
        self.lead.as_ref()?.matched.iter().find(|(slot, _)| *slot == follower).map(|(_, index)| *index)
    }

    /// The entry after `applied`, if it is committed.
    pub fn next_committed(&self, applied: u64) -> Option<&(Entry, Extent)> {
        self.at(applied + 1).filter(|_| applied < self.committed)
    }

    pub fn take_proposer(&mut self, index: u64) -> Option<oneshot::Sender<Outcome>> {
        Some(self.lead.as_mut()?.proposers.pop_front_if(|(awaited, _)| *awaited == index)?.1)
    }
}
