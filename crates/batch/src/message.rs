//! What a receiver and a shard's owner say to each other.
//!
//! One [`WriteRequest`] carries all that an HTTP request has for one owner, and the [`WriteReply`]
//! has a [`Verdict`] for each batch.
//!
//! # Why batches have IDs
//!
//! A batch is sent, seems lost, is sent again and is acknowledged. The client then overwrites one
//! of its points, and the first copy finally arrives and undoes that. To prevent it:
//!
//! - **A verdict is final for its ID.** The owner remembers it, a refusal too, and answers every
//!   copy alike. By then the batch has its place in the shard's order or will never get one.
//! - The receiver reuses an ID only while it has had no verdict and the epoch is unchanged.
//! - The owner forgets the IDs below the receiver's low-water mark and ignores them from then on.

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{DatabaseId, DecodeError, Epoch, Incarnation, Reader, Sequence, ShardId, Writer};

use crate::Rows;

/// The first byte of both messages. A new form gets a new number and a record that gates it.
const FORM: u8 = 1;

/// Numbers one receiver's batches, in rising order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchId(pub u64);

/// Rows for one shard, applied all together or not at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    pub id: BatchId,
    pub database: DatabaseId,
    pub shard: ShardId,
    /// The only tenure that may take this batch.
    pub epoch: Epoch,
    /// A catalog state in which the epoch is current and every ID in `rows` is live.
    pub stamp: Sequence,
    pub rows: Rows,
}

impl Batch {
    /// Counts the field values, reading every cell.
    pub fn points(&self) -> usize {
        self.rows.iter().map(|row| row.points()).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteRequest {
    pub receiver: Incarnation,
    /// The receiver has finished with every batch of a lower ID and will not send it again.
    pub low_water: BatchId,
    /// How long the client has already waited, to the millisecond. The owner lingers that much less.
    pub waited: Duration,
    pub batches: Vec<Batch>,
}

impl WriteRequest {
    pub fn encode(&self) -> Bytes {
        const MAX_HEADER_BYTES: usize = 64;
        let size: usize = self.batches.iter().map(|b| MAX_HEADER_BYTES + b.rows.as_bytes().len()).sum();
        let mut out = Vec::with_capacity(MAX_HEADER_BYTES + size);
        out.put_u8(FORM);
        out.put_varint(self.receiver.0);
        out.put_varint(self.low_water.0);
        out.put_varint(u32::try_from(self.waited.as_millis()).unwrap_or(u32::MAX));
        out.put_count(self.batches.len());
        for batch in &self.batches {
            out.put_varint(batch.id.0);
            out.put_varint(batch.database.0);
            out.put_varint(batch.shard.0);
            out.put_varint(batch.epoch.0);
            out.put_varint(batch.stamp.0);
            out.put_bytes(batch.rows.as_bytes());
        }
        out.into()
    }

    /// Checks the whole message. The rows share `bytes` and are not copied.
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut input = open(bytes)?;
        let receiver = Incarnation(input.varint()?);
        let low_water = BatchId(input.varint()?);
        let waited = Duration::from_millis(input.varint::<u32>()?.into());
        let mut batches = Vec::new();
        for _ in 0..input.count()? {
            batches.push(Batch {
                id: BatchId(input.varint()?),
                database: DatabaseId(input.varint()?),
                shard: ShardId(input.varint()?),
                epoch: Epoch(input.varint()?),
                stamp: Sequence(input.varint()?),
                rows: Rows::decode(bytes.slice_ref(input.bytes()?))?,
            });
        }
        input.finish()?;
        Ok(Self { receiver, low_water, waited, batches })
    }
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is durable, and every later query will see it.
    Saved,
    /// It is in no WAL and never will be.
    Refused(Cause),
    /// It may be in a WAL, and may or may not become visible.
    Unknown(Cause),
}

/// Why a batch was not acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The owner does not hold that shard at that epoch. Route the rows again.
    Moved,
    /// Something that the rows name was dropped after the stamp. Resolve the names again.
    Stale,
    /// The owner has too much waiting.
    Overloaded,
    /// The owner could not write to the store, or read the catalog, in time.
    Store,
    /// The shard has lost something that it needs. Only a stream's writer says so.
    Damaged,
}

/// A verdict's byte on the wire is its position here.
const VERDICTS: [Verdict; 10] = [
    Verdict::Saved,
    Verdict::Refused(Cause::Moved),
    Verdict::Refused(Cause::Stale),
    Verdict::Refused(Cause::Overloaded),
    Verdict::Refused(Cause::Store),
    Verdict::Unknown(Cause::Moved),
    Verdict::Unknown(Cause::Stale),
    Verdict::Unknown(Cause::Overloaded),
    Verdict::Unknown(Cause::Store),
    Verdict::Refused(Cause::Damaged),
];

impl Verdict {
    /// Its byte on the wire.
    pub fn code(self) -> u8 {
        VERDICTS.iter().position(|&known| known == self).expect("all that are given are listed") as u8
    }

    pub fn of_code(code: u8) -> Option<Self> {
        VERDICTS.get(usize::from(code)).copied()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteReply {
    /// The owner's catalog when it replied, which shows any move or drop that a verdict refers to.
    pub sequence: Sequence,
    /// One for each batch of the request, in order.
    pub verdicts: Vec<Verdict>,
}

impl WriteReply {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(16 + self.verdicts.len());
        out.put_u8(FORM);
        out.put_varint(self.sequence.0);
        out.put_count(self.verdicts.len());
        out.extend(self.verdicts.iter().map(|verdict| verdict.code()));
        out.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut input = open(bytes)?;
        let sequence = Sequence(input.varint()?);
        let verdict = |&code: &u8| Verdict::of_code(code).ok_or(DecodeError("unknown verdict"));
        let verdicts = input.bytes()?.iter().map(verdict).collect::<Result<_, _>>()?;
        input.finish()?;
        Ok(Self { sequence, verdicts })
    }
}

fn open(bytes: &[u8]) -> Result<Reader<'_>, DecodeError> {
    let mut input = Reader::new(bytes);
    if input.u8()? == FORM { Ok(input) } else { Err(DecodeError("unknown form of a write message")) }
}
