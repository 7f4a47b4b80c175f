//! What receivers and owners say to a stream's writer, and what that asks of others.
//!
//! # Why batches have IDs
//!
//! A batch is sent, seems lost, is sent again and is acknowledged. The client then overwrites one of its points,
//! and the first copy finally arrives and undoes that. So an ID is good for one generation, whose writer judges it
//! once. A later generation never takes it. It only looks whether the batch is in a slot of the earlier one.

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{DatabaseId, Incarnation, Sequence, ShardId, StreamId, StreamPosition};
use windlass_catalog::wire::Wire;
use windlass_catalog::{ShardRange, TokenHash, wire_enum, wire_struct};
use windlass_log::News;

use crate::slot::Part;

/// A question about one generation of a stream.
#[derive(Clone, Debug, PartialEq)]
pub struct Request<'a> {
    pub stream: StreamId,
    pub generation: u64,
    /// The sender's catalog, which shows that generation or a later one.
    pub sequence: Sequence,
    pub ask: Ask<'a>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Ask<'a> {
    /// Answered with [`Reply::Judged`].
    Append(Append<'a>),
    /// Answered with [`Reply::Rows`]. With `barrier`, every slot stamped below the request's sequence settles first.
    Fetch { wants: Vec<Want>, barrier: bool },
    /// Says how far an owner's shards are flushed, and is answered with [`Reply::Due`] once something is.
    Due { owner: Incarnation, report: Report },
    /// Answered with [`Reply::Alive`].
    Ping,
    /// Asks the writer of a generation that has ended for the indexes of settled slots. Answered with [`Reply::Indexes`].
    Indexes,
    /// Like [`Self::Append`], with a text for the writer's [`crate::Parser`] in place of parts.
    Text { append: Append<'a>, text: &'a [u8] },
    /// From a writer to a receiver, about batches that may have come too late. Answered with [`Reply::Awaited`].
    Awaited { receiver: Incarnation, ids: Vec<u64> },
    /// Asks a peer to pass an [`Self::Awaited`] on, and its reply back.
    Relay { to: Incarnation, request: &'a [u8] },
    /// From a writer that has shards to give away. Answered with [`Reply::Alive`] if the store works there.
    TryStore,
    /// From a writer of release 0.8.1 that cannot use the store: take my place. The slots before `settled` have.
    Relieve { settled: u64 },
    /// Like [`Self::Fetch`], from a follower, so it says nothing of the owner's progress.
    Follow { wants: Vec<Want> },
    /// All of a database's rows from a slot on. Answered with [`Reply::Watched`].
    Watch { database: DatabaseId, from: u64, until: Until },
    /// Where the slots end that are stamped below an entry. Answered with [`Reply::End`].
    End { below: Sequence },
    /// An [`Self::Append`] or an [`Self::Text`] that is refused once this token is revoked. Sent from the level of
    /// `SIGNED_BATCHES` on.
    Signed { token: TokenHash, append: Append<'a>, text: Option<&'a [u8]> },
}

/// What the writer waits for before it answers an [`Ask::Watch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Until {
    Now,
    /// The slots that are in flight.
    Settled,
    /// Some of the wanted rows, for a few seconds at most.
    Rows,
}

/// Rows of one database, saved all together or not at all.
#[derive(Clone, Debug, PartialEq)]
pub struct Append<'a> {
    pub receiver: Incarnation,
    pub id: u64,
    /// The receiver has finished with every batch of a lower ID and will not send it again.
    pub low_water: u64,
    /// The batch is in no slot before this, and neither is any write that was sent after its client stopped waiting.
    pub not_before: u64,
    /// How long the client has already waited. The writer lingers that much less.
    pub waited: Duration,
    pub database: DatabaseId,
    /// A catalog in which every ID in the rows is live.
    pub stamp: Sequence,
    pub parts: Vec<(ShardRange, &'a [u8])>,
}

/// What an owner tells a writer of its shards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// For those that have news: the place before which every row is in a segment.
    pub flushed: Vec<(ShardId, StreamPosition)>,
    /// All that cannot go on, for damage, and should take no writes.
    pub halted: Vec<ShardId>,
}

/// The rows of a range, from a slot on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    pub database: DatabaseId,
    pub range: ShardRange,
    pub from: u64,
}

impl Want {
    pub(crate) fn all_of(database: DatabaseId, from: u64) -> Self {
        Self { database, range: ShardRange::ALL, from }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply<'a> {
    /// `verdict` is a [`windlass_batch::Verdict`]'s code, and `sequence` a catalog that shows its cause.
    Judged {
        verdict: u16,
        sequence: Sequence,
        settled: u64,
        /// Batches are queueing for a slot, so the receiver should send fewer at a time.
        congested: bool,
    },
    /// One answer for each want. Every write that was acknowledged before the request lies before `settled`.
    Rows {
        settled: u64,
        news: News,
        answers: Vec<Answer<'a>>,
    },
    /// Shards that have rows waiting, with how many bytes, and shards that should be flushed.
    Due {
        waiting: Vec<(ShardId, u64)>,
        overdue: Vec<ShardId>,
    },
    /// Nobody reads the load, which is always 0.
    Alive {
        load_percent: u64,
    },
    /// Any of them, each an encoded [`crate::slot::SlotIndex`].
    Indexes(Vec<&'a [u8]>),
    /// Those of the batches whose clients still wait.
    Awaited(Vec<u64>),
    End(crate::End),
    /// `rows` is a [`Self::Rows`]. No slot that had not settled by then is stamped below `horizon`.
    Watched {
        horizon: Sequence,
        rows: &'a [u8],
    },
    /// `judged` is a [`Self::Judged`] that saves nothing. Only a text that asks its parser for a remark gets one.
    Remarked {
        remark: &'a [u8],
        judged: &'a [u8],
    },
    /// There is no answer here, and the catalog at this sequence may say why.
    Elsewhere(Sequence),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Answer<'a> {
    /// All the wanted rows before slot `through`, in write order.
    Found { through: u64, pieces: Vec<Offer<'a>> },
    /// The floor has passed the first slot wanted.
    Trimmed,
    /// This slot may hold wanted rows, and nothing says which.
    Hole { generation: u64, slot: u64 },
}

/// One part of one slot.
#[derive(Clone, Debug, PartialEq)]
pub struct Offer<'a> {
    pub slot: u64,
    pub stamp: Sequence,
    /// No owner has fetched it before.
    pub fresh: bool,
    pub source: Source<'a>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source<'a> {
    /// Its rows in the wanted range.
    Inline(&'a [u8]),
    /// The writer no longer has it in memory.
    Stored { generation: u64, offset: u64, part: Part },
}

wire_struct!(Request<'a> { stream, generation, sequence, ask });
wire_struct!(Append<'a> { receiver, id, low_water, not_before, waited, database, stamp, parts });
wire_struct!(Report { flushed, halted });
wire_struct!(Want { database, range, from });
wire_struct!(Offer<'a> { slot, stamp, fresh, source });
wire_enum!(Until { 1 => Now, 2 => Settled, 3 => Rows });
wire_enum!(Source<'a> { 1 => Inline(rows), 2 => Stored { generation, offset, part } });
wire_enum!(Answer<'a> { 1 => Found { through, pieces }, 2 => Trimmed, 3 => Hole { generation, slot } });
wire_enum!(Ask<'a> {
    1 => Append(append),
    2 => Fetch { wants, barrier },
    3 => Due { owner, report },
    4 => Ping,
    // 5 and 6 were sent below level 84.
    20 => Indexes,
    21 => Text { append, text },
    22 => Awaited { receiver, ids },
    23 => Relay { to, request },
    30 => TryStore,
    31 => Relieve { settled },
    71 => Follow { wants },
    91 => Watch { database, from, until },
    90 => End { below },
    102 => Signed { token, append, text },
});
wire_enum!(Reply<'a> {
    1 => Judged { verdict, sequence, settled, congested },
    2 => Rows { settled, news, answers },
    3 => Due { waiting, overdue },
    4 => Alive { load_percent },
    5 => Elsewhere(sequence),
    20 => Indexes(indexes),
    21 => Awaited(ids),
    91 => Watched { horizon, rows },
    90 => End(end),
    103 => Remarked { remark, judged },
});

/// Encodes a message that holds about `payload` bytes of rows, without growing its buffer.
pub(crate) fn bytes_of<'a>(message: &impl Wire<'a>, payload: usize) -> Bytes {
    const HEADER_BYTES: usize = 128;
    let mut out = Vec::with_capacity(HEADER_BYTES + payload);
    message.put(&mut out);
    out.into()
}
