//! The unit in which a checkpoint is read.

use std::collections::BTreeMap;
use std::ops::Range;

use windlass_base::{ClusterId, DecodeError, Level, Reader, Seal, Sequence, Writer};

use super::BlockRef;
use crate::records::CHECKPOINT_V1;
use crate::wire::Wire;
use crate::{Catalog, Entry, Part, PartState, ReplayError};

/// A block is closed at this size: small enough to fetch for one table, and large enough that a node
/// which wants many tables makes few requests.
const BLOCK_BYTES: usize = 64 << 10;
/// LZ4 cannot do better, so a claim of more is damage and gets no memory.
const MAX_EXPANSION: usize = 256;

fn seal(cluster: ClusterId) -> Seal {
    Seal { magic: *b"WBLK", level: CHECKPOINT_V1.level(), cluster }
}

/// The records of some parts, in log order, on their way into a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sections(pub BTreeMap<Part, Vec<u8>>);

impl Sections {
    /// Adds records that are newer than those it has for this part.
    pub fn append(&mut self, part: Part, records: &[u8]) {
        self.0.entry(part).or_default().extend_from_slice(records);
    }

    /// Adds an entry's changes.
    pub fn append_entry(&mut self, entry: &Entry) -> Result<(), DecodeError> {
        entry.for_each_change(|part, range| self.append(part, &entry.records[range]))
    }

    /// Leaves out the parts that `catalog` has dropped.
    pub fn drop_dead(&mut self, catalog: &Catalog) {
        self.0.retain(|part, _| part.may_exist_in(catalog));
    }

    /// Replaces history with live state, in the records that `level` allows. Each part's records must begin at its creation.
    pub fn fold(&mut self, level: Level) -> Result<(), DecodeError> {
        for (&part, records) in &mut self.0 {
            let mut state = PartState::empty(part);
            state.apply([&records[..]], Sequence(0))?;
            records.clear();
            state.write_records(part.database, level, records);
        }
        self.0.retain(|_, records| !records.is_empty());
        Ok(())
    }
}

/// Appends `sections` to the pack numbered `pack`, as blocks.
pub fn encode_blocks(cluster: ClusterId, sections: &Sections, pack: u32, out: &mut Vec<u8>) -> Vec<BlockRef> {
    let size = |bytes: usize| u32::try_from(bytes).expect("limits keep a part far below 4 GiB");
    let mut blocks = Vec::new();
    let mut sections = sections.0.iter().peekable();
    while let Some(&(&first, _)) = sections.peek() {
        let (mut raw, mut last) = (Vec::new(), first);
        // A large part gets a block to itself, so that its neighbours stay cheap to read.
        while let Some((&part, records)) =
            sections.next_if(|(_, records)| raw.is_empty() || raw.len() + records.len() <= BLOCK_BYTES)
        {
            part.put(&mut raw);
            raw.put_bytes(records);
            last = part;
        }
        let stored = seal(cluster).wrap(|body| body.put_raw(&lz4_flex::block::compress(&raw)));
        let (offset, stored_bytes, raw_bytes) = (size(out.len()), size(stored.len()), size(raw.len()));
        blocks.push(BlockRef { first, last, pack, offset, stored_bytes, raw_bytes });
        out.put_raw(&stored);
    }
    blocks
}

/// A decompressed block.
#[derive(Debug)]
pub struct Block {
    raw: Vec<u8>,
    parts: Vec<(Part, Range<usize>)>,
}

impl Block {
    /// Reads the block that `place` describes.
    pub fn decode(cluster: ClusterId, place: &BlockRef, stored: &[u8]) -> Result<Self, ReplayError> {
        const MISPLACED: DecodeError = DecodeError("a block is not what its root says");
        let (_, body) = seal(cluster).open(stored)?;
        let length = place.raw_bytes as usize;
        if length / MAX_EXPANSION > body.len() {
            return Err(MISPLACED.into());
        }
        let mut raw = vec![0; length];
        if lz4_flex::block::decompress_into(body, &mut raw).ok() != Some(length) {
            return Err(MISPLACED.into());
        }
        let (mut reader, mut parts) = (Reader::new(&raw), Vec::new());
        while !reader.is_empty() {
            let (part, records) = (Part::take(&mut reader)?, reader.bytes()?);
            let end = length - reader.rest().len();
            parts.push((part, end - records.len()..end));
        }
        let ends = parts.first().zip(parts.last()).map(|(first, last)| (first.0, last.0));
        if ends != Some((place.first, place.last)) || !parts.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(MISPLACED.into());
        }
        Ok(Self { raw, parts })
    }

    /// One part's records, which may be none.
    pub fn records_of(&self, part: Part) -> &[u8] {
        let found = self.parts.binary_search_by_key(&part, |&(part, _)| part);
        found.map_or(&[], |index| &self.raw[self.parts[index].1.clone()])
    }

    /// Every part and its records.
    pub fn iter(&self) -> impl Iterator<Item = (Part, &[u8])> {
        self.parts.iter().map(|(part, range)| (*part, &self.raw[range.clone()]))
    }
}
