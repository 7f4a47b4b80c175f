//! What a shard consists of: its segments, and the WALs that may hold more.
//!
//! ```text
//! object   seal | shard | counter | sealed | count | tenures | count | segments
//! tenure   shard | epoch | incarnation | first slot | has ended | [end slot]
//! segment  shard | epoch | summary
//! ```
//!
//! Both lists are in write order, and every segment comes before every tenure. The first tenure's
//! epoch and slot are the *watermark*: all that was acknowledged before it is in the segments.

use bytes::Bytes;
use windlass_base::{ClusterId, DecodeError, Epoch, Incarnation, Reader, Seal, ShardId, Writer};
use windlass_catalog::records::MANIFEST_V1;
use windlass_segment::Summary;

use crate::Error;
use crate::layout::{FileId, Slot};

fn seal(cluster: ClusterId) -> Seal {
    Seal { magic: *b"WLMA", level: MANIFEST_V1.level(), cluster }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Manifest {
    pub shard: ShardId,
    /// Rises with each change, since an ETag may be a hash of the content.
    pub counter: u64,
    /// The shard was split, and this never changes again.
    pub sealed: bool,
    pub tenures: Vec<Unflushed>,
    pub segments: Vec<Listing>,
}

/// A tenure whose WAL may hold writes that are in no segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Unflushed {
    /// The shard that its batches name: an ancestor, if the tenure was inherited.
    pub shard: ShardId,
    pub epoch: Epoch,
    pub incarnation: Incarnation,
    /// No earlier slot matters.
    pub from: Slot,
    /// Set by the next claim: this slot and later ones are never replayed. An owner that has not heard of
    /// its tenure's end still puts batches, and those may have been sent after its successor acknowledged
    /// a write, below which a later replay would rank them.
    pub until: Option<Slot>,
}

/// One segment.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Listing {
    /// The tenure that wrote it.
    pub shard: ShardId,
    pub epoch: Epoch,
    pub summary: Summary,
}

impl Manifest {
    pub fn empty(shard: ShardId) -> Self {
        Self { shard, counter: 0, sealed: false, tenures: vec![], segments: vec![] }
    }

    /// The epoch of the newest claim.
    pub fn claimed(&self) -> Option<Epoch> {
        self.tenures.last().map(|tenure| tenure.epoch)
    }

    /// Whether no WAL of this epoch will ever be replayed into the shard again.
    pub fn is_past(&self, epoch: Epoch) -> bool {
        let oldest = if windlass_base::obeys("A WAL stays until every heir is past it") {
            self.tenures.first()
        } else {
            self.tenures.last()
        };
        oldest.is_some_and(|oldest| oldest.epoch > epoch)
    }

    pub fn encode(&self, cluster: ClusterId) -> Bytes {
        let body = |out: &mut Vec<u8>| {
            out.put_varint(self.shard);
            out.put_varint(self.counter);
            out.put_bool(self.sealed);
            out.put_list(&self.tenures, |out, tenure| tenure.encode(out));
            out.put_list(&self.segments, |out, listing| listing.encode(out));
        };
        seal(cluster).wrap(body).into()
    }

    pub fn decode(cluster: ClusterId, shard: ShardId, object: &[u8]) -> Result<Self, Error> {
        let input = &mut Reader::new(seal(cluster).open(object)?.1);
        let manifest = Self {
            shard: input.varint()?,
            counter: input.varint()?,
            sealed: input.bool()?,
            tenures: input.list(Unflushed::decode)?,
            segments: input.list(Listing::decode)?,
        };
        input.finish()?;
        if manifest.shard != shard {
            return Err(DecodeError("a manifest is filed under another shard's key").into());
        }
        Ok(manifest)
    }
}

impl Unflushed {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.shard);
        out.put_varint(self.epoch);
        out.put_varint(self.incarnation);
        out.put_varint(self.from.0);
        out.put_option(self.until, |out, until| out.put_varint(until.0));
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (shard, epoch, incarnation) = (input.varint()?, input.varint()?, input.varint()?);
        Ok(Self {
            shard,
            epoch,
            incarnation,
            from: Slot(input.varint()?),
            until: input.option(Reader::varint)?.map(Slot),
        })
    }
}

impl Listing {
    pub fn file(&self) -> FileId {
        FileId { shard: self.shard, epoch: self.epoch, segment: self.summary.id }
    }

    /// A list of segments by itself, for a node that helps to scan them.
    pub fn encode_all<'a>(listings: impl ExactSizeIterator<Item = &'a Self>) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(listings, |out, listing| listing.encode(out));
        out
    }

    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        let mut input = Reader::new(bytes);
        let listings = input.list(Self::decode)?;
        input.finish().map(|()| listings)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.shard);
        out.put_varint(self.epoch);
        self.summary.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { shard: input.varint()?, epoch: input.varint()?, summary: Summary::decode(input)? })
    }
}
