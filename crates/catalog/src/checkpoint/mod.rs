//! The stored form of checkpoints.
//!
//! A checkpoint is one [`Root`] over a short stack of immutable [`Run`]s. The root holds the [`Catalog`]
//! as records. A run holds, for each [`Part`] that changed in some stretch of the log, that part's records.
//! A part is its records from the oldest run to the newest, followed by those in the log's tail.
//!
//! ```text
//! root:  seal "WCKP" | sequence | hash | generation | nonce | runs, with every block's place | records
//! pack:  block | block | ...
//! block: seal "WBLK" | LZ4 of (part | length | records)...
//! ```
//!
//! Nothing here knows a record type, so new types need no new format.

mod block;

use std::ops::Range;
use std::sync::Arc;

use windlass_base::{DecodeError, Level, Reader, Seal, SealError, Sequence, Writer};

pub use self::block::{Block, Sections, encode_blocks};
use crate::records::{self, Class, Target, is_attachment, record_type};
use crate::wire::Wire;
use crate::{Catalog, Part, Records, ReplayError, wire_struct};

const MAGIC: [u8; 4] = *b"WCKP";
/// Added to the level in a root's seal once the level has fallen. Releases 0.5.0 and 0.6.0 have the lowered level, but know
/// no base, and would misread the entries behind it. This makes them stop as they do before any newer cluster.
const FALLEN: u16 = 10_000;

/// The catalog as of one entry, and where its parts are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Root {
    pub catalog: Arc<Catalog>,
    /// Counts the roots that have been stored.
    pub generation: u64,
    /// Makes the root's bytes differ from any rival's.
    pub nonce: u64,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
}

/// Names a run for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RunId {
    /// One more than the generation of the root that its writer began from.
    pub generation: u64,
    pub nonce: u64,
}

/// Blocks in part order, stored back to back in one or more packs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub id: RunId,
    pub blocks: Vec<BlockRef>,
}

/// Where a block is, and which parts it may hold. No part spans two blocks of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRef {
    pub first: Part,
    pub last: Part,
    /// Which of its run's packs it is in.
    pub pack: u32,
    pub offset: u32,
    pub stored_bytes: u32,
    pub raw_bytes: u32,
}

wire_struct!(RunId { generation, nonce });
wire_struct!(Run { id, blocks });
wire_struct!(BlockRef { first, last, pack, offset, stored_bytes, raw_bytes });

impl Root {
    /// What stands in for a checkpoint before the first is written.
    pub fn unwritten(catalog: Catalog) -> Self {
        Self { catalog: Arc::new(catalog), generation: 0, nonce: 0, runs: Vec::new() }
    }

    pub fn sequence(&self) -> Sequence {
        self.catalog.sequence
    }

    /// Its header has the committed level, not the writer's, so every member can read it.
    pub fn encode(&self) -> Vec<u8> {
        let catalog = &self.catalog;
        let level = Level(catalog.level.0 + catalog.lowering().map_or(0, |_| FALLEN));
        Seal { magic: MAGIC, level, cluster: catalog.cluster }.wrap(|out| {
            out.put_u64(catalog.sequence.0);
            out.put_u64(catalog.hash);
            out.put_u64(self.generation);
            out.put_u64(self.nonce);
            out.put_list(&self.runs, |out, run| run.put(out));
            catalog.write_records(out);
        })
    }

    /// Reads a root, for a binary that supports the level `supported`.
    pub fn decode(object: &[u8], supported: Level) -> Result<Self, ReplayError> {
        let (seal, body) = Seal::inspect(MAGIC, object)?;
        let level = seal.level.0.checked_sub(FALLEN).map_or(seal.level, Level);
        if level > supported {
            return Err(SealError::TooNew { needed: level, supported }.into());
        }
        let mut reader = Reader::new(body);
        let (sequence, hash) = (Sequence(reader.u64()?), reader.u64()?);
        let (generation, nonce) = (reader.u64()?, reader.u64()?);
        let runs = reader.list(|reader| Run::take(reader)?.checked().map(Arc::new))?;
        let mut catalog = Catalog { sequence, hash, level, ..Catalog::empty(seal.cluster) };
        for record in Records::new(reader.rest()) {
            let record = record?;
            if !is_attachment(&record)
                && record_type(record.id).is_none_or(|row| row.class != Class::Snapshot)
            {
                return Err(DecodeError("a record does not belong in a checkpoint's root").into());
            }
            records::apply(&record, Target::Catalog(&mut catalog))?;
        }
        if catalog.shards().any(|shard| shard.range.order() != shard.order.id()) {
            return Err(DecodeError("a checkpoint lacks the order of a database's shards").into());
        }
        Ok(Self { catalog: Arc::new(catalog), generation, nonce, runs })
    }
}

impl Run {
    /// The blocks that may hold the parts from `first` to `last`.
    pub fn blocks_between(&self, first: Part, last: Part) -> &[BlockRef] {
        let start = self.blocks.partition_point(|block| block.last < first);
        let count = self.blocks[start..].partition_point(|block| block.first <= last);
        &self.blocks[start..][..count]
    }

    /// Its size once decompressed.
    pub fn raw_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| u64::from(block.raw_bytes)).sum()
    }

    fn checked(self) -> Result<Self, DecodeError> {
        let sound = self.blocks.iter().all(|block| block.first <= block.last && block.stored_bytes > 0)
            && self.blocks.windows(2).all(|pair| pair[0].last < pair[1].first);
        if sound { Ok(self) } else { Err(DecodeError("a run's blocks are out of order")) }
    }
}

impl BlockRef {
    /// Its bytes within its pack.
    pub fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.stored_bytes)
    }
}
