//! The types that openraft is instantiated with, and our own encodings of the library's messages.

use openraft::impls::leader_id_adv;
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};
use openraft::type_config::alias::EntryOf;
use openraft::{EmptyNode, EntryPayload};

use crate::codec::{Codec, Encoder, Malformed, codec};
use crate::command::{Outcome, Proposal};
use crate::layout::Slot;

openraft::declare_raft_types!(pub Types: D = Proposal, R = Outcome, NodeId = Slot, Node = EmptyNode);

/// A term and a candidate. These are totally ordered, so "the highest vote" is always defined.
pub type Ballot = leader_id_adv::LeaderId<u64, Slot>;
pub type Vote = openraft::Vote<Ballot>;
pub type LogId = openraft::LogId<Ballot>;
pub type Entry = EntryOf<Types>;

/// The entry that every log is taken to begin with. It stands for the group's membership, which never
/// changes: a dead replica is replaced in its slot. So a new group and an emptied disk start alike.
pub const ORIGIN: LogId = LogId { leader_id: Ballot { term: 0, node_id: Slot(0) }, index: 0 };

codec!(struct Ballot { term, node_id });
codec!(struct Vote { leader_id, committed });
codec!(struct LogId { leader_id, index });
codec!(struct AppendEntriesRequest<Types> { vote, prev_log_id, leader_commit, entries });
codec!(struct VoteRequest<Types> { vote, last_log_id, leadership_transfer_from });
codec!(struct VoteResponse<Types> { vote, vote_granted, last_log_id });

/// What an entry proposes; nothing for the blank entry that opens a term.
pub fn proposal(entry: &Entry) -> Option<&Proposal> {
    match &entry.payload {
        EntryPayload::Normal(proposal) => Some(proposal),
        EntryPayload::Blank => None,
        EntryPayload::Membership(_) => unreachable!("membership never changes"),
    }
}

pub fn entry(log_id: LogId, proposal: Option<Proposal>) -> Entry {
    Entry { log_id, payload: proposal.map_or(EntryPayload::Blank, EntryPayload::Normal) }
}

pub fn body_len(entry: &Entry) -> usize {
    proposal(entry).map_or(0, |proposal| proposal.body.data().len())
}

impl Codec for Entry {
    fn put(&self, out: &mut Encoder) {
        self.log_id.put(out);
        proposal(self).cloned().put(out);
    }
    fn get(input: &mut bytes::Bytes) -> Result<Self, Malformed> {
        Ok(entry(Codec::get(input)?, Codec::get(input)?))
    }
}
