//! The bytes of a WAL object.
//!
//! ```text
//! object   seal | index length u32 | index | rows of each entry, back to back
//! index    incarnation | slot | count | entries
//! entry    shard | epoch | stamp | length | CRC-32 of its rows
//! ```
//!
//! The seal's checksum ends with the index. So the coordinator can learn whose writes an object holds from
//! its first bytes, and a replay checks only the rows that it wants. Each entry is one batch, and the
//! batches of one shard are in write order.

use bytes::Bytes;
use windlass_base::{
    ClusterId, DecodeError, Epoch, Incarnation, Reader, SEAL_HEADER_BYTES, Seal, Sequence, ShardId, Writer,
};
use windlass_batch::Rows;
use windlass_catalog::records::WAL_V1;

use crate::Error;
use crate::layout::Slot;

const INDEX_AT: usize = SEAL_HEADER_BYTES + 4;

/// One batch of a WAL object.
#[derive(Clone, Debug)]
pub struct Logged {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// A catalog in which every ID in `rows` was live.
    pub stamp: Sequence,
    pub rows: Rows,
}

/// What an object's index says about one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub stamp: Sequence,
    offset: usize,
    length: usize,
    checksum: u32,
}

/// Which object this is. It is stored inside, so that one filed under the wrong key is noticed.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub cluster: ClusterId,
    pub incarnation: Incarnation,
    pub slot: Slot,
}

fn seal(cluster: ClusterId) -> Seal {
    Seal { magic: *b"WLWA", level: WAL_V1.level(), cluster }
}

/// Only a repair needs this, to keep the sound batches of a damaged object.
pub fn encode(id: Identity, batches: &[Logged]) -> Bytes {
    let mut index = Vec::new();
    index.put_varint(id.incarnation);
    index.put_varint(id.slot.0);
    index.put_list(batches, |out, Logged { shard, epoch, stamp, rows }| {
        out.put_varint(*shard);
        out.put_varint(*epoch);
        out.put_varint(*stamp);
        out.put_count(rows.as_bytes().len());
        out.put_u32(crc32fast::hash(rows.as_bytes()));
    });
    let mut object = seal(id.cluster).wrap(|out| {
        out.put_u32(index.len() as u32);
        out.put_raw(&index);
    });
    batches.iter().for_each(|batch| object.put_raw(batch.rows.as_bytes()));
    object.into()
}

/// How many of an object's first bytes [`decode_index`] needs.
pub fn head_length(head: &[u8]) -> Result<usize, DecodeError> {
    let mut input = Reader::new(head);
    input.raw(SEAL_HEADER_BYTES)?;
    Ok(INDEX_AT + input.u32()? as usize)
}

pub fn decode_index(id: Identity, head: &[u8]) -> Result<Vec<Entry>, Error> {
    let mut offset = head_length(head)?;
    let (_, body) = seal(id.cluster).open(Reader::new(head).raw(offset)?)?;
    let mut input = Reader::new(body);
    input.u32()?;
    if (input.varint()?, Slot(input.varint()?)) != (id.incarnation, id.slot) {
        return Err(DecodeError("a WAL object is filed under another's key").into());
    }
    let entries = input.list(|input| {
        let (shard, epoch, stamp) = (input.varint()?, input.varint()?, input.varint()?);
        let entry = Entry { shard, epoch, stamp, offset, length: input.varint()?, checksum: input.u32()? };
        offset = offset.checked_add(entry.length).ok_or(DecodeError("a batch is too long"))?;
        Ok(entry)
    })?;
    input.finish()?;
    Ok(entries)
}

impl Entry {
    /// This batch within its object.
    pub fn rows(&self, object: &Bytes) -> Result<Rows, DecodeError> {
        let bytes = object.get(self.offset..self.offset + self.length);
        let intact = bytes.filter(|bytes| crc32fast::hash(bytes) == self.checksum);
        Rows::decode(object.slice_ref(intact.ok_or(DecodeError("a batch in the WAL is damaged"))?))
    }
}
