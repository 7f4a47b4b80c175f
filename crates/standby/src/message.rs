//! What the nodes of two sites say to each other, and a standby's among themselves. All of it is frozen.

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{Sequence, ShardId, StreamPosition};
use windlass_catalog::{Deed, Promotion, SiteId, SiteNode, Standby, wire_enum, wire_struct};

pub use crate::cut::Cut;

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// To any node. Answered with [`Reply::Report`].
    Report,
    /// To the primary, as are the next nine. Answered with [`Reply::Offer`] or [`Reply::HandedOver`].
    Cut(Wish),
    /// Answered with [`Reply::Entries`], which may stop short.
    Entries { first: Sequence, last: Sequence },
    /// Answered with [`Reply::Objects`], which may stop short.
    Objects(Vec<String>),
    /// Answered with [`Reply::Listing`].
    List(String),
    /// Answered with [`Reply::Reels`].
    Reels(Sequence),
    /// Take no more writes for a moment.
    Yield { to: SiteId, nonce: u64 },
    /// From a standby that has the whole of a site that has yielded. Answered with [`Reply::HandedOver`].
    HandOver { to: SiteId, after: Sequence, ends: Vec<StreamPosition> },
    /// The same, with who has ordered it. From the level of `WITHDRAWALS` on, as is the next.
    HandOverFor { to: SiteId, after: Sequence, ends: Vec<StreamPosition>, author: Deed },
    /// Names a standby's last entry, and that one's hash. Answered with [`Reply::Entries`], which is empty if it has them all.
    EntriesAfter((Sequence, u64)),
    /// The same from the level of `REPRIEVE` on, answered with [`Reply::Skimmed`].
    Skim((Sequence, u64)),
    /// From a standby's leader to one of its nodes: fetch these and store them. Answered with [`Reply::Gone`].
    Copy { from: String, keys: Vec<String> },
    /// From such a node to the leader, with the number of the oldest cut that it reads. Answered with [`Reply::Report`].
    Beat { run: u64, oldest: u64 },
}

/// A standby's request for a cut.
#[derive(Clone, Debug, PartialEq)]
pub struct Wish {
    pub standby: Standby,
    /// Its last entry, and that one's hash.
    pub has: (Sequence, u64),
    /// An earlier cut, whose manifests may be used again where they still suit.
    pub base: Option<Cut>,
    /// Every manifest is to be as new as the cut allows.
    pub is_thorough: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    pub cut: Cut,
    /// The first of those that the standby lacks.
    pub entries: Vec<Bytes>,
    /// Those that its base does not name.
    pub manifests: Vec<(ShardId, Bytes)>,
    pub nodes: Vec<SiteNode>,
}

/// Of some entries, the records that tell of withdrawals.
#[derive(Clone, Debug, PartialEq)]
pub struct Skimmed {
    /// Those that have any, each with its sequence and wall time.
    pub entries: Vec<((Sequence, i64), Bytes)>,
    /// The last that was read, and its hash.
    pub last: (Sequence, u64),
    pub is_end: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// `None` at a primary.
    pub standby: Option<SiteId>,
    pub promotions: Vec<Promotion>,
    /// At most how far a standby is behind, and [`Cut::as_of`].
    pub lag: Option<(Duration, i64)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Done,
    Report(Report),
    Offer(Offer),
    /// The entry by which the asker is the primary.
    HandedOver(Bytes),
    Entries(Vec<Bytes>),
    Objects(Vec<Option<Bytes>>),
    /// Keys and sizes.
    Listing(Vec<(String, u64)>),
    /// As [`windlass_cuts::Past::runs_since`] gives them.
    Reels(Vec<Vec<(String, Vec<String>)>>),
    /// The keys that the primary no longer has.
    Gone(Vec<String>),
    Unavailable(String),
    Refused(String),
    Skimmed(Skimmed),
}

wire_struct!(Wish { standby, has, base, is_thorough });
wire_struct!(Offer { cut, entries, manifests, nodes });
wire_struct!(Skimmed { entries, last, is_end });
wire_struct!(Report { standby, promotions, lag });
wire_enum!(Request {
    1 => Report,
    2 => Cut(wish),
    3 => Entries { first, last },
    4 => Objects(keys),
    5 => List(directory),
    6 => Yield { to, nonce },
    7 => HandOver { to, after, ends },
    8 => Copy { from, keys },
    9 => Beat { run, oldest },
    10 => Reels(since),
    11 => HandOverFor { to, after, ends, author },
    12 => EntriesAfter(has),
    13 => Skim(has),
});
wire_enum!(Reply {
    1 => Done,
    2 => Report(report),
    3 => Offer(offer),
    4 => HandedOver(entry),
    5 => Entries(entries),
    6 => Objects(bodies),
    7 => Listing(listed),
    8 => Gone(keys),
    9 => Unavailable(why),
    10 => Refused(why),
    11 => Reels(runs),
    12 => Skimmed(skimmed),
});

/// The contents of a reply, if it is of this kind.
macro_rules! contents {
    ($reply:expr, $kind:ident) => {
        match $reply {
            $crate::message::Reply::$kind(contents) => Ok(contents),
            _ => Err($crate::unavailable("a node gave the wrong kind of reply")),
        }
    };
}
pub(crate) use contents;
