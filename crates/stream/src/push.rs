//! Rows that travel with a scan.
//!
//! An owner must ask the writer how far the stream goes before it scans. When the writer is itself the one that wants
//! the scan, it sends the answer along. It only guesses which rows the owner has, so a push that leaves a gap is
//! passed over, and its rows still count as waiting.

use bytes::Bytes;
use windlass_base::{Reader, Sequence, StreamId, Writer, obeys};
use windlass_catalog::records::PEER_V3;
use windlass_catalog::{Catalog, Shard, Stream};

use crate::{Fetched, Setback, Streams, Want};

/// The reply to a fetch that nobody made.
///
/// ```text
/// stream | first slot | reply, with its length | anything that later releases add
/// ```
#[derive(Debug, PartialEq, Eq)]
pub struct Push {
    pub stream: StreamId,
    /// The slot from which the rows of the shard's whole range were asked for.
    pub from: u64,
    pub reply: Bytes,
}

impl Push {
    pub fn read(bytes: &Bytes) -> Option<Self> {
        let mut input = Reader::new(bytes);
        let (stream, from) = (input.varint().ok()?, input.varint().ok()?);
        Some(Self { stream, from, reply: bytes.slice_ref(input.bytes().ok()?) })
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut out = Vec::with_capacity(32 + self.reply.len());
        out.put_varint(self.stream);
        out.put_varint(self.from);
        out.put_bytes(&self.reply);
        out.into()
    }

    /// Whether it holds all that a fetch of `wants`, which are those of its own shard, would have got.
    pub fn serves(&self, stream: &Stream, wants: &[Want]) -> bool {
        let has_no_gap =
            |want: &Want| want.from >= self.from || !obeys("A push that leaves a gap is passed over");
        stream.id == self.stream && matches!(wants, [want] if has_no_gap(want))
    }
}

impl Streams {
    /// A [`Push`] for a shard's owner that has the catalog at `sequence`, if this node writes the shard's stream in
    /// `catalog` and few rows are waiting.
    pub fn push(&self, catalog: &Catalog, shard: &Shard, sequence: Sequence) -> Option<Bytes> {
        let stream = catalog.stream(catalog.route(shard)?.stream)?;
        if stream.writer() != self.0.me || catalog.level() < PEER_V3.level() {
            return None;
        }
        let writer = self.0.writer((stream.id, stream.current().number))?;
        let (from, reply) = writer.unasked(shard.database, shard.range, sequence)?;
        self.0.metrics.pushes.inc();
        Some(Push { stream: stream.id, from, reply }.to_bytes())
    }

    /// As [`Self::fetch`], from a push that serves `wants`.
    pub async fn take_push(&self, stream: &Stream, wants: &[Want], push: Push) -> Result<Fetched, Setback> {
        let mut fetched = self.read_reply(stream, wants, push.reply).await?;
        for (run, want) in fetched.runs.iter_mut().zip(wants) {
            run.iter_mut().for_each(|run| run.pieces.retain(|piece| piece.slot >= want.from));
        }
        Ok(fetched)
    }
}
