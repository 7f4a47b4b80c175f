//! What the asker of a scan and a shard's owner say to each other.
//!
//! [`Open`] names one tenure and a [`Scan`]. The owner pins a snapshot and replies with page 0, which for
//! most scans is the last, so they take one round trip. Otherwise the asker pulls further pages by number
//! and closes the cursor. A resent request gets the same page again, so none is lost or counted twice.
//!
//! An owner with no page ready after [`HEARTBEAT`] replies [`Reply::Working`], which uses up a page number.
//! That is how an asker tells a long scan from a dead owner.

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{DecodeError, Epoch, Incarnation, Reader, RollupId, Sequence, ShardId, Writer};
use windlass_catalog::wire::Wire;
use windlass_catalog::{wire_enum, wire_struct};
use windlass_scan::{Frame, Scan, TimeRange};

/// The longest that an owner keeps a request waiting.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A cursor that has not been asked for a page for this long is closed. A join may leave one side unread
/// for as long as the other takes.
pub const CURSOR_LIFETIME: Duration = Duration::from_secs(300);

/// Random, and shared by all the scans of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QueryId(pub u64);

/// Random, and chosen by the asker, so that it can cancel a scan that has not replied yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CursorId(pub u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    Open(Open),
    Next {
        cursor: CursorId,
        page: u64,
    },
    Close {
        cursor: CursorId,
    },
    /// Asks for [`Reply::Segments`].
    Segments {
        shard: ShardId,
        epoch: Epoch,
    },
    /// Asks the owner to carry out every row deletion up to `sequence`, and then reply [`Reply::Purged`]. Sent
    /// only at the level of `RETIRE_DELETES`.
    Purge {
        shard: ShardId,
        epoch: Epoch,
        sequence: Sequence,
    },
    /// Takes the place of [`Request::Open`] from the level of `FOLLOWERS` on.
    Offer(Open, Terms),
    /// Sent from the level of `PIN` on.
    Release(Release),
}

/// How a node is to take a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    pub answerer: Answerer,
    /// Otherwise a scan that proves heavy gets [`Reply::Heavy`].
    pub may_be_heavy: bool,
    /// If this is over 1, so does a long scan that can be cut into parts, and into this many at most.
    pub parts: u16,
}

/// As what a node answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answerer {
    Owner,
    /// It begins to follow the shard if it has to.
    Follower,
    /// The same, but until it has caught up it replies [`Reply::Retry`].
    ReadyFollower,
}

/// Says that segments have been unlisted, and asks for [`Reply::Released`] once the receiver cannot read them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    pub holder: Incarnation,
    /// A catalog from after they were unlisted.
    pub sequence: Sequence,
    /// The shards that wrote them.
    pub writers: Vec<ShardId>,
    /// From the last [`Reply::StillReading`], so that scans which began since are not waited for.
    pub before: Option<u64>,
}

wire_struct!(Terms { answerer, may_be_heavy, parts });
wire_enum!(Answerer { 0 => Owner, 1 => Follower, 2 => ReadyFollower });
wire_struct!(Release { holder, sequence, writers, before });

#[derive(Clone, Debug, PartialEq)]
pub struct Open {
    pub cursor: CursorId,
    pub query: QueryId,
    pub asker: Incarnation,
    pub shard: ShardId,
    pub epoch: Epoch,
    /// The catalog at the query's start, or a later one that erased from the table while this tenure lasted.
    /// Whatever it says to hide must be hidden.
    pub sequence: Sequence,
    /// A snapshot with a higher stamp than this may make the query plan again, so the owner keeps it a
    /// while for that query's next scan of the table.
    pub keep_above: Sequence,
    pub scan: Scan,
    /// From an asker that writes the shard's stream: what the owner would have had to fetch from it. Empty otherwise,
    /// and below the level of `PEER_V3`.
    pub pushed: Bytes,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Page(Page),
    /// Ask for the next page.
    Working,
    /// The tenure is over, as the catalog at this sequence shows, or soon will.
    Moved(Sequence),
    /// The table was dropped, and some of its rows may be gone.
    Dropped,
    /// The owner has too many scans open.
    Busy,
    /// There is no such cursor, or no such page of it.
    Gone,
    /// The scan failed, and another may not.
    Retry(String),
    /// The scan failed for good.
    Failed(String),
    Segments(Vec<SegmentInfo>),
    Purged,
    /// The scan is handed back, as its [`Terms`] allow. It may be cut into parts that begin at these times, which rise.
    Heavy {
        cuts: Vec<i64>,
    },
    Released,
    StillReading {
        before: u64,
    },
}

/// What operators are shown of one segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentInfo {
    /// The shard that lists it. After a split, two do.
    pub shard: ShardId,
    /// Its key in the bucket.
    pub key: String,
    pub bytes: u64,
    pub series: u64,
    pub points: u64,
    pub time: TimeRange,
    /// The oldest format among the `segments` that it stands for, which are several if it is a volume.
    pub format: u8,
    pub segments: u64,
    /// The rollup whose figures it holds, if not raw rows.
    pub rollup: Option<RollupId>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Page {
    /// Random, and the same on all pages of one run of a scan. A late copy of [`Open`] can start a second
    /// run under a closed cursor's ID, and pages of two snapshots must not be mixed.
    pub run: u64,
    /// Nothing in the snapshot was written under a later catalog than this.
    pub stamp: Sequence,
    pub frame: Option<Frame>,
    pub last: bool,
    /// The shard's scans are so much work there that followers would pay. It is said only to a [`Request::Offer`].
    pub is_burdened: bool,
}

// Requests 5, 8 and 80 were sent below the level of followers. Their senders take a failure for a refusal.
const BURDENED_PAGE: u8 = 71;
const OPEN_WITH_ROWS: u8 = 7;
/// The terms, and then a whole [`Request::Open`].
const OFFER: u8 = 9;

impl Request {
    pub fn encode(&self) -> Bytes {
        let pushed = if let Self::Open(open) | Self::Offer(open, _) = self { &open.pushed[..] } else { &[] };
        let mut out = Vec::with_capacity(512 + pushed.len());
        if let Self::Offer(_, terms) = self {
            out.put_u8(OFFER);
            terms.put(&mut out);
        }
        match self {
            Self::Release(release) => {
                out.put_u8(10);
                release.put(&mut out);
            }
            Self::Open(open) | Self::Offer(open, _) => {
                out.put_u8(if pushed.is_empty() { 1 } else { OPEN_WITH_ROWS });
                out.put_u64(open.cursor.0);
                out.put_u64(open.query.0);
                out.put_varint(open.asker);
                out.put_varint(open.shard);
                out.put_varint(open.epoch);
                out.put_varint(open.sequence);
                out.put_varint(open.keep_above);
                open.scan.encode(&mut out);
                if !pushed.is_empty() {
                    out.put_bytes(pushed);
                }
            }
            Self::Next { cursor, page } => {
                out.put_u8(2);
                out.put_u64(cursor.0);
                out.put_varint(*page);
            }
            Self::Close { cursor } => {
                out.put_u8(3);
                out.put_u64(cursor.0);
            }
            Self::Purge { shard, epoch, sequence } => {
                out.put_u8(6);
                out.put_varint(*shard);
                out.put_varint(*epoch);
                out.put_varint(*sequence);
            }
            Self::Segments { shard, epoch } => {
                out.put_u8(4);
                out.put_varint(*shard);
                out.put_varint(*epoch);
            }
        }
        out.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut Reader::new(bytes);
        let request = match input.u8()? {
            OFFER => {
                let terms = Terms::take(input)?;
                Self::Offer(Open::decode(input.u8()?, input)?, terms)
            }
            10 => Self::Release(Release::take(input)?),
            2 => Self::Next { cursor: CursorId(input.u64()?), page: input.varint()? },
            3 => Self::Close { cursor: CursorId(input.u64()?) },
            4 => Self::Segments { shard: input.varint()?, epoch: input.varint()? },
            6 => Self::Purge { shard: input.varint()?, epoch: input.varint()?, sequence: input.varint()? },
            kind => Self::Open(Open::decode(kind, input)?),
        };
        input.finish().map(|()| request)
    }
}

impl Open {
    fn decode(kind: u8, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if !matches!(kind, 1 | OPEN_WITH_ROWS) {
            return Err(DecodeError("unknown kind of scan request"));
        }
        Ok(Self {
            cursor: CursorId(input.u64()?),
            query: QueryId(input.u64()?),
            asker: input.varint()?,
            shard: input.varint()?,
            epoch: input.varint()?,
            sequence: input.varint()?,
            keep_above: input.varint()?,
            scan: Scan::decode(input)?,
            pushed: if kind == OPEN_WITH_ROWS {
                Bytes::copy_from_slice(input.bytes()?)
            } else {
                Bytes::new()
            },
        })
    }
}

impl Reply {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        match self {
            Self::Page(page) => {
                out.put_u8(if page.is_burdened { BURDENED_PAGE } else { 1 });
                out.put_u64(page.run);
                out.put_varint(page.stamp);
                out.put_bool(page.last);
                out.put_option(page.frame.as_ref(), |out, frame| frame.encode(out));
            }
            Self::Working => out.put_u8(2),
            Self::Moved(sequence) => {
                out.put_u8(3);
                out.put_varint(*sequence);
            }
            Self::Dropped => out.put_u8(4),
            Self::Busy => out.put_u8(5),
            Self::Gone => out.put_u8(6),
            Self::Retry(reason) => {
                out.put_u8(7);
                out.put_str(reason);
            }
            Self::Failed(reason) => {
                out.put_u8(8);
                out.put_str(reason);
            }
            Self::Purged => out.put_u8(10),
            Self::Heavy { cuts } => {
                out.put_u8(11);
                Wire::put(cuts, &mut out);
            }
            Self::Released => out.put_u8(12),
            Self::StillReading { before } => {
                out.put_u8(13);
                out.put_varint(*before);
            }
            Self::Segments(segments) => {
                // Any other format means that the level has risen, so the asker knows the longer reply.
                let is_plain = segments.iter().all(|it| (it.format, it.segments, it.rollup) == (1, 1, None));
                out.put_u8(if is_plain { 9 } else { SEGMENTS_WITH_FORMATS });
                out.put_list(segments, |out, segment| segment.encode(out, is_plain));
            }
        }
        out.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut Reader::new(bytes);
        let reply = match input.u8()? {
            kind @ (1 | BURDENED_PAGE) => Self::Page(Page {
                is_burdened: kind == BURDENED_PAGE,
                run: input.u64()?,
                stamp: input.varint()?,
                last: input.bool()?,
                frame: input.option(Frame::decode)?,
            }),
            2 => Self::Working,
            3 => Self::Moved(input.varint()?),
            4 => Self::Dropped,
            5 => Self::Busy,
            6 => Self::Gone,
            7 => Self::Retry(input.str()?.to_owned()),
            8 => Self::Failed(input.str()?.to_owned()),
            9 => Self::Segments(input.list(|input| SegmentInfo::decode(input, true))?),
            SEGMENTS_WITH_FORMATS => Self::Segments(input.list(|input| SegmentInfo::decode(input, false))?),
            10 => Self::Purged,
            11 => Self::Heavy { cuts: Wire::take(input)? },
            12 => Self::Released,
            13 => Self::StillReading { before: input.varint()? },
            _ => return Err(DecodeError("unknown kind of scan reply")),
        };
        input.finish().map(|()| reply)
    }
}

/// The kind of [`Reply::Segments`] that is sent from the level of `SEGMENT_V2` on.
const SEGMENTS_WITH_FORMATS: u8 = 20;

impl SegmentInfo {
    fn encode(&self, out: &mut Vec<u8>, is_plain: bool) {
        out.put_varint(self.shard);
        out.put_str(&self.key);
        [self.bytes, self.series, self.points].into_iter().for_each(|number| out.put_varint(number));
        out.put_i64(self.time.min);
        out.put_i64(self.time.max);
        if !is_plain {
            out.put_u8(self.format);
            out.put_varint(self.segments);
            out.put_option(self.rollup, |out, id| out.put_varint(id));
        }
    }

    fn decode(input: &mut Reader<'_>, is_plain: bool) -> Result<Self, DecodeError> {
        Ok(Self {
            shard: input.varint()?,
            key: input.str()?.to_owned(),
            bytes: input.varint()?,
            series: input.varint()?,
            points: input.varint()?,
            time: TimeRange { min: input.i64()?, max: input.i64()? },
            format: if is_plain { 1 } else { input.u8()? },
            segments: if is_plain { 1 } else { input.varint()? },
            rollup: if is_plain { None } else { input.option(Reader::varint)? },
        })
    }
}
