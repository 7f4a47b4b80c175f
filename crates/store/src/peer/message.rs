//! What store processes say to each other. Each frame is the sender's generation and one of these.

use crate::balance::sizes::Sizes;
use crate::body::Body;
use crate::codec::codec;
use crate::command::{ChunkId, Operation, Outcome, Refusal};
use crate::disk::replay::EntryHead;
use crate::layout::{GroupId, Slot};
use crate::raft::{Append, Ballot, LogId, Vote, VoteRequest, VoteResponse};
use crate::roster::{Generation, Roster};
use crate::seating::Seating;
use crate::state::State;

/// What a replica says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub vote: Vote,
    /// The end of its log.
    pub last: LogId,
    /// The latest entry that it knows it had. This is past `last` if its log is damaged.
    pub had: LogId,
    /// The latest entry that it knows to be committed.
    pub committed: LogId,
    /// Whether it may have acknowledged entries past `had`.
    pub forgetful: bool,
}
codec!(struct Account { vote, last, had, committed, forgetful });

/// Where a replica stood when it stopped, and among whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word {
    pub slot: Slot,
    pub ballot: Ballot,
    pub last: LogId,
    pub members: u128,
    /// Only a keeper of 0.8.0 or earlier looks at this.
    pub seating: u64,
}
codec!(struct Word { slot, ballot, last, members, seating });

/// Drawn at random at each start of a process, so a copy of its disk has another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunId(pub u64);
codec!(struct RunId { 0 });

/// One start of a process in a seat. A later one is greater, and the default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub generation: Generation,
    pub number: u64,
    pub id: RunId,
}
codec!(struct Run { generation, number, id });

/// On what ground a run asks to be listened to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    NotYet,
    /// It takes the place of this run, or of any earlier one.
    Succeeds(Run),
    /// The holder of the other's seat has listened to it before.
    AsBefore,
}
codec!(enum Claim { 1 => NotYet, 2 => Succeeds(run), 3 => AsBefore });

/// What each of two replicas tells the other when they meet. `group::runs` has the rules.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Introduction {
    pub run: Run,
    pub claim: Claim,
    /// The runs that the sender listens to.
    pub known: Vec<(Slot, Run)>,
    /// The sender's ticket for the other's seat.
    pub ticket: u64,
}
codec!(struct Introduction { run, claim, known, ticket });

/// How a process is doing, by its own account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The highest level that its binary supports.
    pub level: u16,
    /// It has caught up since it started, and its disk is not hung.
    pub caught_up: bool,
    /// It is stopping or resting, or its disk is slow or hung.
    pub draining: bool,
    pub low_on_space: bool,
    /// It holds a snapshot, whose chunks everyone should keep.
    pub snapshot_open: bool,
}
codec!(struct Health { level, caught_up, draining, low_on_space, snapshot_open });

/// What a binary of level 2 adds to its [`Health`]. All of it only decides where keys and seats go.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    pub zone: Option<String>,
    /// The bytes of its live chunks, the free bytes on its disk, and its `--min-free`.
    pub used: u64,
    pub free: u64,
    pub min_free: u64,
    /// The version of the seating that it has acted on.
    pub seating: u64,
    /// The groups that it has files of, and those that it has a seat in and has caught up with.
    pub held: Vec<GroupId>,
    pub caught_up: Vec<GroupId>,
    /// The groups that it cannot start without an operator.
    pub held_up: Vec<GroupId>,
}
codec!(struct Profile { zone, used, free, min_free, seating, held, caught_up, held_up });

#[derive(Debug)]
pub enum Request {
    Greet(Roster, Health),
    /// The greeting from level 2 on.
    GreetSeated(Roster, Seating, Health),
    Group(GroupId, ToGroup),
}
codec!(enum Request { 1 => Greet(roster, health), 2 => Group(group, message), 3 => GreetSeated(roster, seating, health) });

impl Request {
    pub fn holds_a_state(&self) -> bool {
        matches!(self, Self::Group(_, ToGroup::Snapshot { .. }))
    }

    /// The group whose log it adds to. Such requests have a link of their own, which that log's thread can serve.
    pub fn feeds(&self) -> Option<GroupId> {
        match self {
            Self::Group(group, ToGroup::Append(append)) if !append.entries.is_empty() => Some(*group),
            _ => None,
        }
    }
}

#[derive(Debug)]
pub enum ToGroup {
    /// Asks for a replica's `Standing` even while it recovers.
    Survey,
    /// Asks for a replica's `Standing` as a voter.
    Confirm,
    Append(Append),
    Vote {
        request: VoteRequest,
        trial: bool,
    },
    Snapshot {
        vote: Vote,
        state: Box<State>,
    },
    HandOver {
        from: Vote,
        to: Slot,
        last: Option<LogId>,
    },
    Execute(Operation),
    Fetch {
        chunk: ChunkId,
        start: u32,
        end: u32,
    },
    Ask(Ask),
    Meet(Box<Introduction>),
}
codec!(enum ToGroup {
    1 => Survey,
    2 => Confirm,
    3 => Append(request),
    4 => Vote { request, trial },
    5 => Snapshot { vote, state },
    6 => HandOver { from, to, last },
    7 => Execute(operation),
    8 => Fetch { chunk, start, end },
    9 => Ask(ask),
    10 => Meet(introduction),
});

impl ToGroup {
    /// Whether only the holder of one of the group's seats may send this.
    pub fn needs_a_seat(&self) -> bool {
        !matches!(self, Self::Execute(_) | Self::Fetch { .. } | Self::Ask(_))
    }
}

/// Questions about a replica's disk. These leave nothing on a disk, so they are asked whatever the store's level.
#[derive(Debug)]
pub enum Ask {
    Account,
    /// Its state, and the heads of the later entries that it has.
    Remains,
    /// The body of an entry that it has not applied.
    Body(LogId),
    Sizes,
    /// These two are `group::parting`'s.
    Keep(u64, Word),
    Vouch(Word),
}
codec!(enum Ask { 1 => Account, 2 => Remains, 3 => Body(id), 4 => Sizes, 6 => Keep(ticket, word), 7 => Vouch(word) });

#[derive(Debug)]
pub enum Reply {
    /// Nothing was done.
    Declined,
    Done,
    Standing {
        vote: Vote,
        last: LogId,
    },
    Matched(Option<LogId>),
    Conflict {
        id: LogId,
        /// Only 0.4.0 and earlier give one.
        hint: Option<Vec<LogId>>,
    },
    Voted(VoteResponse),
    Outcome(Outcome),
    Refused(Refusal),
    Chunk(Option<Body>),
    Account(Account),
    Remains(Box<State>, Vec<EntryHead>),
    /// Answers any greeting.
    GreetedSeated(Box<(Roster, Seating)>, Health, Box<Profile>),
    Sizes(Sizes),
    Met(Box<Introduction>),
}
codec!(enum Reply {
    2 => Declined,
    3 => Done,
    4 => Standing { vote, last },
    5 => Matched(id),
    6 => Conflict { id, hint },
    7 => Voted(response),
    8 => Outcome(outcome),
    9 => Refused(refusal),
    10 => Chunk(body),
    11 => Account(account),
    12 => Remains(state, heads),
    13 => GreetedSeated(roster, health, profile),
    14 => Sizes(sizes),
    16 => Met(introduction),
});

impl Reply {
    pub fn holds_a_state(&self) -> bool {
        matches!(self, Self::Remains(..) | Self::Outcome(Outcome::State(_)))
    }
}
