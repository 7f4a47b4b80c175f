//! Raft's terms and messages. `group::log` has the rules.

use crate::codec::codec;
use crate::command::Proposal;
use crate::layout::Slot;

/// A term and a candidate. These are totally ordered, so "the highest vote" is always defined, and one term can have
/// a second leader after its first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot {
    pub term: u64,
    pub node_id: Slot,
}
codec!(struct Ballot { term, node_id });

impl Ballot {
    /// Rises when a loss is accepted. The log's indexes are then used again, but under terms that no lost disk has seen.
    pub fn era(self) -> u64 {
        self.term >> u32::BITS
    }

    /// In an era after both its own and `known`.
    ///
    /// It names the process that begins the era. A leader of 0.4.0 or earlier does not step down for a ballot in its own name.
    pub fn in_era_after(self, known: u64, node_id: Slot) -> Self {
        Self { term: (self.era().max(known) + 1) << u32::BITS, node_id }
    }
}

/// The highest ballot that a replica has promised to follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Vote {
    pub leader_id: Ballot,
    /// That ballot is known to have won.
    pub committed: bool,
}
codec!(struct Vote { leader_id, committed });

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogId {
    pub leader_id: Ballot,
    pub index: u64,
}
codec!(struct LogId { leader_id, index });

/// The entry that every log is taken to begin with. No entry changes a group's members: a dead replica is replaced
/// in its slot. So a new group and an emptied disk start alike.
pub const ORIGIN: LogId = LogId { leader_id: Ballot { term: 0, node_id: Slot(0) }, index: 0 };

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub log_id: LogId,
    /// Nothing for the blank entry with which a leader begins.
    pub proposal: Option<Proposal>,
}
codec!(struct Entry { log_id, proposal });

impl Entry {
    pub fn body_len(&self) -> usize {
        self.proposal.as_ref().map_or(0, |proposal| proposal.body.data().len())
    }
}

/// Entries that follow `previous`, or with none a heartbeat. `None` stands for [`ORIGIN`] in all these messages.
#[derive(Clone, Debug)]
pub struct Append {
    pub vote: Vote,
    pub previous: Option<LogId>,
    pub committed: Option<LogId>,
    pub entries: Vec<Entry>,
}
codec!(struct Append { vote, previous, committed, entries });

#[derive(Clone, Copy, Debug)]
pub struct VoteRequest {
    pub vote: Vote,
    pub last: Option<LogId>,
    /// The leader that has asked the candidate to take over.
    pub handed_over_by: Option<Vote>,
}
codec!(struct VoteRequest { vote, last, handed_over_by });

#[derive(Clone, Copy, Debug)]
pub struct VoteResponse {
    pub vote: Vote,
    pub is_granted: bool,
    pub last: Option<LogId>,
}
codec!(struct VoteResponse { vote, is_granted, last });
