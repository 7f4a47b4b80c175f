//! What logs say to each other.

use bytes::Bytes;
use windlass_base::{Incarnation, Sequence};
use windlass_catalog::{Intent, Refusal, wire_enum, wire_struct};

use crate::repair::Damage;

/// A request to `Service::Log`. Each is answered with a [`Reply`], which for a push or a repair says nothing.
#[derive(Debug, PartialEq)]
pub(crate) enum Request {
    Commit(Batch),
    /// A new entry, to be passed on to the members after the receiver, up to and including `through`.
    Push {
        entry: Bytes,
        through: Incarnation,
    },
    /// Repair this in your bucket. This and the requests below are sent from the level of `PEER_V2`.
    Repair(Damage),
    /// For a gatherer, to be passed on among its own wishes.
    Gather {
        have: Sequence,
        wishes: Vec<Ask>,
    },
    /// For the coordinator. Wishes need no order, so the header's channel and number mean nothing.
    Grant {
        header: Header,
        wishes: Vec<Ask>,
    },
    /// Answered with [`Reply::Again`] once the receiver has the entry `through`.
    Fetch {
        have: Sequence,
        through: Sequence,
    },
    /// The keys of the entries before `kept` are about to be freed. Sent from the level of `PACKED_LOG`.
    Promise {
        kept: Sequence,
    },
}

/// An encoded intent. Gatherers compare and pass on its bytes, and one that cannot be read is refused alone.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Ask {
    /// For a wish, the last entry that its asker had.
    pub seen: Sequence,
    pub intent: Bytes,
}

/// What became of an [`Ask`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Outcome {
    Granted,
    Refused(Refusal),
    /// The wish was not judged, and its intent must be sent as an order.
    Outdated,
}

impl Outcome {
    /// Why it was refused if it was, or `None` if it was not judged.
    pub fn into_verdict(self) -> Option<Option<Refusal>> {
        match self {
            Self::Granted => Some(None),
            Self::Refused(refusal) => Some(Some(refusal)),
            Self::Outdated => None,
        }
    }
}

impl From<Option<Refusal>> for Outcome {
    fn from(refusal: Option<Refusal>) -> Self {
        refusal.map_or(Self::Granted, Self::Refused)
    }
}

/// Some of one node's intents.
#[derive(Debug, PartialEq)]
pub(crate) struct Batch {
    pub header: Header,
    pub intents: Vec<Intent>,
}

/// Who a batch is from and for.
///
/// A batch that timed out is sent again, and the first copy may surface much later, when it would undo
/// what was done since: recreate a dropped table, say, or end a hold. So a batch is good only for one
/// member in one term, and only if no later batch from its sender has left the queue.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Header {
    /// `None` for a joiner that commits for itself.
    pub to: Option<Incarnation>,
    pub term: Sequence,
    pub role: Role,
    /// `None` for a joiner.
    pub sender: Option<Incarnation>,
    /// Identifies the sending log, member or not.
    pub channel: u64,
    /// Counts up within a channel.
    pub number: u64,
    /// The last entry that the sender has.
    pub have: Sequence,
}

/// In what capacity the receiver is asked to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Coordinator,
    /// The coordinator is silent: commit, and take its place.
    Successor,
    /// The sender reaches nobody, and commits for itself without taking the role.
    Guest,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Reply {
    /// For each intent, why it was refused, if it was.
    Judged {
        refusals: Vec<Option<Refusal>>,
        news: News,
    },
    /// Catch up, and send it again to whoever should have it then.
    Again(News),
    /// That incarnation is not here.
    Gone,
    /// For wishes, in place of `Judged`.
    Outcomes {
        outcomes: Vec<Outcome>,
        news: News,
    },
    /// The wishes were turned away, and should not be sent again at once.
    Busy,
    Promised {
        member: Incarnation,
    },
}

/// How far one node's log goes, and the entries that another lacks. [`crate::Log::learn`] takes it in.
///
/// `Service::Tail` takes the asker's sequence and answers `Option<News>`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct News {
    pub sequence: Sequence,
    /// The first of the entries that the asker lacks. It gets any others by a push, or by asking again.
    pub(crate) entries: Vec<Bytes>,
}

wire_enum!(Request {
    1 => Commit(batch),
    2 => Push { entry, through },
    3 => Repair(damage),
    4 => Gather { have, wishes },
    5 => Grant { header, wishes },
    6 => Fetch { have, through },
    7 => Promise { kept },
});
wire_struct!(Ask { seen, intent });
wire_enum!(Outcome { 0 => Granted, 1 => Refused(refusal), 2 => Outdated });
wire_struct!(Batch { header, intents });
wire_struct!(Header { to, term, role, sender, channel, number, have });
wire_enum!(Role { 1 => Coordinator, 2 => Successor, 3 => Guest });
wire_enum!(Reply {
    1 => Judged { refusals, news },
    2 => Again(news),
    3 => Gone,
    4 => Outcomes { outcomes, news },
    5 => Busy,
    6 => Promised { member },
});
wire_struct!(News { sequence, entries });

#[cfg(test)]
mod tests {
    use windlass_catalog::Change;
    use windlass_catalog::checkpoint::RunId;
    use windlass_catalog::wire::Wire;

    use super::*;

    fn pinned<T: for<'a> Wire<'a> + PartialEq + std::fmt::Debug>(message: T, bytes: &[u8]) {
        assert_eq!(message.encode(), bytes);
        assert_eq!(T::decode(bytes), Ok(message));
        for at in 0..bytes.len() {
            assert!(T::decode(&bytes[..at]).is_err());
            for value in 0..=u8::MAX {
                let mut mutated = bytes.to_vec();
                mutated[at] = value;
                let _ = T::decode(&mutated);
            }
        }
    }

    #[test]
    fn messages_keep_their_bytes_and_survive_mutation() {
        for (role, tag) in [(Role::Coordinator, 1), (Role::Successor, 2), (Role::Guest, 3)] {
            let (to, sender, term, have) = (Some(Incarnation(4)), None, Sequence(5), Sequence(8));
            let header = Header { to, term, role, sender, channel: 6, number: 7, have };
            let batch = Batch { header, intents: vec![Change::Hold.into()] };
            pinned(Request::Commit(batch), &[1, 1, 4, 5, tag, 0, 6, 7, 8, 1, 1, 13]);
            let wishes = || vec![Ask { seen: Sequence(2), intent: "i".into() }];
            pinned(
                Request::Grant { header, wishes: wishes() },
                &[5, 1, 4, 5, tag, 0, 6, 7, 8, 1, 2, 1, b'i'],
            );
            pinned(Request::Gather { have, wishes: wishes() }, &[4, 8, 1, 2, 1, b'i']);
        }
        pinned(Request::Push { entry: "e".into(), through: Incarnation(9) }, &[2, 1, b'e', 9]);
        let run = RunId { generation: 4, nonce: 5 };
        pinned(Request::Repair(Damage::Entry(Sequence(4))), &[3, 1, 4]);
        pinned(Request::Repair(Damage::Root), &[3, 2]);
        pinned(Request::Repair(Damage::Run(run)), &[3, 3, 4, 5]);
        let news = || News { sequence: Sequence(300), entries: vec!["e".into()] };
        let judged = Reply::Judged { refusals: vec![None, Some(Refusal::Held)], news: news() };
        pinned(judged, &[1, 2, 0, 1, 10, 0xac, 2, 1, 1, b'e']);
        pinned(Reply::Again(news()), &[2, 0xac, 2, 1, 1, b'e']);
        pinned(Reply::Gone, &[3]);
        let outcomes = vec![Outcome::Granted, Outcome::Refused(Refusal::Held), Outcome::Outdated];
        pinned(Reply::Outcomes { outcomes, news: news() }, &[4, 3, 0, 1, 10, 2, 0xac, 2, 1, 1, b'e']);
        pinned(Reply::Busy, &[5]);
        pinned(Request::Promise { kept: Sequence(1) }, &[7, 1]);
        pinned(Reply::Promised { member: Incarnation(2) }, &[6, 2]);
        pinned(Request::Fetch { have: Sequence(1), through: Sequence(2) }, &[6, 1, 2]);
        pinned(Some(news()), &[1, 0xac, 2, 1, 1, b'e']);
    }
}
