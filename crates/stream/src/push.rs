//! Rows that travel with a scan.
//!
//! An owner must ask the writer how far the stream goes before it scans. When the writer is itself the one that wants
//! the scan, it sends the answer along. It only guesses which rows the owner has, so a push that leaves a gap is
//! passed over, and its rows still count as waiting.

use bytes::Bytes;
use windlass_base::{Incarnation, Reader, Sequence, StreamId, Writer, obeys};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Shard, Stream};

use crate::message::Reply;
use crate::{Fetched, Setback, Streams, Want};

/// About two seconds' worth. An owner that was asked longer ago has probably read them since.
const MAX_ENTRIES_PUSHED: u64 = 80;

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
        if stream.writer() != self.0.me {
            return None;
        }
        let writer = self.0.writer((stream.id, stream.current().number))?;
        let have = self.guess_catalog_of(catalog, shard.owner?, sequence);
        let (from, reply) = writer.unasked(shard.database, shard.range, have)?;
        self.0.metrics.pushes.inc();
        Some(Push { stream: stream.id, from, reply }.to_bytes())
    }

    /// In a large cluster an owner is not sent the catalog's entries as they come, and would have to fetch those up to
    /// `sequence` before it could scan. So a push brings the ones since this node's last push to it, if they are few.
    fn guess_catalog_of(&self, catalog: &Catalog, owner: Incarnation, sequence: Sequence) -> Sequence {
        let mut told = self.0.told.lock();
        if told.len() > 2 * catalog.members().len() {
            told.retain(|&member, _| !catalog.has_departed(member));
        }
        let is_near = |last: &Sequence| *last <= sequence && sequence.0 - last.0 <= MAX_ENTRIES_PUSHED;
        told.insert(owner, sequence)
            .filter(|last| self.0.log.refers(catalog) && is_near(last))
            .unwrap_or(sequence)
    }

    /// Applies the catalog entries that came with a push.
    pub fn hear(&self, pushed: &Bytes) {
        if let Some(push) = Push::read(pushed)
            && let Ok(Reply::Rows { news, .. }) = Reply::decode(&push.reply)
        {
            self.0.log.hear(news);
        }
    }

    /// As [`Self::fetch`], from a push that serves `wants`.
    pub async fn take_push(&self, stream: &Stream, wants: &[Want], push: Push) -> Result<Fetched, Setback> {
        let mut fetched = self.read_reply(stream, wants, push.reply, &[]).await?;
        for (run, want) in fetched.runs.iter_mut().zip(wants) {
            run.iter_mut().for_each(|run| run.pieces.retain(|piece| piece.slot >= want.from));
        }
        Ok(fetched)
    }
}
