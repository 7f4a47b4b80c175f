//! The keys and bytes of slots and seals.
//!
//! ```text
//! key     wal/sSTREAM/GENERATION-SLOT
//! slot    header | head length u32 | head | the rows of each part, back to back
//! head    stream | generation | salvaged | indexes of earlier slots | its own index | [trail]
//! trail   since | for each range: database | range | its last slot
//! index   slot | stamp | settled | where its rows begin | batch IDs | parts
//! part    database | range | length | CRC-32 of its rows
//! seal    header alone
//! ```
//!
//! The header's checksum ends with the head, and each part has its own, so a flipped bit stops one shard. Every slot
//! repeats the index of the one before, so that it is known whose rows a lost slot held. One slot in
//! [`SUMMARY_SLOTS`] repeats all those since the last such, so that a new writer reads few heads. The second
//! form adds the [`Trail`], which tells whose rows a longer run of lost slots held.

pub mod landmark;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use windlass_base::{ClusterId, DatabaseId, DecodeError, Incarnation, Reader, SEAL_HEADER_BYTES, Seal};
use windlass_base::{Level, SealError, Sequence, StreamId, Writer};
use windlass_batch::{Form, Packed};
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::records::{DENSE_ROWS, NUMBERED_ROWS, SLOT_V2, STREAM_V1};
use windlass_catalog::wire::Wire;
use windlass_catalog::{ShardRange, Stream, wire_struct};

pub const SUMMARY_SLOTS: u64 = 64;
/// The length of a seal. Every slot is longer.
pub const SEAL_BYTES: u64 = SEAL_HEADER_BYTES as u64;
const HEAD_AT: usize = SEAL_HEADER_BYTES + size_of::<u32>();
/// Enough of a slot to hold its head, nearly always, and the same for a summary.
const USUAL_HEAD_BYTES: u64 = 8 << 10;
const USUAL_SUMMARY_BYTES: u64 = 48 << 10;
/// How long a get of a listed slot may fail before a second listing is asked instead.
pub(crate) const ROT_PATIENCE: Duration = Duration::from_millis(500);

/// Which object this is. It is stored inside, so that one filed under the wrong key is noticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotId {
    pub stream: StreamId,
    pub generation: u64,
    pub slot: u64,
}

/// What one slot holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotIndex {
    pub slot: u64,
    /// The catalog under which it was cut. A row deletion covers the slots stamped below it.
    pub stamp: Sequence,
    /// Every slot before this one had settled when it was cut. So a hole there is damage, and never an end.
    pub settled: u64,
    /// Where the first part begins. A slot's own index is stored with 0.
    pub rows_at: u32,
    /// Each batch's receiver and ID.
    pub batches: Vec<(Incarnation, u64)>,
    pub parts: Vec<Part>,
}

/// All of a slot's rows that were sent for one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub database: DatabaseId,
    pub range: ShardRange,
    pub length: u32,
    pub checksum: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub stream: StreamId,
    pub generation: u64,
    /// An operator has given up on what it lost. Its own index then overrules every other copy. From the level of `FEED`,
    /// that has an empty part for each that may have been lost.
    pub salvaged: bool,
    pub earlier: Vec<SlotIndex>,
    pub own: SlotIndex,
    /// With this, it is stored in the second form.
    pub trail: Option<Trail>,
}

/// The ranges that the slots before one had rows for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trail {
    /// It leaves out no range that has rows in this slot or a later one.
    pub since: u64,
    /// Each with the last of those slots.
    pub ranges: Vec<((DatabaseId, ShardRange), u64)>,
}

wire_struct!(SlotIndex { slot, stamp, settled, rows_at, batches, parts });
wire_struct!(Part { database, range, length, checksum });
wire_struct!(Trail { since, ranges });

/// Why an object is not the slot that its key names.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("it is missing")]
    Missing,
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

pub(crate) const WAL: &str = "wal/";
/// How every stream's keys begin. Release 0.3.0 takes `wal/NUMBER/` for a node's folder, hence the letter.
pub(crate) const STREAMS: &str = "wal/s";

/// The folder of a stream.
pub fn directory(stream: StreamId) -> String {
    format!("{STREAMS}{stream}/")
}

impl SlotId {
    /// A settled slot that is not below the stream's floor.
    pub fn of(stream: &Stream, slot: u64) -> Self {
        Self { stream: stream.id, generation: stream.generation_of(slot).number, slot }
    }

    pub fn key(&self) -> String {
        format!("{STREAMS}{}/{:010}-{:016}", self.stream, self.generation, self.slot)
    }

    pub fn parse(key: &str) -> Option<Self> {
        let (stream, name) = key.strip_prefix(STREAMS)?.split_once('/')?;
        let (generation, slot) = name.split_once('-')?;
        let stream = StreamId(stream.parse().ok()?);
        Some(Self { stream, generation: generation.parse().ok()?, slot: slot.parse().ok()? })
    }

    pub fn is_summary(&self) -> bool {
        self.slot % SUMMARY_SLOTS == SUMMARY_SLOTS - 1
    }

    pub(crate) async fn is_stored(self, bucket: &Bucket) -> Result<bool, StoreError> {
        Ok(self.read(bucket, 0..1).await?.is_some())
    }

    /// Whether a listing has invented the slot. Of one that has rotted, MinIO answers each get with an error.
    pub(crate) async fn is_denied(self, bucket: &Bucket) -> Result<bool, StoreError> {
        match self.is_stored(&bucket.with_patience(ROT_PATIENCE)).await {
            Ok(is_stored) => Ok(!is_stored),
            Err(_) => Ok(!self.is_listed(bucket).await?),
        }
    }

    pub(crate) async fn is_listed(self, bucket: &Bucket) -> Result<bool, StoreError> {
        let (key, before) = (self.key(), self.slot.checked_sub(1).map(|slot| Self { slot, ..self }.key()));
        Ok(bucket.list(&directory(self.stream), before.as_deref()).await?.iter().any(|it| it.key == key))
    }

    /// Reads the slot's head, and no more of it than that takes.
    pub async fn read_head(
        self,
        bucket: &Bucket,
        cluster: ClusterId,
    ) -> Result<Result<Head, Damage>, StoreError> {
        let guess = if self.is_summary() { USUAL_SUMMARY_BYTES } else { USUAL_HEAD_BYTES };
        let mut start = self.read(bucket, 0..guess).await?;
        if let Some(Ok(length)) = start.as_deref().map(head_length)
            && length as u64 > guess
        {
            start = self.read(bucket, 0..length as u64).await?;
        }
        let decode = |bytes: Option<Bytes>| Head::decode(cluster, self, &bytes.ok_or(Damage::Missing)?);
        match decode(start) {
            // Only a whole object comes with the store's checksum, so the range may have been spoiled on its way.
            Err(Damage::Seal(_) | Damage::Decode(_)) => {
                Ok(decode(bucket.get(&self.key()).await?.map(|it| it.body)))
            }
            head => Ok(head),
        }
    }

    /// Reads a range. A store refuses one that begins past the end, as in a slot that was cut short.
    pub(crate) async fn read(self, bucket: &Bucket, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        match bucket.get_range(&self.key(), range.clone()).await {
            Err(StoreError::Refused(why)) => match bucket.get(&self.key()).await? {
                Some(whole) if whole.body.len() as u64 > range.start => Err(StoreError::Refused(why)),
                short => Ok(short.map(|_| Bytes::new())),
            },
            read => read,
        }
    }
}

fn header(magic: &[u8; 4], level: Level, cluster: ClusterId) -> Seal {
    Seal { magic: *magic, level, cluster }
}

/// The body of a seal. All are alike, so rivals both succeed.
pub fn seal(cluster: ClusterId) -> Bytes {
    header(b"WLSE", STREAM_V1.level(), cluster).wrap(|_| {}).into()
}

fn head_length(start: &[u8]) -> Result<usize, DecodeError> {
    let mut input = Reader::new(start);
    input.raw(SEAL_HEADER_BYTES)?;
    Ok(HEAD_AT + input.u32()? as usize)
}

impl Head {
    /// The whole slot, given the rows of its parts in order. This sets where they begin.
    pub fn encode<'a>(&mut self, cluster: ClusterId, rows: impl Iterator<Item = &'a [u8]>) -> Bytes {
        self.own.rows_at = 0;
        let mut head = ((self.stream, self.generation), self.salvaged).encode();
        self.earlier.put(&mut head);
        self.own.put(&mut head);
        self.trail.iter().for_each(|trail| trail.put(&mut head));
        let rows = Vec::from_iter(rows);
        let form = match (&self.trail, rows.iter().map(|rows| Form::newest_in(rows)).max()) {
            (None, _) => STREAM_V1,
            (_, None | Some(Form::Sorted)) => SLOT_V2,
            (_, Some(Form::Numbered)) => NUMBERED_ROWS,
            (_, Some(Form::Dense)) => DENSE_ROWS,
        };
        let mut object = header(b"WLSL", form.level(), cluster).wrap(|out| {
            out.put_u32(head.len() as u32);
            out.put_raw(&head);
        });
        self.own.rows_at = object.len() as u32;
        object.reserve_exact(self.own.parts.iter().map(|part| part.length as usize).sum());
        rows.into_iter().for_each(|rows| object.put_raw(rows));
        object.into()
    }

    pub fn decode(cluster: ClusterId, id: SlotId, start: &[u8]) -> Result<Self, Damage> {
        let length = head_length(start)?;
        let (level, body) =
            header(b"WLSL", DENSE_ROWS.level(), cluster).open(Reader::new(start).raw(length)?)?;
        let mut input = Reader::new(&body[size_of::<u32>()..]);
        let (((stream, generation), salvaged), (earlier, own)) = Wire::take(&mut input)?;
        let trail = (level > STREAM_V1.level()).then(|| Trail::take(&mut input)).transpose()?;
        input.finish()?;
        let mut head = Self { stream, generation, salvaged, earlier, own, trail };
        if (SlotId { stream: head.stream, generation: head.generation, slot: head.own.slot }) != id {
            return Err(DecodeError("a slot is filed under another's key").into());
        }
        head.own.rows_at = length as u32;
        Ok(head)
    }
}

impl Trail {
    /// The ranges that an earlier slot may have had rows for, if it reaches back that far.
    pub fn suspects(&self, slot: u64) -> Option<Vec<(DatabaseId, ShardRange)>> {
        let later = self.ranges.iter().filter(|&&(_, last)| last >= slot);
        (self.since <= slot).then(|| later.map(|&(range, _)| range).collect())
    }
}

impl SlotIndex {
    /// Each part, with its place in the slot.
    pub fn places(&self) -> impl Iterator<Item = (&Part, Range<u64>)> {
        self.parts.iter().scan(u64::from(self.rows_at), |at, part| {
            let start = std::mem::replace(at, *at + u64::from(part.length));
            Some((part, start..*at))
        })
    }
}

impl Part {
    /// Checks the bytes that were read from this part's place.
    pub fn rows(&self, bytes: Bytes) -> Result<Packed, Damage> {
        if bytes.len() != self.length as usize || crc32fast::hash(&bytes) != self.checksum {
            return Err(DecodeError("the checksum of some rows does not match").into());
        }
        Ok(Packed::reopen(bytes)?)
    }

    /// [`Self::rows`], from the whole slot.
    pub fn rows_in(&self, object: &Bytes, place: Range<u64>) -> Result<Packed, Damage> {
        let within = |at: u64| at.min(object.len() as u64) as usize;
        self.rows(object.slice(within(place.start)..within(place.end)))
    }
}
